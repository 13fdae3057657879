//! A place in the order of rows, as bytes. Keys are stored, as block bounds and as scan positions.
//!
//! A key is the partition in two bytes, then any number of leading columns. No column's encoding is a prefix of
//! another value's, so a shorter key sorts just before all the rows that begin with it.

use std::cmp::Ordering;
use std::fmt;
use std::ops::Range;

use arrow::datatypes::DataType;
use seamline_core::Partition;
use serde::de::Visitor;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::column::{Column, float_order};
use super::key_bytes::{KeyBytes, MIN_SHARED_BYTES};

const NULL_FIRST: u8 = 0;
const VALUE: u8 = 1;
const NULL_LAST: u8 = 2;
/// Above any byte that can start a column.
const BEYOND: u8 = 0xff;
/// In a byte string, a zero is followed by this; two zeros end the string.
const ESCAPE: u8 = 1;
/// The room that a key is given after a longer string than this, for the columns that follow.
const SPARE_BYTES: usize = 16 << 10;

/// A place in the order of an arrangement's rows. Ranges of keys include their start and not their end.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(#[serde(serialize_with = "all_at_once", deserialize_with = "from_bytes")] KeyBytes);

fn from_bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<KeyBytes, D::Error> {
    struct Bytes;
    impl Visitor<'_> for Bytes {
        type Value = KeyBytes;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("the bytes of a key")
        }

        fn visit_bytes<E>(self, bytes: &[u8]) -> Result<KeyBytes, E> {
            Ok(Key(KeyBytes::from_slice(bytes)).cheap_to_clone().0)
        }
    }
    deserializer.deserialize_bytes(Bytes)
}

fn all_at_once<S: Serializer>(bytes: &KeyBytes, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&bytes.contiguous())
}

impl Key {
    /// The range of all rows.
    pub fn everything() -> Range<Self> {
        Self::default()..Self::start_of(Partition::MAX)
    }

    /// Just before all rows of `partition`.
    pub fn start_of(partition: Partition) -> Self {
        Self(KeyBytes::from_slice(&partition.to_be_bytes()))
    }

    /// Just after all rows that begin with this key.
    pub fn successor(mut self) -> Self {
        self.0.tail.push(BEYOND);
        self
    }

    /// Just before the rows that begin with this key, and then have `value` in an ascending `Int64` column.
    pub fn with_integer(mut self, value: i64) -> Self {
        self.0.tail.push(VALUE);
        self.0.tail.extend_from_slice(&(value ^ i64::MIN).to_be_bytes());
        self
    }

    /// The same place in another partition.
    pub fn in_partition(&self, partition: Partition) -> Self {
        let mut key = Self(self.0.copy(0, usize::MAX));
        match key.0.tail.first_chunk_mut() {
            Some(bytes) => *bytes = partition.to_be_bytes(),
            None => key.restart(partition),
        }
        key
    }

    /// The partition that it lies in.
    pub fn partition(&self) -> Partition {
        self.0.front().first_chunk().map_or(0, |bytes| Partition::from_be_bytes(*bytes))
    }

    /// Whether it is just before all rows of its partition.
    pub fn is_start(&self) -> bool {
        self.0.len() <= size_of::<Partition>()
    }

    /// Whether it lies among the rows that begin with `prefix`, or at either end of them.
    pub(crate) fn begins_with(&self, prefix: &Self) -> bool {
        self.0.common_len(&prefix.0) == prefix.len()
    }

    /// Whether it would be above `other` if both were in one partition.
    pub(crate) fn is_above_in_any_partition(&self, other: &Self) -> bool {
        self.0.contiguous().get(size_of::<Partition>()..) > other.0.contiguous().get(size_of::<Partition>()..)
    }

    /// What it takes in memory, in bytes.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.0.heap_bytes()
    }

    /// Its length in bytes.
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    /// The same key. If it is large, its clones share its bytes.
    pub(super) fn cheap_to_clone(mut self) -> Self {
        if self.0.tail.len() > SPARE_BYTES {
            self.0.freeze();
        }
        self
    }

    /// The length of the prefix that it has in common with `other`, or 0 if that is short.
    pub(crate) fn bytes_worth_sharing(&self, other: &Self) -> usize {
        let common = if self.len() < MIN_SHARED_BYTES { 0 } else { self.0.common_len(&other.0) };
        if common < MIN_SHARED_BYTES { 0 } else { common }
    }

    /// Has a long key share its beginning with the `previous` one of a list, and the rest with the next. Its value stays.
    pub(crate) fn share_with(&mut self, previous: &Self) {
        match self.bytes_worth_sharing(previous) {
            0 => self.0.freeze(),
            common => *self = previous.spliced(common, &self.suffix(common)),
        }
    }

    /// Its bytes from `start` on, which are a place again only once they are [spliced](Self::spliced).
    pub(crate) fn suffix(&self, start: usize) -> Self {
        Self(self.0.copy(start, usize::MAX))
    }

    /// Its first `len` bytes, followed by `suffix`.
    pub(crate) fn spliced(&self, len: usize, suffix: &Self) -> Self {
        Self(self.0.spliced(len, &suffix.0))
    }

    /// The length of the shortest prefix in which it differs from `other`, and that still names a partition.
    pub(crate) fn bytes_to_tell_from(&self, other: &Self) -> usize {
        (self.0.common_len(&other.0) + 1).max(size_of::<Partition>())
    }

    /// A key of `len` bytes at most that is not above this one.
    pub(crate) fn lower_bound(&self, len: usize) -> Self {
        Self(self.0.copy(0, len)).cheap_to_clone()
    }

    /// A key of `len` bytes at most, two or more, that is above all rows that begin with this one.
    pub(crate) fn upper_bound(&self, len: usize) -> Self {
        if self.0.len() < len {
            return self.clone().successor();
        }
        let mut bound = self.0.copy(0, len);
        let raised = bound.tail.iter().rposition(|&byte| byte < u8::MAX).expect("a partition's byte");
        bound.tail.truncate(raised + 1);
        bound.tail[raised] += 1;
        Self(bound)
    }

    /// This key, followed by the first value of one more column.
    pub(crate) fn followed_by(&self, column: &Column) -> Self {
        let mut key = self.clone();
        key.push(column, 0, usize::MAX);
        key
    }

    /// Its value of the first column, if it has one, and that column is of plain rising integers.
    pub(super) fn first_integer(&self, column: &Column) -> Option<i128> {
        let width = column.width.map(encoded_width).filter(|_| column.nulls.is_none() && !column.descending)?;
        let [VALUE, bytes @ ..] = self.0.front().get(2..3 + width)? else { return None };
        Some(integer_of(bytes.iter().copied()))
    }

    /// On which side of it a `row` of the same partition lies, if the first bytes of that row's first column show that, and that
    /// column is of plain rising strings. They mostly do, which spares writing the row's key.
    #[inline]
    pub(crate) fn side_of_string(&self, column: &Column, row: usize) -> Option<Ordering> {
        const FIRST_BYTES: usize = 64;
        let is_plain = column.width.is_none() && column.nulls.is_none() && !column.descending;
        let [_, _, VALUE, own @ ..] = Some(self.0.front()).filter(|_| is_plain)? else { return None };
        // Up to its first zero, a string is written as it is.
        let mut pairs = column.values.bytes(row).iter().zip(own).take(FIRST_BYTES).take_while(|(_, own)| **own != 0);
        pairs.find(|(theirs, own)| theirs != own).map(|(theirs, own)| theirs.cmp(own))
    }

    /// Makes it the place of a `row` by these `columns`, cut to `max_bytes`, which are two at least.
    pub(super) fn write(&mut self, partition: Partition, columns: &[Column], row: usize, max_bytes: usize) {
        self.restart(partition);
        for column in columns {
            if self.0.tail.len() >= max_bytes {
                break;
            }
            self.push(column, row, max_bytes);
        }
        self.0.tail.truncate(max_bytes);
    }

    fn restart(&mut self, partition: Partition) {
        self.0.clear();
        self.0.tail.extend_from_slice(&partition.to_be_bytes());
    }

    /// Appends a value, and of a string only the first `max_bytes`.
    fn push(&mut self, column: &Column, row: usize, max_bytes: usize) {
        let bytes = &mut self.0.tail;
        if column.is_null(row) {
            return bytes.push(if column.nulls_first { NULL_FIRST } else { NULL_LAST });
        }
        bytes.push(VALUE);
        let start = bytes.len();
        if let Some(width) = column.width.map(encoded_width) {
            bytes.extend_from_slice(&(column.values.integer(row) << (8 * (16 - width))).to_be_bytes());
            bytes.truncate(start + width);
            bytes[start] ^= 0x80;
        } else {
            let string = column.values.bytes(row);
            let string = &string[..string.len().min(max_bytes)];
            // A large value is not rounded up to a power of two, as the ledger charges a block its capacity.
            match string.len() > SPARE_BYTES {
                true => bytes.reserve_exact(string.len() + SPARE_BYTES),
                false => bytes.reserve(string.len() + 2),
            }
            if string.contains(&0) {
                string.iter().for_each(|&byte| {
                    bytes.extend_from_slice(if byte == 0 { &[0, ESCAPE] } else { std::slice::from_ref(&byte) })
                });
            } else {
                bytes.extend_from_slice(string);
            }
            bytes.extend([0, 0]);
        }
        if column.descending {
            bytes[start..].iter_mut().for_each(|byte| *byte = !*byte);
        }
    }

    /// The values of its leading columns, which are ascending and have these types, for people to read.
    pub(crate) fn describe<'a>(&self, types: impl Iterator<Item = &'a DataType>) -> String {
        let all = self.0.contiguous();
        let mut bytes = all.iter().copied().skip(2);
        let values = types.map_while(|data_type| match bytes.next()? {
            VALUE => Some(describe_value(&mut bytes, data_type)),
            BEYOND => None,
            _ => Some("NULL".to_owned()),
        });
        format!("({})", values.collect::<Vec<_>>().join(", "))
    }
}

/// The bytes that a key has for a value of `width` bytes. All integer types take as many, so a column can be widened.
fn encoded_width(width: usize) -> usize {
    if matches!(width, 2 | 4) { size_of::<i64>() } else { width }
}

fn integer_of(mut bytes: impl Iterator<Item = u8>) -> i128 {
    let sign = i128::from((bytes.next().unwrap_or_default() ^ 0x80) as i8);
    bytes.fold(sign, |integer, byte| integer << 8 | i128::from(byte))
}

fn describe_value(bytes: &mut impl Iterator<Item = u8>, data_type: &DataType) -> String {
    let Some(width) = data_type.primitive_width().or((*data_type == DataType::Boolean).then_some(1)) else {
        let unescaped = || bytes.next().filter(|&byte| byte != 0 || bytes.next() == Some(ESCAPE));
        return String::from_utf8_lossy(&std::iter::from_fn(unescaped).collect::<Vec<_>>()).escape_debug().to_string();
    };
    let integer = integer_of(bytes.take(encoded_width(width)));
    match data_type {
        DataType::Float32 => f32::from_bits((float_order((integer as i64) << 32) >> 32) as u32).to_string(),
        DataType::Float64 => f64::from_bits(float_order(integer as i64) as u64).to_string(),
        _ => integer.to_string(),
    }
}
