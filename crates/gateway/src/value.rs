//! Values as PostgreSQL's clients send and expect them, in parameters, results and `COPY`.
//!
//! The SQL layer knows each type's text form and its limits; the binary forms are here.

use std::fmt::Write as _;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, FixedSizeBinaryArray, PrimitiveArray};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Float32Type, Float64Type, Int16Type, Int32Type, Int64Type,
    TimestampMicrosecondType, UInt32Type,
};
use bytes::{Buf, BufMut, BytesMut};
use seamline_core::{Error, Result, SqlState};
use seamline_sql::{Interval, Lists, Type, Zone, parse_char, print_char};

pub const BAD_ENCODING: SqlState = SqlState::new("22021");
const BAD_BINARY: SqlState = SqlState::new("22P03");

const JSONB_VERSION: u8 = 1;

/// PostgreSQL counts from 2000, and Arrow from 1970.
const DAYS_TO_2000: i32 = 10_957;
const MICROS_TO_2000: i64 = DAYS_TO_2000 as i64 * 86_400_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text = 0,
    Binary = 1,
}

/// A result whose error comes with the index of the value at fault.
type Located<T> = Result<T, (usize, Error)>;

/// A column from its values, of which `None` is NULL.
pub fn read(ty: Type, format: Format, zone: Zone, values: &[Option<&[u8]>]) -> Located<ArrayRef> {
    let parse = |texts: Vec<Option<String>>| ty.parse(texts.iter().map(Option::as_deref));
    let array: ArrayRef = match (format, ty) {
        (Format::Text, _)
        | (_, Type::Character(_) | Type::Text | Type::Varchar(_) | Type::Name | Type::Json | Type::Foreign(_)) => {
            return ty.parse_in(zone, each::<_, Vec<_>>(values, text)?);
        }
        (_, Type::Jsonb) => {
            let versioned = |bytes| text(<[u8]>::strip_prefix(bytes, &[JSONB_VERSION]).ok_or_else(|| malformed(ty))?);
            return ty.parse(each::<_, Vec<_>>(values, versioned)?);
        }
        (_, Type::Array(_) | Type::Vector(_)) => return parse(each(values, |bytes| read_array(ty, bytes))?),
        (_, Type::Uuid) => {
            let values: Vec<_> = each(values, exactly::<16>)?;
            Arc::new(
                FixedSizeBinaryArray::try_from_sparse_iter_with_size(values.into_iter(), 16).expect("16 bytes each"),
            )
        }
        (_, Type::Oid(_)) => fixed::<UInt32Type, _>(values, u32::from_be_bytes)?,
        (_, Type::Numeric | Type::Decimal { .. }) => return parse(each(values, read_numeric)?),
        (_, Type::Interval) => return parse(each(values, |bytes| Ok(read_interval(exactly(bytes)?)))?),
        (_, Type::Char) => return parse(each(values, |bytes| exactly(bytes).map(|[byte]| print_char(byte)))?),
        (_, Type::Boolean) => Arc::new(each::<_, BooleanArray>(values, |bytes| Ok(exactly(bytes)? != [0]))?),
        (_, Type::Bytea) => Arc::new(each::<_, BinaryArray>(values, Ok)?),
        (_, Type::SmallInt) => fixed::<Int16Type, _>(values, i16::from_be_bytes)?,
        (_, Type::Int) => fixed::<Int32Type, _>(values, i32::from_be_bytes)?,
        (_, Type::BigInt | Type::Time) => fixed::<Int64Type, _>(values, i64::from_be_bytes)?,
        (_, Type::Real) => fixed::<Float32Type, _>(values, f32::from_be_bytes)?,
        (_, Type::Double) => fixed::<Float64Type, _>(values, f64::from_be_bytes)?,
        (_, Type::Date) => fixed::<Date32Type, _>(values, |b| i32::from_be_bytes(b).saturating_add(DAYS_TO_2000))?,
        (_, Type::Timestamp | Type::TimestampTz) => {
            fixed::<TimestampMicrosecondType, _>(values, |b| i64::from_be_bytes(b).saturating_add(MICROS_TO_2000))?
        }
    };
    let at_fault = || (0..array.len()).find(|&row| ty.accept(&array.slice(row, 1)).is_err()).unwrap_or(0);
    ty.accept(&array).map_err(|error| (at_fault(), error))
}

/// One value of a column.
#[derive(Clone, Copy)]
pub struct Value<'a> {
    pub ty: Type,
    pub array: &'a dyn Array,
    pub row: usize,
}

/// Appends a value that is not NULL. `scratch` saves an allocation for each value.
fn write(value: Value, format: Format, zone: Zone, scratch: &mut String, out: &mut BytesMut) {
    let Value { ty, array, row } = value;
    scratch.clear();
    match (format, ty) {
        (_, Type::Text | Type::Varchar(_) | Type::Name | Type::Json | Type::Foreign(_)) => {
            out.put_slice(array.as_string::<i32>().value(row).as_bytes())
        }
        (Format::Text, _) | (_, Type::Character(_)) => {
            ty.print_in(zone, array, row, scratch);
            out.put_slice(scratch.as_bytes());
        }
        (_, Type::Numeric | Type::Decimal { .. }) => {
            ty.print(array, row, scratch);
            write_numeric(scratch, out);
        }
        (_, Type::Interval) => {
            let Interval { months, days, micros } = Interval::decode(array.as_binary::<i64>().value(row));
            out.put_i64(micros);
            out.put_i32(days);
            out.put_i32(months);
        }
        (_, Type::Char) => out.put_u8(parse_char(array.as_string::<i32>().value(row))),
        (_, Type::Boolean) => out.put_u8(array.as_boolean().value(row).into()),
        (_, Type::Jsonb) => {
            out.put_u8(JSONB_VERSION);
            write(value, Format::Text, zone, scratch, out);
        }
        (_, Type::Array(element) | Type::Vector(element)) => {
            let values = Lists::new(ty, &array.slice(row, 1)).expect("a stored array").values;
            let header = [!values.is_empty() as u32, (values.null_count() > 0).into(), element.ty().oid()];
            let bounds = [values.len() as u32, matches!(ty, Type::Array(_)).into()];
            header
                .into_iter()
                .chain(bounds.into_iter().filter(|_| !values.is_empty()))
                .for_each(|word| out.put_u32(word));
            for row in 0..values.len() {
                write_sized(Value { ty: element.ty(), array: &values, row }, format, zone, scratch, out);
            }
        }
        (_, Type::Oid(_)) => out.put_u32(array.as_primitive::<Int64Type>().value(row) as u32),
        (_, Type::Bytea | Type::Uuid) => out.put_slice(array.as_binary::<i32>().value(row)),
        (_, Type::SmallInt) => out.put_i16(array.as_primitive::<Int16Type>().value(row)),
        (_, Type::Int) => out.put_i32(array.as_primitive::<Int32Type>().value(row)),
        (_, Type::BigInt | Type::Time) => out.put_i64(array.as_primitive::<Int64Type>().value(row)),
        (_, Type::Real) => out.put_f32(array.as_primitive::<Float32Type>().value(row)),
        (_, Type::Double) => out.put_f64(array.as_primitive::<Float64Type>().value(row)),
        (_, Type::Date) => out.put_i32(array.as_primitive::<Date32Type>().value(row).saturating_sub(DAYS_TO_2000)),
        (_, Type::Timestamp | Type::TimestampTz) => {
            out.put_i64(array.as_primitive::<TimestampMicrosecondType>().value(row).saturating_sub(MICROS_TO_2000));
        }
    }
}

/// Appends the length of a value and the value, or -1 for NULL.
pub fn write_sized(value: Value, format: Format, zone: Zone, scratch: &mut String, out: &mut BytesMut) {
    if value.array.is_null(value.row) {
        out.put_i32(-1);
    } else {
        put_with_length(out, 0, |out| write(value, format, zone, scratch, out));
    }
}

/// Writes a body after its length, to which `extra` is added.
pub fn put_with_length(out: &mut BytesMut, extra: usize, body: impl FnOnce(&mut BytesMut)) {
    out.put_i32(0);
    let start = out.len();
    body(out);
    let len = i32::try_from(out.len() - start + extra).expect("a row of less than 2 GiB");
    out[start - 4..start].copy_from_slice(&len.to_be_bytes());
}

/// The text in `bytes`, if PostgreSQL could hold it.
pub fn text(bytes: &[u8]) -> Result<&str> {
    let text = str::from_utf8(bytes).ok().filter(|_| !bytes.contains(&0));
    text.ok_or_else(|| BAD_ENCODING.error("invalid byte sequence for encoding \"UTF8\""))
}

fn each<'a, T, C: FromIterator<Option<T>>>(
    values: &[Option<&'a [u8]>],
    read: impl Fn(&'a [u8]) -> Result<T>,
) -> Located<C> {
    let values = values.iter().enumerate().map(|(row, value)| value.map(&read).transpose().map_err(|e| (row, e)));
    // Arrow's builders want to know the length.
    Ok(values.collect::<Located<Vec<_>>>()?.into_iter().collect())
}

fn fixed<T: ArrowPrimitiveType, const N: usize>(
    values: &[Option<&[u8]>],
    read: impl Fn([u8; N]) -> T::Native,
) -> Located<ArrayRef> {
    let values: Vec<_> = each(values, |bytes| exactly(bytes).map(&read))?;
    Ok(Arc::new(PrimitiveArray::<T>::from_iter(values)))
}

fn exactly<const N: usize>(bytes: &[u8]) -> Result<[u8; N]> {
    let wrong_size = |_| format!("incorrect binary data format: {} bytes where {N} were expected", bytes.len());
    bytes.try_into().map_err(wrong_size).map_err(|message| BAD_BINARY.error(message))
}

fn malformed(ty: Type) -> Error {
    BAD_BINARY.error(format!("incorrect binary data format for type {ty}"))
}

/// The number of dimensions, a flag and the elements' type; the length and start of each dimension; the elements.
fn read_array(ty: Type, mut bytes: &[u8]) -> Result<String> {
    let (element, word) =
        (ty.element().expect("an array"), |bytes: &mut &[u8]| bytes.try_get_i32().map_err(|_| malformed(ty)));
    let (dimensions, _, oid) = (word(&mut bytes)?, word(&mut bytes)?, word(&mut bytes)?);
    let (count, start) = if dimensions == 0 { (0, 1) } else { (word(&mut bytes)?, word(&mut bytes)?) };
    if dimensions > 1 || start != 1 && matches!(ty, Type::Array(_)) {
        return Err(SqlState::NOT_SUPPORTED.error("an array with bounds or more than one dimension is not supported"));
    }
    let mut items = Vec::new();
    for _ in 0..count {
        let length = usize::try_from(word(&mut bytes)?).ok();
        items.push(length.map(|length| bytes.split_off(..length).ok_or_else(|| malformed(ty))).transpose()?);
    }
    if !bytes.is_empty() || Type::from_oid(oid as u32) != Some(element) {
        return Err(malformed(ty));
    }
    ty.array_of(&read(element, Format::Binary, Zone::UTC, &items).map_err(|(_, error)| error)?)
}

fn read_interval(bytes: [u8; 16]) -> String {
    let mut bytes = &bytes[..];
    Interval { micros: bytes.get_i64(), days: bytes.get_i32(), months: bytes.get_i32() }.to_string()
}

// A binary numeric is four words (how many digits, the power of the first, the sign, the scale), then its digits,
// each a word in base 10,000.
const POSITIVE: u16 = 0;
const NEGATIVE: u16 = 0x4000;
const NOT_FINITE: [(u16, &str); 3] = [(0xC000, "NaN"), (0xD000, "Infinity"), (0xF000, "-Infinity")];

fn read_numeric(bytes: &[u8]) -> Result<String> {
    let invalid = || malformed(Type::Numeric);
    let (words, []) = bytes.as_chunks() else { return Err(invalid()) };
    let words: Vec<u16> = words.iter().map(|&word| u16::from_be_bytes(word)).collect();
    let [count, power, sign, scale, ref digits @ ..] = words[..] else { return Err(invalid()) };
    if let Some((_, name)) = NOT_FINITE.iter().find(|(code, _)| *code == sign) {
        return Ok((*name).into());
    }
    let in_range = [POSITIVE, NEGATIVE].contains(&sign) && scale < 0x4000 && digits.iter().all(|&d| d < 10_000);
    if !in_range || digits.len() != usize::from(count) {
        return Err(invalid());
    }
    let first = i32::from(power as i16);
    let mut text = String::from(if sign == NEGATIVE { "-" } else { "" });
    for power in (-i32::from(scale.div_ceil(4))..=first.max(0)).rev() {
        let digit = usize::try_from(first - power).ok().and_then(|index| digits.get(index)).unwrap_or(&0);
        write!(text, "{}{digit:04}", if power == -1 { "." } else { "" }).expect("writing to memory");
    }
    text.truncate(text.len() - usize::from(scale.next_multiple_of(4) - scale));
    Ok(text)
}

fn write_numeric(text: &str, out: &mut BytesMut) {
    if let Some(&(sign, _)) = NOT_FINITE.iter().find(|(_, name)| *name == text) {
        return [0, 0, sign, 0].into_iter().for_each(|word| out.put_u16(word));
    }
    let (sign, magnitude) = text.strip_prefix('-').map_or((POSITIVE, text), |rest| (NEGATIVE, rest));
    let (whole, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    let number = |decimals: &[u8]| decimals.iter().fold(0, |n, decimal| n * 10 + u16::from(decimal - b'0'));
    let before = whole.as_bytes().rchunks(4).rev().map(number);
    let after = fraction.as_bytes().chunks(4).map(|decimals| number(decimals) * 10u16.pow(4 - decimals.len() as u32));
    let digits: Vec<u16> = before.chain(after).collect();
    let start = digits.iter().position(|&digit| digit != 0).unwrap_or(0);
    let end = digits.iter().rposition(|&digit| digit != 0).map_or(0, |last| last + 1);
    let power = whole.len().div_ceil(4) as i32 - 1 - start as i32;
    let header = [(end - start) as u16, power as u16, sign, fraction.len() as u16];
    header.iter().chain(&digits[start..end]).for_each(|&word| out.put_u16(word));
}

/// What a column whose rows share their bytes will take once each has its own. Other columns hardly grow.
pub fn unpacked_bytes(values: &ArrayRef) -> usize {
    match values.data_type() {
        DataType::Null => values.len().saturating_mul(size_of::<u64>()),
        DataType::Utf8View => values.as_string_view().lengths().map(|len| len as usize).sum(),
        DataType::BinaryView => values.as_binary_view().lengths().map(|len| len as usize).sum(),
        // An element takes a few bytes in a stored array, even if it is one bit here.
        DataType::List(_) => {
            let elements = values.as_list::<i32>().values();
            unpacked_bytes(elements).max(elements.len().saturating_mul(size_of::<u32>()))
        }
        // As JSON, each value of a struct repeats the names of its fields.
        DataType::Struct(fields) => {
            let names = fields.iter().map(|it| it.name().len() + size_of::<u64>()).sum::<usize>();
            values.as_struct().columns().iter().map(unpacked_bytes).sum::<usize>() + values.len().saturating_mul(names)
        }
        DataType::Map(..) => unpacked_bytes(&(Arc::new(values.as_map().entries().clone()) as ArrayRef)),
        DataType::Dictionary(..) if !values.as_any_dictionary().values().is_empty() => {
            let strings = values.as_any_dictionary().values().as_string::<i32>();
            values.as_any_dictionary().normalized_keys().into_iter().map(|key| strings.value(key).len()).sum()
        }
        _ => 0,
    }
}
