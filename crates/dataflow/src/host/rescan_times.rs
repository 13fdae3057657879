//! Which views have outgrown their broadcast joins, by the processor time that finding the large side's rows has taken.
//!
//! A [local index](seamline_store::LocalIndex) makes that time follow the rows that are found. Three cases are left: a key that the large
//! side doesn't have by itself, a worker without room for the index, and keys with so many rows that the query had better sum those first.
//!
//! There, searching is renting and a partitioned join is buying, as in the ski rental problem. A view buys once its searches have cost as
//! much as that would, beyond its upkeep. So it never loses more than about one backfill to them. Views that share a pass have equal shares
//! of it. Rent is paid in steps as in epochs, or a view that its rescans keep out of the epochs would never buy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::RelationId;
use seamline_store::ArrangementId;

/// What a partitioned join takes to store a row of its large side in a backfill, and for each change to that side.
const BUILD_PER_ROW: Duration = Duration::from_nanos(100);
const UPKEEP_PER_CHANGE: Duration = Duration::from_nanos(200);
/// What the stages of a shadow take however few its rows are, and a partitioned join's flows and runs in each epoch.
const FIXED_BUILD: Duration = Duration::from_millis(500);
const FIXED_UPKEEP: Duration = Duration::from_millis(1);

/// Whether an unfinished view is to start again with partitioned joins, given the time of all its `steps`, and of those `rescans`
/// among them that have followed its scans. A rescan costs the same however few changes it catches up on, so a view for which
/// one takes longer than the pause between two changes never catches up. Starting again costs what its other steps have.
pub(crate) fn costs_a_backfill(rescans: Duration, steps: Duration) -> bool {
    rescans > FIXED_BUILD + steps.saturating_sub(rescans)
}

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
}

/// The views that are to buy.
#[derive(Default)]
pub(crate) struct SlowRescans {
    confirmed: BTreeSet<RelationId>,
    /// The time that each view would have saved with partitioned joins.
    lost: BTreeMap<RelationId, Duration>,
}

impl SlowRescans {
    /// Adds up what the rescans of an epoch with so many `changes` have lost each view, given the `rows` of each arrangement.
    /// Those of an arrangement for which none are given are about to end anyway.
    pub fn charge_rent(&mut self, times: &RescanTimes, changes: u64, rows: impl Fn(ArrangementId) -> Option<u64>) {
        let upkeep = FIXED_UPKEEP + UPKEEP_PER_CHANGE.mul_f64(changes as f64);
        for (&scanned, (time, views)) in &times.0 {
            let Some(rows) = rows(scanned) else { continue };
            let price = FIXED_BUILD + BUILD_PER_ROW.mul_f64(rows as f64);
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

    #[test]
    fn a_view_buys_once_its_share_of_the_rescans_has_cost_a_backfill() {
        let epochs_until_found = |views: u32| {
            let (mut slow, mut times) = (SlowRescans::default(), RescanTimes::default());
            let scanned = ArrangementId { relation: RelationId(0), index: 0 };
            (0..views).for_each(|view| times.add(scanned, RelationId(view), Duration::from_millis(33) / views));
            (1..10_000).find(|_| {
                slow.charge_rent(&times, 10_000, |_| Some(10_000_000));
                !slow.take().is_empty()
            })
        };
        assert_eq!([1, 30].map(epochs_until_found), [Some(51), None]);
    }
}
