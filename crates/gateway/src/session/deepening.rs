//! Statements that meet a recursive view with too few levels for its data. The cluster builds it again with more, and they wait for that.

use std::collections::BTreeSet;

use seamline_core::cluster::Snapshot;
use seamline_core::{RelationId, Result, SqlState};

/// Whether one of these relations, or one that they read, lacks levels at this commit and is going to get them. Fails if one
/// lacks levels and has been refused them.
pub(super) async fn awaits_levels(snapshot: &dyn Snapshot, relations: BTreeSet<RelationId>) -> Result<bool> {
    let catalog = snapshot.catalog();
    let known = relations.into_iter().filter(|&id| catalog.get(id).is_some_and(|it| it.view().is_some()));
    let all = BTreeSet::from_iter(known.flat_map(|id| catalog.with_all_upstream(id)));
    let can_deepen = |&id: &RelationId| catalog.get(id).and_then(|it| it.view()).is_some_and(|it| it.plan.can_deepen());
    let mut lacking = BTreeSet::from_iter(all.iter().copied().filter(can_deepen));
    if lacking.is_empty() {
        return Ok(false);
    }
    let errors = snapshot.unreadable(all).await;
    lacking.retain(|id| errors.get(id).is_some_and(|error| error.state == SqlState::TOO_FEW_LEVELS));
    match lacking.iter().find_map(|&id| catalog.get(id).zip(catalog.refused_levels(id))) {
        Some((view, (_, reason))) => Err(SqlState::REFUSED.error(format!(
            "materialized view \"{}\" needs more levels, and is refused them: {reason}. REFRESH MATERIALIZED VIEW tries again",
            view.name
        ))),
        None => Ok(!lacking.is_empty()),
    }
}
