//! The same views, built without workers that are only for backfills, and then with them.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::cluster::{Processes, until};
use crate::report::seconds;
use crate::run::{Built, Run};
use crate::workload::View;

/// For how long the processor time of the live load alone is measured.
const BASELINE_TIME: Duration = Duration::from_secs(2);

/// What some stretch of time has cost, in seconds.
#[derive(Clone, Copy)]
struct Cost {
    wall: f64,
    /// The processor time of all nodes but the scanners.
    owners: f64,
    scanners: f64,
}

impl Cost {
    async fn of<T>(processes: &Processes, scanners: &[String], work: impl Future<Output = T>) -> Result<(Self, T)> {
        let clocks = || -> Result<_> {
            let of = |wanted| processes.processor_time_of(|name| scanners.iter().any(|it| it == name) == wanted);
            Ok((Instant::now(), of(false)?, of(true)?))
        };
        let (before, outcome, after) = (clocks()?, work.await, clocks()?);
        let [wall, owners, scanners] =
            [after.0 - before.0, after.1 - before.1, after.2 - before.2].map(|it| it.as_secs_f64());
        Ok((Self { wall, owners, scanners }, outcome))
    }
}

/// Creates each `batch` of views in turn. Its cost leaves out what the live load took of the owners before the first.
async fn build(
    processes: &Processes,
    scanners: &[String],
    batches: &[&[View]],
    create: &impl AsyncFn(&[View]) -> Result<Vec<Built>>,
) -> Result<(Vec<Cost>, Vec<Built>)> {
    let (baseline, ()) = Cost::of(processes, scanners, tokio::time::sleep(BASELINE_TIME)).await?;
    let (mut costs, mut all) = (Vec::new(), Vec::new());
    for batch in batches {
        let (cost, built) = Cost::of(processes, scanners, create(batch)).await?;
        costs.push(Cost { owners: (cost.owners - baseline.owners / baseline.wall * cost.wall).max(0.0), ..cost });
        all.extend(built?);
    }
    Ok((costs, all))
}

/// The scanners come with empty caches, and are gone again before the views are checked.
pub(super) async fn compare(
    run: &Run,
    views: &[View],
    together: bool,
    count: usize,
    create: impl AsyncFn(&[View]) -> Result<Vec<Built>>,
) -> Result<Vec<Built>> {
    let processes = run.cluster.processes().context("this scenario needs a cluster of its own")?;
    let batches = if together { vec![views] } else { views.chunks(1).collect() };
    let (without, _) = build(processes, &[], &batches, &create).await?;
    run.check_and_drop(views).await?;

    let names: Vec<_> = (0..count).map(|number| format!("scanner-{number}")).collect();
    names.iter().try_for_each(|name| processes.add_scanner(name))?;
    let listing = "SELECT name FROM seamline.nodes WHERE state = 'backfill-only'";
    until("the scanners have joined", async || Ok(run.cluster.query(listing).await?.len() == count)).await?;
    let (with, built) = build(processes, &names, &batches, &create).await?;
    for name in &names {
        processes.stop(name, libc::SIGTERM).await?;
    }
    for ((batch, without), with) in batches.iter().zip(&without).zip(&with) {
        let (name, share) =
            (if together { "all" } else { &batch[0].name }, with.owners / (with.owners + with.scanners));
        print!("view={name} without_s={:.2} with_s={:.2} ", without.wall, with.wall);
        print!("cpu_without_s={:.1} cpu_owners_s={:.1} ", without.owners, with.owners);
        println!("cpu_scanners_s={:.1} owners_share={share:.2}", with.scanners);
    }
    let [without, with] = [without, with].map(|costs| Duration::from_secs_f64(costs.iter().map(|it| it.wall).sum()));
    let speed_up = without.div_duration_f64(with);
    println!("scanners={count} without_s={} with_s={} speed_up={speed_up:.2}", seconds(without), seconds(with));
    Ok(built)
}
