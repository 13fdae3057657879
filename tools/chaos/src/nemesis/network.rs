//! Proxies in front of every peer port, etcd and the bucket, which can hold back what one party sends to another.
//!
//! A cut may hold back all, or only [some](Effect). It loses nothing and says nothing, as when packets are dropped: bytes wait, and
//! arrive late when it heals, unless the heal breaks the connection instead.
//!
//! A node advertises one address to all its peers, so the one that dialled is found by asking Linux's `/proc` who owns the socket.
//! A connection that no node owns is never cut: its dialler has hung up, or is a tool such as `seamline backup`.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::OwnedReadHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// The party that stands for the store.
pub const BUCKET: &str = "bucket";
/// The most that fits in one packet.
const SMALL_MESSAGE_BYTES: usize = 1400;
/// What a narrow link sends at a time, so that its connections take turns.
const NARROW_PIECE_BYTES: usize = 4096;

/// What a cut does to the bytes that meet it.
#[derive(Clone, Debug)]
pub enum Effect {
    Silence,
    /// A connection stalls at its first large message.
    SmallMessages,
    /// All connections share this bandwidth.
    Narrow {
        bytes_per_second: u32,
        busy_until: Arc<Mutex<Option<Instant>>>,
    },
    /// The connections that were opened before this time are silent.
    Dead {
        before: Instant,
    },
    /// HTTP requests that begin with this text get this status.
    Refusal {
        request: String,
        status: &'static str,
    },
}

impl fmt::Display for Effect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Silence => write!(f, "nothing passes"),
            Self::SmallMessages => write!(f, "only small messages pass"),
            Self::Narrow { bytes_per_second, .. } => write!(f, "{bytes_per_second} bytes pass in a second"),
            Self::Dead { .. } => write!(f, "the connections die silently"),
            Self::Refusal { request, status } => write!(f, "{} gets {status}", request.trim()),
        }
    }
}

/// A fault of the paths from any of `from` to any of `to`.
#[derive(Clone, Debug)]
pub struct Cut {
    pub from: Vec<String>,
    pub to: Vec<String>,
    /// If so, it holds up the connections that `from` has dialled to `to`, both ways, and no others.
    pub is_of_dials: bool,
    pub effect: Effect,
    /// Whether the connections that it held up break when it heals.
    pub breaks: bool,
}

#[derive(Clone, Default)]
pub struct Network {
    cuts: watch::Sender<Vec<Cut>>,
    pids: Arc<Mutex<BTreeMap<String, u32>>>,
    owners: Arc<Mutex<Option<Owners>>>,
    searching: Arc<tokio::sync::Mutex<()>>,
    last_object_stored: Arc<Mutex<String>>,
}

/// The node that held each socket, by its local and remote ports, and when that search began.
type Owners = (Instant, BTreeMap<(u16, u16), String>);

impl Network {
    /// Stands in front of a party's address, and returns the address to dial instead.
    pub async fn proxy(&self, party: &str, target: &str) -> Result<String> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?;
        let (network, party, target) = (self.clone(), party.to_owned(), target.to_owned());
        tokio::spawn(async move {
            loop {
                if let Ok((socket, _)) = listener.accept().await {
                    tokio::spawn(network.clone().relay(socket, party.clone(), target.clone()));
                }
            }
        });
        Ok(address.to_string())
    }

    pub fn register(&self, node: &str, pid: u32) {
        self.pids.lock().insert(node.into(), pid);
    }

    /// It first finds the diallers of the open connections, so that those which it spares don't wait for that.
    pub fn cut(&self, cuts: &[Cut]) {
        self.search();
        self.cuts.send_modify(|all| all.extend_from_slice(cuts));
    }

    pub fn heal(&self) {
        self.cuts.send_modify(Vec::clear);
    }

    /// Its path in the bucket, with the space that follows that in a request.
    pub fn last_object_stored(&self) -> String {
        self.last_object_stored.lock().clone()
    }

    fn note_request(&self, data: &[u8]) {
        let Some(rest) = data.strip_prefix(b"PUT ") else { return };
        let path = String::from_utf8_lossy(rest.split(|byte| *byte == b' ').next().unwrap_or_default());
        // Probes lie among the objects, but have other names.
        if path.split_once("/objects/").is_some_and(|(_, name)| name.starts_with(|it: char| it.is_ascii_digit())) {
            *self.last_object_stored.lock() = format!("{path} ");
        }
    }

    /// The node that holds the socket with these local and remote ports, which has been open `since` then.
    ///
    /// One search settles all connections that were open when it began, also those that it doesn't find. So none waits for more than
    /// two searches, however many dials are given up meanwhile.
    async fn owner_of(&self, ports: (u16, u16), since: Instant) -> Option<String> {
        let settled = || Some(self.owners.lock().as_ref().filter(|(began, _)| *began >= since)?.1.get(&ports).cloned());
        if let Some(owner) = settled() {
            return owner;
        }
        let (_turn, network) = (self.searching.lock().await, self.clone());
        if settled().is_none() {
            tokio::task::spawn_blocking(move || network.search()).await.ok()?;
        }
        settled().flatten()
    }

    fn search(&self) {
        let (began, pids) = (Instant::now(), self.pids.lock().clone());
        let found = socket_owners(pids);
        let mut owners = self.owners.lock();
        if owners.as_ref().is_none_or(|(latest, _)| *latest <= began) {
            *owners = Some((began, found));
        }
    }

    async fn relay(self, dialled: TcpStream, party: String, target: String) -> std::io::Result<()> {
        let onward = TcpStream::connect(target).await?;
        let ports = (dialled.peer_addr()?.port(), dialled.local_addr()?.port());
        // Asking is slow, and so waits until a cut may concern this connection.
        let (dialler, accepted_at) = (tokio::sync::OnceCell::new(), Instant::now());
        let identify = async || dialler.get_or_init(|| self.owner_of(ports, accepted_at)).await.clone();
        for socket in [&dialled, &onward] {
            socket.set_nodelay(true)?;
        }
        let ((from_dialler, to_dialler), (from_party, to_party)) = (dialled.into_split(), onward.into_split());
        let [to_dialler, to_party] = [to_dialler, to_party].map(tokio::sync::Mutex::new);
        let pump = async |mut source: OwnedReadHalf, inbound: bool| {
            let (mut buffer, mut cuts) = (vec![0; 64 * 1024], self.cuts.subscribe());
            let (sink, broken) = (if inbound { &to_party } else { &to_dialler }, std::io::ErrorKind::ConnectionReset);
            loop {
                let is_narrow = cuts.borrow().iter().any(|cut| matches!(cut.effect, Effect::Narrow { .. }));
                let most = if is_narrow { NARROW_PIECE_BYTES } else { buffer.len() };
                let read = source.read(&mut buffer[..most]).await;
                let (data, standing) = (&buffer[..*read.as_ref().unwrap_or(&0)], cuts.borrow().clone());
                // If the bytes are held, whether the heal then breaks the connection.
                let mut held = None;
                for cut in &standing {
                    let (near, far) =
                        if inbound || cut.is_of_dials { (&cut.to, &cut.from) } else { (&cut.from, &cut.to) };
                    if !near.contains(&party) || identify().await.is_none_or(|node| !far.contains(&node)) {
                        continue;
                    }
                    match &cut.effect {
                        Effect::SmallMessages if data.len() <= SMALL_MESSAGE_BYTES => {}
                        Effect::Dead { before } if accepted_at >= *before => {}
                        Effect::Silence | Effect::SmallMessages | Effect::Dead { .. } => {
                            held = held.max(Some(cut.breaks))
                        }
                        Effect::Narrow { bytes_per_second, busy_until } => {
                            let takes = Duration::from_secs(data.len() as u64) / *bytes_per_second;
                            let sent_at = reserve(&mut busy_until.lock(), takes);
                            tokio::time::sleep_until(sent_at.into()).await;
                        }
                        Effect::Refusal { request, status } if inbound && data.starts_with(request.as_bytes()) => {
                            let answer = format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
                            to_dialler.lock().await.write_all(answer.as_bytes()).await?;
                            // To close with a body unread would reset the connection, and lose the answer.
                            tokio::io::copy(&mut source, &mut tokio::io::sink()).await?;
                            return Err(broken.into());
                        }
                        Effect::Refusal { .. } => {}
                    }
                }
                if let Some(breaks) = held
                    && (cuts.wait_for(Vec::is_empty).await.is_err() || breaks)
                {
                    return Err(broken.into());
                }
                if party == BUCKET {
                    self.note_request(data);
                }
                match read? {
                    0 => return sink.lock().await.shutdown().await,
                    _ => sink.lock().await.write_all(data).await?,
                }
            }
        };
        tokio::try_join!(pump(from_dialler, true), pump(from_party, false)).map(drop)
    }
}

/// Takes the next turn on a narrow link, and returns when that ends.
fn reserve(busy_until: &mut Option<Instant>, takes: Duration) -> Instant {
    let now = Instant::now();
    *busy_until.insert(busy_until.unwrap_or(now).max(now) + takes)
}

/// The node that holds each TCP socket, by its local and remote ports.
fn socket_owners(pids: BTreeMap<String, u32>) -> BTreeMap<(u16, u16), String> {
    let mut by_link = BTreeMap::new();
    for (node, pid) in &pids {
        let files = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        by_link.extend(files.filter_map(|file| Some((std::fs::read_link(file.path()).ok()?.into_os_string(), node))));
    }
    let owner = |line: &str| {
        let fields = Vec::from_iter(line.split_whitespace());
        let node = by_link.get(OsStr::new(&format!("socket:[{}]", fields.get(9)?)))?;
        let port = |address: &str| u16::from_str_radix(address.split_once(':')?.1, 16).ok();
        Some(((port(fields[1])?, port(fields[2])?), node.to_string()))
    };
    std::fs::read_to_string("/proc/net/tcp").unwrap_or_default().lines().filter_map(owner).collect()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_cut_holds_one_direction_between_the_named_parties_until_it_heals() {
        let (network, listener) = (Network::default(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        network.register("a", std::process::id());
        let address = network.proxy("b", &listener.local_addr().unwrap().to_string()).await.unwrap();
        let mut a = TcpStream::connect(address).await.unwrap();
        let (mut b, _) = listener.accept().await.unwrap();
        let cut = |from: &str, to: &str| {
            [Cut {
                from: vec![from.into()],
                to: vec![to.into()],
                is_of_dials: false,
                effect: Effect::Silence,
                breaks: false,
            }]
        };
        network.cut(&cut("a", "b"));
        network.cut(&cut("b", "c"));

        a.write_u8(1).await.unwrap();
        b.write_u8(2).await.unwrap();
        assert_eq!(a.read_u8().await.unwrap(), 2);
        assert!(timeout(Duration::from_millis(200), b.read_u8()).await.is_err());
        network.heal();
        assert_eq!(b.read_u8().await.unwrap(), 1);
    }

    #[tokio::test]
    async fn one_search_settles_all_the_dials_that_were_given_up_before_it() {
        let (network, since) = (Network::default(), Instant::now());
        let last_search = || network.owners.lock().as_ref().map(|(began, _)| *began);
        assert_eq!(network.owner_of((1, 1), since).await, None);
        let first = last_search();
        assert_eq!(network.owner_of((2, 1), since).await, None);
        assert!(first.is_some() && last_search() == first);
    }

    #[tokio::test]
    async fn a_cut_spares_a_dialler_that_is_no_node() {
        let (network, listener) = (Network::default(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let address = network.proxy("b", &listener.local_addr().unwrap().to_string()).await.unwrap();
        let (from, to) = (vec!["a".into()], vec!["b".into()]);
        network.cut(&[Cut { from, to, is_of_dials: true, effect: Effect::Silence, breaks: false }]);

        let mut tool = TcpStream::connect(address).await.unwrap();
        tool.write_u8(1).await.unwrap();
        let (mut b, _) = listener.accept().await.unwrap();
        assert_eq!(timeout(Duration::from_secs(60), b.read_u8()).await.unwrap().unwrap(), 1);
    }
}
