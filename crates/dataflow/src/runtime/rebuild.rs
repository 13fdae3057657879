//! What a worker measures for the leader to decide whether a view is to be built again, in a
//! [shadow](seamline_core::catalog::Shadow): the changes that wait for it, and the size of its broadcast joins.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::expr::Expr;
use seamline_core::{BuildProgress, Outgrown, RelationId};
use seamline_store::{State, Trace};

use super::Dataflow;
use super::view::View;
use crate::backfill::Lags;
use crate::graph::{ERRORS, Flow, list_index_candidates, rows_of};
use crate::host::rescan_times::{RescanTimes, costs_a_backfill};
use crate::operator::{Operator, Pipeline, Probed};
use crate::output::Transform;
use crate::scalar::Scalar;
use crate::{Host, Tuning};

/// The nanoseconds that a rescan takes for a row if it only compares stored columns in memory, and at least if it does more.
const STORED_KEY_NANOS: f64 = 1.5;
const OTHER_KEY_NANOS: f64 = 25.0;
/// The share of the memory, as a divisor, that the small side of a broadcast join may take. Its changes are unpacked whole.
const SMALL_SIDE_SHARE: u64 = 8;

impl Dataflow {
    /// Stops the catching up of each trailing view that waits for its shadow. One whose backlog here has just become large
    /// enough for a shadow stops for this epoch, until the leader has heard of that.
    pub(super) fn note_backlogs(&mut self) {
        let stale = self.scheduler.lags.stale();
        for view in self.views.values_mut().filter(|view| view.is_new()) {
            let lags = view.backfills().any(|(flow, it)| it.epoch() < Some(flow.needed_epoch(&self.state, stale)));
            let backlog = lags.then(|| backlog(view, &self.state, &self.scheduler.lags, &self.host.tuning));
            view.build.as_mut().expect("it is new").backlog = backlog.unwrap_or_default();
        }
        let superseded = BTreeSet::from_iter(self.catalog.superseded());
        for (id, view) in self.views.iter_mut().filter(|(_, view)| view.overrun().is_some()) {
            let backlog = backlog(view, &self.state, &self.scheduler.lags, &self.host.tuning);
            let build = view.build.as_mut().expect("it trails");
            let [was_large, is_large] = [std::mem::replace(&mut build.backlog, backlog), backlog]
                .map(|(waiting_rows, input_rows)| BuildProgress::is_cheaper_anew(waiting_rows, input_rows));
            build.is_held = superseded.contains(id) || is_large && !was_large;
            if superseded.contains(id) {
                build.abandon_steps();
            }
        }
    }

    /// Tells the shadows of outgrown views whether anyone waits for them. They take load away, so they then wait for no room.
    pub(super) fn note_awaited_shadows(&mut self, is_overloaded: bool) {
        for (id, relation, _) in self.catalog.shadows() {
            let is_awaited = |of: &_| is_overloaded || self.views.get(of).is_some_and(|view| view.overrun().is_some());
            let outgrown = relation.view().and_then(|view| view.relieves());
            let relieves = outgrown.filter(is_awaited);
            if let Some(build) = self.views.get_mut(&id).and_then(|view| view.build.as_mut()) {
                (build.relieves, build.is_unawaited) = (relieves, outgrown != relieves);
            }
        }
    }

    /// Brings the hash tables and the local indexes of broadcast joins up to a commit.
    pub(super) fn tend_broadcasts(&mut self) {
        self.host.broadcasts.cache.tick();
        self.host.broadcasts.cache.trim(self.host.tuning.broadcast_bytes());
        let flows = self.views.values().filter(|view| !view.is_new()).flat_map(|view| &view.graph.flows);
        let searches = flows.filter_map(|flow| match &flow.operator {
            Operator::Pipeline(pipeline) => Some(pipeline.searches(flow.inputs[0])),
            _ => None,
        });
        self.indexer.follow(&self.host, &self.state, searches.flatten());
    }

    /// The views whose broadcast joins have become too large here: by the time that their rescans have taken, or by an
    /// estimate, as the first rescan of a table that has grown may already be too long. Also those whose recursions are running out of levels.
    ///
    /// Ready views are judged only at a commit. An unfinished one is in each epoch, as the leader may admit it after any.
    pub(super) fn outgrown(&mut self, is_commit: bool) -> Vec<Outgrown> {
        let slow = match is_commit {
            true => &self.slow_rescans.take() | &self.refills.outgrown(&self.host, &self.state, &self.views),
            false => BTreeSet::new(),
        };
        let outgrown = |(&id, view): (&RelationId, &View)| {
            let is_ready = self.catalog.get(id)?.is_ready();
            (is_commit || !is_ready).then_some(())?;
            let needs_levels = view.graph.depth_gauges().any(|gauge| !self.state.trace(gauge).is_blank());
            let is_too_large = |flow| slow.contains(&id) || is_outgrown(&self.host, &self.state, flow);
            let is_due = match is_ready {
                true => view.graph.flows.iter().any(|flow| is_too_large(flow)),
                false => {
                    view.build.as_ref().is_some_and(|it| !it.was_done && costs_a_backfill(it.rescan_time, it.step_time))
                }
            };
            (needs_levels || is_due).then_some(())?;
            let definition = self.catalog.get(id)?.view()?;
            let key = view.graph.layout().key_columns();
            let new = match needs_levels {
                true => Some(definition.deepened(key.clone())),
                false => (!definition.keeps_broadcasts).then(|| definition.without_broadcasts(key.clone())),
            };
            let mut new = new.filter(|new| new.plan != definition.plan || new.truncations != definition.truncations)?;
            list_index_candidates(&self.catalog, &mut new);
            Some(Outgrown { view: id, key, needs_levels, index_candidates: new.index_candidates, skews: new.skews })
        };
        self.views.iter().filter(|(_, view)| is_commit || view.build.is_some()).filter_map(outgrown).collect()
    }

    /// See [`seamline_core::EpochReport::failing`].
    pub(super) fn failing(&self) -> Vec<RelationId> {
        if self.catalog.shadows().next().is_some() { self.state.with_runs_in(ERRORS) } else { Vec::new() }
    }
}

/// Adds to an epoch's rescan `times` those of the trailing views' steps since the epoch before.
pub(super) fn collect_rents(views: &BTreeMap<RelationId, View>, times: &mut RescanTimes) {
    for (&id, view) in views {
        for (&flow, rent) in view.build.iter().flat_map(|build| &build.rents) {
            times.add(view.graph.flows[flow].inputs[0], id, rent.take());
        }
    }
}

/// See [`BuildProgress::waiting_rows`] and [`BuildProgress::input_rows`].
fn backlog(view: &View, state: &State, lags: &Lags, tuning: &Tuning) -> (u64, u64) {
    let mut waiting = BTreeMap::new();
    for (flow, backfill) in view.backfills() {
        let mut partitions_at = BTreeMap::<_, u64>::new();
        backfill.ahead().iter().for_each(|(_, progress)| *partitions_at.entry(progress.epoch()).or_default() += 1);
        for &input in flow.inputs.iter().filter(|&&input| input != rows_of(RelationId::CLOCK)) {
            let parts = partitions_at.iter().map(|(&at, count)| state.changes_since(input, at).stored_rows() * count);
            let rows = parts.sum::<u64>() / backfill.ahead().partitions().len().max(1) as u64;
            waiting.entry(input).and_modify(|most: &mut u64| *most = rows.max(*most)).or_insert(rows);
        }
    }
    let waiting_rows = waiting.values().sum();
    // A few changes are quicker to take than a shadow is to start, unless they have proved otherwise.
    let counts = waiting_rows > tuning.batch_rows as u64 || !view.has_seen(state, lags.ripe());
    (if counts { waiting_rows } else { 0 }, waiting.keys().map(|&input| live_rows(&state.trace(input))).sum())
}

/// About how many distinct rows a trace has.
fn live_rows(trace: &Trace) -> u64 {
    trace.net_rows().min(trace.stored_rows())
}

/// Whether a flow's broadcast joins are too large: for the time of a rescan, or for the memory of a small side.
fn is_outgrown(host: &Host, state: &State, flow: &Flow) -> bool {
    let Operator::Pipeline(pipeline @ Pipeline { is_refill: false, .. }) = &flow.operator else { return false };
    let scanned = state.trace(flow.inputs[0]);
    let is_stored = |probe: &Probed| {
        probe.key.as_ref().is_some_and(|key| key.iter().all(|value| matches!(value.expr(), Expr::Column(_))))
    };
    // A rescan for a probe without a key takes every row through all the transforms before it.
    let follows_strings = |probe: &Probed| {
        let is_it = |transform: &Transform| matches!(transform, Transform::Probe(it) if it.id == probe.id);
        let before =
            flow.sinks.iter().filter_map(|sink| Some(&sink.transforms[..sink.transforms.iter().position(is_it)?]));
        before.flatten().any(|it| matches!(it, Transform::Project(values) if values.iter().any(Scalar::may_widen)))
    };
    let is_cheap = |probe: &Probed| is_stored(probe) || probe.key.is_none() && !follows_strings(probe);
    let nanos_per_row = match () {
        () if pipeline.probes.iter().all(is_stored) && scanned.bytes_in_bucket() <= host.memory_bytes / 2 => {
            STORED_KEY_NANOS
        }
        () if pipeline.probes.iter().all(is_cheap) => OTHER_KEY_NANOS,
        // A key that is computed may cost anything, up to all that the flow takes for a row.
        () => {
            let work = host.spending.of_flows(flow.view()).remove(&flow.number).unwrap_or_default();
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
