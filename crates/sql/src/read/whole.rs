//! Memory for a window that needs all of its input at once.
//!
//! DataFusion gathers that input, and then copies it and computes every value in one step, which nothing can stop. So large
//! steps take turns, and each first asks the ledger for what it will take. A read that would not fit fails before its step,
//! and one that could never fit fails as soon as its input shows that.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::{concat, partition};
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::{PlainAggregateWindowExpr, WindowAggExec};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, PhysicalExpr, PlanProperties, WindowExpr,
};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use seamline_core::memory::{self, Account, Queue, Turn};

use super::external;

/// What a window function takes for each partition: an array of its own.
const PARTITION_BYTES: usize = 256;
/// The least that an aggregate of the whole partition takes for each row: its value, and a copy.
const AGGREGATE_ROW_BYTES: usize = 24;
/// The same for an exact sum of floats, and for any other function, whose frames and values are found row by row.
const ROW_BYTES: usize = 96;
/// How long other steps wait for a large one.
const LEASE: Duration = Duration::from_secs(10);
/// How long a step waits for the read whose turn came before to free its memory.
const TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: LazyLock<Queue> = LazyLock::new(|| Queue::new(memory::limit() / 16, LEASE));

type Batches = BoxStream<'static, Result<RecordBatch>>;

/// The same window, within the node's memory.
pub fn bounded(window: &WindowAggExec) -> Result<Arc<dyn ExecutionPlan>> {
    let (input, calls) = (window.input().clone(), window.window_expr().to_vec());
    // Each part has its turn from the end of its input until its first output.
    let turns =
        Arc::<[Mutex<Turn>]>::from_iter((0..input.output_partitioning().partition_count()).map(|_| Mutex::default()));
    let gather = {
        let (calls, turns) = (calls.clone(), turns.clone());
        move |part: usize, batches| {
            let turns = turns.clone();
            gather(batches, calls.clone(), move |turn| *turns[part].lock() = turn)
        }
    };
    let release = move |part: usize, batches: Batches| {
        let turns = turns.clone();
        batches.inspect(move |_| *turns[part].lock() = Turn::default()).boxed()
    };
    let input = Arc::new(Adapted { input, adapt: Arc::new(gather) });
    let window = WindowAggExec::try_new(calls, input, !window.partition_keys().is_empty())?;
    Ok(Arc::new(Adapted { input: Arc::new(window), adapt: Arc::new(release) }))
}

/// Passes `batches` on to the `calls`, and ends only once it has the turn to compute those, which it gives to `hold`.
fn gather(batches: Batches, calls: Vec<Arc<dyn WindowExpr>>, hold: impl FnOnce(Turn) + Send + 'static) -> Batches {
    let bytes = Arc::new(AtomicUsize::new(0));
    let (counted, mut gathered_bytes) = (bytes.clone(), 0);
    let batches = batches.map(move |batch| {
        let batch = copied(&batch?)?;
        gathered_bytes += bytes_of(&batch)?;
        counted.fetch_add(bytes_for(&calls, &batch)?, Relaxed);
        memory::check_size(gathered_bytes + counted.load(Relaxed)).map_err(external)?;
        Ok(batch)
    });
    // A sort can hand over all its rows without a wait, and a read is paused or stopped only when it waits.
    let batches = batches.then(|batch| tokio::task::yield_now().map(|()| batch));
    let end = async move {
        let (mut turn, bytes) = (Turn::default(), bytes.load(Relaxed));
        QUEUE.grow(&mut turn, bytes).await;
        Account::current().check_within(bytes, TIMEOUT).await.map_err(external)?;
        hold(turn);
        Ok(None)
    };
    batches.chain(stream::once(end).try_filter_map(async |none| Ok(none))).boxed()
}

/// The same rows, charged to this read. A page that another worker has sent is nobody's.
fn copied(batch: &RecordBatch) -> Result<RecordBatch> {
    // One array alone would be shared.
    let copy = |column: &ArrayRef| concat(&[column, &column.slice(0, 0)]);
    let columns = batch.columns().iter().map(copy).collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(batch.schema(), columns, &options)?)
}

/// About what the `calls` will take for the rows of `batch`, which are in order of partition.
fn bytes_for(calls: &[Arc<dyn WindowExpr>], batch: &RecordBatch) -> Result<usize> {
    let keys = calls[0].partition_by().iter().map(|key| key.evaluate(batch)?.into_array(batch.num_rows()));
    let keys = keys.collect::<Result<Vec<_>>>()?;
    let partitions = if keys.is_empty() { 0 } else { partition(&keys)?.len() };
    let of_call = |call: &Arc<dyn WindowExpr>| {
        let is_aggregate =
            call.as_any().is::<PlainAggregateWindowExpr>() && call.get_window_frame().end_bound.is_unbounded();
        let row_bytes = match call.field()?.data_type() {
            ty if !is_aggregate || ty.is_binary() => ROW_BYTES,
            ty => AGGREGATE_ROW_BYTES.max(2 * ty.primitive_width().unwrap_or(0)),
        };
        Ok(partitions * PARTITION_BYTES + batch.num_rows() * row_bytes)
    };
    Ok(bytes_of(batch)? + calls.iter().map(of_call).sum::<Result<usize>>()?)
}

/// What a copy of `batch` takes.
fn bytes_of(batch: &RecordBatch) -> Result<usize> {
    Ok(batch.columns().iter().map(|column| column.to_data().get_slice_memory_size()).sum::<Result<usize, _>>()?)
}

/// The rows of `input`, each part of which passes through `adapt` with its number.
struct Adapted {
    input: Arc<dyn ExecutionPlan>,
    adapt: Arc<dyn Fn(usize, Batches) -> Batches + Send + Sync>,
}

impl fmt::Debug for Adapted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl DisplayAs for Adapted {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for Adapted {
    fn name(&self) -> &str {
        "Adapted"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self { input: children[0].clone(), adapt: self.adapt.clone() }))
    }

    fn execute(&self, part: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = (self.adapt)(part, self.input.execute(part, context)?.boxed());
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
