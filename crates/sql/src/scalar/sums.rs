//! What lets the engine's few aggregates serve every type: exact [`terms`] for sums, and integers for floats' order.
//!
//! A float is an integer times a power of two, and a numeric is a few integers times powers of ten. Each power has a
//! bucket. NaNs, infinities and the scales of numerics are counted in buckets of their own, so they can leave again.
//!
//! A decimal that is only too wide for a sum of its own is cut into *limbs* instead, each an integer that isn't.
//!
//! No total can overflow. A row adds less than 2^64 to any amount or limb, a view fails if it has 2^63 rows to add up, and
//! a total has 127 bits.

use arrow::array::ArrayRef;
use arrow::datatypes::{BinaryType, i256};
use dashu_int::IBig;
use dashu_int::ops::{BitTest, DivRem, UnsignedAbs};
use num_traits::{Float, Signed, ToPrimitive};
use seamline_core::Result;
use seamline_core::terms::{self, Term};
use serde::{Deserialize, Serialize};

use super::arithmetic::check_float;
use super::{pairs, sketch};
use crate::error::LIMIT_EXCEEDED;
use crate::value::rows::{Input, Rows, decimals_fit, length, reader, write_bytes};
use crate::value::{Interval, Numeric, POWERS, Rounding, SmallNumeric, Type, WideNumeric, power_of_ten};

/// The powers of two that share a bucket. With 53 bits of mantissa, an amount then has at most 64.
const BUCKET_BITS: i32 = 12;
const BUCKET_DIGITS: u32 = 18;

/// The most that the scale and the bytes of a numeric may come to, for its square to be a numeric too.
const MAX_SQUARED_SIZE: usize = 8000;

const NAN: i32 = 1 << 20;
const INFINITY: i32 = NAN + 1;
const MINUS_INFINITY: i32 = NAN + 2;
/// Plus a scale: how many numerics have it.
const SCALES: i32 = NAN + 3;
/// Among the terms of integers' bits, how many integers are negative.
const NEGATIVES: i32 = 63;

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
    /// The exact product of two doubles, as terms.
    ProductToTerms,
    /// `n Σab - Σa Σb`, of the count `n` and the terms of `Σa`, `Σb` and `Σab`. It is rounded last, so nothing cancels.
    Spread,
    /// The exact square of a numeric, with room to be summed.
    Square,
    /// A key as a [`sketch`] of itself, in terms; and the estimate of the distinct keys in a sum of those.
    ToSketch,
    FromSketch,
    /// A `bigint` as terms that count its bits.
    ToBits,
    /// The bits that any, all, or an odd number of some integers have. It takes the sum of their terms, and their count.
    AnyBits,
    AllBits,
    OddBits,
    /// A key and a value as one of [`pairs`]; and the value of such a pair.
    ToPair,
    FromPair,
}

impl Sums {
    pub(super) fn apply(self, from: Type, rows: Rows) -> Result<ArrayRef> {
        let flip = |bits: i64| bits ^ ((bits >> 63) as u64 >> 1) as i64;
        match (self, from, rows.1) {
            (Self::ToTerms, Type::Double, _) => write_bytes::<BinaryType, _>(values(rows).map(Ok), |value, out| {
                terms::append(float_term(value), out);
                Ok(())
            }),
            (Self::ToTerms, Type::Numeric, _) => to_terms(values(rows), numeric_terms),
            (Self::ToTerms, ..) => to_terms(values(rows), |it: Interval, terms| terms.extend((0..).zip(it.parts()))),
            (Self::ProductToTerms, ..) => {
                let [a, b] = [0, 1].map(|index| reader::<f64>(&rows.0[index]));
                write_bytes::<BinaryType, _>((0..length(rows.0)).map(|row| Ok(a(row).zip(b(row)))), |(a, b), out| {
                    product_terms(a, b).into_iter().for_each(|term| terms::append(term, out));
                    Ok(())
                })
            }
            (Self::ToSketch, ..) => sketch::of_each(&rows.0[0]),
            (Self::FromSketch, ..) => rows.map(|sum| Ok(sketch::estimate(sum))),
            (Self::ToBits, ..) => write_bytes::<BinaryType, _>(values(rows).map(Ok), |value, out| {
                bit_terms(value).for_each(|term| terms::append(term, out));
                Ok(())
            }),
            (Self::AnyBits, ..) => rows.map2(|sum, _: i64| Ok(bits_where(sum, |set| set > 0))),
            (Self::AllBits, ..) => rows.map2(|sum, count: i64| Ok(bits_where(sum, |set| set == count.into()))),
            (Self::OddBits, ..) => rows.map2(|sum, _: i64| Ok(bits_where(sum, |set| set % 2 == 1))),
            (Self::ToPair, ..) => pairs::pack(rows),
            (Self::FromPair, ..) => pairs::value_of(rows),
            (Self::Square, ..) => {
                rows.map(|value: Numeric| match value.scale().unwrap_or(0) as usize + value.bytes() {
                    ..=MAX_SQUARED_SIZE => Ok(value.multiply(&value)),
                    _ => Err(LIMIT_EXCEEDED.error("a number has too many digits for its variance to be computed")),
                })
            }
            (Self::Spread, ..) => rows.map4(spread),
            (Self::FromTerms, _, Type::Double) => rows.map(float_sum),
            (Self::FromTerms, _, Type::Numeric) => rows.map(|sum| Ok(numeric_sum(sum))),
            (Self::FromTerms, ..) => rows.map(|sum| Interval::checked([0, 1, 2].map(|part| amount(sum, part)))),
            (Self::Limb { index, is_top }, ..) if rows.0.iter().all(|factors| decimals_fit(factors, i64::BITS)) => {
                let product = |a: i128, b: i128| i128::from(a as i64) * i128::from(b as i64);
                let mask = if is_top { -1 } else { i128::from(u64::MAX) };
                match index {
                    0 => rows.zip(|a, b| product(a, b) & mask),
                    1 => rows.zip(|a, b| product(a, b) >> 64 & mask),
                    _ => rows.zip(|a, b| product(a, b) >> 127 & mask),
                }
            }
            (Self::Limb { index, is_top }, ..) => rows.zip(|a, b| {
                let shift = 64 * index;
                let limb = match (i64::try_from(a), i64::try_from(b)) {
                    (Ok(a), Ok(b)) => (i128::from(a) * i128::from(b)) >> shift.min(127),
                    _ => (i256::from_i128(a).wrapping_mul(i256::from_i128(b)) >> shift).as_i128(),
                };
                if is_top { limb } else { i128::from(limb as u64) }
            }),
            (Self::FromLimbs(scale), ..) => {
                let limbs = Vec::from_iter(rows.0.iter().rev().map(reader::<i128>));
                let total = |row| limbs.iter().try_fold(IBig::ZERO, |total, limb| Some((total << 64) + limb(row)?));
                rows.each(|row| Ok(total(row).map(|total| Numeric::new(total, scale.into()))))
            }
            (Self::ToRank, ..) => rows.map(|value: f64| Ok(flip(value.to_bits() as i64))),
            (Self::FromRank, ..) => rows.map(|rank: i64| Ok(f64::from_bits(flip(rank) as u64))),
        }
    }
}

/// Each bit's bucket counts the integers in which it is set. A negative one counts for all bits in [`NEGATIVES`], and against
/// those that it lacks, so that small numbers of either sign have few terms.
fn bit_terms(value: i64) -> impl Iterator<Item = Term> {
    let (bits, amount) = if value < 0 { (!value, -1) } else { (value, 1) };
    let rests =
        std::iter::successors(Some(bits), |rest| Some(rest & rest.wrapping_sub(1))).take_while(|rest| *rest != 0);
    rests.map(move |rest| (rest.trailing_zeros() as i32, amount)).chain((value < 0).then_some((NEGATIVES, 1)))
}

/// The integer with the bits for whose counts in a sum of [`bit_terms`] the test holds.
fn bits_where(sum: &[u8], test: impl Fn(i128) -> bool) -> i64 {
    let negatives = amount(sum, NEGATIVES);
    let differing =
        terms::decode(sum).filter(|&(bit, more)| bit != NEGATIVES && test(negatives + more) != test(negatives));
    differing.fold(-i64::from(test(negatives)), |bits, (bit, _)| bits ^ 1 << bit)
}

/// The terms of numerics that were just computed, and so needn't be written as a column and read back.
pub(super) fn numerics_to_terms(values: Vec<Option<Numeric>>) -> Result<ArrayRef> {
    to_terms(values.into_iter(), numeric_terms)
}

/// The same terms as [`numeric_terms`] gives, without big integers.
pub(super) fn small_numerics_to_terms(values: Vec<Option<SmallNumeric>>) -> Result<ArrayRef> {
    const BASE: i64 = 10_i64.pow(BUCKET_DIGITS);
    write_bytes::<BinaryType, _>(values.into_iter().map(Ok), |value, out| {
        let (whole, fraction) = value.split();
        let amounts = [(-1, fraction), (0, whole % BASE), (1, whole / BASE), (SCALES + i32::from(value.scale()), 1)];
        amounts.into_iter().for_each(|(bucket, amount)| terms::append((bucket, amount.into()), out));
        Ok(())
    })
}

/// The same for quotients.
pub(super) fn wide_numerics_to_terms(values: Vec<Option<WideNumeric>>) -> Result<ArrayRef> {
    write_bytes::<BinaryType, _>(values.into_iter().map(Ok), |value, out| {
        match wide_terms(value) {
            Some(all) => all.into_iter().for_each(|term| terms::append(term, out)),
            None => {
                let mut all = Vec::new();
                large_terms(value.0.into(), value.1, &mut all);
                terms::encode(&mut all, out);
            }
        }
        Ok(())
    })
}

/// The terms of a numeric, without big integers, if its whole part is within one bucket and its fraction within two. Most are.
#[inline]
fn wide_terms((digits, scale): WideNumeric) -> Option<[Term; 4]> {
    let power = |exponent: u32| POWERS[exponent as usize] as i128;
    let spare = (2 * BUCKET_DIGITS).checked_sub(scale)?;
    let whole = Some(digits / power(scale)).filter(|whole| whole.unsigned_abs() < POWERS[BUCKET_DIGITS as usize])?;
    let fraction = digits - whole * power(scale);
    let (first, second) = match scale.checked_sub(BUCKET_DIGITS) {
        Some(more) => {
            let first = fraction / power(more);
            (first, (fraction - first * power(more)) * power(spare))
        }
        None => (fraction * power(BUCKET_DIGITS - scale), 0),
    };
    Some([(-2, second), (-1, first), (0, whole), (SCALES + scale as i32, 1)])
}

fn values<'a, A: Input<'a>>(rows: Rows<'a>) -> impl Iterator<Item = Option<A>> {
    (0..rows.0[0].len()).map(reader(&rows.0[0]))
}

fn to_terms<A>(values: impl Iterator<Item = Option<A>>, split: impl Fn(A, &mut Vec<Term>)) -> Result<ArrayRef> {
    let mut terms = Vec::new();
    write_bytes::<BinaryType, _>(values.map(Ok), |value, out| {
        terms.clear();
        split(value, &mut terms);
        terms::encode(&mut terms, out);
        Ok(())
    })
}

fn amount(sum: &[u8], bucket: i32) -> i128 {
    terms::decode(sum).find(|term| term.0 == bucket).map_or(0, |term| term.1)
}

#[inline]
fn float_term(value: f64) -> Term {
    match value {
        _ if value.is_nan() => (NAN, 1),
        f64::INFINITY => (INFINITY, 1),
        f64::NEG_INFINITY => (MINUS_INFINITY, 1),
        _ => {
            let (mantissa, exponent, sign) = value.integer_decode();
            binary_term(i128::from(mantissa) * i128::from(sign), exponent.into())
        }
    }
}

fn binary_term(mantissa: i128, exponent: i32) -> Term {
    (exponent.div_euclid(BUCKET_BITS), mantissa << exponent.rem_euclid(BUCKET_BITS))
}

/// The product of two mantissas is two mantissas long, in rising buckets. A factor that is not finite shows in its own sum.
fn product_terms(a: f64, b: f64) -> [Term; 2] {
    const BITS: i32 = f64::MANTISSA_DIGITS as i32;
    let [a, b] = [a, b].map(f64::integer_decode);
    let (product, exponent) = (i128::from(a.0) * i128::from(b.0) * i128::from(a.2 * b.2), i32::from(a.1 + b.1));
    [binary_term(product & ((1 << BITS) - 1), exponent), binary_term(product >> BITS, exponent + BITS)]
}

fn numeric_terms(value: Numeric, terms: &mut Vec<Term>) {
    let Numeric::Finite(value, scale) = value else { return terms.push(float_term(value.sign())) };
    match i128::try_from(&value).ok().and_then(|digits| wide_terms((digits, scale))) {
        Some(all) => terms.extend(all),
        None => large_terms(value, scale, terms),
    }
}

fn large_terms(value: IBig, scale: u32, terms: &mut Vec<Term>) {
    let fraction_buckets = scale.div_ceil(BUCKET_DIGITS);
    let (mut rest, base) =
        (value * power_of_ten(fraction_buckets * BUCKET_DIGITS - scale), power_of_ten(BUCKET_DIGITS));
    while !rest.is_zero() {
        let digits;
        (rest, digits) = rest.div_rem(&base);
        terms.push((terms.len() as i32 - fraction_buckets as i32, digits.to_i128().unwrap_or_default()));
    }
    terms.push((SCALES + scale as i32, 1));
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
    special(sum).map_or_else(|| nearest_float(binary_sum(sum)), Ok)
}

fn spread(count: i64, a: &[u8], b: &[u8], products: &[u8]) -> Result<f64> {
    if special(a).or(special(b)).is_some() {
        return Ok(f64::NAN);
    }
    let [(a, a_exponent), (b, b_exponent), (products, exponent)] = [a, b, products].map(binary_sum);
    let lowest = exponent.min(a_exponent + b_exponent);
    let aligned = |value: IBig, exponent: i32| value << (exponent - lowest) as usize;
    nearest_float((aligned(products * count, exponent) - aligned(a * b, a_exponent + b_exponent), lowest))
}

/// A finite sum of floats, as an integer and the power of two that it counts.
fn binary_sum(sum: &[u8]) -> (IBig, i32) {
    let lowest = terms::decode(sum).next().map_or(0, |term| term.0);
    let aligned = |(bucket, amount): Term| IBig::from(amount) << ((bucket - lowest) * BUCKET_BITS) as usize;
    (terms::decode(sum).map(aligned).sum(), lowest * BUCKET_BITS)
}

fn nearest_float((total, exponent): (IBig, i32)) -> Result<f64> {
    let Some(zeros) = total.trailing_zeros() else { return Ok(0.0) };
    // The top 64 bits, the last of them set if any below is, round as all of them would.
    let magnitude = (&total).unsigned_abs();
    let dropped = magnitude.bit_len().saturating_sub(64);
    let top = (magnitude >> dropped).to_u64().unwrap_or_default() | u64::from(zeros < dropped);
    // In two steps, as the whole power of two may be out of range when the product is not.
    let exponent = exponent + dropped as i32;
    let magnitude = top as f64 * 2f64.powi(exponent / 2) * 2f64.powi(exponent - exponent / 2);
    check_float(if total.is_negative() { -magnitude } else { magnitude }, false, true)
}

fn numeric_sum(sum: &[u8]) -> Numeric {
    if let Some(special) = special(sum) {
        return Numeric::Special(special);
    }
    let lowest = terms::decode(sum).next().map_or(0, |term| term.0.min(0));
    let digits = terms::decode(sum).filter(|term| term.0 < NAN);
    let total: IBig =
        digits.map(|(bucket, amount)| amount * power_of_ten((bucket - lowest) as u32 * BUCKET_DIGITS)).sum();
    let scale = terms::decode(sum).last().map_or(0, |term| (term.0 - SCALES).max(0));
    Numeric::new(total, lowest.unsigned_abs() * BUCKET_DIGITS).round(scale, Rounding::Nearest)
}
