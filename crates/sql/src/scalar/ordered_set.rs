//! The ordered-set aggregates, each of which picks one value from a sorted group.

use serde::{Deserialize, Serialize};

/// Which value to pick. A fraction is held as the bits of an `f64` from 0 to 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Pick {
    /// The first of the most frequent.
    Mode,
    /// `percentile_disc`: the first by which this fraction of the values have come.
    Percentile(u64),
    /// The two that `percentile_cont` of this fraction lies between.
    Below(u64),
    Above(u64),
}

impl Pick {
    /// One of `rows`, which are in order. Rows that `are_equal` are adjacent.
    pub(super) fn among(self, rows: &[usize], are_equal: impl Fn(usize, usize) -> bool) -> Option<usize> {
        let (count, last) = (rows.len() as f64, rows.len().checked_sub(1)? as f64);
        let index = match self {
            // Of several maxima, the last that it meets is returned.
            Self::Mode => return Some(rows.chunk_by(|&a, &b| are_equal(a, b)).rev().max_by_key(|run| run.len())?[0]),
            Self::Percentile(fraction) => (f64::from_bits(fraction) * count).ceil().max(1.0) - 1.0,
            Self::Below(fraction) => (f64::from_bits(fraction) * last).floor(),
            Self::Above(fraction) => (f64::from_bits(fraction) * last).ceil(),
        };
        Some(rows[index as usize])
    }
}
