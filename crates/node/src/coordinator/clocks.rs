//! The time that a leader gives its barriers, and so to `now()`.
//!
//! > It is that of the leader's own wall clock, unless more than half of all nodes agree on another.
//!
//! The leader asks each follower for its time every second. An answer was right at some moment between the question and its
//! arrival, so one that was held up only says less, and never outvotes a sound clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use seamline_control::LinkId;
use tokio::time::Instant;

pub(super) const ASK_EVERY: Duration = Duration::from_secs(1);
/// Clocks that differ by less than this agree.
const TOLERANCE: Duration = Duration::from_secs(1);

/// The followers' wall clocks.
#[derive(Clone, Default)]
pub(super) struct Clocks {
    readings: Arc<Mutex<BTreeMap<LinkId, Reading>>>,
    /// The most followers that it has had. Those that are away count too, or one machine's nodes would be a majority meanwhile.
    max_followers: Arc<AtomicUsize>,
}

/// What a clock said, at some moment between two.
#[derive(Clone, Copy)]
struct Reading {
    time: SystemTime,
    asked_at: Instant,
    heard_at: Instant,
}

impl Reading {
    /// The least that the clock says `now`.
    fn at_least(&self, now: Instant) -> SystemTime {
        self.time + (now - self.heard_at)
    }

    /// Whether the clock may be within `margin` of `time` by `now`.
    fn allows(&self, time: SystemTime, margin: Duration, now: Instant) -> bool {
        self.at_least(now) <= time + margin && time <= self.time + (now - self.asked_at) + margin
    }
}

impl Clocks {
    /// Notes a follower's answer. The last one stays for as long as it fits, so that the time doesn't jitter with the network.
    pub fn hear(&self, follower: LinkId, asked_at: Instant, time: SystemTime) {
        let (mut readings, now) = (self.readings.lock(), Instant::now());
        let new = Reading { time, asked_at, heard_at: now };
        let is_exact = |it: &Reading| it.heard_at - it.asked_at < TOLERANCE / 4;
        let fits =
            |last: &Reading| (is_exact(last) || !is_exact(&new)) && new.allows(last.at_least(now), TOLERANCE / 4, now);
        if !readings.get(&follower).is_some_and(fits) {
            readings.insert(follower, new);
            self.max_followers.fetch_max(readings.len(), Ordering::Relaxed);
        }
    }

    pub fn forget(&self, follower: LinkId) {
        self.readings.lock().remove(&follower);
    }

    /// The time, if the leader's `own` clock says this.
    pub fn agreed(&self, own: SystemTime) -> SystemTime {
        let (readings, now) = (self.readings.lock(), Instant::now());
        let is_majority = |count: usize| 2 * count > self.max_followers.load(Ordering::Relaxed) + 1;
        let mut dissenters = Vec::from_iter(readings.values().filter(|it| !it.allows(own, TOLERANCE, now)));
        dissenters.sort_by_key(|it| it.at_least(now));
        // Any majority has the median among it.
        let median = dissenters.get(dissenters.len() / 2).map(|it| it.at_least(now));
        let votes_for = |time| dissenters.iter().filter(|it| it.allows(time, TOLERANCE, now)).count();
        median.filter(|&median| is_majority(votes_for(median))).unwrap_or(own)
    }
}
