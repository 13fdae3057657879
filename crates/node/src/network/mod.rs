//! Connections between nodes.
//!
//! Each has one [`Purpose`], so that nothing urgent ever queues behind bulk data.

mod credentials;
mod handshake;
mod link;
mod resumable;
mod tcp;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use parking_lot::Mutex;
use seamline_control::message::{Introduction, Transfer};
use seamline_core::{Error, Generation, Incarnation, PeerAddress, RelationId, Result, SqlState, Timeline, WorkerIndex};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::Environment;
pub use credentials::Credentials;
use credentials::Presented;
use handshake::Side;
pub(crate) use link::{Encoded, Link, Sender};
pub(crate) use resumable::{Origin, Resumable};
pub use tcp::{Tcp, Tls};

/// How long connecting and the handshake may take.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A smaller frame arrives all at once, and shows nothing of its link's rate.
const MIN_TIMED_FRAME_BYTES: usize = 16 << 10;

/// Bytes in both directions.
pub trait Connection: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Connection for T {}

/// TCP, or what stands in for it.
#[async_trait]
pub trait Network: Send + Sync {
    /// Connects to the node whose peer address is `host:port`.
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>>;

    /// The next connection to this node. It must be safe to cancel.
    async fn accept(&self) -> io::Result<Box<dyn Connection>>;

    /// Encrypts an accepted connection, if this network does. It waits for the other end, which `accept` must not.
    async fn secure(&self, accepted: Box<dyn Connection>) -> io::Result<Box<dyn Connection>> {
        Ok(accepted)
    }
}

/// What a dialer says after its credentials. What follows belongs to the generation named here, if one is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// To follow the leader of this timeline, which is the only purpose that is open to a node that it has not admitted.
    Follow(Timeline, Introduction),
    /// To exchange frames with this member.
    Exchange(Generation, WorkerIndex),
    /// To send a producer's batches to its home, in a stream of this age.
    Produce(Generation, RelationId, String, Duration, Token, Option<Fence>),
    /// To make calls, one at a time.
    Call,
    /// To learn a worker's other addresses.
    Locate,
    /// To learn whether large messages pass both ways, and whether they do on a link that the worker dials to this address.
    Check(Option<PeerAddress>),
    /// To learn whether a worker hears a leader.
    HasLeader,
    /// To get the catalog of these layers from the leader, if that is its latest.
    Catalog(Vec<seamline_core::Extent>),
}

/// What a stream gets as it is first opened, and must present to be resumed at another home.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fence {
    /// Each stream that takes over from another has a higher one, which is committed ahead of its batches. 0 if it never took over.
    pub rank: u64,
    /// The name by which its producer knows the table.
    pub table: String,
}

/// The fencing token with which a producer's stream is opened.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Token {
    /// It has none, and only its arrival orders it. It is refused if its producer has ever had one.
    None,
    /// It has this one.
    Held(u64),
    /// It asks for the next, which outdates all others.
    Wanted,
}

/// The peers with which a link has lately fallen silent.
#[derive(Clone, Default)]
pub struct Silences(Arc<Mutex<BTreeSet<Incarnation>>>);

impl Silences {
    fn note(&self, peer: Incarnation, was_silent: bool) {
        self.0.lock().extend(was_silent.then_some(peer));
    }

    pub(crate) fn take(&self) -> BTreeSet<Incarnation> {
        std::mem::take(&mut self.0.lock())
    }
}

/// The frames that have lately come from each peer.
#[derive(Clone, Default)]
pub struct Transfers(Arc<Mutex<BTreeMap<Incarnation, Transfer>>>);

impl Transfers {
    pub(crate) fn take(&self) -> BTreeMap<Incarnation, Transfer> {
        std::mem::take(&mut self.0.lock())
    }
}

impl Environment {
    /// Has what arrives from `peer` counted among the [`Transfers`], if the link is for frames.
    fn time_frames(&self, link: &Link, peer: Incarnation, purpose: &Purpose) {
        if let Purpose::Exchange(..) = purpose {
            let transfers = self.transfers.clone();
            let min_bytes = if self.hooks.times_small_frames { 0 } else { MIN_TIMED_FRAME_BYTES };
            link.time_arrivals(min_bytes, move |piece| *transfers.0.lock().entry(peer).or_default() += piece);
        }
    }

    /// Whether any node that shares this one's secret answers at `host_port`.
    pub(crate) async fn reaches(&self, host_port: &str) -> bool {
        self.shake_hands(host_port).await.is_ok()
    }

    /// Whether what answers at `host_port` speaks another version of the peers' protocol.
    pub(crate) async fn meets_another_release(&self, host_port: &str) -> bool {
        self.shake_hands(host_port).await.is_err_and(|error| error.to_string() == handshake::OTHER_VERSION)
    }

    async fn shake_hands(&self, host_port: &str) -> io::Result<()> {
        let me = self.credentials.present();
        let connecting = async { self.open(self.network.connect(host_port).await?, Side::Dialer, me).await };
        timeout(CONNECT_TIMEOUT, connecting).await?.map(drop)
    }

    /// Opens a link to the process at `address`.
    pub(crate) async fn dial(&self, address: &PeerAddress, purpose: Purpose) -> Result<Link> {
        let (this, to, me) = (self.clone(), address.clone(), self.credentials.present());
        let is_to_follow = matches!(purpose, Purpose::Follow(..));
        if me.timeline.is_none() && !is_to_follow {
            return Err(unavailable("no coordinator has admitted this node yet"));
        }
        let dialing = self.runtime.spawn(async move {
            let connecting = async { this.open(this.network.connect(&to.host_port).await?, Side::Dialer, me).await };
            match timeout(CONNECT_TIMEOUT, connecting).await?? {
                (_, other) if other.incarnation != to.incarnation => {
                    Err(io::Error::other("another process answers there"))
                }
                (_, other) if !other.is_peer_of(&me) && !is_to_follow => Err(io::Error::other("it has another leader")),
                (link, _) => Ok(link),
            }
        });
        let dialed = AbortOnDropHandle::new(dialing).await.map_err(io::Error::other).flatten();
        let link = dialed.map_err(|error| unavailable(format!("can't connect to {address}: {error}")))?;
        self.time_frames(&link, address.incarnation, &purpose);
        link.sender.send(&purpose).await?;
        Ok(link)
    }

    /// The next connection to this node. Safe to cancel.
    pub(crate) async fn accept(&self) -> Box<dyn Connection> {
        loop {
            match self.network.accept().await {
                Ok(connection) => return connection,
                Err(error) => tracing::warn!("can't accept a peer's connection: {error}"),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// Learns what an accepted connection is for, unless it isn't from a peer.
    pub(crate) async fn greet(&self, connection: Box<dyn Connection>) -> Option<(Purpose, Link)> {
        let me = self.credentials.present();
        let opening = async { self.open(self.network.secure(connection).await?, Side::Listener, me).await };
        let opened = timeout(CONNECT_TIMEOUT, opening).await.ok()?;
        if let Some(error) = opened.as_ref().err().filter(|error| error.kind() == io::ErrorKind::InvalidData) {
            tracing::warn!("refused a connection to the peer port: {error}");
        }
        let (mut link, other) = opened.ok()?;
        let purpose = link.receiver.recv().await.ok()?;
        self.time_frames(&link, other.incarnation, &purpose);
        (other.is_peer_of(&me) || matches!(purpose, Purpose::Follow(..))).then_some((purpose, link))
    }

    async fn open(
        &self,
        mut connection: Box<dyn Connection>,
        side: Side,
        me: Presented,
    ) -> io::Result<(Link, Presented)> {
        handshake::shake(&mut connection, side, &self.secret).await?;
        let mut link = Link::over(connection, &self.runtime, &self.hooks);
        link.sender.post(&me);
        let other: Presented = link.receiver.recv().await.map_err(io::Error::other)?;
        if other.is_peer_of(&me) {
            let (ends_in_silence, silences) = (link.sender.ends_in_silence(), self.silences.clone());
            self.runtime.spawn(ends_in_silence.map(move |was_silent| silences.note(other.incarnation, was_silent)));
        }
        Ok((link, other))
    }
}

pub(crate) fn unavailable(reason: impl std::fmt::Display) -> Error {
    SqlState::UNAVAILABLE.error(reason)
}
