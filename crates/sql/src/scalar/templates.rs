//! Values written and read by a template: `to_char`, `to_timestamp` and `format`.
//!
//! Only the common patterns are here. Any other letter outside quotes is refused, as it may be one of the rest.

use arrow::array::ArrayRef;
use chrono::{Datelike, NaiveDate, Timelike};
use seamline_core::{Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::error::{DATETIME_OVERFLOW, INVALID_DATETIME, NULL_NOT_ALLOWED, unsupported};
use crate::parse::quote;
use crate::value::rows::{Rows, check_value, reader};
use crate::value::time::{self, Cursor, DAY, HOUR, MINUTE, SECOND, checked_timestamp, date_of, midnight};
use crate::value::{Numeric, Rounding, Type};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Templates {
    /// `to_char`.
    Write,
    /// `to_timestamp`.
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
            (Self::Write, _) => rows.map2(write_time),
            (Self::Read, _) => rows.map2(read_time),
            (Self::Format, _) => {
                let texts: Vec<_> = rows.0.iter().map(reader::<&str>).collect();
                let values = |row| Vec::from_iter(texts[1..].iter().map(|text| text(row)));
                rows.each(|row| texts[0](row).map(|template| format(template, &values(row))).transpose())
            }
        }
    }
}

enum Part<'a> {
    Literal(&'a str),
    /// Its name; how it is written; and whether `FM` has taken its padding away.
    Field(&'static str, &'a str, bool),
}

fn parts(mut template: &str) -> Result<Vec<Part<'_>>> {
    const FIELDS: &str = "yyyy iyyy yy month mon mm mi ms us ddd dd day dy hh24 hh12 hh ss iw id ww w am pm q d";
    let mut parts = Vec::new();
    while let Some(first) = template.chars().next() {
        let mut rest = Cursor(template);
        let is_bare = rest.eat("fm");
        let is_next = |field: &&str| Cursor(rest.0).eat(field) && !Cursor(rest.0).eat("ssss");
        let next = match (FIELDS.split(' ').find(is_next), first) {
            (Some(field), _) => Some((Part::Field(field, &rest.0[..field.len()], is_bare), &rest.0[field.len()..])),
            (_, '"') => template[1..].split_once('"').map(|(quoted, rest)| (Part::Literal(quoted), rest)),
            (_, 'T')
                if !template[1..].starts_with(['Z', 'M'])
                    && (!template[1..].starts_with('H')
                        || parts.last().is_none_or(|it| matches!(it, Part::Literal(_)))) =>
            {
                Some((Part::Literal("T"), &template[1..]))
            }
            _ if first.is_ascii_alphabetic() => None,
            _ => Some((Part::Literal(&template[..first.len_utf8()]), &template[first.len_utf8()..])),
        };
        let (part, rest) = next.ok_or_else(|| unsupported(format!("the template's pattern at \"{template}\"")))?;
        check_value(parts.len() * size_of::<Part>(), size_of::<Part>())?;
        parts.push(part);
        template = rest;
    }
    Ok(parts)
}

fn write_time(at: i64, template: &str) -> Result<String> {
    let date = date_of(at);
    let clock = chrono::NaiveTime::MIN + chrono::TimeDelta::microseconds(at.rem_euclid(DAY));
    let (month, day, mut out) = (time::month_name(date), time::day_name(date), String::new());
    for part in parts(template)? {
        let (field, written, is_bare) = match part {
            Part::Field(field, written, is_bare) => (field, written, is_bare),
            Part::Literal(text) => {
                out.push_str(text);
                continue;
            }
        };
        let digits = |value: u32, width: usize| format!("{value:0width$}", width = if is_bare { 0 } else { width });
        let word = |word: &str| format!("{word:width$}", width = if is_bare { 0 } else { 9 });
        let text = match field {
            "yyyy" => digits(date.year_ce().1, 4),
            "iyyy" => digits(date.iso_week().year().unsigned_abs(), 4),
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
    Ok(out)
}

/// Any separator stands for any other, and the fields that the text lacks are the first of their kind.
fn read_time(text: &str, template: &str) -> Result<i64> {
    let (parts, mut rest) = (parts(template)?, Cursor(text));
    let (mut date, mut hours, mut micros, mut half_day) = ([0, 1, 1], 0, 0, None);
    let out_of_range = || DATETIME_OVERFLOW.error(format!("date/time field value out of range: \"{text}\""));
    for (place, part) in parts.iter().enumerate() {
        let (field, written) = match *part {
            Part::Field(field, written, _) => (field, written),
            Part::Literal(literal) => {
                let _ = rest.eat(literal)
                    || rest.0.starts_with(|c: char| c.is_ascii_punctuation()) && rest.eat(&rest.0[..1]);
                continue;
            }
        };
        if text.is_empty() || place > 0 && rest.0.trim_start().is_empty() {
            break;
        }
        rest.spaces();
        let invalid = || INVALID_DATETIME.error(format!("invalid value in \"{text}\" for \"{written}\""));
        let width = match field {
            "mon" | "month" => {
                let name = |month| time::month_name(NaiveDate::MIN.with_month(month).expect("a month"));
                let is_next = |&month: &u32| rest.eat(if field == "mon" { &name(month)[..3] } else { name(month) });
                date[1] = (1..=12).find(is_next).ok_or_else(invalid)?.into();
                continue;
            }
            "am" | "pm" => {
                half_day = Some(["am", "pm"].iter().position(|word| rest.eat(word)).ok_or_else(invalid)? as i64);
                continue;
            }
            "yyyy" => 4,
            "ms" => 3,
            "us" => 6,
            "yy" | "mm" | "dd" | "hh24" | "hh12" | "hh" | "mi" | "ss" => 2,
            _ => return Err(unsupported(format!("reading the pattern \"{written}\""))),
        };
        let is_packed = matches!(parts.get(place + 1), Some(Part::Field(..)));
        let length = Cursor(rest.0).digits().len().min(if is_packed { width } else { 9 });
        let digits;
        (digits, rest.0) = rest.0.split_at(length);
        let number: i64 = digits.parse().ok().filter(|_| !is_packed || length == width).ok_or_else(invalid)?;
        match field {
            "yy" if length < 4 => date[0] = number + if number < 70 { 2000 } else { 1900 },
            "yyyy" | "yy" => date[0] = number,
            "mm" => date[1] = number.max(1),
            "dd" => date[2] = number.max(1),
            "hh24" if number < 24 => hours = number,
            "hh12" | "hh" if (1..=12).contains(&number) => hours = number % 12,
            "hh12" | "hh" => return Err(invalid()),
            "mi" if number < 60 => micros += number * MINUTE,
            "ss" if number < 60 => micros += number * SECOND,
            "ms" | "us" if length <= width => micros += number * 10i64.pow(6 - length as u32),
            _ => return Err(out_of_range()),
        }
    }
    let day = NaiveDate::from_ymd_opt(date[0] as i32, date[1] as u32, date[2] as u32).ok_or_else(out_of_range)?;
    checked_timestamp(midnight(day) + half_day.map_or(hours, |half| hours % 12 + 12 * half) * HOUR + micros)
}

/// A number by a template of `9`, `0`, `,` and `.`, given a way to print it to any number of places.
fn write_number(template: &str, print: impl FnOnce(usize) -> Result<String>) -> Result<String> {
    let mut rest = Cursor(template);
    let (is_bare, prefix) = (rest.eat("fm"), rest.take(|byte| b"$ ".contains(&byte)));
    let whole = rest.take(|byte| b"90,G".contains(&byte));
    let has_point = rest.eat(".") || rest.eat("D");
    let (fraction, suffix) = (rest.take(|byte| b"90".contains(&byte)), rest.0);
    if whole.is_empty() || has_point == fraction.is_empty() || suffix.contains(|c: char| !"% $".contains(c)) {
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
    let mut shown: Vec<_> = whole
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
