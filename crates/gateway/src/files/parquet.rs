//! A piece of a Parquet file. Its columns are found by name.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListArray, RecordBatch, UInt32Array, new_empty_array};
use arrow::compute::take;
use arrow::datatypes::{Field, Schema};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use parquet::arrow::{ArrowBinaryType, ArrowStringType, ProjectionMask};
use parquet::file::metadata::{FileMetaData, ParquetMetaDataReader};
use percent_encoding::percent_decode_str;
use seamline_core::{Error, Result, SqlState, memory};
use seamline_sql::{Claim, FileOptions, Target, Type, Zone};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::annotated::{Decode, printer, written_type};
use super::convert::convert;
use super::external::OpenFile;
use super::int96;
use super::markers::check_footer;
use super::pages::Pages;
use crate::copy::malformed;
use crate::value::unpacked_bytes;

/// The footer's length, and the magic number.
const TAIL_BYTES: u64 = 8;
const BATCH_BYTES: usize = 1 << 20;
const BATCH_ROWS: usize = 8192;
/// What Hive writes for NULL in a folder's name.
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

/// The row groups that a worker decodes share a quarter of its memory, in so many parts.
const MEMORY_PARTS: usize = 1024;
static MEMORY: Semaphore = Semaphore::const_new(MEMORY_PARTS);

pub struct ParquetReader {
    file: Arc<OpenFile>,
    metadata: ArrowReaderMetadata,
    target: Target,
    zone: Zone,
    /// For each of the target's columns.
    sources: Vec<(Source, Type)>,
    /// The file's columns that are read, in its order.
    projection: Vec<usize>,
    groups: Range<usize>,
    group: Option<Group>,
    /// Rows that are decoded and not yet converted, the first ones last.
    decoded: Vec<RecordBatch>,
    /// How many of the file's rows precede those.
    rows_before: u64,
}

enum Source {
    /// A column of the file, and what decodes its values further than the library has.
    Column(usize, Option<Decode>),
    /// The one value that a folder named `column=value` gives.
    Partition(ArrayRef),
}

/// The row group that is being decoded.
struct Group {
    batches: ParquetRecordBatchReader,
    pages: Pages,
    rows_left: i64,
    _memory: SemaphorePermit<'static>,
}

impl ParquetReader {
    pub fn new(file: OpenFile, bytes: Range<u64>, target: Target, options: FileOptions, zone: Zone) -> Result<Self> {
        let (metadata, original) = metadata(&file)?;
        if !options.are_plain {
            check_footer(&file.file.url, &original)?;
        }
        let mut sources = Vec::new();
        for (&column, ty) in target.columns.iter().zip(target.types()) {
            let name = &target.relation.columns[column].name;
            let source = source(metadata.schema(), &original, &file.file.url, name, ty, zone);
            sources.push((source.map_err(|error| at(format!("column {name}"), error))?, ty));
        }
        let is_read =
            |&index: &usize| sources.iter().any(|it| matches!(it.0, Source::Column(read, _) if read == index));
        let projection = (0..metadata.schema().fields().len()).filter(is_read).collect();
        let all = metadata.metadata().row_groups();
        let group_at = |place| (u128::from(place) * all.len() as u128 / u128::from(file.file.bytes)) as usize;
        let groups = group_at(bytes.start)..group_at(bytes.end);
        let rows_before = all[..groups.start].iter().map(|group| group.num_rows() as u64).fold(0, u64::wrapping_add);
        let (file, group, decoded) = (Arc::new(file), None, Vec::new());
        Ok(Self { file, metadata, target, zone, sources, projection, groups, group, decoded, rows_before })
    }

    pub fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            if let Some(batch) = self.decoded.pop() {
                // Any number of rows may share one large value of a dictionary.
                let (rows, bytes) = (batch.num_rows(), batch.columns().iter().map(unpacked_bytes).sum::<usize>());
                if rows == 1 || bytes <= 2 * BATCH_BYTES {
                    return self.converted(&batch).map(Some);
                }
                self.decoded.extend([batch.slice(rows / 2, rows - rows / 2), batch.slice(0, rows / 2)]);
            } else if let Some(Group { batches, pages, rows_left, .. }) = &mut self.group {
                match batches.next().transpose().map_err(|it| pages.take_failure().unwrap_or_else(|| unreadable(it)))? {
                    Some(batch) if batch.num_rows() as i64 <= *rows_left => {
                        *rows_left -= batch.num_rows() as i64;
                        self.decoded.push(batch);
                    }
                    None if *rows_left == 0 => self.group = None,
                    _ => return Err(unreadable("a row group has another number of rows than the footer says")),
                }
            } else if let Some(index) = self.groups.next() {
                self.group = self.open_group(index)?;
            } else {
                return Ok(None);
            }
        }
    }

    /// Waits for the memory to decode a row group, unless that is empty.
    fn open_group(&self, index: usize) -> Result<Option<Group>> {
        let group = self.metadata.metadata().row_group(index);
        if group.num_rows() == 0 {
            return Ok(None);
        }
        let mask = ProjectionMask::roots(self.metadata.parquet_schema(), self.projection.iter().copied());
        let leaves = (0..group.num_columns()).filter(|&leaf| mask.leaf_included(leaf));
        let chunks = Vec::from_iter(leaves.map(|leaf| group.column(leaf)));
        let pages = Pages::new(self.file.clone(), &chunks, (memory::limit() / 256).min(8 << 20))?;
        let bytes = chunks.iter().map(|chunk| pages.memory_for(chunk)).sum::<Result<usize>>()?;
        let parts = bytes.div_ceil(memory::limit() / 4 / MEMORY_PARTS).min(MEMORY_PARTS);
        let memory = Handle::current().block_on(MEMORY.acquire_many(parts as u32)).expect("it is never closed");

        let row_bytes = chunks.iter().map(|it| (it.uncompressed_size() / group.num_rows()) as usize);
        let row_bytes =
            row_bytes.fold(self.target.left_out_bytes() + size_of::<u64>() * self.sources.len(), usize::saturating_add);
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(pages.clone(), self.metadata.clone());
        let builder = builder.with_row_groups(vec![index]).with_projection(mask);
        let batches = builder
            .with_batch_size((BATCH_BYTES / row_bytes.max(1)).clamp(1, BATCH_ROWS))
            .build()
            .map_err(unreadable)?;
        Ok(Some(Group { batches, pages, rows_left: group.num_rows(), _memory: memory }))
    }

    /// The next rows, as the table stores them.
    fn converted(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let row_at = |row: usize| format!("row {}", self.rows_before + row as u64 + 1);
        let column = |((source, ty), &column): (&(Source, Type), &usize)| {
            let values = match source {
                Source::Partition(value) => {
                    return Ok(take(value, &UInt32Array::from(vec![0; batch.num_rows()]), None)?);
                }
                Source::Column(index, decode) => {
                    &decoded(*decode, batch.column(self.projection.partition_point(|other| other < index)))
                }
            };
            convert(values, *ty, self.zone).map_err(|error| {
                let fault = |row| Some((row, convert(&alone(values, row).ok()?, *ty, self.zone).err()?));
                let (row, error) = (0..values.len()).find_map(fault).unwrap_or((0, error));
                at(format!("{}, column {}", row_at(row), self.target.relation.columns[column].name), error)
            })
        };
        let columns = self.sources.iter().zip(&self.target.columns).map(column).collect::<Result<_>>()?;
        let put = self.target.put(columns, Vec::new()).map_err(|(row, error)| at(row_at(row), error))?;
        self.rows_before += batch.num_rows() as u64;
        Ok(put.rows)
    }
}

/// Some `values`, or the elements of some lists, after any `decode`.
fn decoded(decode: Option<Decode>, values: &ArrayRef) -> ArrayRef {
    let Some(function) = decode else { return values.clone() };
    let Some(lists) = values.as_list_opt::<i32>() else { return function(values) };
    let (_, offsets, elements, nulls) = lists.clone().into_parts();
    let elements = decoded(decode, &elements);
    Arc::new(ListArray::new(Field::new_list_field(elements.data_type().clone(), true).into(), offsets, elements, nulls))
}

/// One value. A slice of a list would keep the elements of all.
fn alone(values: &ArrayRef, row: usize) -> Result<ArrayRef> {
    Ok(take(values, &UInt32Array::from(vec![row as u32]), None)?)
}

/// What the footer says, with [`int96`] timestamps as bytes; and its description of the file as it is.
fn metadata(file: &OpenFile) -> Result<(ArrowReaderMetadata, FileMetaData)> {
    let end = file.file.bytes.saturating_sub(TAIL_BYTES);
    let length = match file.read(end..file.file.bytes)?[..] {
        [a, b, c, d, b'P', b'A', b'R', b'1'] => u32::from_le_bytes([a, b, c, d]),
        [.., b'P', b'A', b'R', b'E'] => return Err(SqlState::NOT_SUPPORTED.error("encrypted Parquet is not supported")),
        _ => return Err(malformed("it is not a Parquet file, or its end is missing")),
    };
    let start = end.checked_sub(length.into()).ok_or_else(|| unreadable("its footer is longer than the file"))?;
    if length as usize > Claim::max_bytes() / 4 {
        return Err(
            SqlState::LIMIT_EXCEEDED.error("its footer is too large for a worker's --memory; write smaller files")
        );
    }
    let footer = ParquetMetaDataReader::decode_metadata(&file.read(start..end)?).map_err(unreadable)?;
    if footer.row_groups().iter().map(|group| i128::from(group.num_rows())).sum::<i128>()
        != footer.file_metadata().num_rows().into()
    {
        return Err(unreadable("its row groups don't add up to its number of rows"));
    }
    let options = ArrowReaderOptions::new()
        .with_skip_arrow_metadata(true)
        .with_arrow_string_type(Some(ArrowStringType::Utf8View))
        .with_arrow_binary_type(Some(ArrowBinaryType::BinaryView));
    let original = footer.file_metadata().clone();
    Ok((ArrowReaderMetadata::try_new(int96::as_bytes(footer).into(), options).map_err(unreadable)?, original))
}

/// Where the file at `url` has a column. A name in another case counts if it is the only such.
fn source(schema: &Schema, file: &FileMetaData, url: &str, name: &str, ty: Type, zone: Zone) -> Result<Source> {
    let named = |is_same: &dyn Fn(&str) -> bool| {
        Vec::from_iter((0..schema.fields().len()).filter(|&it| is_same(schema.field(it).name())))
    };
    let is_alike = |other: &str| other.to_lowercase() == name.to_lowercase();
    match (&named(&|other| other == name)[..], &named(&is_alike)[..]) {
        // A wrong type shows without any rows.
        (&[index], _) | ([], &[index]) => {
            let decode = match ty.element().unwrap_or(ty) {
                _ if int96::columns(file.schema_descr()).contains(&index) => {
                    Some(int96::decoder(written_type(file, index)))
                }
                Type::Text | Type::Varchar(_) | Type::Character(_) => printer(file, index),
                _ => None,
            };
            convert(&decoded(decode, &new_empty_array(schema.field(index).data_type())), ty, zone)?;
            Ok(Source::Column(index, decode))
        }
        ([], []) => {
            let mut folders = url.rsplit('/').skip(1).filter_map(|folder| folder.split_once('='));
            let (_, value) = folders
                .find(|(column, _)| is_alike(column) || is_alike(&percent_decode_str(column).decode_utf8_lossy()))
                .ok_or_else(|| {
                    SqlState::UNDEFINED_COLUMN
                        .error("the file has no such column; to leave it out, list the others after the table's name")
                })?;
            let value = percent_decode_str(value).decode_utf8().map_err(malformed)?;
            ty.parse_in(zone, [Some(&*value).filter(|it| *it != NULL_PARTITION)])
                .map(Source::Partition)
                .map_err(|it| it.1)
        }
        _ => Err(SqlState::DUPLICATE_COLUMN.error("the file has several such columns")),
    }
}

fn at(place: String, error: Error) -> Error {
    error.state.error(format!("{place}: {}", error.message))
}

fn unreadable(reason: impl std::fmt::Display) -> Error {
    malformed(format!("it can't be read as Parquet: {reason}"))
}
