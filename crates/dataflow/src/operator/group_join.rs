//! Joins with the groups of aggregates, on the groups' key.
//!
//! The groups are read from their aggregates' own arrangements, so neither they nor the rows between one such join and the
//! next are stored. The output is a sum over the left rows, each of which gives one row. With `L` as it was and `l` its
//! changes, the output changes by
//!
//! ```text
//! l with the groups as they are now   +   for each group that has changed: its rows of L with it now, less with it as it was
//! ```

use std::ops::Range;
use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::compute::nullif;
use seamline_core::plan::SortKey;
use seamline_core::{Changes, Result, batches};
use seamline_store::{Found, Layout, Located, Page, Rows, Slices, Sorted, Trace};
use serde::{Deserialize, Serialize};

use super::join::matches;
use super::{FilterProject, Reduce, Region, Update};
use crate::Tuning;
use crate::output::{Output, not_null};

/// Each row of its first input; and then for each aggregate, the row of the group with its key or else NULLs, and a `Boolean`
/// that says whether there is such a group. A key with a NULL has none.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GroupJoin {
    /// What it sees of its first input.
    pub filter_project: FilterProject,
    /// Which of the columns that it sees are the key. Only the lowering needs them.
    #[serde(skip)]
    pub key: Vec<usize>,
    /// Their inputs are its others, in turn.
    pub aggregates: Vec<Reduce>,
}

impl GroupJoin {
    pub(super) async fn scan(&self, inputs: &[Trace], page: &Page, output: &mut Output<'_>) -> Result<()> {
        let left = self.filter_project.read(inputs[0].layout(), page, output);
        self.probe(inputs[0].layout(), left, &inputs[1..], output).await
    }

    /// Emits what some left rows give, which have passed their filter.
    async fn probe(&self, layout: &Layout, left: Sorted, inputs: &[Trace], output: &mut Output<'_>) -> Result<()> {
        let (keys, left) = Found::of(layout, &self.filter_project.net(layout, left));
        let (left, host) = (self.filter_project.narrow(left), output.host);
        let mut slices = Slices::new(&host.store, inputs, &keys, host.tuning.lookup_bytes());
        while let Some((some, located)) = slices.next_in_each().await? {
            for (some, located) in in_batches(some, located, host.tuning.batch_bytes) {
                let groups = self.groups(&keys.slice(some.clone()), &located, output).await?;
                let [start, end] = [some.start, some.end].map(|key| left.keys.partition_point(|&it| it < key as u32));
                let keys = Vec::from_iter(left.keys[start..end].iter().map(|key| key - some.start as u32));
                emit(&left.changes.slice(start..end), &keys, &groups, output).await;
            }
        }
        Ok(())
    }

    pub(super) async fn update(&self, update: &Update, output: &mut Output<'_>) -> Result<()> {
        let (Update { before, region, .. }, changes) = (update, update.added_up()?);
        let (host, layout, others) = (output.host, before[0].layout(), || before[1..].iter().zip(&changes[1..]));
        let left = self.filter_project.select(region.select(layout, &changes[0]), output);
        if !left.is_empty() {
            let after = Vec::from_iter(others().map(|(input, changes)| input.with(changes)));
            self.probe(layout, left, &after, output).await?;
        }
        let keys = Vec::from_iter(others().map(|(input, changes)| changes.keys(input.layout())));
        let keys = Sorted::merge(&layout.of_key(), &keys);
        let mut slices = Slices::new(&host.store, &before[1..], &keys, host.tuning.lookup_bytes());
        while let Some((some, located)) = slices.next_in_each().await? {
            for (some, old) in in_batches(some, located, host.tuning.batch_bytes) {
                let keys = keys.slice(some);
                let partitions = keys.partitions()[0]..keys.partitions()[keys.len() - 1] + 1;
                let with = |(input, changes): (&Located, &Sorted)| input.with(&keys, &changes.within(&partitions));
                let new = Vec::from_iter(old.iter().zip(&changes[1..]).map(with));
                let groups = [self.groups(&keys, &old, output).await?, self.groups(&keys, &new, output).await?];
                self.replace_groups(&before[0], region, &keys, groups, output).await?;
            }
        }
        Ok(())
    }

    /// Emits what the rows of `left` gain as the `groups` of some keys go from the first to the second.
    async fn replace_groups(
        &self,
        left: &Trace,
        region: &Region,
        keys: &Sorted,
        groups: [Changes; 2],
        output: &mut Output<'_>,
    ) -> Result<()> {
        let have_changed = {
            let columns = Vec::from_iter((0..groups[0].columns.len()).map(SortKey::ascending));
            let [old, new] = groups.each_ref().map(|it| Rows::new(keys.partitions(), &it.columns, &columns));
            BooleanArray::from_iter((0..keys.len()).map(|key| old.compare(key, &new, key).is_ne()))
        };
        let (keys, [old, new]) = (keys.filter(&have_changed), groups.map(|it| it.filter(&have_changed)));
        // A position can lie between two rows that differ only in columns that the filter and projection hides.
        let wanted = self.filter_project.wanted(left.layout()).filter(|_| region.is_everything());
        let mut parts = matches(output.host, left, &keys);
        while let Some(rows) = parts.next(wanted.as_deref()).await? {
            let rows = self.filter_project.show(region.select_found(left.layout(), &keys, rows), output);
            emit(&rows.changes.negated(), &rows.keys, &old, output).await;
            emit(&rows.changes, &rows.keys, &new, output).await;
        }
        Ok(())
    }

    /// The columns that it adds to the rows of each key.
    async fn groups(&self, keys: &Sorted, mut inputs: &[Located], output: &mut Output<'_>) -> Result<Changes> {
        let has_key = not_null(keys.changes(), &Vec::from_iter(0..keys.changes().columns.len()));
        let mut columns = Vec::new();
        for aggregate in &self.aggregates {
            let inputs = inputs.split_off(..aggregate.filter_projects.len()).expect("the aggregate's inputs");
            let (groups, exists) = aggregate.of_keys(keys, inputs, output).await?;
            let is_matched = has_key.iter().fold(exists, |exists, has_key| &exists & has_key.values());
            let is_missing = BooleanArray::from(!&is_matched);
            columns.extend(groups.columns.iter().map(|it| nullif(it, &is_missing).expect("a row for each key")));
            columns.push(Arc::new(BooleanArray::from(is_matched)));
        }
        Ok(Changes { columns, weights: vec![1; keys.len()].into() })
    }
}

/// Cuts `some` keys, whose rows have been `located`, into as many at a time as have first rows that make a batch.
fn in_batches(some: Range<usize>, located: Vec<Located>, max_bytes: usize) -> Vec<(Range<usize>, Vec<Located>)> {
    if located.iter().map(Located::bytes).sum::<usize>() <= max_bytes {
        return vec![(some, located)];
    }
    let mut sizes = vec![0; some.len()];
    for input in &located {
        sizes.iter_mut().zip(input.bytes_by_key(1)).for_each(|(size, bytes)| *size += bytes);
    }
    let batch = |keys: Range<usize>| {
        (some.start + keys.start..some.start + keys.end, located.iter().map(|it| it.slice(keys.clone())).collect())
    };
    batches::cut(sizes, max_bytes).map(batch).collect()
}

/// Emits each `left` row beside the one of `groups` that `keys` has for it.
async fn emit(left: &Changes, keys: &[u32], groups: &Changes, output: &mut Output<'_>) {
    let (Tuning { batch_rows, batch_bytes, .. }, mut start) = (output.host.tuning, 0);
    output.meter.expect(keys.len() as u64).await;
    for added in groups.clone().take_in_batches(keys.iter().copied(), batch_rows, batch_bytes) {
        let mut rows = left.slice(start..start + added.len());
        start += added.len();
        rows.columns.extend(added.columns);
        output.emit(&rows).await;
        if start < keys.len() {
            tokio::task::yield_now().await;
        }
    }
}
