//! A Parquet column as a table's. Each value stays what it is, or is rounded as the table's type demands.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Float64Type, Int64Type, TimeUnit, TimestampMicrosecondType};
use seamline_core::{Error, Result, SqlState};
use seamline_sql::{Lists, Type, Zone, jsonb_of_nested};

const TYPE_MISMATCH: SqlState = SqlState::new("42804");

/// Text goes into any type, and comes from any but bytes. Otherwise numbers stay numbers, and times stay times.
/// Nested values go into `json` and `jsonb`.
pub fn convert(values: &ArrayRef, ty: Type, zone: Zone) -> Result<ArrayRef> {
    use DataType::*;
    let given = values.data_type();
    let is_text = matches!(ty, Type::Text | Type::Varchar(_) | Type::Character(_));
    let is_integer = matches!(ty, Type::SmallInt | Type::Int | Type::BigInt);
    let is_numeric = matches!(ty, Type::Numeric | Type::Decimal { .. });
    let takes_numbers = is_text || is_integer || is_numeric || matches!(ty, Type::Real | Type::Double);
    let takes_times = is_text || matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz);
    let (own, values) = match given {
        Null => (ty, values.clone()),
        List(_) if let Some(element) = ty.element() => {
            let lists = values.as_list::<i32>();
            let (first, last) = (lists.offsets()[0] as usize, lists.offsets()[lists.len()] as usize);
            let ranges = lists.offsets().windows(2).map(|ends| ends[0] as usize - first..ends[1] as usize - first);
            let rows = ranges.enumerate().map(|(row, range)| lists.is_valid(row).then_some(range)).collect();
            return Lists { values: convert(&lists.values().slice(first, last - first), element, zone)?, rows }
                .join(ty);
        }
        List(_) | Struct(_) | Map(..) if ty == Type::Jsonb => return jsonb_of_nested(values, in_own_type),
        List(_) | Struct(_) | Map(..) if ty == Type::Json => {
            let documents = jsonb_of_nested(values, in_own_type)?;
            return Ok(Arc::new(StringArray::from_iter(
                (0..values.len()).map(|row| Type::Jsonb.to_text(&documents, row)),
            )));
        }
        Utf8View if !is_text => return ty.parse_in(zone, values.as_string_view()).map_err(|(_, error)| error),
        Time32(_) | Time64(TimeUnit::Microsecond) if ty == Type::Time || is_text => (Type::Time, values.clone()),
        Time64(_) if ty == Type::Time => (ty, cast(values, &Utf8)?),
        // Old writers don't mark their strings as such.
        Boolean | Utf8View | BinaryView | Time64(_) if is_text => (ty, cast(values, &Utf8)?),
        BinaryView | FixedSizeBinary(_) if ty == Type::Bytea => (ty, cast(values, &Binary)?),
        FixedSizeBinary(16) if ty == Type::Uuid => (ty, values.clone()),
        Boolean if ty == Type::Boolean => (ty, values.clone()),
        _ if given.is_integer() && is_integer => (ty, cast(values, &ty.data_type()).map_err(|_| out_of_range(ty))?),
        _ if given.is_integer() && takes_numbers => return convert(&cast(values, &Decimal128(20, 0))?, ty, zone),
        &(Decimal32(digits, scale) | Decimal64(digits, scale) | Decimal128(digits, scale)) if takes_numbers => {
            (if is_numeric { ty } else { Type::Numeric }, cast(values, &Decimal128(digits, scale))?)
        }
        Decimal256(..) if takes_numbers => (Type::Text, cast(values, &Utf8)?),
        Float16 | Float32 if is_text || ty == Type::Real => (Type::Real, cast(values, &Float32)?),
        // The fewest digits that tell one narrow float from another would be another number in any wider type.
        Float16 | Float32 | Float64 if takes_numbers => (Type::Double, cast(values, &Float64)?),
        Date32 if takes_times => (Type::Date, values.clone()),
        Timestamp(unit, _) if zone == Zone::UTC && matches!(ty, Type::Timestamp | Type::TimestampTz) => {
            (ty, microseconds(values, *unit)?)
        }
        Timestamp(unit, None) if takes_times => (Type::Timestamp, microseconds(values, *unit)?),
        Timestamp(unit, Some(_)) if takes_times => (Type::TimestampTz, microseconds(values, *unit)?),
        _ => {
            let advice = if given.is_nested() { "; declare the column as jsonb" } else { "" };
            let given = name_of(given);
            return Err(TYPE_MISMATCH.error(format!("the file has {given}, which can't be read as {ty}{advice}")));
        }
    };
    let values = own.accept(&values)?;
    if own == ty {
        return Ok(values);
    }
    let mut text = String::new();
    let ranges = Vec::from_iter((0..values.len()).map(|row| {
        let start = text.len();
        values.is_valid(row).then_some(())?;
        match values.as_primitive_opt::<Float64Type>().map(|floats| floats.value(row)) {
            Some(float) if !is_text && is_whole(float) => text += &format!("{float:.0}"),
            _ => own.print_in(zone, &values, row, &mut text),
        }
        let whole =
            text[start..].split_once('.').filter(|(_, fraction)| is_integer && fraction.bytes().all(|it| it == b'0'));
        Some(start..whole.map_or(text.len(), |(whole, _)| start + whole.len()))
    }));
    ty.parse_in(zone, ranges.into_iter().map(|range| Some(&text[range?]))).map_err(|(_, error)| error)
}

/// What decodes values further than the library has, before they are converted.
pub type Decode = fn(&ArrayRef) -> Result<ArrayRef>;

/// Values that aren't nested, in the SQL type that is nearest to theirs. Instants are in UTC, whatever the session's zone.
fn in_own_type(values: &ArrayRef) -> Result<(Type, ArrayRef)> {
    use DataType::*;
    let ty = match values.data_type() {
        Boolean => Type::Boolean,
        UInt64 => Type::Decimal { precision: 20, scale: 0, declared: true },
        &(Decimal32(precision, scale @ 0..)
        | Decimal64(precision, scale @ 0..)
        | Decimal128(precision, scale @ 0..)) => Type::Decimal { precision, scale: scale as u8, declared: true },
        Decimal256(..) => Type::Numeric,
        given if given.is_integer() => Type::BigInt,
        Float16 | Float32 => Type::Real,
        Float64 => Type::Double,
        Date32 => Type::Date,
        Time32(_) | Time64(_) => Type::Time,
        Timestamp(_, None) => Type::Timestamp,
        Timestamp(_, Some(_)) => Type::TimestampTz,
        BinaryView | FixedSizeBinary(_) => Type::Bytea,
        _ => Type::Text,
    };
    Ok((ty, convert(values, ty, Zone::UTC)?))
}

/// Whether a float may be an integer of 64 bits, all of whose digits count.
fn is_whole(float: f64) -> bool {
    float.fract() == 0.0 && float.abs() <= u64::MAX as f64
}

/// Nanoseconds are rounded. Their extremes stand for infinity, and so stay out of the range of timestamps.
fn microseconds(values: &ArrayRef, unit: TimeUnit) -> Result<ArrayRef> {
    let micros = |ticks: i64| match unit {
        TimeUnit::Second => ticks.saturating_mul(1_000_000),
        TimeUnit::Millisecond => ticks.saturating_mul(1000),
        TimeUnit::Microsecond => ticks,
        TimeUnit::Nanosecond if ticks.saturating_abs() == i64::MAX => ticks,
        TimeUnit::Nanosecond => ticks.saturating_add(500).div_euclid(1000),
    };
    Ok(Arc::new(
        cast(values, &DataType::Int64)?.as_primitive::<Int64Type>().unary::<_, TimestampMicrosecondType>(micros),
    ))
}

fn cast(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    cast_with_options(values, to, &strictly).map_err(|error| SqlState::DATA_EXCEPTION.error(error))
}

fn out_of_range(ty: Type) -> Error {
    SqlState::OUT_OF_RANGE.error(format!("value is out of range for type {ty}"))
}

fn name_of(given: &DataType) -> String {
    match given {
        DataType::BinaryView => "bytes".into(),
        DataType::List(_) => "a list".into(),
        DataType::Struct(_) => "a struct".into(),
        DataType::Map(..) => "a map".into(),
        other => other.to_string(),
    }
}
