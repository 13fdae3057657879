//! Dictionary-encoded strings, which let a scan or a join pass a column on without copying its bytes.
//!
//! Such a column is an Arrow dictionary with `UInt32` codes. Its values have no NULLs, but may repeat or go unused. An
//! unused one may be any bytes, such as the empty string that a block keeps for its NULLs, so no function may be shown it. It stands
//! for a column of its values' type, and exists only between an operator and its sinks: never in a sorted batch or a block.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, DictionaryArray, UInt32Array};
use arrow::compute::nullif;
use arrow::datatypes::{DataType, UInt32Type};

use crate::Changes;
use crate::take::take;

/// A dictionary-encoded column.
pub type Encoded = DictionaryArray<UInt32Type>;

/// The dictionary that `column` is, if it is one.
pub fn as_encoded(column: &dyn Array) -> Option<&Encoded> {
    column.as_dictionary_opt()
}

/// The column whose rows have these `codes` into `values`.
pub fn encode(codes: UInt32Array, values: ArrayRef) -> ArrayRef {
    if codes.values().iter().fold(0, |most, &code| most.max(code)) as usize >= values.len() {
        return Arc::new(Encoded::new(codes, values));
    }
    // SAFETY: all codes are in range. Arrow's own check of that is several times slower.
    Arc::new(unsafe { Encoded::new_unchecked(codes, values) })
}

/// The values of `column` at `rows`, which may be NULL. Strings are not copied, but become a dictionary.
pub fn gather(column: &ArrayRef, rows: &UInt32Array) -> ArrayRef {
    match column.data_type() {
        DataType::Utf8 | DataType::Binary | DataType::LargeBinary if column.null_count() == 0 => {
            encode(rows.clone(), column.clone())
        }
        _ => take(column, rows),
    }
}

/// A dictionary's values, with NULL in place of each that no row has. No row may be NULL.
pub fn used_entries(column: &Encoded) -> ArrayRef {
    let mut is_unused = vec![true; column.values().len()];
    column.keys().values().iter().for_each(|&code| is_unused[code as usize] = false);
    nullif(column.values(), &BooleanArray::from(is_unused)).expect("a flag for each value")
}

/// The plain column with the same values.
pub fn decode(column: &ArrayRef) -> ArrayRef {
    as_encoded(column).map_or(column.clone(), |it| take(it.values(), it.keys()))
}

impl Changes {
    /// The rows at `indices`, as [`gather`] gives them.
    pub fn gather(&self, indices: &UInt32Array) -> Self {
        let weights = self.weights_at(indices);
        Self { columns: self.columns.iter().map(|column| gather(column, indices)).collect(), weights }
    }

    /// The same rows, with no dictionary-encoded column.
    pub fn decoded(mut self) -> Self {
        self.columns.iter_mut().for_each(|column| *column = decode(column));
        self
    }
}
