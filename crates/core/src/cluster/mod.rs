//! The cluster as a client's session sees it. A worker provides this; the SQL layer and the gateways use it.
//!
//! Any call may fail with `UNAVAILABLE`, which means that nothing happened. A write or a command may also fail with
//! `OUTCOME_UNKNOWN`.

mod lookup;
mod phases;
mod sessions;
mod status;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use std::time::SystemTime;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

pub use self::lookup::{Lookup, MAX_LOOKUP_BYTES, Top};
pub use self::phases::{PhaseTimes, ReadPhase};
pub use self::sessions::{SessionStatus, Sessions, Signal};
pub use self::status::{
    CacheStats, CommitStatus, Cost, Costs, Lag, NodeStatus, PartitionScan, Spent, Status, Stored, ViewStatus,
};
use crate::catalog::Relation;
use crate::clock::Uptime;
pub use crate::command::{Command, Outcome};
pub use crate::expr::Read;
use crate::subscription::ChangeFeedEvent;
use crate::write::{Put, Write};
use crate::{Catalog, Changes, Epoch, Error, Generation, Lineage, PeerAddress, RelationId, Result, Trailing};

/// The whole cluster, through one worker.
#[async_trait]
pub trait Cluster: Send + Sync {
    /// Pins the latest commit, as learnt after this call began.
    async fn snapshot(&self) -> Result<Arc<dyn Snapshot>>;

    /// The same, unless the commit log has been rebuilt elsewhere. Only the store can rule that out, so this is for logins
    /// and the cluster's status, which are needed most while the store is down; or else it must be confirmed.
    async fn unconfirmed_snapshot(&self) -> Result<Arc<dyn Snapshot>> {
        self.snapshot().await
    }

    /// The newest catalog that this worker has come across. It may be out of date, so no data may be shown on its word.
    fn last_known_catalog(&self) -> Option<Arc<Catalog>> {
        None
    }

    /// Whether a snapshot is known to have been the latest when it was asked for. If not, a new one may be.
    /// Fails if that can't be known of any.
    async fn vouches_for(&self, _snapshot: &dyn Snapshot) -> Result<bool> {
        Ok(true)
    }

    /// Waits a while until a leader has admitted this worker. Before that, its store may yet get another fingerprint.
    async fn await_admission(&self) -> Result<()> {
        Ok(())
    }

    /// Applies a statement. Returns how many rows it wrote, once its epoch is committed.
    async fn write(&self, write: Write) -> Result<u64>;

    /// Adds the `rows` that follow those of a `part` to its staging table. Returns once they have their place in the order of writes,
    /// with the wait for their commit. Both are `UNAVAILABLE` once the part's generation is over, whatever has become of the rows.
    async fn stage_rows(&self, _part: LoadPart, _rows: RecordBatch) -> Result<Acknowledgement> {
        Err(crate::SqlState::NOT_SUPPORTED.error("this cluster keeps no offsets"))
    }

    /// Where a `part` goes on in the generation of a `snapshot`. That must be a later one, in which nothing was written for the part.
    async fn resume_part(&self, _snapshot: &dyn Snapshot, _part: LoadPart) -> Result<LoadPart> {
        Err(crate::SqlState::NOT_SUPPORTED.error("this cluster keeps no offsets"))
    }

    /// Opens a producer's stream into a table, and fences any older one. Its `age` is how long ago its call may have
    /// reached this worker. It is `UNAVAILABLE` if another stream of the producer has arrived since, and was opened first.
    /// It is `FENCED` if the producer has ever had a token.
    async fn produce(&self, table: RelationId, producer: &str, age: Duration) -> Result<Box<dyn Producer>>;

    /// The same with a token from [`Self::next_offset`]. It is `FENCED` if a later one has been given out, whenever it arrives.
    async fn produce_with_token(
        &self,
        _table: RelationId,
        _producer: &str,
        _age: Duration,
        _token: u64,
    ) -> Result<Box<dyn Producer>> {
        Err(crate::SqlState::NOT_SUPPORTED.error("this cluster gives out no tokens"))
    }

    /// Fences a producer's streams, waits until all that they have had admitted is committed or lost, and returns the
    /// offset for its next batch, and a new fencing token.
    async fn next_offset(&self, _table: RelationId, _producer: &str, _age: Duration) -> Result<(u64, u64)> {
        Err(crate::SqlState::NOT_SUPPORTED.error("this cluster keeps no offsets"))
    }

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

    /// This worker's name, which it keeps through a restart.
    fn worker_name(&self) -> &str {
        ""
    }

    /// Lets other workers list and signal this worker's SQL sessions. Only the first call counts.
    fn publish_sessions(&self, _sessions: Arc<dyn Sessions>) {}

    /// The SQL sessions of all workers that answer.
    async fn sessions(&self) -> Result<Vec<SessionStatus>> {
        Ok(Vec::new())
    }

    /// Signals one of [`Self::sessions`], and returns whether it was still open.
    async fn signal(&self, _session: &SessionStatus, _signal: Signal) -> Result<bool> {
        Ok(false)
    }

    /// The pids that this worker's sessions must have, so that other workers can tell whose they are.
    fn session_pids(&self) -> std::ops::RangeInclusive<i32> {
        1..=i32::MAX
    }

    /// Passes the protocol's cancel request on to the other worker whose session it names. As in PostgreSQL, it has no result.
    async fn forward_cancel(&self, _pid: i32, _secret: i32) {}

    /// Lets sessions on any worker have tasks run on this one. Only the first call counts.
    fn publish_task_runner(&self, _runner: Arc<dyn TaskRunner>) {}

    /// Has a worker's [`TaskRunner`] answer a task. After an error, any part of it may have been done.
    async fn run_task(&self, _worker: &PeerAddress, _task: Bytes) -> Result<Bytes> {
        Err(crate::SqlState::NOT_SUPPORTED.error("this cluster runs no tasks"))
    }

    /// Fails, with the reason, while this worker is left out of the cluster for a fault. Clients had better go to another.
    fn check_included(&self) -> Result<()> {
        Ok(())
    }

    /// How this worker's caches are doing.
    fn cache_stats(&self) -> CacheStats {
        CacheStats::default()
    }
}

/// One worker's part in statements that all workers carry out. Its gateway provides this, and only gateways know the encoding.
pub trait TaskRunner: Send + Sync {
    /// Answers a task. Dropping the future stops it.
    fn run(self: Arc<Self>, task: Bytes) -> BoxFuture<'static, Result<Bytes>>;
}

/// One committed epoch. Its objects are kept for as long as it, or any of its streams, is.
#[async_trait]
pub trait Snapshot: Send + Sync {
    /// The epoch.
    fn epoch(&self) -> Epoch;

    /// The commit log's latest generation when it was taken.
    fn generation(&self) -> Generation {
        Generation(0)
    }

    /// The history that has led to it. Whoever keeps its place outside the cluster keeps a [`Position`](crate::Position).
    fn lineage(&self) -> Lineage {
        Lineage::default()
    }

    /// When its barrier was sent, by the leader's wall clock.
    fn time(&self) -> SystemTime;

    /// The cluster's uptime then.
    fn uptime(&self) -> Uptime;

    /// A time that has passed, even if a clock is wrong.
    fn confirmed_time(&self) -> SystemTime;

    /// The time by which rows expire. It has passed even if all nodes have just started with a clock that is ahead.
    fn retention_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH
    }

    /// The catalog as of then.
    fn catalog(&self) -> &Arc<Catalog>;

    /// The ready views that trail then, and so can't be read.
    fn trailing(&self) -> Option<&Trailing> {
        None
    }

    /// Whether a view is readable then, or has ever been.
    fn has_had_readable(&self, _view: RelationId) -> bool {
        false
    }

    /// The earlier commit that has a trailing view's last whole result, if there is one.
    async fn last_whole(&self, _view: RelationId) -> Result<Option<Arc<dyn Snapshot>>> {
        Ok(None)
    }

    /// The selected rows, in streams that can be polled in parallel. Their columns have no names.
    ///
    /// Fails with `NOT_READY` for an unfinished or trailing view, and with its query's error for a view that has one.
    async fn read(&self, read: Read) -> Result<Vec<BoxStream<'static, Result<RecordBatch>>>>;

    /// The error that [`Self::read`] gives for all columns, for each of the `relations` that has a lasting one. They must include
    /// all that they read. It reads no rows of healthy relations, and leaves out what the store doesn't tell within a second.
    async fn unreadable(&self, _relations: BTreeSet<RelationId>) -> BTreeMap<RelationId, Error> {
        BTreeMap::new()
    }

    /// Reads a table's stored rows, even while its source makes it unreadable. This is for its connector.
    async fn read_unchecked(&self, read: Read) -> Result<Vec<BoxStream<'static, Result<RecordBatch>>>> {
        self.read(read).await
    }

    /// All the rows of a lookup, in no order; or `None` if no key or index leads to them, or they prove to be many.
    ///
    /// Fails as [`Self::read`] does.
    async fn look_up(&self, _lookup: &Lookup) -> Result<Option<RecordBatch>> {
        Ok(None)
    }

    /// A relation's changes from the epoch `since` to this one; or without, all its rows. It ends with progress to this one.
    ///
    /// Fails as [`Self::read`] does, and with `SNAPSHOT_TOO_OLD` if the changes are not retained.
    async fn change_feed(
        &self,
        relation: RelationId,
        since: Option<Epoch>,
    ) -> Result<BoxStream<'static, Result<ChangeFeedEvent>>>;

    /// About `rows` random rows of a relation, with these columns. By default the relation seems to be empty.
    async fn sample(&self, _relation: RelationId, _columns: Vec<usize>, _rows: usize) -> Result<Sample> {
        Ok(Sample::default())
    }

    /// How many workers the cluster has, and how many threads each of them.
    fn workers_and_threads(&self) -> (usize, usize) {
        (1, 1)
    }

    /// How something is or would be run, in lines for people to read.
    async fn explain(&self, subject: Subject) -> Result<Vec<String>>;

    /// What each relation that has anything in the store has there.
    async fn storage(&self) -> Result<BTreeMap<RelationId, Stored>>;
}

/// What [`Snapshot::explain`] is asked about.
pub enum Subject {
    /// A materialized view or an index. It needn't be in the catalog, though all that it reads is.
    View(Relation, Figures),
    /// A read.
    Read(Read),
}

/// Which figures are shown beside a view's operators.
#[derive(Clone, Copy, Debug)]
pub enum Figures {
    /// None.
    None,
    /// What its backfill would take now, judging by samples of what it reads.
    Estimated,
    /// What this view, which it is, has taken so far.
    Measured(RelationId),
}

/// Random rows of a relation, for the planner.
#[derive(Serialize, Deserialize)]
pub struct Sample {
    /// The rows. Their weights mean nothing.
    pub rows: Changes,
    /// About how many rows they were drawn from.
    pub relation_rows: u64,
    /// Whether a worker's part of the relation is too large for its memory cache, so that each scan reads the disk.
    pub is_beyond_memory: bool,
}

impl Default for Sample {
    fn default() -> Self {
        let rows = Changes { columns: Vec::new(), weights: Vec::new().into() };
        Self { rows, relation_rows: 0, is_beyond_memory: false }
    }
}

/// Resolves to the first commit that covers a batch.
pub type Acknowledgement = BoxFuture<'static, Result<Epoch>>;

/// The most batches of a stream whose acknowledgements may be outstanding. That is enough for a thousand a second while
/// commits stall for four minutes.
pub const MAX_UNACKNOWLEDGED: usize = 1 << 18;

/// A hash of a batch's values, as its producer sent them.
pub type Digest = std::num::NonZeroU64;

/// The half of a [`Digest`] that depends on the batch alone, and so matches whatever has become of its table's columns.
/// The other half goes by their types, and so matches a time that comes as text in place of a number.
pub const BY_FORM: u64 = u32::MAX as u64;

/// A sequence of a bulk load's rows, which one worker at a time writes, and how far that has come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LoadPart {
    /// See [`Command::StageLoad`].
    pub staging: RelationId,
    /// Tells it from the load's other parts.
    pub number: usize,
    /// The only one in which it may be written.
    pub generation: Generation,
    /// How many of its rows have been written.
    pub rows: u64,
}

/// One batch of a [`Producer`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamBatch {
    /// Its rows, in the table's columns.
    pub put: Put,
    /// Tells it from any other batch under the same offset.
    pub digest: Digest,
    /// What a release before format 34 has stored in its place, if it has applied the same batch in the same Arrow types.
    pub digest_as_sent: Digest,
}

impl StreamBatch {
    /// Whether it has the values of the batch whose digest is `applied`.
    pub fn repeats(&self, applied: Digest) -> bool {
        let differing = applied.get() ^ self.digest.get();
        differing & BY_FORM == 0 || differing & !BY_FORM == 0 || applied == self.digest_as_sent
    }
}

/// One stream of batches into a table.
#[async_trait]
pub trait Producer: Send {
    /// Is cancelled as soon as this worker hears that a newer stream has opened, which may be long before that is committed.
    fn superseded(&self) -> CancellationToken {
        CancellationToken::new()
    }

    /// A stream fences older ones as it opens. This acknowledgement says that no recovery can undo that. It comes before that of any
    /// batch, and whether or not anyone asks for it.
    async fn takeover(&mut self) -> Result<Acknowledgement> {
        Ok(Box::pin(std::future::ready(Ok(Epoch::default()))))
    }

    /// Returns once the batch has its place in the order of writes, which takes a while if the cluster is overloaded.
    ///
    /// A batch that was already applied is skipped and acknowledged. Any other under an old offset is an
    /// `INVALID_ARGUMENT`, and so is a gap. After a newer stream has opened, everything is `FENCED`.
    /// A batch whose binding doesn't hold is `POSTPONED`, and can be sent anew.
    async fn send(&mut self, offset: u64, batch: StreamBatch) -> Result<Acknowledgement>;

    /// Sends batches whose offsets are consecutive, and yields what [`Self::send`] would for each. They may travel together,
    /// so that a backlog of small batches doesn't cost a round trip for each. The caller must stop at the first error.
    fn send_all(&mut self, batches: Vec<(u64, StreamBatch)>) -> BoxStream<'_, Result<Acknowledgement>> {
        Box::pin(futures::stream::unfold((self, batches.into_iter()), |(this, mut batches)| async move {
            let (offset, batch) = batches.next()?;
            Some((this.send(offset, batch).await, (this, batches)))
        }))
    }
}
