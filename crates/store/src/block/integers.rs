//! Integers as fixed-width offsets on a grid, so that any one is read in place with a single load.

use std::ops::Range;

use arrow::buffer::NullBuffer;
use serde::{Deserialize, Serialize};

use crate::order::{Grid, gallop};

/// A load of eight bytes holds this many bits, wherever in a byte they start.
const MAX_UNALIGNED_BITS: u32 = 56;

/// Where some packed integers lie in a block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Plane {
    base: i64,
    step: u64,
    bits: u32,
    start: usize,
}

impl Plane {
    /// Appends `values`. Those that are NULL may come back as anything.
    pub fn pack(values: &[i64], nulls: Option<&NullBuffer>, out: &mut Vec<u8>) -> Self {
        let grid = match nulls {
            None => Grid::of(values.iter().copied()),
            Some(nulls) => Grid::of((0..values.len()).filter(|&row| nulls.is_valid(row)).map(|row| values[row])),
        };
        let bits = if grid.bits > MAX_UNALIGNED_BITS { u64::BITS } else { grid.bits };
        let plane = Self { base: grid.base, step: grid.step, bits, start: out.len() };
        let offsets = values.iter().map(|&value| grid.offset(value) & plane.mask());
        match plane.bits {
            0 => {}
            u64::BITS => {
                out.resize(plane.start + values.len() * 8, 0);
                out[plane.start..]
                    .as_chunks_mut()
                    .0
                    .iter_mut()
                    .zip(offsets)
                    .for_each(|(to, offset)| *to = offset.to_le_bytes());
            }
            bits => {
                let end = plane.start + (values.len() * bits as usize).div_ceil(8);
                out.resize(end + 8, 0);
                // Each store writes a whole word, and the next one starts at the first byte that isn't yet full.
                let (mut at, mut word, mut filled) = (plane.start, 0, 0);
                for offset in offsets {
                    word |= offset << filled;
                    filled += bits;
                    out[at..at + 8].copy_from_slice(&word.to_le_bytes());
                    at += filled as usize / 8;
                    word >>= filled & !7;
                    filled %= 8;
                }
                out.truncate(end);
            }
        }
        plane
    }

    /// `block` must go on for eight bytes after the plane.
    pub fn of(self, block: &[u8]) -> Integers<'_> {
        Integers {
            base: self.base,
            step: self.step,
            bits: self.bits as usize,
            mask: self.mask(),
            bytes: &block[self.start..],
        }
    }

    fn mask(self) -> u64 {
        u64::MAX.checked_shr(u64::BITS - self.bits).unwrap_or(0)
    }
}

/// Packed integers, read where they lie.
#[derive(Clone, Copy)]
pub(crate) struct Integers<'a> {
    base: i64,
    step: u64,
    bits: usize,
    mask: u64,
    bytes: &'a [u8],
}

impl Integers<'_> {
    #[inline(always)]
    pub fn get(self, row: usize) -> i64 {
        let bit = row * self.bits;
        let word = u64::from_le_bytes(self.bytes[bit / 8..bit / 8 + 8].try_into().expect("eight bytes"));
        self.base.wrapping_add((word >> (bit % 8) & self.mask).wrapping_mul(self.step) as i64)
    }

    /// Their one value, if they are all the same.
    pub fn constant(self) -> Option<i64> {
        (self.bits == 0).then_some(self.base)
    }

    #[inline]
    pub fn unpack<T: Clone>(self, rows: Range<usize>, convert: impl Fn(i64) -> T, out: &mut Vec<T>) {
        match self.constant() {
            Some(value) => out.resize(out.len() + rows.len(), convert(value)),
            None => out.extend(rows.map(|row| convert(self.get(row)))),
        }
    }

    /// Those of `rows`, whose values rise, that equal `target`; or else the empty range where they would be.
    #[inline]
    pub fn equal_range(self, rows: Range<usize>, target: i64) -> Range<usize> {
        let start = self.lower_bound(rows.clone(), target);
        start..gallop(start..rows.end, |row| self.get(row) == target)
    }

    /// Hashing spreads a partition's keys evenly over their range, so guessing by value takes a few cache misses where
    /// halving takes a dozen. The guesses are limited, so other values cost only a logarithm.
    #[inline]
    fn lower_bound(self, mut rows: Range<usize>, target: i64) -> usize {
        const NEAR: usize = 16;
        let is_below = |row| self.get(row) < target;
        if rows.len() > NEAR && is_below(rows.start) && is_below(rows.start + NEAR) {
            let (mut low, mut high) = (self.get(rows.start), self.get(rows.end - 1));
            if high < target {
                return rows.end;
            }
            for _ in 0..3 {
                let fraction = target.abs_diff(low) as f64 / high.abs_diff(low) as f64;
                let guess = (rows.start + (fraction * rows.len() as f64) as usize).min(rows.end - 1);
                match self.get(guess) {
                    value if value < target => (low, rows.start) = (value, guess),
                    value => (high, rows.end) = (value, guess + 1),
                }
            }
            if target.abs_diff(low) > high.abs_diff(target) {
                return rows.end - gallop(0..rows.len(), |back| !is_below(rows.end - 1 - back));
            }
        }
        gallop(rows, is_below)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn every_width_comes_back_and_is_found_however_its_values_are_spread() {
        let rng = &mut StdRng::seed_from_u64(0);
        for (bits, is_even) in (0..=64).flat_map(|bits| [(bits, true), (bits, false)]) {
            let step = *[1, 1, 100, 86_400_000_000].choose(rng).unwrap();
            let mut draw = || {
                let shift = if is_even { 64 - bits } else { rng.random_range(64 - bits..=64) };
                let step = if rng.random_bool(0.999) { step } else { 1 };
                i64::MIN.wrapping_add(rng.random::<u64>().unbounded_shr(shift).wrapping_mul(step) as i64)
            };
            let mut values: Vec<_> = (0..300).map(|_| draw()).collect();
            values.sort();
            let mut bytes = vec![7];
            let plane = Plane::pack(&values, None, &mut bytes);
            bytes.extend([0xff; 8]);
            let integers = plane.of(&bytes);
            assert_eq!(Vec::from_iter((0..values.len()).map(|row| integers.get(row))), values);
            for target in values.iter().copied().chain((0..100).map(|_| draw())) {
                let expected = values.partition_point(|&v| v < target)..values.partition_point(|&v| v <= target);
                assert_eq!(integers.equal_range(0..values.len(), target), expected);
            }
        }
    }
}
