//! As-of joins: for each row, the latest few rows of another relation up to its time, such as the price as of an order.
//!
//! Among prices in descending order of time, one is in the first `n` up to `t` just when its own time is at most `t`,
//! and that of the `n`th price before it is not. A window gives each price that second time. The join is then a
//! [range join](super::range_join), in which an order meets only the prices that it keeps.

use std::collections::BTreeSet;

use recursive::recursive;
use seamline_core::plan::Ranking;

use super::lift::own_sides;
use super::range_join::Inequality;
use super::unique::covers;
use super::view::worst_rank;
use super::{Aggregate, JoinKind, Rel, Sort, Window};
use crate::scalar::{Comparison, Fold, Frame, Function, Id, Ids, Node, Scalar, Unit, Var, WindowFunction};
use crate::value::Type;

impl Inequality<'_> {
    /// Whether this order of `rel`, whose columns are the own side's, begins with the rows nearest to the other side.
    fn is_nearest_first(&self, first: &Sort, rel: &Rel) -> bool {
        let (key, own) = (rel.definition(first.key.clone()), rel.definition(self.own.clone()));
        let is_widened = own.is_lossless_cast() && own.arguments()[0] == key && !key.can_fail();
        let is_exact =
            !own.ty.is_float() && !matches!(own.node, Node::Call(Function::Key, _)) && own.clone().key() == own;
        first.descending == self.is_below && is_exact && (key.node == own.node || is_widened)
    }

    /// The tests that `test`, which this is, is not true of the `earlier` value in place of the own.
    fn fails_for(&self, test: &Scalar, earlier: Var) -> [Scalar; 2] {
        let mut exact = test.clone();
        exact.replace(&|part| (part == self.own).then(|| earlier.into()));
        let (comparison, open) =
            if self.is_below { (Comparison::AtMost, i64::MAX) } else { (Comparison::AtLeast, i64::MIN) };
        let [other, end] = [self.other, &earlier.into()].map(|value| value.position().expect("a type with positions"));
        let implied = other.compare(comparison, end.or_else(Scalar::literal(Type::BigInt, open)));
        [implied, Scalar::test(Function::IsTrue, vec![exact]).not()]
    }
}

/// If `aggregates` are just one minimum or maximum: its column, and the order that begins with it.
fn lone_extreme(aggregates: &[(Var, Aggregate)]) -> Option<(Var, Sort)> {
    let [(var, Aggregate { function: fold @ (Fold::Min | Fold::Max), arguments, .. })] = aggregates else {
        return None;
    };
    Some((*var, Sort { key: arguments[0].clone(), descending: *fold == Fold::Max, nulls_first: false }))
}

impl Rel {
    /// `value`, in terms of the columns below this relation's projections and filters.
    pub(super) fn definition(&self, mut value: Scalar) -> Scalar {
        match self {
            Self::Project(input, columns) if value.size() < 100 => {
                value.inline(columns);
                input.definition(value)
            }
            Self::Filter(input, _) => input.definition(value),
            _ => value,
        }
    }

    /// Like [`Self::lift`], for the first `limit` rows of this subquery in an `order`, if that makes an as-of join. The
    /// window takes the id of the sort's `rank`, so that it breaks ties as other copies of the sort do.
    pub(super) fn lift_as_of(
        self,
        order: &[Sort],
        limit: u64,
        rank: Var,
        outer: &BTreeSet<Id>,
        ids: &mut Ids,
    ) -> Option<(Self, Vec<Scalar>)> {
        let (first, rows) = (order.first()?, i32::try_from(limit).ok().filter(|&limit| limit > 0)?);
        let (input, mut tests) = self.lift(outer, ids)?;
        let own = input.ids();
        let test = tests.remove(tests.iter().position(|test| Inequality::of(test, &own, outer).is_some())?);
        let bound = Inequality::of(&test, &own, outer).filter(|bound| bound.is_nearest_first(first, &input))?;
        let partition = own_sides(&mut tests, &own, outer)?.into_iter().map(|side| side.clone()).collect();
        let (function, arguments) = (WindowFunction::Lag(rows.into()), vec![bound.own.clone()]);
        let window = Window { function, arguments, ..Window::rank(Ranking::RowNumber, partition, order.to_vec()) };
        let earlier = Var { ty: bound.own.ty, ..rank };
        tests.extend(bound.fails_for(&test, earlier));
        tests.push(test.clone());
        Some((input.windows(vec![(earlier, window)]), tests))
    }

    /// The same for `SELECT max(t) ... WHERE t <= x`, which is the `t` of the first such row.
    pub(super) fn lift_nearest(&self, outer: &BTreeSet<Id>, ids: &mut Ids) -> Option<(Self, Vec<Scalar>)> {
        let Self::Aggregate { input, keys, aggregates } = self else { return None };
        let (var, first) = lone_extreme(aggregates)?;
        let is_bound = |test: &Scalar| Inequality::of(test, &input.ids(), outer).is_some();
        let has_bound = matches!(&**input, Self::Filter(_, tests) if tests.iter().any(is_bound));
        (has_bound && !keys.is_empty() && keys.iter().all(|key| key.1.as_literal().is_some())).then_some(())?;
        let mut columns = [&keys[..], &[(var, first.key.clone())]].concat();
        let (rows, mut tests) = input.clone().lift_as_of(&[first], 1, ids.var(Type::BigInt), outer, ids)?;
        let read = BTreeSet::from_iter(tests.iter().flat_map(Scalar::columns));
        for own in rows.columns().into_iter().filter(|own| read.contains(&own.id)) {
            let passed = ids.var(own.ty);
            columns.push((passed, own.into()));
            tests.iter_mut().for_each(|test| test.inline(&[(own, passed.into())]));
        }
        Some((rows.project(columns), tests))
    }

    /// Finds the best few rows of each partition above a join by one inequality, as `DISTINCT ON` or `max` asks for them, and has
    /// that join form only the pairs that can be among them. Returns whether it changed anything.
    #[recursive]
    pub(super) fn narrow_as_of_joins(&mut self, ids: &mut Ids) -> bool {
        let mut is_changed = false;
        self.inputs_mut().into_iter().for_each(|input| is_changed |= input.narrow_as_of_joins(ids));
        if let Self::Filter(ranked, tests) = self
            && let Self::Window(input, windows) = &mut **ranked
            && let [(rank, Window { function: WindowFunction::Rank(_), partition, order, .. })] = &windows[..]
            && let Some((limit, _)) = tests.iter().filter_map(|test| worst_rank(test, *rank)).min()
            && let (Some(first), Ok(limit)) = (order.first(), i32::try_from(limit))
        {
            let fixed = partition.iter().flat_map(Scalar::columns).collect();
            is_changed |= input.keep_nearest(first.clone(), limit.into(), fixed, ids).is_some();
        } else if let Self::Aggregate { input, keys, aggregates } = self
            && let Some((_, first)) = lone_extreme(aggregates)
        {
            let fixed = keys.iter().flat_map(|key| key.1.columns()).collect();
            is_changed |= input.keep_nearest(first, 1, fixed, ids).is_some();
        }
        is_changed
    }

    /// Drops the pairs that `limit` distinct values of `first` beat, among those that agree in the `fixed` columns.
    #[recursive]
    fn keep_nearest(&mut self, mut first: Sort, limit: i64, mut fixed: BTreeSet<Id>, ids: &mut Ids) -> Option<()> {
        let read = BTreeSet::from_iter(self.scalars().into_iter().flat_map(Scalar::columns));
        let (left, right, kind, keys, tests) = match self {
            Self::Project(input, columns) => {
                let values = columns.iter().filter(|(var, _)| fixed.contains(&var.id));
                fixed = values.flat_map(|(_, value)| value.columns()).collect();
                first.key.inline(columns);
                return input.keep_nearest(first, limit, fixed, ids);
            }
            Self::Filter(input, _) => return input.keep_nearest(first, limit, &fixed | &read, ids),
            Self::Join { left, right, kind: kind @ (JoinKind::Inner | JoinKind::Left), keys, tests, .. } => {
                (left, right, *kind, keys, tests)
            }
            _ => return None,
        };
        let is_to_one = covers(&left.unique_keys(), keys.iter().map(|pair| &pair.0))
            || covers(&right.unique_keys(), keys.iter().map(|pair| &pair.1));
        let is_left = first.key.columns().is_subset(&left.ids());
        let (own, other) = if is_left { (left, right) } else { (right, left) };
        let own_ids = own.ids();
        first.key.columns().is_subset(&own_ids).then_some(())?;
        if let [test] = &tests.clone()[..]
            && let Some(bound) = Inequality::of(test, &own_ids, &other.ids())
            && bound.is_nearest_first(&first, own)
            && fixed.is_disjoint(&own_ids)
            && !is_to_one
            && (kind == JoinKind::Inner || !is_left)
        {
            let partition = keys.iter().map(|(left, right)| if is_left { left } else { right }.clone()).collect();
            let over = Window::rank(Ranking::RowNumber, partition, vec![first]);
            let frame = Frame::new(Unit::Peers, Some(-limit), Some(-limit));
            let window = Window { function: WindowFunction::Nth(1), arguments: vec![bound.own.clone()], frame, ..over };
            let earlier = ids.var(bound.own.ty);
            tests.extend(bound.fails_for(test, earlier));
            **own = std::mem::replace(&mut **own, Self::unit()).windows(vec![(earlier, window)]);
            return Some(());
        }
        // A join further up treats all pairs of one row alike, unless it reads the columns in which they differ.
        own.keep_nearest(first, limit, &fixed | &read, ids)
    }
}
