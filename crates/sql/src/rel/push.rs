//! Moves tests towards the scans, and finds each join's keys among them.

use std::collections::BTreeSet;

use recursive::recursive;
use seamline_core::catalog::Kind;

use super::{JoinKind, Rel, Source};
use crate::scalar::{Comparison, Function, Id, Node, Scalar, Var};

fn reads_only(test: &Scalar, columns: &BTreeSet<Id>) -> bool {
    test.columns().is_subset(columns) && !test.is_volatile()
}

/// Takes the tests that read only those `columns` that are mere renamings, and puts them in the input's terms.
fn take_renamed(tests: &mut Vec<Scalar>, columns: &[(Var, Scalar)]) -> Vec<Scalar> {
    let renamed = columns.iter().filter(|(_, value)| value.as_var().is_some()).map(|(var, _)| var.id).collect();
    let mut taken = take(tests, &renamed);
    taken.iter_mut().for_each(|test| test.inline(columns));
    taken
}

fn take(tests: &mut Vec<Scalar>, columns: &BTreeSet<Id>) -> Vec<Scalar> {
    if columns.is_empty() { Vec::new() } else { tests.extract_if(.., |test| reads_only(test, columns)).collect() }
}

/// The keys that a test amounts to, if it equates something of each side.
fn as_keys(test: &Scalar, left: &BTreeSet<Id>, right: &BTreeSet<Id>) -> Option<Vec<(Scalar, Scalar)>> {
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

/// `(a AND b) OR (a AND c)` implies `a`, which may be a join's key.
fn implied(test: &Scalar) -> Vec<Scalar> {
    let Node::Call(Function::Or, choices) = &test.node else { return Vec::new() };
    let mut choices = choices.iter().map(|choice| choice.clone().conjuncts());
    let first = choices.next().unwrap_or_default().into_iter().filter(|test| !test.can_fail()).collect();
    choices.fold(first, |common: Vec<_>, choice| common.into_iter().filter(|test| choice.contains(test)).collect())
}

impl Rel {
    /// The rows of this that pass `tests`.
    #[recursive]
    pub(super) fn push(self, mut tests: Vec<Scalar>) -> Self {
        let pushed = match self {
            Self::Values(..) | Self::Scan(..) => self,
            Self::Filter(input, own) => {
                let common: Vec<_> = own.iter().flat_map(implied).collect();
                return input.push([common, own, tests].concat());
            }
            Self::Project(input, columns) => input.push(take_renamed(&mut tests, &columns)).project(columns),
            Self::Aggregate { input, keys, aggregates } => {
                input.push(take_renamed(&mut tests, &keys)).aggregate(keys, aggregates)
            }
            Self::Union(columns, inputs) => {
                let shared = take(&mut tests, &columns.iter().map(|var| var.id).collect());
                let inputs = inputs.into_iter().map(|input| {
                    let own: Vec<_> =
                        columns.iter().copied().zip(input.columns().into_iter().map(Scalar::from)).collect();
                    input.push(take_renamed(&mut shared.clone(), &own))
                });
                let inputs = inputs.collect();
                Self::Union(columns, inputs)
            }
            Self::Window(input, var, window) => {
                let partition = window.partition.iter().filter_map(|key| Some(key.as_var()?.id)).collect();
                Self::Window(Box::new(input.push(take(&mut tests, &partition))), var, window)
            }
            Self::Sort { input, order, offset, limit } => {
                Self::Sort { input: Box::new(input.push(Vec::new())), order, offset, limit }
            }
            Self::Join { kind: JoinKind::Inner, .. } => return self.order_joins(tests),
            Self::Join { left, right, kind, tests: mut own, .. } => {
                let (for_left, for_right) = match kind {
                    JoinKind::Left => (take(&mut tests, &left.ids()), take(&mut own, &right.ids())),
                    _ => Default::default(),
                };
                left.push(for_left).join_on_keys(kind, right.push(for_right), own)
            }
        };
        pushed.filter(tests)
    }

    /// Joins the inputs of a tree of inner joins in the order written, but puts off any that has no key yet.
    fn order_joins(self, outer: Vec<Scalar>) -> Self {
        let (mut inputs, mut tests) = (Vec::new(), Vec::new());
        self.flatten(&mut inputs, &mut tests);
        tests.extend(outer);
        let mut inputs: Vec<_> = inputs
            .into_iter()
            .map(|input| (take(&mut tests, &input.ids()), input))
            .map(|(own, input)| input.push(own))
            .collect();
        let mut joined = inputs.remove(0);
        while !inputs.is_empty() {
            let mut columns = joined.ids();
            let has_key = |ids: BTreeSet<Id>| tests.iter().any(|test| as_keys(test, &columns, &ids).is_some());
            let next = inputs.remove(inputs.iter().map(Self::ids).position(has_key).unwrap_or(0));
            columns.extend(next.ids());
            joined = joined.join_on_keys(JoinKind::Inner, next, take(&mut tests, &columns));
        }
        joined.filter(tests)
    }

    fn flatten(self, inputs: &mut Vec<Self>, tests: &mut Vec<Scalar>) {
        match self {
            Self::Join { left, right, kind: JoinKind::Inner, tests: own, .. } => {
                left.flatten(inputs, tests);
                right.flatten(inputs, tests);
                tests.extend(own);
            }
            other => inputs.push(other),
        }
    }

    fn join_on_keys(self, kind: JoinKind, other: Self, mut tests: Vec<Scalar>) -> Self {
        let (mut left, mut right, mut keys) = (self, other, Vec::new());
        let (left_ids, right_ids) = (left.ids(), right.ids());
        tests.retain(|test| as_keys(test, &left_ids, &right_ids).map(|found| keys.extend(found)).is_none());
        // The right input is the one that is looked up, so it should be the one with a single row for each key.
        let (left_keys, right_keys): (Vec<_>, Vec<_>) = keys.iter().cloned().unzip();
        if kind == JoinKind::Inner && left.is_unique(&left_keys) && !right.is_unique(&right_keys) {
            (left, right, keys) = (right, left, right_keys.into_iter().zip(left_keys).collect());
        }
        Self::Join { left: Box::new(left), right: Box::new(right), kind, keys, tests }
    }

    /// Whether it is known to have no two rows that agree in these values.
    fn is_unique(&self, values: &[Scalar]) -> bool {
        let has = |var: &Var| values.iter().any(|value| value.columns().contains(&var.id));
        match self {
            Self::Scan(Source::Relation(_, relation), columns) => match &relation.kind {
                Kind::Table { key } => !key.is_empty() && key.iter().all(|&index| has(&columns[index].0)),
                Kind::View(_) => false,
            },
            Self::Filter(input, _) | Self::Window(input, ..) | Self::Sort { input, .. } => input.is_unique(values),
            Self::Project(input, columns) => input.is_unique(
                &columns.iter().filter(|(var, _)| has(var)).map(|(_, value)| value.clone()).collect::<Vec<_>>(),
            ),
            Self::Aggregate { keys, .. } => keys.iter().all(|(var, _)| has(var)),
            _ => false,
        }
    }
}
