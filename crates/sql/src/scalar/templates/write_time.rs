//! `to_char` of timestamps and intervals.

use arrow::array::ArrayRef;
use chrono::{Datelike, NaiveDate};
use seamline_core::Result;

use super::parts::{self, Field, Part, ordinal_ending, push_in_case_of, roman};
use crate::error::{INVALID_DATETIME, unsupported};
use crate::value::Interval;
use crate::value::rows::{Input, Rows, reader};
use crate::value::time::{self, DAY, HOUR, MINUTE, SECOND, date_of};
use crate::value::zone::Zone;

/// The Julian day of 1 January 1970.
const JULIAN_EPOCH: i64 = 2_440_588;

/// What is to be written. An interval's numbers may be negative, and its hours exceed a day.
struct Fields {
    /// None for an interval.
    date: Option<NaiveDate>,
    /// For a date, 0 is 1 BC.
    year: i64,
    month: i64,
    day: i64,
    day_of_year: i64,
    micros: i64,
    /// The zone and the instant, if it is a `timestamptz`.
    instant: Option<(Zone, i64)>,
}

/// Of timestamps; with a `zone`, of instants in that. A constant template is parsed once, and the times that it can't tell apart
/// are written once.
pub fn write_times(rows: Rows, zone: Option<Zone>) -> Result<ArrayRef> {
    let constant = (rows.0[1].len() == 1).then(|| reader::<&str>(&rows.0[1])(0)).flatten().filter(|it| !it.is_empty());
    let (Some(template), None | Some(Zone::UTC)) = (constant, zone) else {
        return each(rows, |at| Fields::of_time(at, zone));
    };
    let parsed = parts::of_times(template)?;
    let resolution = |part: &Part| match *part {
        Part::Field(Field { name, .. }) if name.starts_with("ff") || ["ms", "us"].contains(&name) => 1,
        Part::Field(Field { name, .. }) if name.starts_with("ss") => SECOND,
        Part::Field(Field { name: "mi", .. }) => MINUTE,
        Part::Field(Field { name: "hh24" | "hh12" | "hh" | "am" | "pm" | "a.m." | "p.m.", .. }) => HOUR,
        _ => DAY,
    };
    let (micros, mut known) = (parsed.iter().map(resolution).min().unwrap_or(DAY), foldhash::HashMap::default());
    let write = |at| Fields::of_time(at, zone).and_then(|it| it.write(&parsed)).expect("a time in UTC has all fields");
    rows.texts(reader(&rows.0[0]), |at: i64, out| {
        out.extend(known.entry(at.div_euclid(micros)).or_insert_with(|| write(at)).as_bytes())
    })
}

pub fn write_intervals(rows: Rows) -> Result<ArrayRef> {
    each(rows, |Interval { months, days, micros }| {
        let (months, day) = (i64::from(months), i64::from(days));
        let day_of_year = months * 30 + day;
        Ok(Fields { date: None, year: months / 12, month: months % 12, day, day_of_year, micros, instant: None })
    })
}

fn each<'a, A: Input<'a>>(rows: Rows<'a>, fields: impl Fn(A) -> Result<Fields>) -> Result<ArrayRef> {
    let mut last = ("", Vec::new());
    rows.find(|value, template: &'a str| {
        if last.0 != template {
            last = (template, parts::of_times(template)?);
        }
        (!template.is_empty()).then(|| fields(value)?.write(&last.1)).transpose()
    })
}

impl Fields {
    fn of_time(at: i64, zone: Option<Zone>) -> Result<Self> {
        let clock = zone.filter(|zone| *zone != Zone::UTC).map_or(Ok(at), |zone| zone.clock(at))?;
        let date = date_of(clock);
        Ok(Self {
            date: Some(date),
            year: date.year().into(),
            month: date.month().into(),
            day: date.day().into(),
            day_of_year: date.ordinal().into(),
            micros: clock.rem_euclid(DAY),
            instant: zone.map(|zone| (zone, at)),
        })
    }

    fn write(&self, parts: &[Part]) -> Result<String> {
        let mut out = String::new();
        for part in parts {
            match part {
                Part::Literal(c, _) => out.push(*c),
                Part::Field(field) => match self.number(field)? {
                    Some(digits) => {
                        out += &digits;
                        if field.suffix.eq_ignore_ascii_case("th") && !digits.is_empty() {
                            push_in_case_of(field.suffix, ordinal_ending(&digits), &mut out);
                        }
                    }
                    None => push_in_case_of(field.written, &self.word(field)?, &mut out),
                },
            }
        }
        Ok(out)
    }

    /// The text of a pattern that is a number.
    fn number(&self, field: &Field) -> Result<Option<String>> {
        let padded =
            |value: i64, width: usize| format!("{value:0width$}", width = if field.is_bare() { 0 } else { width });
        // The sign of the `whole` that a value is part of makes room for itself.
        let signed = |value: i64, whole: i64, width: usize| padded(value, width + usize::from(whole < 0));
        let of_era = |year: i64| if self.date.is_some() && year <= 0 { 1 - year } else { year };
        let year = |year: i64, digits: usize| match digits {
            4 => signed(of_era(year), of_era(year), 4),
            1 => (of_era(year) % 10).to_string(),
            _ => signed(of_era(year) % 10i64.pow(digits as u32), of_era(year), digits),
        };
        let iso_date =
            || self.date.ok_or_else(|| unsupported(format!("the pattern \"{}\" for an interval", field.written)));
        let (hours, minutes, seconds) = (self.micros / HOUR, self.micros / MINUTE % 60, self.micros / SECOND % 60);
        let fraction = |digits: usize| format!("{:0digits$}", self.micros % SECOND / 10i64.pow(6 - digits as u32));
        Ok(Some(match field.name {
            "yyyy" | "yyy" | "yy" | "y" => year(self.year, field.name.len()),
            "iyyy" | "iyy" | "iy" | "i" => year(iso_date()?.iso_week().year().into(), field.name.len()),
            "y,yyy" => format!("{},{:03}", of_era(self.year) / 1000, of_era(self.year) % 1000),
            "cc" => {
                let century = match self.year {
                    years if self.date.is_none() => years / 100,
                    year @ 1.. => (year - 1) / 100 + 1,
                    year => year / 100 - 1,
                };
                signed(century, century, 2)
            }
            "q" if self.month == 0 => String::new(),
            "q" => ((self.month - 1) / 3 + 1).to_string(),
            "mm" => signed(self.month, self.month, 2),
            "ww" => padded((self.day_of_year - 1) / 7 + 1, 2),
            "iw" => padded(iso_date()?.iso_week().week().into(), 2),
            "w" => ((self.day - 1) / 7 + 1).to_string(),
            "ddd" => padded(self.day_of_year, 3),
            "iddd" => {
                let date = iso_date()?;
                padded((date.iso_week().week0() * 7 + date.weekday().number_from_monday()).into(), 3)
            }
            "dd" => padded(self.day, 2),
            "d" => self.date()?.weekday().number_from_sunday().to_string(),
            "id" => self.date()?.weekday().number_from_monday().to_string(),
            "j" => (i64::from(iso_date()?.to_epoch_days()) + JULIAN_EPOCH).to_string(),
            "hh24" => signed(hours, hours, 2),
            "hh12" | "hh" => signed(if hours % 12 == 0 { 12 } else { hours % 12 }, hours, 2),
            "mi" => signed(minutes, minutes, 2),
            "ss" => signed(seconds, seconds, 2),
            "ssss" | "sssss" => (self.micros / SECOND).to_string(),
            "ms" => fraction(3),
            "us" => fraction(6),
            name if let Some(digits) = name.strip_prefix("ff") => fraction(digits.parse().expect("1 to 6")),
            _ => return Ok(None),
        }))
    }

    /// The text of any other pattern, in lower case.
    fn word(&self, field: &Field) -> Result<String> {
        let padded = |word: &str| format!("{word:width$}", width = if field.prefix.is_empty() { 9 } else { 0 });
        let dotted = |letters: [char; 2]| match field.name.contains('.') {
            true => format!("{}.{}.", letters[0], letters[1]),
            false => String::from_iter(letters),
        };
        Ok(match field.name {
            "month" => padded(time::month_name(self.date()?)),
            "mon" => time::month_name(self.date()?)[..3].into(),
            "day" => padded(time::day_name(self.date()?)),
            "dy" => time::day_name(self.date()?)[..3].into(),
            "am" | "pm" | "a.m." | "p.m." => dotted([if self.micros / HOUR % 24 >= 12 { 'p' } else { 'a' }, 'm']),
            "ad" | "bc" | "a.d." | "b.c." => dotted(if self.date()?.year() > 0 { ['a', 'd'] } else { ['b', 'c'] }),
            "rm" if (self.year, self.month) == (0, 0) => String::new(),
            "rm" => {
                // An interval's months count back from December if they are negative.
                let month = match self.month {
                    0 if self.year < 0 => 1,
                    0 => 12,
                    month => month.rem_euclid(13),
                };
                format!("{:width$}", roman(month), width = if field.is_bare() { 0 } else { 4 })
            }
            "fx" => String::new(),
            _ => self.date().map(|_| self.zone(field))?,
        })
    }

    fn zone(&self, field: &Field) -> String {
        let offset = self.instant.map_or(0, |(zone, at)| zone.offset(at.into()) as i64);
        let (sign, hours, minutes) =
            (if offset < 0 { '-' } else { '+' }, offset.abs() / HOUR, offset.abs() / MINUTE % 60);
        let width = if field.is_bare() { 0 } else { 2 };
        match field.name {
            "tz" => self.instant.map(|(zone, at)| zone.abbreviation(at).to_ascii_lowercase()).unwrap_or_default(),
            "tzh" => format!("{sign}{hours:02}"),
            "tzm" => format!("{minutes:02}"),
            _ if offset % HOUR == 0 => format!("{sign}{hours:0width$}"),
            _ => format!("{sign}{hours:0width$}:{minutes:02}"),
        }
    }

    fn date(&self) -> Result<NaiveDate> {
        self.date.ok_or_else(|| INVALID_DATETIME.error("invalid format specification for an interval value"))
    }
}
