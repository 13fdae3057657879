//! A write-ahead copy of the commit log in the bucket, which shows when the log has lost entries and can restore them.
//!
//! Invariant: an entry is in the bucket before it is offered to the log. An entry numbered `n + 1` is made only by
//! somebody who saw `n` in the log. So if the log ends at `n`, the highest copy tells what has happened:
//!
//! | highest copy | meaning | what is done |
//! | --- | --- | --- |
//! | `n` or lower | the log is current | nothing |
//! | `n + 1` | it was never decided, or the log has lost just this one | if it is a commit, it is appended |
//! | higher | the log has lost entries | an error, until [`Mirror::rebuild`] |
//!
//! Appending somebody else's commit is safe: its objects were stored before it was copied, and no client is told that a
//! commit has failed until the log has taken another entry in its place. The bucket still decides nothing.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::{Commit, Epoch, Generation, ObjectName, Result, SqlState};

use super::{CommitLog, Entry, decode, encode};
use crate::{Bucket, Catalogs, Manifest};

/// The bucket's folder for the copies. Each is named by its number and checksum, as rivals may propose the same number.
const FOLDER: &str = "commits";

/// How many numbers are kept behind the latest, so that a listing that overlaps a trim still finds recent copies.
const KEPT: u64 = 8;

const CONCURRENT_DELETES: usize = 16;

/// A commit log together with its copy in the bucket.
#[derive(Clone)]
pub struct Mirror {
    log: CommitLog,
    bucket: Bucket,
}

/// What [`Mirror::rebuild`] has found and done.
#[derive(Debug)]
pub struct Rebuilt {
    /// The log's last entry before the rebuild.
    pub before: Option<Entry>,
    /// The entry that the rebuild has written, unless the log had lost nothing.
    pub after: Option<Entry>,
}

impl Mirror {
    /// The copy of `log` in `bucket`.
    pub fn new(log: CommitLog, bucket: Bucket) -> Self {
        Self { log, bucket }
    }

    /// Stores a copy of `entry`. This must succeed before the entry is appended to the log.
    pub async fn copy(&self, entry: &Entry) -> Result<()> {
        let bytes = encode(entry);
        self.bucket.put_file(FOLDER, &file_name(entry.number, &bytes), bytes.into()).await
    }

    /// Whether the bucket has a recent `entry` of the log. If not, it is another cluster's, or none's.
    pub async fn has_copy(&self, entry: &Entry) -> Result<bool> {
        self.bucket.has_file(FOLDER, &file_name(entry.number, &encode(entry))).await
    }

    /// The log's latest entry, checked against the bucket: it has every commit that was ever acknowledged.
    pub async fn latest(&self) -> Result<Option<Entry>> {
        // Listed first, so that a log that merely moves on meanwhile doesn't seem to be behind.
        let (highest, files) = self.newest_files().await?;
        let latest = self.log.latest().await?;
        let last = latest.as_ref().map_or(0, |entry| entry.number);
        if highest > last + 1 {
            let state = if last == 0 { "is empty".into() } else { format!("ends at entry {last}") };
            return Err(SqlState::INVALID_ARGUMENT.error(format!(
                "the commit log {state}, but the store has entry {highest}: check --store and --meta, and if the log \
                 was lost or restored from a backup, run `seamline rebuild-log`"
            )));
        }
        let (true, Some(current)) = (highest > last, &latest) else { return Ok(latest) };
        match self.with_newest_commit(&files).await?.filter(|undecided| undecided.commit != current.commit) {
            Some(undecided) if self.has_copy(current).await? => {
                self.log.append(&undecided).await;
                self.log.latest().await
            }
            _ => Ok(latest),
        }
    }

    /// The copy in `bucket` of an entry with the commit of `epoch`, which the caller knows to be a recent one of the log.
    pub(crate) async fn copy_of(bucket: &Bucket, epoch: Epoch) -> Result<Entry> {
        let mut names = bucket.list_files(FOLDER).await?;
        names.sort();
        for name in names.iter().rev() {
            // It may have been trimmed since it was listed.
            let Ok(bytes) = bucket.get_file(FOLDER, name).await else { continue };
            let entry = decode(&bytes)?;
            if entry.commit.as_ref().is_some_and(|commit| commit.epoch == epoch) {
                return Ok(entry);
            }
        }
        Err(SqlState::MISSING.error(format!("the store has no record of epoch {epoch}; is it this cluster's?")))
    }

    /// The highest number among the copies, or 0. It rises for as long as any coordinator leads from this bucket.
    pub async fn highest(&self) -> Result<u64> {
        Ok(self.newest_files().await?.0)
    }

    /// Deletes the copies that are well behind entry `latest`, which the log has taken.
    pub async fn trim(&self, latest: u64) -> Result<()> {
        let old = self.files().await?.into_iter().filter(|(number, _)| number + KEPT < latest);
        let delete = async |(_, name): (u64, String)| self.bucket.delete_file(FOLDER, &name).await;
        stream::iter(old).map(Ok).try_for_each_concurrent(CONCURRENT_DELETES, delete).await
    }

    /// Brings a log that has lost entries up to the bucket's last commit, once all that commit's objects are found.
    pub async fn rebuild(&self) -> Result<Rebuilt> {
        let (highest, files) = self.newest_files().await?;
        let before = self.log.latest().await?;
        let last = before.as_ref().map_or(0, |entry| entry.number);
        let Some(newest) = self.with_newest_commit(&files).await? else {
            return Err(SqlState::MISSING.error(format!("the store has no copy of a commit log in {FOLDER}/")));
        };
        if highest <= last {
            return Ok(Rebuilt { before, after: None });
        }
        let objects = BTreeSet::from_iter(self.bucket.list().await?);
        if let Some(commit) = &newest.commit {
            self.check_objects(commit, &objects).await?;
        }
        // No generation that may have written an object, or may still, is used again. A rival for the highest number
        // may have raised it by one.
        let used = objects.iter().map(|object| object.generation).fold(newest.generation, Generation::max);
        let entry = Entry { number: highest + 1, generation: Generation(used.0 + 1), ..newest };
        self.copy(&entry).await?;
        if !self.log.append_after(last, &entry).await {
            return Err(SqlState::UNAVAILABLE.error("somebody else has written to the commit log meanwhile"));
        }
        Ok(Rebuilt { before, after: Some(entry) })
    }

    /// Fails unless the catalog and manifests of `commit` can be read, and all that they name is among `objects`.
    async fn check_objects(&self, commit: &Commit, objects: &BTreeSet<ObjectName>) -> Result<()> {
        Catalogs::default().read(&self.bucket, &commit.catalog).await?;
        for member in &commit.members {
            let Manifest { traces, backlogs, .. } = Manifest::read(&self.bucket, member.manifest).await?;
            let backlogs = backlogs.values().flatten().map(|(_, trace)| trace);
            let mut named = traces.values().map(AsRef::as_ref).chain(backlogs).flat_map(|trace| trace.objects());
            if let Some(lost) = named.find(|object| !objects.contains(object)) {
                let epoch = commit.epoch;
                return Err(
                    SqlState::MISSING.error(format!("object {lost} of epoch {epoch} is missing from the store"))
                );
            }
        }
        Ok(())
    }

    async fn files(&self) -> Result<Vec<(u64, String)>> {
        let numbered = |name: String| Some((name.split_once('-')?.0.parse().ok()?, name));
        Ok(self.bucket.list_files(FOLDER).await?.into_iter().filter_map(numbered).collect())
    }

    /// The highest number, and the names of the copies that have it.
    async fn newest_files(&self) -> Result<(u64, Vec<String>)> {
        let files = self.files().await?;
        let highest = files.iter().map(|(number, _)| *number).max().unwrap_or(0);
        Ok((highest, files.into_iter().filter(|(number, _)| *number == highest).map(|(_, name)| name).collect()))
    }

    /// Among rivals for one number, at most one brings a new commit. That one is chosen, as it may have won.
    async fn with_newest_commit(&self, files: &[String]) -> Result<Option<Entry>> {
        let read = async |name: &String| {
            let entry = decode(&self.bucket.get_file(FOLDER, name).await?);
            entry.map_err(|error| {
                SqlState::UNAVAILABLE.error(format!("{FOLDER}/{name} in the store: {}", error.message))
            })
        };
        let rivals = try_join_all(files.iter().map(read)).await?;
        Ok(rivals.into_iter().max_by_key(|entry| entry.commit.as_ref().map(|commit| commit.epoch)))
    }
}

fn file_name(number: u64, bytes: &[u8]) -> String {
    format!("{number:020}-{:08x}", crc32fast::hash(bytes))
}
