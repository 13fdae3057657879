//! What a worker says of the time, toward each commit's confirmed time.

use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use seamline_core::clock::SteadyClock;
use tokio::time::Instant;

/// It lasts as long as the process, so a recovery doesn't make it forget a jump of the wall clock.
pub(super) struct WorkerClock {
    wall: Arc<dyn Fn() -> SystemTime + Send + Sync>,
    started_at: Instant,
    steady: Mutex<SteadyClock>,
}

impl WorkerClock {
    pub(super) fn start(wall: Arc<dyn Fn() -> SystemTime + Send + Sync>) -> Self {
        Self { wall, started_at: Instant::now(), steady: Mutex::default() }
    }

    pub(super) fn read(&self) -> SystemTime {
        self.steady.lock().read(self.started_at.elapsed(), (self.wall)())
    }
}
