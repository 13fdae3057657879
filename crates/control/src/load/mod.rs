//! Load control: which views the epochs have room for. Nothing is predicted.
//!
//! > No view is made late by a younger view, a backfill or a read.
//!
//! A view's *rank* is its age, and whatever it reads ranks above it. Backfills and reads give way to epochs in each worker's
//! executor, and floods are held to their tables' quotas. That leaves the views in the epochs, for which there is one means.
//!
//! A view that is *on trial* in a data epoch runs after the others, and is stopped if the epoch reaches a deadline. So a trial
//! costs only time that was spare.
//!
//! * **Admission.** A view that has caught up enters on trial, in an epoch that doesn't commit. The next barrier does, at once. It
//!   sheds the view again unless the trial left the reserve, so no commit has had it readable.
//! * **Shedding.** When the steady part of an epoch takes too long, the youngest views are on trial in the next. If that was an
//!   accident, nothing comes of it. If not, they trail, and return by admission. An epoch that leaves steady
//!   writers waiting is judged by what it would have taken with their rows, so backpressure hides no overload.
//! * **Reservation.** The spare time is kept for the views that were shed, for as long as they use it to get nearer. If none does,
//!   it is not spare time that they lack, and new views may have it.
//! * **Refusal.** While they lose ground on a busy cluster, it is *overloaded*, and a view that starts then is refused once it is behind.
//!
//! [`waits`] says for how long a view may stay out.

pub(crate) mod headway;
pub(crate) mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::time::Duration;

use seamline_core::{Catalog, EPOCH_DEADLINE, EpochReport, RelationId, Trial};

use self::headway::Headway;

/// The longest time from one data epoch to the next that leaves the promise time for a data epoch and an upload.
pub(crate) const MAX_PERIOD: Duration = Duration::from_secs(2);
/// The load up to which new views enter, and down to which views are shed. Epochs may then still become a quarter dearer.
const MAX_LOAD: f64 = 0.8;
/// The load up to which views return. It lies between what shedding leaves and the deadline, so they are not shed again at once.
const MAX_RETURN_LOAD: f64 = 0.9;
/// The load of the views that are not on trial after a long epoch. A slowdown may have begun late in that, and be worse than it showed.
const SAFE_LOAD: f64 = 0.5;
/// The part of the reserve that a view may take all the same, as nothing is gained by keeping out one so cheap.
const NEGLIGIBLE_SHARE: f64 = 0.02;
/// A view that takes under one part in this many of the mean is never shed. All such views together take less than that part.
const NEGLIGIBLE_PART: u32 = 10;

/// For how much time with a reserve the views that were shed may all get no nearer, before their reservation lapses.
const RESERVATION: Duration = Duration::from_secs(10);
/// How many times as long as an outage its backlog may take to clear. That is enough at any load up to [`MAX_RETURN_LOAD`].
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

/// A view that has caught up, and is to enter the epochs on trial.
#[derive(Clone, Copy)]
pub(crate) struct Entrant {
    /// Whether it has never been readable.
    pub(crate) is_new: bool,
    /// Whether it has been shed. A first trial comes as early as it can, which overstates a fixed cost. Any other has the changes
    /// of a whole [`MAX_PERIOD`].
    pub(crate) is_retry: bool,
}

/// What the leader knows of the load. It outlives generations.
#[derive(Default)]
pub(crate) struct Load {
    /// The share of the time that data epochs' steady parts take. It rises at once, and falls by half of the way with each data
    /// epoch, so that one quick epoch lets no view in.
    steady: f64,
    /// The steady part of the last data epoch, and what that would have been with the rows that it left waiting.
    last_took: Duration,
    last_needed: Duration,
    /// The first, with the time of the views that were stopped in it, or entered.
    last_length: Duration,
    /// How many changes that epoch made to tables.
    last_row_count: u64,
    /// Whether that epoch left no reserve, be it for a flood.
    was_full: bool,
    /// For how much longer data epochs must be empty until the cluster is [quiet](Self::is_quiet).
    busy_for: Duration,
    /// The views that were readable, have been shed, and have yet to return.
    displaced: BTreeSet<RelationId>,
    /// What is left of their reservation.
    reserved_for: Duration,
    /// That of all their backlogs together, and for how long those have lately grown, less the time for which they haven't.
    headway: Headway,
    losing_for: Duration,
    /// The times between the last three commits.
    gaps: [Duration; 2],
    /// For how much longer a full cluster may be clearing the backlog of an outage.
    clears_for: Duration,
    /// For how long data epochs have left a reserve, since the last outage.
    spare_for: Duration,
    /// Whether epochs are long for a new generation's backlog and cold caches. Views that were shed for those would only be later.
    pub(crate) is_recovering: bool,
    entrants: BTreeMap<RelationId, Entrant>,
    /// The youngest views, if the next data epoch may well miss the deadline.
    suspects: Vec<RelationId>,
}

impl Load {
    /// Whether the background gets next to no time.
    pub(crate) fn is_full(&self) -> bool {
        self.was_full || self.is_reserved()
    }

    /// Whether the spare time is kept for views that were shed.
    fn is_reserved(&self) -> bool {
        !self.displaced.is_empty() && !self.reserved_for.is_zero()
    }

    /// Whether the cluster is full only as views are returning after an overload, which ends by itself.
    pub(crate) fn are_views_returning(&self) -> bool {
        self.is_reserved() && !self.was_full && self.losing_for < RESERVATION
    }

    /// Whether the cluster is full with the backlog of an outage.
    pub(crate) fn is_clearing_an_outage(&self) -> bool {
        self.was_full && !self.clears_for.is_zero()
    }

    /// The oldest view that was shed, if it gets no nearer although the others leave it most of the time.
    pub(crate) fn runaway(&self) -> Option<RelationId> {
        self.displaced.first().copied().filter(|_| !self.is_full() && self.steady < SAFE_LOAD)
    }

    /// Notes which views that were readable trail for having been shed.
    pub(crate) fn set_displaced(&mut self, displaced: BTreeSet<RelationId>) {
        if replace(&mut self.displaced, displaced) != self.displaced {
            self.reserved_for = RESERVATION;
        }
    }

    /// Notes how many changes wait for those views in all, the `elapsed` time after the last epoch.
    pub(crate) fn note_displaced_backlog(&mut self, elapsed: Duration, rows: u64) {
        if self.displaced.is_empty() {
            self.headway = Headway::default();
        }
        self.headway.note_backlog(elapsed, rows);
        let is_losing = rows > 0 && !self.headway.is_gaining() && !self.headway.holds_its_ground();
        self.losing_for = match is_losing && !self.is_recovering && self.clears_for.is_zero() {
            true => (self.losing_for + elapsed).min(RESERVATION),
            false => self.losing_for.saturating_sub(elapsed),
        };
    }

    /// Whether the ready views alone have proved to be more than the cluster carries.
    pub(crate) fn is_overloaded(&self) -> bool {
        self.losing_for >= RESERVATION && self.steady > SAFE_LOAD.midpoint(MAX_LOAD)
    }

    /// Whether so many waiting `rows` are next to nothing beside those of a data epoch.
    pub(crate) fn is_negligible(&self, rows: u64) -> bool {
        rows <= self.last_row_count / u64::from(NEGLIGIBLE_PART)
    }

    /// Whether any view trails for having been shed.
    pub(crate) fn has_displaced(&self) -> bool {
        !self.displaced.is_empty()
    }

    /// Notes that a view has gained on its backlog.
    pub(crate) fn note_gain(&mut self, view: RelationId) {
        if self.displaced.contains(&view) {
            self.reserved_for = RESERVATION;
        }
    }

    /// Notes a commit that has come a `gap` after the last. That was an outage if it is over `max_gap`, and over twice the usual one.
    pub(crate) fn note_commit(&mut self, gap: Duration, max_gap: Duration) {
        if gap > max_gap.max(2 * self.usual_gap()) {
            (self.clears_for, self.spare_for) = (self.clears_for + gap * CLEARING_PER_OUTAGE, Duration::ZERO);
        }
        self.gaps = [self.gaps[1], gap];
    }

    /// The time that commits are apart of late. A cluster that is always so slow has no outage, but lacks room.
    pub(crate) fn usual_gap(&self) -> Duration {
        self.gaps[0].min(self.gaps[1])
    }

    /// Counts the time from one epoch to the next.
    pub(crate) fn pass(&mut self, elapsed: Duration) {
        self.spare_for = if self.was_full { Duration::ZERO } else { self.spare_for + elapsed };
        self.reserved_for = self.reserved_for.saturating_sub(elapsed.min(self.spare_for));
        let is_cleared = self.spare_for >= CLEARED_AFTER;
        self.clears_for = if is_cleared { Duration::ZERO } else { self.clears_for.saturating_sub(elapsed) };
    }

    /// Whether there are no live changes, so that a trial would show nothing.
    pub(crate) fn is_quiet(&self) -> bool {
        self.busy_for.is_zero()
    }

    /// Whether a view that was shed could pass a trial. One that can't would only keep the older views from catching up.
    pub(crate) fn may_take_back(&self) -> bool {
        self.steady < MAX_RETURN_LOAD
    }

    /// Puts a view on trial in the next epoch, which must be a data epoch.
    pub(crate) fn enter(&mut self, view: RelationId, entrant: Entrant) {
        self.entrants.insert(view, entrant);
        // Views that have left a reserve are not to be stopped for an entrant's time.
        self.suspects.retain(|_| self.steady > MAX_LOAD);
    }

    /// Forgets the trial of a generation that has ended.
    pub(crate) fn cancel_trial(&mut self) {
        (self.entrants, self.suspects) = Default::default();
    }

    /// That of the next data epoch.
    pub(crate) fn trial(&self) -> Trial {
        let deadline = match self.suspects.is_empty() {
            true => MAX_PERIOD.mul_f64(MAX_RETURN_LOAD),
            // Stopping the views takes time too.
            false => (MAX_PERIOD + EPOCH_DEADLINE)
                .saturating_sub(self.last_length)
                .clamp(MAX_PERIOD.mul_f64(MAX_LOAD), 2 * EPOCH_DEADLINE - MAX_PERIOD),
        };
        Trial { views: self.entrants.keys().chain(&self.suspects).copied().collect(), deadline }
    }

    /// Takes all `reports` of a data epoch, at whose end these views are `trailing`. Returns the views to shed.
    pub(crate) fn observe(
        &mut self,
        DataEpoch { took, period, slot }: DataEpoch,
        reports: &[EpochReport],
        catalog: &Catalog,
        trailing: &BTreeSet<RelationId>,
    ) -> Vec<RelationId> {
        self.last_row_count = reports.iter().map(|report| report.row_count).sum();
        self.busy_for = if self.last_row_count > 0 { MAX_PERIOD } else { self.busy_for.saturating_sub(period) };
        let (lacks_reserve, is_congested) =
            (share(took, slot) > MAX_LOAD, reports.iter().any(EpochReport::is_congested));
        self.was_full = lacks_reserve || is_congested;

        let (entrants, mut times) = (take(&mut self.entrants), BTreeMap::<_, Duration>::new());
        for &(view, time) in reports.iter().flat_map(|report| &report.view_times) {
            *times.entry(view).or_default() += time / reports.len() as u32;
        }
        let is_outside = |view: &RelationId| trailing.contains(view) || entrants.contains_key(view);
        let outside = BTreeMap::from_iter(times.extract_if(.., |view, _| is_outside(view)));
        let joining_time = reports.iter().map(|report| report.joining_time).max().unwrap_or_default();
        let (steady, all) = reports.iter().fold((0.0, 0.0), |sum, it| (sum.0 + it.steady_cost, sum.1 + it.cost));
        let steady_part = |time: Duration| time.mul_f64(if steady > 0.0 { steady / all } else { 0.0 });
        self.last_length = steady_part(took);
        let took = steady_part(took.saturating_sub(joining_time + outside.values().sum::<Duration>()));

        let backlog = reports.iter().map(|report| report.backlog).max().filter(|_| lacks_reserve && !is_congested);
        let (backlog, offered) = (backlog.unwrap_or_default(), reports.iter().map(|it| it.offered_cost).sum::<f64>());
        let stretch = if backlog.is_zero() || steady == 0.0 { 1.0 } else { (offered / steady).max(1.0) };
        let needed = took.mul_f64(stretch);
        times.values_mut().for_each(|time| *time = steady_part(*time).mul_f64(stretch));

        // The older views first get the room to take in what their producers have had to hold back. A flood has no such claim.
        let is_draining = 2.0 * steady > all && reports.iter().any(|report| !report.held_back.is_zero());
        let load = share(took, slot).clamp(f64::from(is_draining), 1.0);
        self.steady = load.max(load.midpoint(self.steady));

        let before = (replace(&mut self.last_took, took), replace(&mut self.last_needed, needed));
        let (took_before, needed_before) = if self.is_reserved() { (took, needed) } else { before };
        // Epochs that only just meet the deadline would take for ever to clear a backlog.
        let is_late =
            took_before + took + backlog > 2 * EPOCH_DEADLINE || is_draining && took_before.min(took) > MAX_PERIOD;
        let must_shed = is_late && needed_before.min(needed) > MAX_PERIOD && !self.is_recovering;
        // A rate that has never fitted displaces only its own table's views. The others go only if epochs really are too long.
        let claiming = BTreeSet::from_iter(reports.iter().flat_map(|report| &report.claiming));
        let is_claimant =
            |view| claiming.is_empty() || catalog.with_all_upstream(view).iter().any(|it| claiming.contains(it));
        let excess = |length| {
            choose(needed, length, &times, catalog, is_claimant)
                .or_else(|| choose(needed, length, &times, catalog, |_| took > EPOCH_DEADLINE))
        };
        let mut shed = if must_shed { excess(MAX_PERIOD.mul_f64(MAX_LOAD)) } else { None }.unwrap_or_default();
        // The next epoch may take twice as long, if a slowdown has begun late in this one or begins before then.
        let is_long =
            self.last_length > EPOCH_DEADLINE / 2 && (share(took, period) > MAX_LOAD || self.last_length > MAX_PERIOD);
        let is_at_risk = is_long || period.min(MAX_PERIOD) + 2 * took > 2 * EPOCH_DEADLINE;
        let lengths = [needed.min(MAX_PERIOD).mul_f64(SAFE_LOAD), MAX_PERIOD.mul_f64(MAX_LOAD)];
        self.suspects =
            lengths.into_iter().filter(|_| is_at_risk && !self.is_recovering).find_map(excess).unwrap_or_default();

        let ranked = if entrants.is_empty() { Vec::new() } else { by_rank(catalog) };
        let mut least_left_out = f64::INFINITY;
        for view in ranked.into_iter().filter(|view| !trailing.contains(view)) {
            let Some(&Entrant { is_new, is_retry }) = entrants.get(&view) else { continue };
            let cost = share(outside.get(&view).copied().unwrap_or_default(), if is_retry { slot } else { period });
            // Only a view that is clearly cheaper returns ahead of an older one, as costs vary from trial to trial.
            if cost <= self.room(is_new) && (is_new || 2.0 * cost < least_left_out) {
                self.steady += cost;
            } else {
                least_left_out = if is_new { least_left_out } else { least_left_out.min(cost) };
                shed.push(view);
            }
        }
        shed
    }

    /// The share of the time that one more view may take.
    fn room(&self, is_new: bool) -> f64 {
        let max_load = match is_new {
            true if self.is_reserved() => 0.0,
            true => MAX_LOAD,
            false => MAX_RETURN_LOAD,
        };
        (max_load - self.steady).max((1.0 - self.steady) * NEGLIGIBLE_SHARE)
    }
}

/// The *load* of this much `time` in each `period`.
fn share(time: Duration, period: Duration) -> f64 {
    time.div_duration_f64(period.clamp(Duration::from_millis(1), MAX_PERIOD))
}

/// The views without whose `times` an epoch that `took` so long would have had this `length`, unless the tables' own writes are
/// too much for that.
fn choose(
    mut took: Duration,
    length: Duration,
    times: &BTreeMap<RelationId, Duration>,
    catalog: &Catalog,
    may_go: impl Fn(RelationId) -> bool,
) -> Option<Vec<RelationId>> {
    let negligible = times.values().sum::<Duration>() / (NEGLIGIBLE_PART * times.len().max(1) as u32);
    let mut shed = Vec::new();
    for view in by_rank(catalog).into_iter().rev() {
        let Some(&time) = times.get(&view).filter(|&&time| time > negligible && may_go(view)) else { continue };
        shed.push(view);
        took = took.saturating_sub(time);
        if took <= length {
            return Some(shed);
        }
    }
    None
}

/// All views and indexes, oldest first, but each after those that it reads.
fn by_rank(catalog: &Catalog) -> Vec<RelationId> {
    let (mut order, mut opened) = (Vec::new(), BTreeSet::new());
    let mut stack = Vec::from_iter(catalog.with_shadows().rev().map(|(id, _)| (id, false)));
    while let Some((id, is_due)) = stack.pop() {
        if is_due {
            order.push(id);
        } else if let Some(view) = catalog.get(id).and_then(|relation| relation.view())
            && opened.insert(id)
        {
            stack.push((id, true));
            stack.extend(view.plan.upstream().into_iter().chain(view.shared()).map(|input| (input, false)));
        }
    }
    order
}
