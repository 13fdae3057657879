//! Subqueries in expressions. Each becomes a relation with at most one match for a row, and a join to it.
//!
//! A view's `now()` is such a subquery too, with one row. Joined to all rows, a value that keeps changing would change
//! them all. So a view asks only how each row compares with it: see [`JoinKind::Compare`].

use std::collections::BTreeSet;

use seamline_core::{Result, SqlState};
use sqlparser::ast::{Expr, Query};

use super::aggregate::{Operands, expand};
use super::folds::Folds;
use super::unnest;
use crate::bind::{Binder, MAX_OPERATORS, bounded};
use crate::error::{refuse, unsupported};
use crate::rel::{Aggregate, Broadcasts, JoinKind, JoinPlanner, Reach, Rel, Source};
use crate::scalar::{Arrays, Comparison, Fold, Function, Id, Ids, Node, Scalar, Var};
use crate::statistics::Statistics;
use crate::value::Type;

/// The longest chain of subqueries in which each is guarded by the result of the one before. A guard copies the
/// subqueries that it reads, so each link at least doubles the plan. Beyond this, guards read stand-ins, which can't fail.
const MAX_GUARD_DEPTH: usize = 4;
/// The largest plan with stand-ins. One that would be larger does without, and computes such a subquery for more rows.
const MAX_OPERATORS_WITH_STAND_INS: usize = MAX_OPERATORS / 2;

const LOOSE_GUARD: &str = "a subquery failed, perhaps for a row that doesn't reach it. Guarding a subquery beside random(), or \
    by so long a chain of others, is not supported; guard the expression inside the subquery";

#[derive(Clone)]
pub struct Subquery {
    pub rel: Rel,
    /// It is `Inner` for those that always have just one row.
    pub kind: JoinKind,
    /// What a match needs, beside whatever `rel` reads of the row.
    pub tests: Vec<Scalar>,
    /// In the condition of an outer join, a test of whether the row is in a pair that reaches it.
    is_paired: Option<Scalar>,
}

impl Subquery {
    /// The columns that it adds to a row.
    pub fn ids(&self) -> BTreeSet<Id> {
        self.kind.columns(&self.rel).iter().map(|var| var.id).collect()
    }

    pub fn reads(&self) -> BTreeSet<Id> {
        self.tests.iter().flat_map(Scalar::columns).chain(self.rel.free()).collect()
    }

    /// If it is a comparison with a bound, makes it a subquery like any other with the same result.
    fn compare_row_by_row(&mut self) {
        let JoinKind::Compare(sign) = self.kind else { return };
        let sides = self.tests.remove(0).arguments().to_vec();
        let holds = |comparison| sides[0].clone().compare(comparison, sides[1].clone());
        let otherwise = holds(Comparison::Greater).choose(number(1), number(0).only_if(holds(Comparison::Equal)));
        let value = holds(Comparison::Less).choose(number(-1), otherwise);
        (self.rel, self.kind) = (self.rel.clone().project(vec![(sign, value)]), JoinKind::Left);
    }

    /// One that never fails, and gives a row the same result unless this one fails for it. A guard may as well read that, as
    /// a row that reaches a failure fails the query whatever later guards say.
    fn stand_in(&self) -> Self {
        let mut copy = Self { is_paired: None, ..self.clone() };
        copy.handle_errors(Scalar::or_null);
        copy
    }

    /// For one that may be computed for rows that don't reach it, where its errors would be wrong answers.
    fn refuse_errors(&mut self) {
        self.handle_errors(|scalar| scalar.unsupported_on_error(LOOSE_GUARD));
    }

    fn handle_errors(&mut self, handler: fn(Scalar) -> Scalar) {
        self.rel.handle_errors(handler);
        self.tests.iter_mut().for_each(|test| test.handle_errors(handler));
    }

    /// With this `rel` in place of its own, which these tests match to the outer rows.
    fn decorrelated(self, (rel, same): (Rel, Vec<Scalar>)) -> Self {
        Self { rel, tests: [self.tests, same].concat(), ..self }
    }

    fn join_to(&self, outer: Rel) -> Rel {
        outer.join(self.kind, self.rel.clone(), self.tests.clone())
    }
}

/// A subquery that is ready to be joined to its outer query.
struct Decorrelated {
    subquery: Subquery,
    /// How deep copies of other subqueries are nested in it, counting itself.
    depth: usize,
    /// Whether it is a stand-in with a guard of its own. No other stand-in's guard reads it, so that those don't nest.
    is_guarded_stand_in: bool,
}

/// `rel` joined to just those `earlier` subqueries that it takes to have the columns `read`, and their greatest depth.
fn with_those_read(rel: &Rel, earlier: &[Decorrelated], mut read: BTreeSet<Id>) -> (Rel, usize) {
    let mut needed = Vec::new();
    for candidate in earlier.iter().rev() {
        if !candidate.subquery.ids().is_disjoint(&read) {
            read.extend(candidate.subquery.reads());
            needed.push(candidate);
        }
    }
    let depth = needed.iter().map(|it| it.depth).max().unwrap_or(0);
    (needed.iter().rfold(rel.clone(), |outer, it| it.subquery.join_to(outer)), depth)
}

/// The expressions for which some subqueries are joined.
struct Uses<'a> {
    scalars: &'a [&'a Scalar],
    /// The same as one test, if they are the tests of a filter. Then each guards the correlated subqueries of the next.
    conjunction: Option<Scalar>,
    /// The columns that they read and the rows at hand lack, other than those of outer queries.
    unknown: BTreeSet<Id>,
}

impl Uses<'_> {
    /// The guard of `subqueries[index]`, if that can fail and some rows may not reach it. It reads no `unknown` column.
    fn guard(&self, subqueries: &[Subquery], index: usize, unknown: &BTreeSet<Id>) -> Option<Scalar> {
        let (own, columns) = (&subqueries[index], &fallible_columns(subqueries, index)?);
        let reach = Reach { columns, unknown: &(unknown | &self.unknown), reads_volatile: false };
        let guard = match self.conjunction.as_ref().filter(|_| !own.rel.free().is_empty()) {
            Some(test) => reach.guard(&[test]),
            None => reach.guard(self.scalars),
        };
        let guard = own.is_paired.clone().unwrap_or(guard);
        (guard != Scalar::boolean(true)).then_some(guard)
    }

    /// Whether that guard leaves out a condition.
    fn is_loose(&self, subqueries: &[Subquery], index: usize, unknown: &BTreeSet<Id>) -> bool {
        fallible_columns(subqueries, index).is_some_and(|columns| {
            Reach { columns: &columns, unknown: &(unknown | &self.unknown), reads_volatile: false }
                .is_loose(self.scalars)
        })
    }
}

/// If `subqueries[index]` can fail: its columns, and those of the later ones that read them.
fn fallible_columns(subqueries: &[Subquery], index: usize) -> Option<BTreeSet<Id>> {
    let own = &subqueries[index];
    let mut columns = (own.rel.can_fail() || own.tests.iter().any(Scalar::can_fail)).then(|| own.ids())?;
    for later in &subqueries[index + 1..] {
        if !later.reads().is_disjoint(&columns) {
            columns.extend(later.ids());
        }
    }
    Some(columns)
}

fn count_of<const N: usize>(values: [Scalar; N]) -> Aggregate {
    Aggregate::of(Fold::Count, values.into())
}

fn number(value: i64) -> Scalar {
    Scalar::literal(Type::BigInt, value)
}

/// What lies below the projections at the top of `rel`, and `value` in its terms.
fn unprojected(rel: &Rel, mut value: Scalar) -> (&Rel, Scalar) {
    match rel {
        Rel::Project(input, columns) if !columns.iter().any(|column| column.1.is_volatile()) && value.size() < 100 => {
            value.inline(columns);
            unprojected(input, value)
        }
        _ => (rel, value),
    }
}

/// Where only truth counts, `x IN (...)` needn't tell false from NULL.
fn whether_true(test: Scalar) -> Scalar {
    let unknown_or_false = [Scalar::null(Type::Boolean), Scalar::boolean(false)];
    match (&test.node, test.arguments()) {
        (Node::Call(Function::EagerOr, _), [found, Scalar { node: Node::Call(Function::Case, branches), .. }])
            if branches[1..] == unknown_or_false =>
        {
            found.clone()
        }
        _ => test,
    }
}

impl Binder<'_> {
    /// The time of the epoch that a view is at.
    pub(in crate::bind) fn clock(&mut self) -> Scalar {
        if let Some(known) = self.known_clock() {
            return known.into();
        }
        let now = self.ids.var(Type::TimestampTz);
        self.set_aside(Rel::Scan(Source::Clock, vec![(now, 0)]), JoinKind::Inner, Vec::new());
        now.into()
    }

    fn known_clock(&mut self) -> Option<Var> {
        self.scope().subqueries.iter().find_map(|subquery| match &subquery.rel {
            Rel::Scan(Source::Clock, columns) => Some(columns[0].0),
            _ => None,
        })
    }

    /// Whether a value is computed from that time alone, in a view or in a read that stands for one.
    pub(in crate::bind) fn is_of_clock(&mut self, value: &Scalar) -> bool {
        value.is_unfolded() || self.known_clock().is_some_and(|now| value.columns() == BTreeSet::from([now.id]))
    }

    fn set_aside(&mut self, rel: Rel, kind: JoinKind, tests: Vec<Scalar>) {
        self.scope().subqueries.push(Subquery { rel, kind, tests, is_paired: None });
    }

    /// A comparison of two keys, of which one may come from a subquery with just one row.
    pub(in crate::bind) fn compare_keys(&mut self, left: Scalar, comparison: Comparison, right: Scalar) -> Scalar {
        if self.in_view && comparison != Comparison::Same {
            for (value, comparison, bound) in [(&left, comparison, &right), (&right, comparison.flip(), &left)] {
                if let Some(sign) = self.sign(value, bound) {
                    let test = Scalar::from(sign).compare(comparison, number(0));
                    // The sign is computed for all rows and ignores errors. They are raised here, where SQL would.
                    return if value.can_fail() { value.is_null().choose(Scalar::null(test.ty), test) } else { test };
                }
            }
        }
        left.compare(comparison, right)
    }

    /// A column that says how `value` compares with `bound`, if that comes from one row alone.
    fn sign(&mut self, value: &Scalar, bound: &Scalar) -> Option<Var> {
        let (read, subqueries) = (bound.columns(), &self.scopes.last()?.subqueries);
        let source = subqueries.iter().find(|it| it.kind == JoinKind::Inner && read.is_subset(&it.ids()));
        let source = source.filter(|source| !read.is_empty() && value.columns().is_disjoint(&source.ids()))?;
        let value = value.clone().or_null();
        let known = subqueries.iter().find_map(|known| match (known.kind, &known.rel) {
            (JoinKind::Compare(sign), Rel::Project(_, own)) if own[0].1 == *bound => {
                (known.tests[0].arguments()[0] == value).then_some(sign)
            }
            _ => None,
        });
        if known.is_some() {
            return known;
        }
        let (sign, bound) = (self.ids.var(Type::BigInt), self.ids.define(bound.clone()));
        let test = value.compare(Comparison::Equal, bound.0.into());
        self.set_aside(source.rel.clone().project(vec![bound]), JoinKind::Compare(sign), vec![test]);
        Some(sign)
    }

    /// Values computed from aggregates over all rows of `rel`. `compute` is given a way to get each.
    fn summarize<T>(&mut self, rel: Rel, compute: impl FnOnce(&mut dyn FnMut(Aggregate) -> Scalar) -> T) -> T {
        let mut aggregates = Vec::new();
        let columns = compute(&mut |aggregate| {
            let var = self.ids.var(aggregate.ty());
            let column = aggregate.or_of_nothing(var);
            aggregates.push((var, aggregate));
            column
        });
        let whole = self.summary(rel.clone(), Vec::new(), aggregates.clone());
        if whole.free().is_empty() {
            self.set_aside(whole, JoinKind::Inner, Vec::new());
        } else {
            // With a key, it needs no rows for the outer values that have none.
            let key = self.ids.define(Scalar::boolean(true));
            let keyed = self.summary(rel, vec![key], aggregates);
            self.set_aside(keyed, JoinKind::Left, Vec::new());
        }
        columns
    }

    fn summary(&mut self, rel: Rel, keys: Vec<(Var, Scalar)>, aggregates: Vec<(Var, Aggregate)>) -> Rel {
        match aggregates.iter().any(|(_, call)| call.function.is_ordered()) {
            true => self.group_once(rel, keys, aggregates),
            false => rel.aggregate(keys, aggregates),
        }
    }

    /// Whether `rel` has a row for which the second of each pair equals the first.
    pub(super) fn has_match(&mut self, rel: Rel, pairs: Vec<(Scalar, Scalar)>) -> Scalar {
        if pairs.is_empty() && rel.free().is_empty() {
            let count = self.summarize(rel, |column| column(count_of([])));
            return self.compare_keys(count, Comparison::Greater, number(0));
        }
        let (outer, mut keys): (Vec<_>, Vec<_>) =
            pairs.into_iter().map(|(outer, own)| (outer, self.ids.define(own))).unzip();
        let tests =
            outer.into_iter().zip(&keys).map(|(outer, key)| outer.compare(Comparison::Equal, key.0.into())).collect();
        let (mark, always) = self.ids.define(Scalar::boolean(true));
        if self.in_view {
            self.set_aside(rel.project(keys), JoinKind::Mark(mark), tests);
            return mark.into();
        }
        // A read holds the subquery's rows in memory, so it keeps each once.
        keys.push((mark, always));
        self.set_aside(rel.aggregate(keys, Vec::new()), JoinKind::Left, tests);
        Scalar::from(mark).is_null().not()
    }

    pub(in crate::bind) fn exists(&mut self, query: &Query) -> Result<Scalar> {
        let table = self.query(query)?;
        Ok(self.has_match(table.rel, Vec::new()))
    }

    /// `ARRAY(...)`.
    pub(in crate::bind) fn array_subquery(&mut self, query: &Query) -> Result<Scalar> {
        let mut table = self.query(query)?;
        let [var] = table.vars()[..] else {
            return Err(SqlState::SYNTAX_ERROR.error("subquery must return only one column"));
        };
        let (ty, order) = (var.ty.array()?, table.rel.expose_order(&mut self.ids));
        let element = Scalar::call(Function::Arrays(Arrays::Quote), vec![var.into()], Type::Text);
        let operands = Operands { values: vec![element], order, list: Some(ty), breaks_lines: false };
        let array =
            self.summarize(table.rel, |column| expand("array_agg", operands, Folds { distinct: false, column }));
        Ok(array?.or_else(Scalar::literal(ty, "{}")))
    }

    pub(in crate::bind) fn scalar_subquery(&mut self, query: &Query) -> Result<Scalar> {
        let table = self.query(query)?;
        let [var] = table.vars()[..] else {
            return Err(SqlState::SYNTAX_ERROR.error("subquery must return only one column"));
        };
        let (below, mut value) = unprojected(&table.rel, var.into());
        if below.is_unit() && !value.columns().is_empty() {
            return Ok(value);
        } else if matches!(below, Rel::Sort { limit: Some(..=1), .. }) && !table.rel.free().is_empty() {
            let (own, value) = self.ids.define(var);
            self.set_aside(table.rel.project(vec![(own, value)]), JoinKind::Left, Vec::new());
            return Ok(own.into());
        } else if let Rel::Aggregate { input, keys, aggregates } = below
            && keys.is_empty()
            && aggregates.iter().any(|(var, _)| value.columns().contains(&var.id))
        {
            let columns = self.summarize((**input).clone(), |column| {
                Vec::from_iter(aggregates.iter().map(|(var, call)| (*var, column(call.clone()))))
            });
            value.inline(&columns);
            return Ok(value);
        }
        Ok(self.summarize(table.rel, |column| {
            let is_alone = Scalar::test(Function::AtMostOne, vec![column(count_of([]))]);
            is_alone.choose(Aggregate::extreme(Fold::Min, var.into(), column), Scalar::null(var.ty))
        }))
    }

    /// True if the comparison is true for some row; if not, NULL if it is NULL for some row; if not, false.
    pub(in crate::bind) fn any(&mut self, left: &Expr, comparison: Comparison, query: &Query) -> Result<Scalar> {
        let left = if let Expr::Tuple(row) = unnest(left) { self.exprs(row)? } else { vec![self.expr(left)?] };
        let table = self.query(query)?;
        let is_volatile = table.rel.is_volatile() || left.iter().any(|value| value.clone().settle().is_volatile());
        if left.len() != table.columns.len() {
            return Err(SqlState::SYNTAX_ERROR.error(format!(
                "subquery has too {} columns",
                if left.len() < table.columns.len() { "many" } else { "few" }
            )));
        }
        refuse([
            (left.len() > 1 && comparison != Comparison::Equal, "a row with ANY or ALL"),
            (is_volatile, "random() on either side of IN, ANY or ALL with a subquery"),
        ])?;
        let pairs = left
            .into_iter()
            .zip(table.vars())
            .map(|(left, own)| self.comparable(comparison, left, Scalar::from(own).into()));
        let pairs: Vec<_> = pairs.collect::<Result<_>>()?;
        let matched = (comparison == Comparison::Equal).then(|| self.has_match(table.rel.clone(), pairs.clone()));
        let (found, unknown) = if let [(outer, own)] = pairs.as_slice() {
            // An inequality holds for some row if it holds for the least or the greatest.
            let folds: &[Fold] = match comparison {
                Comparison::Equal | Comparison::Same => &[],
                Comparison::Less | Comparison::AtMost => &[Fold::Max],
                Comparison::Greater | Comparison::AtLeast => &[Fold::Min],
                Comparison::NotEqual => &[Fold::Min, Fold::Max],
            };
            let (rows, values, extremes) = self.summarize(table.rel, |column| {
                let extremes =
                    Vec::from_iter(folds.iter().map(|&fold| Aggregate::extreme(fold, own.clone(), &mut *column)));
                (column(count_of([])), column(count_of([own.clone()])), extremes)
            });
            let beats = extremes.into_iter().map(|extreme| self.compare_keys(outer.clone(), comparison, extreme));
            let beats = Vec::from_iter(beats);
            let found =
                matched.unwrap_or_else(|| Scalar::test(Function::IsTrue, vec![Scalar::test(Function::EagerOr, beats)]));
            // 2 with a NULL, 1 with any other row, or else 0: unlike the counts, that seldom changes.
            let exceeds = |other| rows.clone().compare(Comparison::Greater, other);
            let doubt = exceeds(values).choose(number(2), exceeds(number(0)).choose(number(1), number(0)));
            (found, self.compare_keys(outer.is_null().choose(number(0), number(1)), Comparison::Less, doubt))
        } else {
            (matched.expect("rows are compared only by ="), self.may_match(table.rel, &pairs))
        };
        Ok(Scalar::test(
            Function::EagerOr,
            vec![found, unknown.choose(Scalar::null(Type::Boolean), Scalar::boolean(false))],
        ))
    }

    /// The subqueries that are needed to compute these expressions from the columns `present`, in order.
    fn needed<'s>(&mut self, present: &BTreeSet<Id>, scalars: impl IntoIterator<Item = &'s Scalar>) -> Vec<Subquery> {
        let (mut read, mut needed) = (BTreeSet::from_iter(scalars.into_iter().flat_map(Scalar::columns)), Vec::new());
        // One may read those that were met before it.
        for subquery in self.scope().subqueries.iter().rev() {
            let own = subquery.ids();
            if !own.is_disjoint(&read) && own.is_disjoint(present) {
                read.extend(subquery.reads());
                needed.insert(0, subquery.clone());
            }
        }
        needed
    }

    /// `rel`, joined to the subqueries that these expressions read.
    pub(in crate::bind) fn attach<'s>(
        &mut self,
        rel: Rel,
        scalars: impl IntoIterator<Item = &'s Scalar>,
    ) -> Result<Rel> {
        if self.scope().subqueries.is_empty() {
            return Ok(rel);
        }
        let scalars = Vec::from_iter(scalars);
        let needed = self.needed(&rel.ids(), scalars.iter().copied());
        self.join_subqueries(rel, needed, Uses { scalars: &scalars, conjunction: None, unknown: BTreeSet::new() })
    }

    fn join_subqueries(&mut self, rel: Rel, pending: Vec<Subquery>, uses: Uses) -> Result<Rel> {
        let choices: [fn(&Rel) -> bool; 2] = [|_| true, |rel| !rel.is_costly()];
        for gets_stand_in in choices {
            if pending.len() > MAX_GUARD_DEPTH
                && let Ok(joined) = self.join_in_turn(rel.clone(), pending.clone(), &uses, gets_stand_in)
                && joined.extent().0 <= MAX_OPERATORS_WITH_STAND_INS
            {
                return Ok(joined);
            }
        }
        self.join_in_turn(rel, pending, &uses, |_| false)
    }

    fn join_in_turn(
        &mut self,
        rel: Rel,
        mut pending: Vec<Subquery>,
        uses: &Uses,
        gets_stand_in: fn(&Rel) -> bool,
    ) -> Result<Rel> {
        let (mut joined, mut earlier) = (rel.clone(), Vec::<Decorrelated>::new());
        while !pending.is_empty() {
            let mut unknown = BTreeSet::from_iter(pending.iter().flat_map(Subquery::ids));
            // An ELSE is bound before its conditions, but their subqueries have to be joined before its own.
            let is_due = |&index: &usize| {
                let guard = uses.guard(&pending, index, &BTreeSet::new()).map(|guard| guard.columns());
                pending[index].reads().is_disjoint(&unknown) && guard.unwrap_or_default().is_disjoint(&unknown)
            };
            let next = (0..pending.len()).find(is_due).unwrap_or(0);
            unknown.extend(earlier.iter().filter(|it| it.depth >= MAX_GUARD_DEPTH).flat_map(|it| it.subquery.ids()));
            let guard = uses.guard(&pending, next, &unknown);
            let is_loose = pending[next].is_paired.is_none() && uses.is_loose(&pending, next, &unknown);
            // A costly stand-in is kept from the rows that plainly don't reach it.
            unknown.extend(earlier.iter().filter(|it| it.is_guarded_stand_in).flat_map(|it| it.subquery.ids()));
            let loose_guard = pending[next].rel.is_costly().then(|| uses.guard(&pending, next, &unknown)).flatten();
            let mut subquery = pending.remove(next);
            // The bound of a comparison can't depend on a query further out, as whether it is reached then does.
            let is_correlated = |guard: &Scalar| !joined.clone().filter(vec![guard.clone()]).free().is_empty();
            if subquery.rel.can_fail() && guard.as_ref().is_some_and(is_correlated) {
                subquery.compare_row_by_row();
            }
            let reads = subquery.rel.free().into_iter().chain(guard.iter().flat_map(Scalar::columns));
            let (outer, depth) = with_those_read(&rel, &earlier, reads.collect());
            let needs_stand_in = guard.is_some() && depth + 1 >= MAX_GUARD_DEPTH && gets_stand_in(&subquery.rel);
            let stand_in = needs_stand_in.then(|| subquery.stand_in());
            if is_loose || guard.is_some() && (outer.is_volatile() || subquery.rel.is_volatile()) {
                subquery.refuse_errors();
            }
            let is_for_all = guard.is_none() && subquery.kind == JoinKind::Left && subquery.tests.is_empty();
            let windowed = self
                .with_planner(|planner, ids| subquery.rel.beside_bands(&joined, planner.filter(|_| is_for_all)?, ids));
            let own = match guard {
                Some(guard) => self.decorrelate_guarded(&mut subquery, &outer, guard)?,
                None => self.decorrelate(std::mem::replace(&mut subquery.rel, Rel::unit()), &outer)?,
            };
            let subquery = subquery.decorrelated(own);
            joined = bounded(windowed.unwrap_or_else(|| subquery.join_to(joined)))?;
            earlier.push(match stand_in {
                Some(stand_in) => self.decorrelate_stand_in(stand_in, &rel, &earlier, loose_guard)?,
                None => Decorrelated { subquery, depth: depth + 1, is_guarded_stand_in: false },
            });
        }
        Ok(joined)
    }

    /// A stand-in for the rows of `rel`, or for those that pass a `guard`. That saves work, and adds nothing to its depth.
    fn decorrelate_stand_in(
        &mut self,
        stand_in: Subquery,
        rel: &Rel,
        earlier: &[Decorrelated],
        guard: Option<Scalar>,
    ) -> Result<Decorrelated> {
        let (own, is_guarded_stand_in) = (stand_in.rel.clone(), guard.is_some());
        let (outer, depth) = with_those_read(rel, earlier, own.free());
        let own = match guard {
            Some(guard) => {
                let (outer, _) = with_those_read(rel, earlier, &own.free() | &guard.columns());
                self.for_domain(own, &outer.filter(vec![guard]))?
            }
            None => self.decorrelate(own, &outer)?,
        };
        Ok(Decorrelated { subquery: stand_in.decorrelated(own), depth: depth + 1, is_guarded_stand_in })
    }

    /// Like [`Self::decorrelate`], for a subquery that may fail only for the rows of `outer` that pass `guard`.
    fn decorrelate_guarded(
        &mut self,
        Subquery { rel, kind, tests, .. }: &mut Subquery,
        outer: &Rel,
        guard: Scalar,
    ) -> Result<(Rel, Vec<Scalar>)> {
        for test in tests.iter_mut().filter(|test| test.can_fail()) {
            let [value, own] = test.arguments() else { unreachable!("IN compares two values") };
            *test = value.clone().only_if(guard.clone()).compare(Comparison::Equal, own.clone());
        }
        let (rel, reached) = (rel.clone(), outer.clone().filter(vec![guard.clone()]));
        let may_lift = self.in_view && !outer.is_volatile() && !rel.is_volatile();
        match kind {
            _ if !rel.can_fail() => self.decorrelate(rel, outer),
            JoinKind::Compare(_) | JoinKind::Inner => Ok((rel.row_only_while(&reached, &mut self.ids)?, Vec::new())),
            _ if may_lift && let Some(lifted) = rel.clone().lift_guarded(&outer.ids(), &guard, &mut self.ids) => {
                Ok(lifted)
            }
            _ => {
                let rel = rel.only_while(&reached, &mut self.ids)?;
                self.for_domain(rel, &reached)
            }
        }
    }

    /// A subquery for all rows of `outer` at once, and the tests that match its rows to theirs. A read often wants it
    /// for few rows, which is what the domain is good at.
    pub(in crate::bind) fn decorrelate(&mut self, subquery: Rel, outer: &Rel) -> Result<(Rel, Vec<Scalar>)> {
        match self.in_view.then(|| subquery.clone().lift(&outer.ids(), &mut self.ids)).flatten() {
            Some(lifted) => Ok(lifted),
            None => self.for_domain(subquery, outer),
        }
    }

    /// The same, by way of the distinct values that the subquery reads of `outer`.
    fn for_domain(&mut self, subquery: Rel, outer: &Rel) -> Result<(Rel, Vec<Scalar>)> {
        self.with_planner(|planner, ids| subquery.decorrelate(outer, planner, ids))
    }

    /// Calls `plan` with what estimates rows, if this is a view.
    fn with_planner<T>(&mut self, plan: impl FnOnce(Option<&JoinPlanner>, &mut Ids) -> T) -> T {
        let (catalog, unknown) = (self.context.catalog, Statistics::default());
        let planner =
            JoinPlanner { catalog, statistics: self.statistics.unwrap_or(&unknown), broadcasts: Broadcasts::Never };
        plan(self.in_view.then_some(&planner), &mut self.ids)
    }

    /// The rows of `rel` that pass. The tests without subqueries go first, so that those have less to do.
    pub(in crate::bind) fn filter(&mut self, rel: Rel, test: Scalar) -> Result<Rel> {
        let of_subqueries: BTreeSet<Id> = self.scope().subqueries.iter().flat_map(Subquery::ids).collect();
        let tests = test.conjuncts().into_iter().map(whether_true);
        let (plain, others): (Vec<_>, Vec<_>) = tests.partition(|test| test.columns().is_disjoint(&of_subqueries));
        let scalars = &Vec::from_iter(&others);
        let in_turn = others.iter().map(|test| Scalar::test(Function::IsTrue, vec![test.clone()]));
        let conjunction = (others.len() > 1).then(|| Scalar::test(Function::And, in_turn.collect()));
        let (needed, uses) =
            (self.needed(&rel.ids(), &others), Uses { scalars, conjunction, unknown: BTreeSet::new() });
        let rel = self.join_subqueries(rel.filter(plain), needed, uses)?;
        Ok(self.settled(rel).filter(others))
    }

    /// Forgets the subqueries that `rel` has. No later expression may share their columns, which a join can pad with
    /// NULLs and a grouping drops.
    fn settled(&mut self, rel: Rel) -> Rel {
        let present = rel.ids();
        self.scope().subqueries.retain(|subquery| subquery.ids().is_disjoint(&present));
        rel
    }

    /// Has the `subqueries` of one side of an outer join computed only while a row of the `other` side may reach them. This is
    /// for those that [`Self::guard_by_pairs`] has had to leave.
    fn guard_across(&mut self, subqueries: &mut [Subquery], other: &Rel, uses: Uses) -> Result<()> {
        for index in 0..subqueries.len() {
            let guard = uses.guard(subqueries, index, &BTreeSet::new());
            let Some(guard) = guard.filter(|_| subqueries[index].is_paired.is_none()) else { continue };
            let (Subquery { rel, kind, .. }, reached) = (&mut subqueries[index], other.clone().filter(vec![guard]));
            if rel.can_fail() && reached.free().is_empty() {
                *rel = match kind {
                    JoinKind::Compare(_) | JoinKind::Inner => rel.clone().row_only_while(&reached, &mut self.ids)?,
                    _ => rel.clone().only_while(&reached, &mut self.ids)?,
                };
            }
        }
        Ok(())
    }

    /// If the keys of an outer join all have subqueries, and others need guards by pairs, joins the former to their sides.
    /// [`Self::guard_by_pairs`] can then find the pairs by those keys.
    fn attach_keys(&mut self, sides: &mut [Rel; 2], of_side: &mut [Vec<Subquery>; 2], tests: &[Scalar]) -> Result<()> {
        let own = &sides[0].ids() | &sides[1].ids();
        let keys = Vec::from_iter(tests.iter().cloned().flat_map(Scalar::conjuncts).filter(Scalar::may_be_key));
        let of_keys = BTreeSet::from_iter(self.needed(&own, &keys).iter().flat_map(Subquery::ids));
        let is_of_key = |subquery: &Subquery| subquery.ids().is_subset(&of_keys);
        let scalars = &Vec::from_iter(tests);
        let uses = || Uses { scalars, conjunction: None, unknown: BTreeSet::new() };
        let (mut is_useful, mut is_safe) = (false, true);
        for (side, subqueries) in of_side.iter().enumerate() {
            let other =
                BTreeSet::from_iter(of_side[1 - side].iter().flat_map(Subquery::ids).chain(sides[1 - side].ids()));
            for (index, subquery) in subqueries.iter().enumerate() {
                let guard = uses().guard(subqueries, index, &BTreeSet::new());
                let is_by_pairs = guard.is_some_and(|guard| !guard.columns().is_disjoint(&other));
                is_useful |= is_by_pairs;
                is_safe &= !(is_by_pairs && is_of_key(subquery) || subquery.rel.is_volatile());
            }
        }
        if !is_useful || !is_safe || keys.iter().any(|key| key.columns().is_disjoint(&of_keys)) {
            return Ok(());
        }
        for (side, subqueries) in sides.iter_mut().zip(of_side) {
            let early = subqueries.extract_if(.., |subquery| is_of_key(subquery)).collect();
            *side = self.join_subqueries(side.clone(), early, uses())?;
        }
        Ok(())
    }

    /// Guards those `subqueries` of one side of an outer join whose guards read the other, by whether a row has a partner
    /// with which it reaches them. Returns that side with the columns that say so. `of_subqueries` has those of both sides.
    fn guard_by_pairs(
        &mut self,
        subqueries: &mut [Subquery],
        [own, other]: [&Rel; 2],
        tests: &[Scalar],
        of_subqueries: &BTreeSet<Id>,
    ) -> Result<Rel> {
        let reads = |test: &Scalar, side: &Rel| !test.columns().is_disjoint(&side.ids());
        let tests = tests.iter().cloned().flat_map(Scalar::conjuncts);
        let is_plain = |test: &Scalar| test.columns().is_disjoint(of_subqueries) && !test.is_volatile();
        let (mut plain, rest): (Vec<_>, Vec<_>) = tests.partition(is_plain);
        plain.iter_mut().for_each(|test| test.handle_errors(Scalar::or_null));
        // Without the join's key, this would form all pairs.
        let has_key = plain.iter().any(|test| test.may_be_key() && reads(test, own) && reads(test, other));
        if !has_key && rest.iter().any(Scalar::may_be_key) || own.is_volatile() || other.is_volatile() {
            return Ok(own.clone());
        }
        let uses = Uses { scalars: &Vec::from_iter(&rest), conjunction: None, unknown: of_subqueries.clone() };
        let mut marks = Vec::<(Scalar, Scalar)>::new();
        for index in 0..subqueries.len() {
            let guard = uses.guard(subqueries, index, &BTreeSet::new());
            let Some(guard) = guard.filter(|guard| reads(guard, other)) else { continue };
            if marks.iter().all(|(known, _)| *known != guard) {
                let partners = other.clone().filter(plain.iter().chain([&guard]).cloned().collect());
                // A plain test would make the mark's join an inner one, which may then be made by only some of its keys.
                let mark = self.has_match(partners, Vec::new());
                marks.push((guard.clone(), Scalar::call(Function::Coalesce, vec![mark], Type::Boolean)));
            }
            subqueries[index].is_paired = marks.iter().find(|(known, _)| *known == guard).map(|it| it.1.clone());
            if uses.is_loose(subqueries, index, &BTreeSet::new()) {
                subqueries[index].refuse_errors();
            }
        }
        self.attach(own.clone(), marks.iter().map(|it| &it.1))
    }

    /// A join whose tests may have subqueries. An outer join's are computed beforehand, each beside the side that it reads.
    pub(in crate::bind) fn join_on(&mut self, mut sides: [Rel; 2], kind: JoinKind, tests: Vec<Scalar>) -> Result<Rel> {
        let (tests, own) = (Vec::from_iter(tests.into_iter().map(whether_true)), sides.each_ref().map(Rel::ids));
        let needed = self.needed(&(&own[0] | &own[1]), &tests);
        if kind == JoinKind::Inner && !needed.is_empty() {
            let [left, right] = sides;
            return self.filter(left.join(kind, right, Vec::new()), Scalar::test(Function::And, tests));
        }
        let (mut present, mut of_side) = (own, [Vec::new(), Vec::new()]);
        for subquery in needed {
            let reads = subquery.reads();
            let side = [1, 0].into_iter().find(|side| reads.is_disjoint(&present[1 - side]));
            let side =
                side.ok_or_else(|| unsupported("in the condition of an outer join, a subquery that reads both sides"))?;
            present[side].extend(subquery.ids());
            of_side[side].push(subquery);
        }
        self.attach_keys(&mut sides, &mut of_side, &tests)?;
        let mut attach = |depth| self.attach_to_sides(sides.clone(), of_side.clone(), &tests, &BTreeSet::new(), depth);
        let is_small = |[left, right]: &[Rel; 2]| left.extent().0 + right.extent().0 <= MAX_OPERATORS_WITH_STAND_INS;
        let depths = (1..MAX_GUARD_DEPTH).rev().filter(|depth| *depth < of_side[0].len() + of_side[1].len());
        let guarded = depths.filter_map(|depth| attach(depth).ok()).find(is_small);
        // Fewer rounds don't always make a smaller plan.
        let [left, right] = guarded.map_or_else(|| attach(0).or_else(|_| attach(MAX_GUARD_DEPTH - 1)), Ok)?;
        Ok(self.settled(left.join(kind, right, tests)))
    }

    /// The `sides` of an outer join, each joined to its subqueries. The columns of `later` ones are not there yet.
    ///
    /// A guard by pairs reads only the sides. So the subqueries that it needs are joined first, in up to `depth` earlier rounds.
    fn attach_to_sides(
        &mut self,
        mut sides: [Rel; 2],
        mut of_side: [Vec<Subquery>; 2],
        tests: &[Scalar],
        later: &BTreeSet<Id>,
        depth: usize,
    ) -> Result<[Rel; 2]> {
        let early = (depth > 0).then(|| take_read_by_pairs(&sides, &mut of_side, tests, later)).flatten();
        let of_subqueries = later | &ids_of(of_side.iter().flatten());
        if let Some(early) = early {
            sides = self.attach_to_sides(sides, early, tests, &of_subqueries, depth - 1)?;
        }
        let present = [0, 1].map(|side| &(&sides[side].ids() | &ids_of(&of_side[side])) | later);
        let scalars = &Vec::from_iter(tests);
        let mut marked = [None, None];
        for (side, subqueries) in of_side.iter_mut().enumerate().filter(|(_, subqueries)| !subqueries.is_empty()) {
            let both = [&sides[side], &sides[1 - side]];
            marked[side] = Some(self.guard_by_pairs(subqueries, both, tests, &of_subqueries)?);
        }
        for (side, mut subqueries) in of_side.into_iter().enumerate().filter(|(_, subqueries)| !subqueries.is_empty()) {
            let other = &sides[1 - side];
            let unknown = &(&present[0] | &present[1]) - &other.ids();
            self.guard_across(&mut subqueries, other, Uses { scalars, conjunction: None, unknown })?;
            let uses = Uses { scalars, conjunction: None, unknown: present[1 - side].clone() };
            sides[side] = self.join_subqueries(marked[side].take().expect("it has subqueries"), subqueries, uses)?;
        }
        Ok(sides)
    }
}

fn ids_of<'a>(subqueries: impl IntoIterator<Item = &'a Subquery>) -> BTreeSet<Id> {
    subqueries.into_iter().flat_map(Subquery::ids).collect()
}

/// Takes out those subqueries of an outer join that the guards by pairs of the rest read, if they can be joined before the rest.
fn take_read_by_pairs(
    sides: &[Rel; 2],
    of_side: &mut [Vec<Subquery>; 2],
    tests: &[Scalar],
    later: &BTreeSet<Id>,
) -> Option<[Vec<Subquery>; 2]> {
    let uses = Uses { scalars: &Vec::from_iter(tests), conjunction: None, unknown: later.clone() };
    let (mut read, mut rest) = (BTreeSet::new(), Vec::new());
    for (side, subqueries) in of_side.iter().enumerate() {
        let other = &sides[1 - side].ids() | &ids_of(&of_side[1 - side]);
        for (index, subquery) in subqueries.iter().enumerate() {
            let guard = uses.guard(subqueries, index, &BTreeSet::new()).map(|it| it.columns()).unwrap_or_default();
            if !guard.is_disjoint(&other) {
                read.extend(&guard);
            }
            rest.push((subquery, &guard | &subquery.reads()));
        }
    }
    // One takes along what it or its guard reads. It takes its readers too, as the rows that reach them reach it.
    let mut taken = BTreeSet::new();
    while let Some(index) =
        rest.iter().position(|(it, _)| !it.ids().is_disjoint(&read) || !it.reads().is_disjoint(&taken))
    {
        let (subquery, needs) = rest.swap_remove(index);
        if subquery.rel.is_volatile() {
            return None;
        }
        taken.extend(subquery.ids());
        read.extend(needs);
    }
    let is_split = !taken.is_empty() && !rest.is_empty();
    is_split.then(|| of_side.each_mut().map(|all| all.extract_if(.., |it| it.ids().is_subset(&taken)).collect()))
}
