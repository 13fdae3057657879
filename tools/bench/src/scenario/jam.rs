//! Pauses and drops a view in the midst of its scan, while the cluster is given all the changes that it will take.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;

use super::pressure::saturate;
use crate::cluster::{text, until};
use crate::report::seconds;
use crate::run::Run;
use crate::workload::View;

const ROUNDS: usize = 5;
/// For the jam to build up, and after a pause, for any late scan to show.
const SETTLING: Duration = Duration::from_secs(3);
/// How soon after a jam a scan that only the jam held back moves again.
const RELEASED_WITHIN: Duration = Duration::from_secs(5);
/// How soon a pause or a drop must have stopped the scan, and have been answered.
const STOPS_WITHIN: Duration = Duration::from_secs(2);
const SAMPLE_EVERY: Duration = Duration::from_millis(20);

/// The time from sending a statement until the scan last moved, and until the answer, which takes a commit.
type Delays = [Duration; 2];

/// Times both, over and over. The cluster has caught up afterwards.
pub(super) async fn brake(run: &Run, view: &View, rate: u64) -> Result<()> {
    run.load.set_rate(0);
    let (mut all, name) = (Vec::new(), &view.name);
    let set_limit = |limit| format!("ALTER MATERIALIZED VIEW {name} SET backfill_rate_limit = {limit}");
    for _ in 0..ROUNDS {
        let pause = in_a_jam(run, async {
            run.cluster.query(&format!("SET background_ddl = true; {}", view.sql)).await?;
            interrupt(run, name, &set_limit("0")).await
        });
        let pause = pause.await?;
        check_stays_paused(run, name).await?;
        let drop = in_a_jam(run, async {
            run.cluster.query(&set_limit("DEFAULT")).await?;
            interrupt(run, name, &format!("DROP MATERIALIZED VIEW {name}")).await
        });
        let delays = [pause, drop.await?].concat();
        let [paused, pause, dropped, drop] = [0, 1, 2, 3].map(|at| seconds(delays[at]));
        println!("pause: scans stop after {paused} s, answered after {pause} s; drop: {dropped} s and {drop} s");
        all.push(delays);
    }
    let [paused, pause, dropped, drop] =
        [0, 1, 2, 3].map(|at| seconds(all.iter().map(|delays| delays[at]).max().unwrap_or_default()));
    println!("pause_max_s={paused} pause_answer_max_s={pause} drop_max_s={dropped} drop_answer_max_s={drop}");
    let slowest = all.iter().flatten().copied().max().unwrap_or_default();
    run.judge_time(
        slowest <= STOPS_WITHIN,
        format!("a pause or a drop took {slowest:.2?} to stop its scan, or to be answered"),
    );
    run.load.set_rate(rate);
    run.catch_up().await
}

/// Saturates the cluster, and does `work` once the jam has built up.
async fn in_a_jam<T>(run: &Run, work: impl Future<Output = T>) -> T {
    let work = async {
        sleep(SETTLING).await;
        work.await
    };
    tokio::select! {
        () = saturate(run, Duration::MAX) => unreachable!("it has no end"),
        outcome = work => outcome,
    }
}

/// A jam can hold a scan back by itself. So a pause has shown its effect only if the scan stands still without one.
async fn check_stays_paused(run: &Run, name: &str) -> Result<()> {
    let before = scanned(run, name).await?;
    run.catch_up().await?;
    sleep(RELEASED_WITHIN).await;
    ensure!(scanned(run, name).await? == before, "{name} is paused, but its scan went on after the jam");
    Ok(())
}

/// Sends `sql` once the view's scan is seen to move, or to be held back by the jam, and goes on watching that.
async fn interrupt(run: &Run, name: &str, sql: &str) -> Result<Delays> {
    let (first, watched) = (scanned(run, name).await?, format!("{name} has scanned"));
    let held_back = format!("SELECT 1 FROM seamline.views WHERE name = '{name}' AND throttled_by = 'live load'");
    until(&watched, async || Ok(scanned(run, name).await? > first || !run.cluster.query(&held_back).await?.is_empty()))
        .await?;
    let mut last = scanned(run, name).await?;
    let (sent, mut moved) = (Instant::now(), Duration::ZERO);
    let watch = async {
        loop {
            let now = scanned(run, name).await?;
            if now > last {
                (last, moved) = (now, sent.elapsed());
            }
            sleep(SAMPLE_EVERY).await;
        }
    };
    let statement = async {
        let answered = run.cluster.query(sql).await.map(|_| sent.elapsed());
        sleep(SETTLING).await;
        answered
    };
    let answered = tokio::select! {
        failure = watch => failure,
        answered = statement => answered,
    }?;
    Ok([moved, answered])
}

/// The rows that the view has scanned, as the workers themselves say, or 0 once it is gone.
async fn scanned(run: &Run, name: &str) -> Result<u64> {
    let scans = format!("SELECT sum(rows_scanned) FROM seamline.backfill_partitions WHERE view_name = '{name}'");
    let sql = format!("SELECT coalesce(({scans}), 0), state, error FROM seamline.views WHERE name = '{name}'");
    let rows = run.cluster.query(&sql).await?;
    let Some(row) = rows.first() else { return Ok(0) };
    let state = text(row, 1)?;
    ensure!(state != "ready", "{name} was ready too soon: use more rows");
    ensure!(state != "failed", "{name} has failed: {}", text(row, 2)?);
    text(row, 0)?.parse().context("rows_scanned")
}
