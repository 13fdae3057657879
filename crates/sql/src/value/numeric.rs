//! `numeric`: decimal numbers of any size, each of which remembers how many digits it shows after the point.
//!
//! Stored bytes sort as the numbers do: a tag for the sign, the exponent, the significant digits, and last the scale.
//! Without those last [`Numeric::SCALE_BYTES`], equal numbers have equal bytes.

use std::fmt;

use num_bigint::{BigInt, Sign};
use num_traits::{Signed, ToPrimitive, Zero};
use seamline_core::Result;

use super::Type;
use crate::error::{INVALID_POWER, division_by_zero, unsupported};

const MAX_WHOLE_DIGITS: i64 = 131_072;
const MAX_SCALE: u32 = 16_383;
/// An inexact result gets at least this many significant digits, and at most `MAX_INEXACT_SCALE` after the point.
const SIGNIFICANT_DIGITS: i64 = 16;
const MAX_INEXACT_SCALE: i64 = 1000;

const MINUS_INFINITY: u8 = 0;
const NEGATIVE: u8 = 1;
const ZERO: u8 = 2;
const POSITIVE: u8 = 3;
const INFINITY: u8 = 4;
const NAN: u8 = 5;

#[derive(Clone, Debug, PartialEq)]
pub enum Numeric {
    /// An integer, and how many of its digits follow the point.
    Finite(BigInt, u32),
    /// NaN or an infinity.
    Special(f64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Rounding {
    Nearest,
    TowardZero,
    Up,
    Down,
}

pub fn power_of_ten(exponent: u32) -> BigInt {
    10u128.checked_pow(exponent).map_or_else(|| BigInt::from(10).pow(exponent), BigInt::from)
}

fn divide(dividend: &BigInt, divisor: &BigInt, rounding: Rounding) -> BigInt {
    let (quotient, remainder) = (dividend / divisor, dividend % divisor);
    let sign = remainder.signum() * divisor.signum();
    let away = match rounding {
        Rounding::Nearest => remainder.magnitude() * 2u8 >= *divisor.magnitude(),
        Rounding::TowardZero => false,
        Rounding::Up => sign.is_positive(),
        Rounding::Down => sign.is_negative(),
    };
    if away { quotient + sign } else { quotient }
}

/// The position and value of the leading digit in base 10,000, by which PostgreSQL chooses inexact results' scales.
fn leading(value: &BigInt, scale: u32) -> (i64, u32) {
    if value.is_zero() {
        return (0, 0);
    }
    let digits = value.magnitude().to_string();
    let exponent = digits.len() as i64 - 1 - i64::from(scale);
    let first = digits.bytes().chain([b'0'; 3]).take(exponent.rem_euclid(4) as usize + 1);
    (exponent.div_euclid(4), first.fold(0, |sum, digit| sum * 10 + u32::from(digit - b'0')))
}

pub(super) fn inexact_scale(whole_digits: i64, least: u32) -> u32 {
    (SIGNIFICANT_DIGITS - whole_digits).max(least.into()).min(MAX_INEXACT_SCALE) as u32
}

impl Numeric {
    pub const SCALE_BYTES: usize = 2;

    pub fn new(value: impl Into<BigInt>, scale: u32) -> Self {
        Self::Finite(value.into(), scale)
    }

    /// `None` if the text is no number.
    pub fn parse(text: &str) -> Option<Result<Self>> {
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
        let sign = if text.starts_with('-') { -1 } else { 1 };
        if text.eq_ignore_ascii_case("nan") {
            return Some(Ok(Self::Special(f64::NAN)));
        } else if unsigned.eq_ignore_ascii_case("infinity") || unsigned.eq_ignore_ascii_case("inf") {
            return Some(Ok(Self::Special(f64::INFINITY * f64::from(sign))));
        }
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [whole, fraction].concat();
        if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return None;
        }
        let scale = (fraction.len() as i64).saturating_sub(exponent.parse().ok()?);
        let whole_digits = (digits.trim_start_matches('0').len() as i64).saturating_sub(scale);
        if scale > MAX_SCALE.into() || whole_digits > MAX_WHOLE_DIGITS {
            return Some(Err(Type::Numeric.overflow()));
        }
        let value = digits.parse::<BigInt>().ok()? * sign;
        Some(Ok(Self::Finite(value * power_of_ten((-scale).max(0) as u32), scale.max(0) as u32)))
    }

    /// The float's first `digits` significant digits.
    pub fn from_float(value: f64, digits: usize) -> Result<Self> {
        match Self::parse(&format!("{value:.*e}", digits - 1)) {
            Some(parsed) => Ok(parsed?.trim_scale()),
            None => Ok(Self::Special(value)),
        }
    }

    pub fn encode(self) -> Result<Vec<u8>> {
        let (value, scale) = match self {
            Self::Special(value) if value.is_nan() => return Ok(vec![NAN, 0, 0]),
            Self::Special(value) => return Ok(vec![if value > 0.0 { INFINITY } else { MINUS_INFINITY }, 0, 0]),
            Self::Finite(_, scale) if scale > MAX_SCALE => {
                return self.round(MAX_SCALE as i32, Rounding::Nearest).encode();
            }
            Self::Finite(value, scale) => (value, scale),
        };
        let mut bytes = vec![ZERO];
        if !value.is_zero() {
            let digits = value.magnitude().to_string();
            let exponent = digits.len() as i64 - i64::from(scale);
            if exponent > MAX_WHOLE_DIGITS {
                return Err(Type::Numeric.overflow());
            }
            bytes[0] = if value.is_negative() { NEGATIVE } else { POSITIVE };
            bytes.extend((exponent as i32 ^ i32::MIN).to_be_bytes());
            bytes.extend(digits.trim_end_matches('0').bytes().chain([0]));
            if value.is_negative() {
                bytes[1..].iter_mut().for_each(|byte| *byte = !*byte);
            }
        }
        bytes.extend((scale as u16).to_be_bytes());
        Ok(bytes)
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let (bytes, scale) = bytes.split_last_chunk().expect("a numeric");
        let scale = u32::from(u16::from_be_bytes(*scale));
        let (sign, mask) = match bytes[0] {
            MINUS_INFINITY => return Self::Special(f64::NEG_INFINITY),
            INFINITY => return Self::Special(f64::INFINITY),
            NAN => return Self::Special(f64::NAN),
            ZERO => return Self::new(0, scale),
            NEGATIVE => (Sign::Minus, 0xff),
            _ => (Sign::Plus, 0),
        };
        let (exponent, digits) = bytes[1..bytes.len() - 1].split_first_chunk::<4>().expect("a numeric");
        let exponent = i32::from_be_bytes(exponent.map(|byte| byte ^ mask)) ^ i32::MIN;
        let mut digits: Vec<u8> = digits.iter().map(|byte| (byte ^ mask) - b'0').collect();
        digits.resize((exponent + scale as i32) as usize, 0);
        Self::Finite(BigInt::from_radix_be(sign, &digits, 10).expect("decimal digits"), scale)
    }

    pub fn scale(&self) -> Option<u32> {
        match self {
            Self::Finite(_, scale) => Some(*scale),
            Self::Special(_) => None,
        }
    }

    /// To `places` digits after the point, or before it if negative.
    pub fn round(self, places: i32, rounding: Rounding) -> Self {
        let Self::Finite(value, scale) = self else { return self };
        let places = places.clamp(-(MAX_WHOLE_DIGITS as i32) - 1, MAX_SCALE as i32);
        let value = match u32::try_from(scale as i32 - places) {
            Ok(dropped) => divide(&value, &power_of_ten(dropped), rounding),
            Err(_) => value * power_of_ten(places as u32 - scale),
        };
        Self::Finite(value * power_of_ten((-places).max(0) as u32), places.max(0) as u32)
    }

    /// Without zeros at the end of its fraction.
    pub fn trim_scale(self) -> Self {
        let Self::Finite(mut value, mut scale) = self else { return self };
        while scale > 0 && (&value % 10u8).is_zero() {
            (value, scale) = (value / 10u8, scale - 1);
        }
        Self::Finite(value, scale)
    }

    /// As a value of `ty`, which has [`Type::digits`]. An integer's range is for the caller to check.
    pub fn to_scaled(&self, ty: Type) -> Result<i128> {
        let (precision, scale) = ty.digits().expect("a scaled integer");
        match self.clone().round(scale.into(), Rounding::Nearest) {
            Self::Finite(value, _) => value
                .to_i128()
                .filter(|value| value.unsigned_abs() < 10u128.pow(precision.into()))
                .ok_or_else(|| ty.overflow()),
            Self::Special(value) if value.is_infinite() && !ty.is_integer() => Err(ty.overflow()),
            Self::Special(_) => Err(unsupported(format!("{self} as a value of type {ty}"))),
        }
    }

    /// -1, 0 or 1, or itself if special: all that matters of an operand when the other is special.
    pub fn sign(&self) -> f64 {
        match self {
            Self::Finite(value, _) => value.signum().to_f64().unwrap_or_default(),
            Self::Special(value) => *value,
        }
    }

    pub fn negate(self) -> Self {
        match self {
            Self::Finite(value, scale) => Self::Finite(-value, scale),
            Self::Special(value) => Self::Special(-value),
        }
    }

    /// Both as integers of one scale, if both are finite.
    fn align(&self, other: &Self) -> Option<(BigInt, BigInt, u32)> {
        let (Self::Finite(a, a_scale), Self::Finite(b, b_scale)) = (self, other) else { return None };
        let scale = *a_scale.max(b_scale);
        Some((a * power_of_ten(scale - a_scale), b * power_of_ten(scale - b_scale), scale))
    }

    pub fn add(&self, other: &Self) -> Self {
        self.align(other)
            .map_or_else(|| Self::Special(self.sign() + other.sign()), |(a, b, scale)| Self::Finite(a + b, scale))
    }

    pub fn multiply(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::Finite(a, a_scale), Self::Finite(b, b_scale)) => Self::Finite(a * b, a_scale + b_scale),
            _ => Self::Special(self.sign() * other.sign()),
        }
    }

    pub fn divide(&self, other: &Self) -> Result<Self> {
        self.check_divisor(other)?;
        let (Self::Finite(a, a_scale), Self::Finite(b, b_scale)) = (self, other) else {
            let quotient = self.sign() / other.sign();
            return Ok(if quotient == 0.0 { Self::new(0, 0) } else { Self::Special(quotient) });
        };
        let ((a_weight, a_first), (b_weight, b_first)) = (leading(a, *a_scale), leading(b, *b_scale));
        let weight = a_weight - b_weight - i64::from(a_first <= b_first);
        let scale = inexact_scale(weight * 4, *a_scale.max(b_scale));
        let (dividend, divisor) = (a * power_of_ten(scale + b_scale), b * power_of_ten(*a_scale));
        Ok(Self::Finite(divide(&dividend, &divisor, Rounding::Nearest), scale))
    }

    pub fn remainder(&self, other: &Self) -> Result<Self> {
        self.check_divisor(other)?;
        Ok(match self.align(other) {
            Some((a, b, scale)) => Self::Finite(a % b, scale),
            None if self.scale().is_some() && other.sign().is_infinite() => self.clone(),
            None => Self::Special(f64::NAN),
        })
    }

    fn check_divisor(&self, divisor: &Self) -> Result<()> {
        if divisor.sign() == 0.0 && !self.sign().is_nan() { Err(division_by_zero()) } else { Ok(()) }
    }

    /// The square root, to `scale` digits or else to as many as PostgreSQL's `sqrt` gives.
    pub fn square_root(&self, scale: Option<u32>) -> Result<Self> {
        if self.sign() < 0.0 {
            return Err(INVALID_POWER.error("cannot take square root of a negative number"));
        }
        let Self::Finite(value, own_scale) = self else { return Ok(self.clone()) };
        let scale = scale.unwrap_or_else(|| inexact_scale(leading(value, *own_scale).0 * 2 + 1, *own_scale));
        let root = (value * power_of_ten(2 * (scale + 1)) / power_of_ten(*own_scale)).sqrt();
        Ok(Self::Finite(root, scale + 1).round(scale as i32, Rounding::Nearest))
    }

    /// Computed exactly, and then rounded.
    pub(super) fn whole_power(base: &BigInt, base_scale: u32, exponent: i16) -> Result<Self> {
        let times = u32::from(exponent.unsigned_abs());
        if base.bits().max(u64::from(base_scale) * 3) * u64::from(times) > 4 * MAX_WHOLE_DIGITS as u64 {
            return Err(Type::Numeric.overflow());
        }
        let (raised, unit) = (base.pow(times), power_of_ten(base_scale * times));
        let (dividend, divisor) = if exponent < 0 { (unit, raised) } else { (raised, unit) };
        let scale = inexact_scale(0, base_scale);
        Ok(Self::Finite(divide(&(dividend * power_of_ten(scale)), &divisor, Rounding::Nearest), scale))
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Special(value) if value.is_nan() => f.write_str("NaN"),
            Self::Special(value) => f.write_str(if *value > 0.0 { "Infinity" } else { "-Infinity" }),
            Self::Finite(value, 0) => write!(f, "{value}"),
            Self::Finite(value, scale) => {
                let digits = format!("{:0>1$}", value.magnitude().to_string(), *scale as usize + 1);
                let (whole, fraction) = digits.split_at(digits.len() - *scale as usize);
                write!(f, "{}{whole}.{fraction}", if value.is_negative() { "-" } else { "" })
            }
        }
    }
}
