//! Inner and left joins of two arrangements with the same key.
//!
//! The output is a sum over the left rows: each gives its matches, or in a left join one padded row if it has none. So
//! the left input can be cut anywhere, even inside a hot key, while the right is always seen whole. With `L` and `R`
//! as they were, and `l` and `r` their changes, the output changes by
//!
//! ```text
//! l joined with (R + r)   +   the matches of L in r   +   the padding of L that r brings or takes away
//! ```

use arrow::array::{BooleanArray, UInt32Array, new_null_array};
use seamline_core::plan::JoinKind;
use seamline_core::{Changes, Result};
use seamline_store::{Found, Layout, Matches, Rows, Sorted, Trace};
use serde::{Deserialize, Serialize};

use super::Region;
use crate::Host;
use crate::output::{Output, multiply};
use crate::scalar::{Scalar, truth};

/// The columns of its first input, then those of its second.
#[derive(Serialize, Deserialize)]
pub(crate) struct Join {
    pub kind: JoinKind,
    /// What a match needs beyond equal keys.
    pub condition: Option<Scalar>,
}

/// Left rows, found by their keys. Their sums, if they have any, are multiplied whenever their weights are.
struct Left<'a> {
    layout: &'a Layout,
    rows: Found,
}

impl Join {
    /// Emits what some left rows give.
    pub(super) async fn probe(
        &self,
        layout: &Layout,
        left: &Sorted,
        right: &Trace,
        output: &mut Output<'_>,
    ) -> Result<()> {
        let (keys, rows) = Found::of(layout, left);
        let left = Left { layout, rows };
        let (mut matched, mut parts) = (vec![false; left.rows.keys.len()], matches(output.host, right, &keys).await?);
        while let Some(part) = parts.next().await? {
            self.emit_matches(&left, &part, &mut matched, output).await;
        }
        if self.kind == JoinKind::Left {
            left.emit_padded(matched.iter().map(|&matched| i64::from(!matched)), right.layout(), output);
        }
        Ok(())
    }

    pub(super) async fn update(
        &self,
        before: &[Trace],
        changes: &[Sorted],
        region: &Region,
        output: &mut Output<'_>,
    ) -> Result<()> {
        let (layout, right_layout) = (before[0].layout(), before[1].layout());
        let right_after = before[1].with(&changes[1]);
        self.probe(layout, &region.select(layout, &changes[0]), &right_after, output).await?;

        let (keys, right_changes) = Found::of(right_layout, &changes[1]);
        let mut parts = matches(output.host, &before[0], &keys).await?;
        while let Some(rows) = parts.next().await? {
            let partitions = rows.partitions(&keys);
            let in_region =
                region.contains(&Rows::new(&partitions, &rows.changes.columns, layout.order()), partitions.len());
            let left = Left { layout, rows: rows.filter(&in_region) };
            self.emit_matches(&left, &right_changes, &mut vec![false; left.rows.keys.len()], output).await;
            if self.kind == JoinKind::Left && !left.rows.keys.is_empty() {
                let was_matched = self.has_match(&left, &keys, &before[1], output).await?;
                let is_matched = self.has_match(&left, &keys, &right_after, output).await?;
                let signs = was_matched.iter().zip(is_matched).map(|(&was, is)| i64::from(was) - i64::from(is));
                left.emit_padded(signs, right_layout, output);
            }
        }
        Ok(())
    }

    /// Emits the matching pairs, and marks the left rows that are in any.
    async fn emit_matches(&self, left: &Left<'_>, right: &Found, matched: &mut [bool], output: &mut Output<'_>) {
        for (left_rows, mut pairs) in left.pairs(right, output).await {
            let holds = self.condition.as_ref().map(|condition| truth(&output.evaluate(condition, &pairs)));
            mark(matched, &left_rows, holds.as_ref());
            if let Some(holds) = holds {
                pairs = pairs.filter(&holds);
            }
            output.emit(&pairs);
            // One key can have more pairs than fit in an epoch, and dropping its view must be able to stop them.
            tokio::task::yield_now().await;
        }
    }

    /// Says which left rows have a match in `right`. A condition's errors were counted when its pairs were emitted.
    async fn has_match(&self, left: &Left<'_>, keys: &Sorted, right: &Trace, output: &Output<'_>) -> Result<Vec<bool>> {
        let host = output.host;
        let Some(condition) = &self.condition else {
            let weights = right.locate(&host.store, keys).await?.weights();
            return Ok(left.rows.keys.iter().map(|&key| weights[key as usize] > 0).collect());
        };
        let (mut matched, mut parts) = (vec![false; left.rows.keys.len()], matches(host, right, keys).await?);
        while let Some(right) = parts.next().await? {
            for (left_rows, pairs) in left.pairs(&right, output).await {
                mark(
                    &mut matched,
                    &left_rows,
                    Some(&truth(&condition.evaluate_each(&*host.compiler, &pairs, &mut |_, _| ()))),
                );
                tokio::task::yield_now().await;
            }
        }
        Ok(matched)
    }
}

impl Left<'_> {
    /// All pairs with equal keys, a batch at a time, with the left row of each.
    async fn pairs<'a>(
        &'a self,
        right: &'a Found,
        output: &Output<'_>,
    ) -> impl Iterator<Item = (UInt32Array, Changes)> + use<'a> {
        let keys = &self.rows.keys;
        let by_key: Vec<_> = right.by_key(keys.last().map_or(0, |&key| key as usize + 1)).collect();
        output.meter.expect(keys.iter().map(|&key| by_key[key as usize].len() as u64).sum()).await;
        let batch_rows = output.host.tuning.batch_rows;
        // The left row that is next, and how many of its pairs have been made.
        let (mut row, mut paired) = (0, 0);
        std::iter::from_fn(move || {
            let (mut left_rows, mut right_rows) = (Vec::new(), Vec::new());
            while row < keys.len() && right_rows.len() < batch_rows {
                let matches = &by_key[keys[row] as usize];
                let count = (matches.len() - paired).min(batch_rows - right_rows.len());
                for right_row in matches.start + paired..matches.start + paired + count {
                    left_rows.push(row as u32);
                    right_rows.push(right_row as u32);
                }
                (row, paired) = if paired + count == matches.len() { (row + 1, 0) } else { (row, paired + count) };
            }
            let left_rows = Some(UInt32Array::from(left_rows)).filter(|rows| !rows.is_empty())?;
            let right = right.changes.take(&right_rows.into());
            let mut pairs = self.times(&left_rows, &right.weights);
            pairs.columns.extend(right.columns);
            Some((left_rows, pairs))
        })
    }

    /// Emits each row beside NULLs, times its sign, which may be 0.
    fn emit_padded(&self, signs: impl Iterator<Item = i64>, right: &Layout, output: &mut Output<'_>) {
        let (rows, signs): (Vec<u32>, Vec<i64>) = (0..).zip(signs).filter(|(_, sign)| *sign != 0).unzip();
        let mut padded = self.times(&rows.into(), &signs);
        padded.columns.extend(right.types().iter().map(|data_type| new_null_array(data_type, signs.len())));
        output.emit(&padded);
    }

    /// Some of the rows, each multiplied by a factor.
    fn times(&self, rows: &UInt32Array, factors: &[i64]) -> Changes {
        let mut rows = self.rows.changes.take(rows);
        if factors.iter().any(|&factor| factor != 1) {
            rows.weights =
                rows.weights.iter().zip(factors).map(|(weight, factor)| weight.wrapping_mul(*factor)).collect();
            rows.columns[self.layout.first_sum()..].iter_mut().for_each(|sums| *sums = multiply(sums, factors));
        }
        rows
    }
}

/// One key may match more rows than memory holds.
async fn matches<'a>(host: &'a Host, trace: &'a Trace, keys: &'a Sorted) -> Result<Matches<'a>> {
    let rows = trace.rows_in(host.tuning.output_bytes as usize / 128).min(host.tuning.step_rows);
    trace.matches(&host.store, keys, rows).await
}

fn mark(matched: &mut [bool], left_rows: &UInt32Array, holds: Option<&BooleanArray>) {
    for (pair, &row) in left_rows.values().iter().enumerate() {
        matched[row as usize] |= holds.is_none_or(|holds| holds.value(pair));
    }
}
