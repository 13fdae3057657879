//! Whole copies of a relation at one epoch, which `CREATE TABLE AS` makes or a restored backup holds.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::session::Session;
use super::{Load, RETRY, SUBSCRIBED, Worker, between, rest};
use crate::history::{Copier, Event, Outcome, Statement};
use crate::model::{PRODUCERS, Relation, ViewId};

/// Keeps copying a relation into a new table, reading that, and dropping it.
pub async fn create_tables(load: Arc<Load>, mut rng: StdRng) -> Option<()> {
    for name in (0..).map(|number| format!("copy_{number}")) {
        rest(&load.stop, between(&mut rng, 1000, 6000)).await.then_some(())?;
        // A copy without rows would not tell its epoch.
        if load.acknowledged.lock().len() < PRODUCERS as usize {
            continue;
        }
        let relation = *[Relation::Events, Relation::View(ViewId(1))].choose(&mut rng).expect("there are two");
        let (columns, from) = relation.query();
        let columns = columns.join(", ");
        let sql = format!("CREATE TABLE {name} AS SELECT current_epoch() AS epoch, {columns} {from}");
        let Some(made) = Session::new(&load, &load.any_worker(&mut rng)).write(Statement::Define { sql }).await else {
            continue;
        };
        let found = loop {
            rest(&load.stop, RETRY).await.then_some(())?;
            let mut session = Session::new(&load, &load.any_worker(&mut rng));
            session.connect().await;
            let read = async {
                let epoch = session.rows(&format!("SELECT max(epoch) FROM {name}")).await?.parse()[0][0];
                Ok::<_, Outcome>((epoch.unwrap_or(0), session.rows(&format!("SELECT {columns} FROM {name}")).await?))
            };
            match read.await {
                Err(outcome) if outcome.code().is_none_or(|code| code == "57P03") => {}
                answer => break answer.ok(),
            }
        };
        load.history.record(Event::Copied { by: Copier::Statement, relation, made, found });
        load.define(&format!("DROP TABLE IF EXISTS {name}"), &mut rng).await?;
    }
    None
}

/// Reads a cluster that was restored from the backup of an epoch. Without a `worker`, it could not be started.
pub async fn read_restored(load: &Load, worker: Option<&Worker>, epoch: i64) {
    for relation in SUBSCRIBED {
        let (columns, from) = relation.query();
        let mut found = None;
        if let Some(mut session) = worker.map(|worker| Session::new(load, worker)) {
            for _ in 0..10 {
                session.connect().await;
                match session.rows(&format!("SELECT {} {from}", columns.join(", "))).await {
                    Err(outcome) if outcome.code().is_none_or(|code| code == "57P03") => {
                        tokio::time::sleep(RETRY * 20).await
                    }
                    answer => {
                        found = answer.ok().map(|rows| (epoch, rows));
                        break;
                    }
                }
            }
        }
        load.history.record(Event::Copied { by: Copier::Backup, relation, made: Outcome::Ok, found });
    }
}
