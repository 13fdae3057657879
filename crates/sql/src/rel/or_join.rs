//! Joins `ON a OR b`, where each choice has an equality: a union of equi-joins, in place of all pairs.
//!
//! The join by `b` leaves out the pairs for which `a` is true, so each pair comes from one join alone.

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

/// One equi-join's condition for each choice of `test`, if it is an `OR` and each has a key.
fn choices(test: &Scalar, left: &Rel, right: &Rel) -> Option<Vec<Choice>> {
    let Node::Call(Function::Or, all) = &test.node else { return None };
    let choice = |(index, choice): (usize, &Scalar)| {
        let (mut keys, mut tests) = (Vec::new(), choice.clone().conjuncts());
        tests.retain(|test| as_keys(test, &left.ids(), &right.ids()).map(|found| keys.extend(found)).is_none());
        // A key is computed for every row, so its errors are left to the tests, which see only the pairs.
        if choice.can_fail() {
            (keys, tests) = (keys.into_iter().map(|(a, b)| (a.or_null(), b.or_null())).collect(), vec![choice.clone()]);
        }
        let earlier = all[..index].iter().map(|earlier| Scalar::test(Function::IsTrue, vec![earlier.clone()]).not());
        (!keys.is_empty()).then(|| Choice { keys, tests, is_first: earlier.collect() })
    };
    all.iter().enumerate().map(choice).collect()
}

impl Rel {
    /// Splits each such join of a view. Returns whether there was any.
    #[recursive]
    pub(super) fn split_or_joins(&mut self, ids: &mut Ids) -> bool {
        let mut is_changed = false;
        self.inputs_mut().into_iter().for_each(|input| is_changed |= input.split_or_joins(ids));
        self.split_or_join(ids).map(|split| *self = split).is_some() || is_changed
    }

    fn split_or_join(&self, ids: &mut Ids) -> Option<Self> {
        let Self::Join { left, right, kind, keys, tests, .. } = self else { return None };
        let (index, choices) =
            tests.iter().enumerate().find_map(|(index, test)| Some((index, choices(test, left, right)?)))?;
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
