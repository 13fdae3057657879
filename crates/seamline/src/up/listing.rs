//! `cluster.json`: how scripts find a local cluster's nodes. It exists only while `up` runs, unless that was killed.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::lock;

const FILE: &str = "cluster.json";

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub nodes: Vec<Entry>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub name: String,
    pub role: String,
    /// Of its latest process.
    pub pid: u32,
    /// Whether that is still there. A node that is down stays listed, so that its `argv` can bring it back.
    pub running: bool,
    pub dir: PathBuf,
    pub argv: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sql: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub flight: Option<String>,
    pub http: String,
    pub peer: String,
}

impl Listing {
    /// Fails in a copy of a cluster's folder, where the file still lists the original's nodes; and if they have all ended,
    /// as others may have their ports by now.
    pub fn read(dir: &Path) -> Result<Self> {
        let listing: Self = serde_json::from_slice(&fs::read(dir.join(FILE))?)?;
        if let Some(original) = listing.nodes.first().and_then(|node| node.dir.parent()?.canonicalize().ok()) {
            ensure!(original == dir.canonicalize()?, "its {FILE} is that of the cluster in {}", original.display());
        }
        let has_ended = lock::is_free(dir) && listing.nodes.iter().all(|node| lock::is_free(&node.dir));
        ensure!(!has_ended, "the nodes in its {FILE} have ended");
        Ok(listing)
    }

    /// Replaces the file in one step, so that a reader never sees half of it.
    pub fn write(&self, dir: &Path) -> Result<()> {
        let draft = dir.join(format!(".{FILE}"));
        let written =
            fs::write(&draft, serde_json::to_vec_pretty(self)?).and_then(|()| fs::rename(draft, dir.join(FILE)));
        written.with_context(|| format!("can't write {FILE} in {}", dir.display()))
    }

    pub fn remove(dir: &Path) {
        fs::remove_file(dir.join(FILE)).ok();
    }
}
