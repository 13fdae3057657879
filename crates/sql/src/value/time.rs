//! Dates and timestamps: days and microseconds since 1970, in the Gregorian calendar, from 4714 BC to the year 262,142.

use std::fmt::Write;
use std::ops::RangeInclusive;
use std::time::{SystemTime, UNIX_EPOCH};

use chrono::{Datelike, NaiveDate};
use seamline_core::Result;

use super::Type;
use crate::error::{DATETIME_OVERFLOW, unsupported};

pub const SECOND: i64 = 1_000_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;

const DAYS: RangeInclusive<i64> = -2_440_588..=NaiveDate::MAX.to_epoch_days() as i64;
/// Where PostgreSQL's own dates and timestamps end, in days. What lies between there and ours is refused by name.
const POSTGRES_DATES_END: i64 = 2_145_042_906;
const POSTGRES_TIMESTAMPS_END: i128 = 106_762_940;
/// The start of the year 2000, from which PostgreSQL counts and rounds.
pub const Y2K: i64 = 10_957 * DAY;

pub const WEEKDAYS: [&str; 7] = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];
pub const MONTHS: [&str; 12] = [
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

/// A unit of time, as in `date_trunc` or an interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd)]
pub enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
}

impl Unit {
    /// The unit with this name. Only its first ten letters count.
    pub fn named(name: &str) -> Option<Self> {
        Some(match name[..name.floor_char_boundary(10)].to_ascii_lowercase().as_str() {
            "microsecon" | "us" | "usec" | "usecs" | "usecond" | "useconds" => Self::Microsecond,
            "millisecon" | "ms" | "msec" | "msecs" | "msecond" | "mseconds" => Self::Millisecond,
            "second" | "seconds" | "s" | "sec" | "secs" => Self::Second,
            "minute" | "minutes" | "m" | "min" | "mins" => Self::Minute,
            "hour" | "hours" | "h" | "hr" | "hrs" => Self::Hour,
            "day" | "days" | "d" => Self::Day,
            "week" | "weeks" | "w" => Self::Week,
            "month" | "months" | "mon" | "mons" => Self::Month,
            "quarter" | "qtr" => Self::Quarter,
            "year" | "years" | "y" | "yr" | "yrs" => Self::Year,
            "decade" | "decades" | "dec" | "decs" => Self::Decade,
            "century" | "centuries" | "c" | "cent" => Self::Century,
            "millennium" | "millennia" | "mil" | "mils" => Self::Millennium,
            _ => return None,
        })
    }

    /// Its length as months, days and microseconds, of which two are 0.
    pub const fn length(self) -> (i32, i32, i64) {
        match self {
            Self::Microsecond => (0, 0, 1),
            Self::Millisecond => (0, 0, 1000),
            Self::Second => (0, 0, SECOND),
            Self::Minute => (0, 0, MINUTE),
            Self::Hour => (0, 0, HOUR),
            Self::Day => (0, 1, 0),
            Self::Week => (0, 7, 0),
            Self::Month => (1, 0, 0),
            Self::Quarter => (3, 0, 0),
            Self::Year => (12, 0, 0),
            Self::Decade => (120, 0, 0),
            Self::Century => (1200, 0, 0),
            Self::Millennium => (12_000, 0, 0),
        }
    }
}

/// The result of date arithmetic, if it is a date.
pub fn checked_date(days: i64) -> Result<i32> {
    match days {
        _ if DAYS.contains(&days) => Ok(days as i32),
        0..POSTGRES_DATES_END => Err(unsupported("a date after the year 262142")),
        _ => Err(DATETIME_OVERFLOW.error("date out of range")),
    }
}

/// The result of timestamp arithmetic, if it is a timestamp.
pub fn checked_timestamp(micros: impl Into<i128>) -> Result<i64> {
    let (micros, day) = (micros.into(), i128::from(DAY));
    if (i128::from(*DAYS.start()) * day..i128::from(DAYS.end() + 1) * day).contains(&micros) {
        Ok(micros as i64)
    } else if (0..POSTGRES_TIMESTAMPS_END * day).contains(&micros) {
        Err(unsupported("a timestamp after the year 262142"))
    } else {
        Err(DATETIME_OVERFLOW.error("timestamp out of range"))
    }
}

/// The day, since 1970, that is a multiple of 400 `years` after `date`. It may be out of range.
pub fn day_of(years: i64, date: NaiveDate) -> i64 {
    years / 400 * 146_097 + i64::from(date.to_epoch_days())
}

/// The day, since 1970, of a date in any year, if its month has such a day. It may be out of range.
pub fn civil_day(year: i64, month: u32, day: u32) -> Option<i64> {
    let like = year.rem_euclid(400);
    NaiveDate::from_ymd_opt(like as i32, month, day).map(|date| day_of(year - like, date))
}

/// The day of a timestamp.
pub fn date_of(micros: i64) -> NaiveDate {
    NaiveDate::from_epoch_days(micros.div_euclid(DAY) as i32).expect("a timestamp in range")
}

pub fn timestamp_of(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}

pub fn month_name(date: NaiveDate) -> &'static str {
    MONTHS[date.month0() as usize]
}

pub fn day_name(date: NaiveDate) -> &'static str {
    WEEKDAYS[date.weekday() as usize]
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

    /// A point and its digits, if they are next.
    pub fn fraction(&mut self) -> f64 {
        let start = self.0;
        if self.eat(".") { start[..=self.digits().len()].parse().unwrap_or(0.0) } else { 0.0 }
    }

    pub fn peek(&self) -> Option<u8> {
        self.0.bytes().next()
    }

    pub fn letters(&mut self) -> &'a str {
        self.take(|byte| byte.is_ascii_alphabetic())
    }

    /// Takes a sign if one is next, and returns 1 or -1.
    pub fn sign(&mut self) -> i64 {
        if !self.eat("+") && self.eat("-") { -1 } else { 1 }
    }
}
