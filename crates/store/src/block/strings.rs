//! Byte strings, end to end. If few are distinct, each is kept once and rows have codes.

use std::ops::Range;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::integers::{Integers, Plane};

/// So many distinct strings are always worth a dictionary; more, only while most rows repeat one.
const SMALL_DICTIONARY: usize = 256;

/// Where some packed strings lie in a block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct StringPlanes {
    /// Where each string starts in the block, and then where the last one ends.
    offsets: Plane,
    codes: Option<Plane>,
}

impl StringPlanes {
    pub fn pack<'a>(strings: impl Iterator<Item = &'a [u8]> + Clone, out: &mut Vec<u8>) -> Self {
        match dictionary(strings.clone()) {
            Some((entries, codes)) => {
                Self { offsets: append(entries.into_iter(), out), codes: Some(Plane::pack(&codes, None, out)) }
            }
            None => Self { offsets: append(strings, out), codes: None },
        }
    }

    pub fn of(self, block: &[u8]) -> Strings<'_> {
        Strings { offsets: self.offsets.of(block), codes: self.codes.map(|codes| codes.of(block)), block }
    }
}

fn dictionary<'a>(strings: impl Iterator<Item = &'a [u8]>) -> Option<(Vec<&'a [u8]>, Vec<i64>)> {
    let (mut known, mut entries, mut codes) = (HashMap::default(), Vec::new(), Vec::new());
    for string in strings {
        codes.push(*known.entry(string).or_insert_with(|| {
            entries.push(string);
            entries.len() as i64 - 1
        }));
        if entries.len() > SMALL_DICTIONARY && entries.len() * 2 > codes.len() {
            return None;
        }
    }
    Some((entries, codes))
}

fn append<'a>(strings: impl Iterator<Item = &'a [u8]>, out: &mut Vec<u8>) -> Plane {
    let mut offsets = vec![out.len() as i64];
    offsets.extend(strings.map(|string| {
        out.extend_from_slice(string);
        out.len() as i64
    }));
    Plane::pack(&offsets, None, out)
}

/// Packed strings, read where they lie.
#[derive(Clone, Copy)]
pub(crate) struct Strings<'a> {
    offsets: Integers<'a>,
    codes: Option<Integers<'a>>,
    block: &'a [u8],
}

impl<'a> Strings<'a> {
    #[inline]
    pub fn get(self, row: usize) -> &'a [u8] {
        &self.block[self.place(row)]
    }

    /// Appends the strings to `bytes`, and tells `ended` the length of `bytes` after each.
    #[inline]
    pub(super) fn unpack(self, rows: Range<usize>, bytes: &mut Vec<u8>, mut ended: impl FnMut(usize)) {
        if self.codes.is_none() {
            let [start, end] = [rows.start, rows.end].map(|row| self.offsets.get(row) as usize);
            rows.for_each(|row| ended(bytes.len() + self.offsets.get(row + 1) as usize - start));
            return bytes.extend_from_slice(&self.block[start..end]);
        }
        for place in rows.map(|row| self.place(row)) {
            let end = bytes.len() + place.len();
            // A copy of a fixed size is one instruction, and one of the string's own size is a call.
            match self.block[place.start..].first_chunk::<16>() {
                Some(chunk) if place.len() <= chunk.len() => bytes.extend_from_slice(chunk),
                _ => bytes.extend_from_slice(&self.block[place]),
            }
            bytes.truncate(end);
            ended(end);
        }
    }

    #[inline]
    fn place(self, row: usize) -> Range<usize> {
        let entry = self.codes.map_or(row, |codes| codes.get(row) as usize);
        self.offsets.get(entry) as usize..self.offsets.get(entry + 1) as usize
    }
}
