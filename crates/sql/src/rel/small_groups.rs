//! Finding the aggregates whose running totals would be about as large as their input.
//!
//! Totals are private to a view, as they depend on its filter. Where each group has only a few rows, they save little
//! work, and many such views are better served by one shared index: see `has_small_groups` in [`Plan::Aggregate`].

use arrow::array::ArrayRef;
use recursive::recursive;
use seamline_core::RelationId;
use seamline_core::expr::Expr;
use seamline_core::plan::{Aggregate, JoinStrategy, Plan};
use seamline_core::statistics::SampledKeys;

use super::{Rel, Source};
use crate::scalar::{Id, Scalar};
use crate::statistics::Statistics;

/// The most rows that a change is expected to find in its group. Reading that many costs about one lookup in totals.
pub(super) const MAX_ROWS_PER_GROUP: f64 = 32.0;

/// How many rows share the `keys` of a random one at most, if `rel` is some rows of a sampled relation.
pub(super) fn rows_per_key(rel: &Rel, keys: Vec<Scalar>, statistics: &Statistics) -> Option<f64> {
    let (relation, values) = sampled(rel, keys, statistics)?;
    Some(SampledKeys::of(&values)?.rows_per_key_in(statistics.rows(relation)))
}

/// The sampled relation of which `rel` is some rows, and the values in its sample of those `keys` that aren't constant.
pub(super) fn sampled(
    mut rel: &Rel,
    mut keys: Vec<Scalar>,
    statistics: &Statistics,
) -> Option<(RelationId, Vec<ArrayRef>)> {
    while let Rel::Filter(input, _) | Rel::Project(input, _) | Rel::Window(input, _) = rel {
        if let Rel::Project(_, columns) = rel {
            keys.iter().all(|key| key.size() < 100).then_some(())?;
            keys.iter_mut().for_each(|key| key.inline(columns));
        }
        rel = input;
    }
    let Rel::Scan(Source::Relation(relation, _), columns) = rel else { return None };
    let sample = |id: &Id| statistics.sample(*relation, columns.iter().find(|(var, _)| var.id == *id)?.1).cloned();
    let values = keys.iter().filter(|key| !key.columns().is_empty()).map(|key| {
        let (read, key) = key.close();
        let read = Option::<Vec<_>>::from_iter(read.iter().map(sample))?;
        key.evaluate_on_sample(&read)
    });
    Some((*relation, values.collect::<Option<_>>()?))
}

/// Sets `has_small_groups` throughout a plan.
#[recursive]
pub(super) fn mark(plan: &mut Plan, statistics: &Statistics) {
    let is_small = |(relation, columns): &(RelationId, Vec<usize>)| {
        let sample = Option::<Vec<_>>::from_iter(columns.iter().map(|&it| statistics.sample(*relation, it).cloned()));
        let keys = sample.and_then(|sample| SampledKeys::of(&sample));
        keys.is_some_and(|keys| keys.rows_per_key_in(statistics.rows(*relation)) <= MAX_ROWS_PER_GROUP)
    };
    let groupings = counted_groupings(plan);
    if let Plan::Aggregate { has_small_groups, .. } = plan {
        *has_small_groups = !groupings.is_empty() && groupings.iter().all(is_small);
    }
    plan.inputs_mut().into_iter().for_each(|input| mark(input, statistics));
}

/// If `plan` is an aggregate: the sets of columns by which it would total the filtered rows of a relation, and which an index
/// could serve. Those are each distinct operand with the keys; the keys of a minimum or a maximum; or the key of a join below.
pub fn counted_groupings(plan: &Plan) -> Vec<(RelationId, Vec<usize>)> {
    let Plan::Aggregate { input, keys, aggregates, .. } = plan else { return Vec::new() };
    let below = if let Plan::Project(below, _) = &**input { below } else { input };
    if let Plan::Join { left, right, on, strategy: JoinStrategy::ToOne | JoinStrategy::ManyToMany, .. } = &**below {
        let (left_key, right_key) = on.iter().copied().unzip();
        return filtered_columns(left, left_key).into_iter().chain(filtered_columns(right, right_key)).collect();
    }
    let grouping = |aggregate: &Aggregate| match *aggregate {
        Aggregate::Count(of) | Aggregate::Sum(of) if of.distinct => Some([&keys[..], &[of.column]].concat()),
        Aggregate::Min(_) | Aggregate::Max(_) if aggregates.contains(&Aggregate::CountRows) => Some(keys.clone()),
        _ => None,
    };
    let groupings = aggregates.iter().filter_map(grouping).chain(aggregates.is_empty().then(|| keys.clone()));
    Option::from_iter(groupings.map(|columns| filtered_columns(input, columns))).unwrap_or_default()
}

/// The relation and its columns of which these are copies, if `plan` only filters and projects one, and does filter it.
fn filtered_columns(mut plan: &Plan, mut columns: Vec<usize>) -> Option<(RelationId, Vec<usize>)> {
    let mut is_filtered = false;
    loop {
        match plan {
            Plan::Filter(input, _) => (plan, is_filtered) = (input, true),
            Plan::Project(input, values) => {
                let origin = |column| if let Expr::Column(origin) = values[column] { Some(origin) } else { None };
                (plan, columns) = (input, columns.into_iter().map(origin).collect::<Option<_>>()?);
            }
            Plan::Scan { relation, columns: scanned } if is_filtered && !columns.is_empty() => {
                return Some((*relation, columns.into_iter().map(|column| scanned[column]).collect()));
            }
            _ => return None,
        }
    }
}
