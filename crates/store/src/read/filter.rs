//! Narrowing a page to the rows whose value in one column may be in a set, before any other column is unpacked.
//!
//! This is a join's *runtime filter*, pushed down into the scan of its larger side.

use std::ops::{Range, RangeInclusive};

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use seamline_core::plan::SortKey;

use crate::Block;
use crate::block::Pick;
use crate::order::{Column, Values};
use crate::wide::wide;

/// The most integers that an exact bitmap spans, unless a hashed one would be half as large. It takes 256 KiB.
const MAX_EXACT_BITS: u64 = 1 << 21;
/// The fewest bits of a hashed bitmap for each member. More would let fewer others pass, but miss the processor's cache sooner.
const BITS_PER_VALUE: u64 = 10;
/// How many values are unpacked at a time.
const BATCH: usize = 1024;
/// How many rows are tested before the share that passes is trusted.
const TELLING_ROWS: usize = 4096;

/// A set of integers as a bitmap, which may have a few more: exact over a small range, and hashed over a large one.
pub struct RuntimeFilter {
    range: RangeInclusive<i64>,
    /// Whether a value has three bits in a word that its hash picks, as in a blocked Bloom filter. Otherwise its distance from
    /// the start of the range is its bit.
    is_hashed: bool,
    /// For each of a value's [`digits`], a bit for each that some member has. These fit in registers, so a small set rules out
    /// nearly all other values without a load.
    digits: [u64; 3],
    /// If it is exact, the last bit is never set.
    bits: Vec<u64>,
}

impl RuntimeFilter {
    /// The filter that passes `values`. One that is hashed also passes about 2% of the others.
    pub fn new(values: &[i64]) -> Self {
        let [least, most] = [values.iter().min(), values.iter().max()].map(|it| it.copied().unwrap_or(0));
        let hashed_bits = (values.len() as u64 * BITS_PER_VALUE).next_power_of_two().max(1 << 16);
        let is_hashed = most.abs_diff(least) >= MAX_EXACT_BITS.max(2 * hashed_bits);
        let words = if is_hashed { hashed_bits / 64 } else { (most.abs_diff(least) + 1) / 64 + 1 };
        let mut filter = Self { range: least..=most, is_hashed, digits: [0; 3], bits: vec![0; words as usize] };
        for &value in values {
            filter.digits.iter_mut().zip(digits(value)).for_each(|(seen, digit)| *seen |= 1 << digit);
            let (word, mask) = filter.bits_of(value);
            filter.bits[word as usize] |= mask;
        }
        filter
    }

    /// The filter that passes some byte strings, by their hashes.
    pub fn of_strings(strings: &ArrayRef) -> Option<Self> {
        matches!(strings.data_type(), DataType::Utf8 | DataType::Binary).then(|| {
            let column = Column::new(std::slice::from_ref(strings), SortKey::ascending(0));
            Self::new(&column.map_strings(0..strings.len(), |string| hash_of(string.bytes())))
        })
    }

    /// The index of a value's word, and its bits there.
    #[inline(always)]
    fn bits_of(&self, value: i64) -> (u64, u64) {
        let (distance, words) = (value.wrapping_sub(*self.range.start()) as u64, self.bits.len() as u64);
        if !self.is_hashed {
            let bit = distance.min(words * 64 - 1);
            return (bit / 64, 1 << (bit % 64));
        }
        // A product alone is linear, so evenly spaced keys, such as times, would collide all together.
        let product = distance.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = (product ^ product >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (hash >> 20 & (words - 1), 1 << (hash >> 58) | 1 << (hash >> 52 & 63) | 1 << (hash >> 46 & 63))
    }
}

/// Three numbers below 64 that depend on different bits of `value`.
#[inline(always)]
fn digits(value: i64) -> [u64; 3] {
    let folded = (value ^ value >> 18) as u64;
    [folded % 64, (folded >> 6) % 64, (folded >> 12).wrapping_add(folded >> 3) % 64]
}

/// A quick hash of a string, from its length and its two ends.
#[inline(always)]
fn hash_of(string: &[u8]) -> i64 {
    let (front, back) = match string.first_chunk().zip(string.last_chunk()) {
        Some((&front, &back)) => (u64::from_le_bytes(front), u64::from_le_bytes(back)),
        None => (string.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)), 0),
    };
    (front.wrapping_add(string.len() as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ back.swap_bytes()) as i64
}

wide! {
    /// Sets a bit in `passes` for each of `values` that passes `filter`.
    fn test(filter: &RuntimeFilter, values: &[i64], passes: &mut [u64]) {
        let (least, span) = (*filter.range.start(), filter.range.end().abs_diff(*filter.range.start()));
        let (bits, Some(last)) = (&filter.bits[..], filter.bits.len().checked_sub(1)) else { return };
        let is_set = |(word, mask): (u64, u64)| u64::from(bits[last.min(word as usize)] & mask == mask);
        for (values, passes) in values.chunks(64).zip(passes) {
            // A comparison is quicker than a load, and keys often lie close together, as dates do.
            let mut within = 0;
            for (place, &value) in values.iter().enumerate() {
                let ([a, b, c], [x, y, z]) = (filter.digits, digits(value));
                within |= (u64::from(value.wrapping_sub(least) as u64 <= span) & a >> x & b >> y & c >> z) << place;
            }
            if within.count_ones() > 16 {
                // Hashing goes by vectors, and the loads then follow so closely that their cache misses overlap.
                let (mut words, mut masks, mut found) = ([0; 64], [0; 64], 0);
                for ((word, mask), &value) in words.iter_mut().zip(&mut masks).zip(values) {
                    (*word, *mask) = filter.bits_of(value);
                }
                for (place, bits) in words.into_iter().zip(masks).enumerate() {
                    found |= is_set(bits) << place;
                }
                *passes |= found & within;
                continue;
            }
            while within != 0 {
                let place = within.trailing_zeros();
                *passes |= is_set(filter.bits_of(values[place as usize])) << place;
                within &= within - 1;
            }
        }
    }
}

/// The picked rows whose `column` passes any of `filters`, and maybe some where it is NULL. `None` if the column is neither of
/// integers nor of strings, or as soon as over one row in `selective` has passed.
pub(super) fn narrow<L: Copy>(
    picks: &[Pick<L>],
    column: usize,
    filters: &[&RuntimeFilter],
    selective: usize,
) -> Option<Vec<Pick<L>>> {
    let (mut narrowed, mut tested, mut passed, mut values) = (Vec::new(), 0, 0, [0; BATCH]);
    picks.iter().for_each(|pick| pick.block.prefetch_column_footer(column));
    let columns = Vec::from_iter(picks.iter().map(|pick| pick.block.column(SortKey::ascending(column)).values));
    for (index, Pick { block, ranges }) in picks.iter().enumerate() {
        if let Some(Values::Packed(next)) = columns.get(index + 1) {
            picks[index + 1].rows().take(1).for_each(|rows| next.prefetch(rows));
        }
        let (packed, mut kept) = (columns[index], Vec::new());
        let (mut of_entries, mut bounds) = (None, (i128::MIN, i128::MAX));
        match packed {
            Values::Packed(integers) => bounds = integers.bounds(),
            Values::PackedStrings(strings) => {
                of_entries = strings.dictionary().map(|(codes, entries)| (codes, Vec::from_iter(entries.map(hash_of))));
            }
            _ => return None,
        }
        let (least, most) = bounds;
        let overlaps = |it: &&RuntimeFilter| least <= (*it.range.end()).into() && most >= (*it.range.start()).into();
        let may_pass = filters.iter().any(overlaps);
        for (lead, Range { start, end }) in ranges.iter().cloned() {
            tested += (end - start) as usize;
            for first in (start..end).step_by(BATCH).filter(|_| may_pass) {
                let values = &mut values[..BATCH.min((end - first) as usize)];
                match (packed, &of_entries) {
                    (Values::Packed(integers), _) => integers.unpack(first as usize, values, |value| value),
                    (_, Some((codes, hashes))) => codes.unpack(first as usize, values, |code| hashes[code as usize]),
                    _ => (first as usize..).zip(&mut *values).for_each(|(row, to)| *to = hash_of(packed.bytes(row))),
                }
                let passes = &mut [0; BATCH / 64][..values.len().div_ceil(64)];
                filters.iter().for_each(|filter| test(filter, values, passes));
                for (mut passes, first) in passes.iter().copied().zip((first..).step_by(64)) {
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

    fn count_passing(filter: &RuntimeFilter, values: &[i64]) -> u32 {
        let mut passes = vec![0; values.len().div_ceil(64)];
        test(filter, values, &mut passes);
        passes.into_iter().map(u64::count_ones).sum()
    }

    #[test]
    fn a_filter_passes_all_its_values_and_few_others() {
        for (first, step) in [(0, 3), (-700, 2), (63, 64), (i64::MIN, i64::MAX / 700), (5, 1 << 30)] {
            let values = Vec::from_iter((0..1000).map(|number| first.wrapping_add(step.wrapping_mul(number))));
            let filter = RuntimeFilter::new(&values);
            assert_eq!((count_passing(&filter, &values), count_passing(&filter, &values[..9])), (1000, 9));
            let others = Vec::from_iter(values.iter().map(|value| value + 1));
            assert!(count_passing(&filter, &others) < 50, "{first} by {step}");
        }
        assert_eq!(count_passing(&RuntimeFilter::new(&[]), &[0, -1, 63, i64::MAX]), 0);
    }
}
