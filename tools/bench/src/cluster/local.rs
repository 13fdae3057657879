//! A cluster of our own: `seamline up` in a temporary folder, on cores that the load stays off.
//!
//! It never outlives this process, however that ends. Its nodes aren't restarted, so a crash can't pass unseen.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::Deserialize;
use tempfile::TempDir;
use tokio::task::JoinHandle;

use super::cores::{Cores, bind};
use super::processes::{Node, Processes};
use super::{Cluster, until};

const SAMPLE_EVERY: Duration = Duration::from_millis(20);

/// How large a cluster to start.
#[derive(Clone, Debug)]
pub struct Size {
    /// How many workers.
    pub workers: usize,
    /// The threads of each.
    pub threads: usize,
    /// The memory of each, such as `4GiB`.
    pub memory: String,
    /// Any other flags for `seamline up`.
    pub flags: Vec<String>,
}

/// A running `seamline up`. Dropping it stops the cluster and removes its folder.
pub struct Local {
    up: Child,
    dir: TempDir,
    url: String,
    processes: Option<Arc<Processes>>,
    peak_rss_kib: Arc<AtomicU64>,
    watch: Option<JoinHandle<anyhow::Error>>,
}

#[derive(Deserialize)]
struct Listing {
    nodes: Vec<Node>,
}

impl Local {
    /// Returns once it serves SQL. Call it on the main thread: the cluster ends with the thread that started it.
    pub async fn start(size: &Size, cores: Option<Cores>) -> Result<Self> {
        Self::start_from(&std::env::current_exe()?, size, cores).await
    }

    /// The same, from any release's executable.
    pub(crate) async fn start_from(binary: &Path, size: &Size, cores: Option<Cores>) -> Result<Self> {
        let dir = tempfile::Builder::new().prefix("seamline-").tempdir()?;
        let mut command = Command::new(binary);
        command.args(["up", "--no-restart", "--port", "0", "--memory", &size.memory, "--dir"]).arg(dir.path());
        command
            .args(["--workers", &size.workers.to_string(), "--threads", &size.threads.to_string()])
            .args(&size.flags);
        bind(command.stdin(Stdio::null()).stdout(Stdio::null()), libc::SIGTERM, cores);
        let up = command.spawn().context("starting `seamline up`")?;
        let mut local =
            Self { up, dir, url: String::new(), processes: None, peak_rss_kib: Arc::default(), watch: None };

        let listing = local.dir.path().join("cluster.json");
        until("the cluster serves SQL", async || match local.up.try_wait()? {
            Some(status) => bail!("`seamline up` ended with {status}"),
            None => Ok(listing.exists()),
        })
        .await?;
        let Listing { nodes } = serde_json::from_slice(&fs::read(listing)?)?;
        local.url = nodes.iter().find_map(|node| node.sql.clone()).context("the cluster has no workers")?;
        let processes = local.processes.insert(Arc::new(Processes::new(nodes, local.dir.path().into(), cores))).clone();
        local.watch = Some(tokio::spawn(watch(processes, local.peak_rss_kib.clone())));
        Ok(local)
    }

    /// The PostgreSQL URL of its first worker.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Its workers, and a hold on its processes.
    pub(crate) async fn cluster(&self) -> Result<Cluster> {
        Ok(Cluster {
            processes: self.processes.clone(),
            ..Cluster::discover(&seamline_client::local_url(&self.url)).await?
        })
    }

    /// The most memory that any one worker has been seen to hold.
    pub fn peak_rss_mib(&self) -> u64 {
        self.peak_rss_kib.load(Relaxed).div_ceil(1024)
    }

    /// Runs `work`, unless a node dies first.
    pub async fn guard<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            death = self.watch.as_mut().expect("a started cluster") => Err(death?),
            outcome = work => outcome,
        }
    }
}

impl Drop for Local {
    fn drop(&mut self) {
        self.watch.iter().for_each(JoinHandle::abort);
        if let Ok(None) = self.up.try_wait() {
            // SAFETY: a plain system call. The child hasn't been waited for, so the id is still its own.
            unsafe { libc::kill(self.up.id() as i32, libc::SIGTERM) };
            self.up.wait().ok();
        }
    }
}

/// Samples the workers' memory until some node is gone.
async fn watch(processes: Arc<Processes>, peak_rss_kib: Arc<AtomicU64>) -> anyhow::Error {
    loop {
        match processes.most_rss_kib() {
            Ok(kib) => peak_rss_kib.fetch_max(kib, Relaxed),
            Err(death) => return death,
        };
        tokio::time::sleep(SAMPLE_EVERY).await;
    }
}
