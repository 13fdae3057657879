//! The bucket behind the memory cache and the disk cache.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use seamline_core::cluster::{CacheStats, ReadPhase};
use seamline_core::memory::Account;
use seamline_core::{Catalog, Epoch, Error, Extent, Generation, ObjectName, Result, SqlState, WorkerIndex};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::budget::{ByteBudget, detached};
use crate::segment::{Address, Part, Stored};
use crate::storage::disk::DiskCache;
use crate::storage::fetcher::{Fetcher, Parts};
use crate::storage::inherited::Inherited;
use crate::storage::memory::{Cached, MemoryCache};
use crate::storage::waits::ScanWaits;
use crate::storage::write_behind::Urgency;
use crate::trace::manifest::ManifestReader;
use crate::trace::run::{Entry, FETCHES_AT_ONCE};
use crate::{ArrangementId, Block, Bucket, Catalogs, History, Manifest, Pool, Symptom, Trace};

/// Enough for the commits in flight, the latest, and reads that began just before that.
const OWN_MANIFESTS_KEPT: usize = seamline_core::MAX_COMMITS_IN_FLIGHT + 2;
/// Those of older commits that are being read, and of workers that are gone.
const FETCHED_MANIFESTS_KEPT: usize = 8;
/// The capacity of the memory cache, unless another is given.
const DEFAULT_CACHE_BYTES: u64 = 1 << 30;
/// The most reads that one reader has the disk work on at a time. That fills the queue of any device.
const READS_AT_ONCE: usize = 128;
/// How many readers of one priority may each have their whole allowance of bytes in flight.
const READERS_AT_ONCE: u64 = 2;

/// A worker's way to stored data. It outlives generations, and clones share their caches.
#[derive(Clone)]
pub struct Store {
    bucket: Bucket,
    memory: Arc<MemoryCache>,
    pub(crate) disk: Arc<DiskCache>,
    reads: Arc<Mutex<CacheStats>>,
    inherited: Arc<Inherited>,
    /// See [`Self::take_has_spilled`].
    has_spilled: Arc<AtomicBool>,
    manifests: Arc<Mutex<RecentManifests>>,
    manifest_reader: Arc<ManifestReader>,
    catalogs: Arc<tokio::sync::Mutex<Catalogs>>,
    lane: Arc<Lane>,
    background_lane: Arc<Lane>,
    read_lane: Arc<Lane>,
    long_read_lane: Arc<Lane>,
    /// Whether the objects that it reads and writes become [hot](super::disk).
    pub(crate) heats: bool,
    /// About the most bytes that one lookup or scan reads at a time.
    fetch_bytes: u64,
    /// See [`Self::timing_scans`]. Only a handle that `is_scanning` adds to them.
    scan_waits: Option<Arc<ScanWaits>>,
    is_scanning: bool,
}

/// Why parts are read, which decides their place in the memory cache.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Access {
    /// For some keys. The indexes that it uses are kept before all else.
    Lookup,
    /// For a range.
    Scan,
    /// For the blocks of a range of a trace that is larger than the cache. It leaves a full cache as it is; its buffers are
    /// freed with its page and reused for the next, so they stay in the processor's cache.
    BulkScan,
}

/// The readers of one priority, who wait only for each other.
struct Lane {
    /// Bounds the parts that have been asked for and not yet handed to their readers.
    reads: ByteBudget,
    fetcher: Arc<Fetcher>,
    /// Where its readers wait for objects whose reads hang, so that they keep none of this lane's turns and bytes. Without one, they fail.
    for_hangs: Option<Arc<Lane>>,
}

impl Lane {
    fn new(bucket: Bucket, (disk, memory): (&Arc<DiskCache>, &Arc<MemoryCache>), urgency: Urgency, bytes: u64) -> Self {
        let fetcher = Arc::new(Fetcher::new(bucket, disk.clone(), memory.clone(), urgency, bytes));
        Self { reads: ByteBudget::new(bytes), fetcher, for_hangs: None }
    }
}

/// The newest first.
#[derive(Default)]
struct RecentManifests {
    own: VecDeque<(Extent, Arc<Manifest>)>,
    /// All who want one at the same time share one fetch.
    fetched: VecDeque<(Extent, Arc<OnceCell<Arc<Manifest>>>)>,
}

/// Where a part was read from. That decides whose account it was allocated for.
#[derive(Clone)]
enum Origin {
    /// The reader's.
    Disk,
    /// The node's, as readers share their fetches.
    Bucket,
}

impl Store {
    /// `disk` is the folder of the disk cache, and the most bytes that it may hold.
    pub fn new(bucket: Bucket, disk: Option<(PathBuf, u64)>) -> Result<Self> {
        let (folder, capacity_bytes) = disk.unzip();
        let disk = DiskCache::open(folder, capacity_bytes.unwrap_or(u64::MAX))
            .map_err(|error| SqlState::UNAVAILABLE.error(format!("the cache folder can't be used: {error}")))?;
        Ok(Self::assemble(bucket, Arc::new(disk), Arc::new(MemoryCache::new(DEFAULT_CACHE_BYTES)), u64::MAX))
    }

    fn assemble(bucket: Bucket, disk: Arc<DiskCache>, memory: Arc<MemoryCache>, fetch_bytes: u64) -> Self {
        let lane_bytes = fetch_bytes.saturating_mul(READERS_AT_ONCE);
        let lane = |bucket, bytes| Lane::new(bucket, (&disk, &memory), Urgency::Foreground, bytes);
        let background = |bucket, bytes| Lane::new(bucket, (&disk, &memory), Urgency::Background, bytes);
        let for_hangs = Some(background(bucket.clone().waiting_out_hangs(), fetch_bytes).into());
        Self {
            lane: lane(bucket.clone(), lane_bytes).into(),
            background_lane: Lane { for_hangs, ..background(bucket.clone().judging_hangs_apart(), lane_bytes) }.into(),
            read_lane: lane(bucket.clone(), fetch_bytes).into(),
            long_read_lane: lane(bucket.clone(), fetch_bytes).into(),
            bucket,
            memory,
            disk,
            reads: Arc::default(),
            inherited: Arc::default(),
            has_spilled: Arc::default(),
            manifests: Arc::default(),
            manifest_reader: Arc::default(),
            catalogs: Arc::default(),
            heats: true,
            fetch_bytes,
            scan_waits: None,
            is_scanning: false,
        }
    }

    /// Gives it an empty memory cache of `bytes`.
    pub fn caching_at_most(self, bytes: u64) -> Self {
        let memory = Arc::new(MemoryCache::new(bytes));
        Self { reads: self.reads, ..Self::assemble(self.bucket, self.disk, memory, self.fetch_bytes) }
    }

    /// Sets the capacity of the memory cache, and evicts what no longer fits.
    pub fn resize_cache(&self, bytes: u64) {
        self.memory.set_capacity(bytes);
    }

    pub(crate) fn note_spill(&self) {
        self.has_spilled.store(true, Ordering::Relaxed);
    }

    /// Whether an epoch has stored [some of its changes](crate::RunWriter::for_spills) since this was last asked.
    pub fn take_has_spilled(&self) -> bool {
        self.has_spilled.swap(false, Ordering::Relaxed)
    }

    /// The present capacity of the memory cache, in bytes.
    pub fn cache_bytes(&self) -> u64 {
        self.memory.capacity_bytes()
    }

    /// The same, for work that no epoch may wait for. Its fetches take turns only with each other: they come by the
    /// hundred, and go on only when their threads get time. It may wait any time for an object whose reads hang.
    pub fn in_background(&self) -> Self {
        Self { lane: self.background_lane.clone(), ..self.cold() }
    }

    /// The same, for one prefetcher, whose requests [yield](super::window) to all other traffic. They have a lane of their own,
    /// as a handover's would never be quick behind a second home's.
    pub(crate) fn for_prefetching(&self) -> Self {
        let (bucket, bytes) =
            (self.bucket.clone().waiting_out_hangs().paced(), self.fetch_bytes.saturating_mul(READERS_AT_ONCE));
        Self { lane: Lane::new(bucket, (&self.disk, &self.memory), Urgency::Prefetcher, bytes).into(), ..self.clone() }
    }

    /// The same, for clients' reads, which come in any number and so take turns only with each other.
    pub fn for_reads(&self) -> Self {
        Self { lane: self.read_lane.clone(), ..self.cold() }
    }

    /// The same, for long reads. One may keep its thread for any time, and with it the turns of that thread's other tasks.
    pub fn for_long_reads(&self) -> Self {
        Self { lane: self.long_read_lane.clone(), ..self.cold() }
    }

    /// The same, for objects that are to evict none that epochs use from the disk cache.
    pub(crate) fn cold(&self) -> Self {
        Self { heats: false, ..self.clone() }
    }

    fn heat(&self, extents: impl Iterator<Item = Extent>) {
        if self.heats {
            self.disk.heat(extents.map(|extent| extent.object));
        }
    }

    /// The same, for one piece of work that is to know its [`Self::scan_waits`].
    pub fn timing_scans(&self) -> Self {
        Self { scan_waits: Some(Arc::default()), ..self.clone() }
    }

    /// How long scans have waited for the bucket, since [`Self::timing_scans`].
    pub fn scan_waits(&self) -> Duration {
        self.scan_waits.as_ref().map_or(Duration::ZERO, |waits| waits.total())
    }

    /// Notes that this process writes the objects of a `worker` in a `generation`. Those of others before that are [inherited](super::inherited).
    pub(crate) fn note_membership(&self, generation: Generation, worker: WorkerIndex) {
        self.inherited.note_membership(generation, worker);
    }

    /// For how long, in all, epochs have had [first reads](super::inherited) in flight.
    pub fn first_read_time(&self) -> Duration {
        self.inherited.first_reads.read().waited
    }

    /// The handle that a scan is to read through.
    pub(crate) fn for_scan(&self) -> Cow<'_, Self> {
        match self.scan_waits {
            Some(_) => Cow::Owned(Self { is_scanning: true, ..self.clone() }),
            None => Cow::Borrowed(self),
        }
    }

    /// Keeps the data that one lookup or scan has on their way from the disk or the bucket to about `bytes`, and that
    /// of all together to a few times as much.
    pub fn fetching_at_most(self, bytes: u64) -> Self {
        Self { reads: self.reads, ..Self::assemble(self.bucket, self.disk, self.memory, bytes) }
    }

    /// How many of these segments to fetch at a time.
    pub(crate) fn fetches_at_once(&self, segments: impl Iterator<Item = Extent>) -> usize {
        let largest = segments.map(|extent| extent.len).max().unwrap_or(1).max(1);
        (self.fetch_bytes / largest).clamp(1, FETCHES_AT_ONCE as u64) as usize
    }

    /// How many of these parts, from the first on, to read in one batch; one at least.
    pub(crate) fn reads_at_once<'a>(&self, addresses: impl Iterator<Item = &'a Address>) -> usize {
        let mut bytes = 0;
        let fits = |address: &&Address| {
            bytes += address.extent.len;
            bytes <= self.fetch_bytes
        };
        addresses.take(READS_AT_ONCE).take_while(fits).count().max(1)
    }

    /// What its memory cache holds, and what has missed it so far.
    pub fn stats(&self) -> CacheStats {
        CacheStats { memory_bytes: self.memory.used_bytes(), ..*self.reads.lock() }
    }

    /// The bucket itself.
    pub fn bucket(&self) -> &Bucket {
        &self.bucket
    }

    /// How the real calls to the disk of its cache fare, if badly.
    pub fn disk_symptom(&self) -> Option<Symptom> {
        self.disk.watch.symptom("the disk of its cache")
    }

    /// Fails unless that disk answers within `timeout`.
    pub async fn probe_disk(&self, timeout: Duration) -> Result<()> {
        let probed = tokio::time::timeout(timeout, self.disk.probe()).await;
        probed.map_err(|_| SqlState::UNAVAILABLE.error("the disk of its cache doesn't answer"))
    }

    /// What the disk cache has of some extents, verified.
    pub async fn on_disk(&self, extents: &[Extent]) -> Vec<Option<Bytes>> {
        self.disk.read(extents).await
    }

    /// The catalog that a commit's `layers` make. The last one is remembered.
    pub async fn catalog(&self, layers: &[Extent]) -> Result<Arc<Catalog>> {
        self.catalogs.lock().await.read(&self.bucket, layers).await
    }

    /// The manifest stored at `extent`.
    pub async fn manifest(&self, extent: Extent) -> Result<Arc<Manifest>> {
        let cell = {
            let RecentManifests { own, fetched } = &mut *self.manifests.lock();
            if let Some((_, manifest)) = own.iter().find(|(kept, _)| *kept == extent) {
                return Ok(manifest.clone());
            }
            let known = fetched.iter().position(|(kept, _)| *kept == extent).and_then(|at| fetched.remove(at));
            fetched.truncate(FETCHED_MANIFESTS_KEPT - 1);
            fetched.push_front(known.unwrap_or((extent, Arc::default())));
            fetched[0].1.clone()
        };
        if let Some(manifest) = cell.get() {
            return Ok(manifest.clone());
        }
        // Others wait for this fetch, so it must go on while its caller is a cursor that has paused.
        let (bucket, reader) = (self.bucket.clone(), self.manifest_reader.clone());
        detached(async move {
            let _timer = ReadPhase::Manifest.begin();
            cell.get_or_try_init(|| async { reader.read(&bucket, extent).await.map(Arc::new) }).await.cloned()
        })
        .await
    }

    /// An arrangement's history in a manifest, with all its commits that are later than `since`, and no changelog segments.
    pub async fn history(&self, manifest: Extent, id: ArrangementId, since: Epoch) -> Result<Option<History>> {
        let manifest = self.manifest(manifest).await?;
        let Some(history) = manifest.histories.get(&id) else { return Ok(None) };
        let mut whole = History { trailed: history.trailed.clone(), ..History::starting_at(history.floor) };
        whole.add_commits(history, since);
        let wanted = Vec::from_iter(history.changelog_segments_within(since, Epoch(u64::MAX)).map(|it| it.manifest));
        // Past the cache, which so many would only empty.
        let read = |changelog_segment| Manifest::read(&self.bucket, changelog_segment);
        let mut changelog_segments = stream::iter(wanted).map(read).buffered(FETCHES_AT_ONCE);
        while let Some(changelog_segment) = changelog_segments.try_next().await? {
            changelog_segment.histories.values().for_each(|part| whole.add_commits(part, since));
        }
        Ok(Some(whole))
    }

    /// What the commits in that history did, that are later than `after` and through `through`; if anything.
    pub async fn changes(
        &self,
        manifest: Extent,
        id: ArrangementId,
        (after, through): (Epoch, Epoch),
    ) -> Result<Option<Trace>> {
        let manifest = self.manifest(manifest).await?;
        let Some(history) = manifest.histories.get(&id) else { return Ok(None) };
        let mut parts = Vec::from_iter(manifest.changes(id, after, through));
        for changelog_segment in Vec::from_iter(history.changelog_segments_within(after, through)) {
            parts.extend(self.manifest(changelog_segment.manifest).await?.changes(id, after, through));
        }
        Ok(parts.into_iter().reduce(|all, part| Trace { runs: [all.runs, part.runs].concat(), ..all }))
    }

    /// Keeps a manifest that this worker has just written, as reads of its partitions will come here. It must no
    /// more keep objects from the collector than one that was fetched, so its `traces` are to hold none.
    pub(crate) fn keep_own(&self, extent: Extent, mut manifest: Manifest) {
        for run in manifest.backlogs.values_mut().flatten().flat_map(|(_, trace)| &mut trace.runs) {
            *run = run.unheld();
        }
        let own = &mut self.manifests.lock().own;
        own.truncate(OWN_MANIFESTS_KEPT - 1);
        own.push_front((extent, Arc::new(manifest)));
    }

    /// The part, if it is in memory.
    pub(crate) fn cached(&self, address: Address, access: Access) -> Option<Part> {
        match access {
            Access::Lookup => self.memory.get_for_lookup(address),
            Access::Scan => self.memory.get(address),
            Access::BulkScan => self.memory.peek(address.extent),
        }
    }

    /// How the blocks of a scan over this many unpacked bytes are cached.
    pub(crate) fn access_for_scan(&self, unpacked_bytes: u64) -> Access {
        if unpacked_bytes > self.memory.capacity_bytes() { Access::BulkScan } else { Access::Scan }
    }

    /// Whether the worker has more state than its memory cache can ever hold, so that lookups of scattered keys read the disk.
    pub(crate) fn is_beyond_memory(&self) -> bool {
        self.disk.used_bytes() > self.memory.full_capacity_bytes
    }

    /// Some parts. Those that are not in memory are read together.
    pub(crate) async fn parts(&self, addresses: &[Address], access: Access) -> Result<Vec<Part>> {
        let cached = Vec::from_iter(addresses.iter().map(|&address| self.cached(address, access)));
        let missing = Vec::from_iter(addresses.iter().zip(&cached).filter(|(_, it)| it.is_none()).map(|(&it, _)| it));
        let mut read = Vec::new();
        for batch in missing.chunks(READS_AT_ONCE) {
            read.extend(self.read(batch).await?);
        }
        // The next page of a bulk scan may start in its last block.
        let is_bypassed = access == Access::BulkScan && read.len() > 1 && self.memory.is_full();
        for (address, (part, origin)) in missing.iter().zip(&read).skip(if is_bypassed { read.len() - 1 } else { 0 }) {
            let part = match origin {
                Origin::Disk => Cached::of_reader(part.clone()),
                Origin::Bucket => part.clone().into(),
            };
            match access {
                Access::Lookup => self.memory.insert_for_lookup(address.extent, part),
                Access::Scan | Access::BulkScan => self.memory.insert(address.extent, part),
            }
        }
        let mut read = read.into_iter().map(|(part, _)| part);
        Ok(cached.into_iter().filter_map(|part| part.or_else(|| read.next())).collect())
    }

    /// Reads some parts together: from the disk cache, or else with their segments from the bucket.
    async fn read(&self, addresses: &[Address]) -> Result<Vec<(Part, Origin)>> {
        let is_lookup = self.heats && !self.is_scanning;
        let is_first = is_lookup && self.inherited.note_read(addresses.iter().map(|address| address.extent));
        let (store, addresses) = (self.clone(), addresses.to_vec());
        let reading = async move {
            match store.read_in_turn(&addresses).await {
                Err(error) => Box::pin(store.for_hangs(error)?.read_in_turn(&addresses)).await,
                read => read,
            }
        };
        // The reader pays for the parts that it holds and the cache doesn't, even if it had to wait its turn.
        let reading = Account::current().run(Box::pin(reading));
        if !is_first {
            return detached(reading).await;
        }
        // As a task of its own, it takes none of the reader's processor time.
        let _timed = self.inherited.first_reads.begin();
        Pool::current().run(reading).await
    }

    /// The handle through which a read that has met this `error` is to wait, if it may be a [hang](Lane::for_hangs).
    fn for_hangs(&self, error: Error) -> Result<Self> {
        let lane = self.lane.for_hangs.clone().filter(|_| error.state == SqlState::UNREADABLE);
        lane.map(|lane| Self { lane, ..self.clone() }).ok_or(error)
    }

    async fn read_in_turn(&self, addresses: &[Address]) -> Result<Vec<(Part, Origin)>> {
        let _reserved = self.lane.reads.reserve(addresses.iter().map(|it| it.extent.len).sum()).await;
        let (mut parts, mut absent) = (vec![None; addresses.len()], BTreeMap::<_, Vec<_>>::new());
        let on_disk = self.read_disk(&Vec::from_iter(addresses.iter().map(|address| address.extent))).await;
        for (at, (address, bytes)) in addresses.iter().zip(on_disk).enumerate() {
            // After a restart, this is how it learns that the segment's pages can be read one by one.
            let Extent { object, offset, len, .. } = address.segment.extent;
            if bytes.is_some() && address.is_index() && !self.disk.is_full() && !self.disk.is_noted(address.extent) {
                self.disk.note(object, offset, len);
            }
            match bytes {
                Some(bytes) => parts[at] = Some((address.open(bytes)?, Origin::Disk)),
                None => absent.entry(address.segment).or_default().push(at),
            }
        }
        if self.disk.is_full() {
            // The rest of a segment would only push out another, so a small share of one is fetched part by part.
            let is_sparse = |segment: &Stored, wanted: &mut Vec<usize>| {
                wanted.iter().map(|&at| addresses[at].extent.len).sum::<u64>() * 4 < segment.extent.len
            };
            for at in Vec::from_iter(absent.extract_if(.., is_sparse).flat_map(|(_, wanted)| wanted)) {
                absent.entry(addresses[at].as_segment()).or_default().push(at);
            }
        }
        let at_once = self.fetches_at_once(absent.keys().map(|segment| segment.extent));
        let fetch = |(segment, wanted): (_, Vec<usize>)| async move {
            let extents = Vec::from_iter(wanted.iter().map(|&at| addresses[at].extent));
            self.fetch(segment, &extents).await.map(|fetched| (fetched, wanted))
        };
        let mut fetches = stream::iter(Vec::from_iter(absent.into_iter().map(fetch))).buffer_unordered(at_once);
        while let Some((fetched, wanted)) = fetches.try_next().await? {
            for at in wanted {
                parts[at] = fetched.get(&addresses[at].extent).map(|part| (part.clone(), Origin::Bucket));
            }
        }
        parts.into_iter().map(|part| part.ok_or_else(|| SqlState::CORRUPT.error("a segment lacks a block"))).collect()
    }

    /// What the disk cache has of some extents, which count as used.
    async fn read_disk(&self, extents: &[Extent]) -> Vec<Option<Bytes>> {
        self.heat(extents.iter().copied());
        let on_disk = self.disk.read(extents).await;
        let mut reads = self.reads.lock();
        reads.disk_reads += on_disk.iter().flatten().count() as u64;
        reads.disk_bytes += on_disk.iter().flatten().map(|bytes| bytes.len() as u64).sum::<u64>();
        on_disk
    }

    /// Whether a [local object](DiskCache::new_local_object) would evict no other from the disk cache.
    pub fn has_room_for_local_objects(&self) -> bool {
        !self.disk.is_full()
    }

    /// Keeps a local object of these `blocks`: on the disk, or in memory if there is none.
    pub(crate) async fn keep_local(
        &self,
        name: ObjectName,
        bytes: Bytes,
        blocks: impl Iterator<Item = Extent>,
    ) -> Result<()> {
        for extent in blocks.filter(|_| !self.disk.has_folder()) {
            let content = &bytes[extent.offset as usize..][..extent.len as usize];
            self.keep(extent, Part::Block(Block::open(Bytes::copy_from_slice(content))?));
        }
        self.disk.write(name, vec![(0, bytes)], Urgency::Background).await;
        Ok(())
    }

    /// Some blocks of a local object, unless the caches have lost any.
    pub(crate) async fn local_blocks(&self, extents: &[Extent]) -> Option<Vec<Block>> {
        let as_block = |part| if let Part::Block(block) = part { Some(block) } else { None };
        let mut blocks = Vec::from_iter(extents.iter().map(|&it| self.memory.get_block(it).and_then(as_block)));
        let missing = Vec::from_iter((0..extents.len()).filter(|&at| blocks[at].is_none()));
        for batch in missing.chunks(READS_AT_ONCE) {
            let read = self.read_disk(&Vec::from_iter(batch.iter().map(|&at| extents[at]))).await;
            for (&at, bytes) in batch.iter().zip(read) {
                let block = blocks[at].insert(Block::open(bytes?).ok()?);
                self.memory.insert(extents[at], Cached::of_reader(Part::Block(block.clone())));
            }
        }
        blocks.into_iter().collect()
    }

    /// Whether a segment is known to need no fetch. Nothing is read.
    pub(crate) fn is_local(&self, entry: &Entry) -> bool {
        entry.segment().is_none_or(|it| self.disk.is_noted(it.extent) || self.is_in_memory(it))
    }

    /// Whether the memory cache has a segment's root, and so most likely all of it that is used.
    pub(crate) fn is_in_memory(&self, segment: Stored) -> bool {
        self.memory.contains(segment.root().extent)
    }

    /// Fetches segments into the disk cache, but for those whose root that has, and so most likely all of them. The memory
    /// cache gets them only if the disk has no room.
    pub(crate) async fn make_local(&self, segments: &[Stored]) -> Result<()> {
        self.heat(segments.iter().map(|segment| segment.extent));
        let roots = self.disk.read(&Vec::from_iter(segments.iter().map(|segment| segment.root().extent))).await;
        let mut fetches = Vec::new();
        for (&segment, root) in segments.iter().zip(roots) {
            match root {
                Some(_) => self.disk.note(segment.extent.object, segment.extent.offset, segment.extent.len),
                None => fetches.push(self.fetch(segment, &[])),
            }
        }
        match try_join_all(fetches).await {
            Err(error) => Box::pin(self.for_hangs(error)?.make_local(segments)).await,
            Ok(_) => Ok(()),
        }
    }

    /// Copies a segment from the disk cache to the memory cache, if that lacks it. Once that is full, only its index is copied.
    pub(crate) async fn preload(&self, segment: Stored) {
        if self.is_in_memory(segment) {
            return;
        }
        let root = segment.root();
        if !self.memory.is_full() {
            let bytes = self.disk.read(&[segment.extent]).await.pop().flatten();
            let parts = bytes.and_then(|bytes| segment.open(&bytes).ok());
            parts.into_iter().flatten().for_each(|(extent, part)| self.keep(extent, part));
        } else if root.is_index()
            && let Some(Ok(index)) = self.disk.read(&[root.extent]).await.pop().flatten().map(|bytes| root.open(bytes))
        {
            self.memory.insert_for_lookup(root.extent, index.into());
        }
    }

    /// Puts a part in the memory cache.
    pub(crate) fn keep(&self, extent: Extent, part: Part) {
        self.memory.insert(extent, part);
    }

    /// Takes a segment out of the memory cache.
    pub(crate) fn forget(&self, segment: Stored) {
        if let Some(Part::Index(index)) = self.memory.remove(segment.root()) {
            (0..index.len()).for_each(|block| _ = self.memory.remove(index.address(segment, block)));
        }
    }

    /// See [`Fetcher::fetch`].
    fn fetch(&self, segment: Stored, wanted: &[Extent]) -> impl Future<Output = Result<Parts>> + use<'_> {
        let began = Instant::now();
        self.lane.fetcher.fetch(segment, wanted).inspect_ok(move |_| {
            self.scan_waits.iter().filter(|_| self.is_scanning).for_each(|waits| waits.add(began));
            let mut reads = self.reads.lock();
            reads.bucket_reads += 1;
            reads.bucket_bytes += segment.extent.len;
        })
    }

    /// Drops from the caches the objects that have for a while been neither `needed` nor read.
    pub(crate) fn sweep(&self, needed: &BTreeSet<ObjectName>) {
        self.memory.forget(&self.disk.sweep(needed));
        self.inherited.sweep(needed);
    }
}
