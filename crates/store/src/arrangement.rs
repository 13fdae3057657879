//! The name of an arrangement, and the figures by which one is sized without reading it.

use std::ops::Add;

use seamline_core::RelationId;
use serde::{Deserialize, Serialize};

use crate::{Block, Layout};

/// Names an arrangement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ArrangementId {
    /// The table or view that it belongs to.
    pub relation: RelationId,
    /// Which of that relation's arrangements it is.
    pub index: u32,
}

impl ArrangementId {
    /// The index of an arrangement that is stored and merged like any other, but that no manifest lists.
    pub const TRANSIENT: u32 = u32::MAX;
}

/// What some rows of one arrangement come to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// See [`Trace::stored_rows`](crate::Trace::stored_rows).
    pub rows: u64,
    /// See [`Trace::unpacked_bytes`](crate::Trace::unpacked_bytes).
    pub unpacked_bytes: u64,
    /// No key's decimal sums are further from 0 than this, if each key is one row. It saturates.
    pub max_sum: u64,
}

impl Tally {
    /// That of a block of an arrangement with this `layout`.
    pub fn of(block: &Block, layout: &Layout) -> Self {
        Self {
            rows: block.rows() as u64,
            unpacked_bytes: block.unpacked_bytes() as u64,
            max_sum: block.max_sum(layout),
        }
    }
}

impl Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            rows: self.rows + other.rows,
            unpacked_bytes: self.unpacked_bytes + other.unpacked_bytes,
            max_sum: self.max_sum.saturating_add(other.max_sum),
        }
    }
}
