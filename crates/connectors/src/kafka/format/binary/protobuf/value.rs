//! From Protobuf's wire format to JSON.
//!
//! A message's fields may come in any order, and any number of times. So they are gathered and sorted before any is written.

use std::collections::BTreeMap;
use std::ops::Range;

use chrono::NaiveDate;
use prost_types::field_descriptor_proto::Type;

use super::schema::{Field, Id, Kind, Meaning, Message, Schema};
use super::wire::{self, DELIMITED, Wire};
use crate::kafka::format::binary::transcript::Transcript;
use crate::kafka::format::logical;
use crate::kafka::format::record::Reason;

/// The most occurrences that are held at once, at 32 bytes each. A packed array is one.
const MAX_OCCURRENCES: usize = 1 << 20;
const OTHER_WIRE_TYPE: &str = "a value has the wire type of another type";

/// Writes the JSON of a whole `value`, whose type has this `id`.
pub fn transcribe(schema: &Schema, id: Id, value: &[u8], out: &mut Transcript) -> Result<(), Reason> {
    let mut stack = Vec::with_capacity(schema.messages[id].fields.len() + 8);
    stack.push(Occurrence { field: 0, value: Wire::Delimited(value) });
    Reader { schema, stack, out }.message(id, 0..1, 0)
}

#[derive(Clone, Copy)]
struct Occurrence<'a> {
    /// An index into its message's fields.
    field: usize,
    value: Wire<'a>,
}

/// A part of [`Reader::stack`].
type Span = Range<usize>;

struct Reader<'a> {
    schema: &'a Schema,
    /// The fields of the message that is being written, behind those of the messages around it.
    stack: Vec<Occurrence<'a>>,
    out: &'a mut Transcript,
}

impl<'a> Reader<'a> {
    /// Writes the message that these `parts` merge into.
    fn message(&mut self, id: Id, parts: Span, depth: usize) -> Result<(), Reason> {
        self.out.check_bounds(depth)?;
        let (Message { fields, meaning, .. }, base) = (&self.schema.messages[id], self.stack.len());
        self.gather(fields, parts)?;
        let number = |index| if let Some(Wire::Varint(it)) = self.last(base, index) { it as i64 } else { 0 };
        match meaning {
            Meaning::Record | Meaning::MapEntry => self.record(fields, base, depth)?,
            Meaning::Wrapper | Meaning::Choice => {
                let index = self.stack.get(base).map_or(0, |it| it.field);
                self.field(&fields[index], self.span(base, index), depth + 1)?;
            }
            Meaning::Decimal => {
                let unscaled = if let Some(Wire::Delimited(it @ [_, ..])) = self.last(base, 0) { it } else { &[0] };
                self.out.decimal(unscaled, number(2) as i32)?;
            }
            &meaning => match time(meaning, [0, 1, 2, 3].map(number)) {
                Some(text) => self.out.string(&text),
                // Such as a date without a year. No column of dates or times takes an object.
                None => self.record(fields, base, depth)?,
            },
        }
        self.stack.truncate(base);
        Ok(())
    }

    /// Pushes the known fields that these `parts` of a message have, by field and then in their order.
    fn gather(&mut self, fields: &[Field], parts: Span) -> Result<(), Reason> {
        let base = self.stack.len();
        // For each oneof, its last field, and where that has displaced another.
        let mut oneofs = BTreeMap::new();
        for part in parts {
            let Wire::Delimited(mut rest) = self.stack[part].value else { return Err(OTHER_WIRE_TYPE.into()) };
            while !rest.is_empty() {
                let tag = wire::varint(&mut rest)?;
                let (number, wire_type, value) = (tag >> 3, tag & 7, Wire::take(tag & 7, &mut rest));
                let Ok(index) = fields.binary_search_by_key(&number, |field| field.number) else {
                    value.and_then(|_| if number == 0 { Err("a field has the number 0".into()) } else { Ok(()) })?;
                    continue;
                };
                let Field { name, kind, is_repeated, oneof, .. } = &fields[index];
                let fits = wire_type == kind.wire_type() || *is_repeated && wire_type == DELIMITED;
                let value = if fits || matches!(kind, Kind::Unknown) { value } else { Err(OTHER_WIRE_TYPE.into()) };
                let value = value.map_err(|reason| format!("field \"{name}\": {reason}"))?;
                if let Some(oneof) = oneof.filter(|it| oneofs.get(it).is_none_or(|&(last, _)| last != index)) {
                    oneofs.insert(oneof, (index, self.stack.len()));
                }
                if self.stack.len() == MAX_OCCURRENCES {
                    return Err(format!("it has over {MAX_OCCURRENCES} fields and elements"));
                }
                self.stack.push(Occurrence { field: index, value });
            }
        }
        if !oneofs.is_empty() {
            let mut places = base..;
            let is_displaced = |it: &mut Occurrence| places.next() < fields[it.field].oneof.map(|it| oneofs[&it].1);
            self.stack.extract_if(base.., is_displaced).for_each(drop);
        }
        self.stack[base..].sort_by_key(|it| it.field);
        Ok(())
    }

    /// The occurrences of one field of the message that was gathered from `base` on.
    fn span(&self, base: usize, field: usize) -> Span {
        let start_of = |field| base + self.stack[base..].partition_point(|it| it.field < field);
        start_of(field)..start_of(field + 1)
    }

    fn last(&self, base: usize, field: usize) -> Option<Wire<'a>> {
        self.stack[self.span(base, field)].last().map(|it| it.value)
    }

    fn record(&mut self, fields: &[Field], base: usize, depth: usize) -> Result<(), Reason> {
        self.out.raw("{");
        let mut span = base..base;
        for (index, field) in fields.iter().enumerate() {
            span = span.end..span.end + self.stack[span.end..].iter().take_while(|it| it.field == index).count();
            self.out.separate();
            self.out.raw(&field.label);
            let (start, written) = (self.out.json().len(), self.field(field, span.clone(), depth + 1));
            if depth == 0 {
                self.out.fields.push(start..self.out.json().len());
            }
            written
                .map_err(|reason| if depth == 0 { format!("field \"{}\": {reason}", field.name) } else { reason })?;
        }
        self.out.raw("}");
        Ok(())
    }

    fn field(&mut self, field: &Field, span: Span, depth: usize) -> Result<(), Reason> {
        match (field.kind, self.stack[span.clone()].last()) {
            (Kind::Message(id), _) if field.is_repeated && self.schema.messages[id].meaning == Meaning::MapEntry => {
                self.map(&self.schema.messages[id].fields, span, depth)?;
            }
            (kind, _) if field.is_repeated => self.array(kind, span, depth)?,
            (_, None) if field.has_presence => self.out.raw("null"),
            (kind, _) => self.single(kind, span, depth)?,
        }
        Ok(())
    }

    /// Writes the value that these occurrences come to. Without any, that is zero or empty.
    fn single(&mut self, kind: Kind, span: Span, depth: usize) -> Result<(), Reason> {
        match (kind, self.stack[span.clone()].last()) {
            (Kind::Message(id), _) => self.message(id, span, depth),
            (_, Some(last)) => self.scalar(kind, last.value),
            (_, None) => self.scalar(kind, Wire::take(kind.wire_type(), &mut &[0; 8][..])?),
        }
    }

    fn array(&mut self, kind: Kind, span: Span, depth: usize) -> Result<(), Reason> {
        self.out.raw("[");
        for at in span {
            match self.stack[at].value {
                Wire::Delimited(mut packed) if kind.wire_type() != DELIMITED => {
                    while !packed.is_empty() {
                        self.out.separate();
                        self.scalar(kind, Wire::take(kind.wire_type(), &mut packed)?)?;
                    }
                }
                _ => {
                    self.out.separate();
                    self.single(kind, at..at + 1, depth)?;
                }
            }
        }
        self.out.raw("]");
        Ok(())
    }

    /// Each `entry` has a key and a value.
    fn map(&mut self, entry: &[Field], span: Span, depth: usize) -> Result<(), Reason> {
        let (base, quote) =
            (self.stack.len(), if matches!(entry[0].kind, Kind::Scalar(Type::String)) { "" } else { "\"" });
        if !matches!(entry[0].kind, Kind::Scalar(ty) if !matches!(ty, Type::Bytes | Type::Float | Type::Double)) {
            return Err("a map's key has a type that none may have".into());
        }
        self.out.raw("{");
        for at in span {
            self.gather(entry, at..at + 1)?;
            self.out.separate();
            self.out.raw(quote);
            self.single(entry[0].kind, self.span(base, 0), depth)?;
            self.out.raw(quote);
            self.out.raw(":");
            self.single(entry[1].kind, self.span(base, 1), depth)?;
            self.stack.truncate(base);
        }
        self.out.raw("}");
        Ok(())
    }

    fn scalar(&mut self, kind: Kind, value: Wire) -> Result<(), Reason> {
        self.out.check_bounds(0)?;
        let (out, zigzag) = (&mut *self.out, |number: u64| (number >> 1) as i64 ^ -((number & 1) as i64));
        match (kind, value) {
            (Kind::Enum(id), Wire::Varint(it)) => match self.schema.enums[id].get(&(it as i32)) {
                Some(symbol) => out.raw(symbol),
                None => out.integer(it as i32),
            },
            (Kind::Scalar(Type::Bool), Wire::Varint(it)) => out.boolean(it != 0),
            (Kind::Scalar(Type::Int32) | Kind::Unknown, Wire::Varint(it)) => out.integer(it as i32),
            (Kind::Scalar(Type::Int64), Wire::Varint(it)) | (Kind::Scalar(Type::Sfixed64), Wire::Fixed64(it)) => {
                out.integer(it as i64);
            }
            (Kind::Scalar(Type::Uint32), Wire::Varint(it)) => out.integer(it as u32),
            (Kind::Scalar(Type::Uint64), Wire::Varint(it)) | (Kind::Scalar(Type::Fixed64), Wire::Fixed64(it)) => {
                out.integer(it)
            }
            (Kind::Scalar(Type::Sint32), Wire::Varint(it)) => out.integer(zigzag(u64::from(it as u32))),
            (Kind::Scalar(Type::Sint64), Wire::Varint(it)) => out.integer(zigzag(it)),
            (Kind::Scalar(Type::Fixed32), Wire::Fixed32(it)) => out.integer(it),
            (Kind::Scalar(Type::Sfixed32), Wire::Fixed32(it)) => out.integer(it as i32),
            (Kind::Scalar(Type::Float), Wire::Fixed32(it)) => out.float(f32::from_bits(it)),
            (Kind::Scalar(Type::Double), Wire::Fixed64(it)) => out.float(f64::from_bits(it)),
            (Kind::Scalar(Type::String), Wire::Delimited(it)) => out.utf8(it)?,
            (Kind::Scalar(Type::Bytes) | Kind::Unknown, Wire::Delimited(it)) => out.bytes(it),
            _ => return Err(OTHER_WIRE_TYPE.into()),
        }
        Ok(())
    }
}

/// The text of a built-in type of date or time, whose fields have these `numbers`.
fn time(meaning: Meaning, numbers: [i64; 4]) -> Option<String> {
    let micros = |seconds: i64, nanos: i64| {
        seconds.checked_mul(1_000_000)?.checked_add(nanos.checked_add(500)?.div_euclid(1000))
    };
    match (meaning, numbers) {
        (Meaning::Timestamp, [seconds, nanos, ..]) => {
            logical::instant(micros(seconds, nanos)?, logical::MICROSECOND_NANOS)
        }
        (Meaning::Duration, [seconds, nanos, ..]) => logical::time(micros(seconds, nanos)?, logical::MICROSECOND_NANOS),
        (Meaning::TimeOfDay, [hours @ 0..=24, minutes @ 0..60, seconds @ 0..=60, nanos]) => {
            logical::time(micros((hours * 60 + minutes) * 60 + seconds, nanos)?, logical::MICROSECOND_NANOS)
        }
        (Meaning::Date, [year @ 1..=9999, month @ 1..=12, day @ 1..=31, _]) => {
            NaiveDate::from_ymd_opt(year as i32, month as u32, day as u32).map(|date| date.to_string())
        }
        _ => None,
    }
}
