//! `REPEATABLE READ` and `SERIALIZABLE` outside a block.
//!
//! A transaction's queries read one epoch for as long as it has written no rows. Its writes take effect at a later one. So all that it
//! reads of committed rows goes into its [read set](super::held::Held::reads), whatever statement reads it, and no later one takes it out.
//!
//! > An isolated transaction commits only if all its reads would still give the same rows.
//!
//! A statement that is alone and has no query needs none of this, as the rows' owners run it whole.
//!
//! Only a `FLUSH` or a `COMMIT` has a string's reads forgotten. At any other commit they become its [earlier reads](super::held::EarlierReads).

use std::sync::Arc;

use seamline_core::Result;
use seamline_core::cluster::{Command, Snapshot};
use seamline_sql::Statement;

use super::held::builds_a_view;
use super::pin::Pin;
use super::{Block, Planned, Session};

impl Session {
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
        if !(self.is_in_isolated_string() || is_outside && queries && writes) {
            return Ok(());
        }
        if self.transaction().held.is_empty() && tag == "FLUSH" {
            (self.transaction().held.reads, self.transaction().earlier_reads) = Default::default();
        } else if self.transaction().held.is_empty() && builds_a_view(statement, snapshot.catalog()) {
            Box::pin(self.set_reads_aside(snapshot.catalog())).await?;
            if let Statement::CreateView(Command::Replace(view)) = statement
                && let Some((old, _)) = snapshot.catalog().find(&view.name)
            {
                self.transaction().earlier_reads.reduce_to_tables(snapshot.catalog(), |id| id == old);
            }
        }
        let (lifetime, transaction) = (self.settings.transaction_timeout(), self.transaction());
        if queries {
            transaction.held.note_names(binding, transaction.savepoints_made);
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
