//! `WITH RECURSIVE`, by semi-naive evaluation: each step is a read of its own, of the rows that the one before has added.
//!
//! A step runs only once the rows before it have been taken, so a `LIMIT` ends a recursion that would never end by itself.

use std::collections::HashSet;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::row::{RowConverter, SortField};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::{StreamExt, TryStreamExt, stream};
use recursive::recursive;
use seamline_core::Result;

use super::Sources;
use crate::read::{Batches, Query, bytes_of, session, translate};
use crate::rel::{Recursion, Rel, Source};
use crate::scalar::Id;
use crate::value::key;

/// What a set takes for a row, beside its bytes.
const BYTES_PER_ENTRY: usize = 48;

struct Iteration {
    recursion: Recursion,
    sources: Sources,
    /// The rest of the base or of the current step. At first there is none.
    current: Option<Batches>,
    /// The rows that it has added so far.
    added: Vec<RecordBatch>,
    /// The keys of all rows, if those are to be distinct.
    seen: HashSet<Box<[u8]>>,
    memory: MemoryReservation,
    /// The part of that which the current step's work table takes.
    work_bytes: usize,
}

pub fn rows(recursion: Recursion, sources: Sources) -> Batches {
    let memory = MemoryConsumer::new("recursion").register(&session().runtime_env().memory_pool);
    let start =
        Iteration { recursion, sources, current: None, added: Vec::new(), seen: HashSet::new(), memory, work_bytes: 0 };
    stream::try_unfold(
        start,
        |mut iteration| async move { Ok(iteration.next().await?.map(|batch| (batch, iteration))) },
    )
    .boxed()
}

impl Iteration {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            let Some(current) = &mut self.current else {
                self.current = Some(start(self.recursion.base.clone(), self.sources.clone()).await?);
                continue;
            };
            match current.try_next().await? {
                Some(batch) => {
                    let batch = if self.recursion.is_distinct { self.unseen(&batch)? } else { batch };
                    if batch.num_rows() > 0 {
                        self.memory.try_grow(bytes_of(&batch)).map_err(translate)?;
                        self.added.push(batch.clone());
                        return Ok(Some(batch));
                    }
                }
                None if self.added.is_empty() => return Ok(None),
                None => {
                    let (mut step, work) = (self.recursion.step.clone(), std::mem::take(&mut self.added));
                    self.memory.shrink(std::mem::replace(&mut self.work_bytes, work.iter().map(bytes_of).sum()));
                    fill(&mut step, self.recursion.id, &work);
                    // A step may wait for nothing, and the query must be open to cancellation.
                    tokio::task::yield_now().await;
                    self.current = Some(start(step, self.sources.clone()).await?);
                }
            }
        }
    }

    /// The rows of a batch that equal no earlier one.
    fn unseen(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let mut keys = batch.columns().to_vec();
        for (var, values) in self.recursion.columns.iter().zip(&mut keys).take(self.recursion.width) {
            if var.ty.foreign().is_none() {
                *values = key(var.ty, values)?;
            }
        }
        let converter = RowConverter::new(keys.iter().map(|it| SortField::new(it.data_type().clone())).collect())?;
        let mut is_new = Vec::new();
        for row in &converter.convert_columns(&keys)? {
            is_new.push(self.seen.insert(row.data().into()));
            if is_new.ends_with(&[true]) {
                self.memory.try_grow(row.data().len() + BYTES_PER_ENTRY).map_err(translate)?;
            }
        }
        Ok(filter_record_batch(batch, &BooleanArray::from(is_new))?)
    }
}

/// The rows of the base or of one step. A walk along keys takes only lookups.
async fn start(rel: Rel, sources: Sources) -> Result<Batches> {
    let query = Query { rel, fields: Vec::new(), effects: Vec::new(), tells_epoch: false };
    if let Some(plan) = query.as_lookups(sources.snapshot.catalog())
        && let Some(rows) = plan.run(&*sources.snapshot, &[]).await?
    {
        return Ok(stream::iter([Ok(rows)]).boxed());
    }
    query.run_on(sources).await
}

/// Gives these rows to the scans of one work table.
#[recursive]
fn fill(step: &mut Rel, id: Id, work: &[RecordBatch]) {
    match step {
        Rel::Scan(Source::WorkTable(own, batches), _) if *own == id => *batches = work.to_vec(),
        _ => step.inputs_mut().into_iter().for_each(|input| fill(input, id, work)),
    }
}
