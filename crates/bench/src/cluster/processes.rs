//! The processes of a cluster of our own. A node is watched unless it was stopped here, so no other end passes unseen.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::process::Command;

use super::local::{Cores, bind, check};
use super::until;

/// An entry of `cluster.json`.
#[derive(Clone, Deserialize)]
pub(crate) struct Node {
    pub(super) name: String,
    pub(super) pid: u32,
    pub(super) sql: Option<String>,
    dir: PathBuf,
    argv: Vec<String>,
}

impl Node {
    pub(super) fn log(&self) -> PathBuf {
        self.dir.with_extension("log")
    }
}

pub(crate) struct Processes {
    /// The nodes that should be running, by name.
    pub(super) running: Mutex<BTreeMap<String, Node>>,
    cores: Option<Cores>,
}

impl Processes {
    pub(super) fn new(nodes: Vec<Node>, cores: Option<Cores>) -> Self {
        Self { running: Mutex::new(nodes.into_iter().map(|node| (node.name.clone(), node)).collect()), cores }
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
        let mut command = Command::new(&node.argv[0]);
        let log = File::options().append(true).open(node.log())?;
        command.args(&node.argv[1..]).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        bind(command.as_std_mut(), libc::SIGKILL, self.cores);
        // The runtime reaps the child, and `up` ends it along with its own.
        let pid = command.spawn()?.id().expect("a child that nobody has waited for");
        self.running.lock().insert(node.name.clone(), Node { pid, ..node });
        Ok(())
    }
}
