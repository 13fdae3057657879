//! `REPEATABLE READ` and `SERIALIZABLE` outside a block.
//!
//! A transaction's queries read one epoch for as long as it has written no rows. Its writes take effect at a later one. So all that it
//! reads of committed rows goes into its [read set](super::held::Held::reads), whatever statement reads it, and no later one takes it out.
//!
//! > An isolated transaction commits only if all its reads would still give the same rows.
//!
//! A statement that is alone and has no query needs none of this, as the rows' owners run it whole.

use std::sync::Arc;

use seamline_core::cluster::{Command, Snapshot};
use seamline_core::{Result, SqlState};
use seamline_sql::Statement;

use super::pin::Pin;
use super::{Block, Planned, Session};

impl Session {
    /// Whether the running statement shares an isolated transaction with others, which may write.
    pub(super) fn is_in_isolated_string(&mut self) -> bool {
        let may_write = self.block() == Block::Outside || !self.transaction().held.is_empty();
        may_write && self.holds_changes() && self.transaction().is_isolated()
    }

    /// Begins the read set if a statement needs one, and pins or lets go of its `snapshot`.
    pub(super) fn isolate(
        &mut self,
        Planned { statement, binding, .. }: &Planned,
        tag: &str,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<()> {
        if !self.transaction().is_isolated() {
            return Ok(());
        }
        let (queries, writes) = (!statement.relations().is_empty(), statement.changed_table().is_some());
        let is_outside = self.block() == Block::Outside;
        if !(self.is_in_isolated_string() || is_outside && queries && writes) {
            return Ok(());
        } else if !self.holds_changes() && !self.settings.atomic_blocks() {
            let message = "a write with a query can't be REPEATABLE READ or SERIALIZABLE while atomic_blocks is off";
            return Err(SqlState::NOT_SUPPORTED.error(message));
        }
        let (lifetime, transaction) = (self.settings.transaction_timeout(), self.transaction());
        if queries {
            transaction.held.note_names(binding, transaction.savepoints_made);
        } else if writes {
            transaction.held.reads.get_or_insert_default();
        } else if transaction.held.is_empty() && parts_a_string(statement, tag) {
            transaction.held.reads = None;
        }
        // Its rows may be staged, and those are in no earlier epoch.
        if is_outside && (writes || matches!(statement, Statement::CreateTableAs(..)) || transaction.held.has_rows()) {
            transaction.pin = None;
        } else if is_outside && queries {
            transaction.pin.get_or_insert_with(|| Pin::new(snapshot.clone(), lifetime)).is_confirmed = true;
        }
        Ok(())
    }
}

/// Whether the statements before and after this one are two transactions.
fn parts_a_string(statement: &Statement, tag: &str) -> bool {
    match statement {
        Statement::CreateView(Command::Create { relation, .. }) => relation.index().is_none(),
        Statement::CreateView(_) => true,
        _ => tag == "FLUSH",
    }
}
