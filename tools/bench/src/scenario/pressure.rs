//! Backfills under a live load near the most that the cluster can take, which is measured first.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use tokio::time::sleep;

use crate::report::{seconds, thousands};
use crate::run::{Built, Run};
use crate::workload::View;

/// Long enough for flushes and compaction to take their share.
const SETTLING: Duration = Duration::from_secs(4);
const MEASURING: Duration = Duration::from_secs(10);
const BEFORE_THE_JUMP: Duration = Duration::from_secs(10);
const AT_THE_TOP: Duration = Duration::from_secs(20);
const OVERLOADED_FOR: Duration = Duration::from_secs(60);
const RECOVERED_WITHIN: Duration = Duration::from_secs(180);
/// The staleness that ready views are to stay within.
pub(super) const PROMISE: Duration = Duration::from_secs(5);
/// This many changes are kept waiting, so that the cluster is never idle.
const BACKLOG: u64 = 1_000_000;

/// The changes a second that the cluster takes when it is given all that it will. It has caught up afterwards.
pub(super) async fn capacity(run: &Run) -> Result<f64> {
    run.load.set_rate(0);
    saturate(run, SETTLING).await;
    let (began, before) = (Instant::now(), run.load.due());
    saturate(run, MEASURING).await;
    let capacity = (run.load.due() - before) as f64 / began.elapsed().as_secs_f64();
    println!("the cluster sustains at most {} changes a second", thousands(capacity as u64));
    run.catch_up().await?;
    Ok(capacity)
}

pub(super) async fn saturate(run: &Run, time: Duration) {
    let began = Instant::now();
    while began.elapsed() < time {
        let sent = run.load.sent();
        run.load.burst(BACKLOG.saturating_sub(run.load.due() - sent)).await;
    }
}

/// Offers 150% of `capacity` for a minute, and then `rate`. Returns once staleness has been within the promise for a while.
pub(super) async fn overload(run: &Run, capacity: f64, rate: u64) -> Result<()> {
    run.load.set_rate((capacity * 1.5) as u64);
    sleep(OVERLOADED_FOR).await;
    run.load.set_rate(rate);
    let eased = Instant::now();
    ensure!(run.staleness_now() > PROMISE, "the overload didn't leave the cluster behind");
    let mut last_late = eased;
    while last_late.elapsed() < 2 * PROMISE {
        let since = Instant::now();
        sleep(Duration::from_secs(1)).await;
        let staleness = run.staleness_during(since..Instant::now()).max;
        if staleness > PROMISE {
            last_late = Instant::now();
            if last_late - eased > RECOVERED_WITHIN {
                run.judge_time(false, format!("{RECOVERED_WITHIN:?} after the overload, staleness is {staleness:.1?}"));
                return Ok(());
            }
        }
    }
    let most = run.staleness_during(eased..last_late).max;
    println!("overload_staleness_max_s={} recovered_after_s={}", seconds(most), seconds(last_late - eased));
    Ok(())
}

/// Creates the views, `together` or in turn, and returns those that were built. Under such a load the cluster may refuse
/// any of them. One that reads a refused view can't be built either, and counts as refused too.
pub(super) async fn offer(run: &Run, views: &[View], settings: &str, together: bool) -> Result<Vec<Built>> {
    let is_refused = |name: &str| run.refused.lock().contains(name);
    let create = |view| run.create(view, settings);
    let mut built = Vec::new();
    for group in views.chunks(if together { views.len() } else { 1 }) {
        for (view, outcome) in group.iter().zip(join_all(group.iter().map(create)).await) {
            match outcome {
                Ok(it) => {
                    eprintln!("{} is ready after {} s", view.name, seconds(it.took()));
                    built.push(it);
                }
                Err(error) if is_refused(&view.name) || view.upstream.is_some_and(is_refused) => {
                    println!("{} is not built: {}", view.name, error.root_cause());
                    run.refused.lock().insert(view.name.clone());
                }
                Err(error) => return Err(error),
            }
        }
    }
    Ok(built)
}

/// Does `work` while the load goes from 20% of `capacity` to 90%, and back.
pub(super) async fn in_steps<T>(run: &Run, capacity: f64, work: impl Future<Output = Result<T>>) -> Result<T> {
    let began = Instant::now();
    let steps = async {
        for (after, share) in [(BEFORE_THE_JUMP, 0.9), (AT_THE_TOP, 0.2)] {
            sleep(after).await;
            eprintln!("the load goes to {:.0}%", share * 100.0);
            run.load.set_rate((capacity * share) as u64);
        }
        Ok(())
    };
    let work = async {
        let outcome = work.await?;
        ensure!(began.elapsed() > BEFORE_THE_JUMP, "the backfills ended before the load jumped: use more rows");
        Ok(outcome)
    };
    Ok(tokio::try_join!(steps, work)?.1)
}
