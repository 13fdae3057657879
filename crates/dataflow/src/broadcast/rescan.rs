//! Finding the rows of a large arrangement that have some join keys, without an index on those keys.
//!
//! A *rescan* unpacks just the key's columns, tests them against a bitmap or a hash table, and unpacks the other columns only for
//! the rows that match. It costs a nanosecond or two for each row, however few match. So the views that need one of the
//! same arrangement and key in the same epoch put their keys together, and share it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Weak};

use arrow::array::NullArray;
use arrow::buffer::BooleanBuffer;
use parking_lot::Mutex;
use seamline_core::expr::{Compiler, Expr};
use seamline_core::{Changes, Result};
use seamline_store::{Cut, Key, Store, Trace};
use tokio::sync::OnceCell;

use super::{Broadcasts, HashTable, SPARSE};
use crate::scalar::Scalar;

/// A search of `trace` for the rows whose `key` is among some values.
pub(crate) struct Rescan<'a> {
    pub store: &'a Store,
    pub compiler: &'a dyn Compiler,
    pub trace: &'a Trace,
    /// Functions of its columns, none of which can fail.
    pub key: &'a [Scalar],
    pub page_rows: usize,
}

/// A rescan of one range of a trace, for the keys and the columns of all who joined it before it started.
pub(super) struct SharedRescan {
    trace: Trace,
    range: Range<Key>,
    key: Vec<Expr>,
    asked: Mutex<(Vec<Changes>, BTreeSet<usize>)>,
    /// The matching rows, unless they were too many to keep.
    found: OnceCell<Option<Vec<Changes>>>,
}

/// One view's place in a [`SharedRescan`].
pub(crate) struct Shared(Broadcasts, Arc<SharedRescan>);

impl Rescan<'_> {
    /// The `columns` of the rows that have one of `keys`, in the first page of `range`. It moves `range` past the page.
    pub async fn next(&self, range: &mut Range<Key>, keys: &HashTable, columns: &[usize]) -> Result<Option<Changes>> {
        let mut page = self.trace.page(self.store, range, self.page_rows, Cut::Anywhere).await?;
        range.start = page.end.clone();
        tokio::task::yield_now().await;
        for (place, value) in self.key.iter().enumerate() {
            if let (Expr::Column(column), Some(filter)) = (value.expr(), keys.filter(place)) {
                page = page.passing(*column, &[filter], SPARSE).unwrap_or(page);
            }
        }
        if page.rows() == 0 {
            return Ok(None);
        }
        let read = Vec::from_iter(self.key.iter().flat_map(|value| value.expr().columns()).copied());
        let matches = self.test(&page.changes(Some(&read)), keys)?;
        Ok(match matches.count_set_bits() {
            0 => None,
            count if count * SPARSE < matches.len() => Some(page.filter(&matches).changes(Some(columns))),
            _ => Some(page.changes(Some(columns)).filter(&matches.into())),
        })
    }

    /// The `columns` of those `rows` that have one of `keys`. The other columns have the type `Null`.
    pub fn matching(&self, rows: &Changes, columns: &[usize], keys: &HashTable) -> Result<Changes> {
        let (matches, mut rows) = (self.test(rows, keys)?, rows.clone());
        for (_, values) in rows.columns.iter_mut().enumerate().filter(|(column, _)| !columns.contains(column)) {
            *values = Arc::new(NullArray::new(matches.len()));
        }
        Ok(rows.filter(&matches.into()))
    }

    /// Which of `rows` have one of `keys`.
    fn test(&self, rows: &Changes, keys: &HashTable) -> Result<BooleanBuffer> {
        let values = self.key.iter().map(|value| value.evaluate(self.compiler, rows)).collect::<Result<_>>()?;
        Ok(keys.contains(&Changes { columns: values, weights: rows.weights.clone() }))
    }

    /// Adds `keys` and `columns` to the shared rescan of this trace, range and key that has yet to start, or to a new one.
    /// Background steps share none, as they don't run in step.
    pub fn share(
        &self,
        broadcasts: &Broadcasts,
        range: &Range<Key>,
        keys: &Changes,
        columns: &[usize],
    ) -> Option<Shared> {
        if broadcasts.is_background {
            return None;
        }
        let (mut open, key) = (broadcasts.rescans.lock(), Vec::from_iter(self.key.iter().map(|it| it.expr().clone())));
        open.retain(|rescan| rescan.strong_count() > 0);
        let known = open
            .iter()
            .filter_map(Weak::upgrade)
            .find(|it| it.key == key && it.range == *range && it.trace.is_same(self.trace));
        let rescan = known.unwrap_or_else(|| {
            let (trace, asked, found) = (self.trace.clone(), Mutex::default(), OnceCell::new());
            let rescan = Arc::new(SharedRescan { trace, range: range.clone(), key, asked, found });
            open.push(Arc::downgrade(&rescan));
            rescan
        });
        let mut asked = rescan.asked.lock();
        asked.0.push(keys.clone());
        asked.1.extend(columns);
        Some(Shared(broadcasts.clone(), rescan.clone()))
    }
}

impl Shared {
    /// The rows with the keys that were asked for, among others; or `None` if they take more than `max_bytes`, or if
    /// nobody else asked, so that they needn't be kept. The first to call this runs the `rescan`, and if that task is dropped, the next takes over.
    pub async fn rows(&self, rescan: &Rescan<'_>, max_bytes: usize) -> Result<Option<&[Changes]>> {
        let Self(broadcasts, shared) = self;
        let run = async || -> Result<_> {
            broadcasts.rescans.lock().retain(|open| open.as_ptr() != Arc::as_ptr(shared));
            let (keys, columns) = shared.asked.lock().clone();
            if keys.len() == 1 {
                return Ok(None);
            }
            let keys = HashTable::new(Changes::concat(&keys), &Vec::from_iter(0..shared.key.len()));
            let (mut rest, columns, mut found, mut bytes) =
                (shared.range.clone(), Vec::from_iter(columns), Vec::new(), 0);
            while !rest.is_empty() && bytes <= max_bytes {
                let rows = rescan.next(&mut rest, &keys, &columns).await?;
                bytes += rows.as_ref().map_or(0, Changes::bytes);
                found.extend(rows);
            }
            Ok((bytes <= max_bytes).then_some(found))
        };
        Ok(shared.found.get_or_try_init(run).await?.as_deref())
    }
}
