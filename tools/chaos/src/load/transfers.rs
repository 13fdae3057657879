//! Transactions on three tables. Each moves an amount from a checking to a savings account, and logs it. No amount is used twice.

use std::sync::Arc;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::session::Session;
use super::{Load, between, rest};
use crate::history::{Event, Outcome};

const DEFINITIONS: [&str; 5] = [
    "CREATE TABLE IF NOT EXISTS checking (id bigint PRIMARY KEY, balance bigint)",
    "CREATE TABLE IF NOT EXISTS savings (id bigint PRIMARY KEY, balance bigint)",
    "CREATE TABLE IF NOT EXISTS transfers (amount bigint)",
    "INSERT INTO checking SELECT generate_series(0, 7), 0 ON CONFLICT DO NOTHING",
    "CREATE MATERIALIZED VIEW IF NOT EXISTS books AS SELECT sum(paid) AS paid, sum(saved) AS saved \
     FROM (SELECT -balance AS paid, 0 AS saved FROM checking UNION ALL SELECT 0, balance FROM savings) entries",
];
const ACCOUNTS: i64 = 8;
const TELLERS: i64 = 3;

/// Defines the tables and their view, and then transfers and reads side by side.
pub async fn run(load: Arc<Load>, mut rng: StdRng) -> Option<()> {
    for sql in DEFINITIONS {
        load.define(sql, &mut rng).await?;
    }
    let tellers = join_all((1..=TELLERS).map(|first| transfer(&load, first, StdRng::from_rng(&mut rng))));
    tokio::join!(tellers, read(&load, rng));
    Some(())
}

async fn transfer(load: &Load, mut amount: i64, mut rng: StdRng) {
    while load.await_turn(between(&mut rng, 50, 500)).await {
        let mut session = Session::new(load, &load.any_worker(&mut rng));
        if !session.connect().await {
            continue;
        }
        let (from, to) = (rng.random_range(0..ACCOUNTS), rng.random_range(0..ACCOUNTS));
        let (sees_balance, is_doomed) = (rng.random_bool(0.3), rng.random_bool(0.1));
        let returning = if sees_balance { "RETURNING balance" } else { "" };
        let statements = [
            format!("UPDATE checking SET balance = balance - {amount} WHERE id = {from} {returning}"),
            format!(
                "INSERT INTO savings VALUES ({to}, {amount}) ON CONFLICT (id) DO UPDATE SET balance = savings.balance + {amount}"
            ),
            format!("INSERT INTO transfers VALUES ({amount} / {})", i64::from(!is_doomed)),
        ];
        let began = load.history.now();
        let sending = async {
            if rng.random() {
                return session.query(&statements.join("; ")).await;
            }
            session.query(&format!("BEGIN; {}", statements[0])).await?;
            tokio::time::sleep(between(&mut rng, 0, 600)).await;
            session.query(&statements[1..].join("; ")).await?;
            session.query("COMMIT").await
        };
        let outcome = sending.await.err().unwrap_or(Outcome::Ok);
        load.history.record(Event::Transferred { amount, sees_balance, is_doomed, call: session.call(began, outcome) });
        amount += TELLERS;
    }
}

async fn read(load: &Load, mut rng: StdRng) {
    const BOOKS: &str = "SELECT 0, paid, saved FROM books UNION ALL SELECT amount, 0, 0 FROM transfers";
    while rest(&load.stop, between(&mut rng, 200, 1000)).await {
        let (mut session, began) = (Session::new(load, &load.any_worker(&mut rng)), load.history.now());
        if session.connect().await
            && let Ok(rows) = session.rows(BOOKS).await
        {
            load.history.record(Event::BooksRead { rows, call: session.call(began, Outcome::Ok) });
        }
    }
}
