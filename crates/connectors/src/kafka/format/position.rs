//! The place of a change event in upstream's history.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Where an event lies in upstream's history, according to its `source`. What that doesn't say is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// When its transaction committed, in milliseconds since 1970.
    pub time_ms: u64,
    /// Its place in PostgreSQL's log.
    pub lsn: u64,
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.time_ms, self.lsn)
    }
}

impl Position {
    /// Reads it as it is displayed.
    pub fn parse(text: &str) -> Option<Self> {
        let (time_ms, lsn) = text.split_once('/')?;
        Some(Self { time_ms: time_ms.parse().ok()?, lsn: lsn.parse().ok()? })
    }

    /// Whether it tells apart the changes of one millisecond.
    pub fn is_exact(self) -> bool {
        self.lsn != 0
    }

    /// Both parts must agree, as a clock can be set back, and a database that is moved to a new server begins a new log.
    pub fn is_before(self, other: Self) -> bool {
        self != other && self.time_ms <= other.time_ms && self.lsn <= other.lsn
    }

    /// Whether it is none of the positions that a `bound` has been [raised to](Self::raise_to).
    pub fn exceeds(self, bound: Self) -> bool {
        self.time_ms > bound.time_ms || self.lsn > bound.lsn
    }

    /// Makes each part at least that of `other`.
    pub fn raise_to(&mut self, other: Self) {
        *self = Self { time_ms: self.time_ms.max(other.time_ms), lsn: self.lsn.max(other.lsn) };
    }
}
