//! The door through which a source's connector writes.
//!
//! A connector runs on a worker for the length of one generation, and can write only to that generation. So one that
//! has been replaced needs no fencing: nothing that it admits will ever commit. Each [`Batch`] lies in one epoch with
//! the offsets that it reaches, so its successor starts from the offsets in the last commit.

use std::sync::Arc;

use async_trait::async_trait;

use crate::cluster::{Acknowledgement, Command, Lag, Snapshot};
use crate::write::{RowSizes, Write};
use crate::{Epoch, LargestWorkers, ObjectName, RelationId, Result};

/// Writes to any number of tables, which go into one epoch together with the offsets that they reach.
#[derive(Debug, Default)]
pub struct Batch {
    /// In order. Those to tables that have been dropped are skipped.
    pub writes: Vec<Write>,
    /// By table and producer.
    pub offsets: Vec<(RelationId, String, Offset)>,
}

/// How far a table has read one producer.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Offset {
    /// As the producer counts.
    pub last: u64,
    /// What the connector found there. An upstream that has been restored or made anew issues the same numbers again, and
    /// this tells its history from the one that was read.
    pub history_token: Vec<u8>,
}

impl From<u64> for Offset {
    fn from(last: u64) -> Self {
        Self { last, history_token: Vec::new() }
    }
}

/// One worker in one generation, as its connectors see it. Once that has ended, every call fails with `UNAVAILABLE`.
#[async_trait]
pub trait SourceWriter: Send + Sync {
    /// Whether the work with this number falls to this worker. Numbers in a row fall to each worker in turn.
    fn is_mine(&self, number: u64) -> bool;

    /// The latest commit. It also proves that, when this call began, no later generation had started.
    async fn snapshot(&self) -> Result<Arc<dyn Snapshot>>;

    /// Waits until a commit may have another catalog than that of `epoch`.
    async fn catalog_changed(&self, epoch: Epoch);

    /// Whether a table's columns are being altered after `epoch`, or have been. It is true before any client hears of that.
    fn alters_columns(&self, table: RelationId, epoch: Epoch) -> bool;

    /// The bytes of writes that make an ordinary epoch on this worker. No batch should have many more.
    fn epoch_bytes(&self) -> usize;

    /// As of this generation.
    fn largest_workers(&self) -> LargestWorkers;

    /// What the rows of a batch are to count for, at least.
    fn row_sizes(&self) -> RowSizes;

    /// Fails if the write would meet damaged rows, provided that an epoch has lately met any.
    async fn try_write(&self, write: &Write) -> Result<()>;

    /// Returns once the batch has its place in the order of writes, which takes a while if the cluster is overloaded.
    /// If the call is dropped, or [`Self::try_write`] fails for one of its writes, the batch has none.
    async fn admit(&self, batch: Batch) -> Result<Acknowledgement>;

    /// Ends the generation, which is the only way to take back [staged](crate::write::Replay::is_staged) writes. Nothing that is
    /// admitted after this call will commit.
    fn break_off(&self);

    /// A new name for an object in the bucket that no commit will name. It is kept until the generation has ended.
    fn scratch_object(&self) -> ObjectName;

    /// Asks for an early commit of what has been admitted, as a waiting statement does.
    fn hasten(&self);

    /// Has a command about a source carried out in this generation, and returns once that is committed.
    async fn amend(&self, command: Command) -> Result<()>;

    /// See [`Command::DetachSource`]. Returns once that is committed, which is for all `tables` at once.
    async fn detach(&self, tables: &[RelationId], store: &str) -> Result<()>;

    /// Takes a slot that is gone from its database out of the catalog.
    async fn forget_slot(&self, name: &str) -> Result<()>;

    /// Says why this worker can't reach a table's source, or that it can again.
    fn report(&self, table: RelationId, trouble: Option<String>);

    /// Says how far this worker's part of a source or a sink is behind, or that it has no part. The age grows until the next report.
    fn report_lag(&self, relation: RelationId, lag: Option<Lag>);

    /// Waits until the generation has ended.
    async fn ended(&self);
}
