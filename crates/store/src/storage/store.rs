//! The bucket behind the local cache.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use seamline_core::{Extent, Result, SqlState};
use tokio::sync::OnceCell;

use crate::storage::cache::Cache;
use crate::trace::run::{Entry, FETCHES_AT_ONCE, Place};
use crate::{Block, Bucket, Manifest};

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
    fetches: Arc<Mutex<BTreeMap<Extent, Fetch>>>,
    fetch_bytes: u64,
}

/// A block on its way from the bucket. Any of those who wait for it drives it, so none waits for a lower priority.
type Fetch = WeakShared<BoxFuture<'static, Result<Block>>>;

/// Takes a block off the list of fetches, once it is dropped.
struct Fetching(Store, Extent);

impl Drop for Fetching {
    fn drop(&mut self) {
        self.0.fetches.lock().remove(&self.1);
    }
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
        Ok(Self {
            bucket,
            cache: Arc::new(cache),
            manifests: Arc::default(),
            fetches: Arc::default(),
            fetch_bytes: u64::MAX,
        })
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

    /// Keeps a manifest that this worker has just written, as reads of its partitions will come here.
    pub(crate) fn keep_own(&self, extent: Extent, mut manifest: Manifest) {
        // It must no more keep objects from the collector than one that was fetched.
        let backlogs = manifest.backlogs.values_mut().flatten().map(|(_, trace)| trace);
        for run in manifest.traces.values_mut().chain(backlogs).flat_map(|trace| &mut trace.runs) {
            *run = run.unheld();
        }
        let own = &mut self.manifests.lock().own;
        own.truncate(OWN_MANIFESTS_KEPT - 1);
        own.push_front((extent, Arc::new(manifest)));
    }

    pub(crate) async fn load(&self, entry: &Entry) -> Result<Block> {
        match &entry.place {
            Place::Memory(block) => Ok(block.clone()),
            Place::Stored(extent) => self.block(*extent).await,
        }
    }

    /// The block, if it can be had without the bucket.
    pub(crate) fn at_hand(&self, entry: &Entry) -> Option<Block> {
        match &entry.place {
            Place::Memory(block) => Some(block.clone()),
            Place::Stored(extent) => self.cache.get(*extent),
        }
    }

    /// All who want it at the same time share one fetch, as do hundreds of views after a partition has moved.
    async fn block(&self, extent: Extent) -> Result<Block> {
        if let Some(block) = self.cache.get(extent) {
            return Ok(block);
        }
        let fetch = {
            let mut fetches = self.fetches.lock();
            fetches.get(&extent).and_then(WeakShared::upgrade).unwrap_or_else(|| {
                let fetch = Fetching(self.clone(), extent).run().boxed().shared();
                fetches.extend(fetch.downgrade().map(|fetch| (extent, fetch)));
                fetch
            })
        };
        fetch.await
    }
}

impl Fetching {
    async fn run(self) -> Result<Block> {
        let Self(store, extent) = &self;
        let bytes = store.bucket.get(*extent).await?;
        Block::open(bytes.clone())?.check_strings()?;
        store.cache.put_block(*extent, bytes)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::datatypes::DataType;
    use seamline_core::{Changes, Generation, ObjectName};

    use super::*;
    use crate::{Layout, Sorted};

    #[tokio::test(start_paused = true)]
    async fn all_who_want_a_block_at_once_share_one_fetch() {
        let store = Store::new(Bucket::new(Arc::new(object_store::memory::InMemory::new())).slowed(), None).unwrap();
        let rows = Changes { columns: vec![Arc::new(Int64Array::from(vec![1]))], weights: vec![1].into() };
        let bytes = Block::pack(&Sorted::new(&Layout::new(vec![DataType::Int64], &[0], &[]), &rows, 1)).bytes().clone();
        let object = ObjectName { generation: Generation(1), writer: 0, sequence: 0 };
        let extent = Extent { object, offset: 0, len: bytes.len() as u64, checksum: crc32fast::hash(&bytes) };
        store.bucket.put(object, bytes).await.unwrap();

        // One request in a hundred straggles.
        let began = tokio::time::Instant::now();
        futures::future::try_join_all((0..200).map(|_| store.block(extent))).await.unwrap();
        assert_eq!((began.elapsed().as_millis(), store.fetches.lock().len()), (100, 0));
    }
}
