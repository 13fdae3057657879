//! The latest revocations of `SELECT` and `USAGE`, for those who still read an earlier catalog.
//!
//! An object's grants are dropped with it. A block or a cursor that reads on has them as of its own epoch, and this log tells which
//! of those have been revoked since.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::access::{Principal, Securable};

/// The most that are kept. A reader that has missed more must assume that they concern it.
const MAX_KEPT: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Revocations {
    /// How many there have ever been.
    count: u64,
    /// Oldest first. One that a grant has undone leaves its place empty.
    latest: VecDeque<Option<Revocation>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Revocation {
    pub object: Securable,
    pub grantee: Principal,
}

impl Revocations {
    pub fn push(&mut self, revocation: Revocation) {
        self.count += 1;
        self.latest.push_back(Some(revocation));
        self.latest.drain(..self.latest.len().saturating_sub(MAX_KEPT));
    }

    pub fn undo(&mut self, revocation: &Revocation) {
        self.latest.iter_mut().for_each(|it| drop(it.take_if(|it| it == revocation)));
    }

    /// Those that an `earlier` log lacks, if all are still kept.
    pub fn since(&self, earlier: &Self) -> Option<impl Iterator<Item = &Revocation>> {
        let missed = self.count.saturating_sub(earlier.count) as usize;
        Some(self.latest.range(self.latest.len().checked_sub(missed)?..).flatten())
    }
}
