//! Who shares what, from one commit to the next. An index's rows are checked as any view's are.

use arrow::array::AsArray;
use arrow::datatypes::Int32Type;
use seamline_core::index::Supply;
use seamline_core::{Catalog, Changes, RelationId};

use crate::marks::Mark;

pub(super) fn compare(last: &Catalog, next: &Catalog, has_recovered: bool) {
    for (id, view) in next.views() {
        let before = last.get(id).and_then(|relation| relation.view());
        assert!(view.donors().all(|donor| next.get(donor).is_some_and(|it| it.is_ready())), "{id:?} has lost a donor");
        let (is_seeded, was_seeded) = (!view.seeds.is_empty(), before.is_some_and(|it| !it.seeds.is_empty()));
        let is_ready = next.get(id).is_some_and(|view| view.is_ready());
        Mark::HotKeySpread.hit_if(view.index_candidates.iter().any(|it| it.index.salting.is_some()));
        Mark::HotKeyCopied.hit_if(view.index_candidates.iter().any(|it| it.index.has_copies()));
        Mark::SaltedIndexShared
            .hit_if(view.index.as_ref().is_some_and(|it| it.salting.is_some()) && readers(next, id).count() > 1);
        Mark::BackfilledFromSeed.hit_if(is_seeded);
        Mark::RecoveredAmidBackfillFromSeed.hit_if(is_seeded && was_seeded && has_recovered);
        Mark::DonorLost.hit_if(was_seeded && !is_seeded && !is_ready);
        for (place, index_candidate) in view.index_candidates.iter().enumerate() {
            let Supply::Shared(shared) = index_candidate.supply else { continue };
            let index = next.get(shared).filter(|index| index.is_ready()).and_then(|index| index.index());
            assert!(
                index.is_some_and(|it| it.covers(&index_candidate.index)),
                "{id:?} reads {index:?} for {index_candidate:?}"
            );
            let was = before.and_then(|before| Some(&before.index_candidates.get(place)?.supply));
            Mark::MovedToAnotherIndex.hit_if(matches!(was, Some(&Supply::Shared(other)) if other != shared));
            let is_backfilling = !next.get(id).is_some_and(|view| view.is_ready());
            Mark::BackfilledFromIndex.hit_if(is_backfilling);
            Mark::RecoveredAmidBackfillFromIndex
                .hit_if(is_backfilling && has_recovered && was == Some(&index_candidate.supply));
        }
    }
    for (id, index) in next.iter().filter(|(_, index)| !index.is_named()) {
        assert!(readers(next, id).next().is_some(), "{id:?} has neither a name nor a reader");
        Mark::IndexPublished.hit_if(last.get(id).is_none());
        Mark::IndexOutlivedName.hit_if(last.get(id).is_some_and(|before| before.name != index.name));
        Mark::IndexOutlivedReader.hit_if(readers(last, id).any(|reader| next.get(reader).is_none()));
    }
}

/// The rows of an index that have the first salt, which is each once. Its readers' rows show whether the other copies are right.
pub(super) fn without_copies(parts: &[Changes]) -> Vec<Changes> {
    let first = |rows: &Changes| {
        let salts = rows.columns.last().expect("a salt").as_primitive::<Int32Type>();
        rows.filter(&salts.values().iter().map(|&salt| salt == 0).collect())
    };
    parts.iter().map(first).collect()
}

fn readers(catalog: &Catalog, index: RelationId) -> impl Iterator<Item = RelationId> {
    catalog.views().filter(move |(_, view)| view.shared().any(|shared| shared == index)).map(|(id, _)| id)
}
