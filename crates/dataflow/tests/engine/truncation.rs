//! Minimums, maximums and top-Ns that keep only their best rows, against recomputation while the winners are deleted.

use rand::prelude::*;
use seamline_core::catalog::Placement;
use seamline_core::index::Truncation;
use seamline_model::{Planner, Row, Shape};

use crate::cluster::{Cluster, for_seeds};

#[test]
fn groups_that_run_out_are_refilled_in_the_same_epoch() {
    for_seeds(60, |seed| async move {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut cluster = Cluster::start(seed, 1, rng.random_range(1..5)).await;
        // A step drops rows only if it meets many of one key. Rows without a key are spread over 128.
        (cluster.tuning.step_rows, cluster.tuning.batch_bytes) = (1000, 1 << 20);
        cluster.restart(rng.random_range(1..3)).await;
        let hot_keys = if seed % 4 == 0 { Vec::from_iter(0..u16::MAX / 4) } else { Vec::new() };
        cluster.truncations =
            (0..3).map(|number| Truncation { number, index: None, hot_keys: hot_keys.clone() }).collect();
        let table = cluster.create_table(3, &[0]);
        cluster.put(table, (0..300).map(|id| (random_row(rng, id), false)).collect());
        cluster.commit().await;
        for step in 0..30 {
            if step % 3 == 0 && step < 12 {
                let shapes =
                    &[Shape::TopN, Shape::TopN, Shape::Aggregate, Shape::Aggregate, Shape::Filter, Shape::Project];
                let (shapes, depth) = if step == 9 { (&shapes[..], 2) } else { (&shapes[..4], 1) };
                let plan = Planner { rng, shapes, relations: vec![(table, 3)] }.plan(depth);
                let placement = *[Placement::Owner, Placement::Other].choose(rng).unwrap();
                cluster.create_view(plan, *[None, None, Some(400)].choose(rng).unwrap(), placement);
            }
            let (mut rows, column) = (Vec::from_iter(cluster.tables[&table].values().cloned()), rng.random_range(0..3));
            rows.sort_by_key(|row| row[column]);
            if rng.random() {
                rows.reverse();
            }
            cluster.put(table, rows.into_iter().take(rng.random_range(0..20)).map(|row| (row, true)).collect());
            let ids = Vec::from_iter((0..rng.random_range(0..10)).map(|_| rng.random_range(0..320)));
            cluster.put(table, ids.into_iter().map(|id| (random_row(rng, id), false)).collect());
            if rng.random_ratio(1, 12) {
                cluster.epoch().await;
                cluster.restart(rng.random_range(1..4)).await;
            }
            cluster.commit().await;
        }
        cluster.finish_backfills().await;
    });
}

fn random_row(rng: &mut StdRng, id: i64) -> Row {
    let mut value = |count| rng.random_bool(0.95).then(|| rng.random_range(0..count));
    vec![Some(id), value(4), value(40)]
}
