//! Rows to Parquet, a row group at a time.

use std::sync::Arc;

use arrow::array::{RecordBatch, new_empty_array};
use arrow::datatypes::{self, Schema, SchemaRef};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::errors::ParquetError;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use seamline_connectors::exported;
use seamline_core::batches::bytes_of;
use seamline_core::{Epoch, Error, Result, SqlState, memory};
use seamline_sql::{Field, Type};

/// The key, among a file's metadata, of the epoch that it was read at.
const EPOCH_KEY: &str = "seamline.epoch";
/// A row group that is being encoded takes a 32nd of `--memory`, within these bounds.
const MIN_ROW_GROUP_BYTES: usize = 6 << 20;
const MAX_ROW_GROUP_BYTES: usize = 128 << 20;
/// S3 takes no smaller part of an object, but for the last.
const MIN_PART_BYTES: usize = 5 << 20;
/// The bytes of rows that are encoded at a time. The writer copies them several times before it looks at its limits.
const SLICE_BYTES: usize = 256 << 10;

pub struct Encoder {
    writer: ArrowWriter<Vec<u8>>,
    schema: SchemaRef,
    types: Vec<Type>,
    row_group_bytes: usize,
}

impl Encoder {
    pub fn new(fields: &[Field], epoch: Option<Epoch>) -> Result<Self> {
        let column = |Field { name, ty }: &Field| {
            let nothing = exported(&new_empty_array(&ty.data_type()), *ty)?;
            Ok(datatypes::Field::new(name, nothing.data_type().clone(), true))
        };
        let schema = Arc::new(Schema::new(fields.iter().map(column).collect::<Result<Vec<_>>>()?));
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            // An index of the pages would stay in memory until the end.
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_offset_index_disabled(true)
            .set_key_value_metadata(epoch.map(|epoch| vec![KeyValue::new(EPOCH_KEY.into(), epoch.to_string())]));
        let writer = ArrowWriter::try_new(Vec::new(), schema.clone(), Some(properties.build())).map_err(failed)?;
        let row_group_bytes = (memory::limit() / 32).clamp(MIN_ROW_GROUP_BYTES, MAX_ROW_GROUP_BYTES);
        let types = fields.iter().map(|field| field.ty).collect();
        Ok(Self { writer, schema, types, row_group_bytes })
    }

    /// The size of each part but the last, which is no larger. R2 refuses parts of different sizes.
    fn part_bytes(&self) -> usize {
        (self.row_group_bytes / 2).max(MIN_PART_BYTES)
    }

    /// Returns the parts of the file that are full by now.
    pub fn write(&mut self, rows: &RecordBatch) -> Result<Vec<Bytes>> {
        let count = rows.num_rows();
        let step = (count * SLICE_BYTES / bytes_of(rows).max(1)).max(1);
        (0..count).step_by(step).try_for_each(|start| self.write_slice(&rows.slice(start, step.min(count - start))))?;
        let (part_bytes, encoded) = (self.part_bytes(), self.writer.inner_mut());
        if encoded.len() < part_bytes {
            return Ok(Vec::new());
        }
        let rest = encoded.split_off(encoded.len() / part_bytes * part_bytes);
        Ok(parts_of(std::mem::replace(encoded, rest), part_bytes))
    }

    fn write_slice(&mut self, rows: &RecordBatch) -> Result<()> {
        let columns = rows.columns().iter().zip(&self.types).map(|(values, &ty)| exported(values, ty));
        let rows = RecordBatch::try_new(self.schema.clone(), columns.collect::<Result<_>>()?)?;
        self.writer.write(&rows).map_err(failed)?;
        let bytes = self.writer.in_progress_size();
        if bytes >= self.row_group_bytes {
            self.writer.inner_mut().reserve_exact(bytes + SLICE_BYTES);
            self.writer.flush().map_err(failed)?;
        }
        Ok(())
    }

    /// The last parts of the file.
    pub fn finish(self) -> Result<Vec<Bytes>> {
        let part_bytes = self.part_bytes();
        Ok(parts_of(self.writer.into_inner().map_err(failed)?, part_bytes))
    }
}

fn parts_of(encoded: Vec<u8>, part_bytes: usize) -> Vec<Bytes> {
    let encoded = Bytes::from(encoded);
    encoded.chunks(part_bytes).map(|part| encoded.slice_ref(part)).collect()
}

fn failed(error: ParquetError) -> Error {
    SqlState::LIMIT_EXCEEDED.error(format!("the rows can't be written as Parquet: {error}"))
}
