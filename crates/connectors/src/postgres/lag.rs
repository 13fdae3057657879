//! As of when a reader of the log has all that upstream had committed. No I/O.
//!
//! A quiet stream proves nothing: the server may hold the log back, as it does for a standby in `synchronized_standby_slots`,
//! and a message may have waited on its way. So the reader asks where the log ends, and measures itself against that.

use std::time::Duration;

use tokio::time::Instant;

use super::wire::Lsn;

/// The least time between two questions about the log's end.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// The end of upstream's log at one moment.
pub struct LogEnd {
    pub asked_at: Instant,
    /// Upstream's clock just after that, in microseconds since 2000.
    pub server_time: u64,
    pub place: Lsn,
    /// Whether that is the end of a page, and the sender waits for more. It may be inside a record, where no reader ever stands.
    pub is_sent: bool,
}

pub struct LagMeter {
    /// The end of the log that the reader is to reach next, or has reached last.
    goal: LogEnd,
    /// When the log's end was last asked for.
    asked_at: Instant,
    /// A moment as of which all has been read, unless that has been taken.
    read_through: Option<Instant>,
}

impl LagMeter {
    pub fn new(goal: LogEnd) -> Self {
        Self { asked_at: goal.asked_at, goal, read_through: None }
    }

    /// Takes a later `end` for its goal, if the reader's `position` has reached the last one, or may never.
    pub fn aim_at(&mut self, end: LogEnd, position: Lsn) {
        (self.read_through, self.asked_at) = (self.take(position), end.asked_at);
        if position >= self.goal.place || end.is_sent && !self.goal.is_sent {
            self.goal = end;
        }
    }

    /// Notes that the transaction which is being read has committed at this time, by upstream's clock.
    pub fn note_commit(&mut self, server_time: u64) {
        let age = Duration::from_micros(self.goal.server_time.saturating_sub(server_time));
        self.read_through = self.read_through.max(self.goal.asked_at.checked_sub(age));
    }

    /// Notes a keepalive that was sent at this time, by upstream's clock. All that was sent before it has been read.
    pub fn note_keepalive(&mut self, server_time: u64, position: Lsn) {
        if self.goal.is_sent && server_time > self.goal.server_time {
            self.goal.place = self.goal.place.min(position);
        }
    }

    /// A moment as of which a reader that is at `position`, between two transactions, has read all; if one is known.
    pub fn take(&mut self, position: Lsn) -> Option<Instant> {
        self.read_through.take().max((position >= self.goal.place).then_some(self.goal.asked_at))
    }

    /// Whether it is time to ask for the log's end again.
    pub fn is_due(&self) -> bool {
        self.asked_at.elapsed() >= ASK_EVERY
    }
}
