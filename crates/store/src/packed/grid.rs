//! Integers as few bits as they need. Sorting and packing both start from this.

use seamline_core::ones::are_known_ones;

use crate::wide::wide;

/// Some integers all lie at `base + step * offset`, with offsets below `2^bits`.
///
/// Days as microseconds, or whole prices as cents, take far fewer bits with a step than without.
#[derive(Clone, Copy)]
pub(crate) struct Grid {
    pub base: i64,
    pub step: u64,
    pub bits: u32,
    /// The step's factors of two, and the inverse of the rest of it: together they divide exactly, and quickly.
    twos: u32,
    inverse: u64,
}

impl Grid {
    pub fn of(values: &[i64]) -> Self {
        const FEW_BITS: u32 = 12;
        let (base, max) = if are_known_ones(values) { (1, 1) } else { extremes(values) };
        let span = if base < max { max.abs_diff(base) } else { 0 };
        let plain = Self::new(base, 1, span);
        if plain.bits <= FEW_BITS {
            return plain;
        }
        // A few values guess the step, and all must then agree.
        let few = values.iter().step_by(values.len().div_ceil(8));
        let step = few.fold(span, |step, value| gcd(step, value.abs_diff(base)));
        let grid = Self::new(base, step, span);
        if step > 1 && all_lie_on(grid, span / step, values) { grid } else { plain }
    }

    /// The offset of one of the values.
    #[inline(always)]
    pub fn offset(self, value: i64) -> u64 {
        (value.wrapping_sub(self.base) as u64 >> self.twos).wrapping_mul(self.inverse)
    }

    fn new(base: i64, step: u64, span: u64) -> Self {
        let (twos, odd) = (step.trailing_zeros(), step >> step.trailing_zeros());
        // Each round of Newton's method doubles the bits that are right, from three.
        let inverse = (0..5).fold(odd, |inverse, _| inverse.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(inverse))));
        Self { base, step, bits: u64::BITS - (span / step).leading_zeros(), twos, inverse }
    }
}

wide! {
    /// The least and the greatest of some values.
    pub(crate) fn extremes(values: &[i64]) -> (i64, i64) {
        let (mut min, mut max) = (i64::MAX, i64::MIN);
        for &value in values {
            (min, max) = (min.min(value), max.max(value));
        }
        (min, max)
    }
}

wide! {
    fn all_lie_on(grid: Grid, last_offset: u64, values: &[i64]) -> bool {
        let (mut distances, mut highest) = (0, 0);
        for &value in values {
            distances |= value.wrapping_sub(grid.base);
            highest = grid.offset(value).max(highest);
        }
        distances.trailing_zeros() >= grid.twos && highest <= last_offset
    }
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 || a == 1 { a } else { gcd(b, a % b) }
}
