//! Columns as Parquet files have them, for `COPY ... TO` and for Iceberg sinks.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ListArray, StringArray};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::{self, DataType, TimeUnit};
use seamline_core::Result;
use seamline_sql::{Lists, Type};

/// A column as other programs read it. A type that Parquet lacks goes as its text.
///
/// That includes a `numeric` whose digits aren't known: a file's types are fixed before its rows, and any decimal would round some values.
pub fn exported(values: &ArrayRef, ty: Type) -> Result<ArrayRef> {
    use Type::*;
    Ok(match ty {
        Boolean | SmallInt | Int | BigInt | Real | Double | Decimal { .. } => values.clone(),
        Text | Varchar(_) | Bytea | Date | Timestamp => values.clone(),
        TimestampTz => {
            let in_utc = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
            arrow::array::make_array(values.to_data().into_builder().data_type(in_utc).build()?)
        }
        Time => cast(values, &DataType::Time64(TimeUnit::Microsecond))?,
        _ if let Some(element) = ty.element() => {
            let Lists { values: elements, rows } = Lists::new(ty, values)?;
            let elements = exported(&elements, element)?;
            let offsets = OffsetBuffer::from_lengths(rows.into_iter().map(|row| row.map_or(0, |row| row.len())));
            let field = datatypes::Field::new("element", elements.data_type().clone(), true);
            Arc::new(ListArray::try_new(field.into(), offsets, elements, values.nulls().cloned())?)
        }
        _ => Arc::new(StringArray::from_iter((0..values.len()).map(|row| ty.to_text(values, row)))),
    })
}
