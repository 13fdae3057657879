//! Reads of a few rows that a key or an index leads to.

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::{SortColumn, SortOptions, lexsort_to_indices};
use serde::{Deserialize, Serialize};

use super::Read;
use crate::Result;
use crate::plan::SortKey;

/// The most bytes of rows that a lookup returns. It runs on its session's thread, and holds them all at once.
pub const MAX_LOOKUP_BYTES: usize = 256 << 10;

/// A read that is answered in one round trip or not at all.
///
/// It wants the rows that pass the selection's filter *and* have its pins' values. It may be given more rows that pass the filter.
#[derive(Clone, Debug)]
pub struct Lookup {
    /// The relation, its rows and their columns.
    pub read: Read,
    /// If only the first of those rows are wanted. The read must return the columns of its order.
    pub top: Option<Top>,
}

/// `ORDER BY` with `LIMIT`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Top {
    /// By columns that are stored in the order of their values.
    pub order: Vec<SortKey>,
    /// How many rows.
    pub count: usize,
}

impl Top {
    /// The indices of the first rows of these `columns`, in order.
    pub fn among(&self, columns: &[ArrayRef]) -> Result<UInt32Array> {
        let column = |&SortKey { column, descending, nulls_first }: &SortKey| SortColumn {
            values: columns[column].clone(),
            options: Some(SortOptions { descending, nulls_first }),
        };
        Ok(lexsort_to_indices(&Vec::from_iter(self.order.iter().map(column)), Some(self.count))?)
    }
}
