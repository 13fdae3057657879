//! Views whose hot keys are salted, against recomputation; and which keys are chosen.

use std::sync::atomic::{AtomicUsize, Ordering};

use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use seamline_core::RelationId;
use seamline_core::catalog::View;
use seamline_core::plan::{Aggregate, JoinKind, JoinStrategy, Operand, Plan, Ranking, SortKey};
use seamline_dataflow::Tuning;
use seamline_model::{Planner, Row, Shape};

use crate::cluster::{Cluster, for_seeds};

fn scan(relation: RelationId) -> Box<Plan> {
    Box::new(Plan::Scan { relation, columns: vec![0, 1, 2] })
}

fn top_two(relation: RelationId) -> Plan {
    let (order, ranking) = (vec![SortKey::ascending(2)], Ranking::RowNumber);
    Plan::TopN { input: scan(relation), keys: vec![1], order, ranking, limit: 2, has_many_rows: false }
}

fn join([left, right]: [RelationId; 2], kind: JoinKind, on: (usize, usize), strategy: JoinStrategy) -> Plan {
    Plan::Join { left: scan(left), right: scan(right), kind, on: vec![on], condition: None, strategy }
}

fn view(cluster: &Cluster, id: RelationId) -> &View {
    cluster.catalog.get(id).and_then(|it| it.view()).unwrap()
}

fn hot_keys(cluster: &Cluster, id: RelationId) -> usize {
    view(cluster, id).skews.iter().map(|skew| skew.salting.hot.len()).sum()
}

/// Fills a table with 2,000 rows. In column 1, `percent` of them have the key 0, and the others have 400 keys evenly.
async fn fill(cluster: &mut Cluster, table: RelationId, percent: i64) {
    let key = |id: i64| if id % 100 < percent { 0 } else { 1 + id * 7 % 401 };
    cluster.put(table, (0..2000).map(|id| (vec![Some(id), Some(key(id)), Some(id * 31 % 997)], false)).collect());
    cluster.commit().await;
}

async fn with_tables(seed: u64, percent: i64) -> (Cluster, [RelationId; 2]) {
    let mut cluster = Cluster::start(seed, 2, 4).await;
    (cluster.tuning.step_rows, cluster.tuning.batch_rows, cluster.tuning.batch_bytes) = (1000, 1000, 1 << 20);
    cluster.restart(2).await;
    let [facts, names] = [(); 2].map(|()| cluster.create_table(3, &[0]));
    cluster.put(names, (0..300).map(|id| (vec![Some(id), Some(id % 7), Some(id)], false)).collect());
    fill(&mut cluster, facts, percent).await;
    (cluster, [facts, names])
}

#[test]
fn random_views_of_skewed_tables_are_right() {
    static SEEN: [AtomicUsize; 4] = [const { AtomicUsize::new(0) }; 4];
    for_seeds(60, |seed| async move {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut cluster = Cluster::start(seed, rng.random_range(1..4), rng.random_range(1..9)).await;
        let tables = [(); 2].map(|()| cluster.create_table(3, &[0]));
        // The second table has few rows for any key. The first has a hot one, which may be NULL, and later has another.
        let mut hot = *[Some(1), Some(1), None].choose(rng).unwrap();
        for turn in 0..24 {
            for (table, ids) in tables.into_iter().zip([90, 8]) {
                let mut row = || -> (Row, bool) {
                    let mut value = |count| rng.random_bool(0.95).then(|| rng.random_range(0..count));
                    let key = if ids > 8 && value(10) < Some(6) { hot } else { value(8) };
                    (vec![value(ids).or(Some(0)), key, value(30)], value(5) == Some(0))
                };
                cluster.put(table, (0..if turn == 0 { 2 * ids } else { ids / 8 }).map(|_| row()).collect());
            }
            cluster.commit().await;
            hot = if turn == 12 { Some(2) } else { hot };
            if turn < 16 && turn % 2 == 0 {
                let joins = [JoinKind::Inner, JoinKind::Left, JoinKind::Mark];
                let shapes = [&joins.map(Shape::Join)[..], &[Shape::TopN, Shape::Aggregate, Shape::Filter]].concat();
                let (kind, depth) = (*joins.choose(rng).unwrap(), rng.random_range(1..3));
                let plan = match rng.random_range(0..6) {
                    0 => join(tables, kind, (1, 0), JoinStrategy::ToOne),
                    1 => join([tables[1], tables[0]], kind, (1, 1), JoinStrategy::ManyToMany),
                    2 => top_two(tables[0]),
                    _ => Planner { rng, shapes: &shapes, relations: tables.map(|it| (it, 3)).into() }.plan(depth),
                };
                cluster.create_spread_view(plan, *[None, None, Some(400)].choose(rng).unwrap(), 12).await;
            }
            if rng.random_ratio(1, 12) {
                cluster.epoch().await;
                cluster.restart(rng.random_range(1..4)).await;
            }
        }
        cluster.finish_backfills().await;
        for (_, view) in cluster.catalog.views() {
            let has = [
                view.index.as_ref().is_some_and(|index| index.salting.is_some() && index.is_ordered()),
                view.index.as_ref().is_some_and(|index| index.has_copies()),
                view.skews.iter().any(|skew| skew.site.is_derived),
                view.index_candidates.first().is_some_and(|left| left.index.has_copies()),
            ];
            SEEN.iter().zip(has).for_each(|(seen, has)| _ = seen.fetch_add(has.into(), Ordering::Relaxed));
        }
    });
    assert!(SEEN.iter().all(|seen| seen.load(Ordering::Relaxed) > 0), "{SEEN:?}");
}

#[test]
fn a_key_is_hot_by_the_size_of_the_cluster() {
    for_seeds(1, |seed| async move {
        for (percent, workers, expected) in [(14, 4, 0), (14, 24, 1), (0, 24, 0), (33, 1, 0)] {
            let (mut cluster, tables) = with_tables(seed, percent).await;
            let (keys, aggregates) = (vec![1], vec![Aggregate::Max(2), Aggregate::CountRows]);
            let greatest = Plan::Aggregate { input: scan(tables[0]), keys, aggregates, has_small_groups: false };
            for plan in [top_two(tables[0]), greatest, join(tables, JoinKind::Left, (1, 0), JoinStrategy::ToOne)] {
                // On one worker a ranking is still spread over threads.
                let is_judged = workers > 1 || matches!(plan, Plan::Join { .. });
                let id = cluster.create_spread_view(plan, None, workers).await;
                assert!(!is_judged || hot_keys(&cluster, id) == expected, "{percent}% among {workers}");
            }
            cluster.finish_backfills().await;
        }
    });
}

#[test]
fn a_join_is_not_salted_where_copies_would_be_wrong_or_many() {
    for_seeds(1, |seed| async move {
        let (mut cluster, [facts, names]) = with_tables(seed, 10).await;
        for (plan, expected) in [
            (join([facts, facts], JoinKind::Mark, (1, 1), JoinStrategy::ManyToMany), 0),
            (join([names, facts], JoinKind::Left, (0, 1), JoinStrategy::ToOne), 0),
            (join([names, facts], JoinKind::Inner, (0, 1), JoinStrategy::ToOne), 1),
        ] {
            let id = cluster.create_spread_view(plan, None, 24).await;
            assert_eq!(hot_keys(&cluster, id), expected);
        }
        cluster.finish_backfills().await;
    });
}

#[test]
fn a_join_is_not_salted_if_its_other_side_has_many_equal_rows_of_the_key() {
    for_seeds(1, |seed| async move {
        let (mut cluster, [facts, _]) = with_tables(seed, 30).await;
        let (left, right) = (scan(facts), Box::new(Plan::Scan { relation: facts, columns: vec![1] }));
        let (kind, strategy) = (JoinKind::Mark, JoinStrategy::ManyToMany);
        let plan = Plan::Join { left, right, kind, on: vec![(1, 0)], condition: None, strategy };
        let id = cluster.create_spread_view(plan, None, 24).await;
        assert_eq!(hot_keys(&cluster, id), 0);
        cluster.finish_backfills().await;
    });
}

#[test]
fn a_sum_of_several_rows_for_each_key_stays_ahead_of_a_join_whose_other_side_is_hot() {
    for_seeds(1, |seed| async move {
        let (mut cluster, [facts, names]) = with_tables(seed, 30).await;
        for (strategy, expected) in [(JoinStrategy::ManyToMany, 0), (JoinStrategy::ToOne, 1)] {
            let input = Box::new(join([facts, names], JoinKind::Inner, (1, 2), strategy));
            let (keys, aggregates) = (vec![2], vec![Aggregate::Sum(Operand { column: 3, distinct: false })]);
            let plan = Plan::Aggregate { input, keys, aggregates, has_small_groups: false };
            let id = cluster.create_spread_view(plan, None, 24).await;
            assert_eq!(hot_keys(&cluster, id), expected, "{strategy:?}");
        }
        cluster.finish_backfills().await;
    });
}

#[test]
fn views_of_the_same_even_key_are_watched_by_one_sample() {
    for_seeds(1, |seed| async move {
        let (mut cluster, [facts, _]) = with_tables(seed, 0).await;
        let mut views = Vec::new();
        for _ in 0..5 {
            views.push(cluster.create_spread_view(top_two(facts), None, 24).await);
        }
        cluster.finish_backfills().await;
        cluster.commit().await;
        assert_eq!(cluster.samples_to_respread(&views, 24).await, 1);
    });
}

#[test]
fn views_share_salted_indexes_though_their_samples_differ() {
    for_seeds(1, |seed| async move {
        let (mut cluster, tables) = with_tables(seed, 30).await;
        let mut shared = Vec::new();
        for workers in [24, 60] {
            for plan in [top_two(tables[0]), join(tables, JoinKind::Inner, (1, 0), JoinStrategy::ToOne)] {
                let id = cluster.create_spread_view(plan, None, workers).await;
                cluster.finish_backfills().await;
                for _ in 0..3 {
                    cluster.commit().await;
                }
                shared.push(Vec::from_iter(view(&cluster, id).shared()));
            }
        }
        assert_eq!(Vec::from_iter(shared.iter().map(Vec::len)), [1, 2, 1, 2]);
        assert_eq!(shared[..2], shared[2..]);
        assert!(shared.concat().iter().all(|&id| view(&cluster, id).index.as_ref().unwrap().salting.is_some()));
    });
}

#[test]
fn a_view_is_built_again_only_for_a_key_that_is_clearly_hot_or_a_cluster_that_has_clearly_grown() {
    for_seeds(1, |seed| async move {
        let (mut cluster, [facts, _]) = with_tables(seed, 0).await;
        let even = cluster.create_spread_view(top_two(facts), None, 24).await;
        cluster.finish_backfills().await;
        for (percent, is_due) in [(0, false), (10, false), (30, true)] {
            fill(&mut cluster, facts, percent).await;
            assert_eq!(cluster.respread(even, 24).await.is_some(), is_due, "{percent}%");
        }

        let (mut cluster, [facts, _]) = with_tables(seed, 30).await;
        let spread = cluster.create_spread_view(top_two(facts), None, 24).await;
        cluster.finish_backfills().await;
        for (workers, is_due) in [(4, false), (24, false), (48, false), (120, true)] {
            assert_eq!(cluster.respread(spread, workers).await.is_some(), is_due, "{workers} workers");
        }
        fill(&mut cluster, facts, 0).await;
        assert!(cluster.respread(spread, 24).await.is_none(), "a key that has cooled stays spread");
    });
}

/// The rows of the fullest of 120 equal ranges of partitions over those of the median one, in the index that `plan` reads if it is
/// planned for so many `workers`. Its keys are the benchmark's carriers: Zipf(1.1) over 50,000, of which the first has 14%.
async fn imbalance(plan: fn([RelationId; 2]) -> Plan, workers: usize) -> f64 {
    let mut cluster = Cluster::start(0, 1, 960).await;
    cluster.tuning = Tuning { step_rows: 100_000, ..Tuning::default() };
    cluster.restart(1).await;
    let (tables, rng) = ([(); 2].map(|()| cluster.create_table(3, &[0])), &mut StdRng::seed_from_u64(0));
    let carriers = WeightedIndex::new((1..=50_000).map(|rank| f64::from(rank).powf(-1.1))).unwrap();
    let bid = |id| (vec![Some(id), Some(carriers.sample(rng) as i64), Some(id * 31 % 99_991)], false);
    cluster.put(tables[0], (0..60_000).map(bid).collect());
    cluster.commit().await;
    cluster.create_spread_view(plan(tables), None, workers).await;
    cluster.finish_backfills().await;
    cluster.commit().await;

    // The next view scans that index.
    let (id, mut by_partition) = (cluster.create_spread_view(plan(tables), None, workers).await, [0; 960]);
    while !cluster.catalog.get(id).unwrap().is_ready() {
        cluster.epoch().await;
        for scan in cluster.scans.iter().filter(|scan| scan.upstream == format!("r{}", tables[0].0)) {
            by_partition[usize::from(scan.partition)] = scan.rows_scanned;
        }
    }
    let mut by_worker = Vec::from_iter(by_partition.chunks(8).map(|rows| rows.iter().sum::<u64>()));
    by_worker.sort();
    assert!(view(&cluster, id).shared().next().is_some() && by_worker.iter().sum::<u64>() == 60_000);
    by_worker[119] as f64 / by_worker[60] as f64
}

#[test]
fn the_benchmarks_carriers_are_spread_over_120_workers() {
    for_seeds(1, |_| async move {
        for plan in [|[bids, _]: [_; 2]| top_two(bids), |it| join(it, JoinKind::Left, (1, 0), JoinStrategy::ToOne)] {
            let (unsalted, salted) = (imbalance(plan, 1).await, imbalance(plan, 120).await);
            assert!(unsalted > 20.0 && salted < 2.0, "{unsalted} and {salted} times the median");
        }
    });
}
