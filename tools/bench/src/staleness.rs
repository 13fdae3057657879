//! Staleness: the age of the oldest change that was due to be sent, and that no finished read of a ready view has shown.
//! It is the worst over all ready views.
//!
//! A probe reads views and the source offsets at one epoch, again and again. Between the ends of two reads
//! staleness rises with the clock, so the reads give its value at every moment, not just at theirs: a slow or failed
//! read counts against the cluster, instead of leaving a gap in the samples.
//!
//! Views commit together unless they trail, and a read of one that trails waits until it has caught up. So each probe
//! reads one standing view, taking them in turn, and every view that the cluster lists as trailing. Each comes first in a
//! transaction of its own: one that has already read its epoch would compute the view's query instead of waiting.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio_postgres::SimpleQueryRow;
use tokio_postgres::error::SqlState;

use crate::cluster::{Cluster, is_passing, rows, state, until};
use crate::load::{Load, READ_OFFSETS};

const PAUSE: Duration = Duration::from_millis(50);
/// What `throttled_by` says of a view that has overrun an epoch.
const OVERRUNS: [&str; 3] = ["its processor time", "the size of its changes", "a failed update"];
const RESOLUTION: Duration = Duration::from_millis(1);

/// Staleness over a stretch of time.
#[derive(Clone, Copy, Debug)]
pub struct Ages {
    /// It was no higher for 99% of the time.
    pub p99: Duration,
    /// The highest.
    pub max: Duration,
}

/// What the probe has seen so far.
pub(crate) struct Staleness {
    /// In order.
    reads: Mutex<Vec<Read>>,
    trailing: Mutex<Trailing>,
}

/// Views, by name.
#[derive(Default)]
struct Trailing {
    now: BTreeSet<String>,
    ever: BTreeSet<String>,
    /// A scenario's hostile views, which are in neither of the other sets.
    excused: BTreeSet<String>,
}

#[derive(Clone, Copy)]
struct Read {
    finished: Instant,
    /// All changes that fell due before this have been shown.
    shown_until: Instant,
}

impl Staleness {
    /// For a load that began at `start`.
    pub(crate) fn new(start: Instant) -> Self {
        Self { reads: Mutex::new(vec![Read { finished: start, shown_until: start }]), trailing: Mutex::default() }
    }

    /// Leaves a hostile view out of the measure, and lets it trail.
    pub(crate) fn excuse(&self, view: &str) {
        self.trailing.lock().excused.insert(view.to_owned());
    }

    /// The views that have trailed without an excuse.
    pub(crate) fn trailed(&self) -> Vec<String> {
        self.trailing.lock().ever.iter().cloned().collect()
    }

    /// Notes which of these rows of `seamline.views` trail.
    pub(crate) fn note(&self, views: &[SimpleQueryRow]) {
        let trailing = views.iter().filter(|view| matches!(view.try_get("trailing"), Ok(Some("t"))));
        let listed = BTreeSet::from_iter(trailing.filter_map(|view| view.get("name")).map(String::from));
        let Trailing { now, ever, excused } = &mut *self.trailing.lock();
        *now = &listed - excused;
        // A view that overran its very first epoch is listed as still backfilling, with the overrun as its throttle.
        let is_overrun =
            |view: &&SimpleQueryRow| matches!(view.try_get("throttled_by"), Ok(Some(why)) if OVERRUNS.contains(&why));
        let overran = views.iter().filter(is_overrun).filter_map(|view| view.get("name")).map(String::from);
        ever.extend(now.iter().cloned().chain(overran.filter(|name| !excused.contains(name))));
    }

    /// Reads the `standing` relations in turn, for ever.
    pub(crate) async fn probe(&self, cluster: &Cluster, load: &Load, standing: &[String]) -> Result<()> {
        for worker in cluster.workers() - 1.. {
            let mut trailing = BTreeSet::new();
            let reads = async {
                let client = cluster.session(worker).await?;
                for turn in 0.. {
                    let relation = &standing[turn % standing.len()];
                    trailing.clone_from(&self.trailing.lock().now);
                    let mut shown = Vec::new();
                    for name in trailing.iter().chain([relation]) {
                        let sql = format!("BEGIN READ ONLY; SELECT * FROM {name} LIMIT 1; {READ_OFFSETS}; COMMIT");
                        let mut rows = rows(&client, &sql).await?;
                        rows.retain(|row| row.columns()[0].name() == "table_name");
                        shown.push(load.oldest_after(&load.offsets(&rows)?));
                    }
                    self.record(Instant::now(), shown.into_iter().min().expect("a relation"));
                    tokio::time::sleep(PAUSE).await;
                }
                Ok(())
            };
            let outcome: Result<()> = cluster.unless_silent(worker, reads).await;
            let was_dropped = |error: &_| !trailing.is_empty() && state(error) == Some(&SqlState::UNDEFINED_TABLE);
            if !outcome.as_ref().is_err_and(|error| is_passing(error) || was_dropped(error)) {
                return outcome.context("reading views to measure staleness");
            }
            tokio::time::sleep(PAUSE).await;
        }
        unreachable!("workers wrap around")
    }

    fn record(&self, finished: Instant, shown_until: Instant) {
        let shown_until = shown_until.max(self.shown_until());
        self.reads.lock().push(Read { finished, shown_until });
    }

    pub(crate) fn shown_until(&self) -> Instant {
        self.reads.lock().last().expect("the start").shown_until
    }

    /// Waits until a read has shown all that is due by now.
    pub(crate) async fn catch_up(&self) -> Result<()> {
        let now = Instant::now();
        until("the standing views catch up", async || Ok(self.shown_until() >= now)).await
    }

    pub(crate) fn during(&self, Range { start, end }: Range<Instant>) -> Ages {
        let reads = self.reads.lock().clone();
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
