//! Fills the disk cache with partitions that another worker owns, and that may come to this one.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::{Commit, ObjectName, Partition, RelationId, Result};

use crate::Store;
use crate::storage::disk::Spared;

/// How many objects are fetched from at a time. A large one takes eight requests.
const OBJECTS_AT_ONCE: usize = 8;

/// Fetches partitions, and keeps their objects from being swept out of the cache, as no state of this worker names them.
pub struct Prefetcher {
    store: Store,
    spared: BTreeMap<ObjectName, Spared>,
}

/// The bytes that one fetch was to have in the cache, and those of them that were not there.
pub struct Fetched {
    /// All.
    pub wanted_bytes: u64,
    /// Those that came from the bucket.
    pub cold_bytes: u64,
    /// Those that it has left for a later fetch.
    pub left_bytes: u64,
}

impl Prefetcher {
    /// One that has fetched nothing yet.
    pub fn new(store: Store) -> Self {
        Self { store, spared: BTreeMap::new() }
    }

    /// Fetches what some relations have in `partitions` at a commit.
    /// It takes half of the cache at most, and prefers small runs, as they serve the most lookups for their size.
    /// It stops once `max_bytes` have come from the bucket.
    pub async fn fetch(
        &mut self,
        commit: &Commit,
        partitions: &[Partition],
        is_wanted: impl Fn(RelationId) -> bool,
        max_bytes: u64,
    ) -> Result<Fetched> {
        let store = &self.store;
        let owners = BTreeSet::from_iter(partitions.iter().map(|&partition| commit.ownership.owner(partition)));
        let manifests =
            try_join_all(owners.iter().map(|&owner| store.manifest(commit.members[owner].manifest))).await?;
        let mut runs = Vec::new();
        for (&owner, manifest) in owners.iter().zip(&manifests) {
            let kept =
                BTreeSet::from_iter(partitions.iter().copied().filter(|&it| commit.ownership.owner(it) == owner));
            let traces = manifest.traces.iter().filter(|(id, _)| is_wanted(id.relation));
            for run in traces.flat_map(|(_, trace)| &trace.runs) {
                let needed = run.entries.iter().filter(|entry| entry.reached(&kept).next().is_some());
                runs.push(Vec::from_iter(needed.filter_map(|entry| Some((entry.extent()?, entry)))));
            }
        }
        runs.sort_by_cached_key(|run| run.iter().map(|(extent, _)| extent.len).sum::<u64>());

        let (mut free_bytes, mut spared, mut cold) = (store.disk.capacity_bytes / 2, BTreeMap::new(), Vec::new());
        let (mut cold_bytes, mut left_bytes) = (0, 0);
        for (extent, entry) in runs.into_iter().flatten() {
            let Some(left) = free_bytes.checked_sub(extent.len) else { break };
            free_bytes = left;
            spared.entry(extent.object).or_insert_with(|| store.disk.spare(extent.object));
            if store.is_local(entry) {
                continue;
            } else if cold_bytes < max_bytes {
                cold.extend(entry.segment());
                cold_bytes += extent.len;
            } else {
                left_bytes += extent.len;
            }
        }
        self.spared = spared;

        // An object at a time, so that requests are few and large.
        cold.sort_by_key(|segment| (segment.extent.object, segment.extent.offset));
        let fetches =
            Vec::from_iter(cold.chunk_by(|a, b| a.extent.object == b.extent.object).map(|it| store.make_local(it)));
        stream::iter(fetches).buffer_unordered(OBJECTS_AT_ONCE).try_collect::<()>().await?;
        Ok(Fetched { wanted_bytes: store.disk.capacity_bytes / 2 - free_bytes, cold_bytes, left_bytes })
    }
}
