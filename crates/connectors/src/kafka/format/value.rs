//! From a JSON value to the text that SQL would have for it.
//!
//! > No encoding is guessed. The message's schema decides; failing that, an option; failing that, the value is rejected.

use std::borrow::Cow;

use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE};
use seamline_sql::Type;

use super::columns::Column;
use super::json;
use super::logical::{self, Logical, MICROSECOND_NANOS};
use super::options::{BinaryMode, DecimalMode};
use super::record::{Reason, set_option};
use crate::rows::exceeds_scale;

/// All that decides how one field's values are read.
pub struct Conversion<'a> {
    pub column: &'a Column,
    pub logical: Logical,
    /// Whether Debezium wrote them. In other topics, a string is SQL's text unless a schema or an option says otherwise.
    pub is_debezium: bool,
}

impl Conversion<'_> {
    /// `ty` is the type of the column, or of its elements.
    pub fn text<'a>(&self, ty: Type, value: &'a str) -> Result<Cow<'a, str>, Reason> {
        let text = self.decode(ty, value)?;
        // The fewest digits of a narrow float are what its writer has meant.
        match self.would_round(ty, if self.logical == Logical::Float { value } else { &text }) {
            true => Err(format!("its column would round {text}. Create the table with the type that it has upstream")),
            false => Ok(text),
        }
    }

    /// Whether a value that had a type of its own would lose digits in this one. Any other is read as SQL reads its text.
    fn would_round(&self, ty: Type, text: &str) -> bool {
        let clock = || {
            let from_hours = text.get(text.find(':')?.saturating_sub(2)..)?;
            from_hours.split(|it: char| !matches!(it, '0'..='9' | ':' | '.')).next()
        };
        match (ty, self.column.precision) {
            _ if !self.is_debezium && self.logical == Logical::Unknown => false,
            (Type::Decimal { scale, .. }, _) => exceeds_scale(text, scale.into()),
            (Type::Real | Type::Double, _) => text.parse::<f64>().is_ok_and(|wide| {
                let stored = if ty == Type::Real { text.parse::<f32>().map_or(wide, f64::from) } else { wide };
                let is_decimal = matches!(self.logical, Logical::Decimal(_) | Logical::VariableScale);
                let was_float = !is_decimal && text.contains(['.', 'e', 'E']);
                // Java before 19 misprints the last digit of some very large floats.
                let may_be_misprinted =
                    self.logical == Logical::Unknown && wide.abs() > 1e19 && digits(text).len() <= 9;
                let was_narrow = self.logical == Logical::Float || may_be_misprinted;
                let is_kept = was_narrow || was_float && stored == wide || has_digits(stored, text);
                wide.is_finite() && !is_kept
            }),
            // Other producers' timestamps may be meant for a date.
            _ if !self.is_debezium => false,
            (Type::Date, _) => clock().is_some_and(|it| it.contains(|digit| matches!(digit, '1'..='9'))),
            (Type::Time | Type::Timestamp | Type::TimestampTz, Some(digits @ ..6)) => {
                clock().is_some_and(|it| exceeds_scale(it, digits as i64))
            }
            _ => false,
        }
    }

    fn decode<'a>(&self, ty: Type, value: &'a str) -> Result<Cow<'a, str>, Reason> {
        let is_plain = matches!(self.logical, Logical::Unknown | Logical::Plain | Logical::Float);
        match (value.as_bytes().first(), ty) {
            (_, Type::Json | Type::Jsonb) if is_plain && !self.is_debezium => Ok(value.into()),
            (_, Type::Json | Type::Jsonb) if self.logical == Logical::Bytes => Ok(value.into()),
            (Some(b'['), Type::Array(element)) => self.array(element.ty(), value).map(Cow::from),
            (Some(b'"'), _) => self.string(ty, json::string(value)?),
            (Some(b'-' | b'0'..=b'9'), _) if !is_number(ty) => self.number(ty, value),
            (Some(b'-' | b'0'..=b'9'), _) if self.logical != Logical::Unknown => Ok(self.typed_number(ty, value)),
            (Some(b'{'), _) if is_number(ty) => self.variable_scale_decimal(value).map(Cow::from),
            (Some(b'{'), Type::Text | Type::Varchar(_)) if self.logical == Logical::Point => {
                let [x, y] = json::pick(value, ["x", "y"])?.map(|it| it?.parse().ok().map(logical::float));
                Ok(x.zip(y).map_or(value.into(), |(x, y)| format!("({x},{y})").into()))
            }
            _ => Ok(value.into()),
        }
    }

    fn array(&self, element: Type, array: &str) -> Result<String, Reason> {
        let mut items = Vec::new();
        json::elements(array, |item| {
            let is_value = item != "null" || json::is_null_value(element, item, array);
            let text = is_value.then(|| self.text(element, item)).transpose()?;
            items.push(
                text.map_or("NULL".into(), |it| format!("\"{}\"", it.replace('\\', "\\\\").replace('"', "\\\""))),
            );
            Ok(())
        })?;
        Ok(format!("{{{}}}", items.join(",")))
    }

    /// A number whose type a schema gives. Its value counts, and not how it was printed.
    fn typed_number<'a>(&self, ty: Type, value: &'a str) -> Cow<'a, str> {
        let is_integer = matches!(ty, Type::SmallInt | Type::Int | Type::BigInt);
        let float = match self.logical {
            // A whole number is exact as it is, and may be an integer in a union with floats.
            Logical::Float if value.contains(['.', 'e', 'E']) => value.parse::<f32>().ok().map(f64::from),
            logical if (is_integer || logical == Logical::Plain) && value.contains(['e', 'E']) => value.parse().ok(),
            _ => None,
        };
        match (float, value.split_once('.')) {
            (Some(float), _) if ty == Type::Double => logical::float(float).into(),
            (Some(float), _) if float.fract() == 0.0 => format!("{float:.0}").into(),
            (Some(float), _) if !is_integer => logical::float(float).into(),
            (None, Some((whole, fraction))) if is_integer && fraction.bytes().all(|it| it == b'0') => whole.into(),
            _ => value.into(),
        }
    }

    /// Debezium's form of a `numeric` that has no declared scale. Others have the same two members, with digits in place of base 64.
    fn variable_scale_decimal(&self, object: &str) -> Result<String, Reason> {
        let [scale, unscaled] = json::pick(object, ["scale", "value"])?;
        let parts = scale.and_then(|it| it.parse().ok()).zip(unscaled);
        let parts = parts.filter(|_| matches!(self.logical, Logical::VariableScale | Logical::Unknown));
        let (scale, unscaled) = parts.ok_or("an object is no number: declare the column as jsonb")?;
        let is_known = self.logical == Logical::VariableScale
            || self.is_debezium
            || matches!(self.column.declared.decimal_mode, Some(DecimalMode::Unscaled(_)));
        match json::string(unscaled)? {
            digits if !is_known && digits.bytes().all(|it| it.is_ascii_digit()) => Err(format!(
                "its value may be digits or base 64: {} if Debezium wrote it, or declare the column as jsonb",
                set_option("decimal_mode = 'precise'")
            )),
            unscaled => decimal(&unscaled, scale),
        }
    }

    /// A number, for a type that isn't one.
    fn number<'a>(&self, ty: Type, value: &'a str) -> Result<Cow<'a, str>, Reason> {
        let (Column { name, declared, .. }, ticks) = (self.column, value.parse().ok());
        let no_unit = || {
            format!(
                "a number is no time without a unit: {}, or ms, s or ns. Debezium sends ms for timestamp(0) to \
                 timestamp(3), and us for others",
                set_option(&format!("time_unit = '{name}=us'"))
            )
        };
        let logical = match (self.logical, ty) {
            (known @ (Logical::Date | Logical::Timestamp(_) | Logical::Time(_)), _) => known,
            (Logical::Duration(unit), _) => Logical::Time(unit),
            (_, Type::Date) => Logical::Date,
            (_, Type::Timestamp | Type::TimestampTz) => {
                Logical::Timestamp(declared.timestamp_unit.ok_or_else(no_unit)?)
            }
            (_, Type::Time) => Logical::Time(declared.interval_unit.ok_or_else(no_unit)?),
            (_, Type::Interval) if self.is_debezium || declared.interval_unit.is_some() => {
                Logical::Time(declared.interval_unit.unwrap_or(MICROSECOND_NANOS))
            }
            _ => Logical::Plain,
        };
        let text = match logical {
            Logical::Date => ticks.and_then(logical::date),
            Logical::Timestamp(unit) => ticks.and_then(|ticks| logical::timestamp(ticks, unit)),
            Logical::Time(unit) => ticks.and_then(|ticks| logical::time(ticks, unit)),
            _ => return Ok(value.into()),
        };
        text.map(Cow::from).ok_or_else(|| format!("{value} is not a {ty}"))
    }

    fn string<'a>(&self, ty: Type, text: Cow<'a, str>) -> Result<Cow<'a, str>, Reason> {
        let is_time = matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz);
        Ok(match self.logical {
            _ if ty == Type::Bytea => self.bytes(text)?,
            Logical::Decimal(Some(scale)) => decimal(&text, scale)?.into(),
            Logical::Bits(Some(length)) if !is_number(ty) => logical::bits(&base64(&text)?, length).into(),
            Logical::Bits(_) => {
                let ignore = set_option(&format!("ignored_columns = '{}'", self.column.name));
                return Err(format!("bits are read only as text, and only if they have a fixed length; {ignore}"));
            }
            logical if is_time && (self.is_debezium || logical == Logical::Iso) => {
                text.strip_suffix('Z').and_then(logical::from_iso).map_or(text, Cow::from)
            }
            logical if is_number(ty) || logical == Logical::Decimal(None) => self.number_in_string(ty, text)?,
            _ => text,
        })
    }

    fn bytes<'a>(&self, text: Cow<'a, str>) -> Result<Cow<'a, str>, Reason> {
        let is_base64 = matches!(self.logical, Logical::Bytes | Logical::Bits(_) | Logical::Decimal(_));
        let bytes = match is_base64.then_some(BinaryMode::Bytes).or(self.column.declared.binary_mode) {
            Some(BinaryMode::Bytes | BinaryMode::Base64) => base64(&text)?,
            Some(BinaryMode::Base64UrlSafe) => BASE64_URL_SAFE.decode(&*text).map_err(not_base64)?,
            Some(BinaryMode::Hex) => hex::decode(&*text).map_err(|error| format!("invalid hex: {error}"))?,
            None if self.is_debezium => {
                return Err(format!(
                    "nothing says how its bytes are encoded: {}, or bytes, hex or base64-url-safe, as Debezium's \
                     binary.handling.mode is",
                    set_option("binary_mode = 'base64'")
                ));
            }
            None => return Ok(text),
        };
        Ok(format!("\\x{}", hex::encode(bytes)).into())
    }

    fn number_in_string<'a>(&self, ty: Type, text: Cow<'a, str>) -> Result<Cow<'a, str>, Reason> {
        let is_bytes = matches!(self.logical, Logical::Bytes | Logical::Decimal(_));
        let mode = match self.column.declared.decimal_mode {
            _ if matches!(self.logical, Logical::Plain | Logical::Float) => DecimalMode::Digits,
            // These are how JSON has a float that is not finite.
            _ if matches!(ty, Type::Real | Type::Double) && matches!(&*text, "NaN" | "Infinity" | "-Infinity") => {
                DecimalMode::Digits
            }
            Some(mode @ DecimalMode::Unscaled(_)) => mode,
            Some(mode) if !is_bytes => mode,
            _ if is_bytes || self.is_debezium && base64(&text).is_ok() => {
                return Err(format!(
                    "it may be a decimal in base 64: {} if the column has upstream's scale, or 'string' if that is \
                     Debezium's decimal.handling.mode",
                    set_option("decimal_mode = 'precise'")
                ));
            }
            _ => DecimalMode::Digits,
        };
        match (mode, ty) {
            (DecimalMode::Digits, _) => Ok(text),
            (DecimalMode::Unscaled(Some(scale)), _) => decimal(&text, scale).map(Cow::from),
            (_, Type::Decimal { scale, .. }) => decimal(&text, scale.into()).map(Cow::from),
            _ => {
                let declare = set_option(&format!("decimal_mode = 'precise, {}=precise(2)'", self.column.name));
                Err(format!("a decimal in base 64 needs its scale: {declare}, with upstream's scale for 2"))
            }
        }
    }
}

/// The significant digits of a number.
fn digits(text: &str) -> String {
    let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
    String::from_iter(mantissa.chars().filter(char::is_ascii_digit)).trim_matches('0').to_owned()
}

/// Whether a `float` gives the significant digits of `text`, if it is printed with as many.
fn has_digits(float: f64, text: &str) -> bool {
    let wanted = digits(text);
    // No float has more digits than this.
    let after_point = wanted.len().clamp(1, 800) - 1;
    digits(&format!("{float:.after_point$e}")) == wanted
}

fn is_number(ty: Type) -> bool {
    use Type::*;
    matches!(ty, SmallInt | Int | BigInt | Real | Double | Numeric | Decimal { .. })
}

fn base64(text: &str) -> Result<Vec<u8>, Reason> {
    BASE64_STANDARD.decode(text).map_err(not_base64)
}

fn not_base64(error: base64::DecodeError) -> Reason {
    format!("invalid base 64: {error}")
}

fn decimal(unscaled: &str, scale: i32) -> Result<String, Reason> {
    logical::decimal(&base64(unscaled)?, scale).ok_or_else(|| "the decimal is empty, or out of range".into())
}
