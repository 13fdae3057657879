//! Which views have outgrown their broadcast joins, by the processor time that their rescans have taken.
//!
//! A rescan costs as much however few keys have changed, and grows with its table. So it is a fixed cost of each epoch, which no
//! [quota](super::quota) can lower. All of a worker's rescans share one limit. Beyond that, the views with a real share of the time
//! are *costly*. Those that rescan one arrangement do so in one pass, and have equal shares of it: for many views, that pass is
//! cheaper than a partitioned join for each.
//!
//! Below that limit, rescanning is renting and a partitioned join is buying, as in the ski rental problem. A view buys once its
//! rescans have cost as much as that would, beyond its upkeep. So it never loses more than about one backfill to them. Rent
//! is paid in steps as in epochs, or a view that its rescans keep out of the epochs would never buy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::RelationId;
use seamline_store::ArrangementId;

/// A view whose share is less than one part in this many of the limit is not costly.
const BLAMELESS: u32 = 8;

/// What a partitioned join takes to store a row of its large side in a backfill, and for each change to that side.
const BUILD_PER_ROW: Duration = Duration::from_nanos(100);
const UPKEEP_PER_CHANGE: Duration = Duration::from_nanos(200);
/// What the stages of a shadow take however few its rows are, and a partitioned join's flows and runs in each epoch.
const FIXED_BUILD: Duration = Duration::from_millis(500);
const FIXED_UPKEEP: Duration = Duration::from_millis(1);

/// For each arrangement that one epoch has rescanned: the time that it took, and for which views.
#[derive(Default)]
pub(crate) struct RescanTimes(BTreeMap<ArrangementId, (Duration, BTreeSet<RelationId>)>);

impl RescanTimes {
    /// Notes the `time` that one of a view's tasks has spent on rescans of `scanned`, if any.
    pub fn add(&mut self, scanned: ArrangementId, view: RelationId, time: Duration) {
        if !time.is_zero() {
            let (sum, views) = self.0.entry(scanned).or_default();
            *sum += time;
            views.insert(view);
        }
    }

    pub fn total(&self) -> Duration {
        self.0.values().map(|(time, _)| *time).sum()
    }

    fn costly(&self, limit: Duration) -> BTreeSet<RelationId> {
        let is_over = self.total() > limit;
        let costly = self.0.values().filter(|(time, views)| is_over && *time / views.len() as u32 > limit / BLAMELESS);
        costly.flat_map(|(_, views)| views).copied().collect()
    }
}

/// The views that were costly in two epochs with rescans in a row. One alone may have had cold caches.
#[derive(Default)]
pub(crate) struct SlowRescans {
    /// Those that were costly in the last such epoch.
    suspected: BTreeSet<RelationId>,
    confirmed: BTreeSet<RelationId>,
    /// The time that each view would have saved with partitioned joins.
    lost: BTreeMap<RelationId, Duration>,
}

impl SlowRescans {
    /// Takes the `times` of an epoch, whose `limit` is for all threads together.
    pub fn observe(&mut self, times: &RescanTimes, limit: Duration) {
        if !times.0.is_empty() {
            let costly = times.costly(limit);
            self.confirmed.extend(costly.intersection(&self.suspected));
            self.suspected = costly;
        }
    }

    /// Adds up what the rescans of an epoch with so many `changes` have lost each view, given the `rows` of each arrangement.
    pub fn charge_rent(&mut self, times: &RescanTimes, changes: u64, rows: impl Fn(ArrangementId) -> u64) {
        let upkeep = FIXED_UPKEEP + UPKEEP_PER_CHANGE.mul_f64(changes as f64);
        for (&scanned, (time, views)) in &times.0 {
            let price = FIXED_BUILD + BUILD_PER_ROW.mul_f64(rows(scanned) as f64);
            for &view in views {
                match (self.lost.remove(&view).unwrap_or_default() + *time / views.len() as u32).checked_sub(upkeep) {
                    Some(lost) if lost > price => _ = self.confirmed.insert(view),
                    lost => self.lost.extend(lost.map(|lost| (view, lost))),
                }
            }
        }
    }

    /// The views that have been found since the last call.
    pub fn take(&mut self) -> BTreeSet<RelationId> {
        std::mem::take(&mut self.confirmed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The views that are found after these epochs, with a limit of 160 ms. Each lists the tables that it has rescanned: the
    /// milliseconds of the pass, and how many views shared it. The views of the n-th table are numbered from 100 n.
    fn found(epochs: &[&[(u64, u32)]]) -> Vec<u32> {
        let mut slow = SlowRescans::default();
        for passes in epochs {
            let mut times = RescanTimes::default();
            for (table, &(millis, views)) in (0..).zip(*passes) {
                let scanned = ArrangementId { relation: RelationId(table), index: 0 };
                for view in 0..views {
                    let time = if view == 0 { Duration::from_millis(millis) } else { Duration::from_micros(1) };
                    times.add(scanned, RelationId(100 * table + view), time);
                }
            }
            slow.observe(&times, Duration::from_millis(160));
        }
        slow.take().into_iter().map(|view| view.0).collect()
    }

    #[test]
    fn rescans_that_each_fit_are_too_slow_together_and_all_who_share_a_pass_are_found() {
        let (fitting, slow) = (&[(70, 2), (70, 1), (5, 1)], &[(90, 2), (90, 1), (5, 1)]);
        assert_eq!(found(&[fitting, fitting]), [0; 0]);
        assert_eq!(found(&[slow, &[], slow, fitting]), [0, 1, 100]);
    }

    #[test]
    fn a_view_buys_once_its_share_of_the_rescans_has_cost_a_backfill() {
        let epochs_until_found = |views: u32| {
            let (mut slow, mut times) = (SlowRescans::default(), RescanTimes::default());
            let scanned = ArrangementId { relation: RelationId(0), index: 0 };
            (0..views).for_each(|view| times.add(scanned, RelationId(view), Duration::from_millis(33) / views));
            (1..10_000).find(|_| {
                slow.charge_rent(&times, 10_000, |_| 10_000_000);
                !slow.take().is_empty()
            })
        };
        assert_eq!([1, 30].map(epochs_until_found), [Some(51), None]);
    }

    #[test]
    fn one_slow_epoch_is_no_reason_and_nor_is_a_pass_that_many_views_share() {
        assert_eq!(found(&[&[(900, 1)], &[(90, 1)], &[(900, 1)]]), [0; 0]);
        assert_eq!(found(&[&[(200, 50)], &[(200, 50)]]), [0; 0]);
    }
}
