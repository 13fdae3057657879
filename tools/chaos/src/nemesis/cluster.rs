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

use anyhow::{Context, Result};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use seamline_client::{Target, local_url};
use serde::Deserialize;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout};

use super::folder;
use super::network::{BUCKET, Network};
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
    // This and --meta add outages of a bucket and of etcd to the faults; the gain was not measured. Off because they
    // need those servers. Turn them on after a change to the store or the log. journal/chaos.md has such runs.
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
        Some(Worker { name: self.name.clone(), target: Target::parse(&local_url(self.sql.as_ref()?)).ok()? })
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

/// A running `seamline up`.
pub struct Up(Child);

impl Up {
    /// Waits until it has described its nodes.
    async fn nodes(&mut self, dir: &Path) -> Result<Vec<Node>> {
        let (file, deadline) = (dir.join("cluster.json"), Instant::now() + Duration::from_secs(120));
        while !file.exists() && self.0.try_wait()?.is_none() && Instant::now() < deadline {
            sleep(Duration::from_millis(50)).await;
        }
        Ok(serde_json::from_slice::<ClusterFile>(&std::fs::read(file)?).context("reading cluster.json")?.nodes)
    }

    pub async fn stop(mut self) -> Result<()> {
        send(&self.0, libc::SIGTERM);
        timeout(Duration::from_secs(60), self.0.wait()).await.context("`up` does not stop")??;
        Ok(())
    }
}

pub struct Cluster {
    pub nodes: BTreeMap<String, Node>,
    pub network: Network,
    /// The parties besides the nodes that are reached through a proxy.
    pub services: Vec<String>,
    /// A node, and the seconds by which its clock is ahead from its next start on.
    pub wrong_clock: Option<(String, i32)>,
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
        let (nodes, network, services, wrong_clock, environment) = Default::default();
        let mut cluster = Self { nodes, network, services, wrong_clock, environment, logs, history, host, started: 0 };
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
                    let proxy = self.network.proxy(BUCKET, address.trim_end_matches('/')).await?;
                    self.environment.push((variable.into(), format!("http://{proxy}")));
                    self.services = vec![BUCKET.into()];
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
        let mut up = self.up(dir)?;
        up.args(["--coordinators=2", "--threads=2"]).arg(format!("--port={FIRST_PORT}"));
        up.args([format!("--workers={}", options.workers), format!("--partitions={}", options.partitions)]);
        let mut up = Up(up.args(storage_flags).args(&options.up_flags).spawn()?);
        let nodes = up.nodes(dir).await;
        up.stop().await?;
        nodes.with_context(|| format!("the cluster did not start: see {}", self.logs.display()))
    }

    fn up(&self, dir: &Path) -> Result<Command> {
        let mut up = self.seamline("up")?;
        up.args(["--no-restart", &format!("--listen={}", self.host), "--dir"]).arg(dir);
        Ok(up)
    }

    /// Starts a backup through any worker.
    pub fn back_up(&self, rng: &mut StdRng) -> Result<Child> {
        let url = self.nodes.values().filter_map(|node| node.sql.as_ref()).choose(rng).context("there is no worker")?;
        let mut backup = self.seamline("backup")?;
        backup
            .args(["--connect", &local_url(url), "--store", &self.storage().0, "--to"])
            .arg(self.logs.with_file_name("backups"));
        Ok(backup.stdout(Stdio::piped()).spawn()?)
    }

    /// Starts a cluster of one worker from a backup, unless that fails.
    pub async fn restore(&self, epoch: i64) -> Result<Option<(Up, Worker)>> {
        let (dir, mut restore) = (self.logs.with_file_name(format!("restored-{epoch}")), self.seamline("restore")?);
        restore.arg(format!("--epoch={epoch}")).arg("--from").arg(self.logs.with_file_name("backups"));
        if !restore.arg("--dir").arg(&dir).status().await?.success() {
            return Ok(None);
        }
        let mut up = Up(self.up(&dir)?.args(["--workers=1", "--threads=2", "--port=0"]).spawn()?);
        Ok(up
            .nodes(&dir)
            .await
            .ok()
            .and_then(|nodes| nodes.iter().find_map(Node::as_worker))
            .map(|worker| (up, worker)))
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
        let ((store, meta), mut command) = (self.storage(), self.seamline("rebuild-log")?);
        command.args(["--store", &store, "--meta", &meta]).stdout(Stdio::piped());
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
        let mut command = self.command(Path::new(&argv[0]), name)?;
        if let Some(((_, seconds), library)) =
            self.wrong_clock.as_ref().filter(|(node, _)| node == name).zip(faketime())
        {
            command
                .env("LD_PRELOAD", library)
                .env("FAKETIME", format!("{seconds:+}"))
                .env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
        }
        let process = command.args(&argv[1..]).spawn()?;
        let pid = process.id().expect("it has only just started");
        self.network.register(name, pid);
        let memory = self.nodes.values().find_map(|node| node.flag("--memory"));
        let budget = memory.and_then(|size| parse_size(size));
        if let Some(budget) = budget {
            tokio::spawn(watch_memory(self.history.clone(), name.into(), pid, budget));
        }
        self.node(name).process = Some(process);
        Ok(())
    }

    pub fn signal(&self, name: &str, signal: i32) {
        self.nodes[name].process.iter().for_each(|process| send(process, signal));
    }

    pub async fn ends_within(&mut self, name: &str, span: Duration) -> bool {
        let Some(process) = &mut self.node(name).process else { return true };
        timeout(span, process.wait()).await.is_ok() || process.try_wait().is_ok_and(|status| status.is_some())
    }

    /// Waits for a node that was told to end. Returns whether it did in time; if not, it is killed.
    pub async fn reap(&mut self, name: &str, timeout: Duration) -> Result<bool> {
        let Some(mut process) = self.node(name).process.take() else { return Ok(true) };
        let ended = tokio::time::timeout(timeout, process.wait()).await.is_ok();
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

    fn seamline(&self, subcommand: &str) -> Result<Command> {
        let mut command = self.command(&std::env::current_exe()?, subcommand)?;
        command.arg(subcommand);
        Ok(command)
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

/// libfaketime, if it is where Debian puts it.
pub fn faketime() -> Option<PathBuf> {
    let folders = std::fs::read_dir("/usr/lib").ok()?.flatten();
    folders.map(|folder| folder.path().join("faketime/libfaketimeMT.so.1")).find(|library| library.exists())
}

/// Records each new peak of a node's memory, until it ends.
async fn watch_memory(history: Arc<Recorder>, node: String, pid: u32, budget: u64) -> Option<()> {
    let mut peak = 0;
    loop {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let bytes = parse_size(status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?)?;
        if bytes > peak {
            peak = bytes;
            history.record(Event::Held { node: node.clone(), bytes, budget, at: history.now() });
        }
        sleep(Duration::from_millis(50)).await;
    }
}

/// The bytes in a size such as `512MiB`, or `8 kB`.
fn parse_size(size: &str) -> Option<u64> {
    let (number, unit) = size.split_at(size.find(char::is_alphabetic).unwrap_or(size.len()));
    let power = "BKMGT".find(unit.chars().next().unwrap_or('B').to_ascii_uppercase())?;
    Some((number.trim().parse::<f64>().ok()? * 1024_f64.powi(power as i32)) as u64)
}

fn send(process: &Child, signal: i32) {
    if let Some(pid) = process.id() {
        // SAFETY: `kill` touches no memory, and the id is that of our own child, not yet reaped.
        unsafe { libc::kill(pid as i32, signal) };
    }
}
