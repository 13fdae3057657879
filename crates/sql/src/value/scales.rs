//! How many digits a numeric result gets, and how it is rounded to those. The rules are PostgreSQL's.

/// An inexact result gets at least this many significant digits, and at most `MAX_INEXACT_SCALE` after the point.
const SIGNIFICANT_DIGITS: i64 = 16;
const MAX_INEXACT_SCALE: i64 = 1000;

/// All the powers of ten that fit.
pub const POWERS: [u128; 39] = {
    let (mut powers, mut exponent) = ([1; _], 1);
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Rounding {
    Nearest,
    TowardZero,
    Up,
    Down,
}

impl Rounding {
    /// Whether an inexact number's last digit is raised, if what follows that digit `is_half` of it or more.
    #[inline]
    pub(super) fn goes_away_from_zero(self, is_negative: bool, is_half: impl FnOnce() -> bool) -> bool {
        match self {
            Self::Nearest => is_half(),
            Self::TowardZero => false,
            Self::Up => !is_negative,
            Self::Down => is_negative,
        }
    }
}

#[inline]
pub(super) fn inexact_scale(whole_digits: i64, least: u32) -> u32 {
    (SIGNIFICANT_DIGITS - whole_digits).max(least.into()).min(MAX_INEXACT_SCALE) as u32
}

/// That of a quotient, from the position and the value of each side's leading digit in base 10,000.
#[inline]
pub(super) fn quotient_scale(dividend: (i64, u32), divisor: (i64, u32), least: u32) -> u32 {
    inexact_scale(4 * (dividend.0 - divisor.0 - i64::from(dividend.1 <= divisor.1)), least)
}
