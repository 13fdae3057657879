//! Which flows run in the epochs, and what each of them reads.
//!
//! An epoch finds its flows from the arrangements that have changed, so it never visits a flow that no change reaches. This index
//! is made anew only when a view comes, goes, is lowered again, or enters or leaves the epochs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use seamline_core::RelationId;
use seamline_store::ArrangementId;

use super::view::View;
use crate::graph::{Flow, Graph};

#[derive(Default)]
pub(super) struct Topology {
    /// What it was made from: each view's graph, whether the view is in the epochs, and whether it has no build.
    made_from: Vec<(Arc<Graph>, [bool; 2])>,
    /// Those of the views that are in the epochs.
    pub flows: Vec<Arc<Flow>>,
    /// The rounds that those run in.
    pub rounds: BTreeSet<u32>,
    /// For each arrangement that they read: its readers' rounds, and their places in `flows`.
    readers: HashMap<ArrangementId, Vec<(u32, usize)>>,
    /// For each arrangement of totals that they finalize, the round in which they do.
    finalized_in: HashMap<ArrangementId, u32>,
    /// The relations that any other view reads, in the epochs or not.
    pub shared: BTreeSet<RelationId>,
}

impl Topology {
    /// Brings it up to date. Returns whether it has changed.
    pub fn follow(&mut self, views: &BTreeMap<RelationId, View>) -> bool {
        let standing = |view: &View| [view.is_in_epoch(), view.build.is_none()];
        let known = self.made_from.iter().map(|(graph, standing)| (Arc::as_ptr(graph), *standing));
        if views.values().map(|view| (Arc::as_ptr(&view.graph), standing(view))).eq(known) {
            return false;
        }
        *self = Self::default();
        for view in views.values() {
            self.made_from.push((view.graph.clone(), standing(view)));
            for flow in &view.graph.flows {
                self.shared.extend(flow.inputs.iter().map(|it| it.relation).filter(|&it| it != flow.view()));
                if view.is_in_epoch() {
                    self.add(flow, &view.graph);
                }
            }
        }
        true
    }

    fn add(&mut self, flow: &Arc<Flow>, graph: &Graph) {
        for &input in &flow.inputs {
            self.readers.entry(input).or_default().push((flow.round, self.flows.len()));
        }
        let totals = graph.finalizer.as_ref().map(|it| ArrangementId { relation: flow.view(), index: it.totals });
        self.finalized_in.extend(totals.filter(|&totals| flow.inputs == [totals]).map(|totals| (totals, flow.round)));
        self.rounds.insert(flow.round);
        self.flows.push(flow.clone());
    }

    /// Whether any of its flows reads an arrangement.
    pub fn is_read(&self, id: ArrangementId) -> bool {
        self.readers.contains_key(&id)
    }

    /// Those that read it after this `round`.
    pub fn readers_after(&self, id: ArrangementId, round: u32) -> impl Iterator<Item = &Flow> {
        let readers = self.readers.get(&id).into_iter().flatten();
        readers.filter(move |(own, _)| *own > round).map(|(_, place)| &*self.flows[*place])
    }

    /// Whether an arrangement has the totals of a view's [finalizer](crate::graph::Finalizer), whose flow runs in this `round`.
    pub fn is_finalized_in(&self, id: ArrangementId, round: u32) -> bool {
        self.finalized_in.get(&id) == Some(&round)
    }

    /// The flows of a `round` that read any of the `changed` arrangements, each once, in the order of their views.
    pub fn reached(&self, round: u32, changed: impl Iterator<Item = ArrangementId>) -> Vec<&Arc<Flow>> {
        let readers = changed.filter_map(|id| self.readers.get(&id)).flatten();
        let mut places = Vec::from_iter(readers.filter(|(own, _)| *own == round).map(|(_, place)| *place));
        places.sort_unstable();
        places.dedup();
        places.into_iter().map(|place| &self.flows[place]).collect()
    }
}
