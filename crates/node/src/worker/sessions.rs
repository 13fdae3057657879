//! The SQL sessions of all workers. Each worker knows only its own, so listing them asks every worker.
//!
//! A pid begins with a hash of its worker's address. So a cancel request, which needs no login, goes straight to that worker, and
//! costs neither the leader nor the other workers anything.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::join_all;
use seamline_core::cluster::{SessionStatus, Signal};
use seamline_core::{PeerAddress, Result};
use tokio::time::timeout;

use super::Shared;
use crate::network::unavailable;

/// How long a worker has to list its sessions. The list is needed most when a worker is stuck, so that one is left out.
const LIST_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a worker has to take a cancel request. Its client waits meanwhile, lest the request hit its next statement.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(5);
/// How many of a pid's 31 bits are random. The others name the worker.
const RANDOM_BITS: u32 = 19;

/// The pids of the sessions of the worker at this address. A few workers of a large cluster may have the same.
pub(super) fn pids_of(worker: &PeerAddress) -> RangeInclusive<i32> {
    let first = (crc32fast::hash(worker.to_string().as_bytes()) >> 1 >> RANDOM_BITS << RANDOM_BITS) as i32;
    first.max(1)..=first | ((1 << RANDOM_BITS) - 1)
}

impl Shared {
    pub(super) fn own_sessions(&self) -> Vec<SessionStatus> {
        let sessions = self.sessions.get().map(|sessions| sessions.list()).unwrap_or_default();
        sessions.into_iter().map(|session| SessionStatus { worker: self.me.name.clone(), ..session }).collect()
    }

    pub(super) fn signal_own_session(&self, pid: i32, signal: Signal) -> bool {
        self.sessions.get().is_some_and(|sessions| sessions.signal(pid, signal))
    }

    pub(super) fn cancel_own_session(&self, pid: i32, secret: i32) -> bool {
        self.sessions.get().is_some_and(|sessions| sessions.cancel(pid, secret))
    }

    pub(super) async fn forward_cancel(&self, pid: i32, secret: i32) {
        let mut peers = self.calls.live_peers.addresses();
        // No leader has named any yet, as just after this worker's start.
        if peers.is_empty()
            && let Ok(Ok(latest)) = timeout(CANCEL_TIMEOUT, self.snapshots.latest()).await
        {
            peers.extend(latest.commit.members.iter().map(|member| member.address.clone()));
        }
        let owners = peers.iter().filter(|&peer| *peer != self.me.addresses.peer && pids_of(peer).contains(&pid));
        join_all(owners.map(|owner| timeout(CANCEL_TIMEOUT, self.calls.cancel(owner, pid, secret)))).await;
    }

    pub(super) async fn all_sessions(&self) -> Result<Vec<SessionStatus>> {
        let nodes = self.status().await?.nodes;
        let others = nodes.iter().filter(|node| node.addresses.sql.is_some() && node.name != self.me.name);
        let answers = join_all(others.map(|node| timeout(LIST_TIMEOUT, self.calls.sessions(&node.addresses.peer))));
        let theirs = answers.await.into_iter().filter_map(|answer| answer.ok()?.ok()).flatten();
        Ok(self.own_sessions().into_iter().chain(theirs).collect())
    }

    pub(super) async fn signal_session(&self, session: &SessionStatus, signal: Signal) -> Result<bool> {
        if session.worker == self.me.name {
            return Ok(self.signal_own_session(session.pid, signal));
        }
        let worker = self.status().await?.nodes.into_iter().find(|node| node.name == session.worker);
        let worker = worker.ok_or_else(|| unavailable(format!("{} has left the cluster", session.worker)))?;
        self.calls.signal(&worker.addresses.peer, session.pid, signal).await
    }
}
