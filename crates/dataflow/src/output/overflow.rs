//! The transforms with which a view checks that its joins' weights don't overflow: see `graph::overflow`.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Decimal128Array, StringArray};
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use seamline_core::{Changes, SqlState};

/// The product of each row's last two columns, which are counts of rows. A count that has wrapped below zero gives 0,
/// so that it can't hide the overflow that caused it.
pub(super) fn pair_count(rows: &Changes) -> Changes {
    let [.., left, right] = &rows.columns[..] else { unreachable!("a count for each side of a join") };
    let [left, right] = [left, right].map(|counts| counts.as_primitive::<Int64Type>().values());
    let products = left.iter().zip(right).map(|(&left, &right)| i128::from(left.max(0)) * i128::from(right.max(0)));
    let products = Decimal128Array::from_iter_values(products).with_data_type(DataType::Decimal128(38, 0));
    Changes { columns: vec![Arc::new(products)], weights: rows.weights.clone() }
}

/// A row of a view's errors for each row whose one column is above `limit`, or has wrapped below zero.
pub(super) fn fail_above(totals: &Changes, limit: u64) -> Changes {
    let totals_column = totals.columns[0].as_primitive::<Decimal128Type>();
    let is_over = BooleanArray::from_unary(totals_column, |total| !(0..=i128::from(limit)).contains(&total));
    let weights = totals.filter(&is_over).weights;
    let message = format!("bigint out of range: the view's joins have more than {limit} rows");
    let repeat = |text: &str| Arc::new(StringArray::from(vec![text; weights.len()])) as ArrayRef;
    Changes { columns: vec![repeat(SqlState::OUT_OF_RANGE.as_str()), repeat(&message)], weights }
}
