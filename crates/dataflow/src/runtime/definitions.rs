//! What each change to the catalog does to a worker's arrangements and views.

use std::collections::BTreeSet;

use seamline_core::catalog::{Definition, Kind, ViewState};
use seamline_core::{Epoch, RelationId};
use seamline_store::ArrangementId;

use super::Dataflow;
use super::view::{Build, View};
use crate::backfill::RateLimiter;
use crate::graph::{pending_of, rows_of};

impl Dataflow {
    pub(super) fn define(&mut self, definition: &Definition, epoch: Epoch) {
        self.catalog.apply(definition);
        match *definition {
            // A subscriber resumes by name, and must not be given the changes of what was another relation, or column, then.
            Definition::Rename(id, _) | Definition::RenameColumn(id, ..) => self.state.end_history(rows_of(id)),
            Definition::NoteReader(..)
            | Definition::Measure(..)
            | Definition::Replan(..)
            | Definition::Rebind(..)
            | Definition::Retain(..) => {}
            Definition::SetState(id, ViewState::Ready { .. }) => {
                self.follow_catalog(id);
                self.state.note_change(id, epoch);
            }
            Definition::Create(id, _) | Definition::SetState(id, _) => self.follow_catalog(id),
            Definition::SetColumns(id, ..) => {
                // Its older changes are stored in the old layout.
                self.state.end_history(rows_of(id));
                self.searches.forget_table(id);
                self.forget_graph(id);
                self.state.evolve(rows_of(id), self.graphs.get(&self.catalog, id).layout().clone());
                self.stages.evolve(&mut self.state, id);
                self.lower_again();
            }
            Definition::Truncate(id) => self.state.truncate(rows_of(id), epoch),
            Definition::Load(table, staging) => {
                self.searches.forget_table(table);
                self.state.move_rows(rows_of(staging), rows_of(table), epoch);
            }
            Definition::Swap(old, new) => {
                self.host.spending.forget(old);
                self.swap(&[(old, new)], Some(epoch));
            }
            Definition::SwapTogether(ref pairs) => {
                self.host.spending.forget(pairs[0].0);
                self.swap(pairs, Some(Epoch(epoch.0 - 1)));
            }
            Definition::TakeOver { view, shadow, keeps_rows } => {
                self.swap(&[(view, shadow)], (!keeps_rows).then_some(epoch));
            }
            Definition::Drop(id) => self.remove(id),
            Definition::Outgrow(ref outgrown) => self.forget_graph(outgrown.view),
            Definition::Supply(view, index_candidate, _) => self.resupply(view, index_candidate, None),
            Definition::Unseed(view) => {
                self.host.spending.forget_flows(view);
                self.change_inputs(view);
            }
            Definition::Publish(view, index_candidate) => {
                let index = RelationId(self.catalog.next_id().0 - 1);
                self.follow_catalog(index);
                self.resupply(view, index_candidate, Some(rows_of(index)));
            }
            Definition::SetSourceState(..)
            | Definition::DetachSource(..)
            | Definition::AdoptSource(..)
            | Definition::SetSourceSettings(..)
            | Definition::RefreshSource(..)
            | Definition::SetSource(..)
            | Definition::SetUpstreamTypes(..)
            | Definition::Retype(..)
            | Definition::SetExpiry(..)
            | Definition::SetSlot(..)
            | Definition::SetUser(..)
            | Definition::SetSettings(..)
            | Definition::SetAcl(..)
            | Definition::SetComment(..)
            | Definition::SetSchema(..)
            | Definition::SetSecurityBarrier(..)
            | Definition::NoteRefusal(..)
            | Definition::SetSerialCounter(..) => {}
            Definition::SetRateLimit(id, limit) => self.set_rate_limit(id, limit),
        }
    }

    /// Has a view try the coming epoch, if it still trails.
    pub(super) fn rejoin(&mut self, id: RelationId) {
        if let Some(build) = self.views.get_mut(&id).and_then(|view| view.build.as_mut()) {
            build.is_joining |= build.overrun.is_some();
        }
    }

    fn set_rate_limit(&mut self, id: RelationId, limit: Option<u64>) {
        let limiter = self.limiter(limit);
        if let Some(build) = self.views.get_mut(&id).and_then(|view| view.build.as_mut()) {
            // They were started under the old limit, and would move a paused scan.
            build.abandon_steps();
            build.limiter = limiter;
        }
    }

    /// Brings a relation to the state that the catalog gives it.
    pub(super) fn follow_catalog(&mut self, id: RelationId) {
        let relation = self.catalog.get(id).expect("just defined").clone();
        let definition = match &relation.kind {
            Kind::Table { .. } => return self.create_arrangements(id),
            Kind::PlainView(_) => return,
            Kind::View(view) => view,
        };
        let stage = match definition.state {
            ViewState::Queued | ViewState::Failed(_) => return self.remove(id),
            ViewState::Backfilling { stage } => Some(stage),
            ViewState::Ready { .. } => None,
        };
        if !self.views.contains_key(&id) {
            self.create_arrangements(id);
            let build = stage.map(|stage| Build::new(stage, self.limiter(definition.rate_limit), definition.placement));
            let graph = self.graphs.get(&self.catalog, id);
            self.views.insert(id, View { made_by: graph.fingerprint, graph, build });
        }
        let Some(build) = self.views.get_mut(&id).and_then(|view| view.build.as_mut()) else { return };
        build.has_had_capacity = definition.has_had_capacity();
        assert!(stage.is_some() || build.is_scanned(), "a scan was cut short");
        (build.next_stage, build.is_joining) = (stage.filter(|&it| it != build.stage), stage.is_none());
    }

    /// Has a view meet an index candidate as the catalog now says. What it kept for that goes to `successor`, or else is dropped.
    fn resupply(&mut self, id: RelationId, index_candidate: usize, successor: Option<ArrangementId>) {
        if let Some(view) = self.views.get(&id) {
            self.state.hand_over(view.graph.index_candidates[index_candidate].1, successor);
        }
        self.change_inputs(id);
    }

    /// Has a view read the same rows from elsewhere: from another index, or from its own upstream and no longer from its seeds.
    /// Its new flows take over its arrangements. They couldn't take over scan positions, so it must have none.
    fn change_inputs(&mut self, id: RelationId) {
        self.forget_graph(id);
        let Some(view) = self.views.get_mut(&id) else { return };
        assert!(view.build.is_none(), "a view's inputs changed under its backfill");
        view.made_by = self.graphs.get(&self.catalog, id).fingerprint;
        self.lower_again();
    }

    /// Tells the state which of the views' arrangements no flow reads. Errors aren't among them, as they must cancel soon.
    pub(super) fn note_unread(&mut self) {
        let read =
            BTreeSet::from_iter(self.views.values().flat_map(|view| &view.graph.flows).flat_map(|it| &it.inputs));
        let results = self.views.keys().flat_map(|&id| [rows_of(id), pending_of(id)]);
        self.state.set_unread(results.filter(|id| !read.contains(id)).collect());
    }

    pub(super) fn create_arrangements(&mut self, relation: RelationId) {
        let graph = self.graphs.get(&self.catalog, relation);
        for (id, layout) in graph.arrangements(relation) {
            self.state.create(id, layout.clone());
        }
        graph.flows.iter().filter_map(|flow| flow.truncated_input()).for_each(|id| self.state.set_truncated(id));
    }

    pub(super) fn remove(&mut self, id: RelationId) {
        self.views.remove(&id);
        self.forget_graph(id);
        self.host.spending.forget(id);
        self.stages.forget(id);
        self.state.remove(id);
    }

    fn limiter(&self, rate_limit: Option<u64>) -> RateLimiter {
        RateLimiter::new(rate_limit, self.partitions.len() as f64 / self.exchange.ownership.partition_count() as f64)
    }
}
