//! A view that is made to trail again and again, and the clients that read it meanwhile.
//!
//! Each *surge* is one `INSERT` of a few rows, of which one costs the view more than an epoch allows.

use std::sync::Arc;

use rand::Rng;
use rand::rngs::StdRng;

use super::session::Session;
use super::{Load, between, rest};
use crate::history::{Event, Outcome, SurgeRead};
use crate::model::SURGE_ROWS;

const DEFINITIONS: [&str; 3] = [
    "CREATE TABLE IF NOT EXISTS surges (id bigint PRIMARY KEY, size int)",
    "CREATE MATERIALIZED VIEW IF NOT EXISTS costly AS \
     SELECT id, regexp_count(repeat('a', size), 'a*b|a') - size AS error FROM surges",
    "CREATE MATERIALIZED VIEW IF NOT EXISTS costly_total AS \
     SELECT count(*) FILTER (WHERE error = 0) AS n FROM costly",
];

/// The length of the first surge's text. Its cost is quadratic, and it grows until the view trails.
const FIRST_SIZE: i64 = 15_000;

/// Sends surges, each once the view has caught up with the last.
pub async fn send(load: Arc<Load>, mut rng: StdRng) {
    for sql in DEFINITIONS {
        load.define(sql, &mut rng).await;
    }
    let (mut surge, mut size) = (0, FIRST_SIZE);
    let value = async |sql: &str, rng: &mut StdRng| {
        let mut session = Session::new(&load, &load.any_worker(rng));
        session.connect().await;
        Some(session.query(sql).await.ok()?.first()?.get(0)?.to_owned())
    };
    while load.await_turn(between(&mut rng, 1000, 5000)).await {
        if value("SELECT n FROM costly_total", &mut rng).await.is_none() {
            continue;
        }
        let row = |at| format!("({}, {})", surge * SURGE_ROWS + at, if at == 0 { size } else { at });
        let insert = format!("INSERT INTO surges VALUES {}", Vec::from_iter((0..SURGE_ROWS).map(row)).join(", "));
        if load.define(&insert, &mut rng).await.is_some() {
            surge += 1;
            load.history.record(Event::Surged { count: surge, at: load.history.now() });
            let trails = value("SELECT \"trailing\" FROM seamline.views WHERE name = 'costly'", &mut rng).await;
            size += if trails.as_deref() == Some("f") { size / 4 } else { 0 };
        }
    }
}

/// Counts the surges' rows: in the table, in the view as it is, or in the view once it has caught up.
pub async fn read(load: Arc<Load>, may_wait: bool, mut rng: StdRng) {
    while rest(&load.stop, between(&mut rng, 50, 300)).await {
        let (how, sql) = match (may_wait, rng.random()) {
            (true, _) => (SurgeRead::View, "SELECT current_epoch(), n FROM costly_total"),
            (_, true) => (SurgeRead::Table, "SELECT current_epoch(), count(*) FROM surges"),
            _ => (SurgeRead::StaleView, "SET allow_stale_reads = on; SELECT current_epoch(), n FROM costly_total"),
        };
        let mut session = Session::new(&load, &load.any_worker(&mut rng));
        if session.connect().await {
            let began = load.history.now();
            let answer = session.query(sql).await;
            let cells =
                answer.iter().flatten().flat_map(|row| [0, 1].map(|at| row.get(at).and_then(|it| it.parse().ok())));
            let (cells, call) = (cells.collect(), session.call(began, answer.err().unwrap_or(Outcome::Ok)));
            load.history.record(Event::SurgesRead { how, cells, call });
        }
    }
}
