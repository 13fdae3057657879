//! When a view that was started from another's state stops depending on it: see [`seamline_core::seed`].

use std::collections::BTreeSet;

use seamline_core::catalog::{Definition, View, ViewState};
use seamline_core::{Catalog, RelationId};

/// Ends the seeds of each view that is in the epochs, and restarts each other one that has lost a donor.
///
/// It must be called for every barrier, while no epoch runs. `trailing` is as of the last epoch, and `pending` are the
/// definitions that the barrier has so far, which `catalog` includes. A view is thus never restarted once it has been readable.
pub(crate) fn release(catalog: &Catalog, trailing: &BTreeSet<RelationId>, pending: &[Definition]) -> Vec<Definition> {
    let changing = pending.iter().filter_map(|it| if let Definition::SetState(id, _) = it { Some(*id) } else { None });
    let changing = BTreeSet::from_iter(changing);
    let is_in_epochs = |id: RelationId| {
        catalog.get(id).is_some_and(|it| it.is_ready()) && !trailing.contains(&id) && !changing.contains(&id)
    };
    let release = |(id, view): (RelationId, &View)| match () {
        () if is_in_epochs(id) => vec![Definition::Unseed(id)],
        () if catalog.has_donors_of(view) && view.donors().all(is_in_epochs) => Vec::new(),
        () if view.state == ViewState::Queued => vec![Definition::Unseed(id)],
        () => restart(id, view),
    };
    catalog.views().filter(|(_, view)| !view.seeds.is_empty()).flat_map(release).collect()
}

/// Drops a view's state and its seeds, and starts it again with the indexes that it had.
fn restart(id: RelationId, view: &View) -> Vec<Definition> {
    let supplies = view
        .index_candidates
        .iter()
        .enumerate()
        .map(|(place, index_candidate)| Definition::Supply(id, place, index_candidate.supply.clone()));
    let [queue, start] =
        [ViewState::Queued, ViewState::Backfilling { stage: 0 }].map(|it| Definition::SetState(id, it));
    [queue].into_iter().chain(supplies).chain([start]).collect()
}

/// Whether a queued view can start from its seeds.
pub(crate) fn are_usable(catalog: &Catalog, view: &View) -> bool {
    view.rate_limit.is_none() && catalog.has_donors_of(view)
}

/// Whether a relation is still fed from donors. Its flows then move to other rounds, so nothing may be built on it yet.
pub(crate) fn is_seeded(catalog: &Catalog, id: RelationId) -> bool {
    catalog.get(id).and_then(|relation| relation.view()).is_some_and(|view| !view.seeds.is_empty())
}
