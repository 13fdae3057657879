//! Rows on their way out.

use arrow::array::RecordBatch;
use bytes::{BufMut, BytesMut};
use pgwire::messages::copy::{CopyDone, CopyOutResponse, MESSAGE_TYPE_BYTE_COPY_DATA};
use pgwire::messages::data::{FieldDescription, MESSAGE_TYPE_BYTE_DATA_ROW, RowDescription};
use seamline_sql::{CopyStyle, Effort, Field, Zone};

use super::wire::{FULL_BYTES, Failure, Wire};
use crate::copy::{Unloader, format_of};
use crate::guard::out_of_line;
use crate::session::{Interrupt, Rows};
use crate::value::{self, Format, Value, put_with_length};

/// The size of a result that is printed on the spot, as counting its effort would take longer.
const SMALL_BYTES: usize = 4 << 10;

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
    zone: Zone,
    limit: usize,
    interrupt: &Interrupt,
) -> Result<usize, Failure> {
    if let Some(batch) = rows.take_all_within(limit, SMALL_BYTES) {
        let mut scratch = String::new();
        (0..batch.num_rows())
            .for_each(|row| put_row(&rows.fields, formats, zone, (&batch, row), &mut scratch, &mut wire.output));
        return Ok(batch.num_rows());
    }
    let interrupt = rows.interrupt(interrupt);
    let printer = DataRows { fields: rows.fields.clone(), formats: formats.into(), zone, scratch: String::new() };
    match out_of_line(|| stream(wire, rows, limit, &interrupt, printer)).await {
        Err(Failure::Statement(error, _)) => Err(rows.failure(error).into()),
        sent => Ok(sent?.0),
    }
}

/// Sends all rows as the data of a `COPY`, a message for each. Returns how many it sent.
pub async fn copy(
    wire: &mut Wire,
    rows: &mut Rows,
    style: CopyStyle,
    zone: Zone,
    interrupt: &Interrupt,
) -> Result<usize, Failure> {
    let (columns, format) = (rows.fields.len(), format_of(&style));
    let unloader = Unloader::new(style, rows.fields.clone(), zone);
    wire.send(CopyOutResponse::new(format as i8, columns as i16, vec![format as i16; columns]));
    // Drivers expect the binary format's header in one message with what follows it.
    let mut pending = BytesMut::new();
    unloader.header(&mut pending);
    if format == Format::Text {
        put_data(&mut wire.output, &mut pending);
    }
    let (sent, mut printer) = stream(wire, rows, usize::MAX, interrupt, CopyData { unloader, pending }).await?;
    printer.unloader.trailer(&mut printer.pending);
    put_data(&mut wire.output, &mut printer.pending);
    wire.send(CopyDone::new());
    Ok(sent)
}

/// Printing is most of what a plain read costs, so it too gives way once it has proved long.
async fn stream<P: Printer>(
    wire: &mut Wire,
    rows: &mut Rows,
    limit: usize,
    interrupt: &Interrupt,
    mut printer: P,
) -> Result<(usize, P), Failure> {
    let (mut sent, mut effort) = (0, Effort::default());
    while sent < limit
        && let Some(batch) = wire.unless_closed(interrupt.guard(rows.next(limit - sent))).await??
    {
        let mut row = 0;
        while row < batch.num_rows() {
            let (batch, mut messages) = (batch.clone(), BytesMut::new());
            let print = async move {
                while row < batch.num_rows() && messages.len() < FULL_BYTES {
                    printer.print(&batch, row, &mut messages);
                    row += 1;
                }
                Ok((printer, row, messages))
            };
            (printer, row, messages) = interrupt.guard(effort.clone().run(print)).await?;
            if messages.len() > 2 * FULL_BYTES {
                // Joining it to earlier output would copy it.
                wire.flush().await?;
            }
            wire.output.unsplit(messages);
            if wire.is_full() {
                wire.flush().await?;
            }
        }
        sent += row;
        if rows.is_live {
            effort = Effort::default();
            wire.flush().await?;
        }
    }
    Ok((sent, printer))
}

/// Turns each row into a message.
trait Printer: Send + 'static {
    fn print(&mut self, batch: &RecordBatch, row: usize, out: &mut BytesMut);
}

/// They are written in place: pgwire's own would cost an allocation and a copy for each.
struct DataRows {
    fields: Vec<Field>,
    formats: Vec<Format>,
    zone: Zone,
    scratch: String,
}

impl Printer for DataRows {
    fn print(&mut self, batch: &RecordBatch, row: usize, out: &mut BytesMut) {
        put_row(&self.fields, &self.formats, self.zone, (batch, row), &mut self.scratch, out);
    }
}

fn put_row(
    fields: &[Field],
    formats: &[Format],
    zone: Zone,
    (batch, row): (&RecordBatch, usize),
    scratch: &mut String,
    out: &mut BytesMut,
) {
    out.put_u8(MESSAGE_TYPE_BYTE_DATA_ROW);
    put_with_length(out, 4, |out| {
        out.put_i16(fields.len() as i16);
        for ((field, &format), column) in fields.iter().zip(formats).zip(batch.columns()) {
            value::write_sized(Value { ty: field.ty, array: column, row }, format, zone, scratch, out);
        }
    });
}

struct CopyData {
    unloader: Unloader,
    pending: BytesMut,
}

impl Printer for CopyData {
    fn print(&mut self, batch: &RecordBatch, row: usize, out: &mut BytesMut) {
        self.unloader.record(batch, row, &mut self.pending);
        put_data(out, &mut self.pending);
    }
}

/// A `CopyData` of what is `pending`, unless that is nothing.
fn put_data(out: &mut BytesMut, pending: &mut BytesMut) {
    if !pending.is_empty() {
        out.put_u8(MESSAGE_TYPE_BYTE_COPY_DATA);
        put_with_length(out, 4, |out| out.put_slice(pending));
        pending.clear();
    }
}
