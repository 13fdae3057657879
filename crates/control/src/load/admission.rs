//! Admission: which new views the epochs have room for.
//!
//! Most views cost far less than the [room](Load::room), and their builds show it: see [`BuildProgress::upkeep`]. Such a view enters
//! as soon as it has caught up. That figure is pessimistic, so it never keeps a view out.
//!
//! But a build can't show what lies behind a filter that only later rows pass, such as one on time. So the figure doesn't count if no row
//! has passed. If a few have, it may be too low. So until a data epoch has measured a view, it keeps as much room from others as an
//! ordinary view's budget would let it take. However many enter together, only the last can then take more than there was.
//!
//! Any other view enters *on trial*, in a data epoch that doesn't commit. It runs after the others, and is stopped if the
//! epoch reaches a deadline, so a trial costs only time that was spare. The next barrier commits at once. It takes the view out again
//! unless the trial fitted the room, so no commit has had it readable.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use seamline_core::{BuildProgress, Catalog, RelationId, Trial};

use super::{DataEpoch, Load, MAX_OCCUPANCY, MAX_PERIOD, share};
use crate::reports::Reports;

/// A view that has caught up, and is to enter the epochs on trial.
#[derive(Clone, Copy)]
pub(crate) struct Entrant {
    /// The least time whose changes its trial is to have. A first trial comes as early as it can, which overstates a fixed cost.
    /// The second has a period in which that cost would fit twice, and any other has a whole [`MAX_PERIOD`].
    pub(crate) period: Duration,
}

/// The processor seconds for each change that a view may take before its budget counts any excess, and how many times the least that a
/// build puts down for a change that is.
const BUDGET_PER_CHANGE: f64 = 10e-6;
const MAX_UNDERESTIMATE: f64 = 10.0;
/// By what part a view may cost more than the shortest trial shows. That has the changes of a few batches, and may have missed one.
const MAX_TRIAL_ERROR: f64 = 0.5;

#[derive(Default)]
pub(crate) struct Admission {
    entrants: BTreeMap<RelationId, Entrant>,
    /// The views that have entered without a trial since the last data epoch, each with the share of the time that it may take.
    unmeasured: BTreeMap<RelationId, f64>,
    /// The [`Entrant::period`] of each view whose second trial is to come.
    second_periods: BTreeMap<RelationId, Duration>,
}

impl Admission {
    /// Whether a view may enter without a trial, by all workers' reports of it. If so, its room is set aside.
    pub(crate) fn admit_at_once(&mut self, load: &mut Load, view: RelationId, whole: &BuildProgress) -> bool {
        let upkeep = whole.upkeep.filter(|_| !whole.has_passed_nothing);
        let room = load.room() - self.unmeasured.values().sum::<f64>();
        let cost = upkeep.map(|time| share(time, MAX_PERIOD)).filter(|&cost| cost <= room);
        if let Some(cost) = cost {
            let at_worst = (BUDGET_PER_CHANGE * load.changes_per_thread).min(MAX_UNDERESTIMATE * cost);
            self.unmeasured.insert(view, cost.max(at_worst));
            load.draw(cost);
        }
        cost.is_some()
    }

    /// The terms of a view's next trial.
    pub(crate) fn entrant(&self, view: RelationId, has_failed: bool) -> Entrant {
        let retry = self.second_periods.get(&view).copied().unwrap_or(MAX_PERIOD);
        Entrant { period: if has_failed { retry } else { Duration::ZERO } }
    }

    /// Forgets the views that `catalog` doesn't have.
    pub(crate) fn retain(&mut self, catalog: &Catalog) {
        self.unmeasured.retain(|view, _| catalog.get(*view).is_some());
        self.second_periods.retain(|view, _| catalog.get(*view).is_some());
    }

    /// Puts a view on trial in the next epoch, which must be a data epoch.
    pub(crate) fn enter(&mut self, view: RelationId, entrant: Entrant) {
        self.entrants.insert(view, entrant);
        self.second_periods.remove(&view);
    }

    /// Forgets the trial of a generation that has ended.
    pub(crate) fn cancel_trial(&mut self) {
        self.entrants.clear();
    }

    /// That of the next data epoch.
    pub(crate) fn trial(&self) -> Trial {
        Trial { views: self.entrants.keys().copied().collect(), deadline: MAX_PERIOD.mul_f64(MAX_OCCUPANCY) }
    }

    /// Takes all `reports` of a data epoch, at whose end these views are `trailing`, and tells the `load` of it. Returns the entrants
    /// that don't fit.
    pub(crate) fn judge(
        &mut self,
        load: &mut Load,
        epoch: DataEpoch,
        reports: &Reports,
        (catalog, trailing): (&Catalog, &BTreeSet<RelationId>),
    ) -> Vec<RelationId> {
        let entrants = take(&mut self.entrants);
        // A trial has the changes of only a part of its slot, so the load can't tell from it what the latest views take.
        let (is_trial, mut latest) = (!entrants.is_empty(), take(&mut self.unmeasured));
        latest.retain(|view, _| is_trial && !trailing.contains(view));
        let is_apart = |view| trailing.contains(view) || entrants.contains_key(view) || latest.contains_key(view);
        let apart = reports.view_times.iter().filter(|(view, _)| is_apart(*view));
        let times = BTreeMap::from_iter(apart.map(|(&view, &time)| (view, time / reports.workers.len() as u32)));
        load.observe((epoch, is_trial), times.values().sum(), &reports.workers);
        let error = MAX_TRIAL_ERROR * (1.0 - share(epoch.period, MAX_PERIOD)).max(0.0);
        let at_most = |time| share(time, epoch.period) * (1.0 + error);
        latest.keys().filter_map(|view| times.get(view)).for_each(|&time| load.add(at_most(time)));

        let ranked = if entrants.is_empty() { Vec::new() } else { by_rank(catalog) };
        let mut left_out = Vec::new();
        for view in ranked.into_iter().filter(|view| !trailing.contains(view)) {
            let Some(&Entrant { period }) = entrants.get(&view) else { continue };
            let time = times.get(&view).copied().unwrap_or_default();
            match if period == MAX_PERIOD { share(time, epoch.slot) } else { at_most(time) } {
                cost if cost <= load.room() => load.add(cost),
                _ => {
                    let fitting = MAX_PERIOD.mul_f64((2.0 * share(time, MAX_PERIOD) / load.room().max(0.01)).min(1.0));
                    self.second_periods.extend(period.is_zero().then_some((view, fitting)));
                    left_out.push(view);
                }
            }
        }
        left_out
    }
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
            stack.extend(view.upstream().into_iter().chain(view.shared()).map(|input| (input, false)));
        }
    }
    order
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shorter_a_trial_is_the_more_room_a_view_keeps_beyond_what_it_took() {
        for (milliseconds, kept) in [(200, 0.29), (1000, 0.25), (2000, 0.2)] {
            let (mut admission, mut load, view) = (Admission::default(), Load::default(), RelationId(1));
            let (room, period) = (load.room(), Duration::from_millis(milliseconds));
            admission.unmeasured.insert(view, 0.0);
            admission.enter(RelationId(2), admission.entrant(RelationId(2), false));
            let (workers, view_times) = (vec![Default::default()], [(view, period / 5)].into());
            let reports = Reports { workers, view_times, ..Reports::default() };
            let epoch = DataEpoch { took: period / 5, period, slot: MAX_PERIOD };
            admission.judge(&mut load, epoch, &reports, (&Catalog::default(), &BTreeSet::new()));
            assert!((room - load.room() - kept).abs() < 0.001, "{} of {room} is left", load.room());
        }
    }
}
