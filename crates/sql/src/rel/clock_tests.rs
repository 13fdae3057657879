//! Where the tests that read `now()` meet their rows, which decides the errors that they raise and that they guard against.
//!
//! In a read the time is a constant, so such a test is pushed to its table. In a view the time comes from a join, above which the test
//! stays. Two rules bring those together:
//!
//! * A view fails wherever its query does. So a test that can fail is checked as early as the read checks it. If it fails at any time or
//!   at none, a copy without the clock does that. If not, the tests themselves move, and the joins with the clock follow them.
//! * A read that stands for a view, as that of `VERIFY` does, fails wherever the view does. There the time is
//!   [unfolded](Scalar::unfolded), and a test that has not moved is *held*: it guards nothing that the view computes before it.

use std::collections::{BTreeMap, BTreeSet};

use recursive::recursive;

use super::keys::reads_only;
use super::{JoinKind, Rel, Source, keep};
use crate::scalar::{Comparison, Function, Id, Ids, Node, Scalar, Var};

/// The joins with the clock whose tests are on the move, by the id of the column that each adds: its kind and its right input.
/// In those tests, a parameter with that id stands for the column. Its argument, if any, is the value that is compared.
#[derive(Default)]
pub(super) struct MovingClocks(BTreeMap<Id, (JoinKind, Rel)>);

/// Whether a test is held.
pub(super) fn is_held(test: &Scalar) -> bool {
    test.has_part(&Scalar::is_unfolded)
}

/// Whether the failures of `value` depend on a part that `is_time`.
#[recursive]
fn fails_by_time(value: &Scalar, is_time: &impl Fn(&Scalar) -> bool) -> bool {
    let Node::Call(function, arguments) = &value.node else { return false };
    let is_lazy = matches!(function, Function::And | Function::Or | Function::Case | Function::Coalesce);
    let mut guarded = arguments.iter().skip_while(|argument| !argument.has_part(is_time)).skip(1);
    value.can_fail()
        && value.has_part(is_time)
        && (value.can_fail_itself()
            || is_lazy && guarded.any(Scalar::can_fail)
            || arguments.iter().any(|argument| fails_by_time(argument, is_time)))
}

fn is_placeholder(value: &Scalar) -> bool {
    matches!(value.node, Node::Call(Function::Parameter(_), _))
}

/// A placeholder in `value` that has no other within it.
#[recursive]
fn innermost_placeholder(value: &Scalar) -> Option<&Scalar> {
    value.arguments().iter().find_map(innermost_placeholder).or(is_placeholder(value).then_some(value))
}

impl Rel {
    /// Prepares those tests for being pushed down.
    #[recursive]
    pub(super) fn place_clock_tests(&mut self, moving: &mut MovingClocks) {
        if let Self::Join { right, kind: JoinKind::Left, tests, .. } = self {
            let (own, of_clock) = (right.ids(), right.clock_columns(tests));
            let is_time = |part: &Scalar| part.is_unfolded() || part.as_var().is_some_and(|it| of_clock.contains(&it));
            let is_own = |test: &Scalar| test.has_part(&is_time) && reads_only(test, &own);
            if tests.iter().any(|test| is_own(test) && test.can_fail()) {
                let own = tests.extract_if(.., |test| is_own(test)).collect();
                **right = std::mem::replace(&mut **right, Self::unit()).filter(own);
            }
        }
        self.place_own_clock_tests(false, moving);
        self.inputs_mut().into_iter().for_each(|input| input.place_clock_tests(moving));
    }

    /// Moves all tests of the clock in it that can be moved, whether or not they can fail.
    #[recursive]
    fn move_clock_tests(&mut self, moving: &mut MovingClocks) {
        self.inputs_mut().into_iter().for_each(|input| input.move_clock_tests(moving));
        self.place_own_clock_tests(true, moving);
    }

    fn place_own_clock_tests(&mut self, must_move: bool, moving: &mut MovingClocks) -> Option<()> {
        let Self::Filter(input, tests) = self else { return None };
        let of_clock = input.clock_columns(tests);
        let is_time = |part: &Scalar| part.is_unfolded() || part.as_var().is_some_and(|it| of_clock.contains(&it));
        let timed = Vec::from_iter(tests.iter().filter(|test| test.has_part(&is_time)).cloned());
        (timed.iter().any(|test| must_move || test.can_fail()) && !timed.iter().any(Scalar::is_volatile))
            .then_some(())?;
        let (mut rows, mut joins) = ((**input).clone(), Vec::new());
        rows.take_clock_joins(&of_clock, &mut joins);
        // Another test of the clock may guard these in a read, so it must go where they go.
        let has_inner_tests = rows.reads_time(&[]);
        if has_inner_tests && !must_move {
            rows.move_clock_tests(moving);
        }
        (!rows.reads_time(&of_clock)).then_some(())?;

        if let [test] = &timed[..]
            && !(must_move || has_inner_tests || fails_by_time(test, &is_time))
        {
            let mut timeless = test.clone();
            timeless.replace(&|part| is_time(part).then(|| Scalar::null(part.ty)));
            tests.push(timeless.is_null().choose(Scalar::boolean(true), Scalar::boolean(true)));
            return Some(());
        }
        let mut moved = tests.clone();
        for (var, _, _, compared) in &joins {
            let placeholder = Scalar { ty: var.ty, node: Node::Call(Function::Parameter(var.id), compared.clone()) };
            moved.iter_mut().for_each(|test| test.inline(&[(*var, placeholder.clone())]));
        }
        // Beneath a grouping, all rows would be stored in order of time, and not just the groups.
        let is_timed = |test: &&Scalar| test.has_part(&|part| part.is_unfolded() || is_placeholder(part));
        (!rows.has_group_key(moved.iter().filter(is_timed).flat_map(Scalar::columns).collect())).then_some(())?;
        moved.iter_mut().for_each(|it| it.replace(&|part| part.is_unfolded().then(|| part.arguments()[0].clone())));
        moving.0.extend(joins.into_iter().map(|(var, kind, clock, _)| (var.id, (kind, clock))));
        let (rows, nulls) = (rows.filter(moved), Vec::from_iter(of_clock.iter().map(|&it| (it, Scalar::null(it.ty)))));
        *self = if nulls.is_empty() { rows } else { rows.extend(nulls) };
        Some(())
    }

    /// Joins the clock to the rows of each test that has moved.
    #[recursive]
    pub(super) fn join_moved_clocks(&mut self, moving: &MovingClocks, ids: &mut Ids) {
        if moving.0.is_empty() {
            return;
        }
        self.inputs_mut().into_iter().for_each(|input| input.join_moved_clocks(moving, ids));
        let Self::Filter(input, tests) = self else { return };
        if !tests.iter().any(Scalar::has_parameters) {
            return;
        }
        // The tests of joins stay with them. Above any other input, the clock guards the tests that can fail.
        let (columns, is_join) = (keep(input.columns()), matches!(**input, Self::Join { .. }));
        let is_early = |test: &mut Scalar| !test.has_parameters() && (is_join || !test.can_fail());
        let mut early = Vec::from_iter(tests.extract_if(.., is_early));
        early.extend(tests.iter().filter(|test| !test.has_parameters()).map(Scalar::is_true_or_fails));
        let (mut rows, mut tests) = (std::mem::replace(&mut **input, Self::unit()).filter(early), tests.clone());
        while let Some(placeholder) = tests.iter().find_map(innermost_placeholder).cloned() {
            let Node::Call(Function::Parameter(id), compared) = &placeholder.node else { unreachable!("just found") };
            let (mut kind, clock) = moving.0[id].clone();
            if let JoinKind::Compare(sign) = &mut kind {
                *sign = ids.var(sign.ty);
            }
            let (bound, column) = (clock.columns()[0], kind.columns(&clock)[0]);
            let keys = compared.iter().map(|value| value.clone().compare(Comparison::Equal, bound.into()));
            rows = rows.join_on_keys(kind, clock, keys.collect());
            tests.iter_mut().for_each(|test| test.replace(&|part| (*part == placeholder).then(|| column.into())));
        }
        // The projection keeps the planner from putting other joins before these.
        *self = rows.filter(tests).project(columns);
    }

    /// The column that this adds to its left input, if it is a join with the clock.
    pub(super) fn clock_column(&self) -> Option<Var> {
        #[recursive]
        fn is_clock(rel: &Rel) -> bool {
            match rel {
                Rel::Project(input, _) | Rel::Aggregate { input, .. } => is_clock(input),
                _ => matches!(rel, Rel::Scan(Source::Clock, _)),
            }
        }
        match self {
            Self::Join { right, kind: JoinKind::Compare(sign), .. } if is_clock(right) => Some(*sign),
            Self::Join { right, kind: JoinKind::Inner, tests, .. } if is_clock(right) && tests.is_empty() => {
                <[Var; 1]>::try_from(right.columns()).ok().map(|[time]| time)
            }
            _ => None,
        }
    }

    /// The columns that `tests` read of the joins with the clock at its top.
    fn clock_columns(&self, tests: &[Scalar]) -> Vec<Var> {
        let read = BTreeSet::from_iter(tests.iter().flat_map(Scalar::columns));
        let joins =
            std::iter::successors(Some(self), |it| if let Self::Join { left, .. } = it { Some(&**left) } else { None });
        joins.filter_map(Self::clock_column).filter(|var| read.contains(&var.id)).collect()
    }

    /// Takes out the joins that add these `columns`, from the top down. Each comes with its column, and the value that it compares.
    #[recursive]
    fn take_clock_joins(&mut self, columns: &[Var], taken: &mut Vec<(Var, JoinKind, Self, Vec<Scalar>)>) {
        let column = self.clock_column().filter(|var| columns.contains(var));
        let Self::Join { left, right, kind, tests, .. } = self else { return };
        let Some(column) = column else { return left.take_clock_joins(columns, taken) };
        taken.push((column, *kind, (**right).clone(), tests.iter().map(|it| it.arguments()[0].clone()).collect()));
        *self = std::mem::replace(left, Self::unit());
        self.take_clock_joins(columns, taken);
    }

    /// Whether it reads the clock, or one of these `columns` of it.
    fn reads_time(&self, columns: &[Var]) -> bool {
        let is_time = |part: &Scalar| part.is_unfolded() || part.as_var().is_some_and(|it| columns.contains(&it));
        self.has(&|it| {
            matches!(it, Self::Scan(Source::Clock, _)) || it.scalars().iter().any(|it| it.has_part(&is_time))
        })
    }

    /// Whether any of these `columns` is a copy of a key of a grouping, beneath which no join drops rows.
    #[recursive]
    fn has_group_key(&self, columns: BTreeSet<Id>) -> bool {
        match self {
            Self::Aggregate { input, keys, .. } => {
                keys.iter().any(|key| columns.contains(&key.0.id))
                    && !input.has(&|it| matches!(it, Self::Join { .. } | Self::Unnest(..)))
            }
            Self::Project(input, own) => {
                let copied = own.iter().filter(|it| columns.contains(&it.0.id)).filter_map(|it| it.1.as_var());
                input.has_group_key(copied.map(|var| var.id).collect())
            }
            Self::Union(_, inputs) => inputs.iter().any(|input| input.has_group_key(input.ids())),
            _ => self.inputs().into_iter().any(|input| input.has_group_key(columns.clone())),
        }
    }
}
