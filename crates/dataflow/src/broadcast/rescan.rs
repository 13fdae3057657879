//! Finding the rows of a large arrangement that have some join keys, where no [index](super::indexes) has them.
//!
//! A *rescan* unpacks just the key's columns, tests them against a bitmap or a hash table, and unpacks the other columns only
//! for the rows that match. It costs a nanosecond or two for each row, however few match. So the views that need one of the
//! same arrangement in the same epoch [share](super::shared) it.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{BooleanBufferBuilder, NullArray};
use arrow::buffer::BooleanBuffer;
use seamline_core::expr::{Compiler, Expr};
use seamline_core::{Changes, Result};
use seamline_store::{Cut, Key, Page, Store, Trace};

use super::{HashTable, SPARSE};
use crate::scalar::Scalar;

/// A computed key may be far wider than its row, so it is evaluated for this many rows at a time.
const WIDENING_ROWS: usize = 256;

/// A search of `trace` for the rows whose `key` is among some values.
#[derive(Clone, Copy)]
pub(crate) struct Rescan<'a> {
    pub store: &'a Store,
    pub compiler: &'a dyn Compiler,
    pub trace: &'a Trace,
    /// Functions of its columns, none of which can fail but for the size of its values.
    pub key: &'a [Scalar],
    pub page_rows: usize,
}

impl Rescan<'_> {
    /// The `columns` of the rows that have one of `keys`, in the first page of `range`. It moves `range` past the page.
    pub async fn next(&self, range: &mut Range<Key>, keys: &HashTable, columns: &[usize]) -> Result<Option<Changes>> {
        let page = self.trace.page(self.store, range, self.page_rows, Cut::Anywhere).await?;
        range.start = page.end.clone();
        tokio::task::yield_now().await;
        Ok(self.search(&page, keys, columns))
    }

    /// The `columns` of the rows of `page` that have one of `keys`, if any do.
    pub(super) fn search(&self, page: &Page, keys: &HashTable, columns: &[usize]) -> Option<Changes> {
        let mut narrowed = None::<Page>;
        for (place, value) in self.key.iter().enumerate() {
            if let (Expr::Column(column), Some(filter)) = (value.expr(), keys.filter(place)) {
                narrowed = narrowed.as_ref().unwrap_or(page).passing(*column, &[filter], SPARSE).or(narrowed);
            }
        }
        let page = narrowed.as_ref().unwrap_or(page);
        if page.rows() == 0 {
            return None;
        }
        let read = Vec::from_iter(self.key.iter().flat_map(|value| value.expr().columns()).copied());
        let matches = self.test(&page.changes(Some(&read)), keys);
        match matches.count_set_bits() {
            0 => None,
            count if count * SPARSE < matches.len() => Some(page.filter(&matches).changes(Some(columns))),
            count if count == matches.len() => Some(page.changes(Some(columns))),
            _ => Some(page.changes(Some(columns)).filter(&matches.into())),
        }
    }

    /// The `columns` of those `rows` that have one of `keys`. The other columns have the type `Null`.
    pub fn matching(&self, rows: &Changes, columns: &[usize], keys: &HashTable) -> Changes {
        let (matches, mut rows) = (self.test(rows, keys), rows.clone());
        for (_, values) in rows.columns.iter_mut().enumerate().filter(|(column, _)| !columns.contains(column)) {
            *values = Arc::new(NullArray::new(matches.len()));
        }
        rows.filter(&matches.into())
    }

    /// Which of `rows` may have one of `keys`. Those whose key can't be evaluated here are left to the probe, which tests all again.
    fn test(&self, rows: &Changes, keys: &HashTable) -> BooleanBuffer {
        let mut matches = BooleanBufferBuilder::new(rows.len());
        for (len, own) in evaluate_in_parts(self.key, self.compiler, rows) {
            matches.append_buffer(&own.map_or_else(|_| BooleanBuffer::new_set(len), |own| keys.contains(&own)));
        }
        matches.finish()
    }
}

/// The `key` of some `rows`, a part at a time, each with its number of rows.
pub(super) fn evaluate_in_parts(
    key: &[Scalar],
    compiler: &dyn Compiler,
    rows: &Changes,
) -> impl Iterator<Item = (usize, Result<Changes>)> {
    let step = if key.iter().any(Scalar::may_widen) { WIDENING_ROWS } else { rows.len().max(1) };
    (0..rows.len()).step_by(step).map(move |start| {
        let part = rows.slice(start..rows.len().min(start + step));
        let columns = key.iter().map(|value| value.evaluate(compiler, &part)).collect::<Result<_>>();
        (part.len(), columns.map(|columns| Changes { columns, weights: part.weights }))
    })
}
