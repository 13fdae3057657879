//! Whole clusters under faults, in one thread, on a virtual clock, from a seed.
//!
//! The real coordinators and workers run in a [`world`] whose network, bucket and commit log are simulated. While
//! [`clients`] use the cluster, the [`nemesis`] harms it, and the [`audit`] checks each epoch, commit and answer. Then
//! the faults stop, and the [`scenario`] requires everything to finish.
//!
//! ```text
//! cargo run -p seamline-simulation -- 0..20000    many seeds, on all cores
//! cargo run -p seamline-simulation -- 1234        one seed, with the log of every node
//! ```
//!
//! Seeds from [`GOVERNED`] on also have a scanner, and work that is now and then so costly that views are refused.
//! Those from [`EXTENDED`] on may have eight workers or more, dialling cuts, misconfigured newcomers and a commit log
//! that is restored from a backup; every other one of them is governed. Half of those from [`AIMED`] on also have
//! faults that are timed to a step of a commit, a shipment or a trailing view, and another quarter have mostly
//! joins of three relations. Those from [`PARTIAL`] on also have nodes that still answer but can't do all their work,
//! and end with one that never can again. Those from [`EVOLVING`] on have no such nodes and no large clusters, and only
//! one in five is extended. Instead they have long keys, and clients that truncate, alter, rename, load, refresh and
//! replace what views read. From [`UPGRADED`] on, all nodes also restart now and then as a later release, and
//! producers send other rows under old offsets. The seeds in [`ZONED`] don't evolve. Their workers have zones, and they end
//! with a slow worker and the loss of a zone. In those that are also in [`FAIL_SLOW`], its processor, its uploads or its links are
//! slow, after those of all workers have been. In those in [`MOST_AIL`], all workers but one fail their pings, or turn slow.
//! In those in [`UNWITNESSED`], one worker uploads slowly, and no probe of the others shows that.
//! In the seeds in [`LIMITED`], all work takes a little processor time, and views now and then get a `view_cpu_limit`.
//! Those in [`PAGED`] have larger tables, and workers with a disk cache and hardly any memory, which store blocks in pages.
//! Those in [`READ_FAULTS`] end with recoveries that can't read some of what is stored, while views are built. A third of them
//! don't evolve, and a third are upgraded.
//!
//! In all seeds, the leader is [charged](charge) for its steps.
//!
//! Each seed has a process to itself. That is what makes it repeat (see [`dice`]), and lets any check be an assertion.

mod audit;
mod causes;
mod charge;
mod clients;
mod clock;
mod cluster;
mod dice;
mod marks;
mod names;
mod nemesis;
mod scenario;
mod world;

use std::collections::BTreeMap;
use std::num::{NonZero, ParseIntError};
use std::ops::Range;
use std::process::{Command, ExitCode};
use std::sync::atomic::Ordering;

use clap::Parser;
use parking_lot::Mutex;
use tracing_subscriber::prelude::*;

const GOVERNED: u64 = 1_000_000;
const EXTENDED: u64 = 2_000_000;
const AIMED: u64 = 3_000_000;
const PAGED: Range<u64> = 3_900_000..4_000_000;
const PARTIAL: u64 = 4_000_000;
const EVOLVING: u64 = 5_000_000;
const ZONED: Range<u64> = 6_000_000..7_000_000;
const FAIL_SLOW: Range<u64> = 6_500_000..7_000_000;
const MOST_AIL: Range<u64> = 6_300_000..6_400_000;
const UNWITNESSED: Range<u64> = 6_200_000..6_300_000;
const UPGRADED: u64 = 8_000_000;
const LIMITED: Range<u64> = 8_900_000..9_000_000;
const READ_FAULTS: Range<u64> = 9_000_000..10_000_000;

/// Simulates clusters under faults, and checks Seamline's promises.
#[derive(Parser)]
struct Arguments {
    /// One seed to replay, or a range such as 0..500
    #[arg(value_parser = parse_seeds)]
    seeds: Seeds,
    /// How many seeds to run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    /// Stop at the first seed that fails
    // Saves the rest of a range once a seed has failed; the saving was not measured. Off so that a run lists every
    // failure. Turn it on when one is enough, as for a planted mistake. No journal entry covers it; the nearest is
    // journal/simulation.md.
    #[arg(long)]
    fail_fast: bool,
    /// Leave out the log of a replay
    // Leaves only the verdict to read; the gain was not measured. Off because a seed is replayed for its log. Turn it
    // on in scripts, as the run of a range does for each seed. No journal entry covers it; the nearest is
    // journal/simulation.md.
    #[arg(long)]
    quiet: bool,
}

#[derive(Clone)]
enum Seeds {
    One(u64),
    Many(Range<u64>),
}

fn parse_seeds(text: &str) -> Result<Seeds, ParseIntError> {
    Ok(match text.split_once("..") {
        Some((from, to)) => Seeds::Many(from.parse()?..to.parse()?),
        None => Seeds::One(text.parse()?),
    })
}

fn main() -> ExitCode {
    let Arguments { seeds, jobs, fail_fast, quiet } = Arguments::parse();
    let jobs = jobs.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    match seeds {
        Seeds::One(seed) => replay(seed, quiet),
        Seeds::Many(seeds) => sweep(seeds, jobs, fail_fast),
    }
}

fn replay(seed: u64, quiet: bool) -> ExitCode {
    // A node would catch its own panic and recover from it.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{} {panic}", clock::Stamp);
        std::process::exit(1);
    }));
    let log = tracing_subscriber::fmt::layer().with_timer(clock::Stamp).with_target(false).with_ansi(false);
    let log = (!quiet).then(|| log.with_writer(std::io::stderr));
    tracing_subscriber::registry().with(log).with(marks::FromLog(audit::suspects::note)).init();
    dice::seed(seed);
    clients::FAVOURS_JOINS.store(seed >= AIMED && seed % 4 == 2, Ordering::Relaxed);
    cluster::LIMITS_CPU.store(LIMITED.contains(&seed), Ordering::Relaxed);
    clients::HAS_PAGES.store(PAGED.contains(&seed), Ordering::Relaxed);
    let fails_reads = READ_FAULTS.contains(&seed);
    scenario::run(scenario::Variant {
        fails_reads,
        is_upgraded: seed >= UPGRADED && (!fails_reads || seed % 3 == 2),
        is_governed: seed >= GOVERNED && (seed < EXTENDED || seed % 2 == 1),
        is_extended: seed >= EXTENDED && (seed < EVOLVING || seed % 5 == 4),
        is_aimed: seed >= AIMED && seed % 4 < 2,
        is_partial: (PARTIAL..EVOLVING).contains(&seed),
        is_evolving: seed >= EVOLVING && !ZONED.contains(&seed) && !(fails_reads && seed.is_multiple_of(3)),
        is_zoned: ZONED.contains(&seed),
        most_ail: MOST_AIL.contains(&seed),
        is_unwitnessed: UNWITNESSED.contains(&seed),
        fails_slowly: FAIL_SLOW.contains(&seed),
    });
    marks::all().for_each(|(mark, count)| println!("{count:>9} {mark:?}"));
    ExitCode::SUCCESS
}

/// Prints each failure, and then how often each rare thing happened in all.
fn sweep(seeds: Range<u64>, jobs: usize, fail_fast: bool) -> ExitCode {
    let program = std::env::current_exe().expect("this program's path");
    let (waiting, failed, totals) = (Mutex::new(seeds), Mutex::new(Vec::new()), Mutex::new(BTreeMap::new()));
    let next = || waiting.lock().next().filter(|_| !fail_fast || failed.lock().is_empty());
    let work = || {
        while let Some(seed) = next() {
            let run = Command::new(&program).args([&seed.to_string(), "--quiet"]).output().expect("a process");
            if !run.status.success() {
                eprint!("seed {seed} fails: {}", String::from_utf8_lossy(&run.stderr));
                failed.lock().push(seed);
            }
            for (count, mark) in String::from_utf8_lossy(&run.stdout).lines().filter_map(|it| it.rsplit_once(' ')) {
                *totals.lock().entry(mark.to_owned()).or_insert(0) += count.trim().parse::<u64>().expect("a count");
            }
        }
    };
    std::thread::scope(|threads| (0..jobs).for_each(|_| drop(threads.spawn(work))));
    totals.lock().iter().for_each(|(mark, count)| println!("{count:>9} {mark}"));
    let failed = failed.into_inner();
    let Some(first) = failed.iter().min() else { return ExitCode::SUCCESS };
    eprintln!("{} failed. To replay the first: cargo run -p seamline-simulation -- {first}", failed.len());
    ExitCode::FAILURE
}
