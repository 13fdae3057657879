//! What a worker process lends to the dataflow.

pub mod budget;
pub(crate) mod cold_time;
pub mod holdings;
pub mod meter;
pub mod pages;
pub mod panics;
pub mod quota;
pub mod rescan_times;
pub mod spending;

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use seamline_core::Result;
use seamline_core::cancel::Cancel;
use seamline_core::expr::Compiler;
use seamline_core::memory::Account;
use seamline_store::{Pool, Sizes, Store, Trace};

use crate::{Broadcasts, Pages, Spending, TableCosts};

/// A worker's store and threads. It outlives generations.
#[derive(Clone)]
pub struct Host {
    /// The bucket, behind this worker's cache.
    pub store: Store,
    /// Compiles the expressions in plans.
    pub compiler: Arc<dyn Compiler>,
    /// Runs the work that a barrier waits for.
    pub foreground: Pool,
    /// Runs flushes and the merges that can't wait.
    pub storing: Pool,
    /// Runs scans and large merges.
    pub background: Pool,
    /// Runs the pages of clients' reads, so that no epoch queues behind them.
    pub reading: Pool,
    /// Runs those of large or costly reads, so that no backfill does.
    pub long_reading: Pool,
    /// How many cores these share.
    pub threads: usize,
    /// The memory that the worker may use.
    pub memory_bytes: u64,
    /// How long the calling thread has been running on a processor.
    pub processor_time: fn() -> Duration,
    /// What its reads hold.
    pub pages: Pages,
    /// The work that its broadcast joins share.
    pub broadcasts: Broadcasts,
    /// The work that each view has done here.
    pub spending: Spending,
    /// What each table's rows have cost an epoch.
    pub table_costs: TableCosts,
    /// The sizes of things.
    pub tuning: Tuning,
}

impl Host {
    /// The same, for one piece of work under a [budget](budget::Budget::run): see [`Store::timing_scans`].
    pub(crate) fn timing_scans(&self) -> Self {
        Self { store: self.store.timing_scans(), ..self.clone() }
    }

    /// The same, for work on its `background`: see [`Store::in_background`].
    pub(crate) fn in_background(&self) -> Self {
        Self { store: self.store.in_background(), broadcasts: self.broadcasts.in_background(), ..self.clone() }
    }

    /// The same, for work on its `reading`.
    pub(crate) fn for_reads(&self) -> Self {
        Self { store: self.store.for_reads(), ..self.in_background() }
    }

    /// The same, for work on its `long_reading`.
    pub(crate) fn for_long_reads(&self) -> Self {
        Self { store: self.store.for_long_reads(), ..self.in_background() }
    }
}

/// The sizes of units of work. Tests shrink these, so that a few rows take every path.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Those of stored things.
    pub sizes: Sizes,
    /// The most rows that one step of a backfill scans.
    pub step_rows: usize,
    /// The most rows that an operator takes or gives at a time.
    pub batch_rows: usize,
    /// About the most bytes in a batch, or in one that is sorted. Wide rows come fewer at a time.
    pub batch_bytes: usize,
    /// How many rows of a flow's output are sorted together. More make fewer runs, and fewer stay in the CPU's cache.
    pub sort_rows: usize,
    /// The most pairs of rows that a join may form in one worker's backfill, unless its inputs are very large. The bound
    /// for one step is a fraction of it.
    pub max_pairs: u64,
    /// The bounds on the output of one step are fractions of this.
    pub output_bytes: u64,
    /// How long an epoch's flows may run before a view that has had more than its share is left to trail, and its
    /// DML statements before the rest are postponed.
    pub timeout: Duration,
    /// How long a flow's scans may wait for the bucket in an epoch.
    pub max_scan_wait: Duration,
    /// How long a rescan for a broadcast join may be expected to take, before its view is built again without that join.
    pub max_rescan: Duration,
    /// The most that one epoch's DML statements may change on one worker, as old rows and new.
    pub dml_bytes: usize,
    /// The most bytes of puts that a worker sends on in one pass. It holds twice that of their changes, and spills the rest.
    pub put_bytes: usize,
    /// A DML statement that doesn't name its keys searches a larger table than this in the background.
    pub search_rows: u64,
    /// The length to which the end of a scan's page is cut, where that still moves the scan on. It is 2 at least.
    pub position_bytes: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            sizes: Sizes::default(),
            step_rows: 1 << 23,
            batch_rows: 1 << 17,
            batch_bytes: 16 << 20,
            sort_rows: 1 << 16,
            max_pairs: 1 << 30,
            output_bytes: 2 << 30,
            timeout: Duration::from_secs(1),
            max_scan_wait: Duration::from_millis(1500),
            max_rescan: Duration::from_millis(200),
            dml_bytes: 256 << 20,
            put_bytes: 128 << 20,
            search_rows: 1 << 17,
            position_bytes: 64 << 10,
        }
    }
}

impl Tuning {
    /// The rows that a scan takes through its transforms at a time: few enough to stay in the CPU's cache.
    pub(crate) fn vector_rows(&self) -> usize {
        (self.batch_rows / 16).max(4)
    }

    /// The rows of `trace` that make a batch.
    pub(crate) fn page_rows(&self, trace: &Trace) -> usize {
        self.batch_rows.min(trace.rows_in(self.batch_bytes))
    }

    /// The rows that a step keeps of each group of a truncation that asks for this `reserve`. Only tests' batches are smaller.
    pub(crate) fn reserve_rows(&self, reserve: usize) -> usize {
        reserve.min(self.batch_rows.div_ceil(50))
    }

    /// About the most bytes of blocks that an operator's lookup reads and holds at a time.
    pub(crate) fn lookup_bytes(&self) -> usize {
        4 * self.batch_bytes
    }

    /// The most bytes in one hash table of a broadcast join, in all those that are cached unused, or in what a shared rescan finds.
    pub(crate) fn broadcast_bytes(&self) -> usize {
        seamline_core::memory::max_broadcast_bytes(self.output_bytes as usize)
    }

    /// About the most bytes that an ordinary step of a backfill takes: a page, its copies on the way, and its output.
    pub(crate) fn step_bytes(&self) -> usize {
        8 * self.batch_bytes
    }

    /// The most of backfills' output that one of so many `workers` sends another in an epoch's frames, in bytes. Its receiver leaves it in
    /// memory, for the next commit to store.
    pub(crate) fn frame_bytes(&self, workers: usize) -> u64 {
        (self.sizes.flush_bytes / 16 / workers as u64).max(4 * self.min_layer_bytes())
    }

    /// The same for output that is only of catching up: a flush's worth from all senders together. Each stage would read stored
    /// output back from the bucket before the next could go on, so behind a slow one a view would never come close.
    pub(crate) fn catch_up_frame_bytes(&self, workers: usize) -> u64 {
        (self.sizes.flush_bytes / workers as u64).max(self.frame_bytes(workers))
    }

    /// The least of a backfill's output that is stored for one receiver, in bytes. Less costs more as a run than as part of a frame.
    pub(crate) fn min_layer_bytes(&self) -> u64 {
        (self.sizes.flush_bytes / 2048).min(16 << 10)
    }

    /// The defaults, with flushes, objects and output so small that those under way take a fraction of `memory_bytes`.
    /// Flushes grow with the `threads`, so that a backfill's shipment holds about as long a stretch of their work on any worker.
    pub fn within(memory_bytes: u64, threads: usize) -> Self {
        let output_bytes = memory_bytes.max(64 << 20);
        let mut tuning = Self { output_bytes, dml_bytes: (output_bytes as usize / 8).min(1 << 30), ..Self::default() };
        tuning.put_bytes = tuning.dml_bytes / 2;
        tuning.batch_bytes = tuning.batch_bytes.min(output_bytes as usize / 128);
        let Sizes { flush_bytes, object_bytes, wal, .. } = &mut tuning.sizes;
        *flush_bytes = (memory_bytes / 32).min(*flush_bytes * threads.div_ceil(2) as u64);
        wal.bytes = (memory_bytes / 64).min(wal.bytes);
        *object_bytes = (memory_bytes as usize / 64).min(*object_bytes);
        tuning
    }
}

/// Starts `work` on `pool` at once, for the current account. Dropping the future stops it, even within an expression.
pub(crate) fn run_on<T, F>(pool: impl Into<Pool>, work: F) -> BoxFuture<'static, Result<T>>
where
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    // Each future that wraps another has room for it twice.
    let ((cancel, guard), work) = (Cancel::on_drop(), Box::pin(work));
    let task = pool.into().run(Account::current().run(async { cancel.run(work).await? }));
    Box::pin(async {
        let _guard = guard;
        task.await
    })
}
