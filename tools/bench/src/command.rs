//! `seamline bench`: set up a run, play a scenario, check the views, report.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use clap::builder::RangedU64ValueParser;

use crate::checks::Checks;
use crate::cluster::{Cluster, Cores, Local, Size, text};
use crate::export::export;
use crate::kept::Kept;
use crate::report::{Interim, Line, Report, thousands};
use crate::run::{Built, Run, interrupted};
use crate::scenario::{Details, Scenario};
use crate::shard::Shard;
use crate::sources;
use crate::storage::Storage;
use crate::trace::trace;
use crate::workload::{Table, Variant, View, Workload};

/// How long the load runs before the first view is created: longer than the usual time between commits.
const WARM_UP: Duration = Duration::from_secs(3);

/// The benchmark's flags. The defaults are the standard run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Rows of history
    #[arg(long, default_value_t = 200_000_000)]
    rows: u64,
    /// Live changes a second
    #[arg(long, default_value_t = 100_000)]
    rate: u64,
    /// End the live changes after this many seconds, so that the views are checked at rest, two at a time
    // Lets all checks share one replay of the changes, and gives them the whole cluster. Off because reading whole views
    // under load is part of the test. Turn it on for a run on many machines, where each minute is dear. See
    // journal/day-on-120.md.
    #[arg(long, value_name = "SECONDS")]
    load_seconds: Option<u64>,
    /// How many standing views
    #[arg(long, default_value_t = 30)]
    standing: usize,
    /// The new views to time, by name [default: all eight]
    // Saves the time of the other views; the saving was not measured. Off so that the total covers all eight. Turn it
    // on to study a few, as journal/busy-cluster.md does.
    #[arg(long, value_delimiter = ',', value_name = "NAME,...")]
    views: Vec<String>,
    /// Create this many copies of each new view, for a longer run
    // Makes the backfills last for minutes: 125 to 336 s with 4 copies (`ed7475f`, journal/past-runs.md). Off, at 1,
    // because the standard run has eight views. Raise it to judge freshness or faults during backfills. See
    // journal/busy-cluster.md.
    #[arg(long, default_value_t = 1, value_parser = RangedU64ValueParser::<usize>::new().range(1..))]
    copies: usize,
    /// Check only one copy of each, and one standing view of each family, picked by the seed
    // Shortens the checks, where recomputing one view took 0.1 to 3.3 s at 200M rows; the saving itself was not
    // measured. Off so that every view is checked. Turn it on with --copies or many standing views.
    // journal/benchmark.md has those times.
    #[arg(long)]
    check_one_copy: bool,
    /// Check a view with very many groups in slices, one for this many rows of its table. Shards share the slices
    #[arg(long, default_value_t = 150_000_000, value_name = "N", value_parser = RangedU64ValueParser::<u64>::new().range(1..))]
    slice_rows: u64,
    /// How many workers
    #[arg(long, default_value_t = 4, value_parser = RangedU64ValueParser::<usize>::new().range(1..))]
    workers: usize,
    /// Threads for each worker
    #[arg(long, default_value_t = 2, value_parser = RangedU64ValueParser::<usize>::new().range(1..))]
    threads: usize,
    /// Memory for each worker
    #[arg(long, default_value = "4GiB")]
    memory: String,
    /// Decides all data [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// How the data differs from the standard
    // Tries data that may suit the engine less: the worst of six made the ratio to DuckDB 1.26 times as bad (`f3642ac`,
    // journal/past-runs.md). Off so that runs can be compared. Choose one after a change to keys, types or merges. See
    // journal/benchmark.md.
    #[arg(long, value_enum, default_value_t)]
    variant: Variant,
    /// Run nothing, but write the history to this folder as Arrow IPC files, and the new views as views.sql
    // Gives other engines the same rows; the gain was not measured. Off because nothing is timed then. `peers/run`
    // turns it on for its comparisons. journal/benchmark.md says what the peers are given.
    #[arg(long, value_name = "DIR", requires = "seed")]
    export: Option<PathBuf>,
    /// Use the running cluster at this PostgreSQL URL. The tables are created there, and dropped at the end
    // Measures a cluster on other machines, as with 120 workers; the gain was not measured. Off so that one command
    // needs no cluster. Turn it on for runs beyond one machine. See journal/scale.md.
    #[arg(long, value_name = "URL")]
    connect: Option<String>,
    /// Start the cluster from this executable, such as an earlier release [default: this one]
    // Measures a release under a load that its own benchmark lacks, and by the same clock. Off because a run is usually
    // of the release at hand. Turn it on to compare two in turn, as journal/fixed-costs.md does.
    #[arg(long, value_name = "PATH", conflicts_with_all = ["connect", "source"])]
    binary: Option<PathBuf>,
    /// Leave everything there instead, and log in this file what the load sends. If the file exists, go on from it
    /// without loading; --rows, --seed, --variant, --standing and --producers must be as they were
    // Saves loading the history again; the saving was not measured. Off so that a run leaves nothing behind. Turn it on
    // for repeated runs over a history that takes long to load. See
    // journal/bugs/bench-misjudged-kept-tables.md.
    #[arg(long, value_name = "FILE", requires_all = ["connect", "seed"], conflicts_with = "shard")]
    keep: Option<PathBuf>,
    /// Be the I-th of N processes that share the load and the checks. Give all the same flags; the first reports
    // Spreads the load and the checks over machines: four shards drove 120 workers (journal/past-runs.md, "Scale"); the
    // gain over one was not measured. Off because one process drives the standard run. Turn it on when one machine
    // can't send the load. See journal/scale.md.
    #[arg(long, value_name = "I/N", default_value = "1/1", requires_all = ["connect", "seed"])]
    shard: Shard,
    /// How many live producers each table has, over all shards
    #[arg(long, default_value_t = 1, value_parser = RangedU64ValueParser::<usize>::new().range(1..))]
    producers: usize,
    /// What happens while the new views are built
    // Adds faults, overload or held commits; journal/past-runs.md has what some showed, under "Recovery" and
    // "Freshness". Off so that the standard run times the backfills undisturbed. Choose one after a change to what it
    // strains. See journal/benchmark.md.
    #[arg(long, value_enum, default_value_t = Scenario::Standard)]
    scenario: Scenario,
    #[command(flatten)]
    details: Details,
    /// Instead of all that, time a table that takes --changes from mock Kafka brokers ("kafka" for JSON, or "avro"), or from the
    /// empty PostgreSQL database at this URL, whose wal_level is logical
    // Measures the connectors: Kafka gave 338,000 to 352,000 changes a second a core (`f26b46d`), and PostgreSQL 75,000
    // to 86,000 (journal/past-runs.md). Off because it replaces the standard run. Turn it on after a change to a
    // connector. No journal entry names the flag; the nearest is journal/sources.md.
    #[arg(long, value_name = "kafka|avro|URL", conflicts_with_all = ["connect", "scenario", "export"])]
    source: Option<String>,
    /// How many changes come from the --source
    #[arg(long, default_value_t = 20_000_000, requires = "source", value_parser = RangedU64ValueParser::<u64>::new().range(1..))]
    changes: u64,
    /// Have clients move on from a worker that opens no session within a second, for drills in which machines are lost
    // Replaces a load balancer, as a silent worker can't tell its clients to leave; the gain was not measured. Off
    // because only a run that loses a worker needs it, and `silent-worker` and `whole-day` have it anyway. Turn it on
    // if you pause or destroy machines yourself. See journal/failover.md.
    #[arg(long)]
    health_checks: bool,
    /// Start the cluster with --protection off, as a control
    // Shows what protection gains and costs. Without it, `hostile` was 20.4 s stale, against under 5 s with it; with
    // it, backfills took 1.05 to 1.14 times as long (`ed7475f`, journal/past-runs.md). Off because it gives up the five
    // seconds. Turn it on only as a control. See journal/governor.md.
    #[arg(long, conflicts_with = "connect")]
    unprotected: bool,
    /// Exit with code 3 if staleness was ever above this [default: 5, but unlimited in the scenarios that hold commits,
    /// flood the cluster, or kill or silence nodes]
    #[arg(long, value_name = "SECONDS|unlimited", value_parser = limit)]
    max_staleness: Option<Duration>,
    /// Exit with a failure if a view waited for over a minute after its scan, an ETA was off by over a factor of two, or a steady backfill had none
    // Makes a wrong ETA fail the run: the first ones that were compared were off by factors of 3.5 to 820. Why it is
    // off is not recorded; many runs are too short or unsteady to have an ETA. Turn it on, with --limit, after a change
    // to the ETA. See journal/busy-cluster.md.
    #[arg(long)]
    check_progress: bool,
    /// Write staleness and the backfills' progress over time to this file, as CSV
    // Shows when staleness rose, and feeds tools/bench/plot.py; the gain was not measured. Off because it writes a
    // file. Turn it on for a chart, or for a run with faults, as in journal/failover.md.
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// More flags for `seamline up`, such as --store
    #[arg(last = true, conflicts_with = "connect")]
    up: Vec<String>,
}

/// A number of seconds, with or without its unit, or `unlimited`.
fn limit(text: &str) -> Result<Duration, &'static str> {
    if text == "unlimited" {
        return Ok(Duration::MAX);
    }
    let seconds = text.strip_suffix('s').unwrap_or(text).parse().ok();
    seconds
        .and_then(|seconds| Duration::try_from_secs_f64(seconds).ok())
        .ok_or("give seconds, such as 5 or 1.5s, or unlimited")
}

impl Options {
    fn staleness_limit(&self) -> Duration {
        self.max_staleness.unwrap_or(self.scenario.max_staleness())
    }
}

/// The exit code of a run that was exact, but late.
const LATE: u8 = 3;

/// Runs the benchmark and prints its report. Call it on the main thread, before any other is started.
pub fn bench(options: Options) -> Result<ExitCode> {
    let views = chosen(&options.views, options.variant)?;
    let picks_views = !options.views.is_empty() || options.copies > 1 || options.keep.is_some();
    ensure!(options.scenario != Scenario::WholeDay || !picks_views, "whole-day takes no --views, --copies or --keep");
    let may_end_load = options.load_seconds.is_none() || options.scenario.keeps_its_rate();
    ensure!(may_end_load, "this scenario changes the load as it goes, so it can't be used with --load-seconds");
    if let (Some(dir), Some(seed)) = (&options.export, options.seed) {
        let workload = Workload::new(seed, options.rows).varied(options.variant);
        export(&workload, &views, dir).with_context(|| format!("exporting to {}", dir.display()))?;
        return Ok(ExitCode::SUCCESS);
    }
    let views: Vec<_> = (1..=options.copies).flat_map(|copy| views.iter().map(move |view| view.copy(copy))).collect();
    let cores = if options.connect.is_none() { Cores::set_aside(options.workers * options.threads)? } else { None };
    crate::oracle::run_at_low_priority()?;
    let runtime = tokio::runtime::Runtime::new()?;
    if let Some(source) = &options.source {
        return runtime.block_on(measure_source(source, &options, cores));
    }
    let kept = open_kept(&options)?;
    let is_loaded = kept.as_ref().is_some_and(|kept| kept.is_loaded);
    let report = runtime.block_on(async {
        let interrupted = interrupted()?;
        let measure = async |cluster| {
            tokio::select! {
                () = interrupted => bail!("interrupted"),
                report = measure(cluster, &views, &options, kept) => report,
            }
        };
        if let Some(url) = &options.connect {
            let needs_its_own = options.scenario.needs_its_own_cluster();
            ensure!(!needs_its_own, "this scenario starts a cluster of its own, so it can't be used with --connect");
            let can_be_shared = options.shard == Shard::ALONE || options.scenario.keeps_its_rate();
            ensure!(can_be_shared, "this scenario changes the load as it goes, so it can't be used with --shard");
            let cluster = Cluster::discover(url).await?;
            if !options.shard.is_first() {
                return measure(cluster).await;
            }
            if is_loaded {
                Run::clear_up(&cluster, &views).await?;
            } else {
                Run::create_tables(&cluster, options.variant).await?;
            }
            let report = measure(cluster.clone()).await;
            if let Err(error) = tidy(&cluster, &options).await {
                eprintln!("the benchmark's tables are left behind: {error:#}");
            }
            return report;
        }
        let Options { workers, threads, scenario, .. } = options;
        let memory = if scenario == Scenario::SmallMemory { "1GiB" } else { &options.memory };
        let flags = [
            (scenario == Scenario::SlowStore, "--slow-store"),
            (matches!(scenario, Scenario::KillLeader | Scenario::SilentLeader), "--coordinators=2"),
            (options.unprotected, "--protection=off"),
        ];
        let flags = flags.into_iter().filter_map(|(is_wanted, flag)| is_wanted.then_some(flag.to_owned()));
        let flags = flags.chain(options.details.disturbance.up_flags().filter(|_| scenario == Scenario::Disturbed));
        let flags = flags.chain(options.up.clone()).collect();
        let place = if cores.is_some() { "on cores of their own" } else { "sharing too few cores with the load" };
        println!("{workers} workers x {threads} threads with {memory} each, {place}");
        let binary = options.binary.clone().map_or_else(std::env::current_exe, Ok)?;
        let mut local =
            Local::start_from(&binary, &Size { workers, threads, memory: memory.into(), flags }, cores).await?;
        let cluster = local.cluster().await?;
        Run::create_tables(&cluster, options.variant).await?;
        let report = local.guard(measure(cluster)).await?;
        Ok(report.map(|report| Report { peak_rss_mib: Some(local.peak_rss_mib()), ..report }))
    });
    runtime.shutdown_background();
    let Some(report) = report? else { return Ok(ExitCode::SUCCESS) };
    println!("\n{report}");
    judge(report, &options)
}

/// Lateness is judged last, so that its exit code says that nothing else is wrong.
fn judge(report: Report, options: &Options) -> Result<ExitCode> {
    ensure!(report.is_exact(), "some views have wrong rows");
    let is_too_large = options.scenario == Scenario::SmallMemory && report.peak_rss_mib > Some(1280);
    ensure!(!is_too_large, "a worker took more than 1.25 GiB");
    ensure!(options.scenario != Scenario::WholeDay || report.refused == 0, "{} views have failed", report.refused);
    if options.check_progress {
        report.progress.check()?;
    }
    let mut delays = report.delays;
    if !report.trailed.is_empty() {
        delays.push(format!("these ordinary views trailed: {}", report.trailed.join(", ")));
    }
    let (most, limit) = (report.staleness.max, options.staleness_limit());
    if most > limit {
        delays.push(format!("staleness reached {most:.2?}, which is over the --max-staleness of {limit:?}"));
    }
    delays.iter().for_each(|delay| eprintln!("late: {delay}"));
    Ok(if delays.is_empty() { ExitCode::SUCCESS } else { ExitCode::from(LATE) })
}

/// The file of `--keep`, if that is given.
fn open_kept(options: &Options) -> Result<Option<Kept>> {
    let Options { keep: Some(path), seed: Some(seed), rows, variant, standing, producers, .. } = options else {
        return Ok(None);
    };
    let variant = variant.to_possible_value().expect("every variant has a name");
    let variant = variant.get_name();
    let flags =
        format!("--rows {rows} --seed {seed} --variant {variant} --standing {standing} --producers {producers}");
    Kept::open(path, flags).map(Some)
}

async fn measure_source(source: &str, options: &Options, cores: Option<Cores>) -> Result<ExitCode> {
    let (&Options { workers, threads, changes, .. }, memory) = (options, options.memory.clone());
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    println!("{workers} workers x {threads} threads with {memory} each, seed {seed}");
    let mut local = Local::start(&Size { workers, threads, memory, flags: Vec::new() }, cores).await?;
    let (cluster, interrupted) = (local.cluster().await?, interrupted()?);
    let measure = async {
        match source {
            "kafka" | "avro" => sources::kafka(&cluster, seed, changes, workers * threads, source == "avro").await,
            url => sources::postgres(&cluster, seed, changes, workers * threads, url).await,
        }
    };
    let is_exact = tokio::select! {
        () = interrupted => bail!("interrupted"),
        is_exact = local.guard(measure) => is_exact?,
    };
    println!("exact={is_exact} peak_rss_mib={}", local.peak_rss_mib());
    Ok(if is_exact { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The timed views with these names, and those that they read.
fn chosen(names: &[String], variant: Variant) -> Result<Vec<View>> {
    let mut all = View::timed();
    all.extend(variant.expires_rows().then(View::oldest_bids));
    let mut wanted = Vec::new();
    for name in names {
        let known = || all.iter().map(|view| view.name.as_str()).collect::<Vec<_>>().join(", ");
        let view = all.iter().find(|view| view.name == *name);
        wanted.extend(view.with_context(|| format!("there is no view {name}; the views are {}", known()))?.upstream);
        wanted.push(name);
    }
    Ok(all.iter().filter(|view| names.is_empty() || wanted.contains(&view.name.as_str())).cloned().collect())
}

/// Only the first shard has a report.
async fn measure(cluster: Cluster, views: &[View], options: &Options, kept: Option<Kept>) -> Result<Option<Report>> {
    let shard = options.shard;
    shard.gather(&cluster).await?;
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let [rows, rate] = [options.rows, options.rate].map(thousands);
    println!("{rows} rows, {rate} changes a second, {} standing views, seed {seed}", options.standing);
    let workload = Arc::new(Workload::new(seed, options.rows).varied(options.variant).sent_by(options.producers));
    let families = workload.standing_views(options.standing);
    let standing = families.concat();
    let day_views = (options.scenario == Scenario::WholeDay).then(|| workload.day_views());
    let views = day_views.as_deref().unwrap_or(views);

    let mut standing_ready = None;
    if !kept.as_ref().is_some_and(|kept| kept.is_loaded) {
        standing_ready = fill(&cluster, &workload, &standing, options).await?;
        kept.iter().try_for_each(Kept::create)?;
    }

    let has_health_checks = options.health_checks
        || matches!(options.scenario, Scenario::SilentWorker | Scenario::WholeDay | Scenario::Disturbed);
    let cluster = if has_health_checks { cluster.with_health_checks() } else { cluster };
    let sample: Vec<_> = match options.scenario {
        Scenario::Standard if !options.check_one_copy => standing.iter().collect(),
        _ => families.iter().map(|family| &family[seed as usize % family.len()]).collect(),
    };
    let checked = |run: &Run| [new_views_to_check(views, &run.refused.lock(), options, seed), sample.clone()].concat();
    let load_time = options.load_seconds.map(Duration::from_secs);
    let checks = Checks { shard, slice_rows: options.slice_rows, at_once: if load_time.is_some() { 2 } else { 1 } };
    let work = async |run: &Run| {
        run.load.end_after(load_time.unwrap_or(Duration::MAX));
        if !shard.is_first() {
            return checks.run(run, &checked(run)).await.map(|_| None);
        }
        let mut interim = Interim { run, since: Some(Instant::now()) };
        let capacity = options.scenario.prepare(run, &options.details).await?;
        let began = *interim.since.insert(Instant::now());
        let play = async {
            tokio::time::sleep(WARM_UP).await;
            let built = options.scenario.play(run, views, &options.details, options.rate, capacity).await?;
            // A change that a backfill held up goes on ageing after it.
            run.catch_up().await.map(|()| built)
        };
        let built = play.await?;
        // The checks needn't bear a scenario's load, nor any in a run that is late already.
        run.load.set_rate(if run.delays.lock().is_empty() { options.rate } else { 0 });
        let ended = Instant::now();
        if !built.is_empty() {
            print_scan_rate(run, &built).await?;
        }
        let storage = Storage::of(&run.cluster).await?;

        let mut verdicts = checks.run(run, &checked(run)).await?;
        let new =
            built.iter().map(|built| (&built.view, Some((built.took(), run.staleness_during(built.span.clone())))));
        let line =
            |(view, build): (&View, _)| Line { name: view.name.clone(), build, verdict: verdicts.remove(&view.name) };
        let views = new.chain(sample.iter().map(|&view| (view, None))).map(line).collect();
        // Checks at rest would flatter the percentile.
        let were_at_rest = load_time.is_some_and(|time| ended - began >= time);
        let staleness = run.staleness_during(began..if were_at_rest { ended } else { Instant::now() });
        let staleness_in_checks = run.staleness_during(ended..Instant::now());
        let (trailed, progress) = (run.staleness.trailed(), run.progress.findings());
        let refused = run.refused.lock().len();
        interim.since = None;
        Ok(Some(Report {
            views,
            staleness,
            staleness_in_checks,
            trailed,
            delays: run.delays.lock().clone(),
            refused,
            progress,
            storage,
            peak_rss_mib: None,
            upkeep: *run.upkeep.lock(),
            standing_ready,
        }))
    };
    let report = Run::under_load(cluster.clone(), workload, standing.clone(), options.rate, shard, kept, async |run| {
        tokio::select! {
            Err(error) = trace(run, options.trace.as_deref().filter(|_| shard.is_first())) => Err(error),
            report = work(run) => report,
        }
    })
    .await?;
    shard.leave(&cluster).await.map(|()| report)
}

/// Those of the new `views` that were built, or one copy of each. They are listed copy by copy.
fn new_views_to_check<'a>(
    views: &'a [View],
    refused: &BTreeSet<String>,
    options: &Options,
    seed: u64,
) -> Vec<&'a View> {
    let is_built = |view: &&View| options.scenario.creates_views() && !refused.contains(&view.name);
    if !options.check_one_copy {
        return views.iter().filter(is_built).collect();
    }
    let (copies, kinds) = (options.copies, views.len() / options.copies);
    let copies_of = |kind| (0..copies).map(move |turn| &views[(seed as usize % copies + turn) % copies * kinds + kind]);
    (0..kinds).filter_map(|kind| copies_of(kind).find(is_built)).collect()
}

/// Loads the history, and creates the standing views. Returns how long those took, to the shard that creates them.
async fn fill(
    cluster: &Cluster,
    workload: &Arc<Workload>,
    standing: &[View],
    options: &Options,
) -> Result<Option<Duration>> {
    let began = Instant::now();
    Run::load_history(cluster, workload, options.shard, |_| ()).await?;
    let seconds = began.elapsed().as_secs_f64();
    let loaded = Table::ALL.map(|table| workload.history(table)).iter().sum::<u64>() as f64 / seconds;
    let (per, cores) = if options.connect.is_none() { (" a core", options.workers * options.threads) } else { ("", 1) };
    println!(
        "the history is loaded after {seconds:.1} s: {} rows a second{per}",
        thousands(loaded as u64 / cores as u64)
    );
    if options.shard.is_first() {
        let began = Instant::now();
        Run::create_standing(cluster, standing, || ()).await?;
        eprintln!("the standing views are ready after {:.1} s", began.elapsed().as_secs_f64());
        return Ok(Some(began.elapsed()));
    }
    Ok(None)
}

async fn print_scan_rate(run: &Run, built: &[Built]) -> Result<()> {
    let (first, last) = (built.iter().map(|it| it.span.start).min(), built.iter().map(|it| it.span.end).max());
    let seconds = last.zip(first).map_or(0.0, |(last, first)| (last - first).as_secs_f64());
    let mut rows = 0;
    for view in run.cluster.query("SELECT name, rows_scanned FROM seamline.views").await? {
        if built.iter().any(|built| view.get(0) == Some(&built.view.name)) {
            rows += text(&view, 1)?.parse::<u64>()?;
        }
    }
    let [rate, rows] = [(rows as f64 / seconds) as u64 / run.cluster.workers() as u64, rows].map(thousands);
    println!("the new views scanned {rows} rows in {seconds:.1} s: {rate} a second for each worker");
    Ok(())
}

/// Leaves someone else's cluster as it was found, even after a scenario that was cut short.
async fn tidy(cluster: &Cluster, options: &Options) -> Result<()> {
    if matches!(options.scenario, Scenario::UncommittedBefore | Scenario::UncommittedMidScan) {
        cluster.query("ALTER SYSTEM SET hold_commits = off").await?;
    }
    if options.keep.is_some() { Ok(()) } else { Run::drop_tables(cluster).await }
}
