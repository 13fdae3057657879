//! Which side of a join a test is about, and which tests are its keys.

use std::collections::BTreeSet;

use super::{JoinKind, Rel};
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

impl Rel {
    pub(super) fn join_on_keys(self, kind: JoinKind, right: Self, mut tests: Vec<Scalar>) -> Self {
        let (left_ids, right_ids, mut keys) = (self.ids(), right.ids(), Vec::new());
        if let JoinKind::Compare(_) = kind {
            keys.extend(tests.drain(..).map(|test| (test.arguments()[0].clone(), test.arguments()[1].clone())));
        }
        tests.retain(|test| as_keys(test, &left_ids, &right_ids).map(|found| keys.extend(found)).is_none());
        Self::Join { left: Box::new(self), right: Box::new(right), kind, keys, tests }
    }
}
