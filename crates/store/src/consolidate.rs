//! Adding up equal rows.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowNativeTypeOp, AsArray, BinaryBuilder, BooleanArray, Decimal128Array, Int64Array, UInt32Array,
};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{filter, take};
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use seamline_core::{Changes, terms};

use crate::Layout;
use crate::order::Sorting;

/// One row for each set of equal rows, in order, with its weights and sums added; and the lead of each. Rows that
/// come to nothing are left out, unless `keep_all`.
pub(crate) fn add_up<T: Copy>(
    layout: &Layout,
    lead: &[T],
    changes: &Changes,
    sorting: Sorting,
    keep_all: bool,
) -> (Vec<T>, Changes) {
    let (ordered, sums) = changes.columns.split_at(layout.first_sum());
    let mut totals = Changes { columns: sums.to_vec(), weights: changes.weights.clone() };
    let mut firsts: UInt32Array = if sorting.groups().len() < changes.len() {
        totals.columns.iter_mut().for_each(|sums| *sums = add_sums(sums, &sorting));
        totals.weights = add_integers(&changes.weights, &sorting).into();
        Vec::from_iter(sorting.bounds[..totals.len()].iter().map(|&start| sorting.rows[start as usize])).into()
    } else if sorting.rows.is_sorted() && (keep_all || !changes.weights.contains(&0)) {
        return (lead.to_vec(), changes.clone());
    } else {
        let rows = sorting.rows.into();
        totals = totals.take(&rows);
        rows
    };
    if !keep_all && totals.weights.contains(&0) {
        let matters = matters(&totals.columns, &totals.weights);
        firsts = filter(&firsts, &matters).expect("a mark for each").as_primitive().clone();
        totals = totals.filter(&matters);
    }
    let ordered = ordered.iter().map(|column| take(column, &firsts, None).expect("rows in range"));
    let lead = firsts.values().iter().map(|&row| lead[row as usize]).collect();
    (lead, Changes { columns: ordered.chain(totals.columns).collect(), weights: totals.weights })
}

/// Which rows have a weight or a sum. An update can leave a group's weight as it was, and still change its sums.
pub(crate) fn matters(sums: &[ArrayRef], weights: &[i64]) -> BooleanArray {
    fn nonzero<T: ArrowNativeTypeOp>(values: &[T]) -> BooleanBuffer {
        BooleanBuffer::collect_bool(values.len(), |row| !values[row].is_zero())
    }
    let is_something = |sums: &ArrayRef| match sums.data_type() {
        DataType::Int64 => nonzero(sums.as_primitive::<Int64Type>().values()),
        DataType::Binary => sums.as_binary::<i32>().offsets().lengths().map(|len| len > 0).collect(),
        _ => nonzero(sums.as_primitive::<Decimal128Type>().values()),
    };
    sums.iter().fold(nonzero(weights), |matters, sums| &matters | &is_something(sums)).into()
}

/// The sum of each set of rows.
pub(crate) fn add_sums(column: &dyn Array, sorting: &Sorting) -> ArrayRef {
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
