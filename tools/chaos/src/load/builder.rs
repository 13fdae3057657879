//! A builder creates views, lets them be read, and drops them, slowly enough that a backfill is nearly always running.
//!
//! A `CREATE` is sent once and its name never used again, so one whose outcome is unknown can't be mistaken for another.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::session::Session;
use super::{Load, RETRY, between, rest};
use crate::history::{Outcome, Statement};
use crate::model::{ACCOUNTS, KINDS, Shape, ViewId};

/// A `patient` builder's backfills are long enough to show more than 10 s of repeated work, and are left to finish.
pub async fn run(load: Arc<Load>, patient: bool, mut rng: StdRng) {
    while rest(&load.stop, between(&mut rng, 100, 1000)).await {
        let (shape, rows) = choose_shape(&mut rng, load.size.keys, patient);
        let seconds = if patient { rng.random_range(20..30) } else { rng.random_range(1..10) };
        let view = load.name_view();
        let mut family = vec![view];
        if create(&load, view, shape, Some(rows / seconds), &mut rng).await {
            // A view on it, queued if it is unfinished, and sometimes a view on that.
            while family.len() < 3 && rng.random_bool(0.4) && rest(&load.stop, between(&mut rng, 0, 3000)).await {
                let (of, child) = (family[family.len() - 1], load.name_view());
                family.push(child);
                let shape = if rng.random() { Shape::Rollup { of } } else { Shape::Rejoin { of } };
                if !create(&load, child, shape, Some(rng.random_range(100..1000)), &mut rng).await {
                    break;
                }
            }
            if patient || rng.random_bool(0.8) {
                await_ready(&load, family[family.len() - 1], &mut rng).await;
            }
            rest(&load.stop, between(&mut rng, 1000, 5000)).await;
        }
        // With no limit, a twin starts on any index that the first has built. It must outlive the first unharmed.
        let twin = (!patient && rng.random_bool(0.3)).then(|| load.name_view());
        if let Some(twin) = twin {
            create(&load, twin, shape, None, &mut rng).await;
        }
        drop_family(&load, &family, &mut rng).await;
        if let Some(twin) = twin {
            rest(&load.stop, between(&mut rng, 500, 2500)).await;
            drop_family(&load, &[twin], &mut rng).await;
        }
    }
}

/// Drops the first view, and with it the others.
pub async fn drop_family(load: &Load, family: &[ViewId], rng: &mut StdRng) {
    while rest(&load.stop, RETRY).await {
        let drop = Statement::Drop { view: family[0] };
        if Session::new(load, &load.any_worker(rng)).write(drop).await == Some(Outcome::Ok) {
            load.views.lock().retain(|view| !family.contains(view));
            break;
        }
    }
}

/// A query, and about how many rows its backfill scans.
pub fn choose_shape(rng: &mut StdRng, keys: i64, large: bool) -> (Shape, i64) {
    let kind = rng.random_range(0..KINDS);
    let shapes = [
        (Shape::Filter { kind }, keys),
        (Shape::Totals, keys),
        (Shape::Extremes, keys),
        (Shape::GrandTotal, keys),
        (Shape::Distinct, keys),
        (Shape::DistinctCounts, keys),
        (Shape::Join { kind }, keys),
        (Shape::LeftJoinTotals, keys),
        (Shape::Union { kind }, keys),
        (Shape::Top, keys),
        (Shape::Ledger, 4000),
        (Shape::LeftJoinNotes, 2 * ACCOUNTS),
        (Shape::Fragile, ACCOUNTS),
    ];
    *shapes[..if large { 10 } else { shapes.len() }].choose(rng).expect("there are shapes")
}

/// Whether the view is known to exist afterwards.
pub async fn create(load: &Load, view: ViewId, shape: Shape, rate_limit: Option<i64>, rng: &mut StdRng) -> bool {
    let (background, elsewhere) = (rng.random_bool(0.6), rng.random_bool(0.4));
    let create = Statement::Create { view, shape, rate_limit, background, elsewhere };
    match Session::new(load, &load.any_worker(rng)).write(create).await {
        Some(Outcome::Ok) => true,
        Some(outcome) if !outcome.is_refusal() => state(load, view, rng).await.is_some(),
        _ => false,
    }
}

/// Whether the view became ready.
pub async fn await_ready(load: &Load, view: ViewId, rng: &mut StdRng) -> bool {
    loop {
        match state(load, view, rng).await.as_deref() {
            Some("queued" | "backfilling") => {}
            state => return state == Some("ready"),
        }
    }
}

/// The view's state, once some worker answers; `None` if it is not listed, or the run is ending.
async fn state(load: &Load, view: ViewId, rng: &mut StdRng) -> Option<String> {
    while rest(&load.stop, Duration::from_millis(400)).await {
        if let Some(listed) = Session::new(load, &load.any_worker(rng)).list().await {
            return listed.into_iter().find(|row| row.view == view).map(|row| row.state);
        }
    }
    None
}
