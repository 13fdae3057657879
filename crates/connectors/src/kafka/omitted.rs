//! Updates that omit a large value, as Debezium's do when PostgreSQL's log has.
//!
//! Such a row takes the value from the one that it replaces, and is rejected if there is none.
//!
//! A batch may end between the halves of a change of key. The row that it has [`Deleted`] then stays in memory for the next one.

use std::collections::{BTreeMap, HashMap};

use arrow::array::{Array, ArrayRef, UInt32Array};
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

use super::format::{Expectation, Reason, omission};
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
    /// Whether the deletion is a message of its own, which stands even if this one is rejected.
    pub has_separate_deletion: bool,
}

/// A batch's dependent rows, by their indices.
pub type Incomplete = BTreeMap<usize, Dependent>;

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
    /// Whether each key has a row.
    rows: HashMap<RowKey, bool>,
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
        let deletions = incomplete.keys().map(|row| row - 1);
        let wanted = deletions.chain(self.expectations.keys().copied()).chain(last);
        let wanted = wanted.filter(|&row| self.rows.insert(self.keys.row(row).data().into(), false).is_none());
        let wanted = Vec::from_iter(wanted.map(|row| row as u32));
        let chunks = wanted.chunks(if self.table.key().len() == 1 { KEYS_PER_READ } else { 1 });
        let reads = Vec::from_iter(chunks.map(|rows| self.read(snapshot, rows.to_vec().into())));
        let stored: Vec<_> = stream::iter(reads).buffer_unordered(CONCURRENT_READS).try_concat().await?;
        for (key, values) in stored {
            self.values.extend(values.map(|values| (key.clone(), Some(values))));
            self.rows.insert(key, true);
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
        self.rows.insert(self.key(0).into(), true);
        self.values.insert(self.key(0).into(), Some(values.clone()));
        Some(Put::new(self.replay.put.table, batch_of(values.clone(), 1)))
    }

    /// What the batch's last row is about to remove, if it awaits a new key.
    pub fn deleted_by(&self, row: usize) -> Deleted {
        match (self.rows.get(self.key(row)), self.values.get(self.key(row))) {
            (Some(false), _) => Deleted::Nothing,
            (Some(_), Some(Some(values))) => Deleted::Row(values.clone()),
            _ => Deleted::Unknown,
        }
    }

    /// The stored rows that have the keys of these rows of the batch.
    async fn read(&self, snapshot: &dyn Snapshot, rows: UInt32Array) -> Result<Vec<(RowKey, Option<Values>)>> {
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
                found.push((key.data().into(), values));
            }
        }
        Ok(found)
    }

    /// Takes note of a whole row or a deletion in the batch.
    pub fn write(&mut self, row: usize) {
        let columns = self.replay.put.rows.columns();
        if let Some(current) = self.rows.get_mut(self.key(row)) {
            *current = self.replay.put.deletes.get(row) != Some(&true);
        }
        if let Some(current) = self.values.get_mut(self.key(row)) {
            *current = Some(values(columns, row));
        }
    }

    /// The reason to doubt the table, if what is stored under a row's key is not what that row expects.
    pub fn surprise(&self, row: usize) -> Option<Reason> {
        let (expectation, key) = (self.expectations.get(&row)?, self.keys.row(row).data());
        let is_met = match (expectation, self.rows[key]) {
            (Expectation::NoRow, has_row) => !has_row,
            (Expectation::Row { may_be_absent, .. }, false) => *may_be_absent,
            (Expectation::Row { values, .. }, true) => {
                let stored = self.values[key].as_ref()?;
                let known = Vec::from_iter(values.iter().filter(|(column, _)| stored[*column].is_valid(0)).cloned());
                self.made_up.contains(&row) || has_values(&self.types, &known)(stored, 0)
            }
        };
        (!is_met).then(|| expectation.reason())
    }

    /// Why a dependent row is rejected if the one that it replaces can't be had.
    pub fn unknown(&self, dependent: &Dependent) -> Reason {
        omission(&self.table.columns[dependent.omitted[0]].name)
    }

    /// Takes note of a dependent row and the deletion before it, unless a value that it omits can't be had.
    pub fn replace(&mut self, row: usize, dependent: &Dependent) -> Result<(), Reason> {
        if !self.rows[self.key(row - 1)] {
            return Err(self.unknown(dependent));
        }
        let old_values = self.values.get(self.key(row - 1)).cloned().flatten();
        self.write(row - 1);
        self.rows.insert(self.key(row).into(), true);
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
