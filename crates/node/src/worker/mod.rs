//! A worker process, and the [`Cluster`] that it shows to clients.
//!
//! A worker [`follow`]s the leader, which gives it an [`assignment`] in one generation after another. Writes go into the
//! assignment's [`inbox`], streams by way of their [`producers`]' homes, and connectors through its [`source_writer`].
//! Reads need neither leader nor assignment: [`snapshots`]
//! come from the log. A worker that is only for backfills never has an assignment, and passes writes on to those that do.

mod assignment;
mod calls;
mod catalogs;
mod clock;
mod convoys;
mod costs;
mod credit_gate;
mod digests;
mod exchange;
mod follow;
mod grid;
mod hot_keys;
mod inbox;
mod inflow;
mod lease;
mod loads;
mod offsets;
mod peers;
mod prefetch;
mod prepared;
mod probes;
mod producers;
mod reporter;
mod resumption;
mod sessions;
mod snapshots;
mod source_writer;
mod speed;
mod status;
mod store_waits;
mod watchdog;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use bytes::Bytes;
use futures::TryFutureExt;
use parking_lot::Mutex;
use seamline_control::catalog_size;
use seamline_control::message::{FromLeader, Introduction, Role, ToLeader};
use seamline_core::catalog::Kind;
use seamline_core::cluster::{
    Acknowledgement, CacheStats, Cluster, Command, Costs, LoadPart, Outcome, PartitionScan, Producer, SessionStatus,
    Sessions, Signal, Snapshot, Status, TaskRunner,
};
use seamline_core::write::{Dml, Transaction, Write};
use seamline_core::{Addresses, Epoch, Error, Generation, Partition, PeerAddress, RelationId, Result, SqlState};
use seamline_dataflow::Host;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::producers::{Opened, Opening};
use crate::Environment;
use crate::network::{Link, Purpose, Token, unavailable};
use assignment::WorkerAssignment;
use calls::Calls;
use clock::WorkerClock;
use costs::LatestCosts;
use follow::LeaderLink;
use lease::Lease;
use snapshots::Snapshots;

/// How long a client's call waits for a recovery to end.
const TIMEOUT: Duration = Duration::from_secs(6);
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// How long a drain waits for the new owners' caches, and how long in all. The rest is for two commits of a busy cluster.
const MAX_DRAIN_WARMING: Duration = Duration::from_secs(13);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
const DRAIN_TIMEOUT_WITHOUT_LEADER: Duration = Duration::from_secs(3);

/// A running worker.
#[derive(Clone)]
pub struct Worker(Arc<Shared>);

struct Shared {
    me: Introduction,
    host: Host,
    environment: Environment,
    clock: Arc<WorkerClock>,
    /// Where peers' requests are decoded and answered.
    serving: Handle,
    leader: watch::Sender<Option<Arc<LeaderLink>>>,
    assignment: watch::Sender<Option<Arc<WorkerAssignment>>>,
    /// Why it is left out, if it is.
    left_out: watch::Sender<Option<String>>,
    /// When it last learnt that a generation of its own had ended; or else when it started, as its last process's may have.
    assignment_ended_at: Mutex<Instant>,
    inflow: inflow::Inflow,
    /// In bytes.
    resend_budget: Arc<Semaphore>,
    speedometer: Arc<speed::Speedometer>,
    /// Told of each commit that the leader announces.
    announced: Notify,
    snapshots: Arc<Snapshots>,
    lease: Lease,
    calls: Arc<Calls>,
    costs: LatestCosts,
    /// Its own SQL sessions, once it has a gateway.
    sessions: OnceLock<Arc<dyn Sessions>>,
    task_runner: OnceLock<Arc<dyn TaskRunner>>,
    /// From the news of a join or a drain, until the leader says that it gains nothing more, or is lost.
    warming: Mutex<Option<prefetch::Warming>>,
    prefetch_source: Mutex<prefetch::Source>,
    /// The partitions that it would get if their owners failed.
    second_home: watch::Sender<Vec<Partition>>,
    is_second_home_cold: AtomicBool,
    draining: CancellationToken,
    /// Cancelled once its drain can wait no longer.
    hurrying: CancellationToken,
    released: CancellationToken,
    /// See [`Worker::failure`].
    failure: watch::Sender<Option<Error>>,
}

impl Worker {
    /// Starts a worker, which finds the leader and joins in the background, and lasts as long as its runtimes. Its
    /// peers' requests are served on the runtime that this is called in.
    pub fn start(name: String, addresses: Addresses, host: Host, environment: Environment) -> Self {
        Self::start_as(Role::Worker, name, addresses, host, environment)
    }

    /// Starts one that owns no partitions, and takes scans.
    pub fn start_backfill_only(name: String, addresses: Addresses, host: Host, environment: Environment) -> Self {
        Self::start_as(Role::Scanner { threads: host.threads }, name, addresses, host, environment)
    }

    fn start_as(role: Role, name: String, addresses: Addresses, host: Host, environment: Environment) -> Self {
        let (memory_bytes, zone) = (Some(host.memory_bytes), environment.zone.clone());
        let me = Introduction { name, role, addresses, memory_bytes, zone };
        let calls = Calls::new(me.addresses.peer.clone(), host.clone(), environment.clone());
        let lease = Lease::new(environment.clock.clone());
        let shared = Arc::new(Shared {
            me,
            snapshots: Snapshots::start(&environment, host.clone(), calls.clone()),
            resend_budget: resumption::budget(host.memory_bytes),
            speedometer: speed::Speedometer::new(host.background.clone(), environment.process_time).into(),
            host,
            clock: Arc::new(WorkerClock::start(environment.clock.clone())),
            environment,
            serving: Handle::current(),
            leader: watch::Sender::new(None),
            assignment: watch::Sender::new(None),
            left_out: watch::Sender::new(None),
            assignment_ended_at: Mutex::new(Instant::now()),
            inflow: inflow::Inflow::default(),
            announced: Notify::new(),
            lease,
            calls,
            costs: LatestCosts::default(),
            sessions: OnceLock::new(),
            task_runner: OnceLock::new(),
            warming: Mutex::default(),
            prefetch_source: Mutex::default(),
            second_home: watch::Sender::default(),
            is_second_home_cold: AtomicBool::new(false),
            draining: CancellationToken::new(),
            hurrying: CancellationToken::new(),
            released: CancellationToken::new(),
            failure: watch::Sender::new(None),
        });
        shared.environment.runtime.spawn(shared.clone().follow());
        shared.environment.runtime.spawn(shared.clone().listen());
        shared.host.background.spawn(shared.clone().keep_second_home());
        shared.host.background.spawn(shared.clone().watch_hot_keys());
        Self(shared)
    }

    /// Whether it is a member of a generation that has committed; or, if it is only for backfills, has a leader.
    pub fn is_serving(&self) -> bool {
        self.0.assignment().is_ok_and(|assignment| assignment.has_committed())
            || self.0.is_scanner() && self.0.leader().is_ok()
    }

    /// Waits for what only a restart of its process can put right.
    pub async fn failure(&self) -> Error {
        let mut failure = self.0.failure.subscribe();
        failure.wait_for(Option::is_some).await.ok().and_then(|it| it.clone()).expect("the worker has the sender")
    }

    /// Waits until it [`is_serving`](Self::is_serving).
    pub async fn serving(&self) {
        while !self.is_serving() {
            sleep(RETRY_AFTER).await;
        }
    }

    /// Hands its partitions over. If that takes too long it returns anyway, and leaving is then like a crash.
    pub async fn drain(&self) {
        self.0.draining.cancel();
        let leaderless = async {
            let mut leader = self.0.leader.subscribe();
            while timeout(DRAIN_TIMEOUT_WITHOUT_LEADER, leader.wait_for(Option::is_some)).await.is_ok() {
                let _ = leader.wait_for(Option::is_none).await;
            }
        };
        let deadline = async {
            sleep(MAX_DRAIN_WARMING).await;
            self.0.hurrying.cancel();
            sleep(DRAIN_TIMEOUT - MAX_DRAIN_WARMING).await;
        };
        tokio::select! {
            biased;
            () = self.0.released.cancelled() => return,
            () = leaderless => {}
            () = deadline => {}
        }
        tracing::warn!("leaving without having handed over");
    }
}

impl Shared {
    fn is_scanner(&self) -> bool {
        self.me.role != Role::Worker
    }

    /// Whether it has no assignment, and none is about to come: it is a scanner, or warms its cache to join.
    fn is_outsider(&self) -> bool {
        self.is_scanner()
            || self.warming.lock().as_ref().is_some_and(|it| it.is_newcomers) && self.assignment().is_err()
    }

    fn check_included(&self) -> Result<()> {
        self.left_out
            .borrow()
            .as_ref()
            .map_or(Ok(()), |why| Err(unavailable(format!("this worker is left out: {why}"))))
    }

    fn assignment(&self) -> Result<Arc<WorkerAssignment>> {
        self.assignment.borrow().clone().ok_or_else(recovering)
    }

    /// The assignment in a generation that a peer has named, and may have heard of first.
    async fn assignment_in(&self, generation: Generation) -> Result<Arc<WorkerAssignment>> {
        let mut assignments = self.assignment.subscribe();
        let started = assignments.wait_for(|assignment| {
            assignment.as_ref().is_some_and(|assignment| assignment.terms.generation >= generation)
        });
        let _ = timeout(TIMEOUT, started).await;
        Some(self.assignment()?).filter(|assignment| assignment.terms.generation == generation).ok_or_else(recovering)
    }

    fn leader(&self) -> Result<Arc<LeaderLink>> {
        self.leader.borrow().clone().ok_or_else(|| unavailable("no coordinator can be reached"))
    }

    /// Repeats `attempt` for a while, as long as it says that nothing happened.
    async fn patiently<T, F: Future<Output = Result<T>>>(&self, attempt: impl Fn() -> F) -> Result<T> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let may_retry = || Instant::now() < deadline && !self.draining.is_cancelled();
            match attempt().await {
                Err(error) if error.state == SqlState::UNAVAILABLE && may_retry() => sleep(RETRY_AFTER).await,
                result => return result,
            }
        }
    }

    /// The same for a read. An attempt may take seconds, so the last is cut short.
    async fn read_patiently<T, F: Future<Output = Result<T>>>(&self, attempt: impl Fn() -> F) -> Result<T> {
        let failure = Mutex::new(unavailable("the commit log or the store doesn't answer"));
        let attempt = || attempt().inspect_err(|error| *failure.lock() = error.clone());
        timeout(TIMEOUT, self.patiently(attempt)).await.unwrap_or_else(|_| Err(failure.lock().clone()))
    }

    async fn listen(self: Arc<Self>) {
        loop {
            let connection = self.environment.accept().await;
            let this = self.clone();
            tokio::spawn(async move {
                if let Some((purpose, link)) = this.environment.greet(connection).await {
                    // A check is of the path alone, and waits for no busy thread.
                    let runtime =
                        if let Purpose::Check(_) = purpose { &this.environment.runtime } else { &this.serving };
                    runtime.spawn(this.clone().serve(purpose, link));
                }
            });
        }
    }

    /// Whatever goes wrong here closes the link, which is how the peer hears of it.
    async fn serve(self: Arc<Self>, purpose: Purpose, link: Link) -> Result<()> {
        match purpose {
            Purpose::Exchange(generation, from) => self.assignment_in(generation).await?.arrivals.deliver(from, link),
            Purpose::Produce(generation, table, name, age, token, fence) => {
                self.host_producer(generation, (table, name), Opening { fence, ..Opening::first(age, token) }, link)
                    .await?
            }
            Purpose::Call => self.answer_calls(link).await?,
            Purpose::Locate => link.sender.send(&self.me.addresses).await?,
            Purpose::Check(dial_back) => self.environment.answer_check(dial_back, link).await?,
            Purpose::HasLeader => link.sender.send(&self.leader().is_ok_and(|it| !it.is_silent())).await?,
            Purpose::Follow(..) | Purpose::Catalog(_) => {}
        }
        Ok(())
    }

    /// `sender` is the link to the worker that has passed the write on, if one has.
    async fn write(&self, mut write: Write, sender: Option<&mut Link>) -> Result<u64> {
        let is_left_out = self.check_included().is_err() && self.assignment().is_err() && self.leader().is_ok();
        if (self.is_outsider() || is_left_out) && sender.is_none() {
            return self.pass_on(write).await;
        }
        let assignment = self.assignment()?;
        let puts = match &write {
            Write::Put(put) => std::slice::from_ref(put),
            Write::Transaction(transaction) => &transaction.puts,
            Write::Dml(_) | Write::Replay(_) => &[],
        };
        for put in puts.iter().filter(|_| assignment.terms.suspects_damage) {
            self.snapshots.try_put(put).await?;
        }
        let capacity = assignment.inbox.capacity_for(std::slice::from_ref(&write), None).await?;
        let commits = match sender {
            Some(link) => Some(calls::confirm(link, &assignment).await?),
            None => None,
        };
        if let Write::Transaction(transaction) = &mut write
            && let Some(command) = transaction.command.take()
        {
            assignment.inbox.check_not_overtaken(commits)?;
            // It has waited its turn, and an epoch takes only one such write. Streams must not wait for its commit.
            drop(capacity);
            return self.write_with(&assignment, write, command).await.map(|()| 0);
        }
        let (outcome, epoch) = assignment.inbox.admit_statement(capacity, write, commits)?.receipt().await?;
        if outcome.as_ref().is_err_and(|error| error.state == SqlState::POSTPONED) || assignment.committed(epoch).await
        {
            return outcome;
        }
        // The leader may have committed it without living to say so.
        match self.snapshots.latest().await {
            Ok(latest) if latest.commit.generation == assignment.terms.generation && latest.commit.epoch >= epoch => {
                outcome
            }
            _ => Err(SqlState::OUTCOME_UNKNOWN.error("the cluster had to recover while the write was being committed")),
        }
    }

    async fn command(&self, mut command: Command) -> Result<Outcome> {
        // The leader would refuse it too, but only after it had been lowered here and decoded there.
        catalog_size::check_change(catalog_size::of(&command), catalog_size::limit(self.host.memory_bytes))?;
        let binding = command.binding();
        if let Some(relation) = command.created_mut()
            && let Kind::View(view) = &mut relation.kind
        {
            // Its plan can be lowered only against the relations that it was made for.
            let latest = self.snapshots.latest().await?;
            binding.check(&latest.catalog)?;
            if let Some(old) = latest.catalog.find(&relation.name).and_then(|(_, old)| old.view()) {
                view.inherit_levels(old);
            }
            self.snapshots.list_index_candidates(&latest.commit, &latest.catalog, view).await;
            if relation.evolution.version > 0 {
                seamline_dataflow::inherit_key(&latest.catalog, &relation.name, view);
            } else {
                seamline_dataflow::list_seeds(&latest.catalog, view, &*self.host.compiler);
            }
        }
        let can_be_repeated = matches!(
            command.inner(),
            Command::Flush | Command::HoldCommits(_) | Command::Cancel(_) | Command::Retain(..)
        );
        let line = self.leader()?;
        match line.ask(|ticket| ToLeader::Command(ticket, command, *line.heard_of.lock())).await? {
            Some(FromLeader::Outcome(_, outcome)) => outcome,
            _ if can_be_repeated => Err(recovering()),
            _ => Err(SqlState::OUTCOME_UNKNOWN.error("the coordinator was lost before it answered")),
        }
    }
}

#[async_trait]
impl Cluster for Worker {
    async fn snapshot(&self) -> Result<Arc<dyn Snapshot>> {
        loop {
            let snapshot = self.unconfirmed_snapshot().await?;
            if self.vouches_for(&*snapshot).await? {
                return Ok(snapshot);
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn unconfirmed_snapshot(&self) -> Result<Arc<dyn Snapshot>> {
        Ok(self.0.read_patiently(|| self.0.snapshots.latest()).await?)
    }

    fn last_known_catalog(&self) -> Option<Arc<seamline_core::Catalog>> {
        self.0.snapshots.catalogs.newest()
    }

    async fn vouches_for(&self, snapshot: &dyn Snapshot) -> Result<bool> {
        let Shared { lease, environment, host, .. } = &*self.0;
        self.0.read_patiently(|| lease.confirm(&environment.log, host.store.bucket())).await?;
        Ok(lease.reaches_back_to(snapshot.generation()))
    }

    async fn await_admission(&self) -> Result<()> {
        self.0.patiently(|| async { self.0.leader().map(drop) }).await
    }

    async fn write(&self, mut write: Write) -> Result<u64> {
        loop {
            match self.0.patiently(|| self.0.write(write.clone(), None)).await {
                Err(error) if error.state == SqlState::POSTPONED => {
                    if let Write::Dml(Dml { postponements, .. })
                    | Write::Transaction(Transaction { postponements, .. }) = &mut write
                    {
                        *postponements += 1;
                    }
                    sleep(RETRY_AFTER).await;
                }
                Err(error) if error.state == SqlState::UNAVAILABLE => return Err(self.0.with_troubles(error).await),
                outcome => return outcome,
            }
        }
    }

    async fn stage_rows(&self, part: LoadPart, rows: RecordBatch) -> Result<Acknowledgement> {
        self.0.stage_rows(part, rows).await
    }

    async fn resume_part(&self, snapshot: &dyn Snapshot, part: LoadPart) -> Result<LoadPart> {
        loads::resume(snapshot, part).await
    }

    async fn produce(&self, table: RelationId, producer: &str, age: Duration) -> Result<Box<dyn Producer>> {
        self.0.clone().produce((table, producer.into()), Opening::first(age, Token::None)).await
    }

    async fn produce_with_token(
        &self,
        table: RelationId,
        producer: &str,
        age: Duration,
        token: u64,
    ) -> Result<Box<dyn Producer>> {
        self.0.clone().produce((table, producer.into()), Opening::first(age, Token::Held(token))).await
    }

    async fn next_offset(&self, table: RelationId, producer: &str, age: Duration) -> Result<(u64, u64)> {
        let generation = self.snapshot().await?.generation();
        let (_, Opened { admitted, token, .. }) =
            self.0.open_stream((table, producer.into()), Opening::first(age, Token::Wanted)).await?;
        loop {
            let snapshot = self.snapshot().await?;
            if snapshot.generation() != generation {
                return Err(recovering());
            }
            let committed = digests::committed_offset(&*snapshot, table, producer).await?.last;
            if committed >= admitted {
                return Ok((committed + 1, token));
            }
            let _ = tokio::time::timeout(producers::LOOK_EVERY, self.commit_after(snapshot.epoch())).await;
        }
    }

    async fn command(&self, command: Command) -> Result<Outcome> {
        self.0.patiently(|| self.0.command(command.clone())).await
    }

    async fn commit_after(&self, epoch: Epoch) {
        self.0.snapshots.commit_after(epoch).await;
    }

    async fn status(&self) -> Result<Status> {
        self.0.patiently(|| self.0.status()).await
    }

    async fn scans(&self) -> Result<Vec<PartitionScan>> {
        self.0.patiently(|| self.0.listed_scans()).await
    }

    fn worker_name(&self) -> &str {
        &self.0.me.name
    }

    fn publish_sessions(&self, sessions: Arc<dyn Sessions>) {
        let _ = self.0.sessions.set(sessions);
    }

    fn publish_task_runner(&self, runner: Arc<dyn TaskRunner>) {
        let _ = self.0.task_runner.set(runner);
    }

    async fn run_task(&self, worker: &PeerAddress, task: Bytes) -> Result<Bytes> {
        if *worker == self.0.me.addresses.peer {
            self.0.run_task(task).await
        } else {
            self.0.calls.task(worker, task).await
        }
    }

    async fn sessions(&self) -> Result<Vec<SessionStatus>> {
        self.0.patiently(|| self.0.all_sessions()).await
    }

    async fn signal(&self, session: &SessionStatus, signal: Signal) -> Result<bool> {
        self.0.signal_session(session, signal).await
    }

    fn session_pids(&self) -> std::ops::RangeInclusive<i32> {
        sessions::pids_of(&self.0.me.addresses.peer)
    }

    async fn forward_cancel(&self, pid: i32, secret: i32) {
        self.0.forward_cancel(pid, secret).await
    }

    fn check_included(&self) -> Result<()> {
        self.0.check_included()
    }

    fn cache_stats(&self) -> CacheStats {
        self.0.host.store.stats()
    }

    async fn costs(&self) -> Arc<Costs> {
        self.0.costs().await
    }
}

fn recovering() -> Error {
    unavailable("the cluster is recovering, or changing its workers")
}
