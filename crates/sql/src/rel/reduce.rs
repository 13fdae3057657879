//! Semi-join reduction: one input of a join drops its rows without a match before they are stored or aggregated.
//!
//! The keys come from a second copy of the other input's plan, which the engine recognizes and computes once.

use seamline_core::expr::Expr;
use seamline_core::plan::{JoinKind, JoinStrategy, Plan};

/// A plan with more operators than this is not copied, as copies of copies would grow exponentially.
const MAX_COPIED_OPERATORS: usize = 200;

/// Limits `plan` to the rows whose columns `key` are among the rows of `keys`: below its aggregate, if it is the groups
/// of one by those columns. It may also leave `plan` as it is.
pub(super) fn reduce(plan: &mut Plan, key: Vec<usize>, keys: Plan) {
    if size(&keys) > MAX_COPIED_OPERATORS {
        return;
    }
    if let Some((input, key)) = grouped_rows(plan, key.clone()) {
        return keep_matches(input, key, keys);
    }
    keep_matches(plan, key, keys);
}

fn keep_matches(plan: &mut Plan, key: Vec<usize>, keys: Plan) {
    let (width, left) = (plan.width(), Box::new(std::mem::replace(plan, Plan::Unit)));
    let (on, strategy) = (key.into_iter().zip(0..).collect(), JoinStrategy::Broadcast);
    let marked = Plan::Join { left, right: Box::new(keys), kind: JoinKind::Mark, on, condition: None, strategy };
    let matched = Plan::Filter(Box::new(marked), Expr::Column(width));
    *plan = Plan::Project(Box::new(matched), (0..width).map(Expr::Column).collect());
}

fn size(plan: &Plan) -> usize {
    1 + plan.inputs().into_iter().map(size).sum::<usize>()
}

/// If `plan` is the groups of an aggregate, and `key` is among their keys: the aggregate's input, and `key` in that.
fn grouped_rows(plan: &mut Plan, key: Vec<usize>) -> Option<(&mut Plan, Vec<usize>)> {
    match plan {
        Plan::Filter(input, _) => grouped_rows(input, key),
        Plan::Project(input, values) => {
            let origin = |&column: &usize| if let Expr::Column(origin) = values[column] { Some(origin) } else { None };
            grouped_rows(input, key.iter().map(origin).collect::<Option<_>>()?)
        }
        Plan::Aggregate { input, keys, .. } => {
            Some((input, key.iter().map(|&column| keys.get(column).copied()).collect::<Option<_>>()?))
        }
        _ => None,
    }
}
