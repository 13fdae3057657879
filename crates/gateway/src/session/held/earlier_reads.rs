//! What an [isolated](crate::session::isolation) string has read before a commit that its client did not ask for.
//!
//! A new view, for one, has the statements before it committed. Those after it may still act on what those have read, so each later
//! commit checks that again. The relations that the string has itself changed are left out, as their rows are bound to differ.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::binding::{Binding, Premise};
use seamline_core::cluster::Snapshot;
use seamline_core::write::Seen;
use seamline_core::{Catalog, Error, RelationId, SqlState};
use seamline_sql::Claim;

use super::read_set::digest;

const TRANSACTION_ROLLBACK: SqlState = SqlState::new("40000");

/// By relation, its reads and what those take for granted.
#[derive(Clone, Default)]
pub struct EarlierReads(BTreeMap<RelationId, (Vec<Seen>, Binding)>);

impl EarlierReads {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds reads of the relations of a `catalog`.
    pub(super) fn extend(&mut self, reads: &[Seen], catalog: &Catalog) {
        for seen in reads {
            let id = seen.read.relation;
            let Some(relation) = catalog.get(id) else { continue };
            let premises = || [Premise::Named(id, relation.name.clone()), Premise::columns(id, relation)];
            self.0.entry(id).or_insert_with(|| (Vec::new(), Binding::from_iter(premises()))).0.push(seen.clone());
        }
    }

    /// Forgets the relations that the string changes, and the views on them.
    pub fn forget(&mut self, catalog: &Catalog, is_changed: impl Fn(RelationId) -> bool) {
        self.0.retain(|&id, _| !catalog.with_all_upstream(id).into_iter().any(&is_changed));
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
                    return TRANSACTION_ROLLBACK.error(
                        "could not serialize access: rows that this string has read may have changed since its first \
                         statements were committed. If the later ones don't depend on those rows, put a FLUSH before them",
                    );
                }
            }
        }
        conflict
    }
}
