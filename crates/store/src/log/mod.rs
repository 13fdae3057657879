//! The commit log: the one place where anything is decided.
//!
//! Entries are numbered from 1, and only the latest matters. Whoever appends entry `n + 1` must have seen entry `n`,
//! and at most one succeeds. So a leader that has been replaced can't commit, however long it slept, and no clock is
//! involved. A [`Mirror`] in the bucket guards against a log that loses entries, as one restored from a backup has.

mod copies;
mod etcd;
mod folder;
mod forks;
mod memory;
mod mirror;
mod rebuild;
mod revisions;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use rustls::ClientConfig;
use seamline_core::{ClusterId, Commit, Error, Generation, PeerAddress, Result, SqlState, Timeline};
use serde::{Deserialize, Serialize};

use crate::folder_at;
use crate::format::{self, Document, tagged};
use crate::watch::{Symptom, Watch, any_attempt};
pub use memory::Memory;
pub use mirror::{LEASE, Mirror};
pub use rebuild::{LastKnown, Rebuilt};

const RETRY_AFTER: Duration = Duration::from_millis(100);
/// How long an operator's command tries to append its entry.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(20);

/// One run of one coordinator process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incumbent {
    /// The coordinator's name.
    pub name: String,
    /// Where its peers reach it.
    pub address: PeerAddress,
    /// When it started, by its own clock.
    pub started_at: SystemTime,
}

/// The state of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its place in the log.
    pub number: u64,
    /// Whose log it is.
    pub cluster: ClusterId,
    /// The term of its `leader`.
    pub timeline: Timeline,
    /// The only generation that can still commit.
    pub generation: Generation,
    /// Who wrote it.
    pub leader: Incumbent,
    /// How many partitions the cluster has.
    pub partition_count: usize,
    /// The last commit, if there has been one.
    pub commit: Option<Commit>,
}

/// A linearizable compare-and-swap on some bytes.
#[async_trait]
pub trait Register: Send + Sync {
    /// The latest value, which no crash can take back.
    async fn read(&self) -> Result<Option<Vec<u8>>>;

    /// Stores `value` under `number`, if the latest value has the lower number `last`; 0 stands for none. After an
    /// error that may have happened, or may still.
    async fn swap(&self, last: u64, number: u64, value: Vec<u8>) -> Result<bool>;

    /// Which of its servers don't answer, and why, if it has several.
    async fn absentees(&self) -> Vec<String> {
        Vec::new()
    }

    /// Why its last compaction was refused, if it was.
    fn compaction_refusal(&self) -> Option<String> {
        None
    }

    /// Keeps freeing the space of the values that this process replaces, unless [`Self::swap`] does.
    async fn keep_compact(&self) -> Infallible {
        std::future::pending().await
    }
}

/// A cluster's commit log.
#[derive(Clone)]
pub struct CommitLog {
    register: Arc<dyn Register>,
    watch: Arc<Watch>,
    /// Its address in etcd, or its folder. It is empty for a log that goes wherever its store does.
    location: Arc<str>,
}

impl CommitLog {
    /// A log kept in any register.
    pub fn new(register: Arc<dyn Register>) -> Self {
        Self { register, watch: Arc::default(), location: Arc::default() }
    }

    /// A log that lasts as long as this process.
    pub fn in_memory() -> Self {
        Self::new(Arc::new(Memory::default()))
    }

    /// Opens `etcd://host:port,.../prefix` or a folder; by default, a folder inside that of the `store`.
    /// `etcds://` is etcd over `tls`.
    pub fn open(meta: Option<&str>, store: &str, tls: Option<&ClientConfig>) -> Result<Self> {
        if let Some(location) = meta.and_then(|meta| meta.strip_prefix("etcds://")) {
            let tls = tls.ok_or_else(|| SqlState::INVALID_ARGUMENT.error("etcds:// needs --tls-cert"))?;
            return Self::in_etcd(location, Some(tls));
        }
        if let Some(location) = meta.and_then(|meta| meta.strip_prefix("etcd://")) {
            return Self::in_etcd(location, None);
        }
        if store.starts_with("s3://") {
            return Err(SqlState::INVALID_ARGUMENT.error("an S3 store needs etcd: --meta etcd://host:port/prefix"));
        }
        let url = meta.unwrap_or(store);
        let unknown = || SqlState::INVALID_ARGUMENT.error(format!("{url} is neither a folder nor etcd://host:port"));
        let folder = folder_at(url).ok_or_else(unknown)?;
        let folder = if meta.is_some() { folder.into() } else { Path::new(folder).join("meta") };
        let log = Self::new(Arc::new(folder::Folder::open(&folder).map_err(unavailable)?));
        let folder = folder.canonicalize().map_err(unavailable)?;
        let default = folder_at(store).and_then(|store| Path::new(store).join("meta").canonicalize().ok());
        Ok(if default.as_ref() == Some(&folder) {
            log
        } else {
            Self { location: folder.to_string_lossy().into(), ..log }
        })
    }

    fn in_etcd(location: &str, tls: Option<&ClientConfig>) -> Result<Self> {
        Ok(Self { location: location.into(), ..Self::new(Arc::new(etcd::Etcd::new(location, tls)?)) })
    }

    /// The latest entry, as of some moment during this call.
    pub async fn latest(&self) -> Result<Option<Entry>> {
        self.watched(self.register.read()).await?.map(|bytes| decode(&bytes)).transpose()
    }

    /// Whether the latest entry is in an earlier format, so that the next would lock its writer's release out.
    pub async fn is_of_an_earlier_release(&self) -> Result<bool> {
        let latest = self.watched(self.register.read()).await?;
        Ok(latest.is_some_and(|bytes| !bytes.starts_with(&format::header(format::ENTRY))))
    }

    /// Keeps freeing the space of old entries. The leader runs this.
    pub async fn keep_compact(&self) -> Infallible {
        self.register.keep_compact().await
    }

    /// What is amiss with its servers though it works, for operators to see. Nothing else shows that until it stops.
    pub async fn warning(&self) -> Option<String> {
        let absentees = self.register.absentees().await.join(", ");
        let shortage =
            (!absentees.is_empty()).then(|| format!("etcd is short of members, as no answer comes from {absentees}"));
        let refusal = self.register.compaction_refusal().map(|why| {
            format!(
                "etcd refuses to compact its history ({why}), and commits will stop once that fills its quota: give this \
                 client the role root, or run etcd with --auto-compaction-retention"
            )
        });
        shortage.into_iter().chain(refusal).reduce(|first, second| format!("{first}; {second}"))
    }

    /// How its real requests fare, if badly.
    pub fn symptom(&self) -> Option<Symptom> {
        self.watch.symptom("the commit log")
    }

    /// Fails unless it can be read within `timeout`.
    pub async fn probe(&self, timeout: Duration) -> Result<()> {
        let read = |_| async { self.register.read().await.map(drop) };
        any_attempt(timeout, false, read).await.map_err(|error| error.unwrap_or(unavailable("it doesn't answer")))
    }

    async fn watched<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let _watched = self.watch.begin(());
        let answer = request.await;
        self.watch.ended(0, answer.as_ref().err().map(|error| &error.message));
        answer
    }

    /// Appends `entry`, trying until the log answers. False means that somebody else has written since the entry
    /// before it, either instead of this one or after it.
    pub async fn append(&self, entry: &Entry) -> bool {
        self.append_encoded(entry.number - 1, entry.number, encode(entry)).await
    }

    /// The same for an operator's command, which gives up in time, if the latest entry is `last`. Only a rebuild skips numbers.
    pub(crate) async fn append_for_a_command(&self, last: u64, entry: &Entry) -> Result<()> {
        // The timer is made only if the log doesn't answer at once, as the simulation's operator has no runtime.
        let given_up = async { tokio::time::sleep(COMMAND_TIMEOUT).await };
        tokio::select! {
            biased;
            has_won = self.append_encoded(last, entry.number, encode(entry)) => match has_won {
                true => Ok(()),
                false => Err(SqlState::UNAVAILABLE.error("somebody else has written to the commit log meanwhile")),
            },
            () = given_up => Err(unavailable("it has confirmed no write; run this again once it is sound")),
        }
    }

    /// Appends the `bytes` of entry `number`, which may be in any release's format, if the latest entry is `last`.
    async fn append_encoded(&self, last: u64, number: u64, bytes: Vec<u8>) -> bool {
        let mut in_doubt = false;
        loop {
            let error = match self.watched(self.register.swap(last, number, bytes.clone())).await {
                Ok(true) => return true,
                // The number is taken, perhaps by this very entry: an earlier attempt's answer was lost, or somebody
                // has appended it from the mirror.
                Ok(false) => match self.watched(self.register.read()).await {
                    Ok(latest) => return latest == Some(bytes),
                    Err(error) => error,
                },
                Err(error) => error,
            };
            if !in_doubt {
                tracing::warn!("entry {number} is in doubt, and will be tried until it is decided: {error}");
            }
            in_doubt = true;
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}

impl Document for Entry {
    const POSITIONAL_NAME: &str = "LogEntry";
}

/// An entry as it is stored: a header, the checksum of its record, and that record.
pub fn encode(entry: &Entry) -> Vec<u8> {
    let (header, body) = (format::header(format::ENTRY), tagged::encode(entry, Vec::new()));
    [&header[..], &checksum(&header, &body), &body].concat()
}

/// That of an entry. From format 27 on it covers the header too, so that damage can't turn one version into another.
pub fn checksum(header: &[u8], body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    if header >= b"SLOG0027".as_slice() {
        hasher.update(header);
    }
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

/// Reads what [`encode`] gave, in this release or an earlier one.
pub fn decode(bytes: &[u8]) -> Result<Entry> {
    const SUBJECT: &str = "an entry of the commit log";
    let (version, rest) = format::split_header(format::ENTRY, bytes, SUBJECT)?;
    match rest.split_first_chunk() {
        Some((stored, body)) if *stored == checksum(&bytes[..bytes.len() - rest.len()], body) => {
            format::decode(version, body)
        }
        _ => Err(SqlState::CORRUPT.error(format!("{SUBJECT} is damaged"))),
    }
}

fn unavailable(error: impl std::fmt::Display) -> Error {
    SqlState::UNAVAILABLE.error(format!("the commit log failed: {error}"))
}
