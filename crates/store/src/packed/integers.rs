//! Integers as fixed-width offsets on a grid, so that any one is read in place with a single load.

use std::array::from_fn;
use std::ops::Range;

use arrow::buffer::NullBuffer;
use serde::{Deserialize, Serialize};

use super::Grid;
use crate::wide::wide;

/// A load of eight bytes holds this many bits, wherever in a byte they start.
const MAX_UNALIGNED_BITS: u32 = 56;
/// Packing writes eight values and whole words at a time, and so up to this far beyond its last value.
const SPARE_BYTES: usize = 64;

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
            out.resize(end + SPARE_BYTES, 0);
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
    /// `out` has [`SPARE_BYTES`] more than they need.
    fn pack_offsets(values: &[i64], grid: Grid, plane: Plane, out: &mut [u8]) {
        let (bits, mask, mut offsets) = (plane.bits as usize, plane.mask(), [0; 256]);
        for (first, values) in (0..).step_by(offsets.len()).zip(values.chunks(offsets.len())) {
            for (offset, &value) in offsets.iter_mut().zip(values) {
                *offset = grid.offset(value) & mask;
            }
            let len = values.len().next_multiple_of(8);
            offsets[values.len()..len].fill(0);
            pack_eights(bits, offsets[..len].as_chunks().0, &mut out[first / 8 * bits..]);
        }
    }
}

/// Eight offsets take a whole number of bytes. Each width has a loop of its own, in which all shifts are constants.
fn pack_eights(bits: usize, eights: &[[u64; 8]], out: &mut [u8]) {
    fn pack<const BITS: usize>(eights: &[[u64; 8]], out: &mut [u8]) {
        for (number, eight) in eights.iter().enumerate() {
            let mut words = [0u64; 9];
            for (place, &offset) in eight.iter().enumerate() {
                let (word, shift) = (place * BITS / 64, place * BITS % 64);
                words[word] |= offset << shift;
                if shift + BITS > 64 {
                    words[word + 1] |= offset >> (64 - shift);
                }
            }
            let places = out[number * BITS..][..BITS.next_multiple_of(8)].as_chunks_mut().0;
            places.iter_mut().zip(words).for_each(|(place, word)| *place = word.to_le_bytes());
        }
    }
    macro_rules! by_width {
        ($($width:literal)*) => {
            match bits {
                $($width => pack::<$width>(eights, out),)*
                _ => unreachable!("a plane of {bits} bits"),
            }
        };
    }
    by_width!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32 33 34 35 36 37 38 39 40
        41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 64)
}

/// Eight values take a whole number of bytes, so every eight are found at the same places within theirs.
#[inline]
fn unpack_eights<T>(of: Integers, first: usize, out: &mut [[T; 8]], convert: impl Fn(i64) -> T) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vbmi") && is_x86_feature_detected!("avx512dq") {
        // SAFETY: the processor has those instructions.
        return unsafe { unpack_by_shuffles(of, first, out, convert) };
    }
    unpack_by_loads(of, first, out, convert)
}

wide! {
    fn unpack_by_loads<T>(of: Integers, first: usize, out: &mut [[T; 8]], convert: impl Fn(i64) -> T) {
        let (places, shifts) = of.places_of_eight();
        for (eight, values) in (first..).zip(out) {
            let bytes = of.bytes_of_eight(eight);
            for value in 0..8 {
                let word = u64::from_le_bytes(*bytes[places[value]..].first_chunk().expect("eight bytes"));
                let offset = word >> shifts[value] & of.mask;
                values[value] = convert(of.base.wrapping_add(offset.wrapping_mul(of.step) as i64));
            }
        }
    }
}

/// One shuffle of bytes does what eight loads do.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512vbmi,avx512dq")]
fn unpack_by_shuffles<T>(of: Integers, first: usize, out: &mut [[T; 8]], convert: impl Fn(i64) -> T) {
    use std::arch::x86_64::*;
    use std::mem::transmute;
    // SAFETY: any 64 bytes are a vector.
    let vector = |words| unsafe { transmute::<[u64; 8], __m512i>(words) };
    let (places, shifts) = of.places_of_eight();
    let places = vector(places.map(|place| place as u64 * 0x0101_0101_0101_0101 + 0x0706_0504_0302_0100));
    let (shifts, [mask, step, base]) = (vector(shifts), [of.mask, of.step, of.base as u64].map(|it| vector([it; 8])));
    for (eight, values) in (first..).zip(out) {
        // SAFETY: the same.
        let bytes = unsafe { transmute::<[u8; 64], __m512i>(*of.bytes_of_eight(eight)) };
        let offsets = _mm512_and_si512(_mm512_srlv_epi64(_mm512_permutexvar_epi8(places, bytes), shifts), mask);
        let integers = _mm512_add_epi64(_mm512_mullo_epi64(offsets, step), base);
        // SAFETY: any 64 bytes are eight integers.
        let integers = unsafe { transmute::<__m512i, [i64; 8]>(integers) };
        for (value, integer) in values.iter_mut().zip(integers) {
            *value = convert(integer);
        }
    }
}

/// Has the processor start to fetch the first bytes of `value` into its cache.
#[inline]
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    const LINE_BYTES: usize = 64;
    const MAX_LINES: usize = 16;
    let start = std::ptr::from_ref(value).cast::<i8>();
    let lines = (start.addr() % LINE_BYTES + size_of_val(value)).div_ceil(LINE_BYTES);
    for _line in (0..lines.min(MAX_LINES)).map(|line| start.wrapping_add(line * LINE_BYTES)) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has the instruction, which reads nothing.
        unsafe {
            std::arch::x86_64::_mm_prefetch(_line, std::arch::x86_64::_MM_HINT_T0);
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

    /// For each of eight values in a row, the byte of theirs at which its word starts, and the bit of that word at which it does.
    #[inline(always)]
    fn places_of_eight(self) -> ([usize; 8], [u64; 8]) {
        (from_fn(|value| (value * self.bits / 8).min(56)), from_fn(|value| (value * self.bits % 8) as u64))
    }

    #[inline(always)]
    fn bytes_of_eight(&self, eight: usize) -> &[u8; 64] {
        self.bytes[eight * self.bits..].first_chunk().expect("bytes to spare")
    }

    /// Has the processor start to fetch the first bytes of some rows into its cache.
    #[inline]
    pub fn prefetch(self, rows: Range<usize>) {
        prefetch(&self.bytes[rows.start * self.bits / 8..rows.end * self.bits / 8]);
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
            let mut eights = vec![[0; 8]; (bytes.len().saturating_sub(65) / 64).min(30)];
            unpack_by_loads(integers, 0, &mut eights, |value| value);
            assert_eq!(eights.as_flattened(), &values[..eights.len() * 8]);
        }
    }
}
