//! Sorting many changes a batch at a time, into batches that each cover only a few partitions.
//!
//! A sort is quick only while it fits in the processor's cache. But if each such batch spanned all partitions, it would
//! have a few dozen rows of each, and whoever merges them would miss the cache a dozen times for every few dozen rows.
//! So rows are first dealt by ranges of partitions, and a range is sorted when it has enough. More equal rows meet, too.

use std::sync::Arc;

use arrow::array::UInt32Array;
use seamline_core::{Changes, Partition};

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
    parts: Vec<Changes>,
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
        for (bucket, rows) in self.buckets.iter_mut().zip(dealt.groups()).filter(|(_, rows)| !rows.is_empty()) {
            bucket.partitions.extend(rows.iter().map(|&row| partitions[row as usize]));
            let is_all = rows.len() == changes.len();
            let part = if is_all { changes.clone() } else { changes.take(&UInt32Array::from(rows.to_vec())) };
            bucket.bytes += part.bytes();
            bucket.parts.push(part);
            if bucket.partitions.len() >= self.sort_rows || bucket.bytes >= self.sort_bytes {
                filled.push(std::mem::take(bucket).sort(&self.layout));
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
        let mut buckets = self.buckets.into_iter().filter(|bucket| !bucket.parts.is_empty()).peekable();
        std::iter::from_fn(move || {
            let mut bucket = buckets.next()?;
            while let Some(next) = buckets.next_if(|next| {
                bucket.partitions.len() + next.partitions.len() <= self.sort_rows
                    && bucket.bytes + next.bytes <= self.sort_bytes
            }) {
                bucket.bytes += next.bytes;
                bucket.partitions.extend(next.partitions);
                bucket.parts.extend(next.parts);
            }
            Some(bucket.sort(&self.layout))
        })
    }
}

impl Bucket {
    fn sort(self, layout: &Layout) -> Sorted {
        Sorted::in_partitions(layout, &self.partitions, &Changes::concat(&self.parts))
    }
}
