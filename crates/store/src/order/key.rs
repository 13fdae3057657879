//! A place in the order of rows, as bytes. Keys are stored, as block bounds and as scan positions.
//!
//! A key is the partition in two bytes, then any number of leading columns. No column's encoding is a prefix of
//! another value's, so a shorter key sorts just before all the rows that begin with it.

use std::fmt;
use std::ops::Range;

use arrow::datatypes::DataType;
use seamline_core::Partition;
use serde::de::Visitor;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::column::{Column, float_order};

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
#[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(#[serde(serialize_with = "all_at_once", deserialize_with = "from_bytes")] KeyBytes);

/// Most keys need no allocation. The many that the cache keeps would fragment the allocator's smallest size classes, and
/// every short-lived allocation in the process would then miss the processor's cache.
type KeyBytes = SmallVec<[u8; 32]>;

fn from_bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<KeyBytes, D::Error> {
    struct Bytes;
    impl Visitor<'_> for Bytes {
        type Value = KeyBytes;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("the bytes of a key")
        }

        fn visit_bytes<E>(self, bytes: &[u8]) -> Result<KeyBytes, E> {
            Ok(KeyBytes::from_slice(bytes))
        }
    }
    deserializer.deserialize_bytes(Bytes)
}

fn all_at_once<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// By hand, as `SmallVec` clones one byte at a time.
impl Clone for Key {
    fn clone(&self) -> Self {
        Self(KeyBytes::from_slice(&self.0))
    }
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
        self.0.push(BEYOND);
        self
    }

    /// Just before the rows that begin with this key, and then have `value` in an ascending `Int64` column.
    pub fn with_integer(mut self, value: i64) -> Self {
        self.0.push(VALUE);
        self.0.extend_from_slice(&(value ^ i64::MIN).to_be_bytes());
        self
    }

    /// The same place in another partition.
    pub fn in_partition(&self, partition: Partition) -> Self {
        let mut key = self.clone();
        match key.0.first_chunk_mut() {
            Some(bytes) => *bytes = partition.to_be_bytes(),
            None => key.restart(partition),
        }
        key
    }

    /// The partition that it lies in.
    pub fn partition(&self) -> Partition {
        self.0.first_chunk().map_or(0, |bytes| Partition::from_be_bytes(*bytes))
    }

    /// Whether it is just before all rows of its partition.
    pub fn is_start(&self) -> bool {
        self.0.len() <= size_of::<Partition>()
    }

    /// Whether it lies among the rows that begin with `prefix`, or at either end of them.
    pub(crate) fn begins_with(&self, prefix: &Self) -> bool {
        self.0.starts_with(&prefix.0)
    }

    /// Whether it would be above `other` if both were in one partition.
    pub(crate) fn is_above_in_any_partition(&self, other: &Self) -> bool {
        self.0.get(size_of::<Partition>()..) > other.0.get(size_of::<Partition>()..)
    }

    /// What it takes in memory, in bytes.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + if self.0.spilled() { self.0.capacity() } else { 0 }
    }

    /// The length of the shortest prefix in which it differs from `other`, and that still names a partition.
    pub(crate) fn bytes_to_tell_from(&self, other: &Self) -> usize {
        let shared = self.0.iter().zip(&other.0).take_while(|(ours, theirs)| ours == theirs).count();
        (shared + 1).max(size_of::<Partition>())
    }

    /// A key of `len` bytes at most that is not above this one.
    pub(crate) fn lower_bound(&self, len: usize) -> Self {
        Self(KeyBytes::from_slice(&self.0[..len.min(self.0.len())]))
    }

    /// A key of `len` bytes at most, two or more, that is above all rows that begin with this one.
    pub(crate) fn upper_bound(&self, len: usize) -> Self {
        if self.0.len() < len {
            return self.clone().successor();
        }
        let raised = self.0[..len].iter().rposition(|&byte| byte < u8::MAX).expect("a partition's byte");
        let mut bound = self.lower_bound(raised + 1);
        bound.0[raised] += 1;
        bound
    }

    /// This key, followed by the first value of one more column.
    pub(crate) fn followed_by(&self, column: &Column) -> Self {
        let mut key = self.clone();
        key.push(column, 0);
        key
    }

    /// Its value of the first column, if it has one, and that column is of plain rising integers.
    pub(super) fn first_integer(&self, column: &Column) -> Option<i128> {
        let width = column.width.map(encoded_width).filter(|_| column.nulls.is_none() && !column.descending)?;
        let [VALUE, bytes @ ..] = self.0.get(2..3 + width)? else { return None };
        Some(integer_of(bytes.iter().copied()))
    }

    pub(super) fn restart(&mut self, partition: Partition) {
        self.0.clear();
        self.0.extend_from_slice(&partition.to_be_bytes());
    }

    pub(super) fn push(&mut self, column: &Column, row: usize) {
        if column.is_null(row) {
            return self.0.push(if column.nulls_first { NULL_FIRST } else { NULL_LAST });
        }
        self.0.push(VALUE);
        let start = self.0.len();
        if let Some(width) = column.width.map(encoded_width) {
            self.0.extend_from_slice(&(column.values.integer(row) << (8 * (16 - width))).to_be_bytes());
            self.0.truncate(start + width);
            self.0[start] ^= 0x80;
        } else {
            let string = column.values.bytes(row);
            // A large value is not rounded up to a power of two, as the ledger charges a block its capacity.
            match string.len() > SPARE_BYTES {
                true => self.0.reserve_exact(string.len() + SPARE_BYTES),
                false => self.0.reserve(string.len() + 2),
            }
            if string.contains(&0) {
                string.iter().for_each(|&byte| {
                    self.0.extend_from_slice(if byte == 0 { &[0, ESCAPE] } else { std::slice::from_ref(&byte) })
                });
            } else {
                self.0.extend_from_slice(string);
            }
            self.0.extend([0, 0]);
        }
        if column.descending {
            self.0[start..].iter_mut().for_each(|byte| *byte = !*byte);
        }
    }

    /// The values of its leading columns, which are ascending and have these types, for people to read.
    pub(crate) fn describe<'a>(&self, types: impl Iterator<Item = &'a DataType>) -> String {
        let mut bytes = self.0.iter().copied().skip(2);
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
