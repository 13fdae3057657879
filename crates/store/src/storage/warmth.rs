//! Fetches the segments of partitions that are about to come to this worker.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::{Commit, ObjectName, Partition, RelationId, Result};

use crate::Store;
use crate::storage::disk::Spared;
use crate::trace::run::{Entry, Run};

/// More than the fetcher has requests under way, so that each of those takes in its neighbours.
const SEGMENTS_AT_ONCE: usize = 256;

/// Keeps what it has fetched from being swept out of the cache, as no state of this worker names that yet.
pub struct Warmth {
    store: Store,
    spared: BTreeMap<ObjectName, Spared>,
    skips_new_objects: bool,
}

impl Warmth {
    /// Nothing yet.
    pub fn new(store: Store) -> Self {
        Self { store, spared: BTreeMap::new(), skips_new_objects: false }
    }

    /// The same, but each fetch leaves out the objects that the one before it didn't see. Most of what is written is merged
    /// away soon, and its small segments span all of their owner's partitions, so every follower would fetch all of it.
    pub fn of_lasting_objects(store: Store) -> Self {
        Self { skips_new_objects: true, ..Self::new(store) }
    }

    /// Fetches what some relations have in `partitions` at a commit, and returns how many bytes of that were not at hand.
    /// It takes half of the cache at most, and the smallest runs first, as they serve the most lookups for their size.
    pub async fn fetch(
        &mut self,
        commit: &Commit,
        partitions: &[Partition],
        is_wanted: impl Fn(RelationId) -> bool,
    ) -> Result<u64> {
        let store = &self.store;
        let mut by_owner = BTreeMap::<_, BTreeSet<_>>::new();
        partitions.iter().for_each(|&it| _ = by_owner.entry(commit.ownership.owner(it)).or_default().insert(it));
        let mut runs = Vec::new();
        for (owner, kept) in by_owner {
            let manifest = store.manifest(commit.members[owner].manifest).await?;
            let had = commit.ownership.partitions_of(owner).collect();
            let traces = manifest.traces.iter().filter(|(id, _)| is_wanted(id.relation));
            runs.extend(traces.flat_map(|(_, trace)| &trace.runs).filter_map(|run| run.restricted_to(&kept, &had)));
        }
        runs.sort_by_cached_key(Run::packed_bytes);

        let (mut room, mut spared, mut entries) = (store.disk.capacity_bytes / 2, BTreeMap::new(), Vec::new());
        for entry in runs.into_iter().flat_map(|run| run.entries) {
            let Some(extent) = entry.extent().filter(|extent| extent.len <= room) else { break };
            room -= extent.len;
            spared.entry(extent.object).or_insert_with(|| store.disk.spare(extent.object));
            if !self.skips_new_objects || self.spared.contains_key(&extent.object) {
                entries.push(entry);
            }
        }
        self.spared = spared;

        let fetch = |entry: Entry| async move {
            let is_cold = !store.is_local(&entry);
            if is_cold {
                store.make_local(&entry).await?;
            }
            tokio::task::yield_now().await;
            Ok(entry.extent().filter(|_| is_cold).map_or(0, |extent| extent.len))
        };
        stream::iter(entries)
            .map(fetch)
            .buffer_unordered(SEGMENTS_AT_ONCE)
            .try_fold(0, async |sum, len| Ok(sum + len))
            .await
    }
}
