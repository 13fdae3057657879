//! What a change costs a cluster of our own, measured from outside: processor time, and bytes written to the store.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;

use crate::cluster::{Cluster, until};
use crate::load::Load;

/// How often the store's folder is listed. No object is deleted that soon after it was written.
const LIST_EVERY: Duration = Duration::from_millis(200);

/// The cost of one change. Each figure is NaN for a cluster whose processes aren't ours to see.
#[derive(Clone, Copy)]
pub(crate) struct Upkeep {
    /// Of all nodes and all their threads, so the benchmark's own reads count too.
    pub(crate) cpu_micros: f64,
    /// Rows, merges and metadata.
    pub(crate) written_bytes: f64,
}

/// The size of each file that has been seen.
type Files = HashMap<PathBuf, u64>;

impl Upkeep {
    /// The average while `work` lasts. It is taken from one commit to another, so that it covers whole epochs.
    pub(crate) async fn during(cluster: &Cluster, load: &Load, work: impl Future<Output = Result<()>>) -> Result<Self> {
        let Some(processes) = cluster.processes() else {
            return work.await.map(|()| Self { cpu_micros: f64::NAN, written_bytes: f64::NAN });
        };
        let (store, mut files) = (processes.dir.join("store"), Files::new());
        let totals = async |files: &mut Files| {
            let changes = next_commit(load).await?;
            let cpu_micros = processes.processor_time()?.as_micros() as u64;
            list(&store, files);
            anyhow::Ok([changes, cpu_micros, files.values().sum()])
        };
        let before = totals(&mut files).await?;
        let keep_listing = async {
            loop {
                tokio::time::sleep(LIST_EVERY).await;
                list(&store, &mut files);
            }
        };
        tokio::select! { outcome = work => outcome?, () = keep_listing => {} }
        let after = totals(&mut files).await?;
        let [changes, cpu_micros, bytes] = [0, 1, 2].map(|at| after[at] as f64 - before[at] as f64);
        Ok(Self { cpu_micros: cpu_micros / changes, written_bytes: bytes / changes })
    }
}

/// Waits until more changes are acknowledged, unless none is waiting for that. Returns how many are.
async fn next_commit(load: &Load) -> Result<u64> {
    let acknowledged = || load.acknowledged().iter().sum::<u64>();
    let before = acknowledged();
    until("a commit", async || Ok(acknowledged() > before || load.unacknowledged() == 0)).await?;
    Ok(acknowledged())
}

/// Adds the files under a folder. One that is still being written has a `#` in its name, and is renamed when it is whole.
fn list(folder: &Path, files: &mut Files) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(facts) if facts.is_dir() => list(&entry.path(), files),
            Ok(facts) if !entry.file_name().to_string_lossy().contains('#') => {
                _ = files.insert(entry.path(), facts.len())
            }
            _ => {}
        }
    }
}
