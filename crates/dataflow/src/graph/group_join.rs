//! Fusing an aggregate with a join on its key, and such joins with each other: see [`GroupJoin`].

use arrow::datatypes::DataType;
use seamline_core::expr::Expr;
use seamline_core::plan::{JoinKind, Plan};
use seamline_store::{ArrangementId, Layout};

use super::lower::{Lowering, Part, Stream};
use crate::operator::{GroupJoin, Operator};
use crate::output::Transform;
use crate::scalar::Scalar;

/// A group join that is yet to get its last aggregate, and the transforms that make the left rows of what it emits.
struct Unfinished {
    operator: GroupJoin,
    inputs: Vec<ArrangementId>,
    transforms: Vec<Transform>,
}

impl Lowering<'_> {
    /// The join, if `right` is a projection of all the groups of an aggregate whose key is just that of the join.
    pub(super) fn group_join(
        &mut self,
        [left, right]: [&Plan; 2],
        kind: JoinKind,
        on: &[(usize, usize)],
        condition: Option<&Expr>,
    ) -> Option<Stream> {
        if on.is_empty() || !matches!((kind, condition), (JoinKind::Inner, _) | (JoinKind::Left, None)) {
            return None;
        }
        let (left, right) = (self.lower(left), self.lower(right));
        let [(flow, projections)] = &right.branches[..] else { return None };
        let Operator::Reduce(aggregate) = &self.flows[*flow].operator else { return None };
        let (aggregate, right_inputs) = (aggregate.clone(), self.flows[*flow].inputs.clone());
        let pair_for = |key| on.iter().copied().find(|pair| origin(projections, pair.1) == Some(key));
        let on: Vec<_> = (0..on.len()).map(pair_for).collect::<Option<_>>()?;
        // A filter on the groups would keep most of their changes from the left rows.
        if self.layout(right_inputs[0]).key().len() != on.len()
            || !projections.iter().all(|it| matches!(it, Transform::Project(_)))
            || self.in_stored_order(on.clone(), &left, |pair| pair.0) != on
        {
            return None;
        }
        // An expression that can fail has to meet the groups without a match too. Only their number is stored.
        if projections.iter().any(Transform::can_fail) {
            self.arrange_once(&right.clone().select(&[]), Layout::new(Vec::new(), &[], &[]));
        }

        let key = Vec::from_iter(on.iter().map(|pair| pair.0));
        let Unfinished { mut operator, inputs, transforms } = self.continued(&left, &key).unwrap_or_else(|| {
            let (input, filter_project) =
                self.side(&left, &key, if kind == JoinKind::Inner { Part::Matched } else { Part::Kept });
            let operator = GroupJoin { filter_project, key: key.clone(), aggregates: Vec::new() };
            Unfinished { operator, inputs: vec![input], transforms: Vec::new() }
        });
        let earlier: usize = operator.aggregates.iter().map(|it| key.len() + it.readings.len() + 1).sum();
        let (width, group_width) = (left.types.len(), key.len() + aggregate.readings.len());
        let mut transforms = amid(&transforms, [0, operator.filter_project.columns.len() + earlier, group_width + 1]);
        let mut mark = width + group_width;
        transforms.extend((kind == JoinKind::Inner).then(|| Transform::Filter(Scalar::from(&Expr::Column(mark)))));
        for projection in amid(projections, [width, group_width, 1]) {
            let Transform::Project(values) = projection else { unreachable!("checked above") };
            transforms.push(Transform::ProjectMatched(std::mem::replace(&mut mark, values.len() - 1), values));
        }
        operator.aggregates.push(aggregate);

        let types = [&left.types[..], &right.types, &[DataType::Boolean]].concat();
        let mut rows = self.flow(Operator::GroupJoin(operator), [inputs, right_inputs].concat(), types, left.key);
        rows.branches[0].1 = transforms;
        let pairs = rows.select(&Vec::from_iter(0..mark));
        Some(condition.into_iter().fold(pairs, |pairs, test| pairs.then(Transform::Filter(test.into()))))
    }

    /// A copy of the group join that `rows` come from, if they do, and if its key is their `key`.
    fn continued(&mut self, rows: &Stream, key: &[usize]) -> Option<Unfinished> {
        let [(flow, transforms)] = &rows.branches[..] else { return None };
        let Operator::GroupJoin(operator) = &self.flows[*flow].operator else { return None };
        let (operator, inputs) = (operator.clone(), self.flows[*flow].inputs.clone());
        // The input's layout can't decide this, as it depends on which index the view is given.
        let has_same_key = key.iter().map(|&it| origin(transforms, it)).eq(operator.key.iter().copied().map(Some));
        has_same_key.then(|| Unfinished { operator, inputs, transforms: transforms.clone() })
    }
}

/// The input column of which an output column is a copy, if it is one and if all `transforms` are filters and projections.
fn origin(transforms: &[Transform], column: usize) -> Option<usize> {
    transforms.iter().try_rfold(column, |column, transform| match transform {
        Transform::Filter(_) => Some(column),
        Transform::Project(values) | Transform::ProjectMatched(_, values) => match values[column].expr() {
            Expr::Column(column) => Some(*column),
            Expr::Call { .. } => None,
        },
        _ => None,
    })
}

/// The same filters and projections of `width` columns, for rows that have so many others `before` and `after` those, and keep them.
fn amid(transforms: &[Transform], [before, mut width, after]: [usize; 3]) -> Vec<Transform> {
    let moved = |value: &Scalar| Scalar::from(&value.expr().moved(|column| before + column));
    let kept = |columns: std::ops::Range<usize>| columns.map(|column| Scalar::from(&Expr::Column(column)));
    let mut widened = |values: &[Scalar]| {
        let end = before + std::mem::replace(&mut width, values.len());
        kept(0..before).chain(values.iter().map(moved)).chain(kept(end..end + after)).collect()
    };
    let transforms = transforms.iter().map(|transform| match transform {
        Transform::Filter(test) => Transform::Filter(moved(test)),
        Transform::Project(values) => Transform::Project(widened(values)),
        Transform::ProjectMatched(mark, values) => Transform::ProjectMatched(before + mark, widened(values)),
        _ => unreachable!("a key has been traced through them"),
    });
    transforms.collect()
}
