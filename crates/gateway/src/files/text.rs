//! A piece of a file in one of PostgreSQL's formats or in JSON Lines, perhaps compressed.

use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use flate2::bufread::MultiGzDecoder;
use seamline_core::{Error, Result};
use seamline_sql::{Claim, CopyFormat, CopyIn, CopyStyle, FileOptions, Zone};

use super::external::{File, OpenFile};
use super::forms;
use super::split::Piece;
use crate::copy::{BYTE_ORDER_MARK, BadData, Findings, Loader, Partitions, SIGNATURE, first_fields, malformed};
use crate::value::BAD_ENCODING;

const READ_BYTES: usize = 2 << 20;
/// The text that is converted at once, and the size at which its rows are passed on.
const BATCH_BYTES: usize = 256 << 10;

enum Compression {
    Gzip,
    Zstd,
}

fn compression(file: &File) -> Option<Compression> {
    match &*file.url.rsplit_once('.')?.1.to_ascii_lowercase() {
        "gz" | "gzip" => Some(Compression::Gzip),
        "zst" | "zstd" => Some(Compression::Zstd),
        _ => None,
    }
}

pub fn is_compressed(file: &File) -> bool {
    compression(file).is_some()
}

/// The text in some `bytes` of a file, which are fetched `at_once` at a time.
fn open(file: &Arc<OpenFile>, bytes: Range<u64>, at_once: usize) -> Result<Box<dyn Read + Send>> {
    let bytes = BufReader::with_capacity(at_once, Unread { file: file.clone(), bytes });
    Ok(match compression(&file.file) {
        None => Box::new(bytes),
        Some(Compression::Gzip) => Box::new(MultiGzDecoder::new(bytes)),
        Some(Compression::Zstd) => {
            let mut decoder = zstd::Decoder::with_buffer(bytes).map_err(unreadable)?;
            decoder.window_log_max(Claim::max_bytes().ilog2().min(31)).map_err(unreadable)?;
            Box::new(decoder)
        }
    })
}

/// Appends up to so many `bytes`, and says whether the input has ended.
fn read(input: &mut dyn Read, bytes: usize, text: &mut Vec<u8>) -> Result<bool> {
    Ok(input.take(bytes as u64).read_to_end(text).map_err(unreadable)? < bytes)
}

fn unreadable(error: io::Error) -> Error {
    error.downcast().unwrap_or_else(malformed)
}

/// Fails if a file's `head` shows that it is not in this style.
fn check_form(head: &[u8], style: &CopyStyle) -> Result<()> {
    let text = head.strip_prefix(BYTE_ORDER_MARK).unwrap_or(head).trim_ascii_start();
    match style.format {
        CopyFormat::Binary if head.starts_with(SIGNATURE) => Ok(()),
        CopyFormat::Json if text.starts_with(b"[") => Err(malformed(
            "it is a JSON array, and FORMAT json reads one object on each line, as jq -c '.[]' writes them",
        )),
        CopyFormat::Binary => forms::check(head, style.delimiter),
        _ => forms::check(head, style.delimiter).map_err(|error| BAD_ENCODING.error(error.message)),
    }
}

/// Whether a file leaves out the columns that its `partitions` give. It does unless its header names one. The number of its fields
/// decides nothing, as a field too many or too few would then shift the others. Its first record is added to its `head`.
fn lacks_partitions(input: &mut dyn Read, head: &mut Vec<u8>, copy: &CopyIn, partitions: &Partitions) -> Result<bool> {
    let (all, mut has_all) = (copy.target.columns.len(), false);
    let others = (0..all).filter(|&place| !partitions.has(place)).count();
    if others == all || others == 0 || matches!(copy.style.format, CopyFormat::Binary | CopyFormat::Json) {
        return Ok(copy.style.format == CopyFormat::Json);
    }
    let names_partition = |field: &String| {
        let name = |place: usize| &copy.target.relation.columns[copy.target.columns[place]].name;
        let is_its = |place: usize| copy.target.relation.is_meant(name(place), field.trim());
        copy.style.header && (0..all).any(|place| partitions.has(place) && is_its(place))
    };
    loop {
        match first_fields(&copy.style, all, head, has_all) {
            Ok(None) if !has_all && head.len() < Claim::max_bytes() => has_all = read(input, head.len().max(1), head)?,
            Ok(Some(fields)) if fields.iter().any(names_partition) => return Ok(false),
            Ok(Some(fields)) if fields.len() == all => {
                return Err(malformed(format!(
                    "line 1: it has {all} fields, where {others} were expected, as the file's folders give the other columns. If \
                     the files have all columns, add the option HIVE_PARTITIONING false"
                )));
            }
            // An empty file has no use for its folders' values, which may be of another type.
            Ok(None) if has_all => return Ok(false),
            // The loader reports any error, with its line.
            _ => return Ok(true),
        }
    }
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
    pub fn new(file: OpenFile, piece: &Piece, copy: CopyIn, options: FileOptions, zone: Zone) -> Result<Self> {
        let (file, is_first, mut head) = (Arc::new(file), piece.bytes.start == 0, Vec::new());
        let mut input = open(&file, piece.bytes.clone(), READ_BYTES)?;
        let mut beginning = (!is_first).then(|| open(&file, 0..piece.file.bytes, BATCH_BYTES)).transpose()?;
        let beginning = beginning.as_mut().unwrap_or(&mut input);
        read(beginning, forms::HEAD_BYTES as usize, &mut head)?;
        check_form(&head, &copy.style)?;
        let partitions = if options.uses_folders {
            Partitions::of(&piece.file.url, &copy.target, zone)
        } else {
            Partitions::default()
        };
        let is_partitioned = lacks_partitions(beginning, &mut head, &copy, &partitions)?;
        let loader = Loader::new(copy, zone).for_file(piece.lines_before);
        Ok(Self {
            input: if is_first { Box::new(io::Cursor::new(head).chain(input)) } else { input },
            ends_file: piece.bytes.end == piece.file.bytes,
            loader: if is_partitioned { loader.with_partitions(partitions) } else { loader },
            has_records: false,
            has_all: false,
        })
    }

    pub fn into_findings(self) -> Findings {
        self.loader.findings
    }

    pub fn next(&mut self) -> Result<Option<RecordBatch>> {
        if self.has_all && !self.has_records {
            return Ok(None);
        }
        let mut text = Vec::with_capacity(BATCH_BYTES);
        while !self.has_records && !self.has_all {
            text.clear();
            self.has_all = read(&mut self.input, BATCH_BYTES, &mut text)?;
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
    file: Arc<OpenFile>,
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
