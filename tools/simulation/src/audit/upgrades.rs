//! What an upgrade may do to views. Their rows are checked as at any commit.

use seamline_core::Catalog;
use seamline_core::catalog::{Definition, ViewState};
use seamline_store::format::VERSION;

use crate::marks::Mark;

/// Checks a commit with the catalog `next`, to which these `definitions` have led from the `last`. Returns whether it is the
/// first of a release that has changed any view.
pub(super) fn compare(last: &Catalog, next: &Catalog, definitions: &[Definition]) -> bool {
    assert!(next.views().all(|(_, view)| view.has_state() == view.physical.is_some()), "a plan is not stored");
    let is_replanned = definitions.iter().any(|it| matches!(it, Definition::Replan(..)));
    assert!(
        !is_replanned || Mark::Upgraded.count() > 0,
        "a stored plan isn't what its release lowers: {definitions:?}"
    );
    Mark::ViewPinned.hit_if(next.views().any(|(_, view)| view.is_pinned()));
    let migrated = last.migrated(VERSION);
    if !is_replanned && migrated.is_none() {
        return false;
    }
    Mark::RebuiltForUpgrade.hit_if(migrated.is_some());
    let has_failure = definitions.iter().any(|it| matches!(it, Definition::SetState(_, ViewState::Failed(_))));
    let kept = migrated.as_ref().unwrap_or(last).views().filter(|(_, view)| view.has_state() && view.seeds.is_empty());
    for (id, _) in kept {
        let requeues = |it: &_| matches!(it, Definition::SetState(view, ViewState::Queued) if *view == id);
        assert!(has_failure || !definitions.iter().any(requeues), "{id:?} is built again, though it means the same");
    }
    true
}
