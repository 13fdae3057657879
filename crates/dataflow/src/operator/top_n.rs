//! The best rows of each group. The arrangement keeps all rows in rank order, so the next one is at hand when a winner
//! goes, and only the head of a group is ever read.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::Int64Array;
use seamline_core::Changes;
use seamline_core::plan::{Ranking, SortKey};
use seamline_store::{Located, Rows, Sorted};
use serde::{Deserialize, Serialize};

use super::lens::Lens;
use crate::output::Output;

/// The rows of its input that rank `limit` or better in their key, each with its rank.
#[derive(Serialize, Deserialize)]
pub(crate) struct TopN {
    /// Only its filters are used.
    pub lens: Lens,
    pub order: Vec<SortKey>,
    pub ranking: Ranking,
    pub limit: u64,
}

#[derive(Default)]
struct Ranked {
    rows: Vec<u32>,
    ranks: Vec<i64>,
    weights: Vec<i64>,
}

impl TopN {
    pub(super) fn of_groups(&self, keys: &Sorted, input: &Located, output: &mut Output) -> Changes {
        let mut depth = (self.limit as usize).saturating_add(1);
        loop {
            let found = self.lens.first(input, depth, output);
            let partitions = found.partitions(keys);
            let order = Rows::new(&partitions, &found.changes.columns, &self.order);
            let mut ranked = Ranked::default();
            // Ties can carry a rank past any depth.
            let complete = found.by_key(keys.len()).all(|group| {
                let is_whole = group.len() < depth;
                self.rank(group, &order, &found.changes.weights, &mut ranked) || is_whole
            });
            if complete {
                let mut columns = found.changes.take(&ranked.rows.into()).columns;
                columns.push(Arc::new(Int64Array::from(ranked.ranks)));
                return Changes { columns, weights: ranked.weights.into() };
            }
            depth = depth.saturating_mul(4);
        }
    }

    /// Ranks the head of one group, and says whether it reached a row that is out.
    fn rank(&self, group: Range<usize>, order: &Rows, weights: &[i64], ranked: &mut Ranked) -> bool {
        let limit = i64::try_from(self.limit).unwrap_or(i64::MAX);
        let (mut rank, mut ahead) = (0, 0);
        for row in group.clone() {
            let is_tied = row > group.start && order.compare(row - 1, order, row).is_eq();
            rank = match self.ranking {
                Ranking::Rank | Ranking::DenseRank if is_tied => rank,
                Ranking::DenseRank => rank + 1,
                Ranking::Rank | Ranking::RowNumber => ahead + 1,
            };
            if rank > limit {
                return true;
            }
            ahead += weights[row];
            // Copies of a row share a rank, but not a row number.
            let (last, weight) =
                if self.ranking == Ranking::RowNumber { (ahead.min(limit), 1) } else { (rank, weights[row]) };
            for rank in rank..=last {
                ranked.rows.push(row as u32);
                ranked.ranks.push(rank);
                ranked.weights.push(weight);
            }
        }
        false
    }
}
