//! The processes of a cluster of our own. A node is watched unless it was stopped here, so no other end passes unseen.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::process::Command;

use super::cores::{Cores, bind, check};
use super::until;

/// An entry of `cluster.json`.
#[derive(Clone, Deserialize)]
pub(crate) struct Node {
    name: String,
    pid: u32,
    pub(super) sql: Option<String>,
    dir: PathBuf,
    argv: Vec<String>,
}

impl Node {
    fn log(&self) -> PathBuf {
        self.dir.with_extension("log")
    }
}

pub(crate) struct Processes {
    /// The nodes that should be running, by name.
    running: Mutex<BTreeMap<String, Node>>,
    /// The folder that holds theirs, and the store.
    pub(crate) dir: PathBuf,
    cores: Option<Cores>,
}

impl Processes {
    pub(super) fn new(nodes: Vec<Node>, dir: PathBuf, cores: Option<Cores>) -> Self {
        Self { running: Mutex::new(nodes.into_iter().map(|node| (node.name.clone(), node)).collect()), dir, cores }
    }

    /// The names of the workers that should be running.
    pub(crate) fn workers(&self) -> Vec<String> {
        self.running.lock().values().filter(|node| node.sql.is_some()).map(|node| node.name.clone()).collect()
    }

    /// The most memory that any one worker holds now. If a node is gone, the error says which, with
    /// the end of its log.
    pub(crate) fn most_rss_kib(&self) -> Result<u64> {
        let mut most = 0;
        for node in self.running.lock().values() {
            let Ok(status) = fs::read_to_string(format!("/proc/{}/status", node.pid)) else {
                let log = fs::read_to_string(node.log()).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                bail!("{} died. Its log ends:\n{}", node.name, lines[lines.len().saturating_sub(20)..].join("\n"));
            };
            if node.sql.is_some() {
                let lines = status.lines().filter(|line| line.starts_with("RssAnon:") || line.starts_with("RssShmem:"));
                most = most.max(lines.filter_map(|line| line.split_whitespace().nth(1)?.parse::<u64>().ok()).sum());
            }
        }
        Ok(most)
    }

    /// How long all nodes have run on processors, so far.
    pub(crate) fn processor_time(&self) -> Result<Duration> {
        self.processor_time_of(|_| true)
    }

    /// The same, of the nodes whose names are chosen.
    pub(crate) fn processor_time_of(&self, is_chosen: impl Fn(&str) -> bool) -> Result<Duration> {
        let mut total = Duration::ZERO;
        for node in self.running.lock().values().filter(|node| is_chosen(&node.name)) {
            let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
            // SAFETY: plain system calls, which write only to these two variables.
            unsafe {
                check(libc::clock_getcpuclockid(node.pid as i32, &mut clock))?;
                check(libc::clock_gettime(clock, &mut time))?;
            }
            total += Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
        }
        Ok(total)
    }

    /// What the workers' caches take up on the disk.
    pub(crate) fn cached_bytes(&self) -> Result<u64> {
        let mut bytes = 0;
        for node in self.running.lock().values().filter(|node| node.sql.is_some()) {
            let files = fs::read_dir(node.dir.join("cache"))?.filter_map(|file| file.ok()?.metadata().ok());
            bytes += files.map(|file| file.blocks() * 512).sum::<u64>();
        }
        Ok(bytes)
    }

    /// Freezes a node, with its connections open, as when its machine is lost.
    pub(crate) fn silence(&self, name: &str) -> Result<()> {
        self.signal(name, libc::SIGSTOP)
    }

    /// Lets a frozen node run again.
    pub(crate) fn wake(&self, name: &str) -> Result<()> {
        self.signal(name, libc::SIGCONT)
    }

    fn signal(&self, name: &str, signal: libc::c_int) -> Result<()> {
        let pid = self.running.lock().get(name).with_context(|| format!("{name} is not running"))?.pid;
        // SAFETY: a plain system call, to a process that was this node when it was last looked at, a moment ago.
        Ok(check(unsafe { libc::kill(pid as i32, signal) })?)
    }

    /// Sends a node a signal, and waits until it has ended.
    pub(crate) async fn stop(&self, name: &str, signal: libc::c_int) -> Result<Node> {
        let node = self.running.lock().remove(name).with_context(|| format!("{name} is not running"))?;
        // SAFETY: a plain system call, to a process that was this node when it was last looked at, a moment ago.
        check(unsafe { libc::kill(node.pid as i32, signal) })?;
        until(&format!("{name} has ended"), async || Ok(!Path::new(&format!("/proc/{}", node.pid)).exists())).await?;
        Ok(node)
    }

    /// Brings a node back, with an empty folder. Call it on the main thread: the node ends with the thread.
    pub(crate) fn start(&self, node: Node) -> Result<()> {
        fs::remove_dir_all(&node.dir)?;
        self.resume(node)
    }

    /// The same, with its folder as it was.
    pub(crate) fn resume(&self, node: Node) -> Result<()> {
        self.spawn(node, self.cores)
    }

    /// Starts a worker like the others, but only for backfills and not on their cores. Call it on the main thread.
    pub(crate) fn add_scanner(&self, name: &str) -> Result<()> {
        let model = self.running.lock().values().rfind(|node| node.sql.is_some()).cloned().context("no worker")?;
        let (dir, mut argv) = (model.dir.with_file_name(name), model.argv.clone());
        for (flag, value) in [("--name", name), ("--dir", &dir.to_string_lossy()), ("--port", "0")] {
            let at = argv.iter().position(|word| word == flag).with_context(|| format!("a worker without {flag}"))?;
            argv[at + 1] = value.into();
        }
        argv.push("--backfill-only".into());
        self.spawn(Node { name: name.into(), dir, argv, ..model }, None)
    }

    fn spawn(&self, node: Node, cores: Option<Cores>) -> Result<()> {
        let mut command = Command::new(&node.argv[0]);
        let log = File::options().append(true).create(true).open(node.log())?;
        command.args(&node.argv[1..]).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        bind(command.as_std_mut(), libc::SIGKILL, cores);
        // The runtime reaps the child, and `up` ends it along with its own.
        let pid = command.spawn()?.id().expect("a child that nobody has waited for");
        self.running.lock().insert(node.name.clone(), Node { pid, ..node });
        Ok(())
    }
}
