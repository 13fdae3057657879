//! Updates that omit a large value, as Debezium's do when PostgreSQL's log has.
//!
//! Such a row takes the value from the one that it replaces, and is rejected if there is none. For most types of arrays Debezium
//! has no placeholder, and sends null. That is taken for NULL only if the replaced row's array can't have been large.
//!
//! A batch may end between the halves of a change of key. The row that it has [`Deleted`] then stays in memory for the next one.

use std::collections::{BTreeMap, HashMap};

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::take;
use arrow::row::Rows;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::{Pin, Selection};
use seamline_core::ipc::batch_of;
use seamline_core::write::{Put, Replay};
use seamline_sql::Type;

use super::format::{
    Expectation, NullArrays, Reason, VALUE_HEADER_BYTES, may_be_toasted, null_array, omission, undeclared_null_array,
};
use super::holders::{has_values, name_another_row};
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

/// About how many bytes a value takes upstream. NULL takes none.
#[derive(Clone, Copy)]
struct Size {
    bytes: usize,
    /// Whether it is JSON that no array upstream can have given.
    is_document: bool,
}

/// A row, as one array of one value for each column.
type Values = Vec<ArrayRef>;

/// The row that a deletion has removed upstream.
pub enum Deleted {
    Row(Values),
    /// The table had none.
    Nothing,
    /// The table's may have been out of date.
    Unknown,
}

/// The rows that a batch's dependent ones replace, as they are at each point of that batch.
pub struct Replaced<'a> {
    table: &'a Relation,
    types: Vec<Type>,
    replay: &'a Replay,
    keys: &'a Rows,
    /// None for a key that has no row.
    rows: HashMap<RowKey, Option<Vec<Size>>>,
    /// What the last deletion has removed.
    last_deleted: Option<Vec<Size>>,
    /// Whether the first row repeats the deletion of a [`Deleted::Unknown`].
    pub is_first_unknown: bool,
    expectations: &'a BTreeMap<usize, Expectation>,
    /// The rows whose expected values Debezium has made up.
    made_up: Vec<usize>,
    /// For the keys whose values are needed, the last row that each has had.
    values: HashMap<RowKey, Option<Values>>,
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
            last_deleted: None,
            is_first_unknown: false,
            expectations,
            made_up: Vec::new(),
            values,
        }
    }

    fn key(&self, row: usize) -> &'a [u8] {
        self.keys.row(row).data()
    }

    /// Looks the rows up in a snapshot that has all earlier batches; and the one that the last row deletes, if it `awaits_new_key`.
    pub async fn load(&mut self, snapshot: &dyn Snapshot, incomplete: &Incomplete, awaits_new_key: bool) -> Result<()> {
        let last = awaits_new_key.then(|| self.keys.num_rows() - 1);
        self.values.extend(last.map(|row| (self.key(row).into(), None)));
        // Values may have come through several changes of key.
        for (&row, dependent) in incomplete.iter().rev() {
            if !dependent.omitted.is_empty() && self.values.contains_key(self.key(row)) {
                self.values.insert(self.key(row - 1).into(), None);
            }
        }
        let deletions =
            incomplete.iter().flat_map(|(&row, it)| row - 1 - usize::from(it.null_arrays.may_be_repeated)..row);
        let wanted = deletions.chain(self.expectations.keys().copied()).chain(last);
        let wanted = wanted.filter(|&row| self.rows.insert(self.keys.row(row).data().into(), None).is_none());
        let wanted = Vec::from_iter(wanted.map(|row| row as u32));
        let chunks = wanted.chunks(if self.table.key().len() == 1 { KEYS_PER_READ } else { 1 });
        let reads = Vec::from_iter(chunks.map(|rows| self.read(snapshot, rows.to_vec().into())));
        let stored: Vec<_> = stream::iter(reads).buffer_unordered(CONCURRENT_READS).try_concat().await?;
        for (key, sizes, values) in stored {
            self.values.extend(values.map(|values| (key.clone(), Some(values))));
            self.rows.insert(key, Some(sizes));
        }
        self.find_made_up(snapshot).await
    }

    /// Finds the deletions whose values are the columns' defaults, and not those of a unique index.
    async fn find_made_up(&mut self, snapshot: &dyn Snapshot) -> Result<()> {
        let put = &self.replay.put;
        for (&row, expectation) in self.expectations {
            let Expectation::Row { values, may_be_defaults: true, .. } = expectation else { continue };
            let differs = |columns: &[ArrayRef], row| !has_values(&self.types, values)(columns, row);
            let meets_other_row = match (0..row).rfind(|&earlier| self.key(earlier) == self.key(row)) {
                Some(earlier) => !put.deletes[earlier] && differs(put.rows.columns(), earlier),
                None => self.values[self.key(row)].as_ref().is_some_and(|stored| differs(stored, 0)),
            };
            if meets_other_row && !name_another_row(snapshot, self.table, put, row, values).await? {
                self.made_up.push(row);
            }
        }
        Ok(())
    }

    /// For a batch whose first row repeats a deletion: takes the row back, and returns the write that does the same.
    pub fn restore(&mut self, deleted: &Deleted) -> Option<Put> {
        self.is_first_unknown = matches!(deleted, Deleted::Unknown);
        let Deleted::Row(values) = deleted else { return None };
        self.rows.insert(self.key(0).into(), Some(sizes(&self.types, values, 0)));
        self.values.insert(self.key(0).into(), Some(values.clone()));
        Some(Put::new(self.replay.put.table, batch_of(values.clone(), 1)))
    }

    /// What the batch's last row is about to remove, if it awaits a new key.
    pub fn deleted_by(&self, row: usize) -> Deleted {
        match (self.rows.get(self.key(row)), self.values.get(self.key(row))) {
            (Some(None), _) => Deleted::Nothing,
            (Some(_), Some(Some(values))) => Deleted::Row(values.clone()),
            _ => Deleted::Unknown,
        }
    }

    /// The stored rows that have the keys of these rows of the batch.
    async fn read(
        &self,
        snapshot: &dyn Snapshot,
        rows: UInt32Array,
    ) -> Result<Vec<(RowKey, Vec<Size>, Option<Values>)>> {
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
                let values = self.values.contains_key(key.data()).then(|| values(batch.columns(), row));
                found.push((key.data().into(), sizes(&self.types, batch.columns(), row), values));
            }
        }
        Ok(found)
    }

    /// Takes note of a whole row or a deletion in the batch.
    pub fn write(&mut self, row: usize) {
        let columns = self.replay.put.rows.columns();
        if let Some(current) = self.rows.get_mut(self.key(row)) {
            match self.replay.put.deletes.get(row) {
                Some(true) => self.last_deleted = current.take(),
                _ => *current = Some(sizes(&self.types, columns, row)),
            }
        }
        if let Some(current) = self.values.get_mut(self.key(row)) {
            *current = Some(values(columns, row));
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
                let known = Vec::from_iter(values.iter().filter(|(column, _)| stored[*column].is_valid(0)).cloned());
                self.made_up.contains(&row) || has_values(&self.types, &known)(stored, 0)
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
        let nulls @ NullArrays { columns, unless_large, .. } = &dependent.null_arrays;
        let may_be_omitted = |old: &[Size], column: usize| {
            let is_document = old[column].is_document && !nulls.has_schema && unless_large.contains(&column);
            !is_document && may_be_toasted(old[column].bytes, old.iter().map(|it| it.bytes), nulls.unmatched_bytes)
        };
        // If the new key has no row, the table may not have had the change after all.
        let under_old_key = self.last_deleted.as_ref().filter(|_| nulls.may_be_repeated);
        let (large, unknown) = match self.rows[self.key(row - 1)].as_ref().or(under_old_key) {
            Some(old) => (
                columns.iter().copied().find(|&it| may_be_omitted(old, it)),
                columns.iter().copied().find(|it| is_behind_gap && (old[*it].bytes > 0 || !unless_large.contains(it))),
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
        let mut new = sizes(&self.types, self.replay.put.rows.columns(), row);
        for &column in &dependent.omitted {
            new[column] = old.as_ref().ok_or_else(|| omission(&self.table.columns[column].name))?[column];
        }
        let old_values = self.values.get(self.key(row - 1)).cloned().flatten();
        self.write(row - 1);
        self.rows.insert(self.key(row).into(), Some(new));
        if let Some(current) = self.values.get_mut(self.key(row)) {
            let new = current.insert(values(self.replay.put.rows.columns(), row));
            if let Some(old) = old_values {
                dependent.omitted.iter().for_each(|&column| new[column] = old[column].clone());
            }
        }
        Ok(())
    }
}

/// A copy of one row, which doesn't keep its batch in memory.
fn values(columns: &[ArrayRef], row: usize) -> Values {
    let index = UInt32Array::from(vec![row as u32]);
    columns.iter().map(|column| take(column, &index, None).expect("a row of the batch")).collect()
}

fn sizes(types: &[Type], columns: &[ArrayRef], row: usize) -> Vec<Size> {
    let size = |(&ty, array): (&Type, &ArrayRef)| match array.is_null(row) {
        true => Size { bytes: 0, is_document: false },
        false => Size { bytes: VALUE_HEADER_BYTES + size(ty, array, row), is_document: is_document(ty, array, row) },
    };
    types.iter().zip(columns).map(size).collect()
}

fn is_document(ty: Type, array: &dyn Array, row: usize) -> bool {
    if !matches!(ty, Type::Json | Type::Jsonb) {
        return false;
    }
    let mut text = String::new();
    ty.print(array, row, &mut text);
    !text.starts_with('[') || text[1..].trim_start().starts_with(['{', '['])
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
