//! Rows on their way out.

use arrow::array::RecordBatch;
use bytes::{BufMut, BytesMut};
use pgwire::messages::data::{FieldDescription, MESSAGE_TYPE_BYTE_DATA_ROW, RowDescription};
use seamline_sql::Field;

use super::wire::{Failure, Wire};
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
    let (mut sent, mut scratch) = (0, String::new());
    while sent < limit
        && let Some(batch) = interrupt.guard(rows.next(limit - sent)).await?
    {
        for row in 0..batch.num_rows() {
            // Set aside meanwhile, so that a panic can't leave half a message to be sent.
            let mut output = std::mem::take(&mut wire.output);
            put_row(&mut output, &rows.fields, formats, &batch, row, &mut scratch);
            wire.output = output;
            if wire.is_full() {
                wire.flush().await?;
            }
        }
        sent += batch.num_rows();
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
