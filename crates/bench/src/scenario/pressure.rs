//! Backfills under a live load near the most that the cluster can take, which is measured first.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep;

use crate::report::thousands;
use crate::run::Run;

/// Until the buffers on the way are full.
const SETTLING: Duration = Duration::from_secs(4);
/// A cluster may start out faster than it can go on, as its runs are few and its compactions not yet due.
const WINDOW: Duration = Duration::from_secs(10);
const WINDOWS: usize = 6;
const BEFORE_THE_JUMP: Duration = Duration::from_secs(10);
const AT_THE_TOP: Duration = Duration::from_secs(20);
/// This many changes are kept waiting, so that the cluster is never idle.
const BACKLOG: u64 = 1_000_000;

/// The changes a second that the cluster takes in a minute, when it is given all that it will. It has caught up afterwards.
///
/// It is the mean, as the worst stretch would give a cluster that stumbles an easier test.
pub(super) async fn capacity(run: &Run) -> Result<f64> {
    run.load.set_rate(0);
    saturate(run, SETTLING).await;
    let mut rates = Vec::new();
    for _ in 0..WINDOWS {
        let (began, before) = (Instant::now(), run.load.due());
        saturate(run, WINDOW).await;
        rates.push(((run.load.due() - before) as f64 / began.elapsed().as_secs_f64()) as u64);
    }
    let capacity = rates.iter().sum::<u64>() / WINDOWS as u64;
    let rates = Vec::from_iter(rates.into_iter().map(thousands));
    println!("the cluster sustains {} changes a second: the mean of {}", thousands(capacity), rates.join("; "));
    run.catch_up().await?;
    Ok(capacity as f64)
}

pub(super) async fn saturate(run: &Run, time: Duration) {
    let began = Instant::now();
    while began.elapsed() < time {
        let sent = run.load.sent();
        run.load.burst(BACKLOG.saturating_sub(run.load.due() - sent)).await;
    }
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
