//! The bucket behind the memory cache and the disk cache.

use std::collections::{BTreeSet, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use seamline_core::{Epoch, Extent, ObjectName, Result, SqlState};
use tokio::sync::OnceCell;

use crate::storage::disk::DiskCache;
use crate::storage::fetcher::Fetcher;
use crate::storage::memory::MemoryCache;
use crate::trace::run::{Entry, FETCHES_AT_ONCE, Place};
use crate::{ArrangementId, Block, Bucket, History, Manifest, Trace};

/// Enough for the commit in flight, the latest, and reads that began just before that.
const OWN_MANIFESTS_KEPT: usize = 3;
/// Those of older commits that are being read, and of workers that are gone.
const FETCHED_MANIFESTS_KEPT: usize = 8;
/// The capacity of the memory cache, unless another is given.
const DEFAULT_CACHE_BYTES: u64 = 1 << 30;

/// A worker's way to stored data. It outlives generations, and clones share their caches.
#[derive(Clone)]
pub struct Store {
    bucket: Bucket,
    memory: Arc<MemoryCache>,
    pub(crate) disk: Arc<DiskCache>,
    manifests: Arc<Mutex<RecentManifests>>,
    fetcher: Arc<Fetcher>,
    background_fetcher: Arc<Fetcher>,
    /// About the most bytes that one lookup or scan reads at a time.
    pub(crate) fetch_bytes: u64,
}

/// The newest first.
#[derive(Default)]
struct RecentManifests {
    own: VecDeque<(Extent, Arc<Manifest>)>,
    /// All who want one at the same time share one fetch.
    fetched: VecDeque<(Extent, Arc<OnceCell<Arc<Manifest>>>)>,
}

impl Store {
    /// `disk` is the folder of the disk cache, and the most bytes that it may hold.
    pub fn new(bucket: Bucket, disk: Option<(PathBuf, u64)>) -> Result<Self> {
        let (folder, capacity_bytes) = disk.unzip();
        let disk = DiskCache::open(folder, capacity_bytes.unwrap_or(u64::MAX))
            .map_err(|error| SqlState::UNAVAILABLE.error(format!("the cache folder can't be used: {error}")))?;
        let (memory, disk) = (Arc::new(MemoryCache::new(DEFAULT_CACHE_BYTES)), Arc::new(disk));
        let [fetcher, background_fetcher] = [(); 2].map(|()| Arc::new(Fetcher::new(bucket.clone(), disk.clone())));
        Ok(Self { bucket, memory, disk, manifests: Arc::default(), fetcher, background_fetcher, fetch_bytes: u64::MAX })
    }

    /// Gives it an empty memory cache of `bytes`.
    pub fn caching_at_most(self, bytes: u64) -> Self {
        Self { memory: Arc::new(MemoryCache::new(bytes)), ..self }
    }

    /// The bytes that are in the memory cache.
    pub fn cached_bytes(&self) -> u64 {
        self.memory.used_bytes()
    }

    /// Sets the capacity of the memory cache, and evicts what no longer fits.
    pub fn resize_cache(&self, bytes: u64) {
        self.memory.set_capacity(bytes);
    }

    /// The same, for work that no epoch may wait for. Its fetches take turns only with each other: they come by the
    /// hundred, and go on only when their threads get time.
    pub fn in_background(&self) -> Self {
        Self { fetcher: self.background_fetcher.clone(), ..self.clone() }
    }

    /// Keeps the blocks that one lookup or scan has on their way from the disk or the bucket to about `bytes`.
    pub fn fetching_at_most(self, bytes: u64) -> Self {
        Self { fetch_bytes: bytes, ..self }
    }

    /// How many of these blocks to fetch at a time.
    pub(crate) fn fetches_at_once<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> usize {
        let largest = entries.filter_map(Entry::extent).map(|extent| extent.len).max().unwrap_or(1);
        (self.fetch_bytes / largest).clamp(1, FETCHES_AT_ONCE as u64) as usize
    }

    /// The bucket itself.
    pub fn bucket(&self) -> &Bucket {
        &self.bucket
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
        cell.get_or_try_init(|| async { Manifest::read(&self.bucket, extent).await.map(Arc::new) }).await.cloned()
    }

    /// An arrangement's history in a manifest, with all its commits that are later than `since`, and no chapters.
    pub async fn history(&self, manifest: Extent, id: ArrangementId, since: Epoch) -> Result<Option<History>> {
        let manifest = self.manifest(manifest).await?;
        let Some(history) = manifest.histories.get(&id) else { return Ok(None) };
        let mut whole = History { floor: history.floor, ..History::default() };
        whole.add_commits(history, since);
        let wanted = Vec::from_iter(history.chapters_within(since, Epoch(u64::MAX)).map(|it| it.manifest));
        // Past the cache, which so many would only empty.
        let read = |chapter| Manifest::read(&self.bucket, chapter);
        let mut chapters = stream::iter(wanted).map(read).buffered(FETCHES_AT_ONCE);
        while let Some(chapter) = chapters.try_next().await? {
            chapter.histories.values().for_each(|part| whole.add_commits(part, since));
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
        for chapter in Vec::from_iter(history.chapters_within(after, through)) {
            parts.extend(self.manifest(chapter.manifest).await?.changes(id, after, through));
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

    pub(crate) async fn load(&self, entry: &Entry) -> Result<Block> {
        match self.cached(entry) {
            Some(block) => Ok(block),
            None => Ok(self.read(&[entry.extent().expect("a stored block")]).await?.remove(0)),
        }
    }

    /// The block, if it is in memory.
    pub(crate) fn cached(&self, entry: &Entry) -> Option<Block> {
        match &entry.place {
            Place::Memory(block) => Some(block.clone()),
            Place::Stored(extent) => self.memory.get(*extent),
        }
    }

    /// Some stored blocks. Those that are not in memory are read together.
    pub(crate) async fn blocks(&self, extents: &[Extent]) -> Result<Vec<Block>> {
        let cached = Vec::from_iter(extents.iter().map(|&extent| self.memory.get(extent)));
        let missing = Vec::from_iter(extents.iter().zip(&cached).filter(|(_, it)| it.is_none()).map(|(&it, _)| it));
        let mut read = self.read(&missing).await?.into_iter();
        Ok(cached.into_iter().filter_map(|block| block.or_else(|| read.next())).collect())
    }

    /// Reads some blocks together: from the disk cache, and those that it lacks from the bucket.
    pub(crate) async fn read(&self, extents: &[Extent]) -> Result<Vec<Block>> {
        let open = |(&extent, bytes)| async move {
            let block = match bytes {
                Some(bytes) => Block::open(bytes)?,
                None => self.fetcher.fetch(extent, self.fetch_bytes).await?,
            };
            self.keep(extent, block.clone());
            Ok(block)
        };
        let blocks = Vec::from_iter(extents.iter().zip(self.disk.read(extents).await).map(open));
        try_join_all(blocks).await
    }

    /// Whether a block is known to be in one of the caches.
    pub(crate) fn is_local(&self, entry: &Entry) -> bool {
        entry.extent().is_none_or(|extent| self.memory.contains(extent) || self.disk.has_written(extent))
    }

    /// Puts a block in the memory cache.
    pub(crate) fn keep(&self, extent: Extent, block: Block) {
        self.memory.insert(extent, block);
    }

    /// Drops from the caches the objects that have for a while been neither `needed` nor read.
    pub(crate) fn sweep(&self, needed: &BTreeSet<ObjectName>) {
        self.memory.forget(&self.disk.sweep(needed));
    }
}
