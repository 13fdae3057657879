//! Writes that take many epochs and must still appear at one commit, while commits go on.
//!
//! A [staged](seamline_core::write::Replay::is_staged) write is resolved like any other, against the table as the staged writes
//! before it would leave it. But its changes go to the table's *stage*, an arrangement that no flow reads and no manifest
//! lists. The table's next write that isn't staged *releases* the stage, whose runs then move into the table in that write's epoch.
//!
//! > A table and its stage add up to what all its writes have made of it. Only the table is ever committed.
//!
//! So a recovery forgets the stage, and the source reads the transaction again, as only the release came with an offset. Each
//! worker is told of every such write, so all stage and release in the same epochs.

use std::collections::BTreeMap;

use seamline_core::{Epoch, RelationId};
use seamline_store::{ArrangementId, Block, State, Trace};

use super::spill::{ByTable, Changed};
use crate::graph::rows_of;

/// The tables that have a stage, each with whether a staged write has truncated it.
#[derive(Default)]
pub(crate) struct Stages(BTreeMap<RelationId, bool>);

/// For each table that an epoch's writes stage or release, whether the last of them is staged.
pub(crate) type Staging = BTreeMap<RelationId, bool>;

fn stage_of(relation: RelationId) -> ArrangementId {
    ArrangementId { relation, index: ArrangementId::TRANSIENT }
}

impl Stages {
    pub fn has(&self, table: RelationId) -> bool {
        self.0.contains_key(&table)
    }

    /// A table as it would be if its stage were released.
    pub fn applied_to(&self, state: &State, table: RelationId) -> Trace {
        let rows = state.trace(rows_of(table));
        match self.0.get(&table) {
            None => rows,
            Some(true) => state.trace(stage_of(table)),
            Some(false) => rows.plus(&[state.trace(stage_of(table))]),
        }
    }

    /// Takes those of an epoch's `changes` that are staged, and notes in the others which stages they release.
    pub fn divert(&mut self, state: &mut State, epoch: Epoch, staging: &Staging, changes: &mut ByTable) {
        for (&table, &is_staged) in staging {
            let (mut changed, stage) = (changes.remove(&table).unwrap_or_default(), stage_of(table));
            let was_truncated = self.0.remove(&table);
            if was_truncated.is_none() || changed.truncates {
                state.hand_over(stage, None);
                state.create(stage, state.trace(rows_of(table)).layout().clone());
            }
            changed.truncates |= was_truncated == Some(true);
            if is_staged {
                self.0.insert(table, changed.truncates);
                changed.held.iter().for_each(|rows| state.append(stage, epoch, Block::pack(rows)));
                changed.spilled.into_iter().for_each(|runs| state.ingest(stage, epoch, runs));
            } else {
                changes.insert(table, Changed { releases: true, ..changed });
            }
        }
    }

    /// Gives a table's stage, if it has one, the layout that the table has just got.
    pub fn evolve(&self, state: &mut State, table: RelationId) {
        state.evolve(stage_of(table), state.trace(rows_of(table)).layout().clone());
    }

    /// Must be called when a table's arrangements are removed.
    pub fn forget(&mut self, table: RelationId) {
        self.0.remove(&table);
    }
}

impl Changed {
    /// Does the part of these changes that moves whole runs. The table's readers must trail from the epoch before.
    pub fn move_runs(&self, state: &mut State, table: RelationId, epoch: Epoch) {
        if self.truncates {
            state.truncate(rows_of(table), epoch);
        }
        if self.releases {
            state.move_rows(stage_of(table), rows_of(table), epoch);
            state.hand_over(stage_of(table), None);
        }
    }
}
