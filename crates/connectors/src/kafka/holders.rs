//! Finds the rows that have given values outside their key.

use std::collections::{BTreeMap, HashSet};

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

/// Whether some of these values may be those of a unique index in another row than the one that the row `deletion` of `put` meets.
/// That row has a set of them which no other has. It scans the table.
pub async fn name_another_row(
    snapshot: &dyn Snapshot,
    table: &Relation,
    put: &Put,
    deletion: usize,
    values: &[(usize, String)],
) -> Result<bool> {
    let types = Vec::from_iter(table.columns.iter().map(Type::of));
    let tests = Vec::from_iter(values.chunks(1).map(|value| has_values(&types, value)));
    let (keys, mut written) = (row_keys(put.rows.columns(), table.key())?, HashSet::<RowKey>::new());
    // For each set of the values that some row has, whether it may identify another row.
    let mut sets = BTreeMap::from([(vec![false; values.len()], false)]);
    let mut note = |columns: &[ArrayRef], row: usize, key: &[u8]| {
        let is_other = key != keys.row(deletion).data();
        let set = sets.entry(tests.iter().map(|holds| holds(columns, row)).collect());
        set.and_modify(|identifies| *identifies = false).or_insert(is_other);
    };
    for row in (0..deletion).rev() {
        if written.insert(keys.row(row).data().into()) && !put.deletes[row] {
            note(put.rows.columns(), row, keys.row(row).data());
        }
    }
    let read = Read { relation: put.table, selection: Selection::default(), columns: (0..types.len()).collect() };
    let mut batches = stream::iter(snapshot.read_unchecked(read).await?).flatten();
    while let Some(batch) = batches.try_next().await? {
        for (row, key) in row_keys(batch.columns(), table.key())?.iter().enumerate() {
            if !written.contains(key.data()) {
                note(batch.columns(), row, key.data());
            }
        }
    }
    let is_within =
        |set: &[bool], other: &[bool]| set != other && set.iter().zip(other).all(|(own, other)| own <= other);
    Ok(sets.iter().any(|(set, &identifies)| identifies && !sets.keys().any(|other| is_within(set, other))))
}
