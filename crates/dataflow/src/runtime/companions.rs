//! Which other views' flows join a step that is about to scan, in a [shared scan](crate::backfill::shared_scan).

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::catalog::Placement;
use seamline_core::{Partition, RelationId};

use crate::backfill::Backfill;
use crate::backfill::shared_scan::MAX_MEMBERS;
use crate::graph::Flow;
use crate::runtime::view::View;

/// A view, the index of one of its flows, and the partitions that this is to scan.
pub(super) type Companion = (RelationId, usize, BTreeSet<Partition>);

/// The flows of the first `candidates` that have yet to scan most of the `partitions` that a flow of `view` is about to, or
/// that have little else left. One that shared only a few would have all the fixed costs of a step for those.
pub(super) fn choose(
    views: &BTreeMap<RelationId, View>,
    (view, flow): (RelationId, usize),
    partitions: &BTreeSet<Partition>,
    candidates: impl Iterator<Item = RelationId>,
) -> Vec<Companion> {
    let Some((_, leader, _)) = sharing_flows(&views[&view]).find(|(index, ..)| *index == flow) else {
        return Vec::new();
    };
    let companion = |id: RelationId| {
        let mut alike = sharing_flows(&views[&id]).filter(|(_, flow, _)| flow.can_share_scan(leader));
        alike.find_map(|(index, _, backfill)| {
            let unscanned = backfill.unscanned().filter(|(_, it)| !it.is_in_chunked_catch_up());
            let mut common = Vec::from_iter(unscanned.map(|(partition, _)| partition));
            let wanted = common.len().min(partitions.len());
            common.retain(|partition| partitions.contains(partition));
            (2 * common.len() > wanted).then(|| (id, index, common.into_iter().collect()))
        })
    };
    candidates.filter(|&id| id != view).filter_map(companion).take(MAX_MEMBERS - 1).collect()
}

/// The flows of a view that may be in a shared scan, with their indices and backfills.
fn sharing_flows(view: &View) -> impl Iterator<Item = (usize, &Flow, &Backfill)> {
    let build = view.build.iter().filter(|it| it.placement != Placement::Other && it.limiter.allowance() == usize::MAX);
    let backfills = build.flat_map(|build| &build.backfills).filter(|(_, backfill)| !backfill.scans_alone);
    backfills.map(|(&index, backfill)| (index, &*view.graph.flows[index], backfill))
}
