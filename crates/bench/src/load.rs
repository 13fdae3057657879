//! The history, and then the live changes, in an open loop.
//!
//! A clock writes what falls due into a ledger, whether or not the cluster keeps up; one producer for each table sends
//! what the ledger holds. So push-back shows as staleness, and an offset names the same changes however often it is sent.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use arrow::array::RecordBatch;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream, Stream, StreamExt};
use tokio::sync::watch;
use tokio_postgres::SimpleQueryRow;

use crate::cluster::{Cluster, Producer, Progress, text};
use crate::workload::{Table, Workload};

const TICK: Duration = Duration::from_millis(25);
/// Keeps the standard tables' batches under gRPC's customary 4 MiB.
const BATCH_ROWS: u64 = 32_768;

/// For each table, an offset of its live producer.
pub(crate) type Offsets = [u64; 4];

pub(crate) const READ_OFFSETS: &str =
    "SELECT table_name, last_offset FROM seamline.source_offsets WHERE producer = 'live'";

/// Makes sense of the rows of [`READ_OFFSETS`].
pub(crate) fn offsets(rows: &[SimpleQueryRow]) -> Result<Offsets> {
    let mut offsets = Offsets::default();
    for row in rows {
        let name = text(row, 0)?;
        if let Some(at) = Table::ALL.iter().position(|table| table.name() == name) {
            offsets[at] = text(row, 1)?.parse()?;
        }
    }
    Ok(offsets)
}

/// Sends all tables' history, through all workers, and returns once it is committed. `sent` hears of each batch's rows.
pub(crate) async fn send_history(
    cluster: &Cluster,
    workload: &Arc<Workload>,
    sent: Arc<dyn Fn(u64) + Send + Sync>,
) -> Result<()> {
    let workers = cluster.workers();
    let producers = Table::ALL.into_iter().flat_map(|table| (0..workers).map(move |worker| (table, worker)));
    let sends = producers.map(async |(table, worker)| {
        let batches: Vec<_> = split(0..workload.history(table)).skip(worker).step_by(workers).collect();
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
    ledger: watch::Sender<Ledger>,
    /// The changes that have fallen due beyond the rate.
    bursts: AtomicU64,
    progress: [Arc<Progress>; 4],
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
    /// A load of `rate` changes a second, which fall due from now on.
    pub(crate) fn new(workload: Arc<Workload>, rate: u64) -> Self {
        let ledger = watch::Sender::new(Ledger { batches: Default::default(), through: Instant::now() });
        Self { workload, rate: rate.into(), ledger, bursts: AtomicU64::new(0), progress: Default::default() }
    }

    /// Makes this many changes a second fall due from now on.
    pub(crate) fn set_rate(&self, rate: u64) {
        self.rate.store(rate, Relaxed);
    }

    /// Keeps the ledger, for ever.
    pub(crate) async fn tick(&self) -> Result<()> {
        let start = self.ledger.borrow().through;
        let (mut now, mut steady) = (start, 0.0);
        loop {
            now += TICK;
            tokio::time::sleep_until(now.into()).await;
            let seconds = (now - start).as_secs_f64();
            steady += TICK.as_secs_f64() * self.rate.load(Relaxed) as f64;
            let due = steady as u64 + self.bursts.load(Relaxed);
            self.ledger.send_modify(|Ledger { batches, through }| {
                for (table, batches) in Table::ALL.into_iter().zip(batches) {
                    let listed = batches.last().map_or(0, |batch| batch.changes.end);
                    let new = split(listed..Workload::share(table, due, seconds));
                    batches.extend(new.map(|changes| Batch { changes, due: *through }));
                }
                *through = now;
            });
        }
    }

    /// Sends a table's part of the ledger, for ever.
    pub(crate) async fn send(&self, cluster: &Cluster, table: Table) -> Result<()> {
        let after = move |offset: u64| {
            let changes =
                stream::unfold((self.ledger.subscribe(), offset as usize), move |(mut ledger, at)| async move {
                    let listed = ledger.wait_for(move |ledger| ledger.batches[table as usize].len() > at).await;
                    let changes = listed.ok()?.batches[table as usize][at].changes.clone();
                    Some((changes, (ledger, at + 1)))
                });
            let workload = self.workload.clone();
            made(changes, move |changes| workload.change_batch(table, changes))
        };
        let progress = self.progress[table as usize].clone();
        Producer { table, name: "live".into(), last: u64::MAX, progress }.run(cluster, table as usize, after).await
    }

    /// Makes this many more changes fall due at once. Returns offsets that cover them.
    pub(crate) async fn burst(&self, changes: u64) -> Offsets {
        self.bursts.fetch_add(changes, Relaxed);
        let (now, mut ledger) = (Instant::now(), self.ledger.subscribe());
        let ledger = ledger.wait_for(|ledger| ledger.through > now).await.expect("the ledger is ours");
        ledger.batches.each_ref().map(|batches| batches.len() as u64)
    }

    /// How many changes have fallen due.
    pub(crate) fn due(&self) -> u64 {
        self.ledger.borrow().batches.iter().filter_map(|batches| Some(batches.last()?.changes.end)).sum()
    }

    pub(crate) fn sent(&self) -> Offsets {
        self.progress.each_ref().map(|progress| progress.sent.load(Relaxed))
    }

    /// How many changes have been sent and not acknowledged.
    pub(crate) fn unacknowledged(&self) -> u64 {
        let total = |offsets| self.changes(offsets).expect("offsets of the ledger").iter().sum::<u64>();
        let sent = total(self.sent());
        sent.saturating_sub(total(self.progress.each_ref().map(|progress| progress.acknowledged.load(Relaxed))))
    }

    /// How many changes to each table the offsets cover. None if one of them hasn't even fallen due.
    pub(crate) fn changes(&self, offsets: Offsets) -> Option<[u64; 4]> {
        let mut changes = [0; 4];
        for ((count, batches), offset) in changes.iter_mut().zip(&self.ledger.borrow().batches).zip(offsets) {
            *count = batches.get(..offset as usize)?.last().map_or(0, |batch| batch.changes.end);
        }
        Some(changes)
    }

    /// When the oldest change beyond the offsets fell due.
    pub(crate) fn oldest_after(&self, offsets: Offsets) -> Instant {
        let ledger = self.ledger.borrow();
        let next = ledger.batches.iter().zip(offsets).filter_map(|(batches, offset)| batches.get(offset as usize));
        next.map(|batch| batch.due).min().unwrap_or(ledger.through)
    }
}

fn split(Range { start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (start..end).step_by(BATCH_ROWS as usize).map(move |start| start..end.min(start + BATCH_ROWS))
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
