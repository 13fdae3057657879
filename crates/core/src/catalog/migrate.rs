//! Migration: how a catalog that an earlier release stored becomes one that means the same to this release.
//!
//! It is a pure function, which every node applies as it reads the catalog. So all agree, before anything has been written. The
//! leader stores the result with its first commit.

use super::{Catalog, Definition, Relation, ViewState};

/// A change to each relation that was stored in a format before the given one.
type Step = (u32, fn(&mut Relation));

/// The steps, oldest first. When a default changes, a step here gives older relations the old value as an explicit option.
const STEPS: &[Step] = &[];

/// The first format whose views keep their state.
const KEEPS_VIEWS: u32 = 25;

impl Catalog {
    /// What this catalog, stored in `format`, is to this release; or none if it needs no change.
    pub fn migrated(&self, format: u32) -> Option<Self> {
        let steps = Vec::from_iter(STEPS.iter().filter(|(since, _)| format < *since));
        if steps.is_empty() && format >= KEEPS_VIEWS {
            return None;
        }
        let mut catalog = self.clone();
        for (_, step) in steps {
            self.relations.keys().for_each(|&id| step(catalog.relation_mut(id)));
        }
        for (id, view) in self.views().filter(|_| format < KEEPS_VIEWS) {
            match view.state {
                _ if view.shadow.is_some() => catalog.apply(&Definition::Drop(id)),
                ViewState::Queued | ViewState::Failed(_) => {}
                _ => catalog.apply(&Definition::SetState(id, ViewState::Queued)),
            }
        }
        Some(catalog)
    }
}
