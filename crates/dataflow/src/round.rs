//! One epoch's changes, on their way through all flows.
//!
//! Flows are run in rounds, by their depth. In a round, each flow whose inputs are now whole takes its step; and their
//! output is exchanged. No arrangement is
//! touched until all rounds are over, so every operator sees its inputs as they were, beside their changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use seamline_core::{Ownership, RelationId, Result};
use seamline_store::{ArrangementId, Block, Sorted, State, persevere};

use crate::Host;
use crate::backfill::Step;
use crate::exchange::{Exchange, Piece};
use crate::graph::Flow;
use crate::host::run_on;
use crate::operator::Update;
use crate::output::Output;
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
    /// Given the changes to tables, returns what to append to each arrangement.
    pub async fn run(mut self, mut delta: Delta) -> Result<Vec<(ArrangementId, Block)>> {
        let flows = || self.views.values().flat_map(View::attached).map(|(_, flow)| flow);
        let rounds: BTreeSet<_> = flows().map(|flow| flow.round).collect();
        let read: BTreeSet<_> = flows().flat_map(|flow| &flow.inputs).copied().collect();
        let mut packing = Vec::new();
        for (id, changes) in delta.iter().flat_map(|(id, parts)| parts.iter().map(|part| (*id, part.clone()))) {
            packing.push(run_on(&self.host.foreground, async move { Ok((id, Block::pack(&changes))) }));
        }
        let mut appends = Vec::new();
        for round in rounds {
            let emitted = self.step_flows(round, &delta).await?;
            let mut arrived = BTreeMap::<_, Vec<_>>::new();
            for Piece { id, block, .. } in self.exchange.route(emitted).await? {
                arrived.entry(id).or_default().push(block);
            }
            // A backfill's bulk goes in as it came: no flow is waiting to read it, so its merge is left to the flush.
            let is_bulk =
                |blocks: &[Block]| blocks.iter().map(Block::rows).sum::<usize>() > self.host.tuning.batch_rows;
            for (id, blocks) in arrived.extract_if(.., |id, blocks| !read.contains(id) && is_bulk(blocks)) {
                appends.extend(blocks.into_iter().map(|block| (id, block)));
            }
            let merging = arrived.into_iter().map(|(id, blocks)| self.merge(id, blocks));
            for (id, changes, block) in try_join_all(merging).await? {
                delta.entry(id).or_default().push(changes);
                appends.push((id, block));
            }
        }
        appends.extend(try_join_all(packing).await?);
        Ok(appends)
    }

    async fn step_flows(&mut self, round: u32, delta: &Delta) -> Result<Vec<Piece>> {
        let (mut tasks, mut emitted) = (Vec::new(), Vec::new());
        for view in self.views.values_mut() {
            let due = view.attached().filter(|(_, flow)| flow.round == round);
            for (index, flow) in due.map(|(index, flow)| (index, flow.clone())).collect::<Vec<_>>() {
                let changes = flow.inputs.iter().map(|input| delta.get(input).cloned().unwrap_or_default()).collect();
                let Step { mut updates, scanned } = view.step(index, self.state, changes);
                emitted.extend(scanned);
                updates.retain(|update| update.changes.iter().any(|changes| !changes.is_empty()));
                if !updates.is_empty() {
                    let (host, ownership) = (self.host.clone(), self.exchange.ownership.clone());
                    let work = async move { persevere(|| update(&host, &flow, &updates, &ownership)).await };
                    tasks.push(run_on(&self.host.foreground, work));
                }
            }
        }
        emitted.extend(try_join_all(tasks).await?.into_iter().flatten());
        Ok(emitted)
    }

    /// The sum of an arrangement's pieces, both for flows to read and to be kept.
    async fn merge(&self, id: ArrangementId, blocks: Vec<Block>) -> Result<(ArrangementId, Sorted, Block)> {
        let layout = self.views[&id.relation].graph.layouts[id.index as usize].clone();
        let merge = async move {
            let changes = Block::merge(&layout, &blocks);
            let block = if let [only] = &blocks[..] { only.clone() } else { Block::pack(&changes) };
            Ok((id, changes, block))
        };
        run_on(&self.host.foreground, merge).await
    }
}

async fn update(host: &Host, flow: &Arc<Flow>, updates: &[Update], ownership: &Ownership) -> Result<Vec<Piece>> {
    let mut output = Output::new(host, flow, ownership);
    for update in updates {
        flow.operator.update(update, &mut output).await?;
    }
    Ok(output.finish())
}
