//! Workers that are only for backfills.

use std::collections::BTreeSet;
use std::time::Duration;

use seamline_core::RelationId;
use seamline_core::catalog::{Kind, Relation, View};
use seamline_core::cluster::{Cluster, Command};
use seamline_core::plan::Plan;
use seamline_core::write::Write;
use seamline_node::Worker;
use tokio::time::{sleep, timeout};

use crate::rig::{Rig, TABLE, batch, row, rows, rows_of};

/// Starts a copy of the table, at ten rows a second.
async fn copy_slowly(worker: &Worker) -> RelationId {
    let columns = worker.snapshot().await.unwrap().catalog().get(TABLE).unwrap().columns.clone();
    let view = View::new(Default::default(), Plan::Scan { relation: TABLE, columns: vec![0] });
    let kind = Kind::View(View { rate_limit: Some(10), ..view });
    let relation = Relation::new("copy".into(), columns, kind);
    worker.command(Command::Create { relation, if_not_exists: false }).await.unwrap().relations[0]
}

async fn who_has_scanned(worker: &Worker) -> BTreeSet<String> {
    let scans = worker.scans().await.unwrap().into_iter();
    scans.filter(|scan| scan.rows_scanned > 0).map(|scan| scan.worker).collect()
}

#[tokio::test(start_paused = true)]
async fn a_scanner_takes_scans_and_comes_and_goes_without_a_new_generation() {
    let (rig, a, _b) = Rig::start().await;
    // A stream ends with its generation, so this one shows that there is no other.
    let mut stream = a.produce(TABLE, "p", Duration::ZERO).await.unwrap();
    for n in 1..=200 {
        drop(stream.send(n as u64, batch(n)).await.unwrap());
    }
    a.command(Command::Flush).await.unwrap();

    let scanner = rig.scanner("s");
    scanner.serving().await;
    let view = copy_slowly(&scanner).await;
    sleep(Duration::from_secs(5)).await;
    assert!(who_has_scanned(&scanner).await.contains("s"));
    let status = a.status().await.unwrap();
    let listed = status.nodes.iter().find(|node| node.name == "s").unwrap();
    assert_eq!((&*listed.role, &*listed.state, listed.partitions), ("worker", "backfill-only", 0));

    rig.cut_off("s");
    sleep(Duration::from_secs(30)).await;
    stream.send(201, batch(201)).await.unwrap().await.unwrap();
    assert_eq!(rows_of(&*a.snapshot().await.unwrap(), view).await, Vec::from_iter(1..=201));
}

#[tokio::test(start_paused = true)]
async fn a_scanner_serves_clients_like_any_worker() {
    let (rig, _a, _b) = Rig::start().await;
    let scanner = rig.scanner("s");
    assert_eq!(scanner.write(Write::Put(row(1))).await, Ok(1));
    scanner.produce(TABLE, "p", Duration::ZERO).await.unwrap().send(1, batch(2)).await.unwrap().await.unwrap();
    assert_eq!(rows(&scanner).await, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_flush_settles_what_a_scanner_had_on_the_wire_when_its_client_gave_up() {
    let (rig, a, _b) = Rig::start().await;
    let scanner = rig.scanner("s");
    scanner.write(Write::Put(row(1))).await.unwrap();
    sleep(Duration::from_secs(1)).await;

    rig.cut_off("s");
    let both = futures::future::join(scanner.write(Write::Put(row(2))), copy_slowly(&scanner));
    timeout(Duration::from_millis(500), both).await.unwrap_err();
    a.command(Command::Flush).await.unwrap();
    rig.cut_off("");
    sleep(Duration::from_secs(10)).await;
    let has_view = a.snapshot().await.unwrap().catalog().find("copy").is_some();
    assert_eq!((rows(&a).await, has_view), (vec![1], false));

    // A client that does wait is only held up.
    rig.cut_off("s");
    let overtake = async {
        sleep(Duration::from_millis(500)).await;
        a.command(Command::Flush).await.unwrap();
        rig.cut_off("");
    };
    let (written, ..) = tokio::join!(scanner.write(Write::Put(row(3))), copy_slowly(&scanner), overtake);
    assert_eq!((written, rows(&a).await), (Ok(1), vec![1, 3]));
}
