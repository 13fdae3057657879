//! Measures a worker's *speed*: the processor time that its process gets, over the time for which its tasks have the executor's cores.
//!
//! Only *spans* of work count, such as epochs. Between those the process still serves its clients, and with that time a worker at
//! half speed would seem to have two thirds.
//!
//! The leader leaves out a worker that is starved. That one then has no epochs, which would show no speed. So it keeps a core
//! busy until it has recovered, and isn't given partitions only to lose them again.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_store::Pool;

/// The least time on cores that a reading covers: two periods of a quota, as Linux has them by default.
const MIN_READING: Duration = Duration::from_millis(200);
/// The speed from which a worker that is left out has recovered.
const RECOVERED: f64 = 0.75;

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
    /// Whether the last reading was low, and no task has been started for the next.
    wants_exercise: bool,
}

/// A span of work, for as long as it lives.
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
        let State { asked, got, wants_exercise, .. } = self.update(&mut state);
        let speed = (*asked >= MIN_READING).then(|| got.div_duration_f64(*asked).min(1.0));
        if let Some(speed) = speed {
            (*asked, *got, *wants_exercise) = (Duration::ZERO, Duration::ZERO, speed < RECOVERED);
        }
        if is_left_out && std::mem::take(wants_exercise) {
            drop(state);
            self.pool.spawn(self.clone().exercise());
        }
        speed
    }

    /// Keeps a core busy for one reading.
    async fn exercise(self: Arc<Self>) {
        let (_span, until) = (self.span(), self.pool.time_of_all_classes() + MIN_READING);
        while self.pool.time_of_all_classes() < until {
            std::hint::black_box(self.process_time.map(|read| read()));
            tokio::task::yield_now().await;
        }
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
