//! What lets the engine's few aggregates serve every type: exact [`terms`] for sums, and integers for floats' order.
//!
//! A float is an integer times a power of two, and a numeric is a few integers times powers of ten. Each power has a
//! bucket. NaNs, infinities and the scales of numerics are counted in buckets of their own, so they can leave again.
//!
//! A decimal that is only too wide for a sum of its own is cut into *limbs* instead, each an integer that isn't.

use arrow::array::ArrayRef;
use arrow::datatypes::i256;
use num_bigint::BigInt;
use num_traits::{Float, Signed, ToPrimitive, Zero};
use seamline_core::Result;
use seamline_core::terms::{self, Term};
use serde::{Deserialize, Serialize};

use super::arithmetic::check_float;
use crate::value::rows::{Rows, reader};
use crate::value::{Interval, Numeric, Rounding, Type, power_of_ten};

/// With 53 bits of mantissa, this leaves a bucket room for 2^42 floats.
const BUCKET_BITS: i32 = 32;
const BUCKET_DIGITS: u32 = 18;

const NAN: i32 = 1 << 20;
const INFINITY: i32 = NAN + 1;
const MINUS_INFINITY: i32 = NAN + 2;
/// Plus a scale: how many numerics have it.
const SCALES: i32 = NAN + 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Sums {
    /// A double, a numeric or an interval, as terms.
    ToTerms,
    /// A sum of terms, as the type that they were made from.
    FromTerms,
    /// A double as a bigint that sorts the same.
    ToRank,
    FromRank,
    /// Of the product of two scaled integers, the 64 bits at this index. With `is_top`, all from there up, with the sign.
    Limb {
        index: u8,
        is_top: bool,
    },
    /// The sums of all limbs, from the lowest, as a numeric of this scale.
    FromLimbs(u8),
}

impl Sums {
    pub(super) fn apply(self, from: Type, rows: Rows) -> Result<ArrayRef> {
        let flip = |bits: i64| bits ^ ((bits >> 63) as u64 >> 1) as i64;
        match (self, from, rows.1) {
            (Self::ToTerms, Type::Double, _) => rows.map(|value| Ok(encode(&mut [float_term(value)]))),
            (Self::ToTerms, Type::Numeric, _) => rows.map(|value| Ok(encode(&mut numeric_terms(value)))),
            (Self::ToTerms, ..) => {
                rows.map(|value: Interval| Ok(encode(&mut [0, 1, 2].map(|part| (part, value.parts()[part as usize])))))
            }
            (Self::FromTerms, _, Type::Double) => rows.map(float_sum),
            (Self::FromTerms, _, Type::Numeric) => rows.map(|sum| Ok(numeric_sum(sum))),
            (Self::FromTerms, ..) => rows.map(|sum| Interval::checked([0, 1, 2].map(|part| amount(sum, part)))),
            (Self::Limb { index, is_top }, ..) => rows.map2(|a: i128, b: i128| {
                let limb = (i256::from_i128(a).wrapping_mul(i256::from_i128(b)) >> (64 * index)).as_i128();
                Ok(if is_top { limb } else { i128::from(limb as u64) })
            }),
            (Self::FromLimbs(scale), ..) => {
                let limbs = Vec::from_iter(rows.0.iter().rev().map(reader::<i128>));
                let total = |row| limbs.iter().try_fold(BigInt::zero(), |total, limb| Some((total << 64) + limb(row)?));
                rows.each(|row| Ok(total(row).map(|total| Numeric::new(total, scale.into()))))
            }
            (Self::ToRank, ..) => rows.map(|value: f64| Ok(flip(value.to_bits() as i64))),
            (Self::FromRank, ..) => rows.map(|rank: i64| Ok(f64::from_bits(flip(rank) as u64))),
        }
    }
}

fn encode(terms: &mut [Term]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(size_of_val(terms));
    terms::encode(terms, &mut bytes);
    bytes
}

fn amount(sum: &[u8], bucket: i32) -> i128 {
    terms::decode(sum).find(|term| term.0 == bucket).map_or(0, |term| term.1)
}

fn float_term(value: f64) -> Term {
    match value {
        _ if value.is_nan() => (NAN, 1),
        f64::INFINITY => (INFINITY, 1),
        f64::NEG_INFINITY => (MINUS_INFINITY, 1),
        _ => {
            let (mantissa, exponent, sign) = value.integer_decode();
            let exponent = i32::from(exponent);
            (
                exponent.div_euclid(BUCKET_BITS),
                (i128::from(mantissa) * i128::from(sign)) << exponent.rem_euclid(BUCKET_BITS),
            )
        }
    }
}

fn numeric_terms(value: Numeric) -> Vec<Term> {
    let Numeric::Finite(value, scale) = value else { return vec![float_term(value.sign())] };
    let fraction_buckets = scale.div_ceil(BUCKET_DIGITS);
    let (mut rest, base) = (value * power_of_ten(fraction_buckets * BUCKET_DIGITS - scale), 10u64.pow(BUCKET_DIGITS));
    let mut terms = vec![(SCALES + scale as i32, 1)];
    while !rest.is_zero() {
        terms.push((terms.len() as i32 - 1 - fraction_buckets as i32, (&rest % base).to_i128().unwrap_or_default()));
        rest /= base;
    }
    terms
}

/// The sum, if it is not finite.
fn special(sum: &[u8]) -> Option<f64> {
    let values = terms::decode(sum).filter_map(|(bucket, _)| match bucket {
        NAN => Some(f64::NAN),
        INFINITY => Some(f64::INFINITY),
        MINUS_INFINITY => Some(f64::NEG_INFINITY),
        _ => None,
    });
    values.reduce(|a, b| a + b)
}

/// The exact sum, rounded once.
fn float_sum(sum: &[u8]) -> Result<f64> {
    if let Some(special) = special(sum) {
        return Ok(special);
    }
    let lowest = terms::decode(sum).next().map_or(0, |term| term.0);
    let total: BigInt =
        terms::decode(sum).map(|(bucket, amount)| BigInt::from(amount) << ((bucket - lowest) * BUCKET_BITS)).sum();
    // The top 64 bits, the last of them set if any below is, round as all of them would.
    let dropped = total.bits().saturating_sub(64);
    let inexact = total.trailing_zeros().is_some_and(|zeros| zeros < dropped);
    let top = (total.magnitude() >> dropped).to_u64().unwrap_or_default() | u64::from(inexact);
    // In two steps, as the whole power of two may be out of range when the product is not.
    let exponent = lowest * BUCKET_BITS + dropped as i32;
    let magnitude = top as f64 * 2f64.powi(exponent / 2) * 2f64.powi(exponent - exponent / 2);
    check_float(if total.is_negative() { -magnitude } else { magnitude }, false, true)
}

fn numeric_sum(sum: &[u8]) -> Numeric {
    if let Some(special) = special(sum) {
        return Numeric::Special(special);
    }
    let lowest = terms::decode(sum).next().map_or(0, |term| term.0.min(0));
    let digits = terms::decode(sum).filter(|term| term.0 < NAN);
    let total: BigInt =
        digits.map(|(bucket, amount)| amount * power_of_ten((bucket - lowest) as u32 * BUCKET_DIGITS)).sum();
    let scale = terms::decode(sum).last().map_or(0, |term| (term.0 - SCALES).max(0));
    Numeric::new(total, lowest.unsigned_abs() * BUCKET_DIGITS).round(scale, Rounding::Nearest)
}
