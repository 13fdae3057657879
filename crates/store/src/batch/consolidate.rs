//! Adding up equal rows.

use std::cell::LazyCell;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowNativeTypeOp, AsArray, BinaryBuilder, BooleanArray, Decimal128Array, Int64Array, UInt32Array,
};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter;
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use seamline_core::Changes;
use seamline_core::ones::are_known_ones;
use seamline_core::take::take;
use seamline_core::terms::{self, Term};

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
        let (groups, count) = (LazyCell::new(|| sorting.numbers()), sorting.groups().len());
        totals.columns.iter_mut().for_each(|sums| *sums = add_sums(sums, &groups, count));
        totals.weights = match are_known_ones(&changes.weights) {
            true => sorting.bounds.windows(2).map(|ends| i64::from(ends[1] - ends[0])).collect(),
            false => add_integers(&changes.weights, &groups, count).into(),
        };
        Vec::from_iter(sorting.bounds[..totals.len()].iter().map(|&start| sorting.rows[start as usize])).into()
    } else if sorting.rows.is_sorted() && (keep_all || !changes.weights.contains(&0)) {
        return (lead.to_vec(), changes.clone());
    } else {
        let rows = sorting.rows.into();
        totals = totals.take(&rows);
        rows
    };
    if !keep_all && !are_known_ones(&changes.weights) && totals.weights.contains(&0) {
        let matters = matters(&totals.columns, &totals.weights);
        firsts = filter(&firsts, &matters).expect("a mark for each").as_primitive().clone();
        totals = totals.filter(&matters);
    }
    let ordered = ordered.iter().map(|column| take(column, &firsts));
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

/// The sum of each of `count` groups, given the group of each row.
pub(crate) fn add_sums(column: &dyn Array, groups: &[u32], count: usize) -> ArrayRef {
    match column.data_type() {
        DataType::Int64 => {
            let values = column.as_primitive::<Int64Type>().values();
            Arc::new(Int64Array::from(add_integers(values, groups, count)))
        }
        DataType::Binary => {
            let column = column.as_binary::<i32>();
            add_terms(groups, count, |row| terms::decode(column.value(row)))
        }
        decimal => {
            let sums = add_integers(column.as_primitive::<Decimal128Type>().values(), groups, count);
            Arc::new(Decimal128Array::from(sums).with_data_type(decimal.clone()))
        }
    }
}

/// The same, given each row's terms.
pub(crate) fn add_terms<T: IntoIterator<Item = Term>>(
    groups: &[u32],
    count: usize,
    of: impl Fn(usize) -> T,
) -> ArrayRef {
    let (mut sums, mut addends, mut sum) = (BinaryBuilder::new(), Vec::new(), Vec::new());
    for group in Sorting::by_number(groups, count).groups() {
        addends.clear();
        group.iter().for_each(|&row| addends.extend(of(row as usize)));
        sum.clear();
        terms::encode(&mut addends, &mut sum);
        sums.append_value(&sum);
    }
    Arc::new(sums.finish())
}

fn add_integers<T: ArrowNativeTypeOp>(values: &[T], groups: &[u32], count: usize) -> Vec<T> {
    let mut totals = Vec::new();
    accumulate(&mut totals, count, groups, values);
    totals
}

/// Adds each value to the total of its group, out of `count`. Totals wrap, so only a sum can overflow and not the way
/// to it.
pub(crate) fn accumulate<T: ArrowNativeTypeOp>(totals: &mut Vec<T>, count: usize, groups: &[u32], values: &[T]) {
    totals.resize(count, T::ZERO);
    let totals = &mut totals[..];
    for (&group, &value) in groups.iter().zip(values) {
        totals[group as usize] = totals[group as usize].add_wrapping(value);
    }
}
