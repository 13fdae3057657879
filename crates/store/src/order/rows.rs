//! Searching and comparing sorted rows where they lie.

use std::cmp::Ordering;
use std::ops::Range;

use arrow::array::ArrayRef;
use seamline_core::Partition;
use seamline_core::plan::SortKey;

use super::{Column, Key};

/// Sorted rows, seen through some leading columns of their order.
pub struct Rows<'a> {
    partitions: &'a [Partition],
    columns: Vec<Column<'a>>,
}

impl<'a> Rows<'a> {
    /// The rows of `columns`, which are sorted by partition and then by `order`.
    pub fn new(partitions: &'a [Partition], columns: &'a [ArrayRef], order: &[SortKey]) -> Self {
        Self { partitions, columns: order.iter().map(|&by| Column::new(columns, by)).collect() }
    }

    /// Compares one of these rows with one of `other`, which is seen through columns of the same types.
    #[inline]
    pub fn compare(&self, row: usize, other: &Self, other_row: usize) -> Ordering {
        let mut order = self.partitions[row].cmp(&other.partitions[other_row]);
        for (ours, theirs) in self.columns.iter().zip(&other.columns) {
            if order.is_ne() {
                break;
            }
            order = ours.compare(row, theirs, other_row);
        }
        order
    }

    /// The place of a row.
    pub fn key(&self, row: usize) -> Key {
        let mut key = Key::default();
        self.write_key(row, &mut key);
        key
    }

    /// The rows that lie in `range`.
    pub fn within(&self, range: &Range<Key>) -> Range<usize> {
        let start = self.count_below(&range.start);
        start..self.count_below(&range.end).max(start)
    }

    /// The stretches of rows that compare equal.
    pub fn groups(&self) -> impl Iterator<Item = Range<usize>> {
        let mut start = 0;
        std::iter::from_fn(move || {
            let rest = start + 1..self.partitions.len();
            (start < rest.end).then(|| {
                let end = gallop(rest, |row| self.compare(start, self, row).is_eq());
                std::mem::replace(&mut start, end)..end
            })
        })
    }

    pub(crate) fn count_below(&self, bound: &Key) -> usize {
        let partition = bound.partition();
        let start = self.partitions.partition_point(|&other| other < partition);
        let end = self.partitions.partition_point(|&other| other <= partition);
        let mut key = Key::default();
        bisect(start..end, |row| {
            self.write_key(row, &mut key);
            key < *bound
        })
    }

    fn write_key(&self, row: usize, key: &mut Key) {
        key.restart(self.partitions[row]);
        self.columns.iter().for_each(|column| key.push(column, row));
    }
}

/// The first index at which `holds` fails, if it holds on just a prefix. It costs the logarithm of that prefix.
#[inline]
pub(crate) fn gallop(mut range: Range<usize>, mut holds: impl FnMut(usize) -> bool) -> usize {
    let mut stride = 1;
    while stride <= range.len() {
        let probe = range.start + stride - 1;
        if !holds(probe) {
            range.end = probe;
            break;
        }
        range.start = probe + 1;
        stride *= 4;
    }
    bisect(range, holds)
}

#[inline]
fn bisect(mut range: Range<usize>, mut holds: impl FnMut(usize) -> bool) -> usize {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        if holds(middle) {
            range.start = middle + 1;
        } else {
            range.end = middle;
        }
    }
    range.start
}
