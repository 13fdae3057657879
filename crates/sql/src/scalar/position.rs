//! Numbers and times as 64-bit *positions* on a line, by which a range join sorts and measures them.
//!
//! Of two values of one type, the greater never has the lower position. Distinct values may share one, so positions can
//! rule a match out, but not in.

use arrow::array::ArrayRef;
use seamline_core::Result;

use super::{Function, Node, Scalar};
use crate::value::rows::Rows;
use crate::value::{Numeric, Type};

const MICROSECONDS_IN_A_DAY: i64 = 86_400_000_000;

impl Scalar {
    /// The position of this value, or of the value whose key it is, if its type has positions.
    pub fn position(&self) -> Option<Self> {
        match (&self.node, self.ty) {
            (Node::Call(Function::Key, of), _) => of[0].position(),
            (_, ty) if ty.is_integer() => Some(self.clone().cast(Type::BigInt)),
            (_, ty) if ty.is_number() || matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz) => {
                Some(Self::call(Function::Position, vec![self.clone()], Type::BigInt))
            }
            _ => None,
        }
    }
}

/// Dates share the scale of timestamps, and all fractions share one, as the two ends of a range may differ in type.
pub(super) fn position(from: Type, rows: Rows) -> Result<ArrayRef> {
    match from {
        Type::Date => rows.map(|days: i32| Ok(i64::from(days).saturating_mul(MICROSECONDS_IN_A_DAY))),
        Type::Real => rows.map(|value: f32| Ok(of_float(value.into()))),
        Type::Double => rows.map(|value: f64| Ok(of_float(value))),
        Type::Decimal { scale, .. } => rows.map(|value: i128| Ok(of_float(value as f64 / 10f64.powi(scale.into())))),
        Type::Numeric => rows.map(|value: Numeric| Ok(of_float(value.to_string().parse().unwrap_or(f64::NAN)))),
        _ => rows.map(|microseconds: i64| Ok(microseconds)),
    }
}

fn of_float(value: f64) -> i64 {
    let bits = (value + 0.0).to_bits() as i64;
    if value.is_nan() { i64::MAX } else { bits ^ ((bits >> 63) as u64 >> 1) as i64 }
}
