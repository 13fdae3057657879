//! Cost-based join planning: the order of joins, and whether each is partitioned or broadcast.
//!
//! Adjacent joins are flattened into a join [`graph`], so the order in which they were written is forgotten. The
//! [`search`] then finds the tree with the least [`cost`], from row counts that are [`estimate`]d on samples of the
//! tables. Statistics decide only how fast a plan is: every plan gives the same rows, whatever the tables come to hold.

mod buckets;
mod cost;
mod estimate;
mod graph;
mod partial_aggregates;
mod search;

use recursive::recursive;
use seamline_core::Catalog;

use self::cost::{CostModel, Grouping};
use self::estimate::Estimate;
use self::graph::Graph;
use self::partial_aggregates::PartialAggregate;
use super::Rel;
use crate::scalar::Ids;
use crate::statistics::Statistics;

/// The most rows that a top N sorts on one worker. More are spread over all first, which takes a further stage.
const MAX_ROWS_IN_ONE_SORT: f64 = 50_000.0;

/// Which joins are broadcast.
#[derive(Clone, Copy, PartialEq)]
pub enum Broadcasts {
    /// None, in a one-off read: it runs on one worker, and holds each join's right input in a hash table.
    Inapplicable,
    /// None.
    Never,
    /// Those for which that is estimated to be cheaper.
    ByCost,
    /// All that can be, whatever the cost. Range joins are then spread by [`buckets`] wherever they can be, too.
    Always,
}

/// What joins are planned from.
pub struct JoinPlanner<'a> {
    pub catalog: &'a Catalog,
    pub statistics: &'a Statistics,
    pub broadcasts: Broadcasts,
}

/// What the planning of one query has come to so far.
struct Planning<'a> {
    ids: &'a mut Ids,
    /// The joins and aggregates that have been planned: each as it was, with its plan and estimate. A query has a copy of a
    /// `WITH` query for each reference, and one of its input for each grouping set.
    planned: Vec<((Rel, Option<Grouping>), Rel, Estimate)>,
}

impl JoinPlanner<'_> {
    /// Plans all joins in `rel`, whose tests have been pushed down.
    pub(super) fn plan(&self, rel: &mut Rel, ids: &mut Ids) {
        self.visit(rel, None, &mut Planning { ids, planned: Vec::new() });
    }

    /// About how many rows a query has, whose tests have been pushed down.
    pub(super) fn estimate_rows(&self, rel: &Rel, ids: &mut Ids) -> f64 {
        self.visit(&mut rel.clone(), None, &mut Planning { ids, planned: Vec::new() }).rows
    }

    /// `grouping` is the aggregate right above `rel`, if that can be computed before a join.
    #[recursive]
    fn visit(&self, rel: &mut Rel, grouping: Option<Grouping>, planning: &mut Planning) -> Estimate {
        if !graph::is_root(rel) && !matches!(rel, Rel::Aggregate { .. }) {
            return self.visit_anew(rel, grouping, planning);
        }
        if let Some((_, plan, estimate)) =
            planning.planned.iter().find(|(known, ..)| known.0 == *rel && known.1 == grouping)
        {
            *rel = plan.clone();
            return estimate.clone();
        }
        let written = (rel.clone(), grouping.clone());
        let estimate = self.visit_anew(rel, grouping, planning);
        planning.planned.push((written, rel.clone(), estimate.clone()));
        estimate
    }

    fn visit_anew(&self, rel: &mut Rel, grouping: Option<Grouping>, planning: &mut Planning) -> Estimate {
        if !graph::is_root(rel) {
            let is_view = self.broadcasts != Broadcasts::Inapplicable;
            let partial = if is_view { PartialAggregate::of(rel) } else { None };
            let mut grouping = Grouping::of(rel);
            let inputs =
                Vec::from_iter(rel.inputs_mut().into_iter().map(|input| self.visit(input, grouping.take(), planning)));
            if let Some(mut rewritten) = partial.and_then(|it| it.if_worthwhile(&inputs[0], self, planning)) {
                let estimate = self.visit(&mut rewritten, None, planning);
                *rel = rewritten;
                return estimate;
            }
            if let Rel::Sort { has_many_rows, .. } = rel {
                *has_many_rows = inputs[0].rows > MAX_ROWS_IN_ONE_SORT;
            }
            let mut estimate = Estimate::of(rel, inputs, self.statistics);
            // A view's recursion mostly walks all of a table, and it is costly to broadcast that for a few rows.
            if is_view && matches!(rel, Rel::Recursion(_)) {
                estimate = Estimate::exactly(estimate.rows.max(rel.most_scanned_rows(self.statistics)));
            }
            return estimate;
        }
        let graph = Graph::new(std::mem::replace(rel, Rel::unit()), |input| self.visit(input, None, planning));
        let model = CostModel::new(self, &graph, grouping);
        let best = search::cheapest(&graph, &model);
        let estimate = Estimate::of_joins(best.rows, best.scan, graph.inputs.iter().map(|input| &input.estimate));
        *rel = model.build(&best, planning.ids);
        estimate
    }
}
