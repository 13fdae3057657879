//! `REPEATABLE READ` and `SERIALIZABLE` outside a block.
//!
//! A transaction's queries read one epoch for as long as it has written no rows. Its writes take effect at a later one. So all that it
//! reads of committed rows goes into its [read set](super::held::Held::reads), whatever statement reads it, and no later one takes it out.
//!
//! > An isolated transaction commits only if all its reads would still give the same rows.
//!
//! A statement that is alone and has no query needs none of this, as the rows' owners run it whole.
//!
//! Some statements need a commit in the middle of a string, such as a new view, or a read of a view whose table the string has changed.
//! The statements after that commit could act on rows that were read before it, and that nothing checks any more: write skew. So:
//!
//! > Once an isolated string has read, it commits only at its end, or where its client asks for that with `FLUSH` or `COMMIT`.
//!
//! Any other statement that needs a commit is then [refused](Transaction::allow_early_commit), before anything is committed.

use std::sync::Arc;

use seamline_core::cluster::{Command, Snapshot};
use seamline_core::{Result, SqlState};
use seamline_sql::Statement;

use super::held::{Held, builds_a_view};
use super::pin::Pin;
use super::transaction::Transaction;
use super::{Block, Planned, Session};

impl Transaction {
    /// Refuses a statement that needs a commit in order to do `what`, if this transaction is isolated and has read.
    pub fn allow_early_commit(&self, what: &str) -> Result<()> {
        if !self.held.has_read {
            return Ok(());
        }
        Err(SqlState::NOT_SUPPORTED.error(format!(
            "a {} transaction that has read, updated or deleted rows cannot {what}, as that needs a commit in its middle. \
             Put a FLUSH before this statement, which ends the transaction, or send it as a separate query",
            self.isolation.to_uppercase()
        )))
    }
}

impl Session {
    /// Refuses a statement that commits by itself in order to do `what`, unless that is the only commit of an isolated string that has read.
    pub(super) fn allow_own_commit(&mut self, what: &str) -> Result<()> {
        let is_only_commit = self.is_last && self.transaction().held.is_empty();
        if is_only_commit { Ok(()) } else { self.transaction().allow_early_commit(what) }
    }

    /// Whether the running statement shares an isolated transaction with others, which may write.
    pub(super) fn is_in_isolated_string(&mut self) -> bool {
        let may_write = self.block() == Block::Outside || !self.transaction().held.is_empty();
        may_write && self.holds_changes() && self.transaction().is_isolated()
    }

    /// Begins the read set if a statement needs one, and pins or lets go of its `snapshot`.
    pub(super) async fn isolate(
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
        let fills_shared_table = matches!(statement, Statement::CreateTableAs(it, _) if it.session_worker.is_none());
        let needs_check = writes || fills_shared_table && self.transaction().checks_creations();
        if !(self.is_in_isolated_string() || is_outside && queries && needs_check) {
            return Ok(());
        }
        let is_new_view = builds_a_view(statement, snapshot.catalog());
        if self.transaction().held.is_empty() && (tag == "FLUSH" || is_new_view) {
            match statement {
                // Others may have read the old view, and its replacement is committed without a check of this string's reads.
                Statement::CreateView(Command::Replace(_)) => {
                    self.transaction().allow_early_commit("replace a materialized view")?
                }
                Statement::CreateView(_) => self.allow_own_commit("create a materialized view")?,
                _ => {}
            }
            self.transaction().held = Held::default();
        }
        let (lifetime, transaction) = (self.settings.transaction_timeout(), self.transaction());
        if queries {
            transaction.held.note_query(binding, transaction.savepoints_made);
        } else if writes {
            transaction.held.reads.get_or_insert_default();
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
