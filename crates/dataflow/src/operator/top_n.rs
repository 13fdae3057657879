//! The best rows of each group. The arrangement keeps all rows in rank order, so the next one is at hand when a winner
//! goes, and only the head of a group is ever read.
//!
//! In a large group nearly every change ranks below the last winner, and so changes nothing. Where the view keeps the
//! winners by the same key anyway, an epoch finds that out from them, without reading the input.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use arrow::array::{BooleanArray, Int64Array};
use seamline_core::plan::{Ranking, SortKey};
use seamline_core::{Changes, Result, batches};
use seamline_store::{ArrangementId, Found, Located, Rows, Sorted, Trace};
use serde::{Deserialize, Serialize};

use super::filter_project::FilterProject;
use crate::Tuning;
use crate::cutoffs::{Cutoffs, GroupOrder};
use crate::output::Output;

/// The winners are consulted only if the input has this many times their rows. In smaller groups most changes matter.
const MIN_ROWS_PER_WINNER: u64 = 4;
/// An update reads this many more rows of a group than it ranks, to take the places of winners that it retracts.
const SPARE_ROWS: usize = 2;

/// The rows of its input that rank `limit` or better in their key, each with its rank.
#[derive(Serialize, Deserialize)]
pub(crate) struct TopN {
    /// Only its filters are used.
    pub filter_project: FilterProject,
    pub order: Vec<SortKey>,
    pub ranking: Ranking,
    pub limit: u64,
    pub winners: Option<Winners>,
}

/// An arrangement that has a row for each output row of a top-N and no others, under the same key.
#[derive(Serialize, Deserialize)]
pub(crate) struct Winners {
    pub id: ArrangementId,
    /// A prefix of the top-N's order, over this arrangement's columns.
    pub order: Vec<SortKey>,
}

/// A row that is in, with each of its ranks and the weight that it has at each.
pub(super) struct Ranked {
    pub row: u32,
    /// Row numbers give each copy of a row an output row of its own, and a row may have billions.
    pub ranks: RangeInclusive<i64>,
    pub weight: i64,
}

/// The first rows of some groups, and those of them that are in.
pub(super) struct Heads {
    pub rows: Changes,
    ranked: Vec<Ranked>,
}

impl Heads {
    /// Notes the last winner of each group that has one of rank `limit`.
    pub fn note_cutoffs(&self, limit: u64, order: GroupOrder, cutoffs: &Cutoffs) {
        let lasts = self.ranked.iter().filter(|it| *it.ranks.end() as u64 == limit);
        cutoffs.note(&self.rows, order, lasts.map(|it| it.row as usize));
    }

    /// Emits the rows that are in, each with its rank, times `sign`.
    pub async fn emit(self, sign: i64, output: &mut Output<'_>) {
        let Tuning { batch_rows, batch_bytes, .. } = output.host.tuning;
        let (indices, mut copies) = (Ranked::rows(&self.ranked), Ranked::copies(&self.ranked, sign).peekable());
        for Changes { mut columns, weights } in self.rows.take_in_batches(indices, batch_rows, batch_bytes) {
            let (ranks, weights): (Vec<_>, Vec<_>) = copies.by_ref().take(weights.len()).unzip();
            columns.push(Arc::new(Int64Array::from(ranks)));
            output.emit(&Changes { columns, weights: weights.into() }).await;
            if copies.peek().is_some() {
                tokio::task::yield_now().await;
            }
        }
    }
}

impl Ranked {
    /// The row of each copy.
    fn rows(all: &[Self]) -> impl Iterator<Item = u32> + Send {
        all.iter().flat_map(|it| it.ranks.clone().map(|_| it.row))
    }

    /// The rank of each copy, and its weight times `sign`.
    fn copies(all: &[Self], sign: i64) -> impl Iterator<Item = (i64, i64)> + Send {
        all.iter().flat_map(move |it| it.ranks.clone().map(move |rank| (rank, it.weight * sign)))
    }
}

impl TopN {
    /// How many rows of a group it reads, unless there are ties.
    pub(super) fn depth(&self) -> usize {
        (self.limit as usize).saturating_add(1)
    }

    /// Drops the changes of each group that has all its winners, if they all sort strictly after the last of those. Such
    /// rows have `limit` rows ahead of them both before and after, and are ahead of no winner.
    pub(super) async fn prune(
        &self,
        input: &Trace,
        changes: &Sorted,
        winners: &Trace,
        output: &mut Output<'_>,
    ) -> Result<Sorted> {
        let (host, cutoffs) = (output.host, output.cutoffs);
        let worth_it = input.stored_rows() >= MIN_ROWS_PER_WINNER * winners.net_rows();
        let Some(Winners { order, .. }) = self.winners.as_ref().filter(|_| worth_it) else {
            return Ok(changes.clone());
        };
        let (keys, changed) = Found::of(input.layout(), changes);
        let located = winners.locate_within(&host.store, &keys, host.tuning.lookup_bytes()).await?;
        let Some(located) = located.filter(|it| it.bytes() <= host.tuning.batch_bytes) else {
            return Ok(changes.clone());
        };
        let found = located.all(None).await?;
        let partitions = found.partitions(&keys);
        let old = Rows::new(&partitions, &found.changes.columns, order);
        let new = Rows::new(changes.partitions(), &changes.changes().columns, &self.order[..order.len()]);
        let mut lasts = Vec::new();
        let matters = |(winners, mut changes): (Range<usize>, Range<usize>)| {
            let count =
                found.changes.weights[winners.clone()].iter().fold(0, |sum: u64, &it| sum.saturating_add(it as u64));
            let last = winners.max_by(|&a, &b| old.compare(a, &old, b)).filter(|_| count >= self.limit);
            let kept = last.filter(|&last| changes.all(|change| new.compare(change, &old, last).is_gt()));
            lasts.extend(kept);
            kept.is_none()
        };
        let matters = Vec::from_iter(found.by_key(keys.len()).zip(changed.by_key(keys.len())).map(matters));
        if let Some(cutoffs) = cutoffs {
            cutoffs.note(&found.changes, GroupOrder { key: winners.layout().key(), by: order }, lasts.into_iter());
        }
        Ok(changes.filter(&changed.keys.iter().map(|&key| matters[key as usize]).collect()))
    }

    /// The heads of some groups.
    pub(super) async fn heads(&self, keys: &Sorted, input: &Located, output: &mut Output<'_>) -> Result<Heads> {
        let rank = |group, order: &Rows, rows: &Changes, ranked: &mut _| self.rank(group, order, &rows.weights, ranked);
        self.heads_by(keys, input, output, rank).await
    }

    /// Retracts the output of some groups, and emits it anew after their `changes`, which have passed its filters. Both come from
    /// one reading of their heads. Returns the groups whose new output is left to the caller: those that have lost too many rows
    /// for that, and those whose heads or changes are too large to hold twice.
    pub(super) async fn update(
        &self,
        keys: &Sorted,
        (before, changes): (&Located, &Found),
        output: &mut Output<'_>,
    ) -> Result<BooleanArray> {
        let (depth, mut is_short) = (self.depth().saturating_add(SPARE_ROWS), Vec::with_capacity(keys.len()));
        let (sizes, max_bytes) = (before.bytes_by_key(depth), output.host.tuning.batch_bytes);
        for some in batches::cut(sizes.iter().copied(), max_bytes) {
            if some.start > 0 {
                tokio::task::yield_now().await;
            }
            let slice = (some.len() < keys.len()).then(|| before.slice(some.clone()));
            let (keys, before) = (keys.slice(some.clone()), slice.as_ref().unwrap_or(before));
            let changes = changes.slice(some.clone());
            if sizes[some.start] <= max_bytes && changes.changes.bytes() <= max_bytes {
                is_short.extend(self.update_batch(&keys, (before, &changes), depth, output).await?);
            } else {
                self.heads(&keys, before, output).await?.emit(-1, output).await;
                is_short.resize(some.end, true);
            }
        }
        Ok(is_short.into())
    }

    async fn update_batch(
        &self,
        keys: &Sorted,
        (before, changes): (&Located, &Found),
        depth: usize,
        output: &mut Output<'_>,
    ) -> Result<Vec<bool>> {
        let rank = |group, order: &Rows, rows: &Changes, ranked: &mut _| self.rank(group, order, &rows.weights, ranked);
        let (old, old_ranked, depth) = self.read_heads(keys, before, depth, output, rank).await?;
        let (new, mut ranked) = (old.after(before.layout(), depth, changes, keys.len()), Vec::new());
        let is_short = {
            let partitions = new.partitions(keys);
            let order = Rows::new(&partitions, &new.changes.columns, &self.order);
            let is_short = |(old, new_rows): (Range<usize>, Range<usize>)| {
                let first = ranked.len();
                let is_short = !self.rank(new_rows, &order, &new.changes.weights, &mut ranked) && old.len() >= depth;
                ranked.truncate(if is_short { first } else { ranked.len() });
                is_short
            };
            Vec::from_iter(old.by_key(keys.len()).zip(new.by_key(keys.len())).map(is_short))
        };
        let new = Heads { rows: new.changes, ranked };
        if let (Some(cutoffs), by @ [_, ..]) = (output.cutoffs, &self.order[..]) {
            new.note_cutoffs(self.limit, GroupOrder { key: before.layout().key(), by }, cutoffs);
        }
        Heads { rows: old.changes, ranked: old_ranked }.emit(-1, output).await;
        new.emit(1, output).await;
        Ok(is_short)
    }

    /// The heads of some groups, by `rank`, which is like [`Self::rank`].
    pub(super) async fn heads_by(
        &self,
        keys: &Sorted,
        input: &Located,
        output: &mut Output<'_>,
        rank: impl Fn(Range<usize>, &Rows, &Changes, &mut Vec<Ranked>) -> bool,
    ) -> Result<Heads> {
        let (found, ranked, _) = self.read_heads(keys, input, self.depth(), output, rank).await?;
        Ok(Heads { rows: found.changes, ranked })
    }

    /// The first `depth` rows of each group, or more if `rank` needs them; those that are in; and the depth that was read.
    async fn read_heads(
        &self,
        keys: &Sorted,
        input: &Located,
        mut depth: usize,
        output: &mut Output<'_>,
        rank: impl Fn(Range<usize>, &Rows, &Changes, &mut Vec<Ranked>) -> bool,
    ) -> Result<(Found, Vec<Ranked>, usize)> {
        loop {
            let bytes = input.bytes_by_key(depth).into_iter().sum();
            output.meter.make_room(output.host, bytes, "the best rows of one group").await?;
            let found = self.filter_project.first(input, depth, output).await?;
            let partitions = found.partitions(keys);
            let order = Rows::new(&partitions, &found.changes.columns, &self.order);
            let mut ranked = Vec::new();
            // Ties can carry a rank past any depth.
            let complete = found.by_key(keys.len()).all(|group| {
                let is_whole = group.len() < depth;
                rank(group, &order, &found.changes, &mut ranked) || is_whole
            });
            if complete {
                return Ok((found, ranked, depth));
            }
            depth = depth.saturating_mul(4);
        }
    }

    /// Ranks the head of one group, and says whether it reached a row that is out.
    pub(super) fn rank(
        &self,
        group: impl Iterator<Item = usize>,
        order: &Rows,
        weights: &[i64],
        ranked: &mut Vec<Ranked>,
    ) -> bool {
        let limit = i64::try_from(self.limit).unwrap_or(i64::MAX);
        let (mut rank, mut ahead, mut last) = (0, 0_i64, None);
        for row in group {
            let is_tied = last.replace(row).is_some_and(|last| order.compare(last, order, row).is_eq());
            rank = match self.ranking {
                Ranking::Rank | Ranking::DenseRank if is_tied => rank,
                Ranking::DenseRank => rank + 1,
                Ranking::Rank | Ranking::RowNumber => ahead.saturating_add(1),
            };
            if rank > limit {
                return true;
            }
            ahead = ahead.saturating_add(weights[row]);
            // Copies of a row share a rank, but not a row number.
            let (last, weight) =
                if self.ranking == Ranking::RowNumber { (ahead.min(limit), 1) } else { (rank, weights[row]) };
            ranked.push(Ranked { row: row as u32, ranks: rank..=last, weight });
        }
        false
    }
}
