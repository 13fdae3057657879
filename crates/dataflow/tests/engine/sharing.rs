//! What reading a relation in place, or through a shared index, must not cost.

use rand::prelude::*;
use seamline_core::RelationId;
use seamline_core::catalog::Placement;
use seamline_core::expr::Expr;
use seamline_core::plan::{Aggregate, JoinKind, JoinStrategy, Operand, Plan, Ranking, SortKey};
use seamline_model::{Op, PROCESSOR_TIME};

use crate::cluster::{Cluster, for_seeds};

fn scan(relation: RelationId) -> Box<Plan> {
    Box::new(Plan::Scan { relation, columns: vec![0, 1] })
}

#[test]
fn an_update_of_a_column_that_a_join_does_not_use_forms_no_pairs() {
    for_seeds(5, |seed| async move {
        let mut cluster = Cluster::start(seed, 2, 4).await;
        let [facts, names] = [(); 2].map(|()| cluster.create_table(3, &[0]));
        let write = |cluster: &mut Cluster, used, unused| {
            cluster.put(facts, (0..50).map(|key| (vec![Some(key), Some(7), Some(unused)], false)).collect());
            cluster.put(names, vec![(vec![Some(7), Some(used), Some(unused)], false)]);
        };
        write(&mut cluster, 0, 0);
        let (left, right) = (scan(facts), scan(names));
        let pairs = Plan::Join {
            left,
            right,
            kind: JoinKind::Inner,
            on: vec![(1, 0)],
            condition: None,
            strategy: JoinStrategy::ToOne,
        };
        cluster.create_view(Plan::Project(Box::new(pairs), vec![Op::Slow(1).of(&[3])]), None, Placement::Owner);
        cluster.finish_backfills().await;

        let began = PROCESSOR_TIME.get();
        write(&mut cluster, 0, 1);
        cluster.commit().await;
        assert_eq!(PROCESSOR_TIME.get(), began);
        write(&mut cluster, 1, 1);
        cluster.commit().await;
        assert_eq!((PROCESSOR_TIME.get() - began).as_millis(), 100);
    });
}

/// The head of each key in column 1, by column 2, of the rows that pass a filter on that column or on others.
fn filtered_head(rng: &mut StdRng, relation: RelationId) -> Plan {
    let low = rng.random_range(0..20);
    let test = Op::Between(low, low + rng.random_range(0..12)).of([[2, 3], [3, 2], [0, 2]].choose(rng).unwrap());
    let rows = Box::new(Plan::Filter(Box::new(Plan::Scan { relation, columns: vec![0, 1, 2, 3] }), test));
    let input = Box::new(Plan::Project(rows, vec![Expr::Column(1), Expr::Column(2)]));
    if rng.random() {
        let count = rng.random_range(1..=3);
        let aggregates =
            [Aggregate::Min(1), Aggregate::Max(1), Aggregate::CountRows].choose_multiple(rng, count).copied().collect();
        return Plan::Aggregate { input, keys: vec![0], aggregates, has_small_groups: false };
    }
    let order = vec![SortKey { column: 1, descending: rng.random(), nulls_first: rng.random() }];
    let ranking = *[Ranking::RowNumber, Ranking::Rank, Ranking::DenseRank].choose(rng).unwrap();
    Plan::TopN { input, keys: vec![0], order, ranking, limit: rng.random_range(1..4), has_many_rows: false }
}

#[test]
fn filtered_minimums_and_top_ns_are_right_on_a_shared_index() {
    for_seeds(30, |seed| async move {
        let mut cluster = Cluster::start(seed, 2, 4).await;
        let table = cluster.create_table(4, &[0]);
        for turn in 0..40 {
            let rng = &mut cluster.rng;
            let mut value = |below| Some(rng.random_range(0..below)).filter(|_| rng.random_bool(0.95));
            let mut row = || (vec![value(200).or(Some(0)), value(4), value(25), value(25)], value(5) == Some(0));
            let rows = (0..if turn == 0 { 200 } else { 15 }).map(|_| row()).collect();
            cluster.put(table, rows);
            if turn < 24 && turn % 2 == 0 {
                let plan = filtered_head(&mut cluster.rng, table);
                cluster.create_view(plan, None, Placement::Owner);
            }
            cluster.commit().await;
        }
        cluster.finish_backfills().await;
        assert!(cluster.catalog.views().any(|(_, view)| view.shared().next().is_some()));
    });
}

/// A top-N by column 1 of a table of four columns, or a join of that column with the table's key, with some of its columns.
fn reader_of_column_1(rng: &mut StdRng, relation: RelationId) -> Plan {
    let all = || Box::new(Plan::Scan { relation, columns: vec![0, 1, 2, 3] });
    let low = rng.random_range(0..10);
    let input = Box::new(Plan::Filter(all(), Op::Between(low, low + rng.random_range(5..25)).of(&[3, 2])));
    let plan = if rng.random_bool(0.6) {
        let order = [2, 3].map(|column| SortKey { column, descending: rng.random(), nulls_first: rng.random() }).into();
        let ranking = *[Ranking::RowNumber, Ranking::Rank, Ranking::DenseRank].choose(rng).unwrap();
        Plan::TopN { has_many_rows: false, input, keys: vec![1], order, ranking, limit: rng.random_range(1..4) }
    } else {
        let kind = *[JoinKind::Inner, JoinKind::Left].choose(rng).unwrap();
        Plan::Join { left: input, right: all(), kind, on: vec![(1, 0)], condition: None, strategy: JoinStrategy::ToOne }
    };
    let mut columns = Vec::from_iter((0..plan.width()).filter(|&column| column == 1 || rng.random_bool(0.7)));
    columns.shuffle(rng);
    let plan = Plan::Project(Box::new(plan), columns.into_iter().map(Expr::Column).collect());
    if rng.random_bool(0.1) { Plan::Union(vec![plan.clone(), plan]) } else { plan }
}

#[test]
fn views_that_share_lookups_or_skip_changes_below_their_winners_are_right() {
    for_seeds(20, |seed| async move {
        let mut cluster = Cluster::start(seed, 2, 4).await;
        let table = cluster.create_table(4, &[0]);
        for turn in 0..30 {
            let rng = &mut cluster.rng;
            let mut value = |below| Some(rng.random_range(0..below)).filter(|_| rng.random_bool(0.95));
            let mut row = || (vec![value(150).or(Some(0)), value(5), value(12), value(25)], value(4) == Some(0));
            let rows = (0..if turn == 0 { 200 } else { 8 }).map(|_| row()).collect();
            cluster.put(table, rows);
            if turn < 12 {
                let plan = reader_of_column_1(&mut cluster.rng, table);
                cluster.create_view(plan, None, Placement::Owner);
                cluster.finish_backfills().await;
            }
            cluster.commit().await;
        }
    });
}

#[test]
fn a_change_that_ranks_below_the_winners_of_a_top_n_emits_nothing() {
    for_seeds(5, |seed| async move {
        let mut cluster = Cluster::start(seed, 2, 4).await;
        cluster.tuning.batch_bytes = 1 << 20;
        cluster.restart(2).await;
        let table = cluster.create_table(2, &[0]);
        let put = |cluster: &mut Cluster, key| cluster.put(table, vec![(vec![Some(key), Some(7)], false)]);
        (10..50).for_each(|key| put(&mut cluster, key));
        let (order, ranking) = (vec![SortKey::ascending(0)], Ranking::RowNumber);
        let best =
            Box::new(Plan::TopN { has_many_rows: false, input: scan(table), keys: vec![1], order, ranking, limit: 2 });
        let counted = Plan::Project(best, vec![Expr::Column(0), Expr::Column(1), Op::Slow(1).of(&[2])]);
        cluster.create_view(counted, None, Placement::Owner);
        cluster.finish_backfills().await;

        for (key, emitted) in [(50, 0), (9, 4)] {
            let began = PROCESSOR_TIME.get();
            put(&mut cluster, key);
            cluster.commit().await;
            assert_eq!((PROCESSOR_TIME.get() - began).as_millis(), emitted);
        }
    });
}

#[test]
fn counts_through_a_filter_are_right_on_a_shared_index_even_if_the_groups_are_not_small() {
    for_seeds(20, |seed| async move {
        let mut cluster = Cluster::start(seed, 2, 4).await;
        let table = cluster.create_table(4, &[0]);
        for turn in 0..25 {
            let rng = &mut cluster.rng;
            let mut value = |below| Some(rng.random_range(0..below)).filter(|_| rng.random_bool(0.95));
            let mut row = || (vec![value(200).or(Some(0)), value(3), value(8), value(25)], value(4) == Some(0));
            let rows = (0..if turn == 0 { 200 } else { 15 }).map(|_| row()).collect();
            cluster.put(table, rows);
            if turn < 12 {
                let (rng, all) =
                    (&mut cluster.rng, Box::new(Plan::Scan { relation: table, columns: vec![0, 1, 2, 3] }));
                let low = rng.random_range(0..10);
                let input = Box::new(Plan::Filter(all, Op::Between(low, low + rng.random_range(3..20)).of(&[3, 2])));
                let distinct = Aggregate::Count(Operand { column: 2, distinct: true });
                let (keys, aggregates) = match rng.random_range(0..6) {
                    0 => (vec![0], Vec::new()),
                    1 => (vec![1, 2], Vec::new()),
                    2 => (vec![1], vec![distinct]),
                    3 => (vec![2], vec![distinct, Aggregate::Max(3), Aggregate::CountRows]),
                    _ => (vec![1], vec![Aggregate::Min(2), Aggregate::CountRows]),
                };
                let plan = Plan::Aggregate { input, keys, aggregates, has_small_groups: true };
                cluster.create_view(plan, None, Placement::Owner);
            }
            cluster.commit().await;
        }
        cluster.finish_backfills().await;
        assert!(cluster.catalog.views().any(|(_, view)| view.shared().next().is_some()));
    });
}

#[test]
fn a_top_n_refills_a_group_that_loses_any_number_of_its_first_rows() {
    for_seeds(6, |seed| async move {
        let mut cluster = Cluster::start(seed, 2, 4).await;
        let table = cluster.create_table(3, &[0]);
        // Twelve groups, in which rows tie in pairs.
        let row = |group: i64, place: i64| vec![Some(100 * group + place), Some(group), Some(place / 2)];
        cluster.put(table, (0..12).flat_map(|group| (10..40).map(move |place| (row(group, place), false))).collect());
        for ranking in [Ranking::RowNumber, Ranking::Rank, Ranking::DenseRank] {
            let input = Box::new(Plan::Scan { relation: table, columns: vec![0, 1, 2] });
            let order = vec![SortKey::ascending(2)];
            let plan = Plan::TopN { has_many_rows: false, input, keys: vec![1], order, ranking, limit: 3 };
            cluster.create_view(plan, None, Placement::Owner);
        }
        cluster.finish_backfills().await;
        for turn in 0..3 {
            let lost = |group| (0..group).map(move |place| (row(group, 10 + turn * group + place), true));
            let added = |group| (row(group, [0, 50, 90][(group + turn) as usize % 3] + turn), false);
            cluster.put(table, (0..12).flat_map(lost).chain((0..12).map(added)).collect());
            cluster.commit().await;
        }
    });
}
