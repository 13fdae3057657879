//! The same views, built from warm caches, and then each from empty ones.
//!
//! The load's updates look rows up all over the tables, and one change to a carrier has broadcast joins scan them, which would fill
//! the caches within a second. So it stops for each restart, and goes on at the moment that the view is created.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::in_turn;
use crate::cluster::{Processes, text, until};
use crate::report::seconds;
use crate::run::{Built, Run};
use crate::workload::View;

pub(super) async fn compare(run: &Run, views: &[View]) -> Result<Vec<Built>> {
    let processes = run.cluster.processes().context("this scenario needs a cluster of its own")?;
    let warm: Duration = in_turn(run, views, "").await?.iter().map(Built::took).sum();
    run.check_and_drop(views).await?;

    let (warm_bytes, mut built) = (processes.cached_bytes()?, Vec::new());
    for view in views {
        run.load.set_paused(true);
        run.catch_up().await?;
        restart_workers(run, processes).await?;
        let bytes = processes.cached_bytes()?;
        ensure!(bytes < warm_bytes / 10, "the caches already hold {bytes} bytes of {warm_bytes}: use more --rows");
        run.load.set_paused(false);
        built.extend(in_turn(run, [view], "").await?);
    }
    let cold: Duration = built.iter().map(Built::took).sum();
    println!("warm_s={} cold_s={} ratio={:.2}", seconds(warm), seconds(cold), cold.div_duration_f64(warm));
    Ok(built)
}

/// They all come back with empty folders.
async fn restart_workers(run: &Run, processes: &Processes) -> Result<()> {
    let listing = "SELECT name FROM seamline.nodes WHERE role = 'worker' AND state = 'active' AND partitions > 0";
    let mut nodes = Vec::new();
    for worker in run.cluster.query(listing).await? {
        nodes.push(processes.stop(text(&worker, 0)?, libc::SIGKILL).await?);
    }
    let count = nodes.len();
    nodes.into_iter().try_for_each(|node| processes.start(node))?;
    until("the workers are back", async || Ok(run.cluster.query(listing).await?.len() == count)).await?;
    run.cluster.query("FLUSH").await.map(drop)
}
