//! The numerics whose digits fit in 64 bits, as nearly all do. An operation gives `None` where it takes a big integer.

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
    pub(super) digits: i64,
    scale: u8,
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
