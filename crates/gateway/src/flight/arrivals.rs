//! When a call may have reached this worker.
//!
//! A call lies unread in its socket for as long as the worker hangs, and its producer may open another stream elsewhere
//! meanwhile. So a call that is read just after a hang counts from the hang's beginning.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_millis(100);
/// The ticks that are remembered. A worker that wakes has the time between them to read what has been waiting.
const TICKS: usize = 4;
/// How late those ticks must be, together, to show a hang. The leader waits longer than this before it leaves a worker out.
const HANG: Duration = Duration::from_millis(400);

/// The times of the last ticks, oldest first.
#[derive(Clone)]
pub struct Arrivals(Arc<Mutex<[Instant; TICKS]>>);

impl Arrivals {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new([Instant::now(); TICKS])))
    }

    /// Must run on the threads that read the calls.
    pub async fn tick(self) -> Infallible {
        loop {
            sleep(TICK).await;
            let mut ticks = self.0.lock();
            ticks[0] = Instant::now();
            ticks.rotate_left(1);
        }
    }

    /// The earliest that a call which is read now may have arrived.
    pub fn earliest(&self) -> Instant {
        let oldest = self.0.lock()[0];
        if oldest.elapsed() > TICK * TICKS as u32 + HANG { oldest } else { Instant::now() }
    }
}
