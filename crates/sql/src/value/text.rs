//! Values as text. Whatever is printed reads back as the same value.

use std::fmt::{Display, LowerExp, Write};
use std::num::{IntErrorKind, ParseIntError};
use std::str::FromStr;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{
    Date32Type, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type, Int64Type, TimestampMicrosecondType,
};
use dashu_int::IBig;
use num_traits::Float;
use seamline_core::cancel::checkpoint;
use seamline_core::{Error, Result, SqlState};

use super::datetime::{Qualifier, parse_interval, parse_time, parse_timestamp};
use super::json::{Json, Jsonb, parse_jsonb};
use super::rows::{Input, Output};
use super::time::{self, Cursor, DAY};
use super::{Interval, MAX_NAME_BYTES, Numeric, SmallNumeric, Type, hex_float};
use crate::error::{INVALID_CHARACTER, INVALID_TEXT, STRING_TOO_LONG};

impl Type {
    /// Reads a column of this type. An error comes with the index of its value.
    pub fn parse<'a>(self, values: impl IntoIterator<Item = Option<&'a str>>) -> Result<ArrayRef, (usize, Error)> {
        let mut read = 0;
        let values = values.into_iter().inspect(|value| {
            checkpoint(value.map_or(0, str::len));
            read += 1;
        });
        let column = match self {
            Self::Boolean => self.column(values, parse_boolean),
            Self::SmallInt => self.column(values, |text| self.parse_integer::<i16>(text)),
            Self::Int => self.column(values, |text| self.parse_integer::<i32>(text)),
            Self::BigInt => self.column(values, |text| self.parse_integer::<i64>(text)),
            Self::Real => self.column(values, |text| self.parse_float::<f32>(text)),
            Self::Double => self.column(values, |text| self.parse_float::<f64>(text)),
            Self::Numeric => self.column(values, parse_numeric),
            Self::Decimal { .. } => self.column(values, |text| self.parse_decimal(text)),
            Self::Text | Self::Varchar(_) | Self::Name => self.column(values, |text| self.fit(text)),
            Self::Character(None) => self.column(values, |text| self.fit(text)),
            Self::Character(Some(_)) => self.column(values, |text| self.fit(text.trim_end_matches(' '))),
            Self::Time => self.column(values, parse_time),
            Self::Char => self.column(values, |text| Ok(print_char(parse_char(text)))),
            Self::Foreign(foreign) => self.column(values, |text| Ok(foreign.stored(self.fit(text)?).into_owned())),
            Self::Bytea => self.column(values, parse_bytes),
            Self::Date => self.column(values, |text| Ok((parse_timestamp(self, text)? / DAY) as i32)),
            Self::Timestamp | Self::TimestampTz => self.column(values, |text| parse_timestamp(self, text)),
            Self::Interval => self.column(values, |text| parse_interval(text, Qualifier::default())),
            Self::Uuid => self.column(values, parse_uuid),
            Self::Json => self.column(values, |text| Json::parse(text).map(|_| text)),
            Self::Jsonb => self.column(values, parse_jsonb),
            Self::Array(_) | Self::Vector(_) => self.column(values, |text| self.parse_array(text)),
            Self::Oid(_) => self.column(values, |text| self.parse_oid(text)),
        };
        column.map_err(|error| (read - 1, error))
    }

    /// Appends the value at `row`, which is not NULL.
    pub fn print(self, array: &dyn Array, row: usize, out: &mut String) {
        let mut show = |value: &dyn Display| write!(out, "{value}").expect("writing to memory");
        match self {
            Self::Boolean => out.push(if array.as_boolean().value(row) { 't' } else { 'f' }),
            Self::SmallInt => show(&array.as_primitive::<Int16Type>().value(row)),
            Self::Int => show(&array.as_primitive::<Int32Type>().value(row)),
            Self::BigInt | Self::Oid(_) => show(&array.as_primitive::<Int64Type>().value(row)),
            Self::Real => print_float(array.as_primitive::<Float32Type>().value(row), 6, out),
            Self::Double => print_float(array.as_primitive::<Float64Type>().value(row), 15, out),
            Self::Numeric => show(&Numeric::reader(array)(row)),
            Self::Decimal { scale: 0, .. } => show(&array.as_primitive::<Decimal128Type>().value(row)),
            Self::Decimal { scale, .. } => {
                let (value, unit) = (array.as_primitive::<Decimal128Type>().value(row), 10i128.pow(scale.into()));
                let (sign, width) = (if value < 0 { "-" } else { "" }, usize::from(scale));
                show(&format_args!("{sign}{}.{:0width$}", value.abs() / unit, value.abs() % unit));
            }
            Self::Text
            | Self::Varchar(_)
            | Self::Name
            | Self::Char
            | Self::Foreign(_)
            | Self::Json
            | Self::Array(_)
            | Self::Vector(_) => out.push_str(array.as_string::<i32>().value(row)),
            Self::Character(length) => {
                let text = array.as_string::<i32>().value(row);
                let padding = (length.unwrap_or(0) as usize).saturating_sub(text.chars().count());
                out.push_str(text);
                out.extend(std::iter::repeat_n(' ', padding));
            }
            Self::Time => time::print_clock(array.as_primitive::<Int64Type>().value(row) as u64, out),
            Self::Jsonb => Jsonb(array.as_binary::<i32>().value(row)).print(out),
            Self::Uuid => {
                let (bytes, mut text) = (array.as_binary::<i32>().value(row), [b'-'; 36]);
                for (dashes, group) in [0..4, 4..6, 6..8, 8..10, 10..16].into_iter().enumerate() {
                    let digits = &mut text[dashes..][2 * group.start..2 * group.end];
                    hex::encode_to_slice(&bytes[group], digits).expect("two digits for each byte");
                }
                out.push_str(str::from_utf8(&text).expect("ASCII"));
            }
            Self::Bytea => show(&format_args!("\\x{}", hex::encode(array.as_binary::<i32>().value(row)))),
            Self::Date => time::print(self, i64::from(array.as_primitive::<Date32Type>().value(row)) * DAY, out),
            Self::Timestamp | Self::TimestampTz => {
                time::print(self, array.as_primitive::<TimestampMicrosecondType>().value(row), out);
            }
            Self::Interval => show(&Interval::reader(array)(row)),
        }
    }

    /// The value at `row` as text, or `None` for NULL.
    pub fn to_text(self, array: &dyn Array, row: usize) -> Option<String> {
        array.is_valid(row).then(|| {
            let mut text = String::new();
            self.print(array, row, &mut text);
            text
        })
    }

    /// A string as a value of this text type. Only spaces may be cut off, unless it is a `name`.
    pub(crate) fn fit(self, text: &str) -> Result<&str> {
        if text.contains('\0') {
            return Err(INVALID_CHARACTER.error("invalid byte sequence for encoding \"UTF8\": 0x00"));
        }
        let length = match self {
            Self::Varchar(Some(length)) | Self::Character(Some(length)) => length,
            Self::Name => return Ok(&text[..text.floor_char_boundary(MAX_NAME_BYTES)]),
            _ => return Ok(text),
        };
        match text.char_indices().nth(length as usize) {
            None => Ok(text),
            Some((end, _)) if text[end..].bytes().all(|byte| byte == b' ') => Ok(&text[..end]),
            Some(_) => Err(STRING_TOO_LONG.error(format!("value too long for type {self}"))),
        }
    }

    fn column<'a, T: Output>(
        self,
        values: impl Iterator<Item = Option<&'a str>>,
        parse: impl Fn(&'a str) -> Result<T>,
    ) -> Result<ArrayRef> {
        T::collect(self, values.map(|value| value.map(&parse).transpose()))
    }

    fn parse_decimal(self, text: &str) -> Result<i128> {
        let (precision, scale) = self.digits().expect("a decimal");
        let small = SmallNumeric::parse(text).and_then(|small| small.at_scale(scale));
        let fitting = small.filter(|digits| digits.unsigned_abs().checked_ilog10() < Some(precision.into()));
        fitting.map_or_else(|| parse_numeric(text)?.to_scaled(self), |digits| Ok(digits.into()))
    }

    fn invalid(self, text: &str) -> Error {
        INVALID_TEXT.error(format!("invalid input syntax for type {self}: \"{text}\""))
    }

    fn parse_integer<T: FromStr<Err = ParseIntError>>(self, text: &str) -> Result<T> {
        // PostgreSQL reads the digits as a negative number, and looks at what follows them before it turns that.
        let has_junk_first = || {
            let mut rest = Cursor(trim(text));
            rest.sign();
            format!("-{}", rest.digits()).parse::<T>().is_ok() && !rest.0.is_empty()
        };
        trim(text).parse().map_err(|error: ParseIntError| match error.kind() {
            IntErrorKind::PosOverflow if has_junk_first() => self.invalid(text),
            IntErrorKind::PosOverflow | IntErrorKind::NegOverflow => {
                SqlState::OUT_OF_RANGE.error(format!("value \"{text}\" is out of range for type {self}"))
            }
            _ => self.invalid(text),
        })
    }

    pub(crate) fn parse_float<T: Float + FromStr>(self, text: &str) -> Result<T> {
        let Ok(value) = trim(text).parse::<T>() else {
            let decimal = hex_float::in_decimal(trim(text)).ok_or_else(|| self.not_a_float::<T>(text))?;
            return self.parse_float(&decimal).map_err(|_| self.beyond_floats(text));
        };
        let has_digits =
            || text.bytes().take_while(|byte| !b"eE".contains(byte)).any(|byte| matches!(byte, b'1'..=b'9'));
        if (value.is_infinite() || value.is_zero()) && has_digits() {
            return Err(self.beyond_floats(text));
        }
        Ok(value)
    }

    fn beyond_floats(self, text: &str) -> Error {
        SqlState::OUT_OF_RANGE.error(format!("\"{text}\" is out of range for type {self}"))
    }

    /// PostgreSQL reads as much as is a number, and checks the range of that before it looks at the rest.
    fn not_a_float<T: Float + FromStr>(self, text: &str) -> Error {
        let mut rest = Cursor(trim(text));
        rest.sign();
        rest.digits();
        rest.fraction();
        let mut exponent = Cursor(rest.0);
        let has_exponent = exponent.eat("e") && exponent.sign() != 0 && !exponent.digits().is_empty();
        let number = &trim(text)[..trim(text).len() - if has_exponent { exponent.0 } else { rest.0 }.len()];
        let own = number.parse::<T>().ok().and_then(|_| self.parse_float::<T>(number).err());
        own.unwrap_or_else(|| self.invalid(text))
    }

    /// A negative one counts from 2^32.
    fn parse_oid(self, text: &str) -> Result<i64> {
        match self.parse_integer::<i64>(text)? {
            number if (i32::MIN.into()..=u32::MAX.into()).contains(&number) => Ok((number as u32).into()),
            _ => Err(SqlState::OUT_OF_RANGE.error(format!("value \"{text}\" is out of range for type oid"))),
        }
    }
}

fn trim(text: &str) -> &str {
    match text.as_bytes() {
        [b'!'..=b'~', .., b'!'..=b'~'] | [b'!'..=b'~'] => text,
        _ => text.trim_matches(|c: char| c.is_ascii_whitespace() || c == '\x0b'),
    }
}

pub fn parse_boolean(text: &str) -> Result<bool> {
    // JSON spells them so, and that needs no copy in lower case.
    if text == "true" || text == "false" {
        return Ok(text == "true");
    }
    match text.trim_ascii().to_ascii_lowercase().as_str() {
        "t" | "tr" | "tru" | "true" | "y" | "ye" | "yes" | "on" | "1" => Ok(true),
        "f" | "fa" | "fal" | "fals" | "false" | "n" | "no" | "of" | "off" | "0" => Ok(false),
        _ => Err(Type::Boolean.invalid(text)),
    }
}

/// The byte of a `"char"`: the first of the text, or the one that `\ooo` stands for.
pub fn parse_char(text: &str) -> u8 {
    match *text.as_bytes() {
        [b'\\', a @ b'0'..=b'7', b @ b'0'..=b'7', c @ b'0'..=b'7'] => (a & 7) << 6 | (b & 7) << 3 | c & 7,
        ref bytes => bytes.first().copied().unwrap_or(0),
    }
}

/// The reverse of [`parse_char`].
pub fn print_char(byte: u8) -> String {
    match byte {
        0 => String::new(),
        0x80.. => format!("\\{byte:o}"),
        _ => char::from(byte).into(),
    }
}

/// 32 digits, perhaps in braces, with a hyphen after any four.
/// A hyphen may follow any four digits but the last.
fn parse_uuid(text: &str) -> Result<[u8; 16]> {
    /// The value of each hexadecimal digit, and -1 for any other byte.
    const DIGITS: [i8; 256] = {
        let (mut digits, mut byte) = ([-1; _], 0);
        while byte < digits.len() {
            if let Some(value) = (byte as u8 as char).to_digit(16) {
                digits[byte] = value as i8;
            }
            byte += 1;
        }
        digits
    };
    let mut rest = text.strip_prefix('{').and_then(|text| text.strip_suffix('}')).unwrap_or(text).as_bytes();
    let mut bytes = [0; 16];
    let read = bytes.as_chunks_mut().0.iter_mut().enumerate().try_for_each(|(place, pair)| {
        let digits: &[u8; 4];
        (digits, rest) = rest.strip_prefix(b"-").filter(|_| place > 0).unwrap_or(rest).split_first_chunk()?;
        let value = digits.iter().fold(0, |value, &digit| value << 4 | i32::from(DIGITS[usize::from(digit)]));
        u16::try_from(value).ok().map(|value| *pair = value.to_be_bytes())
    });
    if read.is_some() && rest.is_empty() { Ok(bytes) } else { Err(Type::Uuid.invalid(text)) }
}

fn parse_numeric(text: &str) -> Result<Numeric> {
    let small = SmallNumeric::parse(text).map(|small| Ok(small.into()));
    small.or_else(|| Numeric::parse(text.trim_ascii())).unwrap_or_else(|| Err(Type::Numeric.invalid(text)))
}

/// Pairs of digits, with any space between the pairs.
pub fn parse_hex(text: &str) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(text.len() / 2);
    for digits in text.split([' ', '\n', '\t', '\r']) {
        bytes.extend(hex::decode(digits).map_err(|_| SqlState::INVALID_ARGUMENT.error("invalid hexadecimal data"))?);
    }
    Ok(bytes)
}

fn parse_bytes(text: &str) -> Result<Vec<u8>> {
    let byte = |digits: &[u8], radix: u32| {
        let value = digits.iter().try_fold(0, |sum, &digit| Some(sum * radix + char::from(digit).to_digit(radix)?));
        value.and_then(|value| u8::try_from(value).ok())
    };
    if let Some(hex) = text.strip_prefix("\\x") {
        return parse_hex(hex);
    }
    let (mut bytes, mut rest) = (Vec::new(), text.as_bytes());
    loop {
        let (next, length) = match rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', ..] => (Some(b'\\'), 2),
            [b'\\', after @ ..] => (after.get(..3).and_then(|octal| byte(octal, 8)), 4),
            [plain, ..] => (Some(*plain), 1),
        };
        bytes.push(next.ok_or_else(|| Type::Bytea.invalid(text))?);
        rest = &rest[length..];
    }
}

/// The shortest digits that read back, with an exponent if it is below -4 or at least `plain_digits`.
fn print_float<T: Float + FromStr + LowerExp + Display>(value: T, plain_digits: i32, out: &mut String) {
    // Well within the range that has no exponent, Rust prints a whole number or a long fraction as PostgreSQL does.
    let size = value.abs().to_f64().unwrap_or(f64::NAN);
    if size < 10f64.powi(plain_digits - 1) && (size.fract() == 0.0 || size >= 2e-4 && has_long_fraction(value)) {
        let _ = write!(out, "{value}");
        return;
    }
    let scientific = shortest(value.abs());
    let Some((digits, exponent)) = scientific.split_once('e') else {
        return out.push_str(&Numeric::Special(value.to_f64().unwrap_or(f64::NAN)).to_string());
    };
    out.push_str(if value.is_sign_negative() { "-" } else { "" });
    let (first, rest) = digits.split_once('.').unwrap_or((digits, ""));
    let _ = match exponent.parse::<i32>().unwrap_or(0) {
        exponent if !(-4..plain_digits).contains(&exponent) => write!(out, "{digits}e{exponent:+03}"),
        exponent @ ..0 => write!(out, "0.{first:0>width$}{rest}", width = -exponent as usize),
        exponent => match rest.split_at_checked(exponent as usize) {
            None | Some((_, "")) => write!(out, "{first}{rest:0<width$}", width = exponent as usize),
            Some((whole, fraction)) => write!(out, "{first}{whole}.{fraction}"),
        },
    };
}

/// Whether a float has over 30 binary places.
fn has_long_fraction(value: impl Float) -> bool {
    let (mantissa, exponent, _) = value.integer_decode();
    i32::from(exponent) + (mantissa.trailing_zeros() as i32) < -30
}

/// Rust's shortest digits are PostgreSQL's, but for two cases that need a float with a short fraction. PostgreSQL
/// breaks a tie in the last digit to even, and won't print a number that lies just halfway to the next float.
fn shortest<T: Float + FromStr + LowerExp>(value: T) -> String {
    let (plain, (mantissa, exponent, _)) = (format!("{value:e}"), value.integer_decode());
    if !value.is_normal() || has_long_fraction(value) {
        return plain;
    }
    let is_halfway = |text: &str| {
        let halfway = |side: i64| Numeric::new(IBig::from(2 * mantissa as i64 + side) << (exponent - 1) as usize, 0);
        exponent > 0
            && matches!(Numeric::parse(text), Some(Ok(number)) if number == halfway(1) || number == halfway(-1))
    };
    let (places, rounded) = (plain.find('e').unwrap_or(0).saturating_sub(2), |places| format!("{value:.places$e}"));
    let mut candidates = [rounded(places), plain.clone()].into_iter().chain((places + 1..17).map(rounded));
    candidates.find(|text| text.parse().ok() == Some(value) && !is_halfway(text)).unwrap_or(plain)
}
