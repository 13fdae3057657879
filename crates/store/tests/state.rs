//! An arrangement through flushes, compactions, checkpoints and caches, against a plain map.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Int64Array, StringArray};
use arrow::datatypes::{DataType, Int64Type};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::prelude::*;
use seamline_core::clock::Uptime;
use seamline_core::subscription::Retention;
use seamline_core::{Changes, Epoch, Generation, Partition, RelationId, Result, SqlState, Upload};
use seamline_store::{
    ArrangementId, Block, Bucket, Cut, Key, Layout, Manifest, Milestone, Sizes, Sorted, State, Store, Trace,
};
use tokio::runtime::Handle;

const ID: ArrangementId = ArrangementId { relation: RelationId(2), index: 0 };
const PARTITIONS: usize = 4;

/// The weight of each `(key, value)`.
type Model = BTreeMap<(i64, i64), i64>;

fn layout() -> Layout {
    Layout::new(vec![DataType::Int64; 2], &[0], &[])
}

fn state_in(store: &Store) -> State {
    worker_in(store, Generation(1), 0)
}

fn worker_in(store: &Store, generation: Generation, worker: usize) -> State {
    let sizes = Sizes {
        block_bytes: 2_000,
        packed_block_bytes: 100,
        paging: Default::default(),
        object_bytes: 5_000,
        flush_bytes: 5_000,
        small_merge_rows: 500,
        slice_bytes: 30_000,
        wide_fan_in: 8,
        changelog_segment_commits: 3,
        wal: Default::default(),
    };
    let mut state = State::new(store.clone(), (generation, worker), sizes, &Handle::current(), &Handle::current());
    state.create(ID, Arc::new(layout()));
    state
}

fn sorted(rows: &[((i64, i64), i64)]) -> Sorted {
    let keys: ArrayRef = Arc::new(rows.iter().map(|((key, _), _)| *key).collect::<Int64Array>());
    let values: ArrayRef = Arc::new(rows.iter().map(|((_, value), _)| *value).collect::<Int64Array>());
    let changes = Changes { columns: vec![keys, values], weights: rows.iter().map(|(_, weight)| *weight).collect() };
    Sorted::new(&layout(), &changes, PARTITIONS)
}

fn add(model: &mut Model, changes: &Changes) {
    let [keys, values] = [0, 1].map(|column| changes.columns[column].as_primitive::<Int64Type>().values());
    (0..changes.len()).for_each(|row| *model.entry((keys[row], values[row])).or_default() += changes.weights[row]);
    model.retain(|_, weight| *weight != 0);
}

/// Adds some rows, and takes away the least values of a hot key, which is the hard case for a minimum.
fn churn(rng: &mut StdRng, state: &mut State, model: &mut Model) {
    let hot_or_not = |rng: &mut StdRng| if rng.random() { 0 } else { rng.random_range(0..50) };
    let mut rows: Vec<_> = (0..60).map(|_| ((hot_or_not(rng), rng.random_range(0..1_000)), 1)).collect();
    rows.extend(model.iter().take(20).map(|(row, weight)| (*row, -weight)));
    add(model, sorted(&rows).changes());
    state.append(ID, Epoch::default(), Block::pack(&sorted(&rows)));
}

async fn scan(store: &Store, trace: &Trace, page_rows: usize) -> Result<Model> {
    let (mut model, mut range) = (Model::new(), Key::everything());
    while !range.is_empty() {
        let page = trace.page(store, &range, page_rows, Cut::Anywhere).await?;
        assert!(page.sorted(None).len() <= page_rows);
        add(&mut model, &page.changes(None));
        range.start = page.end;
    }
    Ok(model)
}

async fn committed(store: &Store, upload: &Upload) -> Result<Model> {
    match store.manifest(upload.manifest).await?.traces.get(&ID) {
        Some(trace) => scan(store, trace, 100).await,
        None => Ok(Model::new()),
    }
}

async fn checkpoint(state: &mut State) -> Upload {
    state.checkpoint(Default::default(), Vec::new()).await.unwrap()
}

/// A bucket in a folder, with one checkpoint of some rows.
async fn stored(folder: &Path) -> (Store, Upload, Model) {
    let store = reopen(folder, u64::MAX);
    let (mut state, mut model, rng) = (state_in(&store), Model::new(), &mut StdRng::seed_from_u64(0));
    (0..300).for_each(|_| churn(rng, &mut state, &mut model));
    let upload = checkpoint(&mut state).await;
    (store, upload, model)
}

fn reopen(folder: &Path, cache_bytes: u64) -> Store {
    let bucket = Bucket::open(folder.join("bucket").to_str().unwrap()).unwrap();
    Store::new(bucket, Some((folder.join("cache"), cache_bytes))).unwrap().caching_at_most(0)
}

fn damage(file: &Path) {
    let mut bytes = std::fs::read(file).unwrap();
    bytes.iter_mut().skip(100).step_by(97).for_each(|byte| *byte ^= 1);
    std::fs::write(file, bytes).unwrap();
}

#[tokio::test(start_paused = true)]
async fn pages_and_lookups_see_the_sum_of_all_appends() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    compare_reads_with_a_model(store).await;
}

#[tokio::test(start_paused = true)]
async fn and_so_they_do_with_no_memory_to_hold_blocks_in() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    compare_reads_with_a_model(store.caching_at_most(0).fetching_at_most(1_000)).await;
}

async fn compare_reads_with_a_model(store: Store) {
    let (mut state, mut model, rng) = (state_in(&store), Model::new(), &mut StdRng::seed_from_u64(1));
    for _ in 0..50 {
        churn(rng, &mut state, &mut model);
        state.seal(false);
        let trace = state.trace(ID);
        assert_eq!(scan(&store, &trace, *[7, 300].choose(rng).unwrap()).await.unwrap(), model);

        let wanted = BTreeSet::from([0, rng.random_range(0..60), rng.random_range(0..60)]);
        let keys = sorted(&Vec::from_iter(wanted.iter().map(|&key| ((key, 0), 1)))).keys(&layout());
        for count in [1, 5, usize::MAX] {
            let mut found = Model::new();
            add(&mut found, &trace.locate(&store, &keys).await.unwrap().first(count).await.unwrap().changes);
            let first =
                |&key: &i64| model.range((key, 0)..(key + 1, 0)).take(count).map(|(row, weight)| (*row, *weight));
            assert_eq!(found, wanted.iter().flat_map(first).collect());
        }
        tokio::task::yield_now().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_rows_of_a_key_are_found_without_reading_those_that_were_deleted() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    let (mut state, rng) = (state_in(&store), &mut StdRng::seed_from_u64(3));
    let rows = |values: &[i64], weight| sorted(&Vec::from_iter(values.iter().map(|&value| ((0, value), weight))));
    let (survivors, mut deleted): (Vec<_>, Vec<_>) =
        (0..20_000).partition(|value| [7_000, 7_001, 19_000].contains(value));
    state.append(ID, Epoch::default(), Block::pack(&rows(&Vec::from_iter(0..20_000), 1)));
    checkpoint(&mut state).await;
    deleted.shuffle(rng);
    let trace = deleted.chunks(3_000).fold(state.trace(ID), |trace, some| trace.with(&rows(some, -1)));

    let (located, mut read) = (trace.locate(&store, &rows(&[0], 1).keys(&layout())).await.unwrap(), BTreeSet::new());
    let found = located.first_that(4, |rows| {
        read.extend(
            rows.weights
                .iter()
                .zip(rows.columns[1].as_primitive::<Int64Type>().values())
                .filter(|it| *it.0 == 0)
                .map(|it| *it.1),
        );
        vec![true; rows.len()].into()
    });
    assert_eq!(found.await.unwrap().changes, *rows(&survivors, 1).changes());
    assert!(read.len() < 1_000, "{} cancelled rows were read", read.len());
}

#[tokio::test(start_paused = true)]
async fn large_keys_are_counted_bounded_and_filtered_rightly_whichever_of_their_rows_are_deleted() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    let keys = sorted(&[((0, 0), 1), ((1, 0), 1), ((2, 0), 1)]).keys(&layout());
    let (mut state, mut model, rng) = (state_in(&store), Model::new(), &mut StdRng::seed_from_u64(3));
    for round in 0..40 {
        let (key, doomed) = (rng.random_range(0..3), rng.random_range(0..2) * rng.random_range(0..200 * round + 1));
        let mut rows = Vec::from_iter((0..600).map(|_| ((key, 200 * round + rng.random_range(0..2_000)), 1)));
        rows.extend(
            model.range((key, doomed)..(key + 1, 0)).take(rng.random_range(0..700)).map(|(row, it)| (*row, -it)),
        );
        add(&mut model, sorted(&rows).changes());
        state.append(ID, Epoch::default(), Block::pack(&sorted(&rows)));
        checkpoint(&mut state).await;

        let mut located = state.trace(ID).locate(&store, &keys).await.unwrap();
        assert_eq!(located.weights().iter().sum::<i64>(), model.values().sum::<i64>());
        let expected = |count, passes: &dyn Fn(i64) -> bool| {
            let first = |key| model.range((key, 0)..(key + 1, 0)).filter(|((_, value), _)| passes(*value)).take(count);
            Model::from_iter((0..3).flat_map(first).map(|(row, weight)| (*row, *weight)))
        };
        let (count, mut found) = (*[1, 7, 300].choose(rng).unwrap(), [Model::new(), Model::new()]);
        add(&mut found[0], &located.first(count).await.unwrap().changes);
        let [floor, ceiling] = [0, 3_000].map(|least| least + rng.random_range(0..200 * round + 1));
        let bounds = [floor, ceiling].map(|it| Some(Arc::new(Int64Array::from(vec![it])) as ArrayRef));
        located.keep_between(bounds).await.unwrap();
        let passes =
            |rows: &Changes| rows.columns[1].as_primitive::<Int64Type>().iter().map(|it| Some(it? % 9 == 0)).collect();
        add(&mut found[1], &located.first_that(count, passes).await.unwrap().changes);
        assert_eq!(
            found,
            [expected(count, &|_| true), expected(count, &|it| (floor..=ceiling).contains(&it) && it % 9 == 0)]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_holds_just_its_epoch_and_needs_only_the_objects_that_it_reports() {
    let bucket = Bucket::new(Arc::new(InMemory::new()));
    let mut state = state_in(&Store::new(bucket.clone(), None).unwrap());
    let (mut model, rng) = (Model::new(), &mut StdRng::seed_from_u64(2));
    for _ in 0..60 {
        churn(rng, &mut state, &mut model);
        let (upload, at_checkpoint) = (state.checkpoint(Default::default(), Vec::new()), model.clone());
        for _ in 0..4 {
            churn(rng, &mut state, &mut model);
            state.seal(false);
        }
        let upload = upload.await.unwrap();
        for object in bucket.list().await.unwrap() {
            if object.sequence < upload.next_sequence && !upload.held.contains(&object) {
                bucket.delete(&[object]).await.unwrap();
            }
        }
        assert_eq!(committed(&Store::new(bucket.clone(), None).unwrap(), &upload).await.unwrap(), at_checkpoint);
    }
}

#[tokio::test(start_paused = true)]
async fn runs_do_not_pile_up_without_idle_time_unless_their_view_is_unfinished() {
    let never_driven = tokio::runtime::Builder::new_current_thread().build().unwrap();
    for is_unfinished in [false, true] {
        let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
        let sizes = Sizes { small_merge_rows: 1, ..Sizes::default() };
        let mut state = State::new(store, (Generation(1), 0), sizes, &Handle::current(), never_driven.handle());
        state.create(ID, Arc::new(layout()));
        state.set_unfinished(is_unfinished.then_some(ID.relation).into_iter().collect());
        for key in 0..50 {
            state.append(ID, Epoch::default(), Block::pack(&sorted(&[((key, 0), 1)])));
            checkpoint(&mut state).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        state.set_unfinished(Default::default());
        assert!(if is_unfinished { state.most_runs() == 50 } else { state.most_runs() < 6 });
    }
    never_driven.shutdown_background();
}

/// A runtime that never runs anything: a machine without idle time.
fn never_idle() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().build().unwrap()
}

/// All merges are large, and take many slices.
fn without_idle_time(store: &Store, generation: u64, background: &Handle) -> State {
    let sizes = Sizes {
        block_bytes: 1_000,
        packed_block_bytes: 100,
        small_merge_rows: 1,
        slice_bytes: 10_000,
        ..Sizes::default()
    };
    let mut state = State::new(store.clone(), (Generation(generation), 0), sizes, &Handle::current(), background);
    state.create(ID, Arc::new(layout()));
    state
}

fn append_range(state: &mut State, keys: std::ops::Range<i64>, weight: i64) {
    state.append(ID, Epoch::default(), Block::pack(&sorted(&Vec::from_iter(keys.map(|key| ((key, 0), weight))))));
}

#[tokio::test(start_paused = true)]
async fn under_retention_compaction_keeps_up_without_idle_time_even_if_generations_are_short() {
    let (background, all) = (never_idle(), (0..PARTITIONS as Partition).collect());
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    let (mut state, mut most_rows) = (without_idle_time(&store, 0, background.handle()), 0);
    append_range(&mut state, 0..10_000, 1);
    for step in 0..400 {
        append_range(&mut state, step * 20..step * 20 + 20, -1);
        append_range(&mut state, 10_000 + step * 20..10_020 + step * 20, 1);
        let upload = checkpoint(&mut state).await;
        // The fuel of so few commits is a fraction of what a merge of the whole needs.
        if step % 8 == 7 {
            state = without_idle_time(&store, step as u64, background.handle());
            state.adopt(&store.manifest(upload.manifest).await.unwrap(), &all, &all);
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        most_rows = most_rows.max(state.trace(ID).stored_rows());
    }
    assert!(most_rows < 16_000 && state.most_runs() < 20, "{most_rows} rows, {} layers", state.most_runs());
    assert_eq!(scan(&store, &state.trace(ID), 100).await.unwrap(), (8_000..18_000).map(|key| ((key, 0), 1)).collect());
    background.shutdown_background();
}

#[tokio::test(start_paused = true)]
async fn without_idle_time_a_merge_goes_only_as_far_as_writes_have_paid_for() {
    let (background, store) = (never_idle(), Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap());
    let mut state = without_idle_time(&store, 0, background.handle());
    for (keys, weight) in [(0..10_000, 1), (0..10_000, -1)] {
        append_range(&mut state, keys, weight);
        checkpoint(&mut state).await;
    }
    let mut rows = Vec::new();
    for step in 1..=100 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        rows.push(state.trace(ID).stored_rows());
        append_range(&mut state, -20 * step..-20 * step + 20, 1);
        checkpoint(&mut state).await;
    }
    assert!(rows[0] > 18_000 && (5_000..16_000).contains(&rows[40]) && rows[99] < 8_000, "{rows:?}");
    background.shutdown_background();
}

#[tokio::test(start_paused = true)]
async fn a_merge_gives_way_to_an_epoch_until_that_ends_or_merges_are_in_arrears() {
    for is_endless in [false, true] {
        let (background, store) = (never_idle(), Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap());
        let mut state = without_idle_time(&store, 0, background.handle());
        let epoch = state.begin_epoch();
        let write = async |state: &mut State, keys, weight| {
            append_range(state, keys, weight);
            checkpoint(state).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
            state.trace(ID).stored_rows()
        };
        write(&mut state, 0..100, 1).await;
        assert_eq!(write(&mut state, 0..100, -1).await, 200);
        let _epoch = is_endless.then_some(epoch);
        let added = if is_endless { 10_000 } else { 1 };
        assert_eq!(write(&mut state, 100..100 + added, 1).await, added as u64);
        background.shutdown_background();
    }
}

#[tokio::test(start_paused = true)]
async fn beyond_memory_a_key_costs_a_small_read() {
    let folder = tempfile::tempdir().unwrap();
    let store = reopen(folder.path(), u64::MAX).caching_at_most(1 << 20);
    let layout = Arc::new(Layout::new(vec![DataType::Utf8; 2], &[0], &[]));
    let rows = |numbers: std::ops::Range<u32>, step| {
        let numbers = numbers.step_by(step);
        let column = |width| StringArray::from_iter_values(numbers.clone().map(|it| format!("{it:0width$}")));
        let columns = Vec::from([20, 280].map(|width: usize| Arc::new(column(width)) as ArrayRef));
        Sorted::new(&layout, &Changes { columns, weights: vec![1; numbers.len()].into() }, PARTITIONS)
    };
    let here = Handle::current();
    let mut state = State::new(store.clone(), (Generation(1), 0), Sizes::default(), &here, &here);
    state.create(ID, layout.clone());
    for numbers in [0..20_000, 20_000..40_000] {
        state.append(ID, Epoch::default(), Block::pack(&rows(numbers, 1)));
        checkpoint(&mut state).await;
    }
    let cost = async |keys: Sorted| {
        let before = store.stats().disk_bytes;
        let found = state.trace(ID).lookup(&store, &keys.keys(&layout)).await.unwrap();
        (found.keys.len(), store.stats().disk_bytes - before)
    };
    let [(_, large), (found, small)] = [cost(rows(0..20_000, 200)).await, cost(rows(20_000..40_000, 200)).await];
    assert!(found == 100 && small < 700_000 && large > 3 * small, "{small} and {large} bytes");
}

#[tokio::test(start_paused = true)]
async fn a_commit_waits_for_one_round_trip_to_the_bucket() {
    let mut state = state_in(&Store::new(Bucket::new(Arc::new(InMemory::new())).slowed(), None).unwrap());
    checkpoint(&mut state).await;
    append_range(&mut state, 0..10, 1);
    let began = tokio::time::Instant::now();
    checkpoint(&mut state).await;
    assert!(began.elapsed() < Duration::from_millis(150), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn compaction_keeps_stored_rows_and_objects_in_line_with_live_rows() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    let mut state = state_in(&store);
    let version = |value, weight| sorted(&Vec::from_iter((0..300).map(|key| ((key, value), weight))));
    state.append(ID, Epoch::default(), Block::pack(&version(0, 1)));
    for value in 1..100 {
        state.append(ID, Epoch::default(), Block::pack(&version(value - 1, -1)));
        state.append(ID, Epoch::default(), Block::pack(&version(value, 1)));
        let upload = checkpoint(&mut state).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(state.trace(ID).stored_rows() <= 600 && upload.held.len() <= 8);
    }
    state.append(ID, Epoch::default(), Block::pack(&version(99, -1)));
    checkpoint(&mut state).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(state.trace(ID).is_blank());
}

#[tokio::test]
async fn a_damaged_cache_is_refilled_and_a_damaged_object_is_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let (store, upload, model) = stored(folder.path()).await;
    drop(store);
    let cached: Vec<_> = std::fs::read_dir(folder.path().join("cache")).unwrap().map(|file| file.unwrap()).collect();
    cached.iter().for_each(|file| damage(&file.path()));
    assert_eq!(committed(&reopen(folder.path(), u64::MAX), &upload).await.unwrap(), model);

    for file in &cached {
        let object = upload.held.iter().find(|it| file.file_name() == *it.without_prefix().to_string()).unwrap();
        damage(&folder.path().join(format!("bucket/objects/{object}")));
    }
    assert_eq!(committed(&reopen(folder.path(), u64::MAX), &upload).await.unwrap(), model, "the cache went unused");

    std::fs::remove_dir_all(folder.path().join("cache")).unwrap();
    assert_eq!(committed(&reopen(folder.path(), u64::MAX), &upload).await.unwrap_err().state, SqlState::CORRUPT);
}

#[tokio::test]
async fn files_that_are_changed_cut_or_deleted_under_a_running_store_cost_only_fetches() {
    let truncate = |file: &Path| std::fs::File::options().write(true).open(file).unwrap().set_len(300).unwrap();
    let delete = |file: &Path| std::fs::remove_file(file).unwrap();
    for harm in [damage, truncate, delete] {
        let folder = tempfile::tempdir().unwrap();
        let store = reopen(folder.path(), u64::MAX);
        let (mut state, mut model, rng) = (state_in(&store), Model::new(), &mut StdRng::seed_from_u64(0));
        for _ in 0..20 {
            churn(rng, &mut state, &mut model);
            let upload = checkpoint(&mut state).await;
            std::fs::read_dir(folder.path().join("cache")).unwrap().for_each(|file| harm(&file.unwrap().path()));
            assert_eq!(committed(&store, &upload).await.unwrap(), model);
            let elsewhere = Store::new(store.bucket().clone(), None).unwrap();
            assert_eq!(committed(&elsewhere, &upload).await.unwrap(), model, "merges stored what they were given");
        }
    }
}

#[tokio::test]
async fn a_cache_smaller_than_the_data_stays_small_and_right() {
    let folder = tempfile::tempdir().unwrap();
    let (store, upload, model) = stored(folder.path()).await;
    drop(store);
    let cached_files = || std::fs::read_dir(folder.path().join("cache")).unwrap().count();
    assert!(cached_files() > 2);
    assert_eq!(committed(&reopen(folder.path(), 2_500), &upload).await.unwrap(), model);
    assert!(cached_files() <= 2);
}

#[tokio::test(start_paused = true)]
async fn a_manifest_does_not_repeat_the_blocks_of_long_runs() {
    let bucket = Bucket::new(Arc::new(InMemory::new()));
    let mut state = state_in(&Store::new(bucket.clone(), None).unwrap());
    let rows: Vec<_> = (0..20_000).map(|key| ((key, key), 1)).collect();
    state.append(ID, Epoch(1), Block::pack(&sorted(&rows)));
    let first = checkpoint(&mut state).await;
    let second = state.checkpoint("other positions".into(), Vec::new()).await.unwrap();
    // The names of its fields take 230 bytes, however large it is.
    assert!(first.manifest.len < 230 + 150, "{} bytes", first.manifest.len);
    assert_eq!(second.next_sequence, first.next_sequence + 1);

    for object in bucket.list().await.unwrap() {
        if !second.held.contains(&object) {
            bucket.delete(&[object]).await.unwrap();
        }
    }
    assert_eq!(committed(&Store::new(bucket, None).unwrap(), &second).await.unwrap(), Model::from_iter(rows));
}

#[tokio::test(start_paused = true)]
async fn flushes_that_pile_up_share_their_objects_but_not_across_a_checkpoint() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    let (mut state, mut model) = (state_in(&store), Model::new());
    let append_and_flush = |state: &mut State, key| {
        state.append(ID, Epoch(1), Block::pack(&sorted(&[((key, 0), 1)])));
        state.seal(true);
    };
    for key in 0..20 {
        append_and_flush(&mut state, key);
        model.insert((key, 0), 1);
    }
    let upload = state.checkpoint(Default::default(), Vec::new());
    append_and_flush(&mut state, 20);
    let upload = upload.await.unwrap();
    assert_eq!((upload.manifest.object.sequence, committed(&store, &upload).await.unwrap()), (1, model));
}

#[tokio::test(start_paused = true)]
async fn an_ingested_run_is_read_at_once_is_not_written_again_and_is_in_no_earlier_checkpoint() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    let (mut state, rows) = (state_in(&store), [((1, 2), 1), ((3, 4), 1)]);
    state.keep_backlogs(&[(ID, Epoch(0))].into());
    let blocks = rows.iter().map(|row| Block::pack(&sorted(&[*row]))).collect();
    let stored = state
        .run_writer()
        .write(vec![seamline_store::Bulk { layout: Arc::new(layout()), blocks, shards: vec![0..2, 2..u16::MAX] }])
        .await
        .unwrap()
        .remove(0);

    let earlier = state.checkpoint(Default::default(), Vec::new());
    state.ingest(ID, Epoch(2), stored);
    state.seal(false);
    for trace in [state.trace(ID), state.changes_since(ID, Epoch(1))] {
        assert_eq!(scan(&store, &trace, 10).await.unwrap(), Model::from(rows));
    }
    let earlier = earlier.await.unwrap();
    assert_eq!(committed(&store, &earlier).await.unwrap(), Model::new());
    let later = checkpoint(&mut state).await;
    assert_eq!(committed(&store, &later).await.unwrap(), Model::from(rows));
    assert_eq!(later.next_sequence, earlier.next_sequence + 1, "only the manifest is new");
}

#[tokio::test(start_paused = true)]
async fn each_of_several_checkpoints_under_way_has_just_the_runs_that_were_ingested_before_it() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    let (mut state, mut layers) = (state_in(&store), Vec::new());
    for n in 0..4 {
        layers.push(shipped(&state, (n, n)).await);
    }
    let uploads = Vec::from_iter(layers.into_iter().zip(1..).map(|(layer, epoch)| {
        state.ingest(ID, Epoch(epoch), layer);
        state.checkpoint(Default::default(), Vec::new())
    }));
    for (upload, rows) in uploads.into_iter().zip(1..) {
        let expected = Model::from_iter((0..rows).map(|n| ((n, n), 1)));
        assert_eq!(committed(&store, &upload.await.unwrap()).await.unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn merges_go_on_while_checkpoints_overlap_without_a_gap() {
    let slow = ThrottleConfig { wait_put_per_call: Duration::from_millis(100), ..ThrottleConfig::default() };
    let store = Store::new(Bucket::new(Arc::new(ThrottledStore::new(InMemory::new(), slow))), None).unwrap();
    let mut state = state_in(&store);
    let mut earlier = state.checkpoint(Default::default(), Vec::new());
    for n in 0..100 {
        state.append(ID, Epoch::default(), Block::pack(&sorted(&[((n, n), 1)])));
        std::mem::replace(&mut earlier, state.checkpoint(Default::default(), Vec::new())).await.unwrap();
    }
    assert!(state.most_runs() < 20, "{} runs", state.most_runs());
}

#[tokio::test(start_paused = true)]
async fn no_changelog_segment_has_the_changes_of_a_checkpoint_that_is_still_under_way() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    let (mut state, mut uploads) = (state_in(&store), Vec::new());
    let retention = retention(Uptime::default());
    let kept = [(ID, (Milestone { at: Uptime::default(), is_doubtful: false }, retention))].into();
    for n in 1..10 {
        state.append(ID, Epoch(n), Block::pack(&sorted(&[((n as i64, 0), 1)])));
        state.keep_histories(Epoch(n), &kept);
        state.keep_backlogs(&BTreeMap::new());
        uploads.push(state.checkpoint(Default::default(), Vec::new()));
    }
    futures::future::try_join_all(uploads).await.unwrap();
    let last = checkpoint(&mut state).await;
    let objects = Manifest::objects_of_changelog_segment(store.bucket(), last.changelog_segments[0]).await.unwrap();
    assert!(objects.len() > 1, "it points to stored rows, and doesn't spell them out");
    let changes = store.changes(last.manifest, ID, (Epoch(1), Epoch(9))).await.unwrap().unwrap();
    assert_eq!(scan(&store, &changes, 10).await.unwrap(), Model::from_iter((2..10).map(|n| ((n, 0), 1))));
}

#[tokio::test(start_paused = true)]
async fn an_unchanged_manifest_is_reported_again_unless_an_object_has_been_named_since() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    let mut state = state_in(&store);
    state.append(ID, Epoch(1), Block::pack(&sorted(&[((1, 2), 1)])));
    let (first, again) = (checkpoint(&mut state).await, checkpoint(&mut state).await);
    assert_eq!((again.manifest, again.next_sequence, &again.held), (first.manifest, first.next_sequence, &first.held));

    // A pinned commit keeps a worker's objects only up to its manifest's, though another worker may list them.
    let object = shipped(&state, (3, 4)).await.objects().next().unwrap();
    let later = checkpoint(&mut state).await;
    assert!(later.manifest.object.sequence > object.sequence);
    assert_ne!(state.checkpoint("positions".into(), Vec::new()).await.unwrap().manifest, later.manifest);
}

/// A layer of one row, that `sender` has stored for another worker.
async fn shipped(sender: &State, row: (i64, i64)) -> Trace {
    let (layout, blocks) = (Arc::new(layout()), vec![Block::pack(&sorted(&[(row, 1)]))]);
    let bulk = seamline_store::Bulk { layout, blocks, shards: Vec::from_iter(std::iter::once(0..u16::MAX)) };
    sender.run_writer().for_others().write(vec![bulk]).await.unwrap().remove(0)
}

#[tokio::test(start_paused = true)]
async fn a_delivered_object_is_held_by_its_sender_or_its_receiver_in_every_commit() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    let [mut sender, mut receiver] = [0, 1].map(|worker| worker_in(&store, Generation(1), worker));
    let layer = shipped(&sender, (1, 2)).await;
    let object = layer.objects().next().unwrap();

    // The receiver reports before the delivery, and the sender after it.
    assert!(!checkpoint(&mut receiver).await.held.contains(&object));
    let late = sender.checkpoint(Default::default(), Vec::new());
    receiver.receive(ID, Epoch(2), vec![sender.deliver(layer, true)], 2);
    assert!(late.await.unwrap().held.contains(&object));

    assert!(checkpoint(&mut sender).await.held.contains(&object));
    let upload = checkpoint(&mut receiver).await;
    assert!(upload.held.contains(&object) && !checkpoint(&mut sender).await.held.contains(&object));
    assert_eq!(committed(&store, &upload).await.unwrap(), Model::from([((1, 2), 1)]));
}

#[tokio::test(start_paused = true)]
async fn the_layers_of_a_scan_are_merged_many_at_once_and_only_a_few_may_be_read() {
    let bucket = Bucket::new(Arc::new(InMemory::new()));
    let [theirs, ours] = [(); 2].map(|()| Store::new(bucket.clone(), None).unwrap());
    let (mut sender, mut receiver) = (worker_in(&theirs, Generation(1), 0), worker_in(&ours, Generation(1), 1));
    receiver.set_unfinished([ID.relation].into());
    let objects = |state: &State| BTreeSet::from_iter(state.trace(ID).objects()).len();
    for (epoch, keys, is_absorbed, objects_left) in [(1, 0..7, true, 7), (2, 7..30, false, 1)] {
        let mut layers = Vec::new();
        for key in keys {
            let layer = shipped(&sender, (key, key)).await;
            layers.push(sender.deliver(layer, true));
        }
        receiver.receive(ID, Epoch(epoch), layers, 30);
        receiver.seal(false);
        assert_eq!(receiver.has_absorbed(ID.relation, Epoch(0)), is_absorbed);
        assert!(!receiver.has_absorbed(ID.relation, Epoch(epoch)), "they are yet to be fetched");
        tokio::time::sleep(Duration::from_secs(10)).await;
        assert!(receiver.has_absorbed(ID.relation, Epoch(epoch)));
        assert_eq!(objects(&receiver), objects_left);
    }
    let all = Model::from_iter((0..30).map(|key| ((key, key), 1)));
    assert_eq!(scan(&ours, &receiver.trace(ID), 100).await.unwrap(), all);
    assert_eq!(checkpoint(&mut receiver).await.next_sequence, 2, "one merge, and the manifest");
}

#[tokio::test(start_paused = true)]
async fn a_manifest_repeats_nothing_of_the_many_arrangements_that_have_not_changed() {
    let bucket = Bucket::new(Arc::new(InMemory::new()));
    let mut state = state_in(&Store::new(bucket.clone(), None).unwrap());
    let others = (3..100).map(|relation| ArrangementId { relation: RelationId(relation), index: 0 });
    for id in others.clone().chain([ID]) {
        state.create(id, Arc::new(layout()));
        state.append(id, Epoch(1), Block::pack(&sorted(&[((1, 1), 1)])));
    }
    let whole = checkpoint(&mut state).await;
    state.append(ID, Epoch(2), Block::pack(&sorted(&[((2, 2), 1)])));
    state.remove(RelationId(3));
    let later = checkpoint(&mut state).await;
    assert!(later.manifest.len * 20 < whole.manifest.len && later.held.contains(&whole.manifest.object));

    let elsewhere = Store::new(bucket, None).unwrap();
    assert_eq!(committed(&elsewhere, &later).await.unwrap(), Model::from([((1, 1), 1), ((2, 2), 1)]));
    let manifest = elsewhere.manifest(later.manifest).await.unwrap();
    assert!(manifest.traces.keys().copied().eq([ID].into_iter().chain(others.skip(1))));
}

/// The mean bytes of a manifest, if each commit changes ten arrangements whose changes all stay in their backlogs.
async fn manifest_bytes_after(commits: u64) -> u64 {
    let bucket = Bucket::new(Arc::new(InMemory::new()));
    let mut state = state_in(&Store::new(bucket.clone(), None).unwrap());
    let ids = (2..12).map(|relation| ArrangementId { relation: RelationId(relation), index: 0 });
    ids.clone().for_each(|id| state.create(id, Arc::new(layout())));
    state.keep_backlogs(&ids.clone().map(|id| (id, Epoch(0))).collect());
    let (mut uploads, mut model) = (Vec::new(), Model::new());
    for epoch in 1..=commits {
        let rows = sorted(&[((epoch as i64, 0), 1)]);
        add(&mut model, rows.changes());
        ids.clone().for_each(|id| state.append(id, Epoch(epoch), Block::pack(&rows)));
        uploads.push(checkpoint(&mut state).await);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let (last, mut unheld) = (uploads.last().unwrap(), bucket.list().await.unwrap());
    unheld.retain(|object| !last.held.contains(object));
    bucket.delete(&unheld).await.unwrap();
    let elsewhere = Store::new(bucket, None).unwrap();
    assert_eq!(committed(&elsewhere, last).await.unwrap(), model);
    let manifest = elsewhere.manifest(last.manifest).await.unwrap();
    assert!(manifest.backlogs[&ID].iter().map(|(epoch, _)| epoch.0).eq(1..=commits));
    assert!(manifest.bases.len() < 20, "{} deltas", manifest.bases.len());
    uploads.iter().map(|upload| upload.manifest.len).sum::<u64>() / commits
}

#[tokio::test(start_paused = true)]
async fn manifests_follow_the_changes_and_not_the_backlogs() {
    let (short, long) = (manifest_bytes_after(25).await, manifest_bytes_after(250).await);
    println!("{short} bytes for each of 25 commits, and {long} for each of 250");
    assert!(long < 2 * short, "{short} bytes became {long}");
}

#[tokio::test(start_paused = true)]
async fn a_follower_fetches_only_each_commits_own_object() {
    let bucket = Bucket::new(Arc::new(InMemory::new()));
    let [own, follower] = [(); 2].map(|()| Store::new(bucket.clone(), None).unwrap());
    let mut state = state_in(&own);
    for commit in 1..=40 {
        // An arrangement for each, as a merge would read what has been deleted.
        let id = ArrangementId { index: commit as _, ..ID };
        state.create(id, Arc::new(layout()));
        let rows = Vec::from_iter((0..if commit % 3 == 1 { 2_000 } else { 1 }).map(|key| ((key, commit), 1)));
        state.append(id, Epoch(1), Block::pack(&sorted(&rows)));
        let manifest = checkpoint(&mut state).await.manifest;
        let (written, read) = (own.manifest(manifest).await.unwrap(), follower.manifest(manifest).await.unwrap());
        let sizes = [read, written].map(|it| Vec::from_iter(it.traces.values().map(|trace| trace.bytes_in_bucket())));
        assert_eq!(sizes[0], sizes[1]);
        bucket.delete(&bucket.list().await.unwrap()).await.unwrap();
    }
}

#[tokio::test]
async fn a_commit_with_vital_rows_and_a_listing_stores_three_files() {
    let folder = tempfile::tempdir().unwrap();
    let (sizes, here) = (Sizes { block_bytes: 2_000, ..Sizes::default() }, Handle::current());
    let mut state = State::new(reopen(folder.path(), 0), (Generation(1), 0), sizes, &here, &here);
    let (ordinary, rows) = (ArrangementId { index: 1, ..ID }, Vec::from_iter((0..2_000).map(|key| ((key, key), 1))));
    for (id, layout) in [(ID, layout().vital()), (ordinary, layout())] {
        state.create(id, Arc::new(layout));
        state.append(id, Epoch(1), Block::pack(&sorted(&rows)));
    }
    let upload = checkpoint(&mut state).await;
    let files = ["bucket/objects", "bucket/spares"].map(|it| {
        // A slow upload is hedged, and its twin may still be writing the same file as `name#n`.
        let names = folder.path().join(it).read_dir().unwrap().map(|file| file.unwrap().file_name());
        BTreeSet::from_iter(names.map(|name| name.to_str().unwrap().split('#').next().unwrap().to_owned())).len()
    });
    assert_eq!((files, upload.manifest.object.sequence), ([2, 1], 1));
    assert_eq!(committed(&reopen(folder.path(), 0), &upload).await.unwrap(), Model::from_iter(rows));
}

/// Partitions move at random, some flows trail, and a commit is kept for 60 of the 200.
#[tokio::test]
async fn each_retained_change_is_in_the_history_once_however_it_falls_into_changelog_segments() {
    let (store, rng) =
        (Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap(), &mut StdRng::seed_from_u64(0));
    let (mut before, mut added) = (Vec::<(BTreeSet<Partition>, Upload)>::new(), BTreeMap::<Epoch, Model>::new());
    for generation in 0..10 {
        let mut shares = vec![BTreeSet::new(); 3];
        (0..PARTITIONS as Partition).for_each(|partition| _ = shares.choose_mut(rng).unwrap().insert(partition));
        let mut after = Vec::new();
        for (worker, own) in shares.into_iter().filter(|own| !own.is_empty()).enumerate() {
            let (mut state, mut upload) = (worker_in(&store, Generation(generation), worker), None);
            for (had, upload) in before.iter().filter(|(had, _)| !had.is_disjoint(&own)) {
                state.adopt(&store.manifest(upload.manifest).await.unwrap(), &(had & &own), had);
            }
            let (start, trail) = (generation * 20, rng.random_range(0..8));
            state.keep_backlogs(&[(ID, Epoch(start))].into());
            for epoch in (start + 1..=start + 20).map(Epoch) {
                let rows = sorted(&[((rng.random_range(0..50), epoch.0 as i64), 1)]);
                if epoch > Epoch(1) && own.contains(&rows.partitions()[0]) {
                    add(added.entry(epoch).or_default(), rows.changes());
                    state.append(ID, epoch, Block::pack(&rows));
                }
                let at = Uptime(Duration::from_secs(epoch.0));
                let kept = (Milestone { at, is_doubtful: false }, retention(at));
                state.keep_histories(epoch, &[(ID, kept)].into());
                let seen = Epoch(epoch.0.saturating_sub(trail).max(start));
                state.keep_backlogs(&[(ID, seen)].into());
                upload = Some(checkpoint(&mut state).await);
                let unseen = scan(&store, &state.changes_since(ID, seen), 100).await.unwrap();
                let is_own = |row: &(i64, i64)| own.contains(&sorted(&[(*row, 1)]).partitions()[0]);
                let due = added.range(seen.next()..).flat_map(|(_, rows)| rows.keys()).filter(|row| is_own(row));
                assert_eq!(BTreeSet::from_iter(unseen.keys()), due.collect(), "a flow gets all it has yet to see");
            }
            after.push((own, upload.unwrap()));
        }
        before = after;
    }

    let (mut told, mut changelog_segments) = (BTreeMap::<Epoch, Model>::new(), 0);
    for (_, Upload { manifest, changelog_segments: own, .. }) in before {
        let history = store.history(manifest, ID, Epoch(139)).await.unwrap().unwrap();
        assert!((100..140).contains(&history.floor.0), "{}", history.floor);
        for &epoch in history.commits.keys() {
            let trace = store.changes(manifest, ID, (Epoch(epoch.0 - 1), epoch)).await.unwrap();
            for (row, weight) in scan(&store, &trace.unwrap(), 100).await.unwrap() {
                *told.entry(epoch).or_default().entry(row).or_default() += weight;
            }
        }
        for changelog_segment in own {
            assert!(Manifest::objects_of_changelog_segment(store.bucket(), changelog_segment).await.unwrap().len() > 1);
            changelog_segments += 1;
        }
    }
    assert_eq!(told, added.split_off(&Epoch(140)));
    assert!(changelog_segments > 10);
}

#[tokio::test(start_paused = true)]
async fn manifests_do_not_grow_with_how_often_partitions_have_moved() {
    let (store, rng) =
        (Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap(), &mut StdRng::seed_from_u64(0));
    let (rows, all) =
        (Vec::from_iter((0..40).map(|key| ((key, 0), 1))), BTreeSet::from_iter(0..PARTITIONS as Partition));
    let mut first = worker_in(&store, Generation(0), 0);
    first.keep_backlogs(&[(ID, Epoch(0))].into());
    first.append(ID, Epoch(1), Block::pack(&sorted(&rows)));
    let whole = checkpoint(&mut first).await.manifest;
    let mut before = vec![(all.clone(), whole)];
    for (generation, workers) in (1..).zip([3; 30].into_iter().chain([1])) {
        let mut shares = vec![BTreeSet::new(); workers];
        all.iter().for_each(|&partition| _ = shares.choose_mut(rng).unwrap().insert(partition));
        let (mut after, mut stored, mut changed) = (Vec::new(), Model::new(), Model::new());
        for (worker, own) in shares.into_iter().filter(|own| !own.is_empty()).enumerate() {
            let mut state = worker_in(&store, Generation(generation), worker);
            for (had, manifest) in before.iter().filter(|(had, _)| !had.is_disjoint(&own)) {
                state.adopt(&store.manifest(*manifest).await.unwrap(), &(had & &own), had);
            }
            state.keep_backlogs(&[(ID, Epoch(0))].into());
            stored.extend(scan(&store, &state.trace(ID), 100).await.unwrap());
            changed.extend(scan(&store, &state.changes_since(ID, Epoch(0)), 100).await.unwrap());
            let manifest = checkpoint(&mut state).await.manifest;
            assert!(
                manifest.len < 2 * whole.len,
                "{} bytes became {} after {generation} moves",
                whole.len,
                manifest.len
            );
            after.push((own, manifest));
        }
        assert_eq!([stored, changed], [(); 2].map(|()| Model::from_iter(rows.clone())));
        before = after;
    }
}

#[tokio::test(start_paused = true)]
async fn runs_that_come_with_other_partitions_make_no_merge_due() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    let rows = |value| sorted(&Vec::from_iter((0..40).map(|key| ((key, value), 1))));
    let mut new_owner = worker_in(&store, Generation(1), 0);
    for (worker, own) in [0..1, 2..4].into_iter().enumerate() {
        let mut state = worker_in(&store, Generation(0), worker);
        for value in 0..3 {
            state.append(ID, Epoch::default(), Block::pack(&rows(value).within(&own)));
            checkpoint(&mut state).await;
        }
        let (manifest, own) = (checkpoint(&mut state).await.manifest, BTreeSet::from_iter(own));
        new_owner.adopt(&store.manifest(manifest).await.unwrap(), &own, &own);
    }
    for (value, layers) in [(3, 6), (4, 1)] {
        checkpoint(&mut new_owner).await;
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(new_owner.most_runs(), layers);
        new_owner.append(ID, Epoch::default(), Block::pack(&rows(value)));
    }
}

/// Each generation ends wherever its merges have got to, so the parts of a run that meet again have been cut in different places.
#[tokio::test(start_paused = true)]
async fn no_row_is_lost_or_doubled_as_partitions_move_amid_merges_truncations_and_swaps() {
    const NEW: ArrangementId = ArrangementId { relation: RelationId(ID.relation.0 + 1), ..ID };
    let (all, sorted) = (0..32, |rows: &[_]| Sorted::new(&layout(), sorted(rows).changes(), 32));
    let partition_of = Vec::from_iter((0..200).map(|key| sorted(&[((key, 0), 1)]).partitions()[0]));
    let background = never_idle();
    for seed in 0..2 {
        let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
        let (rng, mut model) = (&mut StdRng::seed_from_u64(seed), Model::new());
        let mut before: Vec<(BTreeSet<Partition>, Upload)> = Vec::new();
        for generation in 1..=30 {
            let event = rng.random_range(0..16);
            let (is_truncated, is_swapped) = (event == 0, event == 1);
            model.retain(|_, _| !is_truncated && !is_swapped);
            let mut rows = Vec::from_iter(
                model.iter().step_by(*[2, 50, 500].choose(rng).unwrap()).map(|(row, weight)| (*row, -weight)),
            );
            let count = *[0, 30, 100, 5000].choose(rng).unwrap();
            rows.extend((0..count).map(|_| ((rng.random_range(0..200), rng.random_range(0..1_000_000)), 1)));
            add(&mut model, sorted(&rows).changes());

            let mut shares = vec![BTreeSet::new(); rng.random_range(1..5)];
            all.clone().for_each(|partition| _ = shares.choose_mut(rng).unwrap().insert(partition));
            let (mut after, mut stored, mut changed) = (Vec::new(), Model::new(), Model::new());
            for (worker, own) in shares.into_iter().filter(|own| !own.is_empty()).enumerate() {
                let mut state = without_idle_time(&store, 10 * generation + worker as u64, background.handle());
                for (had, upload) in before.iter().filter(|(had, _)| !had.is_disjoint(&own)) {
                    state.adopt(&store.manifest(upload.manifest).await.unwrap(), &(had & &own), had);
                }
                state.keep_backlogs(&[(ID, Epoch(0))].into());
                let is_own = |((key, _), _): &&((i64, i64), i64)| own.contains(&partition_of[*key as usize]);
                for step in 0..8 {
                    let rows = Vec::from_iter(rows.iter().filter(is_own).skip(step).step_by(8).copied());
                    let (epoch, block) = (Epoch(8 * generation + step as u64), Block::pack(&sorted(&rows)));
                    if step == 0 && is_swapped {
                        state.create(NEW, Arc::new(layout()));
                        state.append(NEW, epoch, block);
                        state.succeed(NEW.relation, ID.relation, Some(epoch));
                    } else {
                        if step == 0 && is_truncated {
                            state.truncate(ID, epoch);
                        }
                        state.append(ID, epoch, block);
                    }
                    checkpoint(&mut state).await;
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
                let upload = checkpoint(&mut state).await;
                stored.extend(committed(&store, &upload).await.unwrap());
                changed.extend(scan(&store, &state.changes_since(ID, Epoch(0)), 10_000).await.unwrap());
                after.push((own, upload));
            }
            assert!(stored == model && changed == model, "seed {seed}, generation {generation}");
            before = after;
        }
    }
    background.shutdown_background();
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_merges_hundreds_of_small_runs_without_a_round_trip_for_each() {
    let bucket = Bucket::new(Arc::new(InMemory::new())).slowed();
    let ids = Vec::from_iter((1..200).map(|index| ArrangementId { index, ..ID }));
    let open = |generation| {
        let mut state = worker_in(&Store::new(bucket.clone(), None).unwrap(), Generation(generation), 0);
        ids.iter().for_each(|&id| state.create(id, Arc::new(layout())));
        state
    };
    let add_runs = async |state: &mut State| {
        ids.iter().for_each(|&id| state.append(id, Epoch::default(), Block::pack(&sorted(&[((0, 0), 1)]))));
        checkpoint(state).await
    };
    let (mut first, mut new_owner, all) = (open(1), open(2), (0..PARTITIONS as Partition).collect());
    add_runs(&mut first).await;
    add_runs(&mut first).await;
    let manifest = add_runs(&mut first).await.manifest;
    new_owner.adopt(&Store::new(bucket.clone(), None).unwrap().manifest(manifest).await.unwrap(), &all, &all);
    add_runs(&mut new_owner).await;
    assert_eq!(new_owner.most_runs(), 4);
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(new_owner.most_runs(), 1);
}

/// For a minute, as renewed `at`.
fn retention(at: Uptime) -> Retention {
    Retention::renewal(None, Duration::from_secs(60), at).unwrap()
}
