//! The seam between the scan and the stream, one hazard at a time. Every commit checks every readable view.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use seamline_core::RelationId;
use seamline_core::catalog::{Definition, Placement};
use seamline_core::cluster::PartitionScan;
use seamline_core::plan::{Aggregate, Operand, Plan};
use seamline_model::Op;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{BARRIER_INTERVAL, Cluster, for_seeds};

/// `count(*)` and a sum, which unlike a keyed copy show a row that came twice.
fn totals(table: RelationId) -> Plan {
    let input = Box::new(Plan::Scan { relation: table, columns: vec![1] });
    let aggregates = vec![Aggregate::CountRows, Aggregate::Sum(Operand { column: 0, distinct: false })];
    let totals = Plan::Aggregate { input, keys: Vec::new(), aggregates, has_small_groups: false };
    Plan::Project(Box::new(totals), vec![Op::Integer.of(&[0]), Op::Integer.of(&[1])])
}

fn write(cluster: &mut Cluster, table: RelationId, keys: Range<i64>, value: Option<i64>) {
    cluster.put(table, keys.map(|key| (vec![Some(key), value], value.is_none())).collect());
}

/// A cluster with a committed table of the keys 0 to 199.
async fn loaded(seed: u64, workers: usize, partitions: usize) -> (Cluster, RelationId) {
    let mut cluster = Cluster::start(seed, workers, partitions).await;
    let table = cluster.create_table(2, &[0]);
    write(&mut cluster, table, 0..200, Some(1));
    cluster.commit().await;
    (cluster, table)
}

#[test]
fn a_scan_on_another_worker_sees_uncommitted_writes_through_its_replica() {
    for_seeds(20, |seed| async move {
        let (mut cluster, table) = loaded(seed, 3, 6).await;
        write(&mut cluster, table, 10..20, Some(7));
        write(&mut cluster, table, 50..55, None);
        write(&mut cluster, table, 200..210, Some(3));
        cluster.epoch().await;

        let calls = cluster.network.calls.load(Ordering::Relaxed);
        let view = cluster.create_view(totals(table), None, Placement::Other);
        while !cluster.catalog.get(view).unwrap().is_ready() {
            cluster.epoch().await;
        }
        assert!(cluster.network.calls.load(Ordering::Relaxed) > calls, "no scan ran elsewhere");
        cluster.commit().await;
    });
}

#[test]
fn a_step_that_outlasts_many_barriers_and_commits_is_brought_up_to_date() {
    for_seeds(20, |seed| async move {
        let (mut cluster, table) = loaded(seed, 2, 2).await;
        // The owners' caches are warm, and those of the workers that scan are cold.
        cluster.slow_reads(BARRIER_INTERVAL * 4);
        let view = cluster.create_view(totals(table), None, Placement::Other);
        for round in (0..).take_while(|&round| round < 5_000) {
            write(&mut cluster, table, round % 200..round % 200 + 3, (round % 3 > 0).then_some(round));
            let _ = if round % 3 == 0 { cluster.commit().await } else { cluster.epoch().await };
            if cluster.catalog.get(view).unwrap().is_ready() {
                return drop(cluster.commit().await);
            }
        }
        panic!("a slow store kept the scan from ending");
    });
}

#[test]
fn barriers_do_not_wait_for_a_scan_that_hangs() {
    for_seeds(5, |seed| async move {
        let (mut cluster, table) = loaded(seed, 2, 4).await;
        cluster.restart(2).await;
        cluster.slow_reads(Duration::from_secs(3_600));
        let view = cluster.create_view(totals(table), None, Placement::Owner);
        let start = Instant::now();
        for _ in 0..20 {
            cluster.epoch().await;
        }
        assert!(start.elapsed() <= BARRIER_INTERVAL * 20);
        assert_eq!(cluster.rows_scanned[&view], 0);
    });
}

#[test]
fn the_position_passes_over_deleted_rows_without_spending_the_rate_limit() {
    for_seeds(10, |seed| async move {
        let (mut cluster, table) = loaded(seed, 1, 1).await;
        write(&mut cluster, table, 0..198, None);
        let view = cluster.create_view(totals(table), Some(8), Placement::Owner);
        // At 2 rows an epoch, 396 dead rows would take 198 epochs.
        for _ in 0..40 {
            cluster.epoch().await;
        }
        assert!(cluster.catalog.get(view).unwrap().is_ready());
        assert_eq!(cluster.rows_scanned[&view], 2);
        cluster.commit().await;
    });
}

#[test]
fn a_throttled_scan_does_not_chase_a_table_that_grows_faster() {
    for_seeds(5, |seed| async move {
        let (mut cluster, table) = loaded(seed, 2, 4).await;
        let view = cluster.create_view(totals(table), Some(80), Placement::Owner);
        cluster.epoch().await;
        for round in 0..200 {
            write(&mut cluster, table, 200 + round * 50..250 + round * 50, Some(1));
            cluster.epoch().await;
        }
        assert!(cluster.catalog.get(view).unwrap().is_ready());
        assert_eq!(cluster.rows_scanned[&view], 200);
        cluster.commit().await;
    });
}

#[test]
fn rate_limits_are_kept_down_to_one_row_a_second_and_to_none() {
    for_seeds(10, |seed| async move {
        let (mut cluster, table) = loaded(seed, 2, 4).await;
        let view = cluster.create_view(totals(table), Some(0), Placement::Owner);
        cluster.epoch().await;
        for limit in [0, 1, 2, 0] {
            let before = cluster.rows_scanned[&view];
            cluster.define(Definition::SetRateLimit(view, Some(limit)));
            for _ in 0..=80 {
                cluster.epoch().await;
            }
            let scanned = cluster.rows_scanned[&view] - before;
            assert!((limit * 10..=limit * 20).contains(&scanned), "{scanned} rows in 20 s at {limit} a second");
        }
        cluster.define(Definition::SetRateLimit(view, None));
        cluster.finish_backfills().await;
    });
}

#[test]
fn copies_of_one_row_do_not_carry_a_scan_past_its_rate_limit() {
    for_seeds(5, |seed| async move {
        let (mut cluster, table) = loaded(seed, 2, 4).await;
        write(&mut cluster, table, 0..200, Some(7));
        let copies = cluster.create_view(Plan::Scan { relation: table, columns: vec![1, 1] }, None, Placement::Owner);
        cluster.finish_backfills().await;
        let view = cluster.create_view(totals(copies), Some(8), Placement::Owner);
        for epochs in 1..=200 {
            cluster.epoch().await;
            let scanned = cluster.rows_scanned.get(&view).copied().unwrap_or(0);
            assert!(scanned <= 2 * epochs, "{scanned} rows in {epochs} epochs");
        }
        cluster.finish_backfills().await;
    });
}

#[test]
fn no_row_is_scanned_twice_or_never_as_partitions_move_mid_scan() {
    for_seeds(20, |seed| async move {
        let (mut cluster, table) = loaded(seed, 2, 6).await;
        let view = cluster.create_view(totals(table), Some(40), Placement::Owner);
        for workers in [3, 1, 2, 3] {
            for _ in 0..4 {
                cluster.epoch().await;
            }
            cluster.commit().await;
            let committed: u64 = cluster.scans.iter().map(|scan| scan.rows_scanned).sum();
            cluster.epoch().await;
            cluster.restart(workers).await;
            assert_eq!(cluster.scans.iter().map(|scan| scan.rows_scanned).sum::<u64>(), committed);
        }
        cluster.finish_backfills().await;
        assert_eq!(cluster.rows_scanned[&view], 200);
    });
}

#[test]
fn a_view_that_trails_takes_its_backlog_through_crashes_and_moves() {
    for_seeds(20, |seed| async move {
        let (mut cluster, table) = loaded(seed, 2, 6).await;
        let view = cluster.create_view(totals(table), Some(200), Placement::Other);
        for (round, workers) in (0..).zip([3, 1, 2, 3, 2, 3]) {
            for epoch in 0..12 {
                cluster.allowance.starts_steps = epoch < 3;
                write(&mut cluster, table, epoch * 17..epoch * 17 + 30, (epoch % 4 > 0).then_some(round + epoch));
                let _ = if epoch % 5 == 0 { cluster.commit().await } else { cluster.epoch().await };
            }
            assert!(round > 0 || !cluster.catalog.get(view).unwrap().is_ready());
            cluster.restart(workers).await;
        }
        cluster.allowance.starts_steps = true;
        cluster.finish_backfills().await;
    });
}

#[test]
fn a_paused_view_keeps_up_while_new_views_are_stopped() {
    for_seeds(4, |seed| async move {
        let rate_limit = seed % 2;
        let (mut cluster, table) = loaded(seed, 2, 6).await;
        let costly =
            Plan::Project(Plan::Scan { relation: table, columns: vec![0, 1] }.into(), vec![Op::Slow(20).of(&[1])]);
        cluster.create_view(costly, Some(rate_limit), Placement::Owner);
        cluster.allowance.stops_new_views = true;
        for epoch in 0..60 {
            write(&mut cluster, table, 0..30, Some(epoch));
            cluster.commit().await;
        }
        assert_eq!(cluster.is_behind, rate_limit > 0);
    });
}

#[test]
fn a_view_of_a_one_row_view_follows_it_from_an_empty_table() {
    for_seeds(10, |seed| async move {
        let mut cluster = Cluster::start(seed, 2, 4).await;
        let table = cluster.create_table(2, &[0]);
        let one_row = cluster.create_view(totals(table), None, Placement::Owner);
        cluster.finish_backfills().await;
        cluster.create_view(totals(one_row), Some(1), Placement::Other);
        for key in 0..40 {
            write(&mut cluster, table, key..key + 1, Some(key));
            cluster.commit().await;
        }
        cluster.finish_backfills().await;
    });
}

#[test]
fn a_pause_stops_a_scan_at_its_barrier_whatever_is_being_shipped() {
    for_seeds(5, |seed| async move {
        let (mut cluster, table) = loaded(seed, 2, 4).await;
        let view = cluster.create_view(totals(table), Some(20), Placement::Owner);
        while cluster.rows_scanned.get(&view).is_none_or(|&rows| rows == 0) {
            cluster.epoch().await;
        }
        let before = cluster.rows_scanned[&view];
        cluster.define(Definition::SetRateLimit(view, Some(0)));
        for _ in 0..8 {
            cluster.epoch().await;
        }
        assert_eq!(cluster.rows_scanned[&view], before);
        cluster.define(Definition::SetRateLimit(view, None));
        cluster.finish_backfills().await;
    });
}

#[test]
fn the_lookups_of_an_epoch_do_not_queue_behind_the_fetches_of_scans() {
    for_seeds(5, |seed| async move {
        let mut cluster = Cluster::start(seed, 1, 4).await;
        (cluster.tuning.sizes.block_bytes, cluster.tuning.step_rows, cluster.tuning.batch_rows) = (100, 2_000, 2_000);
        cluster.restart(1).await;
        let [scanned, written] = [(); 2].map(|()| cluster.create_table(2, &[0]));
        write(&mut cluster, scanned, 0..2_000, Some(1));
        write(&mut cluster, written, 0..10, Some(1));
        cluster.commit().await;
        cluster.restart(1).await;

        cluster.slow_reads(Duration::from_secs(3_600));
        cluster.create_view(totals(scanned), None, Placement::Owner);
        cluster.epoch().await;
        sleep(Duration::from_secs(60)).await;
        cluster.slow_reads(Duration::ZERO);
        write(&mut cluster, written, 0..10, Some(2));
        let start = Instant::now();
        cluster.epoch().await;
        assert!(start.elapsed() <= BARRIER_INTERVAL, "the epoch took {:?}", start.elapsed());
        sleep(Duration::from_secs(3_600)).await;
        cluster.finish_backfills().await;
    });
}

#[test]
fn a_backfill_resumes_without_protection_however_late_the_first_barrier_is() {
    for_seeds(5, |seed| async move {
        let (mut cluster, table) = loaded(seed, 2, 4).await;
        let rows = Box::new(Plan::Scan { relation: table, columns: vec![0, 1] });
        let by_value = Plan::Aggregate {
            input: rows,
            keys: vec![1],
            aggregates: vec![Aggregate::Min(0)],
            has_small_groups: false,
        };
        cluster.allowance.starts_steps = false;
        cluster.create_view(by_value, None, Placement::Owner);
        cluster.commit().await;
        (cluster.allowance.starts_steps, cluster.tuning.sizes.flush_bytes) = (true, 1_000);
        cluster.restart(2).await;
        for worker in &mut cluster.workers {
            let _ = timeout(BARRIER_INTERVAL, worker.idle()).await;
        }
        cluster.finish_backfills().await;
    });
}

#[test]
fn no_commit_waits_for_the_upload_of_a_backfills_output() {
    for_seeds(5, |seed| async move {
        let (mut cluster, table) = loaded(seed, 2, 4).await;
        (cluster.tuning.sizes.flush_bytes, cluster.tuning.step_rows) = (1_000, 100);
        cluster.restart(2).await;
        let view = cluster.create_view(Plan::Scan { relation: table, columns: vec![1, 0] }, None, Placement::Owner);
        cluster.slow_writes(Duration::from_secs(3_600));
        for _ in 0..10 {
            cluster.epoch().await;
            sleep(Duration::from_millis(1)).await;
        }
        // The second attempts of slow requests are made meanwhile, and are as slow.
        sleep(Duration::from_secs(60)).await;
        cluster.slow_writes(Duration::ZERO);
        let start = Instant::now();
        for key in 0..10 {
            write(&mut cluster, table, key..key + 1, Some(key));
            cluster.commit().await;
        }
        assert!(start.elapsed() <= 10 * BARRIER_INTERVAL, "the commits took {:?}", start.elapsed());
        assert_eq!(cluster.rows_scanned[&view], 0, "its first shipment is still being stored");
        sleep(Duration::from_secs(3_600)).await;
        cluster.finish_backfills().await;
    });
}

#[test]
fn a_receiver_that_stalls_for_thirty_seconds_delays_no_unrelated_scan() {
    const STALL: Duration = Duration::from_secs(30);
    for_seeds(12, |seed| async move {
        let mut cluster = Cluster::start(seed, 4, 16).await;
        (cluster.tuning.sizes.flush_bytes, cluster.tuning.step_rows) = (1_000, 100);
        cluster.restart(4).await;
        let [skewed, even] = [(); 2].map(|()| cluster.create_table(2, &[0]));
        write(&mut cluster, skewed, 0..2_000, Some(1));
        cluster.put(even, (0..2_000).map(|key| (vec![Some(key), Some(-key)], false)).collect());
        cluster.commit().await;

        // One that can't write can't ship its own scans. One that only can't read is just a slow receiver.
        let (stalled, can_write, began) = (cluster.owner(0), seed % 2 == 0, Instant::now());
        cluster.stall(stalled, STALL, if can_write { Duration::ZERO } else { STALL });
        let swapped = |relation| Plan::Scan { relation, columns: vec![1, 0] };
        cluster.create_view(swapped(skewed), None, Placement::Owner);
        cluster.epoch().await;
        let unrelated = cluster.create_view(swapped(even), None, Placement::Owner);
        cluster.epoch().await;
        let is_awaited = |scan: &PartitionScan| {
            scan.view == format!("r{}", unrelated.0) && !scan.done && (can_write || scan.worker != stalled.to_string())
        };
        assert!(cluster.scans.iter().any(is_awaited));
        while cluster.scans.iter().any(is_awaited) {
            assert!(began.elapsed() < STALL / 3, "its scan waits for the stalled worker");
            cluster.epoch().await;
            sleep(Duration::from_millis(10)).await;
        }
        cluster.stall(stalled, Duration::ZERO, Duration::ZERO);
        sleep(STALL).await;
        cluster.finish_backfills().await;
    });
}

#[test]
fn views_that_share_scans_from_different_positions_ends_and_epochs_each_see_every_row_once() {
    for_seeds(9, |seed| async move {
        let (mut cluster, table) = loaded(seed, 2, 12).await;
        for round in 0..6 {
            (0..2).for_each(|_| _ = cluster.create_view(totals(table), None, Placement::Owner));
            write(&mut cluster, table, 200 + round * 20..220 + round * 20, Some(round));
            write(&mut cluster, table, round * 17..round * 17 + 30, (round % 4 > 0).then_some(round));
            let _ = if round % 5 == 0 { cluster.commit().await } else { cluster.epoch().await };
        }
        cluster.finish_backfills().await;
    });
}

/// Such a cluster whose steps have three rows, and whose workers do nothing but run epochs that wait for their frames.
async fn always_in_an_epoch(seed: u64) -> (Cluster, RelationId) {
    let (mut cluster, table) = loaded(seed, 2, 4).await;
    (cluster.tuning.step_rows, cluster.tuning.sizes.flush_bytes, cluster.never_idles) = (3, 1 << 20, true);
    cluster.restart(2).await;
    cluster.network.is_slow.store(true, Ordering::Relaxed);
    (cluster, table)
}

#[test]
fn steps_go_on_while_an_epoch_waits_for_its_peers() {
    for_seeds(10, |seed| async move {
        let (mut cluster, table) = always_in_an_epoch(seed).await;
        let view = cluster.create_view(totals(table), None, Placement::Owner);
        // One epoch attaches the view, the scan runs during the next, and the third delivers its output.
        for round in 0..3 {
            write(&mut cluster, table, 50 * round..50 * round + 30, Some(round));
            cluster.epoch().await;
        }
        assert!(cluster.scans.iter().all(|scan| scan.done), "{} rows are scanned", cluster.rows_scanned[&view]);
        cluster.finish_backfills().await;
    });
}

#[test]
fn no_step_starts_in_an_epoch_that_has_already_truncated_its_input() {
    for_seeds(10, |seed| async move {
        let (mut cluster, table) = always_in_an_epoch(seed).await;
        // The first steps then end during the epoch, and not before it.
        cluster.slow_reads(Duration::from_millis(1));
        cluster.create_view(totals(table), None, Placement::Owner);
        cluster.epoch().await;
        cluster.define(Definition::Truncate(table));
        cluster.tables.insert(table, Default::default());
        write(&mut cluster, table, 0..20, Some(5));
        cluster.epoch().await;
        cluster.finish_backfills().await;
    });
}

#[test]
fn an_aggregate_whose_steps_meet_the_same_groups_waits_for_no_upload() {
    for_seeds(5, |seed| async move {
        let mut cluster = Cluster::start(seed, 2, 4).await;
        let table = cluster.create_table(2, &[0]);
        cluster.put(table, (0..4_000).map(|key| (vec![Some(key), Some(key % 40)], false)).collect());
        cluster.commit().await;
        // The frames take 2 KiB, and each of 20 steps puts out nearly all groups.
        (cluster.tuning.sizes.flush_bytes, cluster.tuning.step_rows) = (64 << 10, 50);
        (cluster.tuning.batch_bytes, cluster.never_idles) = (1 << 20, true);
        cluster.restart(2).await;
        cluster.network.is_slow.store(true, Ordering::Relaxed);
        cluster.slow_writes(Duration::from_secs(3_600));

        let input = Box::new(Plan::Scan { relation: table, columns: vec![1] });
        let plan =
            Plan::Aggregate { input, keys: vec![0], aggregates: vec![Aggregate::CountRows], has_small_groups: false };
        let view = cluster.create_view(plan, None, Placement::Owner);
        for _ in 0..8 {
            cluster.epoch().await;
        }
        assert!(cluster.catalog.get(view).unwrap().is_ready());
        cluster.slow_writes(Duration::ZERO);
        cluster.finish_backfills().await;
    });
}

#[test]
fn a_worker_says_without_a_barrier_that_it_has_merged_what_a_view_waits_for() {
    for_seeds(5, |seed| async move {
        let mut cluster = Cluster::start(seed, 8, 64).await;
        let table = cluster.create_table(2, &[0]);
        cluster.put(table, (0..2_000).map(|key| (vec![Some(key), Some(-key)], false)).collect());
        cluster.commit().await;
        (cluster.tuning.sizes.flush_bytes, cluster.tuning.sizes.wide_fan_in, cluster.never_idles) = (1_000, 2, true);
        (cluster.tuning.step_rows, cluster.tuning.batch_rows) = (100, 100);
        cluster.restart(8).await;
        cluster.network.is_slow.store(true, Ordering::Relaxed);
        let view = cluster.create_view(Plan::Scan { relation: table, columns: vec![1] }, None, Placement::Owner);
        for _ in 0..3 {
            cluster.epoch().await;
        }
        assert!(cluster.scans.iter().all(|scan| scan.done));
        assert!(!cluster.catalog.get(view).unwrap().is_ready(), "the layers have only just come");
        let idle = cluster.workers.iter_mut().map(|worker| timeout(Duration::from_secs(60), worker.idle()));
        assert!(futures::future::join_all(idle).await.contains(&Ok(Ok(vec![view]))));
        cluster.finish_backfills().await;
    });
}

/// Among thousands of views, some step has finished whenever a worker looks.
#[test]
fn a_step_that_has_finished_does_not_keep_a_worker_from_looking_for_a_barrier() {
    for_seeds(3, |seed| async move {
        let mut cluster = Cluster::start(seed, 1, 1).await;
        let table = cluster.create_table(2, &[0]);
        write(&mut cluster, table, 0..1, Some(5));
        cluster.commit().await;
        cluster.never_idles = true;
        let view = cluster.create_view(totals(table), None, Placement::Owner);
        while cluster.scans.is_empty() {
            cluster.epoch().await;
        }
        sleep(BARRIER_INTERVAL).await;
        let mut idle = std::pin::pin!(cluster.workers[0].idle());
        assert!(futures::poll!(&mut idle).is_pending());
        assert_eq!(idle.await, Ok(vec![view]));
    });
}
