//! A batch of an arrangement's rows: as operators make and read them. To be kept or sent, they are packed into a block.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::{BooleanArray, UInt32Array};
use arrow::buffer::ScalarBuffer;
use seamline_core::{Changes, Partition};

use crate::Layout;
use crate::batch::consolidate::add_up;
use crate::order::{self, Rows};

/// Changes in the order of some [`Layout`], with each row there once at most, and none that comes to nothing.
#[derive(Clone, Debug, PartialEq)]
pub struct Sorted {
    partitions: ScalarBuffer<Partition>,
    changes: Changes,
}

impl Sorted {
    /// Partitions, sorts and adds up any changes.
    pub fn new(layout: &Layout, changes: &Changes, partition_count: usize) -> Self {
        Self::in_partitions(layout, &layout.partitions(changes, partition_count), changes)
    }

    /// The same, for changes whose partitions are known.
    pub fn in_partitions(layout: &Layout, partitions: &[Partition], changes: &Changes) -> Self {
        let sorting = order::sort(partitions, &changes.columns, layout.key(), layout.rest());
        let (partitions, changes) = add_up(layout, partitions, changes, sorting, false);
        Self::trusted(partitions, changes)
    }

    /// The sum of any number of batches.
    pub fn merge(layout: &Layout, parts: &[Self]) -> Self {
        let mut parts: Vec<_> = parts.iter().filter(|part| !part.is_empty()).cloned().collect();
        match parts.len() {
            0 => Self { partitions: Vec::new().into(), changes: layout.nothing() },
            1 => parts.remove(0),
            _ if parts.is_sorted_by(|a, b| a.partitions.last() < b.partitions.first()) => Self::concat(&parts),
            _ => {
                let all = Self::concat(&parts);
                Self::in_partitions(layout, &all.partitions, &all.changes)
            }
        }
    }

    /// Its distinct keys, in the layout [`Layout::of_key`]. Their weights mean nothing.
    pub fn keys(&self, layout: &Layout) -> Self {
        self.keys_at(layout, &self.rows_by_key(layout).firsts().into())
    }

    /// The keys of the rows at `firsts`.
    pub(crate) fn keys_at(&self, layout: &Layout, firsts: &UInt32Array) -> Self {
        let keys = Self { partitions: self.partitions.clone(), changes: self.changes.project(&layout.key_columns()) };
        let mut keys = if firsts.len() == self.len() { keys } else { keys.take(firsts) };
        keys.changes.weights = vec![1; keys.len()].into();
        keys
    }

    /// The rows.
    pub fn changes(&self) -> &Changes {
        &self.changes
    }

    /// The partition of each row.
    pub fn partitions(&self) -> &[Partition] {
        &self.partitions
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.changes.len()
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// The size of the rows, whatever the size of the buffers that they lie in.
    pub fn bytes(&self) -> usize {
        self.changes.bytes() + self.len() * size_of::<Partition>()
    }

    /// The rows, to search and compare by their whole order.
    pub fn rows(&self, layout: &Layout) -> Rows<'_> {
        Rows::new(&self.partitions, &self.changes.columns, layout.order())
    }

    /// The rows, to search and compare by their keys.
    pub fn rows_by_key(&self, layout: &Layout) -> Rows<'_> {
        Rows::new(&self.partitions, &self.changes.columns, layout.key())
    }

    /// The same rows, with other weights and sums.
    pub fn reweighed(&self, changes: Changes) -> Self {
        Self { partitions: self.partitions.clone(), changes }
    }

    /// Adjacent rows, without a copy.
    pub fn slice(&self, rows: Range<usize>) -> Self {
        Self { partitions: self.partitions.slice(rows.start, rows.len()), changes: self.changes.slice(rows) }
    }

    /// The rows of some partitions, without a copy.
    pub fn within(&self, partitions: &Range<Partition>) -> Self {
        let [start, end] =
            [partitions.start, partitions.end].map(|bound| self.partitions.partition_point(|&it| it < bound));
        self.slice(start..end)
    }

    /// The rows for which `keep` is true.
    pub fn filter(&self, keep: &BooleanArray) -> Self {
        if keep.true_count() == self.len() {
            return self.clone();
        }
        let partitions = keep.values().set_indices().map(|row| self.partitions[row]).collect();
        Self { partitions, changes: self.changes.filter(keep) }
    }

    /// The rows in the longest stretches over whose partitions `owner` says the same, each with what it says.
    pub fn stretches<T: PartialEq>(&self, owner: impl Fn(Partition) -> T) -> Vec<(T, Range<usize>)> {
        let mut stretches = Vec::<(T, Range<usize>)>::new();
        for (owner, rows) in self.by_partition().map(|(partition, rows)| (owner(partition), rows)) {
            match stretches.last_mut().filter(|(last, _)| *last == owner) {
                Some((_, last)) => last.end = rows.end,
                None => stretches.push((owner, rows)),
            }
        }
        stretches
    }

    /// Those stretches, as one batch for each owner.
    pub fn deal<T: Ord>(&self, stretches: Vec<(T, Range<usize>)>) -> Vec<(T, Self)> {
        let mut shares = BTreeMap::<T, Vec<Range<usize>>>::new();
        stretches.into_iter().for_each(|(owner, rows)| shares.entry(owner).or_default().push(rows));
        let batch =
            |stretches: Vec<_>| Self::concat(&Vec::from_iter(stretches.into_iter().map(|rows| self.slice(rows))));
        shares.into_iter().map(|(owner, stretches)| (owner, batch(stretches))).collect()
    }

    /// Rows that are known to be in order, and added up.
    pub(crate) fn trusted(partitions: Vec<Partition>, changes: Changes) -> Self {
        Self { partitions: partitions.into(), changes }
    }

    /// Each partition that has rows, with them.
    pub fn by_partition(&self) -> impl Iterator<Item = (Partition, Range<usize>)> {
        let (partitions, mut ends) = (self.partitions(), Vec::new());
        let span = partitions.first().zip(partitions.last()).map_or(0, |(first, last)| usize::from(last - first) + 1);
        if partitions.len() < span * 32 {
            let is_last = partitions.iter().zip(&partitions[1..]).map(|(this, next)| this != next).chain([true]);
            ends.extend(order::indices_of(&Vec::from_iter(is_last)).into_iter().map(|last| last as usize + 1));
        } else {
            while let start = ends.last().copied().unwrap_or(0)
                && let Some(partition) = partitions.get(start)
            {
                ends.push(order::gallop(start..partitions.len(), |row| partitions[row] == *partition));
            }
        }
        let mut start = 0;
        ends.into_iter().map(move |end| (partitions[end - 1], std::mem::replace(&mut start, end)..end))
    }

    /// The rows at rising `indices`.
    fn take(&self, indices: &UInt32Array) -> Self {
        let partitions = indices.values().iter().map(|&row| self.partitions[row as usize]).collect();
        Self { partitions, changes: self.changes.take(indices) }
    }

    /// One or more batches, each of which lies wholly before the next.
    pub fn concat(parts: &[Self]) -> Self {
        if let [only] = parts {
            return only.clone();
        }
        let partitions: Vec<&[Partition]> = parts.iter().map(Self::partitions).collect();
        Self { partitions: partitions.concat().into(), changes: Changes::concat(parts.iter().map(Self::changes)) }
    }
}
