//! A worker's lease on its log: the time for which no log that was rebuilt elsewhere can have committed anything.
//!
//! A site that is cut off from the bucket can't tell that from an outage, and may have been given up. So a read needs a
//! lease, which runs from a moment *before* the bucket was found to have the log's latest entry: see [`Mirror`].
//!
//! The leader looks for that entry once it has the workers' manifests, so each commit renews their leases from its barrier,
//! at no cost. Only a worker that has had no part in a commit for a whole [`LEASE`] asks the bucket itself.
//!
//! The monotonic clock stops while a machine is suspended, and the wall clock may be set back. So a lease ends by either.

use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use seamline_core::{Epoch, Result};
use seamline_store::Bucket;
use seamline_store::log::{CommitLog, LEASE, Mirror};
use tokio::time::Instant;

use crate::network::unavailable;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Moment {
    monotonic: Instant,
    wall: SystemTime,
}

pub(super) struct Lease {
    wall: Arc<dyn Fn() -> SystemTime + Send + Sync>,
    since: Mutex<Option<Moment>>,
    /// The last epoch that was to be committed with this worker's manifest, and when its barrier arrived.
    proposed: Mutex<Option<(Epoch, Moment)>>,
    /// Held while the bucket is asked, so that waiting reads share the answer.
    asking: tokio::sync::Mutex<()>,
}

impl Lease {
    pub(super) fn new(wall: Arc<dyn Fn() -> SystemTime + Send + Sync>) -> Self {
        Self { wall, since: Mutex::default(), proposed: Mutex::default(), asking: Default::default() }
    }

    pub(super) fn hear_of_barrier(&self, to_commit: Epoch) {
        *self.proposed.lock() = Some((to_commit, self.now()));
    }

    pub(super) fn hear_of_commit(&self, epoch: Epoch) {
        if let Some((_, barrier_at)) = self.proposed.lock().filter(|(proposed, _)| *proposed == epoch) {
            self.renew(barrier_at);
        }
    }

    fn now(&self) -> Moment {
        Moment { monotonic: Instant::now(), wall: (self.wall)() }
    }

    fn renew(&self, from: Moment) {
        let mut since = self.since.lock();
        *since = since.max(Some(from));
    }

    fn covers(&self, Moment { monotonic, wall }: Moment) -> bool {
        self.since.lock().is_some_and(|since| monotonic < since.monotonic + LEASE && wall < since.wall + LEASE)
    }

    /// Fails unless no other log had taken the place of `log` when this call began.
    pub(super) async fn confirm(&self, log: &CommitLog, bucket: &Bucket) -> Result<()> {
        let began = self.now();
        if self.covers(began) {
            return Ok(());
        }
        let _turn = self.asking.lock().await;
        if !self.covers(began) {
            let asked_at = self.now();
            let latest = log.latest().await?.ok_or_else(|| unavailable("the commit log is empty"))?;
            if !Mirror::new(log.clone(), bucket.clone()).has_copy(&latest).await? {
                let reason =
                    "the store lacks the commit log's latest entry: has `seamline rebuild-log` made another log?";
                return Err(unavailable(reason));
            }
            self.renew(asked_at);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_ends_by_either_clock() {
        let lease = Lease::new(Arc::new(SystemTime::now));
        let start = lease.now();
        lease.renew(start);
        assert!(lease.covers(start));
        assert!(!lease.covers(Moment { wall: start.wall + LEASE, ..start }), "the machine was suspended");
        assert!(!lease.covers(Moment { monotonic: start.monotonic + LEASE, ..start }), "the wall clock was set back");
    }
}
