//! The numerics whose digits fit in 64 bits, as nearly all do. An operation gives `None` where it takes a big integer.

use std::cmp::Ordering;

use super::scales::{POWERS, Rounding, quotient_scale};

/// The most digits after the point.
const MAX_SCALE: u8 = 18;

#[inline]
fn power(exponent: u8) -> i64 {
    POWERS[usize::from(exponent)] as i64
}

/// `magnitude / divisor`, with a sign.
#[inline]
fn divide(magnitude: u128, divisor: u128, is_negative: bool, rounding: Rounding) -> Option<i128> {
    let quotient = magnitude / divisor;
    let remainder = magnitude - quotient * divisor;
    let is_away = remainder > 0 && rounding.goes_away_from_zero(is_negative, || remainder >= divisor - remainder);
    let rounded = i128::try_from(quotient + u128::from(is_away)).ok()?;
    Some(if is_negative { -rounded } else { rounded })
}

/// The digits of a numeric that fit in 128 bits, and how many of them follow the point.
pub type WideNumeric = (i128, u32);

/// An integer, and how many of its digits follow the point.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SmallNumeric {
    pub(super) digits: i64,
    scale: u8,
}

impl SmallNumeric {
    #[inline]
    pub fn new(digits: impl TryInto<i64>, scale: u8) -> Option<Self> {
        (scale <= MAX_SCALE).then_some(Self { digits: digits.try_into().ok()?, scale })
    }

    /// Reads the plainest spelling only: digits, with at most a minus before them and a point among them.
    #[inline]
    pub fn parse(text: &str) -> Option<Self> {
        let unsigned = text.strip_prefix('-').unwrap_or(text).as_bytes();
        if unsigned.len() > MAX_SCALE.into() || !unsigned.first()?.is_ascii_digit() {
            return None;
        }
        let (mut digits, mut scale) = (0_i64, None);
        for (place, &byte) in unsigned.iter().enumerate() {
            match byte {
                b'0'..=b'9' => digits = digits * 10 + i64::from(byte - b'0'),
                b'.' if scale.is_none() => scale = Some((unsigned.len() - place - 1) as u8),
                _ => return None,
            }
        }
        Self::new(if unsigned.len() < text.len() { -digits } else { digits }, scale.unwrap_or(0))
    }

    /// A float's first `count` significant digits, without zeros at the end of the fraction.
    #[inline]
    pub fn from_float(value: f64, count: u32) -> Option<Self> {
        if value == 0.0 {
            return Self::new(0, 0);
        }
        let (mantissa, exponent, sign) = num_traits::Float::integer_decode(value);
        let shift = u32::try_from(-exponent).ok().filter(|shift| (1..u128::BITS).contains(shift))?;
        // 1233 / 4096 is log10(2), so this is the power of ten of the first digit, or one less.
        let first = ((f64::MANTISSA_DIGITS as i32 - 1 - shift as i32) * 1233) >> 12;
        let scaled = |scale: u8| POWERS.get(usize::from(scale))?.checked_mul(mantissa.into());
        let mut scale = u8::try_from(count as i32 - 1 - first).ok()?;
        scale = scale.checked_sub((scaled(scale)? >> shift >= POWERS[count as usize]).into())?;
        let (exact, half) = (scaled(scale)?, 1 << (shift - 1));
        // A tie goes to the even digit.
        let mut digits = (exact.checked_add(half - 1 + (exact >> shift & 1))? >> shift) as i64;
        for zeros in [8, 4, 2, 1] {
            if scale >= zeros && digits % power(zeros) == 0 {
                (digits, scale) = (digits / power(zeros), scale - zeros);
            }
        }
        Self::new(digits * i64::from(sign), scale)
    }

    /// The number with these `digits`, of which `scale` follow the point, to so many `places`.
    #[inline]
    pub fn rounded((digits, scale): WideNumeric, places: u8, rounding: Rounding) -> Option<Self> {
        let unit = *POWERS.get(scale.abs_diff(places.into()) as usize)?;
        match scale > places.into() {
            true => Self::new(divide(digits.unsigned_abs(), unit, digits < 0, rounding)?, places),
            false => Self::new(i64::try_from(digits).ok()?.checked_mul(unit.try_into().ok()?)?, places),
        }
    }

    /// Its digits and its scale, as a [quotient](Self::checked_div) has them.
    #[inline]
    pub fn widened(self) -> WideNumeric {
        (self.digits.into(), self.scale.into())
    }

    /// The order of two wide numerics, unless one of them doesn't fit at the other's scale.
    #[inline]
    pub fn wide_order(a: WideNumeric, b: WideNumeric) -> Option<Ordering> {
        let aligned = |(digits, scale): WideNumeric| {
            let magnitude = POWERS.get((a.1.max(b.1) - scale) as usize)?.checked_mul(digits.unsigned_abs())?;
            Some(i128::try_from(magnitude).ok()? * digits.signum())
        };
        Some(aligned(a)?.cmp(&aligned(b)?))
    }

    pub fn scale(self) -> u8 {
        self.scale
    }

    /// Its digits at a `scale` that is at least its own.
    #[inline]
    pub fn at_scale(self, scale: u8) -> Option<i64> {
        self.digits.checked_mul(power(scale.checked_sub(self.scale).filter(|&more| more <= MAX_SCALE)?))
    }

    /// Its whole part, and 18 digits of its fraction. Both have its sign.
    #[inline]
    pub fn split(self) -> (i64, i64) {
        let unit = power(self.scale);
        (self.digits / unit, self.digits % unit * power(MAX_SCALE - self.scale))
    }

    #[inline]
    pub fn checked_add(self, other: Self) -> Option<Self> {
        let scale = self.scale.max(other.scale);
        Some(Self { digits: self.at_scale(scale)?.checked_add(other.at_scale(scale)?)?, scale })
    }

    #[inline]
    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.checked_add(Self { digits: other.digits.checked_neg()?, ..other })
    }

    #[inline]
    pub fn checked_mul(self, other: Self) -> Option<Self> {
        Self::new(self.digits.checked_mul(other.digits)?, self.scale + other.scale)
    }

    /// The digits and the scale of a quotient, which is seldom small itself.
    #[inline]
    pub fn checked_div(self, other: Self) -> Option<WideNumeric> {
        let divisor = Some(other.digits.unsigned_abs()).filter(|&divisor| divisor > 0)?;
        let scale = quotient_scale(self.leading(), other.leading(), self.scale.max(other.scale).into());
        let places = (scale + u32::from(other.scale)).checked_sub(self.scale.into())?;
        let dividend = POWERS.get(places as usize)?.checked_mul(self.digits.unsigned_abs().into())?;
        Some((divide(dividend, divisor.into(), (self.digits < 0) != (other.digits < 0), Rounding::Nearest)?, scale))
    }

    #[inline]
    pub fn checked_rem(self, other: Self) -> Option<Self> {
        let scale = self.scale.max(other.scale);
        Some(Self { digits: self.at_scale(scale)?.checked_rem(other.at_scale(scale)?)?, scale })
    }

    /// The position and value of its first digit in base 10,000.
    #[inline]
    fn leading(self) -> (i64, u32) {
        let magnitude = self.digits.unsigned_abs();
        let Some(log) = magnitude.checked_ilog10() else { return (0, 0) };
        let exponent = i64::from(log) - i64::from(self.scale);
        let surplus = i64::from(log) - exponent.rem_euclid(4);
        let power = power(surplus.unsigned_abs() as u8) as u64;
        (exponent.div_euclid(4), if surplus < 0 { magnitude * power } else { magnitude / power } as u32)
    }
}
