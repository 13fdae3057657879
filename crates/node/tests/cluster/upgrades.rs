//! What becomes of views when all nodes restart as a later release.

use std::time::Duration;

use seamline_core::RelationId;
use seamline_core::catalog::{Kind, Relation, View};
use seamline_core::cluster::{Cluster, Command};
use seamline_core::expr::Expr;
use seamline_core::plan::{Aggregate, Plan, Ranking, SortKey};
use seamline_core::semantics::{Revisions, pretend};
use seamline_core::write::Write;
use seamline_node::Worker;

use crate::rig::{Rig, TABLE, row, rows_of};

/// The table's two least values, the greater of those, and its number of rows.
const VIEWS: [RelationId; 3] = [RelationId(3), RelationId(4), RelationId(5)];

fn plans() -> [Plan; 3] {
    let scan = |relation| Box::new(Plan::Scan { relation, columns: vec![0] });
    let aggregate = |relation, aggregate| Plan::Aggregate {
        input: scan(relation),
        keys: Vec::new(),
        aggregates: vec![aggregate],
        has_small_groups: false,
    };
    let (order, ranking) = (vec![SortKey::ascending(0)], Ranking::RowNumber);
    let least = Plan::TopN { input: scan(TABLE), keys: Vec::new(), order, ranking, limit: 2, has_many_rows: false };
    [
        Plan::Project(Box::new(least), vec![Expr::Column(0)]),
        aggregate(VIEWS[0], Aggregate::Max(0)),
        aggregate(TABLE, Aggregate::CountRows),
    ]
}

/// Runs nodes as a release with these `revisions`, and then kills them all.
fn as_release<T>(revisions: Revisions, work: impl Future<Output = T>) -> T {
    pretend(revisions);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    runtime.block_on(async { tokio::time::timeout(crate::MINUTE, work).await.unwrap() })
}

async fn readiness(worker: &Worker) -> [bool; 3] {
    let snapshot = worker.snapshot().await.unwrap();
    VIEWS.map(|id| snapshot.catalog().get(id).unwrap().is_ready())
}

async fn insert_and_read(worker: &Worker, value: i64) -> Vec<Vec<i64>> {
    while readiness(worker).await != [true; 3] {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    worker.write(Write::Put(row(value))).await.unwrap();
    let snapshot = worker.snapshot().await.unwrap();
    futures::future::join_all(VIEWS.map(|id| rows_of(&*snapshot, id))).await
}

/// Upgrades through some releases. Returns which views each has kept, and which of those it has pinned.
fn upgrade_through(releases: &[Revisions]) -> Vec<[[bool; 3]; 2]> {
    let rig = as_release(&[], async {
        let (rig, a, _b) = Rig::start().await;
        let columns = a.snapshot().await.unwrap().catalog().get(TABLE).unwrap().columns.clone();
        for (place, plan) in plans().into_iter().enumerate() {
            let kind = Kind::View(View::new(Default::default(), plan));
            let relation = Relation::new(format!("v{place}"), columns.clone(), kind);
            a.command(Command::Create { relation, if_not_exists: false }).await.unwrap();
        }
        assert_eq!(insert_and_read(&a, 0).await, [[0], [0], [1]]);
        rig
    });
    let upgrade = |(count, revisions): (i64, &Revisions)| {
        as_release(revisions, async {
            let (a, _b) = rig.start_nodes();
            let kept = readiness(&a).await;
            a.serving().await;
            assert_eq!(insert_and_read(&a, -count).await, [vec![-count, 1 - count], vec![1 - count], vec![count + 1]]);
            let catalog = a.snapshot().await.unwrap().catalog().clone();
            [kept, VIEWS.map(|id| catalog.get(id).unwrap().view().unwrap().is_pinned())]
        })
    };
    (1..).zip(releases).map(upgrade).collect()
}

#[test]
fn a_restart_neither_rebuilds_nor_pins_a_view() {
    assert_eq!(upgrade_through(&[&[]]), [[[true; 3], [false; 3]]]);
}

/// A view that had been built again would no longer be pinned.
#[test]
fn a_changed_lowering_rebuilds_nothing() {
    assert_eq!(upgrade_through(&[&[("lowering", 1)], &[("lowering", 2)]]), [[[true; 3]; 2]; 2]);
}

#[test]
fn a_changed_operator_rebuilds_just_its_users_and_the_views_on_them() {
    let outcomes = upgrade_through(&[&[("lowering", 1)], &[("lowering", 1), ("operator TopN", 1)]]);
    assert_eq!(outcomes[1], [[false, false, true]; 2]);
}
