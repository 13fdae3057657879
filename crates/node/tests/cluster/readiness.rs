//! A new view's time to ready among workers that mostly wait, on the virtual clock.
//!
//! It is a model of the 24 machines of `journal/where-the-time-goes.md`. A data epoch keeps most workers busy for a third of its
//! length, as one is slower, and the bucket takes 0.1 to 0.3 s for a write.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::Int64Array;
use seamline_core::binding::Binding;
use seamline_core::catalog::{Kind, Noun, Relation, View};
use seamline_core::cluster::{Cluster, Command};
use seamline_core::ipc;
use seamline_core::plan::{Aggregate, Plan};
use seamline_core::write::{Put, Write};
use seamline_dataflow::Tuning;
use seamline_model::Op;
use seamline_node::{Settings, Worker};
use seamline_store::Bucket;
use tokio::time::{Instant, sleep};

use crate::delays::{Link, PUTS, SlowBucket};
use crate::freshness::{ROWS_PER_WORKER, produce, staleness, time};
use crate::rig::{Rig, TABLE, rows_at, rows_of};

const WORKERS: usize = 6;
/// The rows that the table has before its stream begins. A worker scans its share in 20 ms for each millisecond of [`Op::Slow`].
const OLD_ROWS: i64 = 1000 * WORKERS as i64;

struct Waiting {
    _rig: Rig,
    worker: Worker,
}

/// The table's column, after so many `milliseconds` for each row.
fn slowly(milliseconds: u32) -> Plan {
    Plan::Project(Plan::Scan { relation: TABLE, columns: vec![0] }.into(), vec![Op::Slow(milliseconds).of(&[0])])
}

/// The counts of groups of 64 rows. Each step meets most groups.
fn counts(milliseconds: u32) -> Plan {
    let input = (0..6).fold(slowly(milliseconds), |plan, _| Plan::Project(plan.into(), vec![Op::Half.of(&[0])])).into();
    let counts = Plan::Aggregate {
        input,
        keys: vec![0],
        aggregates: vec![Aggregate::CountRows, Aggregate::Max(0)],
        has_small_groups: false,
    };
    Plan::Project(counts.into(), vec![Op::Integer.of(&[1])])
}

impl Waiting {
    /// A cluster under a steady load, whose messages take so many milliseconds of `delay`.
    async fn start(delay: u64) -> Self {
        let put = Duration::from_millis(180);
        let bucket = Bucket::new(Arc::new(SlowBucket { objects: Default::default(), put, get: put / 3 }));
        let link = Link { delay: Duration::from_millis(delay), bytes_per_second: 2 << 20 };
        let (_rig, worker, _) = Rig::start_on(bucket, Some(link), vec![0], |rig| {
            let settings = Settings { partitions: 10 * WORKERS, expected_workers: WORKERS, ..Settings::default() };
            let leader = rig.coordinator_with("leader", settings);
            tokio::spawn(async move { leader.run().await });
            // A scan has five steps, whose output is too much for the frames.
            let mut tuning = Tuning { step_rows: 256, batch_rows: 64, ..Tuning::default() };
            tuning.sizes.flush_bytes = 96 << 10;
            let time = |index| if index == 1 { time::<25> as fn() -> _ } else { time::<10> };
            let start = |index| rig.worker_with_tuning(format!("w{index}").leak(), time(index), None, tuning);
            let workers = Vec::from_iter((0..WORKERS).map(start));
            (workers[0].clone(), workers)
        })
        .await;
        let rows = ipc::batch_of(vec![Arc::new(Int64Array::from_iter_values(-OLD_ROWS..0))], OLD_ROWS as usize);
        worker.write(Write::Put(Put::new(TABLE, rows))).await.unwrap();
        let this = Self { _rig, worker };
        this.create(slowly(140)).await;
        tokio::spawn(produce(this.worker.clone(), ROWS_PER_WORKER * WORKERS as u32));
        sleep(Duration::from_secs(15)).await;
        this
    }

    /// Returns how long a new view took until it was readable. Its rows must account for the table's.
    async fn create(&self, plan: Plan) -> Duration {
        let catalog = self.worker.snapshot().await.unwrap().catalog().clone();
        let (id, began, is_copy) = (catalog.next_id(), Instant::now(), plan.inputs()[0].inputs().is_empty());
        let kind = Kind::View(View { refuses_seeds: true, ..View::new(Default::default(), plan) });
        let relation = Relation::new(format!("v{}", id.0), catalog.get(TABLE).unwrap().columns.clone(), kind);
        let command = Command::Create { relation, if_not_exists: false };
        self.worker.command(command.bound(Binding::to_backfill())).await.unwrap();
        loop {
            let (snapshot, took) = (self.worker.snapshot().await.unwrap(), began.elapsed());
            if snapshot.catalog().get(id).unwrap().is_ready() {
                let rows = rows_of(&*snapshot, id).await;
                let count = if is_copy { rows.len() } else { rows.iter().sum::<i64>() as usize };
                assert_eq!(count, rows_at(&*snapshot).await.len());
                return took;
            }
            assert!(took < Duration::from_secs(120), "{:?}", self.worker.status().await.unwrap().views);
            self.worker.commit_after(snapshot.epoch()).await;
        }
    }

    /// The mean time to ready of so many views, which come at all moments of a period.
    async fn mean_time(&self, count: u32, plan: Plan) -> Duration {
        let mut all = Duration::ZERO;
        for number in 0..count {
            sleep(Duration::from_millis(1500 + 170 * u64::from(number))).await;
            let id = self.worker.snapshot().await.unwrap().catalog().next_id();
            all += self.create(plan.clone()).await;
            let names = vec![format!("v{}", id.0)];
            let noun = Noun::MaterializedView;
            self.worker.command(Command::Drop { names, noun, if_exists: false, cascade: false }).await.unwrap();
        }
        all / count
    }
}

/// The mean and the highest staleness until `work` is done, and its result.
async fn watching<T>(work: impl Future<Output = T>) -> ([Duration; 2], T) {
    let (mut work, mut ages) = (std::pin::pin!(work), Vec::new());
    loop {
        if let Ok(result) = tokio::time::timeout(Duration::from_millis(10), &mut work).await {
            return ([ages.iter().sum::<Duration>() / ages.len() as u32, ages.into_iter().max().unwrap()], result);
        }
        ages.push(staleness());
    }
}

#[tokio::test(start_paused = true)]
async fn views_are_fresher_by_the_time_that_epochs_only_wait() {
    let _cluster = Waiting::start(12).await;
    let ([mean, peak], ()) = watching(sleep(Duration::from_secs(20))).await;
    // With periods of four times an epoch's length, these would be 2.0 and 3.0 s.
    assert!(mean < Duration::from_millis(1800) && peak < Duration::from_millis(2700), "{mean:?}, {peak:?}");
}

#[test]
#[ignore = "takes half a minute, and only prints the figures of journal/waiting-for-a-view.md"]
fn figures() {
    let views = [("counts", 10, counts(2)), ("copy", 10, slowly(2)), ("long", 4, counts(40))];
    for (delay, (name, count, plan)) in [12, 35].into_iter().flat_map(|delay| views.clone().map(|it| (delay, it))) {
        let measure = async move {
            let cluster = Waiting::start(delay).await;
            let puts = PUTS.get();
            let (ages, took) = watching(cluster.mean_time(count, plan)).await;
            println!("{name}, {delay} ms apart: {took:.2?}, staleness {ages:.2?}, {} writes", PUTS.get() - puts);
        };
        // The stream and the bucket keep their state in the thread.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        std::thread::spawn(move || runtime.block_on(measure)).join().unwrap();
    }
}
