//! A run: an immutable, sorted, added-up sequence of rows, in one block in memory or in any number of stored segments.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};

use seamline_core::{Extent, ObjectName, Partition};
use serde::{Deserialize, Serialize};

use crate::block::Size;
use crate::segment::{Segment, Stored};
use crate::{Block, Key, Layout};

/// A bucket is slow to answer, but answers many requests at once.
pub(crate) const FETCHES_AT_ONCE: usize = 32;
/// The bytes of a key that a segment's bound keeps in any case.
const MIN_BOUND_BYTES: usize = 64;

/// While a copy of this is alive, its worker reports the object as held, and the collector spares it.
pub(crate) type Hold = Arc<ObjectName>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Run {
    #[serde(with = "super::front_coding")]
    pub entries: Vec<Entry>,
    /// After partitions have moved, this is an estimate.
    pub size: Size,
    /// No key is higher, partitions aside. It is kept only for stored runs, where finding it would need a read.
    pub highest: Option<Key>,
    /// The greatest [`Block::max_sum`]. It too is kept only for stored runs. Those that lack the field have no sums.
    #[serde(default)]
    pub max_sum: u64,
    /// Its layer, unless that is named after its own first segment.
    pub layer: Option<Layer>,
    /// The objects that the blocks lie in, with their whole sizes.
    pub objects: Vec<(ObjectName, u64)>,
    #[serde(skip)]
    pub holds: Vec<Hold>,
    /// Where all this is written down, once a manifest has found it too long to repeat.
    #[serde(skip)]
    pub listed: OnceLock<(Listed, Hold)>,
    /// See [`Self::unheld`].
    #[serde(skip)]
    pub unheld: OnceLock<Arc<Run>>,
    /// While it is being written, as much of the place of its last row as tells it from the next.
    #[serde(skip)]
    pub last_row: Option<Key>,
}

/// Names the runs that were written as one sorted sequence, by the object and the offset of the first segment.
///
/// A large merge writes a run for each slice of the keys, so that no run's list of segments grows with the state. A lookup
/// visits one run of each layer, so layers are what compaction counts and merges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Layer(ObjectName, u64);

/// A merge of some layers that is under way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Merge {
    /// One at least. Their runs are what is left to do.
    pub inputs: Vec<Layer>,
    /// The layer that it is writing, once it has written any rows.
    pub output: Option<Layer>,
    pub is_small: bool,
    /// Whether a task is working on a slice of it.
    #[serde(skip)]
    pub is_claimed: bool,
}

impl Merge {
    /// Tells it from the arrangement's other merges.
    pub fn id(&self) -> Layer {
        self.inputs[0]
    }

    pub fn involves(&self, layer: Layer) -> bool {
        self.inputs.contains(&layer) || self.output == Some(layer)
    }

    pub fn rows_left(&self, runs: &[Arc<Run>]) -> u64 {
        runs.iter().filter(|run| self.inputs.contains(&run.layer())).map(|run| run.size.rows).sum()
    }
}

/// A run's place in a *listing*, which is an object that holds a list of runs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub listing: Extent,
    pub index: usize,
}

/// What is known of a segment, or of a block in memory, without reading it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// Its rows lie within, and those of the run's other segments outside.
    pub bounds: Range<Key>,
    pub place: Place,
    /// The size of all its rows, even if only some are `kept`.
    pub size: Size,
    /// Once the segment has been split between workers: the partitions whose rows are part of this run. Each partition is
    /// in just one of the entries that it was split into, so their number has a bound, however often partitions move.
    pub kept: Option<BTreeSet<Partition>>,
    /// Whether its rows count with the opposite of their stored weights. Only a backlog has such segments.
    pub is_negated: bool,
    /// The leading bytes that [its stored form](super::front_coding) leaves out of each bound. In memory there are none.
    #[serde(default)]
    pub elided: (usize, usize),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Place {
    Memory(Block),
    Stored(Stored),
}

impl Entry {
    fn new(bounds: Range<Key>, place: Place, size: Size) -> Self {
        Self { bounds, place, size, kept: None, is_negated: false, elided: (0, 0) }
    }

    /// One of its blocks, as a reader of `layout` is to see it.
    #[inline]
    pub fn view(&self, layout: &Layout, block: Block) -> Block {
        if self.is_negated { block.negated() } else { block }.padded(layout)
    }

    pub fn segment(&self) -> Option<Stored> {
        match self.place {
            Place::Memory(_) => None,
            Place::Stored(segment) => Some(segment),
        }
    }

    pub fn extent(&self) -> Option<Extent> {
        self.segment().map(|segment| segment.extent)
    }

    /// Whether its rows in this partition, if there are any, are part of its run.
    pub fn keeps(&self, partition: Partition) -> bool {
        self.kept.as_ref().is_none_or(|kept| kept.contains(&partition))
    }

    /// Those of `partitions` that it may have rows in.
    pub fn reached(&self, partitions: &BTreeSet<Partition>) -> impl Iterator<Item = Partition> {
        let span = self.bounds.start.partition()..=self.bounds.end.partition();
        partitions.range(span).copied().filter(|&partition| self.keeps(partition))
    }

    /// Whether the two were split from one entry.
    fn complements(&self, other: &Self) -> bool {
        let are_disjoint = self.kept.as_ref().zip(other.kept.as_ref()).is_some_and(|(a, b)| a.is_disjoint(b));
        are_disjoint && (self.extent(), self.is_negated) == (other.extent(), other.is_negated)
    }
}

impl Run {
    pub fn in_memory(block: Block) -> Self {
        let (size, partitions) = (block.size(), block.span());
        let bounds = Key::start_of(partitions.start)..Key::start_of(partitions.end);
        let entry = Entry::new(bounds, Place::Memory(block), size);
        Self { entries: vec![entry], size, ..Self::default() }
    }

    /// Adds a segment, which has been `stored`.
    ///
    /// Bounds are in every manifest, so they are cut short; but never so short that they fail to tell two neighbours apart.
    /// The first `distinct_bytes` of its rows' places must be enough for that, on either side.
    pub fn push(&mut self, layout: &Layout, segment: Segment, stored: Stored, distinct_bytes: usize) {
        let [first, last] = segment.ends(layout, distinct_bytes.max(MIN_BOUND_BYTES));
        let Segment { size, highest, max_sum, .. } = segment;
        let mut bounds = first.lower_bound(MIN_BOUND_BYTES)..last.upper_bound(MIN_BOUND_BYTES);
        if let Some((before, its_last)) = self.entries.last_mut().zip(self.last_row.as_ref()) {
            let len = its_last.bytes_to_tell_from(&first).max(MIN_BOUND_BYTES);
            (before.bounds.end, bounds.start) = (its_last.upper_bound(len), first.lower_bound(len));
            before.bounds.end.share_with(&before.bounds.start);
            bounds.start.share_with(&before.bounds.end);
        }
        self.entries.push(Entry::new(bounds, Place::Stored(stored), size));
        self.size += size;
        self.highest = self.highest.take().max(highest);
        self.max_sum = self.max_sum.max(max_sum);
        self.last_row = Some(last);
    }

    /// A copy that keeps no objects from the collector.
    pub fn unheld(&self) -> Arc<Self> {
        let Self { entries, size, highest, layer, objects, .. } = self;
        let copy = || Self {
            entries: entries.clone(),
            size: *size,
            highest: highest.clone(),
            max_sum: self.max_sum,
            layer: *layer,
            objects: objects.clone(),
            ..Self::default()
        };
        self.unheld.get_or_init(|| Arc::new(copy())).clone()
    }

    /// The same rows with the opposite weights. No stored rows are read.
    pub fn negated(&self) -> Self {
        if let [Entry { place: Place::Memory(block), .. }] = &self.entries[..] {
            return Self::in_memory(block.negated());
        }
        let negate =
            |entry: &Entry| Entry { size: entry.size.negated(), is_negated: !entry.is_negated, ..entry.clone() };
        let (entries, size) = (self.entries.iter().map(negate).collect(), self.size.negated());
        let (holds, objects) = (self.holds.clone(), self.objects.clone());
        Self { entries, size, max_sum: self.max_sum, holds, objects, ..Self::default() }
    }

    /// Whether it is in the bucket.
    pub fn is_stored(&self) -> bool {
        !self.objects.is_empty()
    }

    /// Where those of its segments are that lie in these `objects`.
    pub fn segments_in(&self, objects: &BTreeSet<ObjectName>) -> impl Iterator<Item = Extent> {
        let has_any = self.objects.iter().any(|(object, _)| objects.contains(object));
        self.entries
            .iter()
            .take_while(move |_| has_any)
            .filter_map(Entry::extent)
            .filter(|it| objects.contains(&it.object))
    }

    /// The layer of a stored run.
    pub fn layer(&self) -> Layer {
        let first = || self.entries[0].extent().map(|it| Layer(it.object, it.offset)).expect("a stored run");
        self.layer.unwrap_or_else(first)
    }

    /// Some adjacent segments of a stored run, unless there are none.
    pub fn slice(self: &Arc<Self>, segments: Range<usize>) -> Option<Arc<Self>> {
        if segments.len() == self.entries.len() {
            return Some(self.clone());
        }
        let (entries, mut size) = (self.entries[segments].to_vec(), Size::default());
        entries.iter().for_each(|entry| size += entry.size);
        // Less than all, if partitions have gone.
        let share = self.size.rows as f64 / self.entries.iter().map(|entry| entry.size.rows).sum::<u64>() as f64;
        self.with_entries(entries, size, share).map(Arc::new)
    }

    pub fn packed_bytes(&self) -> u64 {
        let bytes = |entry: &Entry| match &entry.place {
            Place::Memory(block) => block.bytes().len() as u64,
            Place::Stored(segment) => segment.extent.len,
        };
        self.entries.iter().map(bytes).sum()
    }

    pub fn highest(&self, layout: &Layout) -> Option<Key> {
        match &self.entries[..] {
            [Entry { place: Place::Memory(block), .. }] => block.clone().padded(layout).highest_key(layout),
            _ => self.highest.clone(),
        }
    }

    pub fn max_sum(&self, layout: &Layout) -> u64 {
        match &self.entries[..] {
            [Entry { place: Place::Memory(block), .. }] => block.max_sum(layout),
            _ => self.max_sum,
        }
    }

    /// About how many rows it has in each partition that it reaches.
    pub fn density(&self) -> f64 {
        let Some((first, last)) = self.entries.first().zip(self.entries.last()) else { return 0.0 };
        self.size.rows as f64 / f64::from(last.bounds.end.partition() - first.bounds.start.partition()).max(1.0)
    }

    /// From the first partition that it may have rows in to the last.
    pub fn span(&self) -> Option<RangeInclusive<Partition>> {
        let (first, last) = self.entries.first().zip(self.entries.last())?;
        let start = first.kept.as_ref().and_then(BTreeSet::first).copied().unwrap_or(first.bounds.start.partition());
        Some(start..=last.kept.as_ref().and_then(BTreeSet::last).copied().unwrap_or(last.bounds.end.partition()))
    }

    pub fn entries_within(&self, range: &Range<Key>) -> &[Entry] {
        let entries = &self.entries[self.entries.partition_point(|entry| entry.bounds.end <= range.start)..];
        &entries[..entries.partition_point(|entry| entry.bounds.start < range.end)]
    }

    /// What a new owner of the partitions `kept` takes over of a stored run, whose old owner `had` those and maybe
    /// others. No rows are read.
    pub fn restricted_to(&self, kept: &BTreeSet<Partition>, had: &BTreeSet<Partition>) -> Option<Self> {
        if kept.len() == had.len() {
            let entries = self.entries.iter().filter(|entry| entry.reached(kept).next().is_some());
            return self.with_entries(entries.cloned().collect(), self.size, 1.0);
        }
        let (mut entries, mut kept_count, mut had_count) = (Vec::new(), 0, 0);
        for entry in &self.entries {
            let (ours, all) = (BTreeSet::from_iter(entry.reached(kept)), entry.reached(had).count());
            (kept_count, had_count) = (kept_count + ours.len(), had_count + all);
            if !ours.is_empty() {
                let kept = if ours.len() < all { Some(ours) } else { entry.kept.clone() };
                entries.push(Entry { kept, ..entry.clone() });
            }
        }
        self.with_entries(entries, self.size, kept_count as f64 / had_count as f64)
    }

    /// Adds an inherited run to a worker's others, joined with those that were split from the same run. So a worker lists
    /// each segment once, through however many owners its parts have come.
    ///
    /// Only a run that a boundary has cut is compared with the others. A layer has few of those, however many runs it has.
    pub fn inherit(mut self, runs: &mut Vec<Arc<Self>>) {
        let is_cut = self.entries.iter().any(|entry| entry.kept.is_some());
        while is_cut
            && let Some((at, joined)) = runs.iter().enumerate().find_map(|(at, it)| Some((at, self.joined(it)?)))
        {
            runs.remove(at);
            self = joined;
        }
        runs.push(Arc::new(self));
    }

    /// The sum of two stored runs, if they share segments and were split from one run.
    fn joined(&self, other: &Self) -> Option<Self> {
        let in_other = |entry: &Entry| other.entries_within(&entry.bounds);
        let mut overlaps =
            self.entries.iter().flat_map(|it| in_other(it).iter().map(move |theirs| (it, theirs))).peekable();
        if self.layer() != other.layer() || overlaps.peek().is_none() || !overlaps.all(|(a, b)| a.complements(b)) {
            return None;
        }
        let mut entries = [&self.entries[..], &other.entries].concat();
        entries.sort_by(|a, b| a.bounds.start.cmp(&b.bounds.start));
        entries.dedup_by(|later, first| {
            let is_same = later.extent() == first.extent();
            first.kept.iter_mut().filter(|_| is_same).for_each(|kept| kept.extend(later.kept.iter().flatten()));
            is_same
        });
        let mut size = self.size;
        size += other.size;
        Some(Self {
            entries,
            size,
            highest: self.highest.clone().max(other.highest.clone()),
            max_sum: self.max_sum.max(other.max_sum),
            layer: self.layer.and(other.layer),
            objects: Vec::from_iter(BTreeSet::from_iter(self.objects.iter().chain(&other.objects).copied())),
            holds: Vec::from_iter(BTreeSet::from_iter(self.holds.iter().chain(&other.holds).cloned())),
            ..Self::default()
        })
    }

    /// A run of the same layer with only some of the segments, if there are any, and about this `share` of `size`.
    fn with_entries(&self, entries: Vec<Entry>, size: Size, share: f64) -> Option<Self> {
        let used: BTreeSet<_> = entries.iter().filter_map(Entry::extent).map(|extent| extent.object).collect();
        let scaled = |count: u64| (count as f64 * share).ceil() as u64;
        let keeps_name = entries.first()?.extent() == self.entries[0].extent();
        Some(Self {
            size: Size {
                rows: scaled(size.rows),
                unpacked_bytes: scaled(size.unpacked_bytes),
                columns: size.columns,
                net_rows: (size.net_rows as f64 * share).round() as i64,
                retractions: scaled(size.retractions),
            },
            highest: self.highest.clone(),
            max_sum: self.max_sum,
            layer: if keeps_name { self.layer } else { Some(self.layer()) },
            objects: self.objects.iter().copied().filter(|(name, _)| used.contains(name)).collect(),
            holds: self.holds.iter().filter(|hold| used.contains(hold)).cloned().collect(),
            entries,
            ..Self::default()
        })
    }
}
