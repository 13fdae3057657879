//! A string's `UPDATE` or `DELETE` with more rows than its session can hold.
//!
//! The session only counts the rows, and keeps the statement. It applies that to whatever the transaction later reads of the table.
//! At the commit the rows' owners [run it whole](seamline_core::write::Transaction::bulk), and must come to the same count.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{TryStreamExt, stream};
use seamline_core::binding::{Binding, Premise};
use seamline_core::cluster::Snapshot;
use seamline_core::expr::{Expr, Selection};
use seamline_core::memory::metered;
use seamline_core::write::{Action, Dml, Operation};
use seamline_core::{Catalog, Changes, Result};
use seamline_sql::SqlCompiler;

use super::dml::{DmlExecutor, is_volatile, too_large};
use super::table::Table;
use super::write_set::WriteSet;
use crate::session::{Block, Session};

impl Session {
    /// A statement as its owners would run it, if it can be held so. It must be a string's, give the same rows each time that it is
    /// applied, and keep their keys.
    pub(super) fn bulk_form(&mut self, dml: &Dml, committed: &Catalog) -> Option<Dml> {
        let (table, transaction) = (committed.get(dml.table)?, self.transaction());
        if transaction.block != Block::Outside || transaction.is_isolated() || transaction.held.has_redefined(dml.table)
        {
            return None;
        }
        let keeps_keys = |row: &[Expr]| table.key().iter().all(|&column| row[column] == Expr::Column(column));
        let (selection, row) = match &dml.action {
            Action::Delete(selection) => (selection, &[][..]),
            Action::Update(selection, row) if keeps_keys(row) => (selection, &row[..]),
            _ => return None,
        };
        let (is_repeatable, columns) =
            (!selection.filter.iter().chain(row).any(is_volatile), Premise::columns(dml.table, table));
        is_repeatable.then(|| Dml::new(dml.table, Binding::from_iter([columns]), dml.action.clone()))
    }

    /// Holds a statement without its committed rows, and returns its count. It runs first at the commit, so it can't follow a
    /// statement that has read a committed row of its table.
    pub(super) async fn hold_bulk(&mut self, dml: Dml) -> Result<u64> {
        let (commit, id) = (self.snapshot().await?, dml.table);
        self.recent = None;
        let catalog = self.transaction().held.catalog(commit.catalog()).await?;
        dml.binding.check(&catalog)?;
        let bulk = self.bulk_form(&dml, commit.catalog()).ok_or_else(too_large)?;
        let held = &mut self.transaction().held;
        if held.write_sets.get(&(id, 0)).is_some_and(WriteSet::has_read) || held.spilled(id).is_some() {
            return Err(too_large());
        }
        let (table, bytes_left) = (held.table(&catalog, id).await?, held.bytes_left().unwrap_or(0));
        let running = async move {
            // The owners also count the rows that the transaction's inserts then replace.
            let promised =
                Table { own: Arc::new(table.own.blank()), ..table.clone() }.count(&*commit, &dml.action).await?;
            let committed = if table.own.is_empty() { promised } else { table.count(&*commit, &dml.action).await? };
            let table = &Table { stored: None, ..table };
            let (effect, own) = DmlExecutor { table, snapshot: &*commit, bytes_left }.run(dml.action).await?;
            Ok((promised, committed + own.len() as u64, (!own.is_empty()).then_some(effect)))
        };
        let (promised, rows, effect) = self.evaluate(running).await?;
        self.transaction().held.reserve(effect.as_ref().map_or(0, WriteSet::bytes_of)).await?;
        let savepoints = self.begin_change();
        let writes = self.transaction().held.write_set(&catalog, id, dml.binding, savepoints);
        writes.bulk.push(Dml { promised: Some(promised), ..bulk });
        if let Some(effect) = effect {
            writes.dml(savepoints, effect, Vec::new(), None);
        }
        Ok(rows)
    }
}

impl Table {
    /// How many of its committed rows an `UPDATE` or a `DELETE` selects.
    async fn count(&self, commit: &dyn Snapshot, action: &Action) -> Result<u64> {
        let (Action::Delete(selection) | Action::Update(selection, _)) = action else { return Ok(0) };
        let parts = stream::select_all(self.committed_rows(commit, selection.clone(), Vec::new()).await?);
        parts.try_fold(0, async |rows, part| Ok(rows + part.len() as u64)).await
    }

    /// What its bulk statements make of some committed `rows`.
    pub(super) fn after_bulk(&self, mut rows: Changes) -> Result<Changes> {
        for dml in &self.bulk {
            let operation = match dml.action.clone() {
                Action::Delete(selection) => Operation::Delete(selection.filter),
                Action::Update(selection, row) => Operation::Update(selection.filter, row),
                _ => unreachable!("no other statement is held so"),
            };
            let (old, new) = metered(|| operation.results(&rows, &rows, &SqlCompiler))??;
            let key = if self.relation.key().is_empty() { &[rows.columns.len() - 1] } else { self.relation.key() };
            let written = BTreeSet::from_iter(self.own.encode_keys(&old.project(key))?);
            let is_kept = self.own.encode_keys(&rows.project(key))?.iter().map(|it| !written.contains(it)).collect();
            rows = Changes::concat([&rows.filter(&is_kept), &new.added()]);
        }
        Ok(rows)
    }

    /// Leaves in a selection what holds before the bulk statements too: its facts about the key. Returns its filter.
    pub(super) fn before_bulk(&self, selection: &mut Selection) -> Option<Expr> {
        for facts in [&mut selection.pins, &mut selection.floors, &mut selection.ceilings] {
            facts.retain(|fact| self.relation.key().contains(&fact.column));
        }
        selection.filter.take()
    }
}
