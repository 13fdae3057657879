//! Holds the upkeep of each owner's views to its `view_cpu_limit`.
//!
//! > Over any stretch of time, an owner's views take the cores of its limit, one burst, and the work that was under way.
//!
//! Each owner has two token buckets of processor time. One pays for the work in epochs. When it is empty, the owner's costliest views
//! trail, until the rest fit. The other pays for all work, and holds only one period's worth. While it is empty, the views that trail
//! take no steps. So they get only what the rest leave, their catching up makes no further view trail, and it has no burst of its own.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use seamline_core::access::Principal;
use seamline_core::{Catalog, RelationId};

use super::MAX_PERIOD;
use crate::PROMISED_STALENESS;
use crate::reports::Reports;

#[derive(Default)]
pub(crate) struct Owners {
    /// The processor seconds that each has taken from its two buckets, and that time has yet to give back.
    spent: BTreeMap<Principal, Spent>,
    /// See [`seamline_core::Allowance::over_limit`].
    pub(crate) over_limit: BTreeSet<RelationId>,
}

#[derive(Clone, Copy, Default)]
struct Spent {
    in_epochs: f64,
    in_all: f64,
}

impl Owners {
    /// Takes all `reports` of an epoch that has ended so long after the last. If it was a data epoch, it took in the changes of a
    /// `period`. Returns the views that are to trail, besides those that are `trailing`.
    pub(crate) fn observe(
        &mut self,
        (elapsed, period): (Duration, Option<Duration>),
        reports: &Reports,
        (catalog, trailing): (&Catalog, &BTreeSet<RelationId>),
    ) -> Vec<RelationId> {
        let mut by_owner = BTreeMap::<_, (f64, Vec<_>)>::new();
        for (view, owner, cores) in catalog.limited_views() {
            by_owner
                .entry(owner)
                .or_insert((cores, Vec::new()))
                .1
                .push((view, reports.upkeep_times.get(&view).copied().unwrap_or_default()));
        }
        let (before, mut detached) = (take(&mut self.spent), Vec::new());
        self.over_limit.clear();
        for (owner, (cores, views)) in by_owner {
            let is_outside = |view| trailing.contains(&view) || catalog.get(view).is_none_or(|it| !it.is_named());
            let (outside, mut inside): (Vec<_>, Vec<_>) = views.into_iter().partition(|(view, _)| is_outside(*view));
            let seconds = |views: &[(_, Duration)]| views.iter().map(|(_, time)| time.as_secs_f64()).sum::<f64>();
            let (refill, burst) = (cores * elapsed.as_secs_f64(), cores * PROMISED_STALENESS.as_secs_f64());
            let Spent { in_epochs, in_all } = before.get(&owner).copied().unwrap_or_default();
            let mut spent = Spent {
                in_epochs: (in_epochs + seconds(&inside) - refill).max(0.0),
                in_all: (in_all + seconds(&inside) + seconds(&outside) - refill).max(0.0),
            };
            if let Some(period) = period.filter(|_| spent.in_epochs > burst) {
                inside.sort_by_key(|&(view, time)| Reverse((time, view)));
                let mut excess = seconds(&inside) - cores * period.as_secs_f64();
                for (view, time) in inside {
                    if excess > 0.0 {
                        // The views that stay get no second burst, and owe nothing. The other bucket keeps the debt.
                        (spent.in_epochs, excess) = (burst, excess - time.as_secs_f64());
                        detached.push(view);
                    }
                }
            }
            let is_in_debt = spent.in_all > cores * MAX_PERIOD.as_secs_f64();
            self.over_limit.extend(outside.iter().map(|(view, _)| view).filter(|_| is_in_debt));
            self.spent.insert(owner, spent);
        }
        self.over_limit.extend(&detached);
        detached
    }
}
