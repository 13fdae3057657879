//! Fills the disk cache with partitions that this worker doesn't own, so that gaining them costs no wait for the bucket.
//!
//! A worker *follows* partitions by fetching, about once a second, what the latest commit has of them and its cache lacks.
//! It follows those that a join or a drain is about to bring, and those of which it is the second home. No answer
//! rests on either, only freshness.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use seamline_control::message::{Ticket, ToLeader, Warmth};
use seamline_core::{Epoch, Partition, Result};
use seamline_store::{Fetched, Prefetcher};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::Shared;
use crate::network::Sender;

/// The pause between two fetches of followed partitions. A failover finds about this much of their writes uncached.
const PAUSE: Duration = Duration::from_secs(1);
/// The pause before a second home is followed in a new generation, whose first epochs have more need of the bucket.
const FIRST_PAUSE: Duration = Duration::from_secs(5);
/// A fetch that takes no longer has kept up with the commits.
const QUICK: Duration = Duration::from_secs(1);
/// A fetch of no more bytes takes as long as the bucket's latency makes it, which no warming would shorten.
const FEW_BYTES: u64 = 512 << 10;

impl Shared {
    /// Follows the partitions of a handover until the generation changes, and tells the leader whenever it is warm.
    pub(super) fn start_warming(self: &Arc<Self>, leader: Sender, ticket: Ticket, partitions: Vec<Partition>) {
        let warming = (!partitions.is_empty()).then(|| self.clone().warm(leader, ticket, partitions));
        *self.warming.lock() = warming.map(|it| AbortOnDropHandle::new(self.host.storing.spawn(it)));
    }

    async fn warm(self: Arc<Self>, leader: Sender, ticket: Ticket, partitions: Vec<Partition>) {
        let (mut prefetcher, mut gauge) = (Prefetcher::new(self.host.store.in_background()), Gauge::default());
        loop {
            let began = Instant::now();
            let warmth = match self.prefetch(&mut prefetcher, &partitions).await {
                Ok((commit, fetched)) => {
                    let (mib, count) = (fetched.cold_bytes >> 20, partitions.len());
                    if mib > 0 || gauge.is_new() {
                        tracing::info!("it has fetched {mib} MiB of the {count} partitions that it gains");
                    }
                    let Some(warmth) = gauge.read(commit, fetched, began.elapsed()) else { continue };
                    Some(warmth)
                }
                Err(error) => {
                    tracing::info!("its cache stays cold: {error}");
                    // No wait would mend that.
                    error.is_damage().then_some(Warmth::Lasting)
                }
            };
            warmth.into_iter().for_each(|warmth| leader.post(&ToLeader::Warmed(ticket, warmth)));
            sleep(PAUSE).await;
        }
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
                never = self.follow_partitions(&mut prefetcher, &partitions), if !partitions.is_empty() => match never {},
            }
        }
    }

    async fn follow_partitions(&self, prefetcher: &mut Prefetcher, partitions: &[Partition]) -> Infallible {
        sleep(FIRST_PAUSE).await;
        loop {
            let began = Instant::now();
            match self.prefetch(prefetcher, partitions).await {
                Ok((_, Fetched { cold_bytes: bytes, .. })) => {
                    tracing::debug!(bytes, took = ?began.elapsed(), "followed {} partitions", partitions.len())
                }
                Err(error) => tracing::debug!("followed partitions fall behind: {error}"),
            }
            sleep(PAUSE).await;
        }
    }

    /// Fetches `partitions` as of the latest commit, whose epoch it returns. Unfinished views are left out,
    /// as no epoch waits for those.
    async fn prefetch(&self, prefetcher: &mut Prefetcher, partitions: &[Partition]) -> Result<(Epoch, Fetched)> {
        let latest = self.snapshots.latest().await?;
        let is_wanted = |id| latest.catalog.get(id).is_none_or(|relation| relation.is_ready());
        Ok((latest.commit.epoch, prefetcher.fetch(&latest.commit, partitions, is_wanted).await?))
    }
}

/// Judges from a worker's fetches whether it is warm.
#[derive(Default)]
struct Gauge {
    /// The most bytes that it has been seen to fetch in [`QUICK`], once it has fetched at all.
    quick_bytes: Option<u64>,
}

impl Gauge {
    fn is_new(&self) -> bool {
        self.quick_bytes.is_none()
    }

    /// What a fetch of a commit shows. After a slow one, later commits have as much again that is cold.
    fn read(&mut self, commit: Epoch, fetched: Fetched, took: Duration) -> Option<Warmth> {
        let shown = (fetched.cold_bytes as f64 / took.div_duration_f64(QUICK).max(1.0)) as u64;
        let quick_bytes = *self.quick_bytes.insert(self.quick_bytes.unwrap_or(FEW_BYTES).max(shown));
        if fetched.wanted_bytes <= quick_bytes {
            return Some(Warmth::Lasting);
        }
        (took <= QUICK || fetched.cold_bytes <= FEW_BYTES).then_some(Warmth::AsOf(commit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What each of some fetches shows, given its MiB and its seconds, if the partitions have 100 MiB.
    fn warmths<const N: usize>(fetches: [(u64, f64); N]) -> [Option<Warmth>; N] {
        let mut gauge = Gauge::default();
        fetches.map(|(mib, seconds)| {
            let fetched = Fetched { wanted_bytes: 100 << 20, cold_bytes: mib << 20 };
            gauge.read(Epoch(7), fetched, Duration::from_secs_f64(seconds))
        })
    }

    #[test]
    fn a_worker_is_warm_once_a_fetch_is_quick_and_for_good_if_a_fetch_of_all_would_be() {
        let warm = Some(Warmth::AsOf(Epoch(7)));
        assert_eq!(warmths([(100, 50.0), (90, 45.0), (1, 0.5), (20, 10.0)]), [None, None, warm, None]);
        assert_eq!(warmths([(100, 0.9)]), [Some(Warmth::Lasting)]);
        assert_eq!(warmths([(0, 0.1), (0, 3.0)]), [warm, warm], "a cache that was warm, and a distant bucket");
    }
}
