//! How an operator sees an arrangement that was not made for it, such as a table's own rows.
//!
//! A private arrangement holds rows that have been filtered and cut down to the columns needed. A filter and projection
//! does the same to rows as they are read. It meets only the rows that are looked up, so none of its filters may be
//! able to fail: the errors of all other rows would be missed.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, NullArray};
use arrow::buffer::BooleanBuffer;
use seamline_core::expr::Expr;
use seamline_core::plan::SortKey;
use seamline_core::{Changes, Result};
use seamline_store::{Found, Layout, Located, Page, Sorted};
use serde::{Deserialize, Serialize};

use crate::output::Output;
use crate::scalar::Scalar;

/// Some rows and columns of an arrangement.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FilterProject {
    /// Over all the arrangement's columns.
    pub filters: Vec<Scalar>,
    pub columns: Vec<usize>,
}

impl FilterProject {
    /// All there is.
    pub fn clear(width: usize) -> Self {
        Self { filters: Vec::new(), columns: (0..width).collect() }
    }

    /// The same rows and columns, of an arrangement that has them in other places.
    pub fn moved(&self, place: impl Fn(usize) -> usize) -> Self {
        let filters = self.filters.iter().map(|filter| Scalar::from(&filter.expr().moved(&place)));
        Self { filters: filters.collect(), columns: self.columns.iter().map(|&column| place(column)).collect() }
    }

    /// The columns that it shows or tests.
    pub fn reads(&self) -> impl Iterator<Item = usize> {
        self.filters.iter().map(Scalar::expr).flat_map(Expr::columns).chain(&self.columns).copied()
    }

    /// The columns to unpack, unless that is all of them. A key may hold a column twice, of which it shows only one.
    pub(super) fn wanted(&self, layout: &Layout) -> Option<Vec<usize>> {
        let wanted = Vec::from_iter(self.reads().chain(layout.key_columns()));
        (0..layout.types().len()).any(|column| !wanted.contains(&column)).then_some(wanted)
    }

    /// The rows that pass, still with all their columns.
    pub(super) fn select(&self, rows: Sorted, output: &mut Output) -> Sorted {
        self.passes(rows.changes(), output).map_or(rows.clone(), |passes| rows.filter(&passes))
    }

    /// Changes that pass, without those that cancel once it has hidden their other columns. An update of a column that
    /// the view doesn't use must not cost it a lookup, as a hot key may have millions of matches.
    pub(super) fn net(&self, layout: &Layout, changes: Sorted) -> Sorted {
        let kept = [&self.columns[..], &layout.key_columns()].concat();
        let hidden = Vec::from_iter((0..layout.types().len()).filter(|column| !kept.contains(column)));
        if hidden.is_empty() || changes.changes().weights.iter().all(|&weight| weight > 0) {
            return changes;
        }
        let mut shown = changes.changes().clone();
        hidden.into_iter().for_each(|column| shown.columns[column] = Arc::new(NullArray::new(changes.len())));
        Sorted::in_partitions(layout, changes.partitions(), &shown)
    }

    /// What it shows of rows that have been looked up.
    pub(super) fn show(&self, mut rows: Found, output: &mut Output) -> Found {
        if let Some(passes) = self.passes(&rows.changes, output) {
            rows = rows.filter(&passes);
        }
        self.narrow(rows)
    }

    /// What it shows of rows that are known to pass.
    pub(super) fn narrow(&self, rows: Found) -> Found {
        Found { changes: rows.changes.project(&self.columns), keys: rows.keys }
    }

    /// The first `count` rows of each key that pass, still with all their columns.
    pub(super) async fn first(&self, rows: &Located, count: usize, output: &mut Output<'_>) -> Result<Found> {
        if self.filters.is_empty() {
            return output.meter.noting_shortage(rows.first(count).await);
        }
        let (layout, mut rows) = (rows.layout(), rows.clone());
        if let Some(&SortKey { column, .. }) = layout.rest().first() {
            let is_comparable = |value: &ArrayRef| *value.data_type() == layout.types()[column];
            for filter in &self.filters {
                rows.keep_between(filter.bounds(&*output.host.compiler, column).map(|it| it.filter(is_comparable)))
                    .await?;
            }
        }
        let found = rows.first_that(count, |rows| self.passes(rows, output).expect("a filter")).await;
        output.meter.noting_shortage(found)
    }

    /// The sum of the weights of each key's rows that pass. If it has filters, all rows are read.
    pub(super) async fn weights(&self, rows: &Located, output: &mut Output<'_>) -> Result<Vec<i64>> {
        if self.filters.is_empty() {
            return Ok(rows.weights());
        }
        let tested = Vec::from_iter(self.filters.iter().map(Scalar::expr).flat_map(Expr::columns).copied());
        rows.weights_where(&tested, |rows| self.passes(rows, output).expect("a filter")).await
    }

    /// The rows of a page that pass, added up as if they had only the columns that it reads.
    pub(super) fn read(&self, layout: &Layout, page: &Page, output: &mut Output) -> Sorted {
        match self.wanted(layout) {
            wanted if self.filters.is_empty() => page.sorted(wanted.as_deref()),
            wanted => page.sorted_where(wanted.as_deref(), |rows| self.passes(rows, output)),
        }
    }

    /// Which rows pass.
    pub fn passing(&self, rows: &Changes, output: &mut Output) -> BooleanBuffer {
        self.passes(rows, output).map_or_else(|| BooleanBuffer::new_set(rows.len()), |passes| passes.into_parts().0)
    }

    fn passes(&self, rows: &Changes, output: &mut Output) -> Option<BooleanArray> {
        let masks = self.filters.iter().map(|filter| output.test(filter, rows).into_parts().0);
        masks.reduce(|all: BooleanBuffer, mask| &all & &mask).map(BooleanArray::from)
    }
}
