//! Weights that are all 1, as those of nearly all scanned rows are.
//!
//! They are slices of one constant array. So they are told by their address, and are never written, filtered, gathered or added up.

use std::ptr::NonNull;
use std::sync::Arc;

use arrow::buffer::{Buffer, ScalarBuffer};

static ONES: [i64; 1 << 17] = [1; _];

/// So many weights of 1.
pub fn ones(len: usize) -> ScalarBuffer<i64> {
    let Some(ones) = ONES.get(..len) else { return vec![1; len].into() };
    // SAFETY: the bytes are there for good, and Arrow never writes to a buffer that it has not allocated.
    unsafe { Buffer::from_custom_allocation(NonNull::from(ones).cast(), size_of_val(ones), Arc::new(())) }.into()
}

/// Whether `weights` are known to be all 1 without a look at them.
#[inline]
pub fn are_known_ones(weights: &[i64]) -> bool {
    !weights.is_empty() && ONES.as_ptr_range().contains(&weights.as_ptr())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Changes;

    #[test]
    fn ones_stay_known_through_each_way_of_copying_rows_unless_they_meet_other_weights() {
        let rows = Changes { columns: Vec::new(), weights: ones(5) };
        let filtered = rows.slice(2..5).filter(&vec![true, false, true].into());
        let all = Changes::concat([&filtered, &rows.take(&vec![4, 4, 0].into())]);
        assert!(are_known_ones(&all.weights) && all.weights == [1; 5] && all.net_rows() == 5);
        assert_eq!(Changes::concat([&filtered, &filtered.negated()]).weights, [1, 1, -1, -1]);
        assert_eq!(ones(ONES.len() + 1), vec![1; ONES.len() + 1]);
    }
}
