//! Messages over one connection, in order, until it breaks. This is also the cluster's failure detector.
//!
//! A message is a header with its length and checksum, and its `postcard` encoding. One that has been changed on its way
//! breaks the link, and is never delivered.
//!
//! An idle end sends empty ones as heartbeats, and a link that
//! falls silent is broken off. So whoever waits on a dead, paused or cut-off peer gets an error within seconds, while
//! a peer that is merely slow can take as long as it needs.
//!
//! Messages are encoded and decoded by their callers. The task behind a link only moves bytes.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use seamline_control::message::Transfer;
use seamline_core::{Error, Result, SqlState};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::{Connection, unavailable};
use crate::Hooks;

/// How long an end is idle before it sends a heartbeat.
const HEARTBEAT: Duration = Duration::from_millis(250);

/// Silence is counted in waits of this length rather than read from the clock. A stall of this node, however long, is
/// one wait, so it doesn't blame its peers for that.
const WAIT: Duration = Duration::from_millis(500);
/// The silent waits after which a link is broken off.
const SILENT_WAITS: u32 = 6;
/// The same, at a coordinator's end. It is shorter, so that the leader is the first to know of a lost node and
/// can tell all others; and on a link that can be [resumed](super::Resumable), as nothing is lost. It still outlasts two retransmissions of a heartbeat, which come after 0.2 and 0.6 s.
const SILENT_WAITS_AT_THE_LEADER: u32 = 3;

const MAX_MESSAGE_BYTES: usize = 2 << 30;
const LARGE_MESSAGE_BYTES: usize = 32 << 10;

/// The body's length, its CRC-32, and the CRC-32 of those two: a wrong length would have the reader wait for ever.
const HEADER_BYTES: usize = 12;

/// Only small messages ever fill this: each kind of large one waits for an answer.
const OUTGOING_MESSAGES: usize = 4096;
const INCOMING_MESSAGES: usize = 4;

/// Both halves of a link. It closes once all its senders are dropped, and what they sent has gone.
pub(crate) struct Link {
    pub(crate) sender: Sender,
    pub(crate) receiver: Receiver,
}

impl Link {
    pub(super) fn over(connection: Box<dyn Connection>, runtime: &Handle, hooks: &Hooks) -> Self {
        let (outgoing, to_write) = mpsc::channel(OUTGOING_MESSAGES);
        let (read, incoming) = mpsc::channel(hooks.slots(INCOMING_MESSAGES));
        let broken = CancellationToken::new();
        let silence = Arc::new(Silence::default());
        let sender = Sender { outgoing, broken: broken.clone(), silence: silence.clone() };
        runtime.spawn(async move {
            let _on_exit = broken.drop_guard_ref();
            let (reader, writer) = tokio::io::split(connection);
            // Reading outlasts writing, so that the peer's last messages aren't lost to a reset.
            let writing = async {
                let _ = write_messages(writer, to_write).await;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = broken.cancelled() => {}
                () = writing => {}
                _ = read_messages(BufReader::new(reader), &read, &silence) => {}
            }
        });
        Self { sender, receiver: Receiver(incoming) }
    }

    /// Has `note` told of each piece that arrives of a message of `min_bytes` or more.
    pub(super) fn time_arrivals(&self, min_bytes: usize, note: impl Fn(Transfer) + Send + Sync + 'static) {
        let _ = self.sender.silence.meter.set(Meter { min_bytes, note: Box::new(note) });
    }

    /// Sends a message of many packets, and waits for the other end's. A path that is merely slow may take as long as it
    /// needs, and one that drops large packets falls silent.
    pub(crate) async fn swap_large_messages(&mut self) -> Result<()> {
        self.sender.send(&Bytes::from(vec![0; LARGE_MESSAGE_BYTES])).await?;
        self.receiver.recv_bytes().await.map(drop)
    }
}

/// A message that is ready to send, on any number of links.
#[derive(Clone)]
pub(crate) struct Encoded(Bytes);

impl Encoded {
    pub(crate) fn new(message: &impl Serialize) -> Result<Self> {
        let mut bytes =
            postcard::to_extend(message, vec![0; HEADER_BYTES]).map_err(|error| SqlState::INTERNAL.error(error))?;
        let len = bytes.len() - HEADER_BYTES;
        if len > MAX_MESSAGE_BYTES {
            return Err(SqlState::INVALID_ARGUMENT.error(format!("{len} bytes are too many to send at once")));
        }
        let header = header(len as u32, crc32fast::hash(&bytes[HEADER_BYTES..]));
        bytes[..HEADER_BYTES].copy_from_slice(header.as_flattened());
        Ok(Self(bytes.into()))
    }
}

fn header(len: u32, checksum: u32) -> [[u8; 4]; 3] {
    let [len, checksum] = [len, checksum].map(u32::to_le_bytes);
    [len, checksum, crc32fast::hash([len, checksum].as_flattened()).to_le_bytes()]
}

/// What a link does about a silent peer, and whether it has met one.
#[derive(Default)]
struct Silence {
    gives_up_sooner: AtomicBool,
    /// The waits in a row that have brought nothing.
    waits: AtomicU32,
    /// Is told of the waits within messages.
    meter: OnceLock<Meter>,
}

/// See [`Link::time_arrivals`].
struct Meter {
    min_bytes: usize,
    note: Box<dyn Fn(Transfer) + Send + Sync>,
}

#[derive(Clone)]
pub(crate) struct Sender {
    outgoing: mpsc::Sender<Encoded>,
    broken: CancellationToken,
    silence: Arc<Silence>,
}

impl Sender {
    /// Queues a message, waiting for room.
    pub(crate) fn send<T: Serialize>(&self, message: &T) -> impl Future<Output = Result<()>> + use<'_, T> {
        let encoded = Encoded::new(message);
        async { self.outgoing.send(encoded?).await.map_err(|_| broken()) }
    }

    /// Queues a message without waiting. If that can't be done the link is broken off, as it must never skip one.
    pub(crate) fn post(&self, message: &impl Serialize) {
        match Encoded::new(message) {
            Ok(encoded) => self.post_encoded(encoded),
            Err(_) => self.break_off(),
        }
    }

    pub(crate) fn post_encoded(&self, message: Encoded) {
        if self.is_broken() || self.outgoing.try_send(message).is_err() {
            self.break_off();
        }
    }

    /// Has the link break after [`SILENT_WAITS_AT_THE_LEADER`].
    pub(crate) fn give_up_sooner(&self) {
        self.silence.gives_up_sooner.store(true, Ordering::Relaxed);
    }

    /// Whether the peer has been silent for [`SILENT_WAITS_AT_THE_LEADER`] or longer, until now or until the link broke.
    pub(crate) fn fell_silent(&self) -> bool {
        self.silence.waits.load(Ordering::Relaxed) >= SILENT_WAITS_AT_THE_LEADER
    }

    /// Waits until the link is over, without keeping it open, and returns whether it [fell silent](Self::fell_silent).
    pub(super) fn ends_in_silence(&self) -> impl Future<Output = bool> + use<> {
        let (broken, silence) = (self.broken.clone(), self.silence.clone());
        async move {
            broken.cancelled().await;
            silence.waits.load(Ordering::Relaxed) >= SILENT_WAITS_AT_THE_LEADER
        }
    }

    pub(crate) fn break_off(&self) {
        self.broken.cancel();
    }

    pub(crate) fn is_broken(&self) -> bool {
        self.broken.is_cancelled()
    }

    pub(crate) async fn broken(&self) {
        self.broken.cancelled().await;
    }
}

pub(crate) struct Receiver(mpsc::Receiver<Vec<u8>>);

impl Receiver {
    /// The next message. Safe to cancel.
    pub(crate) async fn recv<T: DeserializeOwned>(&mut self) -> Result<T> {
        decode(&self.recv_bytes().await?)
    }

    /// The same, not yet decoded.
    pub(super) async fn recv_bytes(&mut self) -> Result<Vec<u8>> {
        self.0.recv().await.ok_or_else(broken)
    }
}

/// Decodes the start of a message.
pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| unavailable(format!("another node sent nonsense: {error}")))
}

pub(super) fn broken() -> Error {
    unavailable("the connection to another node was lost")
}

async fn write_messages(mut writer: impl AsyncWrite + Unpin, mut messages: mpsc::Receiver<Encoded>) -> io::Result<()> {
    loop {
        match timeout(HEARTBEAT, messages.recv()).await {
            Ok(Some(message)) => writer.write_all(&message.0).await?,
            Ok(None) => return writer.shutdown().await,
            Err(_idle) => writer.write_all(header(0, 0).as_flattened()).await?,
        }
        writer.flush().await?;
    }
}

async fn read_messages(
    mut reader: impl AsyncRead + Unpin,
    messages: &mpsc::Sender<Vec<u8>>,
    silence: &Silence,
) -> io::Result<()> {
    loop {
        let head = read(&mut reader, HEADER_BYTES, silence, None).await?;
        let [len, checksum] = [0, 1].map(|field| u32::from_le_bytes(head.as_chunks().0[field]));
        if head != header(len, checksum).as_flattened() || len as usize > MAX_MESSAGE_BYTES {
            return Err(garbled());
        }
        if len > 0 {
            let meter = silence.meter.get().filter(|meter| len as usize >= meter.min_bytes);
            let message = read(&mut reader, len as usize, silence, meter).await?;
            if crc32fast::hash(&message) != checksum {
                return Err(garbled());
            }
            // If nobody listens any more, messages may still be on their way out.
            let _ = messages.send(message).await;
        }
    }
}

fn garbled() -> io::Error {
    tracing::warn!("a message from another node has the wrong checksum, so its link is broken off");
    io::ErrorKind::InvalidData.into()
}

async fn read(
    reader: &mut (impl AsyncRead + Unpin),
    len: usize,
    silence: &Silence,
    meter: Option<&Meter>,
) -> io::Result<Vec<u8>> {
    let (mut reader, mut bytes, mut missed) = (reader.take(len as u64), Vec::with_capacity(len), 0);
    while bytes.len() < len {
        let (began, had) = (Instant::now(), bytes.len());
        missed = match timeout(WAIT, reader.read_buf(&mut bytes)).await {
            Ok(Ok(0)) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(read) => read.map(|_| 0)?,
            Err(_) => missed + 1,
        };
        if let Some(meter) = meter.filter(|_| missed == 0) {
            // A longer gap is a lost packet or a pause, which says nothing of the link's rate.
            (meter.note)(Transfer { bytes: (bytes.len() - had) as u64, time: began.elapsed().min(HEARTBEAT) });
        }
        silence.waits.store(missed, Ordering::Relaxed);
        if missed
            >= if silence.gives_up_sooner.load(Ordering::Relaxed) { SILENT_WAITS_AT_THE_LEADER } else { SILENT_WAITS }
        {
            return Err(io::ErrorKind::TimedOut.into());
        }
    }
    Ok(bytes)
}
