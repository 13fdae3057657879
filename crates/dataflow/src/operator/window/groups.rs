//! Computing a window's functions over rows in memory. For a change they are computed twice, as the rows were and as they
//! are, and only the rows that differ go on.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array, NullArray, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{concat, take};
use seamline_core::plan::{Carry, Reach, SortKey};
use seamline_core::{Changes, Partition, Result, SqlState, batches, memory};
use seamline_store::{Found, Layout, Located, Rows, Sorted};
use serde::{Deserialize, Serialize};

use super::distant::BoundsCache;
use super::totals::{Totals, TotalsCache};
use crate::Tuning;
use crate::output::Output;
use crate::scalar::{Scalar, bytes_of};

/// About what a row takes while its group is being computed, besides two copies of its values.
const ROW_BYTES: usize = 80;
/// What an error calls a group.
pub const PARTITION: &str = "one partition of a window";

/// Each row of its input, with a column for each function.
#[derive(Serialize, Deserialize)]
pub(crate) struct Window {
    pub order: Vec<SortKey>,
    /// See [`seamline_core::plan::Plan::Window`].
    pub functions: Vec<Scalar>,
    pub reach: Option<Reach>,
    #[serde(skip)]
    pub totals: TotalsCache,
    #[serde(skip)]
    pub bounds: BoundsCache,
}

/// What sets segments of groups apart from whole ones.
pub struct Part {
    /// Whether each row is to be output: first the old rows, then the changes.
    pub shown: Vec<bool>,
    /// The segment of each of those rows, unless there is only one.
    pub segments: Vec<u32>,
    /// For each segment, the totals before and after it: without the changes, and then with them.
    pub outside: Vec<[[Totals; 2]; 2]>,
}

impl Part {
    /// For `old` rows and `changes` that are the last of their groups, given the totals that each `whole` group had.
    fn of_tails(reach: &Reach, whole: &[Totals], old: &Found, changes: &Found) -> Self {
        let outside =
            whole.iter().zip(Totals::of_each(reach, &old.changes, old.by_key(whole.len()))).map(|(whole, tail)| {
                let before = whole.clone().plus(-1, &tail);
                [before.clone(), before].map(|before| [before, Totals::default()])
            });
        let segments = [&old.keys[..], &changes.keys].concat();
        Self { shown: vec![true; segments.len()], segments, outside: outside.collect() }
    }

    /// A function's `values` for these `copies` of rows, plus what it carries in from outside their segments. The `side` is 0
    /// without the changes and 1 with them.
    fn carried(&self, carry: &Carry, side: usize, copies: &[u32], values: &ArrayRef) -> Result<ArrayRef> {
        let (segment, mut end) = (|row: u32| self.segments.get(row as usize).map_or(0, |&it| it as usize), 0);
        let sums = Vec::from_iter(copies.chunk_by(|&a, &b| segment(a) == segment(b)).map(|own| {
            let [before, after] = &self.outside[segment(own[0])][side];
            let totals = Totals::default().plus(carry.from_start.into(), before).plus(carry.to_end.into(), after);
            end += own.len();
            totals.added_to(carry.total, &values.slice(end - own.len(), own.len()))
        }));
        Ok(if sums.is_empty() { values.clone() } else { concat(&Vec::from_iter(sums.iter().map(AsRef::as_ref)))? })
    }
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
    pub fn new(order: Vec<SortKey>, functions: Vec<Scalar>, reach: Option<Reach>) -> Self {
        Self { order, functions, reach, totals: Default::default(), bounds: Default::default() }
    }

    /// Emits the output for some whole groups.
    pub(in crate::operator) async fn scan_groups(&self, groups: &Located, output: &mut Output<'_>) -> Result<()> {
        // As much as a change would, or the view could become ready with a group that it can't keep up to date.
        let held = reserve(2 * groups.weights().iter().sum::<i64>(), groups.row_bytes(), output).await;
        batches::check_size(groups.bytes(), PARTITION)?;
        let rows = groups.all(None).await?.changes;
        output.meter.hold(-held);
        self.emit_all(groups.layout(), &rows, None, output).await
    }

    /// Emits the output for `rows`: whole groups, or a `part` of one.
    pub(super) async fn emit_all(
        &self,
        layout: &Layout,
        rows: &Changes,
        part: Option<Part>,
        output: &mut Output<'_>,
    ) -> Result<()> {
        let held = reserve(rows.net_rows(), rows.bytes() / rows.len().max(1), output).await;
        let copies = (0..).zip(&rows.weights).flat_map(|(row, &weight)| repeat_n(row, weight as usize));
        let copies = Vec::from_iter(copies);
        let values = self.compute(layout, rows, &copies, 1, part.as_ref(), output).await?;
        let is_shown = |&row: &u32| part.as_ref().is_none_or(|part| part.shown[row as usize]);
        let rows = assemble(rows, &copies, values, Vec::from_iter(copies.iter().map(is_shown)), 1);
        output.meter.hold(-held);
        output.emit(&rows).await;
        Ok(())
    }

    /// Emits what `changes` do to the output of the `groups` with these `keys`, a few at a time. If the groups may
    /// lack their first rows, `whole` has the totals of all the rows of each.
    pub(super) async fn update_groups(
        &self,
        keys: &Sorted,
        groups: &Located,
        whole: Option<&[Totals]>,
        changes: &Sorted,
        output: &mut Output<'_>,
    ) -> Result<()> {
        let (layout, Tuning { batch_rows, batch_bytes, .. }) = (groups.layout(), output.host.tuning);
        let mut starts = changes.rows_by_key(layout).firsts();
        starts.push(changes.len() as u32);
        let (weights, row_bytes) = (groups.weights(), groups.row_bytes().max(batch_bytes / batch_rows));
        let sizes = groups.bytes_by_key(usize::MAX).into_iter().zip(&weights);
        let sizes =
            Vec::from_iter(sizes.map(|(stored, &copies)| stored.max(row_bytes.saturating_mul(copies as usize))));
        for some in batches::cut(sizes, batch_bytes) {
            let changes = changes.slice(starts[some.start] as usize..starts[some.end] as usize);
            let groups = groups.slice(some.clone());
            if some.len() == 1 {
                check_fits(weights[some.start], groups.row_bytes(), &output.host.tuning)?;
            }
            output.meter.make_room(output.host, groups.bytes(), PARTITION).await?;
            let old = groups.all(None).await?;
            let part = (self.reach.as_ref().zip(whole)).map(|(reach, whole)| {
                Part::of_tails(reach, &whole[some.clone()], &old, &Found::of(layout, &changes).1)
            });
            self.emit_difference(layout, &old.partitions(&keys.slice(some)), &old.changes, &changes, part, output)
                .await?;
        }
        Ok(())
    }

    /// Emits what `changes` do to the output of the `old` rows, which lie in these `partitions`.
    pub(super) async fn emit_difference(
        &self,
        layout: &Layout,
        partitions: &[Partition],
        old: &Changes,
        changes: &Sorted,
        part: Option<Part>,
        output: &mut Output<'_>,
    ) -> Result<()> {
        batches::check_size(old.bytes() + changes.bytes(), PARTITION)?;
        let rows = Changes::concat([old, changes.changes()]);
        let held = reserve(old.net_rows() + rows.net_rows(), rows.bytes() / rows.len().max(1), output).await;
        let Copies { sides: copies, kept } =
            merge(&Rows::new(partitions, &old.columns, layout.order()), &old.weights, changes, layout);
        let sides = [
            self.compute(layout, &rows, &copies[0], -1, part.as_ref(), output).await?,
            self.compute(layout, &rows, &copies[1], 1, part.as_ref(), output).await?,
        ];
        let kept = kept.map(UInt32Array::from);
        let mut is_changed = BooleanBuffer::new_unset(kept[0].len());
        for (old, new) in sides[0].iter().zip(&sides[1]) {
            let [old, new] = [take(old, &kept[0], None), take(new, &kept[1], None)];
            is_changed = &is_changed | distinct(&old?, &new?)?.values();
        }
        for (((values, kept), copies), sign) in sides.into_iter().zip(&kept).zip(&copies).zip([-1, 1]) {
            let is_shown = |&row: &u32| part.as_ref().is_none_or(|part| part.shown[row as usize]);
            let mut emitted = Vec::from_iter(copies.iter().map(is_shown));
            kept.values().iter().zip(&is_changed).for_each(|(&row, is_changed)| emitted[row as usize] &= is_changed);
            output.emit(&assemble(&rows, copies, values, emitted, sign)).await;
        }
        output.meter.hold(-held);
        Ok(())
    }

    /// The functions' values for the rows that in order are these `copies`, which are whole groups or a `part` of
    /// some. Only the columns that the functions and the order read are copied, as the others may be wide. Errors
    /// are counted with the weight `sign`.
    async fn compute(
        &self,
        layout: &Layout,
        rows: &Changes,
        copies: &[u32],
        sign: i64,
        part: Option<&Part>,
        output: &mut Output<'_>,
    ) -> Result<Vec<ArrayRef>> {
        let sizes = rows.row_bytes();
        output.meter.make_room(output.host, copies.iter().map(|&row| sizes[row as usize]).sum(), PARTITION).await?;
        let mut read = rows.clone();
        for (column, values) in read.columns.iter_mut().enumerate() {
            let is_ordered_by = layout.key().iter().chain(&self.order).any(|by| by.column == column);
            if !is_ordered_by && !self.functions.iter().any(|function| function.expr().columns().contains(&column)) {
                *values = Arc::new(NullArray::new(rows.len()));
            }
        }
        let mut rows = Changes { weights: vec![sign; copies.len()].into(), ..read.take(&copies.to_vec().into()) };
        let partitions = vec![0; rows.len()];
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
        // Functions announce their values before they build them, and take up to twice as much meanwhile.
        let evaluate = || output.evaluate(&self.functions, &rows, groups.values(), max_bytes);
        let mut values = memory::limited(4 * max_bytes, evaluate).flatten().ok_or_else(|| {
            SqlState::REFUSED.error(format!("the values of a window function would take over {} MiB", max_bytes >> 20))
        })?;
        values.iter_mut().for_each(Array::shrink_to_fit);
        // They are copied to be compared, and again to be emitted.
        output.meter.announce(2 * values.iter().map(|it| bytes_of(it)).sum::<usize>()).await;
        for (carry, part) in self.reach.iter().flat_map(|reach| &reach.carries).zip(part.into_iter().cycle()) {
            values[carry.function] = part.carried(carry, usize::from(sign > 0), copies, &values[carry.function])?;
        }
        Ok(values)
    }
}

/// The output for those of the `copies` of `rows` that are `emitted`, given the functions' `values` for all copies.
fn assemble(rows: &Changes, copies: &[u32], values: Vec<ArrayRef>, emitted: Vec<bool>, sign: i64) -> Changes {
    let chosen = UInt32Array::from_iter_values(copies.iter().zip(&emitted).filter(|it| *it.1).map(|it| *it.0));
    let values = Changes { columns: values, weights: vec![sign; copies.len()].into() }.filter(&emitted.into());
    Changes { columns: [rows.take(&chosen).columns, values.columns].concat(), weights: values.weights }
}

/// Fails if a group of so many `rows` is too large for a scan to compute. A large change is allowed more memory than a
/// scan, for its output; that must not let it compute a group that the worker has no memory for.
fn check_fits(rows: i64, row_bytes: usize, tuning: &Tuning) -> Result<()> {
    match working_bytes(rows.max(0).saturating_mul(2), row_bytes) as u64 {
        bytes if bytes <= tuning.output_bytes / 4 => Ok(()),
        bytes => Err(SqlState::REFUSED.error(format!(
            "a single row or group, {PARTITION}, would take {} MiB to compute. Partition it further",
            bytes >> 20
        ))),
    }
}

fn working_bytes(rows: i64, row_bytes: usize) -> i64 {
    rows.saturating_mul((ROW_BYTES + 2 * row_bytes) as i64)
}

/// Copies of a row are stored as one, so a group that is too large has to be stopped before they are made.
async fn reserve(rows: i64, row_bytes: usize, output: &Output<'_>) -> i64 {
    let bytes = working_bytes(rows, row_bytes);
    output.meter.hold(bytes);
    output.meter.announce(bytes.max(0) as usize).await;
    bytes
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
