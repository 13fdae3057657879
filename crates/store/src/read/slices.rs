//! A lookup of keys whose rows may be more than memory holds, a slice of the keys at a time.
//!
//! Nothing says beforehand how large the rows of some keys are. So it tries all keys, and takes fewer whenever a lookup
//! gives up. Each such try wastes about as much reading as the limit allows, and a slice that fits easily is followed by one
//! twice as long. So the waste is in proportion to what had to be read anyway, and an ordinary lookup is one slice.

use std::ops::Range;

use futures::future::try_join_all;
use seamline_core::Result;

use crate::{Located, Sorted, Store, Trace};

/// By how much a slice that was too large is cut.
const SHRINK: usize = 4;

/// The keys that are still to be located, in one trace or in several with the same key.
pub struct Slices<'a> {
    store: &'a Store,
    traces: &'a [Trace],
    keys: &'a Sorted,
    max_bytes: usize,
    /// The first key of the next slice, and how many to try.
    start: usize,
    count: usize,
}

impl Trace {
    /// Locates `keys` in slices, each of which holds about `max_bytes` at most, or is one key.
    pub fn slices<'a>(&'a self, store: &'a Store, keys: &'a Sorted, max_bytes: usize) -> Slices<'a> {
        Slices::new(store, std::slice::from_ref(self), keys, max_bytes)
    }

    /// The sum of the weights of each key's rows. It holds about `max_bytes` at most.
    pub async fn weights(&self, store: &Store, keys: &Sorted, max_bytes: usize) -> Result<Vec<i64>> {
        let (mut slices, mut weights) = (self.slices(store, keys, max_bytes), Vec::with_capacity(keys.len()));
        while let Some((_, located)) = slices.next().await? {
            weights.extend(located.weights());
        }
        Ok(weights)
    }
}

impl<'a> Slices<'a> {
    /// Each slice holds about `max_bytes` of each trace at most, or is one key.
    pub fn new(store: &'a Store, traces: &'a [Trace], keys: &'a Sorted, max_bytes: usize) -> Self {
        Self { store, traces, keys, max_bytes, start: 0, count: keys.len() }
    }

    /// [`Self::next_in_each`], where there is one trace.
    pub async fn next(&mut self) -> Result<Option<(Range<usize>, Located)>> {
        Ok(self.next_in_each().await?.map(|(keys, mut located)| (keys, located.remove(0))))
    }

    /// The next keys, and where their rows lie in each trace; there they are numbered from 0. After an error it may be called again.
    pub async fn next_in_each(&mut self) -> Result<Option<(Range<usize>, Vec<Located>)>> {
        while self.start < self.keys.len() {
            let some = self.start..self.keys.len().min(self.start + self.count);
            let keys = self.keys.slice(some.clone());
            let lookups = self.traces.iter().map(|trace| trace.locate_within(self.store, &keys, self.max_bytes));
            let located = try_join_all(Vec::from_iter(lookups)).await?;
            let Some(located) = located.into_iter().collect::<Option<Vec<_>>>() else {
                self.count = some.len().div_ceil(SHRINK);
                continue;
            };
            if some.end < self.keys.len() && located.iter().all(|it| it.bytes() < self.max_bytes / 2) {
                self.count *= 2;
            }
            self.start = some.end;
            return Ok(Some((some, located)));
        }
        Ok(None)
    }
}
