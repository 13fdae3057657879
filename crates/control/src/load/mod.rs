//! The cluster's load, and the one rule for too much of it.
//!
//! > Under overload, writers are held back, new views are refused, and the status says so. A ready view leaves the epochs only
//! > beyond a budget: its own, or [its owner's](owners).
//!
//! Workers do the holding back, by their tables' quotas. The leader only measures, and decides on new views: [`admission`] says which
//! fit, and [`waits`] for how long the others may wait. `docs/freshness.md` argues why that bounds staleness.
//!
//! There are two measures of a data epoch. Its *load* is the share of the time for which it has the busiest worker's cores. Its
//! *occupancy* is the share that it takes by the wall clock, waits for the store and for peers included.

pub(crate) mod admission;
pub(crate) mod headway;
pub(crate) mod owners;
pub(crate) mod waits;

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::{Catalog, EpochReport, RelationId};

use crate::PROMISED_STALENESS;

/// The longest time from one data epoch to the next that leaves the promise time for a data epoch and an upload.
pub(crate) const MAX_PERIOD: Duration = Duration::from_secs(2);
/// The load up to which new views enter. Epochs may then still become a quarter dearer.
const MAX_LOAD: f64 = 0.8;
/// The occupancy up to which new views enter, however idle the cores are. Epochs don't overlap, so waits fill the time too.
const MAX_OCCUPANCY: f64 = 0.9;
/// The part of the reserve that a view may take all the same, as nothing is gained by keeping out one so cheap.
const NEGLIGIBLE_SHARE: f64 = 0.02;
/// A backlog of under one part in this many of a data epoch's changes is next to nothing.
const NEGLIGIBLE_PART: u64 = 10;

/// How many times as long as an outage its backlog may take to clear. That is enough at any occupancy up to [`MAX_OCCUPANCY`].
const CLEARING_PER_OUTAGE: u32 = 9;
/// An outage's backlog has been cleared once the cluster has had a reserve for this long. Its producers are back by then.
const CLEARED_AFTER: Duration = Duration::from_secs(30);

/// A data epoch that all workers have run.
#[derive(Clone, Copy)]
pub(crate) struct DataEpoch {
    pub(crate) took: Duration,
    /// The time since the one before.
    pub(crate) period: Duration,
    /// The time that it had to itself: its period, or the usual one if a statement or a setting has cut that short.
    pub(crate) slot: Duration,
}

/// What the leader knows of the load. It outlives generations.
#[derive(Default)]
pub(crate) struct Load {
    /// The load and the occupancy of the tables' steady rates, without floods and statements. Each rises at once, and falls by half of
    /// the way with each data epoch, so that one quick epoch lets no view in.
    steady_load: f64,
    steady_occupancy: f64,
    /// How many changes the last data epoch made to tables.
    last_row_count: u64,
    /// Whether that epoch left no reserve, be it for a flood.
    is_full: bool,
    /// The tables whose writers it left held back for longer than the promised staleness, and for how long.
    held_back: BTreeMap<RelationId, Duration>,
    /// The age of the oldest steady rows that waited in their producers: at the data epoch before that one, and at that one.
    backlogs: [Duration; 2],
    /// For how much longer data epochs must be empty until the cluster is [quiet](Self::is_quiet).
    busy_for: Duration,
    /// The times between the last three commits.
    gaps: [Duration; 2],
    /// For how much longer a full cluster may be clearing the backlog of an outage.
    clears_for: Duration,
    /// For how long data epochs have left a reserve, since the last outage.
    spare_for: Duration,
}

impl Load {
    /// Takes all `reports` of a data epoch. Of its time, so much went to `outsiders`: views that the next epoch may be without.
    pub(crate) fn observe(&mut self, epoch: DataEpoch, outsiders: Duration, reports: &[EpochReport]) {
        let DataEpoch { took, period, slot } = epoch;
        let longest = |of: fn(&EpochReport) -> Duration| reports.iter().map(of).max().unwrap_or_default();
        self.last_row_count = reports.iter().map(|report| report.row_count).sum();
        self.busy_for = if self.last_row_count > 0 { MAX_PERIOD } else { self.busy_for.saturating_sub(period) };
        self.backlogs = [self.backlogs[1], longest(|report| report.backlog)];
        self.held_back.clear();
        for (&table, &time) in reports.iter().flat_map(|it| &it.held_back).filter(|it| *it.1 > PROMISED_STALENESS) {
            self.held_back.entry(table).and_modify(|longest| *longest = time.max(*longest)).or_insert(time);
        }

        let processor_time = longest(|report| report.processor_time).min(took);
        self.is_full = share(processor_time, slot) > MAX_LOAD
            || share(took, slot) > MAX_OCCUPANCY
            || reports.iter().any(EpochReport::is_congested);

        let (steady, all) = reports.iter().fold((0.0, 0.0), |sum, it| (sum.0 + it.steady_cost, sum.1 + it.cost));
        // The ready views first get the room to take in what their producers have had to hold back. A flood has no such claim.
        let is_draining = 2.0 * steady > all && reports.iter().any(|report| !report.held_back.is_empty());
        let once_only = longest(|report| report.joining_time) + outsiders;
        for (average, time) in [(&mut self.steady_load, processor_time), (&mut self.steady_occupancy, took)] {
            let time = time.saturating_sub(once_only).mul_f64(if steady > 0.0 { steady / all } else { 0.0 });
            let latest = share(time, slot).clamp(f64::from(is_draining), 1.0);
            *average = latest.max(latest.midpoint(*average));
        }
    }

    /// The share of the time that one more view may take.
    pub(crate) fn room(&self) -> f64 {
        let room = (MAX_LOAD - self.steady_load).min(MAX_OCCUPANCY - self.steady_occupancy);
        room.max((1.0 - self.steady_occupancy) * NEGLIGIBLE_SHARE)
    }

    /// Counts a view that has been admitted with this `share` of the time, until the next data epoch measures it.
    pub(crate) fn add(&mut self, share: f64) {
        (self.steady_load, self.steady_occupancy) = (self.steady_load + share, self.steady_occupancy + share);
    }

    /// Whether the background gets next to no time.
    pub(crate) fn is_full(&self) -> bool {
        self.is_full
    }

    /// For how long some writers have been held back, if that is longer than the promised staleness.
    pub(crate) fn overloaded_for(&self) -> Option<Duration> {
        self.held_back.values().copied().max()
    }

    /// Whether the cluster has long held back its writers, and has left even their steady rates behind. Any load on top of those may be
    /// about to end, as a bulk load or a source's backlog does.
    pub(crate) fn is_overloaded_for_good(&self) -> bool {
        self.overloaded_for() >= Some(waits::LASTING_OVERLOAD) && self.is_full && self.backlogs[1] > PROMISED_STALENESS
    }

    /// Whether a view reads, however indirectly, a table of such writers.
    pub(crate) fn holds_back_writers_of(&self, view: RelationId, catalog: &Catalog) -> bool {
        !self.held_back.is_empty() && catalog.with_all_upstream(view).iter().any(|it| self.held_back.contains_key(it))
    }

    /// Whether the cluster gains on the backlog of its steady producers, so that it is full only for a while.
    pub(crate) fn is_catching_up(&self) -> bool {
        !self.backlogs[1].is_zero() && self.backlogs[1] < self.backlogs[0]
    }

    /// Whether the cluster is full with the backlog of an outage.
    pub(crate) fn is_clearing_an_outage(&self) -> bool {
        self.is_full && !self.clears_for.is_zero()
    }

    /// Whether so many waiting `rows` are next to nothing beside those of a data epoch.
    pub(crate) fn is_negligible(&self, rows: u64) -> bool {
        rows <= self.last_row_count / NEGLIGIBLE_PART
    }

    /// Notes a commit that has come a `gap` after the last. The gap before was an outage if it was over `max_gap`, and twice this one.
    pub(crate) fn note_commit(&mut self, gap: Duration, max_gap: Duration) {
        let before = self.gaps[1];
        if before > max_gap.max(2 * gap) {
            (self.clears_for, self.spare_for) = (self.clears_for + before * CLEARING_PER_OUTAGE, Duration::ZERO);
        }
        self.gaps = [before, gap];
    }

    /// The time that commits are apart of late. A cluster that is always so slow has no outage, but lacks room.
    pub(crate) fn usual_gap(&self) -> Duration {
        self.gaps[0].min(self.gaps[1])
    }

    /// Counts the time from one epoch to the next.
    pub(crate) fn pass(&mut self, elapsed: Duration) {
        self.spare_for = if self.is_full { Duration::ZERO } else { self.spare_for + elapsed };
        let is_cleared = self.spare_for >= CLEARED_AFTER;
        self.clears_for = if is_cleared { Duration::ZERO } else { self.clears_for.saturating_sub(elapsed) };
    }

    /// Whether there are no live changes, so that a trial would show nothing.
    pub(crate) fn is_quiet(&self) -> bool {
        self.busy_for.is_zero()
    }
}

/// The share of the time that this much `time` in each `period` is.
fn share(time: Duration, period: Duration) -> f64 {
    time.div_duration_f64(period.clamp(Duration::from_millis(1), MAX_PERIOD))
}
