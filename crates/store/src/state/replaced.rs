//! The segments that merges have replaced, on their way out of the memory cache.
//!
//! The caches drop an object once nothing needs any of it. But a commit's object has runs of a thousand arrangements, and the last
//! of those may live for minutes. Its other blocks would fill a third of the memory cache, as recently used as the live ones.

use std::collections::VecDeque;

use parking_lot::Mutex;

use crate::segment::Stored;
use crate::trace::run::Entry;
use crate::{Store, Trace};

/// The manifests that are written after a merge before its inputs go. Until then clients may be reading a commit that has them.
/// Any later reader finds them on the disk.
const MANIFESTS_OF_GRACE: usize = 3;

/// Those since the last manifest, and then those since each earlier one.
pub(super) struct Replaced(Mutex<VecDeque<Vec<Stored>>>);

impl Replaced {
    pub fn new() -> Self {
        Self(Mutex::new(vec![Vec::new(); 1 + MANIFESTS_OF_GRACE].into()))
    }

    /// Notes the inputs of merges that have been installed.
    pub fn add(&self, inputs: &[Trace]) {
        let entries = inputs.iter().flat_map(|trace| &trace.runs).flat_map(|run| &run.entries);
        self.0.lock()[0].extend(entries.filter_map(Entry::segment));
    }

    /// Notes that a manifest has been written, and has the cache forget the segments whose time is up.
    pub fn age(&self, store: &Store) {
        let oldest = {
            let mut by_age = self.0.lock();
            by_age.push_front(Vec::new());
            by_age.pop_back()
        };
        oldest.into_iter().flatten().for_each(|segment| store.forget(segment));
    }
}
