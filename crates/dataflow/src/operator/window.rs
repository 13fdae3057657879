//! Functions of a whole group in order: running sums, neighbours, ranks, strings joined. The arrangement keeps the order,
//! and the SQL layer supplies the functions. A change to a group costs all of that group.

use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::{Int64Array, UInt32Array};
use seamline_core::Changes;
use seamline_core::plan::SortKey;
use seamline_store::{Located, Rows, Sorted};
use serde::{Deserialize, Serialize};

use crate::output::Output;
use crate::scalar::Scalar;

/// Each row of its input, with a column for each function.
#[derive(Serialize, Deserialize)]
pub(crate) struct Window {
    pub order: Vec<SortKey>,
    /// See [`seamline_core::plan::Plan::Window`].
    pub functions: Vec<Scalar>,
}

impl Window {
    /// Emits the output for some keys, times `sign`.
    pub(super) async fn emit(&self, keys: &Sorted, input: &Located, sign: i64, output: &mut Output<'_>) {
        // Copies of a row are stored as one, so a group that is too large has to be stopped before they are made.
        let least_bytes = input.weights().iter().sum::<i64>().saturating_mul(32 + 8 * self.functions.len() as i64);
        output.meter.hold(least_bytes);
        tokio::task::yield_now().await;

        let found = input.all(None);
        let partitions = found.partitions(keys);
        let order = Rows::new(&partitions, &found.changes.columns, &self.order);
        let (mut copies, mut groups, mut peers, mut peer) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for (row, (&key, &weight)) in found.keys.iter().zip(&found.changes.weights).enumerate() {
            peer += i64::from(row > 0 && (key != found.keys[row - 1] || order.compare(row - 1, &order, row).is_ne()));
            let count = weight.max(0) as usize;
            copies.extend(repeat_n(row as u32, count));
            groups.extend(repeat_n(i64::from(key), count));
            peers.extend(repeat_n(peer, count));
        }
        let mut columns = found.changes.take(&UInt32Array::from(copies)).columns;
        let (width, weights, groups) = (columns.len(), vec![sign; groups.len()].into(), Int64Array::from(groups));
        columns.extend([Arc::new(groups.clone()) as _, Arc::new(Int64Array::from(peers)) as _]);
        let mut rows = Changes { columns, weights };
        let values = self.functions.iter().map(|function| output.evaluate_groups(function, &rows, groups.values()));
        let values: Vec<_> = values.collect();
        rows.columns.splice(width.., values);
        output.meter.hold(-least_bytes);
        output.emit(&rows);
    }
}
