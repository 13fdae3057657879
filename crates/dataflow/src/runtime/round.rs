//! One epoch's changes, on their way through the flows of all ready views.
//!
//! Flows are run in rounds, by their depth. In a round, each flow whose inputs are now whole is updated, and their output
//! is exchanged. No arrangement is touched until all rounds are over, so every operator sees its inputs as they were,
//! beside their changes. If nothing that a flow reads has changed on any worker, the first round is the last.
//!
//! An unfinished view does no work here. What its steps have produced in the background is only carried along.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use futures::TryFutureExt;
use futures::future::try_join_all;
use seamline_core::{Ownership, RelationId, Result, batches};
use seamline_store::{ArrangementId, Block, Sorted, State, persevere};

use crate::exchange::{Arrived, Exchange, Piece};
use crate::graph::Flow;
use crate::host::meter::Meter;
use crate::host::panics::contain;
use crate::host::run_on;
use crate::host::surplus::Surplus;
use crate::operator::{Region, Update};
use crate::output::Output;
use crate::runtime::view::View;
use crate::{Host, Spending, Tuning};

/// The changes to each arrangement that has any.
pub(crate) type Delta = BTreeMap<ArrangementId, Vec<Sorted>>;

/// The output of backfills' steps, by the round that is to carry it. All workers have the same rounds.
pub(crate) type Carried = BTreeMap<u32, Vec<Piece>>;

pub(crate) struct Rounds<'a> {
    pub host: &'a Host,
    pub exchange: &'a Exchange,
    pub state: &'a State,
    pub views: &'a BTreeMap<RelationId, View>,
    pub spending: &'a Spending,
    pub surplus: &'a Arc<Surplus>,
}

impl Rounds<'_> {
    /// Given the changes to tables, returns what to append to each arrangement. If a view's work fails, `failed` names it.
    pub async fn run(
        self,
        mut delta: Delta,
        mut carried: Carried,
        failed: &mut Option<RelationId>,
    ) -> Result<Vec<(ArrangementId, Block)>> {
        let rounds: BTreeSet<_> = self.flows().map(|flow| flow.round).chain(carried.keys().copied()).collect();
        let read = LazyLock::new(|| BTreeSet::from_iter(self.flows().flat_map(|flow| &flow.inputs).copied()));
        let mut packing = Vec::new();
        for (id, changes) in delta.iter().flat_map(|(id, parts)| parts.iter().map(|part| (*id, part.clone()))) {
            packing.push(run_on(&self.host.foreground, async move { Ok((id, Block::pack(&changes))) }));
        }
        let mut appends = Vec::new();
        for round in rounds {
            let mut emitted = carried.remove(&round).unwrap_or_default();
            let due = self.flows().filter(|flow| flow.round == round);
            for (flow, update) in Vec::from_iter(due.filter_map(|flow| Some((flow, self.update(flow, &delta)?)))) {
                emitted.extend(update.await.inspect_err(|_| *failed = Some(flow.errors.id.relation))?);
            }
            let mut changed = delta.keys().chain(emitted.iter().map(|piece| &piece.id));
            let goes_on = !carried.is_empty() || changed.any(|id| read.contains(id));
            let (pieces, goes_on) = self.exchange.route(emitted, goes_on).await?;
            let mut arrived = BTreeMap::<_, Arrived>::new();
            for piece in pieces {
                arrived.entry(piece.id).or_default().add(piece);
            }
            // What no flow is waiting to read needn't be unpacked. The merge of a backfill's bulk is left to the flush.
            let Tuning { batch_rows, batch_bytes, .. } = self.host.tuning;
            for (&id, pieces) in &mut arrived {
                let rows: usize = pieces.blocks.iter().map(Block::rows).sum();
                let is_bulk = rows > batch_rows || pieces.unpacked_bytes() > batch_bytes;
                if !read.contains(&id) && (pieces.blocks.len() == 1 || is_bulk) {
                    appends.extend(pieces.blocks.drain(..).map(|block| (id, block)));
                }
                batches::check_size(pieces.unpacked_bytes(), "one epoch's changes to its rows")
                    .inspect_err(|_| *failed = Some(id.relation))?;
            }
            let merging = arrived.into_iter().filter(|(_, pieces)| !pieces.is_empty());
            let merging = merging.map(|(id, pieces)| self.merge(id, pieces).map_err(move |error| (id, error)));
            let merged = try_join_all(merging).await.inspect_err(|(id, _)| *failed = Some(id.relation));
            for (id, changes, block) in merged.map_err(|(_, error)| error)? {
                delta.entry(id).or_default().push(changes);
                appends.push((id, block));
            }
            if !goes_on {
                break;
            }
        }
        appends.extend(try_join_all(packing).await?);
        Ok(appends)
    }

    fn flows(&self) -> impl Iterator<Item = &Arc<Flow>> {
        self.views.values().filter(|view| view.build.is_none()).flat_map(|view| &view.graph.flows)
    }

    /// Starts to update a flow, if any of its inputs has changed.
    fn update(&self, flow: &Arc<Flow>, delta: &Delta) -> Option<impl Future<Output = Result<Vec<Piece>>> + use<>> {
        if flow.inputs.iter().filter_map(|input| delta.get(input)).flatten().all(Sorted::is_empty) {
            return None;
        }
        let changes = flow.inputs.iter().map(|input| delta.get(input).cloned().unwrap_or_default()).collect();
        let before = flow.inputs.iter().map(|&input| self.state.trace(input)).collect();
        let update = Update { before, changes, region: Region::outside(Vec::new()) };
        let (host, flow, ownership) = (self.host.clone(), flow.clone(), self.exchange.ownership.clone());
        let (view, spending, surplus) = (flow.errors.id.relation, self.spending.clone(), self.surplus.clone());
        Some(run_on(&self.host.foreground, async move {
            spending.charge(&host, view, contain(persevere(|| emit(&host, &flow, &update, &ownership, &surplus)))).await
        }))
    }

    /// The sum of an arrangement's pieces, both for flows to read and to be kept.
    async fn merge(&self, id: ArrangementId, pieces: Arrived) -> Result<(ArrangementId, Sorted, Block)> {
        let layout = self.views[&id.relation].graph.layouts[id.index as usize].clone();
        let (host, spending) = (self.host.clone(), self.spending.clone());
        let merge = async move {
            let (changes, block) =
                spending.charge(&host, id.relation, contain(async { Ok(pieces.merge(&layout)) })).await?;
            Ok((id, changes, block))
        };
        run_on(&self.host.foreground, merge).await
    }
}

async fn emit(
    host: &Host,
    flow: &Flow,
    update: &Update,
    ownership: &Ownership,
    surplus: &Surplus,
) -> Result<Vec<Piece>> {
    let meter = Meter::default();
    let mut output = Output::new(host, &meter, &flow.sinks, &flow.errors, ownership);
    let given_bytes = update.changes.iter().flatten().map(|changes| changes.bytes() as u64).sum();
    surplus.bound(host, &meter, given_bytes, flow.operator.update(update, &mut output)).await?;
    Ok(output.finish())
}
