//! Dates and timestamps: days and microseconds since 1970, in the Gregorian calendar, from 4714 BC to the year 262,142.

use std::fmt::Write;
use std::ops::RangeInclusive;
use std::time::{SystemTime, UNIX_EPOCH};

use chrono::{Datelike, NaiveDate};
use seamline_core::{Error, Result};

use super::Type;
use crate::error::{DATETIME_OVERFLOW, INVALID_DATETIME, unsupported};

pub const SECOND: i64 = 1_000_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;

const DAYS: RangeInclusive<i64> = -2_440_588..=NaiveDate::MAX.to_epoch_days() as i64;
const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

/// The result of date arithmetic, if it is a date.
pub fn checked_date(days: i64) -> Result<i32> {
    if DAYS.contains(&days) { Ok(days as i32) } else { Err(DATETIME_OVERFLOW.error("date out of range")) }
}

/// The result of timestamp arithmetic, if it is a timestamp.
pub fn checked_timestamp(micros: Option<i64>) -> Result<i64> {
    let range = DAYS.start() * DAY..(DAYS.end() + 1) * DAY;
    micros.filter(|micros| range.contains(micros)).ok_or_else(|| DATETIME_OVERFLOW.error("timestamp out of range"))
}

/// The day of a timestamp.
pub fn date_of(micros: i64) -> NaiveDate {
    NaiveDate::from_epoch_days(micros.div_euclid(DAY) as i32).expect("a timestamp in range")
}

/// The first timestamp of a day.
pub fn midnight(date: NaiveDate) -> i64 {
    i64::from(date.to_epoch_days()) * DAY
}

pub fn timestamp_of(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}

pub fn month_name(date: NaiveDate) -> &'static str {
    MONTHS[date.month0() as usize]
}

pub fn day_name(date: NaiveDate) -> &'static str {
    ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"][date.weekday() as usize]
}

/// Writes a value of `ty`, given as a timestamp.
pub fn print(ty: Type, micros: i64, out: &mut String) {
    let date = date_of(micros);
    let (common_era, year) = date.year_ce();
    let _ = write!(out, "{year:04}-{:02}-{:02}", date.month(), date.day());
    if ty != Type::Date {
        out.push(' ');
        print_clock(micros.rem_euclid(DAY) as u64, out);
    }
    out.push_str(if ty == Type::TimestampTz { "+00" } else { "" });
    out.push_str(if common_era { "" } else { " BC" });
}

pub fn print_clock(micros: u64, out: &mut String) {
    let (seconds, fraction) = (micros / SECOND as u64, micros % SECOND as u64);
    let _ = write!(out, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
    if fraction != 0 {
        let _ = write!(out, ".{fraction:06}");
        out.truncate(out.trim_end_matches('0').len());
    }
}

/// Reads a value of `ty`, as a timestamp.
pub fn parse(ty: Type, text: &str) -> Result<i64> {
    let Some(fields) = Fields::parse(Cursor(text.trim_ascii())) else {
        return match text.trim_ascii().to_ascii_lowercase().as_str() {
            "epoch" => Ok(0),
            "infinity" | "-infinity" | "now" | "today" | "tomorrow" | "yesterday" => {
                Err(unsupported(format!("the special {} \"{text}\"", ty.short_name())))
            }
            _ => Err(invalid(ty, text)),
        };
    };
    fields.resolve(ty).ok_or_else(|| DATETIME_OVERFLOW.error(format!("date/time field value out of range: \"{text}\"")))
}

pub fn invalid(ty: Type, text: &str) -> Error {
    let name = if ty == Type::Timestamp { "timestamp".into() } else { ty.to_string() };
    INVALID_DATETIME.error(format!("invalid input syntax for type {name}: \"{text}\""))
}

/// The text that is left to read.
pub struct Cursor<'a>(pub &'a str);

impl<'a> Cursor<'a> {
    pub fn take(&mut self, wanted: impl Fn(u8) -> bool) -> &'a str {
        let (taken, rest) = self.0.split_at(self.0.bytes().take_while(|&byte| byte.is_ascii() && wanted(byte)).count());
        self.0 = rest;
        taken
    }

    pub fn eat(&mut self, word: &str) -> bool {
        let found = self.0.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
        self.0 = &self.0[if found { word.len() } else { 0 }..];
        found
    }

    pub fn digits(&mut self) -> &'a str {
        self.take(|byte| byte.is_ascii_digit())
    }

    pub fn number(&mut self) -> Option<i64> {
        self.digits().parse::<i32>().ok().map(i64::from)
    }

    pub fn spaces(&mut self) {
        self.take(|byte| byte.is_ascii_whitespace());
    }

    /// A point and its digits, if they are next.
    pub fn fraction(&mut self) -> f64 {
        let start = self.0;
        if self.eat(".") { start[..=self.digits().len()].parse().unwrap_or(0.0) } else { 0.0 }
    }

    /// The minutes, and the seconds in microseconds, that follow the hours and their colon.
    pub fn clock(&mut self) -> Option<(i64, i64)> {
        let minutes = self.number()?;
        if !self.eat(":") {
            return Some((minutes, 0));
        }
        Some((minutes, self.number()? * SECOND + (self.fraction() * 1e6).round_ties_even() as i64))
    }

    fn month(&mut self) -> Option<i64> {
        let word = self.take(|byte| byte.is_ascii_alphabetic()).to_ascii_lowercase();
        MONTHS.iter().position(|month| *month == word || month[..3] == word).map(|index| index as i64 + 1)
    }
}

/// A timestamp as written, not yet checked.
#[derive(Default)]
struct Fields {
    date: (i64, i64, i64),
    hours: i64,
    minutes: i64,
    micros: i64,
    zone: i64,
    before_christ: bool,
}

impl Fields {
    fn parse(mut text: Cursor) -> Option<Self> {
        let mut fields = Self { date: Self::date(&mut text)?, ..Self::default() };
        text.spaces();
        if text.eat("T") || text.0.starts_with(|c: char| c.is_ascii_digit()) {
            fields.hours = text.number()?;
            (fields.minutes, fields.micros) = text.eat(":").then(|| text.clock())??;
            text.spaces();
            for (word, hours) in [("AM", 0), ("PM", 12)] {
                if fields.hours <= 12 && text.eat(word) {
                    fields.hours = fields.hours % 12 + hours;
                }
            }
            text.spaces();
        }
        if let Some(sign) = text.eat("+").then_some(1).or_else(|| text.eat("-").then_some(-1)) {
            let digits = text.digits();
            let number = i64::from(digits.parse::<u16>().ok()?);
            let (minutes, micros) = if text.eat(":") { text.clock()? } else { (0, 0) };
            let (hours, minutes) = if digits.len() > 2 { (number / 100, number % 100) } else { (number, minutes) };
            fields.zone = (hours < 16 && minutes < 60).then_some(sign * (hours * HOUR + minutes * MINUTE + micros))?;
        } else {
            let _ = text.eat("Z") || text.eat("UTC") || text.eat("GMT");
        }
        text.spaces();
        fields.before_christ = !text.eat("AD") && text.eat("BC");
        text.0.is_empty().then_some(fields)
    }

    /// `2024-01-31`, `20240131`, `1/31/2024`, `Jan 31, 2024` or `31 January 2024`.
    fn date(text: &mut Cursor) -> Option<(i64, i64, i64)> {
        let separator = |text: &mut Cursor| (!text.take(|byte| b"-/., ".contains(&byte)).is_empty()).then_some(());
        let first = text.digits();
        if first.len() == 8 {
            let number: i64 = first.parse().ok()?;
            return Some((number / 10_000, number / 100 % 100, number % 100));
        }
        let a = if first.is_empty() { text.month()? } else { first.parse::<i32>().ok()?.into() };
        separator(text)?;
        let (b, named) = text.number().map(|b| (b, false)).or_else(|| Some((text.month()?, true)))?;
        separator(text)?;
        let last = text.digits();
        let c = last.parse::<i32>().ok()?.into();
        let year = if last.len() > 2 { c } else { c + if c < 70 { 2000 } else { 1900 } };
        Some(match (first.len() > 2, named) {
            (true, _) => (a, b, c),
            (false, true) => (year, b, a),
            (false, false) => (year, a, b),
        })
    }

    fn resolve(self, ty: Type) -> Option<i64> {
        let (year, month, day) = self.date;
        let clock = self.hours.min(25) * HOUR + self.minutes * MINUTE + self.micros;
        if year == 0 || self.minutes > 59 || self.micros > MINUTE || clock > DAY {
            return None;
        }
        let year = if self.before_christ { 1 - year } else { year };
        let start = midnight(NaiveDate::from_ymd_opt(year as i32, month as u32, day as u32)?);
        let micros = match ty {
            Type::Date => start,
            Type::Timestamp => start + clock,
            _ => start + clock - self.zone,
        };
        checked_timestamp(Some(micros)).ok()
    }
}
