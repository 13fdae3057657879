//! A cluster of one mutex, whose tables only grow; and a client for it.

use std::collections::BTreeMap;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use std::time::SystemTime;

use arrow::array::Decimal128Array;
use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use seamline_core::catalog::{Definition, ViewState};
use seamline_core::clock::Uptime;
use seamline_core::cluster::{
    Acknowledgement, Cluster, Command, Outcome, PartitionScan, Producer, Read, SessionStatus, Snapshot, Status, Stored,
    StreamBatch, Subject, ViewStatus,
};
use seamline_core::subscription::ChangeFeedEvent;
use seamline_core::write::{HIDDEN_KEY, Put, Write};
use seamline_core::{Catalog, Epoch, RelationId, Result, SqlState, ipc};
use seamline_gateway::{FirstLogin, Gateway, Port};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio_postgres::{AsyncMessage, NoTls, SimpleQueryMessage};

#[derive(Clone, Default)]
pub struct Fake(pub Arc<Shared>);

#[derive(Default)]
pub struct Shared {
    pub state: Mutex<State>,
    /// While true, changes are made but not confirmed.
    pub held: watch::Sender<bool>,
    pub pins: AtomicUsize,
    epoch: watch::Sender<Epoch>,
}

#[derive(Default)]
pub struct State {
    pub catalog: Catalog,
    pub puts: Vec<Put>,
    /// What every call fails with.
    pub outage: Option<SqlState>,
    /// What writes fail with.
    pub write_failure: Option<SqlState>,
    pub panic_on_snapshot: bool,
    /// The view whose reads fail, and how.
    pub failing: Option<(RelationId, SqlState)>,
    /// The sessions of the other workers that answer.
    pub sessions: Vec<SessionStatus>,
    /// For each producer, how many streams it has opened and its last offset.
    producers: HashMap<String, (u32, u64)>,
}

impl Fake {
    /// A cluster with a SQL door, and a client that has run each statement of `setup`.
    pub async fn start(setup: &str) -> (Self, Client) {
        let fake = Self::default();
        let (port, address) = port().await;
        tokio::spawn(seamline_gateway::serve_sql(port, fake.gateway()));
        let client = Client::connect(address).await;
        for statement in setup.split(';') {
            client.run(statement).await.unwrap();
        }
        (fake, client)
    }

    pub fn gateway(&self) -> Arc<Gateway> {
        Gateway::new(
            Arc::new(self.clone()),
            one_thread(),
            FirstLogin::Anyone,
            Default::default(),
            Default::default(),
            1 << 30,
            1,
        )
    }

    pub fn state(&self) -> parking_lot::MutexGuard<'_, State> {
        self.0.state.lock()
    }

    pub fn hold_commits(&self, hold: bool) {
        self.0.held.send_replace(hold);
    }

    pub fn id_of(&self, name: &str) -> Option<RelationId> {
        self.state().catalog.find(name).map(|(id, _)| id)
    }

    pub fn define(&self, definition: Definition) {
        self.state().catalog.apply(&definition);
        self.0.epoch.send_modify(|epoch| *epoch = epoch.next());
    }

    async fn commit(self) -> Result<Epoch> {
        self.0.held.subscribe().wait_for(|held| !held).await.unwrap();
        self.0.epoch.send_modify(|epoch| *epoch = epoch.next());
        Ok(*self.0.epoch.borrow())
    }

    fn reachable(&self) -> Result<()> {
        self.state().outage.map_or(Ok(()), |state| Err(state.error("an outage")))
    }
}

#[async_trait]
impl Cluster for Fake {
    async fn snapshot(&self) -> Result<Arc<dyn Snapshot>> {
        self.reachable()?;
        let state = self.state();
        assert!(!state.panic_on_snapshot, "a planted bug");
        self.0.pins.fetch_add(1, Ordering::SeqCst);
        let (epoch, catalog) = (*self.0.epoch.borrow(), Arc::new(state.catalog.clone()));
        Ok(Arc::new(FakeSnapshot { fake: self.clone(), epoch, catalog, puts: state.puts.clone() }))
    }

    async fn write(&self, write: Write) -> Result<u64> {
        let Write::Put(put) = write else { return Err(SqlState::NOT_SUPPORTED.error("the fake takes only puts")) };
        self.state().write_failure.map_or(Ok(()), |state| Err(state.error("the write failed")))?;
        let rows = put.rows.num_rows() as u64;
        self.state().puts.push(put);
        self.clone().commit().await.map(|_| rows)
    }

    async fn produce(&self, _: RelationId, name: &str, _: Duration) -> Result<Box<dyn Producer>> {
        let mut state = self.state();
        let (streams, _) = state.producers.entry(name.into()).or_default();
        *streams += 1;
        Ok(Box::new(FakeProducer { fake: self.clone(), name: name.into(), stream: *streams }))
    }

    async fn command(&self, command: Command) -> Result<Outcome> {
        self.reachable()?;
        let mut relations = Vec::new();
        match command.inner().clone() {
            Command::Create { relation, .. } => {
                relations.push(self.state().catalog.next_id());
                self.define(Definition::Create(relations[0], relation));
            }
            Command::Cancel(view) if self.state().catalog.get(view).is_some_and(|view| !view.is_ready()) => {
                relations.push(view);
                self.define(Definition::Drop(view));
            }
            Command::DropSchema { name, .. } => self.define(Definition::SetSchema(name, false)),
            _ => {}
        }
        self.clone().commit().await.map(|_| Outcome { relations, notices: Vec::new() })
    }

    async fn sessions(&self) -> Result<Vec<SessionStatus>> {
        Ok(self.state().sessions.clone())
    }

    async fn commit_after(&self, epoch: Epoch) {
        self.0.epoch.subscribe().wait_for(|latest| *latest > epoch).await.unwrap();
    }

    async fn status(&self) -> Result<Status> {
        self.reachable()?;
        let catalog = self.state().catalog.clone();
        let views = catalog.iter().filter(|(_, relation)| !relation.is_ready()).map(|(id, relation)| ViewStatus {
            id,
            name: relation.name.clone(),
            state: ViewState::Backfilling { stage: 0 },
            rows_scanned: 25,
            rows_total: 100,
            eta_seconds: None,
            throttled_by: None,
            is_trailing: false,
            staleness: None,
        });
        Ok(Status { views: views.collect(), ..Status::default() })
    }

    async fn scans(&self) -> Result<Vec<PartitionScan>> {
        Ok(Vec::new())
    }
}

struct FakeSnapshot {
    fake: Fake,
    epoch: Epoch,
    catalog: Arc<Catalog>,
    puts: Vec<Put>,
}

#[async_trait]
impl Snapshot for FakeSnapshot {
    async fn change_feed(
        &self,
        _: RelationId,
        _: Option<Epoch>,
    ) -> Result<BoxStream<'static, Result<ChangeFeedEvent>>> {
        Err(SqlState::NOT_SUPPORTED.error("it keeps no history"))
    }

    async fn explain(&self, _: Subject) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    async fn storage(&self) -> Result<BTreeMap<RelationId, Stored>> {
        Ok(BTreeMap::new())
    }

    fn epoch(&self) -> Epoch {
        self.epoch
    }

    fn uptime(&self) -> Uptime {
        Uptime::default()
    }

    fn confirmed_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH
    }

    fn time(&self) -> SystemTime {
        SystemTime::now()
    }

    fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    async fn read(&self, read: Read) -> Result<Vec<BoxStream<'static, Result<arrow::array::RecordBatch>>>> {
        assert!(read.selection.filter.is_none(), "the fake can't filter");
        if let Some((_, state)) = self.fake.state().failing.filter(|(view, _)| *view == read.relation) {
            return Err(state.error("a planted error"));
        }
        let puts = self.puts.iter().filter(|put| put.table == read.relation);
        // No row is ever changed, so all can have the same hidden key.
        let stored = puts.map(|Put { rows, .. }| {
            let keys = Decimal128Array::from_value(0, rows.num_rows()).with_data_type(HIDDEN_KEY);
            ipc::batch_of([rows.columns(), &[Arc::new(keys)]].concat(), rows.num_rows())
        });
        let batches: Vec<_> = stored.map(|rows| Ok(rows.project(&read.columns)?)).collect();
        Ok(vec![stream::iter(batches).boxed()])
    }
}

impl Drop for FakeSnapshot {
    fn drop(&mut self) {
        self.fake.0.pins.fetch_sub(1, Ordering::SeqCst);
    }
}

struct FakeProducer {
    fake: Fake,
    name: String,
    stream: u32,
}

#[async_trait]
impl Producer for FakeProducer {
    async fn send(&mut self, offset: u64, batch: StreamBatch) -> Result<Acknowledgement> {
        let state = &mut *self.fake.state();
        state.write_failure.map_or(Ok(()), |state| Err(state.error("the write failed")))?;
        let (streams, last) = state.producers.get_mut(&self.name).unwrap();
        if *streams != self.stream {
            return Err(SqlState::FENCED.error("fenced"));
        }
        if offset != *last + 1 {
            return Err(SqlState::INVALID_ARGUMENT.error("a gap"));
        }
        *last = offset;
        state.puts.push(batch.put);
        Ok(self.fake.clone().commit().boxed())
    }
}

pub struct Client {
    pub address: SocketAddr,
    pub sql: tokio_postgres::Client,
    notices: tokio::sync::Mutex<mpsc::UnboundedReceiver<String>>,
    pub connection: tokio::task::JoinHandle<()>,
}

impl Client {
    pub async fn connect(address: SocketAddr) -> Self {
        let url = format!("postgresql://seamline@{address}/seamline");
        let (sql, mut connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
        let (sender, notices) = mpsc::unbounded_channel();
        let connection = tokio::spawn(async move {
            while let Some(Ok(message)) = std::future::poll_fn(|cx| connection.poll_message(cx)).await {
                if let AsyncMessage::Notice(notice) = message {
                    let _ = sender.send(notice.message().to_string());
                }
            }
        });
        Self { address, sql, notices: notices.into(), connection }
    }

    /// The rows, each as its values between bars; or the SQLSTATE.
    pub async fn run(&self, sql: &str) -> Result<Vec<String>, String> {
        let messages = self.sql.simple_query(sql).await.map_err(|error| state_of(&error))?;
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|c| row.get(c).unwrap_or("NULL"))),
            _ => None,
        });
        Ok(rows.map(|row| row.collect::<Vec<_>>().join("|")).collect())
    }

    pub async fn rows(&self, sql: &str) -> Vec<String> {
        self.run(sql).await.unwrap()
    }

    pub async fn error(&self, sql: &str) -> String {
        self.run(sql).await.unwrap_err()
    }

    /// Waits for a notice that contains `words`.
    pub async fn notice(&self, words: &str) {
        let mut notices = self.notices.lock().await;
        while !patiently(notices.recv()).await.unwrap().contains(words) {}
    }

    /// Returns once the server has taken the request in, which it shows by closing the connection.
    pub async fn cancel(&self) {
        let mut socket = tokio::net::TcpStream::connect(self.address).await.unwrap();
        self.sql.cancel_token().cancel_query_raw(&mut socket, NoTls).await.unwrap();
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.unwrap();
    }
}

pub async fn port() -> (Port, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (Port::new(listener, None), address)
}

/// A runtime for queries, which any one of them can take up entirely.
fn one_thread() -> tokio::runtime::Handle {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    Box::leak(Box::new(runtime)).handle().clone()
}

pub fn state_of(error: &tokio_postgres::Error) -> String {
    error.code().map_or_else(|| error.to_string(), |code| code.code().into())
}

/// Turns a hang into a failure.
pub async fn patiently<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), future).await.expect("it never happened")
}

pub async fn eventually(condition: impl Fn() -> bool) {
    patiently(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}
