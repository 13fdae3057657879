//! Rows to Parquet, a row group at a time.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, ListArray, RecordBatch, StringArray, new_empty_array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::{self, DataType, Schema, SchemaRef, TimeUnit};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::errors::ParquetError;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use seamline_core::batches::bytes_of;
use seamline_core::{Epoch, Error, Result, SqlState, memory};
use seamline_sql::{Field, Lists, Type, numeric_as_decimal};

/// The key, among a file's metadata, of the epoch that it was read at.
const EPOCH_KEY: &str = "seamline.epoch";
/// A row group that is being encoded takes a 32nd of `--memory`, within these bounds.
const MIN_ROW_GROUP_BYTES: usize = 6 << 20;
const MAX_ROW_GROUP_BYTES: usize = 128 << 20;
/// S3 takes no smaller part of an object, but for the last.
const MIN_PART_BYTES: usize = 5 << 20;
/// The bytes of rows that are encoded at a time. The writer copies them several times before it looks at its limits.
const SLICE_BYTES: usize = 256 << 10;
/// The precision and the scale of a `numeric` that has none: Spark's default. A file's types are fixed before its rows are known.
const NUMERIC_DIGITS: (u8, u8) = (38, 18);

pub struct Encoder {
    writer: ArrowWriter<Vec<u8>>,
    schema: SchemaRef,
    types: Vec<Type>,
    row_group_bytes: usize,
    /// The columns in which a value has been rounded.
    rounded: BTreeSet<String>,
}

impl Encoder {
    pub fn new(fields: &[Field], epoch: Option<Epoch>) -> Result<Self> {
        let column = |Field { name, ty }: &Field| {
            let nothing = exported(&new_empty_array(&ty.data_type()), *ty, &mut false)?;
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
        Ok(Self { writer, schema, types, row_group_bytes, rounded: BTreeSet::new() })
    }

    /// What to tell the user, if the rows so far have lost digits.
    pub fn warning(&self) -> Option<String> {
        let columns = Vec::from_iter(self.rounded.iter().map(|name| format!("\"{name}\""))).join(", ");
        let (places, advice) = (NUMERIC_DIGITS.1, "cast to numeric(p, s) or to text to keep more");
        (!columns.is_empty()).then(|| format!("values of {columns} were rounded to {places} decimal places; {advice}"))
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
        let columns = rows.columns().iter().zip(&self.types).zip(self.schema.fields()).map(|((values, &ty), field)| {
            let (name, mut is_rounded) = (field.name(), false);
            let values = exported(values, ty, &mut is_rounded);
            self.rounded.extend(is_rounded.then(|| name.clone()));
            values.map_err(|error| error.state.error(format!("column \"{name}\": {}", error.message)))
        });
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

/// A column as other programs read it. A type that Parquet lacks goes as its text. Sets `is_rounded` if a value loses digits.
fn exported(values: &ArrayRef, ty: Type, is_rounded: &mut bool) -> Result<ArrayRef> {
    use Type::*;
    Ok(match ty {
        Boolean | SmallInt | Int | BigInt | Real | Double | Decimal { .. } => values.clone(),
        Text | Varchar(_) | Bytea | Date | Timestamp => values.clone(),
        Numeric => {
            let (precision, scale) = NUMERIC_DIGITS;
            let mut decimal = |stored: &[u8]| {
                let (value, is_exact) = numeric_as_decimal(stored, precision, scale).ok_or_else(|| {
                    SqlState::OUT_OF_RANGE.error(format!(
                        "a value is NaN, or too large for Parquet's decimal({precision}, {scale}); \
                         cast it to numeric(p, s), double precision or text"
                    ))
                })?;
                *is_rounded |= !is_exact;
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
            let elements = exported(&elements, element, is_rounded)?;
            let offsets = OffsetBuffer::from_lengths(rows.into_iter().map(|row| row.map_or(0, |row| row.len())));
            let field = datatypes::Field::new("element", elements.data_type().clone(), true);
            Arc::new(ListArray::try_new(field.into(), offsets, elements, values.nulls().cloned())?)
        }
        _ => Arc::new(StringArray::from_iter((0..values.len()).map(|row| ty.to_text(values, row)))),
    })
}

fn failed(error: ParquetError) -> Error {
    SqlState::LIMIT_EXCEEDED.error(format!("the rows can't be written as Parquet: {error}"))
}
