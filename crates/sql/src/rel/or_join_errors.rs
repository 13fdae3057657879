//! The errors of a join `ON a OR b`, which a read tests on all pairs and a view [splits](super::or_join) by its keys.
//!
//! > **Invariant.** The view fails just when the read does.
//!
//! A pair whose keys differ is no match, so it matters only for its errors. In both, an expression of one row fails wherever a pair
//! reaches it, as `ref::int` does in `ON id = load OR ref::int = load`. An expression of both rows fails only for equal keys.
//!
//! A view calls a row on which such an expression fails a *suspect*. Its *check* tests the suspects against the other input, and gives
//! no rows. That is a broadcast join, so while there are no suspects it stores nothing and does nothing.

use recursive::recursive;
use seamline_core::plan::Ranking;

use super::keys::reads_only;
use super::or_join::{keys_of, place_of_or};
use super::{Aggregate, JoinKind, JoinMethod, Rel, Window, keep};
use crate::scalar::{Comparison, Fold, Function, Ids, Node, Scalar};
use crate::value::Type;

/// The rows of one input that may fail, and the rows of the other with which they would.
struct Suspects {
    /// Their input: 0 for the left, 1 for the right.
    side: usize,
    /// A test that never fails, and is true of the suspects.
    test: Scalar,
    /// Values of the left and the right input that must be equal for a pair to reach the failure.
    keys: Vec<(Scalar, Scalar)>,
    /// The tests that the other row must not be false in.
    guards: Vec<Scalar>,
}

/// The values by which a `part` of a choice can fail, each with the input that it reads; or `None` if one reads both.
fn fallible_values<'a>(part: &'a Scalar, inputs: [&Rel; 2]) -> Option<Vec<(usize, &'a Scalar)>> {
    match (inputs.iter().position(|input| reads_only(part, &input.ids())), &part.node) {
        _ if !part.can_fail() => Some(Vec::new()),
        (Some(side), _) => Some(vec![(side, part)]),
        (None, Node::Call(Function::Compare(_) | Function::IsTrue, values)) => {
            Some(values.iter().map(|value| fallible_values(value, inputs)).collect::<Option<Vec<_>>>()?.concat())
        }
        _ => None,
    }
}

/// An equivalent of a `choice`, in which a key that is NULL guards what follows it, and what fails by both rows follows all keys.
fn with_keys_as_guards(choice: &Scalar, inputs: [&Rel; 2]) -> Scalar {
    let mut parts = choice.clone().conjuncts();
    if parts.len() == 1 || !choice.can_fail() {
        return choice.clone();
    }
    let last_key = parts.iter().rposition(|part| keys_of(part, inputs).is_some()).expect("each choice has a key");
    for place in 0..=last_key {
        if keys_of(&parts[place], inputs).is_some() {
            parts[place] = Scalar::test(Function::IsTrue, vec![parts[place].clone()]);
        } else if fallible_values(&parts[place], inputs).is_none() {
            parts.push(parts[place].clone());
            parts[place] = parts[place].clone().or_null();
        }
    }
    Scalar::test(Function::And, parts)
}

/// The suspects of these `choices`.
fn suspects(choices: &[Scalar], inputs: [&Rel; 2]) -> Vec<Suspects> {
    let mut all = Vec::<Suspects>::new();
    for choice in choices {
        let (mut keys, mut of_side) = (Vec::new(), [Vec::<Scalar>::new(), Vec::new()]);
        let parts = choice.clone().conjuncts();
        // What follows the last key is reached only by pairs with equal keys.
        let last_key = parts.iter().rposition(|part| keys_of(part, inputs).is_some()).expect("each choice has a key");
        for part in &parts[..=last_key] {
            for (side, value) in fallible_values(part, inputs).unwrap_or_default() {
                let test = Scalar::test(Function::And, [&of_side[side][..], &[value.fails()]].concat());
                let found = Suspects { side, test, keys: keys.clone(), guards: of_side[1 - side].clone() };
                match all.iter_mut().find(|it| (it.side, &it.keys, &it.guards) == (side, &found.keys, &found.guards)) {
                    Some(known) => known.test = Scalar::test(Function::Or, vec![known.test.clone(), found.test]),
                    None => all.push(found),
                }
            }
            keys.extend(keys_of(part, inputs).into_iter().flatten().map(|(a, b)| (a.or_null(), b.or_null())));
            if let Some(side) = inputs.iter().position(|input| reads_only(part, &input.ids())) {
                of_side[side].push(part.clone().or_null().or_else(Scalar::boolean(true)));
            }
        }
    }
    all
}

impl Rel {
    /// Has each such join, of a read or a view, raise the errors of both rows only for equal keys.
    #[recursive]
    pub(super) fn guard_or_joins(&mut self) {
        self.inputs_mut().into_iter().for_each(Self::guard_or_joins);
        let Self::Join { left, right, tests, .. } = self else { return };
        let bare = Vec::from_iter(tests.iter().map(|test| test.without_guards().clone()));
        let Some(index) = place_of_or(&bare, [left, right]).filter(|&index| bare[index].can_fail()) else { return };
        let choices = bare[index].arguments().iter().map(|choice| with_keys_as_guards(choice, [left, right]));
        let guarded = Scalar::test(Function::Or, choices.collect());
        tests[index].replace(&|part| (*part == bare[index]).then(|| guarded.clone()));
        for place in 0..index {
            if tests[place].can_fail() && !tests[place].is_volatile() {
                tests.push(tests[place].clone());
                tests[place] = tests[place].is_true_or_fails();
            }
        }
    }

    /// If it is such a join, the checks of its suspects.
    pub(super) fn checks_of_unequal_pairs(&self, ids: &mut Ids) -> Vec<Self> {
        let Self::Join { left, right, keys: shared, tests, .. } = self else { return Vec::new() };
        let (inputs, index) = ([&**left, &**right], place_of_or(tests, [left, right]));
        let check = |Suspects { side, test, keys, guards }| {
            let (suspects, others) = (inputs[side].clone().filter(vec![test]), inputs[1 - side].clone().filter(guards));
            let keys = shared.iter().cloned().chain(keys).map(|(a, b)| if side == 0 { (b, a) } else { (a, b) });
            others.check_against(suspects, keys.collect(), tests, ids)
        };
        index.into_iter().flat_map(|index| suspects(tests[index].arguments(), inputs)).map(check).collect()
    }

    /// A query that fails if the `tests` do on any of these rows and a suspect with equal `keys`.
    fn check_against(self, suspects: Self, keys: Vec<(Scalar, Scalar)>, tests: &[Scalar], ids: &mut Ids) -> Self {
        let join = |left: Self, kind, right: Self, keys, tests, method| Self::Join {
            left: Box::new(left),
            right: Box::new(right),
            kind,
            keys,
            tests,
            method,
        };
        // Only a partitioned join can read a level of a recursion.
        if !(self.work_tables().is_empty() && suspects.work_tables().is_empty()) {
            return join(self, JoinKind::Inner, suspects, keys, tests.to_vec(), JoinMethod::Partitioned);
        }
        // One error is enough, and all pairs could be billions. So a key's other suspects wait until its first has passed.
        let [is_tried, fails, may_follow, unused] = [(); 4].map(|()| ids.var(Type::Boolean));
        let (of_rows, of_suspects): (Vec<_>, Vec<_>) = keys.iter().cloned().unzip();
        let by_key = Window::rank(Ranking::RowNumber, of_suspects.clone(), Vec::new());
        let first = suspects.clone().ranked(ids.var(Type::BigInt), by_key, 0, Some(1));
        let mark = |rows, mark, suspects, tests| {
            join(rows, JoinKind::Mark(mark), suspects, keys.clone(), tests, JoinMethod::Broadcast)
        };
        let failure = Vec::from_iter(Scalar::all(tests.to_vec()).map(|test| test.fails()));
        let tried = mark(self.clone(), is_tried, first.clone(), Vec::new()).filter(vec![is_tried.into()]);
        let groups = Vec::from_iter(of_rows.into_iter().chain([is_tried.into()]).map(|key| ids.define(key)));
        let same = of_suspects.into_iter().zip(groups.iter().map(|key| key.0.into())).collect();
        let count = Aggregate::of(Fold::Count, vec![Scalar::boolean(true).only_if(fails.into())]);
        let failures = ids.var(count.ty());
        let has_passed = Scalar::from(failures).compare(Comparison::Equal, Scalar::literal(failures.ty, 0));
        let passed = mark(tried, fails, first.clone(), failure).aggregate(groups, vec![(failures, count)]);
        let (columns, passed) = (suspects.columns(), passed.filter(vec![has_passed]));
        let marked = join(suspects, JoinKind::Mark(may_follow), passed, same, Vec::new(), JoinMethod::Partitioned);
        let rest = marked.filter(vec![may_follow.into()]).project(keep(columns.clone()));
        mark(self, unused, Self::Union(columns, vec![first, rest]), tests.to_vec())
    }
}
