//! Workers that own nothing, and store and merge a backfill's output for the owners. Here they share the owners' hosts.

use std::sync::atomic::Ordering;
use std::time::Duration;

use seamline_core::catalog::Placement;
use seamline_core::plan::{Aggregate, Plan};
use seamline_core::{PeerAddress, RelationId, Scanner};
use seamline_store::HEDGE_LOAN_AFTER;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, for_seeds};

/// An address at which nobody answers.
const GONE: usize = 99;
/// How long an upload hangs.
const STALL: Duration = Duration::from_secs(60);

fn scanner(host: usize, threads: usize) -> Scanner {
    let address = PeerAddress { host_port: host.to_string(), ..PeerAddress::default() };
    Scanner { name: format!("s{host}"), address, threads }
}

/// Two workers whose frames take no output, and a table of 2,000 rows.
async fn loaded(seed: u64, partitions: usize) -> (Cluster, RelationId) {
    let mut cluster = Cluster::start(seed, 2, partitions).await;
    (cluster.tuning.sizes.flush_bytes, cluster.tuning.step_rows) = (16, 40);
    cluster.restart(2).await;
    let table = cluster.create_table(2, &[0]);
    cluster.put(table, (0..2_000).map(|key| (vec![Some(key), Some(key * 7 % 500)], false)).collect());
    cluster.commit().await;
    (cluster, table)
}

#[test]
fn an_owner_uploads_nothing_of_the_steps_that_a_scanner_runs() {
    for_seeds(6, |seed| async move {
        let (mut cluster, table) = loaded(seed, 80).await;
        cluster.allowance.scanners.push(scanner(0, 100));
        cluster.stall(1, Duration::ZERO, STALL);
        cluster.create_view(Plan::Scan { relation: table, columns: vec![1, 0] }, None, Placement::Owner);
        let began = Instant::now();
        cluster.epoch().await;
        while cluster.scans.iter().any(|scan| !scan.done) {
            assert!(began.elapsed() < STALL / 2, "the scan waits for the uploads of an owner");
            sleep(Duration::from_millis(100)).await;
            cluster.epoch().await;
        }
        assert!(!cluster.scans.is_empty());
        cluster.stall(1, Duration::ZERO, Duration::ZERO);
        sleep(STALL).await;
        cluster.finish_backfills().await;
    });
}

#[test]
fn views_are_exact_while_scanners_come_and_go_and_generations_end() {
    for_seeds(12, |seed| async move {
        let (mut cluster, relation) = loaded(seed, 60).await;
        let (input, aggregates) = (Box::new(Plan::Scan { relation, columns: vec![0, 1] }), vec![Aggregate::CountRows]);
        let counts = Plan::Aggregate { input, keys: vec![1], aggregates, has_small_groups: false };
        cluster.create_view(counts, None, Placement::Owner);
        cluster.create_view(Plan::Scan { relation, columns: vec![1, 0] }, None, Placement::Owner);
        for round in 0..8 {
            cluster.allowance.scanners = match (seed + round) % 4 {
                0 => vec![scanner(0, 3), scanner(1, 2)],
                1 => vec![scanner(GONE, 40), scanner(1, 2)],
                2 => vec![scanner(1, 40)],
                _ => Vec::new(),
            };
            let keys = round as i64 * 230..round as i64 * 230 + 300;
            cluster.put(relation, keys.map(|key| (vec![Some(key), Some(key % 90)], key % 5 == 0)).collect());
            let _ = if round % 3 == 0 { cluster.commit().await } else { cluster.epoch().await };
            if round == seed % 8 {
                cluster.commit().await;
                cluster.restart(2).await;
            }
            sleep(Duration::from_millis(300)).await;
        }
        cluster.finish_backfills().await;
    });
}

/// Creates a view that stores each row of the `table` anew, and runs epochs until that has been scanned. Returns how long that took.
async fn time_to_scan(cluster: &mut Cluster, table: RelationId) -> Duration {
    cluster.create_view(Plan::Scan { relation: table, columns: vec![1, 0] }, None, Placement::Owner);
    let began = Instant::now();
    cluster.epoch().await;
    while cluster.scans.iter().any(|scan| !scan.done) {
        sleep(Duration::from_millis(100)).await;
        cluster.epoch().await;
    }
    began.elapsed()
}

#[test]
fn a_scanner_that_hangs_in_the_later_parts_of_a_large_partition_is_passed_over() {
    for_seeds(3, |seed| async move {
        let (mut cluster, table) = loaded(seed, 1).await;
        let owner = cluster.owner(0);
        cluster.allowance.scanners = vec![scanner(owner, 2), scanner(1 - owner, 2)];
        cluster.stall(1 - owner, Duration::ZERO, STALL);
        let took = time_to_scan(&mut cluster, table).await;
        assert!(took < 2 * HEDGE_LOAN_AFTER, "a second step has waited for that scanner, {took:?} in all");
        cluster.stall(1 - owner, Duration::ZERO, Duration::ZERO);
        sleep(STALL).await;
        cluster.finish_backfills().await;
    });
}

#[test]
fn owners_lend_merges_only_to_scanners_that_have_as_many_threads_as_they() {
    for (threads, are_merges_lent) in [(1, false), (8, true)] {
        for_seeds(2, |seed| async move {
            let (mut cluster, table) = loaded(seed, 20).await;
            cluster.allowance.scanners = vec![scanner(0, threads)];
            time_to_scan(&mut cluster, table).await;
            cluster.finish_backfills().await;
            assert_eq!(cluster.network.merges.load(Ordering::Relaxed) > 0, are_merges_lent);
        });
    }
}
