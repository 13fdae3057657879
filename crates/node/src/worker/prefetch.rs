//! Fills the disk cache with partitions that this worker doesn't own, so that gaining them costs no wait for the bucket.
//!
//! That is done once for those that a join or a drain is about to bring, and all the time for those of which this worker
//! is the *second home*: the ones that it would get if their owner failed. Nothing rests on either but speed.

use std::sync::Arc;
use std::time::Duration;

use seamline_control::message::{Ticket, ToLeader};
use seamline_core::{Partition, Result};
use seamline_store::Warmth;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::Shared;
use crate::network::Sender;

/// The least pause between two fetches of a second home. An object is fetched once it has outlived a pause, so a failover
/// finds all but the writes of the last two in the cache.
const MIN_PAUSE: Duration = Duration::from_secs(5);
/// A pause is this many times as long as the fetch before it, so that following takes a tenth of the time at most.
const PAUSE_FACTOR: u32 = 9;
/// The longest pause, as after the first fetch of a large state.
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// A fetch of this many bytes or more is logged.
const LOGGED_BYTES: u64 = 16 << 20;

impl Shared {
    /// Prefetches for a join or a drain. What it has fetched is kept until the next change of seat.
    pub(super) fn start_warming(self: &Arc<Self>, leader: Sender, ticket: Ticket, partitions: Vec<Partition>) {
        let this = self.clone();
        let task = self.host.storing.spawn(async move {
            let mut warmth = Warmth::new(this.host.store.clone());
            if let Err(error) = this.catch_up(&mut warmth, &partitions).await {
                tracing::info!("its cache stays cold: {error}");
            }
            leader.post(&ToLeader::Warmed(ticket));
            std::future::pending().await
        });
        *self.warming.lock() = Some(AbortOnDropHandle::new(task));
    }

    /// Keeps the partitions of which it is the second home in the cache, for ever.
    pub(super) async fn keep_second_home(self: Arc<Self>) {
        let mut warmth = Warmth::of_lasting_objects(self.host.store.in_background());
        let mut named = self.second_home.subscribe();
        loop {
            let partitions = named.borrow_and_update().clone();
            let follow = async {
                // A new generation's first epochs have more need of the bucket.
                let mut pause = MIN_PAUSE;
                while !partitions.is_empty() {
                    sleep(pause).await;
                    let began = Instant::now();
                    match self.prefetch(&mut warmth, &partitions).await {
                        Ok(bytes) if bytes < LOGGED_BYTES => {}
                        Ok(bytes) => {
                            tracing::info!("its second home took {} MiB in {:.1?}", bytes >> 20, began.elapsed())
                        }
                        Err(error) => tracing::debug!("its second home falls behind: {error}"),
                    }
                    pause = (PAUSE_FACTOR * began.elapsed()).clamp(MIN_PAUSE, MAX_PAUSE);
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                _ = named.changed() => {}
                () = follow => {}
            }
        }
    }

    /// Commits go on meanwhile, so it follows them for as long as that halves what is left.
    async fn catch_up(&self, warmth: &mut Warmth, partitions: &[Partition]) -> Result<()> {
        let mut last = u64::MAX;
        loop {
            let bytes = self.prefetch(warmth, partitions).await?;
            tracing::info!("it has fetched {} MiB of the {} partitions that it gains", bytes >> 20, partitions.len());
            if bytes == 0 || bytes > std::mem::replace(&mut last, bytes) / 2 {
                return Ok(());
            }
        }
    }

    /// Fetches `partitions` as of the latest commit, and returns the bytes that this took. Unfinished views are left out,
    /// as no epoch waits for those.
    async fn prefetch(&self, warmth: &mut Warmth, partitions: &[Partition]) -> Result<u64> {
        let latest = self.snapshots.latest().await?;
        let is_wanted = |id| latest.catalog.get(id).is_none_or(|relation| relation.is_ready());
        warmth.fetch(&latest.commit, partitions, is_wanted).await
    }
}
