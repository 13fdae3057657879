//! The one controller: it sets the backfills' share of the workers' threads from measured staleness and [load](super::load).
//!
//! Backfills run in idle time and their output travels apart from the epochs, so mostly they need no limit. But they share
//! disks, caches, the network and the bucket with the standing views, and whatever harm they do there shows as staleness.
//!
//! The set point is 4 s by default. For each second that staleness is above it, the share is halved twice a second; below
//! it, the share doubles at the same rate. New views are *stopped* altogether while the cluster is full, and when
//! staleness nears the promise. If it stays there although they have long been stopped, it is the store's doing and not
//! theirs, and they go on with the least share.

use std::time::Duration;

use crate::{PROMISED_STALENESS, Settings};

/// Doublings of the share in a second, for each second of error. At the promise, the share falls to its least in two seconds.
const GAIN: f64 = 2.0;
/// The least share, and the one that views start from after a stop.
const MIN_SHARE: f64 = 1.0 / 16.0;
/// How far the set point is below the promise. New views are stopped at half of that.
const MARGIN: Duration = Duration::from_secs(1);
/// The longest stop for staleness. By then, two commits have had the cluster to themselves.
const MAX_STOP: Duration = Duration::from_secs(10);

/// Why new views are stopped.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stop {
    Full,
    Stale,
}

pub(crate) struct Governor {
    set_point: Duration,
    share: f64,
    stop: Option<Stop>,
    /// Since when staleness has been near the promise, or beyond.
    stale_since: Option<Duration>,
    updated_at: Duration,
}

impl Governor {
    /// Starts with the least share: a new generation's caches may be empty, and its producers are behind.
    pub(crate) fn new(settings: &Settings, now: Duration) -> Self {
        let fixed = settings.fixed_interval();
        let aim = if settings.early_commit { settings.freshness.min(fixed) } else { fixed };
        // With an aim near the promise or beyond, commits still get time to be made.
        let set_point = (PROMISED_STALENESS - MARGIN).max(aim + MARGIN);
        Self { set_point, share: MIN_SHARE, stop: None, stale_since: None, updated_at: now }
    }

    /// Returns the share from now on. With nothing to `control`, it is 1, as no staleness is the next backfill's doing.
    pub(crate) fn update(&mut self, now: Duration, staleness: Duration, is_full: bool, control: bool) -> f64 {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.stale_since = (staleness > self.set_point + MARGIN / 2).then(|| self.stale_since.unwrap_or(now));
        let is_stale = control && self.stale_since.is_some_and(|since| now < since + MAX_STOP);
        self.stop = is_full.then_some(Stop::Full).or(is_stale.then_some(Stop::Stale));
        let error = self.set_point.as_secs_f64() - staleness.as_secs_f64();
        let most = if self.stop.is_some() { MIN_SHARE } else { 1.0 };
        let share = self.share * (GAIN * error * elapsed.as_secs_f64()).exp2();
        self.share = if control { share.clamp(MIN_SHARE, most) } else { 1.0 };
        self.share
    }

    pub(crate) fn stop(&self) -> Option<Stop> {
        self.stop
    }

    /// What holds the backfills back, if anything does.
    pub(crate) fn throttled_by(&self) -> Option<&'static str> {
        (self.share < 1.0).then_some("staleness")
    }
}
