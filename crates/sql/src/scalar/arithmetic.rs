//! Operators on two numbers of one type. A result that doesn't fit is an error, never a wrap or an infinity.

use arrow::array::ArrayRef;
use arrow::compute::kernels::numeric;
use arrow::error::ArrowError;
use num_traits::Float;
use seamline_core::{Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::error::division_by_zero;
use crate::value::rows::{Operand, Rows};
use crate::value::{Numeric, Type};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

/// A float result, unless it became infinite or zero by the limits of its type alone.
pub fn check_float<T: Float>(result: T, may_be_infinite: bool, may_be_zero: bool) -> Result<T> {
    if result.is_infinite() && !may_be_infinite {
        Err(Type::Double.overflow())
    } else if result.is_zero() && !may_be_zero {
        Err(SqlState::OUT_OF_RANGE.error("value out of range: underflow"))
    } else {
        Ok(result)
    }
}

impl Arithmetic {
    pub(super) fn apply(self, ty: Type, rows: Rows) -> Result<ArrayRef> {
        match (ty, self) {
            (Type::Real, _) => rows.map2(|a: f32, b| self.floats(a, b)),
            (Type::Double, _) => rows.map2(|a: f64, b| self.floats(a, b)),
            // The binder keeps to decimals only where the result's precision leaves no room for overflow.
            (Type::Decimal { .. }, Self::Add) => rows.zip(i128::wrapping_add),
            (Type::Decimal { .. }, Self::Subtract) => rows.zip(i128::wrapping_sub),
            (Type::Decimal { .. }, _) => rows.zip(i128::wrapping_mul),
            _ => {
                let kernel = match self {
                    Self::Add => numeric::add,
                    Self::Subtract => numeric::sub,
                    Self::Multiply => numeric::mul,
                    Self::Divide => numeric::div,
                    Self::Remainder => numeric::rem,
                };
                kernel(&Operand(&rows.0[0]), &Operand(&rows.0[1])).map_err(|error| match error {
                    ArrowError::DivideByZero => division_by_zero(),
                    ArrowError::ArithmeticOverflow(_) => ty.overflow(),
                    other => other.into(),
                })
            }
        }
    }

    fn floats<T: Float>(self, a: T, b: T) -> Result<T> {
        let infinite = a.is_infinite() || b.is_infinite();
        match self {
            Self::Add => check_float(a + b, infinite, true),
            Self::Subtract => check_float(a - b, infinite, true),
            Self::Multiply => check_float(a * b, infinite, a.is_zero() || b.is_zero()),
            Self::Divide if b.is_zero() && !a.is_nan() => Err(division_by_zero()),
            Self::Divide => check_float(a / b, a.is_infinite(), a.is_zero() || b.is_infinite()),
            Self::Remainder => unreachable!("floats have no remainder"),
        }
    }

    pub(super) fn numerics(self, a: &Numeric, b: &Numeric) -> Result<Numeric> {
        match self {
            Self::Add => Ok(a.add(b)),
            Self::Subtract => Ok(a.add(&b.clone().negate())),
            Self::Multiply => Ok(a.multiply(b)),
            Self::Divide => a.divide(b),
            Self::Remainder => a.remainder(b),
        }
    }
}
