//! The logical types of Debezium and Kafka Connect, and their values as PostgreSQL prints them. Nothing here depends on
//! how a message is serialized.

use chrono::{DateTime, Datelike};
use dashu_int::IBig;

const MILLISECOND_NANOS: i64 = 1_000_000;
pub const MICROSECOND_NANOS: i64 = 1000;
/// No `numeric` has more bytes than this, unscaled.
const MAX_DECIMAL_BYTES: usize = 64 << 10;

/// What a schema says that a value stands for.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Logical {
    /// There is no schema, or it doesn't describe this field.
    #[default]
    Unknown,
    /// Just the number, string or other value that it is.
    Plain,
    Bytes,
    /// An integer in big-endian two's complement, with this many of its digits after the point.
    Decimal(Option<i32>),
    /// Little-endian bytes, for a string of this many bits.
    Bits(Option<u16>),
    /// Days since 1970.
    Date,
    /// Ticks of this many nanoseconds since 1970.
    Timestamp(i64),
    /// Ticks of this many nanoseconds: a duration, or a time since midnight.
    Time(i64),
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
            "Bits" => Self::Bits(parameter("length").and_then(|length| length.try_into().ok())),
            "Date" => Self::Date,
            "Timestamp" => Self::Timestamp(MILLISECOND_NANOS),
            "MicroTimestamp" => Self::Timestamp(MICROSECOND_NANOS),
            "NanoTimestamp" => Self::Timestamp(1),
            "Time" => Self::Time(MILLISECOND_NANOS),
            "MicroTime" | "MicroDuration" => Self::Time(MICROSECOND_NANOS),
            "NanoTime" | "NanoDuration" => Self::Time(1),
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
    let number =
        (1..=MAX_DECIMAL_BYTES).contains(&unscaled.len()).then(|| IBig::from_be_bytes(unscaled).to_string())?;
    if scale <= 0 {
        return Some(number + &"0".repeat(places));
    }
    let (sign, digits) = number.split_at(usize::from(number.starts_with('-')));
    let digits = format!("{digits:0>width$}", width = places + 1);
    let (whole, fraction) = digits.split_at(digits.len() - places);
    Some(format!("{sign}{whole}.{fraction}"))
}

/// See [`Logical::Bits`].
pub fn bits(bytes: &[u8], length: u16) -> String {
    let is_set = |bit: usize| bytes.get(bit / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 1);
    (0..length.into()).rev().map(|bit| if is_set(bit) { '1' } else { '0' }).collect()
}

/// A UUID, from its 16 bytes.
pub fn uuid(bytes: &[u8]) -> String {
    [0..4, 4..6, 6..8, 8..10, 10..16].map(|group| hex::encode(&bytes[group])).join("-")
}

/// See [`Logical::Date`].
pub fn date(days: i64) -> Option<String> {
    let date = DateTime::from_timestamp(days.checked_mul(86_400)?, 0)?;
    Some(with_era(date.year(), &format!("{:02}-{:02}", date.month(), date.day())))
}

/// See [`Logical::Timestamp`].
pub fn timestamp(ticks: i64, tick_nanos: i64) -> Option<String> {
    // From here on a number is one of Debezium's infinities, which as nanoseconds would pass for a date.
    const INFINITY: u64 = 9_223_372_036_825_200_000;
    let micros = micros(ticks, tick_nanos).filter(|_| ticks.unsigned_abs() < INFINITY)?;
    let (date, time) = (DateTime::from_timestamp_micros(micros)?, clock(micros.rem_euclid(86_400_000_000)));
    Some(with_era(date.year(), &format!("{:02}-{:02} {time}", date.month(), date.day())))
}

/// See [`Logical::Time`].
pub fn time(ticks: i64, tick_nanos: i64) -> Option<String> {
    micros(ticks, tick_nanos).map(clock)
}

/// A date or a timestamp in ISO 8601, whose years have a sign where PostgreSQL's have an era.
pub fn from_iso(text: &str) -> Option<String> {
    let (year, rest) = text.split_at(text.get(1..)?.find('-')? + 1);
    Some(with_era(year.parse().ok().filter(|_| year.len() >= 4)?, &rest[1..]))
}

fn with_era(year: i32, rest: &str) -> String {
    if year > 0 { format!("{year:04}-{rest}") } else { format!("{:04}-{rest} BC", year.unsigned_abs() + 1) }
}

fn micros(ticks: i64, tick_nanos: i64) -> Option<i64> {
    (i128::from(ticks) * i128::from(tick_nanos) + 500).div_euclid(1000).try_into().ok()
}

fn clock(micros: i64) -> String {
    let (sign, micros) = (if micros < 0 { "-" } else { "" }, micros.unsigned_abs());
    let (seconds, fraction) = (micros / 1_000_000, format!(".{:06}", micros % 1_000_000));
    let fraction = fraction.trim_end_matches(['0', '.']);
    format!("{sign}{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}
