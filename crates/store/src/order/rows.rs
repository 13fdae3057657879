//! Searching and comparing sorted rows where they lie.

use std::cmp::Ordering;
use std::ops::Range;

use arrow::array::ArrayRef;
use seamline_core::Partition;
use seamline_core::plan::SortKey;

use super::{Column, Key};

/// Some leading columns of an order, to compare rows of one partition by.
pub(crate) struct Columns<'a>(pub Vec<Column<'a>>);

impl<'a> Columns<'a> {
    pub fn new(columns: &'a [ArrayRef], order: &[SortKey]) -> Self {
        Self(order.iter().map(|&by| Column::new(columns, by)).collect())
    }

    #[inline]
    pub fn compare(&self, row: usize, other: &Self, other_row: usize) -> Ordering {
        let mut orders = self.0.iter().zip(&other.0).map(|(ours, theirs)| ours.compare(row, theirs, other_row));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    }

    pub fn key(&self, partition: Partition, row: usize) -> Key {
        self.key_within(partition, row, usize::MAX)
    }

    /// The first `max_bytes` of a row's place, two at least. It is below any key of that length just if the row is.
    pub fn key_within(&self, partition: Partition, row: usize, max_bytes: usize) -> Key {
        let mut key = Key::default();
        key.write(partition, &self.0, row, max_bytes);
        key.cheap_to_clone()
    }

    /// The first of `rows`, which are sorted and of `partition`, that is not below `bound`.
    pub fn first_from(&self, partition: Partition, rows: Range<usize>, bound: &Key) -> usize {
        match partition.cmp(&bound.partition()) {
            Ordering::Less => rows.end,
            Ordering::Equal if !bound.is_start() && !rows.is_empty() => {
                let mut key = Key::default();
                // Writing a row's key is slow, and its first column mostly decides.
                let first = self.0.first().and_then(|column| Some((column, bound.first_integer(column)?)));
                let mut is_below = |row| match first.map(|(column, value)| column.values.integer(row).cmp(&value)) {
                    Some(order) if order.is_ne() => order.is_lt(),
                    _ => {
                        key.write(partition, &self.0, row, bound.len());
                        key < *bound
                    }
                };
                if is_below(rows.end - 1) { rows.end } else { bisect(rows, is_below) }
            }
            _ => rows.start,
        }
    }
}

/// Sorted rows, seen through their partitions and some leading columns of their order.
pub struct Rows<'a> {
    partitions: &'a [Partition],
    columns: Columns<'a>,
}

impl<'a> Rows<'a> {
    /// The rows of `columns`, which are sorted by partition and then by `order`.
    pub fn new(partitions: &'a [Partition], columns: &'a [ArrayRef], order: &[SortKey]) -> Self {
        Self { partitions, columns: Columns::new(columns, order) }
    }

    /// Compares one of these rows with one of `other`, which is seen through columns of the same types.
    #[inline]
    pub fn compare(&self, row: usize, other: &Self, other_row: usize) -> Ordering {
        let by_partition = self.partitions[row].cmp(&other.partitions[other_row]);
        by_partition.then_with(|| self.columns.compare(row, &other.columns, other_row))
    }

    /// The place of a row.
    pub fn key(&self, row: usize) -> Key {
        self.columns.key(self.partitions[row], row)
    }

    /// The same, in place of another key.
    pub(crate) fn write_key(&self, row: usize, key: &mut Key) {
        key.write(self.partitions[row], &self.columns.0, row, usize::MAX);
    }

    /// A number that never falls as rows rise in the first column. Rows that differ there may share one.
    pub fn abbreviated(&self, row: usize) -> i64 {
        self.columns.0[0].abbreviated(row)
    }

    /// The rows that lie in `range`.
    pub fn within(&self, range: &Range<Key>) -> Range<usize> {
        let start = self.count_below(&range.start);
        start..self.count_below(&range.end).max(start)
    }

    /// The first row of each stretch that compares equal.
    pub fn firsts(&self) -> Vec<u32> {
        let mut changed: Vec<_> =
            std::iter::once(true).chain(self.partitions.windows(2).map(|pair| pair[0] != pair[1])).collect();
        changed.truncate(self.partitions.len());
        self.columns.0.iter().for_each(|column| column.mark_changes(&mut changed));
        indices_of(&changed)
    }

    fn count_below(&self, bound: &Key) -> usize {
        let partition = bound.partition();
        let start = self.partitions.partition_point(|&other| other < partition);
        let end = self.partitions.partition_point(|&other| other <= partition);
        self.columns.first_from(partition, start..end, bound)
    }
}

/// The indices of the marks that are set. No branch depends on them, as they can't be predicted.
pub(crate) fn indices_of(marks: &[bool]) -> Vec<u32> {
    match marks.iter().map(|&mark| u32::from(mark)).sum::<u32>() {
        0 => return Vec::new(),
        all if all as usize == marks.len() => return (0..all).collect(),
        _ => {}
    }
    let (mut indices, mut count) = (vec![0; marks.len()], 0);
    for (index, &mark) in (0..).zip(marks) {
        indices[count] = index;
        count += usize::from(mark);
    }
    indices.truncate(count);
    indices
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
