//! Joins of two arrangements with the same key.
//!
//! The output is a sum over the left rows: each gives its matches, or in a left join one padded row if it has none, or
//! in a mark join itself with its mark. So the left input can be cut anywhere, even inside a hot key, while the right is
//! always seen whole. With `L` and `R` as they were, and `l` and `r` their changes, the output changes by
//!
//! ```text
//! l joined with (R + r)   +   the matches of L in r   +   the padding or the marks of L that r changes
//! ```

use std::sync::Arc;

use arrow::array::{BooleanArray, UInt32Array, new_null_array};
use seamline_core::plan::JoinKind;
use seamline_core::{Changes, Partition, Result, batches};
use seamline_store::{Cut, Found, Key, Layout, Matches, Page, Sorted, Trace};
use serde::{Deserialize, Serialize};

use super::{FilterProject, Update};
use crate::output::{Output, multiply, not_null};
use crate::scalar::Scalar;
use crate::{Host, Tuning};

/// With this many times fewer rows on the right, an inner join reads those first. If a filter has thinned them out, most
/// of the left rows then needn't be unpacked.
const FEWER: u64 = 4;

/// The columns of its first input, then those of its second or else the mark.
#[derive(Serialize, Deserialize)]
pub(crate) struct Join {
    pub kind: JoinKind,
    /// What it sees of each input.
    pub filter_projects: [FilterProject; 2],
    /// What a match needs beyond equal keys.
    pub condition: Option<Scalar>,
    /// Whether the right rows are less than a whole relation, and so may lack most of the left keys.
    pub is_selective: bool,
}

/// Left rows, found by their keys. Their sums, if they have any, are multiplied whenever their weights are.
struct Left {
    rows: Found,
    /// How many of the last columns are sums.
    sums: usize,
}

impl Join {
    /// Emits what a page of the left input gives.
    pub(super) async fn scan(&self, inputs: &[Trace], page: &Page, output: &mut Output<'_>) -> Result<()> {
        let (layout, right) = (inputs[0].layout(), &inputs[1]);
        let may_narrow =
            self.kind == JoinKind::Inner && self.is_selective && right.stored_rows() * FEWER < inputs[0].stored_rows();
        let mut narrowed = None;
        if may_narrow {
            let last = page.end.partition() - Partition::from(page.end.is_start());
            let partitions = Key::start_of(page.start.partition())..Key::start_of(last + 1);
            let partners = right.page(&output.host.store, &partitions, page.rows().div_ceil(2), Cut::Anywhere).await?;
            if partners.end == partitions.end {
                let keys = self.filter_projects[1].read(right.layout(), &partners, output).keys(right.layout());
                narrowed = Some(page.among(&keys)).filter(|narrowed| 2 * narrowed.rows() < page.rows());
            }
        }
        let left = self.filter_projects[0].read(layout, narrowed.as_ref().unwrap_or(page), output);
        self.probe(layout, left, right, output).await
    }

    /// Emits what some left rows give, which have passed their filter and projection.
    async fn probe(&self, layout: &Layout, left: Sorted, right: &Trace, output: &mut Output<'_>) -> Result<()> {
        let [left_filter_project, right_filter_project] = &self.filter_projects;
        let mut left = left_filter_project.net(layout, left);
        // NULL keys match nothing, and are not even looked up: a shared arrangement may have very many.
        if let Some(has_key) = not_null(left.changes(), &layout.key_columns()) {
            if self.kind != JoinKind::Inner {
                let keyless = left.filter(&BooleanArray::from(!has_key.values()));
                let keyless = Left::new(layout, left_filter_project.narrow(Found::of(layout, &keyless).1));
                output.emit(&self.verdicts(&keyless, vec![false; keyless.rows.keys.len()], right)).await;
            }
            left = left.filter(&has_key);
        }
        let (keys, rows) = Found::of(layout, &left);
        let left = Left::new(layout, left_filter_project.narrow(rows));
        let mut matched = vec![false; left.rows.keys.len()];
        if self.kind == JoinKind::Mark && self.condition.is_none() {
            matched = self.has_match(&left, &keys, right, output).await?;
        } else {
            let mut parts = matches(output.host, right, &keys);
            while let Some(part) = parts.next(right_filter_project.wanted(right.layout()).as_deref()).await? {
                self.emit_matches(&left, &right_filter_project.show(part, output), &mut matched, output).await;
            }
        }
        if self.kind != JoinKind::Inner {
            output.emit(&self.verdicts(&left, matched, right)).await;
        }
        Ok(())
    }

    pub(super) async fn update(&self, update: &Update, output: &mut Output<'_>) -> Result<()> {
        let (Update { before, region, .. }, changes) = (update, update.added_up()?);
        let ([left_filter_project, right_filter_project], layout, right_layout) =
            (&self.filter_projects, before[0].layout(), before[1].layout());
        let mut right_changes = right_filter_project.select(changes[1].clone(), output);
        if let Some(has_key) = not_null(right_changes.changes(), &right_layout.key_columns()) {
            right_changes = right_changes.filter(&has_key);
        }
        let right_after = before[1].with(&right_changes);
        let left_changes = left_filter_project.select(region.select(layout, &changes[0]), output);
        self.probe(layout, left_changes, &right_after, output).await?;

        let right_changes = self.that_matter(right_changes, &before[1], output.host).await?;
        let (keys, right_changes) = Found::of(right_layout, &right_filter_project.net(right_layout, right_changes));
        let right_changes = right_filter_project.narrow(right_changes);
        // A position can lie between two rows that differ only in columns that the filter and projection hides.
        let wanted = left_filter_project.wanted(layout).filter(|_| region.is_everything());
        let mut parts = matches(output.host, &before[0], &keys);
        while let Some(rows) = parts.next(wanted.as_deref()).await? {
            let left = Left::new(layout, left_filter_project.show(region.select_found(layout, &keys, rows), output));
            self.emit_matches(&left, &right_changes, &mut vec![false; left.rows.keys.len()], output).await;
            if self.kind != JoinKind::Inner && !left.rows.keys.is_empty() {
                let was_matched = self.has_match(&left, &keys, &before[1], output).await?;
                let is_matched = self.has_match(&left, &keys, &right_after, output).await?;
                let flipped: BooleanArray = was_matched.iter().zip(is_matched).map(|(&was, is)| was != is).collect();
                let was_matched = Vec::from_iter(flipped.values().set_indices().map(|row| was_matched[row]));
                let left = Left::new(layout, left.rows.filter(&flipped));
                output.emit(&self.verdicts(&left, was_matched.iter().map(|was| !was).collect(), &before[1])).await;
                output.emit(&self.verdicts(&left.negated(), was_matched, &before[1])).await;
            }
        }
        Ok(())
    }

    /// What left rows give beside their pairs: their marks, or their padding if they have no match.
    fn verdicts(&self, left: &Left, matched: Vec<bool>, right: &Trace) -> Changes {
        let (mut rows, matched) = (left.rows.changes.clone(), BooleanArray::from(matched));
        if self.kind == JoinKind::Mark {
            rows.columns.push(Arc::new(matched));
            return rows;
        }
        let mut rows = rows.filter(&BooleanArray::from(!matched.values()));
        let (types, count) = (right.layout().types(), rows.len());
        rows.columns
            .extend(self.filter_projects[1].columns.iter().map(|&column| new_null_array(&types[column], count)));
        rows
    }

    /// The changes to the right input that may change the output. A plain mark changes only as a key comes or goes.
    async fn that_matter(&self, changes: Sorted, right: &Trace, host: &Host) -> Result<Sorted> {
        if self.kind != JoinKind::Mark || self.condition.is_some() || !self.filter_projects[1].filters.is_empty() {
            return Ok(changes);
        }
        let (keys, rows) = Found::of(right.layout(), &changes);
        let was = right.weights(&host.store, &keys, host.tuning.lookup_bytes()).await?;
        let mut is = was.clone();
        for (&key, &weight) in rows.keys.iter().zip(&rows.changes.weights) {
            is[key as usize] = is[key as usize].wrapping_add(weight);
        }
        Ok(changes.filter(&rows.keys.iter().map(|&key| (was[key as usize] > 0) != (is[key as usize] > 0)).collect()))
    }

    /// Emits the matching pairs, and marks the left rows that are in any.
    async fn emit_matches(&self, left: &Left, right: &Found, matched: &mut [bool], output: &mut Output<'_>) {
        for (left_rows, pairs) in left.pairs(right, output).await {
            let holds = self.condition.as_ref().map(|condition| output.test_pairs(condition, &pairs));
            mark(matched, &left_rows, holds.as_ref());
            if self.kind != JoinKind::Mark {
                output.emit(&holds.map(|holds| pairs.filter(&holds)).unwrap_or(pairs)).await;
            }
            // One key can have more pairs than fit in an epoch, and dropping its view must be able to stop them.
            tokio::task::yield_now().await;
        }
    }

    /// Says which left rows have a match in `right`. A condition's errors were counted when its pairs were emitted.
    async fn has_match(&self, left: &Left, keys: &Sorted, right: &Trace, output: &mut Output<'_>) -> Result<Vec<bool>> {
        let (host, filter_project) = (output.host, &self.filter_projects[1]);
        if self.condition.is_none() && filter_project.filters.is_empty() {
            let weights = right.weights(&host.store, keys, host.tuning.lookup_bytes()).await?;
            return Ok(left.rows.keys.iter().map(|&key| weights[key as usize] > 0).collect());
        }
        let (mut matched, mut parts) = (vec![false; left.rows.keys.len()], matches(host, right, keys));
        while let Some(part) = parts.next(filter_project.wanted(right.layout()).as_deref()).await? {
            let right = filter_project.show(part, output);
            let Some(condition) = &self.condition else {
                let is_there = |key| right.keys.binary_search(key).is_ok();
                matched.iter_mut().zip(&left.rows.keys).for_each(|(matched, key)| *matched |= is_there(key));
                continue;
            };
            for (left_rows, pairs) in left.pairs(&right, output).await {
                mark(&mut matched, &left_rows, Some(&output.retest_pairs(condition, &pairs)));
                tokio::task::yield_now().await;
            }
        }
        Ok(matched)
    }
}

impl Left {
    fn new(layout: &Layout, rows: Found) -> Self {
        Self { rows, sums: layout.types().len() - layout.first_sum() }
    }

    /// All pairs with equal keys, a batch at a time, with the left row of each.
    async fn pairs<'a>(
        &'a self,
        right: &'a Found,
        output: &Output<'_>,
    ) -> impl Iterator<Item = (UInt32Array, Changes)> + use<'a> {
        let keys = &self.rows.keys;
        let by_key: Vec<_> = right.by_key(keys.last().map_or(0, |&key| key as usize + 1)).collect();
        output.meter.expect(keys.iter().map(|&key| by_key[key as usize].len() as u64).sum()).await;
        let Tuning { batch_rows, batch_bytes, .. } = output.host.tuning;
        let (left_bytes, right_bytes) = (self.rows.changes.row_bytes(), right.changes.row_bytes());
        // The left row that is next, and how many of its pairs have been made.
        let (mut row, mut paired) = (0, 0);
        std::iter::from_fn(move || {
            let (mut left_rows, mut right_rows, mut bytes) = (Vec::new(), Vec::new(), 0);
            while row < keys.len() && right_rows.len() < batch_rows && bytes < batch_bytes {
                let (matches, before) = (&by_key[keys[row] as usize], right_rows.len());
                for right_row in matches.clone().skip(paired).take(batch_rows - before) {
                    left_rows.push(row as u32);
                    right_rows.push(right_row as u32);
                    bytes += left_bytes[row] + right_bytes[right_row];
                    if bytes >= batch_bytes {
                        break;
                    }
                }
                let count = right_rows.len() - before;
                (row, paired) = if paired + count == matches.len() { (row + 1, 0) } else { (row, paired + count) };
            }
            let left_rows = Some(UInt32Array::from(left_rows)).filter(|rows| !rows.is_empty())?;
            let right = right.changes.gather(&right_rows.into());
            let mut pairs = self.times(&left_rows, &right.weights);
            pairs.columns.extend(right.columns);
            Some((left_rows, pairs))
        })
    }

    fn negated(mut self) -> Self {
        let count = self.rows.keys.len();
        self.rows.changes = self.times(&UInt32Array::from_iter_values(0..count as u32), &vec![-1; count]);
        self
    }

    /// Some of the rows, each multiplied by a factor.
    fn times(&self, rows: &UInt32Array, factors: &[i64]) -> Changes {
        let mut rows = self.rows.changes.take(rows);
        if factors.iter().any(|&factor| factor != 1) {
            rows.weights =
                rows.weights.iter().zip(factors).map(|(weight, factor)| weight.wrapping_mul(*factor)).collect();
            rows.columns.iter_mut().rev().take(self.sums).for_each(|sums| *sums = multiply(sums, factors));
        }
        rows
    }
}

/// One key may match more rows than memory holds.
pub(super) fn matches<'a>(host: &'a Host, trace: &'a Trace, keys: &'a Sorted) -> Matches<'a> {
    let rows =
        trace.rows_in((host.tuning.output_bytes as usize / 128).min(batches::MAX_BYTES / 4)).min(host.tuning.step_rows);
    trace.matches(&host.store, keys, rows)
}

fn mark(matched: &mut [bool], left_rows: &UInt32Array, holds: Option<&BooleanArray>) {
    for (pair, &row) in left_rows.values().iter().enumerate() {
        matched[row as usize] |= holds.is_none_or(|holds| holds.value(pair));
    }
}
