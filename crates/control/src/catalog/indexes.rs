//! Which views share which indexes.
//!
//! Operators keep no state, so between two epochs a ready view can move from one index to any other that covers its
//! index candidate, at no cost. That lets each view start with whatever is quickest for it, and the copies be merged
//! afterwards. Every step here follows from the catalog alone, so a recovery has nothing to remember.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use seamline_core::catalog::{Cause, Definition, View, ViewState};
use seamline_core::index::{Index, IndexCandidate, Supply};
use seamline_core::{BuildProgress, Catalog, RelationId};

use super::seeds;

/// All rows may cost a hundred times what a filter leaves. So views with filters keep private copies, until those add up
/// to this fraction of the relation.
const WORTH_AN_INDEX: f32 = 0.5;
/// What a copy counts for while it is being built.
const USUAL_FRACTION: f32 = 0.25;

/// How a view that starts now is to meet one of its index candidates.
pub fn choose(catalog: &Catalog, view: &View, index_candidate: &IndexCandidate) -> Supply {
    if index_candidate.supply != Supply::Open {
        return index_candidate.supply.clone();
    } else if !view.shares_indexes {
        return Supply::Private;
    }
    match best(&ready(catalog), &index_candidate.index) {
        Some(index) if view.rate_limit.is_none() => Supply::Shared(index),
        // A limit can't pace the rows that one key brings with it, so such a view reads upstream, and moves in later.
        Some(_) => Supply::Own(index_candidate.index.clone()),
        None => {
            let is_peer = |other: &&IndexCandidate| {
                other.supply != Supply::Open && other.index.merged(&index_candidate.index).is_some()
            };
            let peers = catalog.views().flat_map(|(_, view)| &view.index_candidates).filter(is_peer);
            let (copies, sharers): (Vec<_>, Vec<_>) = peers.partition(|peer| peer.supply == Supply::Private);
            let copied: f32 = copies.iter().map(|copy| copy.fraction.unwrap_or(USUAL_FRACTION)).sum();
            let is_coming = |peer: &&IndexCandidate| matches!(&peer.supply, Supply::Own(index) if index.covers(&index_candidate.index));
            // Widening an index costs as much as building it.
            if index_candidate.is_filtered && !sharers.iter().any(is_coming) && copied < WORTH_AN_INDEX {
                return Supply::Private;
            }
            Supply::Own(
                sharers
                    .iter()
                    .fold(index_candidate.index.clone(), |index, peer| index.merged(&peer.index).unwrap_or(index)),
            )
        }
    }
}

/// Whether a queued view is to wait for an index that another is building at full speed, and so not build it too. That index
/// is ready only with its whole view, so a small one is not worth the wait.
pub(crate) fn awaits(catalog: &Catalog, trailing: &BTreeSet<RelationId>, view: &View) -> bool {
    let is_coming = |index_candidate: &IndexCandidate| {
        let is_moving = |other: &View| match other.state {
            ViewState::Backfilling { .. } => {
                let mut inputs = other.plan.upstream().into_iter().chain(other.shared());
                other.rate_limit.is_none() && !inputs.any(|input| trailing.contains(&input))
            }
            ref state => matches!(state, ViewState::Ready { .. }),
        };
        let mut theirs = catalog
            .views()
            .filter(|(id, other)| is_moving(other) && may_share(other) && !trailing.contains(id))
            .flat_map(|(_, other)| &other.index_candidates);
        theirs.any(|other| matches!(&other.supply, Supply::Own(index) if index.covers(&index_candidate.index)))
            && matches!(choose(catalog, view, index_candidate), Supply::Own(_))
    };
    let is_wanted = |it: &&IndexCandidate| it.supply == Supply::Open && !view.small_inputs.contains(&it.index.on);
    view.rate_limit.is_none() && view.index_candidates.iter().filter(is_wanted).any(is_coming)
}

/// Whether a view that wants this index might be made to [wait](awaits) for it.
pub fn may_be_coming(catalog: &Catalog, index: &Index) -> bool {
    let mut wanted = catalog.views().flat_map(|(_, view)| &view.index_candidates);
    wanted.any(|it| it.index.on == index.on && matches!(it.supply, Supply::Open | Supply::Own(_)))
}

/// Whether others may come to read a view's own indexes. Those of a shadow on a replacement are on relations that will go,
/// and a pinned view keeps the inputs that it has.
fn may_share(view: &View) -> bool {
    !view.is_pinned() && !view.shadow.is_some_and(|shadow| matches!(shadow.cause, Cause::Replacement(_)))
}

/// What starts a queued view.
pub fn start(catalog: &Catalog, id: RelationId, view: &View) -> Vec<Definition> {
    let supplies = view
        .index_candidates
        .iter()
        .enumerate()
        .map(|(place, index_candidate)| Definition::Supply(id, place, choose(catalog, view, index_candidate)));
    let unseed = (!view.seeds.is_empty() && !seeds::are_usable(catalog, view)).then_some(Definition::Unseed(id));
    supplies.chain(unseed).chain([Definition::SetState(id, ViewState::Backfilling { stage: 0 })]).collect()
}

/// Notes how large the private copies of a view are, from all workers' reports that it is built.
pub(crate) fn measure(id: RelationId, view: &View, parts: &[&BuildProgress]) -> Vec<Definition> {
    let measure = |index_candidate: usize| {
        let rows = parts.iter().map(|part| part.wanted_rows[index_candidate]);
        let (copied, all) = rows.fold((0, 0), |sum, part| (sum.0 + part.0, sum.1 + part.1));
        (all > 0).then(|| Definition::Measure(id, index_candidate, copied as f32 / all as f32))
    };
    (0..view.index_candidates.len())
        .filter(|&index_candidate| view.index_candidates[index_candidate].supply == Supply::Private)
        .filter_map(measure)
        .collect()
}

/// The next steps toward one index for all ready views that want alike. Only a view that is in the epochs can move, and
/// only to an index that is. So `in_background` must have all others, as of the epoch just before these take effect.
pub fn settle(catalog: &Catalog, in_background: &BTreeSet<RelationId>) -> Vec<Definition> {
    let (mut indexes, mut moves, mut offer) = (ready(catalog), Vec::new(), None);
    indexes.retain(|(id, _)| !in_background.contains(id));
    let may_move = |(id, view): &(RelationId, &View)| {
        matches!(view.state, ViewState::Ready { .. })
            && view.built_as.iter().chain([id]).all(|id| !in_background.contains(id))
            && view.seeds.is_empty()
            && may_share(view)
    };
    for (id, view) in catalog.views().filter(may_move) {
        for (place, index_candidate) in view
            .index_candidates
            .iter()
            .enumerate()
            .filter(|(_, index_candidate)| index_candidate.supply != Supply::Private)
        {
            match best(&indexes, &index_candidate.index).map(Supply::Shared) {
                Some(supply) if supply != index_candidate.supply => moves.push(Definition::Supply(id, place, supply)),
                None if matches!(index_candidate.supply, Supply::Own(_)) => {
                    offer = Some(Definition::Publish(id, place))
                }
                _ => {}
            }
        }
    }
    // One at a time, as it may do for the others.
    moves.into_iter().chain(offer).collect()
}

/// Drops the indexes that have neither a name nor a reader.
pub fn sweep(catalog: &Catalog) -> Vec<Definition> {
    catalog.unread_indexes().into_iter().map(Definition::Drop).collect()
}

/// What to add to the reason for which a view is refused.
pub(crate) fn advice(view: &View) -> &'static str {
    match view
        .index_candidates
        .iter()
        .any(|index_candidate| index_candidate.is_filtered && index_candidate.supply != Supply::Private)
    {
        true => ". It reads an index past the rows that it filters out: SET share_indexes = off gives it just its own",
        false => "",
    }
}

/// The indexes that can be read. Those that are kept anyway come first, and then the wider, so that the others empty.
fn ready(catalog: &Catalog) -> Vec<(RelationId, &Index)> {
    let ready = catalog.iter().filter(|(_, relation)| relation.is_ready());
    let mut indexes = Vec::from_iter(ready.filter_map(|(id, relation)| Some((id, relation.index()?))));
    indexes.sort_by_cached_key(|(id, index)| {
        Reverse((catalog.get(*id).is_some_and(|it| it.is_named()), index.columns().len()))
    });
    indexes
}

fn best(ready: &[(RelationId, &Index)], wanted: &Index) -> Option<RelationId> {
    ready.iter().find(|(_, index)| index.covers(wanted)).map(|(id, _)| *id)
}
