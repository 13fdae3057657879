//! Which side of a join a test is about, and which tests are its keys.

use std::collections::BTreeSet;

use super::{JoinKind, JoinMethod, Rel};
use crate::scalar::{Comparison, Function, Id, Node, Scalar};

pub(super) fn reads_only(test: &Scalar, columns: &BTreeSet<Id>) -> bool {
    test.columns().is_subset(columns) && !test.is_volatile()
}

/// Takes the tests that read only these columns.
pub(super) fn take(tests: &mut Vec<Scalar>, columns: &BTreeSet<Id>) -> Vec<Scalar> {
    if columns.is_empty() { Vec::new() } else { tests.extract_if(.., |test| reads_only(test, columns)).collect() }
}

/// The keys that a test amounts to, if it equates something of each side.
pub(super) fn as_keys(test: &Scalar, left: &BTreeSet<Id>, right: &BTreeSet<Id>) -> Option<Vec<(Scalar, Scalar)>> {
    let Node::Call(Function::Compare(comparison @ (Comparison::Equal | Comparison::Same)), sides) = &test.node else {
        return None;
    };
    let is_of = |side: &Scalar, columns| reads_only(side, columns) && !side.columns().is_empty();
    let (a, b) = [(&sides[0], &sides[1]), (&sides[1], &sides[0])]
        .into_iter()
        .find(|(a, b)| is_of(a, left) && is_of(b, right))?;
    if *comparison == Comparison::Equal {
        return Some(vec![(a.clone(), b.clone())]);
    }
    // NULLs match too: so both are NULL or neither, and some one value stands in for NULL.
    let filled = |side: &Scalar| side.clone().or_else(Scalar::literal(side.ty, side.ty.sample()));
    Some(vec![(a.is_null(), b.is_null()), (filled(a), filled(b))])
}

/// Some tests, as the keys of a join between these columns and the tests that remain.
pub(super) fn split(
    mut tests: Vec<Scalar>,
    left: &BTreeSet<Id>,
    right: &BTreeSet<Id>,
) -> (Vec<(Scalar, Scalar)>, Vec<Scalar>) {
    let mut keys = Vec::new();
    tests.retain(|test| as_keys(test, left, right).map(|found| keys.extend(found)).is_none());
    (keys, tests)
}

/// The classes of values that `equalities` make equal.
pub(super) fn classes(equalities: Vec<Scalar>) -> Vec<Vec<Scalar>> {
    let mut classes = Vec::<Vec<Scalar>>::new();
    for equality in equalities {
        let sides = equality.arguments();
        let mut merged =
            classes.extract_if(.., |class| sides.iter().any(|side| class.contains(side))).collect::<Vec<_>>().concat();
        for side in sides {
            if !merged.contains(side) {
                merged.push(side.clone());
            }
        }
        classes.push(merged);
    }
    classes
}

impl Rel {
    pub(super) fn join_on_keys(self, kind: JoinKind, right: Self, tests: Vec<Scalar>) -> Self {
        let sides = |test: &Scalar| (test.arguments()[0].clone(), test.arguments()[1].clone());
        let (keys, tests) = match kind {
            JoinKind::Compare(_) => (tests.iter().map(sides).collect(), Vec::new()),
            _ => split(tests, &self.ids(), &right.ids()),
        };
        Self::Join { left: Box::new(self), right: Box::new(right), kind, keys, tests, method: JoinMethod::Partitioned }
    }
}
