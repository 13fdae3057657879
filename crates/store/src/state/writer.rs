//! Writes runs. Many small ones share an object and a large one spans several, so the number of objects follows the
//! bytes written and not the number of arrangements. Only [vital](crate::Layout::vital) runs are kept apart from the others.
//!
//! All workers get the same shares of the same changes, so their merges fall due in the same second. Lest they fill the
//! bucket's queues together, a merge uploads one object at a time, and none while a commit waits for its worker. Nor does a
//! backfill begin one then, if the two would share a link. Commits may overlap without a gap, so each waits for one at most.
//!
//! The flush, each lane of merges and each shard of a shipment has a writer. Ordinary pages are small, and only as many are
//! packed at once as there are threads. A page of very wide rows has no such bound, so those take turns within
//! [`Holder::Writers`]. Only a flush never waits: it frees memory, and commits wait for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use seamline_core::memory::{self, Holder, Queue, Turn};
use seamline_core::{Generation, ObjectName, Result, WorkerIndex};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::Sizes;
use super::fences::Fenced;
use super::fuel::Fuel;
use crate::block::unpack_to_repack;
use crate::bucket::seal;
use crate::format;
use crate::segment::Segment;
use crate::storage::write_behind::Urgency;
use crate::trace::run::{Hold, Run};
use crate::{Block, Cut, Key, Layout, Page, Pool, Store, Trace, joined, retry};

const UPLOADS_AT_ONCE: usize = 4;
/// The copies of a page while it is written: as it was read, unpacked, packed, and in its object.
const COPIES_PER_PAGE: usize = 4;
/// How long other writers wait for a large page, which may itself be waiting for fuel or for the bucket.
const LARGE_PAGE_LEASE: Duration = Duration::from_secs(1);
/// Rows that agree in this many bytes of their keys are *alike*, and are kept in one segment if they are few.
const ALIKE_BYTES: usize = 512;
/// How many times as large a segment may be for that.
const ALIKE_GROWTH: usize = 4;
/// A trace of up to a segment's bytes over this is read [whole](super::whole).
const SMALL_TRACE_DIVISOR: usize = 4;
/// One of up to a segment's bytes over this is merged at once by its writer, as a task of its own would cost a large part of that.
const TINY_TRACE_DIVISOR: usize = 128;

/// Why runs are written.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Errand {
    /// The next commit waits for it.
    Flush,
    /// Its runs are to be [ingested](super::ingest).
    Ingest,
    /// The same, by other workers. This one's caches get none of them.
    Ship,
    /// The same, by an epoch of this worker that waits for them.
    Spill,
    /// It runs as fast as its caller's threads allow.
    Merge,
    /// Its pages need [`Fuel`] or idle time.
    FueledMerge,
}

/// Rows that are to become one run.
#[derive(Clone)]
pub(super) struct Input {
    pub trace: Trace,
    pub range: Range<Key>,
    /// Whether keys will be looked up in the run often enough to pay for a Bloom filter.
    pub is_probed: bool,
    /// Whether the rows beyond [fences](super::fences) are dropped.
    pub is_truncated: bool,
}

impl From<Trace> for Input {
    fn from(trace: Trace) -> Self {
        Self { trace, range: Key::everything(), is_probed: true, is_truncated: false }
    }
}

/// The objects of one worker in one generation: their names, and which are still needed.
pub(super) struct Objects {
    pub store: Store,
    pub sizes: Sizes,
    /// The numbers of the checkpoints that have been taken, and whose manifests are not stored yet.
    pub checkpoints: watch::Sender<Range<usize>>,
    pub fuel: Arc<Fuel>,
    large_pages: Queue,
    names: Mutex<Names>,
    /// The objects of runs that have been stored since the last checkpoint.
    pub stored: Arc<Mutex<Vec<ObjectName>>>,
}

struct Names {
    next: ObjectName,
    holds: Vec<Weak<ObjectName>>,
}

impl Names {
    fn hold(&mut self, name: ObjectName) -> Hold {
        let hold = Arc::new(name);
        self.holds.push(Arc::downgrade(&hold));
        hold
    }
}

impl Objects {
    pub fn new(store: Store, generation: Generation, worker: WorkerIndex, sizes: Sizes, background: &Pool) -> Self {
        let next = ObjectName::new(generation, worker as u32, 0);
        Self {
            store,
            sizes,
            checkpoints: watch::Sender::new(0..0),
            fuel: Arc::new(Fuel::new(sizes.slice_bytes, background.clone())),
            large_pages: Queue::new(Holder::Writers.share(memory::limit()), LARGE_PAGE_LEASE),
            names: Mutex::new(Names { next, holds: Vec::new() }),
            stored: Arc::default(),
        }
    }

    pub fn hold(&self, name: ObjectName) -> Hold {
        self.names.lock().hold(name)
    }

    /// A copy of a stored run, of any worker, that holds its objects for this one.
    pub fn held_copy(&self, run: &Run) -> Arc<Run> {
        Arc::new(Run { holds: run.objects.iter().map(|&(name, _)| self.hold(name)).collect(), ..run.clone() })
    }

    /// A name is held from the moment that it is given out, so an object being written is never taken for an orphan.
    pub fn next_name(&self) -> Hold {
        let mut names = self.names.lock();
        let name = names.next;
        names.next.sequence += 1;
        names.hold(name)
    }

    /// Whether no name has been given out since `object`'s.
    pub fn is_newest(&self, object: ObjectName) -> bool {
        self.names.lock().next.sequence == object.sequence + 1
    }

    /// The objects that are held, and the first sequence number that is not yet given out.
    pub fn held(&self) -> (BTreeSet<ObjectName>, u64) {
        let mut names = self.names.lock();
        names.holds.retain(|hold| hold.strong_count() > 0);
        (names.holds.iter().filter_map(|hold| Some(*hold.upgrade()?)).collect(), names.next.sequence)
    }

    /// Stores the sum of each input as one run, or as none if it comes to nothing.
    pub async fn write_ranges(&self, store: &Store, parts: Vec<Input>, errand: Errand) -> Result<Vec<Option<Run>>> {
        let mut writer = self.writer(errand);
        let runs = writer.write(store, parts).await?;
        writer.finish().await.map(|()| runs)
    }

    pub fn writer(&self, errand: Errand) -> Writer<'_> {
        Writer {
            objects: self,
            errand,
            heats: false,
            expected_bytes: 0,
            open: Default::default(),
            lengths: BTreeMap::new(),
            uploads: JoinSet::new(),
        }
    }
}

/// Fills objects, and uploads them. Nothing that it has written may be read before [`Self::finish`].
pub(super) struct Writer<'a> {
    objects: &'a Objects,
    errand: Errand,
    /// Whether its objects are hot in the disk cache.
    heats: bool,
    /// About how much it has yet to write.
    expected_bytes: usize,
    /// The objects being filled: one for ordinary runs, and one for vital ones.
    open: [Option<(Hold, Vec<u8>)>; 2],
    lengths: BTreeMap<ObjectName, u64>,
    uploads: JoinSet<Result<()>>,
}

/// A page that is being merged.
struct Merging {
    /// The index of its run, and whether it ends that.
    index: usize,
    is_last: bool,
    bytes: usize,
    layout: Arc<Layout>,
    /// The length of the longer of its ends, which part its rows from all others.
    distinct_bytes: usize,
    task: BoxFuture<'static, Result<Option<Segment>>>,
}

impl Writer<'_> {
    /// See [`Objects::write_ranges`]. Pages are found in order, and then merged on all the threads of the caller's pool.
    pub async fn write(&mut self, store: &Store, parts: Vec<Input>) -> Result<Vec<Option<Run>>> {
        self.heats |= store.heats;
        let inputs = parts.iter().filter(|part| !part.range.is_empty()).flat_map(|part| &part.trace.runs);
        self.expected_bytes = inputs.map(|run| run.packed_bytes() as usize).sum();
        let (mut runs, mut merging) = (vec![Run::default(); parts.len()], VecDeque::new());
        let pool = Pool::current();
        let (threads, is_beyond_memory) = (pool.cores(), store.is_beyond_memory());
        let Sizes { block_bytes: segment_bytes, flush_bytes, paging, .. } = self.objects.sizes;
        let most = (3 * threads).min(flush_bytes as usize / segment_bytes).max(3);
        let is_large = |bytes, row_bytes| bytes > ALIKE_GROWTH * segment_bytes || row_bytes > segment_bytes / 2;
        for (index, Input { trace, mut range, is_probed, is_truncated }) in parts.into_iter().enumerate() {
            if range.is_empty() {
                continue;
            }
            let (is_whole, is_vital) = (range == Key::everything(), trace.layout.is_vital());
            let block_bytes = self.objects.sizes.packed_block_bytes;
            if let Some(block) = trace.as_block().filter(|it| is_whole && it.bytes().len() <= 2 * block_bytes) {
                let segment = Segment::of_block(&trace.layout, block.clone());
                segment.into_iter().for_each(|segment| self.append(&trace.layout, segment, &mut runs[index], 0));
                runs[index].last_row = None;
                self.close_object_if_full(is_vital).await?;
                continue;
            }
            if is_whole
                && !is_truncated
                && self.errand != Errand::FueledMerge
                && let bytes = trace.whole_bytes()
                && bytes <= segment_bytes / SMALL_TRACE_DIVISOR
            {
                let (picks, layout) = (retry(|| trace.whole(store)).await?, trace.layout.clone());
                let merge = async move {
                    Ok(Segment::pack(&layout, &unpack_to_repack(&layout, &picks), block_bytes, is_probed))
                };
                let task = if bytes <= segment_bytes / TINY_TRACE_DIVISOR { Box::pin(merge) } else { pool.run(merge) };
                merging.push_back(Merging {
                    index,
                    is_last: true,
                    bytes,
                    layout: trace.layout,
                    distinct_bytes: 0,
                    task,
                });
                while merging.len() >= most {
                    self.append_next(&mut merging, &mut runs).await?;
                }
                tokio::task::coop::consume_budget().await;
                continue;
            }
            let segment_rows = trace.rows_in(segment_bytes);
            let mut fenced = Fenced::default();
            while !range.is_empty() {
                // It is taken before the page is read, where the average row shows that it will be needed.
                let mut turn = Turn::default();
                if is_large(0, trace.row_bytes()) {
                    self.take_turn(&mut turn, trace.row_bytes()).await;
                }
                let page = Arc::new(retry(|| segment_page(store, &trace, &range, segment_rows)).await?);
                range.start = page.end.clone();
                let (layout, bytes) = (trace.layout.clone(), page.bytes());
                let distinct_bytes = page.start.len().max(page.end.len());
                let is_large = is_large(bytes, bytes / page.rows().max(1));
                if is_large {
                    self.take_turn(&mut turn, bytes).await;
                }
                let earlier = is_truncated.then(|| fenced.clone());
                if is_truncated && !range.is_empty() {
                    fenced.pass(&layout, &page);
                }
                let merge = move || match (&earlier, page.as_large_block()) {
                    (Some(fenced), _) => {
                        Segment::pack(&layout, &fenced.drop_rows(&layout, &page.sorted(None)), block_bytes, is_probed)
                    }
                    (None, Some(block)) => Segment::of_block(&layout, block.clone()),
                    (None, None) => Segment::pack(&layout, &page.to_repack(), block_bytes, is_probed),
                };
                let paged_layout = (is_beyond_memory && is_probed).then(|| trace.layout.clone());
                let merge = move || {
                    merge().map(|segment| paged_layout.iter().fold(segment, |it, layout| it.in_pages(layout, paging)))
                };
                let fuel = (self.errand == Errand::FueledMerge).then(|| self.objects.fuel.clone());
                let merge =
                    async move { if let Some(fuel) = fuel { fuel.burn(bytes, merge).await } else { Ok(merge()) } };
                let (task, layout) = (pool.run(merge), trace.layout.clone());
                merging.push_back(Merging { index, is_last: range.is_empty(), bytes, layout, distinct_bytes, task });
                // A large page is finished within its turn, so the next is not even read meanwhile.
                let max_bytes = if is_large { 0 } else { 2 * most * segment_bytes };
                while merging.len() >= most || merging.iter().map(|it| it.bytes).sum::<usize>() > max_bytes {
                    self.append_next(&mut merging, &mut runs).await?;
                }
                tokio::task::coop::consume_budget().await;
            }
        }
        while !merging.is_empty() {
            self.append_next(&mut merging, &mut runs).await?;
        }
        Ok(runs.into_iter().map(|run| self.finished(run)).collect())
    }

    /// Stores a block that has rows as a run of one segment, however large it is.
    pub async fn write_block(&mut self, layout: &Layout, block: Block) -> Result<Run> {
        self.heats |= self.objects.store.heats;
        let mut run = Run::default();
        self.append(layout, Segment::of_block(layout, block).expect("it has rows"), &mut run, 0);
        self.close_object_if_full(layout.is_vital()).await?;
        Ok(self.finished(Run { last_row: None, ..run }).expect("it has a segment"))
    }

    /// A run whose segments have all been appended, unless it has none.
    fn finished(&self, mut run: Run) -> Option<Run> {
        run.objects = run.holds.iter().map(|name| (**name, self.lengths[&**name])).collect();
        (!run.entries.is_empty()).then_some(run)
    }

    /// The vital object that is being filled, or else a new one, for documents to be appended to.
    pub fn vital_object(&mut self) -> &mut (Hold, Vec<u8>) {
        self.open[usize::from(true)].get_or_insert_with(|| (self.objects.next_name(), Vec::new()))
    }

    /// Waits until all that it has written is durable.
    pub async fn finish(mut self) -> Result<()> {
        self.close_object(false).await?;
        self.close_object(true).await?;
        self.wait_for_uploads(0).await
    }

    /// Waits until `turn` covers the writing of a large page of so many `bytes`.
    async fn take_turn(&self, turn: &mut Turn, bytes: usize) {
        if self.errand != Errand::Flush {
            self.objects.large_pages.grow(turn, COPIES_PER_PAGE * bytes).await;
        }
    }

    async fn append_next(&mut self, merging: &mut VecDeque<Merging>, runs: &mut [Run]) -> Result<()> {
        let Merging { index, is_last, layout, distinct_bytes, task, .. } =
            merging.pop_front().expect("a page being merged");
        if let Some(merged) = task.await? {
            self.append(&layout, merged, &mut runs[index], distinct_bytes);
        }
        // It may be as large as a row, and one writer may write thousands of runs.
        runs[index].last_row.take_if(|_| is_last);
        self.close_object_if_full(layout.is_vital()).await
    }

    async fn close_object_if_full(&mut self, is_vital: bool) -> Result<()> {
        let open = self.open[usize::from(is_vital)].as_ref();
        let is_full = open.is_some_and(|(_, bytes)| bytes.len() >= self.objects.sizes.object_bytes);
        if is_full { self.close_object(is_vital).await } else { Ok(()) }
    }

    fn append(&mut self, layout: &Layout, segment: Segment, run: &mut Run, distinct_bytes: usize) {
        let open = &mut self.open[usize::from(layout.is_vital())];
        let (object, bytes) = open.get_or_insert_with(|| (self.objects.next_name(), format::header(format::OBJECT)));
        // An object that grew by doubling would touch twice its size in fresh pages.
        let (size, object_bytes) = (segment.stored_bytes(), self.objects.sizes.object_bytes);
        if bytes.capacity() - bytes.len() < size {
            let room = (object_bytes / 8 * 9).saturating_sub(bytes.len());
            bytes.reserve_exact((self.expected_bytes / 4 * 5).max(bytes.len()).min(room).max(size));
        }
        self.expected_bytes = self.expected_bytes.saturating_sub(size);
        let (stored, parts) = segment.append_to(**object, bytes);
        if self.errand != Errand::Ship {
            parts.into_iter().for_each(|(extent, part)| self.objects.store.keep(extent, part));
        }
        self.lengths.insert(**object, bytes.len() as u64);
        run.push(layout, segment, stored, distinct_bytes);
        if run.holds.last() != Some(object) {
            run.holds.push(object.clone());
        }
    }

    async fn close_object(&mut self, is_vital: bool) -> Result<()> {
        let Some((name, mut bytes)) = self.open[usize::from(is_vital)].take() else { return Ok(()) };
        let (store, is_merge) =
            (self.objects.store.clone(), matches!(self.errand, Errand::Merge | Errand::FueledMerge));
        if is_merge {
            self.wait_for_uploads(0).await?;
        }
        if is_merge
            || matches!(self.errand, Errand::Ingest | Errand::Ship | Errand::Spill) && store.bucket().is_remote()
        {
            let oldest = self.objects.checkpoints.borrow().start;
            let _ = self.objects.checkpoints.subscribe().wait_for(|under_way| !under_way.contains(&oldest)).await;
        }
        if is_vital {
            seal(&mut bytes);
        }
        let is_awaited = matches!(self.errand, Errand::Flush | Errand::Spill);
        let bucket = if is_awaited { store.bucket().clone() } else { store.bucket().in_background() };
        let (name, bytes, stored) = (*name, Bytes::from(bytes), self.objects.stored.clone());
        // Documents follow the rows, and are never read from the disk cache.
        let rows =
            self.lengths.get(&name).filter(|_| self.errand != Errand::Ship).map(|&len| bytes.slice(..len as usize));
        store.disk.heat((self.heats && rows.is_some()).then_some(name));
        self.uploads.spawn(async move {
            let upload = bucket.put_until_stored(name, &bytes, is_vital);
            let urgency = if is_awaited { Urgency::Foreground } else { Urgency::Background };
            let keep = OptionFuture::from(rows.map(|rows| store.disk.write(name, vec![(0, rows)], urgency)));
            futures::join!(upload, keep).0.map(|()| stored.lock().push(name))
        });
        self.wait_for_uploads(UPLOADS_AT_ONCE).await
    }

    async fn wait_for_uploads(&mut self, at_most: usize) -> Result<()> {
        while self.uploads.len() > at_most {
            joined(self.uploads.join_next().await.expect("an upload"))?;
        }
        Ok(())
    }
}

/// The page from the start of `range` that makes the next segment.
///
/// Manifests keep as much of a key as tells two neighbouring segments apart. For a large row and its next version, that may be
/// nearly all of both. So a page ends before the rows that are alike with the next one, or else after them.
async fn segment_page(store: &Store, trace: &Trace, range: &Range<Key>, rows: usize) -> Result<Page> {
    let mut page = trace.page(store, range, rows, Cut::Anywhere).await?;
    let alike = page.end.lower_bound(ALIKE_BYTES)..page.end.upper_bound(ALIKE_BYTES);
    if page.end == range.end || page.end == alike.start {
        return Ok(page);
    } else if alike.start > range.start {
        page.end_at(alike.start);
        return Ok(page);
    } else if range.start.len() > ALIKE_BYTES {
        // They have been cut already, and further bounds share the beginning of that one.
        return Ok(page);
    }
    let all = range.start.clone()..alike.end.min(range.end.clone());
    let runs_with_versions = trace.runs.iter().filter(|run| run.size.retractions > 0).count();
    let longer = trace.page(store, &all, ALIKE_GROWTH * rows.max(runs_with_versions + 1), Cut::Anywhere).await?;
    Ok(if longer.end == all.end { longer } else { page })
}
