//! `COPY ... TO STDOUT`: rows as the records that `COPY ... FROM` reads back.

use arrow::array::RecordBatch;
use bytes::{BufMut, BytesMut};
use seamline_sql::{CopyFormat, CopyStyle, Field, Zone};

use super::records::{BYTE_ORDER_MARK, END_MARKER, SIGNATURE};
use crate::value::{self, Format, Value};

/// Writes the records of one `COPY`.
pub struct Unloader {
    style: CopyStyle,
    fields: Vec<Field>,
    zone: Zone,
    scratch: String,
}

impl Unloader {
    pub fn new(style: CopyStyle, fields: Vec<Field>, zone: Zone) -> Self {
        Self { style, fields, zone, scratch: String::new() }
    }

    /// What comes before the first record.
    pub fn header(&self, out: &mut BytesMut) {
        if self.style.format == CopyFormat::Binary {
            out.put_slice(SIGNATURE);
            out.put_bytes(0, 8);
        } else if self.style.header {
            self.fields
                .iter()
                .enumerate()
                .for_each(|(column, field)| self.field(column, Some(&field.name), false, out));
            out.put_u8(b'\n');
        }
    }

    /// What comes after the last.
    pub fn trailer(&self, out: &mut BytesMut) {
        if self.style.format == CopyFormat::Binary {
            out.put_i16(-1);
        }
    }

    pub fn record(&mut self, batch: &RecordBatch, row: usize, out: &mut BytesMut) {
        if self.style.format == CopyFormat::Binary {
            out.put_i16(self.fields.len() as i16);
            for (field, values) in self.fields.iter().zip(batch.columns()) {
                let value = Value { ty: field.ty, array: values, row };
                value::write_sized(value, Format::Binary, self.zone, &mut self.scratch, out);
            }
            return;
        }
        for (column, values) in batch.columns().iter().enumerate() {
            self.scratch.clear();
            let is_valid = values
                .is_valid(row)
                .then(|| self.fields[column].ty.print_in(self.zone, values, row, &mut self.scratch));
            self.field(column, is_valid.map(|()| &*self.scratch), self.style.force_quote.contains(&column), out);
        }
        out.put_u8(b'\n');
    }

    fn field(&self, column: usize, text: Option<&str>, is_quoted: bool, out: &mut BytesMut) {
        let CopyStyle { format, delimiter, ref null, quote, escape, .. } = self.style;
        out.extend((column > 0).then_some(delimiter));
        let Some(text) = text else { return out.put_slice(null.as_bytes()) };
        let looks_marked = column == 0 && text.as_bytes().starts_with(BYTE_ORDER_MARK);
        if format == CopyFormat::Text {
            out.extend(looks_marked.then_some(b'\\'));
            return text.bytes().for_each(|byte| match byte {
                8..=13 => out.put_slice(&[b'\\', b"btnvfr"[usize::from(byte - 8)]]),
                _ if byte == b'\\' || byte == delimiter => out.put_slice(&[b'\\', byte]),
                _ => out.put_u8(byte),
            });
        }
        let would_end = self.fields.len() == 1 && text.as_bytes() == END_MARKER;
        let is_ambiguous = text == null || would_end || looks_marked;
        if !(is_quoted || is_ambiguous || text.bytes().any(|byte| [delimiter, quote, b'\n', b'\r'].contains(&byte))) {
            return out.put_slice(text.as_bytes());
        }
        out.put_u8(quote);
        text.bytes()
            .for_each(|byte| out.extend((byte == quote || byte == escape).then_some(escape).into_iter().chain([byte])));
        out.put_u8(quote);
    }
}
