//! Which views have outgrown their [truncations](crate::operator::Truncated), and are to be built again with all their rows.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::RelationId;
use seamline_store::{ArrangementId, State, Truncator};

use super::view::View;
use crate::Host;
use crate::graph::Flow;
use crate::operator::{Operator, Truncated};

/// After this many refills, their rescans have cost about as much as keeping all rows would have.
const MAX_REFILLS: u32 = 8;

/// For each arrangement of exhausted keys: how many it had at the last commit, and at how many commits that has changed.
#[derive(Default)]
pub(super) struct Refills(BTreeMap<ArrangementId, (u64, u32)>);

impl Refills {
    /// The views that, as of a commit, have a large group running low, have refilled too often or too much, or could no longer do so in time.
    pub fn outgrown(&mut self, host: &Host, state: &State, views: &BTreeMap<RelationId, View>) -> BTreeSet<RelationId> {
        let known = std::mem::take(&mut self.0);
        let is_outgrown = |flow: &&Flow| match &flow.operator {
            Operator::Truncated(_) => {
                let [exhausted, low] = [0, 1].map(|sink| flow.sinks[sink].target.id);
                let (keys, (before, refills)) =
                    (state.trace(exhausted).net_rows(), known.get(&exhausted).copied().unwrap_or_default());
                self.0.insert(exhausted, (keys, refills + u32::from(keys != before)));
                refills >= MAX_REFILLS || state.trace(low).net_rows() > 0
            }
            Operator::Pipeline(pipeline) if pipeline.is_refill => {
                let scanned = state.trace(flow.inputs[0]);
                let rows = scanned.net_rows().min(scanned.stored_rows()) as f64;
                let refilled: u64 = flow.sinks.iter().map(|sink| state.trace(sink.target.id).net_rows()).sum();
                if refilled > scanned.net_rows() / Truncator::ROWS_PER_KEPT_ROW as u64 {
                    return true;
                }
                // Both limits are twice those for a new view, so that none is built again just after it was built.
                scanned.bytes_in_bucket() > host.memory_bytes
                    || !Truncated::can_refill(&host.tuning, rows / host.threads as f64 / 2.0, 0.0)
            }
            _ => false,
        };
        let flows = views.values().flat_map(|view| &view.graph.flows).map(|flow| &**flow);
        flows.filter(is_outgrown).map(Flow::view).collect()
    }
}
