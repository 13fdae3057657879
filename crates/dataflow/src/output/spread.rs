//! Keys for rows that have none, so that all workers can share them: each row gets one, and what they must all meet
//! gets every one.

use std::sync::Arc;

use arrow::array::{Int32Array, UInt32Array};
use seamline_core::Changes;
use seamline_store::Layout;

/// More would use more workers, and cost more copies and searches.
const KEYS: usize = 128;

/// Each row, with a last `Int32` column that its values pick.
pub(crate) fn one_key(mut rows: Changes) -> Changes {
    let types = Vec::from_iter(rows.columns.iter().map(|column| column.data_type().clone()));
    let keys = Layout::new(types, &Vec::from_iter(0..rows.columns.len()), &[]).partitions(&rows, KEYS);
    rows.columns.push(Arc::new(Int32Array::from_iter_values(keys.into_iter().map(i32::from))));
    rows
}

/// Each row, once with every value that such a column can have.
pub(crate) fn every_key(rows: &Changes) -> Changes {
    let places = 0..rows.len() * KEYS;
    let mut copies = rows.take(&UInt32Array::from_iter_values(places.clone().map(|place| (place / KEYS) as u32)));
    copies.columns.push(Arc::new(Int32Array::from_iter_values(places.map(|place| (place % KEYS) as i32))));
    copies
}
