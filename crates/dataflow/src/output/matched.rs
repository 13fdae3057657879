//! The two halves of a [`Transform::ProjectMatched`](super::Transform::ProjectMatched), around its evaluation.

use arrow::array::{ArrayRef, AsArray, BooleanArray};
use arrow::compute::nullif;
use seamline_core::Changes;
use seamline_core::expr::Expr;

use crate::scalar::Scalar;

/// The rows, of which those whose `mark` is false have no weight. Nor then have their errors.
pub(super) fn weigh(rows: &Changes, mark: usize) -> Changes {
    let weights = rows.weights.iter().zip(rows.columns[mark].as_boolean().values());
    let weights = weights.map(|(&weight, is_matched)| weight * i64::from(is_matched)).collect();
    Changes { columns: rows.columns.clone(), weights }
}

/// Makes the `values` that `scalars` have computed NULL where `marks` are false.
pub(super) fn pad(values: &mut [ArrayRef], scalars: &[Scalar], marks: &ArrayRef) {
    let is_missing = BooleanArray::from(!marks.as_boolean().values());
    for (values, _) in values.iter_mut().zip(scalars).filter(|(_, it)| matches!(it.expr(), Expr::Call { .. })) {
        *values = nullif(values, &is_missing).expect("a mark for each row");
    }
}
