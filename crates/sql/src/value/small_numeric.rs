//! The numerics whose digits fit in 64 bits, as nearly all do. An operation gives `None` where it takes a [`Numeric`].

use super::Numeric;

/// The most digits after the point.
const MAX_SCALE: u8 = 18;

const POWERS: [i64; MAX_SCALE as usize + 1] = {
    let (mut powers, mut exponent) = ([1; _], 1);
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

/// An integer, and how many of its digits follow the point.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SmallNumeric {
    digits: i64,
    scale: u8,
}

impl From<SmallNumeric> for Numeric {
    fn from(small: SmallNumeric) -> Self {
        Self::new(small.digits, small.scale.into())
    }
}

impl SmallNumeric {
    #[inline]
    pub fn new(digits: impl TryInto<i64>, scale: u8) -> Option<Self> {
        (scale <= MAX_SCALE).then_some(Self { digits: digits.try_into().ok()?, scale })
    }

    /// Reads the plainest spelling only: digits, with at most a minus before them and a point among them.
    #[inline]
    pub fn parse(text: &str) -> Option<Self> {
        let unsigned = text.strip_prefix('-').unwrap_or(text).as_bytes();
        if unsigned.len() > MAX_SCALE.into() || !unsigned.first()?.is_ascii_digit() {
            return None;
        }
        let (mut digits, mut scale) = (0_i64, None);
        for (place, &byte) in unsigned.iter().enumerate() {
            match byte {
                b'0'..=b'9' => digits = digits * 10 + i64::from(byte - b'0'),
                b'.' if scale.is_none() => scale = Some((unsigned.len() - place - 1) as u8),
                _ => return None,
            }
        }
        Self::new(if unsigned.len() < text.len() { -digits } else { digits }, scale.unwrap_or(0))
    }

    pub fn scale(self) -> u8 {
        self.scale
    }

    /// Its digits at a `scale` that is at least its own.
    #[inline]
    pub fn at_scale(self, scale: u8) -> Option<i64> {
        self.digits.checked_mul(*POWERS.get(usize::from(scale.checked_sub(self.scale)?))?)
    }

    /// Its whole part, and 18 digits of its fraction. Both have its sign.
    #[inline]
    pub fn split(self) -> (i64, i64) {
        let unit = POWERS[usize::from(self.scale)];
        (self.digits / unit, self.digits % unit * POWERS[usize::from(MAX_SCALE - self.scale)])
    }

    #[inline]
    pub fn checked_add(self, other: Self) -> Option<Self> {
        let scale = self.scale.max(other.scale);
        Some(Self { digits: self.at_scale(scale)?.checked_add(other.at_scale(scale)?)?, scale })
    }

    #[inline]
    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.checked_add(Self { digits: other.digits.checked_neg()?, ..other })
    }

    #[inline]
    pub fn checked_mul(self, other: Self) -> Option<Self> {
        Self::new(self.digits.checked_mul(other.digits)?, self.scale + other.scale)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whatever_a_small_numeric_gives_a_large_one_gives_too() {
        let texts = "0 -0 0.00 1 -1. 007 12.50 -0.001 1000 3037000500 999999999999999999 -99999999.999999999 \
            0.0000000000000001 9223372036854775807 -9223372036854775808 9223372036854775808 1e30 1e-19 .5 NaN -inf";
        let mut smalls = Vec::new();
        for text in texts.split(' ') {
            let (large, mut stored) = (Numeric::parse(text).unwrap().unwrap(), Vec::new());
            large.clone().encode(&mut stored).unwrap();
            for small in [SmallNumeric::parse(text), Numeric::decode_small(&stored)].into_iter().flatten() {
                assert_eq!(Numeric::from(small), large, "{text}");
                smalls.push(small);
            }
        }
        assert!(smalls.len() > 25);
        assert_eq!(["", "-", ".", "1.2.3", "--1", "1 "].map(SmallNumeric::parse), [None; 6]);
        for (&a, &b) in smalls.iter().flat_map(|a| smalls.iter().map(move |b| (a, b))) {
            let (x, y) = (Numeric::from(a), Numeric::from(b));
            let expected = [x.add(&y), x.add(&y.clone().negate()), x.multiply(&y)];
            for (small, large) in [a.checked_add(b), a.checked_sub(b), a.checked_mul(b)].into_iter().zip(expected) {
                assert!(small.is_none_or(|small| Numeric::from(small) == large), "{x} and {y}");
            }
        }
    }
}
