//! A worker's readers. Every read takes the epoch and the source offsets along with its rows, which tells the checker
//! what those rows must be.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::session::Session;
use super::{Load, PULSE, RETRY, Worker, between, rest};
use crate::history::{Event, Outcome, Read, Rows};
use crate::model::{ACCOUNTS, EVENT_COLUMNS, KINDS, Lookup, Relation};

const BASICS: [Relation; 5] = [Relation::Epoch, Relation::Offsets, Relation::Clock, Relation::Ledger, Relation::Notes];

/// Reads the standing view often, to measure staleness and to catch an epoch going back.
pub async fn probe(load: Arc<Load>, worker: Worker, stop: CancellationToken) {
    let mut session = Session::new(&load, &worker);
    while rest(&stop, Duration::from_millis(100)).await {
        statement(&mut session, &[Relation::Epoch, Relation::Offsets, Relation::View(PULSE)]).await;
    }
}

/// Reads tables and views, finished or not, in single statements and in transactions both quick and slow.
pub async fn run(load: Arc<Load>, worker: Worker, stop: CancellationToken, mut rng: StdRng) {
    let mut session = Session::new(&load, &worker);
    while rest(&stop, between(&mut rng, 200, 900)).await {
        let listed = session.list().await.unwrap_or_default();
        let mut relations = BASICS.to_vec();
        if rng.random_bool(0.2) {
            relations.extend([Relation::Events, Relation::Accounts]);
        }
        let any_view = load.views.lock().iter().copied().choose(&mut rng).map(Relation::View);
        if rng.random_bool(0.3) {
            relations.extend(any_view);
            statement(&mut session, &relations).await;
            continue;
        }
        let ready = listed.iter().filter(|row| row.state == "ready").map(|row| Relation::View(row.view));
        relations.extend(ready.choose_multiple(&mut rng, 3));
        relations[BASICS.len()..].shuffle(&mut rng);
        // Last, as an error ends the transaction.
        relations.extend([Relation::Epoch].into_iter().chain(any_view));
        let dawdle = if rng.random_bool(0.04) { between(&mut rng, 2000, 12_000) } else { Duration::ZERO };
        transaction(&mut session, &relations, dawdle).await;
    }
}

/// Looks events up, and reads the replaced view, on any worker. A slow transaction outlasts indexes and versions.
pub async fn look_up(load: Arc<Load>, mut rng: StdRng) {
    while rest(&load.stop, between(&mut rng, 50, 300)).await {
        let mut session = Session::new(&load, &load.any_worker(&mut rng));
        let (kind, from) = (rng.random_range(0..KINDS), rng.random_range(-1000..1000));
        let lookups = [
            Lookup::Ids(std::array::from_fn(|_| rng.random_range(0..load.size.keys))),
            Lookup::Account(rng.random_range(0..ACCOUNTS)),
            Lookup::Amounts { kind, from, to: from + 100 },
        ];
        let relations = [&BASICS[..], &lookups.map(Relation::Lookup), &[Relation::Replaced]].concat();
        if rng.random() {
            statement(&mut session, &relations).await;
        } else {
            let dawdle = if rng.random_bool(0.04) { between(&mut rng, 2000, 12_000) } else { Duration::ZERO };
            transaction(&mut session, &relations, dawdle).await;
        }
    }
}

/// Keeps a long read going much of the time, on any worker.
pub async fn count_pairs(load: Arc<Load>, mut rng: StdRng) {
    while rest(&load.stop, between(&mut rng, 500, 4000)).await {
        let mut session = Session::new(&load, &load.any_worker(&mut rng));
        statement(&mut session, &[Relation::Epoch, Relation::Offsets, Relation::Pairs]).await;
    }
}

/// Reads each table and each view, trying again until the deadline.
pub async fn everything(load: &Load, worker: &Worker, deadline: Instant) -> bool {
    let mut session = Session::new(load, worker);
    let views = load.views.lock().clone().into_iter().map(Relation::View);
    for relation in [Relation::Events, Relation::Accounts, Relation::Replaced].into_iter().chain(views) {
        let relations = [&BASICS[..], &[relation]].concat();
        let is_answer = |outcome: Outcome| outcome == Outcome::Ok || outcome.code().is_some_and(|code| code != "57P03");
        while !transaction(&mut session, &relations, Duration::ZERO).await.is_some_and(is_answer) {
            if Instant::now() > deadline {
                return false;
            }
            sleep(RETRY).await;
        }
    }
    true
}

/// Reads all the relations in one statement, as a `UNION ALL` whose rows begin with their relation's index.
/// Only the last relation may be a view, so an error about a view is about that one.
async fn statement(session: &mut Session<'_>, relations: &[Relation]) {
    if !session.connect().await {
        return;
    }
    let select = |(index, relation): (usize, &Relation)| {
        let (columns, from) = relation.query();
        let cell = |at| format!("CAST({} AS bigint) AS c{at}", columns.get(at).unwrap_or(&"NULL"));
        let cells: Vec<_> = (0..EVENT_COLUMNS.len()).map(cell).collect();
        format!("SELECT {index} AS part, {} {from}", cells.join(", "))
    };
    let sql = relations.iter().enumerate().map(select).collect::<Vec<_>>().join(" UNION ALL ");
    let began = session.history.now();
    let answer = session.query(&sql).await;
    let call = session.call(began, answer.as_ref().err().cloned().unwrap_or(Outcome::Ok));
    let part = |(index, relation): (usize, &Relation)| {
        let (tag, width, mut rows) = (index.to_string(), relation.query().0.len(), Rows::default());
        for row in answer.as_ref().ok()?.iter().filter(|row| row.get(0) == Some(&tag)) {
            rows.push((1..=width).map(|at| row.get(at)));
        }
        Some((*relation, rows))
    };
    let parts = relations.iter().enumerate().filter_map(part).collect();
    let failed_on = relations.last().copied().filter(|_| answer.is_err());
    session.history.record(Event::Read(Read { pinned: call.ended, call, parts, failed_on }));
}

/// Reads the relations one by one in a transaction. It dawdles before the first that is not basic, so that commits,
/// compactions and faults pass under it.
async fn transaction(session: &mut Session<'_>, relations: &[Relation], dawdle: Duration) -> Option<Outcome> {
    if !session.connect().await {
        return None;
    }
    let began = session.history.now();
    let (mut parts, mut pinned, mut failed_on) = (Vec::new(), None, None);
    let read = async {
        session.query("BEGIN READ ONLY").await?;
        for (index, relation) in relations.iter().enumerate() {
            if index == BASICS.len() {
                sleep(dawdle).await;
            }
            let (columns, from) = relation.query();
            let answer = session.rows(&format!("SELECT {} {from}", columns.join(", "))).await;
            let rows = answer.inspect_err(|_| failed_on = Some(*relation))?;
            pinned.get_or_insert(session.history.now());
            parts.push((*relation, rows));
        }
        session.query("COMMIT").await
    };
    let outcome = read.await.err().unwrap_or(Outcome::Ok);
    let call = session.call(began, outcome.clone());
    session.history.record(Event::Read(Read { pinned: pinned.unwrap_or(call.ended), call, parts, failed_on }));
    if outcome != Outcome::Ok && session.query("ROLLBACK").await.is_err() {
        session.disconnect();
    }
    Some(outcome)
}
