//! `to_timestamp` and `to_date`. They read only the common patterns.

use seamline_core::Result;

use super::parts::{self, Field, Part};
use crate::error::{DATETIME_OVERFLOW, INVALID_DATETIME, unsupported};
use crate::value::time::{Cursor, HOUR, MINUTE, MONTHS, SECOND, civil_day};

/// The patterns that a template may have. Some are refused too, but only if the text reaches them.
const KNOWN: &str = "yyyy iyyy yy month mon mm mi ms us ddd dd day dy hh24 hh12 hh ss iw id ww w am pm q d";

/// The fields that a text has given. 0 stands for one that it hasn't.
#[derive(Default)]
struct Given {
    year: i64,
    month: i64,
    day: i64,
    hours: i64,
    minutes: i64,
    seconds: i64,
    millis: i64,
    micros: i64,
    is_pm: i64,
    has_half_days: bool,
}

/// A day and a time of day. Any separator stands for any other, and the fields that the text lacks are the first of their kind.
pub fn read_time(text: &str, template: &str) -> Result<(i64, i64)> {
    let (parts, mut rest, mut given) = (parts::of_times(template)?, Cursor(text), Given::default());
    for part in &parts {
        if let Part::Field(Field { name, written, prefix, suffix }) = part
            && (!KNOWN.split(' ').any(|known| known == *name)
                || prefix.eq_ignore_ascii_case("tm")
                || !suffix.is_empty())
        {
            return Err(unsupported(format!("reading the pattern \"{prefix}{written}{suffix}\"")));
        }
    }
    // How many more characters of the text than of the template have been skipped since the last field.
    let mut ahead = 0;
    let spaces = |rest: &mut Cursor| rest.take(|byte| byte.is_ascii_whitespace()).len() as i64;
    let is_separator = |c: char| c.is_ascii_punctuation() || c.is_ascii_whitespace();
    for (place, &part) in parts.iter().enumerate() {
        if rest.0.is_empty() {
            break;
        } else if place == 0 || matches!(part, Part::Field(..)) {
            ahead += spaces(&mut rest);
        }
        match part {
            Part::Literal(c, false) if is_separator(c) => match rest.0.strip_prefix(is_separator) {
                Some(after) => rest.0 = after,
                None => ahead -= 1,
            },
            Part::Literal(..) if ahead > 0 => ahead -= 1,
            Part::Literal(..) => rest.0 = rest.0.strip_prefix(|_| true).unwrap_or_default(),
            Part::Field(field) => {
                let is_packed = match parts.get(place + 1) {
                    Some(Part::Field(next)) => !["month", "mon", "day", "dy", "am", "pm"].contains(&next.name),
                    next => matches!(next, Some(Part::Literal('0'..='9', _))),
                };
                given.read(field.name, field.written, is_packed && !field.is_bare(), &mut rest)?;
                ahead = spaces(&mut rest);
            }
        }
    }
    given.resolve(text)
}

impl Given {
    /// Takes a field. One that `is_packed` is followed by more digits, and so must have just its usual width.
    fn read(&mut self, field: &str, written: &str, is_packed: bool, rest: &mut Cursor) -> Result<()> {
        let invalid = || INVALID_DATETIME.error(format!("invalid value for \"{written}\""));
        self.has_half_days |= matches!(field, "am" | "pm" | "hh" | "hh12");
        let (own, width) = match field {
            "yyyy" => (&mut self.year, 4),
            "yy" => (&mut self.year, 2),
            "mm" | "mon" | "month" => (&mut self.month, 2),
            "dd" => (&mut self.day, 2),
            "hh24" | "hh12" | "hh" => (&mut self.hours, 2),
            "mi" => (&mut self.minutes, 2),
            "ss" => (&mut self.seconds, 2),
            "ms" => (&mut self.millis, 3),
            "us" => (&mut self.micros, 6),
            "am" | "pm" => (&mut self.is_pm, 2),
            _ => return Err(unsupported(format!("reading the pattern \"{written}\""))),
        };
        let before = rest.0.len();
        let value = match field {
            "mon" => MONTHS.iter().position(|name| rest.eat(&name[..3])).ok_or_else(invalid)? as i64 + 1,
            "month" => MONTHS.iter().position(|name| rest.eat(name)).ok_or_else(invalid)? as i64 + 1,
            "am" | "pm" => ["am", "pm"].iter().position(|word| rest.eat(word)).ok_or_else(invalid)? as i64,
            _ => {
                let written = if is_packed { rest.0.get(..width).ok_or_else(invalid)? } else { rest.0 };
                let mut number = Cursor(written);
                let (sign, digits) = (number.sign(), number.digits());
                if digits.is_empty() || is_packed && !number.0.is_empty() {
                    return Err(invalid());
                }
                rest.0 = &rest.0[written.len() - number.0.len()..];
                let value = digits.parse::<i64>().ok().map(|it| sign * it).filter(|&it| i32::try_from(it).is_ok());
                value.ok_or_else(|| DATETIME_OVERFLOW.error(format!("value for \"{written}\" is out of range")))?
            }
        };
        if *own != 0 && *own != value {
            return Err(INVALID_DATETIME.error(format!("conflicting values for \"{written}\"")));
        }
        *own = match (field, before - rest.0.len(), value) {
            ("yy", ..4, ..70 | 100..520) => value + 2000,
            ("yy", ..4, 70..100) => value + 1900,
            ("yy", ..4, _) => value + 1000,
            ("ms" | "us", length, _) => value * 10i64.pow(width.saturating_sub(length) as u32),
            _ => value,
        };
        Ok(())
    }

    fn resolve(self, text: &str) -> Result<(i64, i64)> {
        if self.has_half_days && !(1..=12).contains(&self.hours) {
            return Err(INVALID_DATETIME.error(format!("hour \"{}\" is invalid for the 12-hour clock", self.hours)));
        }
        let out_of_range = || DATETIME_OVERFLOW.error(format!("date/time field value out of range: \"{text}\""));
        let hours = if self.has_half_days { self.hours % 12 + 12 * self.is_pm } else { self.hours };
        let (year, micros) = (self.year + i64::from(self.year < 0), self.millis * 1000 + self.micros);
        let limits =
            [(self.month, 13), (self.day, 32), (hours, 24), (self.minutes, 60), (self.seconds, 60), (micros, SECOND)];
        let (month, day) = (self.month.max(1) as u32, self.day.max(1));
        // Without a year, a day beyond the month's end runs on into the next.
        let is_valid = limits.iter().all(|&(value, limit)| (0..limit).contains(&value))
            && (self.year == 0 || civil_day(year, month, day as u32).is_some());
        let day = civil_day(year, month, 1).filter(|_| is_valid).ok_or_else(out_of_range)? + day - 1;
        Ok((day, hours * HOUR + self.minutes * MINUTE + self.seconds * SECOND + micros))
    }
}
