//! Which clock may decide what. Any wall clock may be wrong, so nothing is deleted on the word of one.
//!
//! * `now()`, and the times that people read, are by the leader's wall clock, unless most nodes agree on another time.
//! * Durations are measured in [`Uptime`], which needs no wall clock.
//! * Rows expire by the *confirmed time*, which several nodes' [`SteadyClock`]s have all reached: see [`confirmed_time`].

use std::ops::Add;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

/// How long a wall clock must keep to a new setting before that is believed.
const PROBATION: Duration = Duration::from_secs(3600);
/// How far a wall clock may drift from the monotonic one, before it counts as having been set.
const MAX_DRIFT: Duration = Duration::from_secs(1);

/// For how long a cluster's generations have run, by their leaders' monotonic clocks. It never goes back from one commit
/// to the next, never runs faster than real time, and within seconds stands still while nothing commits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Uptime(pub Duration);

impl Add<Duration> for Uptime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

/// One process's wall clock, checked against its monotonic clock: a jump ahead counts only after a probation.
///
/// All nodes may share a machine, and so one wall clock. Their agreement would then prove nothing.
#[derive(Default)]
pub struct SteadyClock {
    /// When the monotonic clock was at zero, by the setting that is believed.
    believed: Option<SystemTime>,
    /// The same by the latest setting, and the monotonic time at which that was first seen.
    latest: Option<(SystemTime, Duration)>,
}

impl SteadyClock {
    /// The time, given what the two clocks say.
    pub fn read(&mut self, monotonic: Duration, wall: SystemTime) -> SystemTime {
        let origin = wall - monotonic;
        self.latest.take_if(|(latest, _)| origin > *latest + MAX_DRIFT || *latest > origin + MAX_DRIFT);
        let (_, since) = *self.latest.get_or_insert((origin, monotonic));
        self.believed.take_if(|_| monotonic >= since + PROBATION);
        wall.min(*self.believed.get_or_insert(origin) + monotonic)
    }
}

/// The latest time that all of these clocks but one have reached, and two at least. So one clock that is ahead deletes
/// nothing, and one of three or more that is behind keeps nothing.
pub fn confirmed_time(mut readings: Vec<SystemTime>) -> SystemTime {
    readings.sort();
    readings[usize::from(readings.len() > 2)]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
    }

    #[test]
    fn a_jump_ahead_is_believed_only_once_it_has_lasted() {
        let mut clock = SteadyClock::default();
        let mut read = |monotonic, wall| clock.read(Duration::from_secs(monotonic), at(wall));
        assert_eq!(read(0, 100), at(100));
        assert_eq!(read(10, 90_110), at(110), "it has jumped ahead");
        assert_eq!(read(20, 120), at(120), "and come back");
        assert_eq!(read(30, 50), at(50), "a jump back counts at once");
        assert_eq!(read(40, 140), at(140), "and so does the return from it");
        assert_eq!(read(50, 90_150), at(150));
        assert_eq!(read(3649, 93_749), at(3749));
        assert_eq!(read(3650, 93_750), at(93_750));
    }

    #[test]
    fn no_single_clock_moves_the_confirmed_time_ahead() {
        let confirmed = |readings: &[u64]| confirmed_time(readings.iter().map(|&it| at(it)).collect());
        assert_eq!(confirmed(&[900, 10]), at(10));
        assert_eq!(confirmed(&[900, 10, 11]), at(11));
        assert_eq!(confirmed(&[900, 900, 900, 10, 11]), at(11));
        assert_eq!(confirmed(&[11, 1, 10]), at(10));
    }
}
