//! Which expressions can fail, and so must meet only the rows that SQL would show them.
//!
//! One that can't may be evaluated early, on rows that a later filter or join drops, and beneath a plain view's security barrier.
//! So a function counts as infallible only if no value of its arguments' types makes it fail. `date_trunc('month', at)` does not:
//! time begins on 24 November 4714 BC, whose month begins before that. The limits on the sizes of a value and of a batch are
//! left aside, except for functions such as `||` and `repeat`, whose purpose is to make larger values.

use super::{Arithmetic, Bytes, Calendar, Documents, Function, Math, Node, Scalar, Strings, Sums, Unicode};
use super::{calendar, cast, like};
use crate::value::time::Unit;
use crate::value::{Type, array};

impl Scalar {
    /// Whether some row might make it fail.
    pub fn can_fail(&self) -> bool {
        !matches!(self.node, Node::Call(Function::OrNull, _))
            && (self.can_fail_itself() || self.arguments().iter().any(Self::can_fail))
    }

    /// The same, given that its arguments don't.
    pub fn can_fail_itself(&self) -> bool {
        self.infallible_cost().is_none()
    }

    /// Whether it can't fail, and costs less on all rows than it would to pick out those that need it.
    pub(super) fn is_cheap(&self) -> bool {
        self.infallible_cost() == Some(Cost::Low) && self.arguments().iter().all(Self::is_cheap)
    }

    /// Whether it is a cast that can't fail, and that gives no two values the same result.
    pub fn is_lossless_cast(&self) -> bool {
        let Node::Call(Function::Cast, from) = &self.node else { return false };
        let is_rounded = self.ty == Type::Time || self.ty.is_float();
        cast::is_safe(from[0].ty, self.ty) && !is_rounded
    }

    /// What its outermost call costs for a row, or `None` if that call can fail.
    fn infallible_cost(&self) -> Option<Cost> {
        use Function as F;
        let Node::Call(function, arguments) = &self.node else { return Some(Cost::Low) };
        let literal = |place: usize| arguments[place].as_literal().flatten();
        let (low_if, high_if) = (|it: bool| it.then_some(Cost::Low), |it: bool| it.then_some(Cost::High));
        match *function {
            F::And | F::Or | F::EagerOr | F::Not | F::IsNull | F::IsTrue | F::Case | F::Coalesce => Some(Cost::Low),
            F::Compare(_) | F::In | F::Key | F::Position | F::Parameter(_) => Some(Cost::Low),
            F::OrNull => Some(if self.is_unfolded() { Cost::Low } else { Cost::High }),
            F::Greatest | F::Least => low_if(self.ty.data_type().is_primitive()),
            F::Cast => cost_of_cast(arguments[0].ty, self.ty),
            F::Strings(function) => cost_of_string_function(function, arguments),
            F::Unicode(Unicode::Lower | Unicode::Collate | Unicode::CollateC | Unicode::Derived(_)) => Some(Cost::Low),
            F::Unicode(Unicode::Upper | Unicode::Initcap) => Some(Cost::High),
            F::Bytes(Bytes::Length | Bytes::Md5 | Bytes::Sha256 | Bytes::Sha512) => Some(Cost::High),
            F::Bytes(Bytes::OfText) => high_if(literal(1)? == "UTF8"),
            // Time begins on a Monday. An interval has no weeks.
            F::Calendar(Calendar::Truncate) => {
                let unit = Unit::named(literal(0)?)?;
                low_if(if self.ty == Type::Interval { unit != Unit::Week } else { unit <= Unit::Week })
            }
            F::Calendar(Calendar::Extract) => high_if(calendar::has_field(arguments[1].ty, literal(0)?)),
            F::Calendar(Calendar::Difference) => Some(Cost::High),
            F::Sums(Sums::ToTerms | Sums::ProductToTerms | Sums::ToSketch | Sums::Limb { .. }) => Some(Cost::Low),
            F::Sums(Sums::ToRank | Sums::FromRank | Sums::ToBits) => Some(Cost::Low),
            F::Sums(Sums::AnyBits | Sums::AllBits | Sums::OddBits | Sums::ToPair | Sums::FromPair) => Some(Cost::High),
            // A `json` may hold an escape that is no character, such as `\u0000`. A `jsonb` can't.
            F::Documents(Documents::Member | Documents::Element | Documents::Kind) => {
                high_if(arguments[0].ty == Type::Jsonb)
            }
            F::Documents(Documents::Path) => {
                high_if(arguments[0].ty == Type::Jsonb && array::split(literal(1)?).is_ok())
            }
            F::Documents(Documents::Has | Documents::Contains) => Some(Cost::High),
            // The least integer has no opposite.
            F::Math(Math::Abs | Math::Negate) => low_if(self.ty.is_float() || matches!(self.ty, Type::Decimal { .. })),
            F::Math(Math::Round(_) | Math::Sign) => high_if(arguments[0].ty == Type::Double),
            F::Math(Math::BitAnd | Math::BitOr | Math::BitXor) => Some(Cost::Low),
            // A quotient or remainder by more than 1 is no larger than its dividend. Only a float's can underflow.
            F::Arithmetic(Arithmetic::Divide | Arithmetic::Remainder) => {
                low_if(!self.ty.is_float() && literal(1)?.parse().is_ok_and(|divisor: f64| divisor > 1.0))
            }
            // A decimal's type was chosen to have room, and a `bigint` has room for any sum or product of two `int`s.
            F::Arithmetic(_) => low_if(match self.ty {
                Type::BigInt => arguments.iter().all(Self::is_within_int),
                ty => matches!(ty, Type::Decimal { .. }),
            }),
            _ => None,
        }
    }

    /// Whether it is a `bigint` whose values plainly fit in an `int`.
    fn is_within_int(&self) -> bool {
        match &self.node {
            Node::Literal(Some(text)) => text.parse::<i32>().is_ok(),
            Node::Call(Function::Cast, from) => matches!(from[0].ty, Type::SmallInt | Type::Int),
            _ => false,
        }
    }
}

/// What a call costs for a row, beside the cost of filtering that row's columns.
#[derive(Clone, Copy, PartialEq)]
enum Cost {
    Low,
    High,
}

fn cost_of_cast(from: Type, to: Type) -> Option<Cost> {
    use Type::*;
    match (from, to) {
        _ if cast::is_safe(from, to) => Some(Cost::Low),
        (Timestamp | TimestampTz, Date | Timestamp | TimestampTz) | (Boolean, Int) | (Int, Boolean) => Some(Cost::Low),
        (Text | Varchar(_), Text | Varchar(None)) => Some(Cost::Low),
        (Boolean | SmallInt | Int | BigInt | Decimal { .. } | Date | Timestamp | Uuid, Text) => Some(Cost::High),
        _ => None,
    }
}

fn cost_of_string_function(function: Strings, arguments: &[Scalar]) -> Option<Cost> {
    use Strings::*;
    let literal = |place: usize| arguments[place].as_literal().flatten();
    let number = |place: usize| literal(place)?.parse::<i32>().ok();
    match function {
        Lower | Length | OctetLength => Some(Cost::Low),
        Like => (!like::ends_in_escape(literal(1)?)).then_some(Cost::Low),
        Upper | Initcap | Left | Right | Trim { .. } | Position | Reverse | StartsWith | Ascii => Some(Cost::High),
        Substring => (arguments.len() == 2 || number(2)? >= 0).then_some(Cost::High),
        SplitPart => (number(2)? != 0).then_some(Cost::High),
        _ => None,
    }
}
