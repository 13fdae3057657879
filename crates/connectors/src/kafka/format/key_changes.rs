//! Tells a change of key from its repetition.
//!
//! Debezium repeats its latest events after a crash. Most end with the same rows when they are applied again. A change of key that omits
//! a value doesn't: it takes that from whichever row has the old key by then.
//!
//! > A value moves to another key only by an event that is sure to be new.
//!
//! Positions alone don't show that, as transactions of one millisecond may commit in another order than they wrote.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::position::Position;

/// How many positions are kept. They are stored with each partition's offset.
const MAX_LATEST: usize = 16;

/// The changes of key that a table's rows may have been through.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyChanges {
    latest: BTreeSet<Position>,
    /// No other has a later time, or a higher `lsn`.
    bound: Position,
}

impl KeyChanges {
    /// Any up to this position.
    pub fn up_to(bound: Position) -> Self {
        Self { latest: BTreeSet::new(), bound }
    }

    /// Takes note of one. Returns whether it is sure to be new.
    pub fn record(&mut self, at: Position) -> bool {
        let is_new = at != self.bound && !at.is_before(self.bound) && self.latest.insert(at);
        if self.latest.len() > MAX_LATEST
            && let Some(oldest) = self.latest.pop_first()
        {
            self.record_all_up_to(oldest);
        }
        is_new
    }

    pub fn record_all_up_to(&mut self, at: Position) {
        self.bound = Position { time_ms: self.bound.time_ms.max(at.time_ms), lsn: self.bound.lsn.max(at.lsn) };
    }

    pub fn merge(&mut self, other: &Self) {
        self.record_all_up_to(other.bound);
        other.latest.iter().for_each(|&at| _ = self.record(at));
    }
}
