//! A hash table from keys of a few integers to group numbers, which is probed a batch of keys at a time.
//!
//! The integers of a key are packed into as few 64-bit words as their ranges so far allow, which is usually one. If that
//! word has few enough values, it is itself the index into the table: a perfect hash, with no comparison. A batch that
//! leaves a range widens it, with headroom, and the keys are packed again.

use std::borrow::Cow;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;

use crate::order::indices_of;
use crate::packed::extremes;
use crate::wide::wide;

/// The rows that are probed together, so that their cache misses overlap.
const CHUNK_ROWS: usize = 1024;
/// The least number of slots for each group. Most rows then find their group in the first slot that they try.
const SLOTS_PER_GROUP: usize = 4;
/// A perfect hash is used if it takes at most this many times the slots of an ordinary one.
const PERFECT_FACTOR: usize = 8;
const EMPTY: u32 = u32::MAX;

/// One integer of each row's key. None stands for zeros.
pub(super) type Part<'a> = Option<Cow<'a, [i64]>>;

/// Distinct keys, numbered from 0 as they came.
#[derive(Default)]
pub(super) struct Groups {
    /// One for each part of a key.
    fields: Vec<Field>,
    /// For each word of a packed key, its value in each group. There is one word at least.
    words: Vec<Vec<u64>>,
    /// How many values a packed key can have, if it is one word.
    domain: Option<u128>,
    /// Each group's number, at or after the place of its hash.
    slots: Vec<u32>,
    seeds: RandomState,
}

/// How one part is packed: `(value - least) * scale` is added to a word.
#[derive(Clone, Copy)]
struct Field {
    least: i64,
    most: i64,
    word: usize,
    scale: u64,
}

impl Field {
    fn span(self) -> u128 {
        u128::from(self.most.abs_diff(self.least)) + 1
    }

    /// Its value in each group. One that has a single value has no digit.
    fn unpack(self, words: &[Vec<u64>]) -> Vec<i64> {
        let digit = |word: u64| match u64::try_from(self.span()) {
            Ok(1) => 0,
            Ok(span) => word / self.scale % span,
            Err(_) => word,
        };
        words[self.word].iter().map(|&word| self.least.wrapping_add_unsigned(digit(word))).collect()
    }

    /// With room for `least..=most`, and half as much again on each side that has grown.
    fn widened(self, (least, most): (i64, i64)) -> Self {
        let headroom = self.most.max(most).abs_diff(self.least.min(least)) / 2;
        Self {
            least: if least < self.least { least.saturating_sub_unsigned(headroom) } else { self.least },
            most: if most > self.most { most.saturating_add_unsigned(headroom) } else { self.most },
            ..self
        }
    }
}

impl Groups {
    pub fn len(&self) -> usize {
        self.words.first().map_or(0, Vec::len)
    }

    /// The group of each of `len` rows. The rows that start a new group are added to `firsts`.
    pub fn number(&mut self, parts: &[Part], len: usize, firsts: &mut Vec<u32>) -> Vec<u32> {
        if len == 0 {
            return Vec::new();
        }
        self.cover(parts);
        let (keys, mut groups) = (self.pack(parts, len), Vec::with_capacity(len));
        for start in (0..len).step_by(CHUNK_ROWS) {
            let keys = Vec::from_iter(keys.iter().map(|words| &words[start..len.min(start + CHUNK_ROWS)]));
            self.reserve(keys[0].len());
            if self.is_perfect() {
                let (slots, known) = (&mut self.slots[..], &mut self.words[0]);
                groups.extend(keys[0].iter().enumerate().map(|(row, &word)| {
                    if slots[word as usize] == EMPTY {
                        slots[word as usize] = known.len() as u32;
                        known.push(word);
                        firsts.push((start + row) as u32);
                    }
                    slots[word as usize]
                }));
                continue;
            }
            let places = self.places(&keys);
            let (mask, slots) = (self.slots.len() - 1, &mut self.slots[..]);
            groups.extend(places.iter().map(|&place| slots[place as usize]));
            let groups = &mut groups[start..];
            let mut is_missed = Vec::from_iter(groups.iter().map(|&group| group == EMPTY));
            for (known, given) in self.words.iter().zip(&keys).filter(|(known, _)| !known.is_empty()) {
                for ((is_missed, &group), &word) in is_missed.iter_mut().zip(&*groups).zip(*given) {
                    *is_missed |= known[(group as usize).min(known.len() - 1)] != word;
                }
            }
            for row in indices_of(&is_missed).into_iter().map(|row| row as usize) {
                let is_same = |group: u32| self.words.iter().zip(&keys).all(|(it, key)| it[group as usize] == key[row]);
                let mut place = places[row] as usize;
                while slots[place] != EMPTY && !is_same(slots[place]) {
                    place = (place + 1) & mask;
                }
                if slots[place] == EMPTY {
                    slots[place] = self.words[0].len() as u32;
                    self.words.iter_mut().zip(&keys).for_each(|(known, key)| known.push(key[row]));
                    firsts.push((start + row) as u32);
                }
                groups[row] = slots[place];
            }
        }
        groups
    }

    /// Widens the fields until they have room for `parts`.
    fn cover(&mut self, parts: &[Part]) {
        let ranges = Vec::from_iter(parts.iter().map(|part| part.as_deref().map_or((0, 0), extremes)));
        let fits = |(field, &(least, most)): (&Field, &(i64, i64))| field.least <= least && most <= field.most;
        if self.len() > 0 && self.fields.iter().zip(&ranges).all(fits) {
            return;
        }
        let known = Vec::from_iter(self.fields.iter().map(|field| Some(field.unpack(&self.words).into())));
        let exact = |&(least, most): &(i64, i64)| Field { least, most, word: 0, scale: 0 };
        self.fields = match self.len() {
            0 => ranges.iter().map(exact).collect(),
            _ => self.fields.iter().zip(ranges).map(|(field, range)| field.widened(range)).collect(),
        };
        // Mixed radix: each field's digit has the product of the earlier spans in its word as its scale.
        let (mut word, mut domain) = (0, 1_u128);
        for field in &mut self.fields {
            if domain.checked_mul(field.span()).is_none_or(|product| product > 1 << 64) {
                (word, domain) = (word + 1, 1);
            }
            (field.word, field.scale) = (word, domain as u64);
            domain *= field.span();
        }
        (self.words, self.domain) = (self.pack(&known, self.len()), (word == 0).then_some(domain));
        self.slots.clear();
    }

    /// Each word of the packed keys of `len` rows.
    fn pack(&self, parts: &[Part], len: usize) -> Vec<Vec<u64>> {
        let mut words = Vec::from_iter((0..=self.fields.last().map_or(0, |field| field.word)).map(|_| vec![0; len]));
        for (field, part) in self.fields.iter().zip(parts).filter(|(field, _)| field.span() > 1) {
            let zeros = || vec![0; len].into();
            add_digits(&mut words[field.word], &part.as_deref().map_or_else(zeros, Cow::Borrowed), *field);
        }
        words
    }

    fn is_perfect(&self) -> bool {
        self.domain.is_some_and(|domain| domain <= self.slots.len() as u128)
    }

    /// The first slot to try for each key.
    fn places(&self, keys: &[&[u64]]) -> Vec<u32> {
        if self.is_perfect() {
            return keys[0].iter().map(|&word| word as u32).collect();
        }
        let mut hashes = vec![0; keys[0].len()];
        (0..).zip(keys).for_each(|(index, words)| mix(&mut hashes, words, self.seeds.hash_one(index) | 1));
        let shift = u64::BITS - self.slots.len().ilog2();
        hashes.into_iter().map(|hash| (hash >> shift) as u32).collect()
    }

    /// Makes room for `more` groups. They go back in the order that they came, so the common ones keep their first slots.
    fn reserve(&mut self, more: usize) {
        let needed = (self.len() + more) * SLOTS_PER_GROUP;
        if self.is_perfect() || needed <= self.slots.len() {
            return;
        }
        let size = needed.next_power_of_two().max(self.slots.len() * 4);
        let perfect = self.domain.filter(|&domain| domain <= (size * PERFECT_FACTOR) as u128);
        self.slots = vec![EMPTY; perfect.map_or(size, |domain| domain as usize)];
        let places = self.places(&Vec::from_iter(self.words.iter().map(Vec::as_slice)));
        for (group, mut place) in (0..).zip(places.into_iter().map(|place| place as usize)) {
            while self.slots[place] != EMPTY {
                place = (place + 1) & (size - 1);
            }
            self.slots[place] = group;
        }
    }
}

wide! {
    fn add_digits(words: &mut [u64], values: &[i64], field: Field) {
        for (word, &value) in words.iter_mut().zip(values) {
            *word += value.wrapping_sub(field.least) as u64 * field.scale;
        }
    }
}

wide! {
    /// Folds a word into each hash, of which the high bits are used.
    fn mix(hashes: &mut [u64], words: &[u64], seed: u64) {
        for (hash, &word) in hashes.iter_mut().zip(words) {
            let product = (*hash ^ word).wrapping_mul(seed);
            *hash = (product ^ product >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn keys_keep_their_numbers_however_their_ranges_grow() {
        for seed in 0..200 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let (mut groups, mut expected, width) = (Groups::default(), BTreeMap::new(), rng.random_range(0..4));
            for batch in 0..12 {
                let len = *[0, 1, 50, 1500].choose(rng).unwrap();
                let mut part = |_| {
                    let step =
                        *[1, 1, 1, -3, 1 << 20, 1 << 31, i64::MIN, i64::MAX][..=batch.min(7)].choose(rng).unwrap();
                    let values = (0..len).map(|_| rng.random_range(0..=3 * batch as i64).wrapping_mul(step)).collect();
                    rng.random_bool(0.8).then_some(Cow::Owned(values))
                };
                let (parts, mut firsts) = (Vec::from_iter((0..width).map(&mut part)), Vec::new());
                let (numbers, mut firsts) = (groups.number(&parts, len, &mut firsts), firsts.into_iter());
                for (row, number) in numbers.into_iter().enumerate() {
                    let key = Vec::from_iter(parts.iter().map(|part| part.as_ref().map_or(0, |part| part[row])));
                    let next = expected.len() as u32;
                    assert_eq!(number, *expected.entry(key).or_insert(next), "seed {seed}");
                    assert!(number != next || firsts.next() == Some(row as u32), "seed {seed}");
                }
                assert_eq!((groups.len(), firsts.next()), (expected.len(), None));
            }
        }
    }
}
