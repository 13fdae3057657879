//! A node's note, in its own folder, of what it last served from a store in a folder.
//!
//! What lies beneath a mount looks just like a store: a new one if it is empty, and one that was rolled back if it has an old
//! copy. Only something outside it can tell. The note is evidence and no more: one that is lost, damaged or of another
//! store is ignored, and none keeps a node from a store that was moved, restored, or rolled back on its own disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;

const FILE: &str = "served";

/// The name of the label of a cluster's term. A new cluster is named after its first term, and a restored one after none.
pub(super) fn term_label(cluster: impl std::fmt::Display, timeline: impl std::fmt::Display) -> String {
    format!("{cluster}-{timeline}")
}

#[derive(Debug)]
pub(super) struct Served {
    file: PathBuf,
    /// The store's path, with its links unresolved, as they may be on the disk too.
    store: PathBuf,
    /// What had been noted when this process started.
    pub(super) note: Option<Note>,
    writing: Mutex<()>,
}

#[derive(Debug)]
pub(super) struct Note {
    pub(super) cluster: String,
    /// The last term that the node knew to have committed.
    timeline: String,
    /// Where the store's file system was mounted. Empty if that is unknown.
    mount_point: PathBuf,
    /// How many were mounted there, one over another.
    mounts: usize,
    written_at: SystemTime,
}

impl Note {
    /// Whether as many file systems are still mounted where the store's was, for all that is known.
    pub(super) fn is_mounted(&self) -> bool {
        let mounted = mount_points();
        mounted.is_empty() || mounted.iter().filter(|it| **it == self.mount_point).count() >= self.mounts
    }

    /// Whether a folder is the noted store, or what an operator has put in its place, by its `labels` and when each was written.
    pub(super) fn accepts(&self, labels: &BTreeMap<String, SystemTime>, is_mounted: bool) -> bool {
        let is_replacement = |(cluster, labelled_at): (&String, &SystemTime)| {
            match labels.get(&term_label(cluster, cluster)) {
                // It has been rolled back, unless this is an old copy beneath the mount.
                _ if *cluster == self.cluster => is_mounted,
                // One that is younger than the note may have been founded on the mount point, by nodes that have none.
                Some(founded_at) => is_mounted && *founded_at < self.written_at,
                // It has been restored, perhaps because the disk is lost.
                None => is_mounted || *labelled_at > self.written_at,
            }
        };
        labels.contains_key(&term_label(&self.cluster, &self.timeline))
            || labels.iter().filter(|(name, _)| !name.contains('-')).any(is_replacement)
    }
}

impl Served {
    pub(super) fn read(node_folder: &Path, store: &str) -> Self {
        let (file, store) = (node_folder.join(FILE), std::path::absolute(store).unwrap_or_else(|_| store.into()));
        let read = || {
            let text = fs::read_to_string(&file).ok()?;
            let [cluster, timeline, mounts, mount_point, given, canonical] =
                Vec::from_iter(text.lines()).try_into().ok()?;
            let is_of_store =
                store == Path::new(given) || store.canonicalize().is_ok_and(|it| it == Path::new(canonical));
            let written_at = file.metadata().ok()?.modified().ok()?;
            let (cluster, timeline, mount_point) = (cluster.into(), timeline.into(), mount_point.into());
            is_of_store.then_some(Note { cluster, timeline, mount_point, mounts: mounts.parse().ok()?, written_at })
        };
        Self { note: read(), file, store, writing: Mutex::default() }
    }

    /// Writes a new note in the background, as the node's own disk may be full or hang.
    pub(super) fn renew(self: Arc<Self>, cluster: String, timeline: String) {
        tokio::task::spawn_blocking(move || {
            let written = self.write(&cluster, &timeline);
            written.inspect_err(|error| tracing::warn!("can't write {}: {error}", self.file.display()))
        });
    }

    fn write(&self, cluster: &str, timeline: &str) -> io::Result<()> {
        let _alone = self.writing.lock();
        let canonical = self.store.canonicalize()?;
        let mounted = mount_points();
        let mount_point = mounted.iter().filter(|it| canonical.starts_with(it)).max().cloned().unwrap_or_default();
        let mounts = mounted.iter().filter(|it| **it == mount_point).count();
        // Had the disk been unmounted by now, the note would be of what lies beneath.
        fs::metadata(canonical.join(super::CLUSTER).join(term_label(cluster, timeline)))?;
        let paths = [&mount_point, &self.store, &canonical].map(|path| path.to_string_lossy()).join("\n");
        let draft = self.file.with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(format!("{cluster}\n{timeline}\n{mounts}\n{paths}\n").as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, &self.file)?;
        File::open(self.file.with_file_name("."))?.sync_all()
    }

    /// What an operator is told while the store is not as noted.
    pub(super) fn advice(&self) -> String {
        format!(
            "{} no longer holds the cluster as this node has served it: mount it again; or, to go on with what is there \
             or start afresh, stop the nodes and remove the file `{FILE}` from each one's own folder, such as {}",
            self.store.display(),
            self.file.display()
        )
    }
}

/// Where file systems are mounted for this process. There are none if the system doesn't tell.
fn mount_points() -> Vec<PathBuf> {
    let table = fs::read("/proc/self/mounts").unwrap_or_default();
    let mount_point = |line: &str| Some(line.split(' ').nth(1)?.replace("\\040", " ").replace("\\134", "\\").into());
    String::from_utf8_lossy(&table).lines().filter_map(mount_point).collect()
}

/// Removes the note from a node's folder, if it has one.
pub fn forget_store(node_folder: &Path) {
    let _ = fs::remove_file(node_folder.join(FILE));
}
