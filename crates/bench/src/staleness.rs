//! Staleness: the age of the oldest change that was due to be sent, and that no finished read of a standing view has
//! shown.
//!
//! A probe reads a standing view and the source offsets at one epoch, again and again. Between the ends of two reads
//! staleness rises with the clock, so the reads give its value at every moment, not just at theirs: a slow or failed
//! read counts against the cluster, instead of leaving a gap in the samples.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use crate::cluster::{Cluster, is_passing, rows, until};
use crate::load::{Load, READ_OFFSETS};

const PAUSE: Duration = Duration::from_millis(50);
const RESOLUTION: Duration = Duration::from_millis(1);

/// Staleness over a stretch of time.
#[derive(Clone, Copy, Debug)]
pub struct Ages {
    /// It was no higher for 99% of the time.
    pub p99: Duration,
    /// The highest.
    pub max: Duration,
}

/// The reads so far, in order.
pub(crate) struct Staleness(Mutex<Vec<Read>>);

#[derive(Clone, Copy)]
struct Read {
    finished: Instant,
    /// All changes that fell due before this have been shown.
    shown_until: Instant,
}

impl Staleness {
    /// For a load that began at `start`.
    pub(crate) fn new(start: Instant) -> Self {
        Self(Mutex::new(vec![Read { finished: start, shown_until: start }]))
    }

    /// Reads `relation` for ever.
    pub(crate) async fn probe(&self, cluster: &Cluster, load: &Load, relation: &str) -> Result<()> {
        let sql = format!("BEGIN READ ONLY; SELECT * FROM {relation} LIMIT 1; {READ_OFFSETS}; COMMIT");
        for worker in cluster.workers() - 1.. {
            let reads = async {
                let client = cluster.session(worker).await?;
                loop {
                    let mut rows = rows(&client, &sql).await?;
                    rows.retain(|row| row.columns()[0].name() == "table_name");
                    self.record(Instant::now(), load.oldest_after(&load.offsets(&rows)?));
                    tokio::time::sleep(PAUSE).await;
                }
            };
            let outcome: Result<()> = reads.await;
            if !outcome.as_ref().is_err_and(is_passing) {
                return outcome.with_context(|| format!("reading {relation} to measure staleness"));
            }
            tokio::time::sleep(PAUSE).await;
        }
        unreachable!("workers wrap around")
    }

    fn record(&self, finished: Instant, shown_until: Instant) {
        let shown_until = shown_until.max(self.shown_until());
        self.0.lock().push(Read { finished, shown_until });
    }

    pub(crate) fn shown_until(&self) -> Instant {
        self.0.lock().last().expect("the start").shown_until
    }

    /// Waits until a read has shown all that is due by now.
    pub(crate) async fn catch_up(&self) -> Result<()> {
        let now = Instant::now();
        until("the standing views catch up", async || Ok(self.shown_until() >= now)).await
    }

    pub(crate) fn during(&self, Range { start, end }: Range<Instant>) -> Ages {
        let reads = self.0.lock().clone();
        let moments = std::iter::successors(Some(start), |&moment| (moment < end).then(|| moment + RESOLUTION));
        let age = |moment| moment - reads[reads[1..].partition_point(|read| read.finished < moment)].shown_until;
        let mut ages: Vec<Duration> = moments.map(age).collect();
        ages.sort_unstable();
        Ages { p99: ages[ages.len() * 99 / 100], max: ages[ages.len() - 1] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stalled_read_counts_for_as_long_as_it_lasts() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let staleness = Staleness::new(start);
        // Each read is a second behind when it ends, but the third takes seven.
        [2, 3, 10, 11].into_iter().for_each(|second| staleness.record(at(second), at(second - 1)));
        let ages = staleness.during(start..at(11));
        assert_eq!((ages.max.as_millis(), ages.p99.as_millis()), (8000, 7890));
        assert_eq!(staleness.during(start..at(3)).max.as_millis(), 2000);
        assert_eq!(staleness.during(at(11)..at(30)).max.as_millis(), 20_000);
    }
}
