//! `COPY ... FROM` in PostgreSQL's formats: bytes in, cut anywhere, and columns out.

mod encoding;
mod records;
mod unload;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use seamline_core::write::Put;
use seamline_core::{Error, SqlState, batches};
use seamline_sql::{CopyEncoding, CopyFormat, CopyIn, CopyStyle, Zone};

pub use self::records::malformed;
use self::records::{Fields, Next};
pub use self::unload::Unloader;
use crate::value::{self, Format};

/// Input is turned into columns in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;
const BATCH_ROWS: usize = 8192;
const UNTRANSLATABLE: SqlState = SqlState::new("22P05");
/// The most bytes that a batch has in the columns which the data leaves out. A few bytes of data may be many rows.
const LEFT_OUT_BYTES: usize = 1 << 20;

/// The format of each value in a `COPY`.
pub fn format_of(style: &CopyStyle) -> Format {
    if style.format == CopyFormat::Binary { Format::Binary } else { Format::Text }
}

/// An error, and where in the data it arose.
#[derive(Debug)]
pub struct BadData {
    pub error: Error,
    /// Such as `COPY t, line 3, column c`; or in a file, `line 3, column c`.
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
    batch_rows: usize,
    is_file: bool,
}

impl Loader {
    pub fn new(copy: CopyIn, zone: Zone) -> Self {
        Self {
            awaits_header: copy.style.header || copy.style.format == CopyFormat::Binary,
            batch_rows: (LEFT_OUT_BYTES / copy.target.left_out_bytes().max(1)).clamp(1, BATCH_ROWS),
            is_file: false,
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

    /// The same, for what follows so many lines of a file. No data may follow an end marker there, as other pieces would load it.
    pub fn for_file(self, lines: usize) -> Self {
        match lines {
            0 => Self { is_file: true, ..self },
            _ => Self { is_file: true, lines, awaits_header: false, newline: Some(b'\n'), ..self },
        }
    }

    /// The memory that the rows so far take.
    pub fn bytes(&self) -> usize {
        self.bytes_held + self.input.len()
    }

    /// Takes more of the data, and says whether it is time to [`Self::convert`].
    pub fn push(&mut self, data: &[u8]) -> bool {
        if !self.ended || self.is_file {
            encoding::append_as_utf8(self.copy.style.encoding, data, &mut self.input);
        }
        self.input.len() >= self.convert_at
    }

    /// Turns the records that have come into columns, until those take `max_bytes`. Says whether that has stopped it.
    /// If the input `is_last`, no more will come.
    pub fn convert(&mut self, is_last: bool, max_bytes: usize) -> Result<bool, BadData> {
        let input = std::mem::take(&mut self.input);
        let (mut rest, mut is_full) = (&input[..], false);
        while !is_full && !self.ended && self.convert_batch(&mut rest, is_last)? == self.batch_rows {
            is_full = self.bytes_held >= max_bytes;
        }
        self.input = rest.to_vec();
        self.convert_at = PIECE_BYTES.max(2 * rest.len());
        match rest {
            [_, ..] if self.ended => self.check_not_ended().map(|()| false),
            [_, ..] if is_last && !is_full => Err(self.bad(0, None, malformed("unexpected end of COPY data"))),
            _ => Ok(is_full || !is_last && self.bytes_held >= max_bytes),
        }
    }

    /// For where a file has more data.
    pub fn check_not_ended(&self) -> Result<(), BadData> {
        if self.ended { Err(self.bad(0, None, malformed(r"data follows the end-of-copy marker \."))) } else { Ok(()) }
    }

    /// Takes out the rows that have been converted.
    pub fn take(&mut self) -> Result<Put, Error> {
        self.batches.push(self.columns(&Fields::default(), 0).map_err(|bad| bad.error)?);
        let rows = concat_batches(self.batches[0].schema_ref(), &self.batches)?;
        (self.batches, self.bytes_held) = Default::default();
        Ok(Put { binding: self.copy.target.binding.clone(), ..Put::new(self.copy.target.table, rows) })
    }

    /// The error for a record that has no end in sight.
    pub fn too_long(&self) -> BadData {
        let message = "the record is longer than an eighth of a worker's --memory; it may lack a closing quote";
        self.bad(0, None, SqlState::LIMIT_EXCEEDED.error(message))
    }

    /// Takes a batch's worth of whole records from `input`, and returns how many.
    fn convert_batch(&mut self, input: &mut &[u8], is_last: bool) -> Result<usize, BadData> {
        let (mut fields, mut rows) = (Fields::default(), 0);
        let cut = self.cut(input, is_last, &mut fields, &mut rows);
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
        while *rows < self.batch_rows {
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
                    let is_checked = self.is_file && self.copy.style.format != CopyFormat::Binary;
                    let rest = if is_checked { record[records::END_MARKER.len()..].trim_ascii_start() } else { &[] };
                    (*input, self.ended) = (rest, true);
                    break;
                }
            }
            match fields.len() - *rows * width {
                _ if self.awaits_header => {
                    self.check_header(fields)?;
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

    fn check_header(&self, fields: &Fields) -> Result<(), Error> {
        // A small file that is no text at all may be one line.
        (0..fields.len()).filter_map(|index| fields.get(index)).try_for_each(|name| value::text(name).map(drop))?;
        let names = Vec::from_iter((0..self.copy.target.columns.len()).map(|column| self.column_name(column)));
        let is_same =
            (0..fields.len()).map(|index| fields.get(index)).eq(names.iter().map(|name| Some(name.as_bytes())));
        match self.copy.style.matches_header && !is_same {
            true => {
                Err(malformed(format!("the header line does not match the columns, which are {}", names.join(", "))))
            }
            false => Ok(()),
        }
    }

    fn columns(&self, fields: &Fields, rows: usize) -> Result<RecordBatch, BadData> {
        let types = self.copy.target.types();
        let (mut arrays, mut faults) = (Vec::new(), Vec::new());
        for (column, &ty) in types.iter().enumerate() {
            let values: Vec<_> = (0..rows).map(|row| fields.get(row * types.len() + column)).collect();
            match value::read(ty, format_of(&self.copy.style), self.zone, &values) {
                Ok(array) => arrays.push(array),
                Err((row, _))
                    if self.copy.style.encoding == CopyEncoding::Win1252
                        && values[row].is_some_and(|it| it.contains(&encoding::UNDEFINED)) =>
                {
                    faults.push((row, column, UNTRANSLATABLE.error("a byte in encoding \"WIN1252\" is no character")))
                }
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
        let place = format!("line {}{column}", self.lines + row + 1);
        BadData {
            error,
            place: if self.is_file { place } else { format!("COPY {}, {place}", self.copy.target.relation.name) },
        }
    }

    fn column_name(&self, column: usize) -> &str {
        &self.copy.target.relation.columns[self.copy.target.columns[column]].name
    }
}
