//! `WITH RECURSIVE`, by semi-naive evaluation: each step is a read of its own, of the rows that the one before has added.
//!
//! A step runs only once the rows before it have been taken, so a `LIMIT` ends a recursion that would never end by itself.

use std::collections::{HashMap, HashSet};

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::row::{OwnedRow, RowConverter, Rows, SortField};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::{StreamExt, TryStreamExt, stream};
use recursive::recursive;
use seamline_core::Result;
use seamline_core::ipc::batch_of;

use super::Sources;
use crate::read::{Batches, Query, bytes_of, session, translate};
use crate::rel::{Recursion, Rel, Source};
use crate::scalar::{Id, Scalar, Var};
use crate::value::key;

/// What a set takes for a row, beside its bytes.
const BYTES_PER_ENTRY: usize = 48;
/// The most rows in a batch of a level that has been held whole.
const ROWS_PER_BATCH: usize = 1024;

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
                self.current = Some(self.level(self.recursion.base.clone()).await?);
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
                    self.current = Some(self.level(step).await?);
                }
            }
        }
    }

    /// The rows of the base or of one step. Under `UNION`, of equal rows that look different, it has only the least, as a view does.
    async fn level(&mut self, rel: Rel) -> Result<Batches> {
        let mut batches = start(rel, self.sources.clone()).await?;
        let has_one_look = |&var: &Var| Scalar::from(var).key().as_var().is_some() || var.ty.foreign().is_some();
        if !self.recursion.is_distinct || self.recursion.columns[..self.recursion.width].iter().all(has_one_look) {
            return Ok(batches);
        }
        let types = self.recursion.columns.iter().map(|var| SortField::new(var.ty.data_type()));
        let (converter, memory) = (RowConverter::new(types.collect())?, self.memory.new_empty());
        let (mut places, mut least) = (HashMap::<Box<[u8]>, usize>::new(), Vec::<OwnedRow>::new());
        while let Some(batch) = batches.try_next().await? {
            for (key, row) in self.keys(&batch)?.iter().zip(&converter.convert_columns(batch.columns())?) {
                match *places.entry(key.data().into()).or_insert(least.len()) {
                    place if place == least.len() => {
                        memory
                            .try_grow(key.data().len() + row.data().len() + 2 * BYTES_PER_ENTRY)
                            .map_err(translate)?;
                        least.push(row.owned());
                    }
                    place if row < least[place].row() => least[place] = row.owned(),
                    _ => {}
                }
            }
        }
        let batch =
            |rows: &[OwnedRow]| Ok(batch_of(converter.convert_rows(rows.iter().map(OwnedRow::row))?, rows.len()));
        Ok(stream::iter(Vec::from_iter(least.chunks(ROWS_PER_BATCH).map(batch))).boxed())
    }

    /// What the rows of a batch are compared by.
    fn keys(&self, batch: &RecordBatch) -> Result<Rows> {
        let mut keys = batch.columns().to_vec();
        for (var, values) in self.recursion.columns.iter().zip(&mut keys).take(self.recursion.width) {
            if var.ty.foreign().is_none() {
                *values = key(var.ty, values)?;
            }
        }
        let converter = RowConverter::new(keys.iter().map(|it| SortField::new(it.data_type().clone())).collect())?;
        Ok(converter.convert_columns(&keys)?)
    }

    /// The rows of a batch that equal no earlier one.
    fn unseen(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let mut is_new = Vec::new();
        for row in &self.keys(batch)? {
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
