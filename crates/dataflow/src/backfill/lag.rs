//! How far a flow may trail. Catching up seldom is cheaper, so while a flow has something to scan it lets changes pile up.
//!
//! Epochs come at any rate, so lags are measured by the barriers' clock.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use seamline_core::Epoch;

/// A flow that is scanning lets changes wait for this long.
const RIPE: Duration = Duration::from_secs(2);
/// If they wait for this long, it isn't keeping up.
pub(crate) const STALE: Duration = Duration::from_secs(5);
/// If they wait for this long, its view scans no further until it has caught up.
const OVERDUE: Duration = Duration::from_secs(10);
/// A flow that lacks only this much, or two epochs, can make it up within an epoch.
const RECENT: Duration = Duration::from_millis(500);

/// The latest epochs, each with the time from the first to its barrier.
pub(crate) struct Lags {
    epochs: VecDeque<(Epoch, Duration)>,
    last_at: Option<SystemTime>,
}

impl Lags {
    /// All up to `start` counts as long ago.
    pub fn new(start: Epoch) -> Self {
        Self { epochs: [(start, Duration::ZERO)].into(), last_at: None }
    }

    pub fn seal(&mut self, epoch: Epoch, at: SystemTime) {
        let elapsed = self.last_at.replace(at).map_or(STALE, |last| at.duration_since(last).unwrap_or_default());
        self.epochs.push_back((epoch, self.last().1 + elapsed));
        let overdue = self.overdue();
        self.epochs.retain(|(epoch, _)| *epoch >= overdue);
    }

    /// The time of the last barrier, from some start.
    pub fn now(&self) -> Duration {
        self.last().1
    }

    pub fn sealed(&self) -> Epoch {
        self.last().0
    }

    /// The last epoch that is not recent.
    pub fn settled(&self) -> Epoch {
        self.before(RECENT).min(Epoch(self.sealed().0.saturating_sub(2)))
    }

    /// The last epoch whose changes have waited long enough.
    pub fn ripe(&self) -> Epoch {
        self.before(RIPE)
    }

    /// The last epoch whose changes have waited too long.
    pub fn stale(&self) -> Epoch {
        self.before(STALE)
    }

    /// The last epoch whose changes come before any scan.
    pub fn overdue(&self) -> Epoch {
        self.before(OVERDUE)
    }

    fn last(&self) -> (Epoch, Duration) {
        self.epochs[self.epochs.len() - 1]
    }

    fn before(&self, lag: Duration) -> Epoch {
        self.epochs[self.epochs.partition_point(|(_, time)| *time + lag <= self.last().1).saturating_sub(1)].0
    }
}
