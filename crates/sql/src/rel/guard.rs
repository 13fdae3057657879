//! Subqueries that can fail, under `CASE`, `COALESCE`, `AND` or `OR`.
//!
//! A subquery is joined to its outer query before the expression around it is evaluated. But it may raise an error only
//! for a row whose evaluation reaches it. The *guard* is the test for that. A correlated subquery is computed for the
//! domain of the rows that pass the guard, and an uncorrelated one only while some row does.
//!
//! A guard that can't read one of its conditions lets more rows through than reach the subquery. An error may then be one that
//! PostgreSQL wouldn't raise, so it is reported as `NOT_SUPPORTED`.

use std::collections::BTreeSet;

use recursive::recursive;
use seamline_core::Result;

use super::{JoinKind, Rel, Source, keep};
use crate::scalar::{Comparison, Function, Id, Ids, Node, Scalar, Var};

/// Finds the guard of some columns within expressions.
pub struct Reach<'a> {
    /// The columns of the subquery.
    pub columns: &'a BTreeSet<Id>,
    /// The columns that a guard can't read. A condition on them is taken to go either way.
    pub unknown: &'a BTreeSet<Id>,
    /// Whether it may read `random()`. A guard that is run may not, as it would draw other numbers than the query.
    pub reads_volatile: bool,
}

fn either(a: Scalar, b: Scalar) -> Scalar {
    match (a.as_literal().is_some(), b.as_literal().is_some()) {
        (true, _) if a == Scalar::boolean(true) => a,
        (true, _) => b,
        (_, true) => either(b, a),
        _ if a == b => a,
        _ => Scalar::test(Function::Or, vec![a, b]),
    }
}

impl Reach<'_> {
    /// A test that never fails, and is true of each row for which any of `scalars` reads the columns.
    pub fn guard(&self, scalars: &[&Scalar]) -> Scalar {
        scalars.iter().map(|scalar| self.of(scalar)).fold(Scalar::boolean(false), either).or_null()
    }

    /// Whether the guard may be true of a row that doesn't read the columns, as it has had to leave out a condition.
    pub fn is_loose(&self, scalars: &[&Scalar]) -> bool {
        let exact = Reach { columns: self.columns, unknown: &BTreeSet::new(), reads_volatile: true };
        self.guard(scalars) != exact.guard(scalars)
    }

    #[recursive]
    fn of(&self, scalar: &Scalar) -> Scalar {
        let never = Scalar::boolean(false);
        let Node::Call(function, arguments) = &scalar.node else {
            return Scalar::boolean(scalar.as_var().is_some_and(|var| self.columns.contains(&var.id)));
        };
        let until = |decides: fn(&Scalar) -> Scalar| {
            arguments.iter().rfold(never.clone(), |rest, argument| self.branch(decides(argument), never.clone(), rest))
        };
        match function {
            _ if scalar.columns().is_disjoint(self.columns) => never,
            Function::Or => until(Scalar::clone),
            Function::And => until(|test| test.clone().not()),
            Function::Coalesce => until(|value| value.is_null().not()),
            Function::Case => {
                let (branches, [otherwise]) = arguments.as_chunks() else { unreachable!("a CASE ends with its ELSE") };
                let branch = |rest, [when, then]: &[Scalar; 2]| self.branch(when.clone(), self.of(then), rest);
                branches.iter().rfold(self.of(otherwise), branch)
            }
            _ => arguments.iter().map(|argument| self.of(argument)).fold(never, either),
        }
    }

    /// The guard of a choice, given those of its two outcomes.
    fn branch(&self, when: Scalar, then: Scalar, otherwise: Scalar) -> Scalar {
        let read = when.columns();
        let is_unknown = when.is_volatile() && !self.reads_volatile || !read.is_disjoint(self.unknown);
        if then == otherwise || is_unknown || !read.is_disjoint(self.columns) {
            either(self.of(&when), either(then, otherwise))
        } else {
            when.choose(then, otherwise)
        }
    }
}

impl Scalar {
    /// The same value where `test` is true, and elsewhere NULL, without being evaluated.
    pub fn only_if(self, test: Self) -> Self {
        let null = Self::null(self.ty);
        test.choose(self, null)
    }

    /// A test without the conditions that [`Self::only_if`] has put it under. It is true wherever they and it are.
    pub fn without_guards(&self) -> &Self {
        match (&self.node, self.arguments()) {
            (Node::Call(Function::Case, _), [_, test, otherwise]) if otherwise.as_literal() == Some(None) => {
                test.without_guards()
            }
            _ => self,
        }
    }

    /// A test that never fails, and is true of the rows for which this does.
    pub fn fails(&self) -> Self {
        self.is_null().or_null().is_null()
    }

    /// A test that never fails, and passes the rows on which this test is true or fails.
    pub fn is_true_or_fails(&self) -> Self {
        Self::test(Function::IsTrue, vec![self.clone()]).or_null().or_else(Self::boolean(true))
    }

    /// Wraps it in a `handler` of its errors. It stays fit to be the key of a join.
    pub fn handle_errors(&mut self, handler: fn(Self) -> Self) {
        match &mut self.node {
            Node::Call(Function::Compare(_), sides) => sides.iter_mut().for_each(|side| side.handle_errors(handler)),
            _ => *self = handler(self.clone()),
        }
    }

    /// Whether it equates two things that are computed from columns, and so may be the key of a join.
    pub fn may_be_key(&self) -> bool {
        matches!(self.node, Node::Call(Function::Compare(Comparison::Equal | Comparison::Same), _))
            && self.arguments().iter().all(|side| !side.columns().is_empty())
    }
}

impl Rel {
    /// Whether some rows might make it fail.
    #[recursive]
    pub fn can_fail(&self) -> bool {
        let is_own = || self.scalars().into_iter().any(Scalar::can_fail) && !self.works_at_any_time();
        self.inputs().into_iter().any(Self::can_fail) || !matches!(self, Self::Values(..)) && is_own()
    }

    /// Whether it sorts rows or multiplies them, and so may cost much for each row of an outer query.
    #[recursive]
    pub fn is_costly(&self) -> bool {
        let is_own = match self {
            Self::Aggregate { aggregates, .. } => {
                aggregates.iter().any(|(_, call)| !call.order.is_empty() || call.function.is_ordered())
            }
            _ => matches!(self, Self::Window(..) | Self::Sort { .. } | Self::Unnest(..)),
        };
        is_own || self.inputs().into_iter().any(Self::is_costly)
    }

    /// Wraps each expression in a `handler` of its errors. It keeps its ids, and so breaks [ties](super::ties) as any other
    /// copy does.
    #[recursive]
    pub fn handle_errors(&mut self, handler: fn(Scalar) -> Scalar) {
        self.inputs_mut().into_iter().for_each(|input| input.handle_errors(handler));
        let wrap = |scalar: &mut Scalar| scalar.handle_errors(handler);
        match self {
            Self::Filter(_, tests) | Self::Join { tests, .. } => tests.iter_mut().for_each(wrap),
            Self::Project(_, columns) | Self::Unnest(_, _, columns) => {
                columns.iter_mut().for_each(|column| wrap(&mut column.1))
            }
            Self::Aggregate { keys, aggregates, .. } => {
                let operands = aggregates.iter_mut().flat_map(|(_, call)| call.operands());
                keys.iter_mut().map(|key| &mut key.1).chain(operands).for_each(wrap);
            }
            Self::Window(_, windows) => windows.iter_mut().flat_map(|(_, call)| call.operands()).for_each(wrap),
            Self::Sort { order, .. } => order.iter_mut().for_each(|sort| wrap(&mut sort.key)),
            Self::Values(..) | Self::Scan(..) | Self::Union(..) | Self::Recursion(_) => {}
        }
    }

    pub(super) fn reads_only_clock(&self) -> bool {
        match self {
            Self::Project(input, _) => input.reads_only_clock(),
            _ => matches!(self, Self::Scan(Source::Clock, _)),
        }
    }

    /// This subquery, in which the parts that can fail and read no column of `outer` are computed only while `outer` has
    /// rows. They may read a query further out, for each of whose rows that then holds.
    #[recursive]
    pub fn only_while(mut self, outer: &Self, ids: &mut Ids) -> Result<Self> {
        if !self.can_fail() || self.is_volatile() || outer.is_volatile() {
            return Ok(self);
        } else if self.free().is_disjoint(&outer.ids()) {
            self = self.with_joinable_clock(ids);
            let (is_open, columns) = (ids.define(Scalar::boolean(true)), keep(self.columns()));
            self.depend_on(is_open.0, outer, ids)?;
            return Ok(self.decorrelate(&outer.clone().project(vec![is_open]), None, ids)?.0.project(columns));
        }
        for input in self.row_inputs() {
            *input = std::mem::replace(input, Self::unit()).only_while(outer, ids)?;
        }
        self.gate_joins(outer, ids).map(|()| self)
    }

    /// The same for the one row of a comparison's bound. It is NULL while `outer`, which is not correlated, has no rows.
    pub fn row_only_while(self, outer: &Self, ids: &mut Ids) -> Result<Self> {
        Ok(Self::unit().join(JoinKind::Left, self.only_while(outer, ids)?, Vec::new()))
    }

    /// Has those parts of this operator that no test can hold back computed only while `outer` has rows: the bound of a
    /// comparison, the keys of a join, and the tests of a full join.
    fn gate_joins(&mut self, outer: &Self, ids: &mut Ids) -> Result<()> {
        let (columns, own) = (self.columns(), Vec::from_iter(self.inputs().into_iter().flat_map(Self::columns)));
        let (tests, is_full) = match self {
            Self::Join { right, kind: JoinKind::Compare(_), .. } => {
                if right.can_fail() && outer.free().is_empty() {
                    **right = std::mem::replace(&mut **right, Self::unit()).row_only_while(outer, ids)?;
                }
                return Ok(());
            }
            Self::Join { tests, kind, .. } => (tests, *kind == JoinKind::Full),
            Self::Filter(_, tests) => (tests, false),
            _ => return Ok(()),
        };
        let mut copies = Vec::<(Var, Var)>::new();
        for test in tests.iter_mut().filter(|test| is_full || test.may_be_key()) {
            let Node::Call(_, sides) = &mut test.node else { continue };
            let read = BTreeSet::from_iter(sides.iter().flat_map(Scalar::columns));
            let failing = BTreeSet::from_iter(sides.iter().filter(|side| side.can_fail()).flat_map(Scalar::columns));
            let gated = if is_full && test.can_fail() && !test.may_be_key() { read } else { failing };
            for &var in own.iter().filter(|var| gated.contains(&var.id)) {
                let known = copies.iter().find(|known| known.0 == var).map(|known| known.1);
                let copy = known.unwrap_or_else(|| ids.var(var.ty));
                copies.extend(known.is_none().then_some((var, copy)));
                test.inline(&[(var, copy.into())]);
            }
        }
        if !copies.is_empty() {
            self.inputs_mut().into_iter().for_each(|input| input.gate(&copies, outer, ids));
            *self = std::mem::replace(self, Self::unit()).project(keep(columns));
        }
        Ok(())
    }

    /// Adds those `copies` of columns that it has the originals of, as far below its inner joins as they can be. A copy is
    /// computed from rows that are there only while `outer` has any, and so nothing that reads it can be moved to other rows.
    #[recursive]
    fn gate(&mut self, copies: &[(Var, Var)], outer: &Self, ids: &mut Ids) {
        if let Self::Filter(..) | Self::Join { kind: JoinKind::Inner, .. } = self {
            return self.inputs_mut().into_iter().for_each(|input| input.gate(copies, outer, ids));
        }
        let (columns, computed) =
            (self.columns(), |var: Var| Scalar::call(Function::Coalesce, vec![var.into()], var.ty));
        let own = Vec::from_iter(copies.iter().filter(|it| columns.contains(&it.0)).map(|it| (it.1, computed(it.0))));
        if !own.is_empty() {
            let any = outer.clone().aggregate(vec![ids.define(Scalar::boolean(true))], Vec::new());
            let rows = std::mem::replace(self, Self::unit()).join(JoinKind::Inner, any, Vec::new());
            *self = rows.project([keep(columns), own].concat());
        }
    }

    /// Its inputs, less the bound of a comparison, which must have one row and be uncorrelated.
    fn row_inputs(&mut self) -> Vec<&mut Self> {
        match self {
            Self::Join { left, kind: JoinKind::Compare(_), .. } => vec![left],
            _ => self.inputs_mut(),
        }
    }

    /// Makes each expression that can fail read `column`, so that it is evaluated only above a join to that. It has a row
    /// while `outer` has any.
    #[recursive]
    fn depend_on(&mut self, column: Var, outer: &Self, ids: &mut Ids) -> Result<()> {
        self.row_inputs().into_iter().try_for_each(|input| input.depend_on(column, outer, ids))?;
        match self {
            Self::Filter(..) | Self::Join { .. } => {
                self.hold_tests(column);
                self.hold_outer_keys(column);
            }
            Self::Project(_, columns) | Self::Unnest(_, _, columns) => {
                hold(columns.iter_mut().map(|it| &mut it.1), column)
            }
            Self::Aggregate { keys, aggregates, .. } => {
                let operands = aggregates.iter_mut().flat_map(|(_, call)| call.operands());
                hold(keys.iter_mut().map(|key| &mut key.1).chain(operands), column);
            }
            Self::Window(_, windows) => hold(windows.iter_mut().flat_map(|(_, call)| call.operands()), column),
            Self::Values(..) | Self::Scan(..) | Self::Union(..) | Self::Sort { .. } | Self::Recursion(_) => {}
        }
        self.gate_joins(outer, ids)
    }

    /// Keeps this operator's tests that can fail from being pushed below a join to `column`. The keys of joins are left
    /// as they are, as without them all pairs would be formed.
    pub(super) fn hold_tests(&mut self, column: Var) {
        let own = BTreeSet::from_iter(self.inputs().into_iter().flat_map(Self::ids));
        let (tests, is_of_join) = match self {
            Self::Filter(input, tests) => (tests, matches!(**input, Self::Join { .. })),
            Self::Join { kind: JoinKind::Inner | JoinKind::Left | JoinKind::Mark(_), tests, .. } => (tests, true),
            _ => return,
        };
        let is_key = |test: &Scalar| test.may_be_key() && (is_of_join || !test.columns().is_subset(&own));
        hold(tests.iter_mut().filter(|test| !is_key(test)), column);
    }

    /// The same for the side of a key that reads only a query further out. The test stays a key.
    fn hold_outer_keys(&mut self, column: Var) {
        let own = BTreeSet::from_iter(self.inputs().into_iter().flat_map(Self::ids));
        let (Self::Filter(_, tests) | Self::Join { tests, .. }) = self else { return };
        for test in tests.iter_mut().filter(|test| test.may_be_key()) {
            let Node::Call(_, sides) = &mut test.node else { unreachable!("a key is a comparison") };
            hold(sides.iter_mut().filter(|side| side.columns().is_disjoint(&own)), column);
        }
    }
}

fn hold<'a>(scalars: impl Iterator<Item = &'a mut Scalar>, column: Var) {
    let always = Scalar::from(column).compare(Comparison::Same, column.into());
    scalars.filter(|scalar| scalar.can_fail()).for_each(|scalar| *scalar = scalar.clone().only_if(always.clone()));
}
