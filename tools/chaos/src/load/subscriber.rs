//! A subscriber to one relation. It goes from worker to worker, and always resumes from its last progress row.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep};

use super::session::Session;
use super::{Load, RETRY, between, rest};
use crate::history::{Event, Goal, Outcome, Rows};
use crate::model::Relation;

/// How long it may take, as the run ends, to reach the latest epoch.
const CATCH_UP: Duration = Duration::from_secs(60);

pub async fn run(load: Arc<Load>, relation: Relation, name: String, mut rng: StdRng) {
    let mut since = None::<i64>;
    while rest(&load.stop, between(&mut rng, 0, 3000)).await {
        follow(&load, relation, &name, &mut since, &mut rng).await;
    }
    catch_up(&load, relation, &name, &mut since, &mut rng).await;
}

/// Stays away for hundreds of commits and many faults at a time, though well within the retention.
pub async fn lag(load: Arc<Load>, relation: Relation, name: &str, mut rng: StdRng) {
    let mut since = None;
    loop {
        let is_last = load.stop.is_cancelled();
        catch_up(&load, relation, name, &mut since, &mut rng).await;
        if is_last {
            return;
        }
        rest(&load.stop, between(&mut rng, 60_000, 180_000)).await;
    }
}

/// A copy is judged only as far as it has come, so one that stood still would pass. Time counts once faults have ended.
async fn catch_up(load: &Load, relation: Relation, name: &str, since: &mut Option<i64>, rng: &mut StdRng) {
    let (from, mut deadline, mut last) = (load.history.now(), Instant::now() + CATCH_UP, None);
    while (last.is_none() || *since < last) && Instant::now() < deadline {
        if !load.stop.is_cancelled() {
            deadline = Instant::now() + CATCH_UP * 2;
        }
        last = last.or(current_epoch(load, rng).await);
        follow(load, relation, name, since, rng).await;
        sleep(RETRY).await;
    }
    let what = format!("the subscriber of {name} to reach epoch {last:?}; it is at {since:?}");
    load.awaited(Goal::Service, what, from, last.is_some() && *since >= last);
}

async fn current_epoch(load: &Load, rng: &mut StdRng) -> Option<i64> {
    let mut session = Session::new(load, &load.any_worker(rng));
    session.connect().await;
    session.query("SELECT current_epoch()").await.ok()?.first()?.get(0)?.parse().ok()
}

/// Follows for a while on one worker.
async fn follow(load: &Load, relation: Relation, name: &str, since: &mut Option<i64>, rng: &mut StdRng) {
    let mut session = Session::new(load, &load.any_worker(rng));
    if !session.connect().await {
        return;
    }
    let clause = since.map(|epoch| format!("SINCE {epoch}")).unwrap_or_default();
    let (began, mut rows, mut pending) = (load.history.now(), Rows::default(), Vec::new());
    let follow = async {
        session.query(&format!("DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE {name} {clause}")).await?;
        // The last fetch often ends amid an epoch, whose rows are then thrown away. But the first is read whole, however large.
        let (mut fetches_left, first) = (rng.random_range(1..20), *since);
        while fetches_left > 0 {
            let fetched = session.query("FETCH 5000 c WITH (timeout = '300ms')").await?;
            fetches_left -= i32::from(fetched.is_empty() || *since != first);
            for row in fetched {
                let progress = row.get(0).filter(|_| row.get(1) == Some("0")).and_then(|epoch| epoch.parse().ok());
                pending.push(row);
                if progress.is_some() {
                    pending.drain(..).for_each(|row| rows.push((0..row.len()).map(|at| row.get(at))));
                    *since = progress;
                }
            }
        }
        Ok(())
    };
    let outcome = follow.await.err().unwrap_or(Outcome::Ok);
    load.history.record(Event::Subscribed { relation, rows, call: session.call(began, outcome) });
}
