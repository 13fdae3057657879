//! Measures a worker's speed while it does its real work, for the leader to compare with the others'.
//!
//! A *pause* is a sleep that ends late. Schedulers favour a thread that has slept, and this one is the network's, so the worker's own
//! load causes none. What does is whatever stops the whole process: a quota, a hypervisor, or swapping.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_control::message::{Reading, StoreWait, ToLeader};
use seamline_store::{Bucket, RequestTimes};
use tokio::time::{Instant, sleep_until};

use super::Shared;
use crate::network::Sender;

/// The time between readings.
const PERIOD: Duration = Duration::from_millis(300);
/// How many periods a reading of pauses covers. A single pause, however long, falls within one.
const PERIODS: usize = 3;
/// The length of each sleep, and of the shortest pause that counts.
const SLEEP: Duration = Duration::from_millis(20);
/// The length of each sleep until one has met a pause. It divides no usual period of a quota.
const IDLE_SLEEP: Duration = Duration::from_millis(157);

impl Shared {
    /// Sends the leader its readings, whenever there is something to read.
    pub(super) async fn send_readings(&self, leader: &Sender) -> Infallible {
        let mut pauses = [0.0; PERIODS];
        loop {
            pauses.rotate_left(1);
            pauses[PERIODS - 1] = paused_share(pauses != [0.0; PERIODS]).await;
            let (least, most) = (pauses.into_iter().fold(1.0, f64::min), pauses.into_iter().fold(0.0, f64::max));
            let received = self.environment.transfers.take();
            let readings = [
                (most > 0.0).then_some(Reading::Pauses { least, most }),
                self.host.store.bucket().overdue_upload().map(|(age, bytes)| Reading::Upload { age, bytes }),
                (!received.is_empty()).then_some(Reading::Received(received)),
            ];
            readings.into_iter().flatten().for_each(|reading| leader.post(&ToLeader::Reading(reading)));
        }
    }
}

/// Cuts the times of a worker's requests to the store into those of each commit.
pub(super) struct StoreWaits {
    bucket: Bucket,
    taken: Mutex<RequestTimes>,
}

impl StoreWaits {
    pub(super) fn from_now(bucket: Bucket) -> Self {
        Self { taken: Mutex::new(bucket.request_times()), bucket }
    }

    /// Those since the last call.
    pub(super) fn take(&self) -> StoreWait {
        let now = self.bucket.request_times();
        let then = std::mem::replace(&mut *self.taken.lock(), now);
        let count = (now.count - then.count).max(1);
        StoreWait { time: now.waited - then.waited, latency: (now.summed - then.summed).div_f64(count as f64) }
    }
}

/// Sleeps through a [`PERIOD`], and returns the share of it that the process was paused for.
async fn paused_share(has_lately_paused: bool) -> f64 {
    let (began, mut paused) = (Instant::now(), Duration::ZERO);
    while began.elapsed() < PERIOD {
        let due = Instant::now() + if has_lately_paused || !paused.is_zero() { SLEEP } else { IDLE_SLEEP };
        sleep_until(due).await;
        paused += Some(due.elapsed()).filter(|late| *late >= SLEEP).unwrap_or_default();
    }
    paused.div_duration_f64(began.elapsed())
}
