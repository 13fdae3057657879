//! A coordinator and two workers on a network in memory, which records what they say to each other.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use object_store::memory::InMemory;
use parking_lot::Mutex;
use seamline_core::Addresses;
use seamline_core::cluster::{Cluster, Command};
use seamline_dataflow::{Host, Tuning};
use seamline_gateway::{FirstLogin, Gateway, Port, Socket, serve_flight, serve_http, serve_sql};
use seamline_node::{Connection, Coordinator, Environment, Network, Settings, Worker};
use seamline_sql::SqlCompiler;
use seamline_store::log::CommitLog;
use seamline_store::{Bucket, Sizes, Store};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::runtime::Handle;

const MEMORY_BYTES: u64 = 256 << 20;
const PIPE_BYTES: usize = 64 << 10;
/// Of each direction of each link.
const RECORDED_BYTES: usize = 256 << 10;

/// The start of what has gone one way over one link.
type Recording = Arc<Mutex<Vec<u8>>>;

pub struct Rig {
    pub objects: Arc<InMemory>,
    pub log: CommitLog,
    worker: Worker,
    switch: Arc<Switch>,
    pub sql: Door,
    pub flight: Door,
    pub http: Door,
}

/// The outside of a port.
pub struct Door(UnboundedSender<DuplexStream>);

impl Door {
    fn new() -> (Self, UnboundedReceiver<DuplexStream>) {
        let (door, arrivals) = unbounded();
        (Self(door), arrivals)
    }

    fn to<F: Future<Output: Send> + Send + 'static>(serve: impl FnOnce(Port) -> F) -> Self {
        let (door, arrivals) = Self::new();
        let connections = arrivals.map(|socket| Ok(Box::new(socket) as Box<dyn Socket>)).boxed();
        tokio::spawn(serve(Port { connections, tls: None }));
        door
    }

    pub fn connect(&self) -> DuplexStream {
        let (near, far) = duplex(PIPE_BYTES);
        self.0.unbounded_send(far).expect("the port is open");
        near
    }

    /// Says this and no more, and returns all that comes back.
    pub async fn exchange(&self, request: &[u8]) -> Vec<u8> {
        let ((mut from, mut to), mut answer) = (split(self.connect()), Vec::new());
        let sending = async {
            to.write_all(request).await?;
            // An HTTP server takes the end of its input for a client that has left.
            tokio::time::sleep(Duration::from_millis(1)).await;
            to.shutdown().await
        };
        let _ = tokio::join!(sending, from.read_to_end(&mut answer));
        answer
    }
}

impl Rig {
    pub async fn start() -> Self {
        let (objects, log, switch) = (Arc::new(InMemory::new()), CommitLog::in_memory(), Arc::<Switch>::default());
        let (bucket, runtime) = (Bucket::new(objects.clone()), Handle::current());
        let environment = |name: &str| {
            let (door, arrivals) = Door::new();
            switch.doors.lock().insert(name.into(), door);
            Environment {
                network: Arc::new(Plug { switch: switch.clone(), arrivals: arrivals.into() }),
                log: log.clone(),
                clock: Arc::new(SystemTime::now),
                machine_uptime: || None,
                process_time: None,
                runtime: runtime.clone(),
                zone: None,
                secret: Vec::new(),
                credentials: Default::default(),
                silences: Default::default(),
                transfers: Default::default(),
                hooks: Default::default(),
            }
        };
        let settings = Settings { partitions: 4, expected_workers: 2, ..Settings::default() };
        let leader =
            Coordinator::new("c".into(), "c".into(), settings, bucket.clone(), environment("c"), Arc::new(SqlCompiler));
        tokio::spawn(async move { leader.run().await });
        let [worker, _] = ["a", "b"].map(|name| {
            let host = Host {
                store: Store::new(bucket.clone(), None).expect("no folder is needed"),
                compiler: Arc::new(SqlCompiler),
                foreground: (&runtime).into(),
                storing: (&runtime).into(),
                background: (&runtime).into(),
                reading: (&runtime).into(),
                long_reading: (&runtime).into(),
                threads: 1,
                memory_bytes: MEMORY_BYTES,
                processor_time: || Duration::ZERO,
                // So that a few hundred rows make runs of many blocks.
                tuning: Tuning {
                    sizes: Sizes { block_bytes: 2048, packed_block_bytes: 256, ..Sizes::default() },
                    ..Tuning::default()
                },
                broadcasts: Default::default(),
                spending: Default::default(),
                table_costs: Default::default(),
                pages: Default::default(),
            };
            let environment = environment(name);
            let peer = environment.credentials.address(name.into());
            Worker::start(name.into(), Addresses { peer, ..Addresses::default() }, host, environment)
        });
        worker.serving().await;
        let gateway = Gateway::new(
            Arc::new(worker.clone()),
            runtime,
            FirstLogin::Anyone,
            Default::default(),
            Default::default(),
            MEMORY_BYTES,
            1,
        );
        Self {
            sql: Door::to(|port| serve_sql(port, gateway.clone())),
            flight: Door::to(|port| serve_flight(port, gateway.clone())),
            http: Door::to(|port| serve_http(port, gateway.clone(), "rig".into())),
            objects,
            log,
            worker,
            switch,
        }
    }

    /// What each direction of each link has carried, from its handshake on.
    pub fn recordings(&self) -> Vec<Vec<u8>> {
        self.switch.recordings.lock().iter().map(|recording| recording.lock().clone()).collect()
    }

    /// The other worker's port for peers.
    pub fn peer(&self) -> Door {
        Door(self.switch.doors.lock()["b"].0.clone())
    }

    /// Waits for a commit.
    pub async fn flush(&self) {
        self.worker.command(Command::Flush).await.expect("the cluster commits");
    }
}

#[derive(Default)]
struct Switch {
    doors: Mutex<BTreeMap<String, Door>>,
    recordings: Mutex<Vec<Recording>>,
}

impl Switch {
    fn relay(
        &self,
        mut from: impl AsyncRead + Send + Unpin + 'static,
        mut to: impl AsyncWrite + Send + Unpin + 'static,
    ) {
        let recording = Recording::default();
        self.recordings.lock().push(recording.clone());
        tokio::spawn(async move {
            let mut bytes = vec![0; PIPE_BYTES];
            while let Ok(len @ 1..) = from.read(&mut bytes).await {
                if recording.lock().len() < RECORDED_BYTES {
                    recording.lock().extend(&bytes[..len]);
                }
                to.write_all(&bytes[..len]).await?;
            }
            to.shutdown().await
        });
    }
}

struct Plug {
    switch: Arc<Switch>,
    arrivals: tokio::sync::Mutex<UnboundedReceiver<DuplexStream>>,
}

#[async_trait]
impl Network for Plug {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let far = self.switch.doors.lock().get(address).ok_or(io::ErrorKind::ConnectionRefused)?.connect();
        let (near, middle) = duplex(PIPE_BYTES);
        let ((from_near, to_near), (from_far, to_far)) = (split(middle), split(far));
        self.switch.relay(from_near, to_far);
        self.switch.relay(from_far, to_near);
        Ok(Box::new(near))
    }

    async fn accept(&self) -> io::Result<Box<dyn Connection>> {
        Ok(Box::new(self.arrivals.lock().await.next().await.ok_or(io::ErrorKind::NotConnected)?))
    }
}
