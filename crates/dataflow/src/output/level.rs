//! The *level* of a range of integers: the number of hexadecimal digits in its length. A range join sorts by it.

use std::sync::Arc;

use arrow::array::{AsArray, Int64Array};
use arrow::compute::binary;
use arrow::datatypes::Int64Type;
use seamline_core::Changes;

/// With fewer bits, a search would pass over fewer ranges that end too early, but have more levels to search.
const BITS: u32 = 4;
/// Levels are below this.
pub(crate) const COUNT: i64 = (u64::BITS / BITS) as i64 + 1;

/// Each row, with a last `Int64` column: the level of the range between two of its columns, or NULL if either is.
pub(super) fn append(mut rows: Changes, ends: [usize; 2]) -> Changes {
    let [low, high] = ends.map(|column| rows.columns[column].as_primitive::<Int64Type>());
    let level = |low: i64, high: i64| (u64::BITS - high.max(low).abs_diff(low).leading_zeros()).div_ceil(BITS).into();
    let levels: Int64Array = binary(low, high, level).expect("columns of one length");
    rows.columns.push(Arc::new(levels));
    rows
}

/// The least low end that a range of this level can have, if it is to reach `value`.
pub(crate) fn earliest(value: i64, level: i64) -> i64 {
    value.saturating_sub_unsigned(!u64::MAX.unbounded_shl(BITS * level as u32))
}
