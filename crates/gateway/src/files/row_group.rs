//! Decodes a row group of a Parquet file into batches, within a quarter of the memory.
//!
//! A reader holds a page and a dictionary of each of its columns. If those of all columns don't fit, the columns are split into
//! *bands*. A stretch of rows is then decoded one band after another, each by a new reader, and the bands' batches are put side by side.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{BinaryViewType, ByteViewType, DataType, StringViewType};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use parquet::basic::Type as PhysicalType;
use parquet::file::metadata::ColumnChunkMetaData;
use seamline_core::{Error, Result, memory};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::external::OpenFile;
use super::pages::{Headers, Pages};
use crate::copy::malformed;

pub const BATCH_BYTES: usize = 1 << 20;
const BATCH_ROWS: usize = 8192;

/// The row groups that a worker decodes share a quarter of its memory, in so many parts.
const MEMORY_PARTS: usize = 1024;
static MEMORY: Semaphore = Semaphore::const_new(MEMORY_PARTS);
/// The pages of a band take about a 16th of `--memory`, and the decoded rows of a stretch an eighth.
const BAND_SHARE: usize = 16;
const STRETCH_SHARE: usize = 8;

pub struct RowGroup {
    source: Source,
    decoder: Decoder,
    rows_left: usize,
    _memory: SemaphorePermit<'static>,
}

struct Source {
    file: Arc<OpenFile>,
    metadata: ArrowReaderMetadata,
    index: usize,
    batch_rows: usize,
}

enum Decoder {
    Whole(Reader),
    InBands {
        /// The file's columns in each, ascending.
        bands: Vec<Vec<usize>>,
        stretch_rows: usize,
        headers: Headers,
        /// The rest of the stretch, the first batch last.
        decoded: Vec<RecordBatch>,
    },
}

struct Reader {
    batches: ParquetRecordBatchReader,
    pages: Pages,
}

impl RowGroup {
    /// Waits for the memory to decode these ascending `columns` of a row group, which isn't empty. Each row will gain `added_bytes`.
    pub fn open(
        file: Arc<OpenFile>,
        metadata: ArrowReaderMetadata,
        index: usize,
        columns: &[usize],
        added_bytes: usize,
    ) -> Result<Self> {
        let mut source = Source { file, metadata, index, batch_rows: 0 };
        let (rows, chunks) = (source.rows(), source.chunks(columns));
        let pages = source.pages(columns, None)?;
        let mut needs = vec![0; columns.len()];
        for (place, chunk) in &chunks {
            needs[*place] += pages.memory_for(chunk)?;
        }
        let bytes: usize = needs.iter().sum();
        let parts = bytes.div_ceil(memory::limit() / 4 / MEMORY_PARTS).min(MEMORY_PARTS);
        let memory = Handle::current().block_on(MEMORY.acquire_many(parts as u32)).expect("it is never closed");

        let row_bytes = chunks.iter().map(|(_, it)| it.uncompressed_size() as usize / rows);
        let batch_rows = (BATCH_BYTES / row_bytes.fold(added_bytes, usize::saturating_add).max(1)).clamp(1, BATCH_ROWS);
        let decoded_row_bytes = chunks.iter().map(|(_, it)| decoded_bytes(it) / rows).fold(1, usize::saturating_add);
        source.batch_rows = batch_rows;
        let decoder = if bytes <= memory::limit() / 4 || columns.len() == 1 {
            Decoder::Whole(source.reader(columns, pages, None)?)
        } else {
            let stretch_rows = (memory::limit() / STRETCH_SHARE / decoded_row_bytes).max(1);
            Decoder::InBands {
                bands: bands(columns, &needs),
                stretch_rows,
                headers: Headers::default(),
                decoded: Vec::new(),
            }
        };
        Ok(Self { source, decoder, rows_left: rows, _memory: memory })
    }

    pub fn next(&mut self) -> Result<Option<RecordBatch>> {
        let batch = match &mut self.decoder {
            Decoder::Whole(reader) => reader.next()?,
            Decoder::InBands { bands, stretch_rows, headers, decoded } => {
                if decoded.is_empty() && self.rows_left > 0 {
                    *decoded =
                        self.source.stretch(bands, headers, (self.source.rows() - self.rows_left, *stretch_rows))?;
                    decoded.reverse();
                }
                decoded.pop()
            }
        };
        match batch.as_ref().map(RecordBatch::num_rows) {
            Some(rows) if rows <= self.rows_left => self.rows_left -= rows,
            None if self.rows_left == 0 => {}
            _ => return Err(miscounted()),
        }
        Ok(batch)
    }
}

impl Source {
    fn rows(&self) -> usize {
        self.metadata.metadata().row_group(self.index).num_rows() as usize
    }

    /// The leaves of some `columns`, each with its column's place among those.
    fn chunks(&self, columns: &[usize]) -> Vec<(usize, &ColumnChunkMetaData)> {
        let place = |leaf| columns.binary_search(&self.metadata.parquet_schema().get_column_root_idx(leaf)).ok();
        let chunks = self.metadata.metadata().row_group(self.index).columns().iter().enumerate();
        chunks.filter_map(|(leaf, chunk)| Some((place(leaf)?, chunk))).collect()
    }

    fn pages(&self, columns: &[usize], headers: Option<Headers>) -> Result<Pages> {
        let chunks = Vec::from_iter(self.chunks(columns).into_iter().map(|(_, chunk)| chunk));
        Pages::new(self.file.clone(), &chunks, (memory::limit() / 256).min(8 << 20), headers)
    }

    /// It reads all rows, or only a `stretch`, given by its first row and its length.
    fn reader(&self, columns: &[usize], pages: Pages, stretch: Option<(usize, usize)>) -> Result<Reader> {
        let mask = ProjectionMask::roots(self.metadata.parquet_schema(), columns.iter().copied());
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(pages.clone(), self.metadata.clone());
        let mut builder =
            builder.with_row_groups(vec![self.index]).with_projection(mask).with_batch_size(self.batch_rows);
        if let Some((first, rows)) = stretch {
            builder = builder.with_offset(first).with_limit(rows);
        }
        Ok(Reader { batches: builder.build().map_err(unreadable)?, pages })
    }

    fn stretch(&self, bands: &[Vec<usize>], headers: &Headers, stretch: (usize, usize)) -> Result<Vec<RecordBatch>> {
        let mut batches = Vec::<Vec<ArrayRef>>::new();
        for band in bands {
            let (mut reader, mut place) =
                (self.reader(band, self.pages(band, Some(headers.clone()))?, Some(stretch))?, 0);
            while let Some(part) = reader.next()? {
                batches.resize_with(batches.len().max(place + 1), Vec::new);
                batches[place].extend(part.columns().iter().map(without_pages));
                place += 1;
            }
        }
        let schema = Arc::new(self.metadata.schema().project(&bands.concat())?);
        batches
            .into_iter()
            .map(|columns| RecordBatch::try_new(schema.clone(), columns).map_err(|_| miscounted()))
            .collect()
    }
}

impl Reader {
    fn next(&mut self) -> Result<Option<RecordBatch>> {
        self.batches.next().transpose().map_err(|it| self.pages.take_failure().unwrap_or_else(|| unreadable(it)))
    }
}

/// Splits `columns`, whose pages have these `needs` in bytes.
fn bands(columns: &[usize], needs: &[usize]) -> Vec<Vec<usize>> {
    let (mut bands, mut bytes) = (Vec::<Vec<usize>>::new(), 0);
    for (&column, need) in columns.iter().zip(needs) {
        bytes += need;
        match bands.last_mut().filter(|_| bytes <= memory::limit() / BAND_SHARE) {
            Some(band) => band.push(column),
            None => {
                bands.push(vec![column]);
                bytes = *need;
            }
        }
    }
    bands
}

/// About what all values of a leaf take in Arrow.
fn decoded_bytes(chunk: &ColumnChunkMetaData) -> usize {
    let values = chunk.num_values() as usize;
    match chunk.column_type() {
        PhysicalType::BYTE_ARRAY | PhysicalType::FIXED_LEN_BYTE_ARRAY | PhysicalType::INT96 => {
            values.saturating_mul(size_of::<u128>()).saturating_add(chunk.uncompressed_size() as usize)
        }
        _ => values.saturating_mul(size_of::<u64>()),
    }
}

/// The same values. Strings and bytes get buffers of their own, if that takes less than the pages that they would keep in memory.
fn without_pages(values: &ArrayRef) -> ArrayRef {
    fn copied<T: ByteViewType>(values: &ArrayRef) -> ArrayRef {
        let views = values.as_byte_view::<T>();
        if views.total_buffer_bytes_used() < views.get_buffer_memory_size() / 2 {
            Arc::new(views.gc())
        } else {
            values.clone()
        }
    }
    match values.data_type() {
        DataType::Utf8View => copied::<StringViewType>(values),
        DataType::BinaryView => copied::<BinaryViewType>(values),
        _ => values.clone(),
    }
}

fn miscounted() -> Error {
    unreadable("a row group has another number of rows than the footer says")
}

pub fn unreadable(reason: impl std::fmt::Display) -> Error {
    malformed(format!("it can't be read as Parquet: {reason}"))
}
