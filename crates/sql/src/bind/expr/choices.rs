//! Numerics that are a choice among integers and decimals, such as `coalesce(discount, 0)`.
//!
//! Such a value has the scale of whichever was chosen, and so is no decimal. But where its scale doesn't show, it can be computed as one.

use recursive::recursive;

use crate::scalar::{Function, Node, Scalar};
use crate::value::Type;

/// Bounds on the digits of all that such a choice may give.
#[derive(Clone, Copy)]
pub(super) struct Digits {
    /// The most before the point.
    pub whole: u8,
    /// The fewest after it, and the most.
    pub least_scale: u8,
    pub most_scale: u8,
}

impl Digits {
    /// Those of `value`, if it is an integer, a decimal or such a choice.
    #[recursive]
    pub fn of(value: &Scalar) -> Option<Self> {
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
pub(super) fn as_decimal(value: &Scalar, ty: Type) -> Scalar {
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
