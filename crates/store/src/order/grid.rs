//! Integers as few bits as they need. Sorting and packing both start from this.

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
    pub fn of(values: impl Iterator<Item = i64> + Clone) -> Self {
        const FEW_BITS: u32 = 12;
        let (base, max) =
            values.clone().fold((i64::MAX, i64::MIN), |(min, max), value| (min.min(value), max.max(value)));
        let span = if base < max { max.abs_diff(base) } else { 0 };
        let plain = Self::new(base, 1, span);
        if plain.bits <= FEW_BITS {
            return plain;
        }
        // A few values guess the step, and all must then agree.
        let step = values.clone().take(8).fold(span, |step, value| gcd(step, value.abs_diff(base)));
        let grid = Self::new(base, step, span);
        let (most, low_bits) = (span / step, (1 << grid.twos) - 1);
        let is_on = |value: i64| (value.abs_diff(base) & low_bits == 0) & (grid.offset(value) <= most);
        if step > 1 && values.fold(true, |all, value| all & is_on(value)) { grid } else { plain }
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

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 || a == 1 { a } else { gcd(b, a % b) }
}
