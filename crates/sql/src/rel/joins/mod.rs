//! Cost-based join planning: the order of joins, and whether each is partitioned or broadcast.
//!
//! Adjacent joins are flattened into a join [`graph`], so the order in which they were written is forgotten. The
//! [`search`] then finds the tree with the least [`cost`], from row counts that are [`estimate`]d on samples of the
//! tables. Statistics decide only how fast a plan is: every plan gives the same rows, whatever the tables come to hold.

mod cost;
mod estimate;
mod graph;
mod search;

use recursive::recursive;
use seamline_core::Catalog;

use self::cost::{CostModel, Grouping};
use self::estimate::Estimate;
use self::graph::Graph;
use super::Rel;
use crate::statistics::Statistics;

/// Which joins are broadcast.
#[derive(Clone, Copy, PartialEq)]
pub enum Broadcasts {
    /// None, in a one-off read: it runs on one worker, and holds each join's right input in a hash table.
    Inapplicable,
    /// None.
    Never,
    /// Those for which that is estimated to be cheaper.
    ByCost,
    /// All that can be, whatever the cost.
    Always,
}

/// What joins are planned from.
pub struct JoinPlanner<'a> {
    pub catalog: &'a Catalog,
    pub statistics: &'a Statistics,
    pub broadcasts: Broadcasts,
}

impl JoinPlanner<'_> {
    /// Plans all joins in `rel`, whose tests have been pushed down.
    pub(super) fn plan(&self, rel: &mut Rel) {
        self.visit(rel, None);
    }

    /// `grouping` is the aggregate right above `rel`, if that can be computed before a join.
    #[recursive]
    fn visit(&self, rel: &mut Rel, grouping: Option<Grouping>) -> Estimate {
        if !graph::is_root(rel) {
            let mut grouping = Grouping::of(rel);
            let inputs = rel.inputs_mut().into_iter().map(|input| self.visit(input, grouping.take())).collect();
            return Estimate::of(rel, inputs, self.statistics);
        }
        let graph = Graph::new(std::mem::replace(rel, Rel::unit()), |input| self.visit(input, None));
        let best = search::cheapest(&graph, &CostModel::new(self, &graph, grouping));
        let estimate = Estimate::of_joins(best.rows, best.scan, graph.inputs.iter().map(|input| &input.estimate));
        *rel = best.build(&graph);
        estimate
    }
}
