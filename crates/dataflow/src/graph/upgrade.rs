//! The leader's part in keeping views across upgrades: it stores their physical plans, and as its term begins
//! compares the stored ones with what its own release would run. Both yield between views, as the leader has its nodes to hear.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::catalog::{Definition, Kind, Relation, Replanned, View, ViewState};
use seamline_core::expr::Compiler;
use seamline_core::plan::Plan;
use seamline_core::{Catalog, RelationId, Result, SqlState};
use tokio::task::yield_now;

use super::{Graph, Graphs};

/// Adds physical plans to the catalogs that a leader stores. It lowers only the views that have changed since the last.
#[derive(Default)]
pub struct PhysicalPlanner {
    /// Each view of the last catalog that lacked its plan, without that and with it.
    planned: BTreeMap<RelationId, [Arc<Relation>; 2]>,
}

impl PhysicalPlanner {
    /// The same catalog, in which each view that has state has its physical plan.
    pub async fn complete(&mut self, catalog: &Catalog, compiler: &dyn Compiler) -> Catalog {
        let (mut known, mut graphs) = (std::mem::take(&mut self.planned), Graphs::default());
        for (id, relation) in catalog.with_shadows() {
            let Some(view) = relation.view().filter(|view| view.has_state() && view.physical.is_none()) else {
                continue;
            };
            let plan = || {
                let physical = Some(Arc::new(graphs.lower(catalog, id, view).to_physical(id, view, compiler)));
                let kind = Kind::View(View { physical, ..view.clone() });
                [relation.clone(), Arc::new(Relation { kind, ..Relation::clone(relation) })]
            };
            let unchanged = known.remove(&id).filter(|[then, _]| Arc::ptr_eq(then, relation));
            if unchanged.is_none() {
                yield_now().await;
            }
            self.planned.insert(id, unchanged.unwrap_or_else(plan));
        }
        catalog.with_relations(self.planned.iter().map(|(id, [_, planned])| (*id, planned.clone())))
    }
}

/// Makes a plan of the stored query of a view in a catalog.
pub type Bind = fn(&Catalog, RelationId) -> Result<Arc<Plan>>;

/// The definitions that must come first in a term that begins with this catalog. There are none unless another release has stored it.
pub async fn replan(stored: &Catalog, bind: Bind) -> Vec<Definition> {
    let mut definitions = Vec::new();
    for (id, _) in stored.views().filter(|(_, view)| view.may_be_misplanned) {
        definitions.push(rebind(stored, id, bind));
        yield_now().await;
    }
    let (mut catalog, mut graphs) = (stored.clone(), Graphs::default());
    definitions.iter().for_each(|definition| catalog.apply(definition));
    for (id, relation) in catalog.clone().in_dependency_order() {
        yield_now().await;
        let Some(replanned) = relation.view().and_then(|view| compare(&mut graphs, &catalog, id, view)) else {
            continue;
        };
        let definition = Definition::Replan(id, replanned);
        catalog.apply(&definition);
        definitions.push(definition);
    }
    if !definitions.is_empty() {
        // Shadows and seeded views are lowered again as they finish, so they can't be pinned. Nobody has read them yet.
        let seeded =
            catalog.iter().filter(|(_, it)| it.view().is_some_and(|it| it.is_pinned() && !it.seeds.is_empty()));
        definitions.extend(seeded.map(|(id, _)| Definition::SetState(id, ViewState::Queued)));
        let shadows = catalog.with_shadows().rev().filter(|(_, it)| it.shadow().is_some());
        definitions.extend(shadows.map(|(id, _)| Definition::Drop(id)));
    }
    definitions
}

/// Gives a view its new plan, or fails it if this release makes none.
fn rebind(catalog: &Catalog, id: RelationId, bind: Bind) -> Definition {
    match bind(catalog, id) {
        Ok(plan) => Definition::Rebind(id, plan),
        Err(error) => {
            let reason = format!("an earlier release may have planned it wrongly, so replace it: {}", error.message);
            Definition::SetState(id, ViewState::Failed(SqlState::REFUSED.error(reason)))
        }
    }
}

/// What the catalog has yet to note of a view, if this release lowers it differently.
fn compare(graphs: &mut Graphs, catalog: &Catalog, id: RelationId, view: &View) -> Option<Replanned> {
    // The supplies of other candidates would be no use to the lowering, so it is first asked for its own.
    let bare = View { index_candidates: Vec::new(), seeds: Vec::new(), ..view.clone().without_physical_plan() };
    let listed = Vec::from_iter(graphs.lower(catalog, id, &bare).index_candidates.into_iter().map(|(it, _)| it));
    let noted = view.next_index_candidates.as_ref().unwrap_or(&view.index_candidates);
    let has_same_candidates = noted.len() <= listed.len()
        && noted.iter().zip(&listed).all(|(a, b)| (&a.index, a.is_filtered) == (&b.index, b.is_filtered));
    let running = view.physical.as_ref().map(|_| graphs.of_view(catalog, id, view));
    let mut is_lowered_alike = |running: &Graph| running.encode(id) == graphs.lower(catalog, id, view).encode(id);
    if has_same_candidates && running.as_ref().is_none_or(|running| view.is_pinned() || is_lowered_alike(running)) {
        return None;
    }
    let index_candidates = if has_same_candidates { noted.clone() } else { listed };
    Some(Replanned { index_candidates, key: running.map(|graph| graph.layout().key_columns()) })
}
