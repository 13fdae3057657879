//! The backfill's invariant, in a form that can be checked from outside.
//!
//! What a flow has emitted lies with other workers, so no worker can check it alone. But added up over all workers at
//! the end of one epoch, what each arrangement holds must equal what is [due](Witness::due) to it.

use std::collections::BTreeMap;

use seamline_core::Result;
use seamline_store::{ArrangementId, Block, State, Trace};

use crate::Host;
use crate::backfill::step::{Step, covered};
use crate::exchange::Exchange;
use crate::meter::Meter;
use crate::output::Output;
use crate::view::View;

/// One worker's part of the unfinished views, at the end of an epoch.
pub struct Witness {
    /// How many workers have a part.
    pub workers: usize,
    /// What their arrangements hold.
    pub held: BTreeMap<ArrangementId, Trace>,
    /// For each attached flow, a step of all partitions. It is never taken, but says where they stand.
    steps: Vec<Step>,
}

impl Witness {
    pub(crate) fn of<'a>(views: impl Iterator<Item = &'a View>, state: &State, exchange: &Exchange) -> Self {
        let mut witness = Self { workers: exchange.workers, held: BTreeMap::new(), steps: Vec::new() };
        for view in views.filter(|view| view.build.is_some()) {
            for flow in &view.graph.flows {
                let targets = flow.sinks.iter().map(|sink| sink.target.id).chain([flow.errors.id]);
                witness.held.extend(targets.map(|id| (id, state.trace(id))));
            }
            for (flow, backfill) in view.backfills() {
                witness.steps.push(Step::new(flow.clone(), backfill, |_| true, state, exchange.ownership.clone()));
            }
        }
        witness
    }

    /// The attached flows' output over this worker's covered rows, each as of its partition's epoch, computed afresh.
    pub async fn due(&self, host: &Host) -> Result<Vec<(ArrangementId, Block)>> {
        let (meter, mut due) = (Meter::default(), Vec::new());
        for step @ Step { flow, ownership, legs, .. } in &self.steps {
            let mut output = Output::new(host, &meter, &flow.sinks, &flow.errors, ownership);
            for leg in legs {
                let (inputs, _) = step.rewind(&host.store, &leg.backlogs, &leg.uncovered).await?;
                for mut rest in covered(&leg.uncovered) {
                    while !rest.is_empty() {
                        rest.start = flow.operator.scan(&inputs, &rest, usize::MAX, &mut output).await?.end;
                    }
                }
            }
            for piece in output.finish() {
                let layout = self.held[&piece.id].layout();
                due.push((piece.id, Block::pack(&piece.unpack(layout))));
            }
        }
        Ok(due)
    }
}
