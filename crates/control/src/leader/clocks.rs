//! The leader's part in deciding the time by which rows expire. [`seamline_core::clock`] has the rules.

use std::time::{Duration, SystemTime};

use seamline_core::Commit;
use seamline_core::clock::{RetentionClock, SteadyClock};

use crate::Now;

/// The clocks that a leader keeps through all its generations.
#[derive(Default)]
pub(crate) struct LeaderClocks {
    steady: SteadyClock,
    /// The time that is known to have passed between the last commit and this leader's start.
    pub(crate) measured_outage: Duration,
    /// The retention clock, and the leader's monotonic time when it was last advanced.
    retention: Option<(RetentionClock, Duration)>,
    /// The last commit's confirmed time, and the time that has been measured since.
    confirmed: Option<(SystemTime, Duration)>,
}

/// What a leader's clocks say at one moment.
pub(crate) struct Readings {
    pub(crate) steady_time: SystemTime,
    pub(crate) retention_clock: RetentionClock,
}

impl LeaderClocks {
    /// Reads the clocks. The first reading takes the retention clock from the `last` commit, whose barrier was sent before this leader
    /// began. Only a new cluster takes the wall clock on trust.
    pub(crate) fn read(&mut self, now: Now, last: Option<&Commit>) -> Readings {
        let (mut clock, measured) = match (self.retention, last) {
            (Some((clock, advanced_at)), _) => (clock, now.elapsed - advanced_at),
            (None, Some(last)) => (last.retention_clock(), self.measured_outage + now.elapsed),
            (None, None) => (RetentionClock::starting_at(now.wall), Duration::ZERO),
        };
        self.confirmed = last.map(|last| match self.confirmed {
            Some((time, age)) if time == last.confirmed_time => (time, age + measured),
            Some(_) => (last.confirmed_time, Duration::ZERO),
            None => (last.confirmed_time, measured),
        });
        // A leader whose clock alone is slow must not set the retention clock back, which would take a probation to undo.
        clock.advance(measured, self.confirmed.map_or(now.wall, |(time, age)| now.wall.max(time + age)));
        self.retention = Some((clock, now.elapsed));
        Readings { steady_time: self.steady.read(now.elapsed, now.own_wall), retention_clock: clock }
    }
}
