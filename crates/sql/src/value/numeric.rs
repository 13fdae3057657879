//! `numeric`: decimal numbers of any size, each of which remembers how many digits it shows after the point.
//!
//! Stored bytes sort as the numbers do: a tag for the sign, the exponent, the significant digits, and last the scale.
//! Without those last [`Numeric::SCALE_BYTES`], equal numbers have equal bytes.

use std::f64::consts::LOG2_10;
use std::fmt;

use dashu_int::ops::{BitTest, DivRem, SquareRoot, UnsignedAbs};
use dashu_int::{IBig, UBig};
use num_traits::{Signed, ToPrimitive};
use seamline_core::Result;
use seamline_core::cancel::checkpoint;

use super::scales::{POWERS, Rounding, inexact_scale, quotient_scale};
use super::time::Cursor;
use super::{SmallNumeric, Type};
use crate::error::{INVALID_POWER, division_by_zero, unsupported};

const MAX_WHOLE_DIGITS: i64 = 131_072;
const MAX_SCALE: u32 = 16_383;
const MINUS_INFINITY: u8 = 0;
const NEGATIVE: u8 = 1;
const ZERO: u8 = 2;
const POSITIVE: u8 = 3;
const INFINITY: u8 = 4;
const NAN: u8 = 5;

#[derive(Clone, Debug, PartialEq)]
pub enum Numeric {
    /// An integer, and how many of its digits follow the point.
    Finite(IBig, u32),
    /// NaN or an infinity.
    Special(f64),
}

pub fn power_of_ten(exponent: u32) -> IBig {
    checkpoint(exponent as usize);
    POWERS.get(exponent as usize).map_or_else(|| IBig::from(10).pow(exponent as usize), |&power| power.into())
}

/// Calls `read` with the decimal digits of a value, without its sign.
fn with_digits<T>(value: &IBig, read: impl FnOnce(&str) -> T) -> T {
    let magnitude = value.unsigned_abs();
    match (u64::try_from(&magnitude), u128::try_from(&magnitude)) {
        (Ok(small), _) => read(itoa::Buffer::new().format(small)),
        (_, Ok(medium)) => read(itoa::Buffer::new().format(medium)),
        _ => read(&magnitude.to_string()),
    }
}

/// Appends the stored form, without the scale, of a number that has these decimal `digits` and is not zero.
#[inline]
fn put_digits(is_negative: bool, digits: &str, scale: u32, out: &mut Vec<u8>) {
    out.push(if is_negative { NEGATIVE } else { POSITIVE });
    let (start, last) = (out.len(), digits.bytes().rposition(|digit| digit != b'0').expect("not zero"));
    out.extend(((digits.len() as i32 - scale as i32) ^ i32::MIN).to_be_bytes());
    out.extend_from_slice(&digits.as_bytes()[..=last]);
    out.push(0);
    if is_negative {
        out[start..].iter_mut().for_each(|byte| *byte = !*byte);
    }
}

fn divide(dividend: &IBig, divisor: &IBig, rounding: Rounding) -> IBig {
    let (quotient, remainder) = dividend.div_rem(divisor);
    let is_negative = dividend.is_negative() != divisor.is_negative();
    let is_half = || (&remainder).unsigned_abs() << 1 >= divisor.unsigned_abs();
    let is_away = !remainder.is_zero() && rounding.goes_away_from_zero(is_negative, is_half);
    quotient + i8::from(is_away) * if is_negative { -1 } else { 1 }
}

/// The position and value of the leading digit in base 10,000.
fn leading(value: &IBig, scale: u32) -> (i64, u32) {
    if value.is_zero() {
        return (0, 0);
    }
    with_digits(value, |digits| {
        let exponent = digits.len() as i64 - 1 - i64::from(scale);
        let first = digits.bytes().chain([b'0'; 3]).take(exponent.rem_euclid(4) as usize + 1);
        (exponent.div_euclid(4), first.fold(0, |sum, digit| sum * 10 + u32::from(digit - b'0')))
    })
}

impl Numeric {
    pub const SCALE_BYTES: usize = 2;

    pub fn new(value: impl Into<IBig>, scale: u32) -> Self {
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
        // An exponent that is far out of range is found before whatever follows it.
        let mut rest = Cursor(exponent.trim_ascii_start());
        let (exponent_sign, magnitude) = (rest.sign(), Some(rest.digits()).filter(|digits| !digits.is_empty())?);
        let Some(magnitude) = magnitude.parse::<i32>().ok().filter(|&magnitude| magnitude < i32::MAX / 2) else {
            return Some(Err(Type::Numeric.overflow()));
        };
        let exponent = rest.0.is_empty().then_some(exponent_sign * i64::from(magnitude))?;
        let (scale, significant) = (fraction.len() as i64 - exponent, digits.trim_start_matches('0').len() as i64);
        let is_too_large = significant > 0 && significant - scale > MAX_WHOLE_DIGITS;
        if scale > MAX_SCALE.into() || is_too_large {
            return Some(Err(Type::Numeric.overflow()));
        } else if significant == 0 {
            return Some(Ok(Self::new(0, scale.max(0) as u32)));
        }
        let value = digits.parse::<IBig>().ok()? * sign;
        Some(Ok(Self::Finite(value * power_of_ten((-scale).max(0) as u32), scale.max(0) as u32)))
    }

    /// The float's first `digits` significant digits.
    pub fn from_float(value: f64, digits: u32) -> Result<Self> {
        SmallNumeric::from_float(value, digits).map_or_else(|| Self::from_printed(value, digits), |it| Ok(it.into()))
    }

    fn from_printed(value: f64, digits: u32) -> Result<Self> {
        match Self::parse(&format!("{value:.*e}", digits as usize - 1)) {
            Some(parsed) => Ok(parsed?.trim_scale()),
            None => Ok(Self::Special(value)),
        }
    }

    /// The nearest `double precision`.
    pub fn to_float(&self) -> Result<f64> {
        // With so few digits it is within range, and its text fits on the stack.
        let (Self::Finite(value, scale @ ..100), ..=16) = (self, self.bytes()) else {
            return Type::Double.parse_float(&self.to_string());
        };
        let (mut text, exponent) = ([0; 48], [b'e', b'-', b'0' + *scale as u8 / 10, b'0' + *scale as u8 % 10]);
        let magnitude: f64 = with_digits(value, |digits| {
            text[..digits.len()].copy_from_slice(digits.as_bytes());
            text[digits.len()..][..exponent.len()].copy_from_slice(&exponent);
            str::from_utf8(&text[..digits.len() + exponent.len()]).expect("ASCII").parse().expect("a number")
        });
        Ok(if value.is_negative() { -magnitude } else { magnitude })
    }

    /// With no more digits than a column holds. Those after the point are rounded away, and those before it are an error.
    pub fn storable(self) -> Result<Self> {
        match &self {
            Self::Finite(_, scale) if *scale > MAX_SCALE => self.round(MAX_SCALE as i32, Rounding::Nearest).storable(),
            Self::Finite(value, scale)
                if self.bytes() as i64 > MAX_WHOLE_DIGITS / 3
                    && with_digits(value, str::len) as i64 - i64::from(*scale) > MAX_WHOLE_DIGITS =>
            {
                Err(Type::Numeric.overflow())
            }
            _ => Ok(self),
        }
    }

    /// What its digits take in memory. A byte holds fewer than three.
    pub fn bytes(&self) -> usize {
        if let Self::Finite(value, _) = self { size_of_val(value.as_sign_words().1) } else { 0 }
    }

    /// Appends its stored form.
    pub fn encode(self, out: &mut Vec<u8>) -> Result<()> {
        let number = self.storable()?;
        match &number {
            Self::Special(value) if value.is_nan() => out.push(NAN),
            Self::Special(value) => out.push(if *value > 0.0 { INFINITY } else { MINUS_INFINITY }),
            Self::Finite(value, _) if value.is_zero() => out.push(ZERO),
            Self::Finite(value, scale) => {
                with_digits(value, |digits| put_digits(value.is_negative(), digits, *scale, out))
            }
        }
        out.extend((number.scale().unwrap_or(0) as u16).to_be_bytes());
        Ok(())
    }

    /// Like [`Self::encode`], without big integers.
    #[inline]
    pub fn encode_small(small: SmallNumeric, out: &mut Vec<u8>) {
        match small.digits {
            0 => out.push(ZERO),
            value => put_digits(value < 0, itoa::Buffer::new().format(value.unsigned_abs()), small.scale().into(), out),
        }
        out.extend(u16::from(small.scale()).to_be_bytes());
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let (bytes, scale) = bytes.split_last_chunk().expect("a numeric");
        let scale = u32::from(u16::from_be_bytes(*scale));
        let mask = match bytes[0] {
            MINUS_INFINITY => return Self::Special(f64::NEG_INFINITY),
            INFINITY => return Self::Special(f64::INFINITY),
            NAN => return Self::Special(f64::NAN),
            ZERO => return Self::new(0, scale),
            NEGATIVE => 0xff,
            _ => 0,
        };
        let (exponent, digits) = bytes[1..bytes.len() - 1].split_first_chunk::<4>().expect("a numeric");
        let exponent = i32::from_be_bytes(exponent.map(|byte| byte ^ mask)) ^ i32::MIN;
        let zeros = (exponent + scale as i32) as u32 - digits.len() as u32;
        let digits = digits.iter().map(|byte| u64::from((byte ^ mask) - b'0'));
        let magnitude = if digits.len() <= u64::MAX.ilog10() as usize {
            digits.fold(0, |sum, digit| sum * 10 + digit).into()
        } else if digits.len() < POWERS.len() {
            digits.fold(0, |sum, digit| sum * 10 + u128::from(digit)).into()
        } else {
            UBig::from_digits(10, &Vec::from_iter(digits)).expect("decimal digits")
        };
        let value = IBig::from(magnitude) * power_of_ten(zeros);
        Self::Finite(if bytes[0] == NEGATIVE { -value } else { value }, scale)
    }

    /// The number whose stored form, without its scale, is `key`.
    pub fn from_key(key: &[u8]) -> Self {
        Self::decode(&[key, &(MAX_SCALE as u16).to_be_bytes()].concat())
    }

    /// The same, if it is small, at the least scale that shows all its digits.
    pub fn small_from_key(key: &[u8]) -> Option<SmallNumeric> {
        let scale = match *key {
            [sign @ (NEGATIVE | POSITIVE), a, b, c, d, ref digits @ .., _] => {
                let exponent = i32::from_be_bytes([a, b, c, d]) ^ i32::MIN ^ -i32::from(sign == NEGATIVE);
                u16::try_from((digits.len() as i32 - exponent).max(0)).ok()?
            }
            _ => 0,
        };
        Self::decode_small(&[key, &scale.to_be_bytes()].concat())
    }

    /// Like [`Self::decode`], if it is small.
    #[inline]
    pub fn decode_small(bytes: &[u8]) -> Option<SmallNumeric> {
        let (bytes, scale) = bytes.split_last_chunk()?;
        let scale = u8::try_from(u16::from_be_bytes(*scale)).ok()?;
        let (mask, sign) = match bytes[0] {
            ZERO => return SmallNumeric::new(0, scale),
            NEGATIVE => (0xff, -1),
            POSITIVE => (0, 1),
            _ => return None,
        };
        let (exponent, digits) = bytes[1..bytes.len() - 1].split_first_chunk::<4>()?;
        let count = ((i32::from_be_bytes(exponent.map(|byte| byte ^ mask)) ^ i32::MIN) + i32::from(scale)) as usize;
        (count <= i64::MAX.ilog10() as usize).then(|| {
            let leading = digits.iter().fold(0, |sum, byte| sum * 10 + i64::from((byte ^ mask) - b'0'));
            SmallNumeric::new(sign * leading * POWERS[count - digits.len()] as i64, scale)
        })?
    }

    #[inline]
    fn as_small(&self) -> Option<SmallNumeric> {
        let Self::Finite(value, scale) = self else { return None };
        SmallNumeric::new(value, (*scale).try_into().ok()?)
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
        if let (Ok(digits), Ok(places)) = (i128::try_from(&value), u8::try_from(places))
            && let Some(small) = SmallNumeric::rounded((digits, scale), places, rounding)
        {
            return small.into();
        }
        Self::round_large(value, scale, places, rounding)
    }

    fn round_large(value: IBig, scale: u32, places: i32, rounding: Rounding) -> Self {
        let places = places.clamp(-(MAX_WHOLE_DIGITS as i32) - 1, MAX_SCALE as i32);
        let value = match u32::try_from(scale as i32 - places) {
            Ok(0) => value,
            Ok(dropped) => divide(&value, &power_of_ten(dropped), rounding),
            Err(_) => value * power_of_ten(places as u32 - scale),
        };
        Self::Finite(value * power_of_ten((-places).max(0) as u32), places.max(0) as u32)
    }

    /// Without zeros at the end of its fraction.
    pub fn trim_scale(self) -> Self {
        let Self::Finite(mut value, mut scale) = self else { return self };
        while scale > 0 && (&value % IBig::from(10)).is_zero() {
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
            Self::Finite(value, _) => f64::from(i8::from(value.is_positive()) - i8::from(value.is_negative())),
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
    fn align(&self, other: &Self) -> Option<(IBig, IBig, u32)> {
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
        match self.as_small().zip(other.as_small()).and_then(|(a, b)| a.checked_div(b)) {
            Some((digits, scale)) => Ok(Self::new(digits, scale)),
            None => self.divide_large(other),
        }
    }

    fn divide_large(&self, other: &Self) -> Result<Self> {
        self.check_divisor(other)?;
        let (Self::Finite(a, a_scale), Self::Finite(b, b_scale)) = (self, other) else {
            let quotient = self.sign() / other.sign();
            return Ok(if quotient == 0.0 { Self::new(0, 0) } else { Self::Special(quotient) });
        };
        let scale = quotient_scale(leading(a, *a_scale), leading(b, *b_scale), *a_scale.max(b_scale));
        let (dividend, divisor) = match (scale + b_scale).checked_sub(*a_scale) {
            Some(places) => (a * power_of_ten(places), b.clone()),
            None => (a.clone(), b * power_of_ten(a_scale - scale - b_scale)),
        };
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
        Ok(Self::new(root, scale + 1).round(scale as i32, Rounding::Nearest))
    }

    /// A whole power, by repeated squaring. Each product keeps only as many digits as can matter to the result.
    pub(super) fn whole_power(base: &IBig, base_scale: u32, exponent: i32) -> Result<Self> {
        const GUARD_DIGITS: f64 = 40.0;
        let scale = inexact_scale(0, base_scale);
        let log = with_digits(base, |digits| {
            let leading = &digits[..digits.len().min(16)];
            leading.parse::<f64>().expect("digits").log10() + (digits.len() - leading.len()) as f64
        });
        let whole_digits = if exponent == 0 { 0.0 } else { (log - f64::from(base_scale)) * f64::from(exponent) };
        if whole_digits > MAX_WHOLE_DIGITS as f64 + 1.0 {
            return Err(Type::Numeric.overflow());
        } else if whole_digits < -f64::from(scale) - 2.0 {
            return Ok(Self::new(0, scale));
        }
        let kept_bits = ((whole_digits + f64::from(scale) + GUARD_DIGITS) * LOG2_10) as usize;
        // An integer, and the power of ten that it is multiplied by.
        let product = |(a, a_power): &(IBig, i64), (b, b_power): &(IBig, i64)| {
            let exact = a * b;
            let dropped = (exact.bit_len().saturating_sub(kept_bits) as f64 / LOG2_10) as u32;
            (exact / power_of_ten(dropped), a_power + b_power + i64::from(dropped))
        };
        let (base, times) = ((base.clone(), -i64::from(base_scale)), exponent.unsigned_abs());
        let (digits, power) = (0..u32::BITS - times.leading_zeros()).rev().fold((IBig::ONE, 0), |raised, bit| {
            let squared = product(&raised, &raised);
            if times >> bit & 1 == 1 { product(&squared, &base) } else { squared }
        });
        let (above, below, power) = if exponent < 0 { (IBig::ONE, digits, -power) } else { (digits, IBig::ONE, power) };
        let [up, down] = [1, -1].map(|side| power_of_ten((side * (power + i64::from(scale))).max(0) as u32));
        Ok(Self::Finite(divide(&(above * up), &(below * down), Rounding::Nearest), scale))
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Special(value) if value.is_nan() => f.write_str("NaN"),
            Self::Special(value) => f.write_str(if *value > 0.0 { "Infinity" } else { "-Infinity" }),
            Self::Finite(value, 0) => write!(f, "{value}"),
            Self::Finite(value, scale) => {
                let digits = format!("{:0>1$}", value.unsigned_abs().to_string(), *scale as usize + 1);
                let (whole, fraction) = digits.split_at(digits.len() - *scale as usize);
                write!(f, "{}{whole}.{fraction}", if value.is_negative() { "-" } else { "" })
            }
        }
    }
}

impl From<SmallNumeric> for Numeric {
    fn from(small: SmallNumeric) -> Self {
        Self::new(small.digits, small.scale().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whatever_a_small_numeric_gives_a_large_one_gives_too() {
        let texts = "0 -0 0.00 1 -1. 007 12.50 -0.001 1000 3037000500 999999999999999999 -99999999.999999999 \
            0.0000000000000001 9223372036854775807 -9223372036854775808 9223372036854775808 1e30 1e-19 .5 NaN -inf";
        let mut smalls = Vec::new();
        for text in texts.split(' ') {
            let (large, mut stored) = (Numeric::parse(text).unwrap().unwrap(), Vec::new());
            large.clone().encode(&mut stored).unwrap();
            for small in [SmallNumeric::parse(text), Numeric::decode_small(&stored)].into_iter().flatten() {
                assert_eq!(Numeric::from(small), large, "{text}");
                let mut small_stored = Vec::new();
                Numeric::encode_small(small, &mut small_stored);
                assert_eq!(small_stored, stored, "{text}");
                smalls.push(small);
            }
        }
        assert!(smalls.len() > 25);
        assert_eq!(["", "-", ".", "1.2.3", "--1", "1 "].map(SmallNumeric::parse), [None; 6]);
        for (&a, &b) in smalls.iter().flat_map(|a| smalls.iter().map(move |b| (a, b))) {
            let (x, y) = (Numeric::from(a), Numeric::from(b));
            let expected = [x.add(&y), x.add(&y.clone().negate()), x.multiply(&y)];
            for (small, large) in [a.checked_add(b), a.checked_sub(b), a.checked_mul(b)].into_iter().zip(expected) {
                assert!(small.is_none_or(|small| Numeric::from(small) == large), "{x} and {y}");
            }
            assert_eq!(x.divide(&y), x.divide_large(&y), "{x} / {y}");
            assert!(a.checked_rem(b).is_none_or(|small| x.remainder(&y) == Ok(small.into())), "{x} % {y}");
            for number in [Ok(x.clone()), x.divide(&y)].into_iter().flatten() {
                let Numeric::Finite(digits, scale) = &number else { unreachable!() };
                for how in [Rounding::Nearest, Rounding::TowardZero, Rounding::Up, Rounding::Down] {
                    for places in [0, 1, 2, 9, 18, 19] {
                        let large = Numeric::round_large(digits.clone(), *scale, places, how);
                        assert_eq!(number.clone().round(places, how), large, "{number} to {places}, {how:?}");
                    }
                }
            }
        }
    }

    #[test]
    fn floats_convert_both_ways_as_their_texts_do() {
        let draws = (0..20_000_u64).map(|number| number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let spread = |bits: u64| (bits >> (bits % 59)) as f64;
        // Halves of halves are ties, and the neighbours of a power of ten gain or lose a digit.
        let tens = (-25..25).map(|power| 10f64.powi(power)).flat_map(|it| [it.next_down(), it, it.next_up()]);
        let values = draws.flat_map(|bits| {
            let (twos, tens) = (2f64.powi((bits % 61) as i32), 10f64.powi((bits % 23) as i32));
            [f64::from_bits(bits), spread(bits) / twos, -spread(bits) / tens]
        });
        let mut smalls = 0;
        for value in values.chain(tens).filter(|value| value.is_finite()) {
            for digits in [1, f32::DIGITS, f64::DIGITS] {
                let number = Numeric::from_float(value, digits).unwrap();
                assert_eq!(number, Numeric::from_printed(value, digits).unwrap(), "{value:e} to {digits}");
                assert_eq!(number.to_float(), Type::Double.parse_float(&number.to_string()));
                smalls += usize::from(SmallNumeric::from_float(value, digits).is_some());
            }
        }
        assert!(smalls > 40_000, "{smalls}");
    }
}
