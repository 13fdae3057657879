//! Fills the disk cache with partitions that this worker doesn't own, so that gaining them costs no wait for the bucket.
//!
//! A worker *follows* partitions by fetching, after each commit but once a second at most, what the latest commit has of them and its cache lacks.
//! It follows those that a join or a drain is about to bring, and those of which it is the second home. No answer
//! rests on either, only freshness.
//!
//! > A generation never makes a warm partition cold.
//!
//! Following belongs to the process, and goes on through recoveries and handovers. Only the congestion window paces it.
//!
//! Over a slow path to the bucket, the commits may bring more than a worker can fetch. A handover would then never end, so it
//! turns to the partitions' owners, whose caches have all that they have lately written. So does all its following from then on,
//! which would never keep up either. But a bulk load outruns any path, so it turns back
//! if the owners prove no faster: their links are the ones that epochs wait for.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use seamline_control::message::{Start, Ticket, ToLeader};
use seamline_core::{Epoch, Partition, Result, WorkerIndex};
use seamline_store::{AskOwner, Class, Fetched, Prefetcher};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Shared;
use crate::network::Sender;

/// The least time from one fetch of followed partitions to the next.
const PAUSE: Duration = Duration::from_secs(1);
/// The most bytes that a second home fetches of one commit. One that is far behind would otherwise spend minutes on runs that
/// merges have replaced, while its warm partitions went cold.
const MAX_FOLLOWED_BYTES: u64 = COLD_BYTES;
/// A cache that lacks more bytes is cold: a move of its partitions would wait for the bucket for seconds.
const COLD_BYTES: u64 = 128 << 20;
/// A fetch that takes no longer has kept up with the commits.
const QUICK: Duration = Duration::from_secs(1);
/// A fetch of no more bytes takes as long as the bucket's latency makes it, which no warming would shorten.
const FEW_BYTES: u64 = 512 << 10;
/// The most by which a handover's fetch is larger than the one before.
const MAX_GROWTH: f64 = 8.0;
/// The time in which a handover must come nearer to its end, or else turns to the owners.
const TRIAL: Duration = Duration::from_secs(10);
/// After so many trials without progress, one with the bucket and one with the owners, a cache is as warm as it will get.
const MAX_STALLS: u32 = 2;

/// The task that follows the partitions of a handover. Dropping this ends it.
pub(super) struct Warming {
    _task: BoxFuture<'static, Result<()>>,
    /// Whether it began while the worker was no member.
    pub(super) is_newcomers: bool,
}

impl Shared {
    /// Follows the partitions of a handover until the leader names others, and tells it whether the cache is warm.
    pub(super) fn start_warming(self: &Arc<Self>, leader: Sender, ticket: Ticket, partitions: Vec<Partition>) {
        // One that was left out is nobody's second home now, and may need its whole link to catch up.
        let is_newcomers = self.assignment().is_err();
        if is_newcomers {
            self.second_home.send_replace(Vec::new());
        }
        let warming = (!partitions.is_empty()).then(|| self.clone().warm(leader, ticket, partitions));
        *self.warming.lock() = warming
            .map(|it| Warming { _task: self.host.storing.for_class(Class::Merges).run(it.map(Ok)), is_newcomers });
    }

    async fn warm(self: Arc<Self>, leader: Sender, ticket: Ticket, partitions: Vec<Partition>) {
        let mut prefetcher = Prefetcher::new(self.host.store.in_background());
        let (mut gauge, began) = (Gauge::default(), Instant::now());
        loop {
            let is_warm = match self.prefetch(&mut prefetcher, &partitions, gauge.next_bytes).await {
                Ok((_, fetched)) => {
                    let (mib, left_mib) = (fetched.cold_bytes >> 20, fetched.left_bytes >> 20);
                    if mib > 0 {
                        tracing::info!(
                            "it has fetched {mib} MiB of the partitions that it gains, and lacks {left_mib}"
                        );
                    }
                    if gauge.has_stalled(&fetched, began.elapsed()) || is_narrow(&fetched) {
                        self.prefetch_source.lock().turn_to_owners(rate((fetched.cold_bytes, fetched.took)));
                    }
                    gauge.read(fetched)
                }
                // No wait would mend that.
                Err(error) if error.is_damage() => true,
                Err(error) => {
                    tracing::info!("its cache stays cold: {error}");
                    sleep(PAUSE).await;
                    false
                }
            };
            // It would otherwise read all this within its first epoch.
            if is_warm {
                prefetcher.preload(QUICK).await;
            }
            leader.post(&ToLeader::Warmed(ticket, is_warm));
            if is_warm {
                let _ = timeout(PAUSE, self.announced.notified()).await;
            }
        }
    }

    /// The way to the owners, if it has turned to them.
    fn ask_owner(&self) -> Option<AskOwner> {
        let calls = self.calls.clone();
        let ask: AskOwner = Box::new(move |owner, extents| {
            let calls = calls.clone();
            async move { calls.on_disk(&owner, extents).await }.boxed()
        });
        (*self.prefetch_source.lock() != Source::Bucket).then_some(ask)
    }

    /// If it has turned to the owners, copies from them what their last commits have added to the partitions that it
    /// gains as member `me` of a generation. Its first epochs would have to wait for the bucket otherwise.
    pub(super) fn finish_warming(&self, terms: &Start, me: WorkerIndex) -> impl Future<Output = ()> + use<> {
        let turned = self.ask_owner().and_then(|ask| Some((ask, terms.commit.clone()?)));
        let store = self.host.store.in_background();
        let (mut gain, name) = (Vec::from_iter(terms.ownership.partitions_of(me)), self.me.name.clone());
        async move {
            let Some((ask, commit)) = turned else { return };
            gain.retain(|&partition| commit.members[commit.ownership.owner(partition)].name != name);
            let Ok(catalog) = store.catalog(&commit.catalog).await else { return };
            let _ =
                timeout(2 * QUICK, Prefetcher::new(store).fetch(&commit, &catalog, &gain, u64::MAX, Some(ask))).await;
        }
    }

    /// Follows the partitions of which it is the second home, for ever. It runs in the background, as it has hundreds of
    /// MiB to fetch just after a failover, when the epochs need the threads most.
    pub(super) async fn keep_second_home(self: Arc<Self>) {
        let mut prefetcher = Prefetcher::new(self.host.store.in_background());
        let mut named = self.second_home.subscribe();
        loop {
            let partitions = named.borrow_and_update().clone();
            self.is_second_home_cold.fetch_and(!partitions.is_empty(), Ordering::Relaxed);
            tokio::select! {
                biased;
                _ = named.changed() => {}
                never = self.follow_partitions(&mut prefetcher, &partitions), if !partitions.is_empty() => match never {},
            }
        }
    }

    async fn follow_partitions(&self, prefetcher: &mut Prefetcher, partitions: &[Partition]) -> Infallible {
        // The first round only finds out what it lacks, which the leader is to know before any long fetch has ended.
        let mut max_bytes = 0;
        loop {
            let began = Instant::now();
            match self.prefetch(prefetcher, partitions, std::mem::replace(&mut max_bytes, MAX_FOLLOWED_BYTES)).await {
                Ok((commit, Fetched { cold_bytes: bytes, left_bytes, .. })) => {
                    tracing::debug!(bytes, left_bytes, took = ?began.elapsed(), "followed {} partitions", partitions.len());
                    self.is_second_home_cold.store(left_bytes > COLD_BYTES, Ordering::Relaxed);
                    if left_bytes > 0 {
                        continue;
                    }
                    let _ = timeout(2 * PAUSE, self.snapshots.commit_after(commit)).await;
                }
                Err(error) => tracing::debug!("followed partitions fall behind: {error}"),
            }
            sleep_until(began + PAUSE).await;
        }
    }

    /// Fetches `partitions` as of the latest commit, whose epoch it returns.
    async fn prefetch(
        &self,
        prefetcher: &mut Prefetcher,
        partitions: &[Partition],
        max_bytes: u64,
    ) -> Result<(Epoch, Fetched)> {
        let latest = self.snapshots.latest().await?;
        let ask_owner = self.ask_owner();
        let is_from_owners = ask_owner.is_some();
        let fetched = prefetcher.fetch(&latest.commit, &latest.catalog, partitions, max_bytes, ask_owner).await?;
        if is_from_owners {
            self.prefetch_source.lock().judge_owners(&fetched);
        }
        Ok((latest.commit.epoch, fetched))
    }
}

/// Where a worker fetches others' partitions from.
#[derive(Debug, Default, PartialEq)]
pub(super) enum Source {
    #[default]
    Bucket,
    /// With the bytes a second that the bucket last gave.
    Owners(f64),
}

impl Source {
    fn turn_to_owners(&mut self, bucket_rate: f64) {
        match self {
            Self::Owners(rate) => *rate = rate.min(bucket_rate),
            Self::Bucket => {
                tracing::info!("it is getting no warmer from the bucket, and turns to the partitions' owners");
                *self = Self::Owners(bucket_rate);
            }
        }
    }

    /// Turns back after a slow fetch from the owners, unless that was twice as fast as the bucket.
    fn judge_owners(&mut self, fetched: &Fetched) {
        let (bytes, took) = fetched.from_owners;
        let is_slow = took > QUICK && bytes > FEW_BYTES;
        if is_slow && matches!(*self, Self::Owners(bucket_rate) if rate((bytes, took)) < 2.0 * bucket_rate) {
            tracing::info!("the partitions' owners are no faster, and it turns back to the bucket");
            *self = Self::Bucket;
        }
    }
}

/// In bytes a second.
fn rate((bytes, took): (u64, Duration)) -> f64 {
    bytes as f64 / took.as_secs_f64()
}

/// Whether a fetch was so slow that not even the smallest would be [`QUICK`]. That needs no [`TRIAL`].
fn is_narrow(fetched: &Fetched) -> bool {
    fetched.cold_bytes >= FEW_BYTES && rate((fetched.cold_bytes, fetched.took)) < rate((FEW_BYTES, QUICK))
}

/// Sizes a handover's fetches, and judges from them whether the worker is warm.
///
/// They start small, and grow to take twice [`QUICK`]. More in flight would fill the queues of a slow path for a long time, and
/// the second homes, which are what a drain falls back on, would go cold behind them.
struct Gauge {
    next_bytes: u64,
    /// How many trials have brought it no nearer.
    stalls: u32,
    /// When the present [`TRIAL`] began, and the bytes that it lacked then.
    trial: Option<(Duration, u64)>,
}

impl Default for Gauge {
    fn default() -> Self {
        Self { next_bytes: FEW_BYTES, stalls: 0, trial: None }
    }
}

impl Gauge {
    /// Whether a fetch that ends `now` was slow, and has found as much lacking as one did a [`TRIAL`] ago.
    fn has_stalled(&mut self, fetched: &Fetched, now: Duration) -> bool {
        let lacking = fetched.cold_bytes + fetched.left_bytes;
        let ended = self.trial.take_if(|(since, _)| now >= *since + TRIAL);
        self.trial.get_or_insert((now, lacking));
        let has_stalled = ended.is_some_and(|(_, lacked)| lacking >= lacked && fetched.took > QUICK);
        self.stalls += u32::from(has_stalled);
        has_stalled
    }

    /// Whether a fetch shows the cache to be warm: it has got all of a commit quickly, or else is not cold, and will get no warmer.
    fn read(&mut self, Fetched { cold_bytes, left_bytes, took, .. }: Fetched) -> bool {
        if left_bytes > 0 {
            let growth = (2 * QUICK).div_duration_f64(took).min(MAX_GROWTH);
            self.next_bytes = FEW_BYTES.max((cold_bytes as f64 * growth) as u64);
        }
        let is_quick = took <= QUICK || cold_bytes <= FEW_BYTES;
        left_bytes == 0 && is_quick || self.stalls >= MAX_STALLS && cold_bytes + left_bytes <= COLD_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// What a fetch shows that took `mib` in so many `seconds`.
    fn read(gauge: &mut Gauge, (mib, left_mib): (u64, u64), seconds: f64) -> bool {
        gauge.read(fetched((mib, left_mib), seconds))
    }

    fn fetched((mib, left_mib): (u64, u64), seconds: f64) -> Fetched {
        let took = Duration::from_secs_f64(seconds);
        Fetched { cold_bytes: mib * MIB, left_bytes: left_mib * MIB, took, from_owners: (mib * MIB, took) }
    }

    #[test]
    fn a_handover_has_stalled_once_it_lacks_as_much_as_ten_seconds_before() {
        let mut gauge = Gauge::default();
        let mut has_stalled = |(at, left_mib)| gauge.has_stalled(&fetched((1, left_mib), 2.0), Duration::from_secs(at));
        assert_eq!(
            [(2, 50), (6, 60), (12, 49), (20, 70), (22, 49)].map(&mut has_stalled),
            [false, false, false, false, true]
        );
    }

    #[test]
    fn it_stays_with_the_owners_only_if_they_are_faster() {
        let stays = |bucket_mib: u64| {
            let mut source = Source::Bucket;
            source.turn_to_owners((bucket_mib * MIB) as f64);
            source.judge_owners(&fetched((60, 0), 2.0));
            source != Source::Bucket
        };
        assert_eq!([40, 20, 2, 0].map(stays), [false, false, true, true]);
    }

    #[test]
    fn a_worker_is_warm_once_a_fetch_of_all_that_it_lacks_is_quick() {
        let gauge = &mut Gauge::default();
        assert_eq!((read(gauge, (2, 98), 4.0), gauge.next_bytes), (false, MIB));
        assert_eq!([read(gauge, (1, 0), 2.0), read(gauge, (1, 0), 0.5)], [false, true]);
        assert!(read(gauge, (0, 0), 3.0), "a distant bucket");
        assert_eq!((read(gauge, (20, 80), 0.1), gauge.next_bytes), (false, 160 * MIB), "a large merge");
    }

    #[test]
    fn or_once_it_gets_no_warmer_unless_it_is_cold() {
        for (left_mib, expected) in [(50, Some(20)), (500, None)] {
            let mut gauge = Gauge::default();
            let warm_at = (0..600).step_by(2).find(|&at| {
                gauge.has_stalled(&fetched((10, left_mib), 2.0), Duration::from_secs(at));
                read(&mut gauge, (10, left_mib), 2.0)
            });
            assert_eq!(warm_at, expected);
        }
    }
}
