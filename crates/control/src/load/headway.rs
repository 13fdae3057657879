//! The one measure of a view's progress outside the epochs: how far it has scanned, and then its backlog.
//!
//! Only a record counts. A recovery takes scans back, and a backlog rises with each epoch and falls with each step, so mere movement
//! would let a view that gets nowhere seem to advance for ever.

use std::time::Duration;

/// A backlog is compared with those of the last one or two spans of this length, each of several data epochs. Older ones are
/// forgotten, so that a view is seen to gain again after a burst of changes.
const SPAN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Headway {
    /// The furthest stage, and the most rows that it has scanned in that.
    furthest: Option<(u32, u64)>,
    /// The lowest backlog in the last span and in the present one, in rows.
    lows: [u64; 2],
    span_age: Duration,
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

    /// Notes its backlog, the `elapsed` time after the last. Returns whether that is lower than it has lately been.
    pub fn note_backlog(&mut self, elapsed: Duration, rows: u64) -> bool {
        let has_gained = self.lows.iter().all(|&low| rows < low);
        (self.span_age, self.peak_age) = (self.span_age + elapsed, self.peak_age + elapsed);
        if self.span_age >= SPAN {
            (self.lows, self.span_age) = ([self.lows[1], rows], Duration::ZERO);
        }
        self.lows[1] = self.lows[1].min(rows);
        if has_gained || rows > self.peak {
            (self.peak, self.peak_age) = (rows, Duration::ZERO);
        }
        has_gained
    }

    /// Whether its backlog has long stopped growing. However slow it is then, as behind a slow store, it doesn't lack room.
    pub fn holds_its_ground(&self) -> bool {
        self.peak > 0 && self.peak_age >= SPAN
    }
}
