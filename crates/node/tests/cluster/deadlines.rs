//! Whatever a commit waits for has a deadline, and a next step. Each node has a path of its own to the bucket.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::Int64Array;
use async_trait::async_trait;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Command};
use seamline_core::write::{Put, Write};
use seamline_core::{Commit, Generation, ObjectName, ipc};
use seamline_node::{Settings, Worker};
use seamline_store::Bucket;
use tokio::time::{Instant, sleep, timeout};

use crate::MINUTE;
use crate::rig::{Clock, Rig, TABLE, rows};

/// Within this time of a fault, commits are promised to resume.
const RESUME: Duration = Duration::from_secs(10);
const LATENCY: Duration = Duration::from_millis(30);
const EVER: Duration = Duration::from_secs(1_000_000);
const WORKERS: [&str; 4] = ["a", "b", "c", "d"];
/// Each worker stores about 40 kB of such a write.
const ROWS: i64 = 20_000;

/// An upload, as a fault sees it.
struct Upload<'a> {
    node: &'static str,
    path: &'a str,
    bytes: usize,
}

impl Upload<'_> {
    fn object(&self) -> Option<ObjectName> {
        self.path.split_once('/')?.1.parse().ok().filter(|it: &ObjectName| it.generation > Generation(0))
    }

    fn is_of_rows(&self) -> bool {
        self.object().is_some() && self.bytes > 20_000
    }
}

/// The time that an upload takes beyond the latency, or else its refusal.
type Fate = Option<Duration>;
const STORED: Fate = Some(Duration::ZERO);
const HANGS: Fate = Some(EVER);
const REFUSED: Fate = None;

type Filter = fn(&Upload) -> bool;
type Fault = Box<dyn FnMut(Upload) -> Fate>;

thread_local! {
    static FAULT: RefCell<Fault> = RefCell::new(Box::new(|_| STORED));
    /// The time that the next poll of worker `c`'s executor takes, and whether its process computes meanwhile.
    static LONG_POLL: Cell<(Duration, bool)> = const { Cell::new((Duration::ZERO, false)) };
    /// The nodes that have read workers' objects.
    static READERS: RefCell<BTreeSet<&'static str>> = const { RefCell::new(BTreeSet::new()) };
    static DO_READS_HANG: Cell<bool> = const { Cell::new(false) };
    static SPENT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

fn afflict(fault: impl FnMut(Upload) -> Fate + 'static) {
    FAULT.set(Box::new(fault));
}

/// One node's path to the objects.
#[derive(Debug)]
struct Gateway(&'static str, Arc<InMemory>);

impl fmt::Display for Gateway {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.0)
    }
}

#[async_trait]
impl ObjectStore for Gateway {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let upload = Upload { node: self.0, path: path.as_ref(), bytes: payload.content_length() };
        let fate = FAULT.with_borrow_mut(|fault| fault(upload));
        sleep(LATENCY + fate.unwrap_or_default()).await;
        fate.ok_or(Error::Generic { store: "gateway", source: "refused".into() })?;
        self.1.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.1.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if !options.head && path.as_ref().starts_with("objects/") {
            READERS.with_borrow_mut(|readers| readers.insert(self.0));
            sleep(if DO_READS_HANG.get() { EVER } else { Duration::ZERO }).await;
        }
        sleep(LATENCY).await;
        self.1.get_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.1.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.1.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.1.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.1.copy_opts(from, to, options).await
    }
}

fn time_of_c() -> Duration {
    SPENT.set(SPENT.get() + LONG_POLL.get().0);
    SPENT.get()
}

/// A second passes between any two readings while the process computes.
fn process_time_of_c() -> Duration {
    thread_local!(static GOT: Cell<Duration> = const { Cell::new(Duration::ZERO) });
    GOT.set(GOT.get() + Duration::from_secs(LONG_POLL.get().1.into()));
    GOT.get()
}

struct Writing {
    rig: Rig,
    client: Worker,
    last: Worker,
    writes: i64,
}

/// What has happened while a client wrote.
#[derive(Debug, Default)]
struct Seen {
    /// The longest time from one write's commit to the next.
    longest_wait: Duration,
    generations: BTreeSet<Generation>,
    /// The workers that some commit was without.
    left_out: BTreeSet<&'static str>,
}

impl Writing {
    async fn start(workers: &[&'static str]) -> Self {
        afflict(|_| STORED);
        LONG_POLL.take();
        let objects = Arc::new(InMemory::new());
        let bucket_of = |node| {
            let gateway = Arc::new(Gateway(node, objects.clone()));
            Bucket::over_network(gateway.clone(), gateway)
        };
        let start_nodes = |rig: &Rig| {
            let settings = Settings { partitions: 24, expected_workers: workers.len(), ..Settings::default() };
            let leader = rig.coordinator_with("leader", settings);
            tokio::spawn(async move { leader.run().await });
            let start = |&name| match name {
                "c" => {
                    rig.through(bucket_of(name)).worker_with_costs(name, time_of_c, Some(process_time_of_c as Clock))
                }
                _ => rig.through(bucket_of(name)).worker(name),
            };
            let workers = Vec::from_iter(workers.iter().map(start));
            (workers[0].clone(), workers[workers.len() - 1].clone())
        };
        let (rig, client, last) = Rig::start_on(bucket_of("leader"), None, vec![0], start_nodes).await;
        let mut this = Self { rig, client, last, writes: 0 };
        this.write_for(Duration::from_secs(3), workers).await;
        this
    }

    async fn commit(&self) -> Commit {
        self.rig.log.latest().await.unwrap().unwrap().commit.unwrap()
    }

    /// Writes once a second, and each write until it has committed. All `workers` are members unless they are left out.
    async fn write_for(&mut self, time: Duration, workers: &[&'static str]) -> Seen {
        let (end, mut seen) = (Instant::now() + time, Seen::default());
        seen.generations.insert(self.commit().await.generation);
        while Instant::now() < end {
            let keys = (self.writes * ROWS..(self.writes + 1) * ROWS).map(|n| n.wrapping_mul(0x2545_f491_4f6c_dd1d));
            let rows = ipc::batch_of(vec![Arc::new(Int64Array::from_iter_values(keys))], ROWS as usize);
            let (began, write) = (Instant::now(), || self.client.write(Write::Put(Put::new(TABLE, rows.clone()))));
            let written = async {
                while write().await.is_err() {
                    sleep(LATENCY).await;
                }
            };
            timeout(5 * MINUTE, written).await.expect("commits have stopped for good");
            (self.writes, seen.longest_wait) = (self.writes + 1, seen.longest_wait.max(began.elapsed()));
            let commit = self.commit().await;
            seen.generations.insert(commit.generation);
            seen.left_out.extend(workers.iter().filter(|name| commit.members.iter().all(|it| it.name != **name)));
            sleep(Duration::from_secs(1)).await;
        }
        println!("{seen:.1?}");
        seen
    }

    async fn assert_whole(&self) {
        assert_eq!(rows(&self.client).await.len() as i64, self.writes * ROWS);
    }
}

/// Every upload of the first name that `is_chosen` meets this `fate`.
fn afflict_one_name(is_chosen: impl Fn(&Upload) -> bool + 'static, fate: Fate) {
    let mut chosen = None;
    afflict(move |upload| {
        let name = upload.path.rsplit('/').next().unwrap().to_owned();
        if chosen.is_none() && is_chosen(&upload) {
            chosen = Some(name.clone());
        }
        if chosen == Some(name) { fate } else { STORED }
    });
}

#[tokio::test(start_paused = true)]
async fn a_worker_whose_uploads_hang_or_fail_is_left_out_in_time_although_another_has_just_been() {
    let faults: [(Filter, Fate); 6] = [
        (|_| true, HANGS),
        (|it| it.bytes > 20_000, HANGS),
        (|it| it.object().is_some(), HANGS),
        (|it| it.is_of_rows(), HANGS),
        (|it| it.is_of_rows(), REFUSED),
        (|it| it.path.starts_with("spares/"), REFUSED),
    ];
    for (is_afflicted, fate) in faults {
        let mut cluster = Writing::start(&WORKERS).await;
        afflict(|it| if it.node == "b" && it.bytes > 20_000 { HANGS } else { STORED });
        assert_eq!(cluster.write_for(RESUME, &WORKERS).await.left_out, ["b"].into());
        afflict(|_| STORED);
        sleep(MINUTE).await;
        afflict(move |it| if it.node == "d" && is_afflicted(&it) { fate } else { STORED });
        let seen = cluster.write_for(MINUTE / 2, &WORKERS).await;
        assert!(seen.longest_wait < RESUME && seen.left_out == ["d"].into(), "{seen:?}");
        cluster.assert_whole().await;
    }
}

#[tokio::test(start_paused = true)]
async fn workers_that_stop_commits_are_left_out_although_a_third_are_out_already() {
    let (workers, is_large) = (["a", "b", "d"], |it: &Upload| it.bytes > 20_000);
    let mut cluster = Writing::start(&workers).await;
    afflict(move |it| if it.node == "b" && is_large(&it) { HANGS } else { STORED });
    assert_eq!(cluster.write_for(Duration::from_secs(1), &workers).await.left_out, ["b"].into());
    afflict(move |it| if it.node != "a" && is_large(&it) { HANGS } else { STORED });
    let seen = cluster.write_for(Duration::from_secs(1), &workers).await;
    assert!(seen.longest_wait < RESUME && seen.left_out == ["b", "d"].into(), "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn one_name_of_a_workers_that_the_store_never_takes_costs_one_generation_and_no_worker() {
    let names: [Filter; 2] = [|it| it.is_of_rows(), |it| it.path.starts_with("spares/")];
    for workers in [&WORKERS[..], &["a"]] {
        for (is_chosen, fate) in names.into_iter().flat_map(|it| [(it, HANGS), (it, REFUSED)]) {
            let mut cluster = Writing::start(workers).await;
            for _ in 0..2 {
                afflict_one_name(move |it| it.node == "a" && is_chosen(it), fate);
                let seen = cluster.write_for(RESUME, workers).await;
                assert!(seen.longest_wait < RESUME && seen.left_out.is_empty(), "{seen:?}");
                assert_eq!(seen.generations.len(), 2);
            }
            cluster.assert_whole().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_merge_whose_name_the_store_never_takes_is_made_again_and_holds_up_no_write() {
    let mut cluster = Writing::start(&["a"]).await;
    afflict_one_name(|it| it.object().is_some() && it.bytes > 16 * ROWS as usize, HANGS);
    let seen = cluster.write_for(MINUTE / 2, &["a"]).await;
    assert!(seen.longest_wait < RESUME / 5 && seen.generations.len() == 2, "{seen:?}");
    cluster.assert_whole().await;
}

#[tokio::test(start_paused = true)]
async fn the_leader_gives_a_catalog_or_a_copy_of_the_log_another_name() {
    let names: [Filter; 2] = [|it| it.object().is_some(), |it| it.path.starts_with("commits/")];
    for (is_chosen, fate) in names.into_iter().flat_map(|it| [(it, HANGS), (it, REFUSED)]) {
        let mut cluster = Writing::start(&WORKERS).await;
        let (before, began) = (cluster.commit().await, Instant::now());
        afflict_one_name(move |it| it.node == "leader" && is_chosen(it), fate);
        let table = cluster.client.snapshot().await.unwrap().catalog().get(TABLE).unwrap().clone();
        let relation = Relation::new("other".into(), table.columns.clone(), table.kind.clone());
        timeout(MINUTE, cluster.client.command(Command::Create { relation, if_not_exists: false }))
            .await
            .unwrap()
            .unwrap();
        assert!(began.elapsed() < RESUME / 2, "{:?}", began.elapsed());
        let seen = cluster.write_for(MINUTE / 2, &WORKERS).await;
        assert!(seen.longest_wait < RESUME / 2 && seen.generations == [before.generation].into(), "{seen:?}");
        let newcomer = cluster.rig.worker("e");
        newcomer.serving().await;
        assert!(newcomer.snapshot().await.unwrap().catalog().find("other").is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_minute_of_the_bucket_costs_no_worker_its_partitions() {
    for salt in 0..6 {
        let mut cluster = Writing::start(&WORKERS).await;
        let (mut attempts, over_at) = (BTreeMap::<_, u32>::new(), Instant::now() + MINUTE);
        // Either some names hang, or some requests do. No draw depends on the order of different nodes' requests.
        afflict(move |it| {
            let kind = if it.object().is_some() { it.path } else { it.path.split('/').next().unwrap() };
            let attempt = attempts.entry(format!("{} {kind}", it.node)).and_modify(|count| *count += 1).or_default();
            let (key, part) =
                if salt % 2 == 0 { (it.path.to_owned(), 16) } else { (format!("{} {kind} {attempt}", it.node), 4) };
            let is_drawn = BuildHasherDefault::<DefaultHasher>::default().hash_one((salt, key)).is_multiple_of(part);
            if is_drawn && Instant::now() < over_at { HANGS } else { STORED }
        });
        let seen = cluster.write_for(MINUTE, &WORKERS).await;
        assert!(seen.left_out.is_empty() && over_at.elapsed() < RESUME, "{seen:?}");
        assert!(cluster.write_for(RESUME, &WORKERS).await.longest_wait < RESUME);
        cluster.assert_whole().await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_and_a_link_that_is_narrow_for_all_cost_no_generation() {
    for workers in [&WORKERS[..], &["a"]] {
        let mut cluster = Writing::start(workers).await;
        let back_at = Instant::now() + MINUTE;
        afflict(move |_| if Instant::now() < back_at { HANGS } else { STORED });
        let seen = cluster.write_for(RESUME, workers).await;
        assert!(seen.longest_wait < MINUTE + RESUME && seen.generations.len() == 1, "{seen:?}");
        afflict(|it| Some(Duration::from_secs_f64(if it.bytes > 20_000 { it.bytes as f64 / 5e3 } else { 0.0 })));
        let seen = cluster.write_for(MINUTE, workers).await;
        assert!(seen.longest_wait > RESUME / 2 && seen.left_out.is_empty(), "{seen:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_that_only_look_stuck_are_given_ever_more_time() {
    let mut cluster = Writing::start(&["a"]).await;
    afflict(|it| Some(Duration::from_secs(if it.is_of_rows() { 12 } else { 0 })));
    assert!(cluster.write_for(RESUME, &["a"]).await.longest_wait < MINUTE);
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_passes_its_probes_and_ends_no_epoch_is_left_out() {
    for (is_computing, deadline) in [(false, RESUME), (true, 2 * MINUTE)] {
        let mut cluster = Writing::start(&WORKERS).await;
        LONG_POLL.set((EVER, is_computing));
        let seen = cluster.write_for(Duration::from_secs(1), &WORKERS).await;
        assert!(seen.longest_wait < deadline && seen.left_out == ["c"].into(), "{seen:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn second_homes_go_on_fetching_through_a_new_generation() {
    let mut cluster = Writing::start(&WORKERS).await;
    cluster.write_for(RESUME, &WORKERS).await;
    cluster.rig.cut_off("d");
    assert_eq!(cluster.write_for(LATENCY, &WORKERS).await.left_out, ["d"].into());
    for _ in 0..4 {
        READERS.take();
        cluster.write_for(LATENCY, &WORKERS).await;
        assert!(READERS.take().is_superset(&["a", "b", "c"].into()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_whose_successors_never_get_warm_moves_its_partitions_before_its_worker_leaves() {
    let workers = ["a", "b", "d"];
    let mut cluster = Writing::start(&workers).await;
    DO_READS_HANG.set(true);
    cluster.write_for(LATENCY, &workers).await;
    let (generation, draining) = (cluster.commit().await.generation, cluster.last.clone());
    tokio::spawn(async move { draining.drain().await });
    for (seconds, has_moved) in [(12, false), (3, true)] {
        sleep(Duration::from_secs(seconds)).await;
        assert_eq!(cluster.rig.log.latest().await.unwrap().unwrap().generation > generation, has_moved);
    }
}
