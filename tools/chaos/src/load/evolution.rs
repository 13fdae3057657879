//! A table that keeps being altered, truncated and filled again, under a view that keeps being replaced under its own reader.
//!
//! Each statement can be lost, or arrive late, without breaking what a read checks. So none is sent again.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::session::Session;
use super::{Load, between, rest};
use crate::history::{Event, Outcome};
use crate::model::EVOLVING_ROWS;

const DEFINITIONS: [&str; 3] = [
    "CREATE TABLE IF NOT EXISTS evolving (id int PRIMARY KEY, n bigint)",
    "CREATE MATERIALIZED VIEW IF NOT EXISTS evolved AS SELECT id, n, 0 AS version FROM evolving",
    "CREATE MATERIALIZED VIEW IF NOT EXISTS evolved_total AS \
     SELECT count(*) AS n, sum(n - version) AS total, min(version), max(version) FROM evolved",
];

/// The table's count and sum; the same by way of both views; the versions that the upper view has, and that the lower one is.
const READ: &str = "SELECT (SELECT count(*) FROM evolving), (SELECT sum(n) FROM evolving), n, total, min, max, \
    (SELECT max(version) FROM evolved) FROM evolved_total";

/// Defines the relations, and then changes and reads them side by side.
pub async fn run(load: Arc<Load>, mut rng: StdRng) {
    for sql in DEFINITIONS {
        load.define(sql, &mut rng).await;
    }
    let for_reads = StdRng::from_rng(&mut rng);
    tokio::join!(change(&load, rng), read(&load, for_reads));
}

async fn change(load: &Load, mut rng: StdRng) {
    for step in 1.. {
        if !load.await_turn(between(&mut rng, 200, 2000)).await {
            return;
        }
        let sql = match rng.random_range(0..6) {
            0 => "TRUNCATE evolving".into(),
            1 => format!("ALTER TABLE evolving ADD IF NOT EXISTS extra text DEFAULT '{step}'"),
            2 => "ALTER TABLE evolving DROP IF EXISTS extra".into(),
            3 => format!(
                "CREATE OR REPLACE MATERIALIZED VIEW evolved AS SELECT id, n + {step} AS n, {step} AS version FROM evolving"
            ),
            _ => {
                format!("INSERT INTO evolving (id, n) SELECT i, i * {step} FROM generate_series(1, {EVOLVING_ROWS}) i")
            }
        };
        let mut session = Session::new(load, &load.any_worker(&mut rng));
        if session.connect().await {
            let began = load.history.now();
            let outcome = session.query(&sql).await.err().unwrap_or(Outcome::Ok);
            load.history.record(Event::Evolved { sql, call: session.call(began, outcome) });
        }
    }
}

async fn read(load: &Load, mut rng: StdRng) {
    // A view whose creation was sent again is skipped, and so may not be ready yet.
    let mut was_ready = false;
    while rest(&load.stop, between(&mut rng, 50, 300)).await {
        let mut session = Session::new(load, &load.any_worker(&mut rng));
        if session.connect().await {
            let began = load.history.now();
            let answer = session.query(READ).await;
            let cells = answer.iter().flatten().flat_map(|row| (0..row.len()).map(|at| row.get(at)?.parse().ok()));
            let (cells, call) = (cells.collect(), session.call(began, answer.err().unwrap_or(Outcome::Ok)));
            was_ready |= call.outcome == Outcome::Ok;
            if was_ready {
                load.history.record(Event::EvolutionRead { cells, call });
            }
        }
    }
}
