//! A write-ahead copy of the commit log in the bucket, which shows when the log has lost entries and can restore them.
//!
//! Invariant: an entry is in the bucket before it is offered to the log. An entry numbered `n + 1` is made only by
//! somebody who saw `n` in the log. So if the log ends at `n`, the highest copy tells what has happened:
//!
//! | highest copy | meaning | what is done |
//! | --- | --- | --- |
//! | lower | the bucket has lost its newest copies, or is another's | no coordinator starts, until [`Mirror::rebuild`] |
//! | `n` | the log is current | nothing |
//! | `n + 1` | it was never decided, or the log has lost just this one | if it is a commit, it is appended |
//! | higher | the log has lost entries | an error, until [`Mirror::rebuild`] |
//!
//! Appending somebody else's commit is safe: its objects were stored before it was copied, and no client is told that a
//! commit has failed until the log has taken another entry in its place. The bucket still decides nothing. The copy's own
//! bytes are appended, so a node of a newer release doesn't upgrade the log by that.
//!
//! Two logs may meet in one bucket by mistake, and then [only one goes on](super::forks).
//!
//! The bucket also shows who shares it. Its contents can't, as a copy of it has the same. So a node writes a *proof* that
//! no copy can have yet, for the leader to find; and a leader that commits nothing writes a *pulse*, for a rebuild to see.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, stream};
use seamline_core::{Error, Incarnation, ObjectName, Result, SqlState, Timeline};

use super::{CommitLog, Entry, RETRY_AFTER, decode, encode};
use crate::Bucket;
use crate::bucket::without_login;

/// The bucket's folder for the copies. Each is named by its number and checksum, as rivals may propose the same number.
pub(super) const FOLDER: &str = "commits";

/// How long a reader may trust a log without the bucket. That outlasts any commit of a sound cluster, and adds to each rebuild.
pub const LEASE: Duration = Duration::from_secs(10);

/// The bucket's folder for proofs, which are empty. Each is named by a leader's timeline and a node's incarnation.
/// Beside them is the location of that leader's log.
const PROOFS: &str = "proofs";

/// The bucket's folder for [notices of takeovers](super::forks), which are empty.
pub(super) const TAKEOVERS: &str = "takeovers";

/// The folder and the name of the pulse.
const PULSE: (&str, &str) = ("pulse", "leader");

const CONCURRENT_LOOKUPS: usize = 256;

/// A commit log together with its copy in the bucket.
#[derive(Clone)]
pub struct Mirror {
    pub(super) log: CommitLog,
    pub(super) bucket: Bucket,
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

    /// The same for a leader. If the bucket doesn't take the copy's name, a number is appended to that.
    pub async fn copy_under_any_name(&self, entry: &Entry) -> Result<()> {
        let bytes = &Bytes::from(encode(entry));
        let first = &file_name(entry.number, bytes);
        let put = |number| async move {
            let name = if number == 0 { first.clone() } else { format!("{first}-{number}") };
            self.bucket.put_file(FOLDER, &name, bytes.clone()).await
        };
        self.bucket.put_under_any_name(bytes.len() as u64, put).boxed().await
    }

    /// Whether the bucket has a recent `entry` of the log. If not, it is another cluster's, or none's.
    pub async fn has_copy(&self, entry: &Entry) -> Result<bool> {
        let own = file_name(entry.number, &encode(entry));
        if self.bucket.has_file(FOLDER, &own).await? {
            return Ok(true);
        }
        let files = self.files_from(entry.number).await?;
        if files.iter().any(|(_, name)| name.starts_with(&own)) {
            return Ok(true);
        }
        // An earlier release's copy has other bytes, and so another name.
        for (_, name) in files.into_iter().filter(|(number, _)| *number == entry.number) {
            if decode(&self.bucket.get_file(FOLDER, &name).await?).is_ok_and(|copy| copy == *entry) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Why no commit may follow `last`, if the bucket lacks the copy of that or any of the commit's new `objects`.
    ///
    /// Then somebody's store has changed under it, or the log has been rebuilt elsewhere. It asks until the bucket answers, but
    /// again only for what is unanswered: a flaky one might never answer for all at once.
    pub async fn lacks(&self, last: &Entry, objects: &[ObjectName]) -> Option<String> {
        // `None` stands for the copy.
        let look_for = |file: Option<ObjectName>| async move {
            let is_found = match file {
                Some(object) => self.bucket.has(object).await?,
                None => self.has_copy(last).await?,
            };
            if is_found { Ok(true) } else { self.bucket.check_label().await.map(|()| false) }
        };
        let mut unanswered = Vec::from_iter(objects.iter().copied().map(Some).chain([None]));
        loop {
            let lookups =
                std::mem::take(&mut unanswered).into_iter().map(|it| look_for(it).map(move |found| (it, found)));
            let mut answers = stream::iter(Vec::from_iter(lookups)).buffer_unordered(CONCURRENT_LOOKUPS);
            let mut failure = None;
            while let Some(answer) = answers.next().await {
                match answer {
                    (_, Ok(true)) => {}
                    (Some(object), Ok(false)) => return Some(format!("object {object}")),
                    (None, Ok(false)) => return Some(format!("entry {} of the commit log", last.number)),
                    (file, Err(error)) => {
                        unanswered.push(file);
                        failure = Some(error);
                    }
                }
            }
            let error = failure?;
            tracing::warn!("entry {} can't commit yet: {error}", last.number + 1);
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    /// Stores the proof of a `node` for the leader of `timeline`.
    pub async fn put_proof(&self, timeline: Timeline, node: Incarnation) -> Result<()> {
        self.bucket.put_file(PROOFS, &proof_name(timeline, node), Bytes::new()).await
    }

    /// Whether the bucket has that proof. It is younger than both the node and the term, so then they share the bucket.
    pub async fn has_proof(&self, timeline: Timeline, node: Incarnation) -> Result<bool> {
        self.bucket.has_file(PROOFS, &proof_name(timeline, node)).await
    }

    /// Records where the log is for the leader of `timeline`, and on which machine that runs. So a rebuild can tell whether
    /// it is into another log, and whose loopback addresses the log names.
    pub async fn put_log_location(&self, timeline: Timeline) -> Result<()> {
        if self.log.location.is_empty() {
            return Ok(());
        }
        let files =
            [(location_name(timeline), self.log.location.to_string().into()), (host_name(timeline), this_host())];
        try_join_all(files.iter().map(|(name, text)| self.bucket.put_file(PROOFS, name, text.clone()))).await.map(drop)
    }

    /// Replaces that record, for a log that has been rebuilt elsewhere.
    pub(super) async fn move_log_location(&self, timeline: Timeline) -> Result<()> {
        self.bucket.put_file(PROOFS, &moved_name(timeline), Bytes::new()).await?;
        self.bucket.delete_file(PROOFS, &location_name(timeline)).await?;
        self.put_log_location(timeline).await
    }

    /// Whether the leader of `timeline` is known to have run on another machine.
    pub(super) async fn has_led_elsewhere(&self, timeline: Timeline) -> Result<bool> {
        Ok(self.file(PROOFS, &host_name(timeline)).await?.is_some_and(|host| host != this_host()))
    }

    /// Whether the log, which ends with `last`, is known not to be the one that its leader wrote to. It is at another
    /// location then, or a rebuild has moved it there.
    pub async fn has_log_been_replaced(&self, last: &Entry) -> Result<bool> {
        let (members, path) = members_and_path(&self.log.location);
        let is_another = |recorded: Bytes| {
            let recorded = String::from_utf8_lossy(&recorded);
            let (their_members, their_path) = members_and_path(&recorded);
            their_path != path || their_members.is_disjoint(&members)
        };
        Ok(self.file(PROOFS, &location_name(last.timeline)).await?.is_some_and(is_another)
            || self.bucket.has_file(PROOFS, &moved_name(last.timeline)).await?)
    }

    /// Whether the leader of `entry` has written anything else to this bucket. It does so before it claims the log.
    pub(super) async fn has_trace_of(&self, &Entry { cluster, timeline, .. }: &Entry) -> Result<bool> {
        let is_of_its_term = |pulse: Bytes| pulse.starts_with(format!("{timeline} ").as_bytes());
        Ok(self.bucket.has_term_label(cluster, timeline).await?
            || self.bucket.has_file(PROOFS, &location_name(timeline)).await?
            || self.file(PULSE.0, PULSE.1).await?.is_some_and(is_of_its_term))
    }

    /// Whether any process but the workers that `entry` names has lately asked to be admitted, as every standby has. Earlier
    /// terms' proofs stay for some seconds, and may be those of the same workers before a restart, so only their count tells.
    pub async fn has_proof_of_another_node(&self, entry: &Entry) -> Result<bool> {
        let members = entry.commit.as_ref().map_or(&[][..], |commit| &commit.members);
        let names = self.bucket.list_files(PROOFS).await?;
        let proofs = Vec::from_iter(names.iter().filter_map(|name| parse_proof_name(name)));
        Ok(proofs.iter().any(|&(term, node)| match term == entry.timeline {
            true => members.iter().all(|member| member.address.incarnation != node),
            false => proofs.iter().filter(|proof| proof.0 == term).count() > members.len(),
        }))
    }

    /// Whether the log is where it was for the leader of `timeline`, or for the last rebuild since.
    pub(super) async fn is_log_of(&self, timeline: Timeline) -> Result<bool> {
        let location = self.file(PROOFS, &location_name(timeline)).await?.unwrap_or_default();
        Ok(members_and_path(&String::from_utf8_lossy(&location)) == members_and_path(&self.log.location))
    }

    /// Deletes the proofs of the terms before `timeline`, unless another has followed it.
    pub async fn trim_proofs(&self, timeline: Timeline) -> Result<()> {
        let mut names = self.bucket.list_files(PROOFS).await?;
        let is_latest = self.log.latest().await?.is_some_and(|entry| entry.timeline == timeline);
        names.retain(|name| is_latest && !name.starts_with(&timeline.to_string()));
        self.bucket.delete_files(PROOFS, names).await
    }

    /// Shows that the leader of `timeline` is alive. `count` must differ each time.
    pub async fn put_pulse(&self, timeline: Timeline, count: u64) -> Result<()> {
        self.bucket.put_file(PULSE.0, PULSE.1, format!("{timeline} {count}").into()).await
    }

    /// What changes every few seconds, for as long as any coordinator leads from this bucket.
    pub async fn signs_of_life(&self) -> Result<(u64, Option<Bytes>)> {
        let pulse = self.file(PULSE.0, PULSE.1).await?;
        Ok((self.highest().await?, pulse))
    }

    async fn file(&self, folder: &str, name: &str) -> Result<Option<Bytes>> {
        let exists = self.bucket.has_file(folder, name).await?;
        Ok(if exists { Some(self.bucket.get_file(folder, name).await?) } else { None })
    }

    /// The log's latest entry, checked against the bucket and the node's note: it has every commit that was ever acknowledged.
    pub async fn latest(&self) -> Result<Option<Entry>> {
        let (note, latest) = (self.bucket.note(), self.decide_latest().await?);
        if let Some((note, entry)) = note.zip(latest.as_ref()) {
            note.check(entry.cluster, entry.commit.as_ref())?;
            self.bucket.check_successor(entry.cluster).await?;
        }
        Ok(latest)
    }

    /// The log's latest entry, once a commit that only the bucket has is appended.
    async fn decide_latest(&self) -> Result<Option<Entry>> {
        let (highest, files, latest) = self.compare().await?;
        let last = latest.as_ref().map_or(0, |entry| entry.number);
        let (true, Some(current)) = (highest > last, &latest) else { return Ok(latest) };
        match self.with_newest_commit(&files).await?.filter(|(undecided, _)| undecided.commit != current.commit) {
            Some((undecided, _)) if undecided.timeline != current.timeline => Err(forked()),
            Some((_, bytes)) if self.has_copy(current).await? => {
                self.log.append_encoded(last, highest, bytes.into()).await;
                self.log.latest().await
            }
            _ => Ok(latest),
        }
    }

    /// Fails if the log has lost entries.
    pub async fn check_log(&self) -> Result<()> {
        self.compare().await.map(drop)
    }

    /// The highest number among the copies, the names of those that have it, and the log's latest entry, unless that is behind.
    async fn compare(&self) -> Result<(u64, Vec<String>, Option<Entry>)> {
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
        Ok((highest, files, latest))
    }

    /// Among rivals for one number, at most one brings a new commit. That one is chosen, as it may have won. Its stored
    /// bytes come with it.
    pub(super) async fn with_newest_commit(&self, files: &[String]) -> Result<Option<(Entry, Bytes)>> {
        let read = async |name: &String| {
            let bytes = self.bucket.get_file(FOLDER, name).await?;
            decode(&bytes).map(|entry| (entry, bytes)).map_err(|error| {
                SqlState::UNAVAILABLE.error(format!("{FOLDER}/{name} in the store: {}", error.message))
            })
        };
        let rivals = try_join_all(files.iter().map(read)).await?;
        Ok(rivals.into_iter().max_by_key(|(entry, _)| entry.commit.as_ref().map(|commit| commit.epoch)))
    }
}

pub(super) fn forked() -> Error {
    SqlState::INVALID_ARGUMENT.error(
        "a cluster with another commit log has taken this store: check --store and --meta, and if that log was lost or \
         restored from a backup, run `seamline rebuild-log`",
    )
}

/// The parts of a log's location. The order in which etcd's members are listed means nothing.
fn members_and_path(location: &str) -> (BTreeSet<String>, &str) {
    let (members, path) = location.split_once('/').unwrap_or((location, ""));
    (members.split(',').map(without_login).collect(), path.trim_matches('/'))
}

fn proof_name(timeline: Timeline, node: Incarnation) -> String {
    format!("{timeline}-{:016x}", node.0)
}

fn parse_proof_name(name: &str) -> Option<(Timeline, Incarnation)> {
    let (timeline, node) = name.split_once('-')?;
    let [timeline, node] = [timeline, node].map(|hex| u64::from_str_radix(hex, 16).ok());
    Some((Timeline(timeline?), Incarnation(node?)))
}

fn moved_name(timeline: Timeline) -> String {
    format!("{timeline}-moved")
}

fn host_name(timeline: Timeline) -> String {
    format!("{timeline}-host")
}

fn this_host() -> Bytes {
    std::fs::read("/proc/sys/kernel/hostname").unwrap_or_default().into()
}

fn location_name(timeline: Timeline) -> String {
    format!("{timeline}-log")
}

pub(super) fn number_of(file_name: &str) -> Option<u64> {
    file_name.split_once('-')?.0.parse().ok()
}

pub(super) fn file_name(number: u64, bytes: &[u8]) -> String {
    format!("{number:020}-{:08x}", crc32fast::hash(bytes))
}
