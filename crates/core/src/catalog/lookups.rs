//! Finds relations by their names, and by what they depend on, without a pass over the catalog. One transaction may do either
//! thousands of times, and all barriers wait while the leader decides it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use super::relation::Relation;
use crate::RelationId;

/// The candidates for each lookup. Nothing is ever removed, so a catalog and all its copies can share them, and each checks a
/// candidate against its own relations.
#[derive(Clone, Debug, Default)]
pub(super) struct Lookups(Arc<Mutex<Candidates>>);

#[derive(Debug, Default)]
struct Candidates {
    by_name: BTreeMap<String, BTreeSet<RelationId>>,
    /// For each relation, those that need it, replace it, shadow it, or have it for their rejects.
    dependents: BTreeMap<RelationId, BTreeSet<RelationId>>,
    /// Those of them that replace it.
    successors: BTreeMap<RelationId, BTreeSet<RelationId>>,
}

impl Lookups {
    /// Adds a relation as it is now.
    pub fn note(&self, id: RelationId, relation: &Relation) {
        let Candidates { by_name, dependents, successors } = &mut *self.lock();
        by_name.entry(relation.name.clone()).or_default().insert(id);
        if let Some(old) = relation.view().and_then(|view| view.replaces) {
            successors.entry(old).or_default().insert(id);
        }
        let rejects = relation.source.is_some().then(|| relation.rejects_id(id));
        for other in relation.needs().chain(relation.goes_with()).chain(rejects) {
            dependents.entry(other).or_default().insert(id);
        }
    }

    pub fn named(&self, name: &str) -> BTreeSet<RelationId> {
        self.lock().by_name.get(name).cloned().unwrap_or_default()
    }

    /// These relations, and all that depend on any of them, however indirectly.
    pub fn with_dependents(&self, ids: &BTreeSet<RelationId>) -> BTreeSet<RelationId> {
        let (candidates, mut found, mut open) = (self.lock(), ids.clone(), Vec::from_iter(ids.iter().copied()));
        while let Some(id) = open.pop() {
            open.extend(candidates.dependents.get(&id).into_iter().flatten().filter(|&&other| found.insert(other)));
        }
        found
    }

    /// The relations that may be built to replace this one.
    pub fn successors(&self, id: RelationId) -> BTreeSet<RelationId> {
        self.lock().successors.get(&id).cloned().unwrap_or_default()
    }

    fn lock(&self) -> MutexGuard<'_, Candidates> {
        self.0.lock().expect("no lookup panics")
    }
}

/// They are no part of what a catalog says.
impl PartialEq for Lookups {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}
