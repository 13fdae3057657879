//! Measures a worker's *speed*: the processor time that its process gets, over the time for which its tasks have the executor's cores.
//!
//! The leader leaves out a worker that is starved. That one then has nothing to do, which would show no speed. So it keeps a core
//! busy until it has recovered, and isn't given partitions only to lose them again.

use std::time::Duration;

use parking_lot::Mutex;

use super::Shared;

/// The least time on cores that a reading covers: two periods of a quota, as Linux has them by default.
const MIN_READING: Duration = Duration::from_millis(200);
/// The speed from which a worker that is left out has recovered.
const RECOVERED: f64 = 0.75;

#[derive(Default)]
pub(super) struct Speedometer(Mutex<LastReading>);

#[derive(Default)]
struct LastReading {
    /// The totals as it ended: of the executor's cores, and of the process.
    totals: Option<(Duration, Duration)>,
    is_low: bool,
    /// Whether a task has been started for the next.
    is_exercising: bool,
}

impl Shared {
    /// The speed since the last reading, if there has been enough work to show it.
    pub(super) fn read_speed(&self) -> Option<f64> {
        let (process_time, last) = (self.environment.process_time?, &mut *self.speedometer.0.lock());
        let (asked, got) = (self.host.foreground.time_of_all_classes(), process_time());
        let (asked_before, got_before) = *last.totals.get_or_insert((asked, got));
        let speed = (asked >= asked_before + MIN_READING).then(|| {
            let speed = got.saturating_sub(got_before).div_duration_f64(asked - asked_before).min(1.0);
            *last = LastReading { totals: Some((asked, got)), is_low: speed < RECOVERED, is_exercising: false };
            speed
        });
        if last.is_low && self.left_out.borrow().is_some() && !std::mem::replace(&mut last.is_exercising, true) {
            let pool = self.host.background.clone();
            self.host.background.spawn(async move {
                while pool.time_of_all_classes() < asked + MIN_READING {
                    std::hint::black_box(process_time());
                    tokio::task::yield_now().await;
                }
            });
        }
        speed
    }
}
