//! Arrow's structs, maps and lists as `jsonb`, a level at a time and without any JSON text in between.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, FieldRef};
use recursive::recursive;
use seamline_core::Result;

use super::binary::{key_order, write_array, write_container, write_object};
use super::parse::number;
use super::{Document, Jsonb, Kind, parse_jsonb};
use crate::value::Type;
use crate::value::rows::check_column;

const NULL: Jsonb = Jsonb(&[Kind::Null as u8, b'n', b'u', b'l', b'l']);

/// Gives values that aren't nested as a column of some SQL type.
type Leaves = fn(&ArrayRef) -> Result<(Type, ArrayRef)>;

/// A column of `jsonb`. The values within are as `to_jsonb` gives them, and a map's keys become strings.
pub fn jsonb_of_nested(values: &ArrayRef, leaves: Leaves) -> Result<ArrayRef> {
    Ok(Arc::new(column(values, leaves)?))
}

#[recursive]
fn column(values: &ArrayRef, leaves: Leaves) -> Result<BinaryArray> {
    // A slice of lists has the parts of all.
    let reached = |parts: &ArrayRef, offsets: &OffsetBuffer<i32>| {
        column(&parts.slice(offsets[0] as usize, (offsets[offsets.len() - 1] - offsets[0]) as usize), leaves)
    };
    match values.data_type() {
        DataType::Struct(fields) => {
            let member = |(field, values): (&FieldRef, _)| {
                Ok((Jsonb::string(Type::Text.fit(field.name())?), column(values, leaves)?))
            };
            let members = fields.iter().zip(values.as_struct().columns()).rev().map(member);
            let mut members = members.collect::<Result<Vec<_>>>()?;
            members.sort_by(|a, b| key_order(&a.0, &b.0));
            members.dedup_by(|a, b| a.0 == b.0);
            build(values, |row, out| {
                let parts = members.iter().map(|it| Jsonb(&it.0)).chain(members.iter().map(|it| part(&it.1, row)));
                write_container(Kind::Object, parts, out)
            })
        }
        DataType::List(_) => {
            let lists = values.as_list::<i32>();
            let elements = reached(lists.values(), lists.offsets())?;
            build(values, |row, out| write_array(range(lists.offsets(), row).map(|at| part(&elements, at)), out))
        }
        DataType::Map(..) => {
            let (maps, offsets) = (values.as_map(), values.as_map().offsets());
            let (keys, members) = (as_strings(reached(maps.keys(), offsets)?)?, reached(maps.values(), offsets)?);
            build(values, |row, out| {
                write_object(range(offsets, row).map(|at| (part(&keys, at), part(&members, at))), out)
            })
        }
        _ => leaves(values).and_then(|(ty, values)| scalars(ty, &values)),
    }
}

fn scalars(ty: Type, values: &ArrayRef) -> Result<BinaryArray> {
    let (strings, mut text) = (values.as_string_opt::<i32>().filter(|_| ty == Type::Text), String::new());
    build(values, |row, out| {
        text.clear();
        if let Some(strings) = strings {
            push(Kind::String, strings.value(row), out);
        } else if ty.is_number() {
            ty.print(values, row, &mut text);
            match number(&text) {
                Ok(digits) => push(Kind::Number, &digits, out),
                // NaN, or infinity.
                Err(_) => push(Kind::String, &text, out),
            }
        } else {
            ty.print_json(values, row, &mut text)?;
            out.extend(parse_jsonb(&text)?);
        }
        Ok(())
    })
}

fn as_strings(keys: BinaryArray) -> Result<BinaryArray> {
    if (0..keys.len()).all(|at| part(&keys, at).kind() == Kind::String) {
        return Ok(keys);
    }
    build(&keys, |at, out| part(&keys, at).unquoted().map(|text| push(Kind::String, &text, out)))
}

/// A column with the NULLs of `like`, whose other values `write` appends.
fn build(like: &dyn Array, mut write: impl FnMut(usize, &mut Vec<u8>) -> Result<()>) -> Result<BinaryArray> {
    let (nulls, mut bytes, mut ends) = (like.logical_nulls(), Vec::new(), Vec::with_capacity(like.len() + 1));
    ends.push(0);
    for row in 0..like.len() {
        if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
            write(row, &mut bytes)?;
        }
        check_column(bytes.len())?;
        ends.push(bytes.len() as i32);
    }
    Ok(BinaryArray::new(OffsetBuffer::new(ends.into()), bytes.into(), nulls))
}

fn push(kind: Kind, text: &str, out: &mut Vec<u8>) {
    out.push(kind as u8);
    out.extend_from_slice(text.as_bytes());
}

/// Within a value, a NULL is JSON's null.
fn part(parts: &BinaryArray, index: usize) -> Jsonb<'_> {
    if parts.is_null(index) { NULL } else { Jsonb(parts.value(index)) }
}

/// The indices of a row's parts, among those that the `offsets` reach.
fn range(offsets: &OffsetBuffer<i32>, row: usize) -> Range<usize> {
    (offsets[row] - offsets[0]) as usize..(offsets[row + 1] - offsets[0]) as usize
}
