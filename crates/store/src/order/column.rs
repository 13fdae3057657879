//! Every column type, seen as one of two: integers or byte strings.

use std::cmp::Ordering;

use arrow::array::{ArrayRef, AsArray, BinaryArray, LargeBinaryArray, StringArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use arrow::downcast_primitive_array;
use seamline_core::plan::SortKey;

/// A column in a given direction.
pub(crate) struct Column<'a> {
    values: Values<'a>,
    pub nulls: Option<&'a NullBuffer>,
    pub descending: bool,
    pub nulls_first: bool,
}

enum Values<'a> {
    Bool(&'a BooleanBuffer),
    I16(&'a [i16]),
    I32(&'a [i32]),
    I64(&'a [i64]),
    I128(&'a [i128]),
    F32(&'a [i32]),
    F64(&'a [i64]),
    Text(&'a StringArray),
    Binary(&'a BinaryArray),
    LargeBinary(&'a LargeBinaryArray),
}

/// The integer that sorts where the float with these bits does. It is its own inverse.
pub(super) fn float_order(bits: i64) -> i64 {
    bits ^ ((bits >> 63) & i64::MAX)
}

impl<'a> Column<'a> {
    pub fn new(columns: &'a [ArrayRef], by: SortKey) -> Self {
        let array = columns[by.column].as_ref();
        let values = match array.data_type() {
            DataType::Boolean => Values::Bool(array.as_boolean().values()),
            DataType::Utf8 => Values::Text(array.as_string()),
            DataType::Binary => Values::Binary(array.as_binary()),
            DataType::LargeBinary => Values::LargeBinary(array.as_binary()),
            data_type => {
                let bytes = downcast_primitive_array!(
                    array => array.values().inner(),
                    other => panic!("{other} has no order")
                );
                match (data_type.is_floating(), data_type.primitive_width()) {
                    (false, Some(2)) => Values::I16(bytes.typed_data()),
                    (false, Some(4)) => Values::I32(bytes.typed_data()),
                    (false, Some(8)) => Values::I64(bytes.typed_data()),
                    (false, Some(16)) => Values::I128(bytes.typed_data()),
                    (true, Some(4)) => Values::F32(bytes.typed_data()),
                    (true, Some(8)) => Values::F64(bytes.typed_data()),
                    _ => panic!("{data_type} has no order"),
                }
            }
        };
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        Self { values, nulls, descending: by.descending, nulls_first: by.nulls_first }
    }

    /// How many bytes its integers need, or `None` for byte strings.
    pub fn width(&self) -> Option<usize> {
        match self.values {
            Values::Bool(_) => Some(1),
            Values::I16(_) => Some(2),
            Values::I32(_) | Values::F32(_) => Some(4),
            Values::I64(_) | Values::F64(_) => Some(8),
            Values::I128(_) => Some(16),
            Values::Text(_) | Values::Binary(_) | Values::LargeBinary(_) => None,
        }
    }

    #[inline]
    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.is_some_and(|nulls| nulls.is_null(row))
    }

    #[inline(always)]
    pub fn integer(&self, row: usize) -> i128 {
        match self.values {
            Values::Bool(values) => values.value(row).into(),
            Values::I16(values) => values[row].into(),
            Values::I32(values) => values[row].into(),
            Values::I64(values) => values[row].into(),
            Values::I128(values) => values[row],
            Values::F32(bits) => (float_order(i64::from(bits[row]) << 32) >> 32).into(),
            Values::F64(bits) => float_order(bits[row]).into(),
            _ => unreachable!("a byte string"),
        }
    }

    #[inline(always)]
    pub fn bytes(&self, row: usize) -> &'a [u8] {
        match self.values {
            Values::Text(values) => values.value(row).as_bytes(),
            Values::Binary(values) => values.value(row),
            Values::LargeBinary(values) => values.value(row),
            _ => unreachable!("an integer"),
        }
    }

    #[inline]
    pub fn compare(&self, row: usize, other: &Self, other_row: usize) -> Ordering {
        let (null, other_null) = (self.is_null(row), other.is_null(other_row));
        if null || other_null {
            return if self.nulls_first { other_null.cmp(&null) } else { null.cmp(&other_null) };
        }
        let order = match (&self.values, &other.values) {
            (Values::I32(ours), Values::I32(theirs)) => ours[row].cmp(&theirs[other_row]),
            (Values::I64(ours), Values::I64(theirs)) => ours[row].cmp(&theirs[other_row]),
            _ if self.width().is_some() => self.integer(row).cmp(&other.integer(other_row)),
            _ => self.bytes(row).cmp(other.bytes(other_row)),
        };
        if self.descending { order.reverse() } else { order }
    }

    /// Folds each row into its hash. Hashes pick partitions, so this is part of the stored format.
    pub fn hash_into(&self, hashes: &mut [u64]) {
        let width = self.width();
        for (row, hash) in hashes.iter_mut().enumerate() {
            *hash = match width {
                _ if self.is_null(row) => mix(*hash, 0x6e75_6c6c),
                Some(16) => mix(mix(*hash, self.integer(row) as u64), (self.integer(row) >> 64) as u64),
                Some(_) => mix(*hash, self.integer(row) as u64),
                None => {
                    let (words, tail) = self.bytes(row).as_chunks();
                    let tail = tail.iter().fold(1, |word, &byte| word << 8 | u64::from(byte));
                    mix(words.iter().fold(*hash, |hash, word| mix(hash, u64::from_le_bytes(*word))), tail)
                }
            };
        }
    }
}

#[inline]
fn mix(hash: u64, word: u64) -> u64 {
    let fold = |value: u64, by: u64| {
        let product = u128::from(value) * u128::from(by);
        product as u64 ^ (product >> 64) as u64
    };
    fold(fold(hash ^ word ^ 0x2545_f491_4f6c_dd1d, 0x9e37_79b9_7f4a_7c15), 0xd6e8_feb8_6659_fd93)
}
