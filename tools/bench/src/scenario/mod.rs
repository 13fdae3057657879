//! Scenarios: the ways in which new views are created in a run.
//!
//! A scenario only gets its views built, and fails if it didn't bring about the hardship that it is named for. Loading,
//! measuring, checking and reporting are the same for all.

mod cold;
mod day;
mod disturbance;
mod faults;
mod hostile;
mod jam;
mod point_reads;
mod pressure;
mod scanners;
mod small;
mod steady;
mod trailing;
mod uncommitted;

use std::time::Duration;

use anyhow::Result;
use clap::builder::RangedU64ValueParser;
use futures::future::try_join_all;

use self::disturbance::Disturbance;
use self::faults::Fault;
use crate::run::{Built, Run};
use crate::upkeep::Upkeep;
use crate::workload::View;

/// What happens while the new views are built.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Nothing but the steady load
    Standard,
    /// First the load runs alone for --seconds, while barriers, commits, objects, memory and files are watched
    Steady,
    /// Forty different views arrive over --seconds, eight of them at once halfway. Nodes may fail or join meanwhile.
    /// Implies --health-checks
    WholeDay,
    /// One key of a standing view is read 1,000 times a second: for --seconds, and then during the backfills
    PointReads,
    /// Commits are held until --uncommitted changes wait; the views are then created, and scanned away from the owners
    UncommittedBefore,
    /// The same, but the changes pile up in the middle of the scans
    UncommittedMidScan,
    /// The load is 70% of the most that the cluster sustains. A view may be refused, and is then counted
    HeavyLoad,
    /// The same load for --seconds, and no new view. Give it the --capacity that `heavy-load` printed
    HeavyLoadControl,
    /// First the load is 150% of that for a minute, and then 70%: staleness must be under 5 s again within three minutes.
    /// It is measured from then on, for --seconds, with no new view
    Overload,
    /// The load jumps from 20% of that to 90% after ten seconds, and falls back after twenty more. A view may be
    /// refused here too
    LoadSteps,
    /// First, self-joins on hot keys are created, which must be refused or trail
    Hostile,
    /// First, a ready self-join gets 150,000 rows of one key, and a ready view gets a row whose expression runs away; each
    /// is dropped after --seconds
    Runaway,
    /// First, one row makes twenty ready views run away in the same epoch; they are dropped after --seconds
    ManyRunaways,
    /// First, a ready view becomes a hundred times dearer for each change, and is dropped after --seconds
    Dearer,
    /// First, one row is updated that a ready view joins with half of the largest table
    HotDimension,
    /// First, SELECTs that are larger than memory are run
    HugeReads,
    /// First, under all the load that the cluster takes, the first view is paused and dropped mid-scan, five times
    Jam,
    /// The views are built twice: the second time with --scanners workers added that are only for backfills
    Scanners,
    /// The views are built twice: the second time, each after all caches have been emptied
    ColdCache,
    /// First, a view over the table of carriers is created and dropped twenty times
    SmallTable,
    /// Each worker has 1 GiB, and must stay within 1.25
    SmallMemory,
    /// The store takes 100 ms for a request, and 2 s for one in a hundred
    SlowStore,
    /// All views are built at once, while each worker in turn is killed and comes back empty, --faults times
    KillWorker,
    /// The same, but the leader is killed, and a standby takes over
    KillLeader,
    /// The same, but each worker in turn falls silent, as when its machine is lost. Implies --health-checks
    SilentWorker,
    /// The same, but the leader falls silent
    SilentLeader,
    /// The same, but each worker in turn drains, and joins again
    JoinDrain,
    /// The load is half of the most that the cluster sustains. All views are built at once, through one --disturbance,
    /// after which the cluster is watched for --seconds. Implies --health-checks
    Disturbed,
}

/// The flags that shape a scenario.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Details {
    /// Create the new views all at once, instead of in turn
    // The eight views were ready in 6.50 to 6.92 s together, against 8.13 to 8.77 s in turn at `f26b46d`, though no
    // sooner at `fcbd6f1` (journal/past-runs.md). Off because the standard run times each view by itself. Turn it on to
    // measure backfills that compete. See journal/vectors.md.
    #[arg(long)]
    together: bool,
    /// How long the standing load runs alone, in the scenarios that watch it
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Take this many changes a second for the most that the cluster sustains, whatever is measured
    // Gives runs the same load, where a slower engine would get a lighter one; the gain was not measured. Off because a
    // capacity holds for one machine only. Give it to compare commits, or a run with its control. See
    // journal/five-seconds.md.
    #[arg(long, value_name = "N")]
    capacity: Option<u64>,
    /// How many changes pile up in the scenarios that hold commits
    #[arg(long, default_value_t = 7_500_000)]
    uncommitted: u64,
    /// How many times a node is killed or drained, in the scenarios that do so
    #[arg(long, default_value_t = 10, value_parser = RangedU64ValueParser::<usize>::new().range(1..))]
    faults: usize,
    /// What befalls the cluster in the scenario `disturbed`
    #[arg(long, value_enum, default_value_t = Disturbance::Kill)]
    pub(crate) disturbance: Disturbance,
    /// How many workers are added in the scenario `scanners`. They are like the others, but share the load's cores
    #[arg(long, default_value_t = 4)]
    scanners: usize,
    /// Give each new view this fixed limit, in rows a second
    // Makes a backfill long and steady: with 1,500,000, four samples in five had an ETA, where runs without had none.
    // Off because it would be the limit that is timed. Turn it on to check the ETA. See journal/busy-cluster.md.
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Have each new view keep its own copies, instead of sharing indexes
    // Makes every copy of a view scan, and so loads the cluster more: 64 views took 53.3 s (`5bfcb1d`), against 11.4 s
    // with sharing (`87d0964`; journal/past-runs.md). Off because users' views share. Turn it on, with --copies, to put
    // freshness under strain. See journal/busy-cluster.md.
    #[arg(long)]
    private: bool,
}

impl Scenario {
    pub(crate) fn needs_its_own_cluster(self) -> bool {
        matches!(
            self,
            Self::SmallMemory
                | Self::SlowStore
                | Self::KillWorker
                | Self::KillLeader
                | Self::SilentWorker
                | Self::SilentLeader
                | Self::JoinDrain
                | Self::Disturbed
                | Self::Scanners
                | Self::ColdCache
        )
    }

    /// Whether all that falls due follows from the flags, so that shards agree on it.
    pub(crate) fn keeps_its_rate(self) -> bool {
        !matches!(
            self,
            Self::UncommittedBefore
                | Self::UncommittedMidScan
                | Self::HeavyLoad
                | Self::HeavyLoadControl
                | Self::Overload
                | Self::LoadSteps
                | Self::Jam
                | Self::ColdCache
        )
    }

    /// The most staleness that a run may have: the promise, unless the scenario itself keeps changes from being committed.
    /// [`Self::Overload`] does so only before the measurement begins.
    pub(crate) fn max_staleness(self) -> Duration {
        match self {
            Self::UncommittedBefore
            | Self::UncommittedMidScan
            | Self::Jam
            | Self::ColdCache
            | Self::KillWorker
            | Self::KillLeader
            | Self::SilentWorker
            | Self::SilentLeader => Duration::MAX,
            _ => pressure::PROMISE,
        }
    }

    pub(crate) fn creates_views(self) -> bool {
        !matches!(self, Self::HeavyLoadControl | Self::Overload)
    }

    /// Sets the load that it starts with. Returns the cluster's capacity, if that matters.
    pub(crate) async fn prepare(self, run: &Run, details: &Details) -> Result<f64> {
        let share = match self {
            Self::HeavyLoad | Self::HeavyLoadControl | Self::Overload => 0.7,
            Self::Disturbed => 0.5,
            Self::LoadSteps => 0.2,
            _ => return Ok(f64::NAN),
        };
        // It is measured in any case, as that leaves the tables larger.
        let measured = pressure::capacity(run).await?;
        let capacity = details.capacity.map_or(measured, |given| given as f64);
        let rate = (capacity * share) as u64;
        run.load.set_rate(rate);
        if self == Self::Overload {
            pressure::overload(run, capacity, rate).await?;
        }
        Ok(capacity)
    }

    pub(crate) async fn play(
        self,
        run: &Run,
        views: &[View],
        details: &Details,
        rate: u64,
        capacity: f64,
    ) -> Result<Vec<Built>> {
        let limit = details.limit.map(|limit| format!("SET backfill_rate_limit = {limit};")).unwrap_or_default();
        let settings = limit + if details.private { "SET share_indexes = off" } else { "" };
        let create = async |views: &[View]| {
            if details.together {
                try_join_all(views.iter().map(|view| run.create(view, &settings))).await
            } else {
                in_turn(run, views, &settings).await
            }
        };
        let offer = pressure::offer(run, views, &settings, details.together);
        match self {
            Self::Standard | Self::SmallMemory | Self::SlowStore => {}
            Self::HeavyLoad => return offer.await,
            Self::Steady => {
                let upkeep =
                    Upkeep::during(&run.cluster, &run.load, steady::watch(run, Duration::from_secs(details.seconds)))
                        .await?;
                *run.upkeep.lock() = Some(upkeep);
            }
            Self::HeavyLoadControl | Self::Overload => {
                return steady::watch(run, Duration::from_secs(details.seconds)).await.map(|()| Vec::new());
            }
            Self::WholeDay => return day::play(run, views, Duration::from_secs(details.seconds)).await,
            Self::PointReads => {
                return point_reads::during(run, Duration::from_secs(details.seconds), create(views)).await;
            }
            Self::UncommittedBefore => return uncommitted::before(run, views, details.uncommitted).await,
            Self::UncommittedMidScan => return uncommitted::mid_scan(run, views, details.uncommitted).await,
            Self::LoadSteps => return pressure::in_steps(run, capacity, offer).await,
            Self::Jam => jam::brake(run, &views[0], rate).await?,
            Self::Scanners => return scanners::compare(run, views, details.together, details.scanners, create).await,
            Self::ColdCache => return cold::compare(run, views).await,
            Self::SmallTable => small::views(run).await?,
            Self::Hostile => hostile::views(run).await?,
            Self::Runaway => trailing::runaways(run, Duration::from_secs(details.seconds)).await?,
            Self::ManyRunaways => trailing::crowd(run, Duration::from_secs(details.seconds)).await?,
            Self::Dearer => trailing::dearer(run, rate, Duration::from_secs(details.seconds)).await?,
            Self::HotDimension => trailing::hot_dimension(run).await?,
            Self::HugeReads => hostile::reads(run).await?,
            Self::KillWorker => return faults::repeat(run, views, Fault::KillWorker, details.faults).await,
            Self::KillLeader => return faults::repeat(run, views, Fault::KillLeader, details.faults).await,
            Self::SilentWorker => return faults::repeat(run, views, Fault::SilenceWorker, details.faults).await,
            Self::SilentLeader => return faults::repeat(run, views, Fault::SilenceLeader, details.faults).await,
            Self::JoinDrain => return faults::repeat(run, views, Fault::Drain, details.faults).await,
            Self::Disturbed => {
                return details.disturbance.play(run, views, capacity, Duration::from_secs(details.seconds)).await;
            }
        }
        create(views).await
    }
}

async fn in_turn(run: &Run, views: impl IntoIterator<Item = &View>, settings: &str) -> Result<Vec<Built>> {
    let mut built = Vec::new();
    for view in views {
        let view = run.create(view, settings).await?;
        eprintln!("{} is ready after {:.2} s", view.view.name, view.took().as_secs_f64());
        built.push(view);
    }
    Ok(built)
}
