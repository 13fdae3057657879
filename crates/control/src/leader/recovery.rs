//! Every new generation starts behind: changes have waited while it opened, and their producers resend them. A second change of
//! generation before those are taken would add its delay to the first, and so on through a rolling restart.
//!
//! > A change that can wait does so until the cluster has had time to spare.
//!
//! A cluster that is overloaded never has, and a join is what it needs. So the wait has an end.
//!
//! Views are as stale as their stalest table. A producer that just missed a busy cluster's first data epoch would keep them so until
//! the second had ended. So the first waits, briefly, for as many producers as the last one had.

use std::time::Duration;

/// The longest that a generation counts as recovering.
const MAX_RECOVERY: Duration = Duration::from_secs(15);
/// Data epochs that are shorter than this take a new generation's backlog in their stride.
const SHORT_DATA_EPOCH: Duration = Duration::from_millis(250);
/// The longest that a generation waits for producers to reconnect.
const MAX_PRODUCER_WAIT: Duration = Duration::from_millis(750);
/// The most of the time that data epochs take in a cluster that has caught up.
const MAX_LOAD: f64 = 0.75;

#[derive(Default)]
pub(crate) struct Recovery {
    /// How long the last data epoch took, in whichever generation.
    data_epoch_took: Duration,
    /// Whether that was in the present one.
    has_taken_data: bool,
    until: Duration,
    /// Whether partitions have moved without a handover since the cluster last had time to spare.
    follows_failover: bool,
    /// How many producers that data epoch had, and how many have resumed in the present generation.
    producer_count: usize,
    resumed_count: usize,
    began_at: Duration,
}

impl Recovery {
    /// That of the next generation, which starts `now`. It `is_failover` if partitions move without a handover.
    pub(crate) fn next(&self, now: Duration, is_failover: bool) -> Self {
        let time = if self.is_busy() { MAX_RECOVERY } else { Duration::ZERO };
        let follows_failover = is_failover || self.is_of_a_failover(now);
        Self { has_taken_data: false, until: now + time, follows_failover, resumed_count: 0, began_at: now, ..*self }
    }

    /// Notes a data epoch that `took` so long, and began a `period` after the last.
    pub(crate) fn observe(&mut self, took: Duration, period: Duration, producer_count: usize) {
        self.producer_count = producer_count;
        if self.has_taken_data && took.max(self.data_epoch_took) <= period.mul_f64(MAX_LOAD) {
            self.until = Duration::ZERO;
        }
        (self.data_epoch_took, self.has_taken_data) = (took, true);
    }

    pub(crate) fn producer_resumed(&mut self) {
        self.resumed_count += 1;
    }

    /// Until when barriers wait for producers, if any is still missing.
    pub(crate) fn awaits_producers_until(&self) -> Option<Duration> {
        let is_any_missing = self.is_busy() && !self.has_taken_data && self.resumed_count < self.producer_count;
        is_any_missing.then_some(self.began_at + MAX_PRODUCER_WAIT)
    }

    /// Whether a backlog takes the cluster long to clear, so that it has no time to lose.
    pub(crate) fn is_busy(&self) -> bool {
        self.data_epoch_took >= SHORT_DATA_EPOCH
    }

    pub(crate) fn has_taken_data(&self) -> bool {
        self.has_taken_data
    }

    /// Whether the cluster is still recovering from a failover.
    pub(crate) fn is_of_a_failover(&self, now: Duration) -> bool {
        self.follows_failover && !self.is_over(now)
    }

    pub(crate) fn is_over(&self, now: Duration) -> bool {
        now >= self.until
    }
}
