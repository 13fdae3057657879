//! Comparisons of rows with an aggregate of their own group, such as `fare > 2 * avg(fare)` in each city.
//!
//! Every change moves its group's aggregate, so a join would test all of the group's rows again. Instead a
//! [comparison](JoinKind::Compare) gives each row its sign, which changes only for the rows that the bound passes. The join stays,
//! but no longer needs the aggregate, and a filter before it drops the rows whose signs rule them out.
//!
//! A bound is then computed for every group, so its errors are ignored there. A group for which it fails is not *sound*: it keeps its
//! aggregates, and its rows are tested as the query says.

use std::collections::BTreeSet;

use recursive::recursive;
use seamline_core::plan::Plan;

use super::keys::reads_only;
use super::small_groups::rows_per_key;
use super::tolerances::is_beyond_tolerance;
use super::unique::covers;
use super::{Broadcasts, JoinKind, JoinMethod, JoinPlanner, Rel, Source, keep};
use crate::scalar::{Comparison, Function, Id, Ids, Node, Scalar, Var};
use crate::statistics::Statistics;
use crate::value::Type;

/// Up to this many rows in a group, testing them all again is cheaper than keeping them in order.
const MAX_RETESTED_ROWS: f64 = 256.0;
/// Each bound stores the rows once more.
const MAX_BOUNDS: usize = 4;
/// The most operators that the groups may have, as each bound copies them.
const MAX_COPIED_OPERATORS: usize = 100;
/// The size of expressions up to which they are put into one another.
const MAX_INLINED_SIZE: usize = 100;

/// The sides of a comparison between a value of a row and a bound that reads only the columns of its `group`.
fn sides<'a>(test: &'a Scalar, group: &BTreeSet<Id>) -> Option<(&'a Scalar, Comparison, &'a Scalar)> {
    let Node::Call(Function::Compare(comparison), sides) = &test.node else { return None };
    let fits = |&(value, _, bound): &(&Scalar, _, &Scalar)| {
        is_of(bound, group) && !value.columns().is_empty() && value.columns().is_disjoint(group) && !value.is_volatile()
    };
    let is_ordered = *comparison != Comparison::Same && sides[0].ty.data_type() == sides[1].ty.data_type();
    let ways = [(&sides[0], *comparison, &sides[1]), (&sides[1], comparison.flip(), &sides[0])];
    ways.into_iter().find(fits).filter(|_| is_ordered)
}

fn is_of(value: &Scalar, group: &BTreeSet<Id>) -> bool {
    !value.columns().is_empty() && reads_only(value, group)
}

/// Adds the parts of `scalar` that seldom change when its `group` does: comparisons with it, and tests of it alone.
#[recursive]
fn find_steady(scalar: &Scalar, group: &BTreeSet<Id>, found: &mut Vec<Scalar>) {
    if sides(scalar, group).is_some() || scalar.ty == Type::Boolean && is_of(scalar, group) {
        found.extend((!found.contains(scalar)).then(|| scalar.clone()));
    } else {
        scalar.arguments().iter().for_each(|argument| find_steady(argument, group, found));
    }
}

/// Whether some `tests` compare a row with the columns of its `group`.
pub(super) fn has_bound(tests: &[Scalar], group: &BTreeSet<Id>) -> bool {
    let mut steady = Vec::new();
    tests.iter().for_each(|test| find_steady(test, group, &mut steady));
    steady.iter().any(|part| sides(part, group).is_some())
        || tests.iter().any(|test| is_beyond_tolerance(test, group).is_some())
}

/// Whether these are a relation's `rows`, of which many share their `keys` or may come to.
#[recursive]
pub(super) fn has_large_groups(rows: &Rel, mut keys: Vec<Scalar>, statistics: &Statistics) -> bool {
    match rows {
        Rel::Scan(Source::Relation(..), _) => {
            rows_per_key(rows, keys, statistics).is_none_or(|rows| rows > MAX_RETESTED_ROWS)
        }
        Rel::Project(input, columns) if keys.iter().all(|key| key.size() < MAX_INLINED_SIZE) => {
            keys.iter_mut().for_each(|key| key.inline(columns));
            has_large_groups(input, keys, statistics)
        }
        Rel::Filter(..) | Rel::Join { .. } => {
            let has_keys = |input: &&Rel| keys.iter().all(|key| reads_only(key, &input.ids()));
            rows.inputs().into_iter().find(has_keys).is_some_and(|it| has_large_groups(it, keys, statistics))
        }
        _ => false,
    }
}

impl Rel {
    /// Rewrites each such comparison of a view. Returns whether there was any.
    #[recursive]
    pub(super) fn compare_with_moving_bounds(&mut self, planner: &JoinPlanner, ids: &mut Ids) -> bool {
        let mut is_changed = self.with_signs(planner, ids).map(|signed| *self = signed).is_some();
        let mut rest = vec![self];
        if is_changed {
            // What has just been made compares the rows of unsound groups, and must stay so.
            while !matches!(rest[0], Self::Join { .. }) {
                rest = rest.remove(0).inputs_mut();
            }
        }
        rest.remove(0)
            .inputs_mut()
            .into_iter()
            .for_each(|it| is_changed |= it.compare_with_moving_bounds(planner, ids));
        is_changed
    }

    /// The same rows, if this is a join with such comparisons in its tests, or in a filter or a projection right above it.
    fn with_signs(&self, planner: &JoinPlanner, ids: &mut Ids) -> Option<Self> {
        let Above { mut columns, mut filter, input: join } = Above::of(self);
        let &Self::Join {
            ref left,
            ref right,
            kind: kind @ (JoinKind::Inner | JoinKind::Left),
            ref keys,
            ref tests,
            method,
        } = join
        else {
            return None;
        };
        let is_to_groups = |groups: &Self, keys: &[(Scalar, Scalar)]| {
            groups.has_aggregates() && covers(&groups.unique_keys(), keys.iter().map(|key| &key.1))
        };
        let swapped = Vec::from_iter(keys.iter().map(|(a, b)| (b.clone(), a.clone())));
        let (rows, groups, keys, is_broadcast) = match is_to_groups(right, keys) {
            true => (left, right, keys.clone(), method == JoinMethod::Broadcast),
            false if kind == JoinKind::Inner && is_to_groups(left, &swapped) => (right, left, swapped, false),
            false => return None,
        };
        let (mut tests, group, mut steady) = (tests.clone(), groups.ids(), Vec::new());
        let deciding = filter.iter().chain(tests.iter().filter(|_| kind == JoinKind::Inner));
        let implied = Vec::from_iter(deciding.filter_map(|test| is_beyond_tolerance(test, &group)));
        filter.extend(implied);
        tests.iter().chain(&filter).for_each(|test| find_steady(test, &group, &mut steady));

        // If the rows show an aggregate, they change with it anyway.
        let mut all_steady = steady.clone();
        columns.iter().for_each(|(_, value)| find_steady(value, &group, &mut all_steady));
        let moving = &group - &keys.iter().flat_map(|key| key.1.columns()).collect();
        let is_steady = |(_, value): &(_, Scalar)| {
            let mut rest = value.clone();
            rest.replace(&|part| all_steady.contains(part).then(|| Scalar::null(part.ty)));
            rest.columns().is_disjoint(&moving)
        };
        let steady = if columns.iter().all(is_steady) { all_steady } else { steady };
        let bound_count = steady.iter().filter_map(|part| sides(part, &group)).count();
        let pays = || {
            let keys = keys.iter().map(|key| key.0.clone()).collect();
            planner.broadcasts == Broadcasts::Always || has_large_groups(rows, keys, planner.statistics)
        };
        ((1..=MAX_BOUNDS).contains(&bound_count) && groups.extent().0 <= MAX_COPIED_OPERATORS && pays())
            .then_some(())?;

        let signed = Signed::new([rows, groups], &keys, steady, ids);
        // A row that fails the tests of an outer join goes on without its group, whatever its signs.
        let deciding = match kind {
            JoinKind::Inner => [&tests[..], &filter].concat(),
            _ if tests.is_empty() => filter.clone(),
            _ => Vec::new(),
        };
        let early = deciding.into_iter().filter_map(|test| signed.may_pass(test, &group)).collect();
        let values = columns.iter_mut().map(|column| &mut column.1);
        tests.iter_mut().chain(&mut filter).chain(values).for_each(|it| replace(it, &signed.exact));
        let (left, right) = (Box::new(signed.rows.filter(early)), Box::new(signed.groups));
        let method = if is_broadcast { JoinMethod::Broadcast } else { JoinMethod::Partitioned };
        Some(Self::Join { left, right, kind, keys, tests, method }.filter(filter).project(columns))
    }

    /// Whether it computes aggregates, or reads a view that does.
    #[recursive]
    fn has_aggregates(&self) -> bool {
        #[recursive]
        fn aggregates(plan: &Plan) -> bool {
            matches!(plan, Plan::Aggregate { aggregates, .. } if !aggregates.is_empty())
                || plan.inputs().into_iter().any(aggregates)
        }
        match self {
            Self::Aggregate { aggregates, .. } if !aggregates.is_empty() => true,
            Self::Scan(Source::Relation(_, relation), _) => relation.view().is_some_and(|view| aggregates(&view.plan)),
            _ => self.inputs().into_iter().any(Self::has_aggregates),
        }
    }
}

/// A relation as some `columns` of the rows of an `input` that pass a `filter`.
struct Above<'a> {
    columns: Vec<(Var, Scalar)>,
    filter: Vec<Scalar>,
    input: &'a Rel,
}

impl<'a> Above<'a> {
    fn of(rel: &'a Rel) -> Self {
        let (mut input, mut columns, mut filter) = (rel, keep(rel.columns()), Vec::new());
        if let Rel::Project(below, own) = input {
            (input, columns) = (below, own.clone());
        }
        if let Rel::Filter(below, own) = input {
            (input, filter) = (below, own.clone());
        }
        // A value that can fail is computed for every row, and still is if all tests read it.
        let is_tested = |var: &Var, filter: &[Scalar]| {
            !filter.is_empty() && filter.iter().all(|test| test.columns().contains(&var.id))
        };
        while let Rel::Project(below, own) = input
            && own.iter().all(|(var, value)| !value.can_fail() || is_tested(var, &filter))
            && filter.iter().chain(columns.iter().chain(own).map(|it| &it.1)).all(|it| it.size() < MAX_INLINED_SIZE)
        {
            filter.iter_mut().chain(columns.iter_mut().map(|it| &mut it.1)).for_each(|it| it.inline(own));
            input = below;
        }
        Self { columns, filter, input }
    }
}

/// The inputs of a join, with columns that stand for the steady parts of its expressions.
struct Signed {
    rows: Rel,
    groups: Rel,
    /// Each comparison with the test of its sign, which is the same unless that is NULL.
    by_signs: Vec<(Scalar, Scalar)>,
    /// Each part with what always is the same, after the join.
    exact: Vec<(Scalar, Scalar)>,
}

impl Signed {
    fn new([rows, groups]: [&Rel; 2], keys: &[(Scalar, Scalar)], steady: Vec<Scalar>, ids: &mut Ids) -> Self {
        let group = groups.ids();
        let of_group = |part: &Scalar| sides(part, &group).map_or(part, |sides| sides.2).clone();
        let succeeds = |part| of_group(part).is_null().or_null().is_null().not();
        let is_sound = ids.define(Scalar::all(steady.iter().map(succeeds).collect()).expect("a bound"));
        let if_sound = |then: Scalar, otherwise: Scalar| Scalar::from(is_sound.0).choose(then, otherwise);
        let (mut added, mut unsound) = (Vec::new(), Vec::new());
        for var in groups.columns() {
            added.push(ids.define(if_sound(Scalar::null(var.ty), var.into())));
            unsound.push((var, added[added.len() - 1].0.into()));
        }

        let (mut rows, mut by_signs, mut exact) = (rows.clone(), Vec::new(), Vec::new());
        let keyed = groups.clone().filter(keys.iter().map(|key| key.1.is_null().not()).collect());
        for part in steady {
            let own = if let Some((value, comparison, bound)) = sides(&part, &group) {
                let (sign, method) = (ids.var(Type::BigInt), JoinMethod::Partitioned);
                let keys = [&[(value.clone().or_null(), bound.clone().or_null())], keys].concat();
                let (left, right) = (Box::new(rows), Box::new(keyed.clone()));
                rows = Rel::Join { left, right, kind: JoinKind::Compare(sign), keys, tests: Vec::new(), method };
                let test = Scalar::from(sign).compare(comparison, Scalar::literal(sign.ty, 0));
                by_signs.push((part.clone(), test.clone()));
                if value.can_fail() { value.is_null().choose(Scalar::null(test.ty), test) } else { test }
            } else {
                added.push(ids.define(part.clone().or_null()));
                added[added.len() - 1].0.into()
            };
            let mut written = part.clone();
            written.inline(&unsound);
            exact.push((part, if_sound(own, written)));
        }
        Self { rows, groups: groups.clone().extend(vec![is_sound]).extend(added), by_signs, exact }
    }

    /// A test of a row's signs that all rows pass which pass `test`, if that needs nothing else of their `group`.
    fn may_pass(&self, mut test: Scalar, group: &BTreeSet<Id>) -> Option<Scalar> {
        replace(&mut test, &self.by_signs);
        let read = test.columns();
        let signs = self.by_signs.iter().map(|(_, it)| it).filter(|it| it.columns().is_subset(&read));
        let are_known = Scalar::all(signs.map(|it| it.is_null().not()).collect())?;
        (read.is_disjoint(group) && !test.can_fail()).then(|| are_known.choose(test, Scalar::boolean(true)))
    }
}

fn replace(scalar: &mut Scalar, parts: &[(Scalar, Scalar)]) {
    scalar.replace(&|part| Some(parts.iter().find(|(known, _)| known == part)?.1.clone()));
}
