//! From pieces of files to rows, in their order.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use seamline_core::{Result, batches};
use seamline_lakehouse::{DeleteCache, Table};
use seamline_sql::{CopyFormat, CopyIn, CopyStyle, FileOptions, Target, Zone};
use serde::{Deserialize, Serialize};

use super::external::{External, File};
use super::parquet::ParquetReader;
use super::split::Piece;
use super::text::{TextReader, is_compressed};
use crate::copy::{Findings, malformed};
use crate::guard::compute;

/// How a statement's files are read.
#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    pub target: Target,
    /// None for Parquet.
    pub style: Option<CopyStyle>,
    pub options: FileOptions,
    /// The session's time zone.
    pub zone: String,
    /// The Delta Lake or Iceberg table that the files are of.
    pub table: Option<Table>,
}

impl Plan {
    /// The same with only what these pieces need.
    pub fn for_pieces(&self, pieces: &[Piece]) -> Self {
        let files = pieces.iter().filter_map(|piece| piece.file.in_table.as_deref());
        let (target, style, zone) = (self.target.clone(), self.style.clone(), self.zone.clone());
        Self { target, style, options: self.options, zone, table: self.table.as_ref().map(|it| it.for_files(files)) }
    }

    /// Whether a file can be read in pieces.
    pub fn can_cut(&self, file: &File) -> bool {
        let has_lines =
            |it: &CopyStyle| matches!(it.format, CopyFormat::Csv | CopyFormat::Json) && it.escape == it.quote;
        self.style.as_ref().is_none_or(|it| has_lines(it) && !is_compressed(file))
    }

    /// See [`Findings::conclude`].
    pub fn conclude(&self, findings: Findings) -> Result<Vec<String>> {
        findings.conclude(&self.target, self.style.is_some())
    }
}

pub struct Reader {
    external: External,
    plan: Plan,
    /// The last is being read.
    pieces: Vec<Piece>,
    decoder: Option<Decoder>,
    deletes: DeleteCache,
    /// Those of the pieces that have been read to their ends.
    pub findings: Arc<Mutex<Findings>>,
}

enum Decoder {
    Parquet(Box<ParquetReader>),
    Text(Box<TextReader>),
}

impl Reader {
    pub fn new(external: External, plan: Plan, mut pieces: Vec<Piece>) -> Self {
        pieces.reverse();
        let deletes = DeleteCache::new(Arc::new(external.clone()));
        Self { external, plan, pieces, decoder: None, deletes, findings: Arc::default() }
    }

    /// All the rows, with all of the table's columns, in batches of about so many `bytes`.
    pub fn batches(self, bytes: usize) -> BoxStream<'static, Result<RecordBatch>> {
        let next = move |mut reader: Self| compute(move || Ok(reader.gather(bytes)?.map(|rows| (rows, reader))));
        stream::try_unfold(self, next).boxed()
    }

    fn gather(&mut self, max_bytes: usize) -> Result<Option<RecordBatch>> {
        let (mut parts, mut bytes) = (Vec::new(), 0);
        while bytes < max_bytes && !self.pieces.is_empty() {
            // The library for Parquet panics at some kinds of damage. A cancellation unwinds too, but without a message.
            let rows = catch_unwind(AssertUnwindSafe(|| self.decode())).unwrap_or_else(|panic| {
                match panic.is::<String>() || panic.is::<&str>() {
                    true => Err(malformed("the file is damaged")),
                    false => resume_unwind(panic),
                }
            });
            let url = &self.pieces[self.pieces.len() - 1].file.url;
            match rows {
                Ok(Some(rows)) => {
                    bytes += batches::charge(&rows, 0);
                    parts.extend((rows.num_rows() > 0).then_some(rows));
                }
                Ok(None) => {
                    let findings = match self.decoder.take().expect("it has just ended") {
                        Decoder::Parquet(reader) => reader.findings,
                        Decoder::Text(reader) => reader.into_findings(),
                    };
                    self.findings.lock().extend(findings.in_file(url));
                    self.pieces.pop();
                }
                Err(error) if error.message.contains(url) => return Err(error),
                Err(error) => return Err(error.state.error(format!("\"{url}\": {}", error.message))),
            }
        }
        Ok(parts.first().map(|first| concat_batches(first.schema_ref(), &parts)).transpose()?)
    }

    /// The next rows of the last piece.
    fn decode(&mut self) -> Result<Option<RecordBatch>> {
        if self.decoder.is_none() {
            let (Plan { target, style, options, zone, table }, piece) =
                (&self.plan, &self.pieces[self.pieces.len() - 1]);
            let (file, target, zone) = (self.external.open(&piece.file)?, target.clone(), Zone::of_session(zone)?);
            self.decoder = Some(match style.clone() {
                None => {
                    let in_table = match (table, piece.file.in_table.as_deref()) {
                        (Some(table), Some(file)) => Some((table, file, self.deletes.load(table, file)?)),
                        _ => None,
                    };
                    Decoder::Parquet(
                        ParquetReader::new(file, piece.bytes.clone(), in_table, target, *options, zone)?.into(),
                    )
                }
                Some(style) => {
                    Decoder::Text(TextReader::new(file, piece, CopyIn { target, style }, *options, zone)?.into())
                }
            });
        }
        match self.decoder.as_mut().expect("just opened") {
            Decoder::Parquet(reader) => reader.next(),
            Decoder::Text(reader) => reader.next(),
        }
    }
}
