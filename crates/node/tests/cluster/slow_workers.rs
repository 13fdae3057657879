//! The rule for slow workers, on the real leader, workers and executors, with the cost of work on the virtual clock.
//!
//! Six workers have a core each. A stream brings 20 batches a second, which take half of each core.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::Int64Array;
use parking_lot::Mutex;
use seamline_core::catalog::{Kind, Relation, View};
use seamline_core::cluster::{Cluster, Command, Status, StreamBatch};
use seamline_core::plan::Plan;
use seamline_core::write::Put;
use seamline_core::{Commit, Generation, ipc};
use seamline_model::{Op, PROCESSOR_TIME};
use seamline_node::Worker;
use tokio::time::{Instant, sleep, sleep_until};

use crate::rig::{Clock, Rig, TABLE, batch};

const PROMISE: Duration = Duration::from_secs(5);
const BETWEEN_BATCHES: Duration = Duration::from_millis(50);
const BATCH_ROWS: u32 = 60;
const VIEWS: usize = 5;
/// What each view takes for a batch, on all workers together.
const VIEW_MILLISECONDS: u32 = 30;
const WORKERS: [(&str, Clock, Clock); 6] = [
    ("a", time::<0>, got::<0>),
    ("b", time::<1>, got::<1>),
    ("c", time::<2>, got::<2>),
    ("d", time::<3>, got::<3>),
    ("e", time::<4>, got::<4>),
    ("f", time::<5>, got::<5>),
];

thread_local! {
    /// How many times as long as usual each worker takes.
    static STRETCH: Cell<[u32; 6]> = const { Cell::new([1; 6]) };
    /// Whether that is for pauses of its process, and not for a slow processor or for costly work.
    static IS_PAUSED: Cell<bool> = const { Cell::new(false) };
    /// The processor time that each worker's process has got.
    static GOT: RefCell<[Duration; 6]> = const { RefCell::new([Duration::ZERO; 6]) };
    static SPENT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

fn time<const WORKER: usize>() -> Duration {
    let work = PROCESSOR_TIME.take() / BATCH_ROWS;
    let time = work * STRETCH.get()[WORKER];
    GOT.with_borrow_mut(|got| got[WORKER] += if IS_PAUSED.get() { work } else { time });
    SPENT.set(SPENT.get() + time);
    SPENT.get()
}

/// Reading it takes a millisecond, or a loop that only does that would never end.
fn got<const WORKER: usize>() -> Duration {
    PROCESSOR_TIME.set(PROCESSOR_TIME.get() + Duration::from_millis(BATCH_ROWS.into()));
    GOT.with_borrow(|got| got[WORKER])
}

/// Sends the stream, and notes when the last `acknowledged` batch was due. After a recovery it resends what follows that.
async fn produce(worker: Worker, acknowledged: Arc<Mutex<Instant>>) {
    let began = *acknowledged.lock();
    loop {
        sleep(BETWEEN_BATCHES).await;
        let Ok(mut stream) = worker.produce(TABLE, "p", Duration::ZERO).await else { continue };
        let done = (*acknowledged.lock() - began).as_millis() / BETWEEN_BATCHES.as_millis();
        for offset in done as u32 + 1.. {
            let (due, acknowledged) = (began + BETWEEN_BATCHES * offset, acknowledged.clone());
            sleep_until(due).await;
            let values = Int64Array::from_iter_values((0..BATCH_ROWS).map(|row| i64::from(offset * BATCH_ROWS + row)));
            let put = Put::new(TABLE, ipc::batch_of(vec![Arc::new(values)], BATCH_ROWS as usize));
            let Ok(receipt) = stream.send(offset.into(), StreamBatch { put, ..batch(offset.into()) }).await else {
                break;
            };
            tokio::spawn(async move {
                if receipt.await.is_ok() {
                    let acknowledged = &mut *acknowledged.lock();
                    *acknowledged = due.max(*acknowledged);
                }
            });
        }
    }
}

struct Loaded {
    rig: Rig,
    workers: Vec<Worker>,
    acknowledged: Arc<Mutex<Instant>>,
}

/// What has happened while a cluster was watched.
#[derive(Debug, Default)]
struct Seen {
    /// When any view was last late.
    late_until: Option<Duration>,
    /// The most staleness of any view, and for how long any was late.
    peak: Duration,
    late_for: Duration,
    /// Whether any view has trailed.
    has_trailed: bool,
    /// The generations that have committed.
    generations: BTreeSet<Generation>,
    /// The workers that some commit was without.
    left_out: BTreeSet<&'static str>,
    /// What `seamline.nodes` has said of workers that stayed.
    warnings: BTreeSet<String>,
}

impl Loaded {
    async fn start() -> Self {
        let (rig, first, workers) = Rig::start_with_costs_of(&WORKERS).await;
        let columns = first.snapshot().await.unwrap().catalog().get(TABLE).unwrap().columns.clone();
        for view in 0..VIEWS {
            let scan = Plan::Scan { relation: TABLE, columns: vec![0] };
            let plan = Plan::Project(scan.into(), vec![Op::Slow(VIEW_MILLISECONDS).of(&[0])]);
            let plan = Plan::Project(plan.into(), vec![Op::Phase.of(&[0])]);
            let kind = Kind::View(View { refuses_seeds: true, ..View::new(Default::default(), plan) });
            let relation = Relation::new(format!("v{view}"), columns.clone(), kind);
            first.command(Command::Create { relation, if_not_exists: false }).await.unwrap();
        }
        sleep(PROMISE).await;
        let this = Self { rig, workers, acknowledged: Arc::new(Instant::now().into()) };
        tokio::spawn(produce(first, this.acknowledged.clone()));
        let seen = this.watch(20, |_| [1; 6]).await;
        assert!(seen.late_until.is_none() && seen.left_out.is_empty(), "{seen:?}");
        this
    }

    async fn commit(&self) -> Commit {
        self.rig.log.latest().await.unwrap().unwrap().commit.unwrap()
    }

    /// For so many `seconds`, the workers are as slow as `stretch` makes of the latest commit.
    async fn watch(&self, seconds: u64, stretch: impl Fn(&Commit) -> [u32; 6]) -> Seen {
        let (began, mut seen) = (Instant::now(), Seen::default());
        while began.elapsed() < Duration::from_secs(seconds) {
            let commit = self.commit().await;
            STRETCH.set(stretch(&commit));
            seen.generations.insert(commit.generation);
            let names = WORKERS.into_iter().map(|(name, ..)| name);
            seen.left_out.extend(names.filter(|name| commit.members.iter().all(|member| member.name != *name)));
            sleep(2 * BETWEEN_BATCHES).await;
            let Status { views, nodes, .. } = self.workers[0].status().await.unwrap();
            seen.warnings.extend(nodes.into_iter().filter(|node| node.partitions > 0).filter_map(|node| node.error));
            let stalest = views.iter().filter_map(|view| view.staleness).max().unwrap_or_default();
            let stalest = stalest.max(self.acknowledged.lock().elapsed());
            seen.peak = seen.peak.max(stalest);
            seen.has_trailed |= views.iter().any(|view| view.is_trailing);
            if stalest > PROMISE {
                (seen.late_until, seen.late_for) = (Some(began.elapsed()), seen.late_for + 2 * BETWEEN_BATCHES);
            }
        }
        println!("{seen:.1?}");
        seen
    }
}

/// Only the owner of the first partition is slow, as if that had a hot key.
fn hot_key(times: u32) -> impl Fn(&Commit) -> [u32; 6] {
    move |commit| {
        WORKERS.map(|(name, ..)| if commit.members[commit.ownership.owner(0)].name == name { times } else { 1 })
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_with_a_third_of_the_speed_is_left_out_until_it_is_mended_and_the_views_catch_up() {
    let cluster = Loaded::start().await;
    let seen = cluster.watch(35, |_| [1, 1, 3, 1, 1, 1]).await;
    assert_eq!(seen.left_out, ["c"].into(), "{seen:?}");
    let seen = cluster.watch(60, |_| [1; 6]).await;
    assert!(seen.late_until < Some(2 * PROMISE), "{seen:?}");
    let commit = cluster.commit().await;
    assert_eq!(Vec::from_iter((0..6).map(|worker| commit.ownership.partitions_of(worker).count())), [12; 6]);
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_is_paused_for_half_of_the_time_makes_no_view_late_and_stays_out_until_that_ends() {
    let cluster = Loaded::start().await;
    IS_PAUSED.set(true);
    let seen = cluster.watch(180, |_| [1, 1, 2, 1, 1, 1]).await;
    assert!(seen.peak <= PROMISE && seen.left_out == ["c"].into() && seen.generations.len() == 2, "{seen:?}");
    assert!(cluster.watch(30, |_| [1; 6]).await.peak <= PROMISE);
    assert_eq!(cluster.commit().await.members.len(), 6);
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_is_paused_for_four_fifths_of_the_time_is_left_out_within_an_epoch() {
    let cluster = Loaded::start().await;
    IS_PAUSED.set(true);
    let seen = cluster.watch(180, |_| [1, 1, 5, 1, 1, 1]).await;
    assert!(seen.late_for <= PROMISE && seen.left_out == ["c"].into() && !seen.has_trailed, "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn a_worker_with_a_far_slower_processor_is_left_out_and_makes_no_view_trail() {
    for times in [3, 5] {
        STRETCH.set([1; 6]);
        let seen = Loaded::start().await.watch(180, |_| [1, 1, times, 1, 1, 1]).await;
        assert!(seen.left_out == ["c"].into() && !seen.has_trailed, "{seen:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hot_key_has_no_second_worker_left_out() {
    let seen = Loaded::start().await.watch(150, hot_key(3)).await;
    assert!(seen.left_out.len() <= 1, "{seen:?}");
    assert!(seen.warnings.iter().any(|warning| warning.ends_with("look for a hot key")), "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn nobody_is_left_out_if_all_are_slow() {
    for is_paused in [false, true] {
        let cluster = Loaded::start().await;
        IS_PAUSED.set(is_paused);
        let seen = cluster.watch(60, |_| [3; 6]).await;
        assert!(seen.late_until.is_some() && seen.left_out.is_empty() && seen.warnings.is_empty(), "{seen:?}");
        STRETCH.set([1; 6]);
    }
}
