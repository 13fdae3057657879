//! When a view is built again in a [shadow](seamline_core::catalog::Shadow), and when it takes that over.
//!
//! There are three [causes](Cause). All steps follow from the catalog and from one epoch's reports, so a recovery has nothing to
//! remember. A shadow that has been refused stays in the catalog, without state, as the note that it has been tried.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seamline_core::catalog::{Cause, Definition, Relation, Shadow, View, ViewState};
use seamline_core::respread::Respread;
use seamline_core::{BuildProgress, Catalog, RelationId, SqlState};

use crate::reports::{Progress, Reports};

/// After a refusal, the backlog that caused a shadow must grow by this factor before there is another, as each stops the catching up.
/// It is measured against the inputs, so it also grows as the rows at fault are deleted.
const GROWTH_BETWEEN_TRIES: u64 = 2;
/// The most shadows on a replacement that one barrier creates. Each has a plan of its own, which all workers are sent.
const MAX_NEW_READERS: usize = 100;

/// Gives shadows to the ready views that need them by all workers' `reports` of an epoch, and ends those of views that have
/// caught up. A view that `is_new` has never been whole. It gets one only if it trails for a plan that it has outgrown, and is otherwise refused.
pub(crate) fn observe(
    catalog: &Catalog,
    trailing: &BTreeSet<RelationId>,
    reports: &Reports,
    is_new: impl Fn(RelationId) -> bool,
) -> Vec<Definition> {
    let backlogs = trailing.iter().filter_map(|view| Some((*view, backlog(reports.builds.get(view)?)?)));
    let backlogs = BTreeMap::from_iter(backlogs);
    let outgrown = reports.workers.iter().flat_map(|report| &report.outgrown);
    let outgrown = BTreeMap::from_iter(outgrown.map(|it| (it.view, it)));
    let present = BTreeMap::from_iter(catalog.shadows().map(|(id, it, shadow)| (shadow.of, (id, it, shadow.cause))));

    let (mut definitions, mut ids) = (Vec::new(), (catalog.next_id().0..).map(RelationId));
    for &id in BTreeSet::from_iter(backlogs.keys().chain(outgrown.keys()).chain(present.keys())) {
        let Some((relation, view)) = catalog.get(id).and_then(|it| Some((it, settled(it)?))) else { continue };
        let (outgrown, present) = (outgrown.get(&id).copied(), present.get(&id));
        let wanted = backlogs.get(&id).copied().filter(|_| !is_new(id)).or(outgrown.map(|_| Cause::Outgrown));
        let wanted = wanted.filter(|&wanted| {
            // One that only spreads other keys would have outgrown its plan too.
            let only_spreads =
                |it: &View| it.skews != view.skews && (&it.plan, &it.truncations) == (&view.plan, &view.truncations);
            let is_due = |(_, it, cause): &(_, &Arc<Relation>, _)| {
                outdoes(wanted, *cause, it.failure().is_some())
                    || *cause == Cause::Outgrown && it.view().is_some_and(only_spreads)
            };
            (!is_new(id) || trailing.contains(&id)) && view.seeds.is_empty() && present.is_none_or(is_due)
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

/// The cause to start again that the `progress` of a trailing view shows, if any.
fn backlog(progress: &Progress) -> Option<Cause> {
    let Progress { whole: BuildProgress { waiting_rows, input_rows, .. }, is_refused, .. } = *progress;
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
    let on_replacements = on_replacements(catalog);
    let stand_ins = BTreeMap::from_iter(on_replacements.iter().map(|(&new, it)| (new, stand_ins(catalog, new, it))));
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

/// Shadows, oldest first, each after the view that it is of.
type Shadows = [(RelationId, RelationId)];

/// The replacements that have shadows on them, with those.
fn on_replacements(catalog: &Catalog) -> BTreeMap<RelationId, Vec<(RelationId, RelationId)>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for (id, _, shadow) in catalog.shadows() {
        if let Cause::Replacement(new) = shadow.cause {
            all.entry(new).or_default().push((shadow.of, id));
        }
    }
    all
}

/// What stands in for the view that `new` is to replace, and for its readers, given the shadows `on_it`. Nothing does, unless `new`
/// is ready.
fn stand_ins(catalog: &Catalog, new: RelationId, on_it: &Shadows) -> Option<BTreeMap<RelationId, RelationId>> {
    let old = catalog.get(new).filter(|it| it.is_ready())?.view()?.replaces?;
    Some(on_it.iter().copied().chain([(old, new)]).collect())
}

/// The readers of a catalog's replaced views, and their shadows. It passes over the catalog once, however many replacements there are.
pub(crate) struct Replacements<'a> {
    catalog: &'a Catalog,
    trailing: &'a BTreeSet<RelationId>,
    /// See [`on_replacements`].
    shadows: BTreeMap<RelationId, Vec<(RelationId, RelationId)>>,
    /// Once needed: the [fresh readers](Self::fresh_readers) that each relation has directly, each with its place in the order of dependency.
    readers: OnceCell<BTreeMap<RelationId, Vec<(usize, RelationId)>>>,
}

impl<'a> Replacements<'a> {
    pub(crate) fn of(catalog: &'a Catalog, trailing: &'a BTreeSet<RelationId>) -> Self {
        Self { catalog, trailing, shadows: on_replacements(catalog), readers: OnceCell::new() }
    }

    fn shadows_on(&self, new: RelationId) -> &Shadows {
        self.shadows.get(&new).map_or(&[], Vec::as_slice)
    }

    /// The views on `old` that would begin to trail if it were replaced, each after those that it reads. One on a table that
    /// can't be read for now is not among them: nobody can read it either, and no shadow could start.
    fn fresh_readers(&self, old: RelationId) -> Vec<RelationId> {
        let direct = self.readers.get_or_init(|| {
            let mut direct = BTreeMap::<_, Vec<_>>::new();
            for (place, (id, relation)) in self.catalog.in_dependency_order().into_iter().enumerate() {
                let Some(view) = settled(relation).filter(|_| !self.trailing.contains(&id)) else { continue };
                let inputs = view.upstream();
                if inputs.iter().filter_map(|&input| self.catalog.get(input)).all(|it| it.is_ready()) {
                    inputs.into_iter().for_each(|input| direct.entry(input).or_default().push((place, id)));
                }
            }
            direct
        });
        let (mut reached, mut open) = (BTreeSet::new(), vec![old]);
        while let Some(input) = open.pop() {
            let readers = direct.get(&input).into_iter().flatten();
            open.extend(readers.filter(|&&reader| reached.insert(reader)).map(|(_, id)| *id));
        }
        reached.into_iter().map(|(_, id)| id).collect()
    }

    /// The next steps for some replacement that is ready. One waits for another only if the swap of either would change what the
    /// other has built.
    pub(crate) fn follow(&self) -> Vec<Definition> {
        let ready = self.catalog.iter().filter(|(_, it)| it.is_ready());
        let mut replacements = Vec::from_iter(ready.filter_map(|(new, it)| Some((new, it.view()?.replaces?))));
        replacements.sort_by_key(|(new, _)| !self.shadows.contains_key(new));
        let (mut all_swapped, mut all_needed) = (BTreeSet::new(), BTreeSet::new());
        for (new, old) in replacements {
            let readers = self.fresh_readers(old);
            let swapped = BTreeSet::from_iter(readers.iter().copied().chain([old]));
            let inputs =
                readers.iter().chain([&new]).filter_map(|&id| self.catalog.get(id)).flat_map(|it| it.upstream());
            let needed = BTreeSet::from_iter(inputs.chain(swapped.iter().copied()));
            let steps = if readers.is_empty() {
                Vec::new()
            } else if swapped.is_disjoint(&all_needed) && needed.is_disjoint(&all_swapped) {
                all_swapped.extend(swapped);
                all_needed.extend(needed);
                self.build_readers(new, readers)
            } else {
                // It has shadows only if a reader of both has come since.
                self.shadows_on(new).iter().rev().map(|(_, shadow)| Definition::Drop(*shadow)).collect()
            };
            if !steps.is_empty() {
                return steps;
            }
        }
        Vec::new()
    }

    /// Builds the next `readers` of a replaced view on its replacement; or refuses that, if one of them is refused.
    fn build_readers(&self, new: RelationId, readers: Vec<RelationId>) -> Vec<Definition> {
        let catalog = self.catalog;
        let mut stand_ins = stand_ins(catalog, new, self.shadows_on(new)).expect("a ready replacement");
        let failure = |id: &RelationId| Some((catalog.get(*id)?, catalog.get(*stand_ins.get(id)?)?.failure()?));
        if let Some((reader, failure)) = readers.iter().find_map(failure) {
            let reason = format!("\"{}\", which reads it, can't be built on it: {failure}", reader.name);
            return vec![Definition::SetState(new, ViewState::Failed(SqlState::REFUSED.error(reason)))];
        }
        let next = Vec::from_iter(readers.into_iter().filter(|id| !stand_ins.contains_key(id)).take(MAX_NEW_READERS));
        if next.is_empty() {
            return Vec::new();
        }
        let others = BTreeMap::from_iter(catalog.shadows().map(|(id, _, shadow)| (shadow.of, id)));
        let mut definitions = Vec::new();
        for (id, stand_in) in next.into_iter().zip((catalog.next_id().0..).map(RelationId)) {
            let relation = catalog.get(id).expect("a reader");
            let view = relation.view().expect("a reader").clone().reading(&stand_ins);
            let shadow = relation.shadowed_by(Shadow { of: id, cause: Cause::Replacement(new) }, view);
            definitions.extend(others.get(&id).copied().map(Definition::Drop));
            definitions.push(Definition::Create(stand_in, shadow));
            stand_ins.insert(id, stand_in);
        }
        definitions
    }

    /// What puts the replacement `new` in the place of `old`, whose id it takes; nothing, until each fresh reader has a shadow
    /// that `is_whole`.
    pub(super) fn swap(
        &self,
        (old, new): (RelationId, RelationId),
        is_whole: impl Fn(RelationId) -> bool,
    ) -> Vec<Definition> {
        let (mut pairs, mut unfinished) = (vec![(old, new)], BTreeSet::new());
        for &(reader, id) in self.shadows_on(new) {
            let relation = self.catalog.get(id).expect("a shadow");
            match relation.is_ready() && is_whole(id) && !relation.upstream().iter().any(|it| unfinished.contains(it)) {
                true => pairs.push((reader, id)),
                false => _ = unfinished.insert(id),
            }
        }
        let paired = BTreeSet::from_iter(pairs.iter().map(|(view, _)| *view));
        if !self.fresh_readers(old).iter().all(|reader| paired.contains(reader)) {
            return Vec::new();
        }
        let swap = if pairs.len() == 1 { Definition::Swap(old, new) } else { Definition::SwapTogether(pairs) };
        unfinished.into_iter().rev().map(Definition::Drop).chain([swap]).collect()
    }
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
