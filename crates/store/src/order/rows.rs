//! Searching and comparing sorted rows where they lie.

use std::cmp::Ordering;
use std::ops::Range;

use arrow::array::ArrayRef;
use seamline_core::Partition;
use seamline_core::plan::SortKey;

use super::{Column, Key};
use crate::wide::wide;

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
                let by_first = |row| match first {
                    Some((column, value)) => Some(column.values.integer(row).cmp(&value)),
                    None => bound.side_of_string(self.0.first()?, row),
                };
                let mut is_below = |row| match by_first(row) {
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

impl Column<'_> {
    /// On which side of `bound` all its rows lie, if it leads their order and the range in which it is packed shows that.
    #[inline]
    pub fn side_of(&self, bound: &Key) -> Option<Ordering> {
        let ((least, most), value) = (self.as_integers()?.bounds(), bound.first_integer(self)?);
        (!(least..=most).contains(&value)).then(|| least.cmp(&value))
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
    let total = count_set(marks);
    if total == 0 || total == marks.len() {
        return (0..total as u32).collect();
    }
    let mut indices = vec![0; total + 8];
    write_indices(marks, &mut indices);
    indices.truncate(total);
    indices
}

wide! {
    fn count_set(marks: &[bool]) -> usize {
        let mut count = 0;
        for &mark in marks {
            count += u32::from(mark);
        }
        count as usize
    }
}

/// For each byte, the places of its bits that are set, and then anything.
static SET_BITS: [[u8; 8]; 256] = {
    let (mut table, mut byte) = ([[0; 8]; 256], 0);
    while byte < table.len() {
        let (mut rest, mut count) = (byte, 0);
        while rest != 0 {
            table[byte][count] = rest.trailing_zeros() as u8;
            (rest, count) = (rest & (rest - 1), count + 1);
        }
        byte += 1;
    }
    table
};

wide! {
    /// It takes eight marks at a time, and so `indices` has eight places to spare.
    fn write_indices(marks: &[bool], indices: &mut [u32]) {
        let ((eights, rest), mut count) = (marks.as_chunks::<8>(), 0);
        for (number, eight) in eights.iter().enumerate() {
            // One product gathers the lowest bits of all eight bytes, and another adds them up.
            let word = u64::from_le_bytes(eight.map(u8::from));
            let places = SET_BITS[(word.wrapping_mul(0x0102_0408_1020_4080) >> 56) as usize];
            for (index, place) in indices[count..][..8].iter_mut().zip(places) {
                *index = 8 * number as u32 + u32::from(place);
            }
            count += (word.wrapping_mul(0x0101_0101_0101_0101) >> 56) as usize;
        }
        for (index, &mark) in (8 * eights.len() as u32..).zip(rest) {
            indices[count] = index;
            count += usize::from(mark);
        }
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
