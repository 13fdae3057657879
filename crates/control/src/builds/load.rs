//! The *load*: the share of the time that data epochs take, which says whether there is capacity for a new view.
//!
//! A change waits for one data epoch, runs in the next, and is then uploaded. So if data epochs come 2 s apart and take 2 s at
//! most, a second is left for the upload, and the promise holds. At a load of [`MAX_LOAD`] they take 1.6 s, and may still
//! become a quarter dearer. No new view is given any of that reserve.
//!
//! A view is measured for a moment, in which the machine may run at twice its later speed, and once ready it can't be
//! taken back. So the capacity is given away by halves: what the [`Newcomers`] have added counts twice, until it has
//! been watched for a while.

use std::time::Duration;

/// The longest time from one data epoch to the next that leaves the promise time for a data epoch and an upload.
pub(crate) const MAX_PERIOD: Duration = Duration::from_secs(2);
/// The load above which the cluster is full.
pub(super) const MAX_LOAD: f64 = 0.8;
/// How far back the average reaches: a data epoch of this long ago counts for a third.
const AVERAGED_OVER: Duration = Duration::from_secs(4);
/// How long after the first of them views count as newcomers. A new view waits for capacity for longer than this.
const WATCHED_FOR: Duration = Duration::from_secs(45);
/// They count against a view for at most this many times its own maintenance, as little is gained by keeping out a cheap one.
const MAX_CHARGE: f64 = 10.0;

/// A data epoch that all workers have run.
#[derive(Clone, Copy)]
pub(crate) struct DataEpoch {
    pub(crate) took: Duration,
    /// The time since the one before.
    pub(crate) period: Duration,
    /// The time that it had to itself: its period, or the usual one if a statement or a setting has cut that short.
    pub(crate) slot: Duration,
}

impl DataEpoch {
    /// The share of the time that it took.
    pub(super) fn load(self) -> f64 {
        self.took.div_duration_f64(self.slot.clamp(Duration::from_millis(1), MAX_PERIOD))
    }
}

#[derive(Default)]
pub(super) struct Load {
    average: f64,
    /// That of the last data epoch alone.
    latest: f64,
    /// The longest epoch of statements since that data epoch. Their clients wait for each commit, so however much of the
    /// time such epochs take, only their length makes anything late.
    longest_statements: Duration,
    newcomers: Option<Newcomers>,
}

/// The views that have lately been given capacity.
struct Newcomers {
    load_before: f64,
    /// The sum of what was measured for them.
    maintenance: f64,
    watched: Duration,
}

impl Newcomers {
    /// Their part of this `load`. Their maintenance may be overstated, and the load may have risen by itself.
    fn part_of(&self, load: f64) -> f64 {
        (load - self.load_before).clamp(0.0, self.maintenance)
    }
}

impl Load {
    /// Notes an epoch that was no data epoch, and changed some rows.
    pub fn observe_statements(&mut self, took: Duration) {
        self.longest_statements = self.longest_statements.max(took);
    }

    /// While a worker `is_saturated` in some other way than by time, the load is 1.
    pub fn observe_data_epoch(&mut self, data_epoch: DataEpoch, is_saturated: bool) {
        let (DataEpoch { took, period, .. }, of_streams) = (data_epoch, data_epoch.load());
        let of_statements = std::mem::take(&mut self.longest_statements).div_duration_f64(MAX_PERIOD);
        self.latest = if is_saturated { 1.0 } else { of_streams.max(of_statements).min(1.0) };
        // One data epoch is no trend, however long the stall before it or in it.
        let kept = (-period.max(took).min(MAX_PERIOD).div_duration_f64(AVERAGED_OVER)).exp();
        self.average = self.average * kept + self.latest * (1.0 - kept);
        self.newcomers.iter_mut().for_each(|it| it.watched += period);
        self.newcomers.take_if(|it| it.watched >= WATCHED_FOR);
    }

    pub fn average(&self) -> f64 {
        self.average
    }

    pub fn is_full(&self) -> bool {
        self.average > MAX_LOAD
    }

    /// Takes capacity for a view that adds this much, if there is enough. The next view can then not be given the same.
    pub fn reserve(&mut self, maintenance: f64) -> bool {
        let load = self.average.max(self.latest);
        let charge = self.newcomers.as_ref().map_or(0.0, |it| it.part_of(load)).min(MAX_CHARGE * maintenance);
        let fits = load + charge + maintenance <= MAX_LOAD;
        if fits && maintenance > 0.0 {
            let first = Newcomers { load_before: load, maintenance: 0.0, watched: Duration::ZERO };
            self.newcomers.get_or_insert(first).maintenance += maintenance;
            (self.average, self.latest) = (self.average + maintenance, self.latest + maintenance);
        }
        fits
    }
}
