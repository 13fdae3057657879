//! Computing some results of a group apart from the others, and joining them back by the group's key.

use seamline_core::plan::Ranking;

use crate::rel::unique::covers;
use crate::rel::{Aggregate, JoinKind, Rel, Sort, Window};
use crate::scalar::{Comparison, Ids, Scalar, Var};
use crate::value::Type;

/// Some results that have one value for each group.
pub(super) trait Summary {
    /// At most one row for each value of the `keys` of some `rows`, with just those keys and the results.
    fn compute(self, rows: Rel, keys: &[Var], ids: &mut Ids) -> Rel;

    /// Whether no group lacks its row.
    fn has_all_groups(&self) -> bool {
        true
    }
}

/// `rows` with a new column for each of `values`, and those columns.
fn with_columns(rows: Rel, values: impl IntoIterator<Item = Scalar>, ids: &mut Ids) -> (Rel, Vec<Var>) {
    let columns = Vec::from_iter(values.into_iter().map(|value| ids.define(value)));
    let vars = columns.iter().map(|column| column.0).collect();
    (rows.extend(columns), vars)
}

/// Two values that are never NULL, and that both agree just when two keys are not distinct.
fn null_safe(key: Scalar) -> [Scalar; 2] {
    let filler = Scalar::literal(key.ty, key.ty.sample());
    [key.is_null(), key.or_else(filler)]
}

/// Gives each row of `left` the `summary` of its group of `rows`. Each side comes with the key in its own terms.
/// The summary is grouped by the very values that the join compares, so the planner sees that a row has one match.
pub(super) fn look_up(
    (left, left_keys): (Rel, &[Scalar]),
    (rows, keys): (&Rel, &[Scalar]),
    summary: impl Summary,
    ids: &mut Ids,
) -> Rel {
    let varying = left_keys.iter().cloned().zip(keys.iter().cloned()).filter(|(_, key)| key.as_literal().is_none());
    let (left_keys, keys): (Vec<_>, Vec<_>) = varying.unzip();
    let (rows, keys) = with_columns(rows.clone(), keys, ids);
    let (rows, keys) = with_columns(rows, keys.into_iter().map(Scalar::from).flat_map(null_safe), ids);
    let pairs = left_keys.into_iter().flat_map(null_safe).zip(&keys);
    let tests = pairs.map(|(left, &right)| left.compare(Comparison::Equal, right.into())).collect();
    left.join_on_keys(JoinKind::Left, summary.compute(rows, &keys, ids), tests)
}

/// The groups of `rows` by `keys`, with some `aggregates` and `summaries`.
pub(super) fn summarize(
    rows: &Rel,
    keys: &[(Var, Scalar)],
    aggregates: Vec<(Var, Aggregate)>,
    mut summaries: Vec<impl Summary>,
    ids: &mut Ids,
) -> Rel {
    let (constant, varying): (Vec<_>, Vec<_>) = keys.iter().cloned().partition(|key| key.1.as_literal().is_some());
    let groups = match summaries.iter().position(Summary::has_all_groups) {
        Some(first) if aggregates.is_empty() && !varying.is_empty() => {
            let (rows, own) = with_columns(rows.clone(), varying.iter().map(|key| key.1.clone()), ids);
            let shown = varying.iter().zip(&own).map(|(key, &own)| (key.0, own.into())).chain(constant);
            summaries.remove(first).compute(rows, &own, ids).extend(shown.collect())
        }
        _ => rows.clone().aggregate(keys.to_vec(), aggregates),
    };
    let (shown, keys): (Vec<_>, Vec<_>) = keys.iter().map(|(var, value)| (Scalar::from(*var), value.clone())).unzip();
    summaries.into_iter().fold(groups, |groups, summary| look_up((groups, &shown), (rows, &keys), summary, ids))
}

/// The order of a `window` over `rows`, with as many of its tie-breaking keys as it takes to fix the sequence of `values`.
pub(super) fn full_order(rows: &Rel, window: &Window, values: &[&Scalar]) -> Vec<Sort> {
    let keys = window.partition.iter().chain(window.order.iter().map(|sort| &sort.key));
    let last = window.ties.iter().rposition(|key| values.contains(&key)).filter(|_| !covers(&rows.unique_keys(), keys));
    let ties = window.ties[..last.map_or(0, |last| last + 1)].iter().cloned().map(Sort::ascending);
    window.order.iter().cloned().chain(ties).collect()
}

/// The first `limit` rows of each group.
pub(super) fn first_rows(rows: Rel, keys: &[Var], order: Vec<Sort>, limit: u64, ids: &mut Ids) -> Rel {
    let window = Window::rank(Ranking::RowNumber, keys.iter().map(|&key| key.into()).collect(), order);
    rows.ranked(ids.var(Type::BigInt), window, 0, Some(limit))
}

/// Makes `value` a column of `rows`, which are about to be ranked, if it is a key of their `order`; or if it `can_fail`, as
/// the rows that lose must raise their errors too. Any other value is computed for the winners alone.
pub(super) fn before_ranking(rows: Rel, value: &mut Scalar, can_fail: bool, order: &mut [Sort], ids: &mut Ids) -> Rel {
    let key = order.iter_mut().find(|sort| sort.key == *value);
    if value.as_var().is_some() || key.is_none() && !can_fail {
        return rows;
    }
    let column = ids.define(value.clone());
    *value = column.0.into();
    key.into_iter().for_each(|sort| sort.key = value.clone());
    rows.extend(vec![column])
}
