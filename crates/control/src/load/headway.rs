//! The one measure of a view's progress outside the epochs: how far it has scanned, and then its backlog.
//!
//! A recovery takes scans back, and a backlog rises with each epoch and falls with each step. So mere movement is no progress, or a
//! view that gets nowhere would seem to advance for ever. A scan must come further than ever, and a backlog must lose a quarter.

use std::time::Duration;

/// A backlog whose peak has stood for this long has stopped growing. It is several data epochs.
const SPAN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Headway {
    /// The furthest stage, and the most rows that it has scanned in that.
    furthest: Option<(u32, u64)>,
    /// The highest backlog since it last made progress, and for how long that has stood.
    peak: u64,
    peak_age: Duration,
}

impl Headway {
    /// Notes where its scan is. Returns whether that is further than ever.
    pub fn note_scan(&mut self, stage: u32, rows: u64) -> bool {
        let is_further = Some((stage, rows)) > self.furthest;
        if is_further {
            (self.furthest, self.peak) = (Some((stage, rows)), 0);
        }
        is_further
    }

    /// Notes its backlog, the `elapsed` time after the last. Returns whether that has shrunk by a quarter.
    pub fn note_backlog(&mut self, elapsed: Duration, rows: u64) -> bool {
        self.peak_age += elapsed;
        let has_shrunk = (1..self.peak / 4 * 3).contains(&rows);
        if has_shrunk || rows > self.peak {
            (self.peak, self.peak_age) = (rows, Duration::ZERO);
        }
        has_shrunk
    }

    /// Whether its backlog has long stopped growing. However slow it is then, as behind a slow store, it doesn't lack room.
    pub fn holds_its_ground(&self) -> bool {
        self.peak > 0 && self.peak_age >= SPAN
    }
}
