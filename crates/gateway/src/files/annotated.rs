//! What a Parquet file says of a column beyond the type that it is read as. UUIDs and durations come as bare bytes and ticks.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringViewArray};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use parquet::arrow::{ARROW_SCHEMA_META_KEY, parquet_to_arrow_schema};
use parquet::basic::{LogicalType, Type as PhysicalType};
use parquet::file::metadata::FileMetaData;
use seamline_sql::Type;

/// What decodes a column's values further than the library has.
pub type Decode = fn(&ArrayRef) -> ArrayRef;

const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// The type that the values in a file's column with this `index` had in Arrow, if its writer has recorded that.
pub fn written_type(file: &FileMetaData, index: usize) -> Option<DataType> {
    let notes = file.key_value_metadata().filter(|all| all.iter().any(|it| it.key == ARROW_SCHEMA_META_KEY))?;
    let schema = parquet_to_arrow_schema(file.schema_descr(), Some(notes)).ok()?;
    let mut given = schema.field(index).data_type();
    while let DataType::List(element) | DataType::LargeList(element) = given {
        given = element.data_type();
    }
    Some(given.clone())
}

/// What prints the values in a file's column with this `index`, if they are of such a type.
pub fn printer(file: &FileMetaData, index: usize) -> Option<Decode> {
    let schema = file.schema_descr();
    let leaf = schema.column((0..schema.num_columns()).find(|&leaf| schema.get_column_root_idx(leaf) == index)?);
    if matches!(leaf.logical_type_ref(), Some(LogicalType::Uuid)) && leaf.type_length() == 16 {
        return Some(uuids);
    } else if leaf.physical_type() != PhysicalType::INT64 {
        return None;
    }
    match written_type(file, index)? {
        DataType::Duration(TimeUnit::Second) => Some(durations::<NANOS_PER_SECOND>),
        DataType::Duration(TimeUnit::Millisecond) => Some(durations::<1_000_000>),
        DataType::Duration(TimeUnit::Microsecond) => Some(durations::<1000>),
        DataType::Duration(TimeUnit::Nanosecond) => Some(durations::<1>),
        _ => None,
    }
}

fn uuids(values: &ArrayRef) -> ArrayRef {
    let Ok(uuids) = Type::Uuid.accept(values) else { return values.clone() };
    Arc::new(StringViewArray::from_iter((0..uuids.len()).map(|row| Type::Uuid.to_text(&uuids, row))))
}

/// As PostgreSQL prints an interval that has no days.
fn durations<const NANOS_PER_TICK: u64>(values: &ArrayRef) -> ArrayRef {
    let Some(values) = values.as_primitive_opt::<Int64Type>() else { return values.clone() };
    let print = |ticks: i64| {
        let micros = (u128::from(ticks.unsigned_abs()) * u128::from(NANOS_PER_TICK) + 500) / 1000;
        let (sign, seconds) = (if ticks < 0 && micros > 0 { "-" } else { "" }, micros / 1_000_000);
        let fraction = format!(".{:06}", micros % 1_000_000);
        let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
        format!("{sign}{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60)
    };
    Arc::new(StringViewArray::from_iter(values.iter().map(|ticks| ticks.map(print))))
}
