//! Rows on their way out.

use arrow::array::RecordBatch;
use bytes::{BufMut, BytesMut};
use pgwire::messages::copy::{CopyDone, CopyOutResponse, MESSAGE_TYPE_BYTE_COPY_DATA};
use pgwire::messages::data::{FieldDescription, MESSAGE_TYPE_BYTE_DATA_ROW, RowDescription};
use seamline_sql::{CopyStyle, Field};

use super::wire::{Failure, Wire};
use crate::copy::{Unloader, format_of};
use crate::session::{Interrupt, Rows};
use crate::value::{self, Format, put_with_length};

pub fn describe(fields: &[Field], formats: &[Format]) -> RowDescription {
    let describe = |(Field { name, ty }, &format): (&Field, &Format)| {
        FieldDescription::new(name.clone(), 0, 0, ty.oid(), ty.size(), ty.modifier(), format as i16)
    };
    RowDescription::new(fields.iter().zip(formats).map(describe).collect())
}

/// Sends rows as they come, until they end or `limit` is reached. Returns how many it sent.
pub async fn send(
    wire: &mut Wire,
    rows: &mut Rows,
    formats: &[Format],
    limit: usize,
    interrupt: &Interrupt,
) -> Result<usize, Failure> {
    let (fields, mut scratch) = (rows.fields.clone(), String::new());
    stream(wire, rows, limit, interrupt, |out, batch, row| put_row(out, &fields, formats, batch, row, &mut scratch))
        .await
}

/// Sends all rows as the data of a `COPY`, a message for each. Returns how many it sent.
pub async fn copy(wire: &mut Wire, rows: &mut Rows, style: CopyStyle, interrupt: &Interrupt) -> Result<usize, Failure> {
    let (columns, format) = (rows.fields.len(), format_of(&style));
    let mut unloader = Unloader::new(style, rows.fields.clone());
    wire.send(CopyOutResponse::new(format as i8, columns as i16, vec![format as i16; columns]));
    // Drivers expect the binary format's header in one message with what follows it.
    let mut header = BytesMut::new();
    unloader.header(&mut header);
    if format == Format::Text {
        put_data(&mut wire.output, &mut header, |_| {});
    }
    let record = |out: &mut _, batch: &_, row| put_data(out, &mut header, |out| unloader.record(batch, row, out));
    let sent = stream(wire, rows, usize::MAX, interrupt, record).await?;
    put_data(&mut wire.output, &mut header, |out| unloader.trailer(out));
    wire.send(CopyDone::new());
    Ok(sent)
}

/// A `CopyData` of what is `pending` and a body, unless that is nothing.
fn put_data(out: &mut BytesMut, pending: &mut BytesMut, body: impl FnOnce(&mut BytesMut)) {
    body(pending);
    if !pending.is_empty() {
        out.put_u8(MESSAGE_TYPE_BYTE_COPY_DATA);
        put_with_length(out, 4, |out| out.put_slice(pending));
        pending.clear();
    }
}

async fn stream(
    wire: &mut Wire,
    rows: &mut Rows,
    limit: usize,
    interrupt: &Interrupt,
    mut put: impl FnMut(&mut BytesMut, &RecordBatch, usize),
) -> Result<usize, Failure> {
    let mut sent = 0;
    while sent < limit
        && let Some(batch) = interrupt.guard(rows.next(limit - sent)).await?
    {
        for row in 0..batch.num_rows() {
            // Set aside meanwhile, so that a panic can't leave half a message to be sent.
            let mut output = std::mem::take(&mut wire.output);
            put(&mut output, &batch, row);
            wire.output = output;
            if wire.is_full() {
                wire.flush().await?;
            }
        }
        sent += batch.num_rows();
        if rows.is_live {
            wire.flush().await?;
        }
    }
    Ok(sent)
}

/// A `DataRow`, written in place: pgwire's own would cost an allocation and a copy for each.
fn put_row(
    out: &mut BytesMut,
    fields: &[Field],
    formats: &[Format],
    batch: &RecordBatch,
    row: usize,
    scratch: &mut String,
) {
    out.put_u8(MESSAGE_TYPE_BYTE_DATA_ROW);
    put_with_length(out, 4, |out| {
        out.put_i16(fields.len() as i16);
        for ((field, &format), column) in fields.iter().zip(formats).zip(batch.columns()) {
            value::write_sized(field.ty, format, column, row, scratch, out);
        }
    });
}
