//! Every column type, packed or not, seen as one of two: integers or byte strings.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::hint::select_unpredictable;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, GenericByteArray, LargeBinaryArray, StringArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, ByteArrayType, DataType};
use arrow::downcast_primitive_array;
use seamline_core::dictionary;
use seamline_core::plan::SortKey;

use crate::packed::{Dictionary, Integers, Prefix, Strings};
use crate::wide::wide;

/// A column in a given direction.
pub(crate) struct Column<'a> {
    pub values: Values<'a>,
    /// How many bytes its integers need, or `None` for byte strings.
    pub width: Option<usize>,
    pub nulls: Option<&'a NullBuffer>,
    pub descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Values<'a> {
    /// A column that wasn't read. All its rows are equal.
    Unread,
    Bool(&'a BooleanBuffer),
    I16(&'a [i16]),
    I32(&'a [i32]),
    I64(&'a [i64]),
    I128(&'a [i128]),
    F32(&'a [i32]),
    F64(&'a [i64]),
    Packed(Integers<'a>),
    /// The high ones, then the low ones.
    PackedHalves(Integers<'a>, Integers<'a>),
    Text(&'a StringArray),
    /// Codes into a dictionary.
    EncodedText(&'a [u32], &'a StringArray),
    Binary(&'a BinaryArray),
    LargeBinary(&'a LargeBinaryArray),
    PackedStrings(Strings<'a>),
}

/// The integer that sorts where the float with these bits does. It is its own inverse.
pub(crate) fn float_order(bits: i64) -> i64 {
    bits ^ ((bits >> 63) & i64::MAX)
}

impl<'a> Values<'a> {
    #[inline(always)]
    pub fn integer(&self, row: usize) -> i128 {
        match *self {
            Self::Unread => 0,
            Self::Bool(values) => values.value(row).into(),
            Self::I16(values) => values[row].into(),
            Self::I32(values) => values[row].into(),
            Self::I64(values) => values[row].into(),
            Self::I128(values) => values[row],
            Self::F32(bits) => (float_order(i64::from(bits[row]) << 32) >> 32).into(),
            Self::F64(bits) => float_order(bits[row]).into(),
            Self::Packed(values) => values.get(row).into(),
            Self::PackedHalves(high, low) => i128::from(high.get(row)) << 64 | i128::from(low.get(row) as u64),
            _ => unreachable!("a byte string"),
        }
    }

    #[inline(always)]
    pub fn bytes(&self, row: usize) -> &'a [u8] {
        match *self {
            Self::Text(values) => values.value(row).as_bytes(),
            Self::EncodedText(codes, entries) => entries.value(codes[row] as usize).as_bytes(),
            Self::Binary(values) => values.value(row),
            Self::LargeBinary(values) => values.value(row),
            Self::PackedStrings(values) => values.get(row),
            _ => unreachable!("an integer"),
        }
    }
}

impl<'a> Column<'a> {
    pub fn new(columns: &'a [ArrayRef], by: SortKey) -> Self {
        let array = columns[by.column].as_ref();
        let values = match array.data_type() {
            DataType::Null => Values::Unread,
            DataType::Boolean => Values::Bool(array.as_boolean().values()),
            DataType::Utf8 => Values::Text(array.as_string()),
            DataType::Binary => Values::Binary(array.as_binary()),
            DataType::LargeBinary => Values::LargeBinary(array.as_binary()),
            DataType::Dictionary(..) => {
                let encoded = dictionary::as_encoded(array).expect("codes of 32 bits");
                Values::EncodedText(encoded.keys().values(), encoded.values().as_string())
            }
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
        Self::of(values, array.data_type(), array.nulls().filter(|nulls| nulls.null_count() > 0), by)
    }

    pub fn of(values: Values<'a>, data_type: &DataType, nulls: Option<&'a NullBuffer>, by: SortKey) -> Self {
        let width =
            data_type.primitive_width().or(matches!(data_type, DataType::Boolean | DataType::Null).then_some(1));
        Self { values, width, nulls, descending: by.descending, nulls_first: by.nulls_first }
    }

    /// Its values, if they are packed integers without NULLs.
    #[inline]
    pub fn as_integers(&self) -> Option<Integers<'a>> {
        if let (Values::Packed(integers), None) = (self.values, self.nulls) { Some(integers) } else { None }
    }

    #[inline]
    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.is_some_and(|nulls| nulls.is_null(row))
    }

    /// Calls `visit` with the string of each row, or an empty one for NULL, until it says to stop.
    #[inline]
    pub fn try_strings(
        &self,
        mut rows: impl Iterator<Item = usize>,
        mut visit: impl FnMut(Prefix<'a>) -> bool,
    ) -> bool {
        match self.adjacent_strings() {
            Some((offsets, buffer)) => rows.all(|row| visit(Prefix::between(buffer, offsets[row], offsets[row + 1]))),
            None => rows.all(|row| visit(self.string(row))),
        }
    }

    /// The same, with each string's code in `dictionary` in its place.
    #[inline]
    pub fn try_codes(
        &self,
        mut rows: impl Iterator<Item = usize>,
        dictionary: &mut Dictionary<'a>,
        mut visit: impl FnMut(u32, &Dictionary) -> bool,
    ) -> bool {
        let Values::EncodedText(own, entries) = self.values else {
            return self.try_strings(rows, |string| visit(dictionary.code(string), dictionary));
        };
        let mut codes = vec![None; entries.len() + 1];
        rows.all(|row| {
            let entry = if self.is_null(row) { entries.len() } else { own[row] as usize };
            let code = codes[entry].get_or_insert_with(|| dictionary.code(self.string(row)));
            visit(*code, dictionary)
        })
    }

    /// Something about the string of each row.
    #[inline]
    pub fn map_strings<T>(
        &self,
        rows: impl ExactSizeIterator<Item = usize>,
        mut of: impl FnMut(Prefix<'a>) -> T,
    ) -> Vec<T> {
        if let Some((offsets, buffer)) = self.adjacent_strings() {
            return rows.map(|row| of(Prefix::between(buffer, offsets[row], offsets[row + 1]))).collect();
        }
        rows.map(|row| of(self.string(row))).collect()
    }

    /// The string of a row, or an empty one for NULL. In an ordinary array the rest of the buffer follows it, so that its words are
    /// read whole, and no branch depends on its length or on whether it is NULL.
    #[inline(always)]
    fn string(&self, row: usize) -> Prefix<'a> {
        #[inline(always)]
        fn in_buffer<T: ByteArrayType>(values: &GenericByteArray<T>, row: usize) -> Prefix<'_> {
            let [start, end] = [row, row + 1].map(|at| values.value_offsets()[at].as_usize());
            Prefix { buffer: &values.value_data()[start..], len: end - start }
        }
        let string = match self.values {
            Values::Text(values) => in_buffer(values, row),
            Values::Binary(values) => in_buffer(values, row),
            Values::LargeBinary(values) => in_buffer(values, row),
            values => {
                let buffer = if self.is_null(row) { &[] } else { values.bytes(row) };
                return Prefix { buffer, len: buffer.len() };
            }
        };
        Prefix { len: select_unpredictable(self.is_null(row), 0, string.len), ..string }
    }

    /// Its offsets and its bytes, if it is an ordinary array of strings without NULLs.
    #[inline]
    fn adjacent_strings(&self) -> Option<(&'a [i32], &'a [u8])> {
        match (self.values, self.nulls) {
            (Values::Text(values), None) => Some((values.value_offsets(), values.value_data())),
            (Values::Binary(values), None) => Some((values.value_offsets(), values.value_data())),
            _ => None,
        }
    }

    /// The low 64 bits of its integers, of which there are `len`.
    pub fn low_halves(&self, len: usize) -> Cow<'a, [i64]> {
        // The common types get loops of their own.
        Cow::Owned(match self.values {
            Values::I64(values) => return Cow::Borrowed(values),
            Values::I32(values) => values.iter().map(|&value| value.into()).collect(),
            Values::I128(values) => values.iter().map(|&value| value as i64).collect(),
            Values::I16(values) => values.iter().map(|&value| value.into()).collect(),
            Values::F64(bits) => bits.iter().map(|&bits| float_order(bits)).collect(),
            values => (0..len).map(|row| values.integer(row) as i64).collect(),
        })
    }

    /// Those of some rows.
    pub fn low_halves_at(&self, rows: &[u32]) -> Vec<i64> {
        let rows = rows.iter().map(|&row| row as usize);
        match self.values {
            Values::I32(values) => rows.map(|row| values[row].into()).collect(),
            Values::I64(values) => rows.map(|row| values[row]).collect(),
            Values::I128(values) => rows.map(|row| values[row] as i64).collect(),
            values => rows.map(|row| values.integer(row) as i64).collect(),
        }
    }

    /// Their high 64 bits, unless all fit in the low ones.
    pub fn high_halves(&self) -> Option<Vec<i64>> {
        let Values::I128(values) = self.values else { return None };
        (!all_fit_64_bits(values)).then(|| values.iter().map(|&value| (value >> 64) as i64).collect())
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
            (ours, theirs) if self.width.is_some() => ours.integer(row).cmp(&theirs.integer(other_row)),
            (ours, theirs) => compare_strings(ours.bytes(row), theirs.bytes(other_row)),
        };
        if self.descending { order.reverse() } else { order }
    }

    /// Whether the two rows of each of some `pairs` are equal.
    #[inline]
    pub fn are_all_equal(&self, mut pairs: impl Iterator<Item = [usize; 2]>) -> bool {
        let Some((offsets, buffer)) = self.adjacent_strings() else {
            return pairs.all(|[row, other]| self.compare(row, self, other).is_eq());
        };
        let string = |row: usize| &buffer[offsets[row] as usize..offsets[row + 1] as usize];
        pairs.all(|[row, other]| are_same_bytes(string(row), string(other)))
    }

    /// A row's abbreviated key: a number that never falls as rows rise in this column's order. Different rows may share one.
    #[inline]
    pub fn abbreviated(&self, row: usize) -> i64 {
        if self.is_null(row) {
            return if self.nulls_first { i64::MIN } else { i64::MAX };
        }
        let rising = match (self.values, self.width) {
            (Values::Packed(values), _) => values.get(row),
            (values, Some(_)) => values.integer(row).clamp(i64::MIN.into(), i64::MAX.into()) as i64,
            (values, None) => {
                let buffer = values.bytes(row);
                Prefix { buffer, len: buffer.len() }.word(0) as i64 ^ i64::MIN
            }
        };
        if self.descending { !rising } else { rising }
    }

    /// The abbreviated keys of its rows, of which there are `len`.
    pub fn all_abbreviated(&self, len: usize) -> Vec<i64> {
        let flip = -i64::from(self.descending);
        match self.nulls.is_none() && self.width.is_some() && self.high_halves().is_none() {
            true => self.low_halves(len).iter().map(|value| value ^ flip).collect(),
            false => (0..len).map(|row| self.abbreviated(row)).collect(),
        }
    }

    /// Marks each row that differs from the one before it.
    pub fn mark_changes(&self, changed: &mut [bool]) {
        fn mark<T: PartialEq>(changed: &mut [bool], values: &[T]) {
            changed
                .iter_mut()
                .skip(1)
                .zip(values.windows(2))
                .for_each(|(changed, pair)| *changed |= pair[0] != pair[1]);
        }
        match (self.values, self.nulls) {
            (Values::I32(values), None) => mark(changed, values),
            (Values::I64(values), None) => mark(changed, values),
            _ if let Some((offsets, buffer)) = self.adjacent_strings() => {
                for (changed, ends) in changed.iter_mut().skip(1).zip(offsets.windows(3)) {
                    let [before, string] = [0, 1].map(|at| &buffer[ends[at] as usize..ends[at + 1] as usize]);
                    *changed = *changed || !are_same_bytes(before, string);
                }
            }
            _ => (1..changed.len())
                .for_each(|row| changed[row] = changed[row] || self.compare(row - 1, self, row).is_ne()),
        }
    }

    /// Folds each row into its hash. Hashes pick partitions, so this is part of the stored format.
    pub fn hash_into(&self, hashes: &mut [u64]) {
        match (self.values, self.width) {
            (Values::I32(values), _) => self.fold(hashes, |hash, row| mix(hash, values[row] as u64)),
            (Values::I64(values), _) => self.fold(hashes, |hash, row| mix(hash, values[row] as u64)),
            (Values::I128(values), _) => {
                self.fold(hashes, |hash, row| mix(mix(hash, values[row] as u64), (values[row] >> 64) as u64))
            }
            (Values::F64(bits), _) => self.fold(hashes, |hash, row| mix(hash, float_order(bits[row]) as u64)),
            (values, Some(_)) => self.fold(hashes, |hash, row| mix(hash, values.integer(row) as u64)),
            _ if let Some((offsets, buffer)) = self.adjacent_strings() => {
                for (hash, ends) in hashes.iter_mut().zip(offsets.windows(2)) {
                    *hash = mix_string(*hash, &buffer[ends[0] as usize..ends[1] as usize]);
                }
            }
            (values, None) => self.fold(hashes, |hash, row| mix_string(hash, values.bytes(row))),
        }
    }

    #[inline]
    fn fold(&self, hashes: &mut [u64], with_value: impl Fn(u64, usize) -> u64) {
        if self.nulls.is_none() {
            return hashes.iter_mut().enumerate().for_each(|(row, hash)| *hash = with_value(*hash, row));
        }
        for (row, hash) in hashes.iter_mut().enumerate() {
            *hash = if self.is_null(row) { mix(*hash, 0x6e75_6c6c) } else { with_value(*hash, row) };
        }
    }
}

wide! {
    fn all_fit_64_bits(values: &[i128]) -> bool {
        let mut excess = 0;
        for &value in values {
            excess |= (value >> 64) as i64 ^ (value as i64 >> 63);
        }
        excess == 0
    }
}

/// Whether two strings are equal. Those of 8 to 64 bytes, as most keys are, need no call of `memcmp`.
#[inline(always)]
pub fn are_same_bytes(ours: &[u8], theirs: &[u8]) -> bool {
    #[inline(always)]
    fn have_same_ends<const SIZE: usize>(ours: &[u8], theirs: &[u8]) -> bool {
        (ours.first_chunk::<SIZE>() == theirs.first_chunk()) & (ours.last_chunk::<SIZE>() == theirs.last_chunk())
    }
    ours.len() == theirs.len()
        && match ours.len() {
            8..16 => have_same_ends::<8>(ours, theirs),
            16..32 => have_same_ends::<16>(ours, theirs),
            32..=64 => have_same_ends::<32>(ours, theirs),
            _ => ours == theirs,
        }
}

/// The order of two strings. Most keys differ within their first 16 bytes or end there, and then need no call of `memcmp`.
#[inline(always)]
pub(crate) fn compare_strings(ours: &[u8], theirs: &[u8]) -> Ordering {
    match (ours.split_first_chunk(), theirs.split_first_chunk()) {
        (Some((&a, rest)), Some((&b, other_rest))) if (a != b) | (rest.len() + other_rest.len() == 0) => {
            u128::from_be_bytes(a).cmp(&u128::from_be_bytes(b))
        }
        _ => ours.cmp(theirs),
    }
}

/// Two words that, with its length, are all of a string of up to 16 bytes. They may overlap.
#[inline(always)]
fn ends(string: &[u8]) -> Option<(u64, u64)> {
    Some(match *string {
        [] => (0, 0),
        [first, ..] if string.len() < 4 => {
            (first.into(), u16::from_le_bytes([string[string.len() / 2], string[string.len() - 1]]).into())
        }
        _ if string.len() < 8 => {
            (u32::from_le_bytes(*string.first_chunk()?).into(), u32::from_le_bytes(*string.last_chunk()?).into())
        }
        _ if string.len() <= 16 => {
            (u64::from_le_bytes(*string.first_chunk()?), u64::from_le_bytes(*string.last_chunk()?))
        }
        _ => return None,
    })
}

#[inline(always)]
fn mix_string(hash: u64, mut rest: &[u8]) -> u64 {
    let mut hash = hash ^ (rest.len() as u64).rotate_right(8);
    while let Some((word, tail)) = rest.split_first_chunk().filter(|_| rest.len() > 16) {
        (hash, rest) = (mix(hash, u64::from_le_bytes(*word)), tail);
    }
    let (front, back) = ends(rest).expect("16 bytes at most");
    mix(hash ^ back.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32), front)
}

#[inline]
fn mix(hash: u64, word: u64) -> u64 {
    let fold = |value: u64, by: u64| {
        let product = u128::from(value) * u128::from(by);
        product as u64 ^ (product >> 64) as u64
    };
    fold(fold(hash ^ word ^ 0x2545_f491_4f6c_dd1d, 0x9e37_79b9_7f4a_7c15), 0xd6e8_feb8_6659_fd93)
}
