//! Load shedding: when the steady load no longer fits, the youngest views trail, so that the older ones stay fresh.
//!
//! Floods are held to their quotas, but a table's steady rate is always taken in. So a machine that slows down, or views that
//! grow dearer, show as data epochs whose steady part misses the [`EPOCH_DEADLINE`]. One may be an accident, but after two the
//! promise is lost for all views. The leader then takes views out of the epochs, lowest in rank first, until the rest leave the
//! usual reserve. While any are out, it does so again at each miss.
//!
//! A view's *rank* is its age, and whatever it reads ranks above it. So no view is made late for the sake of a younger one.
//!
//! A view that was shed catches up in the idle time like any that trails, and returns once there is room for it. Until all are
//! back, the cluster is full for new views.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::{Catalog, EPOCH_DEADLINE, EpochReport, Overrun, RelationId};

use super::load::{DataEpoch, MAX_LOAD, MAX_PERIOD};

/// The load up to which views return. It lies between what shedding leaves and the deadline, so they are not shed again at once.
const MAX_RETURN_LOAD: f64 = 0.9;
/// A view that takes under one part in this many of the mean is never shed. All such views together take less than that part.
const NEGLIGIBLE_PART: u32 = 10;

#[derive(Default)]
pub(super) struct Shedding {
    /// The share of the time that data epochs' steady parts take, and the room that has been given away. It rises at once, and
    /// falls by half of the way with each data epoch, so that one quick epoch brings no view back.
    load: f64,
    /// The steady part of the last data epoch.
    last_took: Duration,
}

impl Shedding {
    /// Takes all `reports` of a data epoch, at whose end these views are `trailing`. Returns the views to shed.
    pub fn observe(
        &mut self,
        data_epoch: DataEpoch,
        reports: &[EpochReport],
        catalog: &Catalog,
        trailing: &BTreeSet<RelationId>,
    ) -> Vec<RelationId> {
        let (steady, all) = reports.iter().fold((0.0, 0.0), |sum, it| (sum.0 + it.steady_cost, sum.1 + it.cost));
        let steady_part = |time: Duration| time.mul_f64(if steady > 0.0 { steady / all } else { 0.0 });
        let (mut took, mut times) = (steady_part(data_epoch.took), BTreeMap::<_, Duration>::new());
        for &(view, time) in reports.iter().flat_map(|report| &report.view_times) {
            let time = steady_part(time) / reports.len() as u32;
            match trailing.contains(&view) {
                true => took = took.saturating_sub(time),
                false => *times.entry(view).or_default() += time,
            }
        }
        // The older views first get the room to take in what their producers have had to hold back. A flood has no such claim.
        let is_draining = 2.0 * steady > all && reports.iter().any(|report| !report.held_back.is_zero());
        let load = DataEpoch { took, ..data_epoch }.load().clamp(f64::from(is_draining), 1.0);
        self.load = load.max(load.midpoint(self.load));

        let before = std::mem::replace(&mut self.last_took, took);
        let before = if is_overloaded(reports) { took } else { before };
        let misses = before.min(took) > MAX_PERIOD && before + took > 2 * EPOCH_DEADLINE;
        if misses { choose(took, &times, catalog) } else { Vec::new() }
    }

    /// Takes room for a view whose catching up takes this `share` of a worker's threads, if there is enough. It counts twice
    /// until the next data epoch, as the view brings its last changes along.
    pub fn readmit(&mut self, share: f64) -> bool {
        let fits = self.load + share <= MAX_RETURN_LOAD;
        self.load += if fits { 2.0 * share } else { 0.0 };
        fits
    }
}

/// Whether a view that was shed has yet to return, by all `reports` of an epoch.
pub(super) fn is_overloaded(reports: &[EpochReport]) -> bool {
    reports[0].builds.iter().any(|part| part.overrun == Some(Overrun::Overload))
}

/// The views without whose `times` an epoch that `took` so long would have left the reserve. If the tables' own writes are too
/// much for that, there are none.
fn choose(mut took: Duration, times: &BTreeMap<RelationId, Duration>, catalog: &Catalog) -> Vec<RelationId> {
    let negligible = times.values().sum::<Duration>() / (NEGLIGIBLE_PART * times.len().max(1) as u32);
    let mut shed = Vec::new();
    for view in by_rank(catalog).into_iter().rev() {
        let Some(&time) = times.get(&view).filter(|&&time| time > negligible) else { continue };
        shed.push(view);
        took = took.saturating_sub(time);
        if took <= MAX_PERIOD.mul_f64(MAX_LOAD) {
            return shed;
        }
    }
    Vec::new()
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
