//! What an [isolated](crate::session::isolation) string has read before a commit that its client did not ask for.
//!
//! A new view, for one, has the statements before it committed. Those after it may still act on what those have read, so each later
//! commit checks that again. Reads of what the string has itself changed are bound to differ, and are [renewed](super::forecast).

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::write::Seen;
use seamline_core::{Catalog, Epoch, Error, RelationId, SqlState};
use seamline_sql::Claim;

use super::read_set::digest;

/// Which later commits check a read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scope {
    AnyCommit,
    /// Those that change its table. It is of a whole table, such as one beneath a view that the string has read and changed.
    ChangeOfTable,
}

/// By relation, its reads and what those take for granted.
#[derive(Clone, Default)]
pub struct EarlierReads(BTreeMap<(RelationId, Scope), (Vec<Seen>, Binding)>);

/// A read of all of a table, as of an `epoch`. Any later change to the table fails its check.
pub(super) fn unchanged_since(epoch: Epoch, id: RelationId, table: &Relation) -> Seen {
    Seen { read: Read { relation: id, selection: Default::default(), columns: table.visible() }, epoch, digest: None }
}

impl EarlierReads {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds a read of a relation of this `catalog`.
    pub(super) fn add(&mut self, seen: Seen, scope: Scope, catalog: &Catalog) {
        let id = seen.read.relation;
        let Some(relation) = catalog.get(id) else { return };
        let premises = || [Premise::Named(id, relation.name.clone()), Premise::columns(id, relation)];
        self.0.entry((id, scope)).or_insert_with(|| (Vec::new(), Binding::from_iter(premises()))).0.push(seen);
    }

    pub(super) fn relations(&self) -> impl Iterator<Item = RelationId> {
        self.0.keys().map(|&(id, _)| id)
    }

    /// Replaces the reads of each view that the string changes, or changes anything beneath, by reads of that view's tables.
    /// Returns the replaced ones.
    pub fn reduce_to_tables(&mut self, catalog: &Catalog, is_changed: impl Fn(RelationId) -> bool) -> Vec<Seen> {
        let mut replaced = Vec::new();
        let is_view = |id| catalog.get(id).is_some_and(|it| it.view().is_some());
        let is_outdated = |id| is_view(id) && catalog.with_all_upstream(id).into_iter().any(&is_changed);
        for ((view, _), (reads, _)) in Vec::from_iter(self.0.extract_if(.., |&(id, _), _| is_outdated(id))) {
            let Some(epoch) = reads.iter().map(|it| it.epoch).min() else { continue };
            for id in catalog.with_all_upstream(view).into_iter().filter(|&id| !is_view(id)) {
                // A read that is there already may be of a later epoch, so both stay.
                if let Some(table) = catalog.get(id) {
                    self.add(unchanged_since(epoch, id, table), Scope::ChangeOfTable, catalog);
                }
            }
            replaced.extend(reads);
        }
        replaced
    }

    /// Takes out the reads of the relations that the string changes.
    pub(super) fn take(&mut self, is_changed: impl Fn(RelationId) -> bool) -> Vec<(RelationId, Scope, Vec<Seen>)> {
        let changed = self.0.extract_if(.., |&(id, _), _| is_changed(id));
        changed.map(|((id, scope), (reads, _))| (id, scope, reads)).collect()
    }

    /// Those that a commit of such changes must check.
    pub(super) fn due(&self, is_changed: impl Fn(RelationId) -> bool) -> Self {
        let due = self.0.iter().filter(|((id, scope), _)| *scope == Scope::AnyCommit || is_changed(*id));
        Self(due.map(|(key, reads)| (*key, reads.clone())).collect())
    }

    /// Adds their checks to those of a commit.
    pub(super) fn add_to(&self, reads: &mut Vec<Seen>, binding: &mut Binding) {
        for (own, premises) in self.0.values() {
            reads.extend_from_slice(own);
            binding.merge(premises.clone());
        }
    }

    /// What a `conflict` becomes if these reads may be its cause, as of the `latest` commit. Another attempt could not mend that, and
    /// the client must not run the whole string again.
    pub(super) async fn explain(self, conflict: Error, latest: Arc<dyn Snapshot>) -> Error {
        for (reads, binding) in self.0.values() {
            for seen in reads {
                if binding.check(latest.catalog()).is_err()
                    || seen.digest.is_none()
                    || digest(&*latest, &seen.read, &mut Claim::max_bytes()).await != seen.digest
                {
                    return SqlState::PARTLY_COMMITTED.error(
                        "could not serialize access: rows that this string has read may have changed since its first \
                         statements were committed. If the later ones don't depend on those rows, put a FLUSH before them",
                    );
                }
            }
        }
        conflict
    }
}
