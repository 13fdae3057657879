//! Moving a string's inserted rows out of its session's memory, into staging tables that its commit loads.
//!
//! A load replaces no rows. So this is for tables without a primary key, and for those that the string has created or truncated.
//! The rows of its `UPDATE`s and `DELETE`s are dropped instead, where [bulk](super::bulk) statements can stand for them.

use seamline_core::binding::{Binding, Premise};
use seamline_core::cluster::Command;
use seamline_core::{Error, RelationId, Result};

use super::dml::is_too_large;
use super::write_set::WriteSet;
use super::{Change, Held};
use crate::session::{Block, Interrupt, Session};

impl Held {
    /// The staging table that has some of the rows that it has inserted into a table.
    pub(super) fn spilled(&self, table: RelationId) -> Option<RelationId> {
        self.spills.get(&(table, self.origin(table).since)).map(|staging| staging.id)
    }
}

impl Session {
    /// Makes room, if a statement has failed with `error` for lack of it. Says whether the statement is worth another try.
    pub(in crate::session) async fn spill_for(&mut self, error: &Error, interrupt: &Interrupt) -> Result<bool> {
        if !is_too_large(error) || self.block() != Block::Outside {
            return Ok(false);
        }
        interrupt.guard(self.spill()).await
    }

    /// Spills all that it can, and says whether there was any.
    async fn spill(&mut self) -> Result<bool> {
        let commit = self.snapshot().await?;
        self.recent = None;
        let held = &mut self.transaction().held;
        let catalog = held.catalog(commit.catalog()).await?;
        let turned = held.write_sets.values_mut().map(WriteSet::turn_into_bulk).filter(|has| *has).count();
        let can_spill = |&(&(table, since), writes): &(&(RelationId, usize), &WriteSet)| {
            let origin = held.origin(table);
            let replaces_nothing = origin.stored.is_none() || writes.relation().key().is_empty();
            catalog.get(table).is_some() && origin.since == since && replaces_nothing && writes.only_inserts()
        };
        let keys = Vec::from_iter(held.write_sets.iter().filter(can_spill).map(|(key, _)| *key));
        if !keys.is_empty() && !held.has_commands() {
            // The loads will be commands, and so need a draft.
            held.changes.push((0, Change::Command(Command::Together(Vec::new()))));
            held.commands += 1;
        }
        for &key in &keys {
            let held = &mut self.transaction().held;
            let columns = Premise::columns(key.0, catalog.get(key.0).expect("it is not dropped"));
            held.changes.push((0, Change::Write(Binding::from_iter([columns]))));
            let (writes, staging) = (held.write_sets.remove(&key).expect("just listed"), held.spills.remove(&key));
            let (staging, _) = self.stage(key.0, writes, staging, &catalog).await?;
            self.transaction().held.spills.insert(key, staging);
        }
        Ok(turned + keys.len() > 0)
    }
}
