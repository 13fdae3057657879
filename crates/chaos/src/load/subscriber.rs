//! A subscriber to one relation. It goes from worker to worker, and always resumes from its last progress row.

use std::sync::Arc;

use rand::Rng;
use rand::rngs::StdRng;

use super::session::Session;
use super::{Load, between, rest};
use crate::history::{Event, Outcome, Rows};
use crate::model::Relation;

pub async fn run(load: Arc<Load>, relation: Relation, name: String, mut rng: StdRng) {
    let mut since = None::<i64>;
    while rest(&load.stop, between(&mut rng, 0, 3000)).await {
        let mut session = Session::new(&load, &load.any_worker(&mut rng));
        if !session.connect().await {
            continue;
        }
        let clause = since.map(|epoch| format!("SINCE {epoch}")).unwrap_or_default();
        let (began, mut rows, mut pending) = (load.history.now(), Rows::default(), Vec::new());
        let follow = async {
            session.query(&format!("DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE {name} {clause}")).await?;
            // The last of these often ends amid an epoch, whose rows are then thrown away.
            for _ in 0..rng.random_range(1..20) {
                for row in session.query("FETCH 5000 c WITH (timeout = '300ms')").await? {
                    let progress = row.get(0).filter(|_| row.get(1) == Some("0")).and_then(|epoch| epoch.parse().ok());
                    pending.push(row);
                    if progress.is_some() {
                        pending.drain(..).for_each(|row| rows.push((0..row.len()).map(|at| row.get(at))));
                        since = progress;
                    }
                }
            }
            Ok(())
        };
        let outcome = follow.await.err().unwrap_or(Outcome::Ok);
        load.history.record(Event::Subscribed { relation, rows, call: session.call(began, outcome) });
    }
}
