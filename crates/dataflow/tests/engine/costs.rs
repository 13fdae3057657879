//! How many rows a small change makes an operator emit. Each that it does takes a millisecond of made-up time.

use std::sync::atomic::Ordering;
use std::time::Duration;

use seamline_core::catalog::Placement;
use seamline_core::expr::{Expr, Pin, Selection};
use seamline_core::plan::{Aggregate, Best, Distant, JoinKind, JoinStrategy, Plan, Reach, SortKey};
use seamline_core::{PeerAddress, RelationId, Scanner};
use seamline_model::{Op, PROCESSOR_TIME, batch_of};

use crate::cluster::{Cluster, for_seeds};

fn scan(relation: RelationId) -> Box<Plan> {
    Box::new(Plan::Scan { relation, columns: vec![0, 1] })
}

/// Two tables have the rows `(0, 1)` to `(199, 1)` and `(0, 1)` to `(99, 1)`. The second then gets `(110, 1)`.
async fn rows_emitted(seed: u64, plan: impl FnOnce(Box<Plan>, Box<Plan>) -> Plan) -> u128 {
    let mut cluster = Cluster::start(seed, 2, 4).await;
    let [long, short] = [200, 100].map(|rows| {
        let table = cluster.create_table(2, &[0]);
        cluster.put(table, (0..rows).map(|key| (vec![Some(key), Some(1)], false)).collect());
        table
    });
    let counted = Plan::Project(Box::new(plan(scan(long), scan(short))), vec![Op::Slow(1).of(&[2])]);
    cluster.create_view(counted, None, Placement::Owner);
    cluster.finish_backfills().await;

    let began = PROCESSOR_TIME.get();
    cluster.put(short, vec![(vec![Some(110), Some(1)], false)]);
    cluster.commit().await;
    (PROCESSOR_TIME.get() - began).as_millis()
}

#[test]
fn a_bound_that_moves_costs_the_rows_that_it_passes() {
    for_seeds(5, |seed| async move {
        let greatest = |input| {
            Box::new(Plan::Aggregate {
                input,
                keys: Vec::new(),
                aggregates: vec![Aggregate::Max(0)],
                has_small_groups: false,
            })
        };
        let emitted = rows_emitted(seed, |input, short| Plan::Compare {
            input,
            column: 0,
            keys: Vec::new(),
            bound: greatest(short),
        });
        assert_eq!(emitted.await, 2 * (99..=110).count() as u128);
    });
}

#[test]
fn a_row_at_the_end_of_a_window_leaves_the_others_alone() {
    for_seeds(5, |seed| async move {
        let (order, functions) = (vec![SortKey::ascending(0)], vec![Op::RunningSum.of(&[2, 3, 1])]);
        assert_eq!(
            rows_emitted(seed, |_, input| Plan::Window { input, keys: vec![1], order, functions, reach: None }).await,
            1
        );
    });
}

#[test]
fn a_window_of_bounded_reach_is_computed_only_around_a_change() {
    for_seeds(12, |seed| async move {
        let (order, functions) = (vec![SortKey::ascending(0)], vec![Op::Slow(1).of(&[0])]);
        let reach = Some(Reach { rows: 1, ..Reach::default() });
        // Here the function takes time too, for each row that it sees before the change and after it.
        let rows = rows_emitted(seed, |_, input| Plan::Window { input, keys: vec![1], order, functions, reach }).await;
        assert!(rows <= 20, "{rows}");
    });
}

#[test]
fn a_window_that_reads_distant_rows_is_computed_only_around_a_change_that_leaves_their_values_alone() {
    for_seeds(12, |seed| async move {
        let (order, functions) = (vec![SortKey::ascending(0)], vec![Op::Slow(1).of(&[0])]);
        let distant = [true, false].map(|is_before| Distant {
            is_before,
            best: Best::Greatest,
            count: 1,
            column: 1,
            skips_nulls: true,
        });
        let reach = Some(Reach { distant: distant.into(), ..Reach::default() });
        let window = |long: Box<Plan>, short: Box<Plan>| {
            let input = Box::new(Plan::Union(vec![*long, *short]));
            Plan::Window { input, keys: vec![1], order, functions, reach }
        };
        let rows = rows_emitted(seed, window).await;
        assert!(rows <= 100, "{rows}");
    });
}

#[test]
fn an_expression_that_can_fail_is_evaluated_once_for_all_its_sinks() {
    for_seeds(5, |seed| async move {
        let mut cluster = Cluster::start(seed, 2, 4).await;
        let (table, mut slow) = (cluster.create_table(2, &[0]), Op::Slow(1).of(&[0]));
        if let Expr::Call { can_fail, .. } = &mut slow {
            *can_fail = true;
        }
        let extremes = Plan::Aggregate {
            input: Box::new(Plan::Project(scan(table), vec![slow, Expr::Column(1)])),
            keys: vec![1],
            aggregates: vec![Aggregate::Min(0), Aggregate::Max(0)],
            has_small_groups: false,
        };
        cluster.create_view(extremes, None, Placement::Owner);
        cluster.finish_backfills().await;

        let began = PROCESSOR_TIME.get();
        cluster.put(table, (0..10).map(|key| (vec![Some(key), Some(1)], false)).collect());
        cluster.commit().await;
        assert_eq!((PROCESSOR_TIME.get() - began).as_millis(), 10);
    });
}

#[test]
fn another_match_changes_no_mark() {
    for_seeds(5, |seed| async move {
        let join = |left, right| Plan::Join {
            left,
            right,
            kind: JoinKind::Mark,
            on: vec![(1, 1)],
            condition: None,
            strategy: JoinStrategy::ManyToMany,
        };
        assert_eq!(rows_emitted(seed, join).await, 0);
    });
}

#[test]
fn a_read_of_one_key_of_a_view_asks_only_one_worker() {
    for_seeds(5, |seed| async move {
        let mut cluster = Cluster::start(seed, 6, 64).await;
        let table = cluster.create_table(2, &[0]);
        cluster.put(table, (0..200).map(|key| (vec![Some(key), Some(key % 50)], false)).collect());
        let counts = Plan::Aggregate {
            input: scan(table),
            keys: vec![1],
            aggregates: vec![Aggregate::CountRows],
            has_small_groups: false,
        };
        let view = cluster.create_view(counts, None, Placement::Owner);
        cluster.finish_backfills().await;
        for key in 0..50 {
            let pins = vec![Pin { column: 0, values: batch_of(&[vec![Some(key)]], 1) }];
            cluster.network.calls.store(0, Ordering::Relaxed);
            let rows = cluster.read(view, Selection { pins, ..Selection::default() }).await.unwrap();
            assert_eq!((rows, cluster.network.calls.load(Ordering::Relaxed)), (vec![vec![Some(key), Some(4)]], 1));
        }
    });
}

/// How many steps of a new view two workers of two threads send elsewhere: all of them, or else to a scanner of so many threads.
async fn steps_sent(seed: u64, is_aggregate: bool, scanner_threads: Option<usize>) -> u64 {
    let mut cluster = Cluster::start(seed, 2, 400).await;
    (cluster.tuning.step_rows, cluster.tuning.batch_rows, cluster.tuning.batch_bytes) = (10_000, 100, 1 << 20);
    cluster.restart(2).await;
    let table = cluster.create_table(2, &[0]);
    cluster.put(table, (0..2_000).map(|key| (vec![Some(key), Some(key % 3)], false)).collect());
    cluster.commit().await;
    let address = PeerAddress { host_port: "0".into(), ..PeerAddress::default() };
    cluster.allowance.scanners.extend(scanner_threads.map(|threads| Scanner { name: "s".into(), address, threads }));
    let (aggregates, has_small_groups) = (vec![Aggregate::CountRows], false);
    let counts = Plan::Aggregate { input: scan(table), keys: vec![1], aggregates, has_small_groups };
    let placement = if scanner_threads.is_some() { Placement::Owner } else { Placement::Other };
    let before = cluster.network.calls.load(Ordering::Relaxed);
    cluster.create_view(if is_aggregate { counts } else { *scan(table) }, None, placement);
    cluster.epoch().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.network.calls.load(Ordering::Relaxed) - before
}

#[test]
fn a_scan_has_a_step_for_each_slot_of_the_owners_and_the_scanners_or_for_each_thread_if_it_is_an_aggregates() {
    for_seeds(3, |seed| async move {
        assert_eq!(steps_sent(seed, false, None).await, 8);
        assert_eq!(steps_sent(seed, true, None).await, 4);
        assert_eq!(steps_sent(seed, true, Some(6)).await, 12);
    });
}

/// How many keys of 600 facts are computed for the last of so many `changes`, each to one row of the last of a chain of `dimensions`.
async fn keys_computed(seed: u64, dimensions: usize, changes: i64) -> u128 {
    let mut cluster = Cluster::start(seed, 2, 4).await;
    (cluster.tuning.batch_rows, cluster.tuning.sizes.block_bytes) = (7, 600);
    cluster.restart(2).await;
    let tables = Vec::from_iter([600].into_iter().chain(vec![200; dimensions]).map(|rows| {
        let table = cluster.create_table(2, &[0]);
        cluster.put(table, (0..rows).map(|key| (vec![Some(key), Some(key % 200)], false)).collect());
        table
    }));
    let facts = Plan::Project(scan(tables[0]), vec![Expr::Column(0), Op::Slow(1).of(&[1])]);
    let join = |left: Plan, &table| Plan::Join {
        on: vec![(left.width() - 1, 0)],
        left: Box::new(left),
        right: scan(table),
        kind: JoinKind::Inner,
        condition: None,
        strategy: JoinStrategy::Broadcast,
    };
    cluster.create_view(tables[1..].iter().fold(facts, join), None, Placement::Owner);
    cluster.finish_backfills().await;

    let mut began = PROCESSOR_TIME.get();
    for change in 1..=changes {
        tokio::time::sleep(Duration::from_secs(1)).await;
        began = PROCESSOR_TIME.get();
        cluster.put(tables[dimensions], vec![(vec![Some(5), Some(-change)], false)]);
        cluster.commit().await;
    }
    (PROCESSOR_TIME.get() - began).as_millis()
}

#[test]
fn a_change_to_a_busy_small_side_comes_to_cost_only_the_rows_that_it_matches() {
    for_seeds(6, |seed| async move {
        let dimensions = 1 + seed as usize % 2;
        assert!(keys_computed(seed, dimensions, 1).await >= 600);
        let later = keys_computed(seed, dimensions, 20).await;
        assert!(later < 40, "{later}");
    });
}

#[test]
fn an_index_that_nothing_pays_for_excuses_no_other_rescans() {
    for_seeds(2, |seed| async move {
        let mut cluster = Cluster::start(seed, 1, 4).await;
        (cluster.tuning.batch_rows, cluster.tuning.sizes.block_bytes) = (7, 600);
        cluster.restart(1).await;
        let [facts, resting, busy] = [600, 200, 200].map(|rows| {
            let table = cluster.create_table(2, &[0]);
            cluster.put(table, (0..rows).map(|key| (vec![Some(key), Some(key % 200)], false)).collect());
            table
        });
        let join = |left: Plan, table| Plan::Join {
            on: vec![(1, 0)],
            left: Box::new(left),
            right: scan(table),
            kind: JoinKind::Inner,
            condition: None,
            strategy: JoinStrategy::Broadcast,
        };
        // The second key is computed from the first join's columns, so no index can have it.
        let keyed = Plan::Project(Box::new(join(*scan(facts), resting)), vec![Expr::Column(0), Op::Slow(1).of(&[3])]);
        let view = cluster.create_view(join(keyed, busy), None, Placement::Owner);
        cluster.finish_backfills().await;
        for (table, value) in [resting].into_iter().chain([busy; 5]).zip(1000..) {
            tokio::time::sleep(Duration::from_secs(1)).await;
            cluster.put(table, vec![(vec![Some(5), Some(value)], false)]);
            cluster.commit().await;
        }
        assert!(cluster.outgrown.contains(&view));
    });
}
