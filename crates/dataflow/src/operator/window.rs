//! Functions of a whole group in order: running sums, neighbours, ranks, strings joined. The arrangement keeps the order,
//! and the SQL layer supplies the functions.
//!
//! A change has its group read once and computed twice, as it was and as it is. Only the rows that differ go on.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, UInt32Array};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::take;
use seamline_core::plan::SortKey;
use seamline_core::{Changes, Result, SqlState, batches};
use seamline_store::{Layout, Located, Rows, Sorted, Trace};
use serde::{Deserialize, Serialize};

use crate::Tuning;
use crate::output::Output;
use crate::scalar::Scalar;

/// About what a row takes while its group is being computed, besides two copies of its values.
const ROW_BYTES: usize = 80;
/// What an error calls a group.
const PARTITION: &str = "one partition of a window";

/// Each row of its input, with a column for each function.
#[derive(Serialize, Deserialize)]
pub(crate) struct Window {
    pub order: Vec<SortKey>,
    /// See [`seamline_core::plan::Plan::Window`].
    pub functions: Vec<Scalar>,
}

/// Every copy of every row of some groups, before and after a change, as indices into the old rows and then the changes.
#[derive(Default)]
struct Copies {
    sides: [Vec<u32>; 2],
    /// Where those that are on both sides lie on each.
    kept: [Vec<u32>; 2],
}

impl Copies {
    fn add(&mut self, row: usize, before: i64, after: i64) {
        for ((side, kept), count) in self.sides.iter_mut().zip(&mut self.kept).zip([before, after]) {
            kept.extend((side.len() as u32..).take(before.min(after) as usize));
            side.extend(repeat_n(row as u32, count as usize));
        }
    }
}

impl Window {
    /// Emits the output for some groups.
    pub(super) async fn scan(&self, layout: &Layout, groups: &Located, output: &mut Output<'_>) -> Result<()> {
        // As much as a change would, or the view could become ready with a group that it can't keep up to date.
        let held = reserve(2 * groups.weights().iter().sum::<i64>(), groups, output).await?;
        let rows = groups.all(None).await?.changes;
        let copies = (0..).zip(&rows.weights).flat_map(|(row, &weight)| repeat_n(row, weight as usize));
        let rows = self.compute(layout, &rows, Vec::from_iter(copies), 1, output).await?;
        output.meter.hold(-held);
        output.emit(&rows).await;
        Ok(())
    }

    /// Emits what `changes` do to the output, a few groups at a time.
    pub(super) async fn update(&self, before: &Trace, changes: &Sorted, output: &mut Output<'_>) -> Result<()> {
        let (store, layout) = (&output.host.store, before.layout());
        let (keys, mut starts) = (changes.keys(layout), changes.rows_by_key(layout).firsts());
        starts.push(changes.len() as u32);
        let (groups, Tuning { batch_rows, batch_bytes, .. }) = (before.locate(store, &keys).await?, output.host.tuning);
        let (weights, row_bytes) = (groups.weights(), groups.row_bytes().max(batch_bytes / batch_rows));
        let sizes = groups.bytes_by_key(usize::MAX).into_iter().zip(&weights);
        let sizes =
            Vec::from_iter(sizes.map(|(stored, &copies)| stored.max(row_bytes.saturating_mul(copies as usize))));
        for some in batches::cut(sizes, batch_bytes) {
            let changes = changes.slice(starts[some.start] as usize..starts[some.end] as usize);
            let (size, groups) = (weights[some.clone()].iter().sum::<i64>(), groups.slice(some.clone()));
            let held = reserve(2 * size + changes.changes().net_rows(), &groups, output).await?;
            let old = groups.all(None).await?;
            let (partitions, old) = (old.partitions(&keys.slice(some)), old.changes);
            let copies = merge(&Rows::new(&partitions, &old.columns, layout.order()), &old.weights, &changes, layout);
            batches::check_size(old.bytes() + changes.bytes(), PARTITION)?;
            self.emit_difference(layout, &Changes::concat([&old, changes.changes()]), copies, output).await?;
            output.meter.hold(-held);
        }
        Ok(())
    }

    async fn emit_difference(
        &self,
        layout: &Layout,
        rows: &Changes,
        copies: Copies,
        output: &mut Output<'_>,
    ) -> Result<()> {
        let (Copies { sides: [old, new], kept }, width) = (copies, rows.columns.len());
        let sides =
            [self.compute(layout, rows, old, -1, output).await?, self.compute(layout, rows, new, 1, output).await?];
        let (mut differs, kept) = (sides.each_ref().map(|side| vec![true; side.len()]), kept.map(UInt32Array::from));
        let mut is_changed = BooleanArray::from(vec![false; kept[0].len()]).into_parts().0;
        for column in width..width + self.functions.len() {
            let [old, new] = [0, 1].map(|side| take(&sides[side].columns[column], &kept[side], None));
            is_changed = &is_changed | distinct(&old?, &new?)?.values();
        }
        for ((side, kept), differs) in sides.iter().zip(&kept).zip(&mut differs) {
            kept.values().iter().zip(&is_changed).for_each(|(&row, is_changed)| differs[row as usize] = is_changed);
            output.emit(&side.filter(&std::mem::take(differs).into())).await;
        }
        Ok(())
    }

    /// The output for whole groups, whose rows in order are these `copies`.
    async fn compute(
        &self,
        layout: &Layout,
        rows: &Changes,
        copies: Vec<u32>,
        sign: i64,
        output: &mut Output<'_>,
    ) -> Result<Changes> {
        let sizes = rows.row_bytes();
        output.meter.make_room(output.host, copies.iter().map(|&row| sizes[row as usize]).sum(), PARTITION).await?;
        let mut rows = Changes { weights: vec![sign; copies.len()].into(), ..rows.take(&copies.into()) };
        let (width, partitions) = (rows.columns.len(), vec![0; rows.len()]);
        let [groups, peers] = [layout.key().to_vec(), [layout.key(), &self.order].concat()].map(|order| {
            let mut numbers = vec![0; rows.len()];
            Rows::new(&partitions, &rows.columns, &order)
                .firsts()
                .into_iter()
                .for_each(|row| numbers[row as usize] = 1);
            (1..numbers.len()).for_each(|row| numbers[row] += numbers[row - 1]);
            Int64Array::from(numbers)
        });
        rows.columns.extend([Arc::new(groups.clone()) as ArrayRef, Arc::new(peers)]);
        // A function such as `first_value` may give one wide value to every row.
        let max_bytes = (output.host.tuning.output_bytes as usize / 8).min(batches::MAX_BYTES);
        let values = output.evaluate(&self.functions, &rows, groups.values(), max_bytes).ok_or_else(|| {
            SqlState::REFUSED.error(format!("the values of a window function would take over {} MiB", max_bytes >> 20))
        })?;
        rows.columns.splice(width.., values);
        Ok(rows)
    }
}

/// Copies of a row are stored as one, so a group that is too large has to be stopped before they are made.
async fn reserve(rows: i64, groups: &Located, output: &Output<'_>) -> Result<i64> {
    let bytes = rows.saturating_mul((ROW_BYTES + 2 * groups.row_bytes()) as i64);
    output.meter.hold(bytes);
    tokio::task::yield_now().await;
    batches::check_size(groups.bytes(), PARTITION).map(|()| bytes)
}

/// Puts each change in its place among the `old` rows.
fn merge(old: &Rows, weights: &[i64], changes: &Sorted, layout: &Layout) -> Copies {
    let (mut copies, mut next, places) = (Copies::default(), 0, changes.rows(layout));
    for (change, &weight) in changes.changes().weights.iter().enumerate() {
        let Range { start, end } = old.within(&(places.key(change)..places.key(change).successor()));
        (next..start).for_each(|row| copies.add(row, weights[row], weights[row]));
        let before = weights[start..end].iter().sum();
        copies.add(weights.len() + change, before, before + weight);
        next = end;
    }
    (next..weights.len()).for_each(|row| copies.add(row, weights[row], weights[row]));
    copies
}
