//! `interval`: months, days and microseconds, kept apart because months differ in length.
//!
//! Intervals compare by their span, with 30 days to a month. So the stored bytes are the span, which sorts, and then
//! the months and days.

use std::fmt::{self, Write};

use chrono::Datelike;
use seamline_core::{Error, Result};

use super::time::{self, DAY, Unit};
use crate::error::DATETIME_OVERFLOW;

/// A length of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    /// Calendar months.
    pub months: i32,
    /// Calendar days.
    pub days: i32,
    /// The rest.
    pub micros: i64,
}

fn overflow() -> Error {
    DATETIME_OVERFLOW.error("interval out of range")
}

impl Interval {
    /// The bytes that follow the span.
    pub(crate) const SUFFIX_BYTES: usize = 8;

    /// The interval stored as these bytes.
    pub fn decode(bytes: &[u8]) -> Self {
        let (span, rest) = bytes.split_first_chunk().expect("an interval");
        let [months, days] = [0, 1].map(|index| i32::from_be_bytes(rest.as_chunks().0[index]));
        let whole = Self { months, days, micros: 0 };
        Self { micros: ((i128::from_be_bytes(*span) ^ i128::MIN) - whole.span()) as i64, ..whole }
    }

    pub(crate) fn encode(self) -> [u8; size_of::<i128>() + Self::SUFFIX_BYTES] {
        let mut bytes = [0; _];
        bytes[..16].copy_from_slice(&(self.span() ^ i128::MIN).to_be_bytes());
        bytes[16..20].copy_from_slice(&self.months.to_be_bytes());
        bytes[20..].copy_from_slice(&self.days.to_be_bytes());
        bytes
    }

    pub(crate) fn span(self) -> i128 {
        (i128::from(self.months) * 30 + i128::from(self.days)) * i128::from(DAY) + i128::from(self.micros)
    }

    pub(crate) fn checked([months, days, micros]: [i128; 3]) -> Result<Self> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Self { months, days, micros }),
            _ => Err(overflow()),
        }
    }

    pub(crate) fn parts(self) -> [i128; 3] {
        [self.months.into(), self.days.into(), self.micros.into()]
    }

    pub(crate) fn add(self, other: Self) -> Result<Self> {
        Self::checked([0, 1, 2].map(|part| self.parts()[part] + other.parts()[part]))
    }

    pub(crate) fn negate(self) -> Result<Self> {
        Self::checked(self.parts().map(|part| -part))
    }

    /// Multiplies or divides each part. Fractions of months spill into days, and those of days into the rest.
    pub(crate) fn scale(self, by: impl Fn(f64) -> f64) -> Result<Self> {
        let to_micro = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (by(self.months.into()), by(self.days.into()));
        let spilt_days = to_micro(months.fract() * 30.0);
        let seconds = to_micro((days.fract() + spilt_days.fract()) * 86_400.0);
        let more_days = (seconds / 86_400.0).trunc();
        let micros = (by(self.micros as f64) + (seconds - more_days * 86_400.0) * 1e6).round_ties_even();
        let parts = [months, days.trunc() + spilt_days.trunc() + more_days, micros];
        if parts.iter().all(|part| part.is_finite()) {
            Self::checked(parts.map(|part| part as i128))
        } else {
            Err(overflow())
        }
    }

    /// The timestamp that is this long after another. Months, days and the rest are added in turn.
    pub(crate) fn after(self, mut micros: i64) -> Result<i64> {
        if self.months != 0 {
            let date = time::date_of(micros);
            let months = i64::from(date.year()) * 12 + i64::from(date.month0()) + i64::from(self.months);
            let (year, month) = (months.div_euclid(12), months.rem_euclid(12) as u32 + 1);
            let day = (1..=date.day()).rev().find_map(|day| time::civil_day(year, month, day)).expect("a first day");
            micros = time::checked_timestamp(i128::from(day) * i128::from(DAY) + i128::from(micros.rem_euclid(DAY)))?;
        }
        micros = time::checked_timestamp(i128::from(micros) + i128::from(self.days) * i128::from(DAY))?;
        time::checked_timestamp(i128::from(micros) + i128::from(self.micros))
    }

    /// Without the parts that are smaller than `unit`, which is not a week.
    pub(crate) fn truncate(self, unit: Unit) -> Self {
        match unit.length() {
            (0, 0, micros) => Self { micros: self.micros - self.micros % micros, ..self },
            (0, ..) => Self { micros: 0, ..self },
            (months, ..) => Self { months: self.months - self.months % months, days: 0, micros: 0 },
        }
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut out, mut plus) = (String::new(), "");
        for (amount, unit) in [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")] {
            if amount != 0 {
                write!(
                    out,
                    "{}{amount} {unit}{} ",
                    if amount > 0 { plus } else { "" },
                    if amount == 1 { "" } else { "s" }
                )?;
                plus = if amount < 0 { "+" } else { "" };
            }
        }
        if self.micros != 0 || out.is_empty() {
            out.push_str(if self.micros < 0 { "-" } else { plus });
            time::print_clock(self.micros.unsigned_abs(), &mut out);
        }
        f.write_str(out.trim_end())
    }
}
