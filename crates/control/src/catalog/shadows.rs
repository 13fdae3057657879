//! When a view is built again in a [shadow](seamline_core::catalog::Shadow), and when it takes that over.
//!
//! There are three [causes](Cause). All steps follow from the catalog and from one epoch's reports, so a recovery has nothing to
//! remember. A shadow that has been refused stays in the catalog, without state, as the note that it has been tried.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seamline_core::catalog::{Cause, Definition, Relation, Shadow, View, ViewState};
use seamline_core::respread::Respread;
use seamline_core::{BuildProgress, Catalog, EpochReport, RelationId, SqlState};

/// After a refusal, the backlog that caused a shadow must grow by this factor before there is another, as each stops the catching up.
/// It is measured against the inputs, so it also grows as the rows at fault are deleted.
const GROWTH_BETWEEN_TRIES: u64 = 2;

/// Gives shadows to the ready views that need them by all workers' `reports` of an epoch, and ends those of views that have
/// caught up. A view that `is_new` has never been whole, and is refused instead.
pub(crate) fn observe(
    catalog: &Catalog,
    trailing: &BTreeSet<RelationId>,
    reports: &[EpochReport],
    is_new: impl Fn(RelationId) -> bool,
) -> Vec<Definition> {
    let mut parts = BTreeMap::<_, Vec<&BuildProgress>>::new();
    for part in reports.iter().flat_map(|report| &report.builds).filter(|part| trailing.contains(&part.view)) {
        parts.entry(part.view).or_default().push(part);
    }
    let outgrown = BTreeMap::from_iter(reports.iter().flat_map(|report| &report.outgrown).map(|it| (it.view, it)));
    let present = BTreeMap::from_iter(catalog.shadows().map(|(id, it, shadow)| (shadow.of, (id, it, shadow.cause))));

    let (mut definitions, mut ids) = (Vec::new(), (catalog.next_id().0..).map(RelationId));
    for &id in BTreeSet::from_iter(parts.keys().chain(outgrown.keys()).chain(present.keys())) {
        let Some((relation, view)) = catalog.get(id).and_then(|it| Some((it, settled(it)?))) else { continue };
        let (outgrown, present) = (outgrown.get(&id).copied(), present.get(&id));
        let backlog = parts.get(&id).and_then(|parts| backlog(parts));
        let wanted = backlog.or(outgrown.map(|_| Cause::Outgrown));
        let wanted = wanted.filter(|&wanted| {
            // One that only spreads other keys would have outgrown its plan too.
            let only_spreads =
                |it: &View| it.skews != view.skews && (&it.plan, &it.truncations) == (&view.plan, &view.truncations);
            let is_due = |(_, it, cause): &(_, &Arc<Relation>, _)| {
                outdoes(wanted, *cause, it.failure().is_some())
                    || *cause == Cause::Outgrown && it.view().is_some_and(only_spreads)
            };
            !is_new(id) && view.seeds.is_empty() && present.is_none_or(is_due)
        });
        let has_caught_up = |cause| matches!(cause, Cause::Backlog(_)) && !trailing.contains(&id);
        let ended = present.filter(|(.., cause)| wanted.is_some() || has_caught_up(*cause));
        definitions.extend(ended.map(|(shadow, ..)| Definition::Drop(*shadow)));
        if let Some(cause) = wanted {
            // Workers needn't say again that the view's own plan is outgrown.
            let is_replanned =
                |it: &&View| (&it.plan, &it.truncations, &it.skews) != (&view.plan, &view.truncations, &view.skews);
            let planned = present.and_then(|(_, it, _)| it.view()).filter(is_replanned).unwrap_or(view);
            let view = outgrown.map_or_else(|| planned.clone(), |outgrown| view.replanned(outgrown));
            let shadow = relation.shadowed_by(Shadow { of: id, cause }, view);
            definitions.push(Definition::Create(ids.next().expect("an id"), shadow));
        }
    }
    definitions
}

/// The view, if it is one that may have a shadow. An index only copies, so its catching up costs little more than a backfill.
fn settled(relation: &Relation) -> Option<&View> {
    let is_own = |view: &&View| view.index.is_none() && view.shadow.is_none() && view.replaces.is_none();
    relation.view().filter(is_own).filter(|_| relation.is_ready())
}

/// The cause to start again that these `parts` of a trailing view show, if any.
fn backlog(parts: &[&BuildProgress]) -> Option<Cause> {
    let sum = |of: fn(&BuildProgress) -> u64| parts.iter().map(|part| of(part)).sum::<u64>();
    let (waiting_rows, input_rows) = (sum(|part| part.waiting_rows), sum(|part| part.input_rows));
    let is_refused = parts.iter().flat_map(|part| &part.hopeless).any(|error| error.state == SqlState::REFUSED);
    let per_million = waiting_rows.saturating_mul(1_000_000) / input_rows.max(1);
    (is_refused || BuildProgress::is_cheaper_anew(waiting_rows, input_rows)).then_some(Cause::Backlog(per_million))
}

/// Whether a shadow for the cause `wanted` is to take the place of one for the cause `present`.
fn outdoes(wanted: Cause, present: Cause, has_failed: bool) -> bool {
    match (wanted, present) {
        (Cause::Backlog(now), Cause::Backlog(then)) => has_failed && now > then * GROWTH_BETWEEN_TRIES,
        (Cause::Backlog(_), Cause::Outgrown) => true,
        _ => false,
    }
}

/// Gives a view a shadow with other hot keys, if it is still as it was when those were chosen.
pub(super) fn respread(catalog: &Catalog, respread: Respread) -> Option<Definition> {
    let Respread { view: of, state_version, key, skews, index_candidates } = respread;
    let relation = catalog.get(of).filter(|it| it.state_version() == state_version)?;
    let mut view = View { inherited_key: Some(key), skews, index_candidates, ..catalog.respreadable(of)?.clone() };
    view.adopt_saltings(catalog);
    Some(Definition::Create(catalog.next_id(), relation.shadowed_by(Shadow { of, cause: Cause::Outgrown }, view)))
}

/// Drops the shadows that can no longer be taken over: their view has changed or gone, or what they read has.
pub(crate) fn sweep(catalog: &Catalog) -> Vec<Definition> {
    let stand_ins = BTreeMap::from_iter(served(catalog).into_iter().map(|new| (new, stand_ins(catalog, new))));
    let mut dropped = BTreeSet::new();
    for (id, relation, Shadow { of, cause }) in catalog.shadows() {
        let is_of = |view: &Arc<Relation>| view.is_ready() && view.evolution.version == relation.evolution.version;
        let reads_rightly = match cause {
            Cause::Replacement(new) => stand_ins[&new].as_ref().is_some_and(|stand_ins| {
                relation.upstream().iter().all(|input| !stand_ins.contains_key(input) && !dropped.contains(input))
            }),
            Cause::Backlog(_) | Cause::Outgrown => true,
        };
        dropped.extend((!catalog.get(of).is_some_and(is_of) || !reads_rightly).then_some(id));
    }
    dropped.into_iter().rev().map(Definition::Drop).collect()
}

/// The replacements that have shadows on them.
fn served(catalog: &Catalog) -> BTreeSet<RelationId> {
    let causes = catalog.shadows().map(|(.., shadow)| shadow.cause);
    causes.filter_map(|cause| if let Cause::Replacement(new) = cause { Some(new) } else { None }).collect()
}

/// What stands in for the view that `new` is to replace, and for its readers. Nothing does, unless `new` is ready.
fn stand_ins(catalog: &Catalog, new: RelationId) -> Option<BTreeMap<RelationId, RelationId>> {
    let old = catalog.get(new).filter(|it| it.is_ready())?.view()?.replaces?;
    let on_it = catalog.shadows().filter(|(.., shadow)| shadow.cause == Cause::Replacement(new));
    Some(on_it.map(|(id, _, shadow)| (shadow.of, id)).chain([(old, new)]).collect())
}

/// The views on `old` that would begin to trail if it were replaced, each after those that it reads. One on a table that
/// can't be read for now is not among them: nobody can read it either, and no shadow could start.
fn fresh_readers(catalog: &Catalog, trailing: &BTreeSet<RelationId>, old: RelationId) -> Vec<RelationId> {
    let (mut reached, mut readers) = (BTreeSet::from([old]), Vec::new());
    for (id, relation) in catalog.in_dependency_order() {
        let is_reached = || relation.upstream().iter().any(|input| reached.contains(input));
        let has_inputs = || relation.upstream().into_iter().filter_map(|it| catalog.get(it)).all(|it| it.is_ready());
        if settled(relation).is_some() && !trailing.contains(&id) && is_reached() && has_inputs() {
            reached.insert(id);
            readers.push(id);
        }
    }
    readers
}

/// The next steps for some replacement that is ready. One waits for another only if the swap of either would change what the
/// other has built.
pub(crate) fn follow_replacement(catalog: &Catalog, trailing: &BTreeSet<RelationId>) -> Vec<Definition> {
    let (served, ready) = (served(catalog), catalog.iter().filter(|(_, it)| it.is_ready()));
    let mut replacements = Vec::from_iter(ready.filter_map(|(new, it)| Some((new, it.view()?.replaces?))));
    replacements.sort_by_key(|(new, _)| !served.contains(new));
    let (mut all_swapped, mut all_needed) = (BTreeSet::new(), BTreeSet::new());
    for (new, old) in replacements {
        let readers = fresh_readers(catalog, trailing, old);
        let swapped = BTreeSet::from_iter(readers.iter().copied().chain([old]));
        let inputs = readers.iter().chain([&new]).filter_map(|&id| catalog.get(id)).flat_map(|it| it.upstream());
        let needed = BTreeSet::from_iter(inputs.chain(swapped.iter().copied()));
        let steps = if readers.is_empty() {
            Vec::new()
        } else if swapped.is_disjoint(&all_needed) && needed.is_disjoint(&all_swapped) {
            all_swapped.extend(swapped);
            all_needed.extend(needed);
            build_readers(catalog, new, readers)
        } else {
            // It has shadows only if a reader of both has come since.
            let own = catalog.shadows().filter(|(.., shadow)| shadow.cause == Cause::Replacement(new));
            Vec::from_iter(own.map(|(id, ..)| id)).into_iter().rev().map(Definition::Drop).collect()
        };
        if !steps.is_empty() {
            return steps;
        }
    }
    Vec::new()
}

/// Builds the `readers` of a replaced view on its replacement; or refuses that, if one of them is refused.
fn build_readers(catalog: &Catalog, new: RelationId, readers: Vec<RelationId>) -> Vec<Definition> {
    let mut stand_ins = stand_ins(catalog, new).expect("a ready replacement");
    let others = BTreeMap::from_iter(catalog.shadows().map(|(id, _, shadow)| (shadow.of, id)));
    let (mut definitions, mut ids) = (Vec::new(), (catalog.next_id().0..).map(RelationId));
    for id in readers {
        let relation = catalog.get(id).expect("a reader");
        if let Some(&shadow) = stand_ins.get(&id) {
            let Some(failure) = catalog.get(shadow).and_then(|it| it.failure()) else { continue };
            let reason = format!("\"{}\", which reads it, can't be built on it: {failure}", relation.name);
            return vec![Definition::SetState(new, ViewState::Failed(SqlState::REFUSED.error(reason)))];
        }
        let view = relation.view().expect("a reader").clone().reading(&stand_ins);
        let shadow = relation.shadowed_by(Shadow { of: id, cause: Cause::Replacement(new) }, view);
        definitions.extend(others.get(&id).copied().map(Definition::Drop));
        definitions.push(Definition::Create(*stand_ins.entry(id).or_insert(ids.next().expect("an id")), shadow));
    }
    definitions
}

/// What puts the replacement `new` in the place of `old`, whose id it takes; nothing, until each fresh reader has a shadow
/// that `is_whole`.
pub(super) fn swap(
    catalog: &Catalog,
    trailing: &BTreeSet<RelationId>,
    (old, new): (RelationId, RelationId),
    is_whole: impl Fn(RelationId) -> bool,
) -> Vec<Definition> {
    let (mut pairs, mut unfinished) = (vec![(old, new)], BTreeSet::new());
    for (id, relation, shadow) in catalog.shadows().filter(|(.., it)| it.cause == Cause::Replacement(new)) {
        match relation.is_ready() && is_whole(id) && !relation.upstream().iter().any(|it| unfinished.contains(it)) {
            true => pairs.push((shadow.of, id)),
            false => _ = unfinished.insert(id),
        }
    }
    if !fresh_readers(catalog, trailing, old).iter().all(|reader| pairs.iter().any(|(view, _)| view == reader)) {
        return Vec::new();
    }
    let swap = if pairs.len() == 1 { Definition::Swap(old, new) } else { Definition::SwapTogether(pairs) };
    unfinished.into_iter().rev().map(Definition::Drop).chain([swap]).collect()
}

/// Has each view take over its shadow, if that `is_whole` and waits for no replacement.
///
/// Two views of one query have the same rows at each epoch, but for rows that fail. So if both are `sound`, which is in the
/// epochs and without errors, no row changes.
pub(crate) fn take_overs(
    catalog: &Catalog,
    is_whole: impl Fn(RelationId) -> bool,
    is_sound: impl Fn(RelationId) -> bool,
) -> Vec<Definition> {
    let due = catalog.shadows().filter(|(id, relation, shadow)| {
        relation.is_ready() && is_whole(*id) && !matches!(shadow.cause, Cause::Replacement(_))
    });
    let take_over = |(shadow, _, Shadow { of: view, .. })| Definition::TakeOver {
        view,
        shadow,
        keeps_rows: is_sound(view) && is_sound(shadow),
    };
    due.map(take_over).collect()
}
