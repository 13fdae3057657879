//! Functions of numbers.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Decimal128Type;
use seamline_core::{Result, SqlState};
use serde::{Deserialize, Serialize};

use super::arithmetic::check_float;
use crate::error::{INVALID_BUCKETS, INVALID_POWER, unsupported};
use crate::value::exponential::{check_logarithm, check_power};
use crate::value::rows::{Input, Rows, reader};
use crate::value::{Numeric, Rounding, Type};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Math {
    Negate,
    Abs,
    Sign,
    /// A numeric takes the number of places as a second argument.
    Round(Rounding),
    Scale,
    TrimScale,
    /// A numeric may take the result's scale as a second argument.
    Sqrt,
    Power,
    Cbrt,
    Exp,
    Ln,
    Log10,
    Sin,
    Cos,
    Tan,
    Asin,
    Acos,
    Atan,
    Atan2,
    /// The length of a vector, rounded as in the distance of two points in PostgreSQL.
    Hypot,
    Radians,
    Degrees,
    BitAnd,
    BitOr,
    BitXor,
    ShiftLeft,
    ShiftRight,
    /// To a base, which comes first.
    Log,
    Gcd,
    /// `width_bucket`.
    Bucket,
    /// `round(a / b, n)` of two decimals, as a decimal of scale `n`.
    RoundedQuotient,
    /// The double that lies a fraction, which comes last, of the way from one double to another.
    Interpolate,
}

macro_rules! integers {
    ($function:expr, $rows:expr, $native:ty, $shift_mask:expr) => {{
        let (rows, overflow) = ($rows, || $rows.1.overflow());
        match $function {
            Math::Negate => rows.map(|a: $native| a.checked_neg().ok_or_else(overflow)),
            Math::Abs => rows.map(|a: $native| a.checked_abs().ok_or_else(overflow)),
            Math::Gcd => {
                rows.map2(|a: $native, b: $native| <$native>::try_from(gcd(a.into(), b.into())).map_err(|_| overflow()))
            }
            Math::BitAnd => rows.map2(|a: $native, b: $native| Ok(a & b)),
            Math::BitOr => rows.map2(|a: $native, b: $native| Ok(a | b)),
            Math::BitXor => rows.map2(|a: $native, b: $native| Ok(a ^ b)),
            Math::ShiftLeft => rows.map2(|a: $native, b: i32| Ok(((a as i64) << (b & $shift_mask)) as $native)),
            Math::ShiftRight => rows.map2(|a: $native, b: i32| Ok(((a as i64) >> (b & $shift_mask)) as $native)),
            other => unreachable!("{other:?} of an integer"),
        }
    }};
}

impl Math {
    pub(super) fn apply(self, ty: Type, rows: Rows) -> Result<ArrayRef> {
        match (ty, self) {
            (_, Self::RoundedQuotient) => rounded_quotients(rows),
            (Type::Double, Self::Bucket) => buckets(rows, |[x, from, to]: [f64; 3], count| {
                let widths = match from < to {
                    rises if x != from && (x < from) == rises => -1.0,
                    rises if x == to || (x > to) == rises => f64::INFINITY,
                    // Adding 1 may round up, as it does in PostgreSQL.
                    _ => match f64::from(count) * (x - from) / (to - from) + 1.0 {
                        bucket if bucket.is_finite() || [x, from, to].iter().any(|it| !it.is_finite()) => bucket - 1.0,
                        _ => return Err(unsupported("width_bucket of floats that overflow")),
                    },
                };
                Ok((x.is_nan() || !from.is_finite() || !to.is_finite() || from == to, widths))
            }),
            (_, Self::Bucket) => buckets(rows, |[x, from, to]: [Numeric; 3], count| {
                let (offset, span) = (x.add(&from.clone().negate()), to.add(&from.negate()));
                if span.sign() == 0.0 || span.scale().is_none() || offset.sign().is_nan() {
                    return Ok((true, 0.0));
                } else if offset.sign() == -span.sign() {
                    // The quotient could round to 0, which is within the first bucket.
                    return Ok((false, -1.0));
                }
                Ok((false, offset.multiply(&Numeric::new(count, 0)).divide(&span)?.round(0, Rounding::Down).roughly()))
            }),
            (Type::SmallInt, _) => integers!(self, rows, i16, 31),
            (Type::Int, _) => integers!(self, rows, i32, 31),
            (Type::BigInt, _) => integers!(self, rows, i64, 63),
            (Type::Decimal { .. }, _) => rows.map(|a: i128| Ok(if self == Self::Abs { a.abs() } else { -a })),
            (Type::Real, _) => rows.map(|a: f32| Ok(if self == Self::Abs { a.abs() } else { -a })),
            (_, Self::Interpolate) => {
                rows.map3(|a: f64, b: f64, part: f64| Ok(if part == 0.0 { a } else { a + part * (b - a) }))
            }
            (Type::Double, Self::Power) => rows.map2(power),
            (Type::Double, Self::Atan2) => rows.map2(|a: f64, b| Ok(a.atan2(b))),
            (Type::Double, Self::Hypot) => {
                rows.map2(|a: f64, b: f64| match (a.abs().max(b.abs()), a.abs().min(b.abs())) {
                    _ if !(a.is_finite() && b.is_finite()) => Ok(a.hypot(b)),
                    (long, 0.0) => Ok(long),
                    (long, short) => check_float(long * (1.0 + (short / long) * (short / long)).sqrt(), false, false),
                })
            }
            (Type::Double, _) => rows.map(|a| self.of_float(a)),
            _ => self.of_numerics(rows),
        }
    }

    fn of_numerics(self, rows: Rows) -> Result<ArrayRef> {
        match self {
            Self::Negate => rows.map(|a: Numeric| Ok(a.negate())),
            Self::Abs => rows.map(|a: Numeric| Ok(if a.sign() < 0.0 { a.negate() } else { a })),
            Self::Sign => rows.map(|a: Numeric| Numeric::from_float(a.sign().clamp(-1.0, 1.0), 1)),
            Self::Scale => {
                let a = reader::<Numeric>(&rows.0[0]);
                rows.each(|row| Ok(a(row).and_then(|a| a.scale()).map(|scale| scale as i32)))
            }
            Self::TrimScale => rows.map(|a: Numeric| Ok(a.trim_scale())),
            Self::Sqrt if rows.0.len() == 1 => rows.map(|a: Numeric| a.square_root(None)),
            Self::Sqrt => rows.map2(|a: Numeric, scale: i32| a.square_root(Some(scale as u32))),
            Self::Exp => rows.map(|a: Numeric| a.exp()),
            Self::Ln => rows.map(|a: Numeric| a.ln()),
            Self::Log => rows.map2(|base: Numeric, a: Numeric| a.log(&base)),
            Self::Power => rows.map2(|a: Numeric, b: Numeric| a.power(&b)),
            other => unreachable!("{other:?} of a numeric"),
        }
    }

    fn of_float(self, a: f64) -> Result<f64> {
        let out_of_range = || Err(SqlState::OUT_OF_RANGE.error("input is out of range"));
        Ok(match self {
            Self::Negate => -a,
            Self::Abs => a.abs(),
            Self::Sign => f64::from(i8::from(a > 0.0) - i8::from(a < 0.0)),
            Self::Round(Rounding::Nearest) => a.round_ties_even(),
            Self::Round(Rounding::TowardZero) => a.trunc(),
            Self::Round(Rounding::Up) => a.ceil(),
            Self::Round(Rounding::Down) => a.floor(),
            Self::Sqrt if a < 0.0 => return Err(INVALID_POWER.error("cannot take square root of a negative number")),
            Self::Sqrt => a.sqrt(),
            Self::Cbrt => a.cbrt(),
            Self::Exp => check_float(a.exp(), a.is_infinite(), a.is_infinite())?,
            Self::Ln => check_logarithm(a).map(|()| a.ln())?,
            Self::Log10 => check_logarithm(a).map(|()| a.log10())?,
            Self::Sin | Self::Cos | Self::Tan if a.is_infinite() => return out_of_range(),
            Self::Sin => a.sin(),
            Self::Cos => a.cos(),
            Self::Tan => a.tan(),
            Self::Asin | Self::Acos if a.abs() > 1.0 => return out_of_range(),
            Self::Asin => a.asin(),
            Self::Acos => a.acos(),
            Self::Atan => a.atan(),
            Self::Radians => check_float(a.to_radians(), true, a == 0.0)?,
            Self::Degrees => check_float(a / 1f64.to_radians(), a.is_infinite(), true)?,
            other => unreachable!("{other:?} of a float"),
        })
    }
}

/// PostgreSQL rounds twice: to 16 digits or more as it divides, and then to the scale that is asked for. While the scaled
/// dividend has at most 15 digits, the first can't carry a quotient across a tie, so one integer division will do.
fn rounded_quotients(rows: Rows) -> Result<ArrayRef> {
    const SAFE: i64 = 10i64.pow(15);
    let [a_scale, b_scale] = [0, 1].map(|side| rows.0[side].as_primitive::<Decimal128Type>().scale() as u32);
    let shift = i64::from(rows.1.digits().expect("a decimal").1) + i64::from(b_scale) - i64::from(a_scale);
    let [up, down] = [shift, -shift].map(|places| 10i64.checked_pow(places.max(0) as u32));
    let quick = |a: i128, b: i128| {
        let a = i64::try_from(a).ok()?.checked_mul(up?).filter(|a| (-SAFE..SAFE).contains(a))?;
        let b = i64::try_from(b).ok()?.checked_mul(down?).filter(|b| (-SAFE..SAFE).contains(b))?;
        (2 * a + a.signum() * b.abs()).checked_div(2 * b)
    };
    rows.map2(|a, b| match quick(a, b) {
        Some(quotient) => Ok(quotient.into()),
        None => Numeric::new(a, a_scale).divide(&Numeric::new(b, b_scale))?.to_scaled(rows.1),
    })
}

fn power(base: f64, exponent: f64) -> Result<f64> {
    check_power(base, exponent, exponent.floor() == exponent)?;
    let infinite = base.is_infinite() || exponent.is_infinite();
    check_float(base.powf(exponent), infinite, infinite || base == 0.0)
}

fn gcd(a: i128, b: i128) -> i128 {
    if b == 0 { a.abs() } else { gcd(b, a % b) }
}

/// `place` says whether the bounds are unfit, and how many buckets' widths a value lies beyond the first.
fn buckets<'a, A: Input<'a>>(rows: Rows<'a>, place: impl Fn([A; 3], i32) -> Result<(bool, f64)>) -> Result<ArrayRef> {
    let ([x, from, to], counts) = ([0, 1, 2].map(|index| reader::<A>(&rows.0[index])), reader::<i32>(&rows.0[3]));
    rows.each(|row| {
        let (Some(x), Some(from), Some(to), Some(count)) = (x(row), from(row), to(row), counts(row)) else {
            return Ok(None);
        };
        match place([x, from, to], count)? {
            (false, widths) if count > 0 => {
                let bucket = widths.floor().clamp(-1.0, count.into()) as i32;
                bucket.checked_add(1).map(Some).ok_or_else(|| Type::Int.overflow())
            }
            _ => Err(INVALID_BUCKETS.error("width_bucket needs two finite bounds that differ, and a count above zero")),
        }
    })
}
