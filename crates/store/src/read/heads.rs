//! The first rows of each key that pass a test, for readers that share an arrangement and each want only some of it.
//!
//! The cost is that of the rows that fail on the way. Where the test is on the column that leads a key's order, those
//! could be most of a key; so bounds on that column are searched for in place.

use std::ops::Range;

use arrow::array::{ArrayRef, BooleanArray, UInt32Array};
use seamline_core::Changes;
use seamline_core::plan::SortKey;

use crate::block::Pick;
use crate::order::{Columns, gallop};
use crate::{Found, Located};

/// About the most rows that are tested at a time.
const ROUND_ROWS: usize = 1 << 16;

impl Located {
    /// Leaves out the rows that are below a floor or above a ceiling, each of one value, in the column that leads
    /// each key's order.
    pub fn keep_between(&mut self, [floor, ceiling]: [Option<ArrayRef>; 2]) {
        let by = self.layout.rest()[0];
        let (first, last) = if by.descending { (ceiling, floor) } else { (floor, ceiling) };
        let [first, last] = [&first, &last].map(|bound| {
            bound.as_ref().map(|value| Columns::new(std::slice::from_ref(value), &[SortKey { column: 0, ..by }]))
        });
        self.narrow(&[by], |_, ours, mut rows| {
            if let Some(first) = &first {
                rows.start = gallop(rows.clone(), |row| ours.compare(row, first, 0).is_lt());
            }
            if let Some(last) = &last {
                rows.end = gallop(rows.clone(), |row| ours.compare(row, last, 0).is_le());
            }
            rows
        });
    }

    /// The first rows of each key that pass: `count` at least, unless it has no more.
    pub fn first_that(mut self, count: usize, mut passes: impl FnMut(&Changes) -> BooleanArray) -> Found {
        let (layout, mut lacking) = (self.layout.clone(), vec![count; self.key_count]);
        let (mut keys, mut parts, mut depth) = (Vec::new(), Vec::new(), count.saturating_mul(2));
        loop {
            let found = self.first(depth);
            let passed = passes(&found.changes);
            for row in passed.values().set_indices() {
                let key = found.keys[row];
                lacking[key as usize] = lacking[key as usize].saturating_sub(1);
                keys.push(key);
            }
            parts.push(found.changes.filter(&passed));

            let open = found.by_key(self.key_count).zip(&lacking);
            let lasts =
                Vec::from_iter(open.map(|(rows, &lacks)| (lacks > 0 && rows.len() >= depth).then(|| rows.end - 1)));
            let open_count = lasts.iter().flatten().count();
            if open_count == 0 {
                break;
            }
            let theirs = Columns::new(&found.changes.columns, layout.rest());
            self.narrow(layout.rest(), |key, ours, rows| match lasts[key] {
                Some(last) => gallop(rows.clone(), |row| ours.compare(row, &theirs, last).is_le())..rows.end,
                None => 0..0,
            });
            depth = depth.saturating_mul(4).min(ROUND_ROWS / open_count).max(count);
        }
        let mut order = Vec::from_iter(0..keys.len() as u32);
        order.sort_by_key(|&row| keys[row as usize]);
        keys.sort();
        Found { changes: Changes::concat(&parts).take(&UInt32Array::from(order)), keys }
    }

    /// Replaces each key's rows in each block, seen through `order`, with those that are `kept`.
    fn narrow(&mut self, order: &[SortKey], kept: impl Fn(usize, &Columns, Range<usize>) -> Range<usize>) {
        self.picks.retain_mut(|Pick { block, ranges }| {
            let ours = block.columns(order);
            ranges.retain_mut(|(key, rows)| {
                let kept = kept(*key as usize, &ours, rows.start as usize..rows.end as usize);
                *rows = kept.start as u32..kept.end as u32;
                !kept.is_empty()
            });
            !ranges.is_empty()
        });
    }
}
