//! One thing befalls the machines of a cluster at half of its capacity, in the middle of the backfills.
//!
//! The scans are slowed to last until then. The run fails if a view does, or if any ended too early to be disturbed.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::time::sleep;

use super::faults::Drill;
use super::pressure::PROMISE;
use crate::cluster::{Node, Processes, text, until};
use crate::report::seconds;
use crate::run::{Built, Run};
use crate::workload::{Table, View};

/// How long the backfills run undisturbed.
const LEAD: Duration = Duration::from_secs(12);
/// How many seconds a scan of the largest table is slowed to take.
const SCAN_SECONDS: u64 = 40;
/// A slow worker is stopped for a part of each period of this length.
const SLOW_PERIOD: Duration = Duration::from_millis(200);
const SLOW_FOR: Duration = Duration::from_secs(45);
const ZONES: usize = 3;

/// What befalls the cluster.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub(crate) enum Disturbance {
    /// Nothing, as a control
    None,
    /// A worker is killed
    Kill,
    /// Two neighbours on the ring are killed, so some partitions lose their second homes too
    KillNeighbours,
    /// The leader is killed
    KillLeader,
    /// A worker hangs, with its connections open
    Silence,
    /// The leader does
    SilenceLeader,
    /// All workers in one zone of three are killed
    KillZone,
    /// A worker runs at half speed for 45 s
    HalfSpeed,
    /// A worker runs at a fifth of its speed for 45 s
    FifthSpeed,
    /// A worker joins, with an empty cache. The load is less by that worker's part
    Join,
    /// A worker drains
    Drain,
    /// Each worker in turn drains, and starts again on its cache
    RollingRestart,
    /// All workers are killed, and start again with empty caches
    ColdRestart,
}

impl Disturbance {
    /// What it needs of `seamline up`.
    pub(crate) fn up_flags(self) -> impl Iterator<Item = String> {
        let zones = (self == Self::KillZone).then(|| format!("--zones={ZONES}"));
        ["--coordinators=2".into(), "--second-homes=on".into()].into_iter().chain(zones)
    }

    /// Builds the `views` through the disturbance, after which the cluster is watched for the `aftermath`.
    pub(super) async fn play(
        self,
        run: &Run,
        views: &[View],
        capacity: f64,
        aftermath: Duration,
    ) -> Result<Vec<Built>> {
        let processes = run.cluster.processes().context("this scenario needs a cluster of its own")?;
        let workers = Vec::from_iter((0..run.cluster.workers()).map(|number| format!("worker-{number}")));
        ensure!(workers.len() >= ZONES, "this scenario takes {ZONES} workers at least");
        let mut joiner = None;
        if self == Self::Join {
            run.load.set_rate((capacity / 2.0 * (1.0 - 1.0 / workers.len() as f64)) as u64);
            joiner = Some(processes.stop(&workers[2], libc::SIGTERM).await?);
        }

        let (mut drill, created) = (Drill::new(run, processes), Instant::now());
        let limit = run.workload.history(Table::Tracking).div_ceil(SCAN_SECONDS);
        for view in views {
            let settings = format!("SET background_ddl = true; SET backfill_rate_limit = {limit}");
            run.cluster.query(&format!("{settings}; {}", view.sql)).await?;
        }
        drill.watch(LEAD).await?;
        ensure!(drill.is_building(views), "the backfills ended before the disturbance: choose other --views");

        let began = Instant::now();
        drill.during(self.inflict(run, processes, &workers, joiner)).await?;
        let took = began.elapsed();
        drill.watch(aftermath).await?;
        let staleness_from = |second| run.staleness_during(began + Duration::from_secs(second)..Instant::now()).max;
        let fresh_after = (0..began.elapsed().as_secs()).find(|&second| staleness_from(second) <= PROMISE);
        println!(
            "disturbed_for_s={} staleness_before_s={} staleness_disturbed_s={} fresh_after_s={} rescanned_s={}",
            seconds(took),
            seconds(run.staleness_during(created..began).max),
            seconds(staleness_from(0)),
            fresh_after.map_or("never".into(), |second| second.to_string()),
            seconds(drill.setback_since(began).1),
        );

        for View { name, .. } in views {
            run.cluster.query(&format!("ALTER MATERIALIZED VIEW {name} SET backfill_rate_limit = DEFAULT")).await?;
        }
        drill.await_ready(views, created).await
    }

    async fn inflict(self, run: &Run, processes: &Processes, workers: &[String], joiner: Option<Node>) -> Result<()> {
        let kill =
            async |names: Vec<&String>| try_join_all(names.iter().map(|it| processes.stop(it, libc::SIGKILL))).await;
        let all_are_active = async || {
            let active = "SELECT 1 FROM seamline.nodes WHERE role = 'worker' AND state = 'active'";
            until("all workers are active", async || Ok(run.cluster.query(active).await?.len() == workers.len())).await
        };
        match self {
            Self::None => Ok(()),
            Self::Kill => kill(vec![&workers[2]]).await.map(drop),
            Self::KillNeighbours => kill(vec![&workers[0], &workers[1]]).await.map(drop),
            Self::KillZone => kill(workers[2..].iter().step_by(ZONES).collect()).await.map(drop),
            Self::KillLeader => processes.stop(&leader(run).await?, libc::SIGKILL).await.map(drop),
            Self::Silence => hang(processes, &workers[2]).await,
            Self::SilenceLeader => hang(processes, &leader(run).await?).await,
            Self::HalfSpeed => slow_down(processes, &workers[2], 2).await,
            Self::FifthSpeed => slow_down(processes, &workers[2], 5).await,
            Self::Join => {
                processes.start(joiner.expect("a worker has left for this"))?;
                all_are_active().await
            }
            Self::Drain => processes.stop(&workers[2], libc::SIGTERM).await.map(drop),
            Self::RollingRestart => {
                for name in workers {
                    processes.resume(processes.stop(name, libc::SIGTERM).await?)?;
                    all_are_active().await?;
                }
                Ok(())
            }
            Self::ColdRestart => {
                kill(workers.iter().collect()).await?.into_iter().try_for_each(|node| processes.start(node))?;
                all_are_active().await
            }
        }
    }
}

async fn leader(run: &Run) -> Result<String> {
    let leaders = run.cluster.query("SELECT name FROM seamline.nodes WHERE is_leader").await?;
    Ok(text(leaders.first().context("no leader")?, 0)?.to_owned())
}

/// Freezes a node, and kills it once the cluster has long done without it.
async fn hang(processes: &Processes, name: &str) -> Result<()> {
    processes.silence(name)?;
    sleep(3 * PROMISE).await;
    processes.stop(name, libc::SIGKILL).await.map(drop)
}

/// Lets a worker run for only one part in so many of the time, for [`SLOW_FOR`].
async fn slow_down(processes: &Processes, name: &str, parts: u32) -> Result<()> {
    let began = Instant::now();
    while began.elapsed() < SLOW_FOR {
        processes.silence(name)?;
        sleep(SLOW_PERIOD - SLOW_PERIOD / parts).await;
        processes.wake(name)?;
        sleep(SLOW_PERIOD / parts).await;
    }
    Ok(())
}
