//! A hash index on keys of integer columns, with a Bloom filter in front of it.
//!
//! Most probes of a filtered input find nothing. The filter says so from one word, and stays in the processor's cache
//! when the index doesn't. Keys are probed a column and a step at a time, so that their cache misses overlap.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;

/// The row number that stands for no row.
pub(crate) const NO_MATCH: u32 = u32::MAX;

/// The filter has a 64-bit word for this many keys at most. With two bits for each, it lets 1 or 2% of other keys pass.
const KEYS_PER_WORD: usize = 4;

pub(super) struct IntegerIndex {
    /// The rows' keys, by column.
    keys: Vec<Vec<i64>>,
    /// The number of a row with each key, at or after the place of its hash. At most half are taken.
    slots: Vec<u32>,
    filter: Vec<u64>,
    /// Odd and random, so that no choice of keys makes them collide.
    seed: u64,
}

impl IntegerIndex {
    /// The index of some rows' `keys`, by column. `link` is given the slot of each row's key in turn, and its results are returned.
    pub fn new(keys: Vec<Vec<i64>>, mut link: impl FnMut(&mut u32) -> u32) -> (Self, Vec<u32>) {
        let rows = keys[0].len();
        let slots = vec![NO_MATCH; (2 * rows).next_power_of_two()];
        let filter = vec![0; (rows / KEYS_PER_WORD).next_power_of_two()];
        let mut index = Self { keys, slots, filter, seed: RandomState::default().hash_one(()) | 1 };
        let hashes = index.hashes(&index.keys);
        for &hash in &hashes {
            let (word, bits) = index.filter_bits(hash);
            index.filter[word] |= bits;
        }
        let links = hashes.into_iter().enumerate().map(|(row, hash)| {
            let place = index.place(hash, &index.keys, row);
            link(&mut index.slots[place])
        });
        let links = links.collect();
        (index, links)
    }

    /// For each of `keys`, by column, what its slot holds, or [`NO_MATCH`].
    pub fn find(&self, keys: &[Vec<i64>]) -> Vec<u32> {
        let hashes = self.hashes(keys);
        let (mut candidates, mut count) = (vec![0; hashes.len()], 0);
        for (row, &hash) in hashes.iter().enumerate() {
            let (word, bits) = self.filter_bits(hash);
            candidates[count] = row as u32;
            count += usize::from(self.filter[word] & bits == bits);
        }
        let (candidates, mut found) = (&candidates[..count], vec![NO_MATCH; hashes.len()]);
        let (mask, last) = (self.slots.len() - 1, self.keys[0].len().saturating_sub(1));
        let homes = Vec::from_iter(candidates.iter().map(|&row| self.slots[hashes[row as usize] as usize & mask]));
        let mut is_at_home = vec![true; count];
        for (ours, theirs) in self.keys.iter().zip(keys) {
            for ((is_at_home, &home), &row) in is_at_home.iter_mut().zip(&homes).zip(candidates) {
                *is_at_home &= ours[last.min(home as usize)] == theirs[row as usize];
            }
        }
        for ((is_at_home, home), row) in is_at_home.into_iter().zip(homes).zip(candidates.iter().map(|&it| it as usize))
        {
            found[row] = if is_at_home { home } else { self.slots[self.place(hashes[row], keys, row)] };
        }
        found
    }

    fn hashes(&self, keys: &[Vec<i64>]) -> Vec<u64> {
        let fold = |value: u64, by: u64| {
            let product = u128::from(value) * u128::from(by);
            product as u64 ^ (product >> 64) as u64
        };
        let mut hashes = vec![self.seed; keys[0].len()];
        for column in keys {
            for (hash, &value) in hashes.iter_mut().zip(column) {
                *hash = fold(fold(*hash ^ value as u64, self.seed), 0x9e37_79b9_7f4a_7c15);
            }
        }
        hashes
    }

    /// The word of the filter that a hash goes to, and its bits there.
    fn filter_bits(&self, hash: u64) -> (usize, u64) {
        ((hash >> 20) as usize & (self.filter.len() - 1), 1 << (hash >> 58) | 1 << (hash >> 52 & 63))
    }

    /// The slot that has the key of `row` in `keys`, or else the empty one where it would be.
    fn place(&self, hash: u64, keys: &[Vec<i64>], row: usize) -> usize {
        let is_same = |own: usize| self.keys.iter().zip(keys).all(|(ours, theirs)| ours[own] == theirs[row]);
        let (mask, mut place) = (self.slots.len() - 1, hash as usize & (self.slots.len() - 1));
        while self.slots[place] != NO_MATCH && !is_same(self.slots[place] as usize) {
            place = (place + 1) & mask;
        }
        place
    }
}
