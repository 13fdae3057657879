//! A *segment* of one group: all its rows between two places.
//!
//! A function that is computed over a segment alone is exact for the rows that are out of [reach](super::reach) of both its ends.

use std::ops::Range;

use seamline_core::Result;
use seamline_store::{Cut, Direction, Key, Layout, Sorted, Store, Trace};

pub struct Segment {
    pub range: Range<Key>,
    pub rows: Sorted,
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
