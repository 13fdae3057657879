//! The one controller: it sets the backfills' share of the workers' threads from measured staleness.
//!
//! Backfills run in idle time and their output travels apart from the epochs, so mostly they need no limit. But they share
//! disks, caches, the network and the bucket with the standing views, and whatever harm they do there shows as staleness.
//!
//! The set point is halfway from the staleness that is aimed for to the promise: 3 s by default. For each second that
//! staleness is above it, the share is halved twice a second; below it, the share doubles at the same rate.

use std::time::Duration;

use crate::{PROMISED_STALENESS, Settings};

/// Doublings of the share in a second, for each second of error. At the promise, the share falls to its least in a second.
const GAIN: f64 = 2.0;
/// The least share. It is not zero, so that every backfill ends, even beside a bulk load that never does.
const MIN_SHARE: f64 = 1.0 / 16.0;

pub(crate) struct Governor {
    set_point: Duration,
    share: f64,
    updated_at: Duration,
}

impl Governor {
    /// Starts with the least share: a new generation's caches may be empty, and its producers are behind.
    pub(crate) fn new(settings: &Settings, now: Duration) -> Self {
        let fixed = settings.fixed_interval();
        let aim = if settings.early_commit { settings.freshness.min(fixed) } else { fixed };
        // With an aim near the promise or beyond, commits still get time to be made.
        let set_point = aim + (PROMISED_STALENESS.saturating_sub(aim) / 2).max(Duration::from_secs(1));
        Self { set_point, share: MIN_SHARE, updated_at: now }
    }

    /// Returns the share from now on. With nothing to `control`, it is 1, as no staleness is the next backfill's doing.
    pub(crate) fn update(&mut self, now: Duration, staleness: Duration, control: bool) -> f64 {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let error = self.set_point.as_secs_f64() - staleness.as_secs_f64();
        let share = self.share * (GAIN * error * elapsed.as_secs_f64()).exp2();
        self.share = if control { share.clamp(MIN_SHARE, 1.0) } else { 1.0 };
        self.share
    }

    /// What holds the backfills back, if anything does.
    pub(crate) fn throttled_by(&self) -> Option<&'static str> {
        (self.share < 1.0).then_some("staleness")
    }
}
