//! Definitions that change a relation under its readers: new columns, a truncation, or a new query for a view.
//!
//! None reads or writes a row. Where rows change, the relation's backlog gets the difference, and its readers trail from
//! the epoch before. So they take it in bounded steps, as a backfill takes any change, and no other view waits.

use seamline_core::catalog::Definition;
use seamline_core::{Barrier, Epoch, Overrun, RelationId};
use seamline_store::ArrangementId;

use super::Dataflow;
use crate::graph::rows_of;
use crate::read::with_all_upstream;

impl Dataflow {
    /// Takes up a relation's columns as the catalog has them, and lowers all views on it again. Their state stays.
    pub(super) fn evolve(&mut self, relation: RelationId) {
        let is_affected = |id: &RelationId| with_all_upstream(&self.catalog, *id).contains(&relation);
        let affected = Vec::from_iter(self.catalog.iter().map(|(id, _)| id).filter(is_affected));
        affected.iter().for_each(|&id| self.graphs.forget(id));
        for id in affected {
            if self.catalog.get(id).is_some_and(|it| it.sql().is_some()) && !self.views.contains_key(&id) {
                continue;
            }
            let graph = self.graphs.get(&self.catalog, id);
            for (index, layout) in (0..).zip(&graph.layouts) {
                self.state.evolve(ArrangementId { relation: id, index }, layout.clone());
            }
            if let Some(view) = self.views.get_mut(&id) {
                view.build.iter_mut().for_each(|build| build.abandon_steps());
                view.graph = graph;
            }
        }
    }

    /// A subscriber can't resume across a replacement that drops one of its columns, as it couldn't match the old rows.
    pub(super) fn end_history_if_narrower(&mut self, old: RelationId, new: RelationId) {
        let [before, after] = [old, new].map(|id| self.catalog.get(id).expect("a view of this catalog").visible());
        if !before.iter().all(|column| after.contains(column)) {
            self.state.end_history(rows_of(old));
        }
    }

    /// Puts the state of the view `new` in the place of that of `old`, as the catalog has done with their definitions.
    pub(super) fn swap(&mut self, old: RelationId, new: RelationId, epoch: Epoch) {
        let view = self.views.remove(&new).expect("a replacement that is ready");
        self.views.insert(old, view);
        self.state.succeed(new, old, epoch);
        self.remove(new);
        self.host.spending.forget(old);
        self.evolve(old);
    }

    /// Has the readers of the relations whose rows a barrier's definitions have changed trail from the epoch before.
    pub(super) fn detach_readers(&mut self, barrier: &Barrier) {
        let inputs = Vec::from_iter(barrier.definitions.iter().filter_map(Definition::rewritten).map(rows_of));
        if inputs.is_empty() {
            return;
        }
        let previous = Epoch(barrier.epoch.0 - 1);
        for view in self.views.values_mut().filter(|view| view.is_in_epoch()) {
            if view.graph.flows.iter().flat_map(|flow| &flow.inputs).any(|input| inputs.contains(input)) {
                view.trail(Overrun::BulkChange, previous, &self.partitions);
            }
        }
        // Their other inputs need backlogs too, before this epoch changes any.
        self.keep_backlogs(previous);
    }
}
