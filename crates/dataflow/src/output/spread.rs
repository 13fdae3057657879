//! Keys for rows that have none, so that all workers can share them: each row gets one, and what they must all meet
//! gets every one.

use std::sync::Arc;

use arrow::array::{Int32Array, UInt32Array};
use seamline_core::{Changes, Partition};
use seamline_store::Layout;

/// More would use more workers, and cost more copies and searches.
pub(crate) const KEYS: usize = 128;

/// Each row, with a last `Int32` column that its values pick.
pub(crate) fn one_key(mut rows: Changes) -> Changes {
    let keys = hashes(&rows, KEYS);
    rows.columns.push(Arc::new(Int32Array::from_iter_values(keys.into_iter().map(i32::from))));
    rows
}

/// The same for the rows whose `key` has one of the `hot` [`key_hashes`]. The others have 0 in that column.
pub(crate) fn hot_keys(mut rows: Changes, key: &[usize], hot: &[Partition]) -> Changes {
    if hot.is_empty() {
        rows.columns.push(Arc::new(Int32Array::from_value(0, rows.len())));
        return rows;
    }
    let salts = hashes(&rows, KEYS).into_iter().zip(key_hashes(&rows.project(key)));
    let salts = salts
        .map(|(salt, key)| i32::from(salt) * i32::from(hot.iter().fold(false, |is_hot, hot| is_hot | (*hot == key))));
    rows.columns.push(Arc::new(Int32Array::from_iter_values(salts)));
    rows
}

/// A short hash of each row, which is the same on every node and in every version.
pub(crate) fn key_hashes(keys: &Changes) -> Vec<Partition> {
    hashes(keys, Partition::MAX.into())
}

fn hashes(rows: &Changes, count: usize) -> Vec<Partition> {
    let types = Vec::from_iter(rows.columns.iter().map(|column| column.data_type().clone()));
    Layout::new(types, &Vec::from_iter(0..rows.columns.len()), &[]).partitions(rows, count)
}

/// Each row, once with every value that such a column can have.
pub(crate) fn every_key(rows: &Changes) -> Changes {
    let places = 0..rows.len() * KEYS;
    let mut copies = rows.take(&UInt32Array::from_iter_values(places.clone().map(|place| (place / KEYS) as u32)));
    copies.columns.push(Arc::new(Int32Array::from_iter_values(places.map(|place| (place % KEYS) as i32))));
    copies
}
