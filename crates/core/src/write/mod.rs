//! What clients ask of tables. Unlike changes, writes don't add: their order matters.
//!
//! A write lies wholly inside one epoch, and takes effect on all its partitions or on none. Its rows have the table's
//! columns as they are or once were, in order and with just their types, and have been checked against `NOT NULL`. A
//! put may have the type `Null` in the place of an added column: its rows then get that column's missing value.

mod digest;
mod row_map;
mod transaction;

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, Mutex, RwLock};

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use serde::{Deserialize, Serialize};

pub use self::digest::Digest;
pub use self::row_map::{RowKey, RowMap};
pub use self::transaction::{BulkWrite, Layer, Operation, Seen, Step, Transaction, concurrent_update, passing};
use crate::binding::Binding;
use crate::catalog::Relation;
use crate::expr::{Expr, Selection};
use crate::{Epoch, Error, RelationId, Result, SqlState};

/// The type of the key that each row gets in a table without a primary key. It is stored after the table's columns.
pub const HIDDEN_KEY: DataType = DataType::Decimal128(38, 0);

/// How many new rows are computed before their size is checked, as each may be far larger than the old.
pub const NEW_ROWS_AT_ONCE: usize = 4096;

/// A SQL transaction's place among those that compete for rows: the epoch that it first read, and its session's process id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket(pub Epoch, pub i32);

/// One statement, one transaction, or one batch of a stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Write {
    /// One that doesn't look at what is there.
    Put(Put),
    /// One that does.
    Dml(Dml),
    /// A stretch of another database's log.
    Replay(Replay),
    /// Several statements. It counts as writing no rows.
    Transaction(Transaction),
}

impl Write {
    /// The tables that it writes to. One may come more than once.
    pub fn tables(&self) -> Vec<RelationId> {
        match self {
            Self::Put(put) | Self::Replay(Replay { put, .. }) => vec![put.table],
            Self::Dml(dml) => vec![dml.table],
            Self::Transaction(Transaction { bulk, steps, puts, .. }) => {
                let others = puts.iter().map(|put| put.table);
                steps.keys().copied().chain(others).chain(bulk.iter().map(BulkWrite::table)).collect()
            }
        }
    }

    /// What it takes for granted. It does nothing in an epoch whose catalog says otherwise.
    pub fn binding(&self) -> &Binding {
        match self {
            Self::Put(put) | Self::Replay(Replay { put, .. }) => &put.binding,
            Self::Dml(dml) => &dml.binding,
            Self::Transaction(transaction) => &transaction.binding,
        }
    }

    /// With one, it waits for the rows that older transactions have [reserved](Transaction::reserve_for).
    pub fn ticket(&self) -> Option<Ticket> {
        match self {
            Self::Put(put) | Self::Replay(Replay { put, .. }) => put.ticket,
            Self::Dml(dml) => dml.ticket,
            Self::Transaction(transaction) => transaction.ticket,
        }
    }

    /// See [`Transaction::bulk_counts`]. Any other write has none.
    pub fn bulk_counts(&self) -> Arc<Mutex<Vec<u64>>> {
        if let Self::Transaction(transaction) = self { transaction.bulk_counts.clone() } else { Arc::default() }
    }

    /// See [`Self::ticket`].
    pub fn set_ticket(&mut self, ticket: Option<Ticket>) {
        match self {
            Self::Put(put) | Self::Replay(Replay { put, .. }) => put.ticket = ticket,
            Self::Dml(dml) => dml.ticket = ticket,
            Self::Transaction(transaction) => transaction.ticket = ticket,
        }
    }

    /// The same write, on the further condition that `binding` holds.
    pub fn bound(mut self, binding: Binding) -> Self {
        match &mut self {
            Self::Put(put) | Self::Replay(Replay { put, .. }) => put.binding.merge(binding),
            Self::Dml(dml) => dml.binding.merge(binding),
            Self::Transaction(transaction) => transaction.binding.merge(binding),
        }
        self
    }
}

/// Rows that each replace, or remove, whatever has their key. They apply in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Put {
    /// The table.
    pub table: RelationId,
    /// The rows.
    #[serde(with = "crate::ipc::batch")]
    pub rows: RecordBatch,
    /// For each row, whether it removes its key; or empty, if none does. The table must have a primary key, or be
    /// a [bag](crate::catalog::Relation::is_bag).
    pub deletes: Vec<bool>,
    /// For each row, whether its key must be free, as it has a generated number or its client [only adds](Binding::only_adds); or
    /// empty, if none must. If such a row would replace another, nothing is written. So any offset must be in one transaction with it.
    pub generated: Vec<bool>,
    /// The names by which its writer found the table and the columns. One that comes with an offset must have none
    /// when it is admitted, as an epoch can't leave it out.
    pub binding: Binding,
    /// See [`Write::ticket`].
    pub ticket: Option<Ticket>,
}

impl Put {
    /// The insertion of rows by a writer that knows the table by its id.
    pub fn new(table: RelationId, rows: RecordBatch) -> Self {
        Self { table, rows, deletes: Vec::new(), generated: Vec::new(), binding: Binding::default(), ticket: None }
    }

    /// Has it fail if it would replace a row, other than one that it deletes first. `key` has the columns of its table's key.
    pub fn demand_free_keys(&mut self, key: &[usize]) -> Result<()> {
        self.generated = vec![true; self.rows.num_rows()];
        if self.deletes.contains(&true) {
            let keys = self.rows.project(key)?;
            let fields = keys.columns().iter().map(|column| SortField::new(column.data_type().clone()));
            let (keys, mut deleted) =
                (RowConverter::new(fields.collect())?.convert_columns(keys.columns())?, HashSet::new());
            for ((key, &deletes), must_be_free) in keys.iter().zip(&self.deletes).zip(&mut self.generated) {
                *must_be_free = !deleted.remove(&key) && !deletes;
                deleted.extend(deletes.then_some(key));
            }
        }
        Ok(())
    }

    /// An insertion's rows whose keys must be free, and then the others.
    pub fn generated_apart(self) -> Result<Vec<Self>> {
        if !self.generated.contains(&true) {
            return Ok(vec![Self { generated: Vec::new(), ..self }]);
        } else if !self.generated.contains(&false) {
            return Ok(vec![self]);
        }
        let part = |is_generated: bool| {
            let is_in_part = BooleanArray::from_iter(self.generated.iter().map(|&it| it == is_generated));
            let rows = filter_record_batch(&self.rows, &is_in_part)?;
            let generated = vec![true; if is_generated { rows.num_rows() } else { 0 }];
            Ok(Self { generated, binding: self.binding.clone(), ..Self::new(self.table, rows) })
        };
        [true, false].into_iter().map(part).collect()
    }

    /// One or more insertions into the same columns of one table, as one.
    pub fn concat(puts: &[Self]) -> Result<Self> {
        let rows = concat_batches(puts[0].rows.schema_ref(), puts.iter().map(|put| &put.rows))?;
        let (mut all, mut before) = (Self::new(puts[0].table, rows), 0);
        for put in puts {
            all.binding.merge(put.binding.clone());
            if !put.generated.is_empty() {
                all.generated.resize(all.rows.num_rows(), false);
                all.generated[before..][..put.generated.len()].copy_from_slice(&put.generated);
            }
            before += put.rows.num_rows();
        }
        Ok(all)
    }
}

/// A [`Put`] from the only writer that its table has, with what only the stored rows can complete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replay {
    /// Whether all rows are removed first.
    pub truncates: bool,
    /// Whether nobody is to see it until the table's next replay that isn't staged, and then in that one's epoch. A recovery
    /// before that undoes it. It must not share an epoch with an earlier write to the table that isn't staged.
    pub is_staged: bool,
    /// The rows.
    pub put: Put,
    /// The values that were not sent, by row and column, in order. The row before such a row is a deletion, and the
    /// value is that of the row that it removes. If it removes none, neither is this one written.
    pub unchanged: Vec<(usize, usize)>,
}

impl From<Put> for Replay {
    fn from(put: Put) -> Self {
        Self { truncates: false, is_staged: false, put, unchanged: Vec::new() }
    }
}

/// A statement that is evaluated against the latest rows, by their owners.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dml {
    /// The table.
    pub table: RelationId,
    /// It must include the table's [columns](crate::binding::Premise::columns), for which its expressions were made.
    pub binding: Binding,
    /// What to do.
    pub action: Action,
    /// How many rows its client has been told that it writes, if it has. With any other count, it does nothing.
    pub promised: Option<u64>,
    /// How often it has been postponed. That decides its place among an epoch's DML statements.
    pub postponements: u32,
    /// See [`Write::ticket`].
    pub ticket: Option<Ticket>,
    /// That of an update's new rows, if its transaction has read them. With any others, it does nothing.
    pub digest: Option<Digest>,
}

impl Dml {
    /// One with no promise, that has yet to be tried.
    pub fn new(table: RelationId, binding: Binding, action: Action) -> Self {
        Self { table, binding, action, promised: None, postponements: 0, ticket: None, digest: None }
    }
}

/// The kinds of [`Dml`]. A new row is given as one expression for each column of the table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    /// `DELETE`.
    Delete(Selection),
    /// A `DELETE` that looks only at some keys, and so needs no scan.
    DeleteAmong {
        /// The values of the table's key, which may be a hidden one.
        #[serde(with = "crate::ipc::batch")]
        keys: RecordBatch,
        /// Which of their rows go.
        selection: Selection,
    },
    /// `UPDATE`, with the new row in terms of the old.
    Update(Selection, Vec<Expr>),
    /// `INSERT ... ON CONFLICT`, into a table with a primary key.
    Insert {
        /// The proposed rows. Those whose keys are free are inserted.
        #[serde(with = "crate::ipc::batch")]
        rows: RecordBatch,
        /// What becomes of the rows that are in the way, if anything.
        on_conflict: Option<ConflictUpdate>,
    },
}

/// `DO UPDATE`. Its expressions see the existing row's columns, then the proposed row's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConflictUpdate {
    /// Only the rows for which this is true are updated.
    pub filter: Option<Expr>,
    /// The new row.
    pub row: Vec<Expr>,
}

/// The error of an `ON CONFLICT DO UPDATE` that proposes a key twice.
pub fn repeated_conflict() -> Error {
    SqlState::CARDINALITY_VIOLATION.error("ON CONFLICT DO UPDATE command cannot affect row a second time")
}

/// The error of an update that would give two rows of a table the same key.
pub fn duplicate_key(table: &Relation) -> Error {
    let name = table.constraint_name();
    SqlState::UNIQUE_VIOLATION.error(format!("duplicate key value violates unique constraint \"{name}\""))
}

/// The error of a client that [only adds](Binding::only_adds) rows, and has given a key that is taken.
pub fn may_not_replace() -> Error {
    SqlState::UNIQUE_VIOLATION.error(
        "duplicate key value violates the primary key, and replacing a row takes the privilege UPDATE on its table",
    )
}

/// The least that a row counts for when writes are cut into epochs, in bytes.
///
/// A change also has a weight and a partition, 10 bytes, and either a hidden key of 16 or the old row beside it. With this floor,
/// that is under four times what the row counts for. An epoch takes a 32nd of the memory at most, so its changes stay below the
/// eighth at which they are spilled: a flood of narrow rows is pushed back, and its views don't trail.
const MIN_ROW_BYTES: usize = 16;

/// The average bytes of the values in a stored row of each table that has a key, on one worker; and those of the missing
/// values of each other table. Clones share them.
///
/// An epoch holds the rows that its writes displace as well as the writes, and the deletion of a wide row is only a few
/// bytes. So whoever cuts writes into epochs counts each row for at least this much. That keeps epochs short and their
/// changes in memory, as a rule. It is only a guess, and no bound on memory depends on it.
#[derive(Clone, Debug, Default)]
pub struct RowSizes(Arc<RwLock<BTreeMap<RelationId, usize>>>);

impl RowSizes {
    /// Replaces them all.
    pub fn set(&self, sizes: BTreeMap<RelationId, usize>) {
        *self.0.write().expect("no holder panics") = sizes;
    }

    /// About how many bytes it displaces to write this many rows of a table.
    pub fn displaced_by(&self, table: RelationId, rows: usize) -> usize {
        self.0.read().expect("no holder panics").get(&table).map_or(0, |&size| size.max(MIN_ROW_BYTES) * rows)
    }
}
