//! `GROUP BY`. The arrangements have done the work: they add up counts and sums, and keep each group's values in
//! order. What is left is to read a group's totals and its row at some rank, at a cost that hardly grows with the group.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::nullif;
use arrow::datatypes::{DataType, Int64Type};
use seamline_core::ones::ones;
use seamline_core::plan::Pick;
use seamline_core::take::take;
use seamline_core::{Changes, Result};
use seamline_store::{Layout, Located, Page, Sorted};
use serde::{Deserialize, Serialize};

use super::filter_project::FilterProject;
use crate::output::Output;

/// One row for each key of its first input: that key, then the readings.
#[derive(Clone, Serialize, Deserialize)]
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

    /// The `key` and the `readings` of each group, from `totals` that have been added up to one row for each.
    pub fn groups_of_totals(readings: &[Self], key: &[usize], totals: &Changes) -> Changes {
        let mut columns = totals.project(key).columns;
        columns.extend(readings.iter().map(|reading| reading.of_totals(&totals.weights, &totals.columns)));
        let exists = BooleanBuffer::collect_bool(totals.len(), |group| totals.weights[group] > 0);
        existing(Changes { columns, weights: ones(totals.len()) }, exists)
    }
}

/// Those of some `groups` that `exist`, which is mostly all.
fn existing(groups: Changes, exist: BooleanBuffer) -> Changes {
    if exist.count_set_bits() == groups.len() { groups } else { groups.filter(&exist.into()) }
}

/// In groups of fewer rows than this, finding each one's first costs more than adding them all up.
const SMALL_GROUP_ROWS: usize = 16;

impl Reduce {
    /// Its output for a page of its only input, if that has small groups and it reads only their totals, or their weights and first rows.
    pub(super) fn scan_small(&self, layout: &Layout, page: &Page, output: &mut Output<'_>) -> Option<Changes> {
        let [FilterProject { filters, .. }] = &self.filter_projects[..] else { return None };
        let is_total =
            |(_, reading): &(usize, Reading)| !matches!(reading, Reading::Value(_) | Reading::Percentile(..));
        if filters.is_empty() && layout.rest().is_empty() && self.readings.iter().all(is_total) {
            let readings = Vec::from_iter(self.readings.iter().map(|(_, reading)| *reading));
            let of_page = || Reading::groups_of_totals(&readings, &layout.key_columns(), page.sorted(None).changes());
            return page.has_small_groups(SMALL_GROUP_ROWS).then(of_page);
        }
        let depth_of = |(_, reading): &(usize, Reading)| match *reading {
            Reading::Weight => Some(0),
            Reading::Value(column) => layout.order().iter().position(|by| by.column == column).map(|place| place + 1),
            _ => None,
        };
        let depth = self.readings.iter().try_fold(0, |deepest, reading| Some(depth_of(reading)?.max(deepest)))?;
        if layout.first_sum() < layout.types().len() || !page.has_small_groups(SMALL_GROUP_ROWS) {
            return None;
        }
        let columns = layout.order()[..depth].iter().map(|by| by.column).collect();
        let rows = FilterProject { filters: filters.clone(), columns }.read(layout, page, output);
        let (firsts, rows) = (UInt32Array::from(rows.rows_by_key(layout).firsts()), rows.changes());

        let mut totals = vec![0_i64; rows.len() + 1];
        (0..rows.len()).for_each(|row| totals[row + 1] = totals[row].wrapping_add(rows.weights[row]));
        let ends = firsts.values().iter().skip(1).copied().chain([rows.len() as u32]);
        let weight = |(&first, end): (&u32, u32)| totals[end as usize].wrapping_sub(totals[first as usize]);
        let weights = Vec::from_iter(firsts.values().iter().zip(ends).map(weight));

        let first = |column: usize| take(&rows.columns[column], &firsts);
        let read = |&(_, reading): &(usize, Reading)| match reading {
            Reading::Value(column) => first(column),
            _ => reading.of_totals(&weights, &[]),
        };
        let columns = layout.key_columns().into_iter().map(first).chain(self.readings.iter().map(read)).collect();
        let groups = Changes { columns, weights: ones(firsts.len()) };
        let exists = BooleanBuffer::collect_bool(weights.len(), |group| weights[group] > 0);
        Some(existing(groups, exists))
    }

    pub(super) async fn of_groups(
        &self,
        keys: &Sorted,
        inputs: &[Located],
        output: &mut Output<'_>,
    ) -> Result<Changes> {
        let (rows, exists) = self.of_keys(keys, inputs, output).await?;
        Ok(existing(rows, exists))
    }

    /// A row for each key, and whether each key has a group.
    pub(super) async fn of_keys(
        &self,
        keys: &Sorted,
        inputs: &[Located],
        output: &mut Output<'_>,
    ) -> Result<(Changes, BooleanBuffer)> {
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
                    take(&first.changes.columns[column], &rows.collect::<UInt32Array>())
                }
            });
        }
        let exists: BooleanBuffer = match existence {
            Reading::Weight => weights[&0].iter().map(|&weight| weight > 0).collect(),
            _ => firsts[&0].by_key(keys.len()).map(|rows| !rows.is_empty()).collect(),
        };
        Ok((Changes { columns, weights: ones(keys.len()) }, exists))
    }
}
