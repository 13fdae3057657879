//! The bundles that have come to a worker in a round. Their rows for arrangements that this epoch won't read go to the WAL
//! as they are, and the others are taken apart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use futures::future::try_join_all;
use seamline_core::{RelationId, Result, batches};
use seamline_store::{ArrangementId, Block, Bundle, Sorted, State};

use crate::graph::{pending_of, rows_of};
use crate::host::panics::contain;
use crate::host::run_on;
use crate::runtime::deferral::Deferrals;
use crate::runtime::topology::Topology;
use crate::runtime::view::View;
use crate::{Host, shard};

/// An arrangement's rows stay unpacked, for its readers, if they take no more than this share of a batch.
const UNPACKED_SHARE: usize = 32;

/// One arrangement's rows from some bundles.
pub(super) struct Unbundled {
    pub block: Block,
    /// The same rows, if they are few.
    pub rows: Option<Sorted>,
}

/// Moves to the WAL what `bundles` have for the rows of views that no flow reads, and for totals that are deferred. Returns the rest.
///
/// Totals are deferred only when all their changes are known. So they are logged only if their flow runs in the next `round`, and
/// they aren't among the `others` that have changed in this epoch.
pub(super) fn log(
    (state, topology): (&State, &Topology),
    deferrals: &mut Deferrals,
    round: u32,
    bundles: Vec<Bundle>,
    others: impl Iterator<Item = ArrangementId>,
    is_stopped: impl Fn(RelationId) -> bool,
) -> Vec<Bundle> {
    if bundles.is_empty() {
        return bundles;
    }
    let others = BTreeSet::from_iter(others);
    let target_of = |id: ArrangementId| match topology.is_read(id) {
        true => (topology.is_finalized_in(id, round + 1) && !others.contains(&id)).then(|| pending_of(id.relation)),
        false => (id == rows_of(id.relation)).then_some(id),
    };
    let tallies = Bundle::tally(&bundles).into_iter().filter(|(id, _)| !is_stopped(id.relation));
    let mut candidates = Vec::from_iter(tallies.filter_map(|(id, tally)| Some((id, target_of(id)?, tally))));
    let (earlier, earlier_tallies) = &deferrals.moves.logged;
    let bytes = Bundle::bytes_of(earlier) + Bundle::bytes_of(&bundles);
    if !state.wal_takes(earlier_tallies.len() + candidates.len(), bytes) {
        return bundles;
    }
    candidates.retain(|&(id, target, tally)| {
        state.may_log(target, tally)
            && (id == target || {
                deferrals.decide_for(id, tally);
                deferrals.moves.deferred.contains(&id)
            })
    });
    let ((logged, tallies), mut rest) = (&mut deferrals.moves.logged, Vec::new());
    let targets = HashMap::from_iter(candidates.iter().map(|&(id, target, _)| (id, target)));
    for [taken, left] in bundles.into_iter().map(|bundle| bundle.split(|id| targets.get(&id).copied())) {
        logged.extend(taken);
        rest.extend(left);
    }
    for (_, target, tally) in candidates {
        tallies.entry(target).and_modify(|sum| *sum = *sum + tally).or_insert(tally);
    }
    rest
}

/// Adds up each arrangement's rows: as a rule, into one block.
pub(super) async fn unbundle(
    host: &Host,
    views: &BTreeMap<RelationId, View>,
    mut bundles: Vec<Bundle>,
) -> Result<BTreeMap<ArrangementId, Vec<Unbundled>>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    if bundles.is_empty() {
        return Ok(all);
    }
    bundles.sort_by_key(|bundle| bundle.name);
    let lengths = Vec::from_iter(bundles.chunk_by(|a, b| a.name == b.name).flat_map(|alike| {
        batches::cut(alike.iter().map(Bundle::bytes), host.tuning.lookup_bytes()).map(|some| some.len())
    }));
    let rows = bundles.iter().map(Bundle::bytes).sum::<usize>() / size_of::<[i128; 2]>();
    let (mut tasks, mut bundles) = (vec![(0, Vec::new()); shard::count(host, rows, rows)], bundles.into_iter());
    for merge in lengths.into_iter().map(|len| Vec::from_iter(bundles.by_ref().take(len))) {
        let (bytes, merges) = tasks.iter_mut().min_by_key(|(bytes, _)| *bytes).expect("a task");
        *bytes += merge.iter().map(Bundle::bytes).sum::<usize>();
        merges.push(merge);
    }

    let max_unpacked_bytes = host.tuning.batch_bytes / UNPACKED_SHARE;
    let graphs = Arc::new(BTreeMap::from_iter(views.iter().map(|(&id, view)| (id, view.graph.clone()))));
    let start = |(_, merges): (usize, Vec<Vec<Bundle>>)| {
        let (spending, processor_time, graphs) = (host.spending.clone(), host.processor_time, graphs.clone());
        let work = async move {
            let layout_of = |id: ArrangementId| &*graphs[&id.relation].layouts[id.index as usize];
            let mut merged = Vec::new();
            for bundles in merges {
                let (began, first) = (processor_time(), merged.len());
                merged.extend(Bundle::merge(&bundles, layout_of).map(|(id, rows)| {
                    let block = Block::pack(&rows);
                    (id, Unbundled { rows: (block.unpacked_bytes() <= max_unpacked_bytes).then_some(rows), block })
                }));
                let time = processor_time().saturating_sub(began) / (merged.len() - first) as u32;
                merged[first..].iter().for_each(|(id, _)| spending.add_time(id.relation, time));
            }
            Ok(merged)
        };
        run_on(&host.foreground, contain(work))
    };
    let merged = try_join_all(Vec::from_iter(tasks.into_iter().map(start))).await?;
    merged.into_iter().flatten().for_each(|(id, rows)| all.entry(id).or_default().push(rows));
    Ok(all)
}
