//! Joins on equal keys and overlapping ranges, without forming all pairs of a key.
//!
//! Each row has a closed range of 64-bit integers, which may be a point. Within a key, rows are sorted by the
//! [`level`](crate::output::level) of their range's length, and then by its low end. All ranges of one level are at most
//! some `width` long, so those that overlap `low..=high` begin within `low - width..=high`: a slice of that order. The
//! few in the slice that end too early are at least a sixteenth as long as the rest, which bounds the wasted work.
//!
//! The output changes as that of an [equi-join](super::join) does, and the left input can be cut anywhere.

mod candidates;
mod side;

use std::sync::Arc;

use arrow::array::{BooleanArray, UInt32Array, new_null_array};
use seamline_core::plan::JoinKind;
use seamline_core::{Changes, Result};
use seamline_store::{Found, Layout, Sorted, Trace};
use serde::{Deserialize, Serialize};

use self::candidates::Candidates;
use self::side::{Side, required, without_level};
use super::Update;
use crate::Tuning;
use crate::output::{Output, level, not_null};
use crate::scalar::Scalar;

/// The columns of its first input, then those of its second or else the mark. An input's last column is its level, and
/// is left out.
#[derive(Serialize, Deserialize)]
pub(crate) struct RangeJoin {
    pub kind: JoinKind,
    /// For each input, the columns of a range's low and high ends.
    pub ranges: [[usize; 2]; 2],
    /// What a match needs beyond equal keys and overlapping ranges.
    pub condition: Option<Scalar>,
}

/// Whether matches are output, or only counted.
#[derive(Clone, Copy, PartialEq)]
enum Matches {
    Emit,
    Count,
}

impl RangeJoin {
    /// Emits what some left rows give.
    pub(super) async fn probe(
        &self,
        layout: &Layout,
        left: &Sorted,
        right: &Trace,
        output: &mut Output<'_>,
    ) -> Result<()> {
        let (left, incomplete) = split_at_nulls(layout, left);
        self.emit_unpaired(&without_level(&incomplete), &vec![0; incomplete.len()], right, output).await;
        let (keys, left) = Found::of(layout, &left);
        let left = Side::new(&left, self.ranges[0]);
        let counts = self.look_up(&keys, &left, right, Matches::Emit, output).await?;
        self.emit_unpaired(&left.rows, &counts, right, output).await;
        Ok(())
    }

    pub(super) async fn update(&self, update: &Update, output: &mut Output<'_>) -> Result<()> {
        let (Update { before, region, .. }, changes) = (update, update.added_up()?);
        let (layout, right) = (before[0].layout(), &before[1]);
        self.probe(layout, &region.select(layout, &changes[0]), &right.with(&changes[1]), output).await?;

        let (keys, changed) = Found::of(right.layout(), &changes[1]);
        let changed = Side::new(&changed, self.ranges[1]);
        let mut parts = Candidates::new(output.host, &before[0], self.ranges[0], &keys, &changed);
        while let Some(part) = parts.next().await? {
            let part = region.select_found(layout, &keys, part);
            let mut gains = vec![0; part.keys.len()];
            self.pair(&Side::new(&part, self.ranges[0]), &changed, Matches::Emit, &mut gains, output).await;
            if self.kind != JoinKind::Inner && gains.iter().any(|&gain| gain != 0) {
                let left = Side::new(&part.filter(&gains.iter().map(|&gain| gain != 0).collect()), self.ranges[0]);
                gains.retain(|&gain| gain != 0);
                let was = self.look_up(&keys, &left, right, Matches::Count, output).await?;
                let is = Vec::from_iter(was.iter().zip(&gains).map(|(was, gain)| was.wrapping_add(*gain)));
                self.emit_unpaired(&left.rows.negated(), &was, right, output).await;
                self.emit_unpaired(&left.rows, &is, right, output).await;
            }
        }
        Ok(())
    }

    /// How many matches each `left` row has in `right`.
    async fn look_up(
        &self,
        keys: &Sorted,
        left: &Side,
        right: &Trace,
        matches: Matches,
        output: &mut Output<'_>,
    ) -> Result<Vec<i64>> {
        let mut counts = vec![0; left.rows.len()];
        let mut parts = Candidates::new(output.host, right, self.ranges[1], keys, left);
        while let Some(part) = parts.next().await? {
            self.pair(left, &Side::new(&part, self.ranges[1]), matches, &mut counts, output).await;
        }
        Ok(counts)
    }

    /// Adds the weights of each left row's matches to its count.
    async fn pair(&self, left: &Side, right: &Side, matches: Matches, counts: &mut [i64], output: &mut Output<'_>) {
        let Tuning { batch_rows, batch_bytes, .. } = output.host.tuning;
        let (mut batch, mut bytes) = ([Vec::new(), Vec::new()], 0);
        let sizes = [left, right].map(|side| side.rows.bytes() / side.rows.len().max(1));
        let widths = [left, right].map(|side| side.has_strings().then(|| side.rows.row_bytes()));
        for theirs in &right.levels {
            for ours in left.levels_of(theirs.key) {
                // Each row of the shorter slice searches the longer.
                let (sides, levels) = ([left, right], [ours, theirs]);
                let (near, far) = if ours.rows.len() <= theirs.rows.len() { (0, 1) } else { (1, 0) };
                let mut first = levels[far].rows.start;
                for row in levels[near].rows.clone() {
                    let (low, high, searched) = (sides[near].low[row], sides[near].high[row], sides[far]);
                    let earliest = level::earliest(low, levels[far].level);
                    first += gallop(&searched.low[first..levels[far].rows.end], earliest);
                    let candidates = (first..levels[far].rows.end).take_while(|&other| searched.low[other] <= high);
                    for other in candidates.filter(|&other| searched.high[other] >= low) {
                        for (side, row) in [(near, row), (far, other)] {
                            batch[side].push(row as u32);
                            bytes += widths[side].as_ref().map_or(sizes[side], |widths| widths[row]);
                        }
                        if batch[0].len() >= batch_rows || bytes >= batch_bytes {
                            self.test(sides, std::mem::take(&mut batch), matches, counts, output).await;
                            bytes = 0;
                        }
                    }
                }
            }
        }
        self.test([left, right], batch, matches, counts, output).await;
    }

    /// Counts, and may emit, those of some pairs that pass the condition.
    async fn test(
        &self,
        sides: [&Side; 2],
        rows: [Vec<u32>; 2],
        matches: Matches,
        counts: &mut [i64],
        output: &mut Output<'_>,
    ) {
        if rows[0].is_empty() {
            return;
        }
        output.meter.expect(rows[0].len() as u64).await;
        let rows = rows.map(UInt32Array::from);
        let [left, right] = [0, 1].map(|side| sides[side].rows.take(&rows[side]));
        let weights = left.weights.iter().zip(&right.weights).map(|(left, right)| left.wrapping_mul(*right)).collect();
        let pairs = Changes { columns: [left.columns, right.columns].concat(), weights };
        let holds = self.condition.as_ref().map(|condition| match matches {
            Matches::Emit => output.test_pairs(condition, &pairs),
            Matches::Count => output.retest_pairs(condition, &pairs),
        });
        for (pair, &row) in rows[0].values().iter().enumerate().filter(|_| self.kind != JoinKind::Inner) {
            let weight = right.weights[pair] * i64::from(holds.as_ref().is_none_or(|holds| holds.value(pair)));
            counts[row as usize] = counts[row as usize].wrapping_add(weight);
        }
        if matches == Matches::Emit && self.kind != JoinKind::Mark {
            output.emit(&holds.map(|holds| pairs.filter(&holds)).unwrap_or(pairs)).await;
        }
    }

    /// Emits what left rows give beside their pairs: their marks, or their padding if they have no match.
    async fn emit_unpaired(&self, left: &Changes, counts: &[i64], right: &Trace, output: &mut Output<'_>) {
        let rows = match self.kind {
            JoinKind::Inner => return,
            JoinKind::Mark => {
                let mut rows = left.clone();
                rows.columns.push(Arc::new(BooleanArray::from_iter(counts.iter().map(|&count| count != 0))));
                rows
            }
            JoinKind::Left => {
                let mut rows = left.filter(&counts.iter().map(|&count| count == 0).collect());
                let (count, (_, types)) = (rows.len(), right.layout().types().split_last().expect("a level"));
                rows.columns.extend(types.iter().map(|ty| new_null_array(ty, count)));
                rows
            }
        };
        output.emit(&rows).await;
    }
}

/// The rows that may have a match, and the others.
fn split_at_nulls(layout: &Layout, rows: &Sorted) -> (Sorted, Changes) {
    match not_null(rows.changes(), &required(layout)) {
        Some(keep) => (rows.filter(&keep), rows.changes().filter(&BooleanArray::from(!keep.values()))),
        None => (rows.clone(), layout.nothing()),
    }
}

/// How many of some rising `values` are below `bound`, in time that is logarithmic in that number.
fn gallop(values: &[i64], bound: i64) -> usize {
    let mut end = 1;
    while end < values.len() && values[end - 1] < bound {
        end *= 4;
    }
    values[..end.min(values.len())].partition_point(|&value| value < bound)
}
