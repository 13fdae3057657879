//! The same views, built without workers that are only for backfills, and then with them.

use std::time::Instant;

use anyhow::{Context, Result};

use crate::cluster::until;
use crate::report::seconds;
use crate::run::{Built, Run};
use crate::workload::View;

/// The scanners come with empty caches, and are gone again before the views are checked.
pub(super) async fn compare(
    run: &Run,
    views: &[View],
    count: usize,
    create: impl AsyncFn() -> Result<Vec<Built>>,
) -> Result<Vec<Built>> {
    let processes = run.cluster.processes().context("this scenario needs a cluster of its own")?;
    let began = Instant::now();
    create().await?;
    let without = began.elapsed();
    run.check_and_drop(views).await?;

    let names: Vec<_> = (0..count).map(|number| format!("scanner-{number}")).collect();
    names.iter().try_for_each(|name| processes.add_scanner(name))?;
    let listing = "SELECT name FROM seamline.nodes WHERE state = 'backfill-only'";
    until("the scanners have joined", async || Ok(run.cluster.query(listing).await?.len() == count)).await?;
    let began = Instant::now();
    let built = create().await?;
    let with = began.elapsed();
    for name in &names {
        processes.stop(name, libc::SIGTERM).await?;
    }
    let speed_up = without.div_duration_f64(with);
    println!("scanners={count} without_s={} with_s={} speed_up={speed_up:.2}", seconds(without), seconds(with));
    Ok(built)
}
