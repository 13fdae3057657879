//! Measures a worker's *speed*: the processor time that its process gets, over the time for which its tasks have the executor's cores.
//!
//! Only epochs count. Between those the process still serves its clients, and with that time a worker at
//! half speed would seem to have two thirds.
//!
//! While the speed is low, the executor keeps other work out of the epochs' way.
//!
//! The leader leaves out a worker that is starved. That one then has no epochs, which would show no speed. So it keeps a core
//! busy until it has recovered, and isn't given partitions only to lose them again.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_store::Pool;
use tokio::time::Instant;

/// The least time on cores that a reading covers: two periods of a quota, as Linux has them by default.
const MIN_READING: Duration = Duration::from_millis(200);
/// The speed from which a worker is no longer starved, and how many readings in a row must show it. One may fall between pauses.
const RECOVERED: f64 = 0.75;
const RECOVERED_READINGS: u32 = 3;

pub(super) struct Speedometer {
    /// The executor's pool for background work.
    pool: Pool,
    /// Without this clock there are no readings.
    process_time: Option<fn() -> Duration>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open_spans: u32,
    /// The totals as of the last update: of the executor's cores, and of the process.
    totals: (Duration, Duration),
    /// By how much those have grown within spans since the last reading.
    asked: Duration,
    got: Duration,
    /// How many more readings must be high for it to have recovered, and whether a task is making the next.
    readings_to_recover: u32,
    is_exercising: bool,
}

/// The span of an epoch, for as long as it lives.
pub(super) struct Span(Arc<Speedometer>);

impl Speedometer {
    pub(super) fn new(pool: Pool, process_time: Option<fn() -> Duration>) -> Self {
        Self { pool, process_time, state: Mutex::default() }
    }

    pub(super) fn span(self: &Arc<Self>) -> Span {
        self.update(&mut self.state.lock()).open_spans += 1;
        Span(self.clone())
    }

    /// The speed since the last reading, if there has been enough work to show it.
    pub(super) fn read(self: &Arc<Self>, is_left_out: bool) -> Option<f64> {
        let mut state = self.state.lock();
        let State { asked, got, readings_to_recover, is_exercising, .. } = self.update(&mut state);
        let speed = (*asked >= MIN_READING).then(|| got.div_duration_f64(*asked).min(1.0));
        if let Some(speed) = speed {
            (*asked, *got) = (Duration::ZERO, Duration::ZERO);
            *readings_to_recover =
                if speed < RECOVERED { RECOVERED_READINGS } else { readings_to_recover.saturating_sub(1) };
            let is_starved = *readings_to_recover > 0;
            if self.pool.set_starved(is_starved) != is_starved {
                tracing::debug!(speed, is_starved, "its supply of processor time has changed");
            }
        }
        if is_left_out && *readings_to_recover > 0 && !std::mem::replace(is_exercising, true) {
            drop(state);
            self.pool.spawn(self.clone().exercise());
        }
        speed
    }

    /// Keeps a core busy for one reading. That goes by the wall clock, as the executor doesn't count a pause that falls between two polls.
    async fn exercise(self: Arc<Self>) {
        let Some(process_time) = self.process_time else { return };
        let (began, got_before) = (Instant::now(), process_time());
        while began.elapsed() < MIN_READING {
            std::hint::black_box(process_time());
            tokio::task::yield_now().await;
        }
        let state = &mut *self.state.lock();
        (state.asked, state.got, state.is_exercising) =
            (began.elapsed(), process_time().saturating_sub(got_before), false);
    }

    fn update<'a>(&self, state: &'a mut State) -> &'a mut State {
        let Some(process_time) = self.process_time else { return state };
        let (asked, got) = (self.pool.time_of_all_classes(), process_time());
        let (asked_before, got_before) = std::mem::replace(&mut state.totals, (asked, got));
        if state.open_spans > 0 {
            state.asked += asked.saturating_sub(asked_before);
            state.got += got.saturating_sub(got_before);
        }
        state
    }
}

impl Drop for Span {
    fn drop(&mut self) {
        self.0.update(&mut self.0.state.lock()).open_spans -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use seamline_store::{Class, Executor};

    use super::*;

    thread_local! {
        static ASKED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
        static GOT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    }

    #[tokio::test(start_paused = true)]
    async fn the_executor_favours_epochs_from_a_low_reading_until_three_high_ones() {
        let executor = Executor::simulated(|| ASKED.get());
        let (epochs, background) = (executor.pool(Class::Epochs), executor.pool(Class::Backfills));
        let speedometer = Arc::new(Speedometer::new(background.clone(), Some(|| GOT.get())));
        let mut told = Vec::new();
        for speed in [1.0, 0.4, 1.0, 1.0, 1.0] {
            let span = speedometer.span();
            let work = async move {
                ASKED.set(ASKED.get() + 2 * MIN_READING);
                GOT.set(GOT.get() + MIN_READING.mul_f64(2.0 * speed));
                Ok(())
            };
            epochs.run(work).await.unwrap();
            tokio::time::sleep(3 * MIN_READING).await;
            drop(span);
            assert!(speedometer.read(false).is_some());
            told.push(background.set_starved(false));
        }
        assert_eq!(told, [false, true, true, true, false]);
    }
}
