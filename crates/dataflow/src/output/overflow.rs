//! The transforms with which a view checks that its joins' weights don't overflow: see `graph::overflow`.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Decimal128Array, Int32Array, StringArray};
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use seamline_core::{Changes, SqlState};

use super::spread::key_hashes;

/// The bits of a bucket's number. With even keys, the bound holds for sides of up to 190 billion rows each.
const BUCKET_BITS: u32 = 12;

/// The bucket of each key.
pub(crate) fn buckets(keys: &Changes) -> Changes {
    let buckets = key_hashes(keys).into_iter().map(|hash| i32::from(hash >> (u16::BITS - BUCKET_BITS)));
    Changes { columns: vec![Arc::new(Int32Array::from_iter_values(buckets))], weights: keys.weights.clone() }
}

/// The product of each row's last two columns, which are counts of rows. A count that has wrapped below zero gives 0,
/// so that it can't hide the overflow that caused it.
pub(super) fn pair_count(rows: &Changes) -> Changes {
    let [.., left, right] = &rows.columns[..] else { unreachable!("a count for each side of a join") };
    let [left, right] = [left, right].map(|counts| counts.as_primitive::<Int64Type>().values());
    let products = left.iter().zip(right).map(|(&left, &right)| i128::from(left.max(0)) * i128::from(right.max(0)));
    let products = Decimal128Array::from_iter_values(products).with_data_type(DataType::Decimal128(38, 0));
    Changes { columns: vec![Arc::new(products)], weights: rows.weights.clone() }
}

/// A row of a view's errors for each row of a join's bound and size, unless the size is exact and within `limit`.
/// A recursion's level has a size alone.
pub(super) fn fail_above(totals: &Changes, limit: u64) -> Changes {
    let (bounds, sizes, subject) = match &totals.columns[..] {
        [sizes] => (vec![0; totals.len()], sizes, "a level of the view's recursion"),
        [bounds, sizes, ..] => {
            let bounds = bounds.as_primitive::<Decimal128Type>().iter().map(Option::unwrap_or_default);
            (bounds.collect(), sizes, "a join of the view")
        }
        [] => unreachable!("a size"),
    };
    let sizes = sizes.as_primitive::<Int64Type>().values();
    let is_over = |(bound, &size): (i128, &i64)| !(0..=i128::from(i64::MAX)).contains(&bound) || size as u64 > limit;
    let weights = totals.filter(&BooleanArray::from_iter(bounds.into_iter().zip(sizes).map(is_over))).weights;
    let message = format!("bigint out of range: {subject} has more than {limit} rows");
    let repeat = |text: &str| Arc::new(StringArray::from(vec![text; weights.len()])) as ArrayRef;
    Changes { columns: vec![repeat(SqlState::OUT_OF_RANGE.as_str()), repeat(&message)], weights }
}
