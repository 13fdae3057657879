//! A string's `UPDATE` or `DELETE` with more rows than its session can hold.
//!
//! The session only counts the rows, and keeps the statement. It applies that to whatever the transaction later reads of the table.
//! At the commit the rows' owners [run it whole](seamline_core::write::Transaction::bulk), and must come to the same count.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{TryStreamExt, stream};
use seamline_core::binding::{Binding, Premise};
use seamline_core::expr::{Expr, Selection};
use seamline_core::memory::metered;
use seamline_core::write::{Action, Dml, Operation};
use seamline_core::{Changes, Result};
use seamline_sql::SqlCompiler;

use super::dml::{is_volatile, too_large};
use super::table::Table;
use super::write_set::WriteSet;
use crate::session::{Block, Session};

impl Session {
    /// Holds a statement without its rows, and returns their count. It must give the same rows each time that it is applied, keep their
    /// keys, and come before any row of its table that the transaction holds.
    pub(super) async fn hold_bulk(&mut self, dml: Dml) -> Result<u64> {
        let (commit, id) = (self.snapshot().await?, dml.table);
        self.recent = None;
        let transaction = self.transaction();
        let is_plain_string = transaction.block == Block::Outside && !transaction.is_isolated();
        let held = &mut transaction.held;
        let catalog = held.catalog(commit.catalog()).await?;
        dml.binding.check(&catalog)?;
        let has_rows = held.write_sets.get(&(id, 0)).is_some_and(WriteSet::has_rows) || held.spilled(id).is_some();
        if !is_plain_string || has_rows || held.has_redefined(id) {
            return Err(too_large());
        }
        let committed = Arc::clone(commit.catalog().get(id).expect("the transaction has not created it"));
        let keeps_keys = |row: &[Expr]| committed.key().iter().all(|&column| row[column] == Expr::Column(column));
        let selection = match &dml.action {
            Action::Delete(selection) => selection.clone(),
            Action::Update(selection, row) if keeps_keys(row) && !row.iter().any(is_volatile) => selection.clone(),
            _ => return Err(too_large()),
        };
        if selection.filter.as_ref().is_some_and(is_volatile) {
            return Err(too_large());
        }
        let table = held.table(&catalog, id).await?;
        let counting = async move {
            let parts = stream::select_all(table.committed_rows(&*commit, selection, Vec::new()).await?);
            parts.try_fold(0, async |rows, part| Ok(rows + part.len() as u64)).await
        };
        let rows = self.evaluate(counting).await?;
        let bulk = Dml::new(id, Binding::from_iter([Premise::columns(id, &committed)]), dml.action);
        let savepoints = self.begin_change();
        let writes = self.transaction().held.write_set(&catalog, id, dml.binding, savepoints);
        writes.bulk.push(Dml { promised: Some(rows), ..bulk });
        Ok(rows)
    }
}

impl Table {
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
