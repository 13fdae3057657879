//! Data files and position delete files, to and from Parquet.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{AsArray, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef};
use bytes::Bytes;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ArrowWriter, ProjectionMask};
use parquet::basic::Compression;
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, KeyValue, RowGroupMetaData};
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder};
use parquet::file::statistics::Statistics;
use roaring::RoaringBitmap;
use seamline_core::batches::bytes_of;
use seamline_core::{Error, Result, SqlState};

use super::compaction::FileSize;
use super::layout::with_id;
use super::manifests::{Bounds, File};
use super::names::{DATA, new_path, verify};
use super::table::Table;
use crate::damaged;
use crate::iceberg::manifest::FILE_PATH_ID;

/// The field id of `pos` in position delete files.
const POS_ID: i64 = 2_147_483_545;
/// About how many bytes of rows are encoded or decoded at a time.
pub const SLICE_BYTES: usize = 256 << 10;
const MAX_BATCH_ROWS: usize = 4096;
/// The key, among a file's metadata, of how many of its rows may be decoded at a time. Compression hides how wide they are.
const BATCH_ROWS_KEY: &str = "seamline.batch-rows";
const ROW_GROUPS: u64 = 4;

/// A Parquet file that is being written, in memory.
pub struct Encoder {
    writer: ArrowWriter<Vec<u8>>,
    schema: SchemaRef,
    size: FileSize,
    rows: u64,
    batch_rows: usize,
}

impl Encoder {
    pub fn new(schema: SchemaRef, size: FileSize) -> Result<Self> {
        Self::with_properties(schema, size, WriterProperties::builder())
    }

    fn with_properties(schema: SchemaRef, size: FileSize, properties: WriterPropertiesBuilder) -> Result<Self> {
        let properties = properties
            .set_compression(Compression::ZSTD(Default::default()))
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_offset_index_disabled(true);
        let options = ArrowWriterOptions::new().with_properties(properties.build()).with_skip_arrow_metadata(true);
        let writer = ArrowWriter::try_new_with_options(Vec::new(), schema.clone(), options).map_err(failed)?;
        Ok(Self { writer, schema, size, rows: 0, batch_rows: MAX_BATCH_ROWS })
    }

    /// Takes about [`SLICE_BYTES`] of rows, and returns whether the file is full.
    pub fn write(&mut self, rows: &RecordBatch) -> Result<bool> {
        self.writer.write(rows).map_err(failed)?;
        self.rows += rows.num_rows() as u64;
        self.batch_rows = self.batch_rows.min((rows.num_rows() * 4 * SLICE_BYTES / bytes_of(rows).max(1)).max(1));
        if self.writer.in_progress_size() as u64 >= self.size.bytes / ROW_GROUPS {
            self.writer.flush().map_err(failed)?;
        }
        Ok(self.writer.bytes_written() as u64 >= self.size.bytes || self.rows >= self.size.rows)
    }

    pub fn finish(mut self, table: &Table) -> Result<(File, Bytes)> {
        self.writer.flush().map_err(failed)?;
        let bounds = bounds(&self.schema, self.writer.flushed_row_groups());
        let batch_rows = KeyValue::new(BATCH_ROWS_KEY.into(), self.batch_rows.to_string());
        self.writer.append_key_value_metadata(batch_rows);
        let bytes = Bytes::from(self.writer.into_inner().map_err(failed)?);
        let path = new_path(table, DATA, &bytes);
        Ok((File { path, bytes: bytes.len() as u64, rows: self.rows, bounds, deletes_of: None }, bytes))
    }
}

/// The rows of a `file` with this `schema`, with the `columns` at these ascending places.
pub fn decode(
    file: &File,
    contents: Bytes,
    schema: &SchemaRef,
    columns: impl IntoIterator<Item = usize>,
    mut visit: impl FnMut(RecordBatch) -> Result<()>,
) -> Result<()> {
    verify(&file.path, &contents)?;
    let options = ArrowReaderOptions::new().with_schema(schema.clone());
    let builder = ParquetRecordBatchReaderBuilder::try_new_with_options(contents, options);
    let builder = builder.map_err(|error| damaged(&file.path, error))?;
    let metadata = builder.metadata().file_metadata();
    if metadata.num_rows() as u64 != file.rows {
        return Err(damaged(&file.path, "it has another number of rows than its manifest says"));
    }
    let stated = metadata.key_value_metadata().into_iter().flatten().find(|it| it.key == BATCH_ROWS_KEY);
    let batch_rows = stated.and_then(|it| it.value.as_ref()?.parse().ok()).unwrap_or(MAX_BATCH_ROWS);
    let projection = ProjectionMask::roots(builder.parquet_schema(), columns);
    let batches = builder.with_projection(projection).with_batch_size(batch_rows).build();
    let mut batches = batches.map_err(|error| damaged(&file.path, error))?;
    // The library panics at some kinds of damage, which a file without a checksum may have.
    while let Some(batch) =
        catch_unwind(AssertUnwindSafe(|| batches.next())).map_err(|_| damaged(&file.path, "a page is damaged"))?
    {
        visit(batch.map_err(|error| damaged(&file.path, error))?)?;
    }
    Ok(())
}

/// A file that deletes the rows at these `positions` of a data file.
pub fn encode_deletes(table: &Table, of: &str, positions: &RoaringBitmap, size: FileSize) -> Result<(File, Bytes)> {
    let (schema, mut positions) = (schema_of_deletes(), positions.iter().map(i64::from).peekable());
    // No position repeats.
    let properties = WriterProperties::builder().set_column_dictionary_enabled("pos".into(), false);
    let mut encoder = Encoder::with_properties(schema.clone(), size, properties)?;
    while positions.peek().is_some() {
        let positions = Int64Array::from_iter_values(Vec::from_iter(positions.by_ref().take(MAX_BATCH_ROWS)));
        let paths = StringArray::from_iter_values(std::iter::repeat_n(of, positions.len()));
        encoder.write(&RecordBatch::try_new(schema.clone(), vec![Arc::new(paths), Arc::new(positions)])?)?;
    }
    let (file, contents) = encoder.finish(table)?;
    // Older readers find its data file by these bounds.
    let bounds = [(); 2].map(|()| vec![(FILE_PATH_ID as i32, of.as_bytes().to_vec())]);
    Ok((File { bounds, deletes_of: Some(of.into()), ..file }, contents))
}

pub fn decode_deletes(file: &File, contents: Bytes) -> Result<RoaringBitmap> {
    let mut positions = RoaringBitmap::new();
    decode(file, contents, &schema_of_deletes(), [1], |batch| {
        positions.extend(batch.column(0).as_primitive::<Int64Type>().values().iter().map(|&it| it as u32));
        Ok(())
    })?;
    Ok(positions)
}

fn schema_of_deletes() -> SchemaRef {
    let path = with_id(Field::new("file_path", DataType::Utf8, false), FILE_PATH_ID);
    Arc::new(Schema::new(vec![path, with_id(Field::new("pos", DataType::Int64, false), POS_ID)]))
}

/// The least and the greatest values of the columns of integers, dates, times and strings, by which readers skip a file.
fn bounds(schema: &Schema, groups: &[RowGroupMetaData]) -> [Bounds; 2] {
    use DataType::*;
    let mut bounds = [Bounds::new(), Bounds::new()];
    // Each field is one column in Parquet, as lists have plain elements.
    for (index, field) in schema.fields().iter().enumerate() {
        let chunks = Vec::from_iter(groups.iter().map(|group| group.column(index)));
        if let Int32 | Int64 | Date32 | Time64(_) | Timestamp(..) | Utf8 = field.data_type()
            && let Some(ranges) = chunks.iter().map(|chunk| range(chunk)).collect::<Option<Vec<_>>>()
            && let Some((least, greatest)) =
                ranges.iter().map(|it| &it[0]).min().zip(ranges.iter().map(|it| &it[1]).max())
        {
            let id = chunks[0].column_descr().self_type().get_basic_info().id();
            bounds[0].push((id, least.1.clone()));
            bounds[1].push((id, greatest.1.clone()));
        }
    }
    bounds
}

/// A chunk's bounds: each as a number to sort by, and in the binary form, by which strings sort.
fn range(chunk: &ColumnChunkMetaData) -> Option<[(i64, Vec<u8>); 2]> {
    Some(match chunk.statistics()? {
        Statistics::Int32(it) => [it.min_opt()?, it.max_opt()?].map(|&it| (it.into(), it.to_le_bytes().into())),
        Statistics::Int64(it) => [it.min_opt()?, it.max_opt()?].map(|&it| (it, it.to_le_bytes().into())),
        Statistics::ByteArray(it) => [it.min_opt()?, it.max_opt()?].map(|it| (0, it.data().into())),
        _ => return None,
    })
}

fn failed(error: ParquetError) -> Error {
    SqlState::LIMIT_EXCEEDED.error(format!("the rows can't be written as Parquet: {error}"))
}
