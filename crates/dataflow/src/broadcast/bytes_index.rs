//! A hash index on keys of any types. A slot has part of its key's hash beside its row, so only a likely hit is compared.
//!
//! A large index misses the processor's cache at each step of a probe: the slot, where the key lies, and its bytes. So each step is
//! taken for many keys before the next, and their misses overlap.

use std::hash::BuildHasher;
use std::hint::black_box;
use std::ops::Range;

use arrow::array::{AsArray, BinaryArray};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, Rows, SortField};
use foldhash::quality::RandomState;
use seamline_core::Changes;
use seamline_store::are_same_bytes;

use super::integer_index::NO_MATCH;

/// How many keys take each step together. What they load stays in the processor's first cache until the next step.
const CHUNK_ROWS: usize = 256;

pub(super) struct BytesIndex {
    keys: Encoded,
    seed: RandomState,
    /// One for each distinct key, at or after the place that the low bits of its hash give. At most half are taken.
    slots: Vec<Slot>,
}

#[derive(Clone, Copy)]
struct Slot {
    /// The high half of its key's hash.
    tag: u32,
    /// The last row with that key, or [`NO_MATCH`] if the slot is empty.
    row: u32,
}

fn tag_of(hash: u64) -> u32 {
    (hash >> 32) as u32
}

/// Some keys, as bytes.
enum Encoded {
    /// Those of no columns.
    Empty,
    /// Those of one column of strings, which are not copied.
    Strings(BinaryArray),
    /// Any others, in Arrow's row format.
    Rows(Rows),
}

impl Encoded {
    fn of(keys: &Changes) -> Self {
        match &keys.columns[..] {
            [] => Self::Empty,
            [text] if *text.data_type() == DataType::Utf8 => Self::Strings(text.as_string::<i32>().clone().into()),
            [bytes] if *bytes.data_type() == DataType::Binary => Self::Strings(bytes.as_binary().clone()),
            columns => {
                let fields = columns.iter().map(|column| SortField::new(column.data_type().clone())).collect();
                Self::Rows(RowConverter::new(fields).and_then(|it| it.convert_columns(columns)).expect("stored types"))
            }
        }
    }

    #[inline]
    fn get(&self, row: usize) -> &[u8] {
        match self {
            Self::Empty => &[],
            Self::Strings(strings) => strings.value(row),
            Self::Rows(rows) => rows.row(row).data(),
        }
    }
}

impl BytesIndex {
    /// The index of the last row with each of `keys`; and for each row, the one before it that has the same key, or [`NO_MATCH`].
    pub fn new(keys: &Changes) -> (Self, Vec<u32>) {
        let (len, seed) = (keys.len(), RandomState::default());
        let slots = vec![Slot { tag: 0, row: NO_MATCH }; (2 * len).next_power_of_two()];
        let (mut index, mut earlier) = (Self { keys: Encoded::of(keys), seed, slots }, Vec::with_capacity(len));
        for start in (0..len).step_by(CHUNK_ROWS) {
            for (row, hash) in (start..).zip(index.hashes(&index.keys, start..len.min(start + CHUNK_ROWS))) {
                let place = index.place(hash, |own| are_same_bytes(index.keys.get(own), index.keys.get(row)));
                let slot = Slot { tag: tag_of(hash), row: row as u32 };
                earlier.push(std::mem::replace(&mut index.slots[place], slot).row);
            }
        }
        (index, earlier)
    }

    /// About the memory that it takes beside its rows.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.slots) + if let Encoded::Rows(rows) = &self.keys { rows.size() } else { 0 }
    }

    /// For each of `keys`, its row, or [`NO_MATCH`].
    pub fn find(&self, keys: &Changes) -> Vec<u32> {
        let (len, theirs, mut found) = (keys.len(), Encoded::of(keys), Vec::with_capacity(keys.len()));
        for start in (0..len).step_by(CHUNK_ROWS) {
            let hashes = self.hashes(&theirs, start..len.min(start + CHUNK_ROWS));
            found.extend(hashes.iter().map(|&hash| self.slots[self.place(hash, |_| true)].row));
            let hits = (start..).zip(&found[start..]).filter(|(_, own)| **own != NO_MATCH);
            let hits = Vec::from_iter(hits.map(|(row, &own)| (row, own as usize)));
            let ours = Vec::from_iter(hits.iter().map(|&(_, own)| self.keys.get(own)));
            black_box(ours.iter().filter_map(|key| Some(key.first()? ^ key.last()?)).fold(0, |all, ends| all ^ ends));
            for ((row, _), ours) in hits.into_iter().zip(ours) {
                if !are_same_bytes(ours, theirs.get(row)) {
                    let place = self.place(hashes[row - start], |own| self.keys.get(own) == theirs.get(row));
                    found[row] = self.slots[place].row;
                }
            }
        }
        found
    }

    /// The hashes of some `rows` of `keys`. Their first slots are then in the processor's cache.
    fn hashes(&self, keys: &Encoded, rows: Range<usize>) -> Vec<u64> {
        let (hashes, mask) = (Vec::from_iter(rows.map(|row| self.hash(keys.get(row)))), self.slots.len() - 1);
        black_box(hashes.iter().fold(0, |all, &hash| all ^ self.slots[hash as usize & mask].tag));
        hashes
    }

    /// Tests have few hashes, so that keys collide.
    #[inline]
    fn hash(&self, key: &[u8]) -> u64 {
        self.seed.hash_one(key) & if cfg!(test) { 0x3_0000_00ff } else { u64::MAX }
    }

    /// The first slot that has the tag of `hash` and a row that `is_same`, or else the empty one where that would be.
    #[inline]
    fn place(&self, hash: u64, is_same: impl Fn(usize) -> bool) -> usize {
        let (mask, mut place) = (self.slots.len() - 1, hash as usize & (self.slots.len() - 1));
        while let Slot { tag, row } = self.slots[place]
            && row != NO_MATCH
            && !(tag == tag_of(hash) && is_same(row as usize))
        {
            place = (place + 1) & mask;
        }
        place
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, StringArray};

    use super::*;

    #[test]
    fn keys_whose_hashes_collide_are_told_apart() {
        for (distinct, width) in [(0, 1), (1, 1), (700, 1), (700, 2)] {
            let keys = |numbers: Vec<u32>| {
                let column: ArrayRef = Arc::new(StringArray::from_iter_values(numbers.iter().map(u32::to_string)));
                Changes { columns: vec![column; width], weights: vec![1; numbers.len()].into() }
            };
            let (index, earlier) = BytesIndex::new(&keys((0..distinct).chain(0..distinct).collect()));
            assert!(earlier.into_iter().eq((0..distinct).map(|_| NO_MATCH).chain(0..distinct)));
            let expected = (0..1500).map(|number| if number < distinct { distinct + number } else { NO_MATCH });
            assert!(index.find(&keys((0..1500).collect())).into_iter().eq(expected));
        }
    }
}
