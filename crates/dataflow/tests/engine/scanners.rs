//! Workers that own nothing, and store and merge a backfill's output for the owners. Here they share the owners' hosts.

use std::time::Duration;

use seamline_core::catalog::Placement;
use seamline_core::plan::{Aggregate, Plan};
use seamline_core::{PeerAddress, RelationId, Scanner};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, for_seeds};

/// An address at which nobody answers.
const GONE: usize = 99;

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
    const STALL: Duration = Duration::from_secs(60);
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
