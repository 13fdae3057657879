//! One epoch's changes, on their way through all flows.
//!
//! Flows are run in rounds, by their depth. In a round, each flow whose inputs are now whole takes its step; and their
//! output is exchanged. No arrangement is
//! touched until all rounds are over, so every operator sees its inputs as they were, beside their changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use seamline_core::{RelationId, Result};
use seamline_store::{ArrangementId, Sorted, State, persevere};

use crate::Host;
use crate::backfill::Step;
use crate::exchange::Exchange;
use crate::graph::Flow;
use crate::host::run_on;
use crate::operator::Update;
use crate::output::{Output, Pieces};
use crate::view::View;

/// The changes to each arrangement that has any.
pub(crate) type Delta = BTreeMap<ArrangementId, Vec<Sorted>>;

pub(crate) struct Rounds<'a> {
    pub host: &'a Host,
    pub exchange: &'a Exchange,
    pub state: &'a State,
    pub views: &'a mut BTreeMap<RelationId, View>,
}

impl Rounds<'_> {
    /// Given the changes to tables, returns the changes to all arrangements.
    pub async fn run(mut self, mut delta: Delta) -> Result<Delta> {
        let flows = || self.views.values().flat_map(View::attached).map(|(_, flow)| flow);
        let rounds: BTreeSet<_> = flows().map(|flow| flow.round).collect();
        let read: BTreeSet<_> = flows().flat_map(|flow| &flow.inputs).copied().collect();
        for round in rounds {
            let emitted = self.step_flows(round, &delta).await?;
            let mut arrived = Delta::new();
            for (id, piece) in self.exchange.route(emitted).await? {
                arrived.entry(id).or_default().push(piece);
            }
            for (id, pieces) in self.merge(arrived, &read).await? {
                delta.entry(id).or_default().extend(pieces);
            }
        }
        Ok(delta)
    }

    async fn step_flows(&mut self, round: u32, delta: &Delta) -> Result<Pieces> {
        let (mut tasks, mut emitted) = (Vec::new(), Pieces::new());
        for view in self.views.values_mut() {
            let due = view.attached().filter(|(_, flow)| flow.round == round);
            for (index, flow) in due.map(|(index, flow)| (index, flow.clone())).collect::<Vec<_>>() {
                let changes = flow.inputs.iter().map(|input| delta.get(input).cloned().unwrap_or_default()).collect();
                let Step { mut updates, scanned } = view.step(index, self.state, changes);
                emitted.extend(scanned);
                updates.retain(|update| update.changes.iter().any(|changes| !changes.is_empty()));
                if !updates.is_empty() {
                    let (host, partition_count) = (self.host.clone(), self.exchange.ownership.partition_count());
                    let work = async move { persevere(|| update(&host, &flow, &updates, partition_count)).await };
                    tasks.push(run_on(&self.host.foreground, work));
                }
            }
        }
        emitted.extend(try_join_all(tasks).await?.into_iter().flatten());
        Ok(emitted)
    }

    /// Makes one batch of each arrangement's pieces, unless they are a backfill's bulk: no flow is waiting to read that,
    /// so its merge can be left to the flush.
    async fn merge(&self, arrived: Delta, read: &BTreeSet<ArrangementId>) -> Result<Delta> {
        let (mut tasks, mut merged) = (Vec::new(), Delta::new());
        for (id, pieces) in arrived {
            let is_bulk =
                !read.contains(&id) && pieces.iter().map(Sorted::len).sum::<usize>() > self.host.tuning.batch_rows;
            if is_bulk || pieces.len() == 1 {
                merged.insert(id, pieces);
            } else {
                let layout = self.views[&id.relation].graph.layouts[id.index as usize].clone();
                tasks.push(run_on(
                    &self.host.foreground,
                    async move { Ok((id, vec![Sorted::merge(&layout, &pieces)])) },
                ));
            }
        }
        merged.extend(try_join_all(tasks).await?);
        Ok(merged)
    }
}

async fn update(host: &Host, flow: &Arc<Flow>, updates: &[Update], partition_count: usize) -> Result<Pieces> {
    let mut output = Output::new(host, flow, partition_count);
    for update in updates {
        flow.operator.update(update, &mut output).await?;
    }
    Ok(output.finish())
}
