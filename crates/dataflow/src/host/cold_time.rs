//! How long an epoch has waited for [first reads](seamline_store::Store::first_read_time) of partitions that have moved, on any worker.
//!
//! > Moving a partition changes no quota, and stops no view but one that scans it.
//!
//! All workers wait for the coldest, so each frame carries its sender's time. The [budget](super::budget)'s clock stands still for the
//! longest, and the [quotas](super::quota) learn nothing from an epoch of which that is a real part.

use std::time::Duration;

use parking_lot::Mutex;
use seamline_store::Store;

pub(crate) struct ColdTime {
    store: Store,
    /// The store's total as the epoch began, and the longest time that any worker has reported of that epoch.
    times: Mutex<(Duration, Duration)>,
}

impl ColdTime {
    pub fn new(store: Store) -> Self {
        Self { store, times: Mutex::default() }
    }

    pub fn begin_epoch(&self) {
        *self.times.lock() = (self.store.first_read_time(), Duration::ZERO);
    }

    /// Takes what a peer's [`Self::read`] has said.
    pub fn hear(&self, time: Duration) {
        let (_, longest) = &mut *self.times.lock();
        *longest = time.max(*longest);
    }

    pub fn read(&self) -> Duration {
        let (before, longest) = *self.times.lock();
        longest.max(self.store.first_read_time() - before)
    }
}
