//! A worker's lease on its log: the time for which no log that was rebuilt elsewhere can have committed anything.
//!
//! A site that is cut off from the bucket can't tell that from an outage, and may have been given up. So a read needs a
//! lease, which runs from a moment *before* the bucket was found to have the log's latest entry: see [`Mirror`].
//!
//! The leader looks for that entry once it has the workers' manifests, so each commit renews their leases from its barrier,
//! at no cost. Only a worker that has had no part in a commit for a whole [`LEASE`] asks the bucket itself.
//!
//! While the lease had lapsed, the log may have been given up and then rebuilt in place, which raises its generation. So a
//! lease that follows a lapse vouches for no snapshot of an earlier generation.
//!
//! The monotonic clock stops while a machine is suspended, and the wall clock may be set back. So a lease ends by either.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use seamline_core::{Epoch, Generation, MAX_COMMITS_IN_FLIGHT, Result};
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
    /// The generation in which it was last renewed after a lapse.
    floor: Mutex<Generation>,
    /// The last epochs that were to be committed with this worker's manifests, and when their barriers arrived. Newest first.
    proposed: Mutex<VecDeque<(Epoch, Moment)>>,
    /// Held while the bucket is asked, so that waiting reads share the answer.
    asking: tokio::sync::Mutex<()>,
}

impl Lease {
    pub(super) fn new(wall: Arc<dyn Fn() -> SystemTime + Send + Sync>) -> Self {
        Self {
            wall,
            since: Mutex::default(),
            floor: Mutex::new(Generation(0)),
            proposed: Mutex::default(),
            asking: Default::default(),
        }
    }

    pub(super) fn hear_of_barrier(&self, to_commit: Epoch) {
        let mut proposed = self.proposed.lock();
        proposed.truncate(MAX_COMMITS_IN_FLIGHT - 1);
        proposed.push_front((to_commit, self.now()));
    }

    pub(super) fn hear_of_commit(&self, generation: Generation, epoch: Epoch) {
        if let Some(&(_, barrier_at)) = self.proposed.lock().iter().find(|(proposed, _)| *proposed == epoch) {
            self.renew(barrier_at, generation);
        }
    }

    fn now(&self) -> Moment {
        Moment { monotonic: Instant::now(), wall: (self.wall)() }
    }

    fn renew(&self, from: Moment, generation: Generation) {
        if !self.covers(self.now()) {
            let mut floor = self.floor.lock();
            *floor = generation.max(*floor);
        }
        let mut since = self.since.lock();
        *since = since.max(Some(from));
    }

    fn covers(&self, Moment { monotonic, wall }: Moment) -> bool {
        self.since.lock().is_some_and(|since| monotonic < since.monotonic + LEASE && wall < since.wall + LEASE)
    }

    /// Whether the lease, once it is [confirmed](Self::confirm), also holds for a snapshot of `generation`.
    pub(super) fn reaches_back_to(&self, generation: Generation) -> bool {
        generation >= *self.floor.lock()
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
            let mirror = Mirror::new(log.clone(), bucket.clone());
            if !mirror.has_copy(&latest).await? {
                let reason =
                    "the store lacks the commit log's latest entry: has `seamline rebuild-log` made another log?";
                return Err(unavailable(reason));
            }
            if !self.reaches_back_to(latest.generation) {
                return Err(unavailable("the commit log has gone back to an earlier generation: start a coordinator"));
            }
            // A late duplicate of its `PUT` may have brought back a copy that a rebuild had deleted.
            mirror.check_log().await.map_err(|error| unavailable(error.message))?;
            self.renew(asked_at, latest.generation);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use seamline_store::log::{Entry, Incumbent};

    use super::*;

    #[test]
    fn a_lease_ends_by_either_clock() {
        let lease = Lease::new(Arc::new(SystemTime::now));
        let start = lease.now();
        lease.renew(start, Generation(1));
        assert!(lease.covers(start));
        assert!(!lease.covers(Moment { wall: start.wall + LEASE, ..start }), "the machine was suspended");
        assert!(!lease.covers(Moment { monotonic: start.monotonic + LEASE, ..start }), "the wall clock was set back");
    }

    #[tokio::test]
    async fn a_copy_that_reappears_after_a_rebuild_renews_no_lease_once_the_new_log_has_a_leader() {
        let (bucket, log) = (Bucket::new(Arc::new(object_store::memory::InMemory::new())), CommitLog::in_memory());
        let leader = Incumbent { name: "c".into(), address: Default::default(), started_at: SystemTime::now() };
        let (cluster, timeline, commit) = Default::default();
        let entry =
            Entry { number: 1, cluster, timeline, generation: Generation(1), leader, partition_count: 1, commit };
        let confirm = async || Lease::new(Arc::new(SystemTime::now)).confirm(&log, &bucket).await;
        let elsewhere = Mirror::new(CommitLog::in_memory(), bucket.clone());
        elsewhere.copy(&entry).await.unwrap();
        assert!(log.append(&entry).await && confirm().await.is_ok());

        let rebuilt = elsewhere.rebuild(true, async {}).await.unwrap().after.unwrap();
        elsewhere.copy(&Entry { number: rebuilt.number + 1, ..rebuilt }).await.unwrap();
        elsewhere.copy(&entry).await.unwrap();
        assert!(confirm().await.is_err());
    }

    #[test]
    fn a_commit_renews_a_lease_although_the_next_has_begun() {
        let lease = Lease::new(Arc::new(SystemTime::now));
        [1, 2].into_iter().for_each(|epoch| lease.hear_of_barrier(Epoch(epoch)));
        lease.hear_of_commit(Generation(1), Epoch(1));
        assert!(lease.covers(lease.now()));
    }

    #[test]
    fn only_a_lapse_keeps_a_lease_from_reaching_back() {
        let lease = Lease::new(Arc::new(SystemTime::now));
        lease.renew(Moment { wall: SystemTime::UNIX_EPOCH, ..lease.now() }, Generation(1));
        lease.renew(lease.now(), Generation(2));
        lease.renew(lease.now(), Generation(3));
        assert!(!lease.reaches_back_to(Generation(1)));
        assert!(lease.reaches_back_to(Generation(2)));
    }
}
