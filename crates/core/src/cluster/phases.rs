//! Where staleness comes from: how long the phases of a commit and of a read take.

use std::collections::VecDeque;
use std::fmt;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// How many of its latest times a process keeps for each [`ReadPhase`].
const RECENT_READS: usize = 64;

static READS: Mutex<[VecDeque<Duration>; ReadPhase::ALL.len()]> =
    Mutex::new([const { VecDeque::new() }; ReadPhase::ALL.len()]);

/// A row of `seamline.phases`: the times of one phase, over the workers of a commit or over a worker's recent reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhaseTimes {
    /// The phase's name.
    pub phase: String,
    /// The median time.
    pub median: Duration,
    /// The 90th percentile.
    pub p90: Duration,
    /// The longest.
    pub max: Duration,
    /// The worker that took the longest, if the times are workers'.
    pub slowest: Option<String>,
}

impl PhaseTimes {
    /// The summary of some times, each with the name of its worker if it has one. There is none of no times.
    pub fn of<'a>(phase: &str, times: impl IntoIterator<Item = (Duration, Option<&'a str>)>) -> Option<Self> {
        let mut times = Vec::from_iter(times);
        times.sort_unstable();
        let &(max, slowest) = times.last()?;
        let [median, p90] = [50, 90].map(|percent| times[(times.len() * percent).div_ceil(100) - 1].0);
        Some(Self { phase: phase.into(), median, p90, max, slowest: slowest.map(String::from) })
    }
}

/// In milliseconds, as `mirror=12` or `upload=40/95/310@w7`.
impl fmt::Display for PhaseTimes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [median, p90, max] = [self.median, self.p90, self.max].map(|time| time.as_millis());
        match &self.slowest {
            Some(slowest) => write!(f, "{}={median}/{p90}/{max}@{slowest}", self.phase),
            None => write!(f, "{}={max}", self.phase),
        }
    }
}

/// A part of a read, which each process times for itself.
#[derive(Clone, Copy)]
pub enum ReadPhase {
    /// Asking the commit log for the latest commit.
    Log,
    /// Getting that commit's catalog.
    Catalog,
    /// Fetching another worker's manifest from the bucket.
    Manifest,
    /// Scanning a table or a view, on all its workers, until the reader has what it wants.
    Rows,
    /// The same for the source offsets.
    Offsets,
}

impl ReadPhase {
    const ALL: [&str; 5] = ["read_log", "read_catalog", "read_manifest", "read_rows", "read_offsets"];

    /// Times the phase until the result is dropped.
    pub fn begin(self) -> ReadTimer {
        ReadTimer(self, Instant::now())
    }

    /// The times of this process's recent reads.
    pub fn recent() -> Vec<PhaseTimes> {
        let reads = READS.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let phases = Self::ALL.into_iter().zip(reads);
        phases.filter_map(|(phase, times)| PhaseTimes::of(phase, times.into_iter().map(|it| (it, None)))).collect()
    }
}

/// See [`ReadPhase::begin`].
pub struct ReadTimer(ReadPhase, Instant);

impl Drop for ReadTimer {
    fn drop(&mut self) {
        let (took, times) =
            (self.1.elapsed(), &mut READS.lock().unwrap_or_else(PoisonError::into_inner)[self.0 as usize]);
        times.truncate(RECENT_READS - 1);
        times.push_front(took);
    }
}
