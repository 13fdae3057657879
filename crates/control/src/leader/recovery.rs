//! Every new generation starts behind: changes have waited while it opened, and their producers resend them. A second change of
//! generation before those are taken would add its delay to the first, and so on through a rolling restart.
//!
//! > A change that can wait does so until the cluster has had time to spare.
//!
//! A cluster that is overloaded never has, and a join is what it needs. So the wait ends once the cluster is seen to lose
//! ground, and after [`MAX_RECOVERY`] in any case.
//!
//! Views are as stale as their stalest table. A producer that just missed a busy cluster's first data epoch would keep them so until
//! the second had ended. So the first waits, briefly, for as many producers as the last one had.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::{EpochReport, ProducerRates, WorkerIndex};

/// The longest that a generation counts as recovering.
const MAX_RECOVERY: Duration = Duration::from_secs(15);
/// Data epochs that are shorter than this take a new generation's backlog in their stride.
const SHORT_DATA_EPOCH: Duration = Duration::from_millis(250);
/// The longest that a generation waits for producers to reconnect.
const MAX_PRODUCER_WAIT: Duration = Duration::from_millis(750);
/// The most of the time that data epochs take in a cluster that has caught up.
const MAX_LOAD: f64 = 0.75;
/// A cluster loses ground if so many data epochs in a row leave it further behind than ever. One may be an accident.
const SETBACKS: u32 = 2;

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
    /// How long the generation's first data epoch took, which had the coldest caches.
    first_took: Duration,
    /// The furthest behind that any of its data epochs has left it, and how many in a row have done so.
    peak_lag: Duration,
    setbacks: u32,
    has_lost_ground: bool,
    /// What each member has last reported.
    rates: BTreeMap<WorkerIndex, ProducerRates>,
    /// What the generation began with.
    earlier_rates: ProducerRates,
}

impl Recovery {
    /// That of the next generation, which starts `now`. It `is_failover` if partitions move without a handover.
    pub(crate) fn next(&self, now: Duration, is_failover: bool) -> Self {
        let time = if self.is_busy() { MAX_RECOVERY } else { Duration::ZERO };
        let follows_failover = is_failover || self.is_of_a_failover(now);
        let Self { data_epoch_took, producer_count, .. } = *self;
        // A producer that has been silent for a whole generation is forgotten.
        let earlier_rates = if self.has_taken_data { self.reported_rates().collect() } else { self.producer_rates() };
        Self {
            data_epoch_took,
            producer_count,
            earlier_rates,
            follows_failover,
            until: now + time,
            began_at: now,
            ..Self::default()
        }
    }

    /// Takes all `reports` of a data epoch that `took` so long, and began a `period` after the last.
    pub(crate) fn observe(&mut self, took: Duration, period: Duration, reports: &[EpochReport]) {
        self.producer_count = reports.iter().map(|report| report.producer_count).sum();
        let lag = took + reports.iter().map(|report| report.backlog).max().unwrap_or_default();
        if self.has_taken_data {
            self.setbacks = if lag > self.peak_lag && took > self.first_took { self.setbacks + 1 } else { 0 };
            self.has_lost_ground |= self.setbacks >= SETBACKS;
            if took.max(self.data_epoch_took) <= period.mul_f64(MAX_LOAD) {
                self.until = Duration::ZERO;
            }
        } else {
            self.first_took = took;
        }
        (self.data_epoch_took, self.peak_lag, self.has_taken_data) = (took, lag.max(self.peak_lag), true);
    }

    pub(crate) fn note_rates(&mut self, worker: WorkerIndex, rates: ProducerRates) {
        self.rates.insert(worker, rates);
    }

    fn reported_rates(&self) -> impl Iterator<Item = <ProducerRates as IntoIterator>::Item> {
        self.rates.values().flat_map(ProducerRates::clone)
    }

    /// The rates that the next generation begins with.
    pub(crate) fn producer_rates(&self) -> ProducerRates {
        self.earlier_rates.clone().into_iter().chain(self.reported_rates()).collect()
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

    /// Whether the generation is young enough to be recovering, whether or not it is.
    pub(crate) fn is_recent(&self, now: Duration) -> bool {
        now < self.began_at + MAX_RECOVERY
    }

    /// Whether the cluster is still recovering from a failover.
    pub(crate) fn is_of_a_failover(&self, now: Duration) -> bool {
        self.follows_failover && now < self.until
    }

    pub(crate) fn is_over(&self, now: Duration) -> bool {
        now >= self.until || self.has_lost_ground
    }
}
