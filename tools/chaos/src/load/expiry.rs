//! A table with a short retention, and a view of it. A row's key is its time, by the history's clock.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep};

use super::session::Session;
use super::{Load, RETRY, between, rest};
use crate::history::{Event, Goal, Outcome};
use crate::model::RETENTION;

/// Defines them, and then inserts and reads side by side.
pub async fn run(load: Arc<Load>, mut rng: StdRng) -> Option<()> {
    let options = format!("retention = '{} seconds', retention_column = 'at'", RETENTION.as_secs());
    let table = format!("CREATE TABLE IF NOT EXISTS expiring (id bigint PRIMARY KEY, at timestamptz) WITH ({options})");
    load.define(&table, &mut rng).await?;
    load.define("CREATE MATERIALIZED VIEW IF NOT EXISTS unexpired AS SELECT id FROM expiring", &mut rng).await?;
    let mut for_reads = StdRng::from_rng(&mut rng);
    let insert = async {
        while load.await_turn(between(&mut rng, 200, 1000)).await {
            let time = load.history.now();
            let sql = format!("INSERT INTO expiring VALUES ({0}, to_timestamp({0} / 1e6))", time.0);
            if load.define(&sql, &mut rng).await.is_some() {
                load.history.record(Event::Expiring { time, at: load.history.now() });
            }
        }
    };
    let watch = async {
        while rest(&load.stop, between(&mut for_reads, 100, 600)).await {
            read(&load, &mut for_reads).await;
        }
    };
    tokio::join!(insert, watch);
    Some(())
}

/// Once the clients have stopped: waits until all rows have expired.
pub async fn await_end(load: &Load, timeout: Duration) {
    let (from, deadline, mut rng) = (load.history.now(), Instant::now() + timeout, load.rng());
    while read(load, &mut rng).await != Some(0) && Instant::now() < deadline {
        sleep(RETRY * 5).await;
    }
    load.awaited(Goal::Service, "all rows to expire".into(), from, Instant::now() < deadline);
}

/// Returns how many rows the table and the view have.
async fn read(load: &Load, rng: &mut StdRng) -> Option<usize> {
    let mut session = Session::new(load, &load.any_worker(rng));
    session.connect().await.then_some(())?;
    let began = load.history.now();
    let rows = session.rows("SELECT id, 0 FROM expiring UNION ALL SELECT id, 1 FROM unexpired").await.ok()?;
    let count = rows.parse().len();
    load.history.record(Event::ExpiryRead { rows, call: session.call(began, Outcome::Ok) });
    Some(count)
}
