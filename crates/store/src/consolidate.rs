//! Adding up equal rows.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowNativeTypeOp, AsArray, BinaryBuilder, BooleanArray, Decimal128Array, Int64Array, UInt32Array,
};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take;
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use seamline_core::{Changes, terms};

use crate::Layout;
use crate::order::Sorting;

/// One row for each set of equal rows, in order, with its weights and sums added; and the lead of each. Rows that
/// come to nothing are still there.
pub(crate) fn add_up<T: Copy>(layout: &Layout, lead: &[T], changes: &Changes, sorting: Sorting) -> (Vec<T>, Changes) {
    let lead_of = |rows: &[u32]| rows.iter().map(|&row| lead[row as usize]).collect();
    if sorting.groups().len() == sorting.rows.len() {
        if sorting.rows.is_sorted() {
            return (lead.to_vec(), changes.clone());
        }
        return (lead_of(&sorting.rows), changes.take(&sorting.rows.into()));
    }
    let firsts = UInt32Array::from(sorting.groups().map(|group| group[0]).collect::<Vec<_>>());
    let (ordered, sums) = changes.columns.split_at(layout.first_sum());
    let ordered = ordered.iter().map(|column| take(column, &firsts, None).expect("rows in range"));
    let columns = ordered.chain(sums.iter().map(|column| add_sums(column, &sorting))).collect();
    let weights = add_integers(&changes.weights, &sorting).into();
    (lead_of(firsts.values()), Changes { columns, weights })
}

/// Which rows have a weight or a sum. An update can leave a group's weight as it was, and still change its sums.
pub(crate) fn matters(layout: &Layout, changes: &Changes) -> BooleanArray {
    let sums = &changes.columns[layout.first_sum()..];
    let is_zero = |sum: &ArrayRef, row: usize| match sum.data_type() {
        DataType::Int64 => sum.as_primitive::<Int64Type>().value(row) == 0,
        DataType::Binary => sum.as_binary::<i32>().value(row).is_empty(),
        _ => sum.as_primitive::<Decimal128Type>().value(row) == 0,
    };
    if !changes.weights.contains(&0) {
        return BooleanBuffer::new_set(changes.len()).into();
    }
    let matters = |row: usize| changes.weights[row] != 0 || !sums.iter().all(|sum| is_zero(sum, row));
    BooleanBuffer::collect_bool(changes.len(), matters).into()
}

fn add_sums(column: &dyn Array, sorting: &Sorting) -> ArrayRef {
    match column.data_type() {
        DataType::Int64 => {
            let values = column.as_primitive::<Int64Type>().values();
            Arc::new(Int64Array::from(add_integers(values, sorting)))
        }
        DataType::Binary => {
            let (column, mut sums) = (column.as_binary::<i32>(), BinaryBuilder::new());
            let (mut addends, mut sum) = (Vec::new(), Vec::new());
            for group in sorting.groups() {
                addends.clear();
                addends.extend(group.iter().flat_map(|&row| terms::decode(column.value(row as usize))));
                sum.clear();
                terms::encode(&mut addends, &mut sum);
                sums.append_value(&sum);
            }
            Arc::new(sums.finish())
        }
        decimal => {
            let sums = add_integers(column.as_primitive::<Decimal128Type>().values(), sorting);
            Arc::new(Decimal128Array::from(sums).with_data_type(decimal.clone()))
        }
    }
}

/// Each sum is the difference of two running totals. These wrap, so only a sum can overflow and not the way to it.
fn add_integers<T: ArrowNativeTypeOp>(values: &[T], sorting: &Sorting) -> Vec<T> {
    let (mut totals, mut total) = (Vec::with_capacity(values.len() + 1), T::ZERO);
    totals.push(total);
    totals.extend(sorting.rows.iter().map(|&row| {
        total = total.add_wrapping(values[row as usize]);
        total
    }));
    sorting
        .bounds
        .windows(2)
        .map(|bounds| totals[bounds[1] as usize].sub_wrapping(totals[bounds[0] as usize]))
        .collect()
}
