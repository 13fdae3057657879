//! What must be so in any catalog that is committed.
//!
//! Every node starts from the committed catalog and trusts it, so a bad one would stop each of them at each start. The rules
//! of the single commands should keep it sound; this checks that they have.

use std::collections::BTreeSet;

use seamline_core::catalog::{Definition, Relation, name};
use seamline_core::{Catalog, RelationId, Result, SqlState};

use super::size;

/// Fails unless a command's definitions leave the catalog sound, and within `max_bytes` if they add to it. What the cluster
/// notes by itself, such as a source's state, can't be refused for its size, and is bounded for each relation.
pub(super) fn check_command(
    catalog: &Catalog,
    definitions: &[Definition],
    max_bytes: usize,
    is_of_admin: bool,
) -> Result<()> {
    use Definition::{Create, SetAcl, SetColumns, SetComment, SetSchema, SetSettings, SetUser};
    let mut after = catalog.clone();
    definitions.iter().for_each(|definition| after.apply(definition));
    let changes_options = |definition: &Definition| {
        let options = |id| Some(&catalog.get(id)?.source.as_ref()?.options);
        matches!(definition, Definition::SetSource(id, new) if options(*id) != Some(&new.options))
    };
    if definitions.iter().any(|it| {
        changes_options(it)
            || matches!(it, Create(..) | SetColumns(..) | SetSchema(..) | SetUser(..))
            || matches!(it, SetAcl(..) | SetComment(..) | SetSettings(..))
    }) {
        size::check_change(size::of(&definitions), max_bytes)?;
        let bytes = size::of_catalog(&after);
        // An admin must be able to take rights from whoever has filled it.
        let has_reserve = is_of_admin && definitions.iter().all(|it| matches!(it, SetAcl(..) | SetUser(..)));
        let limit = if has_reserve { size::with_reserve(max_bytes) } else { max_bytes };
        if bytes > limit && bytes > size::of_catalog(catalog) {
            return Err(size::too_large(
                "the catalog",
                max_bytes,
                "drop some views or comments, or give the workers more",
            ));
        } else if !is_of_admin {
            size::check_shares(catalog, &after, bytes, max_bytes)?;
        }
    }
    check_integrity(&after)
}

/// Fails unless all that a relation refers to exists, no relation needs itself, and no two share a name.
pub(crate) fn check_integrity(catalog: &Catalog) -> Result<()> {
    let flawed = |relation: &Relation, flaw: &str| {
        Err(SqlState::INTERNAL.error(format!("the change is refused, as \"{}\" would {flaw}", relation.name)))
    };
    if let Some((_, relation)) = catalog.with_shadows().find(|(id, relation)| !is_complete(catalog, *id, relation)) {
        return flawed(relation, "refer to something that doesn't exist");
    }
    let (mut earlier, mut names) = (BTreeSet::new(), BTreeSet::new());
    for (id, relation) in catalog.in_dependency_order() {
        if !relation.needs().all(|needed| earlier.contains(&needed)) {
            return flawed(relation, "depend on itself");
        } else if relation.is_named() && !relation.is_staging_table() && !names.insert(&relation.name) {
            return flawed(relation, "be the name of two relations");
        }
        earlier.insert(id);
    }
    Ok(())
}

/// Whether all that a relation refers to is in the catalog. A view's donors needn't be, as it can start again without them.
fn is_complete(catalog: &Catalog, id: RelationId, relation: &Relation) -> bool {
    let has_column = |id, column| catalog.get(id).is_some_and(|it| column < it.columns.len());
    let has_slot = |name: &String| catalog.slots().contains_key(name);
    let mut references = relation.sql().into_iter().flat_map(|sql| &sql.references);
    let others = relation.view().into_iter().flat_map(|view| view.shared().chain(view.replaces));
    catalog.has_schema(name::split(&relation.name).0)
        && relation.needs().chain(others).all(|other| catalog.get(other).is_some())
        && references.all(|it| it.columns.iter().all(|(column, _)| has_column(it.relation, *column)))
        && relation.index().is_none_or(|index| index.columns().into_iter().all(|column| has_column(index.on, column)))
        && relation.expiry.iter().all(|expiry| has_column(id, expiry.column))
        && relation
            .source
            .iter()
            .all(|source| catalog.get(relation.rejects_id(id)).is_some() && source.slot.iter().all(has_slot))
}

#[cfg(test)]
mod tests {
    use seamline_core::catalog::{Definition, Kind, View};
    use seamline_core::plan::Plan;

    use super::*;

    #[test]
    fn a_missing_upstream_a_cycle_and_a_shared_name_are_found() {
        let [t, v, w, new] = [2, 3, 4, 5].map(RelationId);
        let view = |id, name: &str, relation| {
            let view = View::new(Default::default(), Plan::Scan { relation, columns: Vec::new() });
            Definition::Create(id, Relation::new(name.into(), Vec::new(), Kind::View(view)))
        };
        let table = Definition::Create(t, Relation::new("t".into(), Vec::new(), Kind::Table { key: Vec::new() }));
        let mut catalog = Catalog::default();
        [table, view(v, "v", t), view(w, "w", v), view(new, "new", w)].iter().for_each(|it| catalog.apply(it));
        assert_eq!(check_integrity(&catalog), Ok(()));
        for (definition, flaw) in [
            (Definition::Drop(v), "doesn't exist"),
            (Definition::Rename(v, "nowhere.v".into()), "doesn't exist"),
            (Definition::Swap(v, new), "depend on itself"),
            (Definition::Rename(v, "t".into()), "two relations"),
        ] {
            let mut after = catalog.clone();
            after.apply(&definition);
            assert!(check_integrity(&after).unwrap_err().message.contains(flaw), "{definition:?}");
        }
    }
}
