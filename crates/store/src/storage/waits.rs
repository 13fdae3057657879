//! How long one piece of work has waited for the bucket in its scans.
//!
//! Lookups are left out. They are as many as the keys that their caller was given, whereas one change can set off a scan of any length.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The most that one request counts for. So an outage of the store or a pause of the process doesn't make a short scan look long.
const MAX_WAIT_PER_REQUEST: Duration = Duration::from_millis(200);

/// The time in which any request was in flight, and when the last was answered.
#[derive(Default)]
pub(crate) struct ScanWaits(Mutex<(Duration, Option<Instant>)>);

impl ScanWaits {
    /// Notes the answer to a request that `began` then.
    pub fn add(&self, began: Instant) {
        let ((total, last_answer), now) = (&mut *self.0.lock(), Instant::now());
        let uncounted_since = last_answer.replace(now).map_or(began, |last| last.max(began));
        *total += (now - uncounted_since).min(MAX_WAIT_PER_REQUEST);
    }

    pub fn total(&self) -> Duration {
        self.0.lock().0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn requests_in_flight_together_count_once_and_an_outage_counts_as_one_slow_request() {
        let waits = ScanWaits::default();
        for (millis, requests) in [(100, 30), (100, 1), (60_000, 30)] {
            let began = Instant::now();
            tokio::time::sleep(Duration::from_millis(millis)).await;
            (0..requests).for_each(|_| waits.add(began));
        }
        assert_eq!(waits.total().as_millis(), 400);
    }
}
