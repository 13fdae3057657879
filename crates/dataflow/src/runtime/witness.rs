//! The backfill's invariant, in a form that can be checked from outside.
//!
//! What a flow has emitted lies with other workers, so no worker can check it alone. But added up over all workers at
//! the end of one epoch, what each arrangement holds must equal what is [due](Witness::due) to it.
//!
//! It shares the operators and the backlogs with the backfill, but works out for itself what is covered, and the inputs at V.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use seamline_core::{Ownership, Partition, Result};
use seamline_store::{ArrangementId, Block, Cut, Key, State, Trace};

use crate::Host;
use crate::exchange::Exchange;
use crate::graph::Flow;
use crate::host::meter::Meter;
use crate::output::{Output, negate};
use crate::runtime::view::View;

/// One worker's part of the unfinished views, at the end of an epoch.
pub struct Witness {
    /// How many workers have a part.
    pub workers: usize,
    /// What their arrangements hold.
    pub held: BTreeMap<ArrangementId, Trace>,
    flows: Vec<(Arc<Flow>, Vec<Standing>)>,
    ownership: Arc<Ownership>,
}

/// Where an attached flow stands in one partition.
struct Standing {
    partition: Partition,
    uncovered: Range<Key>,
    /// Each input as it is now, with its changes since V.
    inputs: Vec<(Trace, Trace)>,
}

impl Witness {
    pub(crate) fn of<'a>(views: impl Iterator<Item = &'a View>, state: &State, exchange: &Exchange) -> Self {
        let (mut held, mut flows) = (BTreeMap::new(), Vec::new());
        for view in views.filter(|view| view.build.is_some()) {
            for flow in &view.graph.flows {
                let targets = flow.sinks.iter().map(|sink| sink.target.id).chain([flow.errors.id]);
                held.extend(targets.map(|id| (id, state.trace(id))));
            }
            for (flow, backfill) in view.backfills() {
                let standings = backfill.progress().iter().map(|(&partition, progress)| {
                    let inputs =
                        flow.inputs.iter().map(|&id| (state.trace(id), state.changes_since(id, progress.epoch)));
                    Standing { partition, uncovered: progress.uncovered.clone(), inputs: inputs.collect() }
                });
                flows.push((flow.clone(), standings.collect()));
            }
        }
        Self { workers: exchange.workers, held, flows, ownership: exchange.ownership.clone() }
    }

    /// The attached flows' output over this worker's covered rows, each as of its partition's epoch, computed afresh.
    pub async fn due(&self, host: &Host) -> Result<Vec<(ArrangementId, Block)>> {
        let (meter, mut due) = (Meter::default(), Vec::new());
        for (flow, standings) in &self.flows {
            let mut output = Output::new(host, &meter, &flow.sinks, &flow.errors, &self.ownership);
            for Standing { partition, uncovered, inputs } in standings {
                let (whole, mut then) = (Key::start_of(*partition)..Key::start_of(partition + 1), Vec::new());
                for (now, since) in inputs {
                    let since = since.page(&host.store, &whole, usize::MAX, Cut::Anywhere).await?.sorted(None);
                    then.push(now.with(&negate(now.layout(), &since)));
                }
                for mut rest in [whole.start..uncovered.start.clone(), uncovered.end.clone()..whole.end] {
                    while !rest.is_empty() {
                        rest.start = flow.operator.scan(&then, &rest, usize::MAX, &mut output).await?.end;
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
