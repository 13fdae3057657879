//! A *bulk* statement: an `UPDATE` or a `DELETE` of more rows than its session can hold.
//!
//! The session only counts the rows. At the commit their owners find them again, and fail the transaction unless they count as many.
//!
//! > A bulk statement is its transaction's first write to its table, and only insertions follow it there.
//!
//! Anything else would need the rows that it has left, and is refused as too large.

use std::mem::take;

use futures::{TryStreamExt, stream};
use seamline_core::Result;
use seamline_core::expr::Selection;
use seamline_core::write::{Action, Dml, Write};

use super::Held;
use super::dml::{is_volatile, too_large};
use crate::session::Session;

impl Held {
    /// The write's statement, if that can be held as a bulk one.
    pub(super) fn may_be_bulk<'a>(&self, write: &'a Write) -> Option<&'a Dml> {
        let Write::Dml(dml) = write else { return None };
        let is_first = !self.write_sets.keys().any(|&(table, _)| table == dml.table);
        (is_first && repeatable_selection(dml).is_some()).then_some(dml)
    }

    /// Fails if the draft has other columns than a bulk statement's expressions were made for.
    pub(super) fn check_bulk_tables_unaltered(&self) -> Result<()> {
        let Some(draft) = &self.draft else { return Ok(()) };
        let is_altered = self.write_sets.iter().any(|(&(table, _), writes)| {
            writes.has_bulk() && draft.catalog.get(table).is_some_and(|it| it.columns != writes.relation().columns)
        });
        if is_altered { Err(too_large()) } else { Ok(()) }
    }
}

impl Session {
    /// Holds a statement that [may be bulk](Held::may_be_bulk), and returns how many rows it counts.
    pub(super) async fn hold_bulk(&mut self, mut dml: Dml) -> Result<u64> {
        let commit = self.cluster.snapshot().await?;
        let held = &mut self.transaction().held;
        let catalog = held.catalog(commit.catalog()).await?;
        dml.binding.check(&catalog)?;
        let table = held.table(&catalog, dml.table).await?;
        let selection = repeatable_selection(&dml).expect("it may be bulk").clone();
        let counting = async move {
            let parts = stream::select_all(table.committed_rows(&*commit, selection, Vec::new()).await?);
            parts.try_fold(0, |rows, part| std::future::ready(Ok(rows + part.len() as u64))).await
        };
        let rows = *dml.promised.insert(self.evaluate(counting).await?);
        let savepoints = self.begin_change();
        let held = &mut self.transaction().held;
        held.write_set(&catalog, dml.table, take(&mut dml.binding), savepoints).begin_with(savepoints, dml);
        held.check_one_commit().map(|()| rows)
    }
}

/// The selection of an `UPDATE` or a `DELETE`, unless it may choose other rows each time.
pub(super) fn repeatable_selection(dml: &Dml) -> Option<&Selection> {
    let (Action::Delete(selection) | Action::Update(selection, _)) = &dml.action else { return None };
    (!selection.filter.as_ref().is_some_and(is_volatile)).then_some(selection)
}
