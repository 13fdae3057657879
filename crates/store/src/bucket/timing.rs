//! How long the store keeps a node waiting. From that the leader tells a slow path from a store that is slow for all.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Totals since the bucket was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestTimes {
    /// The time in which any request was in flight.
    pub waited: Duration,
    /// The times of all requests, added up.
    pub summed: Duration,
    /// How many have begun.
    pub count: u64,
    /// The bytes of rows that have been stored for commits, but for those in vital objects.
    pub row_bytes: u64,
    /// How many uploads a hedge has ended.
    pub rescues: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Timing(Mutex<Totals>);

#[derive(Debug, Default)]
struct Totals {
    times: RequestTimes,
    /// When the `times` were last brought up to date, and how many requests have been in flight since.
    as_of: Option<Instant>,
    in_flight: u32,
}

impl Totals {
    fn update(&mut self) -> &mut Self {
        let as_of = self.as_of.get_or_insert_with(Instant::now);
        let elapsed = as_of.elapsed();
        *as_of += elapsed;
        self.times.waited += elapsed * self.in_flight.min(1);
        self.times.summed += elapsed * self.in_flight;
        self
    }
}

impl Timing {
    /// Counts a request for as long as the result lives.
    pub(crate) fn begin(&self) -> Timed<'_> {
        let mut totals = self.0.lock();
        totals.update().in_flight += 1;
        totals.times.count += 1;
        Timed(self)
    }

    pub(super) fn add_rows(&self, bytes: u64) {
        self.0.lock().times.row_bytes += bytes;
    }

    pub(super) fn add_rescue(&self) {
        self.0.lock().times.rescues += 1;
    }

    pub(crate) fn read(&self) -> RequestTimes {
        self.0.lock().update().times
    }
}

pub(crate) struct Timed<'a>(&'a Timing);

impl Drop for Timed<'_> {
    fn drop(&mut self) {
        self.0.0.lock().update().in_flight -= 1;
    }
}
