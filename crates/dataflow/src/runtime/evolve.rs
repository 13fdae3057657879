//! Definitions that change a relation under its readers: new columns, a truncation, or a new query for a view.
//!
//! None reads or writes a row. Where rows change, the relation's backlog gets the difference, and its readers trail from
//! the epoch before. So they take it in bounded steps, as a backfill takes any change, and no other view waits.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;

use seamline_core::catalog::Definition;
use seamline_core::{Barrier, Epoch, Overrun, RelationId, Result, SqlState};

use super::Dataflow;
use crate::backfill::ScanPositions;
use crate::graph::rows_of;

impl Dataflow {
    /// Has a relation's graph forgotten, with all that were lowered from it.
    pub(super) fn forget_graph(&mut self, id: RelationId) {
        // It may have had none, as a queued view hasn't that is given the state of its replacement.
        self.unlowered.insert(id);
        self.unlowered.extend(self.graphs.forget(id));
    }

    /// Lowers each view whose graph has been forgotten, so that every view runs as it would after a recovery. Their state stays.
    pub(super) fn lower_again(&mut self) {
        for id in take(&mut self.unlowered) {
            let Some(view) = self.views.get_mut(&id) else { continue };
            let graph = self.graphs.get(&self.catalog, id);
            if Arc::ptr_eq(&graph, &view.graph) {
                continue;
            }
            if graph.fingerprint == view.made_by {
                graph.arrangements(id).for_each(|(id, layout)| self.state.evolve(id, layout.clone()));
            }
            view.build.iter_mut().for_each(|build| build.abandon_steps());
            view.graph = graph;
        }
    }

    /// Fails if a view's state was made by other flows than it now has. That counts as damage, so the leader has it built anew.
    pub(super) fn check_fingerprints(&mut self) -> Result<()> {
        let unfit = self.views.iter().filter(|(_, view)| view.made_by != view.graph.fingerprint);
        self.failed.extend(unfit.map(|(id, _)| id));
        if self.failed.is_empty() {
            return Ok(());
        }
        Err(SqlState::CORRUPT.error("a view's state was made by other flows than it now has"))
    }

    /// Puts the state of the second view of each pair in the place of that of the first, as the catalog has done with their
    /// definitions. The rows change as of `epoch`; with none, they are the same.
    pub(super) fn swap(&mut self, pairs: &[(RelationId, RelationId)], epoch: Option<Epoch>) {
        let mut fingerprints = Vec::new();
        for &(old, new) in pairs {
            let view = self.views.remove(&new).expect("a replacement that is ready");
            assert!(view.build.is_none(), "a view was swapped in under its backfill");
            fingerprints.push(self.views.insert(old, view).map(|replaced| replaced.made_by));
            self.state.succeed(new, old, epoch);
            self.remove(new);
            self.forget_graph(old);
        }
        for (place, (&(id, _), before)) in pairs.iter().zip(fingerprints).enumerate() {
            let view = self.views.get_mut(&id).expect("just swapped in");
            // All but the first have read stand-ins, and now read the same rows under other ids.
            if place > 0 {
                view.made_by = self.graphs.get(&self.catalog, id).fingerprint;
            }
            if before != Some(view.made_by) {
                self.host.spending.forget_flows(id);
            }
        }
        self.lower_again();
    }

    /// Has the readers of the relations whose rows a barrier's definitions have changed trail from the epoch before.
    pub(super) fn detach_readers(&mut self, barrier: &Barrier) {
        let inputs = BTreeSet::from_iter(barrier.definitions.iter().filter_map(Definition::rewritten).map(rows_of));
        let together = barrier.definitions.iter().flat_map(Definition::swapped_together);
        let together = BTreeSet::from_iter(together.map(|&(view, _)| rows_of(view)));
        if inputs.is_empty() && together.is_empty() {
            return;
        }
        let previous = Epoch(barrier.epoch.0 - 1);
        let before_swaps = Epoch(previous.0.saturating_sub(1));
        let [covering, covering_before] =
            [previous, before_swaps].map(|it| ScanPositions::covering(it, &self.partitions));
        for (id, view) in self.views.iter_mut().filter(|(_, view)| view.is_in_epoch()) {
            // One that has since been given the state of its own replacement is back before the change.
            let is_beyond = together.contains(&rows_of(*id)) && !inputs.contains(&rows_of(*id));
            let mut read = view.graph.flows.iter().flat_map(|flow| &flow.inputs);
            if !is_beyond && read.clone().any(|input| together.contains(input)) {
                view.trail(Overrun::BulkChange, &self.state, before_swaps, &covering_before);
            } else if read.any(|input| inputs.contains(input)) {
                view.trail(Overrun::BulkChange, &self.state, previous, &covering);
            }
        }
        // Their other inputs need backlogs too, before this epoch changes any.
        self.keep_backlogs(previous);
    }
}
