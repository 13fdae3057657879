//! Admission: which new views the epochs have room for. Nothing is predicted.
//!
//! A view that has caught up enters *on trial*, in a data epoch that doesn't commit. It runs after the others, and is stopped if the
//! epoch reaches a deadline, so a trial costs only time that was spare. The next barrier commits at once. It takes the view out again
//! unless the trial fitted the [room](Load::room), so no commit has had it readable.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use seamline_core::{Catalog, EpochReport, RelationId, Trial};

use super::{DataEpoch, Load, MAX_OCCUPANCY, MAX_PERIOD, share};

/// A view that has caught up, and is to enter the epochs on trial.
#[derive(Clone, Copy)]
pub(crate) struct Entrant {
    /// Whether it has failed a trial. A first trial comes as early as it can, which overstates a fixed cost. Any other has the changes
    /// of a whole [`MAX_PERIOD`].
    pub(crate) is_retry: bool,
}

#[derive(Default)]
pub(crate) struct Admission {
    entrants: BTreeMap<RelationId, Entrant>,
}

impl Admission {
    /// Puts a view on trial in the next epoch, which must be a data epoch.
    pub(crate) fn enter(&mut self, view: RelationId, entrant: Entrant) {
        self.entrants.insert(view, entrant);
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
        reports: &[EpochReport],
        (catalog, trailing): (&Catalog, &BTreeSet<RelationId>),
    ) -> Vec<RelationId> {
        let (entrants, mut times) = (take(&mut self.entrants), BTreeMap::<_, Duration>::new());
        let all_times = reports.iter().flat_map(|report| &report.view_times);
        for &(view, time) in all_times.filter(|(view, _)| trailing.contains(view) || entrants.contains_key(view)) {
            *times.entry(view).or_default() += time / reports.len() as u32;
        }
        load.observe(epoch, times.values().sum(), reports);

        let ranked = if entrants.is_empty() { Vec::new() } else { by_rank(catalog) };
        let mut left_out = Vec::new();
        for view in ranked.into_iter().filter(|view| !trailing.contains(view)) {
            let Some(&Entrant { is_retry }) = entrants.get(&view) else { continue };
            let time = times.get(&view).copied().unwrap_or_default();
            match share(time, if is_retry { epoch.slot } else { epoch.period }) {
                cost if cost <= load.room() => load.add(cost),
                _ => left_out.push(view),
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
            stack.extend(view.plan.upstream().into_iter().chain(view.shared()).map(|input| (input, false)));
        }
    }
    order
}
