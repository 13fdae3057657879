//! Numerics that are a choice among integers and decimals, such as `coalesce(discount, 0)`.
//!
//! Such a value has the scale of whichever was chosen, and so is no decimal. But where its scale doesn't show, it can be computed as one.

use recursive::recursive;

use super::operator::scaled;
use crate::scalar::{Arithmetic, Function, Node, Scalar};
use crate::value::Type;

/// The same numeric, computed in decimals, if it is a sum or a difference that has one scale for all rows, as
/// `total - coalesce(discount, 0)` has. Expressions that differ may give one result, so none may yet be matched with a key of `GROUP BY`.
#[recursive]
pub(super) fn of_one_scale(value: &Scalar) -> Option<Scalar> {
    let Node::Call(Function::Arithmetic(operation), sides) = &value.node else { return None };
    (value.ty == Type::Numeric && matches!(operation, Arithmetic::Add | Arithmetic::Subtract)).then_some(())?;
    let inner = [0, 1].map(|side| of_one_scale(&sides[side]));
    let [a, b] = [0, 1].map(|side| inner[side].as_ref().unwrap_or(&sides[side]));
    let [a_digits, b_digits] = [Digits::of(a)?, Digits::of(b)?];
    let scale = a_digits.least_scale.max(b_digits.least_scale);
    let ty = Type::inferred(a_digits.whole.max(b_digits.whole) + scale, scale);
    (a_digits.most_scale.max(b_digits.most_scale) == scale && ty != Type::Numeric).then_some(())?;
    Some(scaled(*operation, &as_decimal(a, ty), &as_decimal(b, ty))?.cast(Type::Numeric))
}

/// Bounds on the digits of all that such a choice may give.
#[derive(Clone, Copy)]
struct Digits {
    /// The most before the point.
    whole: u8,
    /// The fewest after it, and the most.
    least_scale: u8,
    most_scale: u8,
}

impl Digits {
    /// Those of `value`, if it is an integer, a decimal or such a choice.
    #[recursive]
    fn of(value: &Scalar) -> Option<Self> {
        let exactly = |(precision, scale): (u8, u8)| {
            Some(Self { whole: precision.checked_sub(scale)?, least_scale: scale, most_scale: scale })
        };
        match &value.node {
            _ if value.ty != Type::Numeric => exactly(value.ty.digits()?),
            Node::Literal(Some(text)) if text.ends_with(|last: char| last.is_ascii_digit()) => {
                let scale = text.split_once('.').map_or(0, |(_, fraction)| fraction.len());
                exactly(Type::inferred(text.len().try_into().ok()?, scale as u8).digits()?)
            }
            Node::Call(Function::Cast, from) => exactly(from[0].ty.digits()?),
            Node::Call(function @ (Function::Case | Function::Coalesce), arguments) => {
                let outcomes =
                    arguments.iter().enumerate().filter(|(place, _)| !is_test(*function, *place, arguments.len()));
                let outcomes = outcomes.filter(|(_, outcome)| outcome.as_literal() != Some(None));
                let all = Option::<Vec<_>>::from_iter(outcomes.map(|(_, outcome)| Self::of(outcome)))?;
                all.into_iter().reduce(|a, b| Self {
                    whole: a.whole.max(b.whole),
                    least_scale: a.least_scale.min(b.least_scale),
                    most_scale: a.most_scale.max(b.most_scale),
                })
            }
            _ => None,
        }
    }
}

/// The same choice as a decimal of type `ty`, which must have room for its [`Digits`].
#[recursive]
fn as_decimal(value: &Scalar, ty: Type) -> Scalar {
    match &value.node {
        Node::Call(Function::Cast, from) if value.ty == Type::Numeric => from[0].clone().cast(ty),
        Node::Call(function @ (Function::Case | Function::Coalesce), arguments) if value.ty == Type::Numeric => {
            let each = |(place, argument): (usize, &Scalar)| match is_test(*function, place, arguments.len()) {
                true => argument.clone(),
                false => as_decimal(argument, ty),
            };
            Scalar::call(*function, arguments.iter().enumerate().map(each).collect(), ty)
        }
        _ => value.clone().cast(ty),
    }
}

/// Whether the argument at this `place` among `count` is a condition of a `CASE`.
fn is_test(function: Function, place: usize, count: usize) -> bool {
    function == Function::Case && place.is_multiple_of(2) && place + 1 < count
}
