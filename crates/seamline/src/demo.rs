//! `seamline demo`: the benchmark's parts, arranged for a person to watch.

use std::io::IsTerminal;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use console::style;
use indicatif::{ProgressBar, ProgressStyle};
use seamline_bench::cluster::{Cluster, Local, Size, text};
use seamline_bench::workload::{Table, Variant, View, Workload};
use seamline_bench::{Run, Shard, interrupted, thousands};

const WORKERS: usize = 3;
const STANDING: usize = 7;
const NEW_VIEW: &str = "lane_market";
const SAMPLE: &str = "SELECT * FROM lane_market ORDER BY bids DESC LIMIT 3";
const REDRAW: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Options {
    /// Rows of history
    #[arg(long, default_value_t = 10_000_000)]
    rows: u64,
    /// Live changes a second
    #[arg(long, default_value_t = 20_000)]
    rate: u64,
}

pub fn run(options: Options) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let outcome = runtime.block_on(async {
        let interrupted = interrupted()?;
        println!(
            "\n{} adds a view to a year of freight data, while the data keeps changing.\n",
            style("Seamline").bold()
        );
        let threads = (std::thread::available_parallelism()?.get() / WORKERS).clamp(1, 4);
        let mut local =
            Local::start(&Size { workers: WORKERS, threads, memory: "2GiB".into(), flags: Vec::new() }, None).await?;
        done(format!("Started a coordinator and {WORKERS} workers"));
        let url = local.url().to_owned();
        tokio::select! {
            () = interrupted => {}
            outcome = local.guard(show(&url, &options)) => outcome?,
        }
        drop(local);
        println!("\nThe cluster is stopped, and its data removed. `seamline up` starts one that lasts.");
        Ok(())
    });
    runtime.shutdown_background();
    outcome
}

async fn show(url: &str, options: &Options) -> Result<()> {
    let cluster = Cluster::discover(&seamline_client::local_url(url)).await?;
    let nodes = cluster.query("SELECT min(http_address) FROM seamline.nodes").await?;
    let console = style(format!("http://{}", text(&nodes[0], 0)?)).cyan();
    done(format!("Watch it all in the console, at {console}"));
    let workload = Arc::new(Workload::new(rand::random(), options.rows));
    Run::create_tables(&cluster, Variant::Standard).await?;

    let rows = Table::ALL.iter().map(|&table| workload.history(table)).sum();
    let (loading, began) = (bar("Loading", rows), Instant::now());
    let sent = loading.clone();
    Run::load_history(&cluster, &workload, Shard::ALONE, move |rows| sent.inc(rows)).await?;
    loading.finish_and_clear();
    done(format!("Loaded {} carriers, shipments, bids and pings in {}", thousands(rows), seconds(began.elapsed())));

    let standing = workload.standing_views(STANDING).concat();
    let creating = bar("Standing views", STANDING as u64);
    Run::create_standing(&cluster, &standing, || creating.inc(1)).await?;
    creating.finish_and_clear();
    done(format!("Created {STANDING} standing views, which other people are relying on"));

    Run::under_load(cluster, workload, standing, options.rate, Shard::ALONE, None, async |run| {
        tokio::time::sleep(REDRAW).await;
        run.catch_up().await?;
        done(format!("Streaming {} inserts, updates and deletes a second", thousands(options.rate)));
        add_view(run).await?;
        println!(
            "\nAny PostgreSQL client can connect while the demo runs:\n\n    {}",
            style(format!("psql {url}")).cyan()
        );
        println!("    {}", style(format!("{SAMPLE} \\watch 1")).cyan());
        println!("    {}\n", style("SELECT * FROM seamline.views;").cyan());
        println!("Or add a view of your own in the console, at {console}\n");
        if !std::io::stdout().is_terminal() {
            return Ok(());
        }
        let live = spinner();
        loop {
            live.set_message(format!("Changes keep coming; {}. Ctrl-C stops the demo.", staleness(run)));
            tokio::time::sleep(REDRAW).await;
        }
    })
    .await
}

async fn add_view(run: &Run) -> Result<()> {
    let view = View::timed().into_iter().find(|view| view.name == NEW_VIEW).context("an unknown view")?;
    println!("\nNow an analyst wants a new one:\n");
    format!("{};", view.sql).lines().for_each(|line| println!("    {}", style(line).cyan()));
    println!();

    let backfill = bar("Scanning", 1);
    let follow = async {
        loop {
            if let Some((scanned, total @ 1..)) = run.scanned(&view).await? {
                // The join and the groups are built from what was scanned.
                backfill.set_prefix(if scanned < total { "Scanning" } else { "Building" });
                backfill.set_length(total.max(scanned));
                backfill.set_position(scanned);
            }
            backfill.set_message(staleness(run));
            tokio::time::sleep(REDRAW).await;
        }
    };
    let built = tokio::select! {
        built = run.create(&view, "") => built?,
        failure = follow => return failure,
    };
    backfill.finish_and_clear();
    let (scanned, _) = run.scanned(&view).await?.context("the new view isn't listed")?;
    done(format!("Ready in {}, after scanning {} rows", style(seconds(built.took())).bold(), thousands(scanned)));
    run.catch_up().await?;
    let stalest = run.staleness_during(built.span.start..Instant::now()).max;
    done(format!("Meanwhile the standing views were never more than {} behind", style(seconds(stalest)).bold()));

    let checking = spinner().with_message("Recomputing it from scratch, outside the cluster");
    let verdict = run.check(&view).await?;
    checking.finish_and_clear();
    ensure!(verdict.is_exact(), "{NEW_VIEW} has {} wrong rows: {}", verdict.wrong_rows, verdict.examples.join("; "));
    let rows = thousands(verdict.rows as u64);
    done(format!("{}: all {rows} rows match a recomputation from what was sent", style("Exact").bold()));

    let line =
        |[lane, equipment, bids, spread]: [&str; 4]| format!("    {lane:>7}  {equipment:<9}  {bids:>9}  {spread:>14}");
    println!("\n{}", style(line(["lane_id", "equipment", "bids", "spread_cents"])).dim());
    for row in run.cluster.query(SAMPLE).await? {
        println!("{}", line([text(&row, 0)?, text(&row, 1)?, text(&row, 2)?, text(&row, 3)?]));
    }
    Ok(())
}

fn staleness(run: &Run) -> String {
    format!("standing views are {} behind", seconds(run.staleness_now()))
}

fn seconds(duration: Duration) -> String {
    format!("{:.1} s", duration.as_secs_f64())
}

fn done(line: String) {
    println!("  {} {line}", style("✓").green());
}

/// Like the spinner, it is drawn only on a terminal.
fn bar(label: &'static str, length: u64) -> ProgressBar {
    let look = ProgressStyle::with_template("  {spinner:.cyan} {prefix} {bar:20.cyan/dim} {percent:>3}%  {msg}");
    let bar = spinner().with_style(look.expect("a valid template").progress_chars("━╸─")).with_prefix(label);
    bar.set_length(length);
    bar
}

fn spinner() -> ProgressBar {
    let look = ProgressStyle::with_template("  {spinner:.cyan} {msg}").expect("a valid template");
    let spinner = ProgressBar::new_spinner().with_style(look);
    spinner.enable_steady_tick(REDRAW);
    spinner
}
