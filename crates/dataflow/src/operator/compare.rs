//! How each row compares with a *bound* that moves, such as the time or the average of its group.
//!
//! Each key has a bound, and its rows in the order of their values. Rows without a key are [spread](crate::output::spread) over a
//! fixed number of salts, and each salt has a copy of the one bound.
//! When the bound moves, only the rows that it passes are read: a tick of the clock costs what expires.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array};
use seamline_core::{Changes, Result};
use seamline_store::{Cut, Found, Key, Layout, Rows, Sorted, Trace};
use serde::{Deserialize, Serialize};

use super::Update;
use crate::output::Output;

/// The search for a range takes about as long as reading this many rows.
const ROWS_PER_SEARCH: usize = 128;

/// The rows of its first input, with -1, 0, 1 or NULL in place of their salts. In both inputs the salt is the last column and
/// leads the key, and the value follows the key in the order.
#[derive(Serialize, Deserialize)]
pub(crate) struct Compare;

impl Compare {
    /// What some rows give.
    pub(super) async fn of_rows(
        layout: &Layout,
        rows: &Sorted,
        bounds: &Trace,
        output: &Output<'_>,
    ) -> Result<Changes> {
        let (keys, found) = Found::of(layout, rows);
        let bound = bounds.lookup(&output.host.store, &keys).await?;
        let places = Vec::from_iter(bound.by_key(keys.len()).map(|mut rows| rows.next()));
        let (partitions, mut signed) = (bound.partitions(&keys), found.changes);
        let (ours, theirs) = (
            Rows::new(rows.partitions(), &rows.changes().columns, &layout.order()[..=layout.key().len()]),
            Rows::new(&partitions, &bound.changes.columns, bounds.layout().order()),
        );
        let values = &rows.changes().columns[layout.rest()[0].column];
        let signs = found.keys.iter().enumerate().map(|(row, &key)| {
            let place = places[key as usize].filter(|&place| bound.changes.columns[0].is_valid(place))?;
            values.is_valid(row).then(|| ours.compare(row, &theirs, place) as i64)
        });
        signed.columns[layout.key()[0].column] = Arc::new(Int64Array::from_iter(signs)) as ArrayRef;
        Ok(signed)
    }

    pub(super) async fn update(update: &Update, output: &mut Output<'_>) -> Result<()> {
        let (Update { before, region, .. }, changes) = (update, update.added_up()?);
        let (layout, after) = (before[0].layout(), before[1].with(&changes[1]));
        output.emit(&Self::of_rows(layout, &region.select(layout, &changes[0]), &after, output).await?).await;
        let page_rows = output.host.tuning.batch_rows.min(before[0].rows_in(output.host.tuning.batch_bytes));
        let mut ranges = VecDeque::from(passed(before[1].layout(), &changes[1]));
        while !ranges.is_empty() {
            // Most bounds pass few rows or none, so those of many share their lookups.
            let (mut parts, mut room) = (Vec::new(), page_rows);
            while room > 0
                && let Some(range) = ranges.front_mut()
            {
                let page = before[0].page(&output.host.store, range, room, Cut::Anywhere).await?;
                parts.extend((page.rows() > 0).then(|| page.sorted(None)));
                (room, range.start) = (room.saturating_sub(page.rows() + ROWS_PER_SEARCH), page.end);
                ranges.pop_front_if(|range| range.is_empty());
            }
            let rows = region.select(layout, &Sorted::merge(layout, &parts));
            output.emit(&Self::of_rows(layout, &rows, &before[1], output).await?.negated()).await;
            output.emit(&Self::of_rows(layout, &rows, &after, output).await?).await;
            tokio::task::yield_now().await;
        }
        Ok(())
    }
}

/// For each key, the rows from its old bound to its new one; or all of them, if either is NULL or missing.
fn passed(layout: &Layout, moves: &Sorted) -> Vec<Range<Key>> {
    let (by_key, by_value, values) = (moves.rows_by_key(layout), moves.rows(layout), &moves.changes().columns[0]);
    let (keys, found) = Found::of(layout, moves);
    let passed = |Range { start, end }: Range<usize>| {
        let is_move = end == start + 2 && moves.changes().slice(start..end).net_rows() == 0;
        let places = if is_move && values.is_valid(end - 1) { &by_value } else { &by_key };
        places.key(start)..places.key(end - 1).successor()
    };
    found.by_key(keys.len()).map(passed).collect()
}
