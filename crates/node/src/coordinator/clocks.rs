//! The time that a leader gives its barriers, and so to `now()`.
//!
//! > It is the one on which more than half of all nodes agree. Without such a majority it runs on, for as long as any
//! > clock bears it out. Otherwise, as at the start of a term, it is the leader's own.
//!
//! The leader asks each follower for its time every second. An answer was right at some moment between the question and its
//! arrival, so one that was held up only says less, and never outvotes a sound clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use seamline_control::LinkId;
use tokio::time::Instant;

pub(super) const ASK_EVERY: Duration = Duration::from_secs(1);
/// Clocks that differ by less than this agree.
const TOLERANCE: Duration = Duration::from_secs(1);

/// The followers' wall clocks.
#[derive(Clone, Default)]
pub(super) struct Clocks(Arc<Mutex<Ballot>>);

#[derive(Default)]
struct Ballot {
    readings: BTreeMap<LinkId, Reading>,
    /// The most followers that it has had. Those that are away count too, or one machine's nodes would be a majority meanwhile.
    max_followers: usize,
    last_outcome: Option<Reading>,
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
        let (Ballot { readings, max_followers, .. }, now) = (&mut *self.0.lock(), Instant::now());
        let new = Reading { time, asked_at, heard_at: now };
        let is_exact = |it: &Reading| it.heard_at - it.asked_at < TOLERANCE / 4;
        let fits =
            |last: &Reading| (is_exact(last) || !is_exact(&new)) && new.allows(last.at_least(now), TOLERANCE / 4, now);
        if !readings.get(&follower).is_some_and(fits) {
            readings.insert(follower, new);
            *max_followers = readings.len().max(*max_followers);
        }
    }

    pub fn forget(&self, follower: LinkId) {
        self.0.lock().readings.remove(&follower);
    }

    /// The time, if the leader's `own` clock says this.
    pub fn agreed(&self, own: SystemTime) -> SystemTime {
        let (mut ballot, now) = (self.0.lock(), Instant::now());
        let time = ballot.majority(own, now).or_else(|| ballot.running_on(own, now)).unwrap_or(own);
        if !ballot.readings.is_empty() {
            ballot.last_outcome = Some(Reading { time, asked_at: now, heard_at: now });
        }
        time
    }
}

impl Ballot {
    fn majority(&self, own: SystemTime, now: Instant) -> Option<SystemTime> {
        let is_majority = |count: usize| 2 * count > self.max_followers + 1;
        let mut dissenters = Vec::from_iter(self.readings.values().filter(|it| !it.allows(own, TOLERANCE, now)));
        if is_majority(1 + self.readings.len() - dissenters.len()) {
            return Some(own);
        }
        dissenters.sort_by_key(|it| it.at_least(now));
        // Any majority has the median among it.
        let median = dissenters.get(dissenters.len() / 2)?.at_least(now);
        is_majority(dissenters.iter().filter(|it| it.allows(median, TOLERANCE, now)).count()).then_some(median)
    }

    /// Where the last outcome has got to by `now`, if the leader's `own` clock has left it, and some follower's hasn't.
    fn running_on(&self, own: SystemTime, now: Instant) -> Option<SystemTime> {
        let time = self.last_outcome.filter(|last| !last.allows(own, TOLERANCE, now))?.at_least(now);
        self.readings.values().any(|it| it.allows(time, TOLERANCE, now)).then_some(time)
    }
}
