//! One epoch's changes, on their way through all flows.
//!
//! Flows are run in rounds, by their depth. In a round, each flow whose inputs are now whole takes its step; and their
//! output is exchanged. No arrangement is
//! touched until all rounds are over, so every operator sees its inputs as they were, beside their changes.
//!
//! An unfinished view that overruns its [`Budget`] on any worker is *cut off* on all of them in that same round. So no
//! flow ever sees a part of an epoch's changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use seamline_core::{Allowance, Ownership, RelationId, Result};
use seamline_store::{ArrangementId, Block, Sorted, State, persevere};

use crate::Host;
use crate::backfill::Step;
use crate::budget::{Brake, Budget};
use crate::exchange::{CutOff, Exchange, Piece};
use crate::graph::Flow;
use crate::host::run_on;
use crate::meter::Meter;
use crate::operator::Update;
use crate::output::Output;
use crate::view::View;

/// The changes to each arrangement that has any.
pub(crate) type Delta = BTreeMap<ArrangementId, Vec<Sorted>>;

pub(crate) struct Rounds<'a> {
    pub host: &'a Host,
    pub exchange: &'a Exchange,
    pub state: &'a State,
    pub brake: &'a Brake,
    pub views: &'a mut BTreeMap<RelationId, View>,
    /// Is told the view whose work has failed, if any does.
    pub failed: &'a mut Option<RelationId>,
}

impl Rounds<'_> {
    /// Given the changes to tables, returns what to append to each arrangement. Views that are cut off are removed.
    pub async fn run(
        mut self,
        mut delta: Delta,
        allowance: &Allowance,
    ) -> Result<(Vec<(ArrangementId, Block)>, CutOff)> {
        let flows = || self.views.values().flat_map(View::attached).map(|(_, flow)| flow);
        let rounds: BTreeSet<_> = flows().map(|flow| flow.round).collect();
        let read: BTreeSet<_> = flows().flat_map(|flow| &flow.inputs).copied().collect();
        let mut packing = Vec::new();
        for (id, changes) in delta.iter().flat_map(|(id, parts)| parts.iter().map(|part| (*id, part.clone()))) {
            packing.push(run_on(&self.host.foreground, async move { Ok((id, Block::pack(&changes))) }));
        }
        let unfinished = self.views.iter_mut().filter_map(|(id, view)| {
            view.build.as_mut()?.upkeep = Duration::ZERO;
            Some(*id)
        });
        let (budget, mut all_cut_off) =
            (Arc::new(Budget::new(self.host, self.brake.clone(), allowance.is_enforced, unfinished)), CutOff::new());
        let mut appends = Vec::new();
        for round in rounds {
            let (emitted, cut_off) = self.step_flows(round, &delta, &budget).await?;
            let (pieces, cut_off) = self.exchange.route(emitted, &cut_off).await?;
            self.views.retain(|view, _| !cut_off.contains_key(view));
            all_cut_off.extend(cut_off);
            let mut arrived = BTreeMap::<_, Vec<_>>::new();
            for Piece { id, block, .. } in
                pieces.into_iter().filter(|piece| !all_cut_off.contains_key(&piece.id.relation))
            {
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
        appends.retain(|(id, _)| !all_cut_off.contains_key(&id.relation));
        Ok((appends, all_cut_off))
    }

    async fn step_flows(&mut self, round: u32, delta: &Delta, budget: &Arc<Budget>) -> Result<(Vec<Piece>, CutOff)> {
        let (mut tasks, mut emitted, mut cut_off) = (Vec::new(), Vec::new(), CutOff::new());
        for (&id, view) in self.views.iter_mut() {
            let due = view.attached().filter(|(_, flow)| flow.round == round);
            for (index, flow) in due.map(|(index, flow)| (index, flow.clone())).collect::<Vec<_>>() {
                let changes = flow.inputs.iter().map(|input| delta.get(input).cloned().unwrap_or_default()).collect();
                let Step { live, patches, scanned } = view.step(index, self.state, changes);
                emitted.extend(scanned);
                for (mut updates, is_upkeep) in [(Vec::from_iter(live), true), (patches, false)] {
                    updates.retain(|update| update.changes.iter().any(|changes| !changes.is_empty()));
                    // A patch may have the changes of many epochs, whatever it reads.
                    let given = updates.iter().filter(|_| !is_upkeep || flow.upstream().is_some());
                    given.flat_map(|update| &update.changes).for_each(|changes| budget.give(id, changes));
                    if !updates.is_empty() {
                        let (host, budget, flow) = (self.host.clone(), budget.clone(), flow.clone());
                        let ownership = self.exchange.ownership.clone();
                        tasks.push(run_on(&self.host.foreground, async move {
                            let unbounded = Meter::default();
                            let meter = budget.meter(id).unwrap_or(&unbounded);
                            let work = persevere(|| update(&host, meter, &flow, &updates, &ownership));
                            Ok((id, is_upkeep, meter.run(&host, work, |_| budget.overrun(id)).await))
                        }));
                    }
                }
            }
        }
        for (id, is_upkeep, outcome) in try_join_all(tasks).await? {
            match outcome {
                Ok((pieces, time)) => {
                    emitted.extend(pieces.inspect_err(|_| *self.failed = Some(id))?);
                    let build = self.views.get_mut(&id).and_then(|view| view.build.as_mut());
                    build.filter(|_| is_upkeep).into_iter().for_each(|build| build.upkeep += time);
                }
                Err(reason) => drop(cut_off.insert(id, reason)),
            }
        }
        emitted.retain(|piece| !cut_off.contains_key(&piece.id.relation));
        Ok((emitted, cut_off))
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

async fn update(
    host: &Host,
    meter: &Meter,
    flow: &Flow,
    updates: &[Update],
    ownership: &Ownership,
) -> Result<Vec<Piece>> {
    let mut output = Output::new(host, meter, &flow.sinks, &flow.errors, ownership);
    for update in updates {
        flow.operator.update(update, &mut output).await?;
    }
    Ok(output.finish())
}
