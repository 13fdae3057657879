//! A batch of an arrangement's rows: what is exchanged, appended, stored and read.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, Int64Array, RecordBatch, UInt16Array, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{Int64Type, UInt16Type};
use seamline_core::{Changes, Partition, ipc};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Layout;
use crate::consolidate::{add_up, matters};
use crate::order::{self, Key, Rows};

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
        let (partitions, changes) = add_up(layout, partitions, changes, sorting);
        let matters = matters(layout, &changes);
        Self { partitions: partitions.into(), changes }.filter(&matters)
    }

    /// The sum of any number of batches.
    pub fn merge(layout: &Layout, parts: &[Self]) -> Self {
        let mut parts: Vec<_> = parts.iter().filter(|part| !part.is_empty()).cloned().collect();
        match parts.len() {
            0 => Self { partitions: Vec::new().into(), changes: layout.nothing() },
            1 => parts.remove(0),
            _ => {
                let all = Self::concat(&parts);
                Self::in_partitions(layout, &all.partitions, &all.changes)
            }
        }
    }

    /// The distinct keys of any number of batches, in the layout [`Layout::of_key`]. Their weights mean nothing.
    pub fn keys<'a>(layout: &Layout, parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let keys_of = |part: &Self| {
            let rows = Rows::new(&part.partitions, &part.changes.columns, layout.key());
            let firsts = UInt32Array::from_iter_values(rows.groups().map(|group| group.start as u32));
            let keys =
                Self { partitions: part.partitions.clone(), changes: part.changes.project(&layout.key_columns()) };
            let mut keys = if firsts.len() == part.len() { keys } else { keys.take(&firsts) };
            keys.changes.weights = vec![1; keys.len()].into();
            keys
        };
        Self::merge(&layout.of_key(), &parts.into_iter().map(keys_of).collect::<Vec<_>>())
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
        let column_bytes = |column: &Arc<dyn Array>| column.to_data().get_slice_memory_size().unwrap_or_default();
        self.changes.columns.iter().map(column_bytes).sum::<usize>() + self.len() * size_of::<(i64, Partition)>()
    }

    /// The rows, to search and compare by their whole order.
    pub fn rows(&self, layout: &Layout) -> Rows<'_> {
        Rows::new(&self.partitions, &self.changes.columns, layout.order())
    }

    /// The rows, to search and compare by their keys.
    pub fn rows_by_key(&self, layout: &Layout) -> Rows<'_> {
        Rows::new(&self.partitions, &self.changes.columns, layout.key())
    }

    /// Adjacent rows, without a copy.
    pub fn slice(&self, rows: Range<usize>) -> Self {
        Self { partitions: self.partitions.slice(rows.start, rows.len()), changes: self.changes.slice(rows) }
    }

    /// The rows that lie in `range`, without a copy.
    pub fn within(&self, layout: &Layout, range: &Range<Key>) -> Self {
        self.slice(self.rows(layout).within(range))
    }

    /// The rows for which `keep` is true.
    pub fn filter(&self, keep: &BooleanArray) -> Self {
        if keep.true_count() == self.len() {
            return self.clone();
        }
        let partitions = keep.values().set_indices().map(|row| self.partitions[row]).collect();
        Self { partitions, changes: self.changes.filter(keep) }
    }

    /// The rows dealt into `count` batches, by their partitions. Those of a partition without a batch are left out.
    pub fn deal(&self, count: usize, batch_of: impl Fn(Partition) -> Option<usize>) -> Vec<Option<Self>> {
        let (mut slices, mut start) = (vec![Vec::new(); count], 0);
        while start < self.len() {
            let batch = batch_of(self.partitions[start]);
            let mut end = start;
            while let Some(&partition) = self.partitions.get(end).filter(|&&next| batch_of(next) == batch) {
                end = order::gallop(end..self.len(), |row| self.partitions[row] == partition);
            }
            if let Some(batch) = batch {
                slices[batch].push(self.slice(start..end));
            }
            start = end;
        }
        slices.iter().map(|slices| (!slices.is_empty()).then(|| Self::concat(slices))).collect()
    }

    /// The rows at rising `indices`.
    pub(crate) fn take(&self, indices: &UInt32Array) -> Self {
        let partitions = indices.values().iter().map(|&row| self.partitions[row as usize]).collect();
        Self { partitions, changes: self.changes.take(indices) }
    }

    fn concat(parts: &[Self]) -> Self {
        if let [only] = parts {
            return only.clone();
        }
        let partitions: Vec<&[Partition]> = parts.iter().map(Self::partitions).collect();
        Self { partitions: partitions.concat().into(), changes: Changes::concat(parts.iter().map(Self::changes)) }
    }

    /// The columns, then the weights, then the partitions.
    pub(crate) fn to_batch(&self) -> RecordBatch {
        let mut columns = self.changes.columns.clone();
        columns.push(Arc::new(Int64Array::new(self.changes.weights.clone(), None)));
        columns.push(Arc::new(UInt16Array::new(self.partitions.clone(), None)));
        ipc::batch_of(columns, self.len())
    }

    pub(crate) fn from_batch(batch: &RecordBatch) -> Option<Self> {
        let [columns @ .., weights, partitions] = batch.columns() else { return None };
        let weights = weights.as_primitive_opt::<Int64Type>()?.values().clone();
        let partitions = partitions.as_primitive_opt::<UInt16Type>()?.values().clone();
        Some(Self { partitions, changes: Changes { columns: columns.to_vec(), weights } })
    }
}

impl Serialize for Sorted {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        ipc::batch::serialize(&self.to_batch(), serializer)
    }
}

impl<'de> Deserialize<'de> for Sorted {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let batch = ipc::batch::deserialize(deserializer)?;
        Self::from_batch(&batch).ok_or_else(|| serde::de::Error::custom("a batch without weights and partitions"))
    }
}
