//! Staleness and progress behind a slow bucket and slow links, on the real leader and workers and the virtual clock.
//!
//! Each worker has a core. A stream brings ten batches a second, and one view takes a set share of each core for them.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::Int64Array;
use seamline_core::catalog::{Kind, Relation, View};
use seamline_core::cluster::{Cluster, Command, StreamBatch};
use seamline_core::plan::Plan;
use seamline_core::write::Put;
use seamline_core::{RelationId, ipc};
use seamline_model::{Op, PROCESSOR_TIME};
use seamline_node::{Settings, Worker};
use seamline_store::Bucket;
use tokio::time::{Instant, sleep, sleep_until};

use crate::delays::{Link, PUTS, SlowBucket};
use crate::rig::{Rig, TABLE, batch, rows_at, rows_of};

const PROMISE: Duration = Duration::from_secs(5);
const BETWEEN_BATCHES: Duration = Duration::from_millis(100);
pub const ROWS_PER_WORKER: u32 = 5;
/// What a hot key adds to its owner's work, as measured in `journal/day-on-120.md`.
const HOT_KEY_PERCENT: u32 = 170;

thread_local! {
    static SPENT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// The last offset that has been acknowledged, and when the stream began.
    static ACKNOWLEDGED: Cell<Option<(u32, Instant)>> = const { Cell::new(None) };
}

/// The processor time of a worker that takes so many percent of the usual. A view's millisecond for a row is 1% of a core.
pub fn time<const PERCENT: u32>() -> Duration {
    SPENT.set(SPENT.get() + PROCESSOR_TIME.take() * PERCENT / (100 * ROWS_PER_WORKER));
    SPENT.get()
}

/// The age of the oldest batch that no commit has.
pub fn staleness() -> Duration {
    ACKNOWLEDGED.get().map_or(Duration::ZERO, |(offset, began)| (began + BETWEEN_BATCHES * (offset + 1)).elapsed())
}

/// Sends batches of so many `rows`. After a recovery it resends those that were not acknowledged.
pub async fn produce(worker: Worker, rows: u32) {
    let began = Instant::now();
    ACKNOWLEDGED.set(Some((0, began)));
    loop {
        sleep(BETWEEN_BATCHES).await;
        let Ok(mut stream) = worker.produce(TABLE, "p", Duration::ZERO).await else { continue };
        for offset in ACKNOWLEDGED.get().unwrap().0 + 1.. {
            sleep_until(began + BETWEEN_BATCHES * offset).await;
            let values = Int64Array::from_iter_values((0..rows).map(|row| i64::from(offset * rows + row)));
            let put = Put::new(TABLE, ipc::batch_of(vec![Arc::new(values)], rows as usize));
            let Ok(receipt) = stream.send(offset.into(), StreamBatch { put, ..batch(offset.into()) }).await else {
                break;
            };
            tokio::spawn(async move {
                if receipt.await.is_ok() {
                    ACKNOWLEDGED.set(ACKNOWLEDGED.get().max(Some((offset, began))));
                }
            });
        }
    }
}

struct Setting {
    workers: usize,
    /// The mean milliseconds of a write to the bucket. A read takes half of that.
    put: u64,
    /// The same for a message.
    delay: u64,
    /// Whether one worker has a hot key's work.
    has_hot_key: bool,
}

struct Running {
    rig: Rig,
    workers: Vec<Worker>,
}

/// What has happened while a cluster was watched.
#[derive(Debug)]
struct Seen {
    median: Duration,
    peak: Duration,
    puts_per_second: f64,
}

impl Setting {
    /// An idle cluster.
    async fn start(self) -> Running {
        let (put, delay) = (Duration::from_millis(self.put), Duration::from_millis(self.delay));
        let bucket = Bucket::new(Arc::new(SlowBucket { objects: Default::default(), put, get: put / 2 }));
        let link = Link { delay, bytes_per_second: 2 << 20 };
        let (rig, _, workers) = Rig::start_on(bucket, Some(link), vec![0], |rig| {
            let settings =
                Settings { partitions: 8 * self.workers, expected_workers: self.workers, ..Settings::default() };
            let leader = rig.coordinator_with("leader", settings);
            tokio::spawn(async move { leader.run().await });
            let time =
                |index| if self.has_hot_key && index == 1 { time::<HOT_KEY_PERCENT> as fn() -> _ } else { time::<100> };
            let workers = Vec::from_iter(
                (0..self.workers).map(|it| rig.worker_with_costs(format!("w{it}").leak(), time(it), None)),
            );
            (workers[0].clone(), workers)
        })
        .await;
        Running { rig, workers }
    }
}

impl Running {
    /// Starts the stream, under a view that takes so many `percent` of each core, and waits until that is steady.
    async fn loaded(self, percent: u32) -> Self {
        self.create(percent).await;
        tokio::spawn(produce(self.workers[0].clone(), ROWS_PER_WORKER * self.workers.len() as u32));
        sleep(Duration::from_secs(10)).await;
        self
    }

    /// Creates a view that takes so many `percent` of each core. Returns how long it took until it was readable and right.
    async fn create(&self, percent: u32) -> Duration {
        let (worker, began) = (&self.workers[0], Instant::now());
        let catalog = worker.snapshot().await.unwrap().catalog().clone();
        let (id, scan): (RelationId, _) = (catalog.next_id(), Plan::Scan { relation: TABLE, columns: vec![0] });
        let plan = Plan::Project(
            Plan::Project(scan.into(), vec![Op::Slow(percent).of(&[0])]).into(),
            vec![Op::Phase.of(&[0])],
        );
        let kind = Kind::View(View { refuses_seeds: true, ..View::new(Default::default(), plan) });
        let relation = Relation::new(format!("v{}", id.0), catalog.get(TABLE).unwrap().columns.clone(), kind);
        worker.command(Command::Create { relation, if_not_exists: false }).await.unwrap();
        loop {
            let (snapshot, took) = (worker.snapshot().await.unwrap(), began.elapsed());
            if snapshot.catalog().get(id).unwrap().is_ready() {
                assert_eq!(rows_of(&*snapshot, id).await.len(), rows_at(&*snapshot).await.len());
                return took;
            }
            assert!(took < Duration::from_secs(60), "{:?}", worker.status().await.unwrap().views);
            worker.commit_after(snapshot.epoch()).await;
        }
    }

    async fn watch(&self, seconds: u32) -> Seen {
        let (puts, mut ages) = (PUTS.get(), Vec::new());
        for _ in 0..100 * seconds {
            sleep(Duration::from_millis(10)).await;
            ages.push(staleness());
        }
        ages.sort();
        let puts_per_second = (PUTS.get() - puts) as f64 / f64::from(seconds);
        Seen { median: ages[ages.len() / 2], peak: ages[ages.len() - 1], puts_per_second }
    }
}

#[tokio::test(start_paused = true)]
async fn behind_a_slow_bucket_commits_overlap_and_come_no_more_often_than_behind_a_quick_one() {
    let cluster = Setting { workers: 4, put: 400, delay: 2, has_hot_key: false }.start().await.loaded(20).await;
    let seen = cluster.watch(20).await;
    // A commit takes 1.5 s, so with one at a time staleness would peak at over twice that.
    assert!(seen.peak < Duration::from_millis(3300) && seen.puts_per_second < 20.0, "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn the_workers_of_an_idle_cluster_write_nothing() {
    let cluster = Setting { workers: 8, put: 20, delay: 2, has_hot_key: false }.start().await;
    cluster.create(0).await;
    sleep(Duration::from_secs(5)).await;
    let seen = cluster.watch(30).await;
    assert!(seen.puts_per_second < 1.5, "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn after_a_loss_the_oldest_rows_are_committed_first() {
    let cluster = Setting { workers: 6, put: 100, delay: 2, has_hot_key: false }.start().await.loaded(55).await;
    cluster.rig.cut_off("w2");
    while cluster.workers[0].snapshot().await.unwrap().workers_and_threads().0 == 6 {
        sleep(BETWEEN_BATCHES).await;
    }
    let last_offset = || ACKNOWLEDGED.get().unwrap().0;
    let (before, backlog) = (last_offset(), staleness());
    while last_offset() == before {
        sleep(BETWEEN_BATCHES).await;
    }
    let first = BETWEEN_BATCHES * (last_offset() - before);
    assert!(backlog > 2 * first && first > Duration::from_secs(1), "{first:?} of {backlog:?}");
    sleep(Duration::from_secs(40)).await;
    assert!(cluster.watch(10).await.peak < PROMISE);
}

#[tokio::test(start_paused = true)]
#[ignore = "takes three minutes"]
async fn a_hundred_and_twenty_workers_keep_the_promise_while_a_view_is_built() {
    let cluster = Setting { workers: 120, put: 300, delay: 20, has_hot_key: true }.start().await.loaded(20).await;
    let (seen, took) = tokio::join!(cluster.watch(10), cluster.create(1));
    assert!(seen.median < Duration::from_secs(3) && seen.peak < PROMISE, "{seen:?}");
    assert!(took < Duration::from_secs(15), "{took:?}");
    assert_eq!(cluster.workers[0].snapshot().await.unwrap().workers_and_threads().0, 120, "nobody is left out");
}
