//! Finds a *starved* worker: one whose process gets far less processor time than its threads ask for, as under a quota, a hypervisor
//! that steals, or other programs. Its *speed* is the first over the second, and 1 at most.
//!
//! > Neither a worker's own work nor a load that all share makes it seem starved.
//!
//! Whatever else its process does only adds to the processor time that it gets. A thread that waits for the store or for a peer asks
//! for none. And a worker is compared with the slowest of the others, so on crowded machines it has to stand out from them all.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::LinkId;

/// How many readings in a row must be low. A single pause, however long, falls within one.
const READINGS: usize = 3;
/// A worker is starved if each other gets at least this many times its speed.
const STARVED: f64 = 1.5;
/// From this many times on, it ends an epoch later than the others could redo it.
pub(crate) const SEVERELY_STARVED: f64 = 3.0;
/// For how long a worker's last reading counts against it. One with nothing to do sends none.
const READING_HOLDS: Duration = Duration::from_secs(2);

/// When each worker last reported its speed, and its last few.
#[derive(Default)]
pub(crate) struct Starvation(BTreeMap<LinkId, (Duration, VecDeque<f64>)>);

impl Starvation {
    pub(crate) fn read(&mut self, now: Duration, worker: LinkId, speed: f64) {
        let (at, speeds) = self.0.entry(worker).or_default();
        *at = now;
        speeds.push_front(speed);
        speeds.truncate(READINGS);
    }

    pub(crate) fn remove(&mut self, worker: LinkId) {
        self.0.remove(&worker);
    }

    /// If a `worker` is starved beside these `members`: by how many times, and what to tell the operator.
    pub(crate) fn of(&self, now: Duration, worker: LinkId, members: &[LinkId]) -> Option<(f64, String)> {
        let (_, own) = self.0.get(&worker).filter(|(at, own)| now < *at + READING_HOLDS && own.len() == READINGS)?;
        let best = |speeds: &VecDeque<f64>| speeds.iter().copied().fold(0.0, f64::max);
        // When all slow down at once, some have had no time for as many readings. So each other counts with its latest.
        let others = members.iter().filter(|it| **it != worker).filter_map(|it| self.0.get(it)?.1.front().copied());
        let (speed, times) = (best(own), others.reduce(f64::min)? / best(own));
        let why = || format!("it is slow: its process gets no processor for {:.0}% of the time", 100.0 * (1.0 - speed));
        (times >= STARVED).then(|| (times, why()))
    }

    /// The same for the one of the `members` that is starved, if any is.
    pub(crate) fn find(&self, now: Duration, members: &[LinkId]) -> Option<(LinkId, f64, String)> {
        let latest = |worker: &LinkId| self.0.get(worker).and_then(|it| it.1.front().copied()).unwrap_or(1.0);
        let &slowest = members.iter().min_by(|a, b| latest(a).total_cmp(&latest(b)))?;
        self.of(now, slowest, members).map(|(times, why)| (slowest, times, why))
    }
}
