//! Which clock may decide what. Any wall clock may be wrong, so nothing is deleted on the word of one.
//!
//! * `now()`, and the times that people read, are by the leader's wall clock, unless most nodes agree on another time.
//! * Durations are measured in [`Uptime`], which needs no wall clock.
//! * The *confirmed time* is one that several nodes' [`SteadyClock`]s have all reached: see [`confirmed_time`]. `now()` in a write is no earlier.
//! * Rows expire by the confirmed time, as far as the [`RetentionClock`] has reached it too. A process has to believe the clock that it
//!   starts with, so only the retention clock, which each commit stores, notices a jump across a restart.

use std::fs::read_to_string;
use std::ops::Add;
use std::sync::LazyLock;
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

/// How long a machine has been up. Nobody can set that clock, and it outlasts a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineUptime {
    /// A number that Linux draws anew at each boot.
    boot: u64,
    ms: i64,
}

impl MachineUptime {
    /// This machine's uptime, if its operating system tells.
    pub fn now() -> Option<Self> {
        static BOOT: LazyLock<Option<u64>> = LazyLock::new(|| {
            let id = read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
            u64::from_str_radix(id.trim().rsplit('-').next()?, 16).ok()
        });
        let seconds: f64 = read_to_string("/proc/uptime").ok()?.split(' ').next()?.parse().ok()?;
        Some(Self { boot: (*BOOT)?, ms: (seconds * 1000.0) as i64 })
    }

    /// The time since an `earlier` reading, if both are of one boot of one machine.
    pub fn since(self, earlier: Self) -> Option<Duration> {
        u64::try_from(self.ms - earlier.ms).ok().filter(|_| self.boot == earlier.boot).map(Duration::from_millis)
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

/// The cluster's wall clock, checked against the time that its leaders have measured with their monotonic clocks.
///
/// The time between two leaders is measured only if they share a [`MachineUptime`]. Otherwise a week's outage looks like a clock that
/// is a week ahead. Either counts only once the wall clock has kept that lead for [`PROBATION`], under any number of leaders.
/// A further lead that comes meanwhile waits for the next probation, so all time that has really passed counts within two.
///
/// Invariant: the time is at most the wall clock's, and gains on measured time only by a lead that has lasted a whole probation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionClock {
    time: SystemTime,
    probation: Option<Probation>,
}

/// A lead of the wall clock over a [`RetentionClock`], which doesn't count yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Probation {
    /// The least lead since the probation began.
    lead: Duration,
    /// The measured time since the probation began.
    served: Duration,
}

impl RetentionClock {
    /// A clock that takes this time on trust.
    pub fn starting_at(time: SystemTime) -> Self {
        Self { time, probation: None }
    }

    /// A time that has passed, unless the wall clock has been ahead for a whole probation.
    pub fn time(&self) -> SystemTime {
        self.time
    }

    /// Moves on to a reading of the `wall` clock. At least the `measured` time has passed since the last reading.
    pub fn advance(&mut self, measured: Duration, wall: SystemTime) {
        self.time = wall.min(self.time + measured);
        let lead = wall.duration_since(self.time).expect("the time is at most the wall clock's");
        let probation = match self.probation {
            Some(earlier) => Probation { lead: earlier.lead.min(lead), served: earlier.served + measured },
            None => Probation { lead, served: Duration::ZERO },
        };
        let is_over = probation.served >= PROBATION;
        if is_over {
            self.time += probation.lead;
        }
        self.probation = (!is_over && probation.lead > MAX_DRIFT).then_some(probation);
    }
}

/// The latest time that all of these clocks but one have reached, and two at least. So one clock that is ahead deletes
/// nothing, and one of three or more that is behind keeps nothing. It is no later than the `barrier`'s time, on which standbys and
/// absent nodes have voted too: during a drain, all readings but one may be of a single machine.
///
/// Slow clocks undo no time that has passed. An `earlier` confirmed time runs on by the uptime since, as far as the barrier's
/// time or half of the clocks bear it out. The barrier's alone won't do: a new leader's first has that leader's own time.
pub fn confirmed_time(
    mut readings: Vec<SystemTime>,
    earlier: Option<(SystemTime, Duration)>,
    barrier: SystemTime,
) -> SystemTime {
    readings.sort();
    let (reached, borne_out) =
        (barrier.min(readings[usize::from(readings.len() > 2)]), barrier.max(readings[readings.len() / 2]));
    earlier.filter(|(time, _)| reached < *time).map_or(reached, |(time, age)| reached.max(borne_out.min(time + age)))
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

    /// What a retention clock that starts at 100 says after each of these pairs of measured time and wall clock, in seconds.
    fn retention_times<const N: usize>(readings: [(u64, u64); N]) -> [u64; N] {
        let mut clock = RetentionClock::starting_at(at(100));
        readings.map(|(measured, wall)| {
            clock.advance(Duration::from_secs(measured), at(wall));
            clock.time().duration_since(at(0)).unwrap().as_secs()
        })
    }

    #[test]
    fn an_outage_counts_after_one_probation() {
        assert_eq!(retention_times([(0, 90_100), (3599, 93_699), (1, 93_700)]), [100, 3699, 93_700]);
    }

    #[test]
    fn a_lead_that_is_interrupted_starts_its_probation_again() {
        let readings = [(0, 90_100), (3000, 93_100), (10, 3110), (10, 93_120), (3000, 96_120), (600, 96_720)];
        assert_eq!(retention_times(readings), [100, 3100, 3110, 3120, 6120, 96_720]);
    }

    #[test]
    fn a_jump_does_not_share_the_probation_of_an_earlier_outage() {
        assert_eq!(retention_times([(0, 160), (3599, 93_759), (1, 93_760), (1, 3761)]), [100, 3699, 3760, 3761]);
    }

    #[test]
    fn a_clock_that_was_set_back_is_on_probation_when_it_jumps_ahead_again() {
        assert_eq!(retention_times([(10, 20), (10, 120)]), [20, 30]);
    }

    #[test]
    fn no_single_clock_moves_the_confirmed_time_ahead() {
        let confirmed = |readings: &[u64]| confirmed_time(readings.iter().map(|&it| at(it)).collect(), None, at(900));
        assert_eq!(confirmed(&[900, 10]), at(10));
        assert_eq!(confirmed(&[900, 10, 11]), at(11));
        assert_eq!(confirmed(&[900, 900, 900, 10, 11]), at(11));
        assert_eq!(confirmed(&[11, 1, 10]), at(10));
        assert_eq!(confirmed_time(vec![at(900), at(900), at(10)], None, at(11)), at(11));
    }

    #[test]
    fn the_confirmed_time_goes_back_only_with_most_clocks() {
        let earlier = Some((at(900), Duration::from_secs(1)));
        let confirmed = |readings: &[u64]| confirmed_time(readings.iter().map(|&it| at(it)).collect(), earlier, at(10));
        assert_eq!(confirmed(&[10, 10, 902, 902]), at(901));
        assert_eq!(confirmed(&[10, 10, 10, 902]), at(10));
    }
}
