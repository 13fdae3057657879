//! A *bulk* statement: an `UPDATE` or a `DELETE` with more rows than its session can hold.
//!
//! The session only tries and counts the rows, and keeps the statement. It applies that to whatever the transaction later reads of the
//! table. At the commit the rows' owners [run it whole](seamline_core::write::Transaction::bulk), and must come to the same count.
//!
//! > A table's bulk statements precede every statement that holds a committed row of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{TryStreamExt, stream};
use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::Relation;
use seamline_core::cluster::Snapshot;
use seamline_core::expr::{Expr, Selection};
use seamline_core::memory::metered;
use seamline_core::write::{Action, Dml, Operation};
use seamline_core::{Catalog, Changes, Result};
use seamline_sql::SqlCompiler;

use super::dml::{DmlExecutor, NEW_ROWS_AT_ONCE, is_volatile, too_large};
use super::table::{Table, all_columns, stored_types, upgrade};
use super::write_set::WriteSet;
use crate::session::Session;

#[derive(Clone)]
pub struct Bulk {
    /// The statement, bound to the columns of the lowest layer.
    pub dml: Dml,
    /// How many of the table's [layers](super::spill) it applies to.
    pub layers: usize,
    /// The table, with the columns that the statement was planned for.
    pub relation: Arc<Relation>,
    /// What does the same to any part of the rows. A statement that is random or changes keys has none, so nothing can read its rows.
    operation: Option<Operation>,
}

impl Bulk {
    /// A statement's bulk form, if the owners can come to its count.
    pub fn new(Dml { table: id, action, .. }: &Dml, table: &Table, committed: &Catalog) -> Option<Self> {
        let is_repeatable = |row: &[Expr]| {
            !row.iter().any(is_volatile) && table.relation.key().iter().all(|&key| row[key] == Expr::Column(key))
        };
        let (selection, operation) = match action {
            Action::Delete(selection) => (selection, Some(Operation::Delete(selection.filter.clone()))),
            Action::Update(selection, row) => {
                (selection, is_repeatable(row).then(|| Operation::Update(selection.filter.clone(), row.clone())))
            }
            _ => return None,
        };
        let binding =
            Binding::from_iter(table.layers.first().and_then(|&it| Some(Premise::columns(it, committed.get(it)?))));
        let (dml, layers, relation) =
            (Dml::new(*id, binding, action.clone()), table.layers.len(), table.relation.clone());
        (!selection.filter.iter().any(is_volatile)).then_some(Self { dml, layers, relation, operation })
    }

    /// The same, with the count that its client has been told.
    pub fn counting(self, rows: u64) -> Self {
        Self { dml: Dml { promised: Some(rows), ..self.dml }, ..self }
    }

    pub fn is_readable(&self) -> bool {
        self.operation.is_some()
    }

    pub fn is_update(&self) -> bool {
        matches!(self.dml.action, Action::Update(..))
    }
}

impl Session {
    /// Holds a statement without its committed rows, and returns its count.
    pub(super) async fn hold_bulk(&mut self, dml: Dml) -> Result<u64> {
        let (commit, id) = (self.snapshot().await?, dml.table);
        self.recent = None;
        let held = &mut self.transaction().held;
        let catalog = held.catalog(commit.catalog()).await?;
        dml.binding.check(&catalog)?;
        held.check_bulk_columns(&catalog, id)?;
        let (table, bytes_left) = (held.table(&catalog, id).await?, held.bytes_left().unwrap_or(0));
        let has_read = held.write_sets.get(&(id, held.origin(id).since)).is_some_and(WriteSet::has_read);
        let bulk = Bulk::new(&dml, &table, commit.catalog())
            .filter(|bulk| !has_read && (bulk.is_readable() || table.own.is_empty()))
            .ok_or_else(too_large)?;
        let running = async move {
            let committed = table.try_out(&commit, &dml.action).await?;
            // The owners also count the rows that the transaction's inserts then replace.
            let promised = match table.own.is_empty() {
                true => committed,
                false => {
                    Table { own: Arc::new(table.own.blank()), ..table.clone() }.try_out(&commit, &dml.action).await?
                }
            };
            let table = &Table { layers: Vec::new(), ..table };
            let (effect, own) = DmlExecutor { table, snapshot: &commit, bytes_left }.run(dml.action).await?;
            Ok((promised, committed + own.len() as u64, (!own.is_empty()).then_some(effect)))
        };
        let (promised, rows, effect) = self.evaluate(running).await?;
        self.transaction().held.reserve(effect.as_ref().map_or(0, WriteSet::bytes_of)).await?;
        let savepoints = self.begin_change();
        let held = &mut self.transaction().held;
        let writes = held.write_set(&catalog, id, dml.binding, savepoints);
        writes.add_bulk(savepoints, bulk.counting(promised));
        if let Some(effect) = effect {
            writes.dml(savepoints, effect, Vec::new(), None);
        }
        Ok(rows)
    }
}

impl Table {
    /// Counts the committed rows that an `UPDATE` or a `DELETE` selects, and fails if it would on any of them.
    async fn try_out(&self, commit: &Arc<dyn Snapshot>, action: &Action) -> Result<u64> {
        let (selection, columns, operation) = match action {
            Action::Delete(selection) => (selection, Vec::new(), Operation::Delete(None)),
            Action::Update(selection, row) => {
                (selection, all_columns(&self.relation), Operation::Update(None, row.clone()))
            }
            _ => unreachable!("no other statement has a bulk form"),
        };
        let (mut parts, mut count) =
            (stream::select_all(self.committed_rows(commit, selection.clone(), columns).await?), 0);
        while let Some(part) = parts.try_next().await? {
            for start in (0..part.len()).step_by(NEW_ROWS_AT_ONCE) {
                let rows = part.slice(start..part.len().min(start + NEW_ROWS_AT_ONCE));
                metered(|| operation.results(&rows, &rows, &SqlCompiler))??;
            }
            count += part.len() as u64;
        }
        Ok(count)
    }

    /// What its bulk statements make of some `rows` of the layer with this index, which is the `committed` table.
    pub(super) fn after_bulk(&self, layer: usize, committed: &Relation, mut rows: Changes) -> Result<Changes> {
        for Bulk { relation, operation, .. } in self.bulk.iter().filter(|bulk| layer < bulk.layers) {
            if stored_types(relation) != stored_types(committed) {
                rows = upgrade(relation, &rows);
            }
            let operation = operation.as_ref().expect("checked before the read");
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
