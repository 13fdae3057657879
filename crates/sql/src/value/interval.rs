//! `interval`: months, days and microseconds, kept apart because months differ in length.
//!
//! Intervals compare by their span, with 30 days to a month. So the stored bytes are the span, which sorts, and then
//! the months and days.

use std::fmt::{self, Write};

use chrono::Months;
use seamline_core::{Error, Result};

use super::Type;
use super::time::{self, Cursor, DAY, HOUR, MINUTE, SECOND};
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

    pub(crate) fn encode(self) -> Vec<u8> {
        [&(self.span() ^ i128::MIN).to_be_bytes()[..], &self.months.to_be_bytes(), &self.days.to_be_bytes()].concat()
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

    /// The timestamp that is this long after another.
    pub(crate) fn after(self, mut micros: i64) -> Result<i64> {
        if self.months != 0 {
            let (date, months) = (time::date_of(micros), Months::new(self.months.unsigned_abs()));
            let date = if self.months > 0 { date.checked_add_months(months) } else { date.checked_sub_months(months) };
            micros = time::checked_timestamp(date.map(|date| time::midnight(date) + micros.rem_euclid(DAY)))?;
        }
        time::checked_timestamp((i128::from(micros) + Self { months: 0, ..self }.span()).try_into().ok())
    }

    /// Reads amounts with units, such as `1 year -2.5 days 03:00:00 ago` or `P1Y2DT3H`.
    pub(crate) fn parse(text: &str) -> Result<Self> {
        let parts = Self::parse_parts(Cursor(text.trim_ascii())).ok_or_else(|| time::invalid(Type::Interval, text))?;
        Self::checked(parts)
    }

    fn parse_parts(mut text: Cursor) -> Option<[i128; 3]> {
        let mut parts = [0i128; 3];
        let mut m_is_months = !text.eat("@") && text.eat("P");
        loop {
            text.spaces();
            m_is_months &= !text.eat("T");
            let sign = if !text.eat("+") && text.eat("-") { -1 } else { 1 };
            text.spaces();
            let whole = if text.0.starts_with('.') { 0 } else { sign * i128::from(text.digits().parse::<u64>().ok()?) };
            if text.eat(":") {
                let (minutes, micros) = text.clock().filter(|&(minutes, micros)| minutes < 60 && micros <= MINUTE)?;
                parts[2] += whole * i128::from(HOUR) + sign * i128::from(minutes * MINUTE + micros);
            } else {
                let fraction = sign as f64 * text.fraction();
                text.spaces();
                let unit = match m_is_months {
                    true => text.take(|byte| b"YMWD".contains(&byte)),
                    false => text.take(|byte| byte.is_ascii_alphabetic()),
                };
                let unit = match unit.to_ascii_lowercase().as_str() {
                    "" if text.0.is_empty() => Self::unit("second"),
                    "" if text.0.contains(':') => Self::unit("day"),
                    "m" if m_is_months => Self::unit("month"),
                    unit => Self::unit(unit),
                }?;
                let spilt = match unit.months {
                    0 | 1 => fraction * unit.span() as f64,
                    months => {
                        parts[0] += (fraction * f64::from(months)).round_ties_even() as i128;
                        0.0
                    }
                };
                let spilt = spilt.round_ties_even() as i128;
                let spilt = [0, spilt / i128::from(DAY), spilt % i128::from(DAY)];
                parts = [0, 1, 2].map(|part| parts[part] + whole * unit.parts()[part] + spilt[part]);
            }
            text.spaces();
            if text.eat("ago") {
                return text.0.is_empty().then(|| parts.map(|part| -part));
            } else if text.0.is_empty() {
                return Some(parts);
            }
        }
    }

    /// One of the unit with this name, in lower case.
    pub(crate) fn unit(name: &str) -> Option<Self> {
        let (months, days, micros) = match name {
            "microsecond" | "microseconds" | "us" | "usec" | "usecs" => (0, 0, 1),
            "millisecond" | "milliseconds" | "ms" | "msec" | "msecs" => (0, 0, 1000),
            "second" | "seconds" | "s" | "sec" | "secs" => (0, 0, SECOND),
            "minute" | "minutes" | "m" | "min" | "mins" => (0, 0, MINUTE),
            "hour" | "hours" | "h" | "hr" | "hrs" => (0, 0, HOUR),
            "day" | "days" | "d" => (0, 1, 0),
            "week" | "weeks" | "w" => (0, 7, 0),
            "month" | "months" | "mon" | "mons" => (1, 0, 0),
            "year" | "years" | "y" | "yr" | "yrs" => (12, 0, 0),
            "decade" | "decades" => (120, 0, 0),
            "century" | "centuries" => (1200, 0, 0),
            "millennium" | "millennia" => (12_000, 0, 0),
            _ => return None,
        };
        Some(Self { months, days, micros })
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
