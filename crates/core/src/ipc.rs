//! Columns as bytes, in Arrow's IPC stream format, for the wire.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, OffsetSizeTrait, RecordBatch, RecordBatchOptions};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, Field, Schema};
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;

use crate::{Result, SqlState};

/// A batch of `rows` rows whose columns have no names.
pub fn batch_of(columns: Vec<ArrayRef>, rows: usize) -> RecordBatch {
    let fields: Vec<_> = columns.iter().map(|column| Field::new("", column.data_type().clone(), true)).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options).expect("columns of one length")
}

/// The size of some values, whatever the size of the buffers that they lie in.
/// Arrow's own count allocates several times, so it is left for the rare types.
pub fn column_bytes(column: &dyn Array) -> usize {
    fn with_offsets<O: OffsetSizeTrait>(offsets: &[O]) -> usize {
        size_of_val(offsets) + (offsets[offsets.len() - 1] - offsets[0]).as_usize()
    }
    let values = match column.data_type() {
        DataType::Boolean => column.len().div_ceil(8),
        DataType::Utf8 => with_offsets(column.as_string::<i32>().value_offsets()),
        DataType::Binary => with_offsets(column.as_binary::<i32>().value_offsets()),
        DataType::LargeBinary => with_offsets(column.as_binary::<i64>().value_offsets()),
        other if let Some(width) = other.primitive_width() => column.len() * width,
        _ => return column.to_data().get_slice_memory_size().unwrap_or_default(),
    };
    values + column.nulls().filter(|it| it.null_count() > 0).map_or(0, |it| it.len().div_ceil(8))
}

/// Appends `batch` to `out`.
pub fn encode(batch: &RecordBatch, out: &mut Vec<u8>) {
    // Growing would copy the columns that are already there.
    let bytes = |column: &ArrayRef| column_bytes(column) + column.len() / 8 + 512;
    out.reserve(batch.columns().iter().map(bytes).sum());
    let mut writer = StreamWriter::try_new(out, batch.schema_ref()).expect("a flat schema");
    writer.write(batch).and_then(|()| writer.finish()).expect("writing to memory");
}

/// Reads what [`encode`] wrote, sharing `bytes` where they are aligned.
pub fn decode(mut bytes: Buffer) -> Result<RecordBatch> {
    StreamDecoder::new().decode(&mut bytes)?.ok_or_else(|| SqlState::CORRUPT.error("a batch is cut short"))
}

/// For `#[serde(with = "seamline_core::ipc::batch")]`.
pub mod batch {
    use arrow::array::RecordBatch;
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serializer};

    /// Writes the batch as a byte string.
    pub fn serialize<S: Serializer>(batch: &RecordBatch, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        super::encode(batch, &mut bytes);
        serializer.serialize_bytes(&bytes)
    }

    /// Reads and validates it.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<RecordBatch, D::Error> {
        super::decode(Bytes::deserialize(deserializer)?.into()).map_err(serde::de::Error::custom)
    }
}
