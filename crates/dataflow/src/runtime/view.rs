//! A view that is running on this worker, and how far it is built.
//!
//! A view is built stage by stage. While a stage's flows backfill, the flows after them are not attached, so what they
//! emit is only appended: no lookups, and no results that would later be retracted. The next stage then backfills from
//! those arrangements by the same rule.
//!
//! All that happens in the background. Once the last stage is done and has caught up, the view *joins* the epochs.
//!
//! A view that is stopped in an epoch *trails*: it is given a build again, at its last stage, with every row covered as of
//! the epoch before. It then catches up and joins exactly as a new view does. Joining is only ever an attempt, and leaves
//! the build as it was if the view is stopped in that epoch too.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::catalog::Placement;
use seamline_core::{BuildProgress, Epoch, Error, Overrun, Ownership, Partition, RelationId, Result, WorkerIndex};
use seamline_store::{ArrangementId, Block, State, Trace};

use crate::backfill::step::Step;
use crate::backfill::{Backfill, Lags, RateLimiter, ScanPositions};
use crate::broadcast::Rent;
use crate::exchange::Piece;
use crate::graph::{Fingerprint, Flow, Graph, rows_of};
use crate::host::budget::{Budgeted, EpochBudget};
use crate::host::run_on;
use crate::operator::Pipeline;
use crate::{Host, shard};

pub(crate) struct View {
    pub graph: Arc<Graph>,
    /// That of the graph that made its state and its scan positions. No epoch runs while `graph` has another.
    pub made_by: Fingerprint,
    /// While the view is unfinished or trails, and so is not in the epochs' rounds.
    pub build: Option<Build>,
}

#[derive(Default)]
pub(crate) struct Build {
    pub stage: u32,
    /// The stage that begins when the running epoch ends, if one does. That epoch may yet deliver the present one's output.
    pub next_stage: Option<u32>,
    /// Whether the present stage's scans wait until what this worker has received is quick to read.
    pub is_absorbing: bool,
    /// Those of the attached flows, by the flows' indices.
    pub backfills: BTreeMap<usize, Backfill>,
    pub limiter: RateLimiter,
    pub placement: Placement,
    /// The processor time that its scans are to get before it next catches up.
    pub scan_time_owed: Duration,
    /// Why it was last stopped, if it trails.
    pub overrun: Option<Overrun>,
    /// The processor time that its steps have had.
    pub step_time: Duration,
    /// The part of that which flows have spent on [rescans](Step::is_rescan) since their scans ended.
    pub rescan_time: Duration,
    /// The epoch that it was stopped in. However recent that is, trying again before its steps have done it would only
    /// hold up another.
    stopped_in: Epoch,
    /// Whether the last report said that the stage is done.
    pub was_done: bool,
    /// Those that are yet to be delivered, oldest first.
    pub shipments: VecDeque<Shipment>,
    /// The last epoch after which none of its output waited to be shipped.
    pub shipped_through: Epoch,
    /// Whether its steps had caught up as of the last shipment that was delivered.
    was_caught_up: bool,
    /// The pass that is under way, once its last stage has been scanned.
    pub pass: Option<Pass>,
    /// Whether it is to try the coming epoch.
    pub is_joining: bool,
    pub hopeless: Option<Error>,
    /// If it trails, its [`BuildProgress::waiting_rows`] and [`BuildProgress::input_rows`] as of the last epoch.
    pub backlog: (u64, u64),
    /// Whether it takes no steps, in favour of a shadow.
    pub is_held: bool,
    /// See [`seamline_core::catalog::View::has_had_capacity`].
    pub has_had_capacity: bool,
    /// If it is the shadow of an outgrown view, and that trails or the cluster is overloaded: that view.
    pub relieves: Option<RelationId>,
    /// Whether it is such a shadow, and neither holds.
    pub is_unawaited: bool,
    /// If it trails, what its steps have paid since the last epoch, by the flows' indices.
    pub rents: BTreeMap<usize, Rent>,
}

/// One catch-up of all a view's flows and partitions, to a fixed epoch. Its cost is about what joining would add to an epoch.
pub(crate) struct Pass {
    pub through: Epoch,
    /// The processor time of the steps that have finished since it began.
    pub time: Duration,
}

/// The task that stores shipments, with what it makes of each view's.
type Storing = Shared<BoxFuture<'static, Result<Arc<BTreeMap<RelationId, Packed>>>>>;

/// A shipment's rows as they are to be delivered, each part with its receiver.
#[derive(Default)]
pub(crate) struct Packed {
    /// Those in the bucket.
    pub layers: Vec<(WorkerIndex, ArrangementId, Trace)>,
    /// Those that were [combined](super::combine) instead.
    pub blocks: Vec<(WorkerIndex, ArrangementId, Block)>,
}

/// Some steps' output, [on its way](super::shipment) to its owners.
pub(crate) struct Shipment {
    /// The last epoch before it was made.
    pub made_after: Epoch,
    pub reached: Reached,
    /// The rows that are to travel in the frames.
    pub pieces: Vec<Piece>,
    /// While the others are being stored: their bytes, and the task, which it may share with other views' shipments.
    pub storing: Option<(u64, Storing)>,
    pub stored: Vec<(WorkerIndex, ArrangementId, Trace)>,
}

impl Shipment {
    /// Whether it can't be delivered yet.
    pub fn is_storing(&self) -> bool {
        self.storing.is_some()
    }

    /// Takes what its task has made of its rows, unless they added up to nothing.
    pub fn finish_storing(&mut self, packed: Option<&Packed>) {
        self.storing = None;
        let Some(Packed { layers, blocks }) = packed else { return };
        self.stored.clone_from(layers);
        self.pieces.extend(blocks.iter().map(|(owner, id, block)| Piece::of_block(*owner, *id, block.clone())));
    }

    /// The bytes of its rows that are in memory.
    pub fn bytes(&self) -> u64 {
        self.pieces.iter().map(Piece::bytes).chain(self.storing.as_ref().map(|(bytes, _)| *bytes)).sum()
    }
}

/// How far a view's steps had come when their output was shipped.
pub(crate) struct Reached {
    /// Those of the flows that had finished any steps, by their indices.
    positions: Vec<(usize, ScanPositions)>,
    /// Whether the output may be that of a scan.
    pub has_scanned: bool,
    /// The stage, if it had nothing left to scan.
    scanned_stage: Option<u32>,
    was_caught_up: bool,
}

impl Build {
    pub fn new(stage: u32, limiter: RateLimiter, placement: Placement) -> Self {
        Self { stage, limiter, placement, ..Self::default() }
    }

    /// One with all that an epoch's rounds ask of it.
    pub fn stand_in(&self) -> Self {
        Self { overrun: self.overrun, ..Self::default() }
    }

    /// Counts the output of a shipment as emitted.
    pub fn emit(&mut self, reached: Reached) {
        self.was_caught_up = reached.was_caught_up;
        for (flow, positions) in reached.positions {
            self.backfills.get_mut(&flow).expect("an attached flow").emit(positions);
        }
    }

    /// Goes back to what has been emitted.
    pub fn abandon_steps(&mut self) {
        (self.was_caught_up, self.pass) = (false, None);
        self.shipments.clear();
        self.backfills.values_mut().for_each(Backfill::abandon_steps);
    }

    /// Whether all that its present stage scans has been shipped.
    pub fn has_shipped_its_scan(&self) -> bool {
        self.is_scanned() || self.shipments.iter().any(|it| it.reached.scanned_stage == Some(self.stage))
    }

    pub fn is_scanned(&self) -> bool {
        self.backfills.values().all(Backfill::is_scanned)
    }
}

impl Flow {
    /// The V that a partition needs, to have seen all changes through `epoch`.
    pub fn needed_epoch(&self, state: &State, epoch: Epoch) -> Epoch {
        self.inputs.iter().filter_map(|&input| state.last_change(input, epoch)).max().unwrap_or_default()
    }

    /// Into how many steps, at least, to cut its catching up on the changes after `epoch`.
    pub fn catch_up_shards(&self, host: &Host, state: &State, epoch: Epoch) -> usize {
        let mut changes = self.inputs.iter().map(|&input| state.changes_since(input, epoch));
        match changes.any(|changes| changes.layout().is_replicated() && !changes.is_blank()) {
            true => Pipeline::rescan_shards(host, &state.trace(self.inputs[0])),
            false => 1,
        }
    }
}

impl View {
    /// The flows that are backfilling, with their backfills.
    pub fn backfills(&self) -> impl Iterator<Item = (&Arc<Flow>, &Backfill)> {
        self.build.iter().flat_map(|build| &build.backfills).map(|(flow, it)| (&self.graph.flows[*flow], it))
    }

    /// Whether its flows run in the coming epoch.
    pub fn is_in_epoch(&self) -> bool {
        self.build.as_ref().is_none_or(|build| build.is_joining)
    }

    /// Whether any of its flows reads this arrangement.
    pub fn reads(&self, input: ArrangementId) -> bool {
        self.graph.flows.iter().any(|flow| flow.inputs.contains(&input))
    }

    /// Whether it is being built, and no reader of a ready view waits for that.
    pub fn is_new(&self) -> bool {
        self.build.as_ref().is_some_and(|build| build.overrun.is_none() && !build.has_had_capacity)
    }

    /// Why it trails, if it does.
    pub fn overrun(&self) -> Option<Overrun> {
        self.build.as_ref()?.overrun
    }

    /// Takes it out of the epochs. If it had joined them, it is whole as of `epoch`, which the `covering` positions say. Any
    /// number of views can share those, so that neither the epoch nor its commit takes time for each of their partitions.
    pub fn trail(&mut self, overrun: Overrun, state: &State, epoch: Epoch, covering: &ScanPositions) {
        let (stage, flows) = (self.stages() - 1, self.graph.flows.iter().enumerate());
        let backfill = |flow: &Flow| Backfill::resume(&state.trace(flow.inputs[0]), covering.clone());
        let backfills = || flows.map(|(index, flow)| (index, backfill(flow))).collect();
        let build = self.build.get_or_insert_with(|| Build { stage, backfills: backfills(), ..Build::default() });
        (build.overrun, build.stopped_in, build.is_joining) = (Some(overrun), epoch.next(), false);
        build.backfills.keys().for_each(|&flow| _ = build.rents.entry(flow).or_default());
    }

    /// Attaches the flows of the present stage, at the end of an epoch.
    pub fn attach(&mut self, state: &State, lags: &Lags, partitions: &[Partition]) {
        let Some(build) = &mut self.build else { return };
        if let Some(stage) = build.next_stage.take() {
            (build.stage, build.is_absorbing) = (stage, true);
        }
        for (index, flow) in self.graph.flows.iter().enumerate().filter(|(_, flow)| flow.stage <= build.stage) {
            let attach = || Backfill::attach(&state.trace(flow.inputs[0]), lags.sealed(), partitions);
            build.backfills.entry(index).or_insert_with(attach);
        }
    }

    /// The last stage's output may arrive only as the view joins. So another follows that of a gauge, if need be without flows.
    fn stages(&self) -> u32 {
        self.graph
            .flows
            .iter()
            .map(|flow| flow.stage + 1 + u32::from(flow.depth_gauges().next().is_some()))
            .max()
            .unwrap_or(1)
    }

    /// Whether all that it lacks is the latest changes. Only then need it catch up closely.
    pub fn is_built(&self) -> bool {
        self.is_at_last_stage() && self.build.as_ref().is_some_and(Build::is_scanned)
    }

    /// Whether its attached flows have seen all changes through `epoch`.
    pub fn has_seen(&self, state: &State, epoch: Epoch) -> bool {
        self.backfills().all(|(flow, backfill)| {
            !backfill.is_in_chunked_catch_up()
                && backfill.epoch().is_none_or(|it| it >= flow.needed_epoch(state, epoch))
        })
    }

    /// Whether its finished steps, emitted or not, have ended the stage, and lack only the changes after `epoch`.
    pub fn has_stepped_through(&self, state: &State, epoch: Epoch) -> bool {
        self.backfills().all(|(flow, backfill)| backfill.has_stepped_through(flow.needed_epoch(state, epoch)))
    }

    /// Whether the present stage is its last.
    pub fn is_at_last_stage(&self) -> bool {
        self.build.as_ref().is_some_and(|build| build.stage + 1 == self.stages())
    }

    /// Whether it is built, but what this worker has received is not yet quick enough for epochs to read.
    pub fn must_absorb(&self, id: RelationId, state: &State, lags: &Lags) -> bool {
        self.is_built() && !state.has_absorbed(id, lags.ripe())
    }

    /// Whether any of its shipments is still being stored.
    pub fn is_storing(&self) -> bool {
        self.build.iter().flat_map(|build| &build.shipments).any(Shipment::is_storing)
    }

    /// Gives up its finished steps' output, for a shipment.
    ///
    /// The steps have *caught up* if they lack only the latest epochs, or if they have just finished a [`Pass`] that took no
    /// more than `spare_time`. A busy worker has too little idle time for the first, however cheap the view is.
    pub fn take_output(&mut self, state: &State, lags: &Lags, spare_time: Duration) -> (Reached, Vec<Piece>) {
        let build = self.build.as_ref().expect("a view with output");
        let scanned_stage = self.backfills().all(|(_, it)| it.has_scanned_ahead()).then_some(build.stage);
        let has_scanned = !build.has_shipped_its_scan();
        let has_reached = |epoch| self.is_at_last_stage() && self.has_stepped_through(state, epoch);
        let ends_pass = has_reached(build.pass.as_ref().map(|pass| pass.through).unwrap_or_default());
        let is_current = has_reached(lags.settled());
        let build = self.build.as_mut().expect("just seen");
        let next_pass = Pass { through: lags.sealed().next(), time: Duration::ZERO };
        let ended = ends_pass.then(|| build.pass.replace(next_pass));
        let was_caught_up = is_current || ended.flatten().is_some_and(|pass| pass.time <= spare_time);
        let (mut positions, mut pieces) = (Vec::new(), Vec::new());
        for (&flow, backfill) in &mut build.backfills {
            if let Some((reached, output)) = backfill.take_output() {
                positions.push((flow, reached));
                pieces.extend(output);
            }
        }
        build.shipped_through = lags.sealed();
        (Reached { positions, has_scanned, scanned_stage, was_caught_up }, pieces)
    }

    /// Takes the last step of a view that is joining, in the foreground. Returns its output by the round that is to carry it.
    ///
    /// Each of its flows is then at the epoch before this one, and its output is among the changes that the next flows get.
    pub async fn take_last_step(
        &self,
        host: &Host,
        state: &State,
        ownership: &Arc<Ownership>,
        budget: &Arc<EpochBudget>,
    ) -> Budgeted<Vec<(u32, Vec<Piece>)>> {
        let Some(build) = &self.build else { return Ok(Ok(Vec::new())) };
        if build.backfills.values().any(Backfill::is_in_chunked_catch_up) {
            return Ok(Err(build.overrun.unwrap_or(Overrun::Time)));
        }
        let steps = build.backfills.iter().flat_map(|(&index, backfill)| {
            let (flow, partitions) = (&self.graph.flows[index], backfill.progress().partitions().to_vec());
            let count = backfill.epoch().map_or(1, |epoch| flow.catch_up_shards(host, state, epoch));
            shard::even_ranges(&partitions, count).into_iter().map(move |shard| {
                Step::new(flow.clone(), backfill, |partition| shard.contains(&partition), state, ownership.clone())
            })
        });
        let last_steps = stream::iter(Vec::from_iter(steps)).map(|step| {
            let (host, budget) = (host.clone(), budget.clone());
            run_on(host.foreground.clone(), async move {
                Ok(step.run_whole(&host, &budget).await?.map(|stepped| (step.flow.round, stepped.pieces)))
            })
        });
        let outputs: Vec<_> = last_steps.buffer_unordered(2 * host.threads).try_collect().await?;
        // A round that has nothing to carry may not be needed.
        Ok(outputs.into_iter().filter(|output| !matches!(output, Ok((_, pieces)) if pieces.is_empty())).collect())
    }

    /// The backfills that scan users' tables and views.
    fn upstream_backfills(&self) -> impl Iterator<Item = &Backfill> {
        self.backfills().filter_map(|(flow, backfill)| flow.upstream().map(|_| backfill))
    }

    /// The report of the epoch that has just run.
    pub fn report(&mut self, view: RelationId, state: &State, lags: &Lags) -> Option<BuildProgress> {
        let is_scanned = self.build.as_ref()?.is_scanned();
        // Behind long epochs, what is emitted always lags by the time that a shipment takes.
        let must_be_close = self.is_built() && !self.build.as_ref()?.was_caught_up;
        let due = if must_be_close { lags.settled() } else { lags.stale() };
        let is_behind = !self.has_seen(state, due.max(self.build.as_ref()?.stopped_in));
        self.build.as_mut()?.was_done = is_scanned && !is_behind && !self.must_absorb(view, state, lags);
        let build = self.build.as_ref()?;
        let (stages, overrun, hopeless) = (self.stages(), build.overrun, build.hopeless.clone());
        let (stage, stage_done) = (build.stage, build.was_done);
        let awaits_uploads = build.shipments.iter().any(|it| it.is_storing() && it.made_after <= lags.stale());
        let progress = BuildProgress {
            view,
            stage,
            stages,
            stage_done,
            is_behind,
            awaits_uploads,
            overrun,
            hopeless,
            ..Default::default()
        };
        if overrun.is_some() {
            return Some(BuildProgress { waiting_rows: build.backlog.0, input_rows: build.backlog.1, ..progress });
        }
        let arrangements = (0..self.graph.layouts.len() as u32).map(|index| ArrangementId { relation: view, index });
        let ahead = self.graph.flows.iter().filter(|flow| flow.stage > build.stage && flow.upstream().is_some());
        let rows = |id| state.trace(id).net_rows();
        let (stage_rows, later_rows) = self.rows_by_stage(build, state);
        Some(BuildProgress {
            rows_scanned: self.upstream_backfills().map(Backfill::rows_scanned).sum(),
            rows_total: self
                .upstream_backfills()
                .map(Backfill::rows_total)
                .chain(ahead.map(|flow| rows(flow.inputs[0])))
                .sum(),
            waiting_rows: build.backlog.0,
            stage_rows,
            later_rows,
            wanted_rows: self
                .graph
                .index_candidates
                .iter()
                .map(|(index_candidate, copy)| (rows(*copy), rows(rows_of(index_candidate.index.on))))
                .collect(),
            stored_bytes: arrangements.map(|id| state.trace(id).bytes_in_bucket()).sum(),
            ..progress
        })
    }

    /// See [`BuildProgress::stage_rows`] and [`BuildProgress::later_rows`]. What a later stage is to scan of the view's own
    /// arrangements is judged by what the present one has produced so far.
    fn rows_by_stage(&self, build: &Build, state: &State) -> ((u64, u64), u64) {
        let present = build.backfills.iter().filter(|(flow, _)| self.graph.flows[**flow].stage == build.stage);
        let rows = present.map(|(&flow, backfill)| {
            // A row of the view's own, such as a group's totals, counts once whatever its weight.
            let flow = &self.graph.flows[flow];
            let most = if flow.upstream().is_some() { u64::MAX } else { state.trace(flow.inputs[0]).stored_rows() };
            (backfill.rows_scanned(), backfill.rows_total().min(most).max(backfill.rows_scanned()))
        });
        let (scanned, total) = rows.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let later = self.graph.flows.iter().filter(|flow| flow.stage > build.stage).map(|flow| {
            let growth = if flow.upstream().is_some() { 1.0 } else { (1 + total) as f64 / (1 + scanned) as f64 };
            (state.trace(flow.inputs[0]).stored_rows() as f64 * growth) as u64
        });
        ((scanned, total), later.sum())
    }
}
