//! Every new generation starts behind: changes have waited while it opened, and their producers resend them. A second change of
//! generation before those are taken would add its delay to the first, and so on through a rolling restart.
//!
//! > A change that can wait does so until the cluster has had time to spare.
//!
//! A cluster that is overloaded never has, and a join is what it needs. So the wait has an end.

use std::time::Duration;

/// The longest that a generation counts as recovering.
const MAX_RECOVERY: Duration = Duration::from_secs(15);
/// Data epochs that are shorter than this take a new generation's backlog in their stride.
const SHORT_DATA_EPOCH: Duration = Duration::from_millis(250);
/// The most of the time that data epochs take in a cluster that has caught up.
const MAX_LOAD: f64 = 0.75;

#[derive(Default)]
pub(crate) struct Recovery {
    /// How long the last data epoch took, in whichever generation.
    data_epoch_took: Duration,
    /// Whether that was in the present one.
    has_taken_data: bool,
    until: Duration,
}

impl Recovery {
    /// That of the next generation, which starts `now`.
    pub(crate) fn next(&self, now: Duration) -> Self {
        let time = if self.is_busy() { MAX_RECOVERY } else { Duration::ZERO };
        Self { data_epoch_took: self.data_epoch_took, has_taken_data: false, until: now + time }
    }

    /// Notes a data epoch that `took` so long, and began a `period` after the last.
    pub(crate) fn observe(&mut self, took: Duration, period: Duration) {
        if self.has_taken_data && took.max(self.data_epoch_took) <= period.mul_f64(MAX_LOAD) {
            self.until = Duration::ZERO;
        }
        (self.data_epoch_took, self.has_taken_data) = (took, true);
    }

    /// Whether a backlog takes the cluster long to clear, so that it has no time to lose.
    pub(crate) fn is_busy(&self) -> bool {
        self.data_epoch_took >= SHORT_DATA_EPOCH
    }

    pub(crate) fn has_taken_data(&self) -> bool {
        self.has_taken_data
    }

    pub(crate) fn is_over(&self, now: Duration) -> bool {
        now >= self.until
    }
}
