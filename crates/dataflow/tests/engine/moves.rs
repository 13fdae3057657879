//! Moving a partition changes no quota, and stops no view but one that scans it.

use std::ops::Range;
use std::time::Duration;

use seamline_core::catalog::Placement;
use seamline_core::plan::{JoinKind, JoinStrategy, Plan};
use seamline_core::{Overrun, RelationId};

use crate::cluster::{Cluster, for_seeds};

const LATENCY: Duration = Duration::from_millis(200);

fn write(cluster: &mut Cluster, table: RelationId, keys: Range<i64>, value: impl Fn(i64) -> i64) {
    cluster.put(table, keys.map(|key| (vec![Some(key), Some(value(key))], false)).collect());
}

/// A large table, and a small one that is broadcast to it. All their partitions have just moved to workers with empty caches.
async fn moved(seed: u64) -> (Cluster, [RelationId; 2]) {
    let mut cluster = Cluster::start(seed, 2, 12).await;
    let tables @ [large, small] = [(); 2].map(|()| cluster.create_table(2, &[0]));
    write(&mut cluster, large, 0..600, |key| key % 10);
    write(&mut cluster, small, 0..10, |_| 0);
    let [left, right] = tables.map(|relation| Box::new(Plan::Scan { relation, columns: vec![0, 1] }));
    let (kind, on, strategy) = (JoinKind::Inner, vec![(1, 0)], JoinStrategy::Broadcast);
    cluster.create_view(Plan::Join { left, right, kind, on, condition: None, strategy }, None, Placement::Owner);
    cluster.finish_backfills().await;
    cluster.commit().await;
    cluster.tuning.max_scan_wait = LATENCY / 2;
    cluster.restart(3).await;
    (cluster, tables)
}

#[test]
fn a_rescan_of_partitions_that_no_cache_has_trails_and_holds_up_no_epoch() {
    for_seeds(6, |seed| async move {
        let (mut cluster, [_, small]) = moved(seed).await;
        cluster.slow_reads(LATENCY);
        write(&mut cluster, small, 0..10, |_| 1);
        cluster.epoch().await;
        assert_eq!(Vec::from_iter(cluster.trailing.values()), [&Overrun::Waits]);
    });
}

#[test]
fn no_worker_learns_a_cost_from_an_epoch_in_which_one_was_cold() {
    for_seeds(6, |seed| async move {
        let (mut cluster, [large, _]) = moved(seed).await;
        let costs = |cluster: &Cluster| {
            Vec::from_iter(cluster.workers.iter().map(|worker| worker.quotas()[&large].share_per_row))
        };
        let (before, cold_worker) = (costs(&cluster), cluster.owner(0));
        cluster.stall(cold_worker, LATENCY, Duration::ZERO);
        write(&mut cluster, large, 0..600, |key| key % 7);
        cluster.epoch().await;
        assert_eq!(costs(&cluster), before);
        write(&mut cluster, large, 0..600, |key| key % 5);
        cluster.epoch().await;
        assert!(costs(&cluster).iter().zip(before).all(|(now, before)| *now < before), "the next epoch is warm");
    });
}
