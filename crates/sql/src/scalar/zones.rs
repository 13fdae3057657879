//! `AT TIME ZONE`, by the IANA's rules as they were when this program was built.

use arrow::array::ArrayRef;
use chrono::{DateTime, Datelike, Offset, TimeZone};
use chrono_tz::{TZ_VARIANTS, Tz};
use seamline_core::{Result, SqlState};

use crate::error::unsupported;
use crate::value::Type;
use crate::value::rows::Rows;
use crate::value::time::{DAY, HOUR, SECOND, checked_timestamp};

/// The rules are tabulated no further.
const LAST_YEAR: i32 = 2099;
/// In hours. An abbreviation knows no summer time, even where a zone has the same name.
const ABBREVIATIONS: [(&str, i64); 16] = [
    ("utc", 0),
    ("gmt", 0),
    ("z", 0),
    ("bst", 1),
    ("cet", 1),
    ("cest", 2),
    ("eet", 2),
    ("jst", 9),
    ("est", -5),
    ("edt", -4),
    ("cst", -6),
    ("cdt", -5),
    ("mst", -7),
    ("mdt", -6),
    ("pst", -8),
    ("pdt", -7),
];

#[derive(Clone, Copy)]
enum Zone {
    Fixed(i64),
    Named(Tz),
}

impl Zone {
    fn named(name: &str) -> Result<Self> {
        let fixed = ABBREVIATIONS.iter().find(|it| it.0.eq_ignore_ascii_case(name)).map(|it| Self::Fixed(it.1 * HOUR));
        match fixed {
            Some(fixed) => Ok(fixed),
            None if !name.contains('/') => {
                Err(unsupported(format!("the time zone \"{name}\" (name one as Area/City)")))
            }
            None => TZ_VARIANTS
                .iter()
                .find(|zone| zone.name().eq_ignore_ascii_case(name))
                .map(|&zone| Self::Named(zone))
                .ok_or_else(|| SqlState::INVALID_ARGUMENT.error(format!("time zone \"{name}\" not recognized"))),
        }
    }

    /// How far its clocks are ahead at this instant.
    fn offset(self, at: i64) -> Result<i64> {
        match (self, DateTime::from_timestamp_micros(at).filter(|at| at.year() <= LAST_YEAR)) {
            (Self::Fixed(offset), _) => Ok(offset),
            (Self::Named(zone), Some(at)) => {
                Ok(i64::from(zone.offset_from_utc_datetime(&at.naive_utc()).fix().local_minus_utc()) * SECOND)
            }
            _ => Err(unsupported(format!("a named time zone after the year {LAST_YEAR}"))),
        }
    }

    /// When its clocks show this. A time that they skip is read by the offset before, and one that they repeat by the
    /// offset after.
    fn instant(self, local: i64) -> Result<i64> {
        let (before, after) = (self.offset(local - DAY)?, self.offset(local + DAY)?);
        Ok(local - if self.offset(local - after)? == after { after } else { before })
    }
}

/// Of a zone's name and a time: an instant as that zone's clocks show it, or the reverse.
pub fn convert<'a>(rows: Rows<'a>) -> Result<ArrayRef> {
    let mut last = ("utc", Zone::Fixed(0));
    rows.map2(|name: &'a str, at: i64| {
        if last.0 != name {
            last = (name, Zone::named(name)?);
        }
        checked_timestamp(Some(if rows.1 == Type::Timestamp { at + last.1.offset(at)? } else { last.1.instant(at)? }))
    })
}
