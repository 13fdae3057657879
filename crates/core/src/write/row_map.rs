//! Some rows of one table in memory, by key: what a transaction's statements work on.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};

use crate::cancel::checkpoint;
use crate::{Changes, Result};

/// A row's key as bytes, which are equal just when the keys are.
pub type RowKey = Box<[u8]>;

/// The latest row of each of some keys. Rows come and go at +1, or at -1 for a key that has no row.
#[derive(Clone)]
pub struct RowMap {
    key_columns: Vec<usize>,
    key_format: Arc<RowConverter>,
    row_format: Arc<RowConverter>,
    rows: BTreeMap<RowKey, (Box<[u8]>, i64)>,
}

impl RowMap {
    /// About the bytes that a row takes here beside its values.
    pub const BYTES_PER_ROW: usize = 96;

    /// An empty one, for rows of these types.
    pub fn new(types: &[DataType], key_columns: Vec<usize>) -> Result<Self> {
        let field = |column: usize| SortField::new(types[column].clone());
        let key_format = Arc::new(RowConverter::new(key_columns.iter().copied().map(field).collect())?);
        let row_format = Arc::new(RowConverter::new((0..types.len()).map(field).collect())?);
        Ok(Self { key_columns, key_format, row_format, rows: BTreeMap::new() })
    }

    /// An empty one for the same rows.
    pub fn blank(&self) -> Self {
        let (key_format, row_format) = (self.key_format.clone(), self.row_format.clone());
        Self { key_columns: self.key_columns.clone(), key_format, row_format, rows: BTreeMap::new() }
    }

    /// Whether it knows no key.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// The key of each of `rows`.
    pub fn keys_of(&self, rows: &Changes) -> Result<Vec<RowKey>> {
        self.encode_keys(&rows.project(&self.key_columns))
    }

    /// The same, for rows that have only the key's columns.
    pub fn encode_keys(&self, keys: &Changes) -> Result<Vec<RowKey>> {
        Ok(self.key_format.convert_columns(&keys.columns)?.iter().map(|key| key.data().into()).collect())
    }

    /// Whether the key has been put, with a row or without.
    pub fn knows(&self, key: &RowKey) -> bool {
        self.rows.contains_key(key)
    }

    /// Gives each key its row, in order.
    pub fn put(&mut self, rows: &Changes) -> Result<()> {
        let encoded = self.row_format.convert_columns(&rows.columns)?;
        for ((key, row), &weight) in self.keys_of(rows)?.into_iter().zip(&encoded).zip(&rows.weights) {
            checkpoint(Self::BYTES_PER_ROW + row.data().len());
            self.rows.insert(key, (row.data().into(), weight));
        }
        Ok(())
    }

    /// What each of the `keys` that it [knows](Self::knows) has.
    pub fn get(&self, keys: &[RowKey]) -> Result<Changes> {
        self.decode(keys.iter().filter_map(|key| self.rows.get(key)))
    }

    /// What each key that passes `test` has.
    pub fn select(&self, test: impl Fn(&RowKey) -> bool) -> Result<Changes> {
        self.decode(self.rows.iter().filter(|(key, _)| test(key)).map(|(_, row)| row))
    }

    fn decode<'a>(&self, rows: impl Iterator<Item = &'a (Box<[u8]>, i64)>) -> Result<Changes> {
        let parser = self.row_format.parser();
        let (rows, weights): (Vec<_>, Vec<_>) = rows.map(|(row, weight)| (parser.parse(row), *weight)).unzip();
        Ok(Changes { columns: self.row_format.convert_rows(rows)?, weights: weights.into() })
    }
}
