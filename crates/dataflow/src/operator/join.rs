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
use seamline_store::{Found, Layout, Rows, Sorted, Trace};
use serde::{Deserialize, Serialize};

use super::Region;
use crate::output::Output;
use crate::scalar::{Scalar, truth};

/// The columns of its first input, then those of its second.
#[derive(Serialize, Deserialize)]
pub(crate) struct Join {
    pub kind: JoinKind,
    /// What a match needs beyond equal keys.
    pub condition: Option<Scalar>,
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
        let (keys, left) = Found::of(layout, left);
        let matched = self.emit_matches(&left, &right.lookup(&output.host.store, &keys).await?, output).await;
        if self.kind == JoinKind::Left {
            emit_padded(&left.changes, |row| i64::from(!matched[row]), right.layout(), output);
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
        let (left_layout, right_layout) = (before[0].layout(), before[1].layout());
        let right_after = before[1].with(&changes[1]);
        self.probe(left_layout, &region.select(left_layout, &changes[0]), &right_after, output).await?;

        let (keys, right_changes) = Found::of(right_layout, &changes[1]);
        let left = before[0].lookup(&output.host.store, &keys).await?;
        let partitions = left.partitions(&keys);
        let in_region =
            region.contains(&Rows::new(&partitions, &left.changes.columns, left_layout.order()), partitions.len());
        let left = left.filter(&in_region);
        self.emit_matches(&left, &right_changes, output).await;
        if self.kind == JoinKind::Left && !left.keys.is_empty() {
            let was_matched = self.has_match(&left, &keys, &before[1], output).await?;
            let is_matched = self.has_match(&left, &keys, &right_after, output).await?;
            emit_padded(
                &left.changes,
                |row| i64::from(was_matched[row]) - i64::from(is_matched[row]),
                right_layout,
                output,
            );
        }
        Ok(())
    }

    /// Emits the matching pairs, and says which left rows are in any.
    async fn emit_matches(&self, left: &Found, right: &Found, output: &mut Output<'_>) -> Vec<bool> {
        let mut matched = vec![false; left.keys.len()];
        for (left_rows, mut pairs) in pairs(left, right, output.host.tuning.batch_rows) {
            let holds = self.condition.as_ref().map(|condition| truth(&output.evaluate(condition, &pairs)));
            mark(&mut matched, &left_rows, holds.as_ref());
            if let Some(holds) = holds {
                pairs = pairs.filter(&holds);
            }
            output.emit(&pairs);
            // One key can have more pairs than fit in an epoch, and dropping its view must be able to stop them.
            tokio::task::yield_now().await;
        }
        matched
    }

    /// Says which left rows have a match in `right`. A condition's errors were counted when its pairs were emitted.
    async fn has_match(&self, left: &Found, keys: &Sorted, right: &Trace, output: &Output<'_>) -> Result<Vec<bool>> {
        let host = output.host;
        let right = match self.condition {
            Some(_) => right.lookup(&host.store, keys).await?,
            None => right.locate(&host.store, keys).await?.first(1),
        };
        let mut matched = vec![false; left.keys.len()];
        for (left_rows, pairs) in pairs(left, &right, host.tuning.batch_rows) {
            let holds = |condition: &Scalar| truth(&condition.evaluate_each(&*host.compiler, &pairs, &mut |_, _| ()));
            mark(&mut matched, &left_rows, self.condition.as_ref().map(holds).as_ref());
        }
        Ok(matched)
    }
}

/// All pairs with equal keys, a batch at a time, with the left row of each.
fn pairs(left: &Found, right: &Found, batch_rows: usize) -> impl Iterator<Item = (UInt32Array, Changes)> {
    let by_key: Vec<_> = right.by_key(left.keys.last().map_or(0, |&key| key as usize + 1)).collect();
    let mut indices = (0u32..).zip(&left.keys).flat_map(move |(left_row, &key)| {
        by_key[key as usize].clone().map(move |right_row| (left_row, right_row as u32))
    });
    std::iter::from_fn(move || {
        let (left_rows, right_rows): (Vec<_>, Vec<_>) = indices.by_ref().take(batch_rows).unzip();
        let left_rows = Some(UInt32Array::from(left_rows)).filter(|rows| !rows.is_empty())?;
        let (left, right) = (left.changes.take(&left_rows), right.changes.take(&right_rows.into()));
        let weights = left.weights.iter().zip(&right.weights).map(|(left, right)| left.wrapping_mul(*right)).collect();
        Some((left_rows, Changes { columns: [left.columns, right.columns].concat(), weights }))
    })
}

fn mark(matched: &mut [bool], left_rows: &UInt32Array, holds: Option<&BooleanArray>) {
    for (pair, &row) in left_rows.values().iter().enumerate() {
        matched[row as usize] |= holds.is_none_or(|holds| holds.value(pair));
    }
}

/// Emits each left row beside NULLs, with its weight times `sign`, which may be 0.
fn emit_padded(left: &Changes, sign: impl Fn(usize) -> i64, right: &Layout, output: &mut Output<'_>) {
    let weights: Vec<i64> = left.weights.iter().enumerate().map(|(row, weight)| weight * sign(row)).collect();
    let changed: BooleanArray = weights.iter().map(|&weight| weight != 0).collect();
    let mut padded = Changes { columns: left.columns.clone(), weights: weights.into() }.filter(&changed);
    let rows = padded.len();
    padded.columns.extend(right.types().iter().map(|data_type| new_null_array(data_type, rows)));
    output.emit(&padded);
}
