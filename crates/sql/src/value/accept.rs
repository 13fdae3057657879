//! Columns from producers. Nothing is stored that SQL could not have written.

use std::slice;

use arrow::array::{Array, ArrayRef, AsArray, new_null_array};
use arrow::compute::{CastOptions, cast_with_options, max, min};
use arrow::datatypes::{DataType, Date32Type, Float32Type, Float64Type, TimeUnit, TimestampMicrosecondType};
use seamline_core::{Error, Result, SqlState};

use super::rows::Rows;
use super::{Lists, Numeric, Type, time};
use crate::error::{DATETIME_OVERFLOW, TYPE_MISMATCH};

impl Type {
    /// A producer's column as this type, if it has the type's Arrow form or one that converts without loss.
    pub fn accept(self, array: &ArrayRef) -> Result<ArrayRef> {
        use DataType::*;
        let array = match (array.data_type(), self.data_type()) {
            (Null, own) => return Ok(new_null_array(&own, array.len())),
            (&Decimal128(_, scale @ 0..), _) if self.unbounded() == Self::Numeric => {
                return self.accept_decimals(array, scale as u8);
            }
            (Utf8 | LargeUtf8 | Utf8View, _)
                if !self.is_ordered()
                    || matches!(
                        self,
                        Self::Numeric | Self::Interval | Self::Uuid | Self::Char | Self::Character(_) | Self::Time
                    ) =>
            {
                return self.parse(convert(array, &Utf8)?.as_string::<i32>()).map_err(|(_, error)| error);
            }
            (List(_), _) if let Self::Array(element) = self => {
                let lists = array.as_list::<i32>();
                let ranges = lists.offsets().windows(2).map(|ends| ends[0] as usize..ends[1] as usize);
                let rows = ranges.enumerate().map(|(row, range)| lists.is_valid(row).then_some(range)).collect();
                return Lists { values: element.ty().accept(lists.values())?, rows }.join(self);
            }
            (FixedSizeBinary(16), Binary) if self != Self::Jsonb => convert(array, &Binary)?,
            (given, own)
                if *given == own && own != LargeBinary && !matches!(self, Self::Uuid | Self::Jsonb | Self::Oid(_)) =>
            {
                array.clone()
            }
            (Time32(_) | Time64(TimeUnit::Microsecond), _) if self == Self::Time => {
                convert(&convert(array, &Time64(TimeUnit::Microsecond))?, &Int64)?
            }
            (given, _) if self == Self::Time => return Err(self.not_a_form(given)),
            (UInt32, Int64) => convert(array, &Int64)?,
            (Timestamp(unit, Some(_)), own) if self == Self::TimestampTz && *unit != TimeUnit::Nanosecond => {
                convert(&convert(&convert(array, &Int64)?, &Timestamp(*unit, None))?, &own)?
            }
            (given, _) if matches!(self, Self::Uuid | Self::Jsonb | Self::Oid(_)) => return Err(self.not_a_form(given)),
            (Int8, own @ Int16)
            | (Int8 | Int16, own @ Int32)
            | (Int8 | Int16 | Int32, own @ Int64)
            | (Float32, own @ Float64)
            | (LargeUtf8 | Utf8View, own @ Utf8)
            | (LargeBinary | BinaryView, own @ Binary)
            | (Timestamp(TimeUnit::Second | TimeUnit::Millisecond, None), own @ Timestamp(..)) => convert(array, &own)?,
            (given, _) => return Err(self.not_a_form(given)),
        };
        let rows = Rows(slice::from_ref(&array), self);
        match self {
            Self::Real if array.as_primitive::<Float32Type>().values().iter().any(|x| x.is_nan()) => {
                rows.map(Ok::<f32, _>)
            }
            Self::Double if array.as_primitive::<Float64Type>().values().iter().any(|x| x.is_nan()) => {
                rows.map(Ok::<f64, _>)
            }
            Self::Varchar(Some(_)) | Self::Name => rows.map(|text| self.fit(text)),
            Self::Text | Self::Varchar(None) if array.as_string::<i32>().value_data().contains(&0) => {
                rows.map(|text| self.fit(text))
            }
            Self::Time => rows.map(|micros: i64| match micros {
                0..=time::DAY => Ok(micros),
                _ => Err(DATETIME_OVERFLOW.error("time out of range")),
            }),
            Self::Date => {
                let days = array.as_primitive::<Date32Type>();
                min(days).into_iter().chain(max(days)).try_for_each(|day| time::checked_date(day.into()).map(drop))?;
                Ok(array)
            }
            Self::Timestamp | Self::TimestampTz => {
                let times = array.as_primitive::<TimestampMicrosecondType>();
                min(times).into_iter().chain(max(times)).try_for_each(|at| time::checked_timestamp(at).map(drop))?;
                Ok(array)
            }
            _ => Ok(array),
        }
    }

    fn not_a_form(self, given: &DataType) -> Error {
        TYPE_MISMATCH.error(format!("Arrow's {given} is not a form of type {self}"))
    }

    fn accept_decimals(self, array: &ArrayRef, given_scale: u8) -> Result<ArrayRef> {
        let rows = Rows(slice::from_ref(array), self);
        let number = |value: i128| Numeric::new(value, given_scale.into());
        match self.digits() {
            None => rows.map(|value| Ok(number(value))),
            Some((precision, scale)) if scale == given_scale => {
                let bound = 10u128.pow(precision.into());
                rows.map(|value: i128| if value.unsigned_abs() < bound { Ok(value) } else { Err(self.overflow()) })
            }
            Some(_) => rows.map(|value| number(value).to_scaled(self)),
        }
    }
}

fn convert(array: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    cast_with_options(array, to, &strictly).map_err(|error| SqlState::OUT_OF_RANGE.error(error))
}
