//! A hash index on keys of any types. Keys are found by their 64-bit hashes, in an [`IntegerIndex`], and only a hit is compared.

use std::hash::BuildHasher;

use arrow::array::{AsArray, BinaryArray};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, Rows, SortField};
use foldhash::quality::RandomState;
use seamline_core::Changes;
use seamline_store::are_same_bytes;

use super::integer_index::{IntegerIndex, NO_MATCH};

pub(super) struct BytesIndex {
    keys: Encoded,
    /// No two of its keys that differ have the same hash.
    seed: RandomState,
    hashes: IntegerIndex,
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

    fn hashes(&self, len: usize, seed: &RandomState) -> Vec<Vec<i64>> {
        vec![(0..len).map(|row| seed.hash_one(self.get(row)) as i64).collect()]
    }
}

impl BytesIndex {
    /// The index of the last row with each of `keys`; and for each row, the one before it that has the same key, or [`NO_MATCH`].
    pub fn new(keys: &Changes) -> (Self, Vec<u32>) {
        let (len, keys) = (keys.len(), Encoded::of(keys));
        loop {
            let (seed, mut rows) = (RandomState::default(), 0..);
            let link = |slot: &mut u32| std::mem::replace(slot, rows.next().expect("endless numbers"));
            let (hashes, earlier) = IntegerIndex::new(keys.hashes(len, &seed), link);
            let is_sound =
                |(row, &other): (usize, &u32)| other == NO_MATCH || keys.get(row) == keys.get(other as usize);
            if earlier.iter().enumerate().all(is_sound) {
                return (Self { keys, seed, hashes }, earlier);
            }
        }
    }

    /// For each of `keys`, its row, or [`NO_MATCH`].
    pub fn find(&self, keys: &Changes) -> Vec<u32> {
        let theirs = Encoded::of(keys);
        let mut found = self.hashes.find(&theirs.hashes(keys.len(), &self.seed));
        // All are located before any is compared, so that their cache misses overlap.
        let hits = found.iter().enumerate().filter(|(_, own)| **own != NO_MATCH);
        for (row, ours) in Vec::from_iter(hits.map(|(row, &own)| (row, self.keys.get(own as usize)))) {
            if !are_same_bytes(ours, theirs.get(row)) {
                found[row] = NO_MATCH;
            }
        }
        found
    }
}
