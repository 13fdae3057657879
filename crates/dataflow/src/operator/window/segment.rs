//! A *segment* of one group: all its rows between two places.
//!
//! A function that is computed over a segment alone is exact for the rows that are out of [`Reach`] of both its ends.
//! A reach is taken to be as long forwards as backwards, so a row reaches just the rows that reach it.

use std::ops::Range;

use seamline_core::Result;
use seamline_core::plan::{Reach, SortKey};
use seamline_store::{Cut, Key, Layout, Rows, Sorted, Store, Trace};

pub struct Segment {
    pub range: Range<Key>,
    pub rows: Sorted,
}

/// Which way to go from a place.
#[derive(Clone, Copy, PartialEq)]
pub enum Direction {
    Forward,
    Backward,
}

impl Segment {
    pub fn empty(layout: &Layout, place: &Key) -> Self {
        Self { range: place.clone()..place.clone(), rows: Sorted::merge(layout, &[]) }
    }

    /// Reads about `count` more rows at one end, within the `group`.
    pub async fn grow(
        &mut self,
        store: &Store,
        trace: &Trace,
        group: &Range<Key>,
        direction: Direction,
        count: usize,
    ) -> Result<()> {
        let parts = if direction == Direction::Forward {
            let page = trace.page(store, &(self.range.end.clone()..group.end.clone()), count, Cut::Anywhere).await?;
            self.range.end = page.end.clone();
            [self.rows.clone(), page.sorted(None)]
        } else {
            let start = trace.start_before(store, &(group.start.clone()..self.range.start.clone()), count).await?;
            let added = start.clone()..std::mem::replace(&mut self.range.start, start);
            [trace.page(store, &added, usize::MAX, Cut::Anywhere).await?.sorted(None), self.rows.clone()]
        };
        self.rows = Sorted::concat(&parts);
        Ok(())
    }
}

/// The nearest place in one direction from `edge`, beyond which none of these `rows` reaches any row on the other side
/// of `edge`, whatever rows there are. `None` if `rows` end too soon to tell.
pub fn out_of_reach(
    reach: &Reach,
    order: &[SortKey],
    layout: &Layout,
    rows: &Sorted,
    edge: &Key,
    direction: Direction,
) -> Option<Key> {
    if reach.rows == 0 && reach.peers.is_none() {
        return Some(edge.clone());
    }
    let (places, is_forward) = (rows.rows(layout), direction == Direction::Forward);
    let split = places.within(&(edge.clone()..edge.clone())).start;
    let mut walk = (0..if is_forward { rows.len() - split } else { split })
        .map(|steps| if is_forward { split + steps } else { split - 1 - steps })
        .peekable();
    let first = *walk.peek()?;

    let by = |order: &[SortKey]| Rows::new(rows.partitions(), &rows.changes().columns, order);
    let (peers, frames) =
        (by(order), reach.values.iter().map(|it| it.map(|column| by(&[SortKey { column, ..order[0] }]))));
    let frames = Vec::from_iter(frames);
    let (mut last, mut rows_between, mut peers_between) = (first, 0, 0);
    let found = walk.find(|&row| {
        peers_between += u64::from(peers.compare(last, &peers, row).is_ne());
        let (earlier, later) = (first.min(row), first.max(row));
        let is_apart = |[value, start, end]: &[Rows; 3]| {
            // Both ends of a frame may lie on one side of its row.
            let is_between =
                |it: &Rows| value.compare(earlier, it, later).is_lt() && it.compare(earlier, value, later).is_lt();
            is_between(start) && is_between(end)
        };
        let is_out = rows_between >= reach.rows
            && reach.peers.is_none_or(|peers| peers_between > peers)
            && frames.iter().all(is_apart);
        (last, rows_between) = (row, rows_between.saturating_add_signed(rows.changes().weights[row]));
        is_out
    });
    found.map(|row| if is_forward { places.key(row) } else { places.key(row).successor() })
}
