//! Finding the rows that a read or a DML statement is about. Unlike a flow, these see only rows that really are there.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take;
use seamline_core::cancel::Cancel;
use seamline_core::expr::{Expr, Pin, Selection};
use seamline_core::memory::metered;
use seamline_core::plan::SortKey;
use seamline_core::{Changes, Commit, Epoch, Extent, Member, Partition, Result, SqlState, batches};
use seamline_store::{ArrangementId, Block, Cut, History, Key, Layout, Rows, Sorted, Store, Trace};
use serde::{Deserialize, Serialize};

use crate::Host;
use crate::graph::Finalizer;
use crate::host::run_on;
use crate::output::spread;
use crate::scalar::{Scalar, truth};

/// With more keys than this, a scan is no worse.
const MAX_PINNED_KEYS: usize = 100_000;
/// A read of so few keys is over in microseconds, and doesn't queue behind other reads' pages.
const FEW_KEYS: usize = 16;
/// The size of a scan's first page, which doesn't queue either. So no other read delays a small relation's read, or a `LIMIT`.
const FIRST_PAGE_BYTES: usize = 64 << 10;
/// The rows of keys that have no more bytes than this each are read together, as paging through them costs more.
const SMALL_KEY_BYTES: usize = 1024;
/// Scans of more rows than this give way to epochs.
const LARGE_READ_ROWS: u64 = 1 << 20;
/// The most work, in the units of a cancellation's checkpoints, that a page does without queueing: a few milliseconds.
pub(crate) const SMALL_PAGE_WORK: usize = 1 << 20;
/// The most that it does among those of short reads: tens of milliseconds.
pub(crate) const CHEAP_PAGE_WORK: usize = 1 << 24;

/// A [`Selection`], with its pins turned into keys where they can be.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Selector {
    pub keys: Option<Block>,
    pub span: Option<Span>,
    filter: Option<Expr>,
    /// If it is given a view's totals in place of its rows.
    finalizer: Option<Arc<Finalizer>>,
    /// Whether it is given an index with a copy of some rows for each salt, of which it takes the first salt's.
    pub skips_copies: bool,
}

/// A range of rows. Keys are hashed, so it has a part in every partition, unless it lies within one key.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Span {
    range: Range<Key>,
    /// How many leading columns of the order it narrows, and how many of those to one value.
    pub columns: usize,
    pub fixed: usize,
    pub partitions: Range<Partition>,
}

/// Some of the selected rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct Selected {
    pub rows: Option<Changes>,
    /// Where to go on for the rest, if there may be more.
    pub next: Option<Key>,
}

impl Selector {
    pub fn new(selection: &Selection, layout: &Layout, partition_count: usize) -> Self {
        let span = Some(Span::of(selection, layout, layout.key().len(), partition_count)).filter(|it| it.columns > 0);
        let (keys, filter) = (pinned_keys(selection, layout, MAX_PINNED_KEYS), selection.filter.clone());
        Self { span, filter, ..Self::default() }.among(keys, layout, partition_count)
    }

    /// Is greater for one that is likely to look at fewer rows.
    pub fn narrowness(&self) -> impl Ord + use<> {
        (
            self.keys.is_some() || self.span.as_ref().is_some_and(|it| it.partitions.len() == 1),
            self.span.as_ref().map(|span| span.columns),
        )
    }

    /// The same, for a [`PageRead`] of a view that may have pending totals.
    pub fn finalizing(self, finalizer: Option<Arc<Finalizer>>) -> Self {
        Self { finalizer, ..self }
    }

    /// Looks only at the rows with these keys, if any are given.
    pub fn among(self, keys: Option<Changes>, layout: &Layout, partition_count: usize) -> Self {
        let keys = keys.map(|keys| Block::pack(&Sorted::new(&layout.of_key(), &keys, partition_count)));
        Self { keys: keys.or(self.keys), ..self }
    }

    /// The selected rows in about `bytes` of `trace` that start at `from`: some of their `columns`, or all.
    pub async fn page(
        &self,
        host: &Host,
        trace: &Trace,
        from: Key,
        bytes: usize,
        columns: Option<&[usize]>,
    ) -> Result<Selected> {
        let wanted = columns.map(|columns| [columns, self.filter.as_ref().map_or(&[], Expr::columns)].concat());
        let wanted = wanted.filter(|_| !self.skips_copies);
        let (mut rows, next) = self.candidates(host, trace, from, bytes, wanted.as_deref()).await?;
        if self.skips_copies {
            rows = spread::without_copies(&rows);
        }
        if let Some(finalizer) = &self.finalizer {
            rows = metered(|| finalizer.rows(&*host.compiler, trace.layout().key().len(), &rows))??;
        }
        if let Some(filter) = &self.filter {
            rows = rows.filter(&truth(&metered(|| Scalar::from(filter).evaluate(&*host.compiler, &rows))??));
        }
        Ok(Selected {
            rows: (!rows.is_empty()).then(|| columns.map_or(rows.clone(), |columns| rows.project(columns))),
            next,
        })
    }

    /// About `max_bytes` of the rows that the filter is to see, and where the rest begin.
    async fn candidates(
        &self,
        host: &Host,
        trace: &Trace,
        from: Key,
        max_bytes: usize,
        wanted: Option<&[usize]>,
    ) -> Result<(Changes, Option<Key>)> {
        let mut ranges = match (&self.keys, &self.span) {
            (Some(keys), _) => {
                let layout = trace.layout().of_key();
                let keys = Block::merge(&layout, std::slice::from_ref(keys));
                if from == Key::default() {
                    let max_bytes = max_bytes.max(keys.len() * SMALL_KEY_BYTES).min(batches::MAX_BYTES);
                    let located = trace.locate_within(&host.store, &keys, max_bytes.max(host.tuning.put_bytes)).await?;
                    if let Some(located) = located.filter(|it| it.bytes() <= max_bytes) {
                        return Ok((located.all(None).await?.changes, None));
                    }
                }
                let places = keys.rows(&layout);
                (0..keys.len()).map(|key| places.key(key)..places.key(key).successor()).collect()
            }
            (None, Some(span)) => span.ranges().collect(),
            (None, None) => vec![Key::everything()],
        };
        ranges.retain(|range| !range.is_empty() && from < range.end);
        let (mut parts, mut bytes_left, mut next) = (Vec::new(), max_bytes, None);
        for Range { start, end } in ranges {
            if bytes_left == 0 {
                next = Some(start);
                break;
            }
            let rest = start.max(from.clone())..end.clone();
            let mut page = trace.page(&host.store, &rest, trace.rows_in(bytes_left), Cut::Anywhere).await?;
            if page.end < end {
                page.shorten_end(host.tuning.position_bytes);
            }
            let rows =
                || if self.finalizer.is_some() { page.sorted(None).changes().clone() } else { page.present(wanted) };
            parts.extend((page.rows() > 0).then(rows));
            bytes_left = bytes_left.saturating_sub(page.bytes());
            if page.end < end {
                next = Some(page.end);
                break;
            }
        }
        Ok((if parts.is_empty() { trace.layout().nothing() } else { Changes::concat(&parts) }, next))
    }
}

impl Span {
    /// That of the leading columns that have one value each, and of the next column's floor and ceiling; among the first `depth` of the order.
    pub fn of(selection: &Selection, layout: &Layout, depth: usize, partition_count: usize) -> Self {
        let value = |pins, column| values_of(pins, column, layout).filter(|values| values.len() == 1).cloned();
        let order = &layout.order()[..depth];
        let fixed = Vec::from_iter(order.iter().map_while(|by| value(&selection.pins, by.column)));
        let next = order.get(fixed.len()).filter(|by| !by.descending);
        let [floor, ceiling] = [&selection.floors, &selection.ceilings].map(|pins| value(pins, next?.column));
        let columns = fixed.len() + usize::from(floor.is_some() || ceiling.is_some());
        let place = |last: Option<ArrayRef>| {
            let values = Vec::from_iter(fixed.iter().cloned().chain(last));
            let order = order.iter().zip(0..values.len()).map(|(by, column)| SortKey { column, ..*by });
            Rows::new(&[0], &values, &Vec::from_iter(order)).key(0)
        };
        let partitions = match fixed.get(..layout.key().len()).filter(|key| !key.is_empty()) {
            Some(key) => {
                let key = Changes { columns: key.to_vec(), weights: vec![1].into() };
                let only = layout.of_key().partitions(&key, partition_count)[0];
                only..only + 1
            }
            None => 0..partition_count as Partition,
        };
        Self { range: place(floor)..place(ceiling).successor(), columns, fixed: fixed.len(), partitions }
    }

    /// Its part in each partition.
    pub fn ranges(&self) -> impl Iterator<Item = Range<Key>> {
        self.partitions.clone().map(|it| self.range.start.in_partition(it)..self.range.end.in_partition(it))
    }

    /// The members of a commit that have those.
    pub fn owners(&self, commit: &Commit) -> BTreeSet<usize> {
        self.partitions.clone().map(|partition| commit.ownership.owner(partition)).collect()
    }
}

/// One page of a read.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PageRead {
    pub manifest: Extent,
    pub arrangement: ArrangementId,
    /// If it is of the changes from one commit to another, and not of the rows.
    pub between: Option<(Epoch, Epoch)>,
    /// The layout to read those changes in. Some may have been stored before it had all its columns.
    pub layout: Option<Arc<Layout>>,
    pub selector: Selector,
    pub columns: Vec<usize>,
    pub from: Key,
    pub bytes: usize,
}

impl PageRead {
    pub fn first(member: &Member, arrangement: ArrangementId, selector: Selector, columns: Vec<usize>) -> Self {
        Self {
            manifest: member.manifest,
            arrangement,
            between: None,
            layout: None,
            selector,
            columns,
            from: Key::default(),
            bytes: 0,
        }
    }

    pub async fn run(mut self, host: &Host) -> Result<Selected> {
        let trace = match self.between {
            Some(commits) => host.store.changes(self.manifest, self.arrangement, commits).await?,
            None => {
                rows_in(&host.store.for_reads(), self.manifest, self.arrangement, &mut self.selector.finalizer).await?
            }
        };
        let Some(trace) = trace else {
            return Ok(Selected { rows: None, next: None });
        };
        let layout = self.layout.clone().filter(|_| self.selector.finalizer.is_none());
        let trace = if let Some(layout) = layout { trace.in_layout(layout) } else { trace };
        let Selector { keys, span, .. } = &self.selector;
        let begins_scan = keys.is_none() && span.is_none() && self.from == Key::default();
        let is_small = begins_scan || keys.as_ref().is_some_and(|keys| keys.rows() <= FEW_KEYS);
        let is_of_keys = keys.is_some() || span.as_ref().is_some_and(|it| it.partitions.len() == 1);
        let is_large = !is_small && !is_of_keys && trace.stored_rows() > LARGE_READ_ROWS;
        let bytes = if begins_scan { self.bytes.min(FIRST_PAGE_BYTES) } else { self.bytes };
        let shared = Arc::new((self, trace));
        let page = |host: Host| {
            let shared = shared.clone();
            async move {
                let (read, trace) = &*shared;
                read.selector.page(&host, trace, read.from.clone(), bytes, Some(&read.columns)).await
            }
        };
        // A page whose filter proves costly starts again, on threads where fewer others wait for it.
        let within = |work| {
            let cheap = Cancel::after(work, || SqlState::POSTPONED.error("the page is costly"));
            cheap.run(page(host.for_reads()))
        };
        let is_postponed = |tried: &Result<_>| tried.as_ref().is_err_and(|error| error.state == SqlState::POSTPONED);
        if is_small
            && let tried = within(SMALL_PAGE_WORK).await
            && !is_postponed(&tried)
        {
            return tried?;
        }
        if !is_large
            && let tried = run_on(&host.reading, within(CHEAP_PAGE_WORK)).await
            && !is_postponed(&tried)
        {
            return tried?;
        }
        run_on(&host.long_reading, page(host.for_long_reads())).await
    }
}

/// A view's totals in a manifest, if it has a `finalizer` and some are pending. Or else the arrangement itself, and no finalizer.
pub(crate) async fn rows_in(
    store: &Store,
    manifest: Extent,
    id: ArrangementId,
    finalizer: &mut Option<Arc<Finalizer>>,
) -> Result<Option<Trace>> {
    let manifest = store.manifest(manifest).await?;
    if let Some(finalizer) = finalizer
        && let Some(totals) = finalizer.totals_in(store, &manifest, id.relation).await?
    {
        return Ok(Some(totals));
    }
    *finalizer = None;
    manifest.trace(store, id).await
}

/// A read of an arrangement's history, without the commits through `since`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HistoryRead {
    pub manifest: Extent,
    pub arrangement: ArrangementId,
    pub since: Epoch,
}

impl HistoryRead {
    pub async fn run(self, host: &Host) -> Result<Option<History>> {
        host.store.history(self.manifest, self.arrangement, self.since).await
    }
}

fn values_of<'a>(pins: &'a [Pin], column: usize, layout: &Layout) -> Option<&'a ArrayRef> {
    let values = pins.iter().find(|pin| pin.column == column)?.values.column(0);
    (*values.data_type() == layout.types()[column]).then_some(values)
}

/// The keys that a selection pins, if it pins each of their columns, and there are at most `max_keys`.
pub(crate) fn pinned_keys(
    Selection { pins, pins_are_keys, .. }: &Selection,
    layout: &Layout,
    max_keys: usize,
) -> Option<Changes> {
    let values: Vec<_> =
        layout.key_columns().into_iter().map(|column| values_of(pins, column, layout)).collect::<Option<_>>()?;
    if let Some(count) = values.first().map(|it| it.len())
        && (*pins_are_keys || values.len() == 1)
    {
        let columns = values.into_iter().cloned().collect();
        return (count <= max_keys).then(|| Changes { columns, weights: vec![1; count].into() });
    }
    let count = values.iter().try_fold(1usize, |count, values| count.checked_mul(values.len()));
    let count = count.filter(|&count| count <= max_keys)?;
    let (mut columns, mut period) = (Vec::new(), 1);
    for values in values {
        let rows = UInt32Array::from_iter_values((0..count).map(|key| (key / period % values.len()) as u32));
        columns.push(take(values, &rows, None).ok()?);
        period *= values.len();
    }
    Some(Changes { columns, weights: vec![1; count].into() })
}
