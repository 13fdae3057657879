//! Finds the rows that have given values outside their key.

use std::collections::HashSet;

use arrow::array::{Array, ArrayRef};
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::Selection;
use seamline_core::write::Put;
use seamline_sql::Type;

use super::row_key::{RowKey, row_keys};

/// A test of whether a row has these values, each given by its column and its text. One that can't be compared matches any.
pub fn has_values(types: &[Type], values: &[(usize, String)]) -> impl Fn(&[ArrayRef], usize) -> bool + use<> {
    let parse = |(column, text): &(usize, String)| Some((*column, types[*column].parse([Some(&**text)]).ok()?));
    let expected = Vec::from_iter(values.iter().filter_map(parse));
    move |columns, row| {
        expected.iter().all(|(at, it)| it.data_type() != columns[*at].data_type() || it == &columns[*at].slice(row, 1))
    }
}

/// How many rows have these values, up to two, once the first `applied` rows of `put` have been written over the snapshot.
/// It scans the table.
pub async fn count_holders(
    snapshot: &dyn Snapshot,
    table: &Relation,
    put: &Put,
    applied: usize,
    values: &[(usize, String)],
) -> Result<usize> {
    let holds = has_values(&Vec::from_iter(table.columns.iter().map(Type::of)), values);
    let (keys, mut written) = (row_keys(put.rows.columns(), table.key())?, HashSet::<RowKey>::new());
    let latest = (0..applied).rev().filter(|&row| written.insert(keys.row(row).data().into()));
    let mut count = latest.filter(|&row| !put.deletes[row] && holds(put.rows.columns(), row)).count();

    let read =
        Read { relation: put.table, selection: Selection::default(), columns: (0..table.columns.len()).collect() };
    let mut batches = stream::iter(snapshot.read_unchecked(read).await?).flatten();
    while count < 2
        && let Some(batch) = batches.try_next().await?
    {
        let keys = row_keys(batch.columns(), table.key())?;
        let current = (0..batch.num_rows()).filter(|&row| !written.contains(keys.row(row).data()));
        count += current.filter(|&row| holds(batch.columns(), row)).count();
    }
    Ok(count.min(2))
}
