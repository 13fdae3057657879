//! Counting the rows of each key that pass a test. Weights add, so runs needn't be merged for that, and a key of any size
//! is counted in bounded memory.

use arrow::array::BooleanArray;
use seamline_core::{Changes, Result, batches};

use crate::Located;
use crate::block::{Pick, unpack};

/// About the most bytes that are unpacked at once.
const BATCH_BYTES: usize = 4 << 20;
/// The most unread blocks or segments that are read at once.
const GAPS_AT_ONCE: usize = 32;

impl Located {
    /// The sum of the weights of each key's rows that pass a test, which reads the columns `tested` and no others.
    pub async fn weights_where(
        &self,
        tested: &[usize],
        mut passes: impl FnMut(&Changes) -> BooleanArray,
    ) -> Result<Vec<i64>> {
        let (mut weights, mut gaps, mut picks) = (vec![0_i64; self.key_count], self.gaps.clone(), self.picks.clone());
        loop {
            for some in batches::cut(picks.iter().map(Pick::bytes), BATCH_BYTES) {
                let (keys, rows) = unpack(&self.layout, &picks[some], Some(tested));
                for row in passes(&rows).values().set_indices() {
                    let total = &mut weights[keys[row] as usize];
                    *total = total.wrapping_add(rows.weights[row]);
                }
            }
            if gaps.list.is_empty() {
                return Ok(weights);
            }
            picks.clear();
            let later = gaps.list.split_off(gaps.list.len().min(GAPS_AT_ONCE));
            gaps.read(&self.layout, &mut picks, |_| true).await?;
            gaps.list.extend(later);
            tokio::task::yield_now().await;
        }
    }
}
