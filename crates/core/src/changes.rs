//! Rows with weights. An insert is a row at +1, a delete the same row at -1, and an update one of each.
//!
//! Changes add, in any order, and only their sum need be a real table.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::concat;
use arrow::datatypes::Int64Type;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ipc::{self, column_bytes};
use crate::ones::{are_known_ones, ones};
use crate::take::take;

/// A batch of weighted rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Changes {
    /// The rows, by column.
    pub columns: Vec<ArrayRef>,
    /// How many times each row is added, or if negative, taken away.
    pub weights: ScalarBuffer<i64>,
}

impl Changes {
    /// Each row of `batch`, with the same weight.
    pub fn of(batch: &RecordBatch, weight: i64) -> Self {
        Self { columns: batch.columns().to_vec(), weights: vec![weight; batch.num_rows()].into() }
    }

    /// The number of rows, whatever their weights.
    pub fn len(&self) -> usize {
        self.weights.len()
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.weights.is_empty()
    }

    /// The size of the rows, whatever the size of the buffers that they lie in.
    pub fn bytes(&self) -> usize {
        self.columns.iter().map(|column| column_bytes(column)).sum::<usize>() + self.len() * size_of::<i64>()
    }

    /// The sum of the weights.
    pub fn net_rows(&self) -> i64 {
        if are_known_ones(&self.weights) {
            return self.len() as i64;
        }
        self.weights.iter().fold(0, |sum, &weight| sum.wrapping_add(weight))
    }

    /// The changes that undo these.
    pub fn negated(&self) -> Self {
        Self {
            columns: self.columns.clone(),
            weights: self.weights.iter().map(|weight| weight.wrapping_neg()).collect(),
        }
    }

    /// Some of the columns, without a copy.
    pub fn project(&self, columns: &[usize]) -> Self {
        Self { columns: columns.iter().map(|&c| self.columns[c].clone()).collect(), weights: self.weights.clone() }
    }

    /// Adjacent rows, without a copy.
    pub fn slice(&self, rows: Range<usize>) -> Self {
        Self {
            columns: self.columns.iter().map(|column| column.slice(rows.start, rows.len())).collect(),
            weights: self.weights.slice(rows.start, rows.len()),
        }
    }

    /// The rows at `indices`, in that order.
    pub fn take(&self, indices: &UInt32Array) -> Self {
        Self {
            columns: self.columns.iter().map(|column| take(column, indices)).collect(),
            weights: self.weights_at(indices),
        }
    }

    /// The weights of the rows at `indices`.
    pub fn weights_at(&self, indices: &UInt32Array) -> ScalarBuffer<i64> {
        match are_known_ones(&self.weights) {
            true => ones(indices.len()),
            false => indices.values().iter().map(|&row| self.weights[row as usize]).collect(),
        }
    }

    /// Each row once for each element of the longest of its `lists`, beside those elements or else NULL. A wide row with a
    /// long list makes many bytes, so they come in parts of about `part_bytes`.
    pub fn unnest<'a>(&'a self, lists: &'a [ArrayRef], part_bytes: usize) -> impl Iterator<Item = Self> + 'a {
        let elements = |list: &ArrayRef, row: usize| {
            let (list, ends) = (list.as_list::<i32>(), list.as_list::<i32>().value_offsets());
            if list.is_valid(row) { ends[row] as u32..ends[row + 1] as u32 } else { 0..0 }
        };
        let mut places = self.row_bytes().into_iter().enumerate().flat_map(move |(row, bytes)| {
            let count = lists.iter().map(|list| elements(list, row).len()).max().unwrap_or(0);
            (0..count).map(move |place| (row, place, bytes))
        });
        std::iter::from_fn(move || {
            let (mut part, mut bytes) = (Vec::new(), 0);
            while bytes < part_bytes
                && let Some((row, place, more)) = places.next()
            {
                part.push((row, place));
                bytes += more;
            }
            let mut rows = self.take(&part.iter().map(|&(row, _)| row as u32).collect());
            rows.columns.extend(lists.iter().map(|list| {
                let indices = UInt32Array::from_iter(part.iter().map(|&(row, place)| elements(list, row).nth(place)));
                take(list.as_list::<i32>().values(), &indices)
            }));
            (!part.is_empty()).then_some(rows)
        })
    }

    /// The rows whose weights are positive.
    pub fn added(&self) -> Self {
        self.filter(&self.weights.iter().map(|&weight| weight > 0).collect())
    }

    /// One batch from several of the same types. There must be at least one.
    pub fn concat<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let parts: Vec<_> = parts.into_iter().collect();
        if let [only] = parts[..] {
            return only.clone();
        }
        let column = |c: usize| {
            let pieces: Vec<_> = parts.iter().map(|part| part.columns[c].as_ref()).collect();
            concat(&pieces).expect("parts of the same types")
        };
        let weights: Vec<&[i64]> = parts.iter().map(|part| &*part.weights).collect();
        let weights = match weights.iter().all(|weights| weights.is_empty() || are_known_ones(weights)) {
            true => ones(weights.iter().map(|weights| weights.len()).sum()),
            false => weights.concat().into(),
        };
        Self { columns: (0..parts[0].columns.len()).map(column).collect(), weights }
    }

    /// The rows without their weights.
    pub fn to_batch(&self) -> RecordBatch {
        ipc::batch_of(self.columns.clone(), self.len())
    }
}

impl Serialize for Changes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut columns = self.columns.clone();
        columns.push(Arc::new(Int64Array::new(self.weights.clone(), None)));
        ipc::batch::serialize(&ipc::batch_of(columns, self.len()), serializer)
    }
}

impl<'de> Deserialize<'de> for Changes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut columns = ipc::batch::deserialize(deserializer)?.columns().to_vec();
        let weights = columns.pop().and_then(|last| Some(last.as_primitive_opt::<Int64Type>()?.values().clone()));
        Ok(Self { columns, weights: weights.ok_or_else(|| serde::de::Error::custom("a batch without weights"))? })
    }
}
