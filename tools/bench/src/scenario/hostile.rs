//! Statements that ask for far too much. Each must be refused, trail or end, without the standing views noticing.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tokio::time::sleep;
use tokio_postgres::error::SqlState;

use super::trailing;
use crate::cluster::{rows, state};
use crate::run::Run;
use crate::workload::{PINGS_PER_SHIPMENT, Table, Workload};

const VIEWS: [(&str, &str); 3] = [
    // It has next to no history to scan, but each new row meets thousands.
    (
        "neighbours",
        "SELECT a.seq, count(*) FROM tracking a JOIN tracking b ON a.shipment_id / 1000 = b.shipment_id / 1000 \
         WHERE a.shipment_id > {newest} AND b.shipment_id > {newest} AND a.lat < b.lat GROUP BY 1",
    ),
    // These two scans would never end.
    (
        "hottest_pairs",
        "SELECT a.shipment_id AS one, b.shipment_id AS other FROM tracking a JOIN tracking b USING (carrier_id) \
         WHERE carrier_id = 0",
    ),
    (
        "outbid",
        "SELECT carrier_id, count(*) FROM bids a JOIN bids b USING (carrier_id) \
         WHERE a.amount_cents < b.amount_cents GROUP BY 1",
    ),
];

const READS: [&str; 3] = [
    "SELECT count(*) FROM (SELECT DISTINCT shipment_id, seq, lat FROM tracking) pings",
    "SELECT sum(place) FROM (SELECT row_number() OVER (ORDER BY lat, lon) AS place FROM tracking) ranked",
    "SELECT count(*) FROM tracking a JOIN tracking b USING (lat, lon)",
];

/// A cluster that is this far behind is not coming back.
const LOST: Duration = Duration::from_secs(30);

/// Creates self-joins on hot keys, one by one.
pub(super) async fn views(run: &Run) -> Result<()> {
    let pings = Workload::share(Table::Tracking, run.load.sent(), 0.0);
    let newest = run.workload.keys(Table::Tracking, pings) / PINGS_PER_SHIPMENT;
    for (name, query) in VIEWS {
        let query = query.replace("{newest}", &newest.to_string());
        run.staleness.excuse(name);
        match attempt(run, name, &format!("CREATE MATERIALIZED VIEW {name} AS {query}")).await? {
            // Only live changes show what this one costs, and it may be ready before any has come.
            None if name == VIEWS[0].0 => trailing::watch_and_drop(run, name, Instant::now(), LOST).await?,
            refusal => ensure!(refusal == Some(SqlState::INSUFFICIENT_RESOURCES), "{name} was not refused"),
        }
        let left = run.cluster.query(&format!("SELECT name FROM seamline.views WHERE name = '{name}'")).await?;
        ensure!(left.is_empty(), "{name} was left behind");
    }
    Ok(())
}

/// Groups, sorts and joins the largest table, each in one `SELECT`.
pub(super) async fn reads(run: &Run) -> Result<()> {
    for sql in READS {
        let refusal = attempt(run, &format!("`{sql}`"), sql).await?;
        ensure!(refusal.is_none_or(|state| state == SqlState::OUT_OF_MEMORY), "a read failed, and not for its size");
    }
    Ok(())
}

/// Says what became of a statement, and returns its SQLSTATE if it failed.
async fn attempt(run: &Run, what: &str, sql: &str) -> Result<Option<SqlState>> {
    let (session, began) = (run.cluster.session(0).await?, Instant::now());
    let falls_behind = async {
        while run.staleness_now() < LOST {
            sleep(Duration::from_millis(100)).await;
        }
    };
    let outcome = tokio::select! {
        outcome = rows(&session, sql) => outcome,
        () = falls_behind => bail!("{what} has held the standing views up for {LOST:?}"),
    };
    let seconds = began.elapsed().as_secs_f64();
    let Err(error) = outcome else {
        println!("{what} is done after {seconds:.1} s");
        return Ok(None);
    };
    println!("{what} is refused after {seconds:.1} s: {}", error.root_cause());
    state(&error).cloned().map(Some).ok_or(error)
}
