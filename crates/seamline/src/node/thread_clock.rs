//! The processor time of the calling thread, mostly without a system call.
//!
//! An epoch reads it a few times for each view, often microseconds apart, and Linux has no fast path for that clock. But a thread
//! runs for no longer than the wall clock says. So shortly after a true reading, the wall clock's advance stands in for the thread's.
//!
//! > **Invariant.** A reading never falls, and is within [`MAX_ESTIMATED`] of the true time. Errors don't add up.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// For how long after a true reading the wall clock is used.
const MAX_ESTIMATED: Duration = Duration::from_micros(100);

#[derive(Clone, Copy, Default)]
struct Clock {
    /// The last true reading, and when it was taken.
    exact: Option<(Duration, Instant)>,
    /// The last reading that was given out.
    given: Duration,
}

impl Clock {
    fn read(&mut self, now: Instant, exact: impl FnOnce() -> Duration) -> Duration {
        let recent = self.exact.filter(|(_, at)| now - *at < MAX_ESTIMATED);
        let (time, at) = *self.exact.insert(recent.unwrap_or_else(|| (exact(), now)));
        self.given = self.given.max(time + (now - at));
        self.given
    }
}

/// About how long the calling thread has been running on a processor.
pub fn processor_time() -> Duration {
    thread_local!(static CLOCK: Cell<Clock> = Cell::default());
    let mut clock = CLOCK.get();
    let time = clock.read(Instant::now(), super::process::processor_time);
    CLOCK.set(clock);
    time
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readings_rise_and_stay_near_the_true_time_of_a_thread_that_often_sleeps() {
        let (mut clock, mut now, mut calls) = (Clock::default(), Instant::now(), 0);
        let (mut ran, mut last) = (Duration::ZERO, Duration::ZERO);
        for step in 0..10_000 {
            let (running, asleep) = (step % 7, [0, 0, 30, 0, 0][step as usize % 5] + step % 1000 / 999 * 50_000);
            ran += Duration::from_micros(running);
            now += Duration::from_micros(running + asleep);
            let time = clock.read(now, || {
                calls += 1;
                ran
            });
            assert!(time >= last && time.abs_diff(ran) < MAX_ESTIMATED, "{time:?} after {last:?}, for {ran:?}");
            last = time;
        }
        assert!(calls < 1_000, "{calls} system calls");
    }
}
