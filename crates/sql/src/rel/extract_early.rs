//! Taking the members of a `jsonb` before a join, so that the join stores those and not the whole document.
//!
//! ```sql
//! SELECT e.id, e.payload ->> 'kind', u.name FROM events e JOIN users u ON u.id = e.user_id
//! ```
//!
//! Such an access can't fail, so it may meet rows that have no match. It gives NULL for NULL, so it may precede a left join's padding.

use recursive::recursive;
use seamline_core::Catalog;

use super::unique::covers;
use super::{JoinKind, JoinMethod, Rel, Source, keep};
use crate::scalar::{Documents, Function, Id, Ids, Node, Scalar, Var};
use crate::value::Type;

/// Whether `value` looks into the column `document` by constants alone, as `document -> 'a' ->> 'b'` does.
fn is_access(value: &Scalar, document: Id) -> bool {
    use Documents::{Contains, Element, Has, Kind, Member, Path};
    let Node::Call(Function::Documents(Member | Element | Path | Kind | Has | Contains), arguments) = &value.node
    else {
        return false;
    };
    !value.can_fail_itself()
        && arguments[1..].iter().all(|it| it.as_literal().is_some())
        && (arguments[0].node == Node::Column(document) || is_access(&arguments[0], document))
}

/// Adds the accesses to `document` in `value` to `found`. Returns false if it has any other use for that column.
#[recursive]
fn find_accesses(value: &Scalar, document: Id, found: &mut Vec<Scalar>) -> bool {
    if !is_access(value, document) {
        return value.node != Node::Column(document)
            && value.arguments().iter().all(|it| find_accesses(it, document, found));
    }
    found.extend((!found.contains(value)).then(|| value.clone()));
    true
}

impl Rel {
    /// Moves accesses beneath the joins that would store their documents, and returns whether it has. Its joins must be planned, and
    /// its columns pruned.
    #[recursive]
    pub(super) fn extract_early(&mut self, catalog: &Catalog, ids: &mut Ids) -> bool {
        let is_changed = self.extract_beneath_join(catalog, ids).unwrap_or(false);
        self.inputs_mut().into_iter().fold(is_changed, |any, input| input.extract_early(catalog, ids) | any)
    }

    /// The same for one projection, of a join that may be filtered.
    fn extract_beneath_join(&mut self, catalog: &Catalog, ids: &mut Ids) -> Option<bool> {
        let Self::Project(input, columns) = self else { return None };
        let (mut join, mut values) = (&mut **input, Vec::from_iter(columns.iter_mut().map(|column| &mut column.1)));
        while let Self::Filter(input, tests) = join {
            values.extend(tests);
            join = input;
        }
        let Self::Join { left, right, kind, keys, tests, method } = join else { return None };
        values.extend(tests);
        let mut is_changed = false;
        for (side, rows) in [left, right].into_iter().enumerate().filter(|_| !matches!(kind, JoinKind::Compare(_))) {
            let key = Vec::from_iter(keys.iter().map(|(left, right)| [left, right][side]));
            let is_document = |var: &Var| var.ty == Type::Jsonb && key.iter().all(|it| !it.columns().contains(&var.id));
            let (mut kept, mut accesses) = (rows.columns(), Vec::new());
            kept.retain(|var| {
                let mut found = Vec::new();
                let is_dropped = is_document(var) && values.iter().all(|it| find_accesses(it, var.id, &mut found));
                accesses.extend(found.into_iter().filter(|_| is_dropped));
                !is_dropped
            });
            let is_stored = match *method {
                JoinMethod::Broadcast => side == 1 || rows.has_partitioned_join(),
                // Most of its rows are dropped before they are stored.
                JoinMethod::Reduced(reduced) if reduced == side => false,
                _ => accesses.is_empty() || !rows.may_be_read_in_place(&key, catalog),
            };
            if accesses.is_empty() || !is_stored {
                continue;
            }
            let accesses = Vec::from_iter(accesses.into_iter().map(|access| ids.define(access)));
            for value in &mut values {
                value.replace(&|part| accesses.iter().find(|it| it.1 == *part).map(|it| it.0.into()));
            }
            **rows = std::mem::replace(&mut **rows, Self::unit()).prune_to(ids, [keep(kept), accesses].concat());
            is_changed = true;
        }
        Some(is_changed)
    }

    fn has_partitioned_join(&self) -> bool {
        matches!(self, Self::Join { method, .. } if *method != JoinMethod::Broadcast)
            || self.inputs().first().is_some_and(|input| input.has_partitioned_join())
    }

    /// Whether it is some rows of a relation whose key is `key`, or that has an index. A join on that need store no copy.
    fn may_be_read_in_place(&self, key: &[&Scalar], catalog: &Catalog) -> bool {
        let mut rel = self;
        while let Self::Filter(input, _) | Self::Project(input, _) = rel {
            rel = input;
        }
        let Self::Scan(Source::Relation(id, _), _) = rel else { return false };
        covers(&self.unique_keys(), key.iter().copied())
            || catalog.iter().filter_map(|(_, relation)| relation.index()).any(|index| index.on == *id)
    }
}
