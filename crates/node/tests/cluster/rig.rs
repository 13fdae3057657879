//! Real nodes in one thread, on a network, a bucket and a log in memory.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::array::{AsArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use seamline_core::catalog::{Column, Kind, Relation};
use seamline_core::cluster::{Cluster, Command, Read, Snapshot, StreamBatch};
use seamline_core::expr::Selection;
use seamline_core::write::Put;
use seamline_core::{Addresses, RelationId, ipc};
use seamline_dataflow::{Host, Tuning};
use seamline_model::Ops;
use seamline_node::{Connection, Coordinator, Environment, Hooks, Network, Settings, Worker};
use seamline_store::log::CommitLog;
use seamline_store::{Bucket, Class, Executor, Store};
use tokio::io::{copy_bidirectional, duplex};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};

use crate::delays::Link;

/// The first table of a cluster. It has no key, so a batch that is applied twice shows.
pub const TABLE: RelationId = RelationId(2);

/// Reads a processor time.
pub type Clock = fn() -> Duration;

#[derive(Default)]
struct Switch {
    listeners: Mutex<BTreeMap<String, mpsc::UnboundedSender<Box<dyn Connection>>>>,
    /// The nodes whose packets are all held up, with spaces between them.
    cut_off: watch::Sender<&'static str>,
    /// Each change silences for good the connections that two workers have at that moment.
    silenced: watch::Sender<()>,
}

struct Port {
    name: &'static str,
    switch: Arc<Switch>,
    incoming: tokio::sync::Mutex<mpsc::UnboundedReceiver<Box<dyn Connection>>>,
}

#[async_trait]
impl Network for Port {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let ((near, mut a), (mut b, far)) = (duplex(4096), duplex(4096));
        self.switch.listeners.lock()[address].send(Box::new(far)).map_err(|_| io::ErrorKind::ConnectionRefused)?;
        let (ends, mut cut_off) = ([self.name.to_owned(), address.to_owned()], self.switch.cut_off.subscribe());
        let mut silenced = self.switch.silenced.subscribe();
        tokio::spawn(async move {
            let mut wire = std::pin::pin!(copy_bidirectional(&mut a, &mut b));
            loop {
                let is_up = !cut_off.borrow_and_update().split(' ').any(|name| ends.iter().any(|end| end == name));
                tokio::select! {
                    biased;
                    Ok(()) = cut_off.changed() => {}
                    Ok(()) = silenced.changed(), if ends == ["a", "b"] => std::future::pending().await,
                    _ = &mut wire, if is_up => return,
                }
            }
        });
        Ok(Box::new(near))
    }

    async fn accept(&self) -> io::Result<Box<dyn Connection>> {
        self.incoming.lock().await.recv().await.ok_or(io::ErrorKind::NotConnected.into())
    }
}

pub struct Rig {
    switch: Arc<Switch>,
    pub log: CommitLog,
    pub bucket: Bucket,
    /// That of each node, unless links take no time.
    link: Option<Link>,
}

impl Rig {
    /// A cluster led by `leader`, with the workers `a` and `b`, and the [`TABLE`].
    pub async fn start() -> (Self, Worker, Worker) {
        Self::start_with(Vec::new(), Self::start_nodes).await
    }

    /// The same, but each worker has an executor with one core, on which work takes as long as it advances `processor_time`.
    pub async fn start_with_costs(processor_time: fn() -> Duration) -> (Self, Worker, Worker) {
        // Generated keys would fall to the two workers differently in each run.
        Self::start_with(vec![0], |rig| {
            let leader = rig.coordinator("leader");
            tokio::spawn(async move { leader.run().await });
            (rig.worker_with_costs("a", processor_time, None), rig.worker_with_costs("b", processor_time, None))
        })
        .await
    }

    /// The same with any `workers`, each with its own `processor_time` and [`Environment::process_time`], and twelve partitions for each.
    pub async fn start_with_costs_of(workers: &[(&'static str, Clock, Clock)]) -> (Self, Worker, Vec<Worker>) {
        Self::start_with(vec![0], |rig| {
            let (partitions, expected_workers) = (12 * workers.len(), workers.len());
            let leader =
                rig.coordinator_with("leader", Settings { partitions, expected_workers, ..Settings::default() });
            tokio::spawn(async move { leader.run().await });
            let workers =
                Vec::from_iter(workers.iter().map(|&(name, time, got)| rig.worker_with_costs(name, time, Some(got))));
            (workers[0].clone(), workers)
        })
        .await
    }

    pub fn worker_with_costs(&self, name: &'static str, processor_time: Clock, process_time: Option<Clock>) -> Worker {
        self.worker_with_tuning(name, processor_time, process_time, Tuning::default())
    }

    pub fn worker_with_tuning(
        &self,
        name: &'static str,
        processor_time: Clock,
        process_time: Option<Clock>,
        tuning: Tuning,
    ) -> Worker {
        let environment = Environment { process_time, ..self.environment(name) };
        let executor = Executor::simulated(processor_time);
        let [foreground, storing, background] =
            [Class::Epochs, Class::Flushes, Class::Backfills].map(|it| executor.pool(it));
        // Nothing preempts a poll here, so it has to be short.
        let tuning = Tuning { batch_rows: tuning.batch_rows.min(256), ..tuning };
        let host = Host { foreground, storing, background, processor_time, tuning, ..self.host() };
        Worker::start(name.into(), addresses(name, &environment), host, environment)
    }

    pub async fn start_with<T>(key: Vec<usize>, start_nodes: impl FnOnce(&Self) -> (Worker, T)) -> (Self, Worker, T) {
        Self::start_on(Bucket::new(Arc::new(object_store::memory::InMemory::new())), None, key, start_nodes).await
    }

    pub async fn start_on<T>(
        bucket: Bucket,
        link: Option<Link>,
        key: Vec<usize>,
        start_nodes: impl FnOnce(&Self) -> (Worker, T),
    ) -> (Self, Worker, T) {
        let rig = Self { switch: Arc::default(), log: CommitLog::in_memory(), bucket, link };
        let (a, b) = start_nodes(&rig);
        let column = Column {
            name: "n".into(),
            data_type: DataType::Int64,
            sql_type: "bigint".into(),
            not_null: false,
            default: None,
            collation: None,
        };
        let relation = Relation::new("t".into(), vec![column], Kind::Table { key });
        a.command(Command::Create { relation, if_not_exists: false }).await.unwrap();
        (rig, a, b)
    }

    /// The same, for nodes that reach the objects through another `bucket`.
    pub fn through(&self, bucket: Bucket) -> Self {
        Self { switch: self.switch.clone(), log: self.log.clone(), bucket, link: self.link }
    }

    /// Starts those three nodes on whatever the log and the bucket hold.
    pub fn start_nodes(&self) -> (Worker, Worker) {
        let leader = self.coordinator("leader");
        tokio::spawn(async move { leader.run().await });
        (self.worker("a"), self.worker("b"))
    }

    /// Has the connections that `a` has dialed to `b` lose all packets from now on, as when a firewall forgets them.
    pub fn silence_connections(&self) {
        self.switch.silenced.send_replace(());
    }

    pub fn coordinator(&self, name: &'static str) -> Arc<Coordinator> {
        self.coordinator_with(name, Settings { partitions: 8, expected_workers: 2, ..Settings::default() })
    }

    pub fn coordinator_with(&self, name: &'static str, settings: Settings) -> Arc<Coordinator> {
        self.coordinator_with_hooks(name, settings, Hooks::default())
    }

    pub fn coordinator_with_hooks(&self, name: &'static str, settings: Settings, hooks: Hooks) -> Arc<Coordinator> {
        Arc::new(Coordinator::new(
            name.into(),
            name.into(),
            settings,
            self.bucket.clone(),
            Environment { hooks, ..self.environment(name) },
            Arc::new(Ops),
        ))
    }

    pub fn worker(&self, name: &'static str) -> Worker {
        let environment = self.environment(name);
        Worker::start(name.into(), addresses(name, &environment), self.host(), environment)
    }

    pub fn scanner(&self, name: &'static str) -> Worker {
        let environment = self.environment(name);
        Worker::start_backfill_only(name.into(), addresses(name, &environment), self.host(), environment)
    }

    fn host(&self) -> Host {
        Host {
            store: Store::new(self.bucket.clone(), None).unwrap(),
            compiler: Arc::new(Ops),
            foreground: (&Handle::current()).into(),
            storing: (&Handle::current()).into(),
            background: (&Handle::current()).into(),
            reading: (&Handle::current()).into(),
            long_reading: (&Handle::current()).into(),
            threads: 1,
            memory_bytes: 64 << 20,
            broadcasts: Default::default(),
            spending: Default::default(),
            table_costs: Default::default(),
            pages: Default::default(),
            processor_time: || Duration::ZERO,
            tuning: Tuning::default(),
        }
    }

    /// Cuts some nodes off from all others, but not from the log or the bucket, and lets the last ones back.
    pub fn cut_off(&self, names: &'static str) {
        self.switch.cut_off.send_replace(names);
    }

    /// Refuses new connections to a node, which can still make its own.
    pub fn close_port(&self, name: &str) {
        self.switch.listeners.lock().insert(name.into(), mpsc::unbounded_channel().0);
    }

    fn environment(&self, name: &'static str) -> Environment {
        let (listener, incoming) = mpsc::unbounded_channel();
        self.switch.listeners.lock().insert(name.into(), listener);
        let started = tokio::time::Instant::now();
        let port: Arc<dyn Network> = Arc::new(Port { name, switch: self.switch.clone(), incoming: incoming.into() });
        Environment {
            network: self.link.map_or(port.clone(), |link| link.before(port)),
            log: self.log.clone(),
            clock: Arc::new(move || SystemTime::UNIX_EPOCH + started.elapsed()),
            machine_uptime: || None,
            process_time: None,
            runtime: Handle::current(),
            zone: None,
            secret: Vec::new(),
            credentials: Default::default(),
            silences: Default::default(),
            transfers: Default::default(),
            hooks: Default::default(),
        }
    }
}

fn addresses(name: &str, environment: &Environment) -> Addresses {
    Addresses { peer: environment.credentials.address(name.into()), ..Addresses::default() }
}

pub fn row(n: i64) -> Put {
    Put::new(TABLE, ipc::batch_of(vec![Arc::new(Int64Array::from(vec![n]))], 1))
}

pub fn batch(n: i64) -> StreamBatch {
    let digest = ((n as u64) << 32 | n as u64).try_into().unwrap();
    StreamBatch { put: row(n), digest, digest_as_sent: digest }
}

pub async fn rows_at(snapshot: &dyn Snapshot) -> Vec<i64> {
    rows_of(snapshot, TABLE).await
}

pub async fn rows_of(snapshot: &dyn Snapshot, relation: RelationId) -> Vec<i64> {
    let streams = snapshot.read(Read { relation, selection: Selection::default(), columns: vec![0] }).await;
    let batches: Vec<_> = stream::iter(streams.unwrap()).flatten().try_collect().await.unwrap();
    let mut rows: Vec<_> =
        batches.iter().flat_map(|b| b.column(0).as_primitive::<Int64Type>().values()).copied().collect();
    rows.sort_unstable();
    rows
}

pub async fn rows(worker: &Worker) -> Vec<i64> {
    rows_at(&*worker.snapshot().await.unwrap()).await
}
