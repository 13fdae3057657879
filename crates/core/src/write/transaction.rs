//! Several statements on several tables, which take effect in one epoch or not at all.
//!
//! Nothing is locked while a transaction is open. Its session runs each statement against a commit, which settles *which* keys
//! the statement writes. At the end, the owners of those keys run the statements again, as [`Step`]s, on the latest rows.
//!
//! > A step writes each of its keys, or the transaction fails with `CONFLICT`.
//!
//! So the counts that the client was told hold, and `SET n = n + 1` adds to whatever others have made of `n`. A step concerns each
//! key alone, so a worker runs all steps for its own keys without hearing from any other, and one vote decides the transaction.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, new_empty_array};
use serde::{Deserialize, Serialize};

use super::row_map::RowMap;
use super::{ConflictUpdate, Digest, Dml, Put, Ticket};
use crate::binding::Binding;
use crate::command::Command;
use crate::expr::{Compiler, Expr, Read};
use crate::{Changes, Epoch, Error, RelationId, Result, SqlState};

/// The writes of a transaction.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Transaction {
    /// It must include the [columns](crate::binding::Premise::columns) of the tables that have steps, and of what it has read.
    pub binding: Binding,
    /// What it has read, if it is serializable. These are checked before all else.
    pub reads: Vec<Seen>,
    /// What has too many rows for its session to hold. These run in order, before the steps and the puts.
    pub bulk: Vec<BulkWrite>,
    /// What it does to the rows that it has read, in order for each table.
    pub steps: BTreeMap<RelationId, Vec<Step>>,
    /// The rows that it writes without having read them. None has a key that a step has.
    pub puts: Vec<Put>,
    /// What is carried out after the writes, at the same commit. If it is refused, nothing is written.
    pub command: Option<Box<Command>>,
    /// See [`Dml::postponements`].
    pub postponements: u32,
    /// See [`Write::ticket`](super::Write::ticket).
    pub ticket: Option<Ticket>,
    /// For how long after a conflict its rows are to be kept for its next attempt.
    pub reserve_for: Option<Duration>,
    /// Where the worker that admitted it leaves the count of each bulk statement, for its session.
    #[serde(skip)]
    pub bulk_counts: Arc<Mutex<Vec<u64>>>,
}

/// Some committed rows that a transaction has read. It fails with `CONFLICT` unless the same read would still give them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seen {
    /// Of a table or a materialized view. For a view, the transaction should have a command, and so an epoch to itself.
    pub read: Read,
    /// The commit that was read.
    pub epoch: Epoch,
    /// That of the rows, unless they are too many to compare. Without it, any change to the relation is a conflict.
    pub digest: Option<Digest>,
}

/// A part of a transaction whose rows the owners find themselves, or that must precede such a part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BulkWrite {
    /// An `UPDATE` or a `DELETE`, which must count any promised number of rows.
    Dml(Box<Dml>),
    /// The insertion of all of a table's rows.
    Layer(Layer),
    /// The checks and the deletions of the keys that earlier statements have written. Their new rows come in a later part.
    Withdrawal(RelationId, Vec<Step>),
}

impl BulkWrite {
    /// The table that it writes to.
    pub fn table(&self) -> RelationId {
        match self {
            Self::Dml(dml) => dml.table,
            Self::Layer(layer) => layer.delta,
            Self::Withdrawal(table, _) => *table,
        }
    }
}

/// A table whose rows a transaction sees in an empty staging table, its *delta*, as if it had put them there. The delta then gets
/// only the difference that the transaction makes. The transaction's command must load it into the table that has all its layers' rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layer {
    /// The staging table, which may have the columns of a later version of `table`.
    pub delta: RelationId,
    /// The table with the rows.
    pub table: RelationId,
    /// Whether any key is [generated](Put::generated). The transaction then fails if the layer replaces a row.
    pub has_generated_keys: bool,
    /// If its rows were computed from those that they replace, the digest of those. The transaction fails if it finds others.
    pub replaced: Option<Digest>,
}

/// What one statement does to some keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    /// One for each key, with all stored columns of the table. Where only its key counts, a row is at -1.
    ///
    /// Any further columns are *parameters*: the operation's expressions see them after their other columns.
    pub rows: Changes,
    /// What to do with them.
    pub operation: Operation,
}

/// The kinds of [`Step`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    /// Writes nothing. Each key must have just this row, or at -1 none.
    Expect,
    /// Gives each key this row, or at -1 none.
    Put,
    /// Deletes each key's row, which must pass the filter.
    Delete(Option<Expr>),
    /// Computes a row with the same key from each key's row, which must pass the filter.
    Update(Option<Expr>, Vec<Expr>),
    /// Inserts each row. A row that is in its way must be one that this updates, to a row with the same key.
    Insert(Option<ConflictUpdate>),
}

impl Step {
    /// Carries it out. `table` must know all its keys.
    pub fn apply(&self, table: &mut RowMap, compiler: &dyn Compiler) -> Result<()> {
        let old = table.get(&table.keys_of(&self.rows)?)?;
        let (_, new) = self.operation.results(&self.rows, &old, compiler)?;
        if new.len() < self.rows.len() { Err(concurrent_update()) } else { table.put(&new) }
    }
}

impl Operation {
    /// Its filter, and the expressions of its new row.
    pub fn expressions(&self) -> (Option<&Expr>, &[Expr]) {
        match self {
            Self::Delete(filter) => (filter.as_ref(), &[]),
            Self::Update(filter, row) | Self::Insert(Some(ConflictUpdate { filter, row })) => (filter.as_ref(), row),
            _ => (None, &[]),
        }
    }

    /// What each key that it writes has before and after, given a step's `rows` and what each of their keys has.
    pub fn results(&self, rows: &Changes, old: &Changes, compiler: &dyn Compiler) -> Result<(Changes, Changes)> {
        let stored = Vec::from_iter(0..old.columns.len());
        // The rows that are there, each with the columns of its step's row from `first` on.
        let existing = |first: usize, filter: &Option<Expr>| {
            let both =
                Changes { columns: [&old.columns, &rows.columns[first..]].concat(), weights: old.weights.clone() };
            passing(&both.added(), filter.as_ref(), compiler)
        };
        Ok(match self {
            Self::Expect if old.weights == rows.weights && old.added() == rows.added() => (old.clone(), old.clone()),
            Self::Expect => (old.slice(0..0), old.slice(0..0)),
            Self::Put => (old.clone(), rows.clone()),
            Self::Delete(filter) => {
                let old = existing(stored.len(), filter)?.project(&stored);
                (old.clone(), old.negated())
            }
            Self::Update(filter, row) => {
                let old = existing(stored.len(), filter)?;
                (old.project(&stored), updated(&old, row, compiler)?.project(&stored))
            }
            Self::Insert(update) => {
                let proposed = Changes { weights: old.weights.clone(), ..rows.project(&stored) };
                let (free, inserted) = (old.negated().added().negated(), proposed.negated().added());
                let Some(ConflictUpdate { filter, row }) = update else { return Ok((free, inserted)) };
                let both = existing(0, filter)?;
                let new = updated(&both, row, compiler)?.project(&stored);
                (Changes::concat([&free, &both.project(&stored)]), Changes::concat([&inserted, &new]))
            }
        })
    }
}

/// The rows for which `filter` is true, or all of them.
pub fn passing(rows: &Changes, filter: Option<&Expr>, compiler: &dyn Compiler) -> Result<Changes> {
    let Some(filter) = filter else { return Ok(rows.clone()) };
    Ok(rows.filter(evaluate(filter, rows, compiler)?.as_boolean()))
}

/// The `old` rows with the values of `row` in their first columns. So a hidden key is kept.
fn updated(old: &Changes, row: &[Expr], compiler: &dyn Compiler) -> Result<Changes> {
    let mut new = old.clone();
    for (column, expr) in new.columns.iter_mut().zip(row) {
        *column = evaluate(expr, old, compiler)?;
    }
    Ok(new)
}

fn evaluate(expr: &Expr, rows: &Changes, compiler: &dyn Compiler) -> Result<ArrayRef> {
    match expr {
        Expr::Column(index) => Ok(rows.columns[*index].clone()),
        Expr::Call { returns, .. } if rows.is_empty() => Ok(new_empty_array(returns)),
        Expr::Call { code, arguments, .. } => compiler.compile(code)?.call(&rows.project(arguments).to_batch()),
    }
}

/// The error of a transaction that finds other rows at its commit than it had seen.
pub fn concurrent_update() -> Error {
    SqlState::CONFLICT.error("could not serialize access due to concurrent update; run the transaction again")
}
