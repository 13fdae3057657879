//! One worker's part of one generation: from a commit, through epoch after epoch.
//!
//! An epoch applies its barrier's definitions, turns its writes into changes, runs those through the flows, and only
//! then appends everything to the arrangements. So between epochs, all arrangements and all scan positions are of one
//! moment, and that is when flows attach and checkpoints are taken. Backfills' steps start from that moment until the next appends.

pub mod scans;
pub mod witness;

pub(crate) mod shipment;

mod background;
mod bundles;
mod checkpoint;
mod combine;
mod companions;
mod damage;
mod deferral;
mod definitions;
mod evolve;
mod fusion;
mod hot_state;
mod indexer;
mod output_queues;
mod pacing;
mod rebuild;
mod refills;
mod round;
mod runaway;
mod scheduler;
mod shared_lookups;
mod split;
mod topology;
mod upkeep;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use arrow::array::{ArrayRef, TimestampMicrosecondArray};
use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn, try_join_all};
use seamline_core::catalog::{Constant, Kind, Relation};
use seamline_core::memory::{self, Holder};
use seamline_core::write::{Put, Write};
use seamline_core::{
    Barrier, Catalog, Changes, Commit, EPOCH_DEADLINE, Epoch, EpochReport, Generation, Overrun, Ownership, Pace,
    Partition, PeerAddress, RelationId, Result, Scanner, Upload, WorkerIndex, ipc,
};
use seamline_store::{Block, Milestone, Sorted, State};
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::backfill::ScanPositions;
use crate::exchange::{Delivery, Exchange, SharingColdTime};
use crate::graph::{Graphs, errors_of, rows_of};
use crate::host::budget::{EpochBudget, Workload};
use crate::host::cold_time::ColdTime;
use crate::host::quota::{Demand, Quota};
use crate::host::rescan_times::SlowRescans;
use crate::runtime::background::{Background, give_back, lend};
use crate::runtime::deferral::{Deferrals, Gains};
use crate::runtime::fusion::Fusions;
use crate::runtime::hot_state::HotState;
use crate::runtime::pacing::{Pacing, Timed};
use crate::runtime::round::{Carried, Delta, Rounds, Stopped};
use crate::runtime::scheduler::Scheduler;
use crate::runtime::topology::Topology;
use crate::runtime::upkeep::RecentChanges;
use crate::runtime::view::View;
use crate::write::{ByTable, Reservations, Rest, Searches, Stages, Writer, Written};
use crate::{Caller, Host, Peers, Witness};

/// A worker's place in a generation.
pub struct Assignment {
    /// The generation.
    pub generation: Generation,
    /// Which of the `workers` this one is.
    pub me: WorkerIndex,
    /// The name and the peer address of each worker.
    pub workers: Vec<(String, PeerAddress)>,
    /// Their partitions.
    pub ownership: Ownership,
    /// What to resume from, unless the cluster is new. State and scan positions follow their partitions.
    pub commit: Option<Commit>,
    /// The views whose state the first barrier is to drop.
    pub discarded: Vec<RelationId>,
}

/// An epoch that this worker has run.
pub struct Sealed {
    /// For the coordinator.
    pub report: EpochReport,
    /// For each write, the rows that it wrote or why it did nothing.
    pub outcomes: Vec<Result<u64>>,
    /// If the epoch is to be committed, this resolves once it is durable. Later epochs needn't wait for it.
    pub upload: Option<BoxFuture<'static, Result<Upload>>>,
}

/// All of a worker's tables and views. Dropping it stops its background work.
pub struct Dataflow {
    host: Host,
    exchange: Exchange,
    names: Vec<String>,
    partitions: Vec<Partition>,
    catalog: Catalog,
    graphs: Graphs,
    /// The relations whose graphs have been forgotten since views were last [lowered again](Self::lower_again).
    unlowered: BTreeSet<RelationId>,
    state: State,
    /// The commit that it has resumed from.
    start: Epoch,
    /// Until the first epoch, if `state` lacks some partitions for that reason.
    lost_manifest: Option<checkpoint::LostManifest>,
    /// Until the first epoch. Their arrangements are blank.
    lost_views: damage::LostViews,
    survey: Option<damage::Survey>,
    searches: Searches,
    rest: Rest,
    reservations: Reservations,
    pacing: Pacing,
    slow_rescans: SlowRescans,
    indexer: indexer::Indexer,
    refills: refills::Refills,
    gains: Gains,
    fusions: Fusions,
    hot_state: HotState,
    topology: Topology,
    stages: Stages,
    views: BTreeMap<RelationId, View>,
    failed: BTreeSet<RelationId>,
    scheduler: Scheduler,
    /// Whether the last epoch has delivered any stored output of this worker's.
    has_delivered_layers: bool,
    /// See [`EpochReport::joining_time`].
    joining_time: Duration,
    cold_time: Arc<ColdTime>,
    recent_changes: RecentChanges,
    /// The views that [`Self::idle`] has returned since the last barrier.
    announced: BTreeSet<RelationId>,
}

impl Dataflow {
    /// Resumes from the assignment's commit. It reads manifests and their WALs, and no runs.
    pub async fn open(
        host: Host,
        assignment: Assignment,
        peers: Arc<dyn Peers>,
        caller: Arc<dyn Caller>,
    ) -> Result<Self> {
        let Assignment { generation, me, workers, ownership, commit, discarded } = assignment;
        let ownership = Arc::new(ownership);
        let others = workers.iter().cycle().skip(next_worker(me, workers.len())).take(workers.len() - 1).cloned();
        let others = others.map(|(name, address)| Scanner { name, address, threads: host.threads }).collect();
        let start = commit.as_ref().map(|commit| commit.epoch).unwrap_or_default();
        let cold_time = Arc::new(ColdTime::new(host.store.clone()));
        let peers = Arc::new(SharingColdTime(peers, cold_time.clone()));
        let exchange = Exchange { peers, me, workers: workers.len(), ownership: ownership.clone() };
        let state =
            State::new(host.store.clone(), (generation, me), host.tuning.sizes, &host.storing, &host.background);
        let mut dataflow = Self {
            partitions: ownership.partitions_of(me).collect(),
            catalog: Catalog::default(),
            graphs: Graphs::default(),
            unlowered: BTreeSet::new(),
            scheduler: Scheduler::new(host.clone(), caller, others, ownership, start, &state),
            state,
            start,
            lost_manifest: None,
            lost_views: BTreeMap::new(),
            survey: None,
            searches: Searches::default(),
            rest: Rest::default(),
            reservations: Reservations::default(),
            pacing: Pacing::new(&host, workers.len()),
            slow_rescans: SlowRescans::default(),
            indexer: Default::default(),
            refills: refills::Refills::default(),
            gains: Gains::new(),
            fusions: Fusions::default(),
            hot_state: HotState::default(),
            topology: Topology::default(),
            stages: Stages::default(),
            views: BTreeMap::new(),
            failed: BTreeSet::new(),
            has_delivered_layers: false,
            joining_time: Duration::ZERO,
            cold_time,
            exchange,
            names: workers.into_iter().map(|(name, _)| name).collect(),
            recent_changes: RecentChanges::default(),
            announced: BTreeSet::new(),
            host,
        };
        RelationId::BUILT_IN.into_iter().for_each(|table| dataflow.create_arrangements(table));
        match commit {
            Some(commit) => dataflow.resume(&commit, &discarded).await?,
            None => dataflow.seed(RelationId::UNIT, Vec::new()),
        }
        dataflow.note_unread();
        dataflow.host.spending.retain(|view| dataflow.views.contains_key(&view));
        dataflow.pacing.follow(&dataflow.catalog);
        Ok(dataflow)
    }

    /// The tables whose streams should stay out of the next epoch, so that a starving transaction can commit.
    pub fn paused_tables(&self) -> Vec<RelationId> {
        self.reservations.paused_tables()
    }

    /// Runs an epoch, with the writes that this worker has admitted to it. An error ends the generation.
    pub async fn run_epoch(&mut self, barrier: &Barrier, writes: Vec<Write>) -> Result<Sealed> {
        self.lost_manifest.take().map_or(Ok(()), |lost| lost.check_dropped_by(&barrier.definitions))?;
        self.check_lost_views(&barrier.definitions)?;
        let (began, was_flushed) = (Instant::now(), self.state.unflushed_bytes() == 0);
        let _running = self.state.begin_epoch();
        self.cold_time.begin_epoch();
        self.state.hold_large_merges(barrier.allowance.holds_large_merges);
        barrier.definitions.iter().for_each(|definition| self.define(definition, barrier.epoch));
        self.check_fingerprints()?;
        barrier.rejoining.iter().for_each(|&view| self.rejoin(view));
        self.detach_readers(barrier);
        if !barrier.definitions.is_empty() {
            self.note_unread();
            self.pacing.follow(&self.catalog);
        }

        let outgoing = self.deliver(barrier)?;
        let Written { changes, outcomes, demands, puts_took, deliveries, .. } =
            self.apply_writes(barrier, writes, outgoing).await?;
        let delivered = self.accept(deliveries);
        let user_changes = changes.iter().filter(|(table, _)| self.catalog.get(**table).is_some());
        let row_count = user_changes.map(|(_, changed)| changed.rows()).sum();

        let change_counts = RecentChanges::count(&demands, &changes);

        let writes_took = began.elapsed();
        let (stopped, view_times) = self.run_flows(barrier, changes, row_count, &demands, puts_took).await?;
        let flows_took = began.elapsed() - writes_took - self.joining_time;
        let cold_time = self.cold_time.read();
        let timed = Timed { demands: &demands, puts_took, flows_took, cold_time, view_times, stopped: &stopped };
        let is_telling = writes_took + flows_took > EPOCH_DEADLINE / 4 || !barrier.allowance.trial.views.is_empty();
        let view_times = Vec::from_iter(timed.wall_times().filter(|_| is_telling));
        self.pacing.observe(barrier, timed, &self.views);
        self.scheduler.lags.seal(barrier.epoch, barrier.at);
        self.recent_changes.note(barrier, self.scheduler.lags.now(), change_counts);
        delivered.append(&mut self.state, barrier.epoch, self.exchange.workers).await?;
        if barrier.commit {
            self.keep_histories(barrier);
            self.tend_broadcasts();
        }

        self.views.values_mut().for_each(|view| view.attach(&self.state, &self.scheduler.lags, &self.partitions));
        self.keep_backlogs(barrier.epoch);
        let held_bytes = self.state.unflushed_bytes() + self.state.unmerged_bytes();
        let allowed_bytes = Holder::Unflushed.allowance(self.host.memory_bytes as usize, memory::available());
        let memory_used = held_bytes as f64 / allowed_bytes as f64;
        let upload = if barrier.commit {
            Some(self.checkpoint())
        } else {
            self.state.seal(memory_used > 1.0);
            None
        };

        self.announced.clear();
        self.take_finished()?;
        self.note_backlogs();
        runaway::refuse(&mut self.views, &self.state, self.host.memory_bytes);
        self.note_awaited_shadows(barrier.allowance.is_overloaded);
        self.scheduler.obey(barrier, &mut self.views, &mut self.state);
        self.background().advance();
        self.state.check()?;
        // The clock alone can fill an epoch, so streams that waited for a smaller one might wait for ever.
        let mut report = self.report(row_count, if was_flushed { 0.0 } else { memory_used });
        self.report_damage(&mut report).await?;
        report.view_times = view_times;
        report.upkeep_times = self.pacing.take_upkeep_times(|view| self.scheduler.running_steps(view));
        (report.outgrown, report.failing) = (self.outgrown(barrier.commit), self.failing());
        let stages = report.builds.iter().map(|build| (build.view.0, build.stage, build.stage_done, build.overrun));
        tracing::debug!(
            epoch = barrier.epoch.0,
            commit = barrier.commit,
            data_epoch = barrier.data_epoch,
            changes = row_count,
            writes_ms = writes_took.as_millis(),
            flows_ms = flows_took.as_millis(),
            total_ms = began.elapsed().as_millis(),
            most_runs = self.state.most_runs(),
            on_trial = barrier.allowance.trial.views.len(),
            shed = barrier.shed.len(),
            stages = ?Vec::from_iter(stages),
            view_times = ?report.view_times,
            upkeep = ?Vec::from_iter(report.builds.iter().filter_map(|build| build.upkeep)),
            "ran an epoch"
        );
        Ok(Sealed { report, outcomes, upload })
    }

    /// Keeps backfills going between epochs. Returns the views whose stages a barrier would now end here, each at most once for
    /// each epoch; or an error that ends the generation. It is safe to cancel.
    ///
    /// It yields before each pass over the views, so its caller sees a barrier even if some step has always finished by then.
    pub async fn idle(&mut self) -> Result<Vec<RelationId>> {
        if !self.lost_views.is_empty() {
            return std::future::pending().await;
        }
        loop {
            yield_now().await;
            self.background().advance();
            if let views @ [_, ..] = &self.ending_stages()[..] {
                self.announced.extend(views);
                return Ok(views.to_vec());
            }
            poll_fn(|context| {
                let failure = pin!(self.state.failure()).poll(context);
                if failure.is_ready() { failure.map(Err) } else { self.background().poll(context) }
            })
            .await?;
        }
    }

    fn background(&mut self) -> Background<'_> {
        let Self { host, exchange, state, scheduler, views, .. } = self;
        Background { host, exchange, state, scheduler, views }
    }

    /// [`Background::poll`], without waiting.
    fn take_finished(&mut self) -> Result<()> {
        let _ = self.background().poll(&mut Context::from_waker(Waker::noop()))?;
        Ok(())
    }

    /// What [`Self::idle`] has yet to return. For a view that trails the leader sends a barrier at once, so nothing need follow that.
    fn ending_stages(&self) -> Vec<RelationId> {
        let is_barrier_due = self.announced.iter().any(|id| self.views[id].overrun().is_some());
        let unannounced = self.views.iter().filter(|(id, _)| !is_barrier_due && !self.announced.contains(id));
        unannounced.filter(|(id, view)| self.scheduler.ends_stage(**id, view, &self.state)).map(|it| *it.0).collect()
    }

    /// After an epoch has failed: the views that have kept it from running, if any.
    pub fn failed_views(&self) -> Vec<RelationId> {
        self.failed.iter().copied().collect()
    }

    /// The catalog of the last epoch.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// The present [`RowSizes`](seamline_core::write::RowSizes).
    pub fn row_sizes(&self) -> BTreeMap<RelationId, usize> {
        let size = |(id, table): (RelationId, &Arc<Relation>)| match &table.kind {
            Kind::Table { key } if key.is_empty() => {
                Some((id, table.evolution.missing.iter().map(Constant::bytes).sum()))
            }
            Kind::Table { .. } => {
                let bytes = self.state.trace(rows_of(id)).row_bytes();
                Some((id, bytes.saturating_sub(size_of::<i64>() + size_of::<Partition>())))
            }
            _ => None,
        };
        self.catalog.iter().filter_map(size).collect()
    }

    /// What this worker may let into the next data epoch, for each table.
    pub fn quotas(&self) -> BTreeMap<RelationId, Quota> {
        self.pacing.quotas()
    }

    /// What those quotas follow from.
    pub fn pace(&self) -> Pace {
        self.pacing.quotas.pace()
    }

    /// Has its first quotas follow from an earlier generation's `pace`.
    pub fn resume_pace(&mut self, pace: &Pace) {
        self.pacing.quotas.resume(pace);
    }

    /// What it takes to check the backfills' invariant at this moment.
    pub fn witness(&self) -> Witness {
        Witness::of(self.views.values(), &self.state, &self.exchange, self.has_delivered_layers)
    }

    /// The changes that all workers' writes make to this one's partitions, and the outcomes of its own `writes`.
    async fn apply_writes(
        &mut self,
        barrier: &Barrier,
        mut writes: Vec<Write>,
        outgoing: Vec<Vec<Delivery>>,
    ) -> Result<Written> {
        let write_count = writes.len();
        writes.extend(self.tick(barrier));
        let (host, exchange, state) = (&self.host, &self.exchange, &self.state);
        let writer = Writer {
            host,
            exchange,
            catalog: &self.catalog,
            state,
            stages: &self.stages,
            reservations: &self.reservations,
            start: self.start,
            behind: self.views.iter().filter(|(_, view)| view.build.is_some()).map(|(&id, _)| id).collect(),
            barrier,
        };
        let mut lent = lend(&mut self.views, barrier);
        let background = Background { host, exchange, state, scheduler: &mut self.scheduler, views: &mut lent };
        let written = background.beside(writer.apply(writes, outgoing, &mut self.searches, &mut self.rest)).await;
        give_back(&mut self.views, lent);
        let mut written = written?;
        written.outcomes.truncate(write_count);
        for &table in &written.restarted {
            self.remove(table);
            self.create_arrangements(table);
        }
        self.stages.divert(&mut self.state, barrier.epoch, &written.staging, &mut written.changes);
        Ok(written)
    }

    /// Takes the changes through the views that are in this epoch, with the last steps of those that join it. Then
    /// appends it all, but for the part of any view that was stopped, which trails from here. Returns those views, and the
    /// processor time of each that had work.
    async fn run_flows(
        &mut self,
        barrier: &Barrier,
        mut changes: ByTable,
        row_count: u64,
        demands: &[Demand],
        puts_took: Duration,
    ) -> Result<(Stopped, BTreeMap<RelationId, Duration>)> {
        let (host, exchange, state) = (&self.host, &self.exchange, &self.state);
        let views = self.views.values().filter(|view| view.is_in_epoch()).count();
        let workload = Workload {
            changes: row_count,
            views,
            bulk_readers: self.pacing.bulk_readers(demands),
            puts_took,
            trial: barrier.allowance.trial.clone(),
            cold_time: Some(self.cold_time.clone()),
        };
        let budget = &Arc::new(EpochBudget::new(host, workload, barrier.allowance.is_enforced));
        budget.reserve(self.pacing.usual_flows_time);
        let outputs =
            self.views.iter().filter(|(_, view)| view.build.is_some() && view.is_in_epoch()).map(|(&id, view)| {
                let output = view.take_last_step(host, state, &exchange.ownership, budget);
                output.map(move |output| output.map(|it| (id, it)).map_err(|error| (id, error)))
            });
        let joining_began = Instant::now();
        let outputs = try_join_all(outputs).await.inspect_err(|(id, _)| _ = self.failed.insert(*id));
        self.joining_time = joining_began.elapsed();
        budget.reserve(Duration::ZERO);
        let cause =
            |id: &_| if barrier.allowance.over_limit.contains(id) { Overrun::OwnerLimit } else { Overrun::Overload };
        let shed = barrier.shed.iter().filter(|id| self.views.get(id).is_some_and(View::is_in_epoch));
        let (mut carried, mut overruns) = (Carried::new(), Vec::from_iter(shed.map(|&id| (id, cause(&id)))));
        for (id, output) in outputs.map_err(|(_, error)| error)? {
            match output {
                Ok(parts) => parts.into_iter().for_each(|(round, it)| carried.entry(round).or_default().extend(it)),
                Err(overrun) => overruns.push((id, overrun)),
            }
        }
        let mut delta = Delta::new();
        for (&table, changed) in &mut changes {
            if changed.is_bulk() {
                let readers = self.views.iter().filter(|(_, view)| view.is_in_epoch() && view.reads(rows_of(table)));
                overruns.extend(readers.map(|(&id, _)| (id, Overrun::BulkChange)));
            }
            delta.insert(rows_of(table), take(&mut changed.held));
        }
        let mut lent = lend(&mut self.views, barrier);
        let (views, failed) = (&self.views, &mut self.failed);
        if self.topology.follow(views) {
            self.gains.retain(|id, _| views.contains_key(id));
            self.hot_state.follow(views);
        }
        self.hot_state.trim(&host.tuning);
        let (topology, fusions, hot_state) = (&self.topology, &mut self.fusions, &self.hot_state);
        let mut deferrals = Deferrals::new((host, state), (&self.catalog, barrier), (views, topology), &mut self.gains);
        let rounds = Rounds { host, exchange, state, views, budget, overruns, failed, topology, fusions, hot_state };
        let background = Background { host, exchange, state, scheduler: &mut self.scheduler, views: &mut lent };
        let ran = background.beside(rounds.run(delta, carried, &mut deferrals)).await;
        let moves = deferrals.moves;
        give_back(&mut self.views, lent);
        let (appends, stopped) = ran?;
        rebuild::collect_rents(&self.views, &mut budget.rescan_times.lock());
        let rows = |id| (!self.indexer.is_awaited(id)).then(|| state.trace(id).stored_rows());
        self.slow_rescans.charge_rent(&budget.rescan_times.lock(), row_count, rows);
        let view_times = budget.view_times();
        budget.note_usual(|view| !stopped.contains_key(&view));

        let previous = Epoch(barrier.epoch.0 - 1);
        let covering = ScanPositions::covering(previous, if stopped.is_empty() { &[] } else { &self.partitions });
        for (id, view) in self.views.iter_mut().filter(|(_, view)| view.is_in_epoch()) {
            match stopped.get(id) {
                Some(&overrun) => view.trail(overrun, &self.state, previous, &covering),
                None => view.build = None,
            }
        }
        self.give_up_on(take(&mut *budget.damage.lock()));
        if !stopped.is_empty() {
            self.keep_backlogs(previous);
        }
        for (table, changed) in changes {
            changed.move_runs(&mut self.state, table, barrier.epoch);
            changed.spilled.into_iter().for_each(|runs| self.state.ingest(rows_of(table), barrier.epoch, runs));
        }
        let is_view = |relation| self.views.contains_key(&relation);
        moves.apply(&mut self.state, barrier.epoch, appends, is_view, |view| stopped.contains_key(&view));
        Ok((stopped, view_times))
    }

    fn report(&mut self, row_count: u64, memory_used: f64) -> EpochReport {
        let lags = &self.scheduler.lags;
        let builds = self.views.iter_mut().filter_map(|(&id, view)| view.report(id, &self.state, lags));
        let mut builds = Vec::from_iter(builds);
        for part in builds.iter_mut().filter(|part| part.stage_done && part.overrun.is_none()) {
            part.upkeep = self.upkeep(part.view, &self.views[&part.view]);
            part.has_passed_nothing = self.has_passed_nothing(part.view, &self.views[&part.view]);
        }
        let store_free_bytes = builds.first().and_then(|_| self.host.store.bucket().free_bytes());
        EpochReport {
            row_count,
            builds,
            threads: self.host.threads,
            store_free_bytes,
            memory_used,
            joining_time: self.joining_time,
            ..EpochReport::default()
        }
    }

    /// The write that sets the clock, if it is this worker's to make and any view reads it. Only commits are read, so between
    /// them it moves only for a new view to start from.
    fn tick(&self, barrier: &Barrier) -> Option<Write> {
        let mut flows = self.views.values().flat_map(|view| &view.graph.flows);
        let is_due = barrier.commit || !barrier.definitions.is_empty();
        (is_due && self.exchange.me == 0 && flows.any(|flow| flow.inputs.contains(&rows_of(RelationId::CLOCK))))
            .then(|| Write::Put(Put::new(RelationId::CLOCK, ipc::batch_of(clock_row(barrier.at), 1))))
    }

    /// Has the state keep what subscribers may ask for, at the end of an epoch that is to be committed.
    fn keep_histories(&mut self, barrier: &Barrier) {
        let (mut kept, mut trailing) = (BTreeMap::new(), BTreeSet::new());
        for (&id, retention) in self.catalog.retentions() {
            let is_wanted = barrier.uptime < retention.until;
            if is_wanted && self.catalog.get(id).is_some_and(|it| it.is_ready() || it.is_recopying() || it.is_stopped())
            {
                let trails = self.views.get(&id).is_some_and(|view| view.overrun().is_some());
                trailing.extend(trails.then(|| rows_of(id)));
                let is_doubtful = trails
                    || self.uses_dropped_column(id)
                    || self.catalog.with_all_upstream(id).into_iter().any(|view| self.may_fail(view));
                kept.insert(rows_of(id), (Milestone { at: barrier.uptime, is_doubtful }, *retention));
            }
        }
        self.state.keep_histories(barrier.epoch, &kept);
        self.state.note_trailing(barrier.epoch, |id| trailing.contains(&id));
    }

    /// Whether this worker knows of anything that may make reads of the relation fail.
    fn may_fail(&self, id: RelationId) -> bool {
        self.catalog.get(id).is_some_and(|table| table.source.is_some() && !table.is_ready())
            || self.views.contains_key(&id) && !self.state.trace(errors_of(id)).is_blank()
            || self.may_have_rejects(id)
    }

    /// Whether the relation has or uses a column that a followed database has dropped, or an enum's label that it has renamed.
    fn uses_dropped_column(&self, id: RelationId) -> bool {
        let Some(relation) = self.catalog.get(id) else { return false };
        relation.check_followed(0..relation.columns.len()).is_err() || self.catalog.upstream_types(relation).is_err()
    }

    /// Whether its rejects make it unreadable, and this worker may have some.
    fn may_have_rejects(&self, id: RelationId) -> bool {
        let table = self.catalog.get(id).filter(|table| table.is_blocked_by_rejects());
        table.is_some_and(|table| !self.state.trace(rows_of(table.rejects_id(id))).is_blank())
    }

    /// Has the state keep what the backfills have yet to see, at the end of `epoch`.
    fn keep_backlogs(&mut self, epoch: Epoch) {
        let mut after = BTreeMap::new();
        for (flow, backfill) in self.views.values().flat_map(View::backfills) {
            for &input in &flow.inputs {
                let lowest = after.entry(input).or_insert(epoch);
                *lowest = backfill.epoch().unwrap_or(epoch).min(*lowest);
            }
        }
        self.state.keep_backlogs(&after);
    }

    /// Gives a built-in table, which must be empty and have no backlog yet, its one row.
    fn seed(&mut self, table: RelationId, columns: Vec<ArrayRef>) {
        let (graph, ownership) = (self.graphs.get(&self.catalog, table), &self.exchange.ownership);
        let row = Changes { columns, weights: vec![1].into() };
        let row = Sorted::new(graph.layout(), &row, ownership.partition_count());
        if ownership.owner(row.partitions()[0]) == self.exchange.me {
            self.state.append(rows_of(table), Epoch::default(), Block::pack(&row));
        }
    }
}

/// The columns of the one row of [`RelationId::CLOCK`], at the time of a barrier.
fn clock_row(at: SystemTime) -> Vec<ArrayRef> {
    let micros = at.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64;
    vec![Arc::new(TimestampMicrosecondArray::from(vec![micros]))]
}

/// The worker that runs the scans that `worker` is not to run itself.
fn next_worker(worker: WorkerIndex, workers: usize) -> WorkerIndex {
    (worker + 1) % workers
}
