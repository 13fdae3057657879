//! What a table or a view is made of: arrangements, and the flows between them.
//!
//! ```text
//! SELECT lane, sum(weight), min(price) FROM loads WHERE open GROUP BY lane
//!
//!             stage 0                                             stage 1
//!   [loads] --Pass--+-- filter, measure --> [lane; sums]   --+--Reduce--> [rows]
//!                   +-- filter -----------> [lane, price]  --+
//! ```
//!
//! All state is in arrangements, and operators keep none of their own. Every node derives the same graph from
//! the catalog: from the view's [`physical`] plan if that is stored there, and else by [`lower`]ing its query.
//!
//! > **Invariant.** A view's arrangements and flows follow from its own definition and from its inputs' keys, which never
//! > change. Whatever else happens upstream changes only its flows' rounds, and the types of columns that it doesn't use.
//!
//! State and scan positions mean something only to the flows that made them, so they carry those flows' [`Fingerprint`].

mod aggregate;
mod broadcast;
mod finalizer;
mod fingerprint;
mod group_join;
mod hot_keys;
mod index_candidate;
mod join;
mod lower;
mod overflow;
mod physical;
mod range_join;
mod recursion;
mod seed;
mod skew;
mod truncation;
mod upgrade;
mod winners;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use seamline_core::catalog::{Kind, Relation, View};
use seamline_core::expr::Expr;
use seamline_core::index::{Index, IndexCandidate};
use seamline_core::plan::Plan;
use seamline_core::skew::Site;
use seamline_core::write::HIDDEN_KEY;
use seamline_core::{Catalog, RelationId};
use seamline_store::{ArrangementId, Layout};
use serde::{Deserialize, Serialize};

pub(crate) use self::finalizer::Failure;
pub use self::finalizer::{Finalizer, pending_of};
pub(crate) use self::fingerprint::Fingerprint;
pub use self::hot_keys::{find_hot_keys, find_later_hot_keys};
pub use self::seed::list_seeds;
pub use self::truncation::choose_truncations;
pub use self::upgrade::{Bind, PhysicalPlanner, replan};
use crate::host::spending::FlowNumber;
use crate::operator::Operator;
use crate::output::{Measure, Sink, Target, Transform};
use crate::scalar::Scalar;

/// Which of a view's arrangements has its errors.
pub(crate) const ERRORS: u32 = 1;

/// The arrangement of a relation's own rows.
pub(crate) fn rows_of(relation: RelationId) -> ArrangementId {
    ArrangementId { relation, index: 0 }
}

/// The arrangement of the errors that a view's query raises: `(sqlstate, message)`, weighted as the rows that fail are.
pub(crate) fn errors_of(relation: RelationId) -> ArrangementId {
    ArrangementId { relation, index: ERRORS }
}

/// A table or a view, as it is run.
pub(crate) struct Graph {
    /// Of each arrangement, by its index.
    pub layouts: Vec<Arc<Layout>>,
    /// Each flow, after all those that feed it. A table has none.
    pub flows: Vec<Arc<Flow>>,
    /// Its shape, if it is an index.
    pub index: Option<Index>,
    /// Each with the arrangement that meets it, unless a shared index does.
    pub index_candidates: Vec<(IndexCandidate, ArrangementId)>,
    /// Those of its arrangements that may have a seed, or be the donor of one.
    contents: Vec<Contents>,
    /// By their numbers, if it has just been lowered.
    truncatable: Vec<Truncatable>,
    /// Likewise, the inputs that it could salt.
    saltable: Vec<Saltable>,
    pub fingerprint: Fingerprint,
    pub finalizer: Option<Arc<Finalizer>>,
    /// The relations whose graphs it was lowered from.
    dependencies: BTreeSet<RelationId>,
}

/// Says that an arrangement is the columns `kept` of some `rows`, added up with the sums of `measures`.
struct Contents {
    arrangement: u32,
    rows: Plan,
    kept: Vec<usize>,
    measures: Vec<Measure>,
}

/// A minimum, maximum or top-N of rows that come straight from a relation, so that a rescan can find them again.
struct Truncatable {
    relation: RelationId,
    /// Filters and projections only.
    transforms: Vec<Transform>,
    keys: Vec<usize>,
    limit: u64,
    /// Whether it wants the earliest times, or the lowest of the relation's keys. Retention and queues delete just those.
    wants_oldest: bool,
    /// See [`seamline_core::index::Truncation::index`].
    index: Option<Index>,
}

/// An input that could be [salted](seamline_core::skew), with what decides whether that pays.
struct Saltable {
    site: Site,
    /// The least index that has its rows unsalted. For a derived input, one with the columns in which its rows can differ.
    index: Index,
    /// The tests that its rows pass, over the relation's columns.
    filters: Vec<Scalar>,
    /// The rows of each key that a ranking wants.
    limit: u64,
    /// The least index for a join's other side, if it could have one, and whether that side is read in place instead.
    partner: Option<(Index, bool)>,
}

/// Reads arrangements through an operator, and feeds others.
#[derive(Serialize, Deserialize)]
pub(crate) struct Flow {
    pub number: FlowNumber,
    pub operator: Operator,
    /// They have keys of the same types, and so lie in the same partitions; or all but the first are replicated.
    pub inputs: Vec<ArrangementId>,
    upstream: Option<RelationId>,
    pub sinks: Vec<Sink>,
    pub errors: Target,
    /// The round of each epoch in which it runs: after all flows that feed its inputs, in any view.
    pub round: u32,
    /// The flows of a stage are backfilled together, once all earlier stages of their view are complete.
    pub stage: u32,
}

impl Graph {
    /// The layout of the relation's own rows.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.layouts[0]
    }

    /// Each arrangement of the `relation` that it is, with its layout.
    pub fn arrangements(&self, relation: RelationId) -> impl Iterator<Item = (ArrangementId, &Arc<Layout>)> {
        let pending = self.finalizer.as_ref().map(|it| (pending_of(relation), &self.layouts[it.totals as usize]));
        (0..).map(move |index| ArrangementId { relation, index }).zip(&self.layouts).chain(pending)
    }

    fn built_in(types: Vec<DataType>, key: &[usize]) -> Self {
        Self { layouts: vec![Arc::new(Layout::new(types, key, &[]).vital())], ..Self::of_table(Vec::new(), &[]) }
    }

    fn of_table(types: Vec<DataType>, key: &[usize]) -> Self {
        Self {
            layouts: vec![Arc::new(Layout::new(types, key, &[]))],
            flows: Vec::new(),
            index: None,
            index_candidates: Vec::new(),
            contents: Vec::new(),
            truncatable: Vec::new(),
            saltable: Vec::new(),
            fingerprint: Fingerprint::default(),
            finalizer: None,
            dependencies: BTreeSet::new(),
        }
    }
}

impl Flow {
    /// The view that it belongs to.
    pub fn view(&self) -> RelationId {
        self.errors.id.relation
    }

    /// Its input, if that is a [truncated](seamline_store::Truncator) arrangement. No other flow reads that.
    pub fn truncated_input(&self) -> Option<ArrangementId> {
        matches!(self.operator, Operator::Truncated(_)).then(|| self.inputs[0])
    }

    /// Whether the flow only copies columns into another order, as an index's does. It evaluates no expression.
    pub fn is_copy(&self) -> bool {
        let is_column = |value: &Scalar| matches!(value.expr(), Expr::Column(_));
        let mut transforms = self.sinks.iter().flat_map(|sink| &sink.transforms);
        matches!(self.operator, Operator::Pass(_))
            && transforms.all(|it| match it {
                Transform::Project(values) => values.iter().all(is_column),
                other => matches!(other, Transform::Salt(..)),
            })
    }

    /// The user's table or view that it scans, if it does. Such scans are the ones that are counted and rate-limited.
    pub fn upstream(&self) -> Option<RelationId> {
        self.upstream
    }
}

/// Gives a view that is to take over the readers of the one with this `name` the key that they read it by. If that one has gone,
/// the replacement will be refused anyway.
pub fn inherit_key(catalog: &Catalog, name: &str, view: &mut View) {
    let old = catalog.find(name).filter(|(_, old)| old.view().is_some());
    view.inherited_key = old.map(|(id, _)| Graphs::default().get(catalog, id).layout().key_columns());
}

/// Lists the index candidates of a view that is about to be created. If its upstream has gone, that will be refused anyway.
pub fn list_index_candidates(catalog: &Catalog, view: &mut View) {
    if view.plan.upstream().into_iter().all(|upstream| catalog.get(upstream).is_some()) {
        let index_candidates = Graphs::default().lower(catalog, catalog.next_id(), view).index_candidates;
        view.index_candidates = index_candidates.into_iter().map(|(index_candidate, _)| index_candidate).collect();
    }
}

fn with_added_columns(rows: Layout, relation: &Relation) -> Arc<Layout> {
    Arc::new(rows.with_added(relation.columns.len(), &relation.evolution.missing))
}

/// The graphs of some of a catalog's relations, each made when first asked for.
#[derive(Default)]
pub(crate) struct Graphs {
    made: BTreeMap<RelationId, Arc<Graph>>,
    /// For each of those, the ones that were lowered from it.
    dependents: BTreeMap<RelationId, BTreeSet<RelationId>>,
}

impl Graphs {
    /// The graph of a relation that is built in, or in `catalog`.
    pub fn get(&mut self, catalog: &Catalog, id: RelationId) -> Arc<Graph> {
        if let Some(graph) = self.made.get(&id) {
            return graph.clone();
        }
        let graph = Arc::new(match id {
            RelationId::UNIT => Graph::built_in(Vec::new(), &[]),
            RelationId::CLOCK => Graph::built_in(vec![DataType::Timestamp(TimeUnit::Microsecond, None)], &[]),
            RelationId::DIGESTS => {
                Graph::built_in(vec![DataType::Int64, DataType::Utf8, DataType::Int64, DataType::Binary], &[0, 1, 2])
            }
            RelationId::OFFSETS => {
                Graph::built_in(vec![DataType::Int64, DataType::Utf8, DataType::Int64, DataType::Binary], &[0, 1])
            }
            _ => {
                let relation = catalog.get(id).expect("a relation of this catalog");
                let types = relation.columns.iter().map(|column| column.data_type.clone());
                let mut graph = match &relation.kind {
                    _ if relation.is_bag() => {
                        Graph::of_table(types.collect(), &Vec::from_iter(0..relation.columns.len()))
                    }
                    Kind::Table { key } if key.is_empty() => {
                        Graph::of_table(types.chain([HIDDEN_KEY]).collect(), &[relation.columns.len()])
                    }
                    Kind::Table { key } => Graph::of_table(types.collect(), key),
                    Kind::PlainView(_) => unreachable!("no plan reads a plain view"),
                    Kind::View(view) => self.of_view(catalog, id, view),
                };
                graph.layouts[0] = with_added_columns(Layout::clone(graph.layout()), relation);
                graph
            }
        });
        graph.dependencies.iter().for_each(|&upstream| _ = self.dependents.entry(upstream).or_default().insert(id));
        self.made.entry(id).or_insert(graph).clone()
    }

    /// The layout of a relation's rows. A view that has a physical plan needs no graph for that.
    pub fn layout(&mut self, catalog: &Catalog, id: RelationId) -> Arc<Layout> {
        let stored = catalog.get(id).and_then(|relation| Some((relation, relation.view()?.physical.as_ref()?)));
        let Some((relation, plan)) = stored else { return self.get(catalog, id).layout().clone() };
        match relation.index() {
            Some(index) => Arc::new(physical::layout_on(&self.layout(catalog, index.on), index)),
            None => with_added_columns(physical::rows_layout(plan), relation),
        }
    }

    /// The same for its finalizer.
    pub fn finalizer(&mut self, catalog: &Catalog, id: RelationId) -> Option<Arc<Finalizer>> {
        match &catalog.get(id)?.view()?.physical {
            Some(plan) => physical::finalizer(plan),
            None => self.get(catalog, id).finalizer.clone(),
        }
    }

    /// The graph that a view runs. It needn't be in `catalog`, though all that it reads is.
    pub fn of_view(&mut self, catalog: &Catalog, id: RelationId, view: &View) -> Graph {
        match view.physical.as_ref().filter(|_| catalog.has_donors_of(view)) {
            Some(plan) => self.made_from(catalog, |upstream| physical::link(id, view, plan, upstream)),
            None => self.lower(catalog, id, view),
        }
    }

    /// The graph that this release would give it.
    pub fn lower(&mut self, catalog: &Catalog, id: RelationId, view: &View) -> Graph {
        // A view that has just lost a donor is moved to its own upstream later in the same barrier.
        let seeds = if catalog.has_donors_of(view) { &view.seeds[..] } else { &[] };
        let graph = self.made_from(catalog, |upstream| lower::lower(id, view, seeds, upstream));
        Graph { finalizer: Finalizer::find(id, &graph).map(Arc::new), ..graph }
    }

    /// The graph that `make` gives, which may ask for those of other relations.
    fn made_from(
        &mut self,
        catalog: &Catalog,
        make: impl FnOnce(&mut dyn FnMut(RelationId) -> Arc<Graph>) -> Graph,
    ) -> Graph {
        let mut dependencies = BTreeSet::new();
        let graph = make(&mut |upstream| {
            dependencies.insert(upstream);
            self.get(catalog, upstream)
        });
        Graph { dependencies, ..graph }
    }

    /// Forgets a relation's graph, and all that were lowered from it. Returns whose those were.
    pub fn forget(&mut self, id: RelationId) -> Vec<RelationId> {
        let (mut stale, mut forgotten) = (vec![id], Vec::new());
        while let Some(id) = stale.pop() {
            let Some(graph) = self.made.remove(&id) else { continue };
            for &upstream in &graph.dependencies {
                self.dependents.entry(upstream).and_modify(|dependents| _ = dependents.remove(&id));
            }
            stale.extend(self.dependents.remove(&id).unwrap_or_default());
            forgotten.push(id);
        }
        forgotten
    }
}
