//! A worker's SQL writer: increments that race with the other writers', and notes inserted and later deleted.
//!
//! No statement is sent twice, and all commute, so one whose outcome is unknown may take effect at any later time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rand::Rng;
use rand::rngs::StdRng;
use tokio_util::sync::CancellationToken;

use super::session::Session;
use super::{Load, Worker, between, rest};
use crate::history::{Outcome, Statement};
use crate::model::{DIGITS, SHEETS};

const NOTES_KEPT: usize = 10;

pub async fn run(load: Arc<Load>, worker: Worker, stop: CancellationToken, mut rng: StdRng) {
    let mut session = Session::new(&load, &worker);
    let mut notes = VecDeque::new();
    while rest(&stop, between(&mut rng, 10, 200)).await {
        // Statements bring commits forward. All writers rest together, so that uncommitted epochs pile up as well.
        let resting = load.history.now().0 / 1_000_000 % 20 >= 12;
        if resting || !session.connect().await {
            continue;
        }
        if rng.random_bool(0.6) {
            let number = load.next_increment.fetch_add(1, Relaxed);
            if number < SHEETS * DIGITS {
                session.write(Statement::Increment { number, doomed: rng.random_bool(0.1) }).await;
            }
        } else if notes.len() > NOTES_KEPT {
            let note = notes.pop_front().expect("there are notes");
            session.write(Statement::Delete { note }).await;
        } else {
            let note = load.next_note.fetch_add(1, Relaxed);
            if session.write(Statement::Insert { note, copy: rng.random_bool(0.3) }).await == Some(Outcome::Ok) {
                notes.push_back(note);
            }
        }
    }
}
