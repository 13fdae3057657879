//! The groups of flags that `up` takes and passes on to its nodes. Each can write itself back as arguments.

use std::path::Path;
use std::time::Duration;

use bytesize::ByteSize;
use clap::builder::RangedU64ValueParser;
use clap::{Args, ValueEnum};
use seamline_core::Ownership;
use seamline_gateway::External;
use seamline_node::Settings;

/// A command line in the making.
#[derive(Clone, Default)]
pub struct Argv(pub Vec<String>);

impl Argv {
    pub fn flag(mut self, name: &str, value: impl ToString) -> Self {
        self.0.extend([format!("--{name}"), value.to_string()]);
        self
    }

    pub fn switch(mut self, name: &str, is_on: bool) -> Self {
        self.0.extend(is_on.then(|| format!("--{name}")));
        self
    }

    pub fn optional(self, name: &str, value: Option<impl ToString>) -> Self {
        value.into_iter().fold(self, |argv, value| argv.flag(name, value))
    }
}

/// Takes a count from 1 to `most`.
pub fn count(most: usize) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=most as u64)
}

/// The least memory for each of a worker's threads. It has that many in each of a dozen pools, and each has a stack and a heap of
/// its own, whose free pages no other can use and no account can give back.
const MEMORY_BYTES_PER_THREAD: u64 = 32 << 20;

/// What a worker may use.
#[derive(Args)]
#[command(next_help_heading = "Each worker")]
pub struct Resources {
    /// Threads that compute, at most one for each 32 MiB of memory [default: its share of the machine's cores]
    #[arg(long, value_name = "N", value_parser = count(1024))]
    threads: Option<usize>,
    /// Memory
    #[arg(long, value_name = "SIZE", default_value = "2GiB", value_parser = size)]
    pub memory: u64,
    /// Disk, for its cache of the store
    #[arg(long, value_name = "SIZE", default_value = "32GiB", value_parser = size)]
    pub cache: u64,
}

impl Resources {
    /// The threads of each worker, on a machine with this many.
    pub fn threads(&self, workers: usize) -> usize {
        let share = || std::thread::available_parallelism().map_or(1, |cores| cores.get() / workers);
        self.threads.unwrap_or_else(share).min((self.memory / MEMORY_BYTES_PER_THREAD) as usize).max(1)
    }

    pub fn pass_on(&self, argv: Argv, workers: usize) -> Argv {
        let size = |bytes: u64| format!("{}KiB", bytes / 1024);
        argv.flag("threads", self.threads(workers)).flag("memory", size(self.memory)).flag("cache", size(self.cache))
    }
}

fn size(text: &str) -> Result<u64, &'static str> {
    match text.parse::<ByteSize>() {
        Ok(size) if size >= ByteSize::mib(1) => Ok(size.as_u64()),
        _ => Err("give a size of 1MiB or more, such as 512MiB or 4GiB"),
    }
}

/// Where `COPY` may read files.
#[derive(Args)]
pub struct ExternalPlaces {
    /// A folder or an s3://bucket/prefix in which COPY and Iceberg sinks may read and write files, or the URL of an Iceberg REST catalog that they may ask. All workers need the same. It can be repeated
    #[arg(long, value_name = "URL", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub external: Vec<String>,
}

impl ExternalPlaces {
    /// Fails if any overlaps a node's folder, the store or the commit log.
    pub fn open(&self, dir: &Path, store: &str, meta: Option<&str>) -> seamline_core::Result<External> {
        External::new(&self.external, &[&dir.to_string_lossy(), store, meta.unwrap_or(store)])
    }
}

/// How the coordinator cuts up data and time.
#[derive(Args)]
#[command(next_help_heading = "The cluster")]
pub struct Cadence {
    /// How many partitions a new cluster has. An existing one keeps its own
    #[arg(long, value_name = "N", default_value_t = 1024, value_parser = count(Ownership::MAX_PARTITIONS))]
    partitions: usize,
    /// The length of an epoch
    #[arg(long, value_name = "TIME", default_value = "250ms", value_parser = interval)]
    barrier_interval: Duration,
    /// Commit at every N-th barrier, at the latest
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    commit_every: u32,
    /// Whether --freshness, or a waiting statement, brings the next commit forward
    #[arg(long, value_enum, default_value_t = Switch::On)]
    early_commit: Switch,
    /// The staleness to aim for, when that can be afforded. The promise stays 5 s
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = interval)]
    freshness: Duration,
    /// Whether new views are throttled or refused to keep the others fresh. Off is only for comparison
    #[arg(long, value_enum, default_value_t = Switch::On)]
    protection: Switch,
    /// Whether each partition is also kept in the disk cache of the worker that would take it over [default: on with a bucket]
    // With a bucket, a killed worker cost 3.4 to 4.0 s of staleness with this, and 8.2 s without; a silent one 3.3 to
    // 5.4 s, against 9.5 and 10.1 s. Off with a store in a folder, as it only saves fetches from the store, and takes
    // up to half of --cache; the gain there was not measured. Turn it on for a folder that is slow to read, or to test
    // failover. See journal/failover.md.
    #[arg(long, value_enum)]
    second_homes: Option<Switch>,
    /// How long second homes keep a failed worker's partitions, before those are spread evenly over all workers
    #[arg(long, value_name = "TIME", default_value = "60s", value_parser = humantime::parse_duration)]
    rebalance_after: Duration,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Switch {
    On,
    Off,
}

impl Cadence {
    pub fn settings(&self, expected_workers: usize, is_store_remote: bool) -> Settings {
        let Self {
            partitions, barrier_interval, commit_every, early_commit, freshness, protection, second_homes, ..
        } = *self;
        Settings {
            partitions,
            expected_workers,
            barrier_interval,
            commit_every,
            early_commit: early_commit == Switch::On,
            freshness,
            protection: protection == Switch::On,
            second_homes: second_homes.map_or(is_store_remote, |switch| switch == Switch::On),
            rebalance_after: self.rebalance_after,
        }
    }

    pub fn pass_on(&self, argv: Argv) -> Argv {
        argv.flag("partitions", self.partitions)
            .flag("barrier-interval", humantime::format_duration(self.barrier_interval))
            .flag("commit-every", self.commit_every)
            .flag("early-commit", if self.early_commit == Switch::On { "on" } else { "off" })
            .flag("freshness", humantime::format_duration(self.freshness))
            .flag("protection", if self.protection == Switch::On { "on" } else { "off" })
            .flag("rebalance-after", humantime::format_duration(self.rebalance_after))
            .optional("second-homes", self.second_homes.map(|it| if it == Switch::On { "on" } else { "off" }))
    }
}

fn interval(text: &str) -> Result<Duration, &'static str> {
    let range = Duration::from_millis(1)..=Duration::from_secs(3600);
    humantime::parse_duration(text)
        .ok()
        .filter(|time| range.contains(time))
        .ok_or("give a time from 1ms to 1h, such as 250ms")
}
