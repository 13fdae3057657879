//! Joins `ON a OR b`, where each choice has an equality: a union of equi-joins, in place of all pairs.
//!
//! The join by `b` leaves out the pairs for which `a` is true, so each pair comes from one join alone. Those joins see only the
//! pairs with equal keys, so [others](super::or_join_errors) raise the errors of the remaining pairs.

use recursive::recursive;

use super::keys::as_keys;
use super::unique::covers;
use super::{JoinKind, JoinMethod, Rel, keep};
use crate::scalar::{Function, Ids, Node, Scalar, Var};
use crate::value::Type;

/// The most operators that the copies of a join's inputs may have together, as nested joins multiply them.
const MAX_COPIED_OPERATORS: usize = 500;

/// The condition of one of the joins.
struct Choice {
    keys: Vec<(Scalar, Scalar)>,
    tests: Vec<Scalar>,
    /// The tests that no earlier choice is true.
    is_first: Vec<Scalar>,
}

/// The keys that a part of a choice amounts to, if it is an equality between these inputs or a test that one is true.
pub(super) fn keys_of(part: &Scalar, [left, right]: [&Rel; 2]) -> Option<Vec<(Scalar, Scalar)>> {
    let equality = if let Node::Call(Function::IsTrue, tested) = &part.node { &tested[0] } else { part };
    as_keys(equality, &left.ids(), &right.ids())
}

/// The place of the first of a join's `tests` that is an `OR` with a key in each choice.
pub(super) fn place_of_or(tests: &[Scalar], inputs: [&Rel; 2]) -> Option<usize> {
    let has_key = |choice: &Scalar| choice.clone().conjuncts().iter().any(|part| keys_of(part, inputs).is_some());
    tests.iter().position(|test| matches!(&test.node, Node::Call(Function::Or, all) if all.iter().all(has_key)))
}

/// One equi-join's condition for each of `all` choices.
fn choices(all: &[Scalar], inputs: [&Rel; 2]) -> Vec<Choice> {
    let choice = |(index, choice): (usize, &Scalar)| {
        let (mut keys, mut tests) = (Vec::new(), choice.clone().conjuncts());
        tests.retain(|test| keys_of(test, inputs).map(|found| keys.extend(found)).is_none());
        // A key is computed for every row, also for those that an earlier choice or test guards.
        if choice.can_fail() {
            (keys, tests) = (keys.into_iter().map(|(a, b)| (a.or_null(), b.or_null())).collect(), vec![choice.clone()]);
        }
        let earlier = all[..index].iter().map(|earlier| Scalar::test(Function::IsTrue, vec![earlier.clone()]).not());
        Choice { keys, tests, is_first: earlier.collect() }
    };
    all.iter().enumerate().map(choice).collect()
}

impl Rel {
    /// Splits each such join of a view. Returns whether there was any.
    #[recursive]
    pub(super) fn split_or_joins(&mut self, ids: &mut Ids) -> bool {
        if !matches!(self, Self::Join { left, right, tests, .. } if place_of_or(tests, [left, right]).is_some()) {
            return self.inputs_mut().into_iter().fold(false, |any, input| input.split_or_joins(ids) | any);
        }
        // The checks go above the outermost split, so that no split copies them.
        let mut checks = Vec::new();
        let is_changed = self.split_with_checks(&mut checks, ids);
        if !checks.is_empty() {
            let (columns, rows) = (self.columns(), std::mem::replace(self, Self::unit()));
            let nulls = Vec::from_iter(columns.iter().map(|&var| (var, Scalar::null(var.ty))));
            let checks = checks.into_iter().map(|it| it.filter(vec![Scalar::boolean(false)]).project(nulls.clone()));
            *self = Self::Union(columns, [rows].into_iter().chain(checks).collect());
        }
        is_changed
    }

    /// The same, but it leaves the queries that raise the other pairs' errors in `checks`.
    #[recursive]
    fn split_with_checks(&mut self, checks: &mut Vec<Self>, ids: &mut Ids) -> bool {
        let (work_tables, mut is_changed) = (self.work_tables(), false);
        for input in self.inputs_mut() {
            // A check is computed once, or for each level of a recursion, as its join is.
            is_changed |= match input.work_tables() == work_tables {
                true => input.split_with_checks(checks, ids),
                false => input.split_or_joins(ids),
            };
        }
        let Some(split) = self.split_or_join(ids) else { return is_changed };
        checks.extend(self.checks_of_unequal_pairs(ids));
        *self = split;
        true
    }

    fn split_or_join(&self, ids: &mut Ids) -> Option<Self> {
        let Self::Join { left, right, kind, keys, tests, .. } = self else { return None };
        let index = place_of_or(tests, [left, right])?;
        let choices = choices(tests[index].arguments(), [left, right]);
        let is_to_one = covers(&right.unique_keys(), keys.iter().map(|pair| &pair.1))
            || covers(&left.unique_keys(), keys.iter().map(|pair| &pair.0));
        if is_to_one || 2 * choices.len() * self.extent().0 > MAX_COPIED_OPERATORS {
            return None;
        }
        let join = |left: Self, kind, choice: &Choice| {
            // A mark needs each pair only once if the earlier choices guard this one's errors.
            let is_once = kind == JoinKind::Inner || choice.tests.iter().any(Scalar::can_fail);
            let is_first = if is_once { &choice.is_first[..] } else { &[] };
            let tests = [&tests[..index], is_first, &choice.tests, &tests[index + 1..]].concat();
            Self::Join {
                left: Box::new(left),
                right: right.clone(),
                kind,
                keys: [&keys[..], &choice.keys].concat(),
                tests,
                method: JoinMethod::Partitioned,
            }
        };
        let pairs = || choices.iter().map(|choice| join((**left).clone(), JoinKind::Inner, choice));
        let mut marked = |mark: Var| {
            let marks = Vec::from_iter(choices.iter().map(|_| ids.var(Type::Boolean)));
            let add = |rows, (choice, &mark)| join(rows, JoinKind::Mark(mark), choice);
            let any = Scalar::test(Function::Or, marks.iter().copied().map(Scalar::from).collect());
            choices
                .iter()
                .zip(&marks)
                .fold((**left).clone(), add)
                .project([keep(left.columns()), vec![(mark, any)]].concat())
        };
        match *kind {
            JoinKind::Inner => Some(Self::Union(self.columns(), pairs().collect())),
            JoinKind::Mark(mark) => Some(marked(mark)),
            JoinKind::Left => {
                let mark = Var { id: 0, ty: Type::Boolean };
                let padding = right.columns().into_iter().map(|var| (var, Scalar::null(var.ty)));
                let unmatched = marked(mark).filter(vec![Scalar::from(mark).not()]);
                let padded = unmatched.project(keep(left.columns()).into_iter().chain(padding).collect());
                Some(Self::Union(self.columns(), pairs().chain([padded]).collect()))
            }
            JoinKind::Full | JoinKind::Compare(_) => None,
        }
    }
}
