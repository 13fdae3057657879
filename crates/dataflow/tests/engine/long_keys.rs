//! A scan's positions and its end are cut short where keys are long, and are then no row's place. No row may be lost or
//! counted twice for that. Every commit checks every readable view.

use rand::prelude::*;
use seamline_core::RelationId;
use seamline_core::catalog::{Definition, Placement};
use seamline_core::plan::JoinKind;
use seamline_model::{Planner, Shape, with_long_keys};

use crate::cluster::{Cluster, for_seeds};

const SHAPES: [Shape; 6] = [
    Shape::Join(JoinKind::Inner),
    Shape::Join(JoinKind::Left),
    Shape::Join(JoinKind::Mark),
    Shape::Aggregate,
    Shape::TopN,
    Shape::Window,
];

/// The cut at 256 bytes falls after the keys differ, just where they do, and before.
#[test]
fn a_scan_that_ends_at_a_shortened_highest_key_misses_no_row() {
    for_seeds(30, |seed| history(seed, [100, 232, 233, 234, 600][seed as usize % 5], 64 << 10, &SHAPES));
}

#[test]
fn positions_may_be_cut_within_a_text_or_an_integer() {
    let shapes = [&SHAPES[..3], &[Shape::Frame, Shape::Frame, Shape::RangeJoin, Shape::Compare]].concat();
    for_seeds(42, |seed| history(seed, 0, [11, 15, 20, 22, 24, 60][seed as usize % 6], &shapes));
}

/// At their real length: the keys differ before the cut, or only after it.
#[test]
fn positions_of_over_64_kib_lose_no_row() {
    for_seeds(2, |seed| history(seed, [40_000, 66_000][seed as usize % 2], 64 << 10, &SHAPES[2..3]));
}

/// A backfill and then a truncation, under writes and restarts, with so few pairs for a step that changes are caught up
/// in chunks.
async fn history(seed: u64, key_prefix: usize, position_bytes: usize, shapes: &[Shape]) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::start(seed, 2, rng.random_range(1..4)).await;
    (cluster.tuning.position_bytes, cluster.tuning.step_rows, cluster.tuning.max_pairs) = (position_bytes, 3, 16);
    cluster.restart(2).await;
    let table = cluster.create_table(3, &[0, 1]);
    write(&mut cluster, table, 30, 5);
    cluster.commit().await;
    let mut plan = Planner { rng, shapes, relations: vec![(table, 3)] }.plan(1);
    with_long_keys(&mut plan, key_prefix);
    cluster.create_view(plan, Some(12), *[Placement::Owner, Placement::Other].choose(rng).unwrap());
    cluster.commit().await;
    for round in 0..40 {
        write(&mut cluster, table, 2, 5 + round / 8);
        let _ = if round % 3 == 0 { cluster.commit().await } else { cluster.epoch().await };
        if round % 13 == 12 {
            cluster.restart(rng.random_range(1..4)).await;
        }
    }
    cluster.finish_backfills().await;

    cluster.define(Definition::Truncate(table));
    cluster.tables.insert(table, Default::default());
    write(&mut cluster, table, 20, 5);
    cluster.commit().await;
    cluster.finish_backfills().await;
}

/// Writes or deletes `count` rows, whose values are below `limit`.
fn write(cluster: &mut Cluster, table: RelationId, count: usize, limit: i64) {
    let rng = &mut cluster.rng;
    let put = |_| (Vec::from_iter((0..3).map(|_| Some(rng.random_range(-1..limit)))), rng.random_bool(0.2));
    let rows = (0..count).map(put).collect();
    cluster.put(table, rows);
}
