//! `seamline chaos`: breaks a cluster under load, records what its clients see, and judges the record.
//!
//! It was written from the documents, not from the code, and reaches the cluster only as any user can: SQL, Flight,
//! `cluster.json` and signals. `docs/internals/chaos.md` lists what it checks.
//!
//! The `load` and the `nemesis` write a `history`. The `check` is a pure function of that history and of the `model`.

mod check;
mod feeds;
mod history;
mod load;
mod model;
mod nemesis;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};

use crate::check::Verdict;
use crate::history::{Event, Recorder};
use crate::load::{Load, Size, Sources, Worker};
use crate::nemesis::{Cluster, ClusterOptions, Nemesis};

const HISTORY: &str = "history.jsonl";
/// How long the last backfills may take. The slowest is a chain of three, each limited to half a minute or so.
const FINISH: Duration = Duration::from_secs(180);

/// The flags of `seamline chaos`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many faults to inject.
    #[arg(long, default_value_t = 20)]
    faults: usize,
    /// Deal only the faults whose names contain one of these, such as OldLog or Partial. Calm spells keep their resizes and kills.
    // Deals more of one kind of fault in the same time; the gain was not measured. Off so that a run deals the whole
    // deck. Turn it on to chase one fault. See journal/chaos.md.
    #[arg(long, value_name = "TEXT,...", default_value = "", hide_default_value = true)]
    only: String,
    /// Judge answers and not times, as a debug build or a crowded machine needs. The cluster gets three times as long to recover.
    // Lets a run judge answers anywhere: such runs have shared 24 to 28 cores with a load of about 220. Off because the
    // promises about time then go unjudged. Turn it on for a debug build or a crowded machine. See journal/chaos.md.
    #[arg(long)]
    untimed: bool,
    /// Decides the faults and the data, though not their timing. Fresh unless given.
    #[arg(long)]
    seed: Option<u64>,
    /// A new folder for the cluster, its logs and the history. By default a temporary one.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Keep the folder even if nothing is wrong.
    // Leaves the history and the logs to be read; the gain was not measured. Off because they are large (146 MB of
    // history for 200 faults), and a run that fails keeps them anyway. Turn it on to study a run that passes.
    // journal/chaos.md has that size.
    #[arg(long)]
    keep: bool,
    /// Run nothing: judge the history of an earlier run.
    // Saves running a cluster again; the saving was not measured. Off because it needs a kept history. Turn it on after
    // a change to the checks. No journal entry covers it; see docs/internals/chaos.md.
    #[arg(long, value_name = "FILE", conflicts_with = "connect")]
    check: Option<PathBuf>,
    /// Inject no faults: use these workers of a running, empty cluster, whose Flight ports follow their SQL ports.
    // Judges a cluster on real machines, under faults that one machine can't have; the gain was not measured. Off
    // because you must then supply the cluster and the faults. Turn it on to try a deployment. See
    // journal/real-machines.md.
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    connect: Vec<String>,
    /// With --connect, how long the load runs.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    duration: u64,
    /// Also feed tables from mock Kafka brokers, and from this empty PostgreSQL database, whose wal_level is logical. It gets a sink too.
    // Adds the promises about sources and sinks: three mistakes that were planted in the connectors were each caught
    // within 20 faults. Off because it needs a PostgreSQL. Turn it on after a change to a connector. See
    // journal/sources.md and journal/chaos.md.
    #[arg(long, value_name = "URL")]
    sources: Option<String>,
    #[command(flatten)]
    size: Size,
    #[command(flatten)]
    cluster: ClusterOptions,
}

/// Runs as the options say and prints the verdict. It succeeds only if every promise was tested and kept.
pub fn chaos(options: Options) -> Result<ExitCode> {
    let verdict =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?.block_on(run(options))?;
    Ok(ExitCode::from(verdict as u8))
}

async fn run(options: Options) -> Result<Verdict> {
    if let Some(file) = &options.check {
        let report = check::judge(&history::load(file)?);
        println!("{report}");
        return Ok(report.verdict());
    }
    let dir = match &options.dir {
        Some(dir) => std::path::absolute(dir)?,
        None => tempfile::Builder::new().prefix("seamline-chaos-").tempdir()?.keep(),
    };
    std::fs::create_dir_all(&dir).with_context(|| format!("creating {}", dir.display()))?;
    ensure!(dir.read_dir()?.next().is_none(), "{} is not empty", dir.display());
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    println!("seed {seed}, in {}", dir.display());

    // Dropping the run kills the nodes.
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        recorded = record(&options, &dir, seed) => recorded?,
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    }

    let report = check::judge(&history::load(&dir.join(HISTORY))?);
    if options.keep || report.verdict() != Verdict::Passed {
        println!("the history and the logs stay in {}", dir.display());
    } else {
        std::fs::remove_dir_all(&dir)?;
    }
    println!("{report}");
    Ok(report.verdict())
}

async fn record(options: &Options, dir: &Path, seed: u64) -> Result<()> {
    let history = Arc::new(Recorder::create(&dir.join(HISTORY))?);
    history.record(Event::Start { seed, own_faults: options.connect.is_empty(), is_timed: !options.untimed });
    if options.connect.is_empty() {
        let cluster = Cluster::start(&options.cluster, dir, history.clone()).await?;
        let load = Load::start(history, options.size, seed, cluster.workers()).await?;
        let sources = start_sources(options, &load).await?;
        let mut nemesis =
            Nemesis::new(cluster, load.clone(), seed, &options.only, !options.untimed, sources.is_some())?;
        let serving = nemesis.run(options.faults).await?;
        finish(&load, sources, serving).await;
        nemesis.restore_backups().await?;
    } else {
        let workers = options.connect.iter().map(|url| remote_worker(url)).collect::<Result<_>>()?;
        let load = Load::start(history, options.size, seed, workers).await?;
        let sources = start_sources(options, &load).await?;
        println!("the load is running: faults may begin, and go on for {} s", options.duration);
        tokio::time::sleep(Duration::from_secs(options.duration)).await;
        println!("waiting until every worker serves");
        let serving = load.await_service(Duration::from_secs(600)).await && load.await_producers(FINISH).await;
        finish(&load, sources, serving).await;
    }
    Ok(())
}

async fn start_sources(options: &Options, load: &Arc<Load>) -> Result<Option<Arc<Sources>>> {
    let Some(postgres) = &options.sources else { return Ok(None) };
    Sources::start(load.clone(), postgres).await.map(Some)
}

async fn finish(load: &Load, sources: Option<Arc<Sources>>, serving: bool) {
    if serving {
        load.await_shares(FINISH).await;
    }
    load.stop().await;
    if serving {
        load.read_everything(FINISH).await;
        if let Some(sources) = sources {
            sources.catch_up(FINISH).await;
        }
    }
}

fn remote_worker(url: &str) -> Result<Worker> {
    let target = seamline_client::Target::parse(url)?;
    Ok(Worker { name: target.to_string(), target })
}
