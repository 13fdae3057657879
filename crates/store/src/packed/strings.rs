//! Byte strings, end to end. If few are distinct, each is kept once and rows have codes.

use std::ops::Range;

use arrow::datatypes::ArrowNativeType;
use serde::{Deserialize, Serialize};

use super::Prefix;
use super::integers::{Integers, Plane};
use super::places::Places;

/// Where some packed strings lie in a block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct StringPlanes {
    /// Where each string starts in the block, and then where the last one ends.
    offsets: Plane,
    entries: usize,
    codes: Option<Plane>,
    /// The length of the longest, in bytes.
    pub longest: usize,
}

impl StringPlanes {
    /// Appends `entries`: one for each row, or else those that the rows' `codes` stand for.
    pub fn pack(entries: Vec<&[u8]>, codes: Option<&[i64]>, out: &mut Vec<u8>) -> Self {
        let longest = entries.iter().map(|entry| entry.len()).max().unwrap_or(0);
        reserve(out, entries.iter().map(|entry| entry.len()).sum());
        let (entries, offsets) = (entries.len(), append(entries.into_iter(), out));
        Self { offsets, entries, codes: codes.map(|codes| Plane::pack(codes, None, out)), longest }
    }

    /// Appends a string for each row, from `bytes` that have them end to end between these `offsets`.
    pub fn pack_adjacent(offsets: &[impl Copy + Into<i64>], bytes: &[u8], out: &mut Vec<u8>) -> Self {
        let (first, entries) = (offsets[0].into(), offsets.len() - 1);
        let shift = out.len() as i64 - first;
        let bytes = &bytes[first as usize..offsets[entries].into() as usize];
        reserve(out, bytes.len());
        out.extend_from_slice(bytes);
        let offsets = Vec::from_iter(offsets.iter().map(|&offset| offset.into() + shift));
        let longest = offsets.windows(2).map(|ends| ends[1] - ends[0]).max().unwrap_or(0) as usize;
        Self { offsets: Plane::pack(&offsets, None, out), entries, codes: None, longest }
    }

    /// See [`Plane::cut`]. Of a dictionary it takes the entries from the lowest code of those rows to their highest.
    pub fn cut(self, block: &[u8], rows: &Range<usize>, copy: &mut impl FnMut(Range<usize>) -> usize) -> Self {
        let used = |codes: Plane| {
            let mut values = vec![0; rows.len()];
            codes.of(block).unpack(rows.start, &mut values, |code| code as u32);
            let (least, most) = values.iter().fold((u32::MAX, 0), |ends, &code| (ends.0.min(code), ends.1.max(code)));
            least as usize / 8 * 8..most as usize + 1
        };
        let entries = self.codes.map_or(rows.clone(), used);
        let [start, end] = [entries.start, entries.end].map(|entry| self.offsets.of(block).get(entry));
        let shift = copy(start as usize..end as usize) as i64 - start;
        let offsets = self.offsets.cut(&(entries.start..entries.end + 1), copy).plus(shift);
        let codes = self.codes.map(|codes| codes.cut(rows, copy).plus(-(entries.start as i64)));
        Self { offsets, entries: entries.len(), codes, ..self }
    }

    pub fn fits(self, rows: usize, len: usize) -> bool {
        // A page's dictionary may have entries for other pages' rows, but no two are the same.
        self.entries <= rows.max(len)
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

/// Makes room for so many `bytes` of strings, and for a little after them. A buffer that they just filled would be doubled for their
/// offsets, and shrunk again for the block, with a copy each time.
fn reserve(out: &mut Vec<u8>, bytes: usize) {
    out.reserve(bytes + bytes / 8);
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
    #[inline(always)]
    pub fn get(&self, row: usize) -> &'a [u8] {
        &self.block[self.place(row)]
    }

    /// The strings of some rows, each with the rest of the block after it.
    pub fn prefixes(&self, rows: Range<usize>) -> Vec<Prefix<'a>> {
        let prefix = |place: Range<usize>| Prefix { buffer: &self.block[place.start..], len: place.len() };
        if self.codes.is_some() {
            return rows.map(|row| prefix(self.place(row))).collect();
        }
        let mut ends = vec![0; rows.len() + 1];
        self.offsets.unpack(rows.start, &mut ends, |end| end as usize);
        ends.windows(2).map(|ends| prefix(ends[0]..ends[1])).collect()
    }

    /// Has the processor start to fetch where the strings of some rows lie.
    #[inline]
    pub fn prefetch(&self, rows: Range<usize>) {
        self.codes.unwrap_or(self.offsets).prefetch(rows);
    }

    /// The sum of some rows' lengths.
    pub fn bytes_of(self, rows: Range<usize>) -> usize {
        match self.codes {
            Some(_) => rows.map(|row| self.place(row).len()).sum(),
            None => (self.offsets.get(rows.end) - self.offsets.get(rows.start)) as usize,
        }
    }

    /// Each row's code and the strings that the codes stand for, if it has a dictionary.
    pub(crate) fn dictionary(self) -> Option<(Integers<'a>, impl ExactSizeIterator<Item = &'a [u8]>)> {
        Some((self.codes?, (0..self.entries).map(move |entry| &self.block[self.entry(entry)])))
    }

    pub(crate) fn is_sound(self, rows: usize, is_text: bool) -> bool {
        let offsets = (0..=self.entries).map(|entry| self.offsets.get(entry) as usize);
        let start = self.offsets.get(0) as usize;
        let Some(bytes) = self.block.get(start..self.offsets.get(self.entries) as usize) else { return false };
        offsets.clone().is_sorted()
            && self.codes.is_none_or(|codes| (0..rows).all(|row| (codes.get(row) as usize) < self.entries))
            && (!is_text
                || str::from_utf8(bytes).is_ok_and(|text| offsets.clone().all(|at| text.is_char_boundary(at - start))))
    }

    /// Appends some strings to `bytes`, and fills `ends` with its length after each.
    pub(crate) fn unpack<T: ArrowNativeType>(self, places: &Places, bytes: &mut Vec<u8>, mut ends: &mut [T]) {
        let is_worth_padding = self.codes.is_some() && ends.len() >= self.entries;
        let longest = is_worth_padding.then(|| (0..self.entries).map(|entry| self.entry(entry).len()).max()).flatten();
        match (longest, places) {
            (Some(longest @ ..=16), _) => self.unpack_padded::<16, T>(longest, places, bytes, ends),
            (Some(longest @ ..=64), _) => self.unpack_padded::<64, T>(longest, places, bytes, ends),
            (None, Places::Ranges(ranges)) if self.codes.is_none() => {
                for rows in ranges {
                    let [start, end] = [rows.start, rows.end].map(|row| self.offsets.get(row) as usize);
                    let (ends, before) = (ends.split_off_mut(..rows.len()).expect("room"), bytes.len());
                    self.offsets.unpack(rows.start + 1, ends, |end| T::usize_as(before + end as usize - start));
                    bytes.extend_from_slice(&self.block[start..end]);
                }
            }
            _ => places.for_each(|row| {
                bytes.extend_from_slice(self.get(row));
                *ends.split_off_first_mut().expect("room") = T::usize_as(bytes.len());
            }),
        }
    }

    /// The same, from a dictionary. A copy of a fixed size takes a few instructions, and one of the string's own size a call.
    fn unpack_padded<const SIZE: usize, T: ArrowNativeType>(
        self,
        longest: usize,
        places: &Places,
        bytes: &mut Vec<u8>,
        ends: &mut [T],
    ) {
        let pad = |entry| {
            let (string, mut padded) = (&self.block[self.entry(entry)], [0; SIZE]);
            padded[..string.len()].copy_from_slice(string);
            (padded, string.len())
        };
        let (entries, mut end) = (Vec::from_iter((0..self.entries).map(pad)), bytes.len());
        bytes.resize(end + ends.len() * longest + SIZE, 0);
        places.unpack(self.codes.expect("a dictionary"), &mut &mut *ends, |code| T::usize_as(code as usize));
        let room = &mut bytes[..];
        for code_then_end in ends {
            let (padded, len) = &entries[code_then_end.as_usize()];
            room[end..end + SIZE].copy_from_slice(padded);
            end += len;
            *code_then_end = T::usize_as(end);
        }
        bytes.truncate(end);
    }

    #[inline(always)]
    fn place(&self, row: usize) -> Range<usize> {
        self.entry(self.codes.map_or(row, |codes| codes.get(row) as usize))
    }

    #[inline(always)]
    fn entry(&self, entry: usize) -> Range<usize> {
        self.offsets.get(entry) as usize..self.offsets.get(entry + 1) as usize
    }
}
