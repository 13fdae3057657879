//! Parquet's `INT96` timestamps, as Spark and Hive write them: the nanoseconds of a day, and its Julian number.
//!
//! The library gives them as nanoseconds, which wrap around outside the years 1678 to 2261, or else cuts those off. So they are read as bytes.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::DataType;
use parquet::basic::Type as PhysicalType;
use parquet::file::metadata::{FileMetaData, ParquetMetaData};
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};
use seamline_core::Result;

use super::convert::Decode;

const BYTES: i32 = 12;
const JULIAN_DAY_OF_1970: i128 = 2_440_588;
const MICROS_PER_DAY: i128 = 86_400_000_000;

/// The same footer, by which such timestamps are strings of bytes. Those are encoded alike.
pub fn as_bytes(footer: ParquetMetaData) -> ParquetMetaData {
    let file = footer.file_metadata();
    let schema = Arc::new(SchemaDescriptor::new(retyped(&file.schema_descr().root_schema_ptr())));
    let file =
        FileMetaData::new(file.version(), file.num_rows(), file.created_by().map(Into::into), None, schema, None);
    ParquetMetaData::new(file, footer.into_builder().take_row_groups())
}

fn retyped(field: &TypePtr) -> TypePtr {
    let mut field = Type::clone(field);
    match &mut field {
        Type::GroupType { fields, .. } => *fields = fields.iter().map(retyped).collect(),
        Type::PrimitiveType { physical_type: physical @ PhysicalType::INT96, type_length, .. } => {
            (*physical, *type_length) = (PhysicalType::FIXED_LEN_BYTE_ARRAY, BYTES)
        }
        Type::PrimitiveType { .. } => {}
    }
    Arc::new(field)
}

/// What decodes a column of those bytes. They are instants, as Spark writes them, unless Arrow has `written` them without a zone.
pub fn decoder(written: Option<DataType>) -> Decode {
    if let Some(DataType::Timestamp(_, None)) = written { timestamps::<false> } else { timestamps::<true> }
}

/// The timestamps, rounded to microseconds.
fn timestamps<const HAS_ZONE: bool>(values: &ArrayRef) -> Result<ArrayRef> {
    Ok(match values.data_type() {
        DataType::FixedSizeBinary(BYTES) => {
            let micros = values.as_fixed_size_binary().iter().map(|bytes| bytes.map(microseconds));
            Arc::new(TimestampMicrosecondArray::from_iter(micros).with_timezone_opt(HAS_ZONE.then_some("UTC")))
        }
        _ => values.clone(),
    })
}

fn microseconds(bytes: &[u8]) -> i64 {
    let nanos = i64::from_le_bytes(*bytes.first_chunk().expect("twelve bytes"));
    let day = i32::from_le_bytes(*bytes.last_chunk().expect("twelve bytes"));
    let micros = (i128::from(day) - JULIAN_DAY_OF_1970) * MICROS_PER_DAY + (i128::from(nanos) + 500).div_euclid(1000);
    // No timestamp is that late, so it is then refused.
    micros.try_into().unwrap_or(i64::MAX)
}
