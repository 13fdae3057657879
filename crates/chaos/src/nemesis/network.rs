//! Proxies in front of every peer port, etcd and the bucket, which can hold back what one party sends to another.
//!
//! A cut loses nothing and says nothing, as when packets are dropped: bytes wait, and arrive late when it heals, unless
//! the heal breaks the connection instead. All nodes dial from one address, so the one that dialled is found by asking
//! `/proc` who owns the socket. Without `/proc`, only connections *to* a node are cut.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// Nothing gets from any of `from` to any of `to`.
#[derive(Clone, Debug, PartialEq)]
pub struct Cut {
    pub from: Vec<String>,
    pub to: Vec<String>,
    /// If so, it holds up the connections that `from` has dialled to `to`, both ways, and no others.
    pub is_of_dials: bool,
    /// Whether the connections that it held up break when it heals.
    pub breaks: bool,
}

#[derive(Clone, Default)]
pub struct Network {
    cuts: watch::Sender<Vec<Cut>>,
    pids: Arc<Mutex<BTreeMap<String, u32>>>,
    owners: Arc<tokio::sync::Mutex<Option<Owners>>>,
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

    pub fn cut(&self, cuts: &[Cut]) {
        self.cuts.send_modify(|all| all.extend_from_slice(cuts));
    }

    pub fn heal(&self, cuts: &[Cut]) {
        self.cuts.send_modify(|all| all.retain(|cut| !cuts.contains(cut)));
    }

    /// The node that holds the socket with these local and remote ports, which has been open `since` then.
    ///
    /// One search serves all connections that were open when it began. A search for each held up all traffic for seconds
    /// at the start of a cut, among eight workers on a busy machine.
    async fn owner_of(&self, ports: (u16, u16), since: Instant) -> Option<String> {
        let mut owners = self.owners.lock().await;
        if owners.as_ref().is_none_or(|(began, found)| *began < since || !found.contains_key(&ports)) {
            let (began, pids) = (Instant::now(), self.pids.lock().clone());
            *owners = Some((began, tokio::task::spawn_blocking(|| socket_owners(pids)).await.ok()?));
        }
        owners.as_ref()?.1.get(&ports).cloned()
    }

    async fn relay(self, dialled: TcpStream, party: String, target: String) -> std::io::Result<()> {
        let onward = TcpStream::connect(target).await?;
        let ports = (dialled.peer_addr()?.port(), dialled.local_addr()?.port());
        // Asking is slow, and so waits until there is a cut.
        let (dialler, accepted_at) = (tokio::sync::OnceCell::new(), Instant::now());
        let identify = async || dialler.get_or_init(|| self.owner_of(ports, accepted_at)).await.clone();
        for socket in [&dialled, &onward] {
            socket.set_nodelay(true)?;
        }
        let pump = async |mut source: OwnedReadHalf, mut sink: OwnedWriteHalf, inbound: bool| {
            let (mut buffer, mut cuts) = (vec![0; 64 * 1024], self.cuts.subscribe());
            loop {
                let read = source.read(&mut buffer).await;
                if !cuts.borrow().is_empty() {
                    let dialler = identify().await;
                    let blocks = |cut: &Cut| {
                        let (near, far) =
                            if inbound || cut.is_of_dials { (&cut.to, &cut.from) } else { (&cut.from, &cut.to) };
                        near.contains(&party) && dialler.as_ref().is_none_or(|node| far.contains(node))
                    };
                    let breaks = cuts.borrow().iter().any(|cut| blocks(cut) && cut.breaks);
                    if cuts.wait_for(|cuts| !cuts.iter().any(blocks)).await.is_err() || breaks {
                        return Err(std::io::ErrorKind::ConnectionReset.into());
                    }
                }
                match read? {
                    0 => return sink.shutdown().await,
                    length => sink.write_all(&buffer[..length]).await?,
                }
            }
        };
        let ((from_dialler, to_dialler), (from_party, to_party)) = (dialled.into_split(), onward.into_split());
        tokio::try_join!(pump(from_dialler, to_party, true), pump(from_party, to_dialler, false)).map(drop)
    }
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
    use std::time::Duration;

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
            [Cut { from: vec![from.into()], to: vec![to.into()], is_of_dials: false, breaks: false }]
        };
        network.cut(&cut("a", "b"));
        network.cut(&cut("b", "c"));

        a.write_u8(1).await.unwrap();
        b.write_u8(2).await.unwrap();
        assert_eq!(a.read_u8().await.unwrap(), 2);
        assert!(timeout(Duration::from_millis(200), b.read_u8()).await.is_err());
        network.heal(&cut("a", "b"));
        assert_eq!(b.read_u8().await.unwrap(), 1);
    }
}
