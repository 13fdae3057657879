//! A node's note, in its own folder, of the last commit that it has seen in its store.
//!
//! What lies beneath a mount looks just like a store: a new one if it is empty, and one that was rolled back if it has an
//! old copy. So do a bucket and an etcd whose servers have lost a mount. Only something outside them can tell, and only the
//! operator knows whether that is meant.
//!
//! > A node serves a store only if that has the noted commit, or `seamline restore` has made it since.
//!
//! A note that is lost, damaged or of another path is ignored, and an old one only demands less.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use seamline_core::{ClusterId, Commit, Epoch, Error, Position, Result, SqlState, Timeline};

const FILE: &str = "served";
/// The epoch of a note that names only a term. No commit has it.
const UNKNOWN_EPOCH: Epoch = Epoch(0);

/// The name of the label of a cluster's term. A new cluster is named after its first term, and a restored one after none.
pub(super) fn term_label(cluster: impl std::fmt::Display, timeline: impl std::fmt::Display) -> String {
    format!("{cluster}-{timeline}")
}

/// The last commit that a node has seen.
#[derive(Clone, Copy, Debug)]
pub struct Note {
    pub(super) cluster: ClusterId,
    position: Position,
    written_at: SystemTime,
}

impl Note {
    /// Fails unless the latest `commit` of `cluster` is the noted one or follows it. Another cluster is judged by its labels.
    pub fn check(&self, cluster: ClusterId, commit: Option<&Commit>) -> Result<()> {
        match commit {
            Some(_) if self.position.epoch == UNKNOWN_EPOCH => Ok(()),
            Some(commit) if cluster != self.cluster || commit.lineage.may_contain(self.position) => Ok(()),
            _ => Err(self.refusal()),
        }
    }

    /// Fails unless a bucket's `labels` are those of the noted cluster, or of a restored one.
    pub(super) fn check_bucket(&self, labels: &[String]) -> Result<()> {
        let is_accepted = |it: &String| *it == self.cluster.to_string() || !labels.contains(&term_label(it, it));
        if labels.iter().filter(|name| !name.contains('-')).any(is_accepted) { Ok(()) } else { Err(self.refusal()) }
    }

    /// Fails unless a folder has had the noted term, or has been restored since, by its `labels` and when each was written.
    pub(super) fn check_folder(&self, labels: &BTreeMap<String, SystemTime>) -> Result<()> {
        let is_restored = |(cluster, labelled_at): (&String, &SystemTime)| {
            *cluster != self.cluster.to_string()
                && !labels.contains_key(&term_label(cluster, cluster))
                && *labelled_at > self.written_at
        };
        let is_accepted = labels.contains_key(&term_label(self.cluster, self.position.timeline))
            || labels.iter().filter(|(name, _)| !name.contains('-')).any(is_restored);
        if is_accepted { Ok(()) } else { Err(self.refusal()) }
    }

    fn refusal(&self) -> Error {
        let epoch = self.position.epoch;
        let when = if epoch == UNKNOWN_EPOCH { "before its upgrade".into() } else { format!("at epoch {epoch}") };
        SqlState::UNAVAILABLE.error(format!(
            "the store no longer holds the cluster as this node has served it, {when}: mount it again; or, to go on \
             with what is there and lose the rest, start once with --accept-rollback"
        ))
    }
}

/// A note, and the file that keeps it.
#[derive(Debug)]
pub(super) struct Served {
    file: PathBuf,
    /// The store's path as given, since its links may be on the mounted disk too; and with those resolved. Or its URL, twice.
    store: [String; 2],
    pub(super) note: Mutex<Option<Note>>,
    /// Held by the write that is next, so that a disk that hangs takes two threads at most.
    waiting: Arc<tokio::sync::Mutex<()>>,
    /// The position that this process has last written.
    written: Mutex<Option<Position>>,
}

impl Served {
    /// `location` is the store's URL, or the canonical path of its `folder`.
    pub(super) fn read(node_folder: &Path, folder: Option<&str>, location: &str) -> Self {
        let given = folder.and_then(|folder| std::path::absolute(folder).ok());
        let given = given.map_or_else(|| location.into(), |path| path.to_string_lossy().into());
        let (file, store) = (node_folder.join(FILE), [given, location.to_owned()]);
        let read = || {
            let text = fs::read_to_string(&file).ok()?;
            let written_at = file.metadata().ok()?.modified().ok()?;
            let (note, [given, canonical]) =
                decode(&text, written_at).or_else(|| decode_format_24(&text, written_at))?;
            (store[0] == given || store[1] == canonical).then_some(note)
        };
        Self { note: Mutex::new(read()), file, store, waiting: Arc::default(), written: Mutex::default() }
    }

    /// Notes a commit. The file is written in the background, as the node's own disk may be full or hang.
    pub(super) fn renew(self: Arc<Self>, cluster: ClusterId, position: Position) {
        *self.note.lock() = Some(Note { cluster, position, written_at: SystemTime::now() });
        let Ok(waiting) = self.waiting.clone().try_lock_owned() else { return };
        tokio::task::spawn_blocking(move || {
            let mut written = self.written.lock();
            drop(waiting);
            let note = self.note.lock().expect("it has just been set");
            let is_new_term = written.replace(note.position).is_none_or(|last| last.timeline != note.position.timeline);
            if let (Err(error), true) = (self.write(note, is_new_term), is_new_term) {
                tracing::warn!("can't write {}, which is tried at each commit: {error}", self.file.display());
            }
        });
    }

    /// Overwrites the file in place, which takes no free space. Unless `is_synced`, a loss of power may undo that.
    fn write(&self, note: Note, is_synced: bool) -> io::Result<()> {
        let mut file = File::options().write(true).create(true).truncate(false).open(&self.file)?;
        file.write_all(encode(note, &self.store[0], &self.store[1]).as_bytes())?;
        if is_synced {
            file.sync_all()?;
            File::open(self.file.with_file_name("."))?.sync_all()?;
        }
        Ok(())
    }
}

fn encode(Note { cluster, position, .. }: Note, store: &str, canonical_store: &str) -> String {
    let text = format!("{cluster}\n{position}\n{store}\n{canonical_store}\n");
    format!("{text}{:08x}\n", crc32fast::hash(text.as_bytes()))
}

/// A note, and the paths of its store.
fn decode(text: &str, written_at: SystemTime) -> Option<(Note, [&str; 2])> {
    let &[cluster, position, given, canonical, _checksum] = Vec::from_iter(text.lines()).first_chunk()?;
    let cluster = ClusterId(u64::from_str_radix(cluster, 16).ok()?);
    let note = Note { cluster, position: position.parse().ok()?, written_at };
    text.starts_with(&encode(note, given, canonical)).then_some((note, [given, canonical]))
}

/// The same as the first release wrote it. That noted only a term, and so demands no epoch of it.
fn decode_format_24(text: &str, written_at: SystemTime) -> Option<(Note, [&str; 2])> {
    let [cluster, timeline, _mounts, _mount_point, given, canonical] = Vec::from_iter(text.lines()).try_into().ok()?;
    let [cluster, timeline] = [cluster, timeline].map(|hex| u64::from_str_radix(hex, 16).ok());
    let position = Position { timeline: Timeline(timeline?), epoch: UNKNOWN_EPOCH };
    Some((Note { cluster: ClusterId(cluster?), position, written_at }, [given, canonical]))
}

/// Removes the note from a node's folder, if it has one.
pub fn forget_store(node_folder: &Path) -> io::Result<()> {
    match fs::remove_file(node_folder.join(FILE)) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(()),
        removed => removed,
    }
}
