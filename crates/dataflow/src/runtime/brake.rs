//! Stops scans ahead of the barriers, which in a jam may be seconds behind.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use seamline_core::RelationId;

/// The views whose pause or drop is on its way in a barrier. Clones share them.
#[derive(Clone, Default)]
pub struct Brake(Arc<Mutex<BTreeSet<RelationId>>>);

impl Brake {
    /// From now on no scan of the view starts, and those that are running will not count.
    pub fn halt(&self, view: RelationId) {
        self.0.lock().insert(view);
    }

    pub(crate) fn take(&self) -> BTreeSet<RelationId> {
        std::mem::take(&mut self.0.lock())
    }
}
