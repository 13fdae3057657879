//! Values written and read by a template: `to_char`, `to_timestamp` and `format`.
//!
//! Only the common patterns are here. Any other letter outside quotes is refused, as it may be one of the rest.

use arrow::array::ArrayRef;
use chrono::{Datelike, Timelike};
use seamline_core::{Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::error::{DATETIME_OVERFLOW, INVALID_DATETIME, NULL_NOT_ALLOWED, unsupported};
use crate::parse::quote;
use crate::value::rows::{Rows, check_value, reader};
use crate::value::time::{
    self, Cursor, DAY, HOUR, MINUTE, MONTHS, SECOND, checked_date, checked_timestamp, civil_day, date_of,
};
use crate::value::{Numeric, Rounding, Type};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Templates {
    /// `to_char`.
    Write,
    /// `to_timestamp` and `to_date`.
    Read,
    /// `format`, of texts.
    Format,
}

impl Templates {
    pub(super) fn apply(self, first: Type, rows: Rows) -> Result<ArrayRef> {
        match (self, first) {
            (Self::Write, Type::Numeric) => rows.map2(|number: Numeric, template| {
                write_number(template, |places| Ok(number.round(places as i32, Rounding::Nearest).to_string()))
            }),
            (Self::Write, Type::Double) => rows.map2(|number: f64, template| {
                write_number(template, |places| match format!("{:.0}", number.abs()).len() + places {
                    digits if places > 0 && digits > f64::DIGITS as usize => {
                        Err(unsupported("to_char of a float to over 15 digits"))
                    }
                    _ => Ok(format!("{number:.places$}")),
                })
            }),
            (Self::Write, _) => write_times(rows),
            (Self::Read, _) if rows.1 == Type::Date => {
                rows.map2(|text, template| checked_date(read_time(text, template)?.0))
            }
            (Self::Read, _) => rows.map2(|text, template| {
                let (day, micros) = read_time(text, template)?;
                checked_timestamp(i128::from(day) * i128::from(DAY) + i128::from(micros))
            }),
            (Self::Format, _) => {
                let texts: Vec<_> = rows.0.iter().map(reader::<&str>).collect();
                let values = |row| Vec::from_iter(texts[1..].iter().map(|text| text(row)));
                rows.each(|row| texts[0](row).map(|template| format(template, &values(row))).transpose())
            }
        }
    }
}

#[derive(Clone, Copy)]
enum Part<'a> {
    /// A character, and whether it was in quotes.
    Literal(char, bool),
    /// Its name; how it is written; and whether `FM` has taken its padding away.
    Field(&'static str, &'a str, bool),
}

fn parts(mut template: &str) -> Result<Vec<Part<'_>>> {
    const FIELDS: &str = "yyyy iyyy yy month mon mm mi ms us ddd dd day dy hh24 hh12 hh ss iw id ww w am pm q d";
    /// Patterns that we lack, and that start like ones that we have.
    const LONGER: [&str; 2] = ["ssss", "iddd"];
    let (mut parts, mut is_quoted) = (Vec::new(), false);
    while let Some(first) = template.chars().next() {
        check_value(size_of_val(&parts[..]), size_of::<Part>())?;
        let after = &template[first.len_utf8()..];
        let bare = template.strip_prefix("FM").or(template.strip_prefix("fm"));
        let rest = bare.unwrap_or(template);
        let is_next = |name: &&str| {
            let is_word = ["month", "mon", "day", "dy"].contains(name);
            let is_spelt = |it: &str| it == *name || it == name.to_ascii_uppercase() || is_word && it[1..] == name[1..];
            rest.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name) && is_spelt(it))
        };
        // `T` is common between a date and a time, but also starts `TZ`, `TM` and, after a field, `TH`.
        let follows_field = matches!(parts.last(), Some(Part::Field(..)));
        let is_plain_t = first == 'T' && !after.starts_with(['Z', 'M']) && !(follows_field && after.starts_with('H'));
        let (part, rest) = match (first, after.chars().next()) {
            ('"', _) => {
                (is_quoted, template) = (!is_quoted, after);
                continue;
            }
            ('\\', Some(next)) if is_quoted || next == '"' => {
                (Part::Literal(next, is_quoted), &after[next.len_utf8()..])
            }
            _ if is_quoted || !first.is_ascii_alphabetic() || is_plain_t => (Part::Literal(first, is_quoted), after),
            _ => match FIELDS.split(' ').find(is_next).filter(|_| !LONGER.iter().any(is_next)) {
                Some(field) => (Part::Field(field, &rest[..field.len()], bare.is_some()), &rest[field.len()..]),
                None => return Err(unsupported(format!("the template's pattern at \"{template}\""))),
            },
        };
        parts.push(part);
        template = rest;
    }
    Ok(parts)
}

/// `to_char` of timestamps. A constant template is parsed once, and the times that it can't tell apart are written once.
fn write_times(rows: Rows) -> Result<ArrayRef> {
    let constant = (rows.0[1].len() == 1).then(|| reader::<&str>(&rows.0[1])(0)).flatten();
    let Some(parsed) = constant.filter(|template| !template.is_empty()).and_then(|template| parts(template).ok())
    else {
        return rows.find(|at, it: &str| (!it.is_empty()).then(|| Ok(write_time(at, &parts(it)?))).transpose());
    };
    let resolution = |part: &Part| match part {
        Part::Field("ms" | "us", ..) => 1,
        Part::Field("ss", ..) => SECOND,
        Part::Field("mi", ..) => MINUTE,
        Part::Field("hh24" | "hh12" | "hh" | "am" | "pm", ..) => HOUR,
        _ => DAY,
    };
    let (micros, mut known) = (parsed.iter().map(resolution).min().unwrap_or(DAY), foldhash::HashMap::default());
    rows.texts(reader(&rows.0[0]), |at: i64, out| {
        out.extend(known.entry(at.div_euclid(micros)).or_insert_with(|| write_time(at, &parsed)).as_bytes())
    })
}

fn write_time(at: i64, parts: &[Part]) -> String {
    let date = date_of(at);
    let clock = chrono::NaiveTime::MIN + chrono::TimeDelta::microseconds(at.rem_euclid(DAY));
    let (month, day, mut out) = (time::month_name(date), time::day_name(date), String::new());
    for &part in parts {
        let (field, written, is_bare) = match part {
            Part::Field(field, written, is_bare) => (field, written, is_bare),
            Part::Literal(c, _) => {
                out.push(c);
                continue;
            }
        };
        let digits = |value: u32, width: usize| format!("{value:0width$}", width = if is_bare { 0 } else { width });
        let word = |word: &str| format!("{word:width$}", width = if is_bare { 0 } else { 9 });
        let text = match field {
            "yyyy" => digits(date.year_ce().1, 4),
            "iyyy" => digits(date.iso_week().year().abs_diff((date.iso_week().year() <= 0).into()), 4),
            "yy" => digits(date.year_ce().1 % 100, 2),
            "month" => word(month),
            "mon" => month[..3].into(),
            "mm" => digits(date.month(), 2),
            "ddd" => digits(date.ordinal(), 3),
            "dd" => digits(date.day(), 2),
            "day" => word(day),
            "dy" => day[..3].into(),
            "d" => digits(date.weekday().number_from_sunday(), 1),
            "id" => digits(date.weekday().number_from_monday(), 1),
            "iw" => digits(date.iso_week().week(), 2),
            "ww" => digits(date.ordinal0() / 7 + 1, 2),
            "w" => digits(date.day0() / 7 + 1, 1),
            "q" => digits(date.quarter(), 1),
            "hh24" => digits(clock.hour(), 2),
            "hh12" | "hh" => digits(clock.hour12().1, 2),
            "mi" => digits(clock.minute(), 2),
            "ss" => digits(clock.second(), 2),
            "ms" => format!("{:03}", clock.nanosecond() / 1_000_000),
            "us" => format!("{:06}", clock.nanosecond() / 1000),
            _ => if clock.hour12().0 { "pm" } else { "am" }.into(),
        };
        // A word takes the case of its pattern's first two letters.
        let upper = |index: usize| written.as_bytes()[index.min(written.len() - 1).min(1)].is_ascii_uppercase();
        out.extend(text.chars().enumerate().map(|(index, c)| if upper(index) { c.to_ascii_uppercase() } else { c }));
    }
    out
}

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
fn read_time(text: &str, template: &str) -> Result<(i64, i64)> {
    let (parts, mut rest, mut given) = (parts(template)?, Cursor(text), Given::default());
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
            Part::Field(field, written, is_bare) => {
                let is_packed = match parts.get(place + 1) {
                    Some(Part::Field(next, ..)) => !["month", "mon", "day", "dy", "am", "pm"].contains(next),
                    next => matches!(next, Some(Part::Literal('0'..='9', _))),
                };
                given.read(field, written, is_packed && !is_bare, &mut rest)?;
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

/// A number by a template of `9`, `0`, `,` and `.`, given a way to print it to any number of places.
fn write_number(template: &str, print: impl FnOnce(usize) -> Result<String>) -> Result<String> {
    let mut rest = Cursor(template);
    let (is_bare, prefix) = (rest.eat("fm"), rest.take(|byte| b"$ ".contains(&byte)));
    let whole = rest.take(|byte| b"90,G".contains(&byte));
    let has_point = rest.eat(".") || rest.eat("D");
    let (fraction, suffix) = (rest.take(|byte| b"90".contains(&byte)), rest.0);
    if !whole.contains(['9', '0']) || has_point == fraction.is_empty() || suffix.contains(|c: char| !"% $".contains(c))
    {
        return Err(unsupported(format!("the template \"{template}\" for a number")));
    }
    let printed = print(fraction.len())?;
    if printed.contains(char::is_alphabetic) {
        return Err(unsupported(format!("to_char of {printed}")));
    }
    let (sign, printed) = printed.strip_prefix('-').map_or((" ", &*printed), |rest| ("-", rest));
    let (before, after) = printed.split_once('.').unwrap_or((printed, ""));
    let kept =
        if is_bare { after.trim_end_matches('0').len().max(fraction.trim_end_matches('9').len()) } else { after.len() };
    let before = if before == "0" && kept > 0 { "" } else { before };
    let (slots, is_slot) = (whole.matches(['9', '0']).count(), |c| "90".contains(c));
    let overflows = before.len() > slots;
    let zeros = whole.trim_start_matches(['9', ',', 'G']).matches(is_slot).count();
    let mut digits = if overflows { "#".repeat(slots) } else { format!("{before:0>zeros$}") };
    // A 0 that is shown only because nothing else is has no comma after it.
    let is_filler = before == "0" && has_point && zeros == 0;
    let mut shown: Vec<_> = if is_filler { "9" } else { whole }
        .chars()
        .rev()
        .map_while(|c| if is_slot(c) { digits.pop() } else { digits.chars().next().and(Some(',')) })
        .collect();
    shown.reverse();
    let after = if overflows { &"#".repeat(after.len()) } else { &after[..kept] };
    let (padding, sign) = if is_bare { (0, sign.trim()) } else { (whole.len() - shown.len(), sign) };
    let (shown, point) = (String::from_iter(shown), if has_point { "." } else { "" });
    Ok(format!("{prefix}{:padding$}{sign}{shown}{point}{after}{suffix}", ""))
}

fn format(template: &str, values: &[Option<&str>]) -> Result<String> {
    let invalid = |message: &str| SqlState::INVALID_ARGUMENT.error(format!("{message} for format()"));
    let (mut rest, mut out, mut place) = (Cursor(template), String::new(), 0);
    while let Some((before, after)) = rest.0.split_once('%') {
        (out, rest.0) = (out + before, after);
        if rest.eat("%") {
            out.push('%');
            continue;
        }
        place = match rest.number().filter(|_| rest.eat("$")) {
            Some(given) => given as usize,
            None => {
                rest.0 = after;
                place + 1
            }
        };
        let (is_left, width) = (rest.eat("-"), rest.number().unwrap_or(0) as usize);
        let kind = rest
            .0
            .chars()
            .next()
            .filter(|kind| "sIL*".contains(*kind))
            .ok_or_else(|| invalid("unrecognized specifier"))?;
        let text = match (kind, *values.get(place.wrapping_sub(1)).ok_or_else(|| invalid("too few arguments"))?) {
            ('s', value) => value.unwrap_or_default().into(),
            ('I', value) => quote(
                value.ok_or_else(|| NULL_NOT_ALLOWED.error("null values cannot be formatted as an SQL identifier"))?,
            ),
            ('L', None) => "NULL".into(),
            ('L', Some(value)) => {
                let prefix = if value.contains('\\') { "E" } else { "" };
                format!("{prefix}'{}'", value.replace('\\', "\\\\").replace('\'', "''"))
            }
            _ => return Err(unsupported("a width from an argument of format()")),
        };
        check_value(out.len(), width.max(text.len()))?;
        let padding = " ".repeat(width.saturating_sub(text.chars().count()));
        (out, rest.0) = (out + &if is_left { text + &padding } else { padding + &text }, &rest.0[1..]);
    }
    Ok(out + rest.0)
}
