//! The history, and then the live changes, in an open loop.
//!
//! A clock writes what falls due into a ledger, whether or not the cluster keeps up; each producer sends what the
//! ledger holds for its table and its keys. So push-back shows as staleness, and an offset names the same changes however
//! often it is sent.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream, Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio_postgres::SimpleQueryRow;

use crate::cluster::{Cluster, Producer, Progress, text};
use crate::kept::Kept;
use crate::shard::Shard;
use crate::workload::{Applied, Table, Workload};

const TICK: Duration = Duration::from_millis(25);
/// Keeps the standard tables' batches under gRPC's customary 4 MiB.
const BATCH_ROWS: u64 = 32_768;

/// For each table, an offset of each of its live producers.
pub(crate) type Offsets = [Vec<u64>; 4];

pub(crate) const READ_OFFSETS: &str =
    "SELECT table_name, producer, last_offset FROM seamline.source_offsets WHERE producer LIKE 'live-%'";

/// Sends a shard's part of the history, through all workers, and returns once it is committed. `sent` hears of each batch's rows.
pub(crate) async fn send_history(
    cluster: &Cluster,
    workload: &Arc<Workload>,
    shard: Shard,
    sent: Arc<dyn Fn(u64) + Send + Sync>,
) -> Result<()> {
    let workers = cluster.workers();
    let producers = Table::ALL.into_iter().flat_map(|table| shard.part(0..workers).map(move |worker| (table, worker)));
    let sends = producers.map(async |(table, worker)| {
        let batches: Vec<_> = split(0..workload.history(table), 1).skip(worker).step_by(workers).collect();
        if batches.is_empty() {
            return Ok(());
        }
        let after = |offset| {
            let (workload, sent) = (workload.clone(), sent.clone());
            let keys = stream::iter(batches.clone()).skip(offset as usize);
            let batches = made(keys, move |keys| workload.history_batch(table, keys));
            batches.inspect(move |batch| sent(batch.num_rows() as u64)).boxed()
        };
        let (name, last) = (format!("history-{worker}"), batches.len() as u64);
        Producer { table, name, last, progress: Arc::default() }.run(cluster, worker, after).await
    });
    try_join_all(sends).await.map(drop)
}

/// The live changes.
pub(crate) struct Load {
    workload: Arc<Workload>,
    rate: AtomicU64,
    /// Whether nothing falls due, not even the changes to carriers, which come at any rate.
    is_paused: AtomicBool,
    /// For how long changes fall due, pauses aside.
    duration: Mutex<Duration>,
    ledger: watch::Sender<Ledger>,
    /// The changes that have fallen due beyond the rate.
    bursts: AtomicU64,
    progress: [Vec<Arc<Progress>>; 4],
    /// Where each batch is recorded before it is sent, if a later run may go on from this one.
    kept: Option<Arc<Kept>>,
}

/// All that has fallen due.
struct Ledger {
    /// For each table; offset n is at n - 1.
    batches: [Vec<Batch>; 4],
    /// What falls due after this is not yet listed.
    through: Instant,
}

struct Batch {
    changes: Range<u64>,
    /// When the first of them fell due, or up to a tick earlier.
    due: Instant,
}

impl Load {
    /// A load of `rate` changes a second, which fall due from `start` on.
    pub(crate) fn new(workload: Arc<Workload>, rate: u64, start: Instant) -> Self {
        let ledger = watch::Sender::new(Ledger { batches: Default::default(), through: start });
        let progress = Table::ALL.map(|_| (0..workload.producers).map(|_| Arc::default()).collect());
        Self {
            workload,
            rate: rate.into(),
            is_paused: false.into(),
            duration: Duration::MAX.into(),
            ledger,
            bursts: AtomicU64::new(0),
            progress,
            kept: None,
        }
    }

    /// Lists the batches of earlier runs, and has each producer go on from the offset that the cluster has for it.
    pub(crate) fn resume(&mut self, kept: Kept, offsets: &Offsets) -> Result<()> {
        for (table, offsets) in Table::ALL.into_iter().zip(offsets) {
            let ends = kept.batch_ends(table, offsets)?;
            let changes = [0].iter().chain(&ends).zip(&ends).map(|(&start, &end)| start..end);
            self.ledger.send_modify(|Ledger { batches, through }| {
                batches[table as usize] = changes.map(|changes| Batch { changes, due: *through }).collect();
            });
            for (progress, &offset) in self.progress[table as usize].iter().zip(offsets) {
                progress.sent.store(offset, Relaxed);
                progress.acknowledged.store(offset, Relaxed);
            }
        }
        self.kept = Some(Arc::new(kept));
        Ok(())
    }

    /// Makes this many changes a second fall due from now on.
    pub(crate) fn set_rate(&self, rate: u64) {
        self.rate.store(rate, Relaxed);
    }

    /// Stops all changes from falling due, or lets them go on.
    pub(crate) fn set_paused(&self, is_paused: bool) {
        self.is_paused.store(is_paused, Relaxed);
    }

    /// Lets nothing more fall due once the load has run for this long. All shards' ledgers then end at the same tick.
    pub(crate) fn end_after(&self, duration: Duration) {
        *self.duration.lock() = duration;
    }

    /// Keeps the ledger, for ever.
    pub(crate) async fn tick(&self) -> Result<()> {
        let start = self.ledger.borrow().through;
        let listed = |batches: &Vec<Batch>| batches.last().map_or(0, |batch| batch.changes.end);
        let earlier = self.ledger.borrow().batches.each_ref().map(listed);
        let (mut now, mut running, mut steady) = (start, Duration::ZERO, 0.0);
        loop {
            now += TICK;
            tokio::time::sleep_until(now.into()).await;
            if !self.is_paused.load(Relaxed) && running < *self.duration.lock() {
                running += TICK;
                steady += TICK.as_secs_f64() * self.rate.load(Relaxed) as f64;
            }
            let seconds = running.as_secs_f64();
            let due = steady as u64 + self.bursts.load(Relaxed);
            self.ledger.send_modify(|Ledger { batches, through }| {
                for (table, batches) in Table::ALL.into_iter().zip(batches) {
                    let end = earlier[table as usize] + Workload::share(table, due, seconds);
                    let new = split(listed(batches)..end, self.workload.producers);
                    batches.extend(new.map(|changes| Batch { changes, due: *through }));
                }
                *through = now;
            });
        }
    }

    /// Sends a producer's part of the ledger, for ever.
    pub(crate) async fn send(&self, cluster: &Cluster, table: Table, producer: usize) -> Result<()> {
        let (fail, mut failures) = mpsc::channel(1);
        let after = move |offset: u64| {
            let listed =
                stream::unfold((self.ledger.subscribe(), offset as usize), move |(mut ledger, at)| async move {
                    let listed = ledger.wait_for(move |ledger| ledger.batches[table as usize].len() > at).await;
                    let changes = listed.ok()?.batches[table as usize][at].changes.clone();
                    Some(((at + 1, changes), (ledger, at + 1)))
                });
            let (kept, all, fail) = (self.kept.clone(), self.progress[table as usize].clone(), fail.clone());
            let changes = listed.scan((), move |(), (offset, changes)| {
                let acknowledged = all.iter().map(|it| it.acknowledged.load(Relaxed)).min().unwrap_or(0);
                let recorded = kept.iter().try_for_each(|kept| kept.record(table, offset, changes.end, acknowledged));
                std::future::ready(recorded.map(|()| changes).map_err(|error| fail.try_send(error)).ok())
            });
            let workload = self.workload.clone();
            made(changes, move |changes| workload.change_batch(table, changes, producer))
        };
        let progress = self.progress[table as usize][producer].clone();
        let (name, worker) = (format!("live-{producer}"), producer * Table::ALL.len() + table as usize);
        let producer = Producer { table, name, last: u64::MAX, progress };
        tokio::select! {
            Some(error) = failures.recv() => Err(error),
            ended = producer.run(cluster, worker, after) => ended,
        }
    }

    /// Makes sense of the rows of [`READ_OFFSETS`].
    pub(crate) fn offsets(&self, rows: &[SimpleQueryRow]) -> Result<Offsets> {
        let mut offsets = Table::ALL.map(|_| vec![0; self.workload.producers]);
        for row in rows {
            let (name, producer) = (text(row, 0)?, text(row, 1)?.trim_start_matches("live-").parse::<usize>()?);
            if let Some(at) = Table::ALL.iter().position(|table| table.name() == name) {
                *offsets[at].get_mut(producer).context("a producer of another run")? = text(row, 2)?.parse()?;
            }
        }
        Ok(offsets)
    }

    /// Makes this many more changes fall due at once. Returns how many have then fallen due.
    pub(crate) async fn burst(&self, changes: u64) -> u64 {
        self.bursts.fetch_add(changes, Relaxed);
        let (now, mut ledger) = (Instant::now(), self.ledger.subscribe());
        drop(ledger.wait_for(|ledger| ledger.through > now).await.expect("the ledger is ours"));
        self.due()
    }

    /// How many changes have fallen due.
    pub(crate) fn due(&self) -> u64 {
        self.ledger.borrow().batches.iter().filter_map(|batches| Some(batches.last()?.changes.end)).sum()
    }

    /// How many changes have been sent.
    pub(crate) fn sent(&self) -> u64 {
        self.passed(|progress| &progress.sent).iter().sum()
    }

    /// How many changes have been sent and not acknowledged.
    pub(crate) fn unacknowledged(&self) -> u64 {
        self.sent().saturating_sub(self.acknowledged().iter().sum())
    }

    /// How many of each table's changes have been acknowledged.
    pub(crate) fn acknowledged(&self) -> [u64; 4] {
        self.passed(|progress| &progress.acknowledged)
    }

    /// The changes to each table that all its producers have come past.
    fn passed(&self, offset: fn(&Progress) -> &AtomicU64) -> [u64; 4] {
        let offsets = self.progress.each_ref().map(|all| all.iter().map(|it| offset(it).load(Relaxed)).collect());
        let applied = self.applied(&offsets).expect("offsets of the ledger");
        applied.map(|counts| counts.into_iter().min().unwrap_or(0))
    }

    /// What the offsets cover. None if one of them hasn't even fallen due.
    pub(crate) fn applied(&self, offsets: &Offsets) -> Option<Applied> {
        let mut applied = offsets.clone();
        for (counts, batches) in applied.iter_mut().zip(&self.ledger.borrow().batches) {
            for count in counts {
                *count = batches.get(..*count as usize)?.last().map_or(0, |batch| batch.changes.end);
            }
        }
        Some(applied)
    }

    /// When the oldest change beyond the offsets fell due.
    pub(crate) fn oldest_after(&self, offsets: &Offsets) -> Instant {
        let ledger = self.ledger.borrow();
        let tables = ledger.batches.iter().zip(offsets);
        let next = tables.filter_map(|(batches, offsets)| batches.get(*offsets.iter().min()? as usize));
        next.map(|batch| batch.due).min().unwrap_or(ledger.through)
    }
}

/// Into stretches that come to a batch for each of the `producers`.
fn split(Range { start, end }: Range<u64>, producers: usize) -> impl Iterator<Item = Range<u64>> {
    let step = BATCH_ROWS * producers as u64;
    (start..end).step_by(step as usize).map(move |start| start..end.min(start + step))
}

/// Makes batches a little ahead of their sending, and off the threads that keep time.
fn made(
    ranges: impl Stream<Item = Range<u64>> + Send + 'static,
    make: impl Fn(Range<u64>) -> RecordBatch + Clone + Send + 'static,
) -> BoxStream<'static, RecordBatch> {
    let tasks = ranges.map(move |range| {
        let make = make.clone();
        tokio::task::spawn_blocking(move || make(range))
    });
    // A task fails only when the runtime is shutting down.
    tasks.buffered(2).scan((), |(), batch| std::future::ready(batch.ok())).boxed()
}
