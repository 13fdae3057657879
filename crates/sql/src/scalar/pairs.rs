//! A key and a value as one string of bytes that sorts by the key, and then by the value. So `arg_max` is a `max` of such pairs.
//!
//! An integer is written with its highest byte first, and its sign bit flipped. A key that is a string has each zero followed by
//! 255, and ends with two zeros, so that no key is the start of another. After the value come a zero, and four bytes with the key's length.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{ArrowNativeType, BinaryType, DataType};
use seamline_core::Result;

use crate::value::Type;
use crate::value::rows::{Output, Rows, length, reader, write_bytes};

/// Appends the value of a row, unless that is NULL.
type Writer<'a> = Box<dyn Fn(usize, &mut Vec<u8>) -> Option<()> + 'a>;

/// Floats must have become their ranks.
fn writer(column: &ArrayRef, is_key: bool) -> Writer<'_> {
    macro_rules! integers {
        ($integer:ty) => {{
            let read = reader::<$integer>(column);
            Box::new(move |row, out| read(row).map(|it| out.extend((it ^ <$integer>::MIN).to_be_bytes())))
        }};
    }
    let string = move |bytes: &[u8], out: &mut Vec<u8>| {
        if !is_key {
            return out.extend(bytes);
        }
        for run in bytes.split(|&byte| byte == 0) {
            out.extend(run);
            out.extend([0, u8::MAX]);
        }
        *out.last_mut().expect("at least one run") = 0;
    };
    match (column.data_type(), column.data_type().primitive_width()) {
        (_, Some(2)) => integers!(i16),
        (_, Some(4)) => integers!(i32),
        (_, Some(8)) => integers!(i64),
        (_, Some(_)) => integers!(i128),
        (DataType::Boolean, _) => {
            let read = reader::<bool>(column);
            Box::new(move |row, out| read(row).map(|it| out.push(it.into())))
        }
        (DataType::Utf8, _) => {
            let read = reader::<&str>(column);
            Box::new(move |row, out| read(row).map(|it| string(it.as_bytes(), out)))
        }
        _ => {
            let read = reader::<&[u8]>(column);
            Box::new(move |row, out| read(row).map(|it| string(it, out)))
        }
    }
}

/// The pair of each key and value, or NULL if either is.
pub fn pack(Rows(columns, _): Rows) -> Result<ArrayRef> {
    let (key, value) = (writer(&columns[0], true), writer(&columns[1], false));
    let is_whole = |row: &usize| columns.iter().all(|it| it.is_valid(if it.len() == 1 { 0 } else { *row }));
    write_bytes::<BinaryType, _>((0..length(columns)).map(|row| Ok(Some(row).filter(is_whole))), |row, out| {
        let start = out.len();
        key(row, out);
        let key_bytes = (out.len() - start) as u32;
        value(row, out);
        // A zero first, so that a text sorts before those that it is the start of.
        out.push(0);
        out.extend(key_bytes.to_be_bytes());
        Ok(())
    })
}

/// The value of each pair.
pub fn value_of(Rows(columns, ty): Rows) -> Result<ArrayRef> {
    fn integers<'a, T: ArrowNativeType + Output, const N: usize>(
        values: impl Iterator<Item = Option<&'a [u8]>>,
        ty: Type,
        read: impl Fn([u8; N]) -> T,
    ) -> Result<ArrayRef> {
        T::collect(ty, values.map(|value| Ok(value.map(|bytes| read(bytes.try_into().expect("its width"))))))
    }
    let values = columns[0].as_binary::<i32>().iter().map(|pair| {
        let (rest, key_bytes) = pair?.split_last_chunk().expect("a pair");
        Some(&rest[u32::from_be_bytes(*key_bytes) as usize..rest.len() - 1])
    });
    match (ty.data_type(), ty.data_type().primitive_width()) {
        (_, Some(2)) => integers(values, ty, |it| i16::from_be_bytes(it) ^ i16::MIN),
        (_, Some(4)) => integers(values, ty, |it| i32::from_be_bytes(it) ^ i32::MIN),
        (_, Some(8)) => integers(values, ty, |it| i64::from_be_bytes(it) ^ i64::MIN),
        (_, Some(_)) => integers(values, ty, |it| i128::from_be_bytes(it) ^ i128::MIN),
        (DataType::Boolean, _) => bool::collect(ty, values.map(|value| Ok(value.map(|bytes| bytes == [1])))),
        (strings, _) => Ok(cast(&<&[u8]>::collect(ty, values.map(Ok))?, &strings)?),
    }
}
