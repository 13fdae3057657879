//! Reads of stored segments: what they find, and how many reads that takes.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Float64Array, Int64Array, StringArray, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::Int64Type;
use rand::prelude::*;
use seamline_core::plan::SortKey;
use seamline_core::{Changes, Generation, ObjectName};

use crate::segment::Segment;
use crate::storage::store::Access;
use crate::storage::write_behind::Urgency;
use crate::trace::run::Run;
use crate::{Bucket, Cut, Found, Key, Layout, LocalIndex, Sorted, Store, Trace};

/// The columns of some keys, from a number for each.
type Keys = fn(&[i64]) -> Vec<ArrayRef>;

const PLAIN: Keys = |numbers| vec![integers(numbers, Some)];
const URLS: Keys = |numbers| vec![strings(numbers, |it| format!("https://example.com/{}{it}", "folder/".repeat(20)))];
const AWKWARD: [Keys; 7] = [
    |_| Vec::new(),
    |numbers| vec![integers(numbers, |it| (it % 7 != 0).then_some(it))],
    |numbers| vec![integers(numbers, |it| Some([i64::MIN, it, it, i64::MAX][it as usize % 4]))],
    |numbers| vec![integers(numbers, |it| Some(it % 5)), integers(numbers, Some)],
    |numbers| vec![Arc::new(Float64Array::from_iter_values(numbers.iter().map(|&it| it as f64 / 3.0)))],
    |numbers| vec![Arc::new(Decimal128Array::from_iter_values(numbers.iter().map(|&it| i128::from(it) << 56)))],
    |numbers| vec![strings(numbers, |it| format!("{}é{}", it / 3, "\0".repeat(it as usize % 3)))],
];

fn integers(numbers: &[i64], of: impl Fn(i64) -> Option<i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter(numbers.iter().map(|&it| of(it))))
}

fn strings(numbers: &[i64], of: impl Fn(i64) -> String) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(numbers.iter().map(|&it| of(it))))
}

/// A row for each number, with `width` columns after the key. There are over 256 partitions, so both their bytes differ.
fn rows(keys: Keys, numbers: &[i64], width: usize) -> (Layout, Sorted) {
    let mut columns = keys(numbers);
    let key = Vec::from_iter(0..columns.len());
    columns.extend(vec![Arc::new(Int64Array::from_iter_values(0..numbers.len() as i64)) as ArrayRef; width]);
    let layout = Layout::new(columns.iter().map(|column| column.data_type().clone()).collect(), &key, &[]);
    let sorted = Sorted::new(&layout, &Changes { columns, weights: vec![1; numbers.len()].into() }, 300);
    (layout, sorted)
}

/// A store on a bucket, with nothing in memory.
fn start(bucket: &Bucket, folder: &Path) -> Store {
    Store::new(bucket.clone(), Some((folder.into(), u64::MAX))).unwrap()
}

/// Stores the rows as one run, in segments of `segment_rows`.
async fn stored(store: &Store, rows: &(Layout, Sorted), segment_rows: usize, block_bytes: usize) -> Trace {
    stored_as(store, rows, (segment_rows, block_bytes), |segment, _| segment).await
}

fn in_pages(segment: Segment, layout: &Layout) -> Segment {
    segment.in_pages(layout, Default::default())
}

/// Like [`stored`], with something done to each segment first.
async fn stored_as(
    store: &Store,
    (layout, sorted): &(Layout, Sorted),
    (segment_rows, block_bytes): (usize, usize),
    finish: fn(Segment, &Layout) -> Segment,
) -> Trace {
    let sequence = store.bucket().list().await.unwrap().len() as u64;
    let (object, mut bytes, mut run) = (ObjectName::new(Generation(1), 0, sequence), Vec::new(), Run::default());
    for start in (0..sorted.len()).step_by(segment_rows) {
        let segment =
            Segment::pack(layout, &sorted.slice(start..sorted.len().min(start + segment_rows)), block_bytes, true)
                .unwrap();
        let segment = finish(segment, layout);
        let (place, _) = segment.append_to(object, &mut bytes);
        run.push(layout, segment, place, usize::MAX);
    }
    store.disk.write(object, vec![(0, bytes.clone().into())], Urgency::Foreground).await;
    store.bucket().put(object, bytes.into()).await.unwrap();
    Trace::new(Arc::new(layout.clone()), vec![Arc::new(run)])
}

fn bucket() -> Bucket {
    Bucket::new(Arc::new(object_store::memory::InMemory::new()))
}

#[tokio::test]
async fn segments_give_the_same_rows_as_one_block_in_memory_whatever_their_keys() {
    let rng = &mut StdRng::seed_from_u64(0);
    for (keys, distinct) in AWKWARD.into_iter().chain([PLAIN, URLS]).flat_map(|it| [3, 150, 50_000].map(|n| (it, n))) {
        let store = Store::new(bucket(), None).unwrap();
        let all = rows(keys, &Vec::from_iter((0..5_000).map(|_| rng.random_range(-distinct..distinct))), 1);
        let trace = stored(&store, &all, 700, *[1, 100, 400].choose(rng).unwrap()).await;
        let plain = trace.blank().with(&all.1);
        for count in [1, 1, 1, 5, 5, 30, 3_000] {
            let numbers = Vec::from_iter((0..count).map(|_| rng.random_range(-distinct * 6 / 5..distinct * 6 / 5)));
            let keys = rows(keys, &numbers, 1).1.keys(&all.0);
            let (ours, theirs) =
                (trace.locate(&store, &keys).await.unwrap(), plain.locate(&store, &keys).await.unwrap());
            assert_eq!((ours.rows(), ours.weights()), (theirs.rows(), theirs.weights()));
            assert_eq!(ours.first(3).await.unwrap().changes, theirs.first(3).await.unwrap().changes);
            assert_eq!(ours.all(None).await.unwrap().changes, theirs.all(None).await.unwrap().changes);
        }
        for cut in [Cut::Anywhere, Cut::BetweenKeys] {
            let (mut range, mut seen) = (Key::everything(), 0);
            while !range.is_empty() {
                let page = trace.page(&store, &range, rng.random_range(1..300), cut).await.unwrap();
                let found = match cut {
                    Cut::Anywhere => page.sorted(None).changes().clone(),
                    Cut::BetweenKeys => page.by_key().1.all(None).await.unwrap().changes,
                };
                assert_eq!(found, *all.1.slice(seen..seen + page.rows()).changes());
                (seen, range.start) = (seen + page.rows(), page.end);
            }
            assert_eq!(seen, all.1.len());
        }
    }
}

#[tokio::test]
async fn the_first_rows_of_several_runs_are_those_of_their_sum_whatever_leads_their_order() {
    let (rng, store) = (&mut StdRng::seed_from_u64(0), Store::new(bucket(), None).unwrap());
    let directions = [(false, false), (false, true), (true, false), (true, true)];
    for (values, (descending, nulls_first)) in
        AWKWARD[1..].iter().chain([&URLS]).flat_map(|it| directions.map(|by| (it, by)))
    {
        let mut changes = |count| {
            let numbers = Vec::from_iter((0..count).map(|_| rng.random_range(-400..400)));
            let keys = integers(&numbers, |it| Some(it.unsigned_abs().count_ones().into()));
            Changes { columns: [vec![keys], values(&numbers)].concat(), weights: vec![1; count].into() }
        };
        let runs = [2_000, 300, 300, 20].map(&mut changes);
        let types = runs[0].columns.iter().map(|column| column.data_type().clone()).collect();
        let layout = Layout::new(types, &[0], &[SortKey { column: 1, descending, nulls_first }]);
        let all = Sorted::new(&layout, &Changes::concat(&runs), 3);
        let mut trace = stored(&store, &(layout.clone(), Sorted::new(&layout, &runs[0], 3)), 200, 100).await;
        trace = runs[1..].iter().fold(trace, |trace, run| trace.with(&Sorted::new(&layout, run, 3)));
        let (sum, keys) = (trace.blank().with(&all), all.keys(&layout));
        for count in [1, 4, 50] {
            let first = async |of: &Trace| of.locate(&store, &keys).await.unwrap().first(count).await.unwrap().changes;
            assert_eq!(first(&trace).await, first(&sum).await);
        }
    }
}

#[tokio::test]
async fn keys_with_nulls_in_any_column_find_just_their_rows() {
    let keys: Keys = |numbers| {
        let text = |it: &i64| (it % 5 != 0).then(|| (it % 40).to_string());
        let texts = Arc::new(StringArray::from_iter(numbers.iter().map(text)));
        vec![
            integers(numbers, |it| (it % 3 != 0).then_some(it % 30)),
            texts,
            integers(numbers, |it| (it % 4 != 0).then_some(0)),
        ]
    };
    let value = |it: i64| ((it % 3 != 0).then_some(it % 30), (it % 5 != 0).then_some(it % 40), it % 4 != 0);
    let (rng, store) = (&mut StdRng::seed_from_u64(0), Store::new(bucket(), None).unwrap());
    for partitions in [1, 4, 300] {
        let numbers = Vec::from_iter((0..150).map(|_| rng.random_range(0..120)));
        let (layout, all) = rows(keys, &numbers, 1);
        let all = Sorted::new(&layout, all.changes(), partitions);
        let trace = stored(&store, &(layout.clone(), all), 100, 100).await;
        for count in [1, 7, 500] {
            let wanted = Vec::from_iter((0..count).map(|_| rng.random_range(0..120)));
            let probes = Sorted::new(&layout, rows(keys, &wanted, 1).1.changes(), partitions).keys(&layout);
            let found = trace.lookup(&store, &probes).await.unwrap();
            let places = found.changes.columns[3].as_any().downcast_ref::<Int64Array>().unwrap().values();
            let is_wanted = |&place: &i64| wanted.iter().any(|&it| value(it) == value(numbers[place as usize]));
            assert_eq!(BTreeSet::from_iter(places.iter().copied()), (0..150).filter(is_wanted).collect());
            assert_eq!(found.changes.columns[..3], probes.changes().take(&found.keys.into()).columns);
        }
    }
}

#[tokio::test]
async fn the_first_rows_after_changes_follow_from_those_before() {
    let (rng, store) = (&mut StdRng::seed_from_u64(0), Store::new(bucket(), None).unwrap());
    let layout = Layout::new(vec![arrow::datatypes::DataType::Int64; 2], &[0], &[]);
    let sorted = |numbers: &[i64], weights: Vec<i64>| {
        let columns = vec![integers(numbers, |it| Some(it % 10)), integers(numbers, |it| Some(it / 10))];
        Sorted::new(&layout, &Changes { columns, weights: weights.into() }, 3)
    };
    for depth in (1..8).cycle().take(100) {
        let (old, new): (Vec<_>, Vec<_>) = (0..120).partition(|_| rng.random());
        let before = Trace::empty(Arc::new(layout.clone())).with(&sorted(&old, vec![1; old.len()]));
        let changed = Vec::from_iter(old.iter().chain(&new).copied().filter(|_| rng.random_bool(0.3)));
        let changes = sorted(&changed, changed.iter().map(|it| if old.contains(it) { -1 } else { 1 }).collect());
        let (keys, by_key) = Found::of(&layout, &changes);
        let first = before.locate(&store, &keys).await.unwrap().first(depth).await.unwrap();
        let known = first.after(&layout, depth, &by_key, keys.len());
        let all = before.with(&changes).lookup(&store, &keys).await.unwrap();
        let value = |of: &Found, row| of.changes.columns[1].as_any().downcast_ref::<Int64Array>().unwrap().value(row);
        let limit =
            |rows: std::ops::Range<usize>| if rows.len() < depth { i64::MAX } else { value(&first, rows.end - 1) };
        let limits = Vec::from_iter(first.by_key(keys.len()).map(limit));
        let is_known = (0..all.keys.len()).map(|row| value(&all, row) <= limits[all.keys[row] as usize]).collect();
        let expected = all.filter(&is_known);
        assert_eq!((known.keys, known.changes), (expected.keys, expected.changes));
    }
}

#[tokio::test]
async fn a_restarted_store_finds_a_wide_row_among_twenty_runs_in_three_reads_and_no_fetch() {
    for keys in [PLAIN, URLS] {
        let (bucket, folder, mut runs) = (bucket(), tempfile::tempdir().unwrap(), Vec::new());
        for run in 0..20 {
            let numbers = Vec::from_iter((0..4_000).map(|it| it * 20 + run));
            runs.push(stored(&start(&bucket, folder.path()), &rows(keys, &numbers, 15), 2_000, 1_000).await);
        }
        let trace = Trace { runs: runs.iter().flat_map(|it| it.runs.clone()).collect(), ..runs[0].blank() };
        let store = start(&bucket, folder.path());
        for number in (0..100).map(|it| it * 797) {
            let key = rows(keys, &[number], 15).1.keys(&trace.layout);
            assert_eq!(trace.lookup(&store, &key).await.unwrap().keys, [0]);
        }
        let reads = store.stats();
        assert!(reads.disk_reads <= 300 && reads.bucket_reads == 0, "{reads:?}");
    }
}

#[tokio::test]
async fn batches_of_cold_keys_cost_about_one_read_each_once_the_indexes_of_their_runs_fit_in_memory() {
    let (bucket, folder, mut runs, rng) =
        (bucket(), tempfile::tempdir().unwrap(), Vec::new(), &mut StdRng::seed_from_u64(0));
    for run in 0..8 {
        let numbers = Vec::from_iter((0..50_000).map(|it| it * 8 + run));
        runs.push(stored(&start(&bucket, folder.path()), &rows(PLAIN, &numbers, 15), 1_000, 2_000).await);
    }
    let trace = Trace::new(runs[0].layout.clone(), runs.iter().flat_map(|it| it.runs.clone()).collect());
    let (store, mut reads) = (start(&bucket, folder.path()).caching_at_most(trace.bytes_in_bucket() / 8), Vec::new());
    let mut range = Key::everything();
    while !range.is_empty() {
        range.start = trace.page(&store, &range, 10_000, Cut::Anywhere).await.unwrap().end;
    }
    for _ in 0..3 {
        let numbers = Vec::from_iter((0..300).map(|_| rng.random_range(0..400_000)));
        trace.lookup(&store, &rows(PLAIN, &numbers, 15).1.keys(&trace.layout)).await.unwrap();
        reads.push(store.stats().disk_reads);
    }
    assert!(reads[2] - reads[1] < 400, "{reads:?}");
}

#[tokio::test]
async fn absent_keys_cost_a_run_of_wide_rows_next_to_no_reads() {
    let (bucket, folder) = (bucket(), tempfile::tempdir().unwrap());
    let numbers = |first, count| Vec::from_iter((first..).step_by(2).take(count));
    let trace = stored(&start(&bucket, folder.path()), &rows(URLS, &numbers(0, 20_000), 15), 20_000, 2_000).await;
    let (store, keys) = (start(&bucket, folder.path()), rows(URLS, &numbers(1, 5_000), 15).1.keys(&trace.layout));
    assert!(trace.lookup(&store, &keys).await.unwrap().keys.is_empty());
    assert!(store.stats().disk_reads < 25, "{:?}", store.stats());
}

#[tokio::test]
async fn pages_are_full_although_each_of_many_runs_has_a_stretch_of_keys_to_itself() {
    let store = Store::new(bucket(), None).unwrap();
    let stretch = |run: i64| rows(PLAIN, &Vec::from_iter(run * 1_000..(run + 1) * 1_000), 1);
    let layout = Arc::new(stretch(0).0);
    let in_one_partition = |run| Sorted::new(&layout, stretch(run).1.changes(), 1);
    for runs in [Vec::from_iter(0..200), Vec::from_iter((0..200).rev())] {
        let trace =
            runs.iter().fold(Trace::new(layout.clone(), Vec::new()), |it, &run| it.with(&in_one_partition(run)));
        let (mut range, mut sizes) = (Key::everything(), Vec::new());
        while !range.is_empty() {
            let page = trace.page(&store, &range, 500, Cut::Anywhere).await.unwrap();
            sizes.push(page.rows());
            range.start = page.end;
        }
        assert_eq!(sizes.iter().sum::<usize>(), 200_000);
        assert!(sizes.len() < 2_000 && sizes.iter().all(|&rows| rows <= 500), "{} pages", sizes.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_page_waits_for_all_its_runs_together() {
    let (bucket, mut runs) = (bucket(), Vec::new());
    for run in 0..20 {
        let numbers = Vec::from_iter((0..4_000).map(|it| it * 20 + run));
        runs.push(stored(&Store::new(bucket.clone(), None).unwrap(), &rows(PLAIN, &numbers, 1), 4_000, 1_000).await);
    }
    let trace = Trace::new(runs[0].layout.clone(), runs.iter().flat_map(|it| it.runs.clone()).collect());
    let (store, began) = (Store::new(bucket.slowed(), None).unwrap(), tokio::time::Instant::now());
    trace.page(&store, &(Key::start_of(100)..Key::start_of(101)), 1_000, Cut::Anywhere).await.unwrap();
    assert_eq!(began.elapsed().as_millis(), 100, "one round trip");
}

#[tokio::test]
async fn a_page_of_very_large_rows_doesnt_take_one_from_every_run() {
    let large: Keys = |numbers| vec![strings(numbers, |it| format!("{it}{}", "x".repeat(1_100_000)))];
    let (folder, (layout, all)) = (tempfile::tempdir().unwrap(), rows(large, &Vec::from_iter(0..12), 1));
    let (store, mut runs) = (start(&bucket(), folder.path()), Vec::new());
    for row in 0..all.len() {
        runs.push(stored(&store, &(layout.clone(), all.slice(row..row + 1)), 1, 100).await);
    }
    let (trace, mut range) = (runs[0].plus(&runs[1..]), Key::everything());
    for row in 0..all.len() {
        let page = trace.page(&store, &range, 1, Cut::Anywhere).await.unwrap();
        assert_eq!(page.sorted(None).changes(), all.slice(row..row + 1).changes());
        assert!(store.stats().disk_reads <= row as u64 + 4, "{:?}", store.stats());
        range.start = page.end;
    }
}

#[tokio::test]
async fn keys_above_all_that_are_stored_cost_no_reads() {
    let (bucket, folder, all) = (bucket(), tempfile::tempdir().unwrap(), rows(PLAIN, &Vec::from_iter(0..30_000), 1));
    let trace = stored(&start(&bucket, folder.path()), &all, 30_000, 500).await;
    for (first, reads) in [(30_000, 0), (29_999, 2)] {
        let (store, keys) = (start(&bucket, folder.path()), rows(PLAIN, &Vec::from_iter(first..60_000), 1).1);
        assert_eq!(trace.lookup(&store, &keys.keys(&all.0)).await.unwrap().keys.len() as i64, 30_000 - first);
        assert_eq!(store.stats().disk_reads, reads);
    }
}

#[tokio::test]
async fn a_point_read_fetches_one_segment_though_all_keys_share_a_long_prefix() {
    let (bucket, all) = (bucket(), rows(URLS, &Vec::from_iter(0..30_000), 1));
    let trace = stored(&Store::new(bucket.clone(), None).unwrap(), &all, 10, 500).await;
    let store = Store::new(bucket, None).unwrap();
    assert_eq!(trace.lookup(&store, &rows(URLS, &[777], 1).1.keys(&all.0)).await.unwrap().keys, [0]);
    assert_eq!(store.stats().bucket_reads, 1);
}

#[tokio::test]
async fn a_full_disk_cache_fetches_a_block_and_not_its_segment() {
    let (bucket, folder, all) = (bucket(), tempfile::tempdir().unwrap(), rows(PLAIN, &Vec::from_iter(0..30_000), 1));
    let trace = stored(&Store::new(bucket.clone(), None).unwrap(), &all, 30_000, 1_000).await;
    let store = Store::new(bucket, Some((folder.path().into(), trace.bytes_in_bucket()))).unwrap();
    let segment = trace.runs[0].entries[0].segment().unwrap();
    store.parts(&[segment.root()], Access::Scan).await.unwrap();
    let root = store.cached(segment.root(), Access::Scan).unwrap();
    let store = store.caching_at_most(1 << 20);
    store.keep(segment.root().extent, root);
    std::fs::remove_file(folder.path().join(segment.extent.object.without_prefix().to_string())).unwrap();

    assert_eq!(trace.lookup(&store, &rows(PLAIN, &[777], 1).1.keys(&all.0)).await.unwrap().keys, [0]);
    assert!((1..2_000).contains(&(store.stats().bucket_bytes - segment.extent.len)), "{:?}", store.stats());
}

#[tokio::test]
async fn a_full_disk_cache_fetches_an_index_by_itself_too() {
    let (bucket, folder, all) = (bucket(), tempfile::tempdir().unwrap(), rows(PLAIN, &Vec::from_iter(0..30_000), 5));
    let trace = stored(&Store::new(bucket.clone(), None).unwrap(), &all, 10_000, 1_000).await;
    let segment = trace.runs[0].entries[0].segment().unwrap();
    let store = Store::new(bucket, Some((folder.path().into(), segment.extent.len * 9 / 8))).unwrap();
    store.parts(&[segment.root()], Access::Scan).await.unwrap();

    assert_eq!(trace.lookup(&store, &all.1.keys(&all.0).slice(25_000..25_001)).await.unwrap().keys, [0]);
    assert!(store.stats().bucket_bytes < segment.extent.len * 5 / 4, "{:?}", store.stats());
}

#[tokio::test]
async fn the_first_rows_and_the_count_of_a_large_key_cost_a_few_reads() {
    let (bucket, folder, all) = (bucket(), tempfile::tempdir().unwrap(), rows(PLAIN, &[7; 100_000], 1));
    let trace = stored(&start(&bucket, folder.path()), &all, 5_000, 200).await;
    let store = start(&bucket, folder.path());
    let located = trace.locate(&store, &all.1.keys(&all.0)).await.unwrap();
    assert_eq!((located.weights(), located.first(5).await.unwrap().keys.len()), (vec![100_000], 5));
    assert!(store.stats().disk_reads <= 8, "{:?}", store.stats());
}

#[tokio::test]
async fn the_negated_segments_of_a_large_key_stay_unread_until_its_rows_are_needed() {
    let (bucket, folder, all) = (bucket(), tempfile::tempdir().unwrap(), rows(PLAIN, &[7; 100_000], 1));
    let (store, left) = (start(&bucket, folder.path()), all.1.slice(61_000..100_000));
    let gone = stored(&store, &(all.0.clone(), all.1.slice(0..61_000)), 3_000, 200).await.negated();
    let trace = stored(&store, &all, 5_000, 200).await.plus(&[gone]);
    let located = trace.locate(&store, &all.1.keys(&all.0)).await.unwrap();
    assert_eq!(located.weights(), [39_000]);
    assert!(store.stats().disk_reads <= 16, "{:?}", store.stats());
    assert_eq!(located.first(5).await.unwrap().changes, *left.slice(0..5).changes());
    assert_eq!(located.weights_where(&[1], |rows| vec![true; rows.len()].into()).await.unwrap(), [39_000]);
    assert_eq!(located.all(None).await.unwrap().changes, *left.changes());
}

/// Some stored runs and one in memory, of which one retracts many rows of another; and their sum. Half of the rows have one key.
async fn skewed_runs(store: &Store, rng: &mut StdRng, values: Keys) -> (Trace, Sorted) {
    let changes = |numbers: &[i64], weight| {
        let keys = integers(numbers, |it| Some(it.trailing_zeros().into()));
        Changes { columns: [vec![keys], values(numbers)].concat(), weights: vec![weight; numbers.len()].into() }
    };
    let numbers = [3_000, 500, 100, 20].map(|count| Vec::from_iter((0..count).map(|_| rng.random_range(-900..900))));
    let gone = Vec::from_iter(numbers[0].iter().copied().filter(|it| it % 5 == 0 || (-900..-200).contains(it)));
    let runs = Vec::from_iter([changes(&gone, -1)].into_iter().chain(numbers.iter().map(|it| changes(it, 1))));
    let types = runs[0].columns.iter().map(|column| column.data_type().clone()).collect();
    let layout =
        Layout::new(types, &[0], &[SortKey { column: 1, descending: rng.random(), nulls_first: rng.random() }]);
    let mut trace = Trace::new(Arc::new(layout.clone()), Vec::new()).with(&Sorted::new(&layout, &runs[4], 3));
    for run in &runs[..4] {
        let run = (layout.clone(), Sorted::new(&layout, run, 3));
        trace = trace.plus(&[stored(store, &run, rng.random_range(30..300), rng.random_range(1..200)).await]);
    }
    (trace, Sorted::new(&layout, &Changes::concat(&runs), 3))
}

#[tokio::test]
async fn the_row_at_a_rank_in_several_runs_is_that_of_their_sum() {
    let (rng, store) = (&mut StdRng::seed_from_u64(0), Store::new(bucket(), None).unwrap());
    for values in AWKWARD[1..].iter().chain(&[PLAIN, URLS]).cycle().take(24) {
        let (trace, sum) = skewed_runs(&store, rng, *values).await;
        let (keys, sum) = Found::of(&trace.layout, &sum);
        let located = trace.locate(&store, &keys).await.unwrap();
        let copies = |row: usize| std::iter::repeat_n(row as u32, sum.changes.weights[row] as usize);
        let groups = Vec::from_iter(sum.by_key(keys.len()).map(|rows| Vec::from_iter(rows.flat_map(copies))));
        let column = &sum.changes.columns[1];
        let counts = groups.iter().map(|rows| rows.iter().filter(|&&row| column.is_valid(row as usize)).count() as i64);
        assert_eq!(located.weights_of_values().await.unwrap(), Vec::from_iter(counts));
        for _ in 0..30 {
            let rank = |rows: &Vec<u32>| {
                let any = Some(rng.random_range(0..rows.len()));
                *[None, Some(0), Some(rows.len() - 1), Some(rows.len()), any, any, any, any].choose(rng).unwrap()
            };
            let ranks = Vec::from_iter(groups.iter().map(rank));
            let rows =
                UInt32Array::from_iter(groups.iter().zip(&ranks).map(|(rows, rank)| rows.get((*rank)?).copied()));
            let ours = located.at_ranks(1, ranks.iter().map(|rank| rank.map(|it| it as i64)).collect()).await.unwrap();
            assert_eq!(&ours, &take(column, &rows, None).unwrap());
        }
    }
}

#[tokio::test]
async fn the_row_at_a_rank_among_weights_that_have_wrapped_doesnt_depend_on_their_runs() {
    let (rng, store, (layout, all)) =
        (&mut StdRng::seed_from_u64(0), Store::new(bucket(), None).unwrap(), rows(PLAIN, &[7; 50], 1));
    let empty = Trace::new(Arc::new(layout.clone()), Vec::new());
    for _ in 0..50 {
        let all =
            all.reweighed(Changes { weights: (0..50).map(|_| rng.random::<i64>()).collect(), ..all.changes().clone() });
        let (cut, rank) = (rng.random_range(1..50), rng.random_range(0..i64::MAX));
        let select = async |trace: Trace| {
            trace.locate(&store, &all.keys(&layout)).await.unwrap().at_ranks(1, vec![Some(rank)]).await.unwrap()
        };
        assert_eq!(
            &select(empty.with(&all)).await,
            &select(empty.with(&all.slice(0..cut)).with(&all.slice(cut..50))).await
        );
    }
}

#[tokio::test]
async fn the_rows_around_probes_in_several_runs_are_those_of_their_sum() {
    let (rng, store) = (&mut StdRng::seed_from_u64(0), Store::new(bucket(), None).unwrap());
    for values in AWKWARD[1..].iter().chain(&[PLAIN, URLS]).cycle().take(24) {
        let (trace, sum) = skewed_runs(&store, rng, *values).await;
        let keys_of_rows = Found::of(&trace.layout, &sum).1.keys;
        for (count, depth) in [(1, 1), (1, 40), (5, 3), (30, 1), (30, 8), (400, 2)] {
            let probed = BTreeSet::from_iter((0..count).map(|_| rng.random_range(0..sum.len())));
            let probes = sum.filter(&Vec::from_iter((0..sum.len()).map(|row| probed.contains(&row))).into());
            let is_near = |row: usize| {
                probed.range(row.saturating_sub(depth)..=row + depth).any(|&it| keys_of_rows[it] == keys_of_rows[row])
            };
            let absent = probes.reweighed(probes.changes().negated());
            for (trace, has_probes) in [(trace.clone(), true), (trace.with(&absent), false)] {
                let located = trace.locate(&store, &probes.keys(&trace.layout)).await.unwrap();
                let near = located.around(&probes, usize::MAX, |walk, _| _ = walk.nth(depth - 1)).await.unwrap();
                let kept = (0..sum.len()).map(|row| is_near(row) && (has_probes || !probed.contains(&row)));
                let expected = sum.filter(&Vec::from_iter(kept).into());
                assert_eq!(near.unwrap().all(None).await.unwrap().changes, *expected.changes());
            }
        }
    }
}

#[tokio::test]
async fn a_rank_or_the_neighbours_of_a_row_in_a_large_key_cost_a_few_reads() {
    let (bucket, folder, all) = (bucket(), tempfile::tempdir().unwrap(), rows(PLAIN, &[7; 100_000], 1));
    let trace = stored(&start(&bucket, folder.path()), &all, 5_000, 200).await;
    let store = start(&bucket, folder.path());
    let located = trace.locate(&store, &all.1.keys(&all.0)).await.unwrap();
    assert_eq!(&located.at_ranks(1, vec![Some(61_234)]).await.unwrap(), &integers(&[61_234], Some));
    let reads = store.stats().disk_reads;
    assert!(reads <= 10, "{reads}");

    let probe = all.1.slice(30_000..30_001);
    assert!(located.around(&probe, 10, |walk, _| _ = walk.nth(2)).await.unwrap().is_none());
    let near = located.around(&probe, usize::MAX, |walk, _| _ = walk.nth(2)).await.unwrap().unwrap();
    assert_eq!(near.all(None).await.unwrap().changes, *all.1.slice(29_997..30_004).changes());
    let whole = located.around(&probe, usize::MAX, |walk, _| walk.keep_whole_key()).await.unwrap().unwrap();
    assert_eq!(whole.weights(), [100_000]);
    assert!(store.stats().disk_reads <= reads + 6, "{:?}", store.stats());
}

/// A filter whose bits meant something else, after an upgrade of its crate or of the hash, would hide stored rows.
#[test]
fn a_segment_is_stored_as_it_always_was() {
    let (layout, sorted) = rows(URLS, &Vec::from_iter(0..1_000), 1);
    let object = ObjectName::new(Generation(1), 0, 0);
    let (stored, _) = Segment::pack(&layout, &sorted, 10_000, true).unwrap().append_to(object, &mut Vec::new());
    assert_eq!(stored.extent.checksum, 1_611_120_850, "raise the version, unless only a choice of encodings changed");
}

#[test]
fn a_segment_in_pages_is_stored_as_it_always_was() {
    let (layout, sorted) = rows(URLS, &Vec::from_iter(0..5_000), 2);
    let whole = Segment::pack(&layout, &sorted, 30 << 10, true).unwrap();
    let (whole_bytes, paged) = (whole.stored_bytes(), in_pages(whole, &layout));
    assert!(paged.stored_bytes() > whole_bytes, "it has no pages");
    let (stored, _) = paged.append_to(ObjectName::new(Generation(1), 0, 0), &mut Vec::new());
    assert_eq!(stored.extent.checksum, 3_209_854_904, "raise the version, unless only a choice of encodings changed");
}

#[tokio::test]
async fn texts_that_are_merged_by_their_codes_are_stored_like_any_others() {
    let labels: Keys = |numbers| {
        let label = |it: &i64| (it % 11 != 0).then(|| "é".repeat((it % 5 + it / 900) as usize));
        vec![Arc::new(StringArray::from_iter(numbers.iter().map(label))), integers(numbers, |it| Some(it / 2))]
    };
    let parts = [0..1_000, 500..2_000, 7..9].map(|numbers| rows(labels, &Vec::from_iter(numbers), 0));
    let runs = parts.iter().map(|(_, rows)| Arc::new(Run::in_memory(crate::Block::pack(rows))));
    let (trace, folder) = (Trace::new(Arc::new(parts[0].0.clone()), runs.collect()), tempfile::tempdir().unwrap());
    let page = trace.page(&start(&bucket(), folder.path()), &Key::everything(), 9_999, Cut::Anywhere).await.unwrap();
    assert!(seamline_core::dictionary::as_encoded(&page.to_repack().changes().columns[0]).is_some());
    let [encoded, plain] = [page.to_repack(), page.sorted(None)].map(|rows| crate::Block::pack(&rows));
    assert_eq!(encoded.bytes(), plain.bytes());
    assert_eq!(
        crc32fast::hash(plain.bytes()),
        2_736_338_715,
        "raise the version, unless only a choice of encodings changed"
    );
}

/// The second columns of the rows of `trace` in `range` that have one of some `values` there, by way of an `index` on that column;
/// and how many rows had to be scanned for them.
async fn found_by(
    index: &LocalIndex,
    store: &Store,
    (trace, range): (&Trace, &Range<Key>),
    values: &[i64],
) -> (Vec<i64>, usize) {
    let keys = Changes { columns: vec![integers(values, Some)], weights: vec![1; values.len()].into() };
    let hashes = Vec::from_iter(BTreeSet::from_iter(LocalIndex::hashes(&keys)));
    let (indexed, rest) = index.split(trace, range, &[1]);
    let (mut found, mut scanned, mut rest) = (Vec::new(), 0, vec![rest]);
    for part in &indexed {
        match part.rows(store, &hashes, (&[1], 1000)).await {
            Some(batches) => found.extend(batches),
            None => rest.push(part.trace()),
        }
    }
    for trace in rest {
        found.push(trace.page(store, range, usize::MAX, Cut::Anywhere).await.unwrap().sorted(None).changes().clone());
        scanned += found[found.len() - 1].len();
    }
    let weighted =
        found.iter().flat_map(|rows| rows.columns[1].as_primitive::<Int64Type>().values().iter().zip(&rows.weights));
    let copies = |(value, weight): (&i64, &i64)| vec![value * weight.signum(); weight.unsigned_abs() as usize];
    let mut found = Vec::from_iter(weighted.filter(|(value, _)| values.contains(value)).flat_map(copies));
    found.sort_unstable();
    (found, scanned)
}

#[tokio::test]
async fn a_local_index_finds_what_a_scan_does_in_any_part_of_its_segments_and_after_its_file_is_lost() {
    let (rng, folder) = (&mut StdRng::seed_from_u64(0), tempfile::tempdir().unwrap());
    let (store, all) = (start(&bucket(), folder.path()), rows(PLAIN, &Vec::from_iter(0..20_000), 1));
    let (trace, values) = (stored(&store, &all, 700, 400).await, Vec::from_iter((0..20_000).step_by(7)));
    let [index, empty] = [(); 2].map(|()| LocalIndex::new(trace.layout().clone()));
    let mut lacking = index.follow(std::slice::from_ref(&trace), &[1]).0;
    while !lacking.is_empty() {
        let hash = |rows: &Changes| Ok(LocalIndex::hashes(&rows.project(&[1])).into_iter().map(Some).collect());
        lacking.drain(..index.add(&store, &lacking, (&[1], 100_000), hash).await.unwrap());
    }
    assert_eq!(found_by(&index, &store, (&trace, &Key::everything()), &values).await, (values.clone(), 0));

    let (run, had) = (&trace.runs[0], BTreeSet::from_iter(0..300));
    let moved = Arc::new(run.restricted_to(&BTreeSet::from_iter((0..300).step_by(3)), &had).unwrap());
    let others = [vec![moved], Vec::from_iter(run.slice(5..11)), vec![run.clone(); 2], vec![Arc::new(run.negated())]];
    for other in others.map(|runs| Trace::new(trace.layout().clone(), runs)) {
        for _ in 0..20 {
            let mut ends = [(); 2].map(|()| match rng.random_bool(0.5) {
                true => Key::start_of(rng.random_range(0..=300)),
                false => all.1.rows(&all.0).key(rng.random_range(0..20_000)),
            });
            ends.sort();
            let part = (&other, &(ends[0].clone()..ends[1].clone()));
            assert_eq!(
                found_by(&index, &store, part, &values).await.0,
                found_by(&empty, &store, part, &values).await.0
            );
        }
    }

    std::fs::remove_dir_all(folder.path()).unwrap();
    let store = start(store.bucket(), folder.path());
    assert_eq!(found_by(&index, &store, (&trace, &Key::everything()), &values).await, (values, 20_000));
    let (lacking, has_lost) = index.follow(std::slice::from_ref(&trace), &[1]);
    assert_eq!((lacking.len(), has_lost), (trace.runs[0].entries.len(), true));
}

#[tokio::test]
async fn pages_give_the_same_rows_as_one_block_in_memory_whatever_their_keys_and_wherever_they_are_read_from() {
    let rng = &mut StdRng::seed_from_u64(0);
    for (keys, distinct) in AWKWARD.into_iter().chain([PLAIN, URLS]).flat_map(|it| [20, 50_000].map(|n| (it, n))) {
        let (bucket, folder) = (bucket(), tempfile::tempdir().unwrap());
        let all = rows(keys, &Vec::from_iter((0..20_000).map(|_| rng.random_range(-distinct..distinct))), 4);
        let trace = stored_as(&start(&bucket, folder.path()), &all, (12_000, 30 << 10), in_pages).await;
        let plain = trace.blank().with(&all.1);
        for (round, count) in [1, 1, 2, 5, 5, 30, 300, 5, 5].into_iter().enumerate() {
            let store = start(&bucket, folder.path());
            if round == 7 {
                // The cache takes its files to be there, so pages are fetched by themselves.
                store
                    .make_local(&Vec::from_iter(trace.runs[0].entries.iter().flat_map(|it| it.segment())))
                    .await
                    .unwrap();
                let roots = Vec::from_iter(trace.runs[0].entries.iter().flat_map(|it| Some(it.segment()?.root())));
                store.parts(&roots, Access::Lookup).await.unwrap();
                std::fs::read_dir(folder.path())
                    .unwrap()
                    .for_each(|it| std::fs::write(it.unwrap().path(), []).unwrap());
            }
            let some = UInt32Array::from_iter_values((0..count).map(|_| rng.random_range(0..all.1.len() as u32)));
            let keys = Sorted::new(&all.0, &all.1.changes().take(&some), 300).keys(&all.0);
            let (ours, theirs) =
                (trace.locate(&store, &keys).await.unwrap(), plain.locate(&store, &keys).await.unwrap());
            assert_eq!((ours.rows(), ours.weights()), (theirs.rows(), theirs.weights()));
            assert_eq!(ours.first(3).await.unwrap().changes, theirs.first(3).await.unwrap().changes);
            assert_eq!(ours.all(None).await.unwrap().changes, theirs.all(None).await.unwrap().changes);
        }
        let page = trace.page(&start(&bucket, folder.path()), &Key::everything(), usize::MAX, Cut::Anywhere).await;
        assert_eq!(page.unwrap().sorted(None).changes(), all.1.changes());
    }
}

#[tokio::test]
async fn a_cold_key_costs_one_page_and_pages_add_under_a_tenth_to_what_is_stored() {
    let (bucket, folder) = (bucket(), tempfile::tempdir().unwrap());
    let (store, all) = (start(&bucket, folder.path()), rows(PLAIN, &Vec::from_iter(0..200_000), 5));
    let whole = stored(&store, &all, 200_000, 30 << 10).await;
    let trace = stored_as(&store, &all, (200_000, 30 << 10), in_pages).await;
    assert!(trace.bytes_in_bucket() < whole.bytes_in_bucket() / 10 * 11);

    let (store, key) = (start(&bucket, folder.path()), |row: usize| all.1.slice(row..row + 1).keys(&all.0));
    trace.lookup(&store, &key(0)).await.unwrap();
    let before = store.stats();
    for row in (1..=20).map(|number| number * 9_001) {
        assert_eq!(trace.lookup(&store, &key(row)).await.unwrap().changes, *all.1.slice(row..row + 1).changes());
    }
    let (reads, bytes) = (store.stats().disk_reads - before.disk_reads, store.stats().disk_bytes - before.disk_bytes);
    assert!(reads == 20 && bytes < 20 * 5_000, "{bytes} bytes in {reads} reads");
}
