//! `GROUP BY`. The arrangements have done the work: they add up counts and sums, and keep each group's values in
//! order. What is left is to read a group's weight and first row, at a cost that doesn't grow with the group.

use std::cell::LazyCell;
use std::sync::Arc;

use arrow::array::{AsArray, Int64Array, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take;
use arrow::datatypes::{DataType, Int64Type};
use seamline_core::Changes;
use seamline_store::{Located, Sorted};
use serde::{Deserialize, Serialize};

/// One row for each key of its first input: that key, then the readings.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reduce {
    /// Each with the input that it is read from.
    pub readings: Vec<(usize, Reading)>,
}

/// Something about a group's rows in an input.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Reading {
    /// The sum of their weights.
    Weight,
    /// This column of the first, or 0 if there is none.
    Count(usize),
    /// The column `sum` of the first, or NULL if its column `count` says that nothing went into it.
    Sum { sum: usize, count: usize },
    /// This column of the first, or NULL.
    Value(usize),
}

impl Reading {
    pub fn data_type(self, input: &[DataType]) -> DataType {
        match self {
            Self::Weight | Self::Count(_) => DataType::Int64,
            Self::Sum { sum: column, .. } | Self::Value(column) => input[column].clone(),
        }
    }
}

impl Reduce {
    pub(super) fn of_groups(&self, keys: &Sorted, inputs: &[Located]) -> Changes {
        let weights: Vec<_> = inputs.iter().map(Located::weights).collect();
        let firsts: Vec<_> = inputs.iter().map(|input| LazyCell::new(|| input.first(1))).collect();
        let mut columns = keys.changes().columns.clone();
        for &(input, reading) in &self.readings {
            let counts = |column: usize| firsts[input].changes.columns[column].as_primitive::<Int64Type>().values();
            let rows = || firsts[input].by_key(keys.len()).map(|mut rows| rows.next());
            let pick = |column: usize, rows: &mut dyn Iterator<Item = Option<usize>>| {
                let rows: UInt32Array = rows.map(|row| row.map(|row| row as u32)).collect();
                take(&firsts[input].changes.columns[column], &rows, None).expect("rows in range")
            };
            columns.push(match reading {
                Reading::Weight => Arc::new(Int64Array::from(weights[input].clone())),
                Reading::Count(column) => {
                    let counts = counts(column);
                    Arc::new(Int64Array::from_iter_values(rows().map(|row| row.map_or(0, |row| counts[row]))))
                }
                Reading::Sum { sum, count } => {
                    let counts = counts(count);
                    pick(sum, &mut rows().map(|row| row.filter(|&row| counts[row] != 0)))
                }
                Reading::Value(column) => pick(column, &mut rows()),
            });
        }
        let exists = BooleanBuffer::collect_bool(keys.len(), |key| weights[0][key] > 0);
        Changes { columns, weights: vec![1; keys.len()].into() }.filter(&exists.into())
    }
}
