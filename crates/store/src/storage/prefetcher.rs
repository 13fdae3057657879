//! Fills the disk cache with partitions that another worker owns, and that may come to this one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::{Catalog, Commit, Extent, Partition, PeerAddress, Result};
use tokio::time::Instant;

use crate::storage::wanted::{Candidate, Followed, Wanted};
use crate::storage::write_behind::Urgency;
use crate::{Manifest, Store};

/// How many objects are fetched from at a time. A large one takes eight requests.
const OBJECTS_AT_ONCE: usize = 8;
/// About the most bytes that an owner is asked for at a time.
const COPY_BYTES: u64 = 4 << 20;

/// Asks another worker for what it has [on disk](Store::on_disk) of some extents.
pub type AskOwner =
    Box<dyn Fn(PeerAddress, Vec<Extent>) -> BoxFuture<'static, Result<Vec<Option<Bytes>>>> + Send + Sync>;

/// Fetches partitions, and keeps their objects from being swept out of the cache, as no state of this worker names them.
pub struct Prefetcher {
    store: Store,
    /// The manifests of the last fetch. While they live, only what has changed is fetched of the next.
    manifests: Vec<Arc<Manifest>>,
    /// The segments that it wanted of those.
    wanted: Wanted,
    /// The partitions that some fetch has got whole, and that all since have followed.
    warm: BTreeSet<Partition>,
}

/// The bytes that one fetch found missing from the cache.
pub struct Fetched {
    /// Those that it has fetched.
    pub cold_bytes: u64,
    /// Those that it has left for a later fetch.
    pub left_bytes: u64,
    /// The time that the cold ones took.
    pub took: Duration,
    /// The part of those that the owners have sent, and its time.
    pub from_owners: (u64, Duration),
}

impl Prefetcher {
    /// One that has fetched nothing yet.
    pub fn new(store: Store) -> Self {
        let (manifests, wanted, warm) = Default::default();
        Self { store: store.for_prefetching(), manifests, wanted, warm }
    }

    /// Puts what the last fetch wanted into the memory cache, for `max_time` at most: young runs while there is room, and then indexes.
    pub async fn preload(&self, max_time: Duration) {
        let began = Instant::now();
        for segment in Vec::from_iter(self.wanted.segments()) {
            if began.elapsed() >= max_time {
                break;
            }
            self.store.preload(segment).await;
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Fetches what `partitions` have at a commit. The unfinished views of its `catalog` are left out, as no epoch waits for those.
    /// It takes half of the cache at most, and prefers small runs, as they serve the most lookups for their size.
    ///
    /// It stops once `max_bytes` have been fetched. Warm partitions go first, so that they stay warm whatever else is followed. The others
    /// begin with their largest runs, as merges replace small ones within seconds.
    ///
    /// With `ask_owner`, the bucket supplies only what the partitions' owners don't have in their caches.
    pub async fn fetch(
        &mut self,
        commit: &Commit,
        catalog: &Catalog,
        partitions: &[Partition],
        max_bytes: u64,
        ask_owner: Option<AskOwner>,
    ) -> Result<Fetched> {
        let (store, is_wanted) = (&self.store, |id| catalog.get(id).is_none_or(|relation| relation.is_ready()));
        let mut followed = Followed::new();
        for &partition in partitions {
            followed.entry(commit.ownership.owner(partition)).or_default().insert(partition);
        }
        self.manifests =
            try_join_all(followed.keys().map(|&owner| store.manifest(commit.members[owner].manifest))).await?;
        let partitions = BTreeSet::from_iter(partitions.iter().copied());
        self.warm.retain(|partition| partitions.contains(partition));
        self.wanted.update((followed, &self.warm), &self.manifests, is_wanted, store.disk.capacity_bytes / 2);
        let mut missing = self.wanted.missing(store);
        let first_new = missing.partition_point(|candidate| !candidate.is_new);
        missing[first_new..].reverse();

        let (mut cold, mut by_owner) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut cold_bytes, mut left_bytes) = (0, 0);
        for Candidate { segment, owner, .. } in missing {
            let extent = segment.extent;
            if cold_bytes < max_bytes {
                cold.push(segment);
                by_owner.entry(owner).or_default().push(extent);
                cold_bytes += extent.len;
            } else {
                left_bytes += extent.len;
            }
        }

        let (began, mut copied_bytes) = (Instant::now(), 0);
        for (owner, extents) in by_owner {
            if let Some(ask) = &ask_owner
                && let Err(error) = self.copy(ask, &commit.members[owner].address, &extents, &mut copied_bytes).await
            {
                tracing::info!("{} doesn't send what it has cached: {error}", commit.members[owner].name);
            }
        }

        let from_owners = (copied_bytes, began.elapsed());

        // An object at a time, so that requests are few and large.
        cold.sort_by_key(|segment| (segment.extent.object, segment.extent.offset));
        let fetches =
            Vec::from_iter(cold.chunk_by(|a, b| a.extent.object == b.extent.object).map(|it| store.make_local(it)));
        stream::iter(fetches).buffer_unordered(OBJECTS_AT_ONCE).try_collect::<()>().await?;
        if left_bytes == 0 {
            self.warm = partitions;
        }
        Ok(Fetched { cold_bytes, left_bytes, took: began.elapsed(), from_owners })
    }

    /// Copies segments from their `owner`'s disk cache to this one's, and counts their bytes.
    async fn copy(
        &self,
        ask_owner: &AskOwner,
        owner: &PeerAddress,
        mut segments: &[Extent],
        copied_bytes: &mut u64,
    ) -> Result<()> {
        while !segments.is_empty() {
            let starts = segments.iter().scan(0, |bytes, it| Some(std::mem::replace(bytes, *bytes + it.len)));
            let batch;
            (batch, segments) = segments.split_at(starts.take_while(|start| *start < COPY_BYTES).count());
            let mut by_object = BTreeMap::<_, Vec<_>>::new();
            for (extent, bytes) in batch.iter().zip(ask_owner(owner.clone(), batch.to_vec()).await?) {
                if let Some(bytes) = bytes.filter(|bytes| crc32fast::hash(bytes) == extent.checksum) {
                    *copied_bytes += extent.len;
                    by_object.entry(extent.object).or_default().push((extent.offset, bytes));
                }
            }
            for (object, pieces) in by_object {
                self.store.disk.write(object, pieces, Urgency::Prefetcher).await;
            }
        }
        Ok(())
    }
}
