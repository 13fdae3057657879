//! Logarithms and powers of a `numeric`.
//!
//! Each is computed on integers, with more digits than it shows, and then rounded. How many it shows is PostgreSQL's
//! choice: about sixteen significant ones, going by a rough estimate of the result, and no fewer than an argument's.

use std::f64::consts::{LN_10, LOG10_E};

use dashu_int::IBig;
use dashu_int::ops::BitTest;
use num_traits::Signed;
use seamline_core::cancel::checkpoint;
use seamline_core::{Error, Result};

use super::scales::inexact_scale;
use super::{Numeric, Rounding, Type, power_of_ten};
use crate::error::{INVALID_LOGARITHM, INVALID_POWER, LIMIT_EXCEEDED, division_by_zero};

const GUARD_DIGITS: u32 = 25;
/// The most digits that a result may lose to an extreme argument. More would take minutes.
const MAX_MAGNITUDE: i64 = 1000;
/// `exp` overflows from here on.
const MAX_EXPONENT: f64 = 6000.0;

fn too_many_digits() -> Error {
    LIMIT_EXCEEDED.error("the result would have to be computed to too many digits")
}

/// `ln(a / b)` in units of `1 / one`, by the series of the inverse hyperbolic tangent. The ratio is within 1/2 and 2.
fn ln_ratio(a: &IBig, b: &IBig, one: &IBig) -> IBig {
    let mut power = one * (a - b) / (a + b);
    let (square, mut sum, mut divisor) = (&power * &power / one, IBig::ZERO, 1u32);
    while !power.is_zero() {
        checkpoint(power.bit_len());
        sum += &power / divisor;
        (power, divisor) = (power * &square / one, divisor + 2);
    }
    sum * 2
}

/// The logarithm of a positive number, with this many digits after the point.
fn ln_scaled(value: &IBig, scale: u32, digits: u32) -> IBig {
    let (unit, one) = (power_of_ten(scale), power_of_ten(digits));
    let doublings = value.bit_len() as i64 - unit.bit_len() as i64;
    let rest = ln_ratio(&(value << (-doublings).max(0) as usize), &(unit << doublings.max(0) as usize), &one);
    rest + ln_ratio(&2.into(), &1.into(), &one) * doublings
}

/// `exp` of a number with this many digits after the point, and to as many.
fn exp_scaled(value: IBig, digits: u32) -> IBig {
    let one = power_of_ten(digits);
    let halvings = (value.bit_len() + 4).saturating_sub(one.bit_len());
    let (small, mut term, mut sum, mut count) = (value >> halvings, one.clone(), IBig::ZERO, 0u32);
    while !term.is_zero() {
        checkpoint(term.bit_len());
        sum += &term;
        count += 1;
        term = term * &small / &one / count;
    }
    (0..halvings).fold(sum, |root, _| &root * &root / &one)
}

/// Roughly the power of ten of the first digit of a logarithm.
fn ln_magnitude(value: &IBig, scale: u32) -> i64 {
    let (excess, unit) = (value - power_of_ten(scale), power_of_ten(scale));
    if excess.abs() * 10 <= unit {
        return if excess.is_zero() { 0 } else { excess.abs().to_string().len() as i64 - 1 - i64::from(scale) };
    }
    let digits = value.to_string();
    let fraction: f64 = format!("0.{}", &digits[..digits.len().min(17)]).parse().unwrap_or(1.0);
    (fraction.ln() + (digits.len() as f64 - f64::from(scale)) * LN_10).abs().log10() as i64
}

/// `exp` of a number that is near `estimate`, given a way to compute that to any number of digits.
fn exp_of(estimate: f64, least_scale: u32, exact: impl Fn(u32) -> IBig) -> Result<Numeric> {
    let magnitude = (estimate.clamp(-MAX_EXPONENT, MAX_EXPONENT) * LOG10_E) as i64;
    let scale = inexact_scale(magnitude, least_scale);
    if estimate.abs() >= MAX_EXPONENT {
        return if estimate > 0.0 { Err(Type::Numeric.overflow()) } else { Ok(Numeric::new(0, scale)) };
    }
    let digits = scale + magnitude.max(0) as u32 + GUARD_DIGITS;
    Ok(Numeric::new(exp_scaled(exact(digits), digits), digits).round(scale as i32, Rounding::Nearest))
}

/// Fails unless a number with this sign has a logarithm.
pub fn check_logarithm(sign: f64) -> Result<()> {
    let what = if sign == 0.0 { "zero" } else { "a negative number" };
    if sign <= 0.0 { Err(INVALID_LOGARITHM.error(format!("cannot take logarithm of {what}"))) } else { Ok(()) }
}

/// Fails unless the power is a real number.
pub fn check_power(base: f64, exponent: f64, is_whole: bool) -> Result<()> {
    if base == 0.0 && exponent < 0.0 {
        Err(INVALID_POWER.error("zero raised to a negative power is undefined"))
    } else if base < 0.0 && !exponent.is_nan() && !is_whole {
        Err(INVALID_POWER.error("a negative number raised to a non-integer power yields a complex result"))
    } else {
        Ok(())
    }
}

impl Numeric {
    /// The nearest float.
    pub fn roughly(&self) -> f64 {
        self.to_float().or_else(|_| self.to_string().parse()).unwrap_or(f64::NAN)
    }

    pub fn exp(&self) -> Result<Self> {
        let Self::Finite(value, scale) = self else { return Self::from_float(self.sign().exp(), 1) };
        exp_of(self.roughly(), *scale, |digits| value * power_of_ten(digits) / power_of_ten(*scale))
    }

    pub fn ln(&self) -> Result<Self> {
        check_logarithm(self.sign())?;
        let Self::Finite(value, own_scale) = self else { return Ok(self.clone()) };
        let scale = inexact_scale(ln_magnitude(value, *own_scale), *own_scale);
        let digits = scale + GUARD_DIGITS;
        Ok(Self::new(ln_scaled(value, *own_scale, digits), digits).round(scale as i32, Rounding::Nearest))
    }

    pub fn log(&self, base: &Self) -> Result<Self> {
        if !self.sign().is_nan() && !base.sign().is_nan() {
            check_logarithm(base.sign()).and(check_logarithm(self.sign()))?;
        }
        let (Self::Finite(a, a_scale), Self::Finite(b, b_scale)) = (self, base) else {
            return Self::from_float(self.sign() / base.sign(), 1);
        };
        let (above, below) = (ln_magnitude(a, *a_scale), ln_magnitude(b, *b_scale));
        let scale = inexact_scale(above - below, *a_scale.max(b_scale));
        let digits = scale + GUARD_DIGITS + 2 * below.unsigned_abs() as u32;
        if *b == power_of_ten(*b_scale) {
            return Err(division_by_zero());
        } else if below < -MAX_MAGNITUDE {
            return Err(too_many_digits());
        }
        let quotient = ln_scaled(a, *a_scale, digits) * power_of_ten(digits) / ln_scaled(b, *b_scale, digits);
        Ok(Self::new(quotient, digits).round(scale as i32, Rounding::Nearest))
    }

    pub fn power(&self, exponent: &Self) -> Result<Self> {
        let whole = if let Self::Finite(whole, 0) = exponent.clone().trim_scale() { Some(whole) } else { None };
        check_power(self.sign(), exponent.sign(), whole.is_some() || exponent.scale().is_none())?;
        let (Self::Finite(base, base_scale), Self::Finite(times, times_scale)) = (self, exponent) else {
            // Only its side of 1 matters, which a float may be too coarse to show.
            let (base, side) = (self.roughly(), self.multiply(self).add(&Self::new(-1, 0)).sign());
            let base = if base.abs() == 1.0 { base * side.exp2() } else { base };
            // Likewise an exponent too small for a float is still not zero.
            let times = if exponent.roughly() == 0.0 { exponent.sign() / 2.0 } else { exponent.roughly() };
            return Self::from_float(base.powf(times), 1);
        };
        if let Some(small) = whole.as_ref().and_then(|whole| i32::try_from(whole).ok()) {
            return Self::whole_power(base, *base_scale, small);
        } else if base.is_zero() {
            return Ok(Self::new(0, inexact_scale(0, 0)));
        }
        let (magnitude, extra) = (base.abs(), (times / power_of_ten(*times_scale)).to_string().len() as u32);
        if i64::from(extra) > MAX_MAGNITUDE {
            let side = Self::Finite(&magnitude - power_of_ten(*base_scale), 0).sign() * exponent.sign();
            return match side != 0.0 && ln_magnitude(&magnitude, *base_scale) + i64::from(extra) > 10 {
                true => exp_of(side * f64::INFINITY, 0, |_| IBig::ZERO),
                false => Err(too_many_digits()),
            };
        }
        let product =
            |digits| ln_scaled(&magnitude, *base_scale, digits + extra) * times / power_of_ten(times_scale + extra);
        // PostgreSQL estimates from eight digits, which decides the scale where the power is one of ten.
        let places = (8 - ln_magnitude(&magnitude, *base_scale)).max(0) as u32;
        let rough = |number: Self| number.round(places as i32, Rounding::Nearest);
        let ln = Self::new(ln_scaled(&magnitude, *base_scale, places + GUARD_DIGITS), places + GUARD_DIGITS);
        let power = exp_of(rough(rough(ln).multiply(exponent)).roughly(), *base_scale.max(times_scale), product)?;
        Ok(if base.is_negative() && whole.is_some_and(|whole| whole.abs().bit(0)) { power.negate() } else { power })
    }
}
