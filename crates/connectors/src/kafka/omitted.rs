//! Updates that omit a large value, as Debezium's do when PostgreSQL's log has.
//!
//! Such a row takes the value from the one that it replaces, and is rejected if there is none. For most types of arrays Debezium
//! has no placeholder, and sends null. That is taken for NULL only if the replaced row's array can't have been large.

use std::collections::{BTreeMap, HashMap};

use arrow::array::{Array, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{take, take_record_batch};
use arrow::row::Rows;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::{Pin, Selection};
use seamline_core::ipc::batch_of;
use seamline_core::write::Replay;
use seamline_sql::Type;

use super::format::{
    Expectation, NullArrays, Reason, VALUE_HEADER_BYTES, may_be_toasted, null_array, omission, undeclared_null_array,
};
use super::reject::Reject;
use super::row_key::{RowKey, row_keys};

const CONCURRENT_READS: usize = 32;
/// The keys of one read, if they have one column. With more, a read would look up every combination of their values.
const KEYS_PER_READ: usize = 256;

/// A row that can't be judged without the one that it replaces. The row before it is the deletion of that one.
pub struct Dependent {
    /// In case it is rejected. It has no reason yet.
    pub reject: Reject,
    /// The columns whose values it omits.
    pub omitted: Vec<usize>,
    pub null_arrays: NullArrays,
    /// Whether the deletion is a message of its own, which stands even if this one is rejected.
    pub has_separate_deletion: bool,
}

/// A batch's dependent rows, by their indices.
pub type Incomplete = BTreeMap<usize, Dependent>;

/// For each column of a row, about how many bytes its value takes upstream. NULL takes none.
type Sizes = Vec<usize>;

/// The rows that a batch's dependent ones replace, as they are at each point of that batch.
pub struct Replaced<'a> {
    table: &'a Relation,
    types: Vec<Type>,
    replay: &'a Replay,
    keys: &'a Rows,
    /// None for a key that has no row.
    rows: HashMap<RowKey, Option<Sizes>>,
    expectations: &'a BTreeMap<usize, Expectation>,
    /// For the keys of which values are expected, the last row that each has had.
    values: HashMap<RowKey, Option<RecordBatch>>,
}

impl<'a> Replaced<'a> {
    /// `keys` are those of the replay's rows.
    pub fn new(
        table: &'a Relation,
        replay: &'a Replay,
        keys: &'a Rows,
        expectations: &'a BTreeMap<usize, Expectation>,
    ) -> Self {
        let compared = expectations.iter().filter(|(_, it)| matches!(it, Expectation::Row { .. }));
        let values = compared.map(|(&row, _)| (keys.row(row).data().into(), None)).collect();
        Self {
            table,
            types: table.columns.iter().map(Type::of).collect(),
            replay,
            keys,
            rows: HashMap::new(),
            expectations,
            values,
        }
    }

    /// Looks the rows up in a snapshot that has all earlier batches.
    pub async fn load(&mut self, snapshot: &dyn Snapshot, incomplete: &Incomplete) -> Result<()> {
        let wanted = incomplete.keys().map(|row| row - 1).chain(self.expectations.keys().copied());
        let wanted = wanted.filter(|&row| self.rows.insert(self.keys.row(row).data().into(), None).is_none());
        let wanted = Vec::from_iter(wanted.map(|row| row as u32));
        let chunks = wanted.chunks(if self.table.key().len() == 1 { KEYS_PER_READ } else { 1 });
        let reads = Vec::from_iter(chunks.map(|rows| self.read(snapshot, rows.to_vec().into())));
        let stored: Vec<_> = stream::iter(reads).buffer_unordered(CONCURRENT_READS).try_concat().await?;
        for (key, sizes, values) in stored {
            self.values.extend(values.map(|values| (key.clone(), Some(values))));
            self.rows.insert(key, Some(sizes));
        }
        Ok(())
    }

    /// The stored rows that have the keys of these rows of the batch.
    async fn read(
        &self,
        snapshot: &dyn Snapshot,
        rows: UInt32Array,
    ) -> Result<Vec<(RowKey, Sizes, Option<RecordBatch>)>> {
        let (put, key) = (&self.replay.put, self.table.key());
        let pin = |&column: &usize| {
            Ok(Pin { column, values: batch_of(vec![take(put.rows.column(column), &rows, None)?], rows.len()) })
        };
        let selection = Selection { pins: key.iter().map(pin).collect::<Result<_>>()?, ..Selection::default() };
        let read = Read { relation: put.table, selection, columns: (0..self.types.len()).collect() };
        let (mut batches, mut found) = (stream::iter(snapshot.read_unchecked(read).await?).flatten(), Vec::new());
        while let Some(batch) = batches.try_next().await? {
            let keys = row_keys(batch.columns(), key)?;
            let wanted = keys.iter().enumerate().filter(|(_, key)| self.rows.contains_key(key.data()));
            for (row, key) in wanted {
                let copy = || take_record_batch(&batch, &UInt32Array::from(vec![row as u32]));
                let values = self.values.contains_key(key.data()).then(copy).transpose()?;
                found.push((key.data().into(), sizes(&self.types, &batch, row), values));
            }
        }
        Ok(found)
    }

    /// Takes note of a whole row or a deletion in the batch.
    pub fn write(&mut self, row: usize) {
        if let Some(current) = self.rows.get_mut(self.keys.row(row).data()) {
            *current = (self.replay.put.deletes.get(row) != Some(&true))
                .then(|| sizes(&self.types, &self.replay.put.rows, row));
        }
        self.keep_values(row);
    }

    fn keep_values(&mut self, row: usize) {
        if let Some(values) = self.values.get_mut(self.keys.row(row).data()) {
            *values = Some(self.replay.put.rows.slice(row, 1));
        }
    }

    /// The reason to doubt the table, if what is stored under a row's key is not what that row expects.
    pub fn surprise(&self, row: usize) -> Option<Reason> {
        let (expectation, key) = (self.expectations.get(&row)?, self.keys.row(row).data());
        let is_met = match (expectation, &self.rows[key]) {
            (Expectation::NoRow, stored) => stored.is_none(),
            (Expectation::Row { may_be_absent, .. }, None) => *may_be_absent,
            (Expectation::Row { values, .. }, Some(_)) => {
                let stored = self.values[key].as_ref()?;
                values.iter().all(|(column, text)| {
                    let (stored, expected) = (stored.column(*column), self.types[*column].parse([Some(&**text)]));
                    stored.is_null(0)
                        || expected.ok().is_none_or(|it| it.data_type() != stored.data_type() || &it == stored)
                })
            }
        };
        (!is_met).then(|| expectation.reason())
    }

    /// Why a dependent row is rejected if the one that it replaces can't be had.
    pub fn unknown(&self, dependent: &Dependent) -> Reason {
        match dependent.omitted.first() {
            Some(&column) => omission(&self.table.columns[column].name),
            None => null_array(&self.table.columns[dependent.null_arrays.columns[0]].name),
        }
    }

    /// The reason to doubt a dependent row, if one of its null arrays may have been large in the row that it replaces.
    /// That isn't the stored one if the message `is_behind_gap`.
    pub fn doubt(&self, row: usize, dependent: &Dependent, is_behind_gap: bool) -> Option<Reason> {
        let nulls @ NullArrays { columns, unmatched_bytes, .. } = &dependent.null_arrays;
        let (large, unknown) = match &self.rows[self.keys.row(row - 1).data()] {
            Some(old) => (
                columns.iter().copied().find(|&it| may_be_toasted(old[it], old.iter().copied(), *unmatched_bytes)),
                columns.first().copied().filter(|_| is_behind_gap),
            ),
            None => (None, nulls.once_large.filter(|_| is_behind_gap || nulls.replaces_row)),
        };
        let column = large.or(unknown.filter(|_| nulls.is_from_debezium && !nulls.has_before))?;
        let reason = if nulls.is_from_debezium { null_array } else { undeclared_null_array };
        Some(reason(&self.table.columns[column].name))
    }

    /// Takes note of a dependent row and the deletion before it, unless a value that it omits can't be had.
    pub fn replace(&mut self, row: usize, dependent: &Dependent) -> Result<(), Reason> {
        let old = &self.rows[self.keys.row(row - 1).data()];
        let mut new = sizes(&self.types, &self.replay.put.rows, row);
        for &column in &dependent.omitted {
            new[column] = old.as_ref().ok_or_else(|| omission(&self.table.columns[column].name))?[column];
        }
        self.write(row - 1);
        self.rows.insert(self.keys.row(row).data().into(), Some(new));
        self.keep_values(row);
        Ok(())
    }
}

fn sizes(types: &[Type], rows: &RecordBatch, row: usize) -> Sizes {
    let size = |ty, array: &dyn Array| if array.is_null(row) { 0 } else { VALUE_HEADER_BYTES + size(ty, array, row) };
    types.iter().zip(rows.columns()).map(|(&ty, array)| size(ty, array)).collect()
}

fn size(ty: Type, array: &dyn Array, row: usize) -> usize {
    let Some(text) = array.as_string_opt::<i32>().map(|strings| strings.value(row)) else {
        let large = array.as_binary_opt::<i64>().map(|binaries| binaries.value(row).len());
        let width = large.or(array.data_type().primitive_width()).unwrap_or(1);
        return array.as_binary_opt::<i32>().map_or(width, |binaries| binaries.value(row).len());
    };
    // An array is stored as its text.
    let elements = || text.split(',').count();
    match ty.element().map(|element| usize::try_from(element.size())) {
        Some(Ok(width)) => elements() * width,
        None if !text.starts_with('[') => text.len(),
        _ => elements() * VALUE_HEADER_BYTES + text.len(),
    }
}
