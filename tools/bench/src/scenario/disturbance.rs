//! One thing befalls the machines of a cluster at half of its capacity, in the middle of the backfills.
//!
//! The scans are slowed to last until then. The run fails if a view does, or if any ended too early to be disturbed.
//! It also fails unless the cluster has *settled* a minute after the disturbance: all views are fresh, and every worker has its share.

use std::cell::Cell;
use std::collections::BTreeMap;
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
/// How long after the disturbance has ended the cluster may be unsettled, and for how long it must then stay settled.
const SETTLES_WITHIN: Duration = Duration::from_secs(60);
const SETTLED_FOR: Duration = Duration::from_secs(10);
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
        let (took, are_ready) = (began.elapsed(), Cell::new(false));
        let finish = async {
            drill.watch(aftermath).await?;
            println!(
                "disturbed_for_s={} staleness_before_s={} staleness_disturbed_s={} rescanned_s={}",
                seconds(took),
                seconds(run.staleness_during(created..began).max),
                seconds(run.staleness_during(began..Instant::now()).max),
                seconds(drill.setback_since(began).1),
            );
            for View { name, .. } in views {
                run.cluster.query(&format!("ALTER MATERIALIZED VIEW {name} SET backfill_rate_limit = DEFAULT")).await?;
            }
            drill.await_ready(views, created).await.inspect(|_| are_ready.set(true))
        };
        let (built, settled_after) = tokio::try_join!(finish, await_settling(run, &are_ready))?;
        println!("settled_after_s={}", seconds(settled_after));
        Ok(built)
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

/// Watches the cluster from the end of a disturbance, until it stays settled and the new views `are_ready`. Returns how long it
/// was unsettled.
async fn await_settling(run: &Run, are_ready: &Cell<bool>) -> Result<Duration> {
    let (ended, mut unsettled_for) = (Instant::now(), Duration::ZERO);
    while !are_ready.get() || ended.elapsed() < unsettled_for + SETTLED_FOR {
        let since = Instant::now();
        sleep(Duration::from_millis(500)).await;
        let short = short_of_their_share(run).await?;
        let staleness = run.staleness_during(since..Instant::now()).max;
        if staleness > PROMISE || !short.is_empty() {
            unsettled_for = ended.elapsed();
            ensure!(
                unsettled_for <= SETTLES_WITHIN,
                "{unsettled_for:.0?} after the disturbance, staleness is {staleness:.1?}, and the workers that lack their share are {short:?}"
            );
        }
    }
    Ok(unsettled_for)
}

/// The workers that are running, and have under three quarters of an equal share of the partitions.
async fn short_of_their_share(run: &Run) -> Result<Vec<String>> {
    let mut shares = BTreeMap::new();
    for node in run.cluster.query("SELECT name, partitions FROM seamline.nodes WHERE partitions > 0").await? {
        shares.insert(text(&node, 0)?.to_owned(), text(&node, 1)?.parse::<usize>()?);
    }
    let mut workers = run.cluster.processes().map(Processes::workers).unwrap_or_default();
    let equal_share = shares.values().sum::<usize>() / workers.len().max(1);
    workers.retain(|name| shares.get(name).is_none_or(|&share| 4 * share < 3 * equal_share));
    Ok(workers)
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
