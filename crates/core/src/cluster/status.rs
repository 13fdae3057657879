//! What the cluster tells of itself, in the schema `seamline`, the metrics and the console.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::phases::PhaseTimes;
use crate::catalog::ViewState;
use crate::{Addresses, Epoch, Partition, RelationId};

/// The state of the cluster, for people to read.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// The leader's clock, by which barriers are dated too.
    pub at: Option<SystemTime>,
    /// All views, by their ids. One is `Ready` only once that is committed.
    pub views: Vec<ViewStatus>,
    /// All nodes that it knows.
    pub nodes: Vec<NodeStatus>,
    /// When the last commit's barrier was sent, perhaps by an earlier leader.
    pub last_barrier_at: Option<SystemTime>,
    /// Its own recent commits, oldest first.
    pub commits: Vec<CommitStatus>,
    /// Those of the last of these commits that had a data epoch.
    pub phases: Vec<PhaseTimes>,
    /// The tables whose sources are down, each with the reason that some worker gives.
    pub sources_down: BTreeMap<RelationId, String>,
    /// That of each source and sink of which some worker has told one.
    pub lags: BTreeMap<RelationId, Lag>,
    /// For each sink and each readable source: its lag, or if this leader has never known that, the time that it has waited for it.
    pub behind_for: BTreeMap<RelationId, Duration>,
    /// See [`Command::HoldCommits`](super::Command::HoldCommits). Views are then listed before they are committed, so that a drill can follow them.
    pub commits_are_held: bool,
}

/// How far a table is behind its source, or a sink behind its relation.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lag {
    /// It is known to have all that there was so long ago.
    pub age: Duration,
    /// The offsets of a Kafka topic that are not committed yet.
    pub messages: Option<u64>,
}

impl Lag {
    /// Its age, unless no bound is known for that.
    pub fn known_age(&self) -> Option<Duration> {
        Some(self.age).filter(|&age| age < Duration::MAX)
    }

    /// Takes in another worker's part.
    pub fn add(&mut self, part: Self) {
        self.age = self.age.max(part.age);
        self.messages = self.messages.into_iter().chain(part.messages).reduce(u64::saturating_add);
    }
}

/// A row of `seamline.views`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewStatus {
    /// The view's id.
    pub id: RelationId,
    /// Its name.
    pub name: String,
    /// How far it is built.
    pub state: ViewState,
    /// The upstream rows scanned so far.
    pub rows_scanned: u64,
    /// An estimate of all that there are to scan.
    pub rows_total: u64,
    /// An estimate of the time left.
    pub eta_seconds: Option<f64>,
    /// What holds it back, if anything does.
    pub throttled_by: Option<String>,
    /// Whether it is ready, but has been left out of the latest commit for being too costly.
    pub is_trailing: bool,
    /// The age of its latest result, if it is ready: the time since the barrier of the last commit that had it whole.
    pub staleness: Option<Duration>,
}

/// For each view, its [`Cost`].
pub type Costs = BTreeMap<RelationId, Cost>;

/// What one view costs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cost {
    /// On its backfill and its upkeep.
    pub spent: Spent,
    /// What its rows and its state take up in the store.
    pub bytes: u64,
}

/// Processor time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Spent {
    /// Since the workers started.
    pub total: Duration,
    /// How many cores it has kept busy over the last seconds.
    pub cores: f64,
}

impl std::ops::AddAssign for Spent {
    fn add_assign(&mut self, other: Self) {
        self.total += other.total;
        self.cores += other.cores;
    }
}

/// A row of `seamline.nodes`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's name.
    pub name: String,
    /// `worker` or `coordinator`.
    pub role: String,
    /// What it is doing, such as `active`.
    pub state: String,
    /// Whether it is the coordinator in charge.
    pub is_leader: bool,
    /// How many partitions it owns.
    pub partitions: usize,
    /// Where it is reached.
    pub addresses: Addresses,
    /// Why it is left out, or what has lately gone wrong in its use of the store. For the leader, why commits have stalled.
    pub error: Option<String>,
}

/// A row of `seamline.commits`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitStatus {
    /// The epoch.
    pub epoch: Epoch,
    /// When its barrier was sent.
    pub barrier_at: SystemTime,
    /// When the commit log took it.
    pub committed_at: SystemTime,
    /// The changes to tables since the commit before.
    pub row_count: u64,
    /// The longest that all workers took to run an epoch since then.
    pub slowest_epoch: Duration,
    /// The objects that they have written since then.
    pub object_count: u64,
    /// The size of all its manifests.
    pub manifest_bytes: u64,
    /// For how long backpressure had been holding back the writers of some table. It may lack changes that are so much older
    /// than its barrier.
    pub held_back: Duration,
}

/// A row of `seamline.backfill_partitions`: one partition of one input of an unfinished view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionScan {
    /// The view's name.
    pub view: String,
    /// The name of the table or view that it scans.
    pub upstream: String,
    /// The partition.
    pub partition: Partition,
    /// The name of the worker that scans it.
    pub worker: String,
    /// The key at which the scan goes on, for people to read; none before it starts and after it ends.
    pub position: Option<String>,
    /// Whether the partition is all covered.
    pub done: bool,
    /// The rows scanned so far.
    pub rows_scanned: u64,
}

/// A row of `seamline.storage`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stored {
    /// The bytes of the relation's own rows.
    pub rows_bytes: u64,
    /// The bytes of all else that it keeps, to maintain them.
    pub state_bytes: u64,
}

/// One worker's caches, since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct CacheStats {
    /// What its memory cache holds now.
    pub memory_bytes: u64,
    /// The blocks and indexes that were read from its disk cache.
    pub disk_reads: u64,
    /// Their size.
    pub disk_bytes: u64,
    /// The segments or lone blocks that were fetched from the bucket. Neighbours may have come in one request.
    pub bucket_reads: u64,
    /// Their size.
    pub bucket_bytes: u64,
}
