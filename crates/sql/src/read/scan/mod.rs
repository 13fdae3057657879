//! The leaves of a read: a source, with the tests, the projection and any `LIMIT` right above it.
//!
//! Many reads are no more than that. They never reach DataFusion, whose planning would take longer than all the rest.

mod recursion;

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::filter_record_batch;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Read, Snapshot};
use seamline_core::expr::Selection;
use seamline_core::ipc::batch_of;
use seamline_core::memory::metered;

use super::evaluator::Evaluator;
use super::{Batches, Effort};
use crate::rel::{Recursion, Rel, Source, keep};
use crate::scalar::{Id, Scalar, Var};
use crate::value::Type;

const SERIES_BATCH_ROWS: i128 = 8192;

#[derive(Clone)]
pub struct Sources {
    pub cluster: Arc<dyn Cluster>,
    pub snapshot: Arc<dyn Snapshot>,
    /// That of the whole read, which the steps of a recursion share.
    pub effort: Effort,
}

fn once(batch: RecordBatch) -> Vec<Batches> {
    vec![stream::iter([Ok(batch)]).boxed()]
}

fn picked(all: &[ArrayRef], scanned: &[(Var, usize)]) -> Vec<Batches> {
    once(batch_of(scanned.iter().map(|&(_, index)| all[index].clone()).collect(), all[0].len()))
}

fn series(start: i64, stop: i64, step: i64) -> Batches {
    let (start, span, step) = (i128::from(start), i128::from(stop) - i128::from(start), i128::from(step));
    let count = if span.signum() == -step.signum() { 0 } else { span / step + 1 };
    let batches = (0..count).step_by(SERIES_BATCH_ROWS as usize).map(move |first| {
        let values = (first..count.min(first + SERIES_BATCH_ROWS)).map(|index| (start + index * step) as i64);
        let values: ArrayRef = Arc::new(Int64Array::from_iter_values(values));
        Ok(batch_of(vec![values.clone()], values.len()))
    });
    // Nothing here ever waits, so it must give way now and then, or it could not be cancelled.
    stream::iter(batches)
        .then(|batch| async {
            tokio::task::yield_now().await;
            batch
        })
        .boxed()
}

/// An evaluator of `value`, on batches whose columns have these ids.
fn evaluator(mut value: Scalar, ids: &[Id]) -> Evaluator {
    let position = |var: Var| Some(Var { id: ids.iter().position(|&id| id == var.id)? as Id, ..var }.into());
    value.replace(&|part| position(part.as_var()?));
    Evaluator::new(value)
}

/// The rows that pass all `tests`, of batches whose columns have these ids.
fn filter(streams: Vec<Batches>, ids: &[Id], tests: &[Scalar]) -> Vec<Batches> {
    let Some(test) = Scalar::all(tests.to_vec()).map(|test| evaluator(test, ids)) else { return streams };
    let passing = stream::select_all(streams).map(move |batch| {
        let batch = batch?;
        Ok(filter_record_batch(&batch, test.evaluate(batch.columns(), batch.num_rows())?.as_boolean())?)
    });
    vec![passing.boxed()]
}

/// All batches of `streams`, of which only the first is asked for the first batch. That one is this worker's own.
fn nearest_first(mut streams: Vec<Batches>) -> Batches {
    let batches = async move {
        let nearest = (!streams.is_empty()).then(|| streams.remove(0));
        let mut rest = stream::select_all(nearest);
        let first = rest.next().await;
        rest.extend(streams);
        stream::iter(first).chain(rest)
    };
    stream::once(batches).flatten().boxed()
}

/// Up to `count` rows, after the first `offset`. Its input is dropped as soon as it has those.
fn limit(batches: Batches, offset: u64, count: u64) -> Batches {
    let next = async |(batches, offset, count): (Option<Batches>, u64, u64)| {
        let Some(mut batches) = batches else { return Ok(None) };
        let Some(batch) = batches.try_next().await? else { return Ok(None) };
        let skipped = offset.min(batch.num_rows() as u64);
        let taken = count.min(batch.num_rows() as u64 - skipped);
        let rest = ((taken < count).then_some(batches), offset - skipped, count - taken);
        Ok(Some((batch.slice(skipped as usize, taken as usize), rest)))
    };
    let batches = stream::try_unfold(((count > 0).then_some(batches), offset, count), next);
    // An empty slice would still hold its batch's buffers.
    batches.try_filter(|batch| std::future::ready(batch.num_rows() > 0)).boxed()
}

/// Whether `rel` is a leaf that evaluates no expression on the thread that takes its rows.
pub fn only_copies(rel: &Rel) -> bool {
    match rel {
        Rel::Scan(..) | Rel::Values(..) => true,
        Rel::Filter(input, tests) => {
            matches!(**input, Rel::Scan(Source::Relation(..), _)) && !tests.iter().any(Scalar::is_volatile)
        }
        Rel::Project(input, columns) => {
            !matches!(**input, Rel::Project(..)) && columns.iter().all(|it| it.1.size() == 0) && only_copies(input)
        }
        Rel::Sort { input, order, limit: Some(_), .. } => order.is_empty() && only_copies(input),
        _ => false,
    }
}

/// Computes `columns` from batches whose columns have these ids.
fn project(streams: Vec<Batches>, ids: &[Id], columns: Vec<(Var, Scalar)>) -> Vec<Batches> {
    let values = Arc::new(Vec::from_iter(columns.into_iter().map(|(_, value)| evaluator(value, ids))));
    let streams = streams.into_iter().map(|stream| {
        let values = values.clone();
        stream.map(move |batch| {
            let batch = batch?;
            let columns = values.iter().map(|value| value.evaluate(batch.columns(), batch.num_rows()));
            Ok(batch_of(columns.collect::<Result<_>>()?, batch.num_rows()))
        })
    });
    streams.map(StreamExt::boxed).collect()
}

/// The rows of a relation that pass `tests` of its `scanned` columns.
pub fn selection(relation: &Relation, scanned: &[(Var, usize)], tests: &[Scalar]) -> Result<Selection> {
    let mut row = vec![Var { id: 0, ty: Type::Boolean }; relation.columns.len()];
    scanned.iter().for_each(|&(var, index)| row[index] = var);
    Scalar::selection(tests.to_vec(), &row)
}

impl Sources {
    /// The rows of `rel`, if it is a leaf.
    pub async fn open(&self, rel: &Rel) -> Result<Option<Vec<Batches>>> {
        let (below, columns) = match rel {
            Rel::Project(input, columns) => (&**input, columns.clone()),
            _ => (rel, keep(rel.columns())),
        };
        let (leaf, tests) = match below {
            Rel::Filter(input, tests) if !tests.iter().any(Scalar::is_volatile) => (&**input, tests.as_slice()),
            _ => (below, [].as_slice()),
        };
        let mut ids: Vec<Id> = leaf.columns().iter().map(|var| var.id).collect();
        let streams = match (leaf, tests) {
            (Rel::Scan(Source::Relation(id, relation), scanned), _) => {
                // The tests see the whole row; only what is needed after them is sent.
                let is_needed = |var: &Var| columns.iter().any(|(_, value)| value.columns().contains(&var.id));
                let sent = scanned.iter().filter(|(var, _)| is_needed(var));
                let (sent, indices) = sent.map(|&(var, index)| (var.id, index)).unzip();
                ids = sent;
                let selection = selection(relation, scanned, tests)?;
                self.snapshot.read(Read { relation: *id, selection, columns: indices }).await?
            }
            (Rel::Scan(Source::System(view), scanned), _) => {
                let wanted: Vec<_> = scanned.iter().map(|&(_, index)| index).collect();
                filter(picked(&view.read(&*self.cluster, &*self.snapshot, &wanted).await?, scanned), &ids, tests)
            }
            (Rel::Scan(Source::Catalog(table), scanned), []) => picked(&table.read(self.snapshot.catalog())?, scanned),
            (&Rel::Scan(Source::Series { start, stop, step }, _), []) => vec![series(start, stop, step)],
            (Rel::Scan(Source::WorkTable(_, batches), scanned), _) => {
                let indices = Vec::from_iter(scanned.iter().map(|column| column.1));
                filter(
                    vec![stream::iter(batches.clone()).map(move |batch| Ok(batch.project(&indices)?)).boxed()],
                    &ids,
                    tests,
                )
            }
            (Rel::Recursion(own), _) => filter(vec![recursion::rows(Recursion::clone(own), self.clone())], &ids, tests),
            (Rel::Values(vars, rows), []) => {
                let column = |(index, var): (usize, &Var)| Scalar::gather(var.ty, rows.iter().map(|row| &row[index]));
                once(batch_of(metered(|| vars.iter().enumerate().map(column).collect::<Result<_>>())??, rows.len()))
            }
            (Rel::Sort { input, order, offset, limit: Some(count), .. }, []) if order.is_empty() => {
                let Some(streams) = Box::pin(self.open(input)).await? else { return Ok(None) };
                // Few rows may pass a filter, so then all workers search at once.
                let is_filtered = [&**input].into_iter().chain(input.inputs()).any(|it| matches!(it, Rel::Filter(..)));
                let batches = if is_filtered { stream::select_all(streams).boxed() } else { nearest_first(streams) };
                vec![limit(batches, *offset, *count)]
            }
            _ => return Ok(None),
        };
        Ok(Some(project(streams, &ids, columns)))
    }
}
