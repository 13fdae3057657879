//! The clients: producers, writers, readers, subscribers and builders of views. They record, and judge nothing.
//!
//! Each worker has its own writer and readers, so a worker that is paused or cut off is being asked something at the
//! moment it comes back, while the others carry on. No call is abandoned unrecorded: each ends, if only by a timeout.

mod builder;
mod copies;
mod evolution;
mod expiry;
mod producer;
mod readback;
mod reader;
mod session;
mod sources;
mod subscriber;
mod surges;
mod tinkerer;
mod transfers;
mod upstreams;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::{join_all, select_all};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub use self::copies::read_restored;
use self::session::Session;
pub use self::sources::Sources;
use crate::history::{Event, Goal, Outcome, Recorder, Statement, Time};
use crate::model::{PLAIN_VIEW, PRODUCERS, Relation, SHEETS, SLOTS, Shape, TABLES, ViewId};

/// The standing view whose staleness is measured.
const PULSE: ViewId = ViewId(0);
/// The relations whose subscribers keep up.
const SUBSCRIBED: [Relation; 5] =
    [Relation::Events, Relation::Notes, Relation::View(PULSE), Relation::View(ViewId(1)), Relation::View(ViewId(4))];
const BUILDERS: usize = 4;
const RETRY: Duration = Duration::from_millis(50);

/// Where a worker takes clients.
#[derive(Clone)]
pub struct Worker {
    pub name: String,
    pub target: seamline_client::Target,
}

/// How much to stream.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Size {
    /// Keys in the largest table.
    #[arg(long, default_value_t = 9000, value_parser = clap::value_parser!(i64).range(1000..=1_000_000))]
    pub keys: i64,
    /// Streamed changes a second.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(i64).range(100..))]
    pub rate: i64,
}

/// All the clients of a run.
pub struct Load {
    pub history: Arc<Recorder>,
    size: Size,
    seeds: Mutex<StdRng>,
    /// Each worker, and what stops its own clients.
    workers: Mutex<Vec<(Worker, CancellationToken)>>,
    /// The views worth reading: any that may exist.
    views: Mutex<BTreeSet<ViewId>>,
    /// When the last acknowledged batch of each producer was due.
    acknowledged: Mutex<BTreeMap<i64, Time>>,
    next_increment: AtomicI64,
    next_note: AtomicI64,
    next_view: AtomicU64,
    next_stream: AtomicU64,
    stop: CancellationToken,
    tasks: TaskTracker,
}

impl Load {
    /// Creates the tables and the standing views, which needs a healthy cluster, and starts the clients.
    pub async fn start(history: Arc<Recorder>, size: Size, seed: u64, workers: Vec<Worker>) -> Result<Arc<Self>> {
        let load = Arc::new(Self {
            history,
            size,
            seeds: Mutex::new(StdRng::seed_from_u64(seed)),
            workers: Mutex::default(),
            views: Mutex::default(),
            acknowledged: Mutex::default(),
            next_increment: AtomicI64::default(),
            next_note: AtomicI64::default(),
            next_view: AtomicU64::default(),
            next_stream: AtomicU64::default(),
            stop: CancellationToken::new(),
            tasks: TaskTracker::new(),
        });
        load.set_up(&workers[0]).await?;
        workers.into_iter().for_each(|worker| load.admit(worker));
        for producer in 0..PRODUCERS {
            load.tasks.spawn(producer::run(load.clone(), producer, load.rng()));
        }
        for index in 0..BUILDERS {
            load.tasks.spawn(builder::run(load.clone(), index == 0, load.rng()));
        }
        for (number, relation) in (1..).zip(SUBSCRIBED) {
            let name = relation.query().1.replace("FROM ", "");
            load.tasks.spawn(subscriber::run(load.clone(), relation, name, StdRng::seed_from_u64(seed ^ number)));
        }
        // These draw from seeds of their own, so that the others' data does not depend on them.
        let mut seeds = StdRng::seed_from_u64(seed.wrapping_add(1));
        let mut rng = || StdRng::from_rng(&mut seeds);
        load.tasks.spawn(tinkerer::explore(load.clone(), rng()));
        load.tasks.spawn(tinkerer::pause(load.clone(), rng()));
        load.tasks.spawn(tinkerer::replace(load.clone(), rng()));
        load.tasks.spawn(tinkerer::index(load.clone(), rng()));
        for _ in 0..2 {
            load.tasks.spawn(writer::in_blocks(load.clone(), rng()));
            load.tasks.spawn(reader::look_up(load.clone(), rng()));
        }
        load.tasks.spawn(tinkerer::share(load.clone(), rng()));
        load.tasks.spawn(reader::count_pairs(load.clone(), rng()));
        load.tasks.spawn(subscriber::lag(load.clone(), Relation::Accounts, "accounts", rng()));
        load.tasks.spawn(surges::send(load.clone(), rng()));
        for may_wait in [false, true] {
            load.tasks.spawn(surges::read(load.clone(), may_wait, rng()));
        }
        load.tasks.spawn(evolution::run(load.clone(), rng()));
        load.tasks.spawn(copies::create_tables(load.clone(), rng()));
        load.tasks.spawn(expiry::run(load.clone(), rng()));
        load.tasks.spawn(transfers::run(load.clone(), rng()));
        Ok(load)
    }

    async fn set_up(&self, worker: &Worker) -> Result<()> {
        let mut session = Session::new(self, worker);
        let rows: Vec<_> = (0..SHEETS * SLOTS).map(|row| format!("({}, {}, 0)", row / SLOTS, row % SLOTS)).collect();
        let tables = TABLES.iter().map(|(name, columns)| format!("CREATE TABLE {name} ({columns})"));
        let deadline = Instant::now() + Duration::from_secs(60);
        // A worker that has just started may still be looking for the leader. Only a FLUSH is safe to lose in that.
        let definitions = ["FLUSH".into()].into_iter().chain(tables);
        for sql in definitions.chain([PLAIN_VIEW.into(), format!("INSERT INTO ledger VALUES {}", rows.join(", "))]) {
            loop {
                let answer = if session.connect().await { Some(session.query(&sql).await) } else { None };
                match answer {
                    Some(Ok(_)) => break,
                    Some(Err(outcome)) if outcome.code() != Some("57P03") => {
                        bail!("{sql:.60}: {outcome:?} (the run needs an empty, healthy cluster to begin)")
                    }
                    _ if Instant::now() > deadline => bail!("{} does not serve", worker.target),
                    _ => sleep(RETRY).await,
                }
            }
        }
        for shape in [Shape::Pulse, Shape::LeftJoinTotals, Shape::Top, Shape::Ledger, Shape::Rollup { of: ViewId(2) }] {
            let view = self.name_view();
            let create = Statement::Create { view, shape, rate_limit: None, background: false, elsewhere: false };
            match session.write(create).await {
                Some(Outcome::Ok) => {}
                other => bail!("creating the standing view {}: {other:?}", shape.sql()),
            }
        }
        let first = Statement::Replace { version: 0, shape: Shape::GrandTotal, rate_limit: None, background: false };
        match session.write(first).await {
            Some(Outcome::Ok) => Ok(()),
            other => bail!("creating the view to be replaced: {other:?}"),
        }
    }

    /// Gives a worker its clients.
    pub fn admit(self: &Arc<Self>, worker: Worker) {
        let stop = self.stop.child_token();
        self.tasks.spawn(writer::run(self.clone(), worker.clone(), stop.clone(), self.rng()));
        self.tasks.spawn(reader::probe(self.clone(), worker.clone(), stop.clone()));
        for _ in 0..2 {
            self.tasks.spawn(reader::run(self.clone(), worker.clone(), stop.clone(), self.rng()));
        }
        self.workers.lock().push((worker, stop));
    }

    /// Stops the clients of a worker that has left for good.
    pub fn retire(&self, name: &str) {
        self.workers.lock().extract_if(.., |(worker, _)| worker.name == name).for_each(|(_, stop)| stop.cancel());
    }

    /// Returns once any worker has committed an epoch that ended after this call, or after `timeout`.
    pub async fn any_commit(self: &Arc<Self>, timeout: Duration) -> bool {
        let deadline = Instant::now() + timeout;
        let attempt = |worker| self.tasks.spawn(self.clone().flush(worker, deadline));
        let first = tokio::time::timeout(timeout, select_all(self.workers().into_iter().map(attempt))).await;
        matches!(first, Ok((Ok(true), ..)))
    }

    /// Waits until every worker serves and commits.
    pub async fn await_service(self: &Arc<Self>, timeout: Duration) -> bool {
        let (from, deadline, workers) = (self.history.now(), Instant::now() + timeout, self.workers());
        let flushed = join_all(workers.iter().map(|worker| self.clone().flush(worker.clone(), deadline))).await;
        let silent: Vec<_> =
            workers.iter().zip(flushed).filter(|(_, ok)| !ok).map(|(worker, _)| &worker.name).collect();
        self.awaited(Goal::Service, format!("FLUSH on every worker; missing: {silent:?}"), from, silent.is_empty())
    }

    /// Waits until no producer has a backlog from before this call.
    pub async fn await_producers(&self, timeout: Duration) -> bool {
        let from = self.history.now();
        let caught_up = || self.acknowledged.lock().values().filter(|due| **due >= from).count() as i64 == PRODUCERS;
        let wait = async {
            while !caught_up() {
                sleep(RETRY).await;
            }
        };
        let reached = tokio::time::timeout(timeout, wait).await.is_ok();
        self.awaited(Goal::Service, "an acknowledgement for every producer".into(), from, reached)
    }

    /// Waits until every worker owns partitions, as far as there are enough.
    pub async fn await_shares(&self, timeout: Duration) {
        let (from, deadline, workers) = (self.history.now(), Instant::now() + timeout, self.workers());
        let (mut shares, mut reached) = (Vec::<usize>::new(), false);
        for worker in workers.iter().cycle().take_while(|_| Instant::now() < deadline) {
            let mut session = Session::new(self, worker);
            session.connect().await;
            let sql = "SELECT partitions FROM seamline.nodes WHERE state = 'active' AND partitions > 0";
            let rows = session.query(sql).await.unwrap_or_default();
            shares = rows.iter().filter_map(|row| row.get(0)?.parse().ok()).collect();
            reached = !shares.is_empty() && shares.len() == workers.len().min(shares.iter().sum());
            if reached {
                break;
            }
            sleep(RETRY).await;
        }
        self.awaited(
            Goal::Service,
            format!("a share for each of {} workers: {shares:?}", workers.len()),
            from,
            reached,
        );
    }

    /// Records how a wait ended.
    pub fn awaited(&self, goal: Goal, what: String, from: Time, reached: bool) -> bool {
        self.history.record(Event::Awaited { goal, what, from, to: self.history.now(), reached });
        reached
    }

    /// The leading coordinator, if a worker says so promptly.
    pub async fn leader(&self) -> Option<String> {
        self.first_value("SELECT name FROM seamline.nodes WHERE is_leader").await
    }

    /// The first value of a query's result, if it has any and some worker answers promptly.
    pub async fn first_value(&self, sql: &str) -> Option<String> {
        let mut session = Session::new(self, &self.any_worker(&mut self.rng()));
        let ask = async {
            session.connect().await;
            let rows = session.query(sql).await.ok()?;
            Some(rows.first()?.get(0)?.to_owned())
        };
        timeout(Duration::from_millis(500), ask).await.ok()?
    }

    /// Stops the clients, and waits until the last of their calls is recorded.
    pub async fn stop(&self) {
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    /// Once the clients have stopped: lets the backfills finish, and reads everything on every worker.
    pub async fn read_everything(&self, timeout: Duration) {
        let (from, deadline) = (self.history.now(), Instant::now() + timeout);
        let mut unfinished = None;
        while unfinished.as_ref().is_none_or(|views: &Vec<_>| !views.is_empty()) && Instant::now() < deadline {
            sleep(RETRY * 5).await;
            if let Some(listed) = Session::new(self, &self.any_worker(&mut self.rng())).list().await {
                *self.views.lock() = listed.iter().map(|row| row.view).collect();
                unfinished =
                    Some(listed.into_iter().filter(|row| !["ready", "failed"].contains(&&*row.state)).collect());
            }
        }
        let mut is_replaced = false;
        while !is_replaced && Instant::now() < deadline {
            sleep(RETRY).await;
            let mut session = Session::new(self, &self.any_worker(&mut self.rng()));
            let sql = "SELECT name FROM seamline.views WHERE name LIKE 'replaced%' AND state <> 'ready'";
            is_replaced = session.connect().await && session.query(sql).await.is_ok_and(|rows| rows.is_empty());
        }
        let what = format!("the last backfills; unfinished: {unfinished:?}; the last replacement done: {is_replaced}");
        self.awaited(Goal::Backfills, what, from, is_replaced && unfinished.as_ref().is_some_and(Vec::is_empty));
        for worker in self.workers() {
            let from = self.history.now();
            let reached = reader::everything(self, &worker, Instant::now() + timeout).await;
            self.awaited(Goal::Service, format!("a read of everything on {}", worker.name), from, reached);
        }
        expiry::await_end(self, timeout).await;
    }

    async fn flush(self: Arc<Self>, worker: Worker, deadline: Instant) -> bool {
        let mut session = Session::new(&self, &worker);
        while session.write(Statement::Flush).await != Some(Outcome::Ok) {
            if Instant::now() > deadline {
                return false;
            }
            sleep(RETRY).await;
        }
        true
    }

    /// Repeats a statement that is safe to repeat, until it is acknowledged or the run ends.
    async fn define(&self, sql: &str, rng: &mut StdRng) -> Option<()> {
        while rest(&self.stop, RETRY).await {
            let statement = Statement::Define { sql: sql.into() };
            if Session::new(self, &self.any_worker(rng)).write(statement).await == Some(Outcome::Ok) {
                return Some(());
            }
        }
        None
    }

    /// Statements bring commits forward. All writers rest together, so that uncommitted epochs pile up as well.
    fn is_resting(&self) -> bool {
        self.history.now().0 / 1_000_000 % 20 >= 12
    }

    /// Sleeps, and then for as long as writers rest. Says whether to carry on.
    async fn await_turn(&self, span: Duration) -> bool {
        rest(&self.stop, span).await;
        while self.is_resting() && rest(&self.stop, RETRY).await {}
        !self.stop.is_cancelled()
    }

    fn workers(&self) -> Vec<Worker> {
        self.workers.lock().iter().map(|(worker, _)| worker.clone()).collect()
    }

    fn any_worker(&self, rng: &mut StdRng) -> Worker {
        self.workers().choose(rng).expect("the last worker is never drained").clone()
    }

    fn name_view(&self) -> ViewId {
        let view = ViewId(self.next_view.fetch_add(1, Relaxed));
        self.views.lock().insert(view);
        view
    }

    fn rng(&self) -> StdRng {
        StdRng::seed_from_u64(self.seeds.lock().random())
    }
}

/// A time of so many milliseconds.
pub fn between(rng: &mut StdRng, low_ms: u64, high_ms: u64) -> Duration {
    Duration::from_millis(rng.random_range(low_ms..high_ms))
}

/// Sleeps, and says whether to carry on.
async fn rest(stop: &CancellationToken, span: Duration) -> bool {
    timeout(span, stop.cancelled()).await.is_err()
}
