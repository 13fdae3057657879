//! `COPY ... FROM` in PostgreSQL's formats, or in JSON Lines: bytes in, cut anywhere, and columns out.

mod encoding;
mod findings;
mod members;
mod partitions;
mod records;
mod unload;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::compute::kernels::zip::zip;
use seamline_core::write::Put;
use seamline_core::{Error, SqlState, batches};
use seamline_sql::{CopyEncoding, CopyFormat, CopyIn, CopyStyle, Zone};

pub use self::findings::{Findings, is_skippable};
use self::members::Members;
pub use self::partitions::Partitions;
pub use self::records::{BYTE_ORDER_MARK, SIGNATURE, first_fields, malformed};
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

/// A value that is not of its column's type.
struct Fault {
    /// The index of its record in the batch, and the place of its column in the target.
    record: usize,
    place: usize,
    error: Error,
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
    /// The records that have been cut, and any header line. As in PostgreSQL, errors call them lines.
    lines: usize,
    batches: Vec<RecordBatch>,
    bytes_held: usize,
    batch_rows: usize,
    is_file: bool,
    /// The place in the target of each of a record's fields.
    places: Vec<usize>,
    partitions: Partitions,
    /// Only for JSON.
    members: Option<Members>,
    pub findings: Findings,
}

impl Loader {
    pub fn new(copy: CopyIn, zone: Zone) -> Self {
        Self {
            awaits_header: copy.style.header || copy.style.format == CopyFormat::Binary,
            batch_rows: 0,
            is_file: false,
            places: (0..copy.target.columns.len()).collect(),
            partitions: Partitions::default(),
            members: (copy.style.format == CopyFormat::Json).then(|| Members::new(&copy.target)),
            findings: Findings::default(),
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
        .with_batch_rows()
    }

    fn with_batch_rows(self) -> Self {
        let target = &self.copy.target;
        let may_lack = (0..target.columns.len()).filter(|place| self.members.is_some() || !self.places.contains(place));
        let left_out_bytes = target.left_out_bytes() + self.partitions.row_bytes(target, may_lack);
        Self { batch_rows: (LEFT_OUT_BYTES / left_out_bytes.max(1)).clamp(1, BATCH_ROWS), ..self }
    }

    /// The same, for a file whose records leave out the columns that its `partitions` give. Lines of JSON may have them or not.
    pub fn with_partitions(mut self, partitions: Partitions) -> Self {
        self.places.retain(|&place| self.members.is_some() || !partitions.has(place));
        for forced in [&mut self.copy.style.force_null, &mut self.copy.style.force_not_null] {
            *forced = forced.iter().filter_map(|place| self.places.binary_search(place).ok()).collect();
        }
        Self { partitions, ..self }.with_batch_rows()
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
            [_, ..] if is_last && !is_full => {
                Err(self.bad(self.lines + 1, None, malformed("unexpected end of COPY data")))
            }
            _ => Ok(is_full || !is_last && self.bytes_held >= max_bytes),
        }
    }

    /// For where a file has more data.
    pub fn check_not_ended(&self) -> Result<(), BadData> {
        if self.ended {
            Err(self.bad(self.lines + 1, None, malformed(r"data follows the end-of-copy marker \.")))
        } else {
            Ok(())
        }
    }

    /// Takes out the rows that have been converted.
    pub fn take(&mut self) -> Result<Put, Error> {
        let empty = self.columns(&Fields::default()).map_err(|bad| bad.error)?;
        self.batches.push(empty);
        let rows = concat_batches(self.batches[0].schema_ref(), &self.batches)?;
        (self.batches, self.bytes_held) = Default::default();
        Ok(Put { binding: self.copy.target.binding.clone(), ..Put::new(self.copy.target.table, rows) })
    }

    /// The error for a record that has no end in sight.
    pub fn too_long(&self) -> BadData {
        let message = "the record is longer than an eighth of a worker's --memory; it may lack a closing quote";
        self.bad(self.lines + 1, None, SqlState::LIMIT_EXCEEDED.error(message))
    }

    /// Takes a batch's worth of whole records from `input`, and returns how many.
    fn convert_batch(&mut self, input: &mut &[u8], is_last: bool) -> Result<usize, BadData> {
        let mut fields = Fields::default();
        let cut = self.cut(input, is_last, &mut fields);
        // A bad value comes before whatever stopped the cutting.
        let batch = self.columns(&fields)?;
        cut.map_err(|error| self.bad(self.lines + 1, None, error))?;
        self.bytes_held += batches::charge(&batch, 0);
        self.batches.push(batch);
        Ok(fields.lines.len())
    }

    /// Moves whole records from `input` to `fields`, up to any error.
    fn cut(&mut self, input: &mut &[u8], is_last: bool, fields: &mut Fields) -> Result<(), Error> {
        if self.awaits_header && self.copy.style.format == CopyFormat::Binary {
            let Some(len) = records::binary_header(input)? else { return Ok(()) };
            (*input, self.awaits_header) = (&input[len..], false);
        }
        while fields.lines.len() < self.batch_rows {
            let is_first = self.lines == 0 && self.copy.style.format != CopyFormat::Binary;
            let record = input.strip_prefix(BYTE_ORDER_MARK).filter(|_| is_first).unwrap_or(input);
            let next = match self.members {
                Some(_) => records::next_line(record, is_last),
                None => records::next(&self.copy.style, &mut self.newline, self.places.len(), record, is_last, fields)?,
            };
            match next {
                Next::Record(len) => {
                    *input = &record[len..];
                    if self.accept(&record[..len], fields)? {
                        fields.lines.push(self.lines + 1);
                    }
                    self.lines += 1;
                }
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
        }
        Ok(())
    }

    /// Says whether the `record` that was just cut is a row, whose fields then end `fields`.
    fn accept(&mut self, record: &[u8], fields: &mut Fields) -> Result<bool, Error> {
        if let Some(members) = &mut self.members {
            let line = value::text(record.trim_ascii())?;
            return match (!line.is_empty()).then(|| members.read(line, fields)).transpose() {
                Err(error) if self.copy.style.skips_bad_rows => {
                    self.findings.skip(1, || format!("line {}: {}", self.lines + 1, error.message));
                    Ok(false)
                }
                read => read.map(|it| it.is_some()),
            };
        } else if self.awaits_header {
            self.check_header(fields)?;
            (*fields, self.awaits_header) = (Fields::default(), false);
            return Ok(false);
        }
        match fields.len() - fields.lines.len() * self.places.len() {
            found if let Some(&place) = self.places.get(found) => {
                let cause = records::likely_cause(&self.copy.style, record, self.places.len());
                Err(malformed(format!("missing data for column \"{}\"{cause}", self.column_name(place))))
            }
            found if found > self.places.len() => {
                let cause = records::likely_cause(&self.copy.style, record, self.places.len());
                Err(malformed(format!("extra data after last expected column{cause}")))
            }
            _ => Ok(true),
        }
    }

    fn check_header(&self, fields: &Fields) -> Result<(), Error> {
        // A small file that is no text at all may be one line.
        (0..fields.len()).filter_map(|index| fields.get(index)).try_for_each(|name| value::text(name).map(drop))?;
        let names = Vec::from_iter(self.places.iter().map(|&place| self.column_name(place)));
        let is_same =
            (0..fields.len()).map(|index| fields.get(index)).eq(names.iter().map(|name| Some(name.as_bytes())));
        match self.copy.style.matches_header && !is_same {
            true => {
                Err(malformed(format!("the header line does not match the columns, which are {}", names.join(", "))))
            }
            false => Ok(()),
        }
    }

    /// The rows of these records, but for those that are skipped.
    fn columns(&mut self, fields: &Fields) -> Result<RecordBatch, BadData> {
        let mut records = Vec::from_iter(0..fields.lines.len());
        let arrays = loop {
            let faults = match self.arrays(fields, &records) {
                Ok(arrays) => break arrays,
                Err(faults) => faults,
            };
            let Fault { record, place, error } = faults.iter().min_by_key(|it| it.record).expect("there is one");
            let (bad, before) = (self.bad(fields.lines[*record], Some(*place), error.clone()), records.len());
            for &Fault { place, .. } in faults.iter().filter(|_| self.copy.style.skips_bad_rows) {
                self.leave_out_bad_values(fields, place, &mut records);
            }
            if records.len() == before {
                return Err(bad);
            }
            self.findings.skip(before - records.len(), || format!("{}: {}", bad.place, bad.error.message));
        };
        let arrays = self.with_fallbacks(arrays, fields, &records);
        let line = |row: usize| records.get(row).map_or(self.lines + 1, |&record| fields.lines[record]);
        let arrays = arrays.map_err(|(place, error)| self.bad(line(0), Some(place), error))?;
        let put = self.copy.target.put(arrays, Vec::new()).map_err(|(row, error)| self.bad(line(row), None, error))?;
        Ok(put.rows)
    }

    /// An array for each field of some `records`; or else the first fault of each that has any.
    fn arrays(&self, fields: &Fields, records: &[usize]) -> Result<Vec<ArrayRef>, Vec<Fault>> {
        let (types, mut arrays, mut faults) = (self.copy.target.types(), Vec::new(), Vec::new());
        // Checking all the text at once is far quicker than checking each value.
        let format = format_of(&self.copy.style);
        let all = (format == Format::Text).then(|| value::text(fields.bytes()).ok()).flatten();
        for (field, &place) in self.places.iter().enumerate() {
            let index = |record: &usize| record * self.places.len() + field;
            let values = records.iter().map(|record| fields.get(index(record)));
            let array = match all.and_then(|all| fields.texts(all, records.iter().map(index))) {
                Some(texts) => types[place].parse_in(self.zone, texts),
                None => value::read(types[place], format, self.zone, &Vec::from_iter(values)),
            };
            match array {
                Ok(array) => arrays.push(array),
                Err((row, _))
                    if self.copy.style.encoding == CopyEncoding::Win1252
                        && fields.get(index(&records[row])).is_some_and(|it| it.contains(&encoding::UNDEFINED)) =>
                {
                    let error = UNTRANSLATABLE.error("a byte in encoding \"WIN1252\" is no character");
                    faults.push(Fault { record: records[row], place, error });
                }
                Err((row, error)) => faults.push(Fault { record: records[row], place, error }),
            }
        }
        if faults.is_empty() { Ok(arrays) } else { Err(faults) }
    }

    /// Removes the `records` whose value for the column at this `place` can be skipped. Bytes that are no text can't: the whole file
    /// is then likely in another encoding.
    fn leave_out_bad_values(&self, fields: &Fields, place: usize, records: &mut Vec<usize>) {
        let (ty, field) = (self.copy.target.types()[place], self.places.partition_point(|&it| it < place));
        records.retain(|record| {
            let text = fields.get(record * self.places.len() + field).and_then(|it| str::from_utf8(it).ok());
            !ty.parse_in(self.zone, [text]).is_err_and(|(_, error)| is_skippable(&error))
        });
    }

    /// An array for each of the target's columns, given those of the fields of some `records`. An error comes with its column.
    fn with_fallbacks(
        &mut self,
        arrays: Vec<ArrayRef>,
        fields: &Fields,
        records: &[usize],
    ) -> Result<Vec<ArrayRef>, (usize, Error)> {
        let (target, width) = (&self.copy.target, self.places.len());
        let mut absences = vec![Vec::new(); target.columns.len()];
        fields.absent.iter().for_each(|index| absences[index % width].push(index / width));
        let mut arrays = self.places.iter().zip(arrays).peekable();
        let column = |(place, absent): (usize, Vec<usize>)| {
            let given = arrays.next_if(|it| *it.0 == place).map(|it| it.1);
            if self.members.is_some() && !records.is_empty() {
                self.findings.note_column(place, absent.len() < fields.lines.len() || self.partitions.has(place));
            }
            let fallback = || self.partitions.or_default(target, place, records.len()).map_err(|error| (place, error));
            let Some(given) = given else { return Ok(fallback()?.expect("its folder has a value")) };
            let Some(fallback) = (!absent.is_empty()).then(fallback).transpose()?.flatten() else { return Ok(given) };
            let is_absent = BooleanArray::from_iter(records.iter().map(|it| absent.binary_search(it).is_ok()));
            zip(&is_absent, &fallback, &given).map_err(|error| (place, error.into()))
        };
        absences.into_iter().enumerate().map(column).collect()
    }

    fn bad(&self, line: usize, column: Option<usize>, error: Error) -> BadData {
        let column = column.map(|column| format!(", column {}", self.column_name(column))).unwrap_or_default();
        let place = format!("line {line}{column}");
        BadData {
            error,
            place: if self.is_file { place } else { format!("COPY {}, {place}", self.copy.target.relation.name) },
        }
    }

    fn column_name(&self, column: usize) -> &str {
        &self.copy.target.relation.columns[self.copy.target.columns[column]].name
    }
}
