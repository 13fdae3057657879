//! Sorting many changes a batch at a time, into batches that each cover only a few partitions.
//!
//! A sort is quick only while it fits in the processor's cache. But if each such batch spanned all partitions, it would
//! have a few dozen rows of each, and whoever merges them would miss the cache a dozen times for every few dozen rows.
//! So rows are first dealt by ranges of partitions, and a range is sorted when it has enough. More equal rows meet, too.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use seamline_core::{Changes, Partition};

use super::pile::{self, Pile};
use crate::{Layout, Sorted, Sorting};

const BUCKETS: usize = 16;

/// Changes that wait to be sorted.
pub struct RadixPartitioner {
    layout: Arc<Layout>,
    partition_count: usize,
    sort_rows: usize,
    sort_bytes: usize,
    buckets: [Bucket; BUCKETS],
}

#[derive(Default)]
struct Bucket {
    partitions: Vec<Partition>,
    /// One for each column, and one for the weights.
    piles: Vec<Box<dyn Pile>>,
    bytes: usize,
}

impl RadixPartitioner {
    /// Empty ones, each of which is sorted once it has `sort_rows` or `sort_bytes`.
    pub fn new(layout: Arc<Layout>, partition_count: usize, sort_rows: usize, sort_bytes: usize) -> Self {
        Self { layout, partition_count, sort_rows, sort_bytes, buckets: Default::default() }
    }

    /// Adds changes, and returns the batches that they have filled.
    pub fn add(&mut self, changes: &Changes) -> Vec<Sorted> {
        let partitions = self.layout.partitions(changes, self.partition_count);
        let shift = (self.partition_count.next_power_of_two() / BUCKETS).max(1).ilog2();
        let buckets: Vec<_> = partitions.iter().map(|&partition| u32::from(partition) >> shift).collect();
        let (dealt, mut filled) = (Sorting::by_number(&buckets, BUCKETS), Vec::new());
        let weights: ArrayRef = Arc::new(Int64Array::new(changes.weights.clone(), None));
        let columns = Vec::from_iter(changes.columns.iter().chain([&weights]));
        let fitting = self.sort_bytes / changes.bytes().div_ceil(changes.len().max(1)).max(1);
        for (bucket, rows) in self.buckets.iter_mut().zip(dealt.groups()).filter(|(_, rows)| !rows.is_empty()) {
            bucket.partitions.extend(rows.iter().map(|&row| partitions[row as usize]));
            if bucket.piles.is_empty() {
                bucket.piles = columns.iter().map(|column| pile::of_type(column.data_type())).collect();
            }
            // Growing copies what is there. So it goes by a factor of four while the buckets together have little.
            let (len, full) = (bucket.partitions.len(), self.sort_rows.min(fitting).saturating_add(2 * rows.len()));
            let room = (fitting / 8).clamp(2 * len, 4 * len).min(full.max(len + len / 8));
            let add = |(pile, column): (&mut Box<dyn Pile>, &&ArrayRef)| pile.add(column, rows, room);
            bucket.bytes += bucket.piles.iter_mut().zip(&columns).map(add).sum::<usize>();
            if bucket.partitions.len() >= self.sort_rows || bucket.bytes >= self.sort_bytes {
                filled.push(sort(&self.layout, vec![std::mem::take(bucket)]));
            }
        }
        filled
    }

    /// The size of what waits.
    pub fn bytes(&self) -> usize {
        self.buckets.iter().map(|bucket| bucket.bytes).sum()
    }

    /// Sorts the rest. Neighbours that have few rows go together.
    pub fn finish(self) -> impl Iterator<Item = Sorted> {
        let mut buckets = self.buckets.into_iter().filter(|bucket| !bucket.piles.is_empty()).peekable();
        std::iter::from_fn(move || {
            let first = buckets.next()?;
            let (mut rows, mut bytes, mut together) = (first.partitions.len(), first.bytes, vec![first]);
            while let Some(next) = buckets
                .next_if(|next| rows + next.partitions.len() <= self.sort_rows && bytes + next.bytes <= self.sort_bytes)
            {
                (rows, bytes) = (rows + next.partitions.len(), bytes + next.bytes);
                together.push(next);
            }
            Some(sort(&self.layout, together))
        })
    }
}

fn sort(layout: &Layout, buckets: Vec<Bucket>) -> Sorted {
    let (mut partitions, mut parts) = (Vec::new(), Vec::new());
    for bucket in buckets {
        let mut columns = Vec::from_iter(bucket.piles.into_iter().map(Pile::finish));
        let weights = columns.pop().expect("weights").as_primitive::<Int64Type>().values().clone();
        partitions.extend(bucket.partitions);
        parts.push(Changes { columns, weights });
    }
    let changes = Changes::concat(&parts);
    drop(parts);
    Sorted::in_partitions(layout, &partitions, &changes)
}
