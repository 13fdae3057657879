//! What searches have learned about a mapped block's keys, so that the next ones need fewer of its pages.
//!
//! A *fence* is the [rank](Column::rank) of the key in every 512th row. It is noted when its page is read anyway, so
//! fences cost no reads, and a block that is never searched on the disk has none. With all of them, a key costs the one
//! or two pages that it would lie in.

use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use super::Block;
use crate::order::Column;

pub(crate) const FENCE_EVERY: usize = 512;
/// A fence that has this rank is of no use either.
const UNKNOWN: i64 = i64::MIN;

pub(crate) struct Fences(Box<[AtomicI64]>);

impl Fences {
    /// Those among some rows that are known: each one's row and rank.
    pub fn known(&self, rows: Range<usize>) -> impl Iterator<Item = (usize, i64)> {
        among(rows).map(|fence| (fence * FENCE_EVERY, self.0[fence].load(Relaxed))).filter(|&(_, rank)| rank != UNKNOWN)
    }

    /// Notes those among some rows, from the first column of the block's key.
    pub fn learn(&self, first: &Column, rows: Range<usize>) {
        for fence in among(rows).filter(|&fence| self.0[fence].load(Relaxed) == UNKNOWN) {
            self.0[fence].store(first.rank(fence * FENCE_EVERY), Relaxed);
        }
    }
}

fn among(rows: Range<usize>) -> Range<usize> {
    rows.start.div_ceil(FENCE_EVERY)..rows.end.div_ceil(FENCE_EVERY)
}

impl Block {
    pub(crate) fn fences(&self) -> &Fences {
        self.0.fences.get_or_init(|| Fences(among(0..self.rows()).map(|_| UNKNOWN.into()).collect()))
    }
}
