//! The processor time that a flow's broadcast joins take, and partitioned ones would not: their [*rent*](crate::host::rescan_times).
//!
//! It is counted as it is spent. The longest rescans are stopped before they end, and those must count most of all.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

/// That of one task. Clones count together.
#[derive(Clone, Default)]
pub(crate) struct Rent(Arc<Mutex<Duration>>);

impl Rent {
    pub fn add(&self, time: Duration) {
        *self.0.lock() += time;
    }

    /// What has been added since the last call.
    pub fn take(&self) -> Duration {
        take(&mut self.0.lock())
    }
}
