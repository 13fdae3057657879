//! Rewrites of common spellings that would make a view compute whole groups again, or repeat work for each row.
//!
//! They apply to views alone, after [ties](super::ties) are broken and tests are pushed down. So `VERIFY`, which runs a
//! view's query as it is written, checks them.

mod deferred;
mod demand;
mod distinct_counts;
mod first_occurrences;
mod groups;
mod lists;
mod partitions;

use recursive::recursive;

use self::demand::Demand;
use super::Rel;
use crate::scalar::{Ids, Scalar, Var};
use crate::statistics::Statistics;

/// The most operators that rewrites may add to a view. Some copy their input, so nested ones would grow exponentially.
const MAX_ADDED_OPERATORS: usize = 400;

impl Rel {
    /// Rewrites a view whose result is these `columns`. Its other columns may become NULL.
    pub(super) fn rewrite_idioms(&mut self, columns: &[Var], statistics: &Statistics, ids: &mut Ids) {
        let mut spare = MAX_ADDED_OPERATORS;
        lists::count_lengths(self, ids);
        visit(self, &Demand::of(columns), statistics, &mut spare, ids);
    }
}

/// Readers go before their inputs, as the best plan for a window depends on what reads it.
#[recursive]
fn visit(rel: &mut Rel, demand: &Demand, statistics: &Statistics, spare: &mut usize, ids: &mut Ids) {
    let rewritten = deferred::rewrite(rel, demand, statistics, ids)
        .or_else(|| lists::rewrite(rel, demand, ids))
        .or_else(|| distinct_counts::rewrite(rel, demand, ids))
        .or_else(|| first_occurrences::rewrite(rel, demand, ids));
    if let Some(rewritten) = rewritten {
        let present = rewritten.ids();
        let column = |var: Var| (var, if present.contains(&var.id) { var.into() } else { Scalar::null(var.ty) });
        let rewritten = rewritten.project(rel.columns().into_iter().map(column).collect());
        if let Some(left) = spare.checked_sub(rewritten.extent().0.saturating_sub(rel.extent().0)) {
            (*rel, *spare) = (rewritten, left);
        }
    }
    for (demand, input) in demand.on_inputs(rel).iter().zip(rel.inputs_mut()) {
        visit(input, demand, statistics, spare, ids);
    }
}
