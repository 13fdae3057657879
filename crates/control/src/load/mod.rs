//! The cluster's load, and the one rule for too much of it.
//!
//! > Under overload, writers are held back, new views are refused, and the status says so. A ready view leaves the epochs only
//! > beyond a budget: its own, or [its owner's](owners).
//!
//! Workers do the holding back, by their tables' quotas. The leader only measures, and decides on new views: [`admission`] says which
//! fit, and [`waits`] for how long the others may wait. `docs/internals/freshness.md` argues why that bounds staleness.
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
/// A view must leave as much below [`MAX_LOAD`] as it takes, up to this share of the time. One that doesn't fit is tried again and
/// again, so the last to enter is measured at the machine's quickest moment.
const MAX_MARGIN: f64 = 0.05;
/// The occupancy up to which new views enter, however idle the cores are. Epochs don't overlap, so waits fill the time too.
const MAX_OCCUPANCY: f64 = 0.9;
/// The part of the reserve that a view may take all the same, as nothing is gained by keeping out one so cheap.
const NEGLIGIBLE_SHARE: f64 = 0.02;
/// The share of the time that views may take together after the reserve has gone, and the part of its rest that one of them may. So a
/// view of up to 10 ms in each data epoch enters any cluster, and any number of such views cost its writers 2% at most.
const OVERDRAFT: f64 = 0.02;
const OVERDRAFT_PART: f64 = 0.25;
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
    /// the way with each data epoch, so that one quick epoch lets no view in. A trial that comes early lowers neither for its haste.
    steady_load: f64,
    steady_occupancy: f64,
    /// The part of the [`OVERDRAFT`] that views have taken since there last was a reserve.
    overdrawn: f64,
    /// How many changes the last data epoch made to tables.
    last_row_count: u64,
    /// Those changes for each second, and for each thread of the cluster.
    changes_per_thread: f64,
    /// Whether that epoch left no reserve, be it for a flood.
    is_full: bool,
    /// Whether it was mostly one task, such as a hot key's, beside which the other cores were idle.
    is_serial: bool,
    /// The tables whose writers it left held back for longer than the promised staleness, and for how long.
    held_back: BTreeMap<RelationId, Duration>,
    /// See [`EpochReport::outpaced_for`].
    outpaced_for: Duration,
    /// The age of the oldest steady rows that waited in their producers: at the data epoch before that one, and at that one.
    backlogs: [Duration; 2],
    /// For how much longer data epochs must be empty until the cluster is [quiet](Self::is_quiet).
    busy_for: Duration,
    /// The times between the last three commits.
    gaps: [Duration; 2],
    /// Whether the last of those was so long that the next commit may show it to have been an outage.
    may_follow_an_outage: bool,
    /// For how much longer a full cluster may be clearing the backlog of an outage.
    clears_for: Duration,
    /// For how long data epochs have left a reserve, since the last outage.
    spare_for: Duration,
}

impl Load {
    /// Takes all `reports` of a data epoch. Of its time, so much went to `outsiders`: views that the next epoch may be without.
    pub(crate) fn observe(
        &mut self,
        (epoch, is_trial): (DataEpoch, bool),
        outsiders: Duration,
        reports: &[EpochReport],
    ) {
        let DataEpoch { took, period, slot } = epoch;
        let longest = |of: fn(&EpochReport) -> Duration| reports.iter().map(of).max().unwrap_or_default();
        self.last_row_count = reports.iter().map(|report| report.row_count).sum();
        let threads = reports.iter().map(|report| report.threads).sum::<usize>().max(1);
        self.changes_per_thread = share(Duration::from_secs(self.last_row_count), period) / threads as f64;
        self.busy_for = if self.last_row_count > 0 { MAX_PERIOD } else { self.busy_for.saturating_sub(period) };
        self.backlogs = [self.backlogs[1], longest(|report| report.backlog)];
        self.outpaced_for = longest(|report| report.outpaced_for);
        self.held_back.clear();
        for (&table, &time) in reports.iter().flat_map(|it| &it.held_back).filter(|it| *it.1 > PROMISED_STALENESS) {
            self.held_back.entry(table).and_modify(|longest| *longest = time.max(*longest)).or_insert(time);
        }

        let processor_time = longest(|report| report.processor_time).min(took);
        let is_spent = share(processor_time, slot) > MAX_LOAD || reports.iter().any(EpochReport::is_congested);
        self.is_full = is_spent || share(took, slot) > MAX_OCCUPANCY;
        self.is_serial = !is_spent && 2 * longest(|report| report.longest_task) > took;

        let (steady, all) = reports.iter().fold((0.0, 0.0), |sum, it| (sum.0 + it.steady_cost, sum.1 + it.cost));
        // The ready views first get the room to take in what their producers have had to hold back. A flood has no such claim.
        let is_draining = 2.0 * steady > all && reports.iter().any(|report| !report.held_back.is_empty());
        let once_only = longest(|report| report.joining_time) + outsiders;
        for (average, time) in [(&mut self.steady_load, processor_time), (&mut self.steady_occupancy, took)] {
            let time = time.saturating_sub(once_only).mul_f64(if steady > 0.0 { steady / all } else { 0.0 });
            let latest = share(time, slot).clamp(f64::from(is_draining), 1.0);
            let at_most = if is_trial { share(time, period).max(latest) } else { latest };
            *average = latest.max(at_most.min(*average).midpoint(*average));
        }
        if self.reserve() > OVERDRAFT {
            self.overdrawn = 0.0;
        }
    }

    /// The share of the time that is left below the limits. It is negative above them.
    fn reserve(&self) -> f64 {
        (MAX_LOAD - self.steady_load).min(MAX_OCCUPANCY - self.steady_occupancy)
    }

    /// The share of the time that one more view may take.
    pub(crate) fn room(&self) -> f64 {
        let negligible = (1.0 - self.steady_occupancy) * NEGLIGIBLE_SHARE;
        let cores = MAX_LOAD - self.steady_load;
        let with_margin = self.reserve().min(cores - (cores / 2.0).min(MAX_MARGIN));
        with_margin.max(negligible).max((OVERDRAFT - self.overdrawn) * OVERDRAFT_PART)
    }

    /// Counts a view that has been admitted with this `share` of the time, until the next data epoch measures it.
    pub(crate) fn add(&mut self, share: f64) {
        self.draw(share);
        (self.steady_load, self.steady_occupancy) = (self.steady_load + share, self.steady_occupancy + share);
    }

    /// Counts an admitted view's `share` against the overdraft, unless the reserve covers it.
    pub(crate) fn draw(&mut self, share: f64) {
        self.overdrawn += if share > self.reserve() { share } else { 0.0 };
    }

    /// Whether the last data epoch left no reserve.
    pub(crate) fn is_full(&self) -> bool {
        self.is_full
    }

    /// Whether backfills would take what a full cluster's epochs lack: its cores, its memory, or the store that they wait for.
    pub(crate) fn stops_backfills(&self) -> bool {
        self.is_full && !self.is_serial
    }

    /// For how long some writers have been held back, if that is longer than the promised staleness.
    pub(crate) fn overloaded_for(&self) -> Option<Duration> {
        self.held_back.values().copied().max()
    }

    /// If the cluster has long held back streams that won't end: how long a new view has to show that it needs next to no room.
    /// Those are steady rates that it has left behind, and paced streams that have never fitted. Any other load may be about to end,
    /// as a bulk load, a source's backlog or an outage's does.
    pub(crate) fn grace_in_lasting_overload(&self) -> Option<Duration> {
        match self.is_full && !self.may_follow_an_outage && self.overloaded_for() >= Some(waits::LASTING_OVERLOAD) {
            true if self.backlogs[1] > PROMISED_STALENESS => Some(waits::OVERLOAD_GRACE),
            true if self.outpaced_for >= waits::LASTING_OVERLOAD => Some(waits::OUTPACED_GRACE),
            _ => None,
        }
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
        (self.gaps, self.may_follow_an_outage) = ([before, gap], gap > max_gap.max(2 * before));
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Has the `load` see ten data epochs of steady rows, each of so many `milliseconds` in 2 s.
    fn run(load: &mut Load, milliseconds: u64) {
        let took = Duration::from_millis(milliseconds);
        let reports = [EpochReport { processor_time: took, cost: 1.0, steady_cost: 1.0, ..EpochReport::default() }];
        (0..10).for_each(|_| {
            load.observe((DataEpoch { took, period: MAX_PERIOD, slot: MAX_PERIOD }, false), Duration::ZERO, &reports)
        });
    }

    #[test]
    fn views_that_cost_next_to_nothing_enter_a_full_cluster_until_they_have_taken_the_overdraft() {
        let mut load = Load::default();
        for _ in 0..2 {
            let fits = |_: &_| {
                run(&mut load, 2000);
                let fits = load.room() >= 0.001;
                fits.then(|| load.add(0.001));
                fits
            };
            assert!((15..=20).contains(&(0..100).take_while(fits).count()));
            run(&mut load, 1000);
        }
    }

    #[test]
    fn a_costly_view_leaves_a_margin_and_cheap_ones_fill_that() {
        for (milliseconds, room) in [(200, 0.65), (1200, 0.15), (1400, 0.05), (1560, 0.01)] {
            let mut load = Load::default();
            run(&mut load, milliseconds);
            assert!((load.room() - room).abs() < 0.001, "{} at {milliseconds} ms", load.room());
        }
    }

    #[test]
    fn trials_that_come_early_make_no_room() {
        let mut load = Load::default();
        run(&mut load, 1400);
        let (room, took) = (load.room(), Duration::from_millis(350));
        let reports = [EpochReport { processor_time: took, cost: 1.0, steady_cost: 1.0, ..EpochReport::default() }];
        let trial = DataEpoch { took, period: MAX_PERIOD / 4, slot: MAX_PERIOD };
        (0..3).for_each(|_| load.observe((trial, true), Duration::ZERO, &reports));
        assert!((load.room() - room).abs() < 0.001, "{room} has become {}", load.room());
    }
}
