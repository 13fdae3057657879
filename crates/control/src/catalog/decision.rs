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
    let (mut reached, count) = (catalog.with_dependents(&doomed), doomed.len());
    for &(id, table) in reached.iter().filter(|(_, table)| table.source.is_some()) {
        if doomed.contains(&id) {
            doomed.extend([table.rejects_id(id)].into_iter().chain(catalog.stamps_of(id)));
        } else if doomed.contains(&table.rejects_id(id)) {
            let needed = format!("cannot drop the rejects of table {}, which go with it; use DELETE", table.name);
            return Err(SqlState::HAS_DEPENDENTS.error(needed));
        }
    }
    if doomed.len() > count {
        reached = catalog.with_dependents(&doomed);
    }
    // A view comes after all that it reads, so one pass finds views on views too.
    for (id, view) in reached {
        if view.goes_with().is_some_and(|other| doomed.contains(&other)) {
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

#[cfg(test)]
mod tests {
    use seamline_core::catalog::{Cause, Kind, Shadow, View};
    use seamline_core::plan::Plan;

    use super::*;

    #[test]
    fn lookups_change_no_answer_even_about_what_was_defined_after_they_were_made() {
        let [t, v, w, new, shadow, other] = [2, 3, 4, 5, 6, 7].map(RelationId);
        let on = |relation| View::new(Default::default(), Plan::Scan { relation, columns: Vec::new() });
        let create = |id, name: &str, kind| Definition::Create(id, Relation::new(name.into(), Vec::new(), kind));
        let of_w = Some(Shadow { of: w, cause: Cause::Replacement(new) });
        let definitions = [
            create(t, "t", Kind::Table { key: Vec::new() }),
            create(v, "v", Kind::View(on(t))),
            create(w, "w", Kind::View(on(v))),
            create(new, "new", Kind::View(View { replaces: Some(v), ..on(t) })),
            create(shadow, "", Kind::View(View { shadow: of_w, ..on(new) })),
            Definition::Rename(w, "renamed".into()),
            create(other, "w", Kind::View(on(t))),
            Definition::Drop(other),
        ];
        let answers = |catalog: &Catalog| {
            let named = ["t", "v", "w", "new", "renamed", ""].map(|name| catalog.find(name).map(|(id, _)| id));
            let removals = catalog.with_shadows().flat_map(|(id, _)| [(id, false), (id, true)]);
            let removals = removals.map(|(id, cascade)| remove(catalog, [id].into(), cascade, Vec::new()));
            format!("{:?}", (named, catalog.successor(v), Vec::from_iter(removals)))
        };
        let (mut plain, mut copies) = (Catalog::default(), Vec::new());
        for definition in &definitions {
            copies.push(plain.clone().with_lookups());
            copies.iter_mut().chain([&mut plain]).for_each(|catalog| catalog.apply(definition));
            copies.iter().for_each(|copy| assert_eq!(answers(copy), answers(&plain)));
        }
    }
}
