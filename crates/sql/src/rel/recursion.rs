//! `WITH RECURSIVE` in a materialized view: its plan, and what stands in the way of one.

use std::collections::BTreeSet;

use recursive::recursive;
use seamline_core::plan::{self, JoinKind, Plan};
use seamline_core::{Result, SqlState};

use super::{Recursion, Rel, Source};
use crate::scalar::{Id, Scalar};
use crate::statistics::Statistics;

impl Rel {
    /// The work tables that it reads, of recursions above it.
    #[recursive]
    pub(super) fn work_tables(&self) -> BTreeSet<Id> {
        let mut ids = BTreeSet::from_iter(self.inputs().into_iter().flat_map(Self::work_tables));
        match self {
            Self::Scan(Source::WorkTable(id, _), _) => _ = ids.insert(*id),
            Self::Recursion(recursion) => _ = ids.remove(&recursion.id),
            _ => {}
        }
        ids
    }

    /// The rows of the largest relation that it reads.
    #[recursive]
    pub(super) fn most_scanned_rows(&self, statistics: &Statistics) -> f64 {
        match self {
            Self::Scan(Source::Relation(id, _), _) => statistics.rows(*id),
            _ => self.inputs().into_iter().map(|input| input.most_scanned_rows(statistics)).fold(0.0, f64::max),
        }
    }
}

impl Recursion {
    /// Its plan, given the way to plan its terms.
    pub(super) fn plan_with(&self, to_plan: fn(&Rel) -> Result<Plan>) -> Result<Plan> {
        let refused = |what: &str, instead: &str| {
            Err(SqlState::NOT_SUPPORTED.error(format!("{what} is not supported in a materialized view: {instead}")))
        };
        if (&self.base.work_tables() | &self.step.work_tables()).iter().any(|&id| id != self.id) {
            return refused(
                "a recursive query that reads the recursive query around it",
                "define it before that one, over all rows, and join the two",
            );
        }
        let (base, step) = (to_plan(&self.base)?, to_plan(&self.step)?);
        if !needs_work_table(&step) {
            return refused(
                "a recursive term that can give rows without a row of the recursive query",
                "join that query in FROM, by an inner join or on the left of a LEFT JOIN, and put other rows in the first term",
            );
        }
        let key = |(place, &var)| if place < self.width { Scalar::from(var).key() } else { Scalar::from(var) };
        let keys = self.columns.iter().enumerate().map(|column| key(column).encode(&self.columns));
        let (distinct_by, levels) = (self.is_distinct.then(|| keys.collect()), plan::Recursion::FIRST_LEVELS);
        Ok(Plan::Recursion(Box::new(plan::Recursion { base, step, distinct_by, levels })))
    }
}

/// Whether a step has no rows if its work table has none. PostgreSQL stops at the first empty level, and a view runs them all.
#[recursive]
fn needs_work_table(plan: &Plan) -> bool {
    let of_join = |left, right, kind| needs_work_table(left) || kind == JoinKind::Inner && needs_work_table(right);
    match plan {
        Plan::WorkTable(_) => true,
        Plan::Unit | Plan::Now | Plan::Scan { .. } | Plan::Recursion(_) => false,
        Plan::Aggregate { keys, .. } if keys.is_empty() => false,
        Plan::Union(inputs) => inputs.iter().all(needs_work_table),
        Plan::Join { left, right, kind, .. } => of_join(left, right, *kind),
        Plan::RangeJoin(join) => of_join(&join.inputs[0], &join.inputs[1], join.kind),
        Plan::Filter(input, _) | Plan::Project(input, _) | Plan::Unnest { input, .. } => needs_work_table(input),
        Plan::Aggregate { input, .. } | Plan::TopN { input, .. } => needs_work_table(input),
        Plan::Window { input, .. } | Plan::Compare { input, .. } => needs_work_table(input),
    }
}
