//! Statements that meet a recursive view with too few levels for its data. The cluster builds it again with more, and they wait for that.

use std::collections::BTreeSet;

use seamline_core::cluster::Snapshot;
use seamline_core::{RelationId, SqlState};

/// Whether one of these relations, or one that they read, lacks levels at this commit and is going to get them.
pub(super) async fn awaits_levels(snapshot: &dyn Snapshot, relations: BTreeSet<RelationId>) -> bool {
    let catalog = snapshot.catalog();
    let known = relations.into_iter().filter(|&id| catalog.get(id).is_some_and(|it| it.view().is_some()));
    let all = BTreeSet::from_iter(known.flat_map(|id| catalog.with_all_upstream(id)));
    let can_deepen = |&id: &RelationId| {
        catalog.get(id).and_then(|it| it.view()).is_some_and(|view| view.plan.can_deepen())
            && !catalog.shadows().any(|(_, it, shadow)| shadow.of == id && it.failure().is_some())
    };
    let shallow = Vec::from_iter(all.iter().copied().filter(can_deepen));
    if shallow.is_empty() {
        return false;
    }
    let errors = snapshot.unreadable(all).await;
    shallow.iter().filter_map(|id| errors.get(id)).any(|error| error.state == SqlState::TOO_FEW_LEVELS)
}
