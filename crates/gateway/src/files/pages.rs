//! The bytes of a Parquet row group, a window of each column at a time. So a row group may be larger than the memory.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::{ChunkReader, Length};
use seamline_core::cancel::checkpoint;
use seamline_core::{Error, Result, SqlState};
use seamline_sql::Claim;

use super::external::OpenFile;
use crate::copy::malformed;

const MIN_WINDOW_BYTES: usize = 16 << 10;
/// A page's header begins with its type and its size, as two fields of Thrift's compact protocol.
const HEADER_START_BYTES: u64 = 8;
const NEXT_I32_FIELD: u8 = 0x15;
/// As much as nearly any page's header takes.
const HEADER_BYTES: usize = 256;

/// The first bytes of the pages that have been read, by their places. With these, a later reader skips those pages without a fetch.
pub type Headers = Arc<Mutex<BTreeMap<u64, Bytes>>>;

#[derive(Clone)]
pub struct Pages(Arc<Shared>);

struct Shared {
    file: Arc<OpenFile>,
    window_bytes: u64,
    /// In the order of the file.
    columns: Vec<Column>,
    headers: Option<Headers>,
    /// The last error, of which the decoder would keep only the text.
    failure: Mutex<Option<Error>>,
}

struct Column {
    bytes: Range<u64>,
    /// The bytes that were last fetched, and where they begin.
    window: Mutex<(u64, Bytes)>,
}

impl Pages {
    /// Fetches the first windows of some columns. Together they take about `bytes`.
    pub fn new(
        file: Arc<OpenFile>,
        chunks: &[&ColumnChunkMetaData],
        bytes: usize,
        headers: Option<Headers>,
    ) -> Result<Self> {
        let range = |chunk: &&ColumnChunkMetaData| {
            let start = u64::try_from(chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset())).ok()?;
            Some(start..start + u64::try_from(chunk.compressed_size()).ok()?).filter(|it| it.end <= file.file.bytes)
        };
        let mut ranges: Vec<_> = chunks.iter().map(range).collect::<Option<_>>().ok_or_else(out_of_bounds)?;
        ranges.sort_by_key(|range| range.start);
        let window_bytes = (bytes / ranges.len().max(1)).max(MIN_WINDOW_BYTES) as u64;
        let windows = file.read_all(ranges.iter().map(|it| it.start..it.end.min(it.start + window_bytes)).collect())?;
        let column = |(bytes, window): (Range<u64>, _)| Column { window: Mutex::new((bytes.start, window)), bytes };
        let columns = ranges.into_iter().zip(windows).map(column).collect();
        Ok(Self(Arc::new(Shared { file, window_bytes, columns, headers, failure: Mutex::default() })))
    }

    /// About the memory that decoding a column takes, if its pages are like its first: each is there as read and as decoded.
    pub fn memory_for(&self, chunk: &ColumnChunkMetaData) -> Result<usize> {
        let page = self.page_bytes(chunk.data_page_offset() as u64)?;
        let dictionary = chunk.dictionary_page_offset().map_or(Ok(0), |start| self.page_bytes(start as u64))?;
        Ok(2 * (page + dictionary) + self.0.window_bytes.min(chunk.compressed_size() as u64) as usize)
    }

    pub fn take_failure(&self) -> Option<Error> {
        self.0.failure.lock().take()
    }

    /// The uncompressed size of the page at `start`, or 0 if no header is there. It moves no window.
    fn page_bytes(&self, start: u64) -> Result<usize> {
        let column = self.column_at(start)?;
        let end = column.bytes.end.min(start + HEADER_START_BYTES);
        let header = column.cached(start..end).map_or_else(|| self.0.file.read(start..end), Ok)?;
        stated_bytes(&header)
    }

    /// At least the first bytes of the page at `start`.
    fn header(&self, start: u64) -> Result<Bytes> {
        let Some(headers) = &self.0.headers else { return self.fetch(start, HEADER_START_BYTES) };
        if let Some(header) = headers.lock().get(&start) {
            return Ok(header.clone());
        }
        let bytes = self.fetch(start, HEADER_BYTES as u64)?;
        headers.lock().insert(start, Bytes::copy_from_slice(&bytes[..bytes.len().min(HEADER_BYTES)]));
        Ok(bytes)
    }

    fn column_at(&self, place: u64) -> Result<&Column> {
        let columns = &self.0.columns;
        let last = columns[..columns.partition_point(|column| column.bytes.start <= place)].last();
        last.filter(|column| place <= column.bytes.end).ok_or_else(out_of_bounds)
    }

    /// At least `length` bytes from `start` on, unless their column ends before.
    fn fetch(&self, start: u64, length: u64) -> Result<Bytes> {
        let column = self.column_at(start)?;
        let up_to = |length: u64| start..column.bytes.end.min(start + length);
        if let Some(bytes) = column.cached(up_to(length)) {
            return Ok(bytes);
        }
        let bytes = self.0.file.read(up_to(length.max(self.0.window_bytes)))?;
        *column.window.lock() = (start, bytes.clone());
        Ok(bytes)
    }

    fn fail(&self, error: Error) -> ParquetError {
        ParquetError::General(self.0.failure.lock().insert(error).message.clone())
    }
}

impl Column {
    /// The rest of its window, if that has these bytes.
    fn cached(&self, bytes: Range<u64>) -> Option<Bytes> {
        let (start, window) = &*self.window.lock();
        (*start <= bytes.start && bytes.end <= start + window.len() as u64)
            .then(|| window.slice((bytes.start - start) as usize..))
    }
}

impl Length for Pages {
    fn len(&self) -> u64 {
        self.0.file.file.bytes
    }
}

impl ChunkReader for Pages {
    type T = Header;

    fn get_read(&self, start: u64) -> Result<Header, ParquetError> {
        let unread = self.header(start).map_err(|error| self.fail(error))?;
        // The decoder allocates whatever the header says.
        checkpoint(stated_bytes(&unread).map_err(|error| self.fail(error))?);
        Ok(Header { pages: self.clone(), next: start + unread.len() as u64, unread })
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        let bytes = checked(length).and_then(|length| self.fetch(start, length as u64)).map_err(|it| self.fail(it))?;
        if bytes.len() < length { Err(self.fail(out_of_bounds())) } else { Ok(bytes.slice(..length)) }
    }
}

/// Reads a page's header, whose length only parsing it can tell.
pub struct Header {
    pages: Pages,
    unread: Bytes,
    next: u64,
}

impl Read for Header {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() {
            self.unread = self.pages.fetch(self.next, 1).map_err(|error| self.pages.fail(error))?;
            self.next += self.unread.len() as u64;
        }
        (&mut self.unread).reader().read(buffer)
    }
}

/// The uncompressed size of the page with this `header`, or 0 if it is none.
fn stated_bytes(header: &[u8]) -> Result<usize> {
    let start = &header[..header.len().min(HEADER_START_BYTES as usize)];
    let [NEXT_I32_FIELD, _, NEXT_I32_FIELD, size @ ..] = start else { return Ok(0) };
    let digits = size.split_inclusive(|byte| byte & 0x80 == 0).next().unwrap_or_default();
    checked(digits.iter().rev().fold(0, |zigzag, byte| zigzag << 7 | usize::from(byte & 0x7f)) / 2)
}

fn checked(page_bytes: usize) -> Result<usize> {
    if page_bytes > Claim::max_bytes() {
        return Err(SqlState::LIMIT_EXCEEDED.error(format!(
            "a page of {} MiB is larger than an eighth of a worker's --memory; write the file with smaller pages or row groups",
            page_bytes >> 20
        )));
    }
    Ok(page_bytes)
}

fn out_of_bounds() -> Error {
    malformed("the file is damaged: a page or a column lies out of its bounds")
}
