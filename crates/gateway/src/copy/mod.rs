//! `COPY ... FROM STDIN`: bytes in, cut anywhere, and one write out.
//!
//! Nothing is written until all the data has come and been found good, which makes the statement atomic. The price is
//! that its rows are held in memory, as columns, under a [`Claim`].

mod records;
mod unload;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use seamline_core::write::Put;
use seamline_core::{Error, batches};
use seamline_sql::{Claim, CopyFormat, CopyIn, CopyStyle, Zone};

use self::records::{Fields, Next, malformed};
pub use self::unload::Unloader;
use crate::value::{self, Format};

/// Input is turned into columns in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;
const BATCH_ROWS: usize = 8192;

/// The format of each value in a `COPY`.
pub fn format_of(style: &CopyStyle) -> Format {
    if style.format == CopyFormat::Binary { Format::Binary } else { Format::Text }
}

/// An error, and where in the data it arose.
#[derive(Debug)]
pub struct BadData {
    pub error: Error,
    /// Such as `COPY t, line 3, column c`.
    pub place: String,
}

/// Gathers the rows of one `COPY`.
pub struct Loader {
    copy: CopyIn,
    zone: Zone,
    /// What has come, from the first record that is not yet converted.
    input: Vec<u8>,
    /// How long `input` must be for another try. It doubles while one record goes on, so that is read few times.
    convert_at: usize,
    awaits_header: bool,
    /// The byte that ends each line, once the first has shown it.
    newline: Option<u8>,
    ended: bool,
    /// The records converted, and any header line. As in PostgreSQL, errors call them lines.
    lines: usize,
    batches: Vec<RecordBatch>,
    bytes_held: usize,
    /// What each row takes in the columns that the data leaves out.
    left_out_bytes: usize,
}

impl Loader {
    pub fn new(copy: CopyIn, zone: Zone) -> Self {
        Self {
            awaits_header: copy.style.header || copy.style.format == CopyFormat::Binary,
            left_out_bytes: copy.target.left_out_bytes(),
            copy,
            zone,
            input: Vec::new(),
            convert_at: PIECE_BYTES,
            newline: None,
            ended: false,
            lines: 0,
            batches: Vec::new(),
            bytes_held: 0,
        }
    }

    /// The memory that the rows so far take.
    pub fn bytes(&self) -> usize {
        self.bytes_held + self.input.len()
    }

    /// Takes more of the data, and says whether it is time to [`Self::convert`].
    pub fn push(&mut self, data: &[u8]) -> bool {
        if !self.ended {
            self.input.extend_from_slice(data);
        }
        self.input.len() >= self.convert_at
    }

    /// Turns the records that have come into columns.
    pub fn convert(self) -> Result<Self, BadData> {
        self.convert_all(false)
    }

    /// All the rows, once there is no more data.
    pub fn finish(self) -> Result<Put, BadData> {
        let loaded = self.convert_all(true)?;
        if !loaded.input.is_empty() {
            return Err(loaded.bad(0, None, malformed("unexpected end of COPY data")));
        }
        let rows = concat_batches(loaded.batches[0].schema_ref(), &loaded.batches);
        let rows = rows.map_err(|error| loaded.bad(0, None, error.into()))?;
        Ok(Put { binding: loaded.copy.target.binding, ..Put::new(loaded.copy.target.table, rows) })
    }

    fn convert_all(mut self, is_last: bool) -> Result<Self, BadData> {
        let input = std::mem::take(&mut self.input);
        let mut rest = &input[..];
        while self.convert_batch(&mut rest, is_last)? == BATCH_ROWS {}
        self.input = rest.to_vec();
        self.convert_at = PIECE_BYTES.max(2 * rest.len());
        Ok(self)
    }

    /// Takes a batch's worth of whole records from `input`, and returns how many.
    fn convert_batch(&mut self, input: &mut &[u8], is_last: bool) -> Result<usize, BadData> {
        let (mut fields, mut rows) = (Fields::default(), 0);
        let cut = self.cut(input, is_last, &mut fields, &mut rows);
        // A few bytes of data may be many rows, with far more in the columns that they leave out.
        let bytes = self.bytes_held + rows * self.left_out_bytes;
        Claim::check(bytes).map_err(|error| self.bad(0, None, error))?;
        // A bad value comes before whatever stopped the cutting.
        let batch = self.columns(&fields, rows)?;
        cut.map_err(|error| self.bad(rows, None, error))?;
        self.lines += rows;
        self.bytes_held += batches::charge(&batch, 0);
        self.batches.push(batch);
        Ok(rows)
    }

    /// Moves whole records from `input` to `fields` and counts them in `rows`, up to any error.
    fn cut(&mut self, input: &mut &[u8], is_last: bool, fields: &mut Fields, rows: &mut usize) -> Result<(), Error> {
        if self.awaits_header && self.copy.style.format == CopyFormat::Binary {
            let Some(len) = records::binary_header(input)? else { return Ok(()) };
            (*input, self.awaits_header) = (&input[len..], false);
        }
        let width = self.copy.target.columns.len();
        while *rows < BATCH_ROWS {
            let is_first = self.lines + *rows == 0 && self.copy.style.format != CopyFormat::Binary;
            let record = input.strip_prefix(records::BYTE_ORDER_MARK).filter(|_| is_first).unwrap_or(input);
            match records::next(&self.copy.style, &mut self.newline, width, record, is_last, fields)? {
                Next::Record(len) => *input = &record[len..],
                Next::Partial if is_last => {
                    *input = record;
                    break;
                }
                Next::Partial => break,
                // A binary trailer stays in the input until that ends, as nothing may follow it.
                Next::End if self.copy.style.format == CopyFormat::Binary && input.len() > size_of::<i16>() => {
                    return Err(malformed("received copy data after EOF marker"));
                }
                Next::End if self.copy.style.format == CopyFormat::Binary && !is_last => break,
                Next::End => {
                    (*input, self.ended) = (&[], true);
                    break;
                }
            }
            match fields.len() - *rows * width {
                _ if self.awaits_header => {
                    *fields = Fields::default();
                    (self.lines, self.awaits_header) = (1, false);
                }
                found if found < width => {
                    return Err(malformed(format!("missing data for column \"{}\"", self.column_name(found))));
                }
                found if found > width => return Err(malformed("extra data after last expected column")),
                _ => *rows += 1,
            }
        }
        Ok(())
    }

    fn columns(&self, fields: &Fields, rows: usize) -> Result<RecordBatch, BadData> {
        let types = self.copy.target.types();
        let (mut arrays, mut faults) = (Vec::new(), Vec::new());
        for (column, &ty) in types.iter().enumerate() {
            let values: Vec<_> = (0..rows).map(|row| fields.get(row * types.len() + column)).collect();
            match value::read(ty, format_of(&self.copy.style), self.zone, &values) {
                Ok(array) => arrays.push(array),
                Err((row, error)) => faults.push((row, column, error)),
            }
        }
        if let Some((row, column, error)) = faults.into_iter().min_by_key(|&(row, ..)| row) {
            return Err(self.bad(row, Some(column), error));
        }
        let put = self.copy.target.put(arrays, Vec::new()).map_err(|(row, error)| self.bad(row, None, error))?;
        Ok(put.rows)
    }

    /// `row` counts from the first record that is not yet converted.
    fn bad(&self, row: usize, column: Option<usize>, error: Error) -> BadData {
        let column = column.map(|column| format!(", column {}", self.column_name(column))).unwrap_or_default();
        let place = format!("COPY {}, line {}{column}", self.copy.target.relation.name, self.lines + row + 1);
        BadData { error, place }
    }

    fn column_name(&self, column: usize) -> &str {
        &self.copy.target.relation.columns[self.copy.target.columns[column]].name
    }
}
