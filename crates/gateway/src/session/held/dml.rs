//! An `UPDATE`, a `DELETE` or an `ON CONFLICT` inside a transaction: the session runs it on the rows that it sees.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::compute::not;
use futures::{TryStreamExt, stream};
use seamline_core::cluster::Snapshot;
use seamline_core::expr::Selection;
use seamline_core::memory::metered;
use seamline_core::write::{
    Action, Digest, NEW_ROWS_AT_ONCE, Operation, RowMap, Step, duplicate_key, repeated_conflict,
};
use seamline_core::{Changes, Result};
use seamline_sql::SqlCompiler;

use super::bulk::{is_volatile, too_large};
use super::columns::{all_columns, key_columns, only_keys};
use super::table::{Table, lookups};

/// What a DML statement has done to its transaction's view of a table.
#[derive(Clone)]
pub struct Effect {
    /// What the commit had for the keys that the transaction hadn't written before.
    pub read: Changes,
    /// What the keys have now, in order.
    pub written: Changes,
    /// What does the same at the commit. Without one, the commit must find the same old rows.
    pub step: Option<Step>,
}

/// Runs one DML statement.
pub struct DmlExecutor<'a> {
    pub table: &'a Table,
    pub snapshot: &'a Arc<dyn Snapshot>,
    /// The bytes that its rows may still take.
    pub bytes_left: usize,
}

impl DmlExecutor<'_> {
    /// Returns what the statement does, and the rows that it counts: as it leaves them, or as it deletes them.
    /// If it `is_isolated`, it writes the rows that `ON CONFLICT` passes over back as they are, so that the commit checks them.
    pub async fn run(mut self, action: Action, is_isolated: bool) -> Result<(Effect, Changes)> {
        let table = self.table;
        let (rows, found, operation) = match action {
            Action::Delete(selection) => {
                let old = self.select(&selection).await?;
                (only_keys(&table.relation, &old), old, Operation::Delete(selection.filter))
            }
            Action::Update(selection, row) => {
                let old = self.select(&selection).await?;
                (only_keys(&table.relation, &old), old, Operation::Update(selection.filter, row))
            }
            Action::Insert { rows, on_conflict } => {
                let distinct = self.first_of_each_key(&Changes::of(&rows, 1))?;
                if on_conflict.is_some() && distinct.len() < rows.num_rows() {
                    return Err(repeated_conflict());
                }
                (distinct.clone(), self.look_up(&distinct).await?, Operation::Insert(on_conflict))
            }
            Action::DeleteAmong { .. } => unreachable!("only a retention deletes by keys"),
        };
        // The selected rows have passed the filter, and a random one must decide each row once.
        let (filter, row) = operation.expressions();
        let unfiltered = match &operation {
            Operation::Delete(_) => Operation::Delete(None),
            Operation::Update(_, row) => Operation::Update(None, row.clone()),
            _ => operation.clone(),
        };
        let (mut targets, mut results) = (vec![table.nothing()?], vec![table.nothing()?]);
        for start in (0..rows.len()).step_by(NEW_ROWS_AT_ONCE) {
            let [rows, old] = [&rows, &found].map(|all| all.slice(start..all.len().min(start + NEW_ROWS_AT_ONCE)));
            let (before, after) = metered(|| unfiltered.results(&rows, &old, &SqlCompiler))??;
            self.charge(after.bytes())?;
            targets.push(before);
            results.push(after);
        }
        let (mut old, new) = (Changes::concat(&targets), Changes::concat(&results));
        let (keys, mut written) = (table.own.keys_of(&old)?, new.clone());
        let moves_keys = table.own.keys_of(&new)? != keys;
        let keys = BTreeSet::from_iter(keys);
        if moves_keys {
            let arrivals = new.filter(&table.own.keys_of(&new)?.iter().map(|key| !keys.contains(key)).collect());
            let in_the_way = self.look_up(&arrivals).await?;
            if !in_the_way.added().is_empty() || self.first_of_each_key(&new)?.len() < new.len() {
                return Err(duplicate_key(&table.relation));
            }
            written = Changes::concat([&only_keys(&table.relation, &old), &new]);
            old = Changes::concat([&old, &in_the_way]);
        } else if let Operation::Delete(_) = operation {
            written = only_keys(&table.relation, &new);
        }
        let is_repeatable = !moves_keys && !filter.into_iter().chain(row).any(is_volatile);
        let is_written = table.own.keys_of(&rows)?.iter().map(|key| keys.contains(key)).collect();
        if filter.is_some() {
            // The values of the rows that an `ON CONFLICT` has passed over have decided that.
            table.fix(&rows.filter(&not(&is_written)?))?;
        }
        if is_isolated {
            let passed_over = found.filter(&not(&is_written)?);
            (old, written) = (Changes::concat([&old, &passed_over]), Changes::concat([&written, &passed_over]));
        }
        let rows = rows.filter(&is_written);
        let read = old.filter(&table.own.keys_of(&old)?.iter().map(|key| !table.own.knows(key)).collect());
        Ok((Effect { read, written, step: is_repeatable.then_some(Step { rows, operation }) }, new))
    }

    async fn select(&mut self, selection: &Selection) -> Result<Changes> {
        let own = self.table.own_rows(selection)?;
        Ok(Changes::concat(self.committed(selection.clone()).await?.iter().chain([&own])))
    }

    /// What the key of each of `rows` has.
    pub(super) async fn look_up(&mut self, rows: &Changes) -> Result<Changes> {
        let (own, key) = (&self.table.own, key_columns(&self.table.relation));
        let (keys, mut found) = (own.keys_of(rows)?, own.blank());
        found.put(&only_keys(&self.table.relation, rows))?;
        found.put(&own.get(&keys)?)?;
        let unknown = rows.filter(&keys.iter().map(|key| !own.knows(key)).collect());
        for selection in lookups(&key, &unknown.project(&key)) {
            let columns = all_columns(&self.table.relation);
            let mut parts = stream::select_all(self.table.committed_rows(self.snapshot, selection, columns).await?);
            while let Some(part) = parts.try_next().await? {
                let part = part.filter(&found.keys_of(&part)?.iter().map(|key| found.knows(key)).collect());
                self.charge(part.bytes())?;
                found.put(&part)?;
            }
        }
        found.get(&keys)
    }

    async fn committed(&mut self, selection: Selection) -> Result<Vec<Changes>> {
        let streams = self.table.committed_rows(self.snapshot, selection, all_columns(&self.table.relation)).await?;
        let (mut stream, mut parts) = (stream::select_all(streams), Vec::new());
        while let Some(part) = stream.try_next().await? {
            self.charge(part.bytes() + part.len() * RowMap::BYTES_PER_ROW)?;
            parts.push(part);
        }
        Ok(parts)
    }

    pub(super) fn first_of_each_key(&mut self, rows: &Changes) -> Result<Changes> {
        self.charge(rows.len() * RowMap::BYTES_PER_ROW)?;
        let mut seen = BTreeSet::new();
        Ok(rows.filter(&self.table.own.keys_of(rows)?.into_iter().map(|key| seen.insert(key)).collect()))
    }

    pub(super) fn charge(&mut self, bytes: usize) -> Result<()> {
        self.bytes_left = self.bytes_left.checked_sub(bytes).ok_or_else(too_large)?;
        Ok(())
    }
}

impl Table {
    /// Counts the committed rows that an `UPDATE` or a `DELETE` selects, and fails if it would on any of them.
    /// Also returns the digest of an update's new rows.
    pub async fn try_out(&self, commit: &Arc<dyn Snapshot>, action: &Action) -> Result<(u64, Digest)> {
        let (selection, columns, operation) = match action {
            Action::Delete(selection) => (selection, Vec::new(), Operation::Delete(None)),
            Action::Update(selection, row) => {
                (selection, all_columns(&self.relation), Operation::Update(None, row.clone()))
            }
            _ => unreachable!("no other statement has a bulk form"),
        };
        let (mut parts, mut count) =
            (stream::select_all(self.committed_rows(commit, selection.clone(), columns).await?), 0);
        let mut digest = Digest::default();
        while let Some(part) = parts.try_next().await? {
            for start in (0..part.len()).step_by(NEW_ROWS_AT_ONCE) {
                let rows = part.slice(start..part.len().min(start + NEW_ROWS_AT_ONCE));
                let (_, new) = metered(|| operation.results(&rows, &rows, &SqlCompiler))??;
                if let Action::Update(..) = action {
                    digest.add(&new, self.relation.columns.len())?;
                }
            }
            count += part.len() as u64;
        }
        Ok((count, digest))
    }
}
