//! The segments that a [prefetcher](super::prefetcher) wants in the disk cache, kept up to date from one commit to the next.
//!
//! It is an incremental view of some manifests. Successive ones share the traces and runs that have not changed, so only the
//! segments of the other runs are added or removed, however many commits lie between.
//!
//! Invariant: a wanted segment is `unconfirmed`, or was in the disk cache while its object had the present [`Spared`] token.
//! The cache evicts only whole objects, and each token with its object, so a new token shows which segments to check again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seamline_core::{ObjectName, Partition, RelationId, WorkerIndex};

use crate::segment::Stored;
use crate::storage::disk::Spared;
use crate::trace::run::{Entry, Run};
use crate::{ArrangementId, Manifest, Store, Trace};

/// Stands for the records of a manifest's WAL. No manifest lists an arrangement of this index.
const LOG: ArrangementId = ArrangementId { relation: RelationId::UNIT, index: ArrangementId::TRANSIENT };

/// The partitions that are followed, by their owners.
pub(super) type Followed = BTreeMap<WorkerIndex, BTreeSet<Partition>>;

/// A segment with followed rows. Those of warm partitions sort first, and then those of small runs, as they serve the most lookups
/// for their size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    /// Whether none of its partitions is warm.
    pub is_new: bool,
    run_bytes: u64,
    pub segment: Stored,
    pub owner: WorkerIndex,
}

#[derive(Default)]
pub(super) struct Wanted {
    followed: Followed,
    /// Those of them that have been fetched whole at some commit.
    warm: BTreeSet<Partition>,
    /// The traces whose segments are the candidates.
    traces: BTreeMap<(WorkerIndex, ArrangementId), Arc<Trace>>,
    /// The first candidates, as many as fit, and all later ones. Each has the number of runs that list it.
    fitting: BTreeMap<Candidate, usize>,
    excess: BTreeMap<Candidate, usize>,
    /// The size of those that fit.
    bytes: u64,
    /// Their objects, each with the number of them that it has, and its token once it has been spared.
    objects: BTreeMap<ObjectName, (usize, Option<Spared>)>,
    /// Those of them that have not been seen in the disk cache.
    unconfirmed: BTreeSet<Candidate>,
}

impl Wanted {
    /// Moves on to other `manifests`, one for each owner of `followed` partitions, of which it wants `max_bytes` at most.
    pub fn update(
        &mut self,
        (followed, warm): (Followed, &BTreeSet<Partition>),
        manifests: &[Arc<Manifest>],
        is_wanted: impl Fn(RelationId) -> bool,
        max_bytes: u64,
    ) {
        if followed != self.followed || *warm != self.warm {
            // Sweeps must spare the objects until `missing` has seen which are still wanted.
            let objects = std::mem::take(&mut self.objects).into_iter().map(|(name, (_, spared))| (name, (0, spared)));
            *self =
                Self { followed: followed.clone(), warm: warm.clone(), objects: objects.collect(), ..Self::default() };
        }
        let (mut old_traces, mut traces) = (std::mem::take(&mut self.traces), Vec::new());
        for (&owner, manifest) in followed.keys().zip(manifests) {
            let log = Arc::new(manifest.wal_runs());
            for (&id, new) in manifest.traces.iter().filter(|(id, _)| is_wanted(id.relation)).chain([(&LOG, &log)]) {
                let old = old_traces.remove(&(owner, id));
                if !old.as_ref().is_some_and(|old| Arc::ptr_eq(old, new)) {
                    self.replace_runs(owner, old.as_ref().map_or(&[], |old| &old.runs), &new.runs);
                }
                traces.push(((owner, id), new.clone()));
            }
        }
        old_traces.iter().for_each(|(&(owner, _), gone)| self.replace_runs(owner, &gone.runs, &[]));
        self.traces = BTreeMap::from_iter(traces);
        self.fit(max_bytes);
    }

    /// Keeps the wanted objects in the disk cache, and returns the wanted segments that no cache has, in order.
    pub fn missing(&mut self, store: &Store) -> Vec<Candidate> {
        let mut evicted = BTreeSet::new();
        self.objects.retain(|_, (segments, _)| *segments > 0);
        for (&name, (_, spared)) in &mut self.objects {
            let token = store.disk.spare(name);
            evicted.extend(spared.replace(token.clone()).filter(|old| !Arc::ptr_eq(old, &token)).map(|_| name));
        }
        if !evicted.is_empty() {
            self.unconfirmed.extend(self.fitting.keys().filter(|it| evicted.contains(&it.segment.extent.object)));
        }
        self.unconfirmed.retain(|it| !store.disk.is_noted(it.segment.extent));
        self.unconfirmed.iter().copied().filter(|it| !store.is_in_memory(it.segment)).collect()
    }

    /// The wanted segments, in order.
    pub fn segments(&self) -> impl Iterator<Item = Stored> {
        self.fitting.keys().map(|it| it.segment)
    }

    /// Removes the segments of the runs that are only `old`, and adds those of the runs that are only `new`.
    fn replace_runs(&mut self, owner: WorkerIndex, old: &[Arc<Run>], new: &[Arc<Run>]) {
        let common = old.iter().zip(new).take_while(|(old, new)| Arc::ptr_eq(old, new)).count();
        let (partitions, mut changes) = (&self.followed[&owner], Vec::new());
        let mut runs = Vec::from_iter(old[common..].iter().map(|run| (run, -1)));
        runs.extend(new[common..].iter().map(|run| (run, 1)));
        for (run, change) in net(runs, |run| Arc::as_ptr(run)) {
            let needed = run.entries.iter().filter(|entry| entry.reached(partitions).next().is_some());
            let is_new = |entry: &Entry| entry.reached(&self.warm).next().is_none();
            let segments = Vec::from_iter(needed.filter_map(|entry| Some((is_new(entry), entry.segment()?))));
            let run_bytes = segments.iter().map(|(_, segment)| segment.extent.len).sum();
            let candidate = |(is_new, segment)| (Candidate { is_new, run_bytes, segment, owner }, change);
            changes.extend(segments.into_iter().map(candidate));
        }
        // A delta that takes the place of others spells their runs out again, so the same run may come at a new address.
        net(changes, |candidate| *candidate).into_iter().for_each(|(candidate, change)| self.count(candidate, change));
    }

    /// Changes the number of runs that list a candidate.
    fn count(&mut self, candidate: Candidate, change: isize) {
        let is_excess = self.excess.first_key_value().is_some_and(|(first, _)| *first <= candidate);
        let side = if is_excess { &mut self.excess } else { &mut self.fitting };
        let count = side.entry(candidate).or_default();
        let is_new = *count == 0;
        *count = count.checked_add_signed(change).expect("only runs that were added are removed");
        let is_gone = *count == 0 && side.remove(&candidate).is_some();
        if !is_excess && is_new {
            self.want(candidate);
        } else if !is_excess && is_gone {
            self.unwant(candidate);
        }
    }

    /// Moves the boundary between `fitting` and `excess` to where `max_bytes` put it.
    fn fit(&mut self, max_bytes: u64) {
        while self.bytes > max_bytes
            && let Some((last, count)) = self.fitting.pop_last()
        {
            self.excess.insert(last, count);
            self.unwant(last);
        }
        while let Some(first) = self.excess.first_entry()
            && first.key().segment.extent.len <= max_bytes - self.bytes
        {
            let (first, count) = first.remove_entry();
            self.fitting.insert(first, count);
            self.want(first);
        }
    }

    fn want(&mut self, candidate: Candidate) {
        self.bytes += candidate.segment.extent.len;
        self.objects.entry(candidate.segment.extent.object).or_default().0 += 1;
        self.unconfirmed.insert(candidate);
    }

    fn unwant(&mut self, candidate: Candidate) {
        self.bytes -= candidate.segment.extent.len;
        self.objects.entry(candidate.segment.extent.object).or_default().0 -= 1;
        self.unconfirmed.remove(&candidate);
    }
}

/// Adds up the `changes` of each key, and leaves out those that come to nothing.
fn net<T, K: Ord>(mut changes: Vec<(T, isize)>, key: impl Fn(&T) -> K) -> Vec<(T, isize)> {
    changes.sort_unstable_by_key(|(item, _)| key(item));
    changes.dedup_by(|(later, change), (first, sum)| {
        let is_same = key(later) == key(first);
        *sum += if is_same { *change } else { 0 };
        is_same
    });
    changes.retain(|(_, sum)| *sum != 0);
    changes
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use arrow::array::Int64Array;
    use arrow::datatypes::DataType;
    use rand::prelude::*;
    use seamline_core::{Changes, Epoch, Generation};
    use tokio::runtime::Handle;

    use super::*;
    use crate::storage::write_behind::Urgency;
    use crate::{Block, Bucket, Layout, Sizes, Sorted, State};

    fn id(relation: u64) -> ArrangementId {
        ArrangementId { relation: RelationId(relation as _), index: 0 }
    }

    fn layout() -> Layout {
        Layout::new(vec![DataType::Int64], &[0], &[])
    }

    /// A worker with so many empty arrangements.
    fn owner(bucket: &Bucket, generation: u64, arrangements: u64) -> State {
        let sizes = Sizes { block_bytes: 2_000, packed_block_bytes: 100, object_bytes: 5_000, ..Sizes::default() };
        let (store, runtime) = (Store::new(bucket.clone(), None).unwrap(), Handle::current());
        let mut state = State::new(store, (Generation(generation), 0), sizes, &runtime, &runtime);
        (0..arrangements).for_each(|relation| state.create(id(relation), Arc::new(layout())));
        state
    }

    fn append(state: &mut State, relation: u64, keys: Range<i64>) {
        let keys = Int64Array::from_iter_values(keys);
        let changes = Changes { weights: vec![1; keys.len()].into(), columns: vec![Arc::new(keys)] };
        state.append(id(relation), Epoch::default(), Block::pack(&Sorted::new(&layout(), &changes, 4)));
    }

    /// Commits, and reads the manifest as a `follower`.
    async fn commit(state: &mut State, follower: &Store) -> [Arc<Manifest>; 1] {
        let upload = state.checkpoint(Default::default(), Vec::new()).await.unwrap();
        [follower.manifest(upload.manifest).await.unwrap()]
    }

    fn follower(folder: &tempfile::TempDir, cache_bytes: u64) -> Store {
        let bucket = Bucket::new(Arc::new(object_store::memory::InMemory::new()));
        Store::new(bucket, Some((folder.path().into(), cache_bytes))).unwrap().caching_at_most(0)
    }

    fn segments(candidates: Vec<Candidate>) -> Vec<Stored> {
        candidates.into_iter().map(|it| it.segment).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn following_a_commit_looks_only_at_its_new_segments() {
        let folder = tempfile::tempdir().unwrap();
        let store = follower(&folder, u64::MAX);
        let (mut state, mut wanted) = (owner(store.bucket(), 1, 300), Wanted::default());
        (0..300).for_each(|relation| append(&mut state, relation, 0..2_000));
        let mut last = None::<Arc<Manifest>>;
        for relation in 0..20 {
            append(&mut state, relation, 5_000..5_010);
            let manifests = commit(&mut state, &store).await;
            wanted.update(([(0, (0..4).collect())].into(), &BTreeSet::new()), &manifests, |_| true, u64::MAX);
            if let Some(last) = last.replace(manifests[0].clone()) {
                let traces = last.traces.values().zip(manifests[0].traces.values());
                let rebuilt = traces.filter(|(old, new)| !Arc::ptr_eq(old, new)).count();
                let checked = wanted.unconfirmed.len();
                assert!((1..=20).contains(&rebuilt), "{rebuilt} of 300 traces were rebuilt");
                assert!((1..=wanted.fitting.len() / 10).contains(&checked), "{checked} of {}", wanted.fitting.len());
            }
            store.make_local(&segments(wanted.missing(&store))).await.unwrap();
            assert!(wanted.missing(&store).is_empty() && wanted.unconfirmed.is_empty());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn it_agrees_with_a_fresh_walk_after_evictions_missed_commits_and_new_generations() {
        let (folder, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(0));
        let store = follower(&folder, 200_000);
        let (mut wanted, mut confirmed, mut lost) = (Wanted::default(), BTreeSet::new(), 0);
        let (mut partitions, mut unready, mut max_bytes) = (BTreeSet::from([0, 1]), id(0).relation, u64::MAX);
        for generation in 1..4 {
            let mut state = owner(store.bucket(), generation, 8);
            for _ in 0..150 {
                let start = rng.random_range(0..100_000);
                append(&mut state, rng.random_range(0..8), start..start + rng.random_range(1..1_500));
                let manifests = commit(&mut state, &store).await;
                match rng.random_range(0..20) {
                    0..5 => continue,
                    5 => partitions = (0..4).filter(|_| rng.random()).collect(),
                    6 => unready = id(rng.random_range(0..8)).relation,
                    7 => max_bytes = rng.random_range(0..100_000),
                    8 => {
                        store
                            .disk
                            .write(
                                ObjectName::new(Generation(9), 0, 0),
                                vec![(0, vec![0; 20_000].into())],
                                Urgency::Foreground,
                            )
                            .await
                    }
                    9 => (0..5).for_each(|_| store.sweep(&BTreeSet::new())),
                    10 => {
                        let crowd = ObjectName::new(Generation(9), 1, 0);
                        store.disk.heat([crowd]);
                        store.disk.write(crowd, vec![(0, vec![0; 190_000].into())], Urgency::Foreground).await;
                    }
                    _ => {}
                }
                wanted.update(
                    ([(0, partitions.clone())].into(), &BTreeSet::new()),
                    &manifests,
                    |it| it != unready,
                    max_bytes,
                );
                let missing = segments(wanted.missing(&store));

                let mut all = Vec::new();
                let traces = manifests[0].traces.iter().filter(|(id, _)| id.relation != unready);
                for run in traces.flat_map(|(_, trace)| &trace.runs) {
                    let needed = run.entries.iter().filter(|entry| entry.reached(&partitions).next().is_some());
                    let needed = Vec::from_iter(needed.filter_map(|entry| entry.segment()));
                    let run_bytes: u64 = needed.iter().map(|it| it.extent.len).sum();
                    all.extend(needed.into_iter().map(|segment| (run_bytes, segment)));
                }
                all.sort();
                let fits = |bytes: &mut u64, (_, segment): (u64, Stored)| {
                    *bytes += segment.extent.len;
                    (*bytes <= max_bytes).then_some(segment)
                };
                let mut expected = Vec::from_iter(all.into_iter().scan(0, fits));
                assert_eq!(Vec::from_iter(wanted.segments()), expected);
                assert_eq!(wanted.bytes, expected.iter().map(|it| it.extent.len).sum::<u64>());
                let objects = BTreeSet::from_iter(expected.iter().map(|it| it.extent.object));
                assert!(wanted.objects.keys().eq(&objects));
                lost += missing.iter().filter(|it| confirmed.contains(*it)).count();
                confirmed = expected.extract_if(.., |it| store.disk.is_noted(it.extent)).collect();
                assert_eq!(missing, expected);
                store.make_local(&missing[..rng.random_range(missing.len() / 2..=missing.len())]).await.unwrap();
            }
        }
        assert!(lost > 0, "no wanted segment was ever evicted");
    }
}
