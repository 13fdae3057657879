//! Tells a change of key from its repetition.
//!
//! Debezium repeats its latest events after a crash. Most end with the same rows when they are applied again. A change of key that omits
//! a value doesn't: it takes that from whichever row has the old key by then.
//!
//! > A value moves to another key only by an event that is sure to be new.
//!
//! One highest position doesn't show that, as concurrent transactions commit in another order than they wrote. So the latest changes
//! are listed, those before them are kept as a range for each transaction, and only the oldest as one bound.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::position::Position;

/// How many changes are listed, and how many ranges are kept. They are stored with each partition's offset.
const MAX_LATEST: usize = 16;
const MAX_RANGES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Change {
    time_ms: u64,
    lsn: u64,
    /// The id of its transaction, or 0 if that is unknown.
    #[serde(default)]
    transaction: u64,
}

/// A transaction, as the time of its commit and its id; and the lowest and the highest `lsn` of some of its changes.
type LsnRange = ((u64, u64), u64, u64);

/// The changes of key that a table's rows may have been through.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyChanges {
    latest: BTreeSet<Change>,
    /// Sorted.
    #[serde(default)]
    ranges: Vec<LsnRange>,
    /// No other has a later time, or a higher `lsn`.
    bound: Position,
}

impl KeyChanges {
    /// Any up to this position.
    pub fn up_to(bound: Position) -> Self {
        Self { bound, ..Self::default() }
    }

    /// Takes note of one. Returns whether it is sure to be new.
    pub fn record(&mut self, at: Position, transaction: u64) -> bool {
        let Position { time_ms, lsn } = at;
        let is_new = at.exceeds(self.bound)
            && !self.latest.iter().any(|it| (it.time_ms, it.lsn) == (time_ms, lsn))
            && !self.ranges.iter().any(|&(id, low, high)| id == (time_ms, transaction) && (low..=high).contains(&lsn));
        self.latest.extend(is_new.then_some(Change { time_ms, lsn, transaction }));
        if self.latest.len() > MAX_LATEST
            && let Some(Change { time_ms, lsn, transaction }) = self.latest.pop_first()
        {
            self.record_range(((time_ms, transaction), lsn, lsn));
        }
        is_new
    }

    fn record_range(&mut self, range @ (id, low, high): LsnRange) {
        match self.ranges.binary_search_by_key(&id, |it| it.0) {
            Ok(at) => self.ranges[at] = (id, low.min(self.ranges[at].1), high.max(self.ranges[at].2)),
            Err(at) => self.ranges.insert(at, range),
        }
        if self.ranges.len() > MAX_RANGES {
            let ((time_ms, _), _, lsn) = self.ranges.remove(0);
            self.record_all_up_to(Position { time_ms, lsn });
        }
    }

    pub fn record_all_up_to(&mut self, at: Position) {
        self.bound.raise_to(at);
    }

    pub fn merge(&mut self, other: &Self) {
        self.record_all_up_to(other.bound);
        other.ranges.iter().for_each(|&range| self.record_range(range));
        for &Change { time_ms, lsn, transaction } in &other.latest {
            self.record(Position { time_ms, lsn }, transaction);
        }
    }
}
