//! Tables that another system feeds, and the door through which its connector writes.
//!
//! A connector runs on a worker for the length of one generation, and can write only to that generation. So one that
//! has been replaced needs no fencing: nothing that it admits will ever commit. Each [`Batch`] lies in one epoch with
//! the offsets that it reaches, so its successor starts from the offsets in the last commit.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use async_trait::async_trait;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::catalog::{Column, Kind, Relation};
use crate::cluster::{Acknowledgement, Snapshot};
use crate::write::Write;
use crate::{Epoch, RelationId, Result};

/// Where a table's rows come from, if not from clients.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    /// `kafka` or `postgres`.
    pub connector: String,
    /// The options that it was created with, as anyone may see them: those that are secret are masked.
    pub options: Vec<(String, String)>,
    /// What its connector needs to know.
    pub settings: Secret,
    /// The name of its [`Slot`], if it follows a database's log.
    pub slot: Option<String>,
    /// How far it has come.
    pub state: SourceState,
}

/// Its options, as `WITH` takes them.
impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let option = |(name, value): &(String, String)| format!("{name} = '{}'", value.replace('\'', "''"));
        f.write_str(&self.options.iter().map(option).collect::<Vec<_>>().join(", "))
    }
}

/// How far a source has come. It only moves down this list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceState {
    /// Its rows are not yet those of any one moment upstream, so they can't be read.
    Copying,
    /// Readable.
    Ready,
    /// It can't follow upstream any more, for this reason. Neither it nor its views can be read.
    Stopped(String),
}

/// A place in a database's log, which all tables of that database share. It stays in the catalog after the last of
/// them, until the database has been told to keep its log no longer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slot {
    /// Which database it is in.
    pub database: String,
    /// How to reach that, as the newest of its tables does.
    pub settings: Secret,
}

/// Text that may hold a password, and so prints as nothing.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}

/// The table that takes what the source of `table` can't decode. The two are created and dropped together.
pub fn rejects_of(table: RelationId) -> RelationId {
    RelationId(table.0 + 1)
}

/// The definition of that table, for a source with this name.
pub fn rejects_table(source: &str) -> Relation {
    const SUFFIX: &str = "_rejected";
    const MAX_NAME_BYTES: usize = 63;
    let columns = [
        ("producer", DataType::Utf8, "text"),
        ("source_offset", DataType::Int64, "bigint"),
        ("reason", DataType::Utf8, "text"),
        ("key", DataType::Binary, "bytea"),
        ("message", DataType::Binary, "bytea"),
        ("rejected_at", DataType::Timestamp(TimeUnit::Microsecond, None), "timestamp with time zone"),
    ];
    let column = |(name, data_type, sql_type): (&str, _, &str)| Column {
        name: name.into(),
        data_type,
        sql_type: sql_type.into(),
        not_null: false,
        default: None,
    };
    Relation {
        name: format!("{}{SUFFIX}", &source[..source.floor_char_boundary(MAX_NAME_BYTES - SUFFIX.len())]),
        columns: columns.map(column).into(),
        kind: Kind::Table { key: Vec::new() },
        source: None,
    }
}

/// Writes to any number of tables, which go into one epoch together with the offsets that they reach.
#[derive(Debug, Default)]
pub struct Batch {
    /// In order. Those to tables that have been dropped are skipped.
    pub writes: Vec<Write>,
    /// By table and producer.
    pub offsets: Vec<(RelationId, String, u64)>,
}

/// One worker in one generation, as its connectors see it. Once that has ended, every call fails with `UNAVAILABLE`.
#[async_trait]
pub trait Inlet: Send + Sync {
    /// Whether the work with this number falls to this worker. Numbers in a row fall to each worker in turn.
    fn is_mine(&self, number: u64) -> bool;

    /// The latest commit. It also proves that, when this call began, no later generation had started.
    async fn snapshot(&self) -> Result<Arc<dyn Snapshot>>;

    /// Waits until a commit may have another catalog than that of `epoch`.
    async fn catalog_changed(&self, epoch: Epoch);

    /// Returns once the batch has its place in the order of writes, which takes a while if the cluster is overloaded.
    /// If the call is dropped, the batch has none.
    async fn admit(&self, batch: Batch) -> Result<Acknowledgement>;

    /// Lets epochs pass, but none commit, until the future that this returns is awaited. So a commit has all that is
    /// admitted in between, or none of it. Dropping that future, or this call, ends the generation.
    async fn hold_commits(&self) -> Result<BoxFuture<'static, Result<()>>>;

    /// Asks for an early commit of what has been admitted, as a waiting statement does.
    fn hasten(&self);

    /// Moves a source on, and returns once that is committed.
    async fn set_state(&self, table: RelationId, state: SourceState) -> Result<()>;

    /// Takes a slot that is gone from its database out of the catalog.
    async fn forget_slot(&self, name: &str) -> Result<()>;

    /// Says why this worker can't reach a table's source, or that it can again.
    fn report(&self, table: RelationId, trouble: Option<String>);

    /// Waits until the generation has ended.
    async fn ended(&self);
}
