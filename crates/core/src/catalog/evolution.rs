//! Schema evolution: how a relation's columns change without its rows being rewritten.
//!
//! > A column keeps its index in its relation's columns for as long as the relation exists.
//!
//! So plans, indexes and stored rows all stay valid. As in PostgreSQL, a dropped column is only hidden, and an added one is
//! appended, with the *missing value* that older rows are read with. A type can be widened if its stored form stays the same.

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::take;
use serde::{Deserialize, Serialize};

use crate::ipc;

/// The changes to a relation's columns since it was created.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evolution {
    /// How many there have been.
    pub version: u32,
    /// The indices of the columns that SQL sees, in its order; or none if that is all of them, as they are stored.
    pub(super) visible: Option<Vec<usize>>,
    /// The missing value of each added column. Those are the relation's last columns.
    pub missing: Vec<Constant>,
    /// The names that dropped columns had, and no column has had since. A producer may still send them.
    pub dropped_names: Vec<String>,
    /// The index of the last column that was dropped under each name, from format 34 on.
    #[serde(default)]
    pub dropped_indices: std::collections::BTreeMap<String, usize>,
}

/// One value of any type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Constant(#[serde(with = "crate::ipc::batch")] RecordBatch);

impl Constant {
    /// The value in an array of one row.
    pub fn new(value: ArrayRef) -> Self {
        Self(ipc::batch_of(vec![value], 1))
    }

    /// The bytes that it takes in each row of an array.
    pub fn bytes(&self) -> usize {
        self.0.column(0).to_data().get_slice_memory_size().unwrap_or_default()
    }

    /// An array that has it in each of `rows` rows.
    pub fn repeat(&self, rows: usize) -> ArrayRef {
        take(self.0.column(0), &UInt32Array::from_value(0, rows), None).expect("an array of one row")
    }
}
