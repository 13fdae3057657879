//! Integers as fixed-width offsets on a grid, so that any one is read in place with a single load.

use std::ops::Range;

use arrow::buffer::NullBuffer;
use serde::{Deserialize, Serialize};

use super::Grid;
use crate::wide::wide;

/// A load of eight bytes holds this many bits, wherever in a byte they start.
const MAX_UNALIGNED_BITS: u32 = 56;

/// Where some packed integers lie in a block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Plane {
    base: i64,
    step: u64,
    bits: u32,
    start: usize,
}

impl Plane {
    /// Appends `values`. Those that are NULL may come back as anything.
    pub fn pack(values: &[i64], nulls: Option<&NullBuffer>, out: &mut Vec<u8>) -> Self {
        let grid = match nulls {
            None => Grid::of(values),
            Some(nulls) => Grid::of(&Vec::from_iter(nulls.valid_indices().map(|row| values[row]))),
        };
        let bits = if grid.bits > MAX_UNALIGNED_BITS { u64::BITS } else { grid.bits };
        let plane = Self { base: grid.base, step: grid.step, bits, start: out.len() };
        if bits > 0 {
            let end = plane.start + (values.len() * bits as usize).div_ceil(8);
            out.resize(end + 8, 0);
            pack_offsets(values, grid, plane, &mut out[plane.start..]);
            out.truncate(end);
        }
        plane
    }

    /// Where in its block it begins, in bytes.
    pub fn start(self) -> usize {
        self.start
    }

    /// Those of some `rows`, which begin at a multiple of eight, in another block. `copy` puts bytes there, and says where.
    pub fn cut(self, rows: &Range<usize>, copy: &mut impl FnMut(Range<usize>) -> usize) -> Self {
        let bits = self.bits as usize;
        Self { start: copy(self.start + rows.start / 8 * bits..self.start + (rows.end * bits).div_ceil(8)), ..self }
    }

    /// The same bits, for values that are each so much greater.
    pub fn plus(self, addend: i64) -> Self {
        Self { base: self.base.wrapping_add(addend), ..self }
    }

    /// Whether `count` of them can be read from a block of `len` bytes.
    pub fn fits(self, count: usize, len: usize) -> bool {
        (self.bits <= MAX_UNALIGNED_BITS || self.bits == u64::BITS)
            && self.start.saturating_add((count * self.bits as usize).div_ceil(8) + 8) <= len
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

wide! {
    /// `out` has eight bytes to spare.
    fn pack_offsets(values: &[i64], grid: Grid, plane: Plane, out: &mut [u8]) {
        let (bits, mask) = (plane.bits, plane.mask());
        let (mut at, mut word, mut filled) = (0, 0, 0);
        let mut offsets = [0; 256];
        for values in values.chunks(offsets.len()) {
            for (offset, &value) in offsets.iter_mut().zip(values) {
                *offset = grid.offset(value) & mask;
            }
            // Neighbours are joined by vectors while they fit in one store, as the stores go one by one.
            let (mut len, mut bits) = (values.len(), bits);
            while bits * 2 <= MAX_UNALIGNED_BITS && len.is_multiple_of(2) {
                let mut pairs = [0; 128];
                for (pair, [low, high]) in pairs.iter_mut().zip(offsets[..len].as_chunks().0) {
                    *pair = low | high << bits;
                }
                (len, bits) = (len / 2, bits * 2);
                offsets[..len].copy_from_slice(&pairs[..len]);
            }
            // Each store writes a whole word, and the next one starts at the first byte that isn't yet full.
            for &offset in &offsets[..len] {
                word |= offset << filled;
                filled += bits;
                out[at..at + 8].copy_from_slice(&word.to_le_bytes());
                at += filled as usize / 8;
                word = word.unbounded_shr(filled & !7);
                filled %= 8;
            }
        }
    }
}

wide! {
    /// Eight values take a whole number of bytes, so every eight are found at the same places within theirs.
    fn unpack_eights<T>(of: Integers, first: usize, out: &mut [[T; 8]], convert: impl Fn(i64) -> T) {
        let places: [_; 8] = std::array::from_fn(|value| (value * of.bits / 8).min(56));
        let shifts: [_; 8] = std::array::from_fn(|value| (value * of.bits % 8) as u64);
        for (eight, values) in (first..).zip(out) {
            let bytes: &[u8; 64] = of.bytes[eight * of.bits..].first_chunk().expect("bytes to spare");
            for value in 0..8 {
                let word = u64::from_le_bytes(*bytes[places[value]..].first_chunk().expect("eight bytes"));
                let offset = word >> shifts[value] & of.mask;
                values[value] = convert(of.base.wrapping_add(offset.wrapping_mul(of.step) as i64));
            }
        }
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

    /// Has the processor start to fetch the first bytes of some rows into its cache.
    #[inline]
    pub fn prefetch(self, rows: Range<usize>) {
        const LINE_BYTES: usize = 64;
        const MAX_LINES: usize = 16;
        for _line in self.bytes[rows.start * self.bits / 8..rows.end * self.bits / 8].chunks(LINE_BYTES).take(MAX_LINES)
        {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: every x86-64 processor has the instruction, which reads nothing.
            unsafe {
                std::arch::x86_64::_mm_prefetch(_line.as_ptr().cast(), std::arch::x86_64::_MM_HINT_T0);
            }
        }
    }

    /// Their one value, if they are all the same.
    pub fn constant(self) -> Option<i64> {
        (self.bits == 0).then_some(self.base)
    }

    /// A range that has all of them.
    pub fn bounds(self) -> (i128, i128) {
        (self.base.into(), i128::from(self.base).saturating_add_unsigned(u128::from(self.mask) * u128::from(self.step)))
    }

    /// Fills `out` with the rows from `first` on.
    #[inline]
    pub fn unpack<T: Clone>(self, first: usize, out: &mut [T], convert: impl Fn(i64) -> T) {
        const FEW: usize = 24;
        if let Some(value) = self.constant() {
            return out.fill(convert(value));
        }
        let singly =
            |first: usize, out: &mut [T]| (first..).zip(out).for_each(|(row, to)| *to = convert(self.get(row)));
        if out.len() < FEW {
            return singly(first, out);
        }
        let (head, out) = out.split_at_mut(first.next_multiple_of(8) - first);
        let (eight, readable) = (first.div_ceil(8), self.bytes.len().saturating_sub(64) / self.bits);
        let (body, tail) = out.split_at_mut((out.len() / 8).min(readable.saturating_sub(eight)) * 8);
        singly(first, head);
        singly(eight * 8 + body.len(), tail);
        unpack_eights(self, eight, body.as_chunks_mut().0, &convert);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn every_width_comes_back_however_its_values_are_spread() {
        let rng = &mut StdRng::seed_from_u64(0);
        for (bits, is_even) in (0..=64).flat_map(|bits| [(bits, true), (bits, false)]) {
            let step = *[1, 1, 100, 86_400_000_000].choose(rng).unwrap();
            let mut draw = || {
                let shift = if is_even { 64 - bits } else { rng.random_range(64 - bits..=64) };
                let step = if rng.random_bool(0.999) { step } else { 1 };
                i64::MIN.wrapping_add(rng.random::<u64>().unbounded_shr(shift).wrapping_mul(step) as i64)
            };
            let values: Vec<_> = (0..300).map(|_| draw()).collect();
            let mut bytes = vec![7];
            let plane = Plane::pack(&values, None, &mut bytes);
            bytes.extend([0xff; 8]);
            let integers = plane.of(&bytes);
            assert_eq!(Vec::from_iter((0..values.len()).map(|row| integers.get(row))), values);
            let (first, mut unpacked) = (rng.random_range(0..50), vec![0; rng.random_range(0..=250)]);
            integers.unpack(first, &mut unpacked, |value| value);
            assert_eq!(unpacked, values[first..][..unpacked.len()]);
        }
    }
}
