//! Narrowing a page to the rows whose value in one column may be in a set, before any other column is unpacked.
//!
//! This is a join's *runtime filter*, pushed down into the scan of its larger side.

use std::ops::{Range, RangeInclusive};

use crate::Block;
use crate::block::Pick;

/// The most integers that an exact bitmap spans, unless it has over 64 bits for each member anyway. It takes 256 KiB.
const MAX_EXACT_BITS: u64 = 1 << 21;
/// How many values are unpacked at a time.
const BATCH: usize = 1024;
/// How many rows are tested before the share that passes is trusted.
const TELLING_ROWS: usize = 4096;

/// A set of integers as a bitmap, which may have a few more: exact over a small range, and hashed over a large one.
pub struct RuntimeFilter {
    range: RangeInclusive<i64>,
    /// A value's bit is its distance from the start of the range, times the first of these, shifted right by the second.
    hash: (u64, u32),
    /// The last bit is never set.
    bits: Vec<u64>,
}

impl RuntimeFilter {
    /// The filter that passes `values`. One that is hashed also passes about 2% of the others.
    pub fn new(values: &[i64]) -> Self {
        let [least, most] = [values.iter().min(), values.iter().max()].map(|it| it.copied().unwrap_or(0));
        let hashed_bits = (values.len() as u64 * 32).next_power_of_two().max(1 << 16);
        let (hash, bits) = match most.abs_diff(least) {
            span if span < MAX_EXACT_BITS.max(2 * hashed_bits) => ((1, 0), span + 1),
            _ => ((0x9e37_79b9_7f4a_7c15, u64::BITS - hashed_bits.ilog2()), hashed_bits),
        };
        let mut filter = Self { range: least..=most, hash, bits: vec![0; bits as usize / 64 + 1] };
        for &value in values {
            let bit = filter.bit_of(value);
            filter.bits[bit / 64] |= 1 << (bit % 64);
        }
        filter
    }

    #[inline(always)]
    fn bit_of(&self, value: i64) -> usize {
        let hash = (value.wrapping_sub(*self.range.start()) as u64).wrapping_mul(self.hash.0) >> self.hash.1;
        hash.min(self.bits.len() as u64 * 64 - 1) as usize
    }

    /// A bit for each of up to 64 `values`, which is set if it passes.
    #[inline(always)]
    fn test(&self, values: &[i64]) -> u64 {
        let passes = |bit: usize| self.bits[bit / 64] >> (bit % 64) & 1;
        values.iter().zip(0..).fold(0, |all, (&value, place)| all | passes(self.bit_of(value)) << place)
    }
}

/// The picked rows whose `column` passes any of `filters`, and maybe some where it is NULL. `None` if the column is not of
/// integers, or as soon as over one row in `selective` has passed.
pub(super) fn narrow<L: Copy>(
    picks: &[Pick<L>],
    column: usize,
    filters: &[&RuntimeFilter],
    selective: usize,
) -> Option<Vec<Pick<L>>> {
    let (mut narrowed, mut tested, mut passed, mut values) = (Vec::new(), 0, 0, [0; BATCH]);
    for Pick { block, ranges } in picks {
        let (integers, mut kept) = (block.integers(column)?, Vec::new());
        let (least, most) = integers.bounds();
        let overlaps = |it: &&RuntimeFilter| least <= (*it.range.end()).into() && most >= (*it.range.start()).into();
        let may_pass = filters.iter().any(overlaps);
        for (lead, Range { start, end }) in ranges.iter().cloned() {
            tested += (end - start) as usize;
            for first in (start..end).step_by(BATCH).filter(|_| may_pass) {
                let values = &mut values[..BATCH.min((end - first) as usize)];
                integers.unpack(first as usize, values, |value| value);
                for (values, first) in values.chunks(64).zip((first..).step_by(64)) {
                    let mut passes = filters.iter().fold(0, |any, filter| any | filter.test(values));
                    while passes != 0 {
                        let row = first + passes.trailing_zeros();
                        kept.push((lead, row..row + 1));
                        passes &= passes - 1;
                    }
                }
            }
        }
        passed += kept.len();
        if passed * selective > tested.max(TELLING_ROWS) {
            return None;
        }
        narrowed.extend((!kept.is_empty()).then(|| Pick { block: Block::clone(block), ranges: kept }));
    }
    Some(narrowed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_passes_all_its_values_and_few_others() {
        for (first, step) in [(0, 3), (-700, 1), (63, 64), (i64::MIN, i64::MAX / 700), (5, 1 << 30)] {
            let values = Vec::from_iter((0..1000).map(|number| first.wrapping_add(step.wrapping_mul(number))));
            let filter = RuntimeFilter::new(&values);
            assert!(values.iter().all(|&value| filter.test(&[value]) == 1));
            let others = (1000..11_000).map(|number| first.wrapping_add(step.wrapping_mul(number)).wrapping_add(1));
            assert!(others.filter(|&value| filter.test(&[value]) == 1).count() < 400, "{first} by {step}");
        }
        assert_eq!(RuntimeFilter::new(&[]).test(&[0, -1, 63, i64::MAX]), 0);
    }
}
