//! The usual correlated subquery, as a plain join: the tests that read the outer query are lifted out of it, and it is
//! computed for all values at once. A view then needs no second copy of the outer query, as its domain would be.
//!
//! What a test is lifted over meets rows that it would not have met, so none of that may be able to fail.

use std::collections::BTreeSet;

use recursive::recursive;
use seamline_core::plan::Ranking;

use super::keys::reads_only;
use super::{JoinKind, Rel, Window, array_join, range_join};
use crate::scalar::{Comparison, Function, Id, Ids, Node, Scalar, Var};

impl Rel {
    /// A query that reads none of the `outer` columns, and the tests that pick this one's rows out of it.
    #[recursive]
    pub fn lift(self, outer: &BTreeSet<Id>, ids: &mut Ids) -> Option<(Self, Vec<Scalar>)> {
        if self.free().is_disjoint(outer) {
            return Some((self, Vec::new()));
        }
        let reads_outer = |scalar: &Scalar| !scalar.columns().is_disjoint(outer);
        match self {
            Self::Filter(input, mut own) => {
                let (input, mut tests) = input.lift(outer, ids)?;
                if !tests.is_empty() && own.iter().any(Scalar::can_fail) {
                    return None;
                }
                let is_correlated = own.iter().any(reads_outer);
                tests.extend(own.extract_if(.., |test| reads_outer(test) || is_correlated && test.can_fail()));
                Some((input.filter(own), tests))
            }
            Self::Join { left, right, kind: JoinKind::Inner, tests: mut own, .. } => {
                let ((left, of_left), (right, of_right)) = (left.lift(outer, ids)?, right.lift(outer, ids)?);
                let tests = [of_left, of_right, own.extract_if(.., |test| reads_outer(test)).collect()].concat();
                Some((left.join(JoinKind::Inner, right, own), tests))
            }
            _ if self.scalars().into_iter().any(|scalar| reads_outer(scalar) || scalar.can_fail()) => None,
            Self::Join { left, right, kind, tests: own, .. }
                if kind != JoinKind::Full && right.free().is_disjoint(outer) =>
            {
                let (left, tests) = left.lift(outer, ids)?;
                Some((left.join(kind, *right, own), tests))
            }
            Self::Project(input, mut columns) => {
                let (input, mut tests) = input.lift(outer, ids)?;
                let is_read = |var: &Var| tests.iter().any(|test| test.columns().contains(&var.id));
                for var in Vec::from_iter(input.columns().into_iter().filter(is_read)) {
                    let (passed, value) = ids.define(var);
                    columns.push((passed, value));
                    tests.iter_mut().for_each(|test| test.inline(&[(var, passed.into())]));
                }
                Some((input.project(columns), tests))
            }
            Self::Aggregate { .. } if let Some(lifted) = self.lift_nearest(outer, ids) => Some(lifted),
            Self::Aggregate { input, mut keys, aggregates } if !keys.is_empty() => {
                let (input, mut tests) = input.lift(outer, ids)?;
                for side in own_sides(&mut tests, &input.ids(), outer)? {
                    keys.push(ids.define(side.clone()));
                    *side = keys[keys.len() - 1].0.into();
                }
                Some((input.aggregate(keys, aggregates), tests))
            }
            Self::Window(input, mut windows) => {
                let (mut input, mut tests) = input.lift(outer, ids)?;
                for side in own_sides(&mut tests, &input.ids(), outer)? {
                    // The columns that it is computed from vary within a partition, and must not come to break its ties.
                    if side.as_var().is_none() {
                        let (var, value) = ids.define(side.clone());
                        (input, *side) = (input.extend(vec![(var, value)]), var.into());
                    }
                    windows.iter_mut().for_each(|(_, window)| window.partition.push(side.clone()));
                }
                Some((Self::Window(Box::new(input), windows), tests))
            }
            Self::Sort { input, order, offset: 0, limit: Some(limit), rank, .. }
                if let Some(lifted) = input.clone().lift_as_of(&order, limit, rank, outer, ids) =>
            {
                Some(lifted)
            }
            Self::Sort { input, order, offset, limit, rank, .. } => {
                input.ranked(rank, Window::rank(Ranking::RowNumber, Vec::new(), order), offset, limit).lift(outer, ids)
            }
            _ => None,
        }
    }

    /// Like [`Self::lift`], for a subquery that may fail only for the outer rows that pass `guard`, if its tests make a join on ranges or arrays.
    pub fn lift_guarded(self, outer: &BTreeSet<Id>, guard: &Scalar, ids: &mut Ids) -> Option<(Self, Vec<Scalar>)> {
        let (rel, mut tests) = self.lift(outer, ids)?;
        (!rel.can_fail() && !tests.iter().any(|test| test.may_be_key() && test.can_fail())).then_some(())?;
        for test in tests.iter_mut().filter(|test| test.can_fail()) {
            // The other rows then have no range, and form no pairs.
            if let Node::Call(Function::Compare(_), sides) = &mut test.node {
                let of_outer = sides.iter_mut().filter(|side| side.can_fail() && reads_only(side, outer));
                of_outer.for_each(|side| *side = side.clone().only_if(guard.clone()));
            }
            *test = test.clone().only_if(guard.clone());
        }
        let inputs = [outer, &rel.ids()];
        let has_few_pairs =
            range_join::ranges(&tests, inputs[0], inputs[1]).is_some() || array_join::has_key(&tests, inputs);
        has_few_pairs.then_some((rel, tests))
    }
}

/// If all tests that read the `own` columns are equalities with the outer query, then its side of each. Rows that agree
/// in those pass or fail together.
pub(super) fn own_sides<'a>(
    tests: &'a mut [Scalar],
    own: &BTreeSet<Id>,
    outer: &BTreeSet<Id>,
) -> Option<Vec<&'a mut Scalar>> {
    let reads = |scalar: &Scalar, columns| !scalar.columns().is_disjoint(columns);
    let own_side = |test: &'a mut Scalar| match &mut test.node {
        Node::Call(Function::Compare(Comparison::Equal | Comparison::Same), sides) => {
            let mut sides = sides.iter_mut().filter(|side| reads(side, own));
            sides.next().filter(|side| sides.next().is_none() && !reads(side, outer) && !side.can_fail())
        }
        _ => None,
    };
    tests.iter_mut().filter(|test| reads(test, own)).map(own_side).collect()
}
