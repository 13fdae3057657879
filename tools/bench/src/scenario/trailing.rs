//! Ready views that become too costly. Each must trail alone, and be dropped promptly or catch up exactly.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;

use super::pressure::PROMISE;
use crate::cluster::text;
use crate::report::thousands;
use crate::run::Run;
use crate::workload::{PINGS_PER_SHIPMENT, Table, Workload};

const DROP_WITHIN: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(100);
/// How long after it is created the view of [`dearer`] becomes costly.
const DAYBREAK_SECONDS: u64 = 20;

/// How many views run away at once in [`crowd`].
const CROWD: usize = 20;

/// Each view, with the statement that makes it run away: 22 billion pairs, and one row whose cost is quadratic.
const RUNAWAYS: [(&str, &str, &str); 2] = [
    (
        "runaway_pairs",
        "SELECT a.id, b.id AS other FROM ev a JOIN ev b ON a.k = b.k AND a.x + b.x = -1",
        "INSERT INTO ev SELECT id, 7, id FROM generate_series(1, 150000) AS ids (id)",
    ),
    ("runaway_row", "SELECT regexp_count(repeat('a', x), 'a*b|a') FROM ev", "INSERT INTO ev VALUES (1, 7, 1000000)"),
];

/// Creates views over an empty table, makes each run away, and drops it after `span`.
pub(super) async fn runaways(run: &Run, span: Duration) -> Result<()> {
    for (name, query, insert) in RUNAWAYS {
        run.cluster.query("CREATE TABLE ev (id int PRIMARY KEY, k int, x int)").await?;
        create(run, name, query).await?;
        let began = Instant::now();
        run.cluster.query(insert).await?;
        ensure!(trails(run, name).await?, "{name} doesn't trail");
        watch_and_drop(run, name, began, span).await?;
        run.cluster.query("DROP TABLE ev").await?;
    }
    Ok(())
}

/// Creates [`CROWD`] views that one row makes run away together, and drops them after `span`.
pub(super) async fn crowd(run: &Run, span: Duration) -> Result<()> {
    let (_, query, insert) = RUNAWAYS[1];
    run.cluster.query("CREATE TABLE ev (id int PRIMARY KEY, k int, x int)").await?;
    let names = Vec::from_iter((0..CROWD).map(|number| format!("runaway_{number}")));
    for (number, name) in names.iter().enumerate() {
        // They differ, so that no two can share their work.
        create(run, name, &query.replace("x)", &format!("x + {number})"))).await?;
    }
    let began = Instant::now();
    run.cluster.query(insert).await?;
    for name in &names {
        ensure!(trails(run, name).await?, "{name} doesn't trail");
    }
    sleep(span).await;
    for name in &names {
        watch_and_drop(run, name, began, Duration::ZERO).await?;
    }
    run.cluster.query("DROP TABLE ev").await.map(drop)
}

/// Creates a view that takes about a microsecond for each old ping, and about a hundred for each from some shipment on.
pub(super) async fn dearer(run: &Run, rate: u64, span: Duration) -> Result<()> {
    let pings = Workload::share(Table::Tracking, run.load.sent() + DAYBREAK_SECONDS * rate, 0.0);
    let first = run.workload.keys(Table::Tracking, pings) / PINGS_PER_SHIPMENT;
    let cost = format!("CASE WHEN shipment_id > {first} THEN regexp_count(repeat('a', 200 + speed_kph), 'a*b|a') END");
    create(run, "dearer", &format!("SELECT carrier_id, sum({cost}) FROM tracking GROUP BY 1")).await?;
    let deadline = Instant::now() + Duration::from_secs(3 * DAYBREAK_SECONDS);
    while !trails(run, "dearer").await? {
        ensure!(Instant::now() < deadline, "the view never trailed: raise the rate");
        sleep(POLL).await;
    }
    watch_and_drop(run, "dearer", Instant::now(), span).await
}

/// Updates one row that is joined with half of all pings, and waits until the view shows that for each of them.
pub(super) async fn hot_dimension(run: &Run) -> Result<()> {
    run.cluster.query("CREATE TABLE bands (band int PRIMARY KEY, label text)").await?;
    run.cluster.query("INSERT INTO bands VALUES (0, 'old')").await?;
    let query = "SELECT shipment_id, seq, label FROM tracking JOIN bands ON band = speed_kph / 63 WHERE speed_kph < 63";
    create(run, "banded", query).await?;

    let began = Instant::now();
    run.cluster.query("UPDATE bands SET label = 'new'").await?;
    ensure!(trails(run, "banded").await?, "the view doesn't trail: use more rows");
    while trails(run, "banded").await? {
        sleep(POLL).await;
    }
    let (took, staleness) = (began.elapsed(), run.staleness_during(began..Instant::now()).max);
    run.judge_time(staleness <= PROMISE, format!("the update made the other views {staleness:.2?} stale"));
    let counts = "SELECT count(*), count(*) FILTER (WHERE label = 'new'), \
                  (SELECT count(*) FROM tracking WHERE speed_kph < 63) FROM banded";
    let counts = run.cluster.query(counts).await?;
    let [all, new, expected] = [0, 1, 2].map(|column| text(&counts[0], column).unwrap_or_default());
    ensure!(all == expected && new == expected, "the view has {all} rows, {new} of them new, for {expected} pings");
    println!(
        "banded has changed {} rows in {took:.1?}; other views were {staleness:.2?} stale at most",
        thousands(all.parse()?)
    );
    run.cluster.query("DROP TABLE bands CASCADE").await.map(drop)
}

async fn create(run: &Run, name: &str, query: &str) -> Result<()> {
    run.staleness.excuse(name);
    let began = Instant::now();
    run.cluster.query(&format!("CREATE MATERIALIZED VIEW {name} AS {query}")).await?;
    println!("{name} is ready after {:.1?}", began.elapsed());
    Ok(())
}

/// Whether the view trails. It must not have failed.
async fn trails(run: &Run, name: &str) -> Result<bool> {
    let rows = run.cluster.query(&format!("SELECT trailing, error FROM seamline.views WHERE name = '{name}'")).await?;
    let row = rows.first().with_context(|| format!("{name} is gone"))?;
    ensure!(row.get(1).is_none(), "{name} has failed: {}", text(row, 1)?);
    Ok(text(row, 0)? == "t")
}

/// Leaves a costly view alone for `span`, and then drops it. Reports the other views' staleness since `began`.
pub(super) async fn watch_and_drop(run: &Run, name: &str, began: Instant, span: Duration) -> Result<()> {
    sleep(span).await;
    let state = format!(
        "SELECT coalesce(error, 'throttled by ' || throttled_by, 'in step') FROM seamline.views WHERE name = '{name}'"
    );
    let state = text(&run.cluster.query(&state).await?[0], 0)?.to_owned();
    let sent = Instant::now();
    run.cluster.query(&format!("DROP MATERIALIZED VIEW {name}")).await?;
    let (took, staleness) = (sent.elapsed(), run.staleness_during(began..Instant::now()).max);
    println!("{name} ({state}) is dropped in {took:.2?}; other views were {staleness:.2?} stale at most");
    run.judge_time(staleness <= PROMISE, format!("{name} made the other views {staleness:.2?} stale"));
    run.judge_time(took <= DROP_WITHIN, format!("dropping {name} took over {DROP_WITHIN:?}"));
    Ok(())
}
