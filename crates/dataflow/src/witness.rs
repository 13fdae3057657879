//! The backfill's invariant, in a form that can be checked from outside.
//!
//! What a flow has emitted lies with other workers, so no worker can check it alone. But added up over all workers at
//! the end of one epoch, what each arrangement holds must equal what is [due](Witness::due) to it.

use std::collections::BTreeMap;

use seamline_core::Result;
use seamline_store::{ArrangementId, Block, Key, State, Trace};

use crate::Host;
use crate::backfill::scan::Scan;
use crate::exchange::Exchange;
use crate::view::View;

/// One worker's part of the unfinished views, between two epochs.
pub struct Witness {
    /// How many workers have a part.
    pub workers: usize,
    /// What their arrangements hold.
    pub held: BTreeMap<ArrangementId, Trace>,
    /// For each attached flow, a scan of all that is covered.
    covered: Vec<Scan>,
}

impl Witness {
    pub(crate) fn of<'a>(views: impl Iterator<Item = &'a View>, state: &State, exchange: &Exchange) -> Self {
        let mut witness = Self { workers: exchange.workers, held: BTreeMap::new(), covered: Vec::new() };
        for (view, build) in views.filter_map(|view| Some((view, view.build.as_ref()?))) {
            for flow in &view.graph.flows {
                let targets = flow.sinks.iter().map(|sink| sink.target.id).chain([flow.errors.id]);
                witness.held.extend(targets.map(|id| (id, state.trace(id))));
            }
            for (&index, backfill) in &build.backfills {
                let flow = view.graph.flows[index].clone();
                let inputs = flow.inputs.iter().map(|&input| state.trace(input)).collect();
                let (mut ranges, mut rest) = (Vec::new(), Key::everything());
                for uncovered in backfill.uncovered() {
                    ranges.push(std::mem::replace(&mut rest.start, uncovered.end)..uncovered.start);
                }
                ranges.push(rest);
                let (max_rows, page_rows, pairs_left) = (usize::MAX, usize::MAX, u64::MAX);
                let ownership = exchange.ownership.clone();
                witness.covered.push(Scan { flow, inputs, ranges, max_rows, page_rows, pairs_left, ownership });
            }
        }
        witness
    }

    /// The attached flows' output over this worker's covered rows, computed afresh. It must fit in one of `host`'s
    /// read-aheads.
    pub async fn due(&self, host: &Host) -> Result<Vec<(ArrangementId, Block)>> {
        let mut due = Vec::new();
        for scan in &self.covered {
            due.extend(scan.run(host).await?.pieces.into_iter().map(|piece| (piece.id, piece.block)));
        }
        Ok(due)
    }
}
