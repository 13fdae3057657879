//! A cluster without processes. The test plays the coordinator, and keeps its own copy of the tables.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use arrow::datatypes::DataType;
use async_trait::async_trait;
use futures::future::{BoxFuture, join_all, try_join_all};
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::prelude::*;
use seamline_control::indexes;
use seamline_core::catalog::{Column, Definition, Kind, Placement, Relation, View, ViewState};
use seamline_core::cluster::{PartitionScan, Read};
use seamline_core::expr::Selection;
use seamline_core::plan::Plan;
use seamline_core::write::{Put, Write};
use seamline_core::*;
use seamline_dataflow::{Assignment, Caller, Dataflow, Frame, Host, Peers, Request, Response, Tuning};
use seamline_model::{self as model, Ops, Row};
use seamline_store::{Bucket, Catalogs, Sizes, Store, WalSizes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc};

pub const BARRIER_INTERVAL: Duration = Duration::from_millis(250);

/// Each table's rows, by key.
type Tables = BTreeMap<RelationId, BTreeMap<Row, Row>>;

type Uploads = BoxFuture<'static, Result<Vec<Upload>>>;

pub struct Cluster {
    pub rng: StdRng,
    pub tables: Tables,
    pub catalog: Catalog,
    /// The rows that each view has scanned, as last reported.
    pub rows_scanned: BTreeMap<RelationId, u64>,
    /// Whether any view was behind the live changes in the last epoch.
    pub is_behind: bool,
    /// As of the last epoch or restart.
    pub scans: Vec<PartitionScan>,
    pub network: Arc<Network>,
    pub allowance: Allowance,
    objects: Arc<ThrottledStore<InMemory>>,
    /// Each worker's own way to those.
    paths: Vec<Arc<ThrottledStore<Arc<dyn ObjectStore>>>>,
    /// It applies from the next restart.
    pub tuning: Tuning,
    partition_count: usize,
    generation: Generation,
    epoch: Epoch,
    ownership: Ownership,
    pub workers: Vec<Dataflow>,
    definitions: Vec<Definition>,
    /// The views that trail as of the last epoch, and those that are to try the next.
    pub trailing: BTreeMap<RelationId, Overrun>,
    rejoining: Vec<RelationId>,
    /// The truncations that new views get, as far as they can have them.
    pub truncations: Vec<index::Truncation>,
    /// Whether a stage may begin at any moment of the one before.
    pub cuts_stages_short: bool,
    /// Whether each barrier comes at once.
    pub never_idles: bool,
    /// The views that a worker has found to have outgrown their plans.
    pub outgrown: Vec<RelationId>,
    /// The views that the next barrier sheds.
    pub shed: Vec<RelationId>,
    writes: Vec<(usize, Write)>,
    uploading: Option<(Epoch, Catalog, Tables, Uploads, Trailing)>,
    committed: Option<(Commit, Catalog, Tables)>,
    /// The catalog and the tables of every commit.
    history: BTreeMap<Epoch, (Catalog, Tables)>,
}

impl Cluster {
    pub async fn start(seed: u64, workers: usize, partition_count: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut pick = |sizes: &[usize]| *sizes.choose(&mut rng).unwrap();
        let sizes = Sizes {
            block_bytes: pick(&[100, 600, 10_000]),
            packed_block_bytes: 150,
            object_bytes: pick(&[2_000, 100_000]),
            flush_bytes: pick(&[1_000, 1 << 20]) as u64,
            small_merge_rows: 50,
            slice_bytes: 300,
            wide_fan_in: [2, 5, 32][seed as usize / 3 % 3],
            wal: WalSizes {
                commits: [1, 3, 50][seed as usize / 2 % 3],
                bytes: [5_000, 1 << 20][seed as usize / 5 % 2],
                min_arrangements: [1, 1, 1, 16][seed as usize % 4],
            },
            ..Sizes::default()
        };
        let tuning = Tuning {
            sizes,
            step_rows: pick(&[3, 10, 100]),
            batch_rows: pick(&[2, 7, 100]),
            sort_rows: pick(&[2, 20]),
            batch_bytes: [50, 500, 1 << 20][seed as usize % 3],
            ..Tuning::default()
        };
        let objects = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
        let mut cluster = Self {
            rng,
            tables: Tables::new(),
            catalog: Catalog::default(),
            rows_scanned: BTreeMap::new(),
            scans: Vec::new(),
            network: Arc::default(),
            is_behind: false,
            allowance: Allowance::default(),
            objects,
            paths: Vec::new(),
            tuning,
            partition_count,
            generation: Generation(0),
            epoch: Epoch(0),
            ownership: Ownership::default(),
            workers: Vec::new(),
            definitions: Vec::new(),
            trailing: BTreeMap::new(),
            rejoining: Vec::new(),
            outgrown: Vec::new(),
            shed: Vec::new(),
            truncations: Vec::new(),
            cuts_stages_short: false,
            never_idles: false,
            history: BTreeMap::new(),
            writes: Vec::new(),
            uploading: None,
            committed: None,
        };
        cluster.restart(workers).await;
        cluster
    }

    /// Loses all that is uncommitted and all caches, and deals the partitions anew.
    pub async fn restart(&mut self, workers: usize) {
        (self.workers, self.definitions, self.rejoining, self.writes, self.uploading) = Default::default();
        (self.epoch, self.catalog, self.tables) =
            self.committed.clone().map(|(commit, catalog, tables)| (commit.epoch, catalog, tables)).unwrap_or_default();
        self.generation.0 += 1;
        self.ownership = Ownership::new((0..self.partition_count).map(|_| self.rng.random_range(0..workers)).collect());
        let path = |_| Arc::new(ThrottledStore::new(self.objects.clone() as Arc<dyn ObjectStore>, Default::default()));
        self.paths = (0..workers).map(path).collect();
        self.network =
            Arc::new(Network { hosts: (0..workers).map(|worker| self.host(worker)).collect(), ..Network::default() });

        for (me, peers) in Link::mesh(&self.network, workers).into_iter().enumerate() {
            let assignment = Assignment {
                generation: self.generation,
                me,
                workers: (0..workers).map(|worker| (worker.to_string(), address_of(worker))).collect(),
                ownership: self.ownership.clone(),
                commit: self.committed.as_ref().map(|(commit, ..)| commit.clone()),
                discarded: Vec::new(),
            };
            let host = self.network.hosts[me].clone();
            self.workers.push(Dataflow::open(host, assignment, peers, self.network.clone()).await.unwrap());
        }
        self.look_at_scans();
    }

    /// Makes every read of the bucket take this long.
    pub fn slow_reads(&self, latency: Duration) {
        self.objects.config_mut(|config| config.wait_get_per_call = latency);
    }

    /// The same for every write that begins from now on.
    pub fn slow_writes(&self, latency: Duration) {
        self.objects.config_mut(|config| config.wait_put_per_call = latency);
    }

    /// Makes the reads and the writes of one worker take this much longer.
    pub fn stall(&self, worker: WorkerIndex, reads: Duration, writes: Duration) {
        self.paths[worker].config_mut(|config| (config.wait_get_per_call, config.wait_put_per_call) = (reads, writes));
    }

    pub fn owner(&self, partition: Partition) -> WorkerIndex {
        self.ownership.owner(partition)
    }

    pub fn create_table(&mut self, width: usize, key: &[usize]) -> RelationId {
        let id = self.create(width, Kind::Table { key: key.to_vec() });
        self.tables.insert(id, BTreeMap::new());
        id
    }

    pub fn create_view(&mut self, plan: Plan, rate_limit: Option<u64>, placement: Placement) -> RelationId {
        let truncations = self.truncations.clone();
        let mut view = View { rate_limit, placement, truncations, ..View::new(Default::default(), plan) };
        seamline_dataflow::list_index_candidates(&self.catalog, &mut view);
        self.create(view.plan.width(), Kind::View(view))
    }

    /// Creates a view with the hot keys that it would have among so many `workers`, by samples of the last commit.
    pub async fn create_spread_view(&mut self, plan: Plan, rate_limit: Option<u64>, workers: usize) -> RelationId {
        let mut view = View { rate_limit, ..View::new(Default::default(), plan) };
        seamline_dataflow::list_index_candidates(&self.catalog, &mut view);
        let sample = |relation, columns| self.sample(relation, columns);
        seamline_dataflow::find_hot_keys(&self.catalog, &mut view, (&self.network.hosts[0], workers), sample).await;
        self.create(view.plan.width(), Kind::View(view))
    }

    /// What a view would now be built again with, likewise.
    pub async fn respread(&self, view: RelationId, workers: usize) -> Option<respread::Respread> {
        let sample = |relation, columns| self.sample(relation, columns);
        let cluster = (&self.network.hosts[0], workers);
        seamline_dataflow::find_later_hot_keys(&self.catalog, view, cluster, sample, &mut Vec::new()).await
    }

    /// How many samples it takes to ask that for all these views.
    pub async fn samples_to_respread(&self, views: &[RelationId], workers: usize) -> usize {
        let (count, mut even) = (std::cell::Cell::new(0), Vec::new());
        let sample = |relation, columns| {
            count.set(count.get() + 1);
            self.sample(relation, columns)
        };
        for &view in views {
            let cluster = (&self.network.hosts[0], workers);
            seamline_dataflow::find_later_hot_keys(&self.catalog, view, cluster, sample, &mut even).await;
        }
        count.get()
    }

    async fn sample(&self, relation: RelationId, columns: Vec<usize>) -> Option<cluster::Sample> {
        let ((commit, catalog, _), caller) = (self.committed.as_ref()?, self.network.clone() as _);
        catalog.get(relation)?;
        seamline_dataflow::sample(&self.network.hosts[0], &caller, (commit, catalog), relation, columns, 1 << 14)
            .await
            .ok()
    }

    pub fn define(&mut self, definition: Definition) {
        self.catalog.apply(&definition);
        self.definitions.push(definition);
    }

    /// Writes each row, or deletes its key, in the next epoch.
    pub fn put(&mut self, table: RelationId, rows: Vec<(Row, bool)>) {
        let relation = self.catalog.get(table).unwrap();
        let (Kind::Table { key }, stored) = (&relation.kind, self.tables.get_mut(&table).unwrap()) else { panic!() };
        for (row, delete) in &rows {
            let key = if key.is_empty() { vec![Some(stored.len() as i64)] } else { model::pick(row, key) };
            let _ = if *delete { stored.remove(&key) } else { stored.insert(key, row.clone()) };
        }
        let (rows, deletes): (Vec<_>, _) = rows.into_iter().unzip();
        self.write(Write::Put(Put { deletes, ..Put::new(table, model::batch_of(&rows, relation.columns.len())) }));
    }

    /// Admits a write to the next epoch. Workers' writes apply in the order of the workers, so this keeps to that.
    pub fn write(&mut self, write: Write) {
        let earliest = self.writes.last().map_or(0, |(worker, _)| *worker);
        self.writes.push((self.rng.random_range(earliest..self.workers.len()), write));
    }

    /// Runs an epoch, and lets a barrier interval pass. Returns the outcomes of its writes.
    pub async fn epoch(&mut self) -> Vec<Result<u64>> {
        self.run_epoch(false).await
    }

    /// Has the first worker begin an epoch that must fail before any exchange. Returns the views that it blames.
    pub async fn failing_epoch(&mut self) -> (Vec<RelationId>, Error) {
        let barrier = self.next_barrier(false);
        let error = self.workers[0].run_epoch(&barrier, Vec::new()).await.err().expect("an error");
        (self.workers[0].failed_views(), error)
    }

    /// Changes the catalog of the last commit behind the workers' backs.
    pub async fn forge(&mut self, definition: Definition) {
        let (commit, catalog, _) = self.committed.as_mut().unwrap();
        catalog.apply(&definition);
        let name = ObjectName::new(self.generation, ObjectName::COORDINATOR, u64::MAX);
        commit.catalog = Catalogs::default().write(&Bucket::new(self.objects.clone()), name, catalog).await.unwrap();
    }

    /// Runs an epoch and commits it.
    pub async fn commit(&mut self) -> Vec<Result<u64>> {
        self.finish_commit().await;
        let outcomes = self.begin_commit().await;
        self.finish_commit().await;
        outcomes
    }

    /// Runs an epoch that [`Self::finish_commit`] will commit, unless one is waiting for that already.
    pub async fn begin_commit(&mut self) -> Vec<Result<u64>> {
        self.run_epoch(self.uploading.is_none()).await
    }

    /// Completes a commit, and checks that every relation that it makes readable equals its recomputation.
    pub async fn finish_commit(&mut self) {
        let Some((epoch, catalog, tables, uploads, mut trailing)) = self.uploading.take() else { return };
        let bucket = Bucket::new(self.objects.clone());
        if let Some((last, ..)) = self.committed.as_ref().filter(|(last, ..)| trailing.lacks(last)) {
            let name = ObjectName::new(self.generation, ObjectName::RECORDER, epoch.0);
            trailing.add(last, bucket.put_document(name, last).await.unwrap());
        }
        let member = |(worker, upload): (usize, Upload)| Member {
            name: worker.to_string(),
            address: address_of(worker),
            manifest: upload.manifest,
            failing: upload.failing,
        };
        let name = ObjectName::new(self.generation, ObjectName::COORDINATOR, epoch.0);
        let position = Position { timeline: Timeline(1), epoch };
        let commit = Commit {
            generation: self.generation,
            epoch,
            lineage: self.committed.as_ref().map(|it| it.0.lineage.clone()).unwrap_or_default().then(position),
            catalog: Catalogs::default().write(&bucket, name, &catalog).await.unwrap(),
            ownership: self.ownership.clone(),
            members: uploads.await.unwrap().into_iter().enumerate().map(member).collect(),
            barrier_at: SystemTime::UNIX_EPOCH + BARRIER_INTERVAL * epoch.0 as u32,
            uptime: Default::default(),
            confirmed_time: SystemTime::UNIX_EPOCH,
            retention_clock: None,
            machine_uptime: None,
            scanned: BTreeMap::new(),
            trailing,
            once_readable: Default::default(),
            largest_workers: Default::default(),
            smallest_workers: None,
        };
        self.history.insert(epoch, (catalog.clone(), tables.clone()));
        self.committed = Some((commit.clone(), catalog.clone(), tables.clone()));
        for (id, relation) in catalog.iter() {
            let trails = commit.trailing.cause(id).is_some();
            if let Some(record) = commit.last_whole(id).and_then(|whole| whole.record) {
                let whole: &Commit = &bucket.get_document(record).await.unwrap();
                let (catalog, tables) = &self.history[&whole.epoch];
                let all = Read {
                    relation: id,
                    selection: Selection::default(),
                    columns: (0..relation.columns.len()).collect(),
                };
                let [actual, expected] = [self.rows_at(whole, catalog, all).await, recompute(catalog, tables, id)];
                assert_eq!(actual.map_err(|it| it.state), expected.map_err(|it| it.state), "its last whole result");
            }
            let expected = if relation.is_ready() && !trails {
                recompute(&catalog, &tables, id)
            } else {
                Err(SqlState::NOT_READY.error(""))
            };
            let expected = expected.map_err(|error| error.state);
            let actual = self.read(id, Selection::default()).await.map_err(|error| error.state);
            assert_eq!(actual, expected, "at epoch {epoch}: {:?}", relation.kind);
        }
    }

    /// Runs epochs until all views are ready and none trails, and commits.
    pub async fn finish_backfills(&mut self) {
        for _ in 0..2_000 {
            if self.catalog.iter().all(|(_, relation)| relation.is_ready()) && self.trailing.is_empty() {
                self.commit().await;
                return;
            }
            self.epoch().await;
        }
        panic!("a backfill doesn't end");
    }

    /// The selected rows at the last commit, sorted.
    pub async fn read(&self, relation: RelationId, selection: Selection) -> Result<Vec<Row>> {
        let width = self.committed.as_ref().unwrap().1.get(relation).unwrap().columns.len();
        self.rows(Read { relation, selection, columns: (0..width).collect() }).await
    }

    pub async fn rows(&self, read: Read) -> Result<Vec<Row>> {
        let (commit, catalog, _) = self.committed.as_ref().unwrap();
        self.rows_at(commit, catalog, read).await
    }

    async fn rows_at(&self, commit: &Commit, catalog: &Catalog, read: Read) -> Result<Vec<Row>> {
        let caller: Arc<dyn Caller> = self.network.clone();
        let streams = seamline_dataflow::read(&self.network.hosts[0], &caller, commit, catalog, read).await?;
        let batches: Vec<_> = futures::stream::iter(streams).flatten().try_collect().await?;
        let mut rows: Vec<_> = batches.iter().flat_map(model::rows_of).collect();
        rows.sort();
        Ok(rows)
    }

    fn look_at_scans(&mut self) {
        self.scans = self.workers.iter().flat_map(|worker| worker.scans().rows()).collect();
    }

    fn create(&mut self, width: usize, kind: Kind) -> RelationId {
        let id = self.catalog.next_id();
        let column = Column {
            name: "c".into(),
            data_type: DataType::Int64,
            sql_type: "bigint".into(),
            not_null: false,
            default: None,
            collation: None,
        };
        self.define(Definition::Create(id, Relation::new(format!("r{}", id.0), vec![column; width], kind)));
        id
    }

    fn host(&self, worker: WorkerIndex) -> Host {
        Host {
            store: Store::new(Bucket::new(self.paths[worker].clone()), None).unwrap(),
            compiler: Arc::new(Ops),
            foreground: (&Handle::current()).into(),
            storing: (&Handle::current()).into(),
            background: (&Handle::current()).into(),
            reading: (&Handle::current()).into(),
            long_reading: (&Handle::current()).into(),
            threads: 2,
            memory_bytes: 1 << 30,
            broadcasts: Default::default(),
            spending: Default::default(),
            table_costs: Default::default(),
            pages: Default::default(),
            processor_time: || seamline_model::PROCESSOR_TIME.get(),
            tuning: self.tuning,
        }
    }

    fn next_barrier(&mut self, commit: bool) -> Barrier {
        indexes::sweep(&self.catalog).into_iter().for_each(|definition| self.define(definition));
        self.start_queued_views();
        let skips_epoch = self.definitions.iter().any(|it| !it.swapped_together().is_empty());
        self.epoch = Epoch(self.epoch.0 + 1 + u64::from(skips_epoch));
        let at = SystemTime::UNIX_EPOCH + BARRIER_INTERVAL * self.epoch.0 as u32;
        let (definitions, allowance) = (std::mem::take(&mut self.definitions), self.allowance.clone());
        self.tables.insert(RelationId::CLOCK, [(Vec::new(), model::clock_at(at).remove(0))].into());
        let rejoining = std::mem::take(&mut self.rejoining);
        Barrier {
            takes_all: false,
            epoch: self.epoch,
            at,
            uptime: Default::default(),
            commit,
            data_epoch: true,
            congested: false,
            definitions,
            rejoining,
            shed: std::mem::take(&mut self.shed),
            allowance,
            prepared: None,
        }
    }

    async fn run_epoch(&mut self, commit: bool) -> Vec<Result<u64>> {
        let barrier = self.next_barrier(commit);
        let mut writes = vec![Vec::new(); self.workers.len()];
        self.writes.drain(..).for_each(|(worker, write)| writes[worker].push(write));
        let running = self.workers.iter_mut().zip(writes).map(|(worker, writes)| worker.run_epoch(&barrier, writes));
        let mut sealed = try_join_all(running).await.unwrap();
        self.look_at_scans();
        let reports = Vec::from_iter(sealed.iter().map(|sealed| sealed.report.clone()));
        self.outgrown.extend(reports.iter().flat_map(|report| &report.outgrown).map(|it| it.view));
        self.is_behind = reports.iter().flat_map(|report| &report.builds).any(|it| it.is_behind);
        self.trailing = reports[0].builds.iter().filter_map(|it| Some((it.view, it.overrun?))).collect();
        if commit {
            let last = self.committed.as_ref();
            let catalog = last.map(|(_, catalog, _)| catalog.clone()).unwrap_or_default();
            let trailing = Trailing::after(last.map(|(commit, ..)| commit), &catalog, self.trailing.clone());
            let uploads = try_join_all(sealed.iter_mut().map(|sealed| sealed.upload.take().unwrap()));
            self.uploading = Some((self.epoch, self.catalog.clone(), self.tables.clone(), Box::pin(uploads), trailing));
        }
        let in_background = reports[0].builds.iter().map(|build| build.view).collect();
        indexes::settle(&self.catalog, &in_background).into_iter().for_each(|definition| self.define(definition));
        self.advance_views(sealed.iter().flat_map(|sealed| &sealed.report.builds).collect());

        // Sometimes the next barrier comes at once, while steps are still running.
        if self.rng.random() && !self.never_idles {
            let idle = self.workers.iter_mut().map(|worker| tokio::time::timeout(BARRIER_INTERVAL, worker.idle()));
            join_all(idle).await.into_iter().flatten().for_each(|views| _ = views.unwrap());
        }
        sealed.into_iter().flat_map(|sealed| sealed.outcomes).collect()
    }

    fn start_queued_views(&mut self) {
        let catalog = self.catalog.clone();
        for (id, view) in catalog.views().filter(|(_, view)| view.state == ViewState::Queued) {
            if view.plan.upstream().iter().all(|&upstream| catalog.get(upstream).unwrap().is_ready()) {
                indexes::start(&catalog, id, view).into_iter().for_each(|definition| self.define(definition));
            }
        }
    }

    fn advance_views(&mut self, mut builds: Vec<&BuildProgress>) {
        builds.sort_by_key(|build| build.view);
        for reports in builds.chunk_by(|a, b| a.view == b.view) {
            let BuildProgress { view, stage, stages, .. } = *reports[0];
            let rows_scanned = reports.iter().map(|report| report.rows_scanned).sum();
            self.rows_scanned.insert(view, rows_scanned);
            if let Some(reason) = reports.iter().find_map(|report| report.hopeless.clone()) {
                self.define(Definition::SetState(view, ViewState::Failed(reason)));
            } else if reports[0].overrun.is_some() {
                self.rejoining.extend(reports.iter().all(|report| report.stage_done).then_some(view));
            } else if reports.iter().all(|report| report.stage_done) {
                let next = ViewState::Backfilling { stage: stage + 1 };
                self.define(Definition::SetState(
                    view,
                    if stage + 1 < stages { next } else { ViewState::Ready { rows_scanned } },
                ));
            } else if stage + 1 < stages && self.cuts_stages_short && self.rng.random_bool(0.2) {
                self.define(Definition::SetState(view, ViewState::Backfilling { stage: stage + 1 }));
            }
        }
    }
}

fn recompute(catalog: &Catalog, tables: &Tables, id: RelationId) -> Result<Vec<Row>> {
    let mut rows = match catalog.get(id).and_then(|relation| relation.view()) {
        Some(view) => model::recompute(&view.plan, &|upstream| recompute(catalog, tables, upstream))?,
        None => tables[&id].values().cloned().collect(),
    };
    rows.sort();
    Ok(rows)
}

fn over_the_wire<T: Serialize + DeserializeOwned>(message: T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(&message).unwrap()).unwrap()
}

struct Link {
    network: Arc<Network>,
    to: Vec<mpsc::UnboundedSender<Frame>>,
    from: Mutex<Vec<mpsc::UnboundedReceiver<Frame>>>,
}

impl Link {
    fn mesh(network: &Arc<Network>, workers: usize) -> Vec<Arc<dyn Peers>> {
        let (senders, receivers): (Vec<Vec<_>>, Vec<Vec<_>>) =
            (0..workers).map(|_| (0..workers).map(|_| mpsc::unbounded_channel()).unzip()).unzip();
        let link = |(me, from): (usize, _)| {
            let to = senders.iter().map(|to| to[me].clone()).collect();
            Arc::new(Self { network: network.clone(), to, from: Mutex::new(from) }) as _
        };
        receivers.into_iter().enumerate().map(link).collect()
    }
}

#[async_trait]
impl Peers for Link {
    async fn exchange(&self, frames: Vec<Frame>) -> Result<Vec<Frame>> {
        self.to.iter().zip(frames).for_each(|(to, frame)| to.send(over_the_wire(frame)).unwrap());
        if self.network.is_slow.load(Ordering::Relaxed) {
            tokio::time::sleep(BARRIER_INTERVAL).await;
        }
        let frames = join_all(self.from.lock().await.iter_mut().map(|from| from.recv())).await;
        let bytes = postcard::to_stdvec(&frames).unwrap().len() as u64;
        self.network.most_received.fetch_max(bytes, Ordering::Relaxed);
        Ok(frames.into_iter().flatten().collect())
    }
}

#[derive(Default)]
pub struct Network {
    hosts: Vec<Host>,
    /// The calls that have been served.
    pub calls: AtomicU64,
    /// The most bytes that any worker has been sent in one round.
    pub most_received: AtomicU64,
    /// Whether each round takes a barrier interval.
    pub is_slow: AtomicBool,
}

fn address_of(worker: usize) -> PeerAddress {
    PeerAddress { host_port: worker.to_string(), ..PeerAddress::default() }
}

#[async_trait]
impl Caller for Network {
    async fn call(&self, address: &PeerAddress, request: Request) -> Result<Response> {
        let host =
            self.hosts.get(address.host_port.parse::<usize>().unwrap()).ok_or(SqlState::UNAVAILABLE.error("gone"))?;
        self.calls.fetch_add(1, Ordering::Relaxed);
        seamline_dataflow::serve(host, over_the_wire(request)).await.map(over_the_wire)
    }
}

/// Runs `test` for each seed, on a clock that skips idle time. `SEEDS=from..to` picks other seeds.
pub fn for_seeds<F: Future<Output = ()>>(count: u64, test: impl Fn(u64) -> F) {
    // Other seeds try other interleavings; the gain was not measured. Unset so that the suite is short, and repeats.
    // Set it after a change to an operator or the backfill, or to replay a failure. No journal entry covers it; the
    // nearest is journal/backfill-rule.md.
    let chosen = std::env::var("SEEDS").ok().and_then(|seeds| {
        let (from, to) = seeds.split_once("..")?;
        Some(from.parse().ok()?..to.parse().ok()?)
    });
    for seed in chosen.unwrap_or(0..count) {
        println!("seed {seed}");
        tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build()
            .unwrap()
            .block_on(test(seed));
    }
}
