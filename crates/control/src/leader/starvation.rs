//! Finds a *starved* worker: one whose process gets far less processor time than its threads ask for, as under a quota, a hypervisor
//! that steals, or other programs. Its *speed* is the first over the second, and 1 at most.
//!
//! > Neither a worker's own work nor a load that all share makes it seem starved.
//!
//! Whatever else its process does only adds to the processor time that it gets. A thread that waits for the store or for a peer asks
//! for none. And a worker is compared with the slowest of the others, in the same span of time, so on crowded machines it has to stand out
//! from them all. Speeds scatter there, and the others have no cores to spare for its work, so it must then be severely starved.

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

/// Each worker's last few speeds, the latest first, and when it reported them.
#[derive(Default)]
pub(crate) struct Starvation(BTreeMap<LinkId, VecDeque<(Duration, f64)>>);

impl Starvation {
    pub(crate) fn read(&mut self, now: Duration, worker: LinkId, speed: f64) {
        let readings = self.0.entry(worker).or_default();
        readings.push_front((now, speed));
        readings.truncate(READINGS + 1);
    }

    pub(crate) fn remove(&mut self, worker: LinkId) {
        self.0.remove(&worker);
    }

    /// The one of the `members` that is starved, if any is: by how many times, and what to tell the operator.
    pub(crate) fn find(&self, now: Duration, members: &[LinkId]) -> Option<(LinkId, f64, String)> {
        let by_speed = self.by_speed(members);
        let ((_, slowest), others) = by_speed.split_first()?;
        let readings = Some(&self.0[slowest]).filter(|it| now < it[0].0 + READING_HOLDS && it.len() >= READINGS)?;
        let speed = readings.iter().take(READINGS).map(|(_, speed)| *speed).fold(0.0, f64::max);
        // When all slow down at once, some have had no time for as many readings. So each other counts with its latest, unless that
        // is from before these began: an idle worker has yet to notice.
        let began = readings.get(READINGS).map_or(Duration::ZERO, |(at, _)| *at);
        let (next, _) = others.iter().find(|(_, other)| self.0[other][0].0 > began)?;
        let margin = if next * STARVED < 1.0 { SEVERELY_STARVED } else { STARVED };
        let why = || format!("it is slow: its process gets no processor for {:.0}% of the time", 100.0 * (1.0 - speed));
        (*next >= speed * margin).then(|| (*slowest, next / speed, why()))
    }

    /// Whether a worker that is left out, and has this `speed`, would be starved beside most of the `members`.
    pub(crate) fn would_be_starved(&self, speed: f64, members: &[LinkId]) -> bool {
        let members = self.by_speed(members);
        members.get(members.len() / 2).is_some_and(|(median, _)| *median >= speed * STARVED)
    }

    /// The `members` with their latest speeds, slowest first.
    fn by_speed(&self, members: &[LinkId]) -> Vec<(f64, LinkId)> {
        let mut all = Vec::from_iter(members.iter().filter_map(|&it| Some((self.0.get(&it)?.front()?.1, it))));
        all.sort_by(|a, b| a.0.total_cmp(&b.0));
        all
    }
}
