//! Joins whose tests bound one side by the other from below and from above, such as `at BETWEEN opened AND closed`.
//!
//! Any two opposite inequalities, `a <= x` and `y <= b` with `a` and `b` from the left, say that the ranges `a..=b` and
//! `y..=x` overlap. The engine finds such pairs by [positions](Scalar::position), and the tests then decide exactly.

use std::collections::BTreeSet;

use seamline_core::expr::Expr;
use seamline_core::plan::{self, Plan};

use super::Rel;
use super::differences::as_comparisons;
use super::keys::reads_only;
use crate::scalar::{Comparison, Function, Id, Node, Scalar, Var};
use crate::value::Type;

/// A test that a value of one input is below or above a value of another.
pub(super) struct Inequality<'a> {
    pub own: &'a Scalar,
    /// Whether `own` must be the lower of the two.
    pub is_below: bool,
    pub other: &'a Scalar,
}

impl<'a> Inequality<'a> {
    /// `test`, if it compares a value of the `own` columns with one of the `other` columns, and both have positions.
    pub fn of(test: &'a Scalar, own: &BTreeSet<Id>, other: &BTreeSet<Id>) -> Option<Self> {
        let Node::Call(Function::Compare(comparison), sides) = &test.node else { return None };
        let is_below = match comparison {
            Comparison::Less | Comparison::AtMost => true,
            Comparison::Greater | Comparison::AtLeast => false,
            _ => return None,
        };
        let is_of =
            |side: &Scalar, ids| reads_only(side, ids) && !side.columns().is_empty() && side.position().is_some();
        [(&sides[0], is_below, &sides[1]), (&sides[1], !is_below, &sides[0])]
            .into_iter()
            .find(|(a, _, b)| is_of(a, own) && is_of(b, other))
            .map(|(own, is_below, other)| Self { own, is_below, other })
    }
}

/// An inequality that a test implies, except for the rows of one input whose range is open, as with `at < until OR until IS NULL`.
struct Bound<'a> {
    inequality: Inequality<'a>,
    /// That input, and the test for those rows.
    open: Option<(usize, Scalar)>,
    /// Whether other conditions decide for which pairs it is evaluated, and so may fail.
    is_guarded: bool,
}

/// The parts of `test` that `connective` joins, however they are nested.
fn parts(test: &Scalar, connective: Function) -> Vec<&Scalar> {
    match &test.node {
        Node::Call(function, all) if *function == connective => {
            all.iter().flat_map(|it| parts(it, connective)).collect()
        }
        _ => vec![test],
    }
}

impl<'a> Bound<'a> {
    /// Those that `test` implies between the columns of two inputs.
    fn all(test: &'a Scalar, inputs: [&BTreeSet<Id>; 2]) -> Vec<Self> {
        let bare = test.without_guards();
        let choices = Vec::from_iter(parts(bare, Function::Or).into_iter().map(|choice| parts(choice, Function::And)));
        let implied = |part: &'a Scalar| {
            let inequality = Inequality::of(part, inputs[0], inputs[1])?;
            let (own, others): (Vec<_>, Vec<_>) = choices.iter().partition(|choice| choice.contains(&part));
            let is_guarded = bare != test || own.iter().any(|choice| choice.len() > 1);
            let open = |side: usize| {
                let is_own = |part: &&Scalar| reads_only(part, inputs[side]) && !part.can_fail();
                let tests = others.iter().map(|it| Scalar::all(it.iter().copied().filter(is_own).cloned().collect()));
                Some((side, Scalar::test(Function::Or, tests.collect::<Option<_>>()?)))
            };
            let open = if others.is_empty() { None } else { Some((0..2).find_map(open)?) };
            Some(Self { inequality, open, is_guarded })
        };
        choices.iter().flatten().copied().filter_map(implied).collect()
    }

    fn value(&self, side: usize) -> &Scalar {
        [self.inequality.own, self.inequality.other][side]
    }

    /// The position of the end that this gives to the range of one `side`, whose other end is from the `opposite` bound.
    fn end(&self, side: usize, opposite: &Self) -> Option<Scalar> {
        let (mut position, number) = (self.value(side).position()?, |it: i64| Scalar::literal(Type::BigInt, it));
        let is_low = self.inequality.is_below == (side == 0);
        let endless = number(if is_low { i64::MIN } else { i64::MAX });
        // An end is computed for every row. One that fails rules out no pair, so the test raises the error if it is reached.
        if self.is_guarded && position.can_fail() {
            position = position.clone().or_null().or_else(endless.clone().only_if(position.fails()));
        }
        match &self.open {
            Some((open, test)) if *open == side => Some(test.clone().choose(endless, position)),
            // Even NULL is within an open range, as any position is.
            Some(_) if opposite.open.is_some() || opposite.value(side) != self.value(side) => {
                (!position.can_fail()).then(|| position.or_else(number(0)))
            }
            _ => Some(position),
        }
    }
}

/// For each input, the positions of the low and the high end of a range, if `tests` imply that the two overlap.
pub(super) fn ranges(tests: &[Scalar], left: &BTreeSet<Id>, right: &BTreeSet<Id>) -> Option<[[Scalar; 2]; 2]> {
    // What follows from a difference is guarded, as only the difference itself may fail.
    let implied = tests.iter().filter_map(|test| as_comparisons(test.without_guards(), right)).flatten();
    let implied = Vec::from_iter(implied.map(|test| test.only_if(Scalar::boolean(true))));
    let bounds = tests.iter().chain(&implied).flat_map(|test| Bound::all(test, [left, right]));
    let (below, above): (Vec<_>, Vec<_>) = bounds.partition(|bound| bound.inequality.is_below);
    let choices = below.iter().flat_map(|low| above.iter().map(move |high| (low, high))).filter_map(|(low, high)| {
        let ends = [[low.end(0, high)?, high.end(0, low)?], [high.end(1, low)?, low.end(1, high)?]];
        // Ends that come from one column are the likeliest to be close together.
        let apart = ends.iter().filter(|[low, high]| low.columns() != high.columns()).count();
        Some(((apart, low.open.is_some() || high.open.is_some()), ends))
    });
    choices.min_by_key(|(cost, _)| *cost).map(|(_, ends)| ends)
}

/// A join of two `inputs` by these ranges, with the columns that a plain join has.
pub(super) fn plan(
    inputs: [&Rel; 2],
    plans_of_inputs: [Plan; 2],
    kind: plan::JoinKind,
    on: Vec<(usize, usize)>,
    ranges: [[Scalar; 2]; 2],
    tests: &[Scalar],
    is_broadcast: bool,
) -> Plan {
    let (mut row, mut shown, mut places, mut plans) = (Vec::new(), Vec::new(), [[0; 2]; 2], Vec::new());
    for (((input, plan), ends), places) in inputs.into_iter().zip(plans_of_inputs).zip(ranges).zip(&mut places) {
        let columns = input.columns();
        let mut values = Vec::from_iter((0..columns.len()).map(Expr::Column));
        for (end, place) in ends.iter().map(|end| end.encode(&columns)).zip(places) {
            // A key's column can't also be sorted by after the level.
            let is_key = |&column: &usize| on.iter().any(|pair| column == [pair.0, pair.1][plans.len()]);
            *place = (0..values.len()).find(|column| values[*column] == end && !is_key(column)).unwrap_or(values.len());
            values.extend((*place == values.len()).then_some(end));
        }
        shown.extend((row.len()..).take(if plans.is_empty() || kind != plan::JoinKind::Mark {
            columns.len()
        } else {
            1
        }));
        row.extend(columns.into_iter().chain(std::iter::repeat(Var { id: 0, ty: Type::BigInt })).take(values.len()));
        plans.push(Plan::Project(Box::new(plan), values));
    }
    let (inputs, condition) =
        (plans.try_into().expect("two inputs"), Scalar::all(tests.to_vec()).map(|it| it.encode(&row)));
    let join = plan::RangeJoin { inputs, kind, on, ranges: places, condition, is_broadcast };
    Plan::Project(Box::new(Plan::RangeJoin(Box::new(join))), shown.into_iter().map(Expr::Column).collect())
}
