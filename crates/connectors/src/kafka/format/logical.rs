//! The logical types of Debezium and Kafka Connect, and their values as PostgreSQL prints them. Nothing here depends on
//! how a message is serialized.

use std::iter::repeat_n;

use chrono::{Datelike, NaiveDate};
use dashu_int::IBig;

const MILLISECOND_NANOS: i64 = 1_000_000;
pub const MICROSECOND_NANOS: i64 = 1000;
const DAY_MICROS: i64 = 86_400_000_000;
/// Enough for the text of any date or time.
const TIME_BYTES: usize = 32;
/// No `numeric` has more bytes than this, unscaled.
const MAX_DECIMAL_BYTES: usize = 64 << 10;
/// The name of [`Logical::VariableScale`].
pub const VARIABLE_SCALE: &str = "VariableScaleDecimal";

/// What a schema says that a value stands for.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Logical {
    /// There is no schema, or it doesn't describe this field.
    #[default]
    Unknown,
    /// Just the number, string or other value that it is.
    Plain,
    /// A float of 32 bits, in the fewest digits that tell it from the others.
    Float,
    Bytes,
    /// An integer in big-endian two's complement, with this many of its digits after the point.
    Decimal(Option<i32>),
    /// A structure with such an integer as its `value`, and with its `scale`.
    VariableScale,
    /// Little-endian bytes, for a string of this many bits.
    Bits(Option<u16>),
    /// Days since 1970.
    Date,
    /// Ticks of this many nanoseconds since 1970.
    Timestamp(i64),
    /// Ticks of this many nanoseconds since midnight.
    Time(i64),
    /// An interval as ticks of this many nanoseconds, with its months and days at an average length.
    Duration(i64),
    /// A date or a timestamp in ISO 8601.
    Iso,
    /// A JSON document in a string.
    Json,
    /// A structure with an `x` and a `y`.
    Point,
}

impl Logical {
    /// The type with this name, which may include a package. `parameter` looks up the schema's parameters.
    pub fn named(name: &str, parameter: impl Fn(&str) -> Option<i32>) -> Option<Self> {
        Some(match name.rsplit('.').next()? {
            "Decimal" => Self::Decimal(parameter("scale")),
            VARIABLE_SCALE => Self::VariableScale,
            "Bits" => Self::Bits(parameter("length").and_then(|length| length.try_into().ok())),
            "Date" => Self::Date,
            "Timestamp" => Self::Timestamp(MILLISECOND_NANOS),
            "MicroTimestamp" => Self::Timestamp(MICROSECOND_NANOS),
            "NanoTimestamp" => Self::Timestamp(1),
            "Time" => Self::Time(MILLISECOND_NANOS),
            "MicroTime" => Self::Time(MICROSECOND_NANOS),
            "MicroDuration" => Self::Duration(MICROSECOND_NANOS),
            "NanoTime" => Self::Time(1),
            "NanoDuration" => Self::Duration(1),
            "IsoDate" | "IsoTimestamp" | "ZonedTimestamp" => Self::Iso,
            "Json" => Self::Json,
            "Point" => Self::Point,
            _ => return None,
        })
    }
}

/// See [`Logical::Decimal`].
pub fn decimal(unscaled: &[u8], scale: i32) -> Option<String> {
    let places = usize::from(i16::try_from(scale).ok()?.unsigned_abs());
    let (mut small, large) = (itoa::Buffer::new(), (9..=MAX_DECIMAL_BYTES).contains(&unscaled.len()));
    let large = large.then(|| IBig::from_be_bytes(unscaled).to_string());
    let number = match *unscaled {
        [first, ref rest @ ..] if rest.len() < 8 => {
            small.format(rest.iter().fold(i64::from(first as i8), |number, &byte| number << 8 | i64::from(byte)))
        }
        _ => large.as_deref()?,
    };
    if scale <= 0 {
        return Some([number, &"0".repeat(if number == "0" { 0 } else { places })].concat());
    }
    let (sign, digits) = number.split_at(usize::from(number.starts_with('-')));
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(places));
    let mut text = String::with_capacity(number.len() + places + 2);
    text.extend([sign, if whole.is_empty() { "0" } else { whole }, "."]);
    text.extend(repeat_n('0', places - fraction.len()));
    Some(text + fraction)
}

/// See [`Logical::Bits`].
pub fn bits(bytes: &[u8], length: u16) -> String {
    let is_set = |bit: usize| bytes.get(bit / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 1);
    (0..length.into()).rev().map(|bit| if is_set(bit) { '1' } else { '0' }).collect()
}

/// A finite float.
pub fn float(number: f64) -> String {
    let scientific = format!("{number:e}");
    match scientific.split_once('e').and_then(|(digits, exponent)| Some((digits, exponent.parse::<i32>().ok()?))) {
        Some((digits, exponent)) if !(-4..15).contains(&exponent) => format!("{digits}e{exponent:+03}"),
        _ => number.to_string(),
    }
}

/// A UUID, from its 16 bytes.
pub fn uuid(bytes: &[u8]) -> String {
    [0..4, 4..6, 6..8, 8..10, 10..16].map(|group| hex::encode(&bytes[group])).join("-")
}

/// See [`Logical::Date`].
pub fn date(days: i64) -> Option<String> {
    date_and(days, |_| {})
}

/// See [`Logical::Timestamp`].
pub fn timestamp(ticks: i64, tick_nanos: i64) -> Option<String> {
    timestamp_in(ticks, tick_nanos, "")
}

/// The same for one that is known to be in UTC. Its text then means the same in any time zone.
pub fn instant(ticks: i64, tick_nanos: i64) -> Option<String> {
    timestamp_in(ticks, tick_nanos, "+00")
}

fn timestamp_in(ticks: i64, tick_nanos: i64, zone: &str) -> Option<String> {
    // From here on a number is one of Debezium's infinities, which as nanoseconds would pass for a date.
    const INFINITY: u64 = 9_223_372_036_825_200_000;
    let micros = micros(ticks, tick_nanos).filter(|_| ticks.unsigned_abs() < INFINITY)?;
    date_and(micros.div_euclid(DAY_MICROS), |text| {
        text.push(' ');
        write_clock(micros.rem_euclid(DAY_MICROS), text);
        text.push_str(zone);
    })
}

/// See [`Logical::Time`].
pub fn time(ticks: i64, tick_nanos: i64) -> Option<String> {
    let mut text = String::with_capacity(TIME_BYTES);
    write_clock(micros(ticks, tick_nanos)?, &mut text);
    Some(text)
}

/// A date or a timestamp in ISO 8601, whose years have a sign where PostgreSQL's have an era.
pub fn from_iso(text: &str) -> Option<String> {
    let (year, rest) = text.split_at(text.get(1..)?.find('-')? + 1);
    Some(with_era(year.parse().ok().filter(|_| year.len() >= 4)?, |text| text.push_str(rest)))
}

/// A day since 1970, with what `write_time` adds before its era.
fn date_and(days: i64, write_time: impl FnOnce(&mut String)) -> Option<String> {
    let date = NaiveDate::from_epoch_days(days.try_into().ok()?)?;
    Some(with_era(date.year(), |text| {
        for part in [date.month(), date.day()] {
            text.push('-');
            write_padded::<2>(part.into(), text);
        }
        write_time(text);
    }))
}

fn with_era(year: i32, write_rest: impl FnOnce(&mut String)) -> String {
    let mut text = String::with_capacity(TIME_BYTES);
    write_padded::<4>(u64::from(year.unsigned_abs()) + u64::from(year <= 0), &mut text);
    write_rest(&mut text);
    if year > 0 { text } else { text + " BC" }
}

fn micros(ticks: i64, tick_nanos: i64) -> Option<i64> {
    (i128::from(ticks) * i128::from(tick_nanos) + 500).div_euclid(1000).try_into().ok()
}

fn write_clock(micros: i64, text: &mut String) {
    text.extend((micros < 0).then_some('-'));
    let (seconds, fraction) = (micros.unsigned_abs() / 1_000_000, micros.unsigned_abs() % 1_000_000);
    write_padded::<2>(seconds / 3600, text);
    for part in [seconds / 60 % 60, seconds % 60] {
        text.push(':');
        write_padded::<2>(part, text);
    }
    if fraction > 0 {
        text.push('.');
        write_padded::<6>(fraction, text);
        text.truncate(text.trim_end_matches('0').len());
    }
}

/// Writes a number with so many digits at least. `format!` would cost as much as all the rest of decoding Avro.
fn write_padded<const DIGITS: u32>(number: u64, text: &mut String) {
    if number >= 10u64.pow(DIGITS) {
        return text.push_str(itoa::Buffer::new().format(number));
    }
    for place in (0..DIGITS).rev() {
        text.push(char::from(b'0' + (number / 10u64.pow(place) % 10) as u8));
    }
}

#[cfg(test)]
mod tests {
    use chrono::DateTime;

    use super::*;

    #[test]
    fn timestamps_and_decimals_print_as_their_libraries_have_them() {
        for micros in (-62_135_596_800_000_000..253_402_300_800_000_000).step_by(31_415_926_535_897) {
            let expected = DateTime::from_timestamp_micros(micros).unwrap().format("%F %T%.6f").to_string();
            assert_eq!(timestamp(micros, 1000).unwrap(), expected.trim_end_matches('0').trim_end_matches('.'));
        }
        for number in [0, 5, -5, 120, -129, i64::MIN, i64::MAX] {
            let expected = format!(
                "{}{}.{:02}",
                if number < 0 { "-" } else { "" },
                number.unsigned_abs() / 100,
                number.unsigned_abs() % 100
            );
            for bytes in
                [&IBig::from(number).to_be_bytes()[..], &number.to_be_bytes(), &i128::from(number).to_be_bytes()]
            {
                assert!(bytes.is_empty() || decimal(bytes, 2) == Some(expected.clone()), "{bytes:?}");
            }
        }
        assert_eq!(date(-719_163).unwrap(), "0001-12-31 BC");
        assert_eq!(time(-360_000_500, 1_000_000).unwrap(), "-100:00:00.5");
    }
}
