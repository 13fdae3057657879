//! A worker's part in one generation: it runs an epoch for each barrier, and tells the leader.
//!
//! Nothing here is repaired. Any error or panic is reported, and the leader starts another generation.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use seamline_control::message::{Progress, Start};
use seamline_core::catalog::Definition;
use seamline_core::{Barrier, Catalog, Epoch, RelationId, Result, SqlState, WorkerIndex};
use seamline_dataflow::{Assignment, Dataflow, Host, Scans};
use seamline_store::Pool;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::catalogs::KnownCatalogs;
use super::clock::WorkerClock;
use super::exchange::{Arrivals, Arriving, Mesh};
use super::inbox::Inbox;
use super::prepared::Prepared;
use super::producers::Producers;
use super::reporter::Reporter;
use super::speed::Speedometer;
use super::store_waits::StoreWaits;
use super::watchdog::Watchdog;
use super::{Calls, Shared};
use crate::network::{Link, Purpose, Sender};
use crate::{Environment, Hooks};

/// For how long after a request to the store has failed a commit may still be late for that.
const RETRYING: Duration = Duration::from_secs(5);

pub(super) struct WorkerAssignment {
    pub(super) terms: Start,
    pub(super) me: WorkerIndex,
    pub(super) leader: Reporter,
    clock: Arc<WorkerClock>,
    speedometer: Arc<Speedometer>,
    known_catalogs: Arc<KnownCatalogs>,
    pub(super) inbox: Inbox,
    pub(super) prepared: Prepared,
    pub(super) producers: Producers,
    pub(super) arrivals: Arrivals,
    /// As of the last epoch, once there has been one.
    pub(super) scans: Mutex<Option<Scans>>,
    /// That of the latest epoch to have begun, once a stream has opened here or an epoch has changed it. No commit has a later one.
    /// It stays locked from a batch's check until its admission.
    pub(super) catalog: Mutex<Option<Arc<Catalog>>>,
    /// Bounded by the leader, which has one epoch in flight at most.
    barriers: mpsc::UnboundedSender<Barrier>,
    committed: watch::Sender<Epoch>,
    /// The last epoch whose barrier changed the catalog.
    pub(super) defined: watch::Sender<Epoch>,
    /// For each table, the last barrier that has altered its columns.
    pub(super) columns_altered: Mutex<BTreeMap<RelationId, Epoch>>,
    pub(super) watchdog: Watchdog,
    pub(super) ended: CancellationToken,
}

impl WorkerAssignment {
    pub(super) fn start(worker: &Shared, terms: Start, leader: Sender) -> Arc<Self> {
        let leader = Reporter(terms.generation, leader);
        let me = terms.workers.iter().position(|(name, _)| *name == worker.me.name).expect("only members are told");
        let (barriers, to_run) = mpsc::unbounded_channel();
        let (arrivals, arriving) = Arrivals::new(me);
        let assignment = Arc::new(Self {
            inbox: Inbox::new(&terms, &worker.host, worker.inflow.clone(), leader.clone()),
            committed: watch::Sender::new(terms.epoch()),
            defined: watch::Sender::new(terms.epoch()),
            columns_altered: Mutex::default(),
            watchdog: Watchdog::default(),
            terms,
            me,
            leader,
            clock: worker.clock.clone(),
            speedometer: worker.speedometer.clone(),
            known_catalogs: worker.snapshots.catalogs.clone(),
            prepared: Prepared::default(),
            producers: Producers::default(),
            arrivals,
            scans: Mutex::default(),
            catalog: Mutex::default(),
            barriers,
            ended: CancellationToken::new(),
        });
        let (this, host, environment) = (assignment.clone(), worker.host.clone(), worker.environment.clone());
        let (calls, last_warming) = (worker.calls.clone(), worker.finish_warming(&assignment.terms, me));
        assignment.spawn(&worker.host.foreground, async move {
            let began = Instant::now();
            let lacks_reserve = host.store.bucket().lacks_reserve().await;
            this.inbox.set_congested(lacks_reserve);
            let (opened, ()) =
                futures::try_join!(this.open(&host, &environment, calls, arriving), last_warming.map(Ok))?;
            tracing::info!("generation {} is open after {:.0?}", this.terms.generation, began.elapsed());
            match this.run(&host, &environment.hooks, opened, to_run, lacks_reserve).await? {}
        });
        assignment
    }

    pub(super) fn queue(&self, barrier: Barrier) {
        if !barrier.definitions.is_empty() {
            self.defined.send_replace(barrier.epoch);
        }
        for definition in barrier.definitions.iter() {
            match *definition {
                Definition::SetColumns(table, ..) => _ = self.columns_altered.lock().insert(table, barrier.epoch),
                Definition::Drop(table) => _ = self.columns_altered.lock().remove(&table),
                _ => {}
            }
        }
        self.watchdog.barrier_came();
        let _ = self.barriers.send(barrier);
    }

    pub(super) fn hear_of(&self, commit: Epoch) {
        self.committed.send_replace(commit);
    }

    pub(super) fn end(&self) {
        self.inbox.close();
        self.ended.cancel();
    }

    pub(super) fn has_committed(&self) -> bool {
        *self.committed.borrow() > self.terms.epoch()
    }

    /// Waits for this generation's commit of `epoch`. False if the assignment ends without having heard of it.
    pub(super) async fn committed(&self, epoch: Epoch) -> bool {
        let mut committed = self.committed.subscribe();
        let _ = self.ended.run_until_cancelled(committed.wait_for(|&committed| committed >= epoch)).await;
        *committed.borrow() >= epoch
    }

    /// Opens a link to another member. The generation can't do without one, so the leader is told if this fails.
    pub(super) async fn dial(&self, environment: &Environment, member: WorkerIndex, purpose: Purpose) -> Result<Link> {
        let (name, address) = &self.terms.workers[member];
        let dialed = environment.dial(address, purpose).await;
        dialed.inspect_err(|_| self.leader.report(Progress::Unreachable(name.clone())))
    }

    /// Does `work` until the assignment ends. If it fails, so does the generation.
    fn spawn(self: &Arc<Self>, pool: &Pool, work: impl Future<Output = Result<()>> + Send + 'static) {
        let this = self.clone();
        pool.spawn(self.ended.clone().run_until_cancelled_owned(async move {
            let result = AssertUnwindSafe(work).catch_unwind().await;
            if let Err(error) = result.unwrap_or_else(|_| Err(SqlState::INTERNAL.error("the dataflow panicked"))) {
                tracing::warn!("generation {} can't go on: {error}", this.terms.generation);
                this.leader.report(Progress::Failed(error.to_string()));
                this.inbox.close();
            }
        }));
    }

    /// Returns the dataflow, and the links of its epochs.
    async fn open(
        self: &Arc<Self>,
        host: &Host,
        world: &Environment,
        calls: Arc<Calls>,
        arriving: Arriving,
    ) -> Result<(Dataflow, Arc<Mesh>)> {
        let mesh = Arc::new(Mesh::connect(self, world, arriving).await?);
        let Start { generation, workers, ownership, commit, discarded, .. } = self.terms.clone();
        let assignment = Assignment { generation, me: self.me, workers, ownership, commit, discarded };
        Ok((Dataflow::open(host.clone(), assignment, mesh.clone(), calls).await?, mesh))
    }

    async fn run(
        self: &Arc<Self>,
        host: &Host,
        hooks: &Hooks,
        (mut dataflow, mesh): (Dataflow, Arc<Mesh>),
        mut barriers: mpsc::UnboundedReceiver<Barrier>,
        mut lacks_reserve: bool,
    ) -> Result<Infallible> {
        let store_waits = Arc::new(StoreWaits::from_now(host.store.bucket().clone()));
        let (mut last, mut has_taken_in) = (self.terms.epoch(), false);
        self.known_catalogs.note(self.terms.generation, last, &Arc::new(dataflow.catalog().clone()));
        dataflow.resume_pace(&self.terms.pace);
        self.inbox.set_quotas(dataflow.quotas());
        loop {
            self.inbox.row_sizes.set(dataflow.row_sizes());
            let barrier = tokio::select! {
                biased;
                Some(barrier) = barriers.recv() => barrier,
                views = dataflow.idle() => {
                    self.leader.report(Progress::StagesEnd(last, views?));
                    continue;
                }
            };
            let _span = self.speedometer.span();
            last = barrier.epoch;
            if barrier.data_epoch && !std::mem::replace(&mut has_taken_in, true) {
                self.producers.await_resends().await;
            }
            if !barrier.definitions.is_empty() {
                let mut catalog = dataflow.catalog().clone();
                barrier.definitions.iter().for_each(|definition| catalog.apply(definition));
                let catalog = Arc::new(catalog);
                self.known_catalogs.note(self.terms.generation, barrier.epoch, &catalog);
                self.inbox.note_catalog(self.catalog.lock().insert(catalog));
                self.producers.note_renames(&barrier.definitions);
            }
            let own = barrier.prepared.filter(|(worker, _)| *worker == self.me);
            let prepared = own.and_then(|(_, number)| self.prepared.take(number));
            let has_prepared = prepared.is_some();
            let writes = prepared.into_iter().chain(self.inbox.take(&barrier, &dataflow.paused_tables())).collect();
            let (began, time_before) = (Instant::now(), host.foreground.time_per_core());
            let rows_before = host.spending.flow_rows();
            let sealed = dataflow.run_epoch(&barrier, writes).await;
            if let Some(error) = sealed.as_ref().err().filter(|it| it.is_damage() || it.state == SqlState::REFUSED) {
                self.leader.report(Progress::Impasse(dataflow.failed_views(), error.clone()));
            }
            let mut sealed = sealed?;
            sealed.report.processor_time = host.foreground.time_per_core().saturating_sub(time_before);
            sealed.report.longest_task = host.spending.take_longest_task();
            sealed.report.flow_rows = host.spending.flow_rows() - rows_before;
            sealed.report.verdict = has_prepared.then(|| sealed.outcomes.remove(0).map(drop));
            self.inbox.set_quotas(dataflow.quotas());
            self.inbox.complete(&mut sealed.report);
            if let Some(observer) = &hooks.observer {
                observer(self.terms.generation, &barrier, &dataflow, &sealed.report);
            }
            self.inbox.settle(&barrier, sealed.outcomes)?;
            // It is drawn on only between generations.
            lacks_reserve = lacks_reserve && host.store.bucket().lacks_reserve().await;
            self.inbox.set_congested(lacks_reserve || barrier.congested || sealed.report.is_congested());
            sealed.report.exchange_time = mesh.take_time();
            sealed.report.work_time = began.elapsed().saturating_sub(sealed.report.exchange_time);
            sealed.report.busy_time = sealed.report.work_time;
            if barrier.data_epoch {
                tracing::debug!(busy = ?sealed.report.busy_time, backlog = ?sealed.report.backlog, cache = ?host.store.stats(), "took in data");
                self.leader.report(Progress::Rates(self.inbox.producer_rates()));
            }
            sealed.report.is_retrying = host.store.bucket().has_failed_within(began.elapsed() + RETRYING);
            sealed.report.producer_count = if barrier.data_epoch { self.producers.take_active_count() } else { 0 };
            sealed.report.time = Some(self.clock.read());
            *self.scans.lock() = Some(dataflow.scans());
            if self.me == 0 && barrier.data_epoch {
                self.leader.report(Progress::Paced(dataflow.pace()));
            }
            self.watchdog.epoch_ended();
            self.leader.report(Progress::Ran(barrier.epoch, sealed.report));
            if let Some(upload) = sealed.upload {
                let (leader, store_waits) = (self.leader.clone(), store_waits.clone());
                // Among the tasks of the next epoch, the report would wait for most of that.
                self.spawn(&host.storing, async move {
                    upload.await.map(|it| leader.report(Progress::Uploaded(last, it, store_waits.take())))
                });
            }
        }
    }
}
