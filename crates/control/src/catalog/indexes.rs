//! Which views share which indexes.
//!
//! Operators keep no state, so between two epochs a ready view can move from one index to any other that covers its
//! index candidate, at no cost. That lets each view start with whatever is quickest for it, and the copies be merged
//! afterwards. Every step here follows from the catalog alone, so a recovery has nothing to remember.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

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
    Supplies::of(catalog, &BTreeSet::new()).choose(view, index_candidate)
}

/// What starts a queued view.
pub fn start(catalog: &Catalog, id: RelationId, view: &View) -> Vec<Definition> {
    Supplies::of(catalog, &BTreeSet::new()).start(catalog, id, view)
}

/// The indexes and the copies that a catalog's views have or are building. Thousands of views may want the same few shapes, so this
/// lists each shape once, and a choice takes no time for each view.
pub(crate) struct Supplies<'a> {
    ready: ReadyIndexes<'a>,
    /// By the relation that they are on, and by their key.
    shapes: BTreeMap<RelationId, BTreeMap<Vec<usize>, Vec<Shape>>>,
}

/// The index candidates of started views that are for one index, and are met in one way.
struct Shape {
    index: Index,
    supply: Supply,
    /// The sum of their fractions of the relation.
    fraction: f32,
    /// Whether any of their views is ready or goes at full speed, and may share what it builds.
    is_coming: bool,
}

impl<'a> Supplies<'a> {
    pub(crate) fn of(catalog: &'a Catalog, trailing: &BTreeSet<RelationId>) -> Self {
        let mut supplies = Self { ready: ReadyIndexes::of(catalog, |_| true), shapes: BTreeMap::new() };
        catalog.views().for_each(|(id, view)| supplies.add(id, view, trailing));
        supplies
    }

    /// Counts a view that has started.
    pub(crate) fn add(&mut self, id: RelationId, view: &View, trailing: &BTreeSet<RelationId>) {
        let is_moving = || match view.state {
            ViewState::Backfilling { .. } => {
                let mut inputs = view.upstream().into_iter().chain(view.shared());
                view.rate_limit.is_none() && !inputs.any(|input| trailing.contains(&input))
            }
            ref state => matches!(state, ViewState::Ready { .. }),
        };
        for IndexCandidate { index, supply, fraction, .. } in &view.index_candidates {
            if *supply == Supply::Open {
                continue;
            }
            let shapes = self.shapes.entry(index.on).or_default().entry(index.key.clone()).or_default();
            let place = shapes.iter().position(|it| it.index == *index && it.supply == *supply).unwrap_or_else(|| {
                shapes.push(Shape { index: index.clone(), supply: supply.clone(), fraction: 0.0, is_coming: false });
                shapes.len() - 1
            });
            let shape = &mut shapes[place];
            shape.fraction += fraction.unwrap_or(USUAL_FRACTION);
            shape.is_coming = shape.is_coming || is_moving() && may_share(view) && !trailing.contains(&id);
        }
    }

    /// The shapes that are [like](Index::is_like) an index.
    fn like(&self, index: &Index) -> impl Iterator<Item = &Shape> {
        self.shapes.get(&index.on).and_then(|by_key| by_key.get(&index.key)).into_iter().flatten()
    }

    fn choose(&self, view: &View, index_candidate: &IndexCandidate) -> Supply {
        let IndexCandidate { index: wanted, supply, is_filtered, .. } = index_candidate;
        if *supply != Supply::Open {
            return supply.clone();
        } else if !view.shares_indexes {
            return Supply::Private;
        }
        match self.ready.best(wanted) {
            Some(index) if view.rate_limit.is_none() => Supply::Shared(index),
            // A limit can't pace the rows that one key brings with it, so such a view reads upstream, and moves in later.
            Some(_) => Supply::Own(wanted.clone()),
            None => {
                let peers = self.like(wanted).filter(|peer| peer.index.merged(wanted).is_some());
                let (copies, sharers): (Vec<_>, Vec<_>) = peers.partition(|peer| peer.supply == Supply::Private);
                let copied: f32 = copies.iter().map(|copy| copy.fraction).sum();
                // Widening an index costs as much as building it.
                if *is_filtered && !sharers.iter().any(|peer| peer.builds(wanted)) && copied < WORTH_AN_INDEX {
                    return Supply::Private;
                }
                Supply::Own(
                    sharers.iter().fold(wanted.clone(), |index, peer| index.merged(&peer.index).unwrap_or(index)),
                )
            }
        }
    }

    /// Whether a queued view is to wait for an index that another is building at full speed, and so not build it too. That index
    /// is ready only with its whole view, so a small one is not worth the wait.
    pub(crate) fn awaits(&self, view: &View) -> bool {
        let is_wanted = |it: &&IndexCandidate| it.supply == Supply::Open && !view.small_inputs.contains(&it.index.on);
        let is_coming = |IndexCandidate { index, .. }: &IndexCandidate| {
            self.like(index).any(|shape| shape.is_coming && shape.builds(index)) && self.ready.best(index).is_none()
        };
        view.rate_limit.is_none()
            && view.shares_indexes
            && view.index_candidates.iter().filter(is_wanted).any(is_coming)
    }

    /// What starts a queued view.
    pub(crate) fn start(&self, catalog: &Catalog, id: RelationId, view: &View) -> Vec<Definition> {
        let supply = |(place, index_candidate)| Definition::Supply(id, place, self.choose(view, index_candidate));
        let supplies = view.index_candidates.iter().enumerate().map(supply);
        let unseed = (!view.seeds.is_empty() && !seeds::are_usable(catalog, view)).then_some(Definition::Unseed(id));
        supplies.chain(unseed).chain([Definition::SetState(id, ViewState::Backfilling { stage: 0 })]).collect()
    }
}

impl Shape {
    /// Whether its views have an index of their own that covers the `wanted` one.
    fn builds(&self, wanted: &Index) -> bool {
        matches!(&self.supply, Supply::Own(index) if index.covers(wanted))
    }
}

/// Whether a view that wants this index might be made to [wait](Supplies::awaits) for it.
pub fn may_be_coming(catalog: &Catalog, index: &Index) -> bool {
    let mut wanted = catalog.views().flat_map(|(_, view)| &view.index_candidates);
    wanted.any(|it| it.index.on == index.on && matches!(it.supply, Supply::Open | Supply::Own(_)))
}

/// Whether others may come to read a view's own indexes. Those of a shadow on a replacement are on relations that will go,
/// and a pinned view keeps the inputs that it has.
fn may_share(view: &View) -> bool {
    !view.is_pinned() && !view.shadow.is_some_and(|shadow| matches!(shadow.cause, Cause::Replacement(_)))
}

/// Notes how large the private copies of a view are, from all workers' reports that it is built.
pub(crate) fn measure(id: RelationId, view: &View, whole: &BuildProgress) -> Vec<Definition> {
    let measure = |index_candidate: usize| {
        let (copied, all) = whole.wanted_rows[index_candidate];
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
    let indexes = ReadyIndexes::of(catalog, |id| !in_background.contains(&id));
    let (mut moves, mut offer) = (Vec::new(), None);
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
            match indexes.best(&index_candidate.index).map(Supply::Shared) {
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

/// Indexes that can be read, by the relation that they are on. Those that are kept anyway come first, and then the wider, so that
/// the others empty.
struct ReadyIndexes<'a>(BTreeMap<RelationId, Vec<(RelationId, &'a Index)>>);

impl<'a> ReadyIndexes<'a> {
    fn of(catalog: &'a Catalog, counts: impl Fn(RelationId) -> bool) -> Self {
        let ready = catalog.iter().filter(|(_, relation)| relation.is_ready());
        let mut indexes = Vec::from_iter(ready.filter_map(|(id, relation)| Some((id, relation.index()?))));
        indexes.sort_by_cached_key(|(id, index)| {
            Reverse((catalog.get(*id).is_some_and(|it| it.is_named()), index.columns().len()))
        });
        let mut by_relation = BTreeMap::<_, Vec<_>>::new();
        for (id, index) in indexes.into_iter().filter(|(id, _)| counts(*id)) {
            by_relation.entry(index.on).or_default().push((id, index));
        }
        Self(by_relation)
    }

    fn best(&self, wanted: &Index) -> Option<RelationId> {
        self.0.get(&wanted.on)?.iter().find(|(_, index)| index.covers(wanted)).map(|(id, _)| *id)
    }
}
