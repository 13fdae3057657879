//! Moves tests towards the scans.

use std::collections::BTreeSet;

use recursive::recursive;

use super::keys::{as_keys, take};
use super::order::join_all;
use super::{JoinKind, Rel};
use crate::scalar::{Function, Id, Node, Scalar, Var};

/// Takes the tests that read only those `columns` that are mere renamings or widenings, and puts them in the input's terms.
fn take_renamed(tests: &mut Vec<Scalar>, columns: &[(Var, Scalar)]) -> Vec<Scalar> {
    let renamed = columns
        .iter()
        .filter(|(_, value)| value.as_var().or(value.as_widened()).is_some())
        .map(|(var, _)| var.id)
        .collect();
    let mut taken = take(tests, &renamed);
    taken.iter_mut().for_each(|test| test.inline(columns));
    taken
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
            Self::Unnest(input, _, arrays) => {
                let own = take(&mut tests, &input.ids());
                input.push(own).unnest(arrays)
            }
            Self::Window(input, windows) => {
                let partition = windows[0].1.partition.iter().filter_map(|key| Some(key.as_var()?.id)).collect();
                Self::Window(Box::new(input.push(take(&mut tests, &partition))), windows)
            }
            Self::Sort { input, order, offset, limit, rank } => {
                Self::Sort { input: Box::new(input.push(Vec::new())), order, offset, limit, rank }
            }
            Self::Join { kind: JoinKind::Inner, .. } => {
                let (mut inputs, mut own) = (Vec::new(), Vec::new());
                self.flatten(&mut inputs, &mut own);
                return join_all(inputs, [own, tests].concat());
            }
            Self::Join { mut left, right, kind, tests: mut own, .. } => {
                if let Some(host) = left.host_for(kind, &right, &own) {
                    *host = std::mem::replace(host, Self::unit()).join(kind, *right, own);
                    return left.push(tests);
                }
                let (for_left, for_right) = match kind {
                    JoinKind::Left | JoinKind::Mark(_) => (take(&mut tests, &left.ids()), take(&mut own, &right.ids())),
                    JoinKind::Compare(_) => (take(&mut tests, &left.ids()), Vec::new()),
                    _ => Default::default(),
                };
                left.push(for_left).join_on_keys(kind, right.push(for_right), own)
            }
        };
        pushed.filter(tests)
    }

    /// The one input of inner joins within this that a mark or a comparison is about. It is likely to filter that input,
    /// and so is best done before them.
    fn host_for(&mut self, kind: JoinKind, right: &Self, tests: &[Scalar]) -> Option<&mut Self> {
        let (ids, right) = (self.ids(), right.ids());
        let is_plain = |test: &Scalar| as_keys(test, &ids, &right).is_some() && !test.can_fail();
        let is_cheap =
            matches!(kind, JoinKind::Compare(_)) || matches!(kind, JoinKind::Mark(_)) && tests.iter().all(is_plain);
        let read = &BTreeSet::from_iter(tests.iter().flat_map(Scalar::columns)) & &ids;
        if is_cheap && !read.is_empty() { self.innermost_with(&read) } else { None }
    }

    fn innermost_with(&mut self, read: &BTreeSet<Id>) -> Option<&mut Self> {
        match self {
            Self::Filter(input, _) => input.innermost_with(read),
            Self::Join { left, right, kind: JoinKind::Inner, .. } => {
                [left, right].into_iter().find(|side| read.is_subset(&side.ids())).map(|side| &mut **side)
            }
            Self::Join { left, kind, .. } if *kind != JoinKind::Full => left.innermost_with(read),
            _ => None,
        }
    }

    fn flatten(self, inputs: &mut Vec<Self>, tests: &mut Vec<Scalar>) {
        match self {
            Self::Join { left, right, kind: JoinKind::Inner, tests: own, .. } => {
                left.flatten(inputs, tests);
                right.flatten(inputs, tests);
                tests.extend(own);
            }
            Self::Join { mut left, right, kind, tests: own, keys } => match left.host_for(kind, &right, &own) {
                Some(host) => {
                    *host = std::mem::replace(host, Self::unit()).join(kind, *right, own);
                    left.flatten(inputs, tests);
                }
                None => inputs.push(Self::Join { left, right, kind, tests: own, keys }),
            },
            Self::Filter(input, own) if !own.iter().any(Scalar::is_volatile) => {
                input.flatten(inputs, tests);
                tests.extend(own.iter().flat_map(implied).collect::<Vec<_>>().into_iter().chain(own));
            }
            other => inputs.push(other),
        }
    }
}
