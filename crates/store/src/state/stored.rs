//! An arrangement's stored runs, and what has been worked out from them.
//!
//! Every commit and every round of merges visits all arrangements, and most are as they were at the last visit. Their runs lie all
//! over the heap, so looking at each again would cost a cache miss for every run of every view.
//!
//! > **Invariant.** A [`Memo`] answers only while the runs are those that it was made from. There is no way to change them but
//! > through [`DerefMut`], which counts a new version.

use std::ops::{Add, Deref, DerefMut};
use std::sync::Arc;

use crate::trace::run::Run;
use crate::{Layout, Tally};

#[derive(Default)]
pub(super) struct StoredRuns {
    runs: Vec<Arc<Run>>,
    version: Version,
}

/// Tells one state of an arrangement's stored runs from its other states.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Version(u64);

impl StoredRuns {
    pub fn version(&self) -> Version {
        self.version
    }
}

impl Deref for StoredRuns {
    type Target = Vec<Arc<Run>>;

    fn deref(&self) -> &Self::Target {
        &self.runs
    }
}

impl DerefMut for StoredRuns {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.version.0 += 1;
        &mut self.runs
    }
}

/// A value that follows from one version of an arrangement's stored runs.
#[derive(Clone, Copy)]
pub(super) struct Memo<T>(Option<(Version, T)>);

impl<T> Default for Memo<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Copy> Memo<T> {
    pub fn new(version: Version, value: T) -> Self {
        Self(Some((version, value)))
    }

    /// The value, unless the runs have changed.
    pub fn get(&self, runs: &StoredRuns) -> Option<T> {
        self.0.filter(|(version, _)| *version == runs.version).map(|(_, value)| value)
    }
}

impl Tally {
    pub(super) fn plus(self, layout: &Layout, runs: &[Arc<Run>]) -> Self {
        let of = |run: &Arc<Run>| Self {
            rows: run.size.rows,
            unpacked_bytes: run.size.bytes_in(layout),
            max_sum: run.max_sum(layout),
        };
        runs.iter().map(of).fold(self, Add::add)
    }
}
