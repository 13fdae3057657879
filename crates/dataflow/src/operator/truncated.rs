//! A top-N over a [truncated](seamline_store::Truncator) arrangement, which also tells which groups lack the rows for that.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::datatypes::Int16Type;
use seamline_core::Result;
use seamline_store::{Located, Mark, Rows, Sorted};
use serde::{Deserialize, Serialize};

use super::top_n::{Heads, Ranked, TopN};
use crate::Tuning;
use crate::output::Output;

/// The nanoseconds that a refill's rescan is taken to cost for a row, at least.
const REFILL_NANOS: f64 = 25.0;
/// Refills are rare, so one may take this many times as long as the rescans that a broadcast join may need in every epoch.
const RESCANS_PER_REFILL: f64 = 5.0;

/// For each group its winners, or its first fence if that is among them; and the low-water marks that they have reached.
/// In place of its mark, each row has a `Boolean` for each kind of [`Mark`], and then its rank.
///
/// Its flow's first sink takes the keys of the fences, and its second counts the low-water marks.
#[derive(Serialize, Deserialize)]
pub(crate) struct Truncated {
    /// Its order has the marks, and it has no filter.
    pub top_n: TopN,
}

impl Truncated {
    /// Whether a rescan of so many rows for each thread is quick enough for a refill, if a row's expressions take these `nanos`.
    pub fn can_refill(tuning: &Tuning, rows_per_thread: f64, nanos: f64) -> bool {
        rows_per_thread * nanos.max(REFILL_NANOS) / 1e9 <= RESCANS_PER_REFILL * tuning.max_rescan.as_secs_f64()
    }

    /// The heads of some groups.
    pub(super) async fn heads(&self, keys: &Sorted, input: &Located, output: &mut Output<'_>) -> Result<Heads> {
        let mut heads = (self.top_n)
            .heads_by(keys, input, output, |group, order, rows, ranked| {
                let marks = rows.columns.last().expect("a column of marks").as_primitive::<Int16Type>();
                self.rank(group, order, (marks.values(), &rows.weights), ranked)
            })
            .await?;
        let marks = heads.rows.columns.pop().expect("a column of marks");
        for kind in [Mark::Row, Mark::LowWater, Mark::Fence] {
            let is_of_kind = BooleanArray::from_unary(marks.as_primitive::<Int16Type>(), |mark| mark == kind as i16);
            heads.rows.columns.push(Arc::new(is_of_kind));
        }
        Ok(heads)
    }

    /// Ranks the head of one group, and says whether that has settled the group's output.
    fn rank(
        &self,
        group: Range<usize>,
        order: &Rows,
        (marks, weights): (&[i16], &[i64]),
        ranked: &mut Vec<Ranked>,
    ) -> bool {
        let is = |mark: Mark| move |row: &usize| marks[*row] == mark as i16;
        let (fence, first) = (group.clone().find(is(Mark::Fence)), ranked.len());
        // The fence stands for the best row that was dropped, which ties with none before it.
        let rows = (group.start..fence.unwrap_or(group.end)).filter(is(Mark::Row)).chain(fence);
        let has_all_winners = self.top_n.rank(rows, order, weights, ranked);
        let end = ranked[first..].last().map_or(group.start, |last| last.row as usize);
        let alone = |row: usize| Ranked { row: row as u32, ranks: 0..=0, weight: 1 };
        if let Some(fence) = fence.filter(|_| !has_all_winners) {
            ranked.splice(first.., [alone(fence)]);
        }
        ranked.extend((group.start..end).find(is(Mark::LowWater)).map(alone));
        has_all_winners || fence.is_some()
    }
}
