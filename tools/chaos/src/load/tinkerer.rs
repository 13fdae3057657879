//! Clients that do to views what builders don't: use the rest of SQL, pause, replace and share them, and index their table.
//!
//! They rest when the writers do.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use super::builder::{await_ready, choose_shape, create, drop_family};
use super::session::Session;
use super::{Load, RETRY, between};
use crate::history::{Outcome, Statement};
use crate::model::{INDEXES, KINDS, Shape, Sieve};

/// Builds each of the rarer shapes in turn, two at a time, and has the cluster verify them.
pub async fn explore(load: Arc<Load>, mut rng: StdRng) {
    let mut turn = rng.random_range(0..100);
    while load.await_turn(between(&mut rng, 100, 500)).await {
        let views = [load.name_view(), load.name_view()];
        for view in views {
            turn += 1;
            create(&load, view, rare_shape(turn, &mut rng), any_rate_limit(&load, &mut rng), &mut rng).await;
        }
        for view in views {
            if await_ready(&load, view, &mut rng).await {
                Session::new(&load, &load.any_worker(&mut rng)).verify(view).await;
            }
        }
        load.await_turn(between(&mut rng, 2000, 5000)).await;
        for view in views {
            drop_family(&load, &[view], &mut rng).await;
        }
    }
}

/// Pauses backfills for many commits, while their upstream goes on changing. Then it lets them finish, or drops them.
pub async fn pause(load: Arc<Load>, mut rng: StdRng) {
    while load.await_turn(between(&mut rng, 100, 500)).await {
        let (view, shape, rate_limit) = (load.name_view(), any_shape(&load, &mut rng), load.size.keys / 5);
        let write =
            async |statement, rng: &mut StdRng| Session::new(&load, &load.any_worker(rng)).write(statement).await;
        let create =
            Statement::Create { view, shape, rate_limit: Some(rate_limit), background: true, elsewhere: rng.random() };
        if write(create, &mut rng).await == Some(Outcome::Ok) {
            sleep(between(&mut rng, 500, 3000)).await;
            let paused = write(Statement::Pause { view }, &mut rng).await == Some(Outcome::Ok);
            let goes_on = load.await_turn(between(&mut rng, 3000, 12_000)).await;
            let resumes = paused && goes_on && rng.random_bool(0.8);
            let end = if resumes { Statement::Resume { view, rate_limit } } else { Statement::Drop { view } };
            // Even as the run ends, or the last backfills would never finish.
            let deadline = Instant::now() + Duration::from_secs(180);
            while write(end.clone(), &mut rng).await != Some(Outcome::Ok) && Instant::now() < deadline {
                sleep(RETRY).await;
            }
            await_ready(&load, view, &mut rng).await;
            load.await_turn(between(&mut rng, 1000, 3000)).await;
        }
        drop_family(&load, &[view], &mut rng).await;
    }
}

/// A replacement in the background is often overtaken by the next.
pub async fn replace(load: Arc<Load>, mut rng: StdRng) {
    let mut version = 0;
    while load.await_turn(between(&mut rng, 500, 4000)).await {
        version += 1;
        let (shape, rate_limit) = (any_shape(&load, &mut rng), any_rate_limit(&load, &mut rng));
        let replace = Statement::Replace { version, shape, rate_limit, background: rng.random() };
        Session::new(&load, &load.any_worker(&mut rng)).write(replace).await;
    }
}

/// Asks at once for views with different filters that want the same new index, so that they queue behind its builder.
/// Any of them, that one too, may be dropped straight away. The others go one by one, and are read until they do.
pub async fn share(load: Arc<Load>, mut rng: StdRng) {
    while load.await_turn(between(&mut rng, 100, 500)).await {
        let shape = *[Shape::Bounds, Shape::Lowest, Shape::Matched].choose(&mut rng).expect("there are some");
        let live = async |mut rng: StdRng| {
            let sieve = Sieve { not_kind: rng.random_range(0..KINDS), from: rng.random_range(-1100..0) };
            let view = load.name_view();
            let exists = create(&load, view, shape(sieve), None, &mut rng).await;
            if exists && rng.random_bool(0.7) && await_ready(&load, view, &mut rng).await {
                Session::new(&load, &load.any_worker(&mut rng)).verify(view).await;
                load.await_turn(between(&mut rng, 1000, 5000)).await;
            }
            drop_family(&load, &[view], &mut rng).await;
        };
        join_all((0..4).map(|_| live(StdRng::from_rng(&mut rng)))).await;
    }
}

/// Creates and drops indexes, some before they are built, and some while views read them.
pub async fn index(load: Arc<Load>, mut rng: StdRng) -> Option<()> {
    for number in 0_u64.. {
        let columns = INDEXES.choose(&mut rng).expect("there are some");
        let limit = any_rate_limit(&load, &mut rng).map_or("DEFAULT".into(), |limit| limit.to_string());
        let create =
            format!("SET backfill_rate_limit = {limit}; CREATE INDEX IF NOT EXISTS i{number} ON events {columns}");
        for (sql, longest) in [(create, 12_000), (format!("DROP INDEX IF EXISTS i{number}"), 3000)] {
            load.define(&sql, &mut rng).await?;
            load.await_turn(between(&mut rng, 1000, longest)).await;
        }
    }
    None
}

fn rare_shape(turn: usize, rng: &mut StdRng) -> Shape {
    let kind = rng.random_range(0..KINDS);
    let shapes = [
        Shape::NotedEvents { kind },
        Shape::FullJoin { kind },
        Shape::Exists,
        Shape::Tide { kind },
        Shape::NotIn { kind },
        Shape::Running { kind },
        Shape::Correlated,
        Shape::AboveTiers { kind },
        Shape::Subtotals,
        Shape::ExceptAll,
    ];
    shapes[turn % shapes.len()]
}

/// A query that reads all events, and never fails.
fn any_shape(load: &Load, rng: &mut StdRng) -> Shape {
    if rng.random() { choose_shape(rng, load.size.keys, true).0 } else { rare_shape(rng.random_range(0..100), rng) }
}

/// With none, a view starts on whatever index there is.
fn any_rate_limit(load: &Load, rng: &mut StdRng) -> Option<i64> {
    rng.random_bool(0.7).then(|| load.size.keys / rng.random_range(1..5))
}
