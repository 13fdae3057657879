//! Cuts PostgreSQL's three formats into records and fields, without yet asking what a field means.

use std::ops::Range;

use bytes::Buf;
use seamline_core::{Error, Result, SqlState};
use seamline_sql::{CopyFormat, CopyStyle};

const BAD_COPY_FORMAT: SqlState = SqlState::new("22P04");
pub const SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";
/// In the text formats, a line that ends the data.
pub const END_MARKER: &[u8] = b"\\.";
/// What spreadsheets and Windows put before a file in UTF-8. It is no part of the first value.
pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub fn malformed(reason: impl std::fmt::Display) -> Error {
    BAD_COPY_FORMAT.error(reason)
}

/// What to add to the error about a `line` that doesn't have so many `fields`, if a usual cause shows.
pub fn likely_cause(style: &CopyStyle, line: &[u8], fields: usize) -> String {
    const DELIMITERS: [(u8, &str, &str); 4] =
        [(b';', "semicolons", "';'"), (b'\t', "tabs", "E'\\t'"), (b',', "commas", "','"), (b'|', "bars", "'|'")];
    if line.iter().all(|byte| *byte != style.delimiter && byte.is_ascii_whitespace()) {
        return "; the line is blank, which counts as a row, so remove it".into();
    }
    let unquoted = line.split(|&byte| style.format == CopyFormat::Csv && byte == style.quote).step_by(2).flatten();
    let count = |delimiter: u8| unquoted.clone().filter(|&&byte| byte == delimiter).count();
    let is_likely = |other: u8| count(other) > count(style.delimiter) || count(other) > 0 && count(other) + 1 == fields;
    match DELIMITERS.iter().find(|(other, ..)| *other != style.delimiter && is_likely(*other)) {
        Some((_, name, literal)) => format!("; the line has {name}, so it may need the option DELIMITER {literal}"),
        None => String::new(),
    }
}

/// The fields of consecutive records, with their quoting and escapes removed.
#[derive(Default)]
pub struct Fields {
    bytes: Vec<u8>,
    /// `None` is NULL.
    ranges: Vec<Option<Range<usize>>>,
    /// The indices of the NULLs that stand for members which a line of JSON lacks.
    pub absent: Vec<usize>,
    /// The number of each record's line.
    pub lines: Vec<usize>,
}

impl Fields {
    pub fn len(&self) -> usize {
        self.ranges.len()
    }

    pub fn get(&self, index: usize) -> Option<&[u8]> {
        self.ranges[index].clone().map(|range| &self.bytes[range])
    }

    /// The bytes of all fields, one after another.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Some fields, given [`Self::bytes`] as text. None if one ends within a character.
    pub fn texts<'a>(&self, all: &'a str, indices: impl Iterator<Item = usize>) -> Option<Vec<Option<&'a str>>> {
        indices.map(|index| self.ranges[index].clone().map_or(Some(None), |range| all.get(range).map(Some))).collect()
    }

    pub fn add_nulls(&mut self, count: usize) {
        self.ranges.resize(self.ranges.len() + count, None);
    }

    pub fn set(&mut self, index: usize, text: Option<&str>) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(text.unwrap_or_default().as_bytes());
        self.ranges[index] = text.map(|_| start..self.bytes.len());
    }

    pub fn truncate(&mut self, len: usize) {
        self.ranges.truncate(len);
    }

    fn end_field(&mut self, start: usize, is_null: bool) {
        self.ranges.push((!is_null).then_some(start..self.bytes.len()));
    }
}

/// What the input starts with.
pub enum Next {
    /// Something that is not all there yet. Any fields that were added are to be ignored.
    Partial,
    /// A record of this many bytes, whose fields were added.
    Record(usize),
    /// The mark that ends the data.
    End,
}

/// The length of the binary format's header, if it is all there.
pub fn binary_header(input: &[u8]) -> Result<Option<usize>> {
    let Some((header, _)) = input.split_first_chunk::<19>() else { return Ok(None) };
    let mut rest = header.strip_prefix(SIGNATURE).ok_or_else(|| malformed("COPY file signature not recognized"))?;
    if rest.get_u32() >> 16 != 0 {
        return Err(malformed("unrecognized critical flags in COPY file header"));
    }
    Ok(Some(header.len() + rest.get_u32() as usize).filter(|&len| len <= input.len()))
}

/// Reads one record, of which it keeps at most one field too many. `is_last` says that no more input will come.
/// `newline` is the byte that ends lines, which the first line decides.
pub fn next(
    style: &CopyStyle,
    newline: &mut Option<u8>,
    width: usize,
    input: &[u8],
    is_last: bool,
    fields: &mut Fields,
) -> Result<Next> {
    if style.format == CopyFormat::Binary {
        return binary_record(input, width, fields);
    }
    let (line, len) = match line_end(style, newline, input, is_last) {
        Some(end) => (&input[..end], end + 1),
        None if is_last && !input.is_empty() => (input, input.len()),
        None => return Ok(Next::Partial),
    };
    let line = without_return(style, line);
    if line == END_MARKER {
        return Ok(Next::End);
    }
    let field = if style.format == CopyFormat::Csv { csv_field } else { text_field };
    let mut at = 0;
    for column in 0..=width {
        let start = fields.bytes.len();
        let end = at + field(style, &line[at..], &mut fields.bytes)?;
        let is_null = match line[at..end] == *style.null.as_bytes() {
            true => !style.force_not_null.contains(&column),
            false => style.force_null.contains(&column) && fields.bytes[start..] == *style.null.as_bytes(),
        };
        fields.end_field(start, is_null);
        if end == line.len() {
            break;
        }
        at = end + 1;
    }
    Ok(Next::Record(len))
}

/// The same for JSON Lines, but it adds no fields.
pub fn next_line(input: &[u8], is_last: bool) -> Next {
    match memchr::memchr(b'\n', input).map(|end| end + 1).or((is_last && !input.is_empty()).then_some(input.len())) {
        Some(len) if input[..len].trim_ascii_end() == END_MARKER => Next::End,
        Some(len) => Next::Record(len),
        None => Next::Partial,
    }
}

/// The first record's fields, up to one more than `most`, if all of it is there. The format must be text or CSV.
pub fn first_fields(style: &CopyStyle, most: usize, input: &[u8], is_last: bool) -> Result<Option<Vec<String>>> {
    let (input, mut fields) = (input.strip_prefix(BYTE_ORDER_MARK).unwrap_or(input), Fields::default());
    let next = next(style, &mut None, most, input, is_last, &mut fields)?;
    let text = |index| String::from_utf8_lossy(fields.get(index).unwrap_or_default()).into_owned();
    Ok((!matches!(next, Next::Partial)).then(|| (0..fields.len()).map(text).collect()))
}

/// The first newline that is neither quoted nor escaped.
fn line_end(style: &CopyStyle, newline: &mut Option<u8>, input: &[u8], is_last: bool) -> Option<usize> {
    let is_csv = style.format == CopyFormat::Csv;
    let (mut at, mut quoted) = (0, false);
    while let Some(&byte) = input.get(at) {
        match byte {
            b'\r' if newline.is_none() && input.get(at + 1).map_or(!is_last, |&next| next == b'\n') => {}
            b'\n' | b'\r' if !quoted && *newline.get_or_insert(byte) == byte => return Some(at),
            b'\\' if !is_csv => at += 1,
            _ if quoted && byte == style.escape && byte != style.quote => at += 1,
            _ if is_csv && byte == style.quote => quoted = !quoted,
            _ => {}
        }
        at += 1;
    }
    None
}

fn without_return<'a>(style: &CopyStyle, line: &'a [u8]) -> &'a [u8] {
    let Some(rest) = line.strip_suffix(b"\r") else { return line };
    let escaped = style.format == CopyFormat::Text && rest.iter().rev().take_while(|&&b| b == b'\\').count() % 2 == 1;
    if escaped { line } else { rest }
}

/// Appends the first field's value, and returns its length in `line`.
fn text_field(style: &CopyStyle, line: &[u8], out: &mut Vec<u8>) -> Result<usize> {
    let mut at = 0;
    loop {
        let plain =
            line[at..].iter().take_while(|&&b| b != style.delimiter && !matches!(b, b'\\' | b'\r' | b'\n')).count();
        out.extend_from_slice(&line[at..at + plain]);
        at += plain;
        match line[at..] {
            [b'\r', ..] => return Err(malformed("literal carriage return found in data; write it as \\r")),
            [b'\n', ..] => return Err(malformed("literal newline found in data; write it as \\n")),
            [b'\\'] => return Err(malformed("the data ends in a backslash")),
            [b'\\', b'.', ..] => {
                return Err(malformed(r"end-of-copy marker is not alone on its line; write a backslash as \\"));
            }
            [b'\\', ref escape @ ..] => {
                let (byte, len) = unescape(escape);
                out.push(byte);
                at += 1 + len;
            }
            _ => return Ok(at),
        }
    }
}

/// The byte that is meant by what follows a backslash, and how much of it was used.
fn unescape(escape: &[u8]) -> (u8, usize) {
    let number = |digits: &[u8], radix: u32, most: usize| {
        let digits = digits.iter().take(most).map_while(|&digit| char::from(digit).to_digit(radix));
        (digits.clone().fold(0, |n, digit| n * radix + digit) as u8, digits.count())
    };
    match *escape {
        [b'0'..=b'7', ..] => number(escape, 8, 3),
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
            let (byte, len) = number(&escape[1..], 16, 2);
            (byte, 1 + len)
        }
        _ => (b"btnvfr".iter().position(|&letter| letter == escape[0]).map_or(escape[0], |nth| 8 + nth as u8), 1),
    }
}

/// Appends the first field's value, and returns its length in `line`.
fn csv_field(style: &CopyStyle, line: &[u8], out: &mut Vec<u8>) -> Result<usize> {
    let (mut at, mut quoted) = (0, false);
    loop {
        match line[at..] {
            [] if quoted => return Err(malformed("unterminated CSV quoted field")),
            [] => return Ok(at),
            [byte, ..] if !quoted && byte == style.delimiter => return Ok(at),
            [b'\r', ..] if !quoted => return Err(malformed("unquoted carriage return found in data")),
            [b'\n', ..] if !quoted => return Err(malformed("unquoted newline found in data")),
            [byte, next, ..] if quoted && byte == style.escape && (next == style.quote || next == style.escape) => {
                out.push(next);
                at += 1;
            }
            [byte, ..] if byte == style.quote => quoted = !quoted,
            [byte, ..] => out.push(byte),
        }
        at += 1;
    }
}

fn binary_record(input: &[u8], columns: usize, fields: &mut Fields) -> Result<Next> {
    let mut rest = input;
    match rest.try_get_i16() {
        Err(_) => return Ok(Next::Partial),
        Ok(-1) => return Ok(Next::End),
        Ok(count) if count as usize == columns => {}
        Ok(count) => return Err(malformed(format!("row field count is {count}, expected {columns}"))),
    }
    for _ in 0..columns {
        let Ok(len) = rest.try_get_i32() else { return Ok(Next::Partial) };
        if len < -1 {
            return Err(malformed("invalid field size"));
        }
        let Some(value) = rest.split_off(..len.max(0) as usize) else { return Ok(Next::Partial) };
        let start = fields.bytes.len();
        fields.bytes.extend_from_slice(value);
        fields.end_field(start, len == -1);
    }
    Ok(Next::Record(input.len() - rest.len()))
}
