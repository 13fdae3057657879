//! The bucket behind the local cache.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use seamline_core::{Epoch, Extent, Result, SqlState};
use tokio::sync::OnceCell;

use crate::storage::cache::Cache;
use crate::storage::fetcher::Fetcher;
use crate::trace::run::{Entry, FETCHES_AT_ONCE, Place};
use crate::{ArrangementId, Block, Bucket, History, Manifest, Trace};

/// Enough for the commit in flight, the latest, and reads that began just before that.
const OWN_MANIFESTS_KEPT: usize = 3;
/// Those of older commits that are being read, and of workers that are gone.
const FETCHED_MANIFESTS_KEPT: usize = 8;

/// A worker's way to stored data. It outlives generations, and clones share one cache.
#[derive(Clone)]
pub struct Store {
    bucket: Bucket,
    pub(crate) cache: Arc<Cache>,
    manifests: Arc<Mutex<RecentManifests>>,
    fetcher: Arc<Fetcher>,
    background_fetcher: Arc<Fetcher>,
    fetch_bytes: u64,
}

/// The newest first.
#[derive(Default)]
struct RecentManifests {
    own: VecDeque<(Extent, Arc<Manifest>)>,
    /// All who want one at the same time share one fetch.
    fetched: VecDeque<(Extent, Arc<OnceCell<Arc<Manifest>>>)>,
}

impl Store {
    /// `cache` is the folder for local copies and the most bytes that it may hold. Without, they are kept in memory.
    pub fn new(bucket: Bucket, cache: Option<(PathBuf, u64)>) -> Result<Self> {
        let (folder, capacity_bytes) = cache.unzip();
        let cache = Cache::open(folder, capacity_bytes.unwrap_or(u64::MAX))
            .map_err(|error| SqlState::UNAVAILABLE.error(format!("the cache folder can't be used: {error}")))?;
        let cache = Arc::new(cache);
        let [fetcher, background_fetcher] = [(); 2].map(|()| Arc::new(Fetcher::new(bucket.clone(), cache.clone())));
        Ok(Self { bucket, cache, manifests: Arc::default(), fetcher, background_fetcher, fetch_bytes: u64::MAX })
    }

    /// The same, for work that no epoch may wait for. Its fetches take turns only with each other: they come by the
    /// hundred, and go on only when their threads get time.
    pub fn in_background(&self) -> Self {
        Self { fetcher: self.background_fetcher.clone(), ..self.clone() }
    }

    /// Keeps the blocks that one lookup or scan has on their way from the bucket to about `bytes`.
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
        match self.at_hand(entry) {
            Some(block) => Ok(block),
            None => self.fetcher.fetch(entry.extent().expect("a stored block"), self.fetch_bytes).await,
        }
    }

    /// The block, if it can be had without the bucket.
    pub(crate) fn at_hand(&self, entry: &Entry) -> Option<Block> {
        match &entry.place {
            Place::Memory(block) => Some(block.clone()),
            Place::Stored(extent) => self.cache.get(*extent),
        }
    }
}
