//! How long the store has kept a worker waiting for each commit. From that the leader tells a slow worker from a slow store.

use parking_lot::Mutex;
use seamline_control::message::StoreWait;
use seamline_store::{Bucket, RequestTimes};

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
        let latency = (now.summed - then.summed).div_f64(count as f64);
        let (row_bytes, has_needed_a_hedge) = (now.row_bytes - then.row_bytes, now.rescues > then.rescues);
        StoreWait { time: now.waited - then.waited, latency, row_bytes, has_needed_a_hedge }
    }
}
