//! A piece of a file in one of PostgreSQL's formats, perhaps compressed.

use std::io::{self, BufReader, Read};
use std::ops::Range;

use arrow::array::RecordBatch;
use flate2::bufread::MultiGzDecoder;
use seamline_core::{Error, Result};
use seamline_sql::{Claim, CopyIn, Zone};

use super::external::{File, OpenFile};
use super::split::Piece;
use crate::copy::{BadData, Loader, malformed};

const READ_BYTES: usize = 2 << 20;
/// The text that is converted at once, and the size at which its rows are passed on.
const BATCH_BYTES: usize = 256 << 10;

pub fn is_compressed(file: &File) -> bool {
    file.url.to_ascii_lowercase().ends_with(".gz")
}

pub struct TextReader {
    input: Box<dyn Read + Send>,
    loader: Loader,
    /// Whether the loader has more whole records, and whether it has been given all the input.
    has_records: bool,
    has_all: bool,
    ends_file: bool,
}

impl TextReader {
    pub fn new(file: OpenFile, piece: &Piece, copy: CopyIn, zone: Zone) -> Self {
        let bytes = BufReader::with_capacity(READ_BYTES, Unread { file, bytes: piece.bytes.clone() });
        let input: Box<dyn Read + Send> =
            if is_compressed(&piece.file) { Box::new(MultiGzDecoder::new(bytes)) } else { Box::new(bytes) };
        let ends_file = piece.bytes.end == piece.file.bytes;
        Self {
            input,
            ends_file,
            loader: Loader::new(copy, zone).for_file(piece.lines_before),
            has_records: false,
            has_all: false,
        }
    }

    pub fn next(&mut self) -> Result<Option<RecordBatch>> {
        if self.has_all && !self.has_records {
            return Ok(None);
        }
        let mut text = Vec::with_capacity(BATCH_BYTES);
        while !self.has_records && !self.has_all {
            text.clear();
            let read = self.input.by_ref().take(BATCH_BYTES as u64).read_to_end(&mut text);
            self.has_all = read.map_err(|error| error.downcast().unwrap_or_else(malformed))? == 0;
            self.has_records = self.loader.push(&text);
            if self.loader.bytes() > Claim::max_bytes() {
                return Err(located(self.loader.too_long()));
            }
        }
        self.has_records = self.loader.convert(self.has_all, BATCH_BYTES).map_err(located)?;
        if !self.ends_file {
            self.loader.check_not_ended().map_err(located)?;
        }
        Ok(Some(self.loader.take()?.rows))
    }
}

fn located(BadData { error, place, .. }: BadData) -> Error {
    error.state.error(format!("{place}: {}", error.message))
}

struct Unread {
    file: OpenFile,
    bytes: Range<u64>,
}

impl Read for Unread {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let end = self.bytes.end.min(self.bytes.start + buffer.len() as u64);
        let read = self.file.read(self.bytes.start..end).map_err(io::Error::other)?;
        buffer[..read.len()].copy_from_slice(&read);
        self.bytes.start = end;
        Ok(read.len())
    }
}
