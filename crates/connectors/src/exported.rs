//! Columns as Parquet files have them, for `COPY ... TO` and for Iceberg sinks.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, ListArray, StringArray};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::{self, DataType, TimeUnit};
use seamline_core::{Result, SqlState};
use seamline_sql::{Lists, Type, numeric_as_decimal};

/// The precision and the scale of a `numeric` that has none: Spark's default. A file's types are fixed before its rows are known.
pub const NUMERIC_DIGITS: (u8, u8) = (38, 18);

/// How to write a `numeric` that was declared without a precision, for which Parquet has no type.
pub enum Numerics<'a> {
    /// With all its digits.
    AsText,
    /// As a decimal of [`NUMERIC_DIGITS`].
    AsDecimals {
        /// Set if a value loses digits.
        is_rounded: &'a mut bool,
    },
}

/// A column as other programs read it. A type that Parquet lacks goes as its text.
pub fn exported(values: &ArrayRef, ty: Type, numerics: &mut Numerics) -> Result<ArrayRef> {
    use Type::*;
    Ok(match ty {
        Boolean | SmallInt | Int | BigInt | Real | Double | Decimal { .. } => values.clone(),
        Text | Varchar(_) | Bytea | Date | Timestamp => values.clone(),
        Numeric if let Numerics::AsDecimals { is_rounded } = numerics => {
            let (precision, scale) = NUMERIC_DIGITS;
            let mut decimal = |stored: &[u8]| {
                let (value, is_exact) = numeric_as_decimal(stored, precision, scale).ok_or_else(|| {
                    SqlState::OUT_OF_RANGE.error(format!(
                        "a value is NaN, or too large for Parquet's decimal({precision}, {scale}); \
                         cast it to numeric(p, s), double precision or text"
                    ))
                })?;
                **is_rounded |= !is_exact;
                Result::<_>::Ok(value)
            };
            let decimals = values.as_binary::<i64>().iter().map(|stored| stored.map(&mut decimal).transpose());
            Arc::new(decimals.collect::<Result<Decimal128Array>>()?.with_precision_and_scale(precision, scale as i8)?)
        }
        TimestampTz => {
            let in_utc = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
            arrow::array::make_array(values.to_data().into_builder().data_type(in_utc).build()?)
        }
        Time => cast(values, &DataType::Time64(TimeUnit::Microsecond))?,
        _ if let Some(element) = ty.element() => {
            let Lists { values: elements, rows } = Lists::new(ty, values)?;
            let elements = exported(&elements, element, numerics)?;
            let offsets = OffsetBuffer::from_lengths(rows.into_iter().map(|row| row.map_or(0, |row| row.len())));
            let field = datatypes::Field::new("element", elements.data_type().clone(), true);
            Arc::new(ListArray::try_new(field.into(), offsets, elements, values.nulls().cloned())?)
        }
        _ => Arc::new(StringArray::from_iter((0..values.len()).map(|row| ty.to_text(values, row)))),
    })
}
