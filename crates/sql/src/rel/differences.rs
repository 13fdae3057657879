//! Limits on a difference, such as `b.at - a.at <= interval '2 minutes'`, as comparisons of its two terms.

use std::collections::BTreeSet;

use arrow::array::AsArray;

use super::keys::reads_only;
use crate::scalar::{Arithmetic, Calendar, Comparison, Function, Id, Math, Node, Scalar};
use crate::value::{Interval, Type};

fn call_of(value: &Scalar) -> Option<(Function, &[Scalar])> {
    if let Node::Call(function, arguments) = &value.node { Some((*function, arguments)) } else { None }
}

/// The length in microseconds of the interval whose key is this literal.
fn microseconds(key: &Scalar) -> Option<i64> {
    let key = key.constant().ok()?;
    let key = key.as_binary::<i32>().value(0);
    let interval = Interval::decode(&[key, &[0; Interval::SUFFIX_BYTES]].concat());
    interval.encode().starts_with(key).then_some(interval.micros)
}

/// The comparisons that `test` amounts to, if it limits a difference of two times or integers by a constant. The term that
/// reads the `plain` columns stands alone, and the constant is added to the other, which may overflow.
pub(super) fn as_comparisons(test: &Scalar, plain: &BTreeSet<Id>) -> Option<Vec<Scalar>> {
    let (Function::Compare(comparison), [a, b]) = call_of(test)? else { return None };
    let (mut value, comparison, limit) =
        if b.as_literal().is_some() { (a, comparison, b) } else { (b, comparison.flip(), a) };
    let text = limit.as_literal()?.filter(|_| comparison != Comparison::Same)?;
    let amount = match call_of(value)? {
        (Function::Key, [span]) if span.ty == Type::Interval => {
            value = span;
            microseconds(limit)?
        }
        _ => text.parse().ok().filter(|_| value.ty.is_integer())?,
    };
    let mut limits = vec![(comparison, amount)];
    if let (Function::Math(Math::Abs), [signed]) = call_of(value)? {
        matches!(comparison, Comparison::Less | Comparison::AtMost).then_some(())?;
        value = signed;
        limits.push((comparison.flip(), amount.checked_neg()?));
    }
    let (add, [a, b]) = match call_of(value)? {
        (Function::Calendar(Calendar::Difference), [a, b]) if a.ty != Type::Time => {
            (Function::Calendar(Calendar::Add), [a, b])
        }
        (Function::Arithmetic(Arithmetic::Subtract), [a, b]) => (Function::Arithmetic(Arithmetic::Add), [a, b]),
        _ => return None,
    };
    let compare = |(comparison, amount): (Comparison, i64)| {
        let (own, comparison, other, amount) = if reads_only(a, plain) {
            (a, comparison, b, amount)
        } else {
            (b, comparison.flip(), a, amount.checked_neg()?)
        };
        let unit = if value.ty == Type::Interval { " microseconds" } else { "" };
        let amount = Scalar::literal(value.ty, format!("{amount}{unit}"));
        amount.constant().ok()?;
        Some(own.clone().compare(comparison, Scalar::call(add, vec![other.clone(), amount], other.ty)))
    };
    limits.into_iter().map(compare).collect()
}
