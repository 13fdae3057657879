//! Definitions that change a relation under its readers: new columns, a truncation, or a new query for a view.
//!
//! None reads or writes a row. Where rows change, the relation's backlog gets the difference, and its readers trail from
//! the epoch before. So they take it in bounded steps, as a backfill takes any change, and no other view waits.

use std::sync::Arc;

use seamline_core::catalog::Definition;
use seamline_core::{Barrier, Epoch, Overrun, RelationId, Result, SqlState};
use seamline_store::ArrangementId;

use super::Dataflow;
use crate::backfill::ScanPositions;
use crate::graph::rows_of;

impl Dataflow {
    /// Lowers each view whose graph has been forgotten, so that every view runs as it would after a recovery. Their state stays.
    pub(super) fn lower_again(&mut self) {
        for (&id, view) in &mut self.views {
            let graph = self.graphs.get(&self.catalog, id);
            if Arc::ptr_eq(&graph, &view.graph) {
                continue;
            }
            if graph.fingerprint == view.made_by {
                for (index, layout) in (0..).zip(&graph.layouts) {
                    self.state.evolve(ArrangementId { relation: id, index }, layout.clone());
                }
            }
            view.build.iter_mut().for_each(|build| build.abandon_steps());
            view.graph = graph;
        }
    }

    /// Fails if a view's state was made by other flows than it now has. That counts as damage, so the leader has it built anew.
    pub(super) fn check_fingerprints(&mut self) -> Result<()> {
        let Some((&id, _)) = self.views.iter().find(|(_, view)| view.made_by != view.graph.fingerprint) else {
            return Ok(());
        };
        self.failed = Some(id);
        Err(SqlState::CORRUPT.error("a view's state was made by other flows than it now has"))
    }

    /// Puts the state of the view `new` in the place of that of `old`, as the catalog has done with their definitions.
    pub(super) fn swap(&mut self, old: RelationId, new: RelationId, epoch: Epoch) {
        let view = self.views.remove(&new).expect("a replacement that is ready");
        self.views.insert(old, view);
        self.state.succeed(new, old, epoch);
        self.remove(new);
        self.host.spending.forget(old);
        self.graphs.forget(old);
        self.lower_again();
    }

    /// Has the readers of the relations whose rows a barrier's definitions have changed trail from the epoch before.
    pub(super) fn detach_readers(&mut self, barrier: &Barrier) {
        let inputs = Vec::from_iter(barrier.definitions.iter().filter_map(Definition::rewritten).map(rows_of));
        if inputs.is_empty() {
            return;
        }
        let previous = Epoch(barrier.epoch.0 - 1);
        let covering = ScanPositions::covering(previous, &self.partitions);
        for view in self.views.values_mut().filter(|view| view.is_in_epoch()) {
            if inputs.iter().any(|&input| view.reads(input)) {
                view.trail(Overrun::BulkChange, &self.state, previous, &covering);
            }
        }
        // Their other inputs need backlogs too, before this epoch changes any.
        self.keep_backlogs(previous);
    }
}
