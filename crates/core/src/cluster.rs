//! The cluster as a client's session sees it. A worker provides this; the SQL layer and the gateways use it.
//!
//! Any call may fail with `UNAVAILABLE`, which means that nothing happened. A write or a command may also fail with
//! `OUTCOME_UNKNOWN`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::array::RecordBatch;
use async_trait::async_trait;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};

use crate::catalog::{Noun, Relation, ViewState};
use crate::expr::Selection;
use crate::source::{Slot, SourceState};
use crate::subscription::{News, Retention};
use crate::user::{Role, UserChange};
use crate::write::{Put, Write};
use crate::{Addresses, Catalog, Epoch, Generation, Partition, RelationId, Result};

/// The whole cluster, through one worker.
#[async_trait]
pub trait Cluster: Send + Sync {
    /// Pins the latest commit, as learnt after this call began.
    async fn snapshot(&self) -> Result<Arc<dyn Snapshot>>;

    /// Applies a statement. Returns how many rows it wrote, once its epoch is committed.
    async fn write(&self, write: Write) -> Result<u64>;

    /// Opens a producer's stream into a table, and fences any older one.
    async fn produce(&self, table: RelationId, producer: &str) -> Result<Box<dyn Producer>>;

    /// Has the coordinator carry out a command.
    async fn command(&self, command: Command) -> Result<Outcome>;

    /// Waits until this worker has heard of a commit after `epoch`.
    async fn commit_after(&self, epoch: Epoch);

    /// The present state of things. Which views there are, and whether they are ready or have failed, is as committed.
    async fn status(&self) -> Result<Status>;

    /// The present state of the scans of the views in the [`Status`], asked of all workers.
    async fn scans(&self) -> Result<Vec<PartitionScan>>;

    /// What each view costs, as of a moment ago. It is empty while that can't be learnt quickly.
    async fn costs(&self) -> Arc<Costs> {
        Arc::default()
    }
}

/// One committed epoch. Its objects are kept for as long as it, or any of its streams, is.
#[async_trait]
pub trait Snapshot: Send + Sync {
    /// The epoch.
    fn epoch(&self) -> Epoch;

    /// When its barrier was sent.
    fn time(&self) -> SystemTime;

    /// The catalog as of then.
    fn catalog(&self) -> &Arc<Catalog>;

    /// The selected rows, in streams that can be polled in parallel. Their columns have no names.
    ///
    /// Fails with `NOT_READY` for an unfinished view, and with its query's error for a view that has one.
    async fn read(&self, read: Read) -> Result<Vec<BoxStream<'static, Result<RecordBatch>>>>;

    /// A relation's changes from the epoch `since` to this one; or without, all its rows. It ends with progress to this one.
    ///
    /// Fails as [`Self::read`] does, and with `SNAPSHOT_TOO_OLD` if the changes are not retained.
    async fn news(&self, relation: RelationId, since: Option<Epoch>) -> Result<BoxStream<'static, Result<News>>>;

    /// How something is or would be run, in lines for people to read.
    fn explain(&self, subject: Subject) -> Vec<String>;

    /// What each relation that has anything in the store has there.
    async fn storage(&self) -> Result<BTreeMap<RelationId, Stored>>;
}

/// What [`Snapshot::explain`] is asked about.
pub enum Subject {
    /// A materialized view or an index. It needn't be in the catalog, though all that it reads is.
    View(Relation),
    /// A read.
    Read(Read),
}

/// A row of `seamline.storage`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stored {
    /// The bytes of the relation's own rows.
    pub rows_bytes: u64,
    /// The bytes of all else that it keeps, to maintain them.
    pub state_bytes: u64,
}

/// What to read of a relation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// A table or a view, or [`RelationId::OFFSETS`].
    pub relation: RelationId,
    /// The rows, in terms of all its columns.
    pub selection: Selection,
    /// The columns to return.
    pub columns: Vec<usize>,
}

/// Resolves to the first commit that covers a batch.
pub type Acknowledgement = BoxFuture<'static, Result<Epoch>>;

/// One stream of batches into a table.
#[async_trait]
pub trait Producer: Send {
    /// Returns once the batch has its place in the order of writes, which takes a while if the cluster is overloaded.
    ///
    /// An offset that was already applied is skipped and acknowledged. A gap is an `INVALID_ARGUMENT`; after a newer
    /// stream has opened, everything is `FENCED`.
    async fn send(&mut self, offset: u64, batch: Put) -> Result<Acknowledgement>;
}

/// A request to the coordinator. All but the holds return once they are committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Adds a table, or a view in the state `Queued`.
    Create {
        /// What to add.
        relation: Relation,
        /// Whether a name in use is skipped instead of being an error.
        if_not_exists: bool,
    },
    /// Adds a table that has a source, with the table for its rejects.
    CreateSource {
        /// What to add.
        relation: Relation,
        /// The slot that it names. If other tables follow a slot in that database, it joins them instead.
        slot: Option<Box<Slot>>,
        /// Whether a name in use is skipped instead of being an error.
        if_not_exists: bool,
    },
    /// Moves a source on. One that is gone, or further on, is skipped.
    SetSourceState(RelationId, SourceState),
    /// Removes a slot that no table follows.
    ForgetSlot(String),
    /// Adds a view, in place of any of the same name and kind, which nothing may depend on. A materialized one has a
    /// name of its own until it is ready; only then does the old one go.
    Replace(Relation),
    /// Renames a relation, or a column of one that no view names.
    Rename {
        /// The relation's name.
        name: String,
        /// What it is. As in PostgreSQL, any relation passes for a table here.
        noun: Noun,
        /// Whether an unknown name is skipped instead of being an error.
        if_exists: bool,
        /// The column, if that is what is renamed.
        column: Option<String>,
        /// The new name.
        to: String,
    },
    /// Carries out commands in order, all or none.
    Together(Vec<Command>),
    /// Removes relations, all or none.
    Drop {
        /// Their names.
        names: Vec<String>,
        /// What they are.
        noun: Noun,
        /// Whether an unknown name is skipped instead of being an error.
        if_exists: bool,
        /// Whether the views that read them go too.
        cascade: bool,
    },
    /// Removes a relation that is not yet ready, with the views queued behind it. One that is ready or gone is skipped.
    Cancel(RelationId),
    /// Sets or lifts the rate limit of the view with this name.
    SetRateLimit(String, Option<u64>),
    /// Begins or renews the keeping of a relation's changes. One that is gone is skipped.
    Retain(RelationId, Retention),
    /// Commits an epoch that ends after this call.
    Flush,
    /// Stops or resumes commits while barriers go on, as a stalled store would. For drills; a recovery resumes them.
    HoldCommits(bool),
    /// Begins or ends a source's transaction that spans epochs. While any is open, nothing at all commits.
    HoldForSource(Generation, bool),
    /// Adds, changes or removes the user with this name.
    User(String, UserChange),
}

impl Command {
    /// The least role with which `user` may ask for it. A view can be built again, which a table can't.
    pub fn role(&self, user: &str) -> Role {
        match self {
            Self::Flush | Self::Retain(..) => Role::Reader,
            Self::User(name, UserChange::Alter(None, _)) if name == user => Role::Reader,
            Self::Create { relation, .. } if relation.noun() != Noun::Table => Role::Writer,
            Self::Drop { noun: Noun::Table, .. } | Self::Rename { noun: Noun::Table, .. } => Role::Admin,
            Self::Together(commands) => commands.iter().map(|command| command.role(user)).max().unwrap_or(Role::Reader),
            Self::Drop { .. } | Self::Rename { .. } | Self::Replace(_) | Self::Cancel(_) | Self::SetRateLimit(..) => {
                Role::Writer
            }
            Self::Create { .. } | Self::HoldCommits(_) | Self::User(..) => Role::Admin,
            Self::CreateSource { .. } | Self::SetSourceState(..) | Self::ForgetSlot(_) | Self::HoldForSource(..) => {
                Role::Admin
            }
        }
    }
}

/// What a [`Command`] did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    /// The relations that it created or dropped.
    pub relations: Vec<RelationId>,
    /// What the user should be told, such as what was skipped.
    pub notices: Vec<String>,
}

/// The state of the cluster, for people to read.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// All views, by their ids. One is `Ready` only once that is committed.
    pub views: Vec<ViewStatus>,
    /// All nodes that it knows.
    pub nodes: Vec<NodeStatus>,
    /// The recent commits, oldest first.
    pub commits: Vec<CommitStatus>,
    /// The tables whose sources are down, each with the reason that some worker gives.
    pub sources_down: BTreeMap<RelationId, String>,
    /// See [`Command::HoldCommits`]. Views are then listed before they are committed, so that a drill can follow them.
    pub commits_are_held: bool,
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
    /// In this generation.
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
    /// What has lately gone wrong in its use of the store.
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
