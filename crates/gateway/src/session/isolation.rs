//! `REPEATABLE READ` and `SERIALIZABLE` in a string or a pipeline.
//!
//! Its queries all read one epoch, and its writes are checked against the rows of a later one, at which they commit. Nothing
//! checks at the commit what a query has read, so no point in time would do for both.
//!
//! > Of the relations that others can see, an isolated transaction either queries some or writes to some.

use std::sync::Arc;

use seamline_core::cluster::Snapshot;
use seamline_core::{RelationId, Result};
use seamline_sql::Statement;

use super::transaction::Pin;
use super::{Block, Session};

impl Session {
    /// Whether the running statement shares an isolated transaction with others, outside a block.
    pub(super) fn is_in_isolated_string(&mut self) -> bool {
        let has_others = self.holds_changes() || self.transaction().pin.is_some();
        has_others && self.block() == Block::Outside && self.transaction().is_isolated()
    }

    /// In an isolated string, refuses a statement that can't be isolated with the earlier ones, and pins the first query's `snapshot`.
    pub(super) fn isolate(&mut self, statement: &Statement, snapshot: &Arc<dyn Snapshot>) -> Result<()> {
        if !self.is_in_isolated_string() {
            return Ok(());
        }
        let is_shared = |id: RelationId| id.provisional_place().is_none();
        let (queries, written) = (statement.relations().into_iter().any(is_shared), statement.changed_table());
        let is_copy = matches!(statement, Statement::CreateTableAs(..));
        let (lifetime, transaction) = (self.settings.transaction_timeout(), self.transaction());
        // Staged rows are in no earlier epoch, so a `CREATE TABLE AS` can neither follow a pin nor leave one.
        let has_copied = !transaction.held.staging.is_empty();
        if transaction.pin.is_some() && (is_copy || written.is_some())
            || has_copied && (queries || written.is_some_and(is_shared))
            || transaction.held.has_written_shared_table() && queries
        {
            return Err(transaction.held.needs_commit("both query and write under REPEATABLE READ or SERIALIZABLE"));
        }
        if queries && statement.only_reads() {
            transaction.pin.get_or_insert_with(|| Pin::new(snapshot.clone(), lifetime)).is_confirmed = true;
        }
        Ok(())
    }
}
