//! `GROUP BY`. The arrangements have done the work: they add up counts and sums, and keep each group's values in
//! order. What is left is to read a group's totals and its row at some rank, at a cost that hardly grows with the group.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{nullif, take};
use arrow::datatypes::{DataType, Int64Type};
use seamline_core::plan::Pick;
use seamline_core::{Changes, Result};
use seamline_store::{Located, Sorted};
use serde::{Deserialize, Serialize};

use super::filter_project::FilterProject;
use crate::output::Output;

/// One row for each key of its first input: that key, then the readings.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reduce {
    /// One for each input. Sums are never read through filters, and only the filters are used.
    pub filter_projects: Vec<FilterProject>,
    /// Each with the input that it is read from.
    pub readings: Vec<(usize, Reading)>,
}

/// Something about a group's rows in an input.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Reading {
    /// The sum of their weights.
    Weight,
    /// The total of this sum.
    Count(usize),
    /// The total of `sum`, or NULL if that of `count` says that nothing went into it.
    Sum { sum: usize, count: usize },
    /// This column of the first, or NULL.
    Value(usize),
    /// This column of the row at a percentile. The rows whose order begins with NULL come last, and don't count.
    Percentile(usize, Pick),
}

impl Reading {
    pub fn data_type(self, input: &[DataType]) -> DataType {
        match self {
            Self::Weight | Self::Count(_) => DataType::Int64,
            Self::Sum { sum: column, .. } | Self::Value(column) | Self::Percentile(column, _) => input[column].clone(),
        }
    }

    /// Its value for each of some groups, from their `weights` or else from their `sums`, which are in their input's columns.
    pub fn of_totals(self, weights: &[i64], sums: &[ArrayRef]) -> ArrayRef {
        match self {
            Self::Weight => Arc::new(Int64Array::from(weights.to_vec())),
            Self::Count(column) => sums[column].clone(),
            Self::Sum { sum, count } => {
                let is_empty = BooleanArray::from_unary(sums[count].as_primitive::<Int64Type>(), |count| count == 0);
                nullif(&sums[sum], &is_empty).expect("a count for each sum")
            }
            Self::Value(_) | Self::Percentile(..) => unreachable!("it is no total"),
        }
    }
}

impl Reduce {
    pub(super) async fn of_groups(
        &self,
        keys: &Sorted,
        inputs: &[Located],
        output: &mut Output<'_>,
    ) -> Result<Changes> {
        // A group exists if it has weight. Behind a filter that takes all its rows to tell, so a first row is looked for
        // instead, unless they are counted anyway.
        let is_counted = self.readings.iter().any(|reading| matches!(reading, (0, Reading::Weight)));
        let existence =
            if is_counted || self.filter_projects[0].filters.is_empty() { Reading::Weight } else { Reading::Value(0) };
        let (mut weights, mut sums, mut firsts) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let mut value_counts = BTreeMap::new();
        for &(input, reading) in self.readings.iter().chain([&(0, existence)]) {
            match reading {
                Reading::Weight if !weights.contains_key(&input) => {
                    weights.insert(input, self.filter_projects[input].weights(&inputs[input], output).await?);
                }
                Reading::Count(_) | Reading::Sum { .. } if !sums.contains_key(&input) => {
                    sums.insert(input, inputs[input].sums().await?);
                }
                Reading::Value(_) if !firsts.contains_key(&input) => {
                    firsts.insert(input, self.filter_projects[input].first(&inputs[input], 1, output).await?);
                }
                Reading::Percentile(..) if !value_counts.contains_key(&input) => {
                    value_counts.insert(input, inputs[input].weights_of_values().await?);
                }
                _ => {}
            }
        }
        let mut columns = keys.changes().columns.clone();
        for &(input, reading) in &self.readings {
            columns.push(match reading {
                Reading::Weight => reading.of_totals(&weights[&input], &[]),
                Reading::Count(_) | Reading::Sum { .. } => reading.of_totals(&[], &sums[&input]),
                Reading::Percentile(column, pick) => {
                    let ranks = value_counts[&input].iter().map(|&count| pick.rank(count)).collect();
                    inputs[input].at_ranks(column, ranks).await?
                }
                Reading::Value(column) => {
                    let first = &firsts[&input];
                    let rows = first.by_key(keys.len()).map(|mut rows| rows.next().map(|row| row as u32));
                    take(&first.changes.columns[column], &rows.collect::<UInt32Array>(), None).expect("rows in range")
                }
            });
        }
        let exists: BooleanBuffer = match existence {
            Reading::Weight => weights[&0].iter().map(|&weight| weight > 0).collect(),
            _ => firsts[&0].by_key(keys.len()).map(|rows| !rows.is_empty()).collect(),
        };
        Ok(Changes { columns, weights: vec![1; keys.len()].into() }.filter(&exists.into()))
    }
}
