//! A worker's lease on its log: the time for which no log that was rebuilt elsewhere can have committed anything.
//!
//! A site that is cut off from the bucket can't tell that from an outage, and may have been given up. So a read needs a
//! lease, which runs from a moment *before* the bucket was found to have the log's latest entry: see [`Mirror`].
//!
//! The leader looks for that entry once it has the workers' manifests, so each commit renews their leases from its barrier,
//! at no cost. Only a worker that has had no part in a commit for a whole [`LEASE`] asks the bucket itself.

use parking_lot::Mutex;
use seamline_core::{Epoch, Result};
use seamline_store::Bucket;
use seamline_store::log::{CommitLog, LEASE, Mirror};
use tokio::time::Instant;

use crate::network::unavailable;

#[derive(Default)]
pub(super) struct Lease {
    since: Mutex<Option<Instant>>,
    /// The last epoch that was to be committed with this worker's manifest, and when its barrier arrived.
    proposed: Mutex<Option<(Epoch, Instant)>>,
    /// Held while the bucket is asked, so that waiting reads share the answer.
    asking: tokio::sync::Mutex<()>,
}

impl Lease {
    pub(super) fn hear_of_barrier(&self, to_commit: Epoch) {
        *self.proposed.lock() = Some((to_commit, Instant::now()));
    }

    pub(super) fn hear_of_commit(&self, epoch: Epoch) {
        if let Some((_, barrier_at)) = self.proposed.lock().filter(|(proposed, _)| *proposed == epoch) {
            self.renew(barrier_at);
        }
    }

    fn renew(&self, from: Instant) {
        let mut since = self.since.lock();
        *since = since.max(Some(from));
    }

    fn covers(&self, moment: Instant) -> bool {
        self.since.lock().is_some_and(|since| moment < since + LEASE)
    }

    /// Fails unless no other log had taken the place of `log` when this call began.
    pub(super) async fn confirm(&self, log: &CommitLog, bucket: &Bucket) -> Result<()> {
        let began = Instant::now();
        if self.covers(began) {
            return Ok(());
        }
        let _turn = self.asking.lock().await;
        if !self.covers(began) {
            let asked_at = Instant::now();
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
