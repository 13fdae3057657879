//! Primary keys in a form that can be compared and hashed.

use arrow::array::ArrayRef;
use arrow::row::{RowConverter, Rows, SortField};
use seamline_core::Result;

/// A row's primary key, as bytes that are equal if the keys are. It is never stored.
pub type RowKey = Box<[u8]>;

/// The [`RowKey`] of each row, given all columns and the indices of the key's.
pub fn row_keys(columns: &[ArrayRef], key: &[usize]) -> Result<Rows> {
    let columns = Vec::from_iter(key.iter().map(|&column| columns[column].clone()));
    let converter = RowConverter::new(columns.iter().map(|it| SortField::new(it.data_type().clone())).collect())?;
    Ok(converter.convert_columns(&columns)?)
}
