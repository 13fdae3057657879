//! What is wrong with tables, their sources and views, for system views and metrics.
//!
//! These answers read stored rows, and people need the rest of a status most when the store is failing. So each has a
//! deadline, after which it is left out.

use std::collections::BTreeMap;
use std::time::Duration;

use arrow::array::AsArray;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::catalog::{Noun, Relation};
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::Selection;
use seamline_core::{Error, RelationId, Result};
use tokio::time::timeout;

/// How long one table's answer may take.
const DEADLINE: Duration = Duration::from_secs(1);

/// The rows of one rejects table.
#[derive(Default)]
pub struct Rejected {
    /// How many there are.
    pub count: usize,
    /// The reason that one of them gives.
    pub example: Option<String>,
}

/// The error that reads give, for each table and view that can't be read.
pub async fn unreadable(snapshot: &dyn Snapshot) -> BTreeMap<RelationId, Error> {
    let is_read = |it: &Relation| matches!(it.noun(), Noun::Table | Noun::PlainView | Noun::MaterializedView);
    snapshot.unreadable(snapshot.catalog().iter().filter(|(_, it)| is_read(it)).map(|(id, _)| id).collect()).await
}

/// What each table's source has rejected.
pub async fn rejected(snapshot: &dyn Snapshot) -> BTreeMap<RelationId, Rejected> {
    let rejects_of = |id| Some(snapshot.catalog().get(id)?.rejects_id(id));
    let summary = async |id| Some((id, timeout(DEADLINE, summarize(snapshot, rejects_of(id)?)).await.ok()?.ok()?));
    join_all(tables(snapshot).map(summary)).await.into_iter().flatten().collect()
}

async fn summarize(snapshot: &dyn Snapshot, rejects: RelationId) -> Result<Rejected> {
    let batches = stream::select_all(snapshot.read(everything(rejects, Vec::new())).await?);
    let count = batches.try_fold(0, async |count, batch| Ok(count + batch.num_rows())).await?;
    let reason = snapshot.catalog().get(rejects).and_then(|it| it.columns.iter().position(|it| it.name == "reason"));
    let Some(reason) = reason.filter(|_| count > 0) else { return Ok(Rejected { count, example: None }) };
    let first = stream::iter(snapshot.read(everything(rejects, vec![reason])).await?).flatten().try_next().await?;
    let example = first.and_then(|batch| batch.column(0).as_string::<i32>().iter().next()?.map(String::from));
    Ok(Rejected { count, example })
}

/// The tables that have a source.
pub(super) fn tables(snapshot: &dyn Snapshot) -> impl Iterator<Item = RelationId> {
    snapshot.catalog().iter().filter(|(_, table)| table.source.is_some()).map(|(id, _)| id)
}

fn everything(relation: RelationId, columns: Vec<usize>) -> Read {
    Read { relation, selection: Selection::default(), columns }
}
