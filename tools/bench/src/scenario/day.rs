//! A day's new views, which arrive on a fixed schedule whether or not the earlier ones are ready.
//!
//! The scenario injects no faults, as only the operator can destroy a machine. It says when the burst of views begins,
//! which is the time for them, and each creation survives the loss of the worker or the leader that it went through.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{try_join, try_join_all};
use tokio::time::{sleep, sleep_until};
use tokio_postgres::error::SqlState;

use super::steady;
use crate::cluster::{state, text};
use crate::report::seconds;
use crate::run::{Built, Run};
use crate::workload::View;

/// How many views arrive together, halfway through the run.
const BURST: usize = 8;
/// How often a view's state is asked for, which is the resolution of its time to ready.
const POLL: Duration = Duration::from_millis(200);

/// Creates the views over `time`, and returns once that has passed and each is ready or refused.
pub(super) async fn play(run: &Run, views: &[View], time: Duration) -> Result<Vec<Built>> {
    let (began, slots) = (Instant::now(), views.len() - BURST + 1);
    let burst_slot = slots / 2;
    let creations = views.iter().enumerate().map(async |(number, view)| {
        let slot = number.min(burst_slot) + number.saturating_sub(burst_slot + BURST - 1);
        sleep_until((began + time.mul_f64(slot as f64 / slots as f64)).into()).await;
        if number == burst_slot {
            eprintln!("the burst of {BURST} views begins, {} s into the run", began.elapsed().as_secs());
        }
        let built = create(run, view, run.cluster.workers() / 2 + number)
            .await
            .with_context(|| format!("creating {}", view.name))?;
        built.iter().for_each(|built| eprintln!("{} is ready after {} s", view.name, seconds(built.took())));
        anyhow::Ok(built)
    });
    let (built, ()) = try_join(try_join_all(creations), steady::watch(run, time)).await?;
    let built = Vec::from_iter(built.into_iter().flatten());
    ensure!(!built.is_empty(), "all views were refused");

    let mut times = Vec::from_iter(built.iter().map(Built::took));
    times.sort();
    println!("ready_median_s={} ready_max_s={}", seconds(times[times.len() / 2]), seconds(times[times.len() - 1]));
    Ok(built)
}

/// Creates a view through a worker, in the background, and waits until a row of it has been read. One that fails counts as refused.
async fn create(run: &Run, view: &View, worker: usize) -> Result<Option<Built>> {
    let (sent, name) = (Instant::now(), &view.name);
    let statement = format!("SET background_ddl = true; {}", view.sql.replacen("VIEW", "VIEW IF NOT EXISTS", 1));
    let poll = format!("SELECT state, error FROM seamline.views WHERE name = '{name}'");
    let is_in_doubt = |error: &_| state(error) == Some(&SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN);
    loop {
        match run.cluster.query_on(worker, &poll).await?.first() {
            None => match run.cluster.query_on(worker, &statement).await {
                Err(error) if !is_in_doubt(&error) => return Err(error),
                _ => continue,
            },
            Some(row) if text(row, 0)? == "ready" => break,
            Some(row) if text(row, 0)? == "failed" => {
                eprintln!("{name} has failed: {}", text(row, 1)?);
                run.refused.lock().insert(name.clone());
                return Ok(None);
            }
            Some(_) => sleep(POLL).await,
        }
    }
    run.cluster.query_on(worker, &format!("SELECT * FROM {name} LIMIT 1")).await?;
    Ok(Some(Built { view: view.clone(), span: sent..Instant::now() }))
}
