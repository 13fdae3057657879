//! `GROUP BY`. The arrangements have done the work: they add up counts and sums, and keep each group's values in
//! order. What is left is to read the first row that each has for a group, at a cost that doesn't grow with the group.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::Int64Type;
use seamline_core::{Changes, Result};
use seamline_store::{Found, Sorted, Store, Trace};
use serde::{Deserialize, Serialize};

/// One row for each key of its first input: that key, then the readings.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reduce {
    /// Each with the input that it is read from.
    pub readings: Vec<(usize, Reading)>,
}

/// Something about a group's first row in an input.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Reading {
    /// Its weight, or 0 if there is none.
    Weight,
    /// This column, or 0.
    Count(usize),
    /// The column `sum`, or NULL if the column `count` says that nothing went into it.
    Sum { sum: usize, count: usize },
    /// This column, or NULL.
    Value(usize),
}

impl Reduce {
    pub(super) async fn of_groups(&self, store: &Store, inputs: &[Trace], keys: &Sorted) -> Result<Changes> {
        let mut found = Vec::new();
        for input in inputs {
            found.push(input.lookup_first(store, keys, 1).await?);
        }
        let groups = &found[0];
        let mut columns = groups.changes.project(&inputs[0].layout().key_columns()).columns;
        for &(input, reading) in &self.readings {
            columns.push(reading.read(&found[input].changes, rows_for(&groups.keys, &found[input]))?);
        }
        Ok(Changes { columns, weights: vec![1; groups.keys.len()].into() })
    }
}

/// For each of `keys`, the row that was found, if any.
fn rows_for(keys: &[u32], found: &Found) -> impl Iterator<Item = Option<usize>> {
    let mut rows = found.keys.iter().enumerate().peekable();
    keys.iter().map(move |key| rows.next_if(|(_, found)| *found == key).map(|(row, _)| row))
}

impl Reading {
    fn read(self, found: &Changes, rows: impl Iterator<Item = Option<usize>>) -> Result<ArrayRef> {
        let counts = |column: usize| found.columns[column].as_primitive::<Int64Type>().values();
        let index = |row: Option<usize>| row.map(|row| row as u32);
        let (column, rows): (_, UInt32Array) = match self {
            Self::Weight => return Ok(or_zero(&found.weights, rows)),
            Self::Count(column) => return Ok(or_zero(counts(column), rows)),
            Self::Sum { sum, count } => {
                let counts = counts(count);
                (sum, rows.map(|row| index(row.filter(|&row| counts[row] != 0))).collect())
            }
            Self::Value(column) => (column, rows.map(index).collect()),
        };
        Ok(take(&found.columns[column], &rows, None)?)
    }
}

fn or_zero(counts: &[i64], rows: impl Iterator<Item = Option<usize>>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(rows.map(|row| row.map_or(0, |row| counts[row]))))
}
