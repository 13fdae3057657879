//! A worker's SQL writer: increments that race with the other writers', and notes inserted and later deleted. It cancels one statement in ten.
//!
//! No statement is sent twice, and all commute, so one whose outcome is unknown may take effect at any later time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio_util::sync::CancellationToken;

use super::session::Session;
use super::{Load, Worker, between, rest};
use crate::history::{Change, Ending, Outcome, Statement};
use crate::model::{DIGITS, SHEETS};

const NOTES_KEPT: usize = 10;

/// The same changes in transactions, on any worker. Some are held open across commits and faults.
pub async fn in_blocks(load: Arc<Load>, mut rng: StdRng) {
    use Ending::*;
    let mut kept = None;
    while load.await_turn(between(&mut rng, 50, 400)).await {
        let mut session = Session::new(&load, &load.any_worker(&mut rng));
        let change = match rng.random() {
            true => Change::Note(load.next_note.fetch_add(1, Relaxed)),
            false => Change::Increment { number: load.next_increment.fetch_add(1, Relaxed), upsert: rng.random() },
        };
        if matches!(change, Change::Increment { number, .. } if number >= SHEETS * DIGITS) {
            continue;
        }
        let ending = *[Commit, Commit, Commit, Commit, Rollback, Overreach, HangUp].choose(&mut rng).expect("some");
        let longest = if rng.random_bool(0.1) { 3000 } else { 200 };
        if session.block(change, ending, between(&mut rng, 0, longest)).await
            && let Change::Note(note) = change
            && let Some(note) = kept.replace(note)
        {
            session.write(Statement::Delete { note }).await;
        }
    }
}

pub async fn run(load: Arc<Load>, worker: Worker, stop: CancellationToken, mut rng: StdRng) {
    let mut session = Session::new(&load, &worker);
    let mut notes = VecDeque::new();
    while rest(&stop, between(&mut rng, 10, 200)).await {
        if load.is_resting() || !session.connect().await {
            continue;
        }
        let statement = if rng.random_bool(0.6) {
            let number = load.next_increment.fetch_add(1, Relaxed);
            if number >= SHEETS * DIGITS {
                continue;
            }
            Statement::Increment { number, doomed: rng.random_bool(0.1) }
        } else if notes.len() > NOTES_KEPT {
            Statement::Delete { note: notes.pop_front().expect("there are notes") }
        } else {
            Statement::Insert { note: load.next_note.fetch_add(1, Relaxed), copy: rng.random_bool(0.3) }
        };
        let outcome = match rng.random_bool(0.1) {
            true => session.write_and_cancel(statement.clone(), between(&mut rng, 0, 8).mul_f64(rng.random())).await,
            false => session.write(statement.clone()).await,
        };
        if let (Statement::Insert { note, .. }, Some(Outcome::Ok)) = (statement, outcome) {
            notes.push_back(note);
        }
    }
}
