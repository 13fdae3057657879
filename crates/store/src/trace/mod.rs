//! An arrangement as of one moment: a list of immutable runs, whose sum it is.
//!
//! A trace never changes, is cheap to copy, and can be sent to another worker. It is read in two ways: a range at a
//! time ([`Trace::page`]), or by keys ([`Trace::locate`]).

mod front_coding;
pub mod history;
pub mod manifest;
pub mod record;
pub mod run;

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, Weak};

use seamline_core::{Extent, ObjectName};
use serde::{Deserialize, Serialize};

use crate::block::Pick;
use crate::trace::run::{Entry, Place, Run};
use crate::{Block, Key, Layout, Sorted};

/// One worker's part of an arrangement, as of one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trace {
    pub(crate) layout: Arc<Layout>,
    pub(crate) runs: Vec<Arc<Run>>,
    /// A lookup in its first runs that has been done ahead, for several readers.
    #[serde(skip)]
    pub(crate) prelocated: Option<Arc<Prelocated>>,
}

/// Names a [`Trace`] without keeping its runs, as the key of a cache.
pub struct WeakTrace {
    layout: Arc<Layout>,
    runs: Vec<Weak<Run>>,
}

impl WeakTrace {
    /// Whether it names a trace that [is the same](Trace::is_same) as this one.
    pub fn names(&self, trace: &Trace) -> bool {
        self.runs.iter().map(Weak::as_ptr).eq(trace.runs.iter().map(Arc::as_ptr)) && self.layout == trace.layout
    }

    /// Whether one of its runs is gone, so that it will never name a trace again.
    pub fn is_dangling(&self) -> bool {
        self.runs.iter().any(|run| run.strong_count() == 0)
    }
}

/// Where the rows of some keys lie, in the first runs of a trace: see [`Trace::prelocate`].
pub(crate) struct Prelocated {
    pub run_count: usize,
    pub keys: Block,
    /// All those keys' rows in those runs. Each range is led by the index of its key.
    pub picks: Vec<Pick<u32>>,
}

impl fmt::Debug for Prelocated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Prelocated").field(&self.keys).finish()
    }
}

impl Trace {
    pub(crate) fn new(layout: Arc<Layout>, runs: Vec<Arc<Run>>) -> Self {
        Self { layout, runs, prelocated: None }
    }

    /// One without runs.
    pub fn empty(layout: Arc<Layout>) -> Self {
        Self::new(layout, Vec::new())
    }

    /// The shape of its rows.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// The trace after these changes.
    pub fn with(&self, changes: &Sorted) -> Self {
        let added = (!changes.is_empty()).then(|| Arc::new(Run::in_memory(Block::pack(changes))));
        Self {
            runs: self.runs.iter().cloned().chain(added).collect(),
            prelocated: self.prelocated.clone(),
            ..self.blank()
        }
    }

    /// The sum of it and some `others` of the same layout.
    pub fn plus(&self, others: &[Self]) -> Self {
        let runs = self.runs.iter().chain(others.iter().flat_map(|other| &other.runs));
        Self::new(self.layout.clone(), runs.cloned().collect())
    }

    /// Traces whose sum has the same rows in `range`, which lies within one partition. Each stored segment that lies wholly
    /// in the range is one of them, and comes with its place in the bucket: a name for rows that never change.
    pub fn split(&self, range: &Range<Key>) -> impl Iterator<Item = (Option<Extent>, Self)> {
        let entries = self.runs.iter().flat_map(|run| run.entries_within(range));
        entries.filter(|entry| entry.keeps(range.start.partition())).map(|entry| {
            let is_within = range.start <= entry.bounds.start && entry.bounds.end <= range.end;
            let run = Run { entries: vec![entry.clone()], size: entry.size, ..Run::default() };
            (
                entry.extent().filter(|_| is_within && !entry.is_negated),
                Self::new(self.layout.clone(), vec![Arc::new(run)]),
            )
        })
    }

    /// The same rows in a later layout of their arrangement.
    pub fn in_layout(self, layout: Arc<Layout>) -> Self {
        Self { layout, ..self }
    }

    /// The same rows with the opposite weights. Any sums stay as they are.
    pub fn negated(&self) -> Self {
        Self { runs: self.runs.iter().map(|run| Arc::new(run.negated())).collect(), ..self.blank() }
    }

    /// Places that cut `range`, which lies in one partition, into parts of about `rows` rows, in order. They are bounds of
    /// segments, so nothing is read.
    pub fn cuts(&self, range: &Range<Key>, rows: usize) -> Vec<Key> {
        let (mut entries, mut so_far) = (Vec::from_iter(self.entries_starting_in(range)), 0);
        entries.sort_by_key(|entry| &entry.bounds.start);
        let is_cut = |entry: &&Entry| {
            let is_full = so_far >= rows;
            so_far = if is_full { 0 } else { so_far } + entry.size.rows as usize;
            is_full
        };
        entries.into_iter().filter(is_cut).map(|entry| entry.bounds.start.clone()).collect()
    }

    /// About how many rows its runs have in a `range` of one partition, if that spans many segments. Nothing is read.
    pub fn rows_within(&self, range: &Range<Key>) -> usize {
        self.entries_starting_in(range).map(|entry| entry.size.rows as usize).sum()
    }

    /// What the stored segments that lie wholly in `range` would take in memory. Nothing is read.
    pub fn bytes_within(&self, range: &Range<Key>) -> usize {
        let entries = self.runs.iter().flat_map(|run| run.entries_within(range));
        let within = entries.filter(|entry| range.start <= entry.bounds.start && entry.bounds.end <= range.end);
        within.map(|entry| entry.size.bytes_in(&self.layout) as usize).sum()
    }

    fn entries_starting_in(&self, range: &Range<Key>) -> impl Iterator<Item = &Entry> {
        let entries = self.runs.iter().flat_map(|run| run.entries_within(range));
        entries
            .filter(|entry| entry.bounds.start > range.start && entry.bounds.end.partition() == range.start.partition())
    }

    /// A trace of the same layout, without runs.
    pub fn blank(&self) -> Self {
        Self::empty(self.layout.clone())
    }

    /// Whether it has no runs. It may also hold nothing because its runs cancel.
    pub fn is_blank(&self) -> bool {
        self.runs.is_empty()
    }

    /// Whether the two have the very same runs, and so the same rows. Two with the same rows may still differ in that.
    pub fn is_same(&self, other: &Self) -> bool {
        self.layout == other.layout && self.runs.iter().map(Arc::as_ptr).eq(other.runs.iter().map(Arc::as_ptr))
    }

    /// Its name.
    pub fn downgrade(&self) -> WeakTrace {
        WeakTrace { layout: self.layout.clone(), runs: self.runs.iter().map(Arc::downgrade).collect() }
    }

    /// Two traces that add up to it. The second has its smallest runs, with `max_rows` at most, and never the largest.
    pub fn split_off_smallest(&self, max_rows: u64) -> [Self; 2] {
        let (mut small, mut rows) = (self.runs.clone(), 0);
        small.sort_by_key(|run| run.size.rows);
        let fits = |run: &&Arc<Run>| {
            rows += run.size.rows;
            rows <= max_rows
        };
        let count = small.iter().take(small.len().saturating_sub(1)).take_while(fits).count();
        [small.split_off(count), small].map(|runs| Self::new(self.layout.clone(), runs))
    }

    /// Its one block, if that is all of it and is in memory.
    pub(crate) fn as_block(&self) -> Option<&Block> {
        let [run] = &self.runs[..] else { return None };
        if let [Entry { place: Place::Memory(block), .. }] = &run.entries[..] { Some(block) } else { None }
    }

    /// The objects that its stored rows lie in, or are listed in.
    pub fn objects(&self) -> impl Iterator<Item = ObjectName> {
        self.extents().map(|extent| extent.object)
    }

    /// The parts of those objects that it needs.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        let blocks = self.runs.iter().flat_map(|run| &run.entries).filter_map(Entry::extent);
        blocks.chain(self.runs.iter().filter_map(|run| Some(run.listed.get()?.0.listing)))
    }

    /// About how many rows its runs hold, whatever their weights.
    pub fn stored_rows(&self) -> u64 {
        self.runs.iter().map(|run| run.size.rows).sum()
    }

    /// What its stored runs take up in the bucket.
    pub fn bytes_in_bucket(&self) -> u64 {
        self.runs.iter().flat_map(|run| &run.entries).filter_map(|entry| entry.extent()).map(|extent| extent.len).sum()
    }

    /// About what its weights add up to.
    pub fn net_rows(&self) -> u64 {
        self.runs.iter().map(|run| run.size.net_rows).fold(0, i64::wrapping_add).max(0) as u64
    }

    /// About what its rows would take in memory.
    pub fn unpacked_bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.size.bytes_in(&self.layout)).sum()
    }

    /// What its average row would take in memory; one byte at least.
    pub fn row_bytes(&self) -> usize {
        self.unpacked_bytes().div_ceil(self.stored_rows().max(1)).max(1) as usize
    }

    /// About how many of its rows make up `bytes`; one at least.
    pub fn rows_in(&self, bytes: usize) -> usize {
        (bytes / self.row_bytes()).max(1)
    }

    /// A key that none is above, in any partition; or none if it is blank. No stored rows are read.
    pub fn highest_key(&self) -> Option<Key> {
        self.runs.iter().filter_map(|run| run.highest(&self.layout)).max()
    }
}
