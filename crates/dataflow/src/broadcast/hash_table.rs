//! Rows that can be found by key, a column of keys at a time.

use std::sync::OnceLock;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use seamline_core::Changes;
use seamline_store::RuntimeFilter;

use super::bytes_index::BytesIndex;
use super::integer_index::{IntegerIndex, NO_MATCH};

/// Integer keys are looked up in an array if it has at most this many slots, or this many for each row. Such an array is
/// no larger than the processor's cache, or than a hash table.
const DENSE_SLOTS: u64 = 1 << 18;
const DENSE_SLOTS_PER_ROW: u64 = 16;
/// About the most that any other index of integers takes for a row, beside a copy of its key.
const INDEX_BYTES_PER_ROW: usize = 48;

pub(crate) struct HashTable {
    pub rows: Changes,
    /// The first row with each key.
    firsts: Index,
    /// For each row, the next with the same key; empty if no key repeats.
    nexts: Vec<u32>,
    /// Whether each key has one row, of weight 1.
    pub is_unique: bool,
    /// The most bytes that the rows of one key have.
    pub widest: usize,
    /// About the memory that it takes.
    pub bytes: usize,
    key: Vec<usize>,
    /// For each column of the key, once it has been asked for.
    filters: Vec<OnceLock<Option<RuntimeFilter>>>,
}

enum Index {
    /// For one integer column of a small range: a slot for each value from `least` up, and a last one that is empty.
    Dense { least: i64, slots: Vec<u32> },
    /// For any other key of integer columns.
    Integers(IntegerIndex),
    /// For any other key.
    Bytes(Box<BytesIndex>),
}

/// Calls `each` on every value of a column whose values are integers, NULL or not; `None` for any other column.
fn map_integers<T>(column: &ArrayRef, each: impl FnMut(i64) -> T) -> Option<Vec<T>> {
    fn map<N: ArrowNativeType + Into<i64>, T>(column: &ArrayRef, mut each: impl FnMut(i64) -> T) -> Vec<T> {
        let data = column.to_data();
        let values = ScalarBuffer::<N>::new(data.buffers()[0].clone(), data.offset(), data.len());
        values.iter().map(|&value| each(value.into())).collect()
    }
    match column.data_type() {
        DataType::Int16 => Some(map::<i16, T>(column, each)),
        DataType::Int32 | DataType::Date32 => Some(map::<i32, T>(column, each)),
        DataType::Int64 | DataType::Timestamp(..) => Some(map::<i64, T>(column, each)),
        _ => None,
    }
}

/// The values of each column, if all are of integers.
fn integer_columns(keys: &Changes) -> Option<Vec<Vec<i64>>> {
    keys.columns.iter().map(|column| map_integers(column, |value| value)).collect()
}

/// The least of `values` and the number of integers from there to the greatest, if that is few enough for an array.
fn dense_range(values: &[i64]) -> Option<(i64, usize)> {
    let [least, most] = [values.iter().min(), values.iter().max()].map(|it| it.copied().unwrap_or(0));
    let is_dense = most.abs_diff(least) < DENSE_SLOTS.max(DENSE_SLOTS_PER_ROW * values.len() as u64);
    is_dense.then(|| (least, most.abs_diff(least) as usize + 1))
}

impl HashTable {
    /// `rows` by their columns `key`, none of which has a NULL.
    pub fn new(rows: Changes, key: &[usize]) -> Self {
        let (keys, mut numbers) = (rows.project(key), 0..);
        let mut link = |first: &mut u32| std::mem::replace(first, numbers.next().expect("endless numbers"));
        let integers = integer_columns(&keys);
        let (firsts, mut nexts): (_, Vec<u32>) = match integers.as_deref() {
            Some([values]) if let Some((least, span)) = dense_range(values) => {
                let mut slots = vec![NO_MATCH; span + 1];
                let nexts = values.iter().map(|value| link(&mut slots[value.abs_diff(least) as usize])).collect();
                (Index::Dense { least, slots }, nexts)
            }
            Some([_, ..]) => {
                let (index, nexts) = IntegerIndex::new(integers.expect("just matched"), link);
                (Index::Integers(index), nexts)
            }
            _ => {
                let (index, nexts) = BytesIndex::new(&keys);
                (Index::Bytes(Box::new(index)), nexts)
            }
        };
        if nexts.iter().all(|&next| next == NO_MATCH) {
            nexts = Vec::new();
        }
        let is_unique = nexts.is_empty() && rows.weights.iter().all(|&weight| weight == 1);
        // A row's next one is an earlier one.
        let mut chain_bytes = rows.row_bytes();
        for (row, &next) in nexts.iter().enumerate().filter(|(_, next)| **next != NO_MATCH) {
            chain_bytes[row] += chain_bytes[next as usize];
        }
        let (widest, filters) = (chain_bytes.into_iter().max().unwrap_or(0), key.iter().map(|_| OnceLock::new()));
        let index_bytes = match &firsts {
            Index::Dense { slots, .. } => size_of_val(&slots[..]),
            Index::Integers(_) => keys.bytes() + INDEX_BYTES_PER_ROW * keys.len(),
            Index::Bytes(index) => index.bytes(),
        };
        let bytes = rows.bytes() + index_bytes + size_of_val(&nexts[..]);
        Self { widest, bytes, rows, firsts, nexts, is_unique, key: key.to_vec(), filters: filters.collect() }
    }

    /// A filter that passes all values of the column at this `place` in the key, if that is of integers or of strings.
    pub fn filter(&self, place: usize) -> Option<&RuntimeFilter> {
        let column = &self.rows.columns[self.key[place]];
        let of_integers = || Some(RuntimeFilter::new(&map_integers(column, |value| value)?));
        self.filters[place].get_or_init(|| of_integers().or_else(|| RuntimeFilter::of_strings(column))).as_ref()
    }

    /// For each of `keys`, the first row that has it, or [`NO_MATCH`]. A key with a NULL matches nothing.
    pub fn find(&self, keys: &Changes) -> Vec<u32> {
        let found = match &self.firsts {
            Index::Dense { least, slots } => {
                // Copies, so that the loop keeps them in registers.
                let (least, slots, last) = (*least, &slots[..], slots.len() as u64 - 1);
                map_integers(&keys.columns[0], move |value| {
                    slots[(value.wrapping_sub(least) as u64).min(last) as usize]
                })
            }
            Index::Integers(index) => integer_columns(keys).map(|columns| index.find(&columns)),
            Index::Bytes(index) => Some(index.find(keys)),
        };
        let mut found = found.expect("keys of the table's types");
        for nulls in keys.columns.iter().filter_map(|column| column.nulls()) {
            (!nulls.inner()).set_indices().for_each(|row| found[row] = NO_MATCH);
        }
        found
    }

    /// Which of `keys` it has.
    pub fn contains(&self, keys: &Changes) -> BooleanBuffer {
        let found = self.find(keys);
        BooleanBuffer::collect_bool(found.len(), |row| found[row] != NO_MATCH)
    }

    /// The next row with the key of `row`, or [`NO_MATCH`].
    #[inline]
    pub fn next(&self, row: u32) -> u32 {
        self.nexts.get(row as usize).copied().unwrap_or(NO_MATCH)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int64Array, StringArray};

    use super::*;

    fn keys(values: &[Option<i64>], as_text: bool) -> Changes {
        let column: ArrayRef = match as_text {
            true => Arc::new(StringArray::from_iter(values.iter().map(|value| value.map(|it| it.to_string())))),
            false => Arc::new(Int64Array::from(values.to_vec())),
        };
        Changes { columns: vec![column], weights: vec![1; values.len()].into() }
    }

    #[test]
    fn each_kind_of_index_finds_just_the_rows_with_a_key() {
        for (far, as_text) in [(9, false), (i64::MAX, false), (9, true)] {
            let table = HashTable::new(keys(&[Some(0), Some(-3), Some(far), Some(-3)], as_text), &[0]);
            let asked = keys(&[Some(-3), None, Some(far), Some(-4), Some(10), Some(i64::MIN), Some(0)], as_text);
            let chain = |first| std::iter::successors(Some(first), |&row| Some(table.next(row)));
            let rows = table
                .find(&asked)
                .into_iter()
                .map(|first| Vec::from_iter(chain(first).take_while(|&row| row != NO_MATCH)));
            assert_eq!(Vec::from_iter(rows), [vec![3, 1], vec![], vec![2], vec![], vec![], vec![], vec![0]]);
            assert!(!table.is_unique);
        }
    }

    #[test]
    fn keys_of_several_integers_are_found_among_many_or_none() {
        let triples = |numbers: std::ops::Range<i64>| {
            let column =
                |part: fn(i64) -> i64| Arc::new(Int64Array::from_iter_values(numbers.clone().map(part))) as ArrayRef;
            let columns = vec![column(|it| it % 7), column(|it| (it / 7 % 11) << 40), column(|it| -(it / 77))];
            Changes { weights: vec![1; columns[0].len()].into(), columns }
        };
        for rows in [0, 1, 5000] {
            let expected = (0..10_000).map(|number| if number < rows { number as u32 } else { NO_MATCH });
            assert!(HashTable::new(triples(0..rows), &[0, 1, 2]).find(&triples(0..10_000)).into_iter().eq(expected));
        }
    }
}
