//! What compaction writes and keeps, counted in bytes and rows.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Int16Array, Int64Array, StringArray};
use arrow::datatypes::{DataType, Int16Type, Int64Type};
use futures::TryStreamExt;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use seamline_core::plan::SortKey;
use seamline_core::{Changes, Epoch, Generation, RelationId};
use seamline_store::{ArrangementId, Block, Bucket, Cut, Key, Layout, Mark, Sizes, Sorted, State, Store, Truncator};
use tokio::runtime::Handle;

const ID: ArrangementId = ArrangementId { relation: RelationId(2), index: 0 };
const PARTITIONS: usize = 4;

/// A worker whose bucket has no collector.
struct Worker {
    objects: Arc<InMemory>,
    store: Store,
    state: State,
}

impl Worker {
    fn new(layout: Layout, sizes: Sizes) -> Self {
        let (objects, here) = (Arc::new(InMemory::new()), Handle::current());
        let store = Store::new(Bucket::new(objects.clone()), None).unwrap();
        let mut state = State::new(store.clone(), (Generation(1), 0), sizes, &here, &here);
        state.create(ID, Arc::new(layout));
        Self { objects, store, state }
    }

    /// One whose arrangement has an id and a text.
    fn of_texts() -> Self {
        Self::new(Layout::new(vec![DataType::Int64, DataType::Utf8], &[0], &[]), Sizes::default())
    }

    fn append(&mut self, id: ArrangementId, changes: &Changes) {
        let sorted = Sorted::new(self.state.trace(id).layout(), changes, PARTITIONS);
        self.state.append(id, Epoch::default(), Block::pack(&sorted));
    }

    /// Commits some changes, and waits for the merges that they make due.
    async fn commit(&mut self, changes: &Changes) {
        self.append(ID, changes);
        self.commit_as_is().await;
    }

    async fn commit_as_is(&mut self) {
        self.state.checkpoint(Default::default(), Vec::new()).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }

    async fn written_bytes(&self) -> u64 {
        self.objects.list(None).try_fold(0, async |sum, object| Ok(sum + object.size)).await.unwrap()
    }

    /// The bytes that it writes for a hundred updates of one narrow row, in a commit each.
    async fn cost_of_updates(&mut self) -> u64 {
        self.commit(&texts([(-1, "0".into(), 1)])).await;
        let before = self.written_bytes().await;
        for old in 0..100 {
            self.commit(&texts([(-1, old.to_string(), -1), (-1, (old + 1).to_string(), 1)])).await;
        }
        self.written_bytes().await - before
    }
}

/// Each row's id, text and weight.
fn texts(rows: impl IntoIterator<Item = (i64, String, i64)>) -> Changes {
    let (ids, texts, weights): (Vec<_>, Vec<_>, Vec<_>) = rows.into_iter().collect();
    let columns: Vec<ArrayRef> = vec![Arc::new(Int64Array::from(ids)), Arc::new(StringArray::from(texts))];
    Changes { columns, weights: weights.into() }
}

fn random_texts(count: i64, width: usize, weight: i64) -> Changes {
    let rng = &mut StdRng::seed_from_u64(0);
    texts((0..count).map(|id| (id, Alphanumeric.sample_string(rng, width), weight)))
}

#[tokio::test(start_paused = true)]
async fn rows_that_cannot_cancel_are_not_rewritten_for_small_changes() {
    let alone = Worker::of_texts().cost_of_updates().await;
    // Retractions without their rows; so few wide rows that one retraction is a large share; and some more of those.
    for (count, width, weight) in [(20_000, 10, -1), (2, 200_000, 1), (100, 10_000, 1)] {
        let mut worker = Worker::of_texts();
        worker.commit(&random_texts(count, width, weight)).await;
        let beside = worker.cost_of_updates().await;
        assert!(beside < 2 * alone, "{beside} bytes beside {count} rows of {width} bytes, and {alone} without them");
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_arrangement_is_moved_out_of_dead_objects_only_once() {
    let (mut worker, idle) = (Worker::of_texts(), ArrangementId { index: 1, ..ID });
    worker.state.create(idle, worker.state.trace(ID).layout().clone());
    worker.append(idle, &random_texts(100, 10, 1));
    let mut homes = Vec::new();
    for step in 0..100 {
        let version = |number: i64, weight| (0..1_000).map(move |id| (id, format!("{:x}", id * number * 7919), weight));
        worker.commit(&texts(version(step, -1).filter(|_| step > 0).chain(version(step + 1, 1)))).await;
        homes.extend(worker.state.trace(idle).objects());
    }
    homes.dedup();
    assert_eq!(homes.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_wide_row_that_is_deleted_among_narrow_ones_is_freed() {
    let mut worker = Worker::of_texts();
    for changes in [random_texts(100, 10, 1), random_texts(1, 1 << 20, 1), random_texts(1, 1 << 20, -1)] {
        worker.commit(&changes).await;
    }
    assert_eq!(worker.state.trace(ID).stored_rows(), 100);
}

/// A table of keys and values whose oldest rows are deleted as new ones come, and its truncated arrangement.
struct Window {
    worker: Worker,
    rng: StdRng,
    rows: VecDeque<(i64, i64)>,
}

impl Window {
    const ROWS: usize = 20_000;

    fn empty(seed: u64, sizes: Sizes) -> Self {
        let types = vec![DataType::Int64, DataType::Int64, DataType::Int16];
        let worker = Worker::new(Layout::new(types, &[0], &[SortKey::ascending(1)]), sizes);
        Self { worker, rng: StdRng::seed_from_u64(seed), rows: VecDeque::new() }
    }

    /// Each of two steps of a scan leaves its own fences.
    async fn scanned(seed: u64, sizes: Sizes) -> Self {
        let mut window = Self::empty(seed, sizes);
        for _ in 0..2 {
            let mut truncator = Truncator::new(window.worker.state.trace(ID).layout(), 8, Self::ROWS / 2);
            truncator.add(&window.insert(Self::ROWS / 2));
            window.worker.commit(&Changes::concat(&truncator.finish())).await;
        }
        window
    }

    fn changes(rows: &[(i64, i64)], weight: i64) -> Changes {
        let (keys, values): (Vec<_>, Vec<_>) = rows.iter().copied().unzip();
        let marks = Arc::new(Int16Array::from(vec![Mark::Row as i16; rows.len()]));
        let columns: Vec<ArrayRef> = vec![Arc::new(Int64Array::from(keys)), Arc::new(Int64Array::from(values)), marks];
        Changes { columns, weights: vec![weight; rows.len()].into() }
    }

    /// Half of the rows have one key, and the rarest keys have too few for a fence.
    fn insert(&mut self, count: usize) -> Changes {
        let mut row = |_| (i64::from(self.rng.random_range(1..1_u32 << 14).ilog2()), self.rng.random_range(0..1 << 50));
        let rows = Vec::from_iter((0..count).map(&mut row));
        self.rows.extend(&rows);
        Self::changes(&rows, 1)
    }

    async fn slide(&mut self, inserted: usize, deleted: usize) {
        let (new, old) = (self.insert(inserted), Vec::from_iter(self.rows.drain(..deleted)));
        self.worker.commit(&Changes::concat([&new, &Self::changes(&old, -1)])).await;
    }

    /// Each key has its true rows up to its first fence, and that outweighs what lies beyond it.
    async fn check(&self) {
        let (trace, mut range, mut stored) = (self.worker.state.trace(ID), Key::everything(), Vec::new());
        while !range.is_empty() {
            let page = trace.page(&self.worker.store, &range, 10_000, Cut::Anywhere).await.unwrap();
            let Changes { columns, weights } = page.sorted(None).changes().clone();
            let [keys, values] = [0, 1].map(|column| columns[column].as_primitive::<Int64Type>());
            let marks = columns[2].as_primitive::<Int16Type>();
            stored.extend((0..keys.len()).map(|it| ((keys.value(it), values.value(it)), marks.value(it), weights[it])));
            range.start = page.end;
        }
        let (mut expected, mut found) = (BTreeSet::from_iter(self.rows.iter().copied()), BTreeSet::new());
        for rows in stored.chunk_by(|a, b| a.0.0 == b.0.0) {
            let (head, beyond) = rows.split_at(rows.iter().take_while(|it| it.1 != Mark::Fence as i16).count());
            for &(row, _, weight) in head.iter().filter(|it| it.1 == Mark::Row as i16) {
                assert!(weight == 1 && found.insert(row));
            }
            if let Some(&((key, value), ..)) = beyond.first() {
                expected.extract_if((key, value + 1)..(key + 1, 0), |_| true).count();
            }
            let mut totals = beyond.iter().scan(0, |total, it| {
                *total += it.2;
                Some(*total)
            });
            assert!(totals.all(|total| total > 0), "a fence is outweighed");
        }
        assert_eq!(found, expected);
    }
}

/// Pages of about so many rows.
fn with_pages_of(rows: usize) -> Sizes {
    Sizes { block_bytes: 28 * rows, ..Sizes::default() }
}

#[tokio::test(start_paused = true)]
async fn under_a_sliding_window_neither_truncated_state_nor_its_cost_drifts() {
    for page_rows in [50, 100_000] {
        let mut window = Window::scanned(0, with_pages_of(page_rows)).await;
        window.worker.state.set_truncated(ID);
        let (scanned_rows, mut costs) = (window.worker.state.trace(ID).stored_rows(), Vec::new());
        // Its rows are replaced twice over.
        for _ in 0..10 {
            let before = window.worker.written_bytes().await;
            for _ in 0..100 {
                window.slide(40, 40).await;
                let rows = window.worker.state.trace(ID).stored_rows();
                assert!(rows < 3 * scanned_rows, "{rows} rows, and {scanned_rows} after the scan");
            }
            costs.push(window.worker.written_bytes().await - before);
            window.check().await;
        }
        assert!(costs.iter().all(|cost| cost * 5 <= costs[0] * 6), "{costs:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn whichever_runs_are_merged_a_key_is_exact_up_to_a_fence_that_outweighs_the_rest() {
    for seed in 0..12 {
        let (small_merge_rows, slice_bytes) = [(1, 3_000), (1 << 19, 1 << 20)][seed as usize % 2];
        let sizes = Sizes { small_merge_rows, slice_bytes, ..with_pages_of([7, 100, 100_000][seed as usize % 3]) };
        let mut window = Window::scanned(seed, sizes).await;
        for step in 0..30 {
            // Earlier releases have left rows beyond the fences.
            if step == seed % 4 {
                window.worker.state.set_truncated(ID);
            }
            let [inserted, deleted] = [(); 2].map(|()| *[0, 10, 100, 1_000].choose(&mut window.rng).unwrap());
            window.slide(inserted, deleted).await;
            window.check().await;
        }
        window.slide(0, window.rows.len()).await;
        window.check().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_fence_outlasts_retractions_whose_rows_are_in_a_run_that_is_not_merged() {
    let mut window = Window::empty(0, Sizes::default());
    window.worker.state.set_truncated(ID);
    let mut fence = Window::changes(&[(13, -1)], 1);
    fence.columns[2] = Arc::new(Int16Array::from(vec![Mark::Fence as i16]));
    window.worker.commit(&fence).await;
    window.slide(10_000, 0).await;
    for _ in 0..3 {
        window.slide(0, 10).await;
    }
    assert_eq!(window.worker.state.most_runs(), 2, "the fence has been merged with the retractions alone");
    window.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_merges_inputs_leave_the_memory_cache_although_their_objects_live_on() {
    let mut worker = Worker::of_texts();
    for step in 0..4 {
        let idle = ArrangementId { index: 1 + step as u32, ..ID };
        worker.state.create(idle, worker.state.trace(ID).layout().clone());
        worker.append(idle, &random_texts(1_000, 100 + step, 1));
        worker.commit(&random_texts(1_000, 100 + step, 1)).await;
    }
    let (cached, merged) = (worker.store.stats().memory_bytes, worker.state.trace(ID).bytes_in_bucket());
    assert!(cached > 3 * merged, "the last commits name the inputs, and only {cached} bytes are cached");
    for _ in 0..5 {
        worker.commit(&texts([])).await;
    }
    let freed = cached - worker.store.stats().memory_bytes;
    assert!((merged * 9 / 10..merged * 3 / 2).contains(&freed), "{freed} bytes were freed, for {merged} merged");
}

#[tokio::test(start_paused = true)]
async fn a_tally_is_that_of_the_trace_through_appends_flushes_and_merges() {
    let mut worker = Worker::of_texts();
    let check = |state: &State| {
        let (tally, trace) = (state.tally(ID), state.trace(ID));
        assert_eq!((tally.rows, tally.unpacked_bytes), (trace.stored_rows(), trace.unpacked_bytes()));
    };
    for step in 0..20 {
        worker.append(ID, &random_texts(100, 5, 1));
        check(&worker.state);
        worker.commit(&random_texts(step, 10, 1)).await;
        check(&worker.state);
    }
}

#[tokio::test(start_paused = true)]
async fn a_merge_falls_due_when_epochs_begin_to_read_an_arrangement_that_stays_as_it_is() {
    let mut worker = Worker::of_texts();
    worker.state.set_unread([ID].into());
    for _ in 0..5 {
        worker.commit(&random_texts(10, 10, 1)).await;
    }
    assert_eq!(worker.state.most_runs(), 5);
    worker.state.set_unread(BTreeSet::new());
    worker.commit(&texts([])).await;
    assert_eq!(worker.state.most_runs(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_run_that_comes_after_idle_commits_is_in_the_next_manifest() {
    let (mut worker, mut rows) = (Worker::of_texts(), 0);
    for step in 0..40 {
        let changes = texts((step % 4 == 0).then(|| (step, String::new(), 1)));
        rows += changes.len() as u64;
        worker.append(ID, &changes);
        let upload = worker.state.checkpoint(Default::default(), Vec::new()).await.unwrap();
        let reader = Store::new(worker.store.bucket().clone(), None).unwrap();
        let listed = reader.manifest(upload.manifest).await.unwrap().traces[&ID].clone();
        assert_eq!(listed.net_rows(), rows);
        assert!(listed.objects().all(|object| upload.held.contains(&object)));
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Rows of a key and a value, which no other `step` has.
fn batch_of(step: i64) -> Changes {
    let rng = &mut StdRng::seed_from_u64(step as u64);
    let values = Int64Array::from_iter_values((0..2_000).map(|_| rng.random_range(0..1 << 50)));
    let columns: Vec<ArrayRef> = vec![Arc::new(Int64Array::from_iter_values(0..2_000)), Arc::new(values)];
    Changes { columns, weights: vec![1; 2_000].into() }
}

impl Worker {
    fn of_batches() -> Self {
        Self::new(Layout::new(vec![DataType::Int64; 2], &[0], &[]), Sizes::default())
    }

    /// Looks up all keys that a batch has.
    async fn search(&self) {
        let (trace, Changes { columns, weights }) = (self.state.trace(ID), batch_of(0));
        let keys =
            Sorted::new(&trace.layout().of_key(), &Changes { columns: columns[..1].into(), weights }, PARTITIONS);
        trace.locate(&self.store, &keys).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn rows_are_rewritten_less_often_where_nobody_looks_them_up() {
    for (searches, max_writes, max_mean_layers) in [(0, 3.1, 9.0), (3, 3.75, 6.0)] {
        let (mut worker, mut layers) = (Worker::of_batches(), 0);
        for step in 0..100 {
            worker.commit(&batch_of(step)).await;
            layers += worker.state.most_runs();
            for _ in 0..searches {
                worker.search().await;
            }
        }
        let writes = worker.written_bytes().await as f64 / worker.state.trace(ID).bytes_in_bucket() as f64;
        let layers = layers as f64 / 100.0;
        assert!(writes < max_writes && layers < max_mean_layers, "{writes} writes of a row, and {layers} layers");
    }
}

#[tokio::test(start_paused = true)]
async fn an_arrangement_that_no_longer_changes_is_merged_once_lookups_have_paid_for_that() {
    let mut worker = Worker::of_batches();
    for step in 0..7 {
        worker.commit(&batch_of(step)).await;
    }
    worker.search().await;
    worker.commit_as_is().await;
    assert_eq!(worker.state.most_runs(), 7, "one lookup costs less than a merge");
    for _ in 0..3 {
        worker.search().await;
        worker.commit_as_is().await;
    }
    assert_eq!(worker.state.most_runs(), 1);
}
