//! The security barrier for a *restricted* reader of a plain view: one who may not read all the tables beneath it.
//!
//! > **Invariant.** Nothing that such a reader writes decides whether a hidden row makes its statement fail.
//!
//! Beyond what [any barrier](super::security_barrier) does, that takes two things:
//!
//! * Only [leakproof](Scalar::is_leakproof) tests cross it, as no handler catches the limits on memory and time.
//! * No test crosses it to where the view's own expression may fail on a hidden row, as the reader could then ask, test by test, what that
//!   row holds. So the view's columns that can fail are computed last. If something else still can, the barrier is *opaque*.

use std::collections::BTreeSet;

use recursive::recursive;

use super::keys::reads_only;
use super::{Fence, JoinKind, Rel, keep};
use crate::scalar::{Function, Ids, Node, Scalar, Var};

/// The most calls in a value that is put off further, as each projection on the way may multiply them.
const MAX_DEFERRED_SIZE: usize = 1000;

/// The columns that have been left out of a relation, in terms of those that it has.
type Deferred = Vec<(Var, Scalar)>;

impl Rel {
    /// This query of a plain view, for a restricted reader.
    pub fn behind_restricting_barrier(self, ids: &mut Ids) -> Self {
        if !self.has(&|it| matches!(it, Self::Filter(..) | Self::Join { .. } | Self::Unnest(..))) {
            return self;
        }
        let columns = self.columns();
        let (mut rows, values) = match self {
            _ if self.may_fail_on_hidden_rows(false) => self.defer_failures(ids),
            Self::Project(input, values) => (*input, values),
            _ => (self, Vec::new()),
        };
        rows.compute_bounds_once(ids);
        let fence = if rows.may_fail_on_hidden_rows(false) { Fence::Opaque } else { Fence::Restricting };
        // The fence is beneath the view's list, so that any test of the reader's still guards what that computes.
        let value = |var: Var| values.iter().find(|it| it.0 == var).cloned().unwrap_or((var, var.into()));
        rows.extend(Vec::new()).fenced(ids, fence).project(columns.into_iter().map(value).collect())
    }

    /// Makes all restricting barriers opaque if the reader has a value that may grow but can't fail. A view computes such values
    /// before its joins, to sum them early.
    pub fn seal_against_growing_values(&mut self) {
        #[recursive]
        fn has_such_value(rel: &Rel) -> bool {
            let is_such = |part: &Scalar| !part.can_fail() && part.may_grow();
            !matches!(rel, Rel::Sort { fence: Fence::Restricting | Fence::Opaque, .. })
                && (rel.scalars().into_iter().any(|value| value.has_part(&is_such))
                    || rel.inputs().into_iter().any(has_such_value))
        }
        #[recursive]
        fn seal(rel: &mut Rel) {
            match rel {
                Rel::Sort { fence: fence @ Fence::Restricting, .. } => *fence = Fence::Opaque,
                _ => rel.inputs_mut().into_iter().for_each(seal),
            }
        }
        if self.has(&|it| matches!(it, Self::Sort { fence: Fence::Restricting, .. })) && has_such_value(self) {
            seal(self);
        }
    }

    /// Whether an expression that a pushed test may get beneath can fail on a row that is not shown. With `may_be_dropped`, an
    /// operator above may drop this one's rows.
    #[recursive]
    fn may_fail_on_hidden_rows(&self, may_be_dropped: bool) -> bool {
        let can_fail = || self.scalars().into_iter().any(Scalar::can_fail);
        match self {
            // No test gets into these.
            Self::Sort { fence, .. } if !self.is_fence() || *fence == Fence::Opaque => false,
            Self::Aggregate { keys, .. } if keys.is_empty() => false,
            Self::Recursion(_) | Self::Values(..) => false,
            _ if self.reads_only_clock() => false,
            Self::Filter(input, _) | Self::Unnest(input, ..) => can_fail() || input.may_fail_on_hidden_rows(true),
            Self::Join { left, right, kind, .. } => {
                can_fail()
                    || left.may_fail_on_hidden_rows(may_be_dropped || *kind == JoinKind::Inner)
                    || !right.is_one_aggregate() && right.may_fail_on_hidden_rows(true)
            }
            _ => {
                may_be_dropped && can_fail()
                    || self.inputs().into_iter().any(|input| input.may_fail_on_hidden_rows(may_be_dropped))
            }
        }
    }

    /// Whether it is computed from one aggregate of all rows, as the value of a subquery is.
    fn is_one_aggregate(&self) -> bool {
        match self {
            Self::Project(input, _) => input.is_one_aggregate(),
            _ => matches!(self, Self::Aggregate { keys, .. } if keys.is_empty()),
        }
    }

    /// Where a filter compares each row with the value of a subquery, computes that value once. It then fails for no row in particular.
    #[recursive]
    fn compute_bounds_once(&mut self, ids: &mut Ids) {
        self.inputs_mut().into_iter().for_each(|input| input.compute_bounds_once(ids));
        let Self::Filter(input, tests) = self else { return };
        let mut joins = &mut **input;
        while let Self::Join { left, right, kind, .. } = joins {
            let compared = tests.iter_mut().flat_map(|test| match &mut test.node {
                Node::Call(Function::Compare(_), sides) => &mut sides[..],
                _ => &mut [],
            });
            let is_of_subquery = *kind == JoinKind::Inner && right.is_one_aggregate();
            for side in compared.filter(|side| is_of_subquery && side.can_fail() && !side.columns().is_empty()) {
                if reads_only(side, &right.ids()) {
                    let bound = ids.define(side.clone());
                    *side = bound.0.into();
                    **right = std::mem::replace(&mut **right, Self::unit()).extend(vec![bound]);
                }
            }
            joins = left;
        }
    }

    /// The same rows without those columns that can fail and need not be computed yet.
    #[recursive]
    fn defer_failures(mut self, ids: &mut Ids) -> (Self, Deferred) {
        let (is_fence, mut deferred) = (self.is_fence(), Vec::new());
        let defer = |input: &mut Self, ids: &mut Ids| {
            let (rows, own) = std::mem::replace(input, Self::unit()).defer_failures(ids);
            *input = rows;
            own
        };
        match &mut self {
            Self::Project(input, columns) => {
                let below = defer(input, ids);
                columns.iter_mut().for_each(|(_, value)| value.inline(&below));
                let may_wait = |it: &Scalar| it.can_fail() && !it.is_volatile() && it.size() < MAX_DEFERRED_SIZE;
                deferred = columns.extract_if(.., |(_, value)| may_wait(value)).collect();
                // Under new ids, as the other side of a join may have a copy of these rows.
                let read = BTreeSet::from_iter(deferred.iter().flat_map(|(_, value)| value.columns()));
                for var in input.columns().into_iter().filter(|var| read.contains(&var.id)) {
                    columns.push(ids.define(var));
                    let copy = [(var, columns[columns.len() - 1].0.into())];
                    deferred.iter_mut().for_each(|(_, value)| value.inline(&copy));
                }
            }
            Self::Filter(input, tests) => {
                deferred = defer(input, ids);
                tests.iter_mut().for_each(|test| test.inline(&deferred));
            }
            Self::Sort { input, fence: Fence::Plain | Fence::SecurityBarrier | Fence::Restricting, .. } if is_fence => {
                deferred = defer(input, ids);
            }
            Self::Join { left, right, kind, tests, .. } if *kind != JoinKind::Full => {
                let is_open = matches!(kind, JoinKind::Inner | JoinKind::Left) && !right.is_one_aggregate();
                let mut of_right = if is_open { defer(right, ids) } else { Vec::new() };
                deferred = defer(left, ids);
                tests.iter_mut().for_each(|test| test.inline(&[&deferred[..], &of_right].concat()));
                if *kind == JoinKind::Left && !of_right.is_empty() {
                    let is_matched = ids.define(Scalar::boolean(true));
                    of_right.iter_mut().for_each(|(_, value)| *value = value.clone().only_if(is_matched.0.into()));
                    **right = std::mem::replace(&mut **right, Self::unit()).extend(vec![is_matched]);
                }
                deferred.extend(of_right);
            }
            _ => {
                for input in self.inputs_mut() {
                    let (mut columns, below) = (keep(input.columns()), defer(input, ids));
                    columns.iter_mut().for_each(|(_, value)| value.inline(&below));
                    *input = std::mem::replace(input, Self::unit()).project(columns);
                }
            }
        }
        (self, deferred)
    }
}
