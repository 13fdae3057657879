//! What a round knows of each key, within a bound on memory.
//!
//! A ledger takes only the keys in one *slice* of their hashes. When it is full it halves its slice, and forgets the keys outside.
//! So any number of keys can be dealt with, by one pass over them for each slice.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use foldhash::HashMap;
use seamline_core::memory;
use xxhash_rust::xxh3::xxh3_128;

/// All ledgers together take an eighth of `--memory`, but each may have this much.
const MIN_BYTES: usize = 1 << 20;
const HASHES: Range<Hash> = 0..1 << 127;

static LEDGERS: AtomicUsize = AtomicUsize::new(0);

/// Stands for a key or a value.
pub type Hash = u128;

pub fn hash(bytes: &[u8]) -> Hash {
    xxh3_128(bytes) % HASHES.end
}

pub trait Entry {
    /// What it owns outside of itself.
    fn heap_bytes(&self) -> usize {
        0
    }
}

impl Entry for () {}

pub struct Ledger<E> {
    pub entries: HashMap<Hash, E>,
    slice: Range<Hash>,
    bytes: usize,
}

impl<E: Entry> Ledger<E> {
    pub fn new() -> Self {
        LEDGERS.fetch_add(1, Relaxed);
        Self { entries: HashMap::default(), slice: HASHES, bytes: 0 }
    }

    pub fn covers(&self, key: Hash) -> bool {
        self.slice.contains(&key)
    }

    /// A key's entry, which is made if there is none; unless the key is outside the slice.
    pub fn entry(&mut self, key: Hash, make: impl FnOnce() -> E) -> Option<&mut E> {
        self.shrink_to((memory::limit() / 8 / LEDGERS.load(Relaxed)).max(MIN_BYTES));
        self.covers(key).then(|| {
            self.entries.entry(key).or_insert_with(|| {
                let entry = make();
                self.bytes += Self::bytes_of(&entry);
                entry
            })
        })
    }

    /// Goes on to the next slice, empty, and returns whether there is one.
    pub fn next_slice(&mut self) -> bool {
        let Range { start, end } = self.slice;
        self.entries.clear();
        (self.slice, self.bytes) = (end..end.saturating_add(end - start).min(HASHES.end), 0);
        !self.slice.is_empty()
    }

    fn shrink_to(&mut self, max_bytes: usize) {
        while self.bytes > max_bytes && self.entries.len() > 1 {
            self.slice.end = self.slice.start.midpoint(self.slice.end);
            self.entries.retain(|key, _| self.slice.contains(key));
            self.bytes = self.entries.values().map(Self::bytes_of).sum();
        }
    }

    /// A hash table has up to three slots for each entry while it grows.
    fn bytes_of(entry: &E) -> usize {
        3 * size_of::<(Hash, E)>() + entry.heap_bytes()
    }
}

impl<E> Drop for Ledger<E> {
    fn drop(&mut self) {
        LEDGERS.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_key_ends_in_exactly_one_slice_however_little_fits() {
        let keys = Vec::from_iter((0..1000u32).map(|key| hash(&key.to_be_bytes())));
        for max_bytes in [1000, 30_000, usize::MAX] {
            let (mut ledger, mut kept) = (Ledger::new(), Vec::<Hash>::new());
            loop {
                for &key in &keys {
                    ledger.entry(key, || ());
                    ledger.shrink_to(max_bytes);
                }
                assert!(ledger.bytes <= max_bytes);
                kept.extend(ledger.entries.keys());
                if !ledger.next_slice() {
                    break;
                }
            }
            assert!(kept.len() == keys.len() && keys.iter().all(|key| kept.contains(key)));
        }
    }
}
