//! Statements apply in one order, and on all partitions or on none.

use std::time::Duration;

use rand::Rng;
use seamline_core::catalog::{Definition, Placement};
use seamline_core::cluster::Read;
use seamline_core::expr::{Expr, Pin, Selection};
use seamline_core::plan::Plan;
use seamline_core::write::{Action, ConflictUpdate, Dml, Put, Replay, Write};
use seamline_core::{RelationId, SqlState};
use seamline_dataflow::offsets;
use seamline_model::{Op, Row, batch_of};
use tokio::time::Instant;

use crate::cluster::{Cluster, for_seeds};

fn rows(pairs: impl IntoIterator<Item = (i64, i64)>) -> Vec<Row> {
    pairs.into_iter().map(|(key, value)| vec![Some(key), Some(value)]).collect()
}

/// A table `(key, value)` with the rows (0, 0) to (9, 9), not yet committed.
async fn ten_rows(seed: u64) -> (Cluster, RelationId) {
    let mut cluster = Cluster::start(seed, 3, 8).await;
    let table = cluster.create_table(2, &[0]);
    cluster.put(table, rows((0..10).map(|key| (key, key))).into_iter().map(|row| (row, false)).collect());
    (cluster, table)
}

fn dml(cluster: &mut Cluster, table: RelationId, action: Action) {
    cluster.write(Write::Dml(Dml::new(table, Default::default(), action)));
}

/// Commits, and checks the DML statements' outcomes and the table's rows.
async fn expect(mut cluster: Cluster, table: RelationId, outcomes: &[Result<u64, SqlState>], expected: Vec<Row>) {
    cluster.tables.insert(table, expected.into_iter().map(|row| (row.clone(), row)).collect());
    let actual: Vec<_> =
        cluster.commit().await.into_iter().map(|outcome| outcome.map_err(|error| error.state)).collect();
    assert_eq!(actual[1..], *outcomes);
}

#[test]
fn dmls_in_one_epoch_each_see_those_before() {
    for_seeds(5, |seed| async move {
        let (mut cluster, table) = ten_rows(seed).await;
        for _ in 0..3 {
            dml(&mut cluster, table, Action::Update(Selection::default(), vec![Expr::Column(0), Op::Add.of(&[1, 1])]));
        }
        let pins = vec![Pin { column: 0, values: batch_of(&[vec![Some(0)], vec![Some(77)]], 1) }];
        dml(&mut cluster, table, Action::Delete(Selection { pins, ..Selection::default() }));
        expect(cluster, table, &[Ok(10), Ok(10), Ok(10), Ok(1)], rows((1..10).map(|key| (key, key * 8)))).await;
    });
}

#[test]
fn a_dml_that_has_been_postponed_goes_ahead_of_newer_ones() {
    for_seeds(5, |seed| async move {
        let (mut cluster, table) = ten_rows(seed).await;
        for postponements in 0..2 {
            let set =
                Action::Update(Selection::default(), vec![Expr::Column(0), Op::Constant(postponements.into()).of(&[])]);
            cluster.write(Write::Dml(Dml { postponements, ..Dml::new(table, Default::default(), set) }));
        }
        expect(cluster, table, &[Ok(10); 2], rows((0..10).map(|key| (key, 0)))).await;
    });
}

#[test]
fn a_dml_that_fails_on_one_row_changes_none() {
    for_seeds(5, |seed| async move {
        let (mut cluster, table) = ten_rows(seed).await;
        dml(&mut cluster, table, Action::Update(Selection::default(), vec![Expr::Column(0), Op::Divide.of(&[1, 0])]));
        expect(cluster, table, &[Err(SqlState::new("22012"))], rows((0..10).map(|key| (key, key)))).await;
    });
}

#[test]
fn keys_may_move_but_not_collide() {
    for_seeds(5, |seed| async move {
        let (mut cluster, table) = ten_rows(seed).await;
        dml(&mut cluster, table, Action::Update(Selection::default(), vec![Op::Add.of(&[0, 0]), Expr::Column(1)]));
        dml(&mut cluster, table, Action::Update(Selection::default(), vec![Op::Constant(1).of(&[]), Expr::Column(1)]));
        expect(cluster, table, &[Ok(10), Err(SqlState::UNIQUE_VIOLATION)], rows((0..10).map(|key| (key * 2, key))))
            .await;
    });
}

#[test]
fn a_conflict_is_skipped_or_updates_its_row_once() {
    for_seeds(5, |seed| async move {
        let (mut cluster, table) = ten_rows(seed).await;
        let add = ConflictUpdate { filter: None, row: vec![Expr::Column(0), Op::Add.of(&[1, 3])] };
        for (proposed, on_conflict) in [
            (rows([(9, 100), (10, 10), (10, 100)]), None),
            (rows([(10, 90), (11, 11)]), Some(add.clone())),
            (rows([(12, 1), (12, 2)]), Some(add)),
        ] {
            dml(&mut cluster, table, Action::Insert { rows: batch_of(&proposed, 2), on_conflict });
        }
        let expected = rows((0..10).map(|key| (key, key)).chain([(10, 100), (11, 11)]));
        expect(cluster, table, &[Ok(1), Ok(2), Err(SqlState::CARDINALITY_VIOLATION)], expected).await;
    });
}

#[test]
fn a_table_without_a_key_keeps_equal_rows_apart() {
    for_seeds(5, |seed| async move {
        let mut cluster = Cluster::start(seed, 3, 8).await;
        let table = cluster.create_table(2, &[]);
        for _ in 0..3 {
            cluster.put(table, vec![(vec![Some(1), None], false); 2]);
            cluster.put(table, vec![(vec![Some(1), None], false); 2]);
            cluster.commit().await;
        }
        assert_eq!(cluster.read(table, Selection::default()).await.unwrap().len(), 12);
    });
}

#[test]
fn no_epoch_waits_for_the_scan_of_a_dml_which_then_sees_the_rows_that_changed_meanwhile() {
    for_seeds(5, |seed| async move {
        let (mut cluster, table) = ten_rows(seed).await;
        cluster.put(table, rows((10..100).map(|key| (key, key))).into_iter().map(|row| (row, false)).collect());
        cluster.commit().await;
        cluster.tuning.search_rows = 0;
        cluster.restart(1).await;
        cluster.slow_reads(Duration::from_secs(5));
        let delete = Action::Delete(Selection { filter: Some(Op::Less.of(&[0, 1])), ..Selection::default() });

        let began = Instant::now();
        dml(&mut cluster, table, delete.clone());
        assert_eq!(cluster.epoch().await[0].clone().unwrap_err().state, SqlState::POSTPONED);
        assert!(began.elapsed() < Duration::from_secs(1), "the epoch waited for the store");
        cluster.slow_reads(Duration::ZERO);
        for changed in [[(1, 2), (2, 3), (100, 101)], [(2, 2), (3, 4), (4, 4)]] {
            cluster.put(table, rows(changed).into_iter().map(|row| (row, false)).collect());
            cluster.epoch().await;
        }
        tokio::time::sleep(Duration::from_secs(60)).await;
        cluster.put(table, vec![(vec![Some(5), Some(6)], false)]);
        dml(&mut cluster, table, delete);
        expect(cluster, table, &[Ok(4)], rows((0..100).filter(|key| ![1, 3, 5].contains(key)).map(|key| (key, key))))
            .await;
    });
}

#[test]
fn a_dropped_table_takes_its_offsets_with_it_even_those_of_its_last_epoch() {
    for_seeds(3, |seed| async move {
        let (mut cluster, kept) = ten_rows(seed).await;
        let dropped = cluster.create_table(2, &[0]);
        for table in [kept, dropped] {
            cluster.write(Write::Put(offsets::put(table, "early", &1.into())));
        }
        cluster.commit().await;
        cluster.define(Definition::Drop(dropped));
        cluster.write(Write::Put(offsets::put(dropped, "late", &1.into())));
        cluster.commit().await;
        let read = Read { relation: RelationId::OFFSETS, selection: Selection::default(), columns: vec![0] };
        assert_eq!(cluster.rows(read).await.unwrap(), [[Some(kept.0.into())]]);
    });
}

/// Each commit compares the table and its view with `cluster.tables`, which takes staged writes only with their release.
#[test]
fn staged_writes_appear_whole_with_their_release_and_a_recovery_forgets_them() {
    for_seeds(30, |seed| async move {
        let (mut cluster, table) = ten_rows(seed).await;
        cluster.create_view(Plan::Scan { relation: table, columns: vec![1] }, None, Placement::Owner);
        cluster.finish_backfills().await;
        let mut upstream = cluster.tables[&table].clone();
        for _ in 0..40 {
            let rng = &mut cluster.rng;
            let (is_staged, truncates, count) = (rng.random_bool(0.7), rng.random_bool(0.15), rng.random_range(0..60));
            let written = rows((0..count).map(|_| (rng.random_range(0..80), rng.random_range(0..9))));
            let deletes = Vec::from_iter(written.iter().map(|_| rng.random_bool(0.3)));
            upstream.retain(|_, _| !truncates);
            for (row, &deletes) in written.iter().zip(&deletes) {
                let _ =
                    if deletes { upstream.remove(&row[..1]) } else { upstream.insert(row[..1].into(), row.clone()) };
            }
            let put = Put { deletes, ..Put::new(table, batch_of(&written, 2)) };
            cluster.write(Write::Replay(Replay { truncates, is_staged, ..put.into() }));
            if !is_staged {
                cluster.tables.insert(table, upstream.clone());
            }
            let _ = match cluster.rng.random_range(0..3) {
                0 => cluster.epoch().await,
                1 => cluster.begin_commit().await,
                _ => cluster.commit().await,
            };
            if cluster.rng.random_bool(0.1) {
                let workers = cluster.rng.random_range(1..4);
                cluster.restart(workers).await;
                upstream = cluster.tables[&table].clone();
            }
        }
        cluster.finish_backfills().await;
    });
}
