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
    /// The inequalities that a pair must pass, each with the value of the suspect first.
    bounds: Vec<(Scalar, Comparison, Scalar)>,
}

/// A `part` of a choice as an inequality of a value of one `side` with one of the other, if it tests that such a one is true.
fn as_bound(part: &Scalar, inputs: [&Rel; 2], side: usize) -> Option<(Scalar, Comparison, Scalar)> {
    use Comparison::{AtLeast, AtMost, Greater, Less};
    let (Node::Call(Function::IsTrue, _), [tested]) = (&part.node, part.arguments()) else { return None };
    let Node::Call(Function::Compare(comparison @ (Less | AtMost | Greater | AtLeast)), values) = &tested.node else {
        return None;
    };
    let is_of = |value: &Scalar, side: usize| reads_only(value, &inputs[side].ids()) && !value.columns().is_empty();
    let ways = [(&values[0], *comparison, &values[1]), (&values[1], comparison.flip(), &values[0])];
    let (own, comparison, other) = ways.into_iter().find(|it| is_of(it.0, side) && is_of(it.2, 1 - side))?;
    Some((own.clone().or_null(), comparison, other.clone().or_null()))
}

/// [`Scalar::fails`], in a form that is quick for a cast of text even if it fails on most rows.
fn fails(value: &Scalar) -> Scalar {
    match (&value.node, value.arguments()) {
        (Node::Call(Function::Key, _), [inner]) => fails(inner),
        (Node::Call(Function::Cast, _), [text]) if text.ty.is_text() && !text.can_fail() => {
            Scalar::test(Function::And, vec![text.is_null().not(), value.clone().or_null().is_null()])
        }
        _ => value.fails(),
    }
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

/// An equivalent of a `choice`, in which a key or an inequality that is NULL guards what follows it, and what fails by both rows follows all keys.
fn with_keys_as_guards(choice: &Scalar, inputs: [&Rel; 2]) -> Scalar {
    let mut parts = choice.clone().conjuncts();
    if parts.len() == 1 || !choice.can_fail() {
        return choice.clone();
    }
    let last_key = parts.iter().rposition(|part| keys_of(part, inputs).is_some()).expect("each choice has a key");
    for place in 0..=last_key {
        let is_true = Scalar::test(Function::IsTrue, vec![parts[place].clone()]);
        let is_guard = as_bound(&is_true, inputs, 0).is_some()
            && parts[place + 1..].iter().take(last_key - place).any(Scalar::can_fail);
        if is_guard || keys_of(&parts[place], inputs).is_some() {
            parts[place] = is_true;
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
        for (place, part) in parts[..=last_key].iter().enumerate() {
            for (side, value) in fallible_values(part, inputs).unwrap_or_default() {
                let test = Scalar::test(Function::And, [&of_side[side][..], &[fails(value)]].concat());
                let bounds = parts[..place].iter().filter_map(|earlier| as_bound(earlier, inputs, side)).collect();
                let found = Suspects { side, test, keys: keys.clone(), guards: of_side[1 - side].clone(), bounds };
                match all.iter_mut().find(|it| {
                    (it.side, &it.keys, &it.guards, &it.bounds) == (side, &found.keys, &found.guards, &found.bounds)
                }) {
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

fn join(
    left: Rel,
    kind: JoinKind,
    right: Rel,
    keys: Vec<(Scalar, Scalar)>,
    tests: Vec<Scalar>,
    method: JoinMethod,
) -> Rel {
    Rel::Join { left: Box::new(left), right: Box::new(right), kind, keys, tests, method }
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
        let check = |Suspects { side, test, keys, guards, bounds }| {
            let (mut suspects, others) =
                (inputs[side].clone().filter(vec![test]), inputs[1 - side].clone().filter(guards));
            let has_guarding_keys = !keys.is_empty();
            let keys = Vec::from_iter(
                shared.iter().cloned().chain(keys).map(|(a, b)| if side == 0 { (b, a) } else { (a, b) }),
            );
            // Guarded rows may be most of a table, so those that plainly reach no failure are dropped first.
            if self.work_tables().is_empty() {
                suspects = if has_guarding_keys { suspects.with_partners_in(&others, &keys, ids) } else { suspects };
                suspects = bounds.into_iter().fold(suspects, |rows, bound| rows.within_reach_of(&others, bound, ids));
            }
            others.check_against(suspects, keys, tests, ids)
        };
        index.into_iter().flat_map(|index| suspects(tests[index].arguments(), inputs)).map(check).collect()
    }

    /// Those of these rows that have a match among `others`, whose values come first in `keys`. Only distinct keys are stored.
    fn with_partners_in(self, others: &Self, keys: &[(Scalar, Scalar)], ids: &mut Ids) -> Self {
        let mut among = |rows: Self, own: &[Scalar], other_rows: Self, theirs: &[Scalar]| {
            let (mark, columns) = (ids.var(Type::Boolean), keep(rows.columns()));
            let groups = Vec::from_iter(theirs.iter().map(|key| ids.define(key.clone())));
            let keys = own.iter().cloned().zip(groups.iter().map(|key| key.0.into())).collect();
            let distinct = other_rows.aggregate(groups, Vec::new());
            let marked = join(rows, JoinKind::Mark(mark), distinct, keys, Vec::new(), JoinMethod::Broadcast);
            marked.filter(vec![mark.into()]).project(columns)
        };
        let (theirs, own): (Vec<_>, Vec<_>) = keys.iter().cloned().unzip();
        let partners = among(others.clone(), &theirs, self.clone(), &own);
        among(self, &own, partners, &theirs)
    }

    /// Those of these rows that pass an inequality with any of `others`, and so with their least or greatest value.
    fn within_reach_of(
        self,
        others: &Self,
        (own, comparison, other): (Scalar, Comparison, Scalar),
        ids: &mut Ids,
    ) -> Self {
        let fold = if matches!(comparison, Comparison::Less | Comparison::AtMost) { Fold::Max } else { Fold::Min };
        let (mut calls, columns, mark) = (Vec::new(), keep(self.columns()), ids.var(Type::Boolean));
        let extreme = Aggregate::extreme(fold, other, |call| {
            calls.push((ids.var(call.ty()), call));
            calls[0].0.into()
        });
        let (extremes, test) = (others.clone().aggregate(Vec::new(), calls), own.compare(comparison, extreme));
        let marked = join(self, JoinKind::Mark(mark), extremes, Vec::new(), vec![test], JoinMethod::Partitioned);
        marked.filter(vec![mark.into()]).project(columns)
    }

    /// A query that fails if the `tests` do on any of these rows and a suspect with equal `keys`.
    fn check_against(self, suspects: Self, keys: Vec<(Scalar, Scalar)>, tests: &[Scalar], ids: &mut Ids) -> Self {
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
