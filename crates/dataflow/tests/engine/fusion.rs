//! Views whose flows are fused: against recomputation, and what one member's trouble may do to the others.

use rand::prelude::*;
use seamline_core::RelationId;
use seamline_core::catalog::{Definition, Placement};
use seamline_core::expr::Expr;
use seamline_core::plan::{Aggregate, JoinKind, JoinStrategy, Operand, Plan};
use seamline_model::{Op, PROCESSOR_TIME};

use crate::cluster::{Cluster, for_seeds};

/// A cluster whose batches are large enough for all of a test's changes, as larger updates aren't fused.
async fn cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(seed, 2, 8).await;
    (cluster.tuning.batch_rows, cluster.tuning.batch_bytes) = (2000, 1 << 20);
    cluster.restart(2).await;
    cluster
}

fn scan(relation: RelationId, width: usize) -> Box<Plan> {
    Box::new(Plan::Scan { relation, columns: (0..width).collect() })
}

fn filtered(rng: &mut StdRng, plan: Box<Plan>) -> Box<Plan> {
    let (low, columns) = (rng.random_range(0..8), [(); 2].map(|()| rng.random_range(1..plan.width())));
    let test = Op::Between(low, low + rng.random_range(0..12)).of(&columns);
    if rng.random_bool(0.8) { Box::new(Plan::Filter(plan, test)) } else { plan }
}

/// One of a few kinds of view, so that many have a source or a key in common.
fn alike(rng: &mut StdRng, [facts, names]: [RelationId; 2], kind: JoinKind) -> Plan {
    let mut rows = filtered(rng, scan(facts, 4));
    if let Some(strategy) = *[None, Some(JoinStrategy::Broadcast), Some(JoinStrategy::ToOne)].choose(rng).unwrap() {
        let right = if rng.random_bool(0.3) { filtered(rng, scan(names, 3)) } else { scan(names, 3) };
        let condition = rng.random_bool(0.2).then(|| Op::Less.of(&[2, 5]));
        let join = Plan::Join { left: rows, right, kind, on: vec![(1, 0)], condition, strategy };
        let added = if kind == JoinKind::Mark { Op::Integer.of(&[4]) } else { Expr::Column(rng.random_range(5..7)) };
        rows = Box::new(Plan::Project(Box::new(join), vec![Expr::Column(0), added, Expr::Column(2), Expr::Column(3)]));
        rows = filtered(rng, rows);
    }
    let operand = [Expr::Column(3), Expr::Column(3), Op::Add.of(&[2, 3]), Op::Divide.of(&[2, 3])].choose(rng).cloned();
    let key = [Expr::Column(0), Expr::Column(1), Op::Half.of(&[1])].choose(rng).cloned();
    let input = Box::new(Plan::Project(rows, vec![key.unwrap(), Expr::Column(2), operand.unwrap()]));
    let of = Operand { column: 2, distinct: rng.random_bool(0.1) };
    let aggregates = [Aggregate::CountRows, Aggregate::Count(of), Aggregate::Sum(of), Aggregate::Min(2)];
    let aggregates = Vec::from_iter(aggregates.into_iter().filter(|_| rng.random()));
    match aggregates.is_empty() {
        true => *input,
        false => {
            Plan::Aggregate { input, keys: (0..rng.random_range(0..3)).collect(), aggregates, has_small_groups: false }
        }
    }
}

#[test]
fn fused_views_are_right_while_members_fail_trail_and_go_and_partitions_move() {
    for_seeds(24, |seed| async move {
        let (rng, mut cluster) = (&mut StdRng::seed_from_u64(seed), cluster(seed).await);
        let (tables, mut views) = ([4, 3].map(|width| cluster.create_table(width, &[0])), Vec::new());
        let kind = [JoinKind::Inner, JoinKind::Inner, JoinKind::Left, JoinKind::Mark][seed as usize % 4];
        for turn in 0..16 {
            for (table, width, keys, count) in [(tables[0], 4, 400, [3, 30, 300][turn % 3]), (tables[1], 3, 12, 3)] {
                let row = |_| {
                    let key = Some(rng.random_range(0..keys));
                    let values = (1..width).map(|_| Some(rng.random_range(0..14)).filter(|_| rng.random_bool(0.97)));
                    ([key].into_iter().chain(values).collect(), rng.random_ratio(1, 4))
                };
                cluster.put(table, (0..count).map(row).collect());
            }
            match (turn, rng.random_range(0..8)) {
                (1..4, _) => {
                    views.extend((0..6).map(|_| cluster.create_view(alike(rng, tables, kind), None, Placement::Owner)));
                    cluster.finish_backfills().await;
                }
                (4.., 0) => {
                    cluster.epoch().await;
                    cluster.restart(rng.random_range(1..5)).await;
                }
                (4.., 1) => cluster.define(Definition::Drop(views.swap_remove(rng.random_range(0..views.len())))),
                (4.., 2) => cluster.shed.push(*views.choose(rng).unwrap()),
                _ => {}
            }
            cluster.commit().await;
        }
    });
}

#[test]
fn a_key_that_many_views_group_by_is_computed_once_for_each_change() {
    for_seeds(3, |seed| async move {
        let mut cluster = cluster(seed).await;
        let table = cluster.create_table(2, &[0]);
        for most in 10..20 {
            let rows = Box::new(Plan::Filter(scan(table, 2), Op::Between(0, most).of(&[0, 1])));
            let input = Box::new(Plan::Project(rows, vec![Op::Slow(1).of(&[1])]));
            let plan = Plan::Aggregate {
                input,
                keys: vec![0],
                aggregates: vec![Aggregate::CountRows],
                has_small_groups: false,
            };
            cluster.create_view(plan, None, Placement::Owner);
        }
        cluster.finish_backfills().await;
        cluster.commit().await;
        let began = PROCESSOR_TIME.get();
        cluster.put(table, [1, 2, 3, 99].map(|key| (vec![Some(key), Some(7)], false)).into());
        cluster.commit().await;
        assert_eq!((PROCESSOR_TIME.get() - began).as_millis(), 3);
    });
}
