//! The space that a store on a disk has for backfills.
//!
//! What they store themselves counts at once, so that one can't fill the disk. Space that anything else takes counts only once
//! it has stayed taken for a while: another program may give it back, and a view that has failed stays so.

use std::time::Duration;

/// Space that others have taken counts after one or two of these.
const PERIOD: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct FreeSpace {
    /// The most bytes that were free in the last period and in this one, less what backfills have stored since.
    peaks: [u64; 2],
    period_began: Duration,
    stored_bytes: u64,
}

impl FreeSpace {
    /// The bytes that count as free `now`, if the disk has `free_bytes` and the backfills have `stored_bytes`.
    pub(super) fn observe(&mut self, now: Duration, free_bytes: u64, stored_bytes: u64) -> u64 {
        let growth = stored_bytes.saturating_sub(std::mem::replace(&mut self.stored_bytes, stored_bytes));
        let [mut last, mut this] = self.peaks.map(|peak| peak.saturating_sub(growth));
        if now >= self.period_began + PERIOD {
            (last, this, self.period_began) = (this, 0, now);
        }
        self.peaks = [last, this.max(free_bytes)];
        last.max(self.peaks[1])
    }
}
