//! What the commands have in common: their result, and the removal of relations with all that depends on them.

use std::collections::BTreeSet;

use seamline_core::catalog::{Definition, Relation};
use seamline_core::cluster::Outcome;
use seamline_core::{Catalog, Error, RelationId, Result, SqlState};

pub(super) const OBJECT_IN_USE: SqlState = SqlState::new("55006");

/// The definitions that carry a command out, and what to tell its client.
pub(crate) type Decision = (Vec<Definition>, Outcome);

pub(super) fn skipped(reason: &str) -> Decision {
    (Vec::new(), Outcome { relations: Vec::new(), notices: vec![format!("{reason}, skipping")] })
}

/// Refuses a view that is yet to take another's place, or to be adopted.
pub(super) fn check_settled(relation: &Relation) -> Result<()> {
    let purpose = match relation.view() {
        Some(view) if view.replaces.is_some() => "to replace another view",
        Some(_) if relation.is_staging => "for an open transaction",
        _ => return Ok(()),
    };
    Err(OBJECT_IN_USE.error(format!("\"{}\" is being built {purpose}", relation.name)))
}

pub(super) fn remove(
    catalog: &Catalog,
    mut doomed: BTreeSet<RelationId>,
    cascade: bool,
    mut notices: Vec<String>,
) -> Result<Decision> {
    for (id, table) in catalog.iter().filter(|(_, table)| table.source.is_some()) {
        if doomed.contains(&id) {
            doomed.extend([table.rejects_id(id)].into_iter().chain(catalog.stamps_of(id)));
        } else if doomed.contains(&table.rejects_id(id)) {
            let needed = format!("cannot drop the rejects of table {}, which go with it; use DELETE", table.name);
            return Err(SqlState::HAS_DEPENDENTS.error(needed));
        }
    }
    // A view comes after all that it reads, so one pass finds views on views too.
    for (id, view) in catalog.in_dependency_order() {
        let owner = view.view().and_then(|view| view.replaces).or(view.index().map(|index| index.on));
        let owner = owner.or(view.shadow().map(|shadow| shadow.of));
        if owner.is_some_and(|owner| doomed.contains(&owner)) {
            doomed.insert(id);
        }
        let Some(upstream) = view.needs().find(|upstream| doomed.contains(upstream)) else { continue };
        if !doomed.insert(id) || view.shadow().is_some() {
            continue;
        }
        if !cascade {
            return Err(depended_on(catalog.get(upstream).expect("a view's upstream"), view));
        }
        notices.push(format!("drop cascades to {} {}", view.noun(), view.name));
    }
    let definitions = doomed.iter().rev().map(|&id| Definition::Drop(id)).collect();
    doomed.retain(|&id| catalog.get(id).is_none_or(|it| it.shadow().is_none() && !it.is_stamps()));
    Ok((definitions, Outcome { relations: doomed.into_iter().collect(), notices }))
}

fn depended_on(upstream: &Relation, view: &Relation) -> Error {
    let [upstream, view] = [upstream, view].map(|relation| format!("{} {}", relation.noun(), relation.name));
    SqlState::HAS_DEPENDENTS.error(format!("cannot drop {upstream} because {view} depends on it; use CASCADE"))
}
