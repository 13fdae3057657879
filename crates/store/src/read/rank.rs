//! Selection by rank: the row of each key that has a given weight before it, at a cost that is logarithmic in the key's size.
//!
//! No row has a negative total weight, so the weight before a place never falls as the place rises. That weight is a sum over the runs,
//! and segments and blocks know theirs without being read. So a bisection finds the row: first among the key's gaps, reading one block
//! of each run for a step, and then among the rows of the blocks that are left. Nothing is merged, and only that row is unpacked.

use arrow::array::{ArrayRef, UInt32Array, new_null_array};
use arrow::compute::take;
use seamline_core::Result;
use smallvec::SmallVec;

use crate::Located;
use crate::block::{Pick, unpack};
use crate::read::gap::{Cuts, Gap};
use crate::read::spans::Span;

/// While no stored weight is above this, the sum of two billion rows can't overflow.
const MAX_SAFE_WEIGHT: u64 = 1 << 32;

impl Located {
    /// The sum of the weights of each key's rows that have a value in the column that leads their order.
    pub async fn weights_of_values(&self) -> Result<Vec<i64>> {
        let (null, mut nulls) = (new_null_array(&self.layout.types()[self.layout.rest()[0].column], 1), self.clone());
        nulls.keep_between([Some(null.clone()), Some(null)]).await?;
        Ok(self.weights().into_iter().zip(nulls.weights()).map(|(all, nulls)| all.wrapping_sub(nulls)).collect())
    }

    /// For each key, a `column` of the row at its rank, where each copy of a row counts and the first has the rank 0.
    /// A key without a rank, or without so many rows, gets NULL.
    pub async fn at_ranks(&self, column: usize, mut ranks: Vec<Option<i64>>) -> Result<ArrayRef> {
        if self.may_overflow() {
            return self.count_to_ranks(column, &ranks).await;
        } else if self.gaps.list.is_empty() {
            return self.select_in_picks(column, &ranks);
        }
        let mut rest = self.clone();
        rest.bisect_gaps(&mut ranks).await?;
        rest.select_in_picks(column, &ranks)
    }

    /// Drops rows at both ends of each key until it has no gaps, and takes those at its start off its rank.
    async fn bisect_gaps(&mut self, ranks: &mut [Option<i64>]) -> Result<()> {
        self.gaps.list.retain(|gap| ranks[gap.key as usize].is_some());
        // Places before which each key's row is known to lie.
        let mut limits = Cuts::new();
        while !self.gaps.list.is_empty() {
            let is_open = |gap: &Gap| limits.get(&gap.key).is_none_or(|limit| gap.bounds.end < *limit);
            let middles = self.gaps.nth_of(is_open, |count| count / 2);
            let cuts = Cuts::from_iter(middles.map(|gap| (gap.key, gap.bounds.end.clone())));
            if cuts.is_empty() {
                self.gaps.read(&self.layout, &mut self.picks, |_| true).await?;
                continue;
            }
            self.read_gaps_across(&cuts).await?;
            let weights = self.weights_below(&cuts);
            let is_below = |key: usize| ranks[key] < Some(weights[key]);
            self.gaps.list.retain(|gap| {
                cuts.get(&gap.key).is_none_or(|cut| (gap.bounds.end <= *cut) == is_below(gap.key as usize))
            });
            self.narrow(self.layout.clone().order(), |key, ours, rows| {
                let Some(cut) = cuts.get(&(key as u32)) else { return rows };
                let split = ours.first_from(cut.partition(), rows.clone(), cut);
                if is_below(key) { rows.start..split } else { split..rows.end }
            });
            for (key, cut) in cuts {
                match ranks[key as usize].as_mut().filter(|rank| **rank >= weights[key as usize]) {
                    Some(rank) => *rank = rank.wrapping_sub(weights[key as usize]),
                    None => _ = limits.insert(key, cut),
                }
            }
        }
        Ok(())
    }

    fn select_in_picks(&self, column: usize, ranks: &[Option<i64>]) -> Result<ArrayRef> {
        let orders = self.orders();
        let mut picks =
            Vec::from_iter(self.picks.iter().map(|it| Pick { block: it.block.clone(), ranges: Vec::new() }));
        for spans in self.spans(&orders, |key| ranks[key].is_some()).chunk_by_mut(|a, b| a.key == b.key) {
            let key = spans[0].key;
            if let Some((pick, row)) = ranks[key as usize].and_then(|rank| select(spans, rank)) {
                picks[pick].ranges.push((key, row as u32..row as u32 + 1));
            }
        }
        picks.retain(|pick| !pick.ranges.is_empty());
        let ((keys, rows), mut places) = (unpack(&self.layout, &picks, Some(&[column])), vec![None; self.key_count]);
        (0..).zip(keys).for_each(|(row, key)| places[key as usize] = Some(row));
        Ok(take(&rows.columns[column], &UInt32Array::from(places), None)?)
    }

    fn may_overflow(&self) -> bool {
        let is_heavy = |gap: &Gap| gap.size.net_rows.unsigned_abs() / gap.size.rows.max(1) > MAX_SAFE_WEIGHT;
        self.picks.iter().any(|pick| pick.block.may_outweigh(MAX_SAFE_WEIGHT)) || self.gaps.list.iter().any(is_heavy)
    }

    /// [`Self::at_ranks`] by reading all rows. Weights that have wrapped have no ranks, and what a bisection found among them would
    /// depend on how the runs are merged. This depends only on their sum, so a view's retractions still cancel what it has emitted.
    async fn count_to_ranks(&self, column: usize, ranks: &[Option<i64>]) -> Result<ArrayRef> {
        let all = self.all(None).await?;
        let places = all.by_key(self.key_count).zip(ranks).map(|(mut rows, rank)| {
            let mut left = i128::from((*rank)?);
            let found = rows.find(|&row| {
                left -= i128::from(all.changes.weights[row]);
                left < 0
            });
            found.map(|row| row as u32)
        });
        Ok(take(&all.changes.columns[column], &places.collect::<UInt32Array>(), None)?)
    }
}

/// The pick and the row at a `rank` in the sum of one key's `spans`. It cuts them all at one pivot row after another.
fn select(spans: &mut [Span], mut rank: i64) -> Option<(usize, usize)> {
    spans.sort_unstable_by(Span::compare_starts);
    let mut places = SmallVec::<[_; 16]>::new();
    loop {
        // The pivot is from the span that has the middle row, so that a run of many blocks is halved too.
        let (total, mut so_far) = (spans.iter().map(|span| span.rows.len()).sum::<usize>(), 0);
        let middle = spans.iter().find(|span| {
            so_far += span.rows.len();
            2 * so_far > total
        })?;
        let (pick, theirs, pivot) = (middle.pick, middle.columns, middle.rows.start.midpoint(middle.rows.end));
        let (mut below, mut equal) = (0_i64, 0_i64);
        for span in spans.iter() {
            let place = if span.pick == pick { pivot..pivot + 1 } else { span.find(theirs, pivot) };
            below = below.wrapping_add(span.block.weight_of(span.rows.start..place.start));
            equal = equal.wrapping_add(span.block.weight_of(place.clone()));
            places.push(place);
        }
        let through = below.wrapping_add(equal);
        if rank < below {
            spans.iter_mut().zip(places.drain(..)).for_each(|(span, place)| span.rows.end = place.start);
        } else if rank < through {
            return Some((pick, pivot));
        } else {
            spans.iter_mut().zip(places.drain(..)).for_each(|(span, place)| span.rows.start = place.end);
            rank = rank.wrapping_sub(through);
        }
    }
}
