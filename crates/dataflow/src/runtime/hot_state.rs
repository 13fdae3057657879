//! What flows keep in memory from one epoch to the next. It is only ever a cache of what their arrangements have.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::{RelationId, memory};

use super::view::View;
use crate::Tuning;
use crate::cutoffs::Cutoffs;
use crate::graph::Flow;
use crate::host::spending::FlowNumber;

/// The share of the memory that it may take, as a divisor.
const MEMORY_SHARE: usize = 32;

#[derive(Default)]
pub(super) struct HotState(BTreeMap<(RelationId, FlowNumber), (Arc<Flow>, Arc<Cutoffs>)>);

impl HotState {
    /// Has just the flows of the views that were in the last epoch and are in this one keep theirs. It must precede an epoch's flows
    /// whenever those views are not the same.
    pub fn follow(&mut self, views: &BTreeMap<RelationId, View>) {
        let flows = views.values().filter(|view| view.build.is_none()).flat_map(|view| &view.graph.flows);
        let carry_over = |flow: &Arc<Flow>| {
            let id = (flow.view(), flow.number);
            let known = self.0.remove(&id).filter(|(known, _)| Arc::ptr_eq(known, flow));
            (id, known.unwrap_or_else(|| (flow.clone(), Arc::default())))
        };
        self.0 = flows.filter(|flow| flow.operator.top_n().is_some()).map(carry_over).collect();
    }

    /// Keeps it within its share of the memory.
    pub fn trim(&self, tuning: &Tuning) {
        let max_bytes = (tuning.output_bytes as usize / MEMORY_SHARE).min(memory::available());
        self.0.values().for_each(|(_, cutoffs)| cutoffs.trim(max_bytes / self.0.len()));
    }

    pub fn cutoffs(&self, flow: &Flow) -> Option<Arc<Cutoffs>> {
        self.0.get(&(flow.view(), flow.number)).map(|(_, cutoffs)| cutoffs.clone())
    }
}
