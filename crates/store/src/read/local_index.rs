//! A local secondary index: some columns of one worker's stored rows, found by a key that they are not stored by.
//!
//! It is a cache, derived from immutable segments and found again only by their extents. A *fragment* has a copy of the rows of some
//! segments, in the order of their keys' hashes, in small blocks on the worker's own disk. Nothing of it is committed, uploaded or sent.
//!
//! > **Invariant.** The rows that [`LocalIndex::split`] finds in fragments, and those of the trace that it leaves to be scanned, are
//! > the rows of the trace that it was given.
//!
//! That holds for any trace and any set of fragments, as each copied row names its segment and its partition. A segment that has
//! been merged away, or a partition that has moved, is just no longer asked for. A fragment that can't be read is only a cache miss.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int32Array, NullArray, UInt32Array};
use arrow::datatypes::Int32Type;
use parking_lot::Mutex;
use seamline_core::{Changes, Extent, ObjectName, Partition, Result, batches};

use crate::block::{Pick, unpack};
use crate::segment::{Part, Stored};
use crate::storage::disk::Spared;
use crate::storage::store::Access;
use crate::trace::run::{Entry, Run};
use crate::{Block, Key, Layout, Sorted, Store, Trace};

/// The hash of a key. In a fragment's blocks it takes the place of the partition.
pub type KeyHash = Partition;

/// The most rows in a block of a fragment, and about the most bytes that they take once unpacked. Such a block is only ever read
/// for a key, so it is a page or two.
const BLOCK_ROWS: usize = 1024;
const BLOCK_BYTES: usize = 48 << 10;

/// The fragments for one key of the arrangements of one layout.
pub struct LocalIndex {
    layout: Arc<Layout>,
    /// For each segment that has been copied: where, and its number there.
    segments: Mutex<foldhash::HashMap<Extent, (Arc<Fragment>, usize)>>,
}

struct Fragment {
    /// The arrangement's columns that it has, which rise.
    columns: Vec<usize>,
    /// Those, and then the number of each row's segment, and its partition.
    layout: Layout,
    segment_count: usize,
    object: ObjectName,
    blocks: Vec<Handle>,
    is_lost: AtomicBool,
    _spared: Spared,
}

struct Handle {
    /// The hashes of the block's rows, from the first to one past the last.
    hashes: Range<KeyHash>,
    /// Where it ends in its object, in bytes.
    end: u64,
    checksum: u32,
}

/// The part of a trace, within a range, that one fragment has.
pub struct Indexed<'a> {
    fragment: Arc<Fragment>,
    trace: &'a Trace,
    range: &'a Range<Key>,
    /// For each of the fragment's segments, the trace's entry, if it has one.
    entries: Vec<Option<&'a Entry>>,
}

/// A segment that is yet to be copied.
#[derive(Clone, Copy)]
pub struct Unindexed {
    segment: Stored,
    /// How many rows it has.
    pub rows: u64,
    /// What those take in memory, with all their columns.
    pub unpacked_bytes: u64,
}

impl LocalIndex {
    /// An empty one.
    pub fn new(layout: Arc<Layout>) -> Self {
        Self { layout, segments: Mutex::default() }
    }

    /// The shape of the rows that it is on.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// The hash of each of some `keys`. It is never [`KeyHash::MAX`].
    pub fn hashes(keys: &Changes) -> Vec<KeyHash> {
        let types = Vec::from_iter(keys.columns.iter().map(|column| column.data_type().clone()));
        Layout::new(types, &Vec::from_iter(0..keys.columns.len()), &[]).partitions(keys, KeyHash::MAX.into())
    }

    /// The parts of `trace` within `range` whose `columns` are in fragments, and a trace with the rest of that range.
    pub fn split<'a>(&self, trace: &'a Trace, range: &'a Range<Key>, columns: &[usize]) -> (Vec<Indexed<'a>>, Trace) {
        let (segments, mut found) = (self.segments.lock(), BTreeMap::new());
        let mut is_indexed = |entry: &'a Entry| {
            // A copy knows only its partition, and so not on which side it lies of a cut within one.
            let is_cut = range.start > entry.bounds.start && !range.start.is_start()
                || range.end < entry.bounds.end && !range.end.is_start();
            let known = entry.extent().and_then(|extent| segments.get(&extent));
            let Some((fragment, number)) = known.filter(|(it, _)| !is_cut && !entry.is_negated && it.has(columns))
            else {
                return false;
            };
            let new =
                || Indexed { fragment: fragment.clone(), trace, range, entries: vec![None; fragment.segment_count] };
            let place = &mut found.entry(fragment.object).or_insert_with(new).entries[*number];
            // A trace may list a segment twice.
            place.is_none() && place.replace(entry).is_none()
        };
        let rest = trace.with_entries(range, |entry| !is_indexed(entry));
        (found.into_values().collect(), rest)
    }

    /// Forgets all segments but those of `traces`. Returns those of them whose `columns` it lacks, the largest runs' first; and whether
    /// any fragment has been lost since the last call.
    pub fn follow(&self, traces: &[Trace], columns: &[usize]) -> (Vec<Unindexed>, bool) {
        let mut runs = Vec::from_iter(traces.iter().flat_map(|trace| &trace.runs));
        runs.sort_by_key(|run| std::cmp::Reverse(run.size.rows));
        let (mut segments, mut lacking) = (self.segments.lock(), Vec::new());
        let mut known = std::mem::take(&mut *segments);
        let has_lost = known.values().any(|(fragment, _)| fragment.is_lost.load(Relaxed));
        for (entry, segment) in runs.iter().flat_map(|run| &run.entries).filter_map(|it| Some((it, it.segment()?))) {
            let copy = known.remove_entry(&segment.extent);
            segments.extend(copy.filter(|(_, (fragment, _))| !fragment.is_lost.load(Relaxed)));
            if !segments.get(&segment.extent).is_some_and(|(fragment, _)| fragment.has(columns)) {
                let (rows, unpacked_bytes) = (entry.size.rows, entry.size.bytes_in(&self.layout));
                lacking.push(Unindexed { segment, rows, unpacked_bytes });
            }
        }
        (lacking, has_lost)
    }

    /// Copies the `columns` of the first of some `segments` into a new fragment: one at least, and about `max_bytes` once unpacked.
    /// Returns how many it has taken. `hash` is given rows with those columns, and leaves out the ones whose key equals none.
    pub async fn add(
        &self,
        store: &Store,
        segments: &[Unindexed],
        (columns, max_bytes): (&[usize], usize),
        hash: impl Fn(&Changes) -> Result<Vec<Option<KeyHash>>>,
    ) -> Result<usize> {
        let (mut parts, mut hashes, mut bytes) = (Vec::new(), Vec::new(), 0);
        while let Some(next) = segments.get(parts.len()).filter(|_| bytes <= max_bytes) {
            let (partitions, rows) = self.read(store, next.segment, columns).await?;
            hashes.extend(hash(&rows)?);
            let mut copy = rows.project(columns);
            copy.columns.push(Arc::new(Int32Array::from_value(parts.len() as i32, rows.len())));
            copy.columns.push(Arc::new(Int32Array::from_iter_values(partitions.into_iter().map(i32::from))));
            bytes += copy.bytes();
            parts.push(copy);
            tokio::task::yield_now().await;
        }
        let (segment_count, rows, order) = (parts.len(), Changes::concat(&{ parts }), by_hash(&hashes));

        let (mut blocks, mut object) = (Vec::new(), Vec::new());
        for some in order.chunks((BLOCK_BYTES * rows.len() / bytes.max(1)).clamp(1, BLOCK_ROWS)) {
            let its_hashes = some.iter().filter_map(|&row| hashes[row as usize]).collect();
            let block = Block::pack(&Sorted::trusted(its_hashes, rows.take(&UInt32Array::from(some.to_vec()))));
            object.extend_from_slice(block.bytes());
            let (end, checksum) = (object.len() as u64, crc32fast::hash(block.bytes()));
            blocks.push(Handle { hashes: block.span(), end, checksum });
            seamline_core::cancel::checkpoint(block.unpacked_bytes());
        }
        let layout = Layout::new(rows.columns.iter().map(|it| it.data_type().clone()).collect(), &[], &[]);
        let (name, _spared) = store.disk.new_local_object();
        let (columns, is_lost) = (columns.to_vec(), false.into());
        let fragment = Arc::new(Fragment { columns, layout, segment_count, object: name, blocks, is_lost, _spared });
        store.keep_local(name, object.into(), (0..fragment.blocks.len()).map(|block| fragment.extent(block))).await?;
        let numbered = segments[..segment_count].iter().enumerate();
        self.segments.lock().extend(numbered.map(|(number, it)| (it.segment.extent, (fragment.clone(), number))));
        Ok(segment_count)
    }

    /// All rows of a segment, each with its partition.
    async fn read(&self, store: &Store, segment: Stored, columns: &[usize]) -> Result<(Vec<Partition>, Changes)> {
        let mut parts = store.parts(&[segment.root()], Access::Scan).await?;
        if let Part::Index(index) = parts[0].clone() {
            let blocks = Vec::from_iter((0..index.len()).map(|block| index.address(segment, block)));
            parts = store.parts(&blocks, Access::BulkScan).await?;
        }
        let pick = |part| {
            let Part::Block(block) = part else { unreachable!("an index leads only to blocks") };
            let ranges = block.partitions().map(|(partition, rows)| (partition, rows.start as u32..rows.end as u32));
            Pick { ranges: ranges.collect(), block: block.padded(&self.layout) }
        };
        Ok(unpack(&self.layout, &Vec::from_iter(parts.into_iter().map(pick)), Some(columns)))
    }
}

/// The rows that have `hashes`, in the order of those: a counting sort.
fn by_hash(hashes: &[Option<KeyHash>]) -> Vec<u32> {
    let mut starts = vec![0; usize::from(KeyHash::MAX) + 1];
    hashes.iter().flatten().for_each(|&hash| starts[usize::from(hash)] += 1);
    let len = starts.iter_mut().fold(0, |before: u32, count| before + std::mem::replace(count, before));
    let mut order = vec![0; len as usize];
    for (row, hash) in (0..).zip(hashes).filter_map(|(row, hash)| Some((row, usize::from((*hash)?)))) {
        order[starts[hash] as usize] = row;
        starts[hash] += 1;
    }
    order
}

impl Fragment {
    fn has(&self, columns: &[usize]) -> bool {
        !self.is_lost.load(Relaxed) && columns.iter().all(|column| self.columns.contains(column))
    }

    fn extent(&self, block: usize) -> Extent {
        let (offset, Handle { end, checksum, .. }) =
            (block.checked_sub(1).map_or(0, |before| self.blocks[before].end), &self.blocks[block]);
        Extent { object: self.object, offset, len: end - offset, checksum: *checksum }
    }
}

impl Indexed<'_> {
    /// The rows whose keys have some `hashes`, which rise, in batches of about `batch_bytes`. Only the `columns` that it was found for are
    /// there, and the others have the type `Null`. `None` if the fragment is lost: its [`Self::trace`] must then be scanned.
    pub async fn rows<'b>(
        &'b self,
        store: &Store,
        hashes: &[KeyHash],
        (columns, batch_bytes): (&'b [usize], usize),
    ) -> Option<impl Iterator<Item = Changes> + use<'b>> {
        let (fragment, mut wanted) = (&*self.fragment, Vec::new());
        for &hash in hashes {
            let first = fragment.blocks.partition_point(|block| block.hashes.end <= hash);
            let blocks = first..fragment.blocks.partition_point(|block| block.hashes.start <= hash);
            wanted.extend(blocks.start.max(wanted.last().map_or(0, |last| last + 1))..blocks.end);
        }
        let extents = Vec::from_iter(wanted.into_iter().map(|block| fragment.extent(block)));
        let Some(blocks) = store.local_blocks(&extents).await else {
            fragment.is_lost.store(true, Relaxed);
            return None;
        };
        let pick = |block: Block| {
            let matches = block.partitions().filter(|(hash, _)| hashes.binary_search(hash).is_ok());
            let ranges = Vec::from_iter(matches.map(|(hash, rows)| (hash, rows.start as u32..rows.end as u32)));
            (!ranges.is_empty()).then_some(Pick { block, ranges })
        };
        let picks = Vec::from_iter(blocks.into_iter().filter_map(pick));
        let batches = Vec::from_iter(batches::cut(picks.iter().map(Pick::bytes), batch_bytes));
        Some(batches.into_iter().map(move |some| self.unpack(&picks[some], columns)))
    }

    /// Its segments themselves.
    pub fn trace(&self) -> Trace {
        self.trace.with_entries(self.range, |entry| self.entries.iter().flatten().any(|&own| std::ptr::eq(own, entry)))
    }

    fn unpack(&self, picks: &[Pick<KeyHash>], columns: &[usize]) -> Changes {
        let Fragment { columns: copied, layout, .. } = &*self.fragment;
        let place = |column: &usize| copied.binary_search(column).ok().filter(|_| columns.contains(column));
        let origins = [copied.len(), copied.len() + 1];
        let (_, rows) = unpack(layout, picks, Some(&Vec::from_iter(columns.iter().filter_map(place).chain(origins))));
        let [segments, partitions] = origins.map(|column| rows.columns[column].as_primitive::<Int32Type>().values());
        let Range { start, end } = self.range;
        let (first, end) = (start.partition(), u32::from(end.partition()) + u32::from(!end.is_start()));
        let is_wanted = |(&segment, &partition): (&i32, &i32)| {
            let is_within = (first.into()..end).contains(&(partition as u32));
            is_within && self.entries[segment as usize].is_some_and(|entry| entry.keeps(partition as Partition))
        };
        let keep = BooleanArray::from_iter(segments.iter().zip(partitions).map(is_wanted));
        let absent: ArrayRef = Arc::new(NullArray::new(rows.len()));
        let column = |column| place(&column).map_or(&absent, |place| &rows.columns[place]).clone();
        let columns = (0..self.trace.layout.types().len()).map(column).collect();
        Changes { columns, weights: rows.weights.clone() }.filter(&keep)
    }
}

impl Trace {
    /// The trace whose rows within `range` are those of the entries that are to be `kept`. It holds no objects.
    fn with_entries<'a>(&'a self, range: &Range<Key>, mut kept: impl FnMut(&'a Entry) -> bool) -> Self {
        let narrow = |run: &'a Arc<Run>| {
            let within = run.entries_within(range);
            let entries = Vec::from_iter(within.iter().filter(|entry| kept(entry)));
            let narrowed = || {
                let size = entries.iter().map(|entry| entry.size).sum();
                Arc::new(Run { entries: entries.iter().copied().cloned().collect(), size, ..Run::default() })
            };
            (!entries.is_empty()).then(|| if entries.len() == within.len() { run.clone() } else { narrowed() })
        };
        Self::new(self.layout.clone(), self.runs.iter().filter_map(narrow).collect())
    }

    /// Whether the two have the same runs, or runs that list the same stored rows.
    pub fn has_same_segments(&self, other: &Self) -> bool {
        let is_same = |(a, b): (&Entry, &Entry)| {
            a.extent().is_some() && (a.extent(), a.is_negated, &a.kept) == (b.extent(), b.is_negated, &b.kept)
        };
        let is_same_run = |(a, b): (&Arc<Run>, &Arc<Run>)| {
            Arc::ptr_eq(a, b) || a.entries.len() == b.entries.len() && a.entries.iter().zip(&b.entries).all(is_same)
        };
        self.layout == other.layout
            && self.runs.len() == other.runs.len()
            && self.runs.iter().zip(&other.runs).all(is_same_run)
    }
}
