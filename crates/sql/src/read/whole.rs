//! Memory for a window that needs all of its input at once.
//!
//! DataFusion gathers that input, and then copies it and computes every value in one step, which nothing can stop. So the
//! memory of that step is reserved as the input passes, and a read that would not fit fails before it.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::partition;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::WindowAggExec;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties, WindowExpr,
};
use futures::StreamExt;
use seamline_core::memory::Reservation;

use super::external;

/// What a window function takes for each partition: an array of its own.
const PARTITION_BYTES: usize = 256;
/// What it takes for each row, if its frame is the whole partition: the value, a copy, and the number of its peer group.
const ROW_BYTES: usize = 24;
/// The same for any other frame, whose values are first computed one by one.
const FRAMED_ROW_BYTES: usize = 96;

/// The same window, with its memory reserved.
pub fn reserving(window: &WindowAggExec) -> Result<Arc<dyn ExecutionPlan>> {
    let (calls, can_repartition) = (window.window_expr().to_vec(), !window.partition_keys().is_empty());
    let input = Reserving { input: window.input().clone(), calls: calls.clone() };
    Ok(Arc::new(WindowAggExec::try_new(calls, Arc::new(input), can_repartition)?))
}

/// Passes its input on to these window functions.
#[derive(Debug)]
struct Reserving {
    input: Arc<dyn ExecutionPlan>,
    calls: Vec<Arc<dyn WindowExpr>>,
}

/// About what the `calls` will take for the rows of `batch`, which are in order of partition.
fn bytes_for(calls: &[Arc<dyn WindowExpr>], batch: &RecordBatch) -> Result<usize> {
    let keys = calls[0].partition_by().iter().map(|key| key.evaluate(batch)?.into_array(batch.num_rows()));
    let keys = keys.collect::<Result<Vec<_>>>()?;
    let partitions = if keys.is_empty() { 0 } else { partition(&keys)?.len() };
    let of_call = |call: &Arc<dyn WindowExpr>| {
        let frame = call.get_window_frame();
        let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
        partitions * PARTITION_BYTES + batch.num_rows() * if is_whole { ROW_BYTES } else { FRAMED_ROW_BYTES }
    };
    let copy = batch.columns().iter().map(|column| column.to_data().get_slice_memory_size());
    Ok(copy.sum::<Result<usize, _>>()? + calls.iter().map(of_call).sum::<usize>())
}

impl DisplayAs for Reserving {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for Reserving {
    fn name(&self) -> &str {
        "Reserving"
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
        Ok(Arc::new(Self { input: children[0].clone(), calls: self.calls.clone() }))
    }

    /// The window drops this stream, and so the reservation, just before it takes the memory.
    fn execute(&self, part: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (calls, mut bytes, mut reservation) = (self.calls.clone(), 0, Reservation::default());
        let batches = self.input.execute(part, context)?.map(move |batch| {
            let batch = batch?;
            bytes += bytes_for(&calls, &batch)?;
            reservation.resize(bytes).map(|()| batch).map_err(external)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
