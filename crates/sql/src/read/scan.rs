//! The leaves of a read: a source, with the tests and the projection right above it. Many reads are no more than that.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use futures::{StreamExt, stream};
use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Read, Snapshot};
use seamline_core::expr::Selection;
use seamline_core::ipc::batch_of;
use seamline_core::memory::metered;

use super::Batches;
use super::evaluator::Evaluator;
use crate::rel::{Rel, Source, keep};
use crate::scalar::{Id, Scalar, Var};
use crate::value::Type;

const SERIES_BATCH_ROWS: i128 = 8192;

#[derive(Clone)]
pub struct Sources {
    pub cluster: Arc<dyn Cluster>,
    pub snapshot: Arc<dyn Snapshot>,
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

/// Computes `columns` from batches whose columns have these ids.
fn project(streams: Vec<Batches>, ids: &[Id], columns: Vec<(Var, Scalar)>) -> Vec<Batches> {
    let position = |var: Var| Some(Var { id: ids.iter().position(|&id| id == var.id)? as Id, ..var }.into());
    let mut values: Vec<Scalar> = columns.into_iter().map(|column| column.1).collect();
    values.iter_mut().for_each(|value| value.replace(&|part| position(part.as_var()?)));
    let values = Arc::new(Vec::from_iter(values.into_iter().map(Evaluator::new)));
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
            (Rel::Scan(Source::System(view), scanned), []) => {
                let wanted: Vec<_> = scanned.iter().map(|&(_, index)| index).collect();
                picked(&view.read(&*self.cluster, &*self.snapshot, &wanted).await?, scanned)
            }
            (Rel::Scan(Source::Catalog(table), scanned), []) => picked(&table.read(self.snapshot.catalog())?, scanned),
            (&Rel::Scan(Source::Series { start, stop, step }, _), []) => vec![series(start, stop, step)],
            (Rel::Values(vars, rows), []) => {
                let column = |(index, var): (usize, &Var)| Scalar::gather(var.ty, rows.iter().map(|row| &row[index]));
                once(batch_of(metered(|| vars.iter().enumerate().map(column).collect::<Result<_>>())??, rows.len()))
            }
            _ => return Ok(None),
        };
        Ok(Some(project(streams, &ids, columns)))
    }
}
