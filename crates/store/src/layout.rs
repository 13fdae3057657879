//! The shape of an arrangement's rows.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, new_empty_array};
use arrow::datatypes::DataType;
use parking_lot::Mutex;
use seamline_core::catalog::Constant;
use seamline_core::plan::SortKey;
use seamline_core::{Changes, Partition};
use serde::{Deserialize, Serialize};

use crate::order::{Column, Key};

/// Which columns an arrangement has, and how its rows are placed and added.
///
/// The *key* picks a row's partition and leads its order. Rows that agree in all ordered columns are the same row, and
/// their weights add. Any columns after the ordered ones are *sums*, which add as the weights do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    #[serde(with = "seamline_core::stored_type::each")]
    types: Vec<DataType>,
    order: Vec<SortKey>,
    key_len: usize,
    is_replicated: bool,
    is_vital: bool,
    added: Option<Arc<AddedColumns>>,
}

/// The columns that have been added to an arrangement since its first rows were written.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AddedColumns {
    /// The index of the first. They are adjacent, and in the order in which they were added.
    pub first: usize,
    /// What each is read as in a block that lacks it.
    pub missing: Vec<Constant>,
    /// The bytes that a row gains in memory if its block lacks none of them, the last one, the last two, and so on.
    padding_bytes: Vec<usize>,
    /// Those values in packed form, which the readers of blocks keep here.
    #[serde(skip)]
    pub cache: Mutex<Option<Box<dyn Any + Send + Sync>>>,
}

impl PartialEq for AddedColumns {
    fn eq(&self, other: &Self) -> bool {
        (self.first, &self.missing) == (other.first, &other.missing)
    }
}

impl Layout {
    /// Rows ordered by `key`, then by `then`, then by their other columns.
    pub fn new(types: Vec<DataType>, key: &[usize], then: &[SortKey]) -> Self {
        let mut order: Vec<_> = key.iter().copied().map(SortKey::ascending).collect();
        for by in then.iter().copied().chain((0..types.len()).map(SortKey::ascending)) {
            if order.iter().all(|earlier| earlier.column != by.column) {
                order.push(by);
            }
        }
        Self { types, order, key_len: key.len(), is_replicated: false, is_vital: false, added: None }
    }

    /// With sums of these types after its other columns: `Int64`, `Decimal128`, or `Binary` for terms.
    pub fn with_sums(mut self, sums: impl IntoIterator<Item = DataType>) -> Self {
        self.types.extend(sums);
        self
    }

    /// Just its ordered columns.
    pub fn without_sums(&self) -> Self {
        Self { types: self.types[..self.first_sum()].to_vec(), added: None, ..self.clone() }
    }

    /// The same, where the columns just before `end` have been added, and older blocks have these `missing` values in them.
    pub fn with_added(self, end: usize, missing: &[Constant]) -> Self {
        let mut padding_bytes = vec![0];
        missing
            .iter()
            .rev()
            .for_each(|value| padding_bytes.push(padding_bytes[padding_bytes.len() - 1] + value.bytes()));
        let (first, cache) = (end - missing.len(), Mutex::default());
        let added = AddedColumns { first, missing: missing.to_vec(), padding_bytes, cache };
        Self { added: (!missing.is_empty()).then(|| Arc::new(added)), ..self }
    }

    pub(crate) fn added(&self) -> Option<&AddedColumns> {
        self.added.as_deref()
    }

    /// The bytes of the missing values that each row is read with, if it was written with only so many `columns`.
    pub(crate) fn padding_bytes(&self, columns: usize) -> usize {
        let lacking = self.types.len().saturating_sub(columns);
        self.added().map_or(0, |added| added.padding_bytes[lacking.min(added.missing.len())])
    }

    /// The same rows, of which every worker keeps all. They count as partition 0, whoever owns that.
    pub fn replicated(self) -> Self {
        Self { is_replicated: true, ..self }
    }

    /// The same rows, which no `DROP` could get rid of if they were damaged. They are stored apart from others, and twice.
    pub fn vital(self) -> Self {
        Self { is_vital: true, ..self }
    }

    pub(crate) fn is_vital(&self) -> bool {
        self.is_vital
    }

    /// Whether every worker keeps all rows.
    pub fn is_replicated(&self) -> bool {
        self.is_replicated
    }

    /// The rows that an operator needs of this arrangement to work on some `partitions`.
    pub fn needed_for(&self, partitions: &Range<Key>) -> Range<Key> {
        if self.is_replicated { Key::start_of(0)..Key::start_of(1) } else { partitions.clone() }
    }

    /// The layout of its keys alone.
    pub fn of_key(&self) -> Self {
        let types = self.key().iter().map(|by| self.types[by.column].clone()).collect();
        Self { is_replicated: self.is_replicated, ..Self::new(types, &(0..self.key_len).collect::<Vec<_>>(), &[]) }
    }

    /// The type of each column.
    pub fn types(&self) -> &[DataType] {
        &self.types
    }

    /// The whole order of a partition's rows.
    pub fn order(&self) -> &[SortKey] {
        &self.order
    }

    /// The part of the order that is the key.
    pub fn key(&self) -> &[SortKey] {
        &self.order[..self.key_len]
    }

    /// The part of the order after the key.
    pub fn rest(&self) -> &[SortKey] {
        &self.order[self.key_len..]
    }

    /// The columns of the key.
    pub fn key_columns(&self) -> Vec<usize> {
        self.key().iter().map(|by| by.column).collect()
    }

    /// The partition of each row, out of `partition_count`.
    pub fn partitions(&self, rows: &Changes, partition_count: usize) -> Vec<Partition> {
        if self.is_replicated {
            return vec![0; rows.len()];
        }
        self.key_hashes(rows)
            .into_iter()
            .map(|hash| (((hash >> 32) * partition_count as u64) >> 32) as Partition)
            .collect()
    }

    /// The hash of each row's key.
    pub fn key_hashes(&self, rows: &Changes) -> Vec<u64> {
        let mut hashes = vec![0; rows.len()];
        self.key().iter().for_each(|&by| Column::new(&rows.columns, by).hash_into(&mut hashes));
        hashes
    }

    /// No rows.
    pub fn nothing(&self) -> Changes {
        let columns: Vec<ArrayRef> = self.types.iter().map(new_empty_array).collect();
        Changes { columns, weights: Vec::new().into() }
    }

    /// The values of the key at a place, for people to read.
    pub fn describe(&self, place: &Key) -> String {
        place.describe(self.key().iter().map(|by| &self.types[by.column]))
    }

    /// The index of the first sum, or else the number of columns.
    pub fn first_sum(&self) -> usize {
        self.order.iter().map(|by| by.column + 1).max().unwrap_or(0)
    }
}
