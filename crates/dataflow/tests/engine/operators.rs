//! Each operator, and random trees of them, against recomputation: while backfilling and after, under inserts,
//! updates, deletes and NULLs, through crashes and changes of ownership.

use rand::prelude::*;
use seamline_core::RelationId;
use seamline_core::catalog::{Definition, Placement};
use seamline_core::plan::{JoinKind, JoinStrategy, Plan};
use seamline_model::{Planner, SHAPES, Shape};

use crate::cluster::{Cluster, for_seeds};

#[test]
fn filters_projections_and_unions() {
    for_seeds(40, |seed| random_history(seed, &SHAPES[..3], 2));
}

#[test]
fn aggregates() {
    for_seeds(60, |seed| random_history(seed, &[Shape::Aggregate], 1));
}

#[test]
fn percentiles_and_modes() {
    for_seeds(80, |seed| random_history(seed, &[Shape::OrderedSet], 1));
}

#[test]
fn inner_joins() {
    for_seeds(40, |seed| random_history(seed, &[Shape::Join(JoinKind::Inner)], 1));
}

#[test]
fn left_joins() {
    for_seeds(40, |seed| random_history(seed, &[Shape::Join(JoinKind::Left)], 1));
}

#[test]
fn mark_joins() {
    for_seeds(40, |seed| random_history(seed, &[Shape::Join(JoinKind::Mark)], 1));
}

/// The small side is large beside its changes, so that the hash table of its large runs outlives them.
#[test]
fn broadcast_joins_whose_small_side_changes_little() {
    for_seeds(12, |seed| async move {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut cluster = Cluster::start(seed, 2, 4).await;
        let [large, small] = [60, 150].map(|rows| {
            let table = cluster.create_table(2, &[0]);
            cluster.put(table, (0..rows).map(|key| (vec![Some(key), Some(key % 12)], false)).collect());
            table
        });
        for kind in [JoinKind::Inner, JoinKind::Left, JoinKind::Mark] {
            let [left, right] = [large, small].map(|relation| Box::new(Plan::Scan { relation, columns: vec![0, 1] }));
            let (on, strategy) = (vec![(1, 0)], JoinStrategy::Broadcast);
            cluster.create_view(
                Plan::Join { left, right, kind, on, condition: None, strategy },
                None,
                Placement::Owner,
            );
        }
        cluster.finish_backfills().await;
        for _ in 0..25 {
            for (table, keys, count) in [(large, 60, 10), (small, 12, 1)] {
                let row = |_| {
                    let row =
                        vec![Some(rng.random_range(0..keys)), Some(rng.random_range(0..13)).filter(|&it| it < 12)];
                    (row, rng.random_ratio(1, 3))
                };
                cluster.put(table, (0..count).map(row).collect());
            }
            if rng.random_ratio(1, 10) {
                cluster.epoch().await;
                cluster.restart(rng.random_range(1..4)).await;
            }
            cluster.commit().await;
        }
    });
}

#[test]
fn range_joins() {
    for_seeds(60, |seed| random_history(seed, &[Shape::RangeJoin], 1));
}

#[test]
fn windows_of_bounded_reach() {
    for_seeds(80, |seed| random_history(seed, &[Shape::Frame], 1));
}

#[test]
fn windows_that_read_distant_rows() {
    for_seeds(80, |seed| random_history(seed, &[Shape::Distant], 1));
}

#[test]
fn windows() {
    for_seeds(40, |seed| random_history(seed, &[Shape::Window], 1));
}

#[test]
fn comparisons_with_a_bound_that_moves() {
    for_seeds(60, |seed| random_history(seed, &[Shape::Compare], 1));
}

#[test]
fn aggregates_of_joins() {
    let shapes = [Shape::Aggregate, Shape::Join(JoinKind::Inner), Shape::Join(JoinKind::Left)];
    for_seeds(150, |seed| async move { random_history(seed, &shapes, 2).await });
}

#[test]
fn top_n() {
    for_seeds(40, |seed| random_history(seed, &[Shape::TopN], 1));
}

#[test]
fn recursions() {
    for_seeds(40, |seed| random_history(seed, &[Shape::Recursion], 1));
}

#[test]
fn trees_of_all_operators() {
    for_seeds(100, |seed| random_history(seed, &SHAPES, 2));
}

#[test]
fn a_stage_may_begin_before_the_last_has_ended() {
    for_seeds(100, |seed| history(seed, &SHAPES, 2, true));
}

async fn random_history(seed: u64, shapes: &[Shape], depth: u32) {
    history(seed, shapes, depth, false).await
}

async fn history(seed: u64, shapes: &[Shape], depth: u32, cuts_stages_short: bool) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::start(seed, rng.random_range(1..4), rng.random_range(1..8)).await;
    cluster.cuts_stages_short = cuts_stages_short;
    // The second key is neither one column nor the leading ones.
    let tables = [cluster.create_table(3, &[0]), cluster.create_table(3, &[2, 1])];
    cluster.commit().await;
    for step in 0..60 {
        for table in tables {
            let count = *[0, 1, 4, 20].choose(rng).unwrap();
            cluster.put(table, (0..count).map(|_| random_put(rng, table == tables[0], 20 + step)).collect());
        }
        let views: Vec<_> =
            cluster.catalog.views().filter(|(_, view)| view.index.is_none()).map(|(id, _)| id).collect();
        match rng.random_range(0..20) {
            0..3 if views.len() < 4 => {
                // Only small views are built on, so that recomputing stays quick.
                let is_small =
                    |id: &RelationId| cluster.catalog.get(*id).unwrap().view().is_none_or(|view| !has_join(&view.plan));
                let relations = tables.iter().chain(&views).filter(|id| is_small(id));
                let relations: Vec<_> =
                    relations.map(|&id| (id, cluster.catalog.get(id).unwrap().columns.len())).collect();
                let mut plan = Planner { rng, shapes, relations }.plan(depth);
                // Views that are alike share what they can.
                if let Some(&twin) = views.choose(rng).filter(|_| rng.random_bool(0.4)) {
                    plan = Plan::clone(&cluster.catalog.get(twin).unwrap().view().unwrap().plan);
                }
                let placement = *[Placement::Owner, Placement::Other].choose(rng).unwrap();
                cluster.create_view(plan, *[None, Some(12), Some(40)].choose(rng).unwrap(), placement);
            }
            3 if !views.is_empty() => cluster.define(Definition::Drop(views[views.len() - 1])),
            4 if !views.is_empty() => cluster.define(Definition::SetRateLimit(*views.choose(rng).unwrap(), Some(30))),
            5 => cluster.restart(rng.random_range(1..4)).await,
            6..14 => cluster.finish_commit().await,
            _ => {}
        }
        let _ = if rng.random_bool(0.4) { cluster.begin_commit().await } else { cluster.epoch().await };
    }
    cluster.finish_backfills().await;
}

fn random_put(rng: &mut StdRng, keyed_by_first: bool, keys: i64) -> (Vec<Option<i64>>, bool) {
    let value = |rng: &mut StdRng| rng.random_bool(0.85).then(|| rng.random_range(-2..6));
    let row = match keyed_by_first {
        true => vec![Some(rng.random_range(0..keys)), value(rng), value(rng)],
        false => vec![value(rng), Some(rng.random_range(0..4)), Some(rng.random_range(0..keys / 4))],
    };
    (row, rng.random_bool(0.3))
}

fn has_join(plan: &Plan) -> bool {
    format!("{plan:?}").contains("Join")
}
