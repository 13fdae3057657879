//! Updates that omit a large value, as Debezium's do when PostgreSQL's log has.
//!
//! Such a row takes the value from the one that it replaces. If there is none, because the topic lacks its insertion or
//! that was rejected, it isn't written. This finds those rows beforehand, so that they are listed among the rejects.

use std::collections::{BTreeMap, HashSet};

use arrow::array::{ArrayRef, RecordBatch};
use arrow::row::{RowConverter, Rows, SortField};
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::Result;
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::{Pin, Selection};
use seamline_core::ipc::batch_of;
use seamline_core::write::Put;

use super::reject::Reject;

/// The keys that are looked up at once.
const CONCURRENT_READS: usize = 32;

/// The rows of a batch's first write that omit a value, each with its reject in case it replaces no row.
pub type Incomplete = BTreeMap<usize, Reject>;

/// Those that replace no row. `key` has the indices of the table's key, and `snapshot` has all earlier batches.
pub async fn find_unwritten(
    snapshot: &dyn Snapshot,
    key: &[usize],
    put: &Put,
    incomplete: &Incomplete,
) -> Result<Vec<usize>> {
    let columns = Vec::from_iter(key.iter().map(|&column| put.rows.column(column).clone()));
    let converter = RowConverter::new(columns.iter().map(|it| SortField::new(it.data_type().clone())).collect())?;
    let keys: Rows = converter.convert_columns(&columns)?;

    // Each such row follows the deletion of the one that it replaces. Only a key's first write meets what is stored.
    let mut seen = HashSet::new();
    let firsts = (0..keys.num_rows()).filter(|&row| seen.insert(keys.row(row)) && incomplete.contains_key(&(row + 1)));
    let reads = Vec::from_iter(firsts.map(|row| is_stored(snapshot, put, key, &converter, row)));
    let stored: Vec<_> = stream::iter(reads).buffered(CONCURRENT_READS).try_collect().await?;
    let mut present = HashSet::<_>::from_iter(stored.into_iter().flatten().map(|row| keys.row(row)));

    let (mut unwritten, mut has_removed) = (Vec::new(), false);
    for row in 0..keys.num_rows() {
        let is_unwritten = incomplete.contains_key(&row) && !has_removed;
        unwritten.extend(is_unwritten.then_some(row));
        has_removed = present.remove(&keys.row(row));
        if !put.deletes[row] && !is_unwritten {
            present.insert(keys.row(row));
        }
    }
    Ok(unwritten)
}

/// Returns `row` if the table has its key.
async fn is_stored(
    snapshot: &dyn Snapshot,
    put: &Put,
    key: &[usize],
    converter: &RowConverter,
    row: usize,
) -> Result<Option<usize>> {
    let values: Vec<ArrayRef> = key.iter().map(|&column| put.rows.column(column).slice(row, 1)).collect();
    let pins = key.iter().zip(&values).map(|(&column, value)| Pin { column, values: batch_of(vec![value.clone()], 1) });
    let selection = Selection { pins: pins.collect(), ..Selection::default() };
    let streams = snapshot.read_unchecked(Read { relation: put.table, selection, columns: key.to_vec() }).await?;
    let batches: Vec<RecordBatch> = stream::iter(streams).flatten().try_collect().await?;
    let wanted = converter.convert_columns(&values)?;
    for batch in batches {
        if converter.convert_columns(batch.columns())?.iter().any(|found| found == wanted.row(0)) {
            return Ok(Some(row));
        }
    }
    Ok(None)
}
