//! Moves tests towards the scans.

use std::collections::BTreeSet;

use recursive::recursive;

use super::clock_tests::is_held;
use super::infer::{across_equalities, common_to_choices, implied_for, rejects_nulls};
use super::keys::take;
use super::security_barrier::infallible_prefilters;
use super::{Fence, JoinKind, Rel, Source};
use crate::scalar::{Id, Node, Scalar, Var};

/// Those `columns` that are mere renamings or widenings.
fn renamed(columns: &[(Var, Scalar)]) -> BTreeSet<Id> {
    columns.iter().filter(|(_, value)| value.as_var().or(value.as_widened()).is_some()).map(|(var, _)| var.id).collect()
}

/// Takes the tests that read only [`renamed`] columns, and puts them in the input's terms.
fn take_renamed(tests: &mut Vec<Scalar>, columns: &[(Var, Scalar)]) -> Vec<Scalar> {
    let mut taken = take(tests, &renamed(columns));
    taken.iter_mut().for_each(|test| test.inline(columns));
    taken
}

/// `value`, with each call on constants replaced by its result.
#[recursive]
fn folded(value: Scalar) -> Scalar {
    match value.node {
        Node::Call(function, arguments) => {
            Scalar::call(function, arguments.into_iter().map(folded).collect(), value.ty)
        }
        _ => value,
    }
}

impl Rel {
    /// The rows of this that pass `tests`.
    #[recursive]
    pub(super) fn push(self, mut tests: Vec<Scalar>) -> Self {
        if !matches!(self, Self::Filter(..) | Self::Join { .. })
            && tests.iter().any(is_held)
            && (self.can_fail() || tests.iter().any(Scalar::can_fail))
        {
            let (held, others) = tests.into_iter().partition(is_held);
            return self.push(others).filter(held);
        }
        let (is_inner, is_fence) = (self.loses_padding_to(&tests), self.is_fence());
        let pushed = match self {
            Self::Values(..) | Self::Scan(..) => self,
            Self::Recursion(mut recursion) => {
                (recursion.base, recursion.step) = (recursion.base.push(Vec::new()), recursion.step.push(Vec::new()));
                Self::Recursion(recursion)
            }
            Self::Filter(input, own) => {
                let common: Vec<_> = own.iter().flat_map(common_to_choices).collect();
                return input.push([common, own, tests].concat());
            }
            Self::Project(input, columns) => {
                let constants = Vec::from_iter(columns.iter().filter(|(_, it)| it.as_literal().is_some()).cloned());
                let ids = constants.iter().map(|(var, _)| var.id).collect();
                let decided = Vec::from_iter(take(&mut tests, &ids).into_iter().flat_map(|mut test| {
                    test.inline(&constants);
                    folded(test).conjuncts()
                }));
                let below = take_renamed(&mut tests, &columns);
                tests.extend(decided);
                input.push(below).project(columns)
            }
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
                let (void, mut inputs): (Vec<_>, Vec<_>) = inputs.partition(Self::is_void);
                inputs.extend(void.into_iter().take(usize::from(inputs.is_empty())));
                if inputs.len() == 1 {
                    let own = inputs[0].columns().into_iter().map(Scalar::from);
                    return inputs.remove(0).project(columns.into_iter().zip(own).collect()).filter(tests);
                }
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
            // Its input may cost any amount, and even its errors are not raised.
            Self::Sort { input, limit: Some(0), .. } if input.reads_only_plain_tables() => {
                let nulls = input.columns().into_iter().map(|var| Scalar::null(var.ty)).collect();
                Self::Values(input.columns(), vec![nulls]).filter(vec![Scalar::boolean(false)])
            }
            Self::Sort { input, order, offset, limit, rank, has_many_rows, mut fence } => {
                let is_let_in = |test: &Scalar| fence != Fence::Restricting || test.is_leakproof();
                let is_open = is_fence && fence != Fence::Opaque;
                let may_cross =
                    |test: &mut Scalar| is_open && !test.can_fail() && !test.is_volatile() && is_let_in(test);
                let mut below = Vec::from_iter(tests.extract_if(.., may_cross));
                if let (Fence::SecurityBarrier | Fence::Restricting, Self::Project(_, columns)) = (fence, &*input) {
                    let renamed = renamed(columns);
                    below.extend(tests.iter().flat_map(|test| infallible_prefilters(test, &renamed)).filter(is_let_in));
                }
                // No later pass moves a test beneath a projection, so such a fence has done its work.
                if is_open && fence != Fence::Stored && matches!(*input, Self::Project(..)) {
                    return input.push(below).filter(tests);
                }
                if !below.is_empty() {
                    fence = Fence::Plain;
                }
                Self::Sort { input: Box::new(input.push(below)), order, offset, limit, rank, has_many_rows, fence }
            }
            Self::Join { kind: JoinKind::Inner, .. } => {
                let (mut inputs, mut own) = (Vec::new(), Vec::new());
                self.flatten(&mut inputs, &mut own);
                tests = [own, tests].concat();
                // An outer join is an inner one if the joins above it drop its padded rows.
                while let Some(place) = inputs.iter().position(|input| input.loses_padding_to(&tests)) {
                    let Self::Join { left, right, tests: own, .. } = inputs.remove(place) else {
                        unreachable!("an outer join")
                    };
                    let (later, mut found) = (inputs.split_off(place), Vec::new());
                    left.join(JoinKind::Inner, *right, own).flatten(&mut inputs, &mut found);
                    inputs.extend(later);
                    tests.splice(..0, found);
                }
                tests.extend(across_equalities(&tests));
                let inputs = inputs.into_iter().map(|input| {
                    let ids = input.ids();
                    let mut own = take(&mut tests, &ids);
                    own.extend(tests.iter().filter_map(|test| implied_for(test, &ids)));
                    input.push(own)
                });
                // The planner of joins finds their keys among the tests that are left.
                inputs.reduce(|left, right| left.join_on_keys(JoinKind::Inner, right, Vec::new())).expect("two inputs")
            }
            Self::Join { left, right, tests: own, .. } if is_inner => {
                return left.join(JoinKind::Inner, *right, own).push(tests);
            }
            Self::Join { left, right, kind, tests: mut own, .. } => {
                let mut for_left = if kind == JoinKind::Full { Vec::new() } else { take(&mut tests, &left.ids()) };
                // A comparison with the clock makes an outer join an inner one, as it does in a read, and may then guard its condition.
                if let JoinKind::Compare(sign) = kind
                    && tests.iter().any(|test| rejects_nulls(test, &[sign.id].into()))
                    && left.has(&|it| matches!(it, Self::Join { kind: JoinKind::Left, tests, .. } if tests.iter().any(Scalar::can_fail)))
                {
                    for_left.push(own[0].arguments()[0].is_null().not());
                }
                let mut for_right = Vec::new();
                if let JoinKind::Left | JoinKind::Mark(_) = kind {
                    let mut inferred = across_equalities(&[&own[..], &for_left].concat());
                    for_right = [take(&mut own, &right.ids()), take(&mut inferred, &right.ids())].concat();
                }
                left.push(for_left).join_on_keys(kind, right.push(for_right), own)
            }
        };
        pushed.filter(tests)
    }

    /// Whether it is an outer join, none of whose padded rows pass `tests`.
    fn loses_padding_to(&self, tests: &[Scalar]) -> bool {
        let is_rejected = |side: &Self| tests.iter().any(|test| rejects_nulls(test, &side.ids()));
        let loses_all = match self {
            Self::Join { right, kind: JoinKind::Left, .. } => is_rejected(right),
            Self::Join { left, right, kind: JoinKind::Full, .. } => is_rejected(left) && is_rejected(right),
            _ => false,
        };
        loses_all && !tests.iter().any(Scalar::can_fail)
    }

    /// Adds the inputs and the tests of the inner joins at its top.
    pub(super) fn flatten(self, inputs: &mut Vec<Self>, tests: &mut Vec<Scalar>) {
        match self {
            Self::Join { left, right, kind: JoinKind::Inner, tests: own, .. } => {
                left.flatten(inputs, tests);
                right.flatten(inputs, tests);
                tests.extend(own.iter().flat_map(common_to_choices).collect::<Vec<_>>().into_iter().chain(own));
            }
            Self::Filter(input, own) if !own.iter().any(Scalar::is_volatile) => {
                input.flatten(inputs, tests);
                tests.extend(own.iter().flat_map(common_to_choices).collect::<Vec<_>>().into_iter().chain(own));
            }
            other => inputs.push(other),
        }
    }

    /// Whether it plainly has no rows.
    pub(super) fn has_no_rows(&self) -> bool {
        match self {
            Self::Filter(_, tests) if tests.contains(&Scalar::boolean(false)) => true,
            Self::Filter(input, _) | Self::Project(input, _) => input.has_no_rows(),
            _ => false,
        }
    }

    /// Whether it plainly has no rows, and may be left out. A view or a followed table is read even for no rows, as that
    /// may have to fail.
    fn is_void(&self) -> bool {
        self.has_no_rows() && self.reads_only_plain_tables()
    }

    /// Whether all that it reads are tables that clients write, which can always be read.
    #[recursive]
    pub(super) fn reads_only_plain_tables(&self) -> bool {
        match self {
            Self::Scan(Source::Relation(_, relation), _) => relation.view().is_none() && relation.source.is_none(),
            _ => self.inputs().into_iter().all(Self::reads_only_plain_tables),
        }
    }
}
