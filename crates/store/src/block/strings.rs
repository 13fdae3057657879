//! Byte strings, end to end. If few are distinct, each is kept once and rows have codes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::integers::{Integers, Plane};
use crate::order::{Column, Dictionary};

const SHORT: usize = 16;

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
    pub fn pack(column: &Column, rows: Range<usize>, out: &mut Vec<u8>) -> Self {
        let (mut dictionary, mut codes) = (Dictionary::default(), Vec::with_capacity(rows.len()));
        for row in rows.clone() {
            codes.push(dictionary.code(column.bytes_or_empty(row)).into());
            if dictionary.entries.len() > SMALL_DICTIONARY && dictionary.entries.len() * 2 > codes.len() {
                return Self { offsets: append(rows.map(|row| column.bytes_or_empty(row)), out), codes: None };
            }
        }
        Self { offsets: append(dictionary.entries.into_iter(), out), codes: Some(Plane::pack(&codes, None, out)) }
    }

    pub fn of(self, block: &[u8]) -> Strings<'_> {
        Strings { offsets: self.offsets.of(block), codes: self.codes.map(|codes| codes.of(block)), block }
    }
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
        let mut end = bytes.len();
        for (place, rows_left) in rows.clone().map(|row| (self.place(row), rows.end - row)) {
            if bytes.len() < end + place.len() + SHORT {
                bytes.resize(end + place.len() + SHORT * rows_left.min(64), 0);
            }
            // A copy of a fixed size is one instruction, and one of the string's own size is a call.
            match self.block[place.start..].first_chunk() {
                Some(&chunk) if place.len() <= SHORT => {
                    *bytes[end..].first_chunk_mut::<SHORT>().expect("room") = chunk;
                }
                _ => copy_long(&self.block[place.clone()], &mut bytes[end..]),
            }
            end += place.len();
            ended(end);
        }
        bytes.truncate(end);
    }

    #[inline]
    fn place(self, row: usize) -> Range<usize> {
        let entry = self.codes.map_or(row, |codes| codes.get(row) as usize);
        self.offsets.get(entry) as usize..self.offsets.get(entry + 1) as usize
    }
}

/// Apart, so that the compiler doesn't fold the copy of a fixed size into it.
#[inline(never)]
fn copy_long(string: &[u8], to: &mut [u8]) {
    to[..string.len()].copy_from_slice(string);
}
