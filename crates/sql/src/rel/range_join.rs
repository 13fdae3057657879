//! Joins whose tests bound one side by the other from below and from above, such as `at BETWEEN opened AND closed`.
//!
//! Any two opposite inequalities, `a <= x` and `y <= b` with `a` and `b` from the left, say that the ranges `a..=b` and
//! `y..=x` overlap. The engine finds such pairs by [positions](Scalar::position), and the tests then decide exactly.

use std::collections::BTreeSet;

use seamline_core::expr::Expr;
use seamline_core::plan::{self, Plan};

use super::Rel;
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

/// For each input, the positions of the low and the high end of a range, if `tests` imply that the two overlap.
pub(super) fn ranges(tests: &[Scalar], left: &BTreeSet<Id>, right: &BTreeSet<Id>) -> Option<[[Scalar; 2]; 2]> {
    let (below, above): (Vec<_>, Vec<_>) =
        tests.iter().filter_map(|test| Inequality::of(test, left, right)).partition(|test| test.is_below);
    let choices = below.iter().flat_map(|low| above.iter().map(|high| [[low.own, high.own], [high.other, low.other]]));
    // Ends that come from one column are the likeliest to be close together.
    let best = choices.min_by_key(|ranges| ranges.iter().filter(|[low, high]| low.columns() != high.columns()).count());
    best.map(|ranges| ranges.map(|ends| ends.map(|end| end.position().expect("a type with positions"))))
}

/// A join of two `inputs` by these ranges, with the columns that a plain join has.
pub(super) fn plan(
    inputs: [&Rel; 2],
    plans_of_inputs: [Plan; 2],
    kind: plan::JoinKind,
    on: Vec<(usize, usize)>,
    ranges: [[Scalar; 2]; 2],
    tests: &[Scalar],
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
    let join = plan::RangeJoin { inputs, kind, on, ranges: places, condition };
    Plan::Project(Box::new(Plan::RangeJoin(Box::new(join))), shown.into_iter().map(Expr::Column).collect())
}
