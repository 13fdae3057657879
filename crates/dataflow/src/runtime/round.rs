//! One epoch's changes, on their way through the flows of all ready views.
//!
//! Flows are run in rounds, by their depth. In a round, each flow whose inputs are now whole is updated, and their output
//! is exchanged. No arrangement is touched until all rounds are over, so every operator sees its inputs as they were,
//! beside their changes. Once no later round has work on any worker, the rounds end. So a deep view adds none to an epoch
//! whose changes don't reach it, and nor do the spare levels of a recursion.
//!
//! A round's [fused](super::fusion) flows run first. The others run in *waves*, each of as many as the node has free memory for. Most rounds are one wave.
//!
//! An unfinished or trailing view does no work here, and neither does one that no change [reaches](super::topology).
//!
//! A worker that stops a view for overrunning its [`EpochBudget`] says so in that round's frames. All workers then discard
//! all that the view, and the views that read it, have emitted in this epoch, which leaves them as of the one before.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use seamline_core::memory::{self, Reservation};
use seamline_core::{Overrun, RelationId, Result, SqlState, WorkerIndex, batches};
use seamline_store::{ArrangementId, Block, Bundle, Cut, Key, Sorted, State, Trace, retry};

use crate::broadcast::{Rent, SharedRescans};
use crate::exchange::{Arrived, Exchange, Piece, RoundStatus};
use crate::fused::{Share, Unfit};
use crate::graph::Flow;
use crate::host::budget::{EpochBudget, Given};
use crate::host::meter::Meter;
use crate::host::panics::contain;
use crate::host::run_on;
use crate::host::spending::{FlowWork, Work};
use crate::operator::{Operator, Region, Update};
use crate::output::Output;
use crate::runtime::bundles::{self, Unbundled, unbundle};
use crate::runtime::deferral::{Deferrals, Moves};
use crate::runtime::fusion::{FusedOutput, FusedRun, Fusions};
use crate::runtime::hot_state::HotState;
use crate::runtime::shared_lookups::{Handles, SharedLookups};
use crate::runtime::topology::Topology;
use crate::runtime::view::View;
use crate::{Host, Tuning, shard};

/// About what a flow takes while it runs, however few its changes.
const FLOW_BYTES: usize = 256 << 10;
/// The copies of some changes that a flow works on, or that their merge makes.
const COPIES: usize = 2;

/// The changes to each arrangement that has any.
pub(crate) type Delta = BTreeMap<ArrangementId, Vec<Sorted>>;

/// The output of joining views' last steps, by the round that is to carry it. All workers have the same rounds.
pub(crate) type Carried = BTreeMap<u32, Vec<Piece>>;

/// The views whose part of an epoch is discarded. All workers have the same.
pub(crate) type Stopped = BTreeMap<RelationId, Overrun>;

/// The output of a flow's task, or why it was stopped; and its work, rescans aside.
type Ran = (Result<Vec<Piece>, Overrun>, Work);

pub(crate) struct Rounds<'a> {
    pub host: &'a Host,
    pub exchange: &'a Exchange,
    pub state: &'a State,
    pub views: &'a BTreeMap<RelationId, View>,
    pub budget: &'a Arc<EpochBudget>,
    /// The views that this worker has stopped, and has yet to tell the others of.
    pub overruns: Vec<(RelationId, Overrun)>,
    /// Is given the view whose work has failed in a way that ends the generation.
    pub failed: &'a mut BTreeSet<RelationId>,
    pub(super) topology: &'a Topology,
    pub(super) hot_state: &'a HotState,
    pub(super) fusions: &'a mut Fusions,
}

impl Rounds<'_> {
    /// Given the changes to tables, returns what to append to each arrangement, and the views that have been stopped.
    pub(super) async fn run(
        mut self,
        mut delta: Delta,
        mut carried: Carried,
        deferrals: &mut Deferrals<'_>,
    ) -> Result<(Vec<(ArrangementId, Block)>, Stopped)> {
        let topology = self.topology;
        let rounds: BTreeSet<_> = topology.rounds.iter().chain(carried.keys()).copied().collect();
        let mut packing = Vec::new();
        for (&id, part) in delta.iter().flat_map(|(id, parts)| parts.iter().map(move |part| (id, part))) {
            // Several blocks have to be merged by the flush, so only one that would outlast the rounds is cut.
            let count = part.len().div_ceil(self.host.tuning.batch_rows).min(self.host.threads).max(1);
            for rows in (0..count).map(|at| part.slice(part.len() * at / count..part.len() * (at + 1) / count)) {
                packing.push(run_on(&self.host.foreground, async move { Ok((id, Block::pack(&rows))) }));
            }
        }
        let (mut appends, mut stopped) = (Vec::new(), Stopped::new());
        if self.views.values().any(|view| view.overrun().is_some()) {
            self.stop_readers(&mut stopped);
        }
        for round in rounds {
            let mut emitted = carried.remove(&round).unwrap_or_default();
            deferrals.decide(round, &appends);
            let moves = &deferrals.moves;
            delta.retain(|id, _| !moves.deferred.contains(id));
            let changed = delta.iter().filter(|(_, parts)| !parts.iter().all(Sorted::is_empty)).map(|(id, _)| id);
            let mut due = topology.reached(round, changed.chain(moves.settled.keys()).copied());
            due.retain(|flow| !stopped.contains_key(&flow.view()));
            let bundles = self.run_fused(round, &mut due, &delta, moves).await;
            let mut due = due.into_iter();
            while !due.as_slice().is_empty() {
                let wave = self.next_wave(&mut due, &delta, moves);
                let mut tasks = FuturesUnordered::from_iter(self.start_all(wave, moves));
                while let Some((flow, outcome)) = tasks.next().await {
                    let view = flow.view();
                    let (outcome, Work { rows, time, .. }) = outcome.inspect_err(|_| _ = self.failed.insert(view))?;
                    self.fusions.note_run(flow, false, rows as usize, time);
                    for view in self.accept(view, outcome, |id| topology.is_read(id), &mut emitted) {
                        emitted.retain(|piece| piece.id.relation != view);
                        appends.retain(|(id, _): &(ArrangementId, _)| id.relation != view);
                        delta.retain(|id, _| id.relation != view);
                    }
                }
            }
            let is_done = carried.is_empty() && moves.settled.is_empty() && bundles.is_empty();
            // Only the workers that get a piece know whether its readers are idle, and they say so in the next round.
            let goes_on = !is_done
                || emitted.iter().any(|piece| topology.readers_after(piece.id, round).next().is_some())
                || delta.keys().flat_map(|&id| topology.readers_after(id, round)).any(|it| !self.is_idle(it, &delta));
            let own = RoundStatus { goes_on, overruns: std::mem::take(&mut self.overruns) };
            let (pieces, bundles, all) = self.exchange.route_with_bundles(emitted, bundles, own).await?;
            if !all.overruns.is_empty() {
                stopped.extend(all.overruns);
                self.stop_readers(&mut stopped);
            }
            self.budget.holdings.release();
            let mut arrived = BTreeMap::<_, Arrived>::new();
            for piece in pieces.into_iter().filter(|piece| !stopped.contains_key(&piece.id.relation)) {
                arrived.entry(piece.id).or_default().add(piece);
            }
            let others = arrived.keys().chain(appends.iter().map(|(id, _)| id)).copied();
            let is_stopped = |view| stopped.contains_key(&view);
            let bundles = bundles::log((self.state, topology), deferrals, round, bundles, others, is_stopped);
            for (id, mut parts) in unbundle(self.host, self.views, bundles).await? {
                match &mut parts[..] {
                    _ if stopped.contains_key(&id.relation) => {}
                    [Unbundled { block, rows: rows @ Some(_) }] if !arrived.contains_key(&id) => {
                        if topology.is_read(id) {
                            delta.entry(id).or_default().extend(rows.take());
                        }
                        appends.push((id, block.clone()));
                    }
                    _ => arrived.entry(id).or_default().blocks.extend(parts.into_iter().map(|part| part.block)),
                }
            }
            appends.extend(self.receive(arrived, |id| topology.is_read(id), &mut delta).await?);
            if !all.goes_on {
                break;
            }
        }
        assert!(self.overruns.is_empty(), "a view was stopped on one worker only");
        appends.retain(|(id, _)| !stopped.contains_key(&id.relation));
        appends.extend(try_join_all(packing).await?);
        Ok((appends, stopped))
    }

    /// Runs those of the flows that are `due` which can be fused, and takes them off that list. Returns their output.
    async fn run_fused(
        &mut self,
        round: u32,
        due: &mut Vec<&Arc<Flow>>,
        delta: &Delta,
        moves: &Moves,
    ) -> Vec<(WorkerIndex, Bundle)> {
        if due.len() < 2 {
            return Vec::new();
        }
        self.fusions.follow(self.views, self.state);
        let mut left = BTreeSet::from_iter(due.iter().map(|flow| (flow.view(), flow.number)));
        let (host, ownership) = (self.host, &self.exchange.ownership);
        let (own, rescans) = (Vec::from_iter(ownership.partitions_of(self.exchange.me)), SharedRescans::new());
        let start = |fused: Arc<crate::fused::Fused>| {
            let is_active = |flow: &Arc<Flow>| {
                let is_kept_out = self.fusions.is_apart(flow) || moves.settled_in(&flow.inputs).next().is_some();
                left.contains(&(flow.view(), flow.number)) && !is_kept_out && !self.is_stopped(flow)
            };
            let active = Arc::<[_]>::from_iter(fused.flows.iter().map(is_active));
            let update = self.update(fused.flows.iter().zip(&*active).filter(|it| *it.1).nth(1)?.0, delta)?;
            let run = FusedRun { host: host.clone(), ownership: ownership.clone(), fused, active };
            let count = shard::count(host, update.rows(), update.rows());
            let output = FusedRun::fits(host, update.rows(), update.bytes())
                .then(|| run.clone().start(update, |update| update.split(count, host, &own), &rescans))?;
            Some(output.map(|output| (run, output)))
        };
        let (runs, mut bundles) =
            (Vec::from_iter(self.fusions.of_round(round).into_iter().filter_map(start)), Vec::new());
        drop(rescans);
        for (run, output) in join_all(runs).await {
            match output {
                Ok(output) => {
                    run.members().for_each(|(_, flow)| _ = left.remove(&(flow.view(), flow.number)));
                    self.charge_fused(&run, &output);
                    bundles.extend(output.bundled.bundles);
                }
                Err(Unfit(members)) => {
                    members.into_iter().for_each(|it| self.fusions.note_failure(&run.fused.flows[it]))
                }
            }
        }
        due.retain(|flow| left.contains(&(flow.view(), flow.number)));
        bundles
    }

    /// Puts the time and the memory of a fused `run` on its members' accounts.
    fn charge_fused(&mut self, run: &FusedRun, output: &FusedOutput) {
        let count = run.members().count() as u32;
        for (member, flow) in run.members() {
            let (view, Share { time, bytes }) = (flow.view(), output.bundled.shares[member]);
            self.fusions.note_run(flow, true, output.rows, time);
            let (rows, time) = (output.rows as u64, time + output.join_time / count);
            let maintenance = Work { rows, time, bytes: bytes as u64 };
            self.host.spending.add(view, flow.number, FlowWork { maintenance, ..FlowWork::default() });
            self.budget.charge(view, rows, time);
            self.budget.rescan_times.lock().add(flow.inputs[0], view, output.rescan_time / count);
            if bytes > 0 {
                let overdrawn = self.budget.holdings.reserve(view, COPIES * bytes);
                overdrawn.iter().for_each(|&view| self.budget.holdings.forget(view));
                self.overruns.extend(overdrawn.into_iter().map(|view| (view, Overrun::Memory)));
            }
        }
    }

    /// The updates of as many of the flows that are `due` as half of the free memory holds. Views always have an eighth of it all.
    fn next_wave<'a>(
        &self,
        due: &mut impl Iterator<Item = &'a Arc<Flow>>,
        delta: &Delta,
        moves: &Moves,
    ) -> Vec<(&'a Arc<Flow>, Update)> {
        let (free_bytes, own_bytes) = (memory::available() / 2, self.host.tuning.output_bytes as usize / 8);
        // A node that is short of memory has given up its cache. All flows then wait for the disk at once, each with blocks of its own.
        let max_lookup_bytes = if free_bytes < own_bytes { self.host.tuning.lookup_bytes() as u64 } else { 0 };
        let max_bytes = free_bytes.max(own_bytes);
        let (mut wave, mut bytes) = (Vec::new(), 0);
        while bytes < max_bytes
            && let Some((flow, update)) = due.find_map(|flow| Some((flow, self.update(flow, delta)?)))
        {
            let settled_bytes: u64 = moves.settled_in(&flow.inputs).map(|(_, it)| it.unpacked_bytes()).sum();
            let lookup_bytes = match max_lookup_bytes {
                0 => 0,
                most => update.before.iter().map(Trace::unpacked_bytes).sum::<u64>().min(most),
            };
            bytes += FLOW_BYTES + lookup_bytes as usize + COPIES * (update.bytes() + settled_bytes as usize);
            wave.push((flow, update));
        }
        wave
    }

    /// Takes the `outcome` of one of a view's tasks. Returns the views that this has stopped, whose output is to be dropped.
    fn accept(
        &mut self,
        view: RelationId,
        outcome: Result<Vec<Piece>, Overrun>,
        is_read: impl Fn(ArrangementId) -> bool,
        emitted: &mut Vec<Piece>,
    ) -> Vec<RelationId> {
        let known = self.overruns.len();
        match outcome {
            _ if self.overruns.iter().any(|(stopped, _)| *stopped == view) => {}
            Ok(pieces) => {
                let copy = |it: &Piece| if is_read(it.id) { COPIES * it.unpacked_bytes() } else { it.bytes() as usize };
                let overdrawn = self.budget.holdings.reserve(view, pieces.iter().map(copy).sum());
                self.overruns.extend(overdrawn.into_iter().map(|view| (view, Overrun::Memory)));
                emitted.extend(pieces);
            }
            Err(overrun) => self.overruns.push((view, overrun)),
        }
        self.overruns[known..]
            .iter()
            .map(|(view, _)| *view)
            .inspect(|&view| self.budget.holdings.forget(view))
            .collect()
    }

    /// Stops every view that reads, however indirectly, one that is stopped or is not in this epoch.
    fn stop_readers(&self, stopped: &mut Stopped) {
        let is_out = |id, stopped: &Stopped| {
            stopped.contains_key(&id) || self.views.get(&id).is_some_and(|view| !view.is_in_epoch())
        };
        loop {
            let before = stopped.len();
            for flow in &self.topology.flows {
                if flow.inputs.iter().any(|input| is_out(input.relation, stopped)) {
                    stopped.entry(flow.view()).or_insert(Overrun::Upstream);
                }
            }
            if stopped.len() == before {
                return;
            }
        }
    }

    /// Adds what has arrived in a round to `delta`, as far as any flow may read it. Returns it as blocks to append.
    async fn receive(
        &mut self,
        mut arrived: BTreeMap<ArrangementId, Arrived>,
        is_read: impl Fn(ArrangementId) -> bool,
        delta: &mut Delta,
    ) -> Result<Vec<(ArrangementId, Block)>> {
        // What no flow is waiting to read needn't be unpacked. The merge of a large change is left to the flush.
        let (Tuning { batch_rows, batch_bytes, .. }, mut appends) = (self.host.tuning, Vec::new());
        for (&id, pieces) in &mut arrived {
            let is_bulk = pieces.rows() > batch_rows || pieces.unpacked_bytes() > batch_bytes;
            if !is_read(id) && (pieces.blocks.len() == 1 || is_bulk) {
                appends.extend(pieces.blocks.drain(..).map(|block| (id, block)));
            }
        }
        arrived.retain(|_, pieces| !pieces.is_empty());
        let ids = Vec::from_iter(arrived.keys().copied());
        let all_rows = arrived.values().map(Arrived::rows).sum();
        let merge = |(id, pieces): (ArrangementId, _)| {
            self.budget.holdings.of(id.relation).run(self.merge(id, pieces, all_rows, is_read(id)))
        };
        let merges = Vec::from_iter(arrived.into_iter().map(merge));
        let merged: Vec<_> = stream::iter(merges).buffered(4 * self.host.threads).collect().await;
        for (id, merged) in ids.into_iter().zip(merged) {
            match merged {
                Ok((changes, blocks)) => {
                    changes.into_iter().for_each(|changes| delta.entry(id).or_default().push(changes));
                    appends.extend(blocks.into_iter().map(|block| (id, block)));
                }
                // Its reader has a later round, whose frames can tell the others.
                Err(error)
                    if error.state == SqlState::REFUSED && is_read(id) && self.views[&id.relation].is_in_epoch() =>
                {
                    self.overruns.push((id.relation, Overrun::Error));
                }
                Err(error) if error.state == SqlState::OUT_OF_MEMORY && self.views[&id.relation].is_in_epoch() => {
                    self.overruns.push((id.relation, Overrun::Memory));
                }
                Err(error) => {
                    self.failed.insert(id.relation);
                    return Err(error);
                }
            }
        }
        Ok(appends)
    }

    /// Whether this worker has stopped a flow's view in this round, or one of its inputs.
    fn is_stopped(&self, flow: &Flow) -> bool {
        let is_involved = |view| flow.view() == view || flow.inputs.iter().any(|input| input.relation == view);
        self.overruns.iter().any(|(view, _)| is_involved(*view))
    }

    /// Whether a flow can give nothing here, as in the spare levels of a recursion: its first input has no row, old or new.
    fn is_idle(&self, flow: &Flow, delta: &Delta) -> bool {
        let follows_first = matches!(flow.operator, Operator::Join(_) | Operator::RangeJoin(_) | Operator::Reduce(_));
        let is_empty = |input| !delta.contains_key(&input) && self.state.trace(input).is_blank();
        // Pending totals are in neither place, but only a flow with one input is given those.
        follows_first && flow.inputs.len() > 1 && is_empty(flow.inputs[0])
    }

    /// A flow's update, unless it is stopped or idle. It lacks any pending totals that are settled, which its task reads.
    fn update(&self, flow: &Flow, delta: &Delta) -> Option<Update> {
        if self.is_stopped(flow) || self.is_idle(flow, delta) {
            return None;
        }
        let changes = flow.inputs.iter().map(|input| delta.get(input).cloned().unwrap_or_default()).collect();
        let before = flow.inputs.iter().map(|&input| self.state.trace(input)).collect();
        Some(Update { before, changes, region: Region::outside(Vec::new()) })
    }

    /// Starts the tasks of a wave, each with its flow. A flow that is large enough to be cut into shards shares no lookups,
    /// as those run on one thread.
    fn start_all<'a>(
        &self,
        updates: Vec<(&'a Arc<Flow>, Update)>,
        moves: &Moves,
    ) -> Vec<impl Future<Output = (&'a Arc<Flow>, Result<Ran>)> + use<'a>> {
        let own = Vec::from_iter(self.exchange.ownership.partitions_of(self.exchange.me));
        // One change costs a join or a top-N a hundred times what it costs a filter, so flows are weighed by their past.
        let weigh = |(flow, update): (&'a Arc<Flow>, Update)| {
            (update.rows() as f64 * self.host.spending.nanos_per_change(flow.view(), flow.number), flow, update)
        };
        let mut updates = Vec::from_iter(updates.into_iter().map(weigh));
        updates.sort_by(|a, b| b.0.total_cmp(&a.0));
        let all_nanos: f64 = updates.iter().map(|(nanos, ..)| nanos).sum();
        let shards = |nanos: f64, update: &Update| shard::count_by_share(self.host, update.rows(), nanos / all_nanos);
        let whole = updates.iter().filter(|(nanos, _, update)| shards(*nanos, update) == 1).map(|it| &**it.1);
        let (lookups, mut tasks) = (SharedLookups::start(self.host, self.state, whole), Vec::new());
        for (nanos, flow, update) in updates {
            let count = if moves.settled_in(&flow.inputs).next().is_some() { 1 } else { shards(nanos, &update) };
            let mut parts = update.split(count, self.host, &own);
            match count == 1 && parts.len() == 1 {
                true => tasks.push((flow, parts.remove(0), lookups.handles(flow))),
                false => tasks.extend(parts.into_iter().map(|shard| (flow, shard, Handles::default()))),
            }
        }
        // Those that share go first, so that the others keep the threads busy while the shared lookups run.
        tasks.sort_by_key(|(_, _, handles)| handles.is_empty());
        let rescans = SharedRescans::new();
        let start = |(flow, update, handles): (&'a Arc<Flow>, _, _)| {
            let settled = moves.settled_in(&flow.inputs).map(|(input, it)| (input, it.clone())).collect();
            self.start(flow, update, settled, handles, &rescans).map(move |outcome| (flow, outcome))
        };
        tasks.into_iter().map(start).collect()
    }

    /// Starts a task that runs an update through its flow, with the pending totals that are `settled` in its inputs.
    fn start(
        &self,
        flow: &Arc<Flow>,
        mut update: Update,
        settled: Vec<(usize, Trace)>,
        mut lookups: Handles,
        rescans: &SharedRescans,
    ) -> impl Future<Output = Result<Ran>> + use<> {
        let cutoffs = self.hot_state.cutoffs(flow);
        // A view that is joining has yet to append the output of its last steps.
        let is_ready = self.views[&flow.view()].build.is_none();
        let winners = flow.operator.winners().filter(|_| is_ready).map(|id| self.state.trace(id));
        let (mut host, flow, ownership) = (self.host.timing_scans(), flow.clone(), self.exchange.ownership.clone());
        host.broadcasts.rescans = matches!(flow.operator, Operator::Pipeline(_)).then(|| rescans.for_flow().into());
        let (budget, rent) = (self.budget.clone(), Rent::default());
        host.broadcasts.rent = Some(rent.clone());
        run_on(budget.pool_for(self.host, flow.view()), async move {
            let mut given = Given { rows: update.rows() as u64, bytes: update.bytes() as u64 };
            for (_, pending) in &settled {
                given =
                    Given { rows: given.rows + pending.stored_rows(), bytes: given.bytes + pending.unpacked_bytes() };
            }
            let meter = Meter::default();
            let output = || {
                let mut output = Output::new(&host, &meter, &flow.sinks, &flow.errors, &ownership);
                output.cutoffs = cutoffs.as_deref();
                output
            };
            let work = async {
                for (input, pending) in &settled {
                    meter.announce(pending.unpacked_bytes() as usize).await;
                    let mut rest = Key::everything();
                    while !rest.is_empty() {
                        let page =
                            retry(|| pending.page(&host.store, &rest, host.tuning.batch_rows, Cut::Anywhere)).await?;
                        update.changes[*input].push(page.sorted(None));
                        rest.start = page.end;
                    }
                }
                let groups = lookups.take_small_groups(&flow, &mut update, &mut output()).await?;
                if cutoffs.is_some() || !lookups.is_empty() {
                    let prune = || async { flow.operator.prune(&update, winners.as_ref(), &mut output()).await };
                    update.changes = retry(prune).await?;
                    lookups.look_up(&flow, &mut update).await;
                }
                let run = || async {
                    meter.release_all();
                    let mut output = output();
                    if let (Some(groups), Operator::Reduce(reduce)) = (&groups, &flow.operator) {
                        reduce.update_small(&groups.small, &mut output).await;
                    }
                    flow.operator.update(&update, &mut output).await?;
                    output.finish()
                };
                retry(run).await
            };
            let outcome = budget.run(&host, flow.view(), &meter, given, Box::pin(work)).await;
            let bytes = outcome.iter().flatten().flatten().map(Piece::bytes).sum();
            let maintenance = Work { rows: given.rows, time: meter.read().time, bytes };
            host.spending.add(flow.view(), flow.number, FlowWork { maintenance, ..FlowWork::default() });
            let rescan_time = rent.take();
            budget.rescan_times.lock().add(flow.inputs[0], flow.view(), rescan_time);
            Ok((outcome?, Work { time: maintenance.time.saturating_sub(rescan_time), ..maintenance }))
        })
    }

    /// The sum of an arrangement's pieces, to be kept, and for flows to read if it `is_read`. All arrangements have got `all_rows`.
    async fn merge(
        &self,
        id: ArrangementId,
        pieces: Arrived,
        all_rows: usize,
        is_read: bool,
    ) -> Result<(Option<Sorted>, Vec<Block>)> {
        batches::check_size(pieces.unpacked_bytes(), "one epoch's changes to its rows")?;
        // All workers may have sent their rows to this one.
        let _reserved = Reservation::new(if is_read { pieces.unpacked_bytes() } else { 0 })?;
        let layout = &self.views[&id.relation].graph.layouts[id.index as usize];
        let count = shard::count(self.host, pieces.rows(), all_rows);
        let tasks = pieces.split(layout, count).into_iter().map(|shard| {
            let (host, layout) = (self.host.clone(), layout.clone());
            run_on(&self.host.foreground, async move {
                host.spending.charge(&host, id.relation, contain(async { Ok(shard.merge(&layout)) })).await
            })
        });
        let (parts, blocks): (Vec<_>, _) = try_join_all(Vec::from_iter(tasks)).await?.into_iter().unzip();
        Ok((is_read.then(|| Sorted::merge(layout, &parts)), blocks))
    }
}
