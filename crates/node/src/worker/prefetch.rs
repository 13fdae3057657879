//! Fills the disk cache with partitions that this worker doesn't own, so that gaining them costs no wait for the bucket.
//!
//! A worker *follows* partitions by fetching, about once a second, what the latest commit has of them and its cache lacks.
//! It follows those that a join or a drain is about to bring, and those of which it is the second home. Nothing rests on
//! either but speed.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use seamline_control::message::{Ticket, ToLeader};
use seamline_core::{Partition, Result};
use seamline_store::Prefetcher;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::Shared;
use crate::network::Sender;

/// The pause between two fetches of followed partitions. A failover finds about this much of their writes uncached.
const PAUSE: Duration = Duration::from_secs(1);
/// The pause before a second home is followed in a new generation, whose first epochs have more need of the bucket.
const FIRST_PAUSE: Duration = Duration::from_secs(5);

impl Shared {
    /// Prefetches for a join or a drain, tells the leader, and follows those partitions until the generation changes.
    pub(super) fn start_warming(self: &Arc<Self>, leader: Sender, ticket: Ticket, partitions: Vec<Partition>) {
        let this = self.clone();
        let task = self.host.storing.spawn(async move {
            let mut prefetcher = Prefetcher::new(this.host.store.in_background());
            if let Err(error) = this.catch_up(&mut prefetcher, &partitions).await {
                tracing::info!("its cache stays cold: {error}");
            }
            leader.post(&ToLeader::Warmed(ticket));
            match this.follow_partitions(&mut prefetcher, &partitions, PAUSE).await {}
        });
        *self.warming.lock() = Some(AbortOnDropHandle::new(task));
    }

    /// Follows the partitions of which it is the second home, for ever. It runs in the background, as it has hundreds of
    /// MiB to fetch just after a failover, when the epochs need the threads most.
    pub(super) async fn keep_second_home(self: Arc<Self>) {
        let mut prefetcher = Prefetcher::new(self.host.store.in_background());
        let mut named = self.second_home.subscribe();
        loop {
            let partitions = named.borrow_and_update().clone();
            tokio::select! {
                biased;
                _ = named.changed() => {}
                never = self.follow_partitions(&mut prefetcher, &partitions, FIRST_PAUSE), if !partitions.is_empty() => match never {},
            }
        }
    }

    async fn follow_partitions(
        &self,
        prefetcher: &mut Prefetcher,
        partitions: &[Partition],
        first_pause: Duration,
    ) -> Infallible {
        sleep(first_pause).await;
        loop {
            let began = Instant::now();
            match self.prefetch(prefetcher, partitions).await {
                Ok(bytes) => {
                    tracing::debug!(bytes, took = ?began.elapsed(), "followed {} partitions", partitions.len())
                }
                Err(error) => tracing::debug!("followed partitions fall behind: {error}"),
            }
            sleep(PAUSE).await;
        }
    }

    /// Commits go on meanwhile, so it follows them for as long as that halves what is left.
    async fn catch_up(&self, prefetcher: &mut Prefetcher, partitions: &[Partition]) -> Result<()> {
        let mut last = u64::MAX;
        loop {
            let bytes = self.prefetch(prefetcher, partitions).await?;
            tracing::info!("it has fetched {} MiB of the {} partitions that it gains", bytes >> 20, partitions.len());
            if bytes == 0 || bytes > std::mem::replace(&mut last, bytes) / 2 {
                return Ok(());
            }
        }
    }

    /// Fetches `partitions` as of the latest commit, and returns the bytes that this took. Unfinished views are left out,
    /// as no epoch waits for those.
    async fn prefetch(&self, prefetcher: &mut Prefetcher, partitions: &[Partition]) -> Result<u64> {
        let latest = self.snapshots.latest().await?;
        let is_wanted = |id| latest.catalog.get(id).is_none_or(|relation| relation.is_ready());
        prefetcher.fetch(&latest.commit, partitions, is_wanted).await
    }
}
