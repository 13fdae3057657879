//! The transforms of a recursive view: see `graph::recursion`.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::Int64Type;
use seamline_core::plan::Recursion;
use seamline_core::{Changes, SqlState};

/// The first `width` columns of the rows in which all the others are 0.
pub(super) fn unseen(mut rows: Changes, width: usize) -> Changes {
    let mut is_unseen = BooleanBuffer::new_set(rows.len());
    for counts in rows.columns.split_off(width) {
        let counts = counts.as_primitive::<Int64Type>().values();
        is_unseen &= &BooleanBuffer::collect_bool(counts.len(), |row| counts[row] == 0);
    }
    rows.filter(&is_unseen.into())
}

/// One row of a view's errors, with the weight of all these `rows`, which lie beyond the `levels` that it keeps.
pub(super) fn too_deep(rows: &Changes, levels: u32) -> Changes {
    let (state, message) = if levels < Recursion::MAX_LEVELS {
        let message = "a recursive query is being built again with more levels (try again in a new transaction)";
        (SqlState::TOO_FEW_LEVELS, message.to_owned())
    } else {
        let message = format!(
            "a recursive query does not end within {levels} levels (if its data has a cycle, bound the depth in WHERE, \
             or write UNION and leave out any depth or path; for a series, use generate_series)"
        );
        (SqlState::LIMIT_EXCEEDED, message)
    };
    let total = rows.weights.iter().copied().fold(0, i64::wrapping_add);
    let weights = Vec::from_iter((total != 0).then_some(total));
    let repeat = |text: &str| Arc::new(StringArray::from(vec![text; weights.len()])) as ArrayRef;
    Changes { columns: vec![repeat(state.as_str()), repeat(&message)], weights: weights.into() }
}
