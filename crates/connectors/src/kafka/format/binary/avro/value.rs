//! From Avro's binary encoding to JSON.

use super::schema::{Field, Form, Id, LogicalType, Node, Schema};
use crate::kafka::format::binary::transcript::Transcript;
use crate::kafka::format::logical;
use crate::kafka::format::record::Reason;

/// Writes the JSON of a whole `value`. Returns its type, which is a branch of the schema if that is a union.
pub fn transcribe(schema: &Schema, value: &[u8], out: &mut Transcript) -> Result<Id, Reason> {
    let mut reader = Reader { schema, rest: value, out };
    let root = match &schema.nodes[schema.root].form {
        Form::Union { branches, .. } => *reader.choice(branches)?,
        _ => schema.root,
    };
    reader.value(root, 0, false)?;
    if reader.rest.is_empty() { Ok(root) } else { Err("it has bytes after its end".into()) }
}

struct Reader<'a> {
    schema: &'a Schema,
    rest: &'a [u8],
    out: &'a mut Transcript,
}

impl<'a> Reader<'a> {
    /// Nothing [describes](super::description) what is `in_mixed_union`, so there bytes are written as SQL has them.
    fn value(&mut self, id: Id, depth: usize, in_mixed_union: bool) -> Result<(), Reason> {
        self.out.check_bounds(depth)?;
        let &Node { ref form, logical, .. } = &self.schema.nodes[id];
        match *form {
            Form::Null => self.out.raw("null"),
            Form::Boolean => match self.array()? {
                [byte @ (0 | 1)] => self.out.boolean(byte == 1),
                _ => return Err("a boolean is neither 0 nor 1".into()),
            },
            Form::Integer => write_integer(self.integer()?, logical, self.out),
            Form::Float => self.array().map(|bytes| self.out.float(f32::from_le_bytes(bytes)))?,
            Form::Double => self.array().map(|bytes| self.out.float(f64::from_le_bytes(bytes)))?,
            Form::String => self.string()?,
            Form::Bytes | Form::Fixed(_) => {
                let bytes = if let Form::Fixed(size) = *form { self.take(size)? } else { self.sized()? };
                match logical {
                    None if in_mixed_union => self.out.string(&format!("\\x{}", hex::encode(bytes))),
                    _ => write_bytes(bytes, logical, self.out)?,
                }
            }
            Form::Enum(ref symbols) => self.choice(symbols).map(|symbol| self.out.raw(symbol))?,
            Form::Union { ref branches, only } => {
                let branch = *self.choice(branches)?;
                self.value(branch, depth + 1, in_mixed_union || only.is_none())?;
            }
            Form::Array(items) => self.blocks(["[", "]"], |this| this.value(items, depth + 1, in_mixed_union))?,
            Form::Map(values) => self.blocks(["{", "}"], |this| {
                this.string()?;
                this.out.raw(":");
                this.value(values, depth + 1, in_mixed_union)
            })?,
            Form::Record(ref fields) => self.record(fields, depth, in_mixed_union)?,
        }
        Ok(())
    }

    fn record(&mut self, fields: &[Field], depth: usize, in_mixed_union: bool) -> Result<(), Reason> {
        self.out.raw("{");
        for Field { name, label, ty, .. } in fields {
            self.out.separate();
            self.out.raw(label);
            let (start, written) = (self.out.json().len(), self.value(*ty, depth + 1, in_mixed_union));
            // A change event's columns lie in a union, within its record.
            written.map_err(|reason| if depth <= 2 { format!("field \"{name}\": {reason}") } else { reason })?;
            if depth == 0 {
                self.out.fields.push(start..self.out.json().len());
            }
        }
        self.out.raw("}");
        Ok(())
    }

    /// The items of an array or a map. They come in blocks, each with its count; if that is negative, also with its size.
    fn blocks(
        &mut self,
        [open, close]: [&str; 2],
        mut item: impl FnMut(&mut Self) -> Result<(), Reason>,
    ) -> Result<(), Reason> {
        self.out.raw(open);
        loop {
            let count = self.integer()?;
            if count == 0 {
                self.out.raw(close);
                return Ok(());
            } else if count < 0 {
                self.integer()?;
            }
            for _ in 0..count.unsigned_abs() {
                self.out.separate();
                item(self)?;
            }
        }
    }

    fn string(&mut self) -> Result<(), Reason> {
        self.sized().and_then(|bytes| self.out.utf8(bytes))
    }

    fn choice<T>(&mut self, choices: &'a [T]) -> Result<&'a T, Reason> {
        choices.get(self.integer()? as usize).ok_or_else(|| "an enum or a union has no such choice".into())
    }

    fn sized(&mut self) -> Result<&'a [u8], Reason> {
        self.integer().and_then(|size| self.take(size as usize))
    }

    fn integer(&mut self) -> Result<i64, Reason> {
        let zigzag =
            prost::encoding::decode_varint(&mut self.rest).map_err(|_| "an integer is cut off, or too long")?;
        Ok((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N], Reason> {
        self.take(N).map(|bytes| bytes.as_chunks().0[0])
    }

    fn take(&mut self, bytes: usize) -> Result<&'a [u8], Reason> {
        self.rest.split_off(..bytes).ok_or_else(|| "it ends too early".into())
    }
}

pub fn write_integer(number: i64, logical: Option<LogicalType>, out: &mut Transcript) {
    match logical {
        Some(LogicalType::Date) => out.time(logical::date(number), number),
        Some(LogicalType::Time(tick)) => out.time(logical::time(number, tick), number),
        Some(LogicalType::Timestamp(tick)) => out.time(logical::instant(number, tick), number),
        Some(LogicalType::LocalTimestamp(tick)) => out.time(logical::timestamp(number, tick), number),
        _ => out.integer(number),
    }
}

pub fn write_bytes(bytes: &[u8], logical: Option<LogicalType>, out: &mut Transcript) -> Result<(), Reason> {
    match logical {
        Some(LogicalType::Decimal { scale }) => out.decimal(bytes, scale.into())?,
        Some(LogicalType::Uuid) => out.string(&logical::uuid(bytes)),
        Some(LogicalType::Duration) => {
            let [months, days, millis] = [0, 1, 2].map(|word| u32::from_le_bytes(bytes.as_chunks().0[word]));
            out.string(&format!("{months} months {days} days {millis} milliseconds"));
        }
        _ => out.bytes(bytes),
    }
    Ok(())
}
