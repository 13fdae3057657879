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
    entries: usize,
    codes: Option<Plane>,
}

impl StringPlanes {
    pub fn pack(column: &Column, rows: Range<usize>, out: &mut Vec<u8>) -> Self {
        let (mut dictionary, mut codes) = (Dictionary::default(), Vec::with_capacity(rows.len()));
        for row in rows.clone() {
            codes.push(dictionary.code(column.bytes_or_empty(row)).into());
            if dictionary.entries.len() > SMALL_DICTIONARY && dictionary.entries.len() * 2 > codes.len() {
                let entries = rows.len();
                return Self { offsets: append(rows.map(|row| column.bytes_or_empty(row)), out), entries, codes: None };
            }
        }
        let (entries, offsets) = (dictionary.entries.len(), append(dictionary.entries.into_iter(), out));
        Self { offsets, entries, codes: Some(Plane::pack(&codes, None, out)) }
    }

    pub fn fits(self, rows: usize, len: usize) -> bool {
        self.entries <= rows
            && self.offsets.fits(self.entries + 1, len)
            && self.codes.map_or(self.entries == rows, |codes| codes.fits(rows, len))
    }

    pub fn of(self, block: &[u8]) -> Strings<'_> {
        Strings {
            offsets: self.offsets.of(block),
            entries: self.entries,
            codes: self.codes.map(|codes| codes.of(block)),
            block,
        }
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
    entries: usize,
    codes: Option<Integers<'a>>,
    block: &'a [u8],
}

impl<'a> Strings<'a> {
    #[inline]
    pub fn get(self, row: usize) -> &'a [u8] {
        &self.block[self.place(row)]
    }

    pub(super) fn is_sound(self, rows: usize, is_text: bool) -> bool {
        let offsets = (0..=self.entries).map(|entry| self.offsets.get(entry) as usize);
        let start = self.offsets.get(0) as usize;
        let Some(bytes) = self.block.get(start..self.offsets.get(self.entries) as usize) else { return false };
        offsets.clone().is_sorted()
            && self.codes.is_none_or(|codes| (0..rows).all(|row| (codes.get(row) as usize) < self.entries))
            && (!is_text
                || str::from_utf8(bytes).is_ok_and(|text| offsets.clone().all(|at| text.is_char_boundary(at - start))))
    }

    /// Appends the strings of all `ranges` to `bytes`, and tells `ended` the length of `bytes` after each.
    #[inline]
    pub(super) fn unpack(
        self,
        ranges: impl Iterator<Item = Range<usize>> + Clone,
        bytes: &mut Vec<u8>,
        mut ended: impl FnMut(usize),
    ) {
        let Some(codes) = self.codes else {
            for rows in ranges {
                let [start, end] = [rows.start, rows.end].map(|row| self.offsets.get(row) as usize);
                rows.for_each(|row| ended(bytes.len() + self.offsets.get(row + 1) as usize - start));
                bytes.extend_from_slice(&self.block[start..end]);
            }
            return;
        };
        let rows: usize = ranges.clone().map(|rows| rows.len()).sum();
        let Some(short) = (rows >= self.entries).then(|| self.short_entries()).flatten() else {
            for row in ranges.flatten() {
                bytes.extend_from_slice(self.get(row));
                ended(bytes.len());
            }
            return;
        };
        let (mut end, mut some_codes) = (bytes.len(), [0; 256]);
        bytes.resize(end + rows * short.iter().map(|(_, len)| *len).max().unwrap_or(0) + SHORT, 0);
        for rows in ranges {
            for first in rows.clone().step_by(some_codes.len()) {
                let some_codes = &mut some_codes[..(rows.end - first).min(256)];
                codes.unpack(first, some_codes, |code| code as u32);
                // A copy of a fixed size is one instruction, and one of the string's own size is a call.
                for (padded, len) in some_codes.iter().map(|&code| &short[code as usize]) {
                    bytes[end..end + SHORT].copy_from_slice(padded);
                    end += len;
                    ended(end);
                }
            }
        }
        bytes.truncate(end);
    }

    /// Each entry of the dictionary, padded, with its length; if all are short.
    fn short_entries(self) -> Option<Vec<([u8; SHORT], usize)>> {
        let pad = |entry| {
            let (string, mut padded) = (Self { codes: None, ..self }.get(entry), [0; SHORT]);
            padded.get_mut(..string.len())?.copy_from_slice(string);
            Some((padded, string.len()))
        };
        (0..self.entries).map(pad).collect()
    }

    #[inline]
    fn place(self, row: usize) -> Range<usize> {
        let entry = self.codes.map_or(row, |codes| codes.get(row) as usize);
        self.offsets.get(entry) as usize..self.offsets.get(entry + 1) as usize
    }
}
