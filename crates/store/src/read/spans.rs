//! Searching the rows of one key in all its blocks together, where they lie.

use std::cmp::Ordering;
use std::ops::Range;

use crate::order::{Columns, gallop};
use crate::{Block, Located};

/// Adjacent rows of one key in one block.
#[derive(Clone)]
pub(super) struct Span<'a> {
    /// The indices of the key and of the pick.
    pub key: u32,
    pub pick: usize,
    pub block: &'a Block,
    /// The block, seen through the order within a key.
    pub columns: &'a Columns<'a>,
    pub rows: Range<usize>,
}

impl Located {
    /// Each pick's block, seen through the order within a key.
    pub(super) fn orders(&self) -> Vec<Columns<'_>> {
        self.picks.iter().map(|pick| pick.block.columns(self.layout.rest())).collect()
    }

    /// The picked rows of the chosen keys, by key, given its [`Self::orders`]. No span is empty.
    pub(super) fn spans<'a>(&'a self, orders: &'a [Columns], is_chosen: impl Fn(usize) -> bool) -> Vec<Span<'a>> {
        let mut spans = Vec::new();
        for (index, (pick, columns)) in self.picks.iter().zip(orders).enumerate() {
            for (&(key, _), rows) in pick.ranges.iter().zip(pick.rows()) {
                if is_chosen(key as usize) && !rows.is_empty() {
                    spans.push(Span { key, pick: index, block: &pick.block, columns, rows });
                }
            }
        }
        spans.sort_by_key(|span| span.key);
        spans
    }
}

impl Span<'_> {
    /// Where a row of `theirs` belongs among its rows: the range has the one that equals it, or is empty.
    pub fn find(&self, theirs: &Columns, their_row: usize) -> Range<usize> {
        let (Range { start, end }, order) = (self.rows.clone(), |row| self.columns.compare(row, theirs, their_row));
        // Runs often lie wholly to one side.
        if start == end || order(end - 1).is_lt() {
            return end..end;
        }
        let first = gallop(start..end - 1, |row| order(row).is_lt());
        first..first + usize::from(order(first).is_eq())
    }

    /// Compares its first row with another span's.
    pub fn compare_starts(&self, other: &Self) -> Ordering {
        self.columns.compare(self.rows.start, other.columns, other.rows.start)
    }
}
