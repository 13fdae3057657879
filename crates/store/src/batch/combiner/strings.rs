//! Numbering the distinct strings of a column, over many batches.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use foldhash::HashMap;
use seamline_core::dictionary;
use seamline_core::plan::SortKey;

use super::CHUNK_ROWS;
use super::groups::{Groups, Part};
use crate::order::Column;

/// A string of up to this many words is numbered by those and its length, as any key of a few integers is.
const SHORT_WORDS: usize = 5;
const SHORT_BYTES: usize = 8 * SHORT_WORDS;
/// A dictionary is numbered whole once it has at most this many entries for each row that has come with it.
const ENTRIES_PER_ROW: usize = 2;

/// The ids of the strings so far. Equal strings have one id, and ids are dense from 0.
#[derive(Default)]
pub(super) struct StringIds {
    ids: Groups,
    /// A number for each longer string, which stands in for its words.
    long: HashMap<Box<[u8]>, i64>,
    last: Option<KnownDictionary>,
}

/// A dictionary that later batches may share.
struct KnownDictionary {
    entries: ArrayRef,
    /// How many rows have come with it.
    rows: usize,
    /// The id of each entry, unless they have yet to be numbered.
    ids: Vec<u32>,
}

impl StringIds {
    /// The id of each row's string. That of a NULL is arbitrary.
    pub fn of(&mut self, column: &ArrayRef) -> Vec<i64> {
        let widen = |ids: Vec<u32>| ids.into_iter().map(i64::from).collect();
        let Some(encoded) = dictionary::as_encoded(column) else { return widen(self.number(column)) };
        let (entries, codes) = (encoded.values(), encoded.keys().values());
        let known = self.last.take().filter(|known| Arc::ptr_eq(&known.entries, entries));
        let mut known = known.unwrap_or_else(|| KnownDictionary { entries: entries.clone(), rows: 0, ids: Vec::new() });
        known.rows += codes.len();
        if known.ids.is_empty() && entries.len() <= ENTRIES_PER_ROW * known.rows {
            for start in (0..entries.len()).step_by(CHUNK_ROWS) {
                known.ids.extend(self.number(&entries.slice(start, CHUNK_ROWS.min(entries.len() - start))));
            }
        }
        let ids = match known.ids.len().checked_sub(1) {
            // The code of a NULL may be out of range.
            Some(last) => codes.iter().map(|&code| i64::from(known.ids[last.min(code as usize)])).collect(),
            None => widen(self.number(&dictionary::decode(column))),
        };
        self.last = Some(known);
        ids
    }

    fn number(&mut self, strings: &ArrayRef) -> Vec<u32> {
        let column = Column::new(std::slice::from_ref(strings), SortKey::ascending(0));
        let (mut strings, mut long) = (column.map_strings(0..strings.len(), |string| string), Vec::new());
        let lengths = Vec::from_iter(strings.iter().map(|string| string.len.min(SHORT_BYTES + 1) as i64));
        for (row, string) in strings.iter_mut().enumerate().filter(|(_, string)| string.len > SHORT_BYTES) {
            long.push((row, self.number_long(string.bytes())));
            string.len = 1;
        }
        let longest = strings.iter().map(|string| string.len).max().unwrap_or(0);
        let words = |start| (start < longest).then(|| strings.iter().map(|string| string.word(start) as i64).collect());
        let mut parts: Vec<Part> = (0..SHORT_WORDS).map(|word| words(8 * word)).collect();
        if let Some(fronts) = &mut parts[0] {
            long.into_iter().for_each(|(row, number)| fronts.to_mut()[row] = number);
        }
        parts.insert(0, Some(lengths.into()));
        self.ids.number(&parts, strings.len(), &mut Vec::new())
    }

    fn number_long(&mut self, string: &[u8]) -> i64 {
        let next = self.long.len() as i64;
        self.long.get(string).copied().unwrap_or_else(|| *self.long.entry(string.into()).or_insert(next))
    }
}
