//! The WAL through commits, folds, moves and damage, against a plain map.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Int64Array, StringArray};
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::prelude::*;
use seamline_core::{Changes, Epoch, Generation, Partition, RelationId, Result, Upload};
use seamline_store::{
    ArrangementId, Block, Bucket, Bundle, Bundler, Cut, Grouping, Key, Layout, Sizes, Sorted, State, Store, Trace,
    WalSizes,
};
use tokio::runtime::Handle;

const PARTITIONS: usize = 4;
const VIEWS: u32 = 20;
const SUM: DataType = DataType::Decimal128(38, 0);

/// The weight and the sum of each key.
type Totals = BTreeMap<i64, (i64, i128)>;
type Model = BTreeMap<ArrangementId, Totals>;

fn id(view: u32) -> ArrangementId {
    ArrangementId { relation: RelationId(10 + view), index: 0 }
}

fn layout() -> Layout {
    Layout::new(vec![DataType::Int64], &[0], &[]).with_sums([SUM])
}

fn worker(store: &Store, generation: u64, wal: WalSizes) -> State {
    let (sizes, here) = (Sizes { wal: WalSizes { min_arrangements: 4, ..wal }, ..Sizes::default() }, Handle::current());
    let mut state = State::new(store.clone(), (Generation(generation), 0), sizes, &here, &here);
    (0..VIEWS).for_each(|view| state.create(id(view), Arc::new(layout())));
    state
}

fn add(totals: &mut Totals, key: i64, (weight, sum): (i64, i128)) {
    let total = totals.entry(key).or_default();
    *total = (total.0 + weight, total.1 + sum);
    if *total == (0, 0) {
        totals.remove(&key);
    }
}

/// Logs an epoch in which two senders give each of some `views` about half of their rows.
fn change(rng: &mut StdRng, state: &mut State, model: &mut Model, views: impl Iterator<Item = u32> + Clone) {
    let mut bundles = Vec::new();
    for count in [5, 200] {
        let keys = Int64Array::from_iter_values((0..count).map(|_| rng.random_range(0..300)));
        let sums = Decimal128Array::from_iter_values((0..count).map(|_| rng.random_range(-2..3))).with_data_type(SUM);
        let weights = (0..count).map(|_| [1, -1][rng.random_range(0..2)]).collect();
        let rows = Changes { columns: vec![Arc::new(keys.clone())], weights };
        let grouping = Grouping::new(&Arc::new(layout().without_sums()), &rows, PARTITIONS);
        let mut bundler = Bundler::new(grouping, |partition| partition / 2);
        for view in views.clone() {
            let own = Vec::from_iter((0..count).filter(|&row| row > 0 && rng.random()));
            bundler.add(id(view), &own, &rows.weights, &[Arc::new(sums.clone())]);
            for row in own.into_iter().map(|row| row as usize) {
                add(model.entry(id(view)).or_default(), keys.value(row), (rows.weights[row], sums.value(row)));
            }
        }
        bundles.extend(bundler.finish(id(0)).into_iter().map(|(_, bundle)| bundle));
    }
    let tallies = Bundle::tally(&bundles);
    // Every third view gets a block too, and so does one that the bundles may lack.
    let mut blocks = Vec::new();
    for view in views.clone().step_by(3).chain(views.last().map(|view| view | 1)) {
        let (key, sum) = (rng.random_range(0..300), rng.random_range(1..9));
        let sums = Decimal128Array::from(vec![sum]).with_data_type(SUM);
        let row =
            Changes { columns: vec![Arc::new(Int64Array::from(vec![key])), Arc::new(sums)], weights: vec![1].into() };
        blocks.push((id(view), Block::pack(&Sorted::new(&layout(), &row, PARTITIONS))));
        add(model.entry(id(view)).or_default(), key, (1, sum));
    }
    state.log(Epoch::default(), (bundles, tallies), blocks);
}

async fn totals(store: &Store, trace: Option<Trace>) -> Result<Totals> {
    let (Some(trace), mut totals) = (trace, Totals::new()) else { return Ok(Totals::new()) };
    let mut range = Key::everything();
    while !range.is_empty() {
        let page = trace.page(store, &range, 1 << 20, Cut::Anywhere).await?;
        let Changes { columns, weights } = page.changes(None);
        let (keys, sums) = (columns[0].as_primitive::<Int64Type>(), columns[1].as_primitive::<Decimal128Type>());
        (0..weights.len()).for_each(|row| add(&mut totals, keys.value(row), (weights[row], sums.value(row))));
        range.start = page.end;
    }
    Ok(totals)
}

async fn committed(store: &Store, upload: &Upload, view: u32) -> Result<Totals> {
    totals(store, store.manifest(upload.manifest).await?.trace(store, id(view)).await?).await
}

/// Checks a commit as another worker reads it.
async fn check(bucket: &Bucket, upload: &Upload, model: &Model) {
    let reader = Store::new(bucket.clone(), None).unwrap();
    for view in 0..VIEWS {
        let expected = model.get(&id(view)).cloned().unwrap_or_default();
        assert_eq!(committed(&reader, upload, view).await.unwrap(), expected, "view {view}");
    }
    let logged = reader.manifest(upload.manifest).await.unwrap().wal_runs();
    assert!(logged.objects().all(|object| upload.held.contains(&object)), "a record is left to the collector");
}

/// Commits, and gives a fold the time to follow.
async fn commit(state: &mut State) -> Upload {
    let upload = state.checkpoint(Default::default(), Vec::new()).await.unwrap();
    tokio::time::sleep(Duration::from_millis(1)).await;
    upload
}

fn all_partitions() -> BTreeSet<Partition> {
    (0..PARTITIONS as Partition).collect()
}

#[tokio::test(start_paused = true)]
async fn each_commit_has_just_its_own_epochs_however_folds_and_replacements_fall_between() {
    for seed in 0..8 {
        let slow = ThrottleConfig { wait_put_per_call: Duration::from_millis(30), ..ThrottleConfig::default() };
        let bucket = Bucket::new(Arc::new(ThrottledStore::new(InMemory::new(), slow)));
        let (store, rng) = (Store::new(bucket.clone(), None).unwrap(), &mut StdRng::seed_from_u64(seed));
        let mut state = worker(&store, 1, WalSizes { commits: 1 + seed as usize % 4, ..WalSizes::default() });
        let (mut model, mut uploads) = (Model::new(), Vec::new());
        for _ in 0..60 {
            let [from, to] = [0..VIEWS / 2, VIEWS / 2..VIEWS].map(|views| id(rng.random_range(views)));
            match rng.random_range(0..8) {
                0 => {
                    state.move_rows(from, to, Epoch::default());
                    let moved = model.remove(&from).unwrap_or_default();
                    moved.into_iter().for_each(|(key, total)| add(model.entry(to).or_default(), key, total));
                }
                1 => {
                    state.truncate(to, Epoch::default());
                    model.remove(&to);
                }
                2 => {
                    state.remove(to.relation);
                    state.create(to, Arc::new(layout()));
                    state.hand_over(from, Some(to));
                    state.create(from, Arc::new(layout()));
                    let moved = model.remove(&from).unwrap_or_default();
                    model.insert(to, moved);
                }
                _ => {}
            }
            state.keep_backlogs(&BTreeMap::new());
            let every = rng.random_range(1..3);
            change(rng, &mut state, &mut model, (0..VIEWS).step_by(every));
            assert_eq!(totals(&store, Some(state.trace(to))).await.unwrap(), *model.entry(to).or_default());
            match rng.random_bool(0.7) {
                true => uploads.push((state.checkpoint(Default::default(), Vec::new()), model.clone())),
                false => state.seal(rng.random()),
            }
            tokio::time::sleep(Duration::from_millis(rng.random_range(0..70))).await;
        }
        state.check().unwrap();
        for (upload, model) in uploads {
            check(&bucket, &upload.await.unwrap(), &model).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn commits_store_no_run_for_an_arrangement_until_a_fold_stores_one_for_them_all() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    let (mut state, mut model) = (worker(&store, 1, WalSizes::default()), Model::new());
    let (rng, mut objects) = (&mut StdRng::seed_from_u64(0), BTreeSet::new());
    // The last three change nothing, and the log is folded all the same.
    for number in 0..WalSizes::default().commits {
        (number < 5).then(|| change(rng, &mut state, &mut model, 0..VIEWS));
        let manifest = store.manifest(commit(&mut state).await.manifest).await.unwrap();
        assert!(manifest.traces.values().all(|trace| trace.is_blank()));
        assert!(manifest.sizes().all(|(_, rows, bytes)| rows > 0 && bytes > 0));
        objects.extend(manifest.wal_runs().objects());
    }
    assert_eq!((objects.len(), state.most_runs()), (5, 1));
    let upload = commit(&mut state).await;
    check(store.bucket(), &upload, &model).await;
    assert!(upload.held.iter().all(|object| !objects.contains(object)), "a folded record is held");
}

#[tokio::test(start_paused = true)]
async fn a_log_is_folded_early_once_it_is_half_full_and_takes_nothing_when_full() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    let mut state = worker(&store, 1, WalSizes { bytes: 100_000, ..WalSizes::default() });
    let (rng, mut model) = (&mut StdRng::seed_from_u64(0), Model::new());
    assert!(!state.wal_takes(3, 0));
    let epochs = (0..100).take_while(|_| {
        change(rng, &mut state, &mut model, 0..VIEWS);
        state.wal_takes(VIEWS as usize, 1)
    });
    assert!((2..30).contains(&epochs.count()));
    assert!(!state.may_log(id(0), Default::default()), "one arrangement has more than its share");
    commit(&mut state).await;
    assert!(state.wal_takes(VIEWS as usize, 100_000) && state.may_log(id(0), Default::default()));
}

#[tokio::test(start_paused = true)]
async fn a_record_follows_its_partitions_through_several_owners() {
    let store = Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap();
    let (mut state, mut model) = (worker(&store, 1, WalSizes::default()), Model::new());
    change(&mut StdRng::seed_from_u64(0), &mut state, &mut model, 0..VIEWS);
    let whole = store.manifest(commit(&mut state).await.manifest).await.unwrap();
    let mut united = worker(&store, 9, WalSizes::default());
    for (generation, part) in [(2, BTreeSet::from([0, 3])), (3, BTreeSet::from([1, 2]))] {
        let mut owner = worker(&store, generation, WalSizes::default());
        owner.adopt(&whole, &part, &all_partitions());
        owner.read_wal().await.unwrap();
        united.adopt(&store.manifest(commit(&mut owner).await.manifest).await.unwrap(), &part, &part);
    }
    united.read_wal().await.unwrap();
    for _ in 0..WalSizes::default().commits + 1 {
        assert_eq!(totals(&store, Some(united.trace(id(1)))).await.unwrap(), model[&id(1)]);
        check(store.bucket(), &commit(&mut united).await, &model).await;
    }
    assert!(store.manifest(commit(&mut united).await.manifest).await.unwrap().wal_runs().is_blank());
}

#[tokio::test]
async fn a_lost_record_removes_just_its_own_relations_and_no_later_commit_has_a_trace_of_it() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Store::new(Bucket::open(folder.path().to_str().unwrap()).unwrap(), None).unwrap();
    let (store, sizes) = (open(), WalSizes { commits: 3, ..WalSizes::default() });
    let (mut state, mut model, rng) = (worker(&store, 1, sizes), Model::new(), &mut StdRng::seed_from_u64(0));
    change(rng, &mut state, &mut model, 0..4);
    let first = store.manifest(commit(&mut state).await.manifest).await.unwrap();
    change(rng, &mut state, &mut model, 3..VIEWS);
    let upload = commit(&mut state).await;
    drop(state);
    let file = folder.path().join(format!("objects/{}", first.wal_runs().objects().next().unwrap()));
    std::fs::remove_file(&file).unwrap();

    let store = open();
    assert!(committed(&store, &upload, 3).await.unwrap_err().is_damage());
    assert_eq!(committed(&store, &upload, 5).await.unwrap(), model[&id(5)]);
    let mut state = worker(&store, 2, sizes);
    state.adopt(&store.manifest(upload.manifest).await.unwrap(), &all_partitions(), &all_partitions());
    let lost = state.read_wal().await.unwrap();
    assert!(lost.keys().copied().eq((0..4).map(|view| id(view).relation)));
    assert!(lost.values().all(|error| error.message.contains(file.file_name().unwrap().to_str().unwrap())));
    for view in 0..4 {
        model.remove(&id(view));
        state.create(id(view), Arc::new(layout()));
    }
    for _ in 0..2 * sizes.commits {
        change(rng, &mut state, &mut model, 0..VIEWS);
        check(store.bucket(), &commit(&mut state).await, &model).await;
    }
}

/// Records outlive an upgrade, so this changes only with the version of their encoding.
#[test]
fn a_bundle_is_stored_as_it_always_was() {
    let types = vec![DataType::Int64, DataType::Utf8];
    let layout = Arc::new(Layout::new(types, &[0, 1], &[]));
    let mut stored = Vec::new();
    for count in [3, 300] {
        let numbers = Int64Array::from_iter((0..count).map(|row| Some(row * 1_000 - 7).filter(|_| row != 1)));
        let texts = StringArray::from_iter_values((0..count).map(|row| format!("text {}", row % 7)));
        let rows = Changes { columns: vec![Arc::new(numbers), Arc::new(texts)], weights: (1..=count).collect() };
        let sums = Decimal128Array::from_iter_values((0..count).map(|row| i128::from(row) << 40)).with_data_type(SUM);
        let sums: [ArrayRef; 2] = [Arc::new(Int64Array::new(rows.weights.clone(), None)), Arc::new(sums)];
        let mut bundler = Bundler::new(Grouping::new(&layout, &rows, PARTITIONS), |_| ());
        bundler.add(id(0), &Vec::from_iter(0..count as u32), &rows.weights, &sums);
        let [((), bundle)] = &bundler.finish(id(0))[..] else { panic!("one owner") };
        stored.extend(postcard::to_stdvec(bundle).unwrap());
    }
    assert_eq!(crc32fast::hash(&stored), 3_847_918_682);
}
