//! The rows of keys that have few, before some changes and after.
//!
//! Finding the head of a key in every run costs more than unpacking a few rows whole. And once they are unpacked, any number of
//! readers can work on them in place.

use std::ops::Range;

use arrow::array::{BooleanArray, UInt32Array};
use seamline_core::Changes;
use seamline_core::plan::SortKey;

use crate::batch::consolidate::accumulate;
use crate::block::{Pick, unpack};
use crate::{Found, Located, Sorted, order};

/// All rows that some keys have, or had before some changes.
pub struct SmallKeys {
    /// In the layout [`Layout::of_key`](crate::Layout::of_key).
    pub keys: Sorted,
    /// In order, with their weights before the changes. Those may be 0.
    pub rows: Found,
    /// What the changes add to each weight.
    pub added: Vec<i64>,
    /// The rows of each key.
    pub by_key: Vec<Range<usize>>,
}

impl Located {
    /// Takes out the keys whose rows take `max_bytes` at most, and returns them, unless there are none. Also says which keys are left.
    /// `keys` are those that it was looked up by, and `changes` are to those. Its layout must have no sums.
    pub fn take_small(&mut self, keys: &Sorted, changes: Found, max_bytes: usize) -> (Option<SmallKeys>, BooleanArray) {
        let mut is_large = Vec::from_iter(self.bytes_by_key(usize::MAX).into_iter().map(|bytes| bytes > max_bytes));
        self.gaps.list.iter().for_each(|gap| is_large[gap.key as usize] = true);
        let mut counts = [0, 0];
        let number = |&is_large: &bool| {
            counts[usize::from(is_large)] += 1;
            counts[usize::from(is_large)] - 1
        };
        let numbers: Vec<u32> = is_large.iter().map(number).collect();
        if counts[0] == 0 {
            return (None, is_large.into());
        }

        let mut small = Vec::new();
        self.picks.retain_mut(|Pick { block, ranges }| {
            let mut taken = Vec::from_iter(ranges.extract_if(.., |(key, _)| !is_large[*key as usize]));
            ranges.iter_mut().chain(&mut taken).for_each(|(key, _)| *key = numbers[*key as usize]);
            small.extend((!taken.is_empty()).then(|| Pick { block: block.clone(), ranges: taken }));
            !ranges.is_empty()
        });
        self.gaps.list.iter_mut().for_each(|gap| gap.key = numbers[gap.key as usize]);
        self.key_count = counts[1] as usize;

        let are_small = changes.keys.iter().map(|&key| !is_large[key as usize]).collect();
        let (mut changes, is_large) = (changes.filter(&are_small), BooleanArray::from(is_large));
        changes.keys.iter_mut().for_each(|key| *key = numbers[*key as usize]);
        (Some(self.small_keys(keys.filter(&(!is_large.values()).into()), &small, changes)), is_large)
    }

    fn small_keys(&self, keys: Sorted, picks: &[Pick<u32>], changes: Found) -> SmallKeys {
        // Each column that is unpacked costs a cache miss for each run, so the key's are copied from the keys.
        let rest = Vec::from_iter(self.layout.rest().iter().map(|by| by.column));
        let (mut numbers, stored) = unpack(&self.layout, picks, Some(&rest));
        numbers.extend(changes.keys);
        let all = Changes::concat([&stored.project(&rest), &changes.changes.project(&rest)]);
        let by_rest = self.layout.rest().iter().zip(0..).map(|(&by, column)| SortKey { column, ..by });
        let sorting = order::sort(&numbers, &all.columns, &[], &Vec::from_iter(by_rest));

        let (firsts, places) = (Vec::from_iter(sorting.groups().map(|same| same[0])), sorting.numbers());
        let [before, added] = [0..stored.len(), stored.len()..all.len()].map(|rows| {
            let mut weights = Vec::new();
            accumulate(&mut weights, firsts.len(), &places[rows.clone()], &all.weights[rows]);
            weights
        });
        let numbers = Vec::from_iter(firsts.iter().map(|&row| numbers[row as usize]));
        let in_order = [keys.changes().take(&UInt32Array::from(numbers.clone())), all.take(&firsts.into())];
        let mut columns = stored.columns;
        for (by, values) in self.layout.order().iter().zip(in_order.into_iter().flat_map(|rows| rows.columns)) {
            columns[by.column] = values;
        }
        let rows = Found { changes: Changes { columns, weights: before.into() }, keys: numbers };
        SmallKeys { by_key: rows.by_key(keys.len()).collect(), keys, rows, added }
    }
}
