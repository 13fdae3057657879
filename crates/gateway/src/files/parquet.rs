//! Decodes a piece of a Parquet file, from its [sources](super::sources) into the target's columns.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::{take, take_record_batch};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::{ArrowBinaryType, ArrowStringType};
use parquet::file::metadata::{FileMetaData, ParquetMetaDataReader};
use seamline_core::{Error, Result, SqlState};
use seamline_lakehouse::{DataFile, Deleted, Table};
use seamline_sql::{Claim, FileOptions, Target, Zone};

use super::external::OpenFile;
use super::markers::check_footer;
use super::row_group::{BATCH_BYTES, RowGroup, unreadable};
use super::sources::{Footer, Sources};
use super::{forms, int96};
use crate::copy::{Findings, is_skippable, malformed};
use crate::value::unpacked_bytes;

/// The footer's length, and the magic number.
const TAIL_BYTES: u64 = 8;

pub struct ParquetReader {
    file: Arc<OpenFile>,
    metadata: ArrowReaderMetadata,
    target: Target,
    zone: Zone,
    sources: Sources,
    skips_bad_rows: bool,
    pub findings: Findings,
    groups: Range<usize>,
    group: Option<RowGroup>,
    /// Rows that are decoded and not yet converted, the first ones last.
    decoded: Vec<RecordBatch>,
    /// How many of the file's rows precede those.
    rows_before: u64,
}

impl ParquetReader {
    /// The file may be `in_table`, a Delta Lake or Iceberg one.
    pub fn new(
        file: OpenFile,
        bytes: Range<u64>,
        in_table: Option<(&Table, &DataFile, Deleted)>,
        target: Target,
        options: FileOptions,
        zone: Zone,
    ) -> Result<Self> {
        let ((metadata, written), mut findings) = (metadata(&file)?, Findings::default());
        let (url, footer) = (&file.file.url, Footer { schema: metadata.schema(), written: &written });
        if in_table.is_none() && !options.are_plain {
            check_footer(url, &written)?;
        }
        let sources = match in_table {
            Some(in_table) => Sources::of_table_file(in_table, footer, &target, zone)?,
            None => Sources::of_plain_file(url, footer, &target, zone, &mut findings)?,
        };
        let all = metadata.metadata().row_groups();
        let group_at = |place| (u128::from(place) * all.len() as u128 / u128::from(file.file.bytes)) as usize;
        let groups = group_at(bytes.start)..group_at(bytes.end);
        let rows_before = all[..groups.start].iter().map(|group| group.num_rows() as u64).fold(0, u64::wrapping_add);
        let (file, group, decoded) = (Arc::new(file), None, Vec::new());
        let skips_bad_rows = options.skips_bad_rows;
        Ok(Self {
            file,
            metadata,
            target,
            zone,
            sources,
            skips_bad_rows,
            findings,
            groups,
            group,
            decoded,
            rows_before,
        })
    }

    pub fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            if let Some(batch) = self.decoded.pop() {
                // Any number of rows may share one large value of a dictionary.
                let (rows, bytes) = (batch.num_rows(), batch.columns().iter().map(unpacked_bytes).sum::<usize>());
                if rows == 1 || bytes <= 2 * BATCH_BYTES {
                    return self.converted(&batch).map(Some);
                }
                // A slice of lists would count with the elements of all.
                for half in [rows as u32 / 2..rows as u32, 0..rows as u32 / 2] {
                    self.decoded.push(take_record_batch(&batch, &UInt32Array::from_iter_values(half))?);
                }
            } else if let Some(group) = &mut self.group {
                match group.next()? {
                    Some(batch) => self.decoded.push(batch),
                    None => self.group = None,
                }
            } else if let Some(index) = self.groups.next() {
                self.group = self.open_group(index)?;
            } else {
                return Ok(None);
            }
        }
    }

    /// Waits for the memory to decode a row group, unless that is empty.
    fn open_group(&self, index: usize) -> Result<Option<RowGroup>> {
        if self.metadata.metadata().row_group(index).num_rows() == 0 {
            return Ok(None);
        }
        let lacking = (0..self.sources.columns.len()).filter(|&place| self.sources.columns[place].0.is_none());
        let added_bytes = self.target.left_out_bytes() + self.sources.constants.row_bytes(&self.target, lacking);
        let added_bytes = added_bytes + size_of::<u64>() * self.sources.columns.len();
        RowGroup::open(self.file.clone(), self.metadata.clone(), index, &self.sources.read, added_bytes).map(Some)
    }

    /// The next rows, as the table stores them, but for those that are deleted or skipped.
    fn converted(&mut self, all: &RecordBatch) -> Result<RecordBatch> {
        let mut kept = self.sources.live_rows(all, self.rows_before)?;
        let mut batch = only(all, &kept)?;
        let row_at = |kept: &[u32], row: usize| {
            format!("row {}", self.rows_before + u64::from(kept.get(row).copied().unwrap_or_default()) + 1)
        };
        let columns = loop {
            let columns =
                (0..self.sources.columns.len()).map(|place| self.column(&batch, place).map_err(|it| (place, it)));
            let (place, error) = match columns.collect() {
                Ok(columns) => break columns,
                Err(fault) => fault,
            };
            let mut faults = (0..batch.num_rows()).filter_map(|row| Some((row, self.fault(&batch, place, row)?)));
            let (first, error, is_of_row) = faults.next().map_or((0, error, false), |(row, it)| (row, it, true));
            let name = &self.target.relation.columns[self.target.columns[place]].name;
            let error = at(format!("{}, column {name}", row_at(&kept, first)), error);
            if !(self.skips_bad_rows && is_of_row && is_skippable(&error)) {
                return Err(error);
            }
            let bad = Vec::from_iter([first].into_iter().chain(faults.filter(|it| is_skippable(&it.1)).map(|it| it.0)));
            self.findings.skip(bad.len(), || error.message);
            kept = (0..kept.len()).filter(|row| bad.binary_search(row).is_err()).map(|row| kept[row]).collect();
            batch = only(all, &kept)?;
        };
        let put = self.target.put(columns, Vec::new()).map_err(|(row, error)| at(row_at(&kept, row), error))?;
        self.rows_before += all.num_rows() as u64;
        Ok(put.rows)
    }

    /// The target's column at this `place`, for these rows.
    fn column(&self, batch: &RecordBatch, place: usize) -> Result<ArrayRef> {
        let (source, ty) = &self.sources.columns[place];
        let Some(source) = source else {
            let values = self.sources.constants.or_default(&self.target, place, batch.num_rows())?;
            return Ok(values.unwrap_or_else(|| new_null_array(&ty.data_type(), batch.num_rows())));
        };
        source.convert(self.sources.values(batch, source), *ty, self.zone)
    }

    /// What is wrong with one row's value for the column at this `place`.
    fn fault(&self, batch: &RecordBatch, place: usize, row: usize) -> Option<Error> {
        let (Some(source), ty) = &self.sources.columns[place] else { return None };
        source.convert(&alone(self.sources.values(batch, source), row).ok()?, *ty, self.zone).err()
    }
}

/// Some `rows` of a batch, which may have no columns. They are in ascending order.
fn only(batch: &RecordBatch, rows: &[u32]) -> Result<RecordBatch> {
    match rows.len() == batch.num_rows() || batch.num_columns() == 0 {
        true => Ok(batch.slice(0, rows.len())),
        false => Ok(take_record_batch(batch, &UInt32Array::from(rows.to_vec()))?),
    }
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
        _ => {
            let head = file.read(0..file.file.bytes.min(forms::HEAD_BYTES))?;
            if !head.starts_with(forms::PARQUET) {
                forms::check(&head, b'\t')?;
            }
            return Err(malformed("it is not a Parquet file, or its end is missing"));
        }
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

fn at(place: String, error: Error) -> Error {
    error.state.error(format!("{place}: {}", error.message))
}
