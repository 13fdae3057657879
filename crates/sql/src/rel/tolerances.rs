//! Tests for outliers, such as `abs(x - mean) / deviation > 3`, solved for the row's own value.
//!
//! Rounding keeps the solution from being exact. So the test stays, and gains a weaker one that a [moving bound](super::moving_bounds)
//! can answer: that the value is not well within its group's *tolerance*. Only the rows that pass that are tested again and again.

use std::collections::BTreeSet;

use super::keys::reads_only;
use crate::scalar::{Arithmetic, Comparison, Function, Id, Math, Node, Scalar};
use crate::value::rows::reader;
use crate::value::{Numeric, Type};

/// Each step of a solution narrows the tolerance by this share of its operands, which is far more than any rounding.
const MARGIN: f64 = 1e-12;
/// The most steps, as each doubles the size of the tolerance's ends.
const MAX_STEPS: usize = 3;

/// The open interval of doubles from the first to the second, where either may be missing. It is empty if an end is NULL.
type Interval = [Option<Scalar>; 2];

/// A test that follows from `test`, if that compares the columns of a `group` with something computed from them and from one other value.
pub(super) fn is_beyond_tolerance(test: &Scalar, group: &BTreeSet<Id>) -> Option<Scalar> {
    let Node::Call(Function::Compare(comparison), sides) = &test.node else { return None };
    let (side, comparison) = if reads_only(&sides[1], group) { (0, *comparison) } else { (1, comparison.flip()) };
    let (mixed, limit) = (&sides[side], &sides[1 - side]);
    let limit = as_double(limit).or_else(|| numeric_constant(limit, mixed))?;
    (reads_only(&limit, group) && !mixed.columns().is_disjoint(group) && !test.is_volatile()).then_some(())?;
    let failing = match comparison {
        Comparison::Greater | Comparison::AtLeast => [None, Some(limit)],
        Comparison::Less | Comparison::AtMost => [Some(limit), None],
        _ => return None,
    };
    let (value, ends) = solve(mixed, failing, group, MAX_STEPS)?;
    let ends = [Comparison::Greater, Comparison::Less].into_iter().zip(ends);
    let within = ends.filter_map(|(side, end)| Some(value.clone().key().or_null().compare(side, end?.key().or_null())));
    Some(Scalar::test(Function::IsTrue, vec![Scalar::all(within.collect())?]).not())
}

/// The part of `mixed` that doesn't read the `group`, and an interval of that for which `mixed` surely lies `within` its own.
fn solve(mixed: &Scalar, within: Interval, group: &BTreeSet<Id>, steps: usize) -> Option<(Scalar, Interval)> {
    use Arithmetic::{Add, Divide, Multiply, Subtract};
    if mixed.columns().is_disjoint(group) {
        // NaN is above all numbers, so it is no upper end.
        let finite = |end: Scalar| end.clone().only_if(is_less(abs(end), double(f64::MAX)));
        return Some((as_double(mixed)?, within.map(|end| end.map(finite))));
    }
    let Node::Call(function, arguments) = &mixed.node else { return None };
    (*function == Function::Key || is_precise(mixed.ty)).then_some(())?;
    match (*function, &arguments[..], within) {
        (Function::Key, [inner], within) => solve(inner, within, group, steps),
        (Function::Cast, [inner], within) if mixed.ty.digits().is_none() => solve(inner, within, group, steps),
        (Function::Math(Math::Abs), [inner], [None, Some(high)]) => {
            solve(inner, [Some(compute(double(0.0), Subtract, high.clone())), Some(high)], group, steps)
        }
        (Function::Arithmetic(operation), [inner, operand], [low, high]) if reads_only(operand, group) => {
            let operand = as_double(operand)?;
            let positive = || operand.clone().only_if(is_less(double(0.0), operand.clone()));
            let (inverse, operand) = match operation {
                Add => (Subtract, operand),
                Subtract => (Add, operand),
                Divide => (Multiply, positive()),
                _ => return None,
            };
            let undo = |end: Scalar, inward| {
                let size =
                    compute(abs(end.clone()), if inverse == Multiply { inverse } else { Add }, abs(operand.clone()));
                compute(compute(end, inverse, operand.clone()), inward, compute(size, Multiply, double(MARGIN)))
            };
            let within = [low.map(|end| undo(end, Add)), high.map(|end| undo(end, Subtract))];
            solve(inner, within, group, steps.checked_sub(1)?)
        }
        _ => None,
    }
}

/// Whether its arithmetic keeps some sixteen digits.
fn is_precise(ty: Type) -> bool {
    matches!(ty, Type::Double | Type::Numeric | Type::Decimal { .. })
}

/// A number or its key, as a double.
fn as_double(number: &Scalar) -> Option<Scalar> {
    match &number.node {
        Node::Call(Function::Key, inner) => as_double(&inner[0]),
        _ => (is_precise(number.ty) || number.ty.is_integer()).then(|| number.clone().cast(Type::Double)),
    }
}

/// The number that a constant `key` is of, if what it is compared with is the key of a numeric.
fn numeric_constant(key: &Scalar, other: &Scalar) -> Option<Scalar> {
    matches!(&other.node, Node::Call(Function::Key, of) if of[0].ty == Type::Numeric).then_some(())?;
    let bytes = key.as_literal()?.and_then(|_| key.constant().ok())?;
    Numeric::from_key(reader(&bytes)(0)?).to_float().ok().filter(|it| it.is_finite()).map(double)
}

fn double(value: f64) -> Scalar {
    Scalar::literal(Type::Double, format!("{value:e}"))
}

fn compute(a: Scalar, operation: Arithmetic, b: Scalar) -> Scalar {
    Scalar::call(Function::Arithmetic(operation), vec![a, b], Type::Double)
}

fn abs(value: Scalar) -> Scalar {
    Scalar::call(Function::Math(Math::Abs), vec![value], Type::Double)
}

fn is_less(a: Scalar, b: Scalar) -> Scalar {
    a.key().compare(Comparison::Less, b.key())
}
