//! The backfill's invariant, in a form that can be checked from outside.
//!
//! What a flow has emitted lies with other workers, so no worker can check it alone. But added up over all workers at
//! the end of one epoch, what each arrangement holds must equal what is [due](Witness::due) to it.
//!
//! It shares the operators and the backlogs with the backfill, but works out for itself what is covered, and the inputs at V.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use seamline_core::{Epoch, Ownership, Partition, Result};
use seamline_store::{ArrangementId, Block, Cut, Key, State, Trace};

use crate::Host;
use crate::backfill::Progress;
use crate::backfill::chunked_catch_up::Cursor;
use crate::exchange::Exchange;
use crate::graph::{Flow, pending_of};
use crate::host::meter::Meter;
use crate::output::{Output, Transform, negate};
use crate::runtime::view::View;

/// One worker's part of the unfinished and trailing views, at the end of an epoch.
pub struct Witness {
    /// How many workers have a part.
    pub workers: usize,
    /// How many partitions are in a chunked catch-up, and how many of those are in the middle of a row.
    pub chunked_catch_ups: (usize, usize),
    /// Whether it has a shipment that is yet to be delivered.
    pub is_shipping: bool,
    /// Whether it has delivered any stored output in this epoch.
    pub has_delivered: bool,
    /// What their arrangements hold.
    pub held: BTreeMap<ArrangementId, Trace>,
    flows: Vec<(Arc<Flow>, Vec<Standing>)>,
    ownership: Arc<Ownership>,
}

/// Some of a flow's output that is as of one epoch.
struct Standing {
    /// A range of the first input, of which this much is not covered.
    range: Range<Key>,
    uncovered: Range<Key>,
    /// A range of the second input.
    partners: Range<Key>,
    /// Each input as it is now, with its changes since that epoch.
    inputs: Vec<(Trace, Trace)>,
}

/// The ranges of the first and the second input that a partition's output falls into, each with its epoch.
fn parts(partition: Partition, progress: &Progress) -> Vec<(Range<Key>, Range<Key>, Epoch)> {
    let (start, end, own) = (Key::start_of(partition), Key::start_of(partition + 1), progress.epoch);
    let whole = || start.clone()..end.clone();
    let Some((goal, Cursor { position, within })) = progress.chunked_catch_up.clone().map(|(goal, it)| (goal, *it))
    else {
        return vec![(whole(), whole(), own)];
    };
    let (row_end, partner) = within.unwrap_or((position.clone(), start.clone()));
    vec![
        (start.clone()..position.clone(), whole(), goal),
        (position.clone()..row_end.clone(), start.clone()..partner.clone(), goal),
        (position..row_end.clone(), partner..end.clone(), own),
        (row_end..end.clone(), whole(), own),
    ]
}

impl Witness {
    pub(crate) fn of<'a>(
        views: impl Iterator<Item = &'a View>,
        state: &State,
        exchange: &Exchange,
        has_delivered: bool,
    ) -> Self {
        let (mut held, mut flows, mut chunked_catch_ups) = (BTreeMap::new(), Vec::new(), (0, 0));
        let mut is_shipping = false;
        for view in views.filter(|view| view.build.is_some()) {
            is_shipping |= view.build.iter().any(|build| !build.shipments.is_empty());
            for flow in &view.graph.flows {
                let targets = flow.sinks.iter().map(|sink| sink.target.id).chain([flow.errors.id]);
                held.extend(targets.map(|id| (id, state.trace(id))));
            }
            if let Some((finalizer, flow)) = view.graph.finalizer.as_ref().zip(view.graph.flows.first()) {
                let totals = ArrangementId { relation: flow.view(), index: finalizer.totals };
                held.insert(totals, state.trace(totals).plus(&[state.trace(pending_of(flow.view()))]));
            }
            for (flow, backfill) in view.backfills() {
                let positions = Vec::from_iter(backfill.progress().iter().map(|(it, progress)| (it, progress.at(it))));
                for (_, cursor) in positions.iter().flat_map(|(_, progress)| &progress.chunked_catch_up) {
                    chunked_catch_ups =
                        (chunked_catch_ups.0 + 1, chunked_catch_ups.1 + usize::from(cursor.within.is_some()));
                }
                let standings = positions.iter().flat_map(|(partition, progress)| {
                    parts(*partition, progress).into_iter().map(|(range, partners, epoch)| {
                        let inputs = flow.inputs.iter().map(|&id| (state.trace(id), state.changes_since(id, epoch)));
                        Standing { range, uncovered: progress.uncovered.clone(), partners, inputs: inputs.collect() }
                    })
                });
                flows.push((flow.clone(), standings.collect()));
            }
        }
        Self {
            workers: exchange.workers,
            chunked_catch_ups,
            is_shipping,
            has_delivered,
            held,
            flows,
            ownership: exchange.ownership.clone(),
        }
    }

    /// Whether an arrangement is [truncated](seamline_store::Truncator), and so holds what is due only up to each key's fence.
    pub fn is_truncated(&self, id: ArrangementId) -> bool {
        let mut sinks = self.flows.iter().flat_map(|(flow, _)| &flow.sinks);
        sinks.any(|sink| sink.target.id == id && matches!(sink.transforms.last(), Some(Transform::Truncate(_))))
    }

    /// The attached flows' output over this worker's covered rows, each as of its partition's epoch, computed afresh.
    pub async fn due(&self, host: &Host) -> Result<Vec<(ArrangementId, Block)>> {
        let (meter, mut due) = (Meter::default(), Vec::new());
        for (flow, standings) in &self.flows {
            let mut output = Output::new(host, &meter, &flow.sinks, &flow.errors, &self.ownership);
            for Standing { range, uncovered, partners, inputs } in standings.iter().filter(|it| !it.range.is_empty()) {
                let (partition, mut then) = (range.start.partition(), Vec::new());
                let whole = Key::start_of(partition)..Key::start_of(partition + 1);
                for (now, since) in inputs {
                    let since = since
                        .page(&host.store, &since.layout().needed_for(&whole), usize::MAX, Cut::Anywhere)
                        .await?
                        .sorted(None);
                    then.push(now.with(&negate(now.layout(), &since)));
                }
                if *partners != whole {
                    let rows = then[1].page(&host.store, partners, usize::MAX, Cut::Anywhere).await?.sorted(None);
                    then[1] = then[1].blank().with(&rows);
                }
                let below = range.start.clone()..range.end.clone().min(uncovered.start.clone());
                for mut rest in [below, range.start.clone().max(uncovered.end.clone())..range.end.clone()] {
                    while !rest.is_empty() {
                        rest.start = flow.operator.scan(&then, &rest, usize::MAX, &mut output).await?;
                    }
                }
            }
            for piece in output.finish()? {
                let layout = self.held[&piece.id].layout();
                due.push((piece.id, Block::pack(&piece.unpack(layout))));
            }
        }
        Ok(due)
    }
}
