//! A node's note, in its own folder, of the cluster that it last served from a store in a folder.
//!
//! An empty mount point looks just like a new store, and only something outside it can tell the two apart. The note is
//! evidence and no more: one that is lost, damaged or of another store is ignored, and none keeps a node from a cluster
//! that has committed anything.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use seamline_core::ClusterId;

const FILE: &str = "served";

#[derive(Clone, Debug)]
pub(super) struct Served {
    file: PathBuf,
    /// The store's canonical path.
    location: String,
    /// The cluster's id, as noted when this process started.
    pub(super) cluster: Option<String>,
}

impl Served {
    pub(super) fn read(node_folder: &Path, location: &str) -> Self {
        let file = node_folder.join(FILE);
        let note = fs::read_to_string(&file).unwrap_or_default();
        let cluster = note.split_once(' ').filter(|(_, store)| *store == location).map(|(id, _)| id.into());
        Self { file, location: location.into(), cluster }
    }

    /// Writes the note in the background, as the node's own disk may be full or hang.
    pub(super) fn note(&self, cluster: ClusterId) {
        if self.cluster != Some(cluster.to_string()) {
            let this = self.clone();
            tokio::task::spawn_blocking(move || {
                this.write(cluster).inspect_err(|error| tracing::warn!("can't write {}: {error}", this.file.display()))
            });
        }
    }

    fn write(&self, cluster: ClusterId) -> io::Result<()> {
        let mut file = File::create(&self.file)?;
        file.write_all(format!("{cluster} {}", self.location).as_bytes())?;
        file.sync_all()?;
        File::open(self.file.with_file_name("."))?.sync_all()
    }

    /// What an operator is told while the store lacks the noted cluster.
    pub(super) fn advice(&self) -> String {
        format!(
            "{} no longer holds the cluster that this node has served: mount it again; or, to start a new cluster \
             there, stop the nodes and remove the file `{FILE}` from each one's own folder, such as {}",
            self.location,
            self.file.display()
        )
    }
}

/// Removes the note from a node's folder, if it has one.
pub fn forget_store(node_folder: &Path) {
    let _ = fs::remove_file(node_folder.join(FILE));
}
