//! Conversions between types. The binder decides which are allowed where.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute;
use arrow::datatypes::{ArrowNativeType, Decimal128Type};
use num_traits::NumCast;
use seamline_core::{Result, SqlState};

use super::arithmetic::check_float;
use crate::value::json::{Document, Jsonb, Kind};
use crate::value::rows::{Input, Output, Rows, decimals_fit, magnitude, natives, reader};
use crate::value::time::DAY;
use crate::value::{Interval, Lists, Numeric, Type, parse_char, print_char};

/// Whether every value of one type is known to have one of the other.
pub fn is_safe(from: Type, to: Type) -> bool {
    match (from.digits(), to.digits()) {
        (Some(_), _) if to.is_float() || to == Type::Numeric => true,
        (Some(from_digits), Some(to_digits)) if from.is_integer() || !to.is_integer() => {
            to_digits.1 >= from_digits.1 && to_digits.0 - to_digits.1 >= from_digits.0 - from_digits.1
        }
        _ => matches!(
            (from, to),
            (Type::Real, Type::Double)
                | (Type::Date, Type::Timestamp | Type::TimestampTz)
                | (Type::Timestamp | Type::TimestampTz, Type::Time)
                | (Type::Character(_) | Type::Varchar(_), Type::Character(None))
                | (Type::Character(_), Type::Text)
        ),
    }
}

pub fn cast(from: Type, rows: Rows) -> Result<ArrayRef> {
    use Type::*;
    let Rows([array], to) = rows else { unreachable!("a cast has one argument") };
    match (from, to) {
        (Character(_), Text | Varchar(_) | Name) => rows.map(|text: &str| to.fit(text.trim_end_matches(' '))),
        (Character(_), _) => cast(Text, Rows(&[rows.each(|row| Ok(from.to_text(array, row)))?], to)),
        (Timestamp | TimestampTz, Time) => rows.map(|micros: i64| Ok(micros.rem_euclid(DAY))),
        (Interval, Time) => rows.map(|interval: self::Interval| Ok(interval.micros.rem_euclid(DAY))),
        (Time, Interval) => rows.map(|micros| Ok(self::Interval { months: 0, days: 0, micros })),
        (Char, Int) => rows.map(|text| Ok(parse_char(text) as i8 as i32)),
        (Int, Char) => {
            rows.map(|code: i32| i8::try_from(code).map(|it| print_char(it as u8)).map_err(|_| to.overflow()))
        }
        (Text | Varchar(_) | Name | Char, Text | Varchar(None))
        | (Timestamp | TimestampTz, Timestamp | TimestampTz) => Ok(array.clone()),
        (Text | Varchar(_) | Name | Char, _) | (Json, Jsonb) => {
            to.parse(array.as_string::<i32>()).map_err(|(_, error)| error)
        }
        (Boolean, Text) => rows.map(|value| Ok(if value { "true" } else { "false" })),
        (Int, Text) => {
            rows.texts(reader(array), |number: i32, out| out.extend(itoa::Buffer::new().format(number).as_bytes()))
        }
        (BigInt, Text) => {
            rows.texts(reader(array), |number: i64, out| out.extend(itoa::Buffer::new().format(number).as_bytes()))
        }
        (_, Text) | (Jsonb, Json) => rows.each(|row| Ok(from.to_text(array, row))),
        (_, Name) => cast(Text, Rows(&[rows.each(|row| Ok(from.to_text(array, row)))?], to)),
        (Jsonb, _) => from_jsonb(rows),
        (Array(own) | Vector(own), Array(element) | Vector(element)) => {
            let mut lists = Lists::new(from, array)?;
            if own != element {
                let is_direct = !element.ty().is_text()
                    || matches!((own.ty(), element.ty()), (Int | Character(_), Char) | (_, Name));
                let by = if is_direct { element.ty() } else { Text };
                let convert = |values: ArrayRef| {
                    let values = cast(own.ty(), Rows(&[values], by))?;
                    if is_direct { Ok(values) } else { cast(by, Rows(&[values], element.ty())) }
                };
                // A cast in steps may meet a later element's fault first.
                let first_error = || (0..lists.values.len()).find_map(|at| convert(lists.values.slice(at, 1)).err());
                lists.values = convert(lists.values.clone()).map_err(|error| first_error().unwrap_or(error))?;
            }
            lists.join(to)
        }
        (Oid(_), Oid(_)) => Ok(array.clone()),
        (SmallInt, Oid(_)) => rows.map(|number: i16| Ok(number as u32 as i64)),
        (Int, Oid(_)) => rows.map(|number: i32| Ok(number as u32 as i64)),
        (Oid(_), Int) => rows.map(|oid: i64| Ok(oid as i32)),
        (Date, _) => rows.map_all(|days: i32| (days as i64).wrapping_mul(DAY)),
        (_, Date) => rows.map_all(|micros: i64| micros.div_euclid(DAY) as i32),
        (Boolean, _)
        | (_, Boolean)
        | (SmallInt, Int)
        | (SmallInt | Int, BigInt)
        | (BigInt, Timestamp | TimestampTz)
        | (SmallInt | Int | BigInt, Real | Double) => Ok(compute::cast(array, &to.data_type())?),
        (SmallInt, _) => from_scaled::<i16>(from, rows),
        (Int, _) => from_scaled::<i32>(from, rows),
        (BigInt | Oid(_), _) => from_scaled::<i64>(from, rows),
        (Decimal { scale, .. }, Decimal { scale: to_scale, .. }) if scale == to_scale && is_safe(from, to) => {
            Ok(Arc::new(array.as_primitive::<Decimal128Type>().clone().with_data_type(to.data_type())))
        }
        (Decimal { scale: scale @ ..=22, .. }, Double) if decimals_fit(array, f64::MANTISSA_DIGITS) => {
            let unit = 10i128.pow(scale.into()) as f64;
            rows.map_all(|value: i128| value as i64 as f64 / unit)
        }
        (Decimal { .. }, _) => from_scaled::<i128>(from, rows),
        (Real, _) => from_float::<f32>(f32::DIGITS, rows),
        (Double, _) => from_float::<f64>(f64::DIGITS, rows),
        (Numeric, Real) => rows.map(|value: self::Numeric| to.parse_float::<f32>(&value.to_string())),
        (Numeric, Double) => rows.map(|value: self::Numeric| value.to_float()),
        (Numeric, _) => to_scaled(rows, |value: self::Numeric| value.to_scaled(to)),
        _ => unreachable!("no cast from {from} to {to}"),
    }
}

/// Texts as values of another type, with NULL for each that is none.
pub fn parse_or_null(texts: &ArrayRef, to: Type) -> Result<ArrayRef> {
    let (mut texts, mut start) = (Vec::from_iter(texts.as_string::<i32>()), 0);
    // An iterator of unknown length keeps each attempt from making room for all the rest.
    while let Err((index, _)) = to.parse(texts[start..].iter().copied().filter(|_| true)) {
        texts[start + index] = None;
        start += index + 1;
    }
    to.parse(texts).map_err(|(_, error)| error)
}

/// Makes a column of a type with [`Type::digits`], checking its range.
fn to_scaled<'a, A: Input<'a>>(rows: Rows<'a>, convert: impl Fn(A) -> Result<i128>) -> Result<ArrayRef> {
    fn narrow<T: TryFrom<i128> + Output>(value: i128, to: Type) -> Result<T> {
        value.try_into().map_err(|_| to.overflow())
    }
    let to = rows.1;
    match to {
        Type::SmallInt => rows.map(|value| narrow::<i16>(convert(value)?, to)),
        Type::Int => rows.map(|value| narrow::<i32>(convert(value)?, to)),
        Type::BigInt => rows.map(|value| narrow::<i64>(convert(value)?, to)),
        Type::Oid(_) => {
            rows.map(|value| u32::try_from(convert(value)?).map(Into::<i64>::into).map_err(|_| to.overflow()))
        }
        _ => {
            let bound = 10u128.pow(to.digits().expect("a scaled integer").0.into());
            rows.map(|value| {
                Some(convert(value)?).filter(|value| value.unsigned_abs() < bound).ok_or_else(|| to.overflow())
            })
        }
    }
}

fn from_scaled<'a, A: Input<'a> + ArrowNativeType + Into<i128>>(from: Type, rows: Rows<'a>) -> Result<ArrayRef> {
    let (to, scale) = (rows.1, from.digits().map_or(0, |(_, scale)| scale));
    let number = |value: A| Numeric::new(value.into(), scale.into());
    // Values that plainly have room need no test each.
    let all_fit = |digits: u8, to_scale: u8| {
        let room = to_scale.checked_sub(scale).and_then(|added| digits.checked_sub(added));
        room.is_some_and(|room| magnitude(&natives::<A>(&rows.0[0])) + 1 < 10u128.pow(room.into()))
    };
    match (to, to.digits()) {
        (Type::Oid(_), _) => to_scaled(rows, |value: A| Ok(value.into())),
        (Type::Decimal { scale: to_scale, .. }, Some((digits, _)))
            if is_safe(from, to) || all_fit(digits, to_scale) =>
        {
            let factor = 10i128.pow((to_scale - scale).into());
            rows.map_all(|value: A| value.into().wrapping_mul(factor))
        }
        (_, Some((_, to_scale))) if to_scale == scale => to_scaled(rows, |value: A| Ok(value.into())),
        (_, Some((_, to_scale))) if to_scale > scale => {
            let factor = 10i128.pow((to_scale - scale).into());
            to_scaled(rows, |value: A| value.into().checked_mul(factor).ok_or_else(|| to.overflow()))
        }
        (_, Some((_, to_scale))) => {
            let divisor = 10i128.pow((scale - to_scale).into());
            to_scaled(rows, |value: A| Ok(value.into()).map(|value| (value + value.signum() * (divisor / 2)) / divisor))
        }
        (Type::Real, _) => rows.map(|value| to.parse_float::<f32>(&number(value).to_string())),
        (Type::Double, _) => {
            // One division of two exact floats is correctly rounded.
            let unit = 10i128.pow(scale.into()) as f64;
            rows.map(|value: A| match value.into() {
                value if value.unsigned_abs() < 1 << f64::MANTISSA_DIGITS && scale <= 22 => {
                    Ok(value as i64 as f64 / unit)
                }
                value => Numeric::new(value, scale.into()).to_float(),
            })
        }
        _ => rows.map(|value| Ok(number(value))),
    }
}

fn from_float<'a, A: Input<'a> + Into<f64>>(digits: u32, rows: Rows<'a>) -> Result<ArrayRef> {
    let to = rows.1;
    let number = |value: A| Numeric::from_float(value.into(), digits);
    match to {
        Type::Double => rows.map(|value: A| Ok(value.into())),
        Type::Real => rows.map(|value: A| {
            let value: f64 = value.into();
            check_float(value as f32, value.is_infinite(), value == 0.0)
        }),
        Type::Numeric => rows.map(number),
        Type::Decimal { .. } => rows.map(|value| number(value)?.to_scaled(to)),
        _ => to_scaled(rows, |value: A| NumCast::from(value.into().round_ties_even()).ok_or_else(|| to.overflow())),
    }
}

/// A `jsonb` as a boolean or a number.
fn from_jsonb(rows: Rows) -> Result<ArrayRef> {
    let to = rows.1;
    let (kind, by) = if to == Type::Boolean { (Kind::Boolean, to) } else { (Kind::Number, Type::Numeric) };
    let texts = rows.map(|value: Jsonb| match value.kind() {
        own if own == kind => Ok(value.text()),
        own => Err(SqlState::INVALID_ARGUMENT.error(format!(
            "cannot cast jsonb {} to type {}",
            own.name(),
            to.unbounded()
        ))),
    })?;
    let values = cast(Type::Text, Rows(&[texts], by))?;
    if by == to { Ok(values) } else { cast(by, Rows(&[values], to)) }
}
