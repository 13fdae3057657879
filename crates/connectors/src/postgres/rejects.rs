//! Keeps a table's list of the values upstream that it can't hold, such as `infinity`. While the list has any, the table
//! can't be read.
//!
//! > At every offset, the rejects table has a row for just those values.
//!
//! In a table with a key, the row is stored with NULL in their place, so that an update that mends it needn't repeat its
//! other values. A reject is listed under that key and the column, and is replaced, moved and deleted with the value. A
//! table without a key stores no such row, and the list only counts them for each column.

use std::collections::BTreeMap;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::Result;
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::Selection;
use seamline_core::source::rejects_of;
use seamline_core::write::{Replay, Write};
use seamline_sql::Target;

use crate::rows::{Faults, Rows, shortened};

/// The columns of the rejects table.
const KEY: usize = 0;
const COLUMN_NAME: usize = 1;
const REASON: usize = 2;
const ROW_COUNT: usize = 3;

/// The writer of one table's rejects.
#[derive(Clone)]
pub struct Rejects {
    target: Target,
    /// The columns that may have rejects, by name. Only for these must a write delete the reject that it may replace.
    /// Without a key, each has the exact number of its rejects.
    counts: BTreeMap<String, i64>,
}

impl Rejects {
    /// For a table that has none.
    pub fn new(table: &Target) -> Self {
        Self { target: Target::new(rejects_of(table.table), table.relation.rejects().into()), counts: BTreeMap::new() }
    }

    /// For a table as it is at `snapshot`.
    pub async fn read(table: &Target, snapshot: &dyn Snapshot) -> Result<Self> {
        let mut rejects = Self::new(table);
        let (relation, columns) = (rejects.target.table, vec![COLUMN_NAME, ROW_COUNT]);
        let streams = snapshot.read(Read { relation, selection: Selection::default(), columns }).await?;
        let mut batches = stream::iter(streams).flatten();
        while let Some(batch) = batches.try_next().await? {
            let counts = batch.column(1).as_primitive::<Int64Type>().values();
            for (name, count) in batch.column(0).as_string::<i32>().iter().flatten().zip(counts) {
                *rejects.counts.entry(name.to_owned()).or_default() += count;
            }
        }
        Ok(rejects)
    }

    /// Whether the column with this name may have any.
    pub fn lists(&self, column: &str) -> bool {
        self.counts.contains_key(column)
    }

    /// The write that keeps the list right through these `rows` of the table, which may first be emptied.
    pub fn update(&mut self, truncates: bool, rows: &Rows, faults: &Faults) -> Result<Option<Write>> {
        if self.counts.is_empty() && faults.is_empty() && !truncates {
            return Ok(None);
        } else if truncates {
            self.counts.clear();
        }
        let mut list = Rows::new(self.target.clone());
        if rows.target().relation.is_bag() {
            self.count(rows, faults, &mut list);
        } else {
            self.list_by_key(rows, faults, &mut list);
        }
        let (columns, faults) = list.parse();
        Ok(Some(Write::Replay(Replay { truncates, ..list.replay(columns, &faults, |_| true)? })))
    }

    fn count(&mut self, rows: &Rows, faults: &Faults, list: &mut Rows) {
        let mut reasons = BTreeMap::new();
        for (&(row, column), reason) in faults {
            let name = &rows.column(column).name;
            *self.counts.entry(name.clone()).or_default() += if rows.is_deletion(row) { -1 } else { 1 };
            reasons.insert(name, reason);
        }
        for (name, reason) in reasons {
            push(list, "{}", name, Some((reason.as_str(), self.counts[name])).filter(|&(_, count)| count > 0));
        }
    }

    fn list_by_key(&mut self, rows: &Rows, faults: &Faults, list: &mut Rows) {
        let columns = Vec::from_iter((0..rows.types().len()).map(|index| rows.column(index)));
        let key = Vec::from_iter((0..columns.len()).filter(|&index| rows.is_key(index)));
        self.counts.extend(faults.keys().map(|&(_, column)| (columns[column].name.clone(), 1)));
        let suspects = Vec::from_iter(columns.iter().enumerate().filter(|(_, it)| self.counts.contains_key(&it.name)));
        let key_of = |row| {
            let values = BTreeMap::from_iter(key.iter().map(|&column| (&columns[column].name, rows.get(row, column))));
            serde_json::to_string(&values).expect("plain data")
        };
        for row in (0..rows.len()).filter(|_| !suspects.is_empty()) {
            let key = key_of(row);
            for &(index, column) in &suspects {
                let is_inherited = |row| row < rows.len() && rows.is_unchanged(row, index);
                if is_inherited(row + 1) {
                    // The next row takes over this one's value, and deletes its reject.
                    continue;
                } else if is_inherited(row) {
                    push(list, &key_of(row - 1), &column.name, None);
                }
                match faults.get(&(row, index)).filter(|_| !rows.is_deletion(row)) {
                    Some(reason) => push(list, &key, &column.name, Some((reason, 1))),
                    None if is_inherited(row) => {
                        push(list, &key, &column.name, Some(("", 1)));
                        list.set_unchanged(REASON);
                    }
                    None => push(list, &key, &column.name, None),
                }
            }
        }
    }
}

/// Adds a reject with its reason and its number of rows, or else its deletion.
fn push(list: &mut Rows, key: &str, column: &str, reject: Option<(&str, i64)>) {
    list.push(reject.is_none());
    list.set(KEY, key);
    list.set(COLUMN_NAME, column);
    if let Some((reason, count)) = reject {
        list.set(REASON, &shortened(reason));
        list.set(ROW_COUNT, &count.to_string());
    }
}
