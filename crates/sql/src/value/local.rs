//! Values as text in a session's time zone. Only `timestamptz` and its array differ from their text in UTC, which is what is
//! stored and passed between nodes.

use std::fmt::Write;

use arrow::array::{Array, ArrayRef};
use seamline_core::{Error, Result};

use super::Type;
use super::array::{split, try_join};
use super::datetime::parse_timestamp_in;
use super::rows::{Input, Output};
use super::time::{self, SECOND, checked_timestamp};
use super::zone::Zone;

impl Type {
    /// Whether its text depends on the time zone.
    pub fn has_zone(self) -> bool {
        self.element().unwrap_or(self) == Self::TimestampTz
    }

    /// Like [`Self::parse`], with times that have no offset taken to be in `zone`.
    pub fn parse_in<'a>(
        self,
        zone: Zone,
        values: impl IntoIterator<Item = Option<&'a str>>,
    ) -> Result<ArrayRef, (usize, Error)> {
        if zone == Zone::UTC || !self.has_zone() {
            return self.parse(values);
        }
        let mut read = 0;
        let values = values.into_iter().inspect(|_| read += 1);
        let instant = |text: &str| parse_timestamp_in(zone, Self::TimestampTz, text);
        let instants = |text| map_items(text, |item| Ok(Zone::UTC.text_of(instant(item)?, false)));
        let column = match self {
            Self::TimestampTz => i64::collect(self, values.map(|text| text.map(instant).transpose())),
            _ => String::collect(self, values.map(|text| text.map(instants).transpose())),
        };
        column.map_err(|error| (read - 1, error))
    }

    /// Like [`Self::print`], with times as the clocks of `zone` show them.
    pub fn print_in(self, zone: Zone, array: &dyn Array, row: usize, out: &mut String) {
        match self {
            _ if zone == Zone::UTC || !self.has_zone() => self.print(array, row, out),
            Self::TimestampTz => out.push_str(&zone.text_of(i64::reader(array)(row), false)),
            _ => {
                // With their longer offsets, the elements may be too many for one value. They are the same in UTC.
                let stored = <&str>::reader(array)(row);
                out.push_str(zone.texts_of(stored, false).as_deref().unwrap_or(stored));
            }
        }
    }
}

impl Zone {
    /// An instant as this zone's clocks show it, with their offset. JSON has a `T` before the time, and always the offset's minutes.
    pub(crate) fn text_of(self, at: i64, is_json: bool) -> String {
        // At the very ends of the range, the local time may be outside it.
        let (mut text, local) = (String::new(), self.clock(at).unwrap_or(at));
        time::print(Type::Timestamp, local, &mut text);
        let era = text.split_off(text.strip_suffix(" BC").unwrap_or(&text).len());
        let seconds = (local - at).abs() / SECOND;
        let _ = write!(text, "{}{:02}", if local < at { '-' } else { '+' }, seconds / 3600);
        if is_json || seconds % 3600 != 0 {
            let _ = write!(text, ":{:02}", seconds / 60 % 60);
        }
        if seconds % 60 != 0 {
            let _ = write!(text, ":{:02}", seconds % 60);
        }
        (if is_json { text.replacen(' ', "T", 1) } else { text }) + &era
    }

    /// The same for each element of a stored array.
    pub(crate) fn texts_of(self, array: &str, is_json: bool) -> Result<String> {
        map_items(array, |item| Ok(self.text_of(parse_timestamp_in(Self::UTC, Type::TimestampTz, item)?, is_json)))
    }

    /// What its clocks show at this instant.
    pub(crate) fn clock(self, at: i64) -> Result<i64> {
        checked_timestamp(i128::from(at) + self.offset(at.into()))
    }
}

fn map_items(array: &str, map: impl Fn(&str) -> Result<String>) -> Result<String> {
    try_join(split(array)?.iter().map(|item| item.as_deref().map(&map).transpose()))
}
