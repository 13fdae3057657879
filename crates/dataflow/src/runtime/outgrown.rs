//! Which views have outgrown their broadcast joins, and are to be built again with partitioned ones.
//!
//! Rescanning is renting, and storing the large side by the join key is buying, as in the ski rental problem. A flow buys once
//! its rescans have cost as much more than the upkeep of partitioned joins as it would cost to build those. So all the time that
//! it ever loses to rescans is about that of one backfill, and a flow whose small sides seldom change never stores its large one.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::expr::Expr;
use seamline_core::{Outgrown, RelationId};
use seamline_store::State;

use super::Dataflow;
use super::rebuild::live_rows;
use crate::Host;
use crate::graph::{Flow, list_index_candidates};
use crate::host::spending::{FlowNumber, FlowWork};
use crate::operator::{Operator, Pipeline, Probed};

/// The nanoseconds that a partitioned join takes to store a row of its large side in a backfill, or to read it back by its key.
const STORED_ROW_NANOS: u64 = 100;
/// The same for a change to that side, which is also flushed and compacted.
const CHANGE_NANOS: u64 = 1000;
/// The same for its further flows and runs in each commit, however few the changes.
const COMMIT_NANOS: u64 = 500_000;
/// The stages and barriers of a shadow cost about as much as storing this many rows.
const SHADOW_ROWS: u64 = 1_000_000;
/// The nanoseconds that a rescan takes for a row if it only compares stored columns in memory, and at least if it does more.
const STORED_KEY_NANOS: f64 = 1.5;
const OTHER_KEY_NANOS: f64 = 25.0;
/// The share of the memory, as a divisor, that the small side of a broadcast join may take. Its changes are unpacked whole.
const SMALL_SIDE_SHARE: u64 = 8;

/// The account of each flow that has broadcast joins.
pub(super) type RescanCosts = BTreeMap<(RelationId, FlowNumber), RescanCost>;

#[derive(Default)]
pub(super) struct RescanCost {
    /// The flow's work as of the last commit.
    seen: FlowWork,
    /// The most nanoseconds that partitioned joins would have saved, for each join, had they taken over at some earlier commit.
    lost_nanos: u64,
}

impl RescanCost {
    /// Takes all the `work` up to a commit of a flow with so many `joins`. Returns whether that has lost as much as storing its `rows` costs.
    fn observe(&mut self, work: FlowWork, joins: usize, rows: u64) -> bool {
        let seen = std::mem::replace(&mut self.seen, work);
        let since = |of: fn(&FlowWork) -> u64| of(&work).saturating_sub(of(&seen));
        let searching = since(|it| it.rescans.time.as_nanos() as u64);
        let rent = searching.saturating_sub(STORED_ROW_NANOS * since(|it| it.rescans.matches)) / joins as u64;
        let upkeep = COMMIT_NANOS + CHANGE_NANOS * since(|it| it.maintenance.rows);
        self.lost_nanos = (self.lost_nanos + rent).saturating_sub(upkeep);
        self.lost_nanos > STORED_ROW_NANOS * rows
    }
}

impl Dataflow {
    /// The ready views whose broadcast joins have become too costly here, as of a commit: by the time that their rescans have
    /// taken, or by an estimate, as the first rescan of a table that has grown may already be too long.
    pub(super) fn outgrown(&mut self) -> Vec<Outgrown> {
        let (mut known, mut views) = (std::mem::take(&mut self.rescan_costs), Vec::new());
        for flow in self.views.values().flat_map(|view| &view.graph.flows) {
            let Operator::Pipeline(pipeline) = &flow.operator else { continue };
            let mut cost = known.remove(&(flow.view(), flow.number)).unwrap_or_default();
            let work = self.host.spending.of_flows(flow.view()).remove(&flow.number).unwrap_or_default();
            let rows = live_rows(&self.state.trace(flow.inputs[0])) + SHADOW_ROWS;
            if cost.observe(work, pipeline.probes.len(), rows)
                || is_too_large(&self.host, &self.state, flow, pipeline, work)
            {
                views.push(flow.view());
            }
            self.rescan_costs.insert((flow.view(), flow.number), cost);
        }
        views.dedup();
        let outgrown = |id: RelationId| {
            let definition =
                self.catalog.get(id).filter(|it| it.is_ready())?.view().filter(|it| !it.keeps_broadcasts)?;
            let key = self.views[&id].graph.layout().key_columns();
            let mut new = Some(definition.without_broadcasts(key.clone())).filter(|new| new.plan != definition.plan)?;
            list_index_candidates(&self.catalog, &mut new);
            Some(Outgrown { view: id, key, index_candidates: new.index_candidates })
        };
        views.into_iter().filter_map(outgrown).collect()
    }
}

/// Whether a flow's broadcast joins are too large: for the time of a rescan, or for the memory of a small side.
fn is_too_large(host: &Host, state: &State, flow: &Flow, pipeline: &Pipeline, work: FlowWork) -> bool {
    let scanned = state.trace(flow.inputs[0]);
    let is_stored = |probe: &Probed| {
        probe.key.as_ref().is_some_and(|key| key.iter().all(|value| matches!(value.expr(), Expr::Column(_))))
    };
    let nanos_per_row = match () {
        () if pipeline.probes.iter().all(is_stored) && scanned.bytes_in_bucket() <= host.memory_bytes / 2 => {
            STORED_KEY_NANOS
        }
        () if pipeline.probes.iter().all(|probe| probe.key.is_none() || is_stored(probe)) => OTHER_KEY_NANOS,
        // A key that is computed may cost anything, up to all that the flow takes for a row.
        () => {
            let samples = [work.backfill, work.maintenance].into_iter();
            let samples = samples.filter(|work| work.rows >= host.tuning.batch_rows as u64);
            samples
                .map(|work| work.time.as_nanos() as f64 / work.rows as f64)
                .fold(f64::NAN, f64::min)
                .max(OTHER_KEY_NANOS)
        }
    };
    let rescan = Duration::from_secs_f64(live_rows(&scanned) as f64 * nanos_per_row / 1e9 / host.threads as f64);
    let small_sides = flow.inputs[1..].iter().map(|&input| state.trace(input));
    let small_bytes = small_sides.map(|it| live_rows(&it) * it.row_bytes() as u64).max().unwrap_or(0);
    rescan > host.tuning.max_rescan || small_bytes > host.tuning.output_bytes / SMALL_SIDE_SHARE
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::broadcast::RescanWork;

    /// The commit at which a join of 10M rows is outgrown. Each has the milliseconds of its rescans, their matches, and its changes.
    fn outgrown_at(commits: impl IntoIterator<Item = (u64, u64, u64)>) -> Option<usize> {
        let (mut cost, mut work) = (RescanCost::default(), FlowWork::default());
        commits.into_iter().position(|(millis, matches, changes)| {
            work.rescans += RescanWork { time: Duration::from_millis(millis), matches };
            work.maintenance.rows += changes;
            cost.observe(work, 1, 10_000_000)
        })
    }

    #[test]
    fn steady_rescans_end_once_they_have_cost_a_backfill_however_long_the_view_was_cheap_before() {
        let steady = [(60, 100, 10_000); 100];
        assert_eq!(outgrown_at(steady), Some(20));
        assert_eq!(outgrown_at([(0, 0, 10_000); 1000].into_iter().chain(steady)), Some(1020));
    }

    #[test]
    fn rescans_stay_if_they_are_rare_or_widely_shared_or_find_much() {
        assert_eq!(outgrown_at((0..10_000).map(|commit| (if commit % 10 == 0 { 60 } else { 0 }, 0, 10_000))), None);
        assert_eq!(outgrown_at([(2, 100, 10_000); 1000]), None);
        assert_eq!(outgrown_at([(60, 1_000_000, 0); 1000]), None);
    }
}
