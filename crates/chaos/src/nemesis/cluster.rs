//! The processes of a local cluster.
//!
//! `seamline up` starts it once, which gives each node's `argv`. Then every node is started again from that, as a child
//! of this process and behind a proxy. No node outlives the `Cluster`.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use seamline_client::Target;
use serde::Deserialize;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout};

use super::folder;
use super::network::Network;
use crate::history::{Event, Recorder};
use crate::load::Worker;

/// The ports that a node uses: SQL, Flight, HTTP, peers.
const PORTS: u16 = 4;
const FIRST_PORT: u16 = 10_000;

#[derive(Debug, clap::Args)]
pub struct ClusterOptions {
    /// Workers to begin with.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(2..=32))]
    workers: u16,
    /// Few, so that a scan position spends its time inside a partition.
    #[arg(long, default_value_t = 32)]
    partitions: u32,
    /// An empty store, as for `up`. A bucket at an `http://` AWS_ENDPOINT can be cut off.
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// An empty commit log, as for `up`. etcd can be cut off.
    #[arg(long, value_name = "URL")]
    meta: Option<String>,
    /// More flags for `up`.
    #[arg(last = true)]
    up_flags: Vec<String>,
}

#[derive(Deserialize)]
struct ClusterFile {
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
pub struct Node {
    name: String,
    role: String,
    pub dir: PathBuf,
    argv: Vec<String>,
    peer: String,
    sql: Option<String>,
    #[serde(skip)]
    process: Option<Child>,
}

impl Node {
    pub fn is_worker(&self) -> bool {
        self.role == "worker"
    }

    fn as_worker(&self) -> Option<Worker> {
        Some(Worker { name: self.name.clone(), target: Target::parse(self.sql.as_ref()?).ok()? })
    }

    fn flag(&self, flag: &str) -> Option<&String> {
        self.argv.iter().skip_while(|argument| *argument != flag).nth(1)
    }

    fn set_flag(&mut self, flag: &str, value: &str) {
        match self.argv.iter().position(|argument| argument == flag) {
            Some(at) => self.argv[at + 1] = value.into(),
            None => self.argv.extend([flag.into(), value.into()]),
        }
    }
}

pub struct Cluster {
    pub nodes: BTreeMap<String, Node>,
    pub network: Network,
    /// The parties besides the nodes that are reached through a proxy.
    pub services: Vec<String>,
    environment: Vec<(String, String)>,
    logs: PathBuf,
    history: Arc<Recorder>,
    /// A loopback address of the cluster's own, so that nothing else takes a node's ports while the node is down.
    host: Ipv4Addr,
    /// The ports of so many nodes have been given out.
    started: u16,
}

impl Cluster {
    pub async fn start(options: &ClusterOptions, dir: &Path, history: Arc<Recorder>) -> Result<Self> {
        let logs = dir.join("logs");
        std::fs::create_dir_all(&logs)?;
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let (nodes, network, services, environment) = Default::default();
        let mut cluster = Self { nodes, network, services, environment, logs, history, host, started: 0 };
        let storage_flags = cluster.proxy_storage(options).await?;
        for node in cluster.run_up(options, storage_flags, &dir.join("cluster")).await? {
            folder::remember(&node.dir)?;
            cluster.adopt(node).await?;
        }
        Ok(cluster)
    }

    /// Puts proxies in front of the bucket and etcd, and returns the flags that lead through them.
    async fn proxy_storage(&mut self, options: &ClusterOptions) -> Result<Vec<String>> {
        let mut flags = Vec::new();
        if let Some(store) = &options.store {
            flags.extend(["--store".into(), store.clone()]);
            for variable in ["AWS_ENDPOINT", "AWS_ENDPOINT_URL"] {
                let endpoint = std::env::var(variable).unwrap_or_default();
                if let (true, Some(address)) = (store.starts_with("s3://"), endpoint.strip_prefix("http://")) {
                    let proxy = self.network.proxy("bucket", address.trim_end_matches('/')).await?;
                    self.environment.push((variable.into(), format!("http://{proxy}")));
                    self.services = vec!["bucket".into()];
                }
            }
        }
        if let Some(mut meta) = options.meta.clone() {
            if let Some(rest) = meta.strip_prefix("etcd://") {
                let (addresses, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let mut proxies = Vec::new();
                for address in addresses.split(',') {
                    proxies.push(self.network.proxy("etcd", address).await?);
                }
                self.services.push("etcd".into());
                meta = format!("etcd://{}/{prefix}", proxies.join(","));
            }
            flags.extend(["--meta".into(), meta]);
        }
        Ok(flags)
    }

    /// Runs `up` until it has described its nodes.
    async fn run_up(&self, options: &ClusterOptions, storage_flags: Vec<String>, dir: &Path) -> Result<Vec<Node>> {
        let mut up = self.command(&std::env::current_exe()?, "up")?;
        up.args(["up", "--no-restart", "--coordinators=2", "--threads=2", "--dir"]).arg(dir);
        up.args([format!("--listen={}", self.host), format!("--port={FIRST_PORT}")]);
        up.args([format!("--workers={}", options.workers), format!("--partitions={}", options.partitions)]);
        let mut up = up.args(storage_flags).args(&options.up_flags).spawn()?;
        let (file, deadline) = (dir.join("cluster.json"), Instant::now() + Duration::from_secs(60));
        while !file.exists() && up.try_wait()?.is_none() && Instant::now() < deadline {
            sleep(Duration::from_millis(50)).await;
        }
        let description = std::fs::read(file);
        send(&up, libc::SIGTERM);
        timeout(Duration::from_secs(60), up.wait()).await.context("`up` does not stop")??;
        ensure!(description.is_ok(), "the cluster did not start: see {}", self.logs.display());
        Ok(serde_json::from_slice::<ClusterFile>(&description?).context("reading cluster.json")?.nodes)
    }

    async fn adopt(&mut self, mut node: Node) -> Result<()> {
        let (name, proxy) = (node.name.clone(), self.network.proxy(&node.name, &node.peer).await?);
        node.set_flag("--peer-advertise", &proxy);
        self.nodes.insert(name.clone(), node);
        self.started += 1;
        self.launch(&name)
    }

    pub fn workers(&self) -> Vec<Worker> {
        self.nodes.values().filter_map(Node::as_worker).collect()
    }

    /// The store and the commit log, as the nodes reach them.
    pub fn storage(&self) -> (String, String) {
        let node = self.nodes.values().next().expect("a node");
        let store = node.flag("--store").expect("every node has a store").clone();
        let meta = node.flag("--meta").cloned().unwrap_or_else(|| format!("{store}/meta"));
        (store, meta)
    }

    /// Runs `seamline rebuild-log`, and returns whether it found entries to restore; or nothing, if it failed.
    pub async fn rebuild_log(&self) -> Result<Option<bool>> {
        let ((store, meta), mut command) = (self.storage(), self.command(&std::env::current_exe()?, "rebuild-log")?);
        command.args(["rebuild-log", "--store", &store, "--meta", &meta]).stdout(Stdio::piped());
        let output = command.spawn()?.wait_with_output().await?;
        Ok(output.status.success().then(|| String::from_utf8_lossy(&output.stdout).contains("It is now at")))
    }

    /// Starts a worker like the others, under a new name.
    pub async fn join(&mut self) -> Result<Worker> {
        let node = self.new_worker()?;
        let worker = node.as_worker().expect("it was given its addresses");
        self.adopt(node).await?;
        Ok(worker)
    }

    /// Starts a worker whose `--store` is mistyped, or else the address that its peers dial. Returns its name.
    pub fn join_misconfigured(&mut self, has_wrong_store: bool) -> Result<String> {
        let (mut node, (store, meta)) = (self.new_worker()?, self.storage());
        let (name, peer) = (node.name.clone(), node.peer.clone());
        node.set_flag("--peer-advertise", &if has_wrong_store { peer } else { format!("{}:1", self.host) });
        if has_wrong_store {
            // On S3, this is a prefix inside the cluster's own, and so takes no other permissions.
            node.set_flag("--store", &format!("{store}/mistyped"));
            node.set_flag("--meta", &meta);
        }
        // It gets no clients.
        node.sql = None;
        self.nodes.insert(name.clone(), node);
        self.started += 1;
        self.launch(&name).map(|()| name)
    }

    fn new_worker(&self) -> Result<Node> {
        let (name, host, port) = (format!("worker-{}", self.started), self.host, FIRST_PORT + PORTS * self.started);
        let like = self.nodes.values().find(|node| node.sql.is_some()).context("there is no worker")?;
        let mut node = Node {
            name: name.clone(),
            role: like.role.clone(),
            dir: like.dir.with_file_name(&name),
            argv: like.argv.clone(),
            peer: format!("{host}:{}", port + 3),
            sql: Some(format!("postgresql://seamline@{host}:{port}/seamline")),
            process: None,
        };
        node.set_flag("--name", &name);
        node.set_flag("--dir", &node.dir.display().to_string());
        node.set_flag("--port", &port.to_string());
        Ok(node)
    }

    pub fn launch(&mut self, name: &str) -> Result<()> {
        let argv = &self.nodes[name].argv;
        let process = self.command(Path::new(&argv[0]), name)?.args(&argv[1..]).spawn()?;
        self.network.register(name, process.id().expect("it has only just started"));
        self.node(name).process = Some(process);
        Ok(())
    }

    pub fn signal(&self, name: &str, signal: i32) {
        self.nodes[name].process.iter().for_each(|process| send(process, signal));
    }

    /// Waits for a node that was told to end. Returns whether it did in time; if not, it is killed.
    pub async fn reap(&mut self, name: &str, patience: Duration) -> Result<bool> {
        let Some(mut process) = self.node(name).process.take() else { return Ok(true) };
        let ended = timeout(patience, process.wait()).await.is_ok();
        if !ended {
            process.kill().await?;
        }
        Ok(ended)
    }

    /// Records each node that has ended unasked, and starts it again. `spared` were asked.
    pub fn revive_crashed(&mut self, spared: &[String]) -> Result<()> {
        for name in Vec::from_iter(self.nodes.keys().filter(|name| !spared.contains(name)).cloned()) {
            if let Some(status) = self.node(&name).process.as_mut().map(Child::try_wait).transpose()?.flatten() {
                let at = self.history.now();
                self.history.record(Event::Crashed { node: name.clone(), status: status.to_string(), at });
                self.launch(&name)?;
            }
        }
        Ok(())
    }

    fn node(&mut self, name: &str) -> &mut Node {
        self.nodes.get_mut(name).expect("faults name only nodes of the cluster")
    }

    fn command(&self, program: &Path, log: &str) -> Result<Command> {
        let log = File::options().create(true).append(true).open(self.logs.join(format!("{log}.log")))?;
        let mut command = Command::new(program);
        command.envs(self.environment.clone()).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // In the group of a shell that exits, a paused node would get SIGHUP.
        command.process_group(0).kill_on_drop(true);
        #[cfg(target_os = "linux")]
        // SAFETY: the closure makes one system call, which is safe between fork and exec.
        unsafe {
            command.pre_exec(|| {
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
                Ok(())
            });
        }
        Ok(command)
    }
}

fn send(process: &Child, signal: i32) {
    if let Some(pid) = process.id() {
        // SAFETY: `kill` touches no memory, and the id is that of our own child, not yet reaped.
        unsafe { libc::kill(pid as i32, signal) };
    }
}
