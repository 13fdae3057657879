//! Numbering the distinct strings of a column, over many batches.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use foldhash::HashMap;
use seamline_core::dictionary;
use seamline_core::plan::SortKey;

use super::groups::Groups;
use crate::order::Column;

/// A string of up to this many bytes is two words and a length, and is numbered as any key of three integers is.
const SHORT_BYTES: usize = 16;
/// A dictionary is numbered whole if it has at most this many entries for each row of a batch. Later batches may share it.
const ENTRIES_PER_ROW: usize = 16;

/// The ids of the strings so far. Equal strings have one id, and ids are dense from 0.
#[derive(Default)]
pub(super) struct StringIds {
    ids: Groups,
    /// A number for each longer string, which stands in for its words.
    long: HashMap<Box<[u8]>, i64>,
    /// The values of the last dictionary, with the id of each.
    dictionary: Option<(ArrayRef, Vec<i64>)>,
}

impl StringIds {
    /// The id of each row's string. That of a NULL is arbitrary.
    pub fn of(&mut self, column: &ArrayRef) -> Vec<i64> {
        let Some(encoded) = dictionary::as_encoded(column) else { return self.number(column, 0..column.len()) };
        let (values, codes) = (encoded.values(), encoded.keys().values());
        // The code of a NULL may be out of range.
        let Some(last) = values.len().checked_sub(1) else { return vec![0; column.len()] };
        let codes = codes.iter().map(|&code| (code as usize).min(last));
        if !self.dictionary.as_ref().is_some_and(|(known, _)| Arc::ptr_eq(known, values)) {
            if values.len() > ENTRIES_PER_ROW * column.len() {
                return self.number(values, codes);
            }
            self.dictionary = Some((values.clone(), self.number(values, 0..values.len())));
        }
        let (_, ids) = self.dictionary.as_ref().expect("just numbered");
        codes.map(|code| ids[code]).collect()
    }

    fn number(&mut self, values: &ArrayRef, rows: impl ExactSizeIterator<Item = usize>) -> Vec<i64> {
        let (column, len) = (Column::new(std::slice::from_ref(values), SortKey::ascending(0)), rows.len());
        let [mut fronts, mut backs, mut lengths] = [(); 3].map(|()| Vec::with_capacity(len));
        column.try_strings(rows, |string| {
            let (front, back) = match string.len <= SHORT_BYTES {
                true => (string.word(0) as i64, string.word(8) as i64),
                false => (self.number_long(string.bytes()), 0),
            };
            fronts.push(front);
            backs.push(back);
            lengths.push(string.len.min(SHORT_BYTES + 1) as i64);
            true
        });
        let parts = [lengths, fronts, backs].map(|part| Some(part.into()));
        self.ids.number(&parts, len, &mut Vec::new()).into_iter().map(i64::from).collect()
    }

    fn number_long(&mut self, string: &[u8]) -> i64 {
        let next = self.long.len() as i64;
        self.long.get(string).copied().unwrap_or_else(|| *self.long.entry(string.into()).or_insert(next))
    }
}
