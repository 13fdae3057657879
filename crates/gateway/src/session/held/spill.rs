//! Moving a string's rows out of its session's memory.
//!
//! Inserted rows go to staging tables, which the commit loads. They are *layers* over the table's committed rows: a key has the
//! row of the highest layer that has one. The rows of an `UPDATE` or a `DELETE` are dropped, and a [bulk](super::bulk) statement on
//! the layers so far stands for them.

use std::sync::Arc;

use seamline_core::catalog::Relation;
use seamline_core::cluster::Command;
use seamline_core::write::{Put, Write};
use seamline_core::{Error, RelationId, Result};

use super::Change;
use super::bulk::is_too_large;
use crate::session::load::Staging;
use crate::session::{Block, Interrupt, Session};

/// A staging table with some of the rows that a transaction has inserted into one table.
pub struct Spill {
    pub staging: Staging,
    /// The table as it was after so many of the transaction's `changes`, which is when the rows are to be loaded.
    pub relation: Arc<Relation>,
    pub changes: usize,
    pub has_generated_keys: bool,
}

impl Session {
    /// Makes room, if a statement has failed with `error` for lack of it. Says whether the statement is worth another try.
    pub(in crate::session) async fn spill_for(&mut self, error: &Error, interrupt: &Interrupt) -> Result<bool> {
        if !is_too_large(error) || self.block() != Block::Outside {
            return Ok(false);
        }
        self.recent = None;
        let write_sets = &self.transaction().held.write_sets;
        let keys = Vec::from_iter(write_sets.iter().filter(|(_, writes)| writes.can_spill()).map(|(key, _)| *key));
        for &key in &keys {
            interrupt.guard(self.spill(key)).await?;
        }
        Ok(!keys.is_empty())
    }

    /// Empties the log of the write set with this `key`.
    async fn spill(&mut self, key @ (table, since): (RelationId, usize)) -> Result<()> {
        let cluster = self.cluster.clone();
        let held = &mut self.transaction().held;
        let origin = held.origin(table);
        if origin.since != since {
            held.write_sets.remove(&key);
            return Ok(());
        }
        let (writes, spills) =
            (held.write_sets.get_mut(&key).expect("just listed"), held.spills.entry(key).or_default());
        loop {
            let layers = usize::from(origin.stored.is_some()) + spills.len();
            let Some(put) = writes.spill_next(layers)? else { break };
            let (relation, has_generated_keys) = (writes.relation().clone(), put.generated.contains(&true));
            let is_alike = |last: &Spill| last.relation == relation && last.has_generated_keys == has_generated_keys;
            if !spills.last().is_some_and(is_alike) || writes.bulk().any(|bulk| bulk.layers == layers) {
                let staging = Staging::create(&cluster, &relation, true).await?;
                spills.push(Spill { staging, relation, changes: writes.changes, has_generated_keys });
            }
            let table = spills.last().expect("found or added").staging.id;
            Staging::write(&*cluster, Write::Put(Put { table, ..put })).await?;
        }
        if !spills.is_empty() && !held.has_commands() {
            // The loads will be commands, and so need a draft.
            held.changes.push((0, Change::Command(Command::Together(Vec::new()))));
            held.commands += 1;
        }
        Ok(())
    }
}
