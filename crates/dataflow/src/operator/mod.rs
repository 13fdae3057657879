//! The stateful half of a flow. An operator is a function of its input arrangements, and keeps nothing itself.
//!
//! Each is *local*: cut the order of its first input anywhere that it allows, and its output is the sum of its outputs
//! over the pieces. So two verbs are all that a backfill needs of it:
//!
//! * [`Operator::scan`] emits its output over a range, as of one moment.
//! * [`Operator::update`] emits what some changes do to its output over a [`Region`].

mod compare;
mod filter_project;
mod group_join;
mod join;
mod pipeline;
mod range_join;
mod reduce;
mod region;
mod scan;
mod small_groups;
mod snowflake;
mod top_n;
mod truncated;
mod window;

use std::ops::Range;

use seamline_core::plan::JoinKind;
use seamline_core::{Partition, Result, batches};
use seamline_store::{ArrangementId, Cut, Found, Key, Layout, Located, Page, Slices, Sorted, Trace};
use serde::{Deserialize, Serialize};

pub(crate) use self::compare::Compare;
pub(crate) use self::filter_project::FilterProject;
pub(crate) use self::group_join::GroupJoin;
pub(crate) use self::join::Join;
pub(crate) use self::pipeline::{Pipeline, Probed};
pub(crate) use self::range_join::RangeJoin;
pub(crate) use self::reduce::{Reading, Reduce};
pub(crate) use self::region::Region;
pub(crate) use self::small_groups::SharedGroups;
use self::small_groups::SmallGroups;
pub(crate) use self::top_n::{TopN, Winners};
pub(crate) use self::truncated::Truncated;
pub(crate) use self::window::{Window, measures as window_measures};
use crate::cutoffs::GroupOrder;
use crate::output::{Output, ProbeInputs};
use crate::{Host, shard};

#[derive(Serialize, Deserialize)]
pub(crate) enum Operator {
    /// Its one input, as it is. Only these columns need be there.
    Pass(Vec<usize>),
    Pipeline(Pipeline),
    Join(Join),
    Reduce(Reduce),
    TopN(TopN),
    Window(Window),
    Compare(Compare),
    RangeJoin(RangeJoin),
    Truncated(Truncated),
    GroupJoin(GroupJoin),
}

/// Changes to an operator's inputs, and the part of its output that they are to reach.
pub(crate) struct Update {
    /// Each input, as of the end of some epoch.
    pub before: Vec<Trace>,
    /// For each input, all its changes in one or more epochs after that.
    pub changes: Vec<Vec<Sorted>>,
    pub region: Region,
}

impl Update {
    /// How many changes it has.
    pub fn rows(&self) -> usize {
        self.changes.iter().flatten().map(Sorted::len).sum()
    }

    /// Their size.
    pub fn bytes(&self) -> usize {
        self.changes.iter().flatten().map(Sorted::bytes).sum()
    }

    /// The sum of the changes to each input.
    pub fn added_up(&self) -> Result<Vec<Sorted>> {
        let merge = |(input, parts): (&Trace, &Vec<Sorted>)| {
            batches::check_size(parts.iter().map(Sorted::bytes).sum(), "the changes to one of its inputs")?;
            Ok(Sorted::merge(input.layout(), parts))
        };
        self.before.iter().zip(&self.changes).map(merge).collect()
    }

    /// Cuts an epoch's update into `count` [shards](shard) or fewer, whose outputs add up to its own. A change to a replicated
    /// input bears on all of the worker's `own` partitions, so such an update is cut by the size of its rescan instead.
    pub fn split(self, count: usize, host: &Host, own: &[Partition]) -> Vec<Self> {
        let is_replicated =
            |(input, changes): (&Trace, &Vec<Sorted>)| input.layout().is_replicated() && !changes.is_empty();
        if self.before.iter().zip(&self.changes).any(is_replicated) {
            let shard = |Range { start, end }| {
                let region = Region::inside(vec![Key::start_of(start)..Key::start_of(end)]);
                Self { before: self.before.clone(), changes: self.changes.clone(), region }
            };
            return shard::even_ranges(own, Pipeline::rescan_shards(host, &self.before[0]))
                .into_iter()
                .map(shard)
                .collect();
        } else if count == 1 {
            return vec![self];
        }
        let sizes = self.changes.iter().flatten().flat_map(Sorted::by_partition);
        let shard = |range| {
            let within = |parts: &Vec<Sorted>| parts.iter().map(|part| part.within(&range)).collect();
            let changes = self.changes.iter().map(within).collect();
            Self { before: self.before.clone(), changes, region: self.region.clone() }
        };
        shard::ranges(sizes.map(|(partition, rows)| (partition, rows.len())), count).into_iter().map(shard).collect()
    }
}

impl Operator {
    /// Whether a scan of some changes gives just what they do to its output.
    pub fn is_linear(&self) -> bool {
        matches!(self, Self::Pass(_))
    }

    /// Whether its output is also a sum over the rows of its second input.
    pub fn is_bilinear(&self) -> bool {
        matches!(self, Self::Join(join) if join.kind == JoinKind::Inner)
            || matches!(self, Self::RangeJoin(join) if join.kind == JoinKind::Inner)
    }

    /// Itself, if it refills a truncation.
    pub fn as_refill(&self) -> Option<&Pipeline> {
        if let Self::Pipeline(pipeline @ Pipeline { is_refill: true, .. }) = self { Some(pipeline) } else { None }
    }

    /// Where the order of its first input may be cut.
    pub fn cut(&self) -> Cut {
        match self {
            Self::Pass(_) | Self::Pipeline(_) | Self::Join(_) | Self::RangeJoin(_) | Self::Compare(_) => Cut::Anywhere,
            Self::GroupJoin(_) | Self::Window(Window { reach: Some(_), .. }) => Cut::Anywhere,
            Self::Reduce(_) | Self::TopN(_) | Self::Truncated(_) | Self::Window(_) => Cut::BetweenKeys,
        }
    }

    /// Whether its output over a range of its first input can depend on rows of that input outside the range. Those
    /// have the key of a row inside it.
    pub fn reads_across_cuts(&self) -> bool {
        matches!(self, Self::Window(_)) && self.cut() == Cut::Anywhere
    }

    /// A page of an input, which ends where that may be cut. The end is kept short, as it may become a position in every manifest.
    pub async fn page(&self, host: &Host, input: &Trace, range: &Range<Key>, max_rows: usize) -> Result<Page> {
        let mut page = input.page(&host.store, range, max_rows, self.cut()).await?;
        if self.cut() == Cut::Anywhere && page.end < range.end {
            page.shorten_end(host.tuning.position_bytes);
        }
        Ok(page)
    }

    /// Emits its output from the start of `range` on, for about `max_rows` rows of its first input. Returns where that ends.
    pub async fn scan(
        &self,
        inputs: &[Trace],
        range: &Range<Key>,
        max_rows: usize,
        output: &mut Output<'_>,
    ) -> Result<Key> {
        let page = self.page(output.host, &inputs[0], range, max_rows).await?;
        self.scan_page(inputs, range, &page, output).await?;
        Ok(page.end)
    }

    /// Emits its output for the rows of a page from the start of `range`. Unless it [reads across cuts](Self::reads_across_cuts),
    /// they may be just those [within](Page::within) some ranges.
    pub async fn scan_page(
        &self,
        inputs: &[Trace],
        range: &Range<Key>,
        page: &Page,
        output: &mut Output<'_>,
    ) -> Result<()> {
        let (store, layout) = (&output.host.store, inputs[0].layout());
        match self {
            _ if page.rows() == 0 => {}
            // Changes add, so a row and its retraction needn't meet before they reach an arrangement.
            Self::Pass(columns) => {
                let (max_rows, probed) = (output.host.tuning.vector_rows(), ProbeInputs::default());
                scan::emit_page(page, columns, max_rows, &probed, output).await?
            }
            Self::Pipeline(pipeline) => pipeline.scan(inputs, page, output).await?,
            Self::Join(join) => join.scan(inputs, page, output).await?,
            Self::GroupJoin(join) => join.scan(inputs, page, output).await?,
            Self::RangeJoin(join) => join.probe(layout, &page.sorted(None), &inputs[1], output).await?,
            Self::Compare(_) => {
                let rows = Compare::of_rows(layout, &page.sorted(None), &inputs[1], output).await?;
                output.emit(&rows).await;
            }
            Self::Window(window) if window.reach.is_some() => {
                window.scan_range(inputs, range.start.clone()..page.end.clone(), &page.sorted(None), output).await?;
            }
            Self::Reduce(reduce) if let Some(rows) = reduce.scan_small(layout, page, output) => {
                output.emit(&rows).await
            }
            Self::Window(window) => window.scan_groups(&page.by_key().1, output).await?,
            Self::Reduce(_) | Self::TopN(_) | Self::Truncated(_) => {
                let (keys, first) = page.by_key();
                let mut slices = Slices::new(store, &inputs[1..], &keys, output.host.tuning.lookup_bytes());
                while let Some((some, others)) = slices.next_in_each().await? {
                    let first = if some.len() == keys.len() { first.clone() } else { first.slice(some.clone()) };
                    let located = Vec::from_iter(std::iter::once(first).chain(others));
                    self.emit_groups(&keys.slice(some), &located, 1, output).await?;
                }
            }
        }
        Ok(())
    }

    /// Emits the difference that the update makes to its output.
    pub async fn update(&self, update: &Update, output: &mut Output<'_>) -> Result<()> {
        let Update { before, changes, region } = update;
        let (store, layout) = (&output.host.store, before[0].layout());
        let added_up = || update.added_up();
        match self {
            Self::Pass(_) => {
                for part in &changes[0] {
                    let (part, rows) = (region.select(layout, part), output.host.tuning.batch_rows);
                    for start in (0..part.len()).step_by(rows) {
                        if start > 0 {
                            tokio::task::yield_now().await;
                        }
                        output.emit(&part.changes().slice(start..part.len().min(start + rows))).await;
                    }
                }
            }
            Self::Pipeline(pipeline) => pipeline.update(update, output).await?,
            Self::Join(join) => join.update(update, output).await?,
            Self::GroupJoin(join) => join.update(update, output).await?,
            Self::RangeJoin(join) => join.update(update, output).await?,
            Self::Compare(_) => Compare::update(update, output).await?,
            Self::Window(window) => window.update(before, &added_up()?[0], region, output).await?,
            Self::Reduce(_) | Self::TopN(_) | Self::Truncated(_) => {
                let seen = self
                    .filter_projects()
                    .iter()
                    .zip(added_up()?)
                    .map(|(filter_project, changes)| filter_project.select(changes, output));
                let (changes, layout) = (Vec::from_iter(seen), layout.of_key());
                let keys = before.iter().zip(&changes).map(|(input, changes)| changes.keys(input.layout()));
                let keys = region.select(&layout, &Sorted::merge(&layout, &keys.collect::<Vec<_>>()));
                let mut slices = Slices::new(store, before, &keys, output.host.tuning.lookup_bytes());
                let of_small = self.of_small_groups(before[0].layout());
                let by_key = (of_small.is_some() || matches!(self, Self::TopN(_)))
                    .then(|| Found::of(before[0].layout(), &region.select(before[0].layout(), &changes[0])).1);
                while let Some((some, mut before)) = slices.next_in_each().await? {
                    let mut keys = keys.slice(some.clone());
                    let by_key = by_key.as_ref().map(|rows| rows.slice(some));
                    if let (Self::TopN(top_n), Some(rows)) = (self, &by_key) {
                        let left = top_n.update(&keys, (&before[0], rows), output).await?;
                        (keys, before[0]) = (keys.filter(&left), before[0].filter(&left));
                    } else if let Some((reduce, rows)) = of_small.zip(by_key)
                        && let (Some(small), left) =
                            SmallGroups::take(&mut before[0], (&keys, rows), false, output.host)
                    {
                        reduce.update_small(&small, output).await;
                        keys = keys.filter(&left.into());
                    }
                    if keys.is_empty() {
                        continue;
                    }
                    let partitions = keys.partitions()[0]..keys.partitions()[keys.len() - 1] + 1;
                    let with = |(input, changes): (&Located, &Sorted)| input.with(&keys, &changes.within(&partitions));
                    let after = Vec::from_iter(before.iter().zip(&changes).map(with));
                    if !matches!(self, Self::TopN(_)) {
                        self.emit_groups(&keys, &before, -1, output).await?;
                    }
                    self.emit_groups(&keys, &after, 1, output).await?;
                }
            }
        }
        Ok(())
    }

    /// Itself, if it can work on the small groups of an input with this layout.
    pub fn of_small_groups(&self, input: &Layout) -> Option<&Reduce> {
        let Self::Reduce(reduce) = self else { return None };
        reduce.reads_small_groups(input).then_some(reduce)
    }

    /// The arrangement that keeps its output, if it is a top-N that can [prune](Self::prune) by that.
    pub fn winners(&self) -> Option<ArrangementId> {
        self.top_n()?.winners.as_ref().map(|winners| winners.id)
    }

    /// The top-N that it is, over a whole arrangement or a truncated one.
    pub fn top_n(&self) -> Option<&TopN> {
        if let Self::TopN(top_n) | Self::Truncated(Truncated { top_n }) = self { Some(top_n) } else { None }
    }

    /// The same, to be changed.
    pub fn top_n_mut(&mut self) -> Option<&mut TopN> {
        if let Self::TopN(top_n) | Self::Truncated(Truncated { top_n }) = self { Some(top_n) } else { None }
    }

    /// The changes of an update, without those that can't affect the output of an operator with [filters and
    /// projections](Self::filter_projects): those that fail its filters, and those that rank below a top-N's cut-offs or `winners`,
    /// which must be as old as its inputs.
    pub async fn prune(
        &self,
        update: &Update,
        winners: Option<&Trace>,
        output: &mut Output<'_>,
    ) -> Result<Vec<Vec<Sorted>>> {
        let seen = self
            .filter_projects()
            .iter()
            .zip(update.added_up()?)
            .map(|(filter_project, changes)| filter_project.select(changes, output));
        let mut changes = Vec::from_iter(seen);
        if let (Some(top_n), Some(cutoffs)) = (self.top_n(), output.cutoffs)
            && let by @ [_, ..] = &top_n.order[..]
        {
            changes[0] = cutoffs.prune(&changes[0], GroupOrder { key: update.before[0].layout().key(), by });
        }
        if let (Some(top_n), Some(winners)) = (self.top_n(), winners) {
            changes[0] = top_n.prune(&update.before[0], &changes[0], winners, output).await?;
        }
        Ok(changes.into_iter().map(|changes| vec![changes]).collect())
    }

    /// The keys that an operator with [filters and projections](Self::filter_projects) looks up in one input, for an
    /// update that has been pruned.
    pub fn keys_looked_up(&self, update: &Update, input: usize) -> Sorted {
        // A join looks up each side's changes in the other side.
        let sources = (0..update.before.len()).filter(|&source| source != input || !matches!(self, Self::Join(_)));
        let keys_of =
            |source: usize| update.changes[source].iter().map(move |it| it.keys(update.before[source].layout()));
        Sorted::merge(&update.before[input].layout().of_key(), &Vec::from_iter(sources.flat_map(keys_of)))
    }

    /// How it sees each input, if it can read any that was not made for it.
    pub fn filter_projects(&self) -> &[FilterProject] {
        match self {
            Self::Join(join) => &join.filter_projects,
            Self::Reduce(reduce) => &reduce.filter_projects,
            Self::TopN(top_n) | Self::Truncated(Truncated { top_n }) => std::slice::from_ref(&top_n.filter_project),
            Self::Pass(_) | Self::Pipeline(_) | Self::Window(_) | Self::Compare(_) | Self::RangeJoin(_) => &[],
            Self::GroupJoin(_) => &[],
        }
    }

    /// Emits the whole output for some keys, times `sign`, of an operator that reads only the head of each group. It
    /// takes as many groups at a time as have heads that make a batch.
    async fn emit_groups(&self, keys: &Sorted, inputs: &[Located], sign: i64, output: &mut Output<'_>) -> Result<()> {
        let depth = if let Self::TopN(top_n) = self { top_n.depth() } else { 1 };
        let mut sizes = vec![0; keys.len()];
        for input in inputs {
            sizes.iter_mut().zip(input.bytes_by_key(depth)).for_each(|(size, bytes)| *size += bytes);
        }
        for some in batches::cut(sizes, output.host.tuning.batch_bytes) {
            let is_all = some.len() == keys.len();
            let slices = (!is_all).then(|| Vec::from_iter(inputs.iter().map(|input| input.slice(some.clone()))));
            let (keys, inputs) = (keys.slice(some), slices.as_deref().unwrap_or(inputs));
            match self {
                Self::Reduce(reduce) => {
                    let rows = reduce.of_groups(&keys, inputs, output).await?;
                    output.emit(&if sign < 0 { rows.negated() } else { rows }).await;
                }
                Self::TopN(top_n) | Self::Truncated(Truncated { top_n }) => {
                    let (heads, by) = match self {
                        // Its marks come second in its order, and are not among the heads' columns.
                        Self::Truncated(it) => (it.heads(&keys, &inputs[0], output).await?, &top_n.order[..1]),
                        _ => (top_n.heads(&keys, &inputs[0], output).await?, &top_n.order[..]),
                    };
                    if let (Some(cutoffs), [_, ..], 1) = (output.cutoffs, by, sign) {
                        heads.note_cutoffs(top_n.limit, GroupOrder { key: inputs[0].layout().key(), by }, cutoffs);
                    }
                    heads.emit(sign, output).await;
                }
                _ => unreachable!("it reads whole groups"),
            }
            if !is_all {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }
}
