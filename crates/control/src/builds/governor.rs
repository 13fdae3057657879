//! Gives backfills all the slack and no more.
//!
//! A change is as stale as the time between two commits, plus the *latency* of the second from its barrier to the log,
//! plus any wait for room. Backfills add to those last two. So each symptom is measured against what can be tolerated,
//! and the worst ratio is the *pressure*. Above 1, the backfills' share is cut at once; below, it grows back, the faster
//! the more room there is. It never comes to nothing, so every backfill ends.

use std::time::Duration;

use seamline_core::EpochReport;

use crate::builds::admission::EpochTiming;

/// With 2.5 s between commits, this leaves as much again for overshoot.
const LATENCY: Duration = Duration::from_millis(1250);
/// With one intake for each commit, a change waits for at least one epoch, and then runs in its own.
const EPOCH: Duration = Duration::from_millis(1750);
/// Under a high load, writes wait for room during each flush. They pile up only if they go on waiting.
const PUSH_BACK: Duration = Duration::from_secs(2);
/// Three runs in each of six tiers is the most that compaction leaves when it keeps up.
const RUNS: f64 = 48.0;
const MEMORY: f64 = 0.9;
const LEAST_SHARE: f64 = 1.0 / 64.0;
/// All workers start a backfill in the same moment. Beyond a few, they start with less, as the store has to take it all.
const FEW_WORKERS: f64 = 4.0;
const FIRST_SHARE: f64 = 1.0 / 16.0;
/// A cut needs this long to show.
const BETWEEN_CUTS: Duration = Duration::from_millis(500);
/// Views are queued while commits take this long. A store may simply be that slow, so now and then they start anyway.
const NO_SLACK: Duration = Duration::from_millis(2500);
const LONGEST_QUEUE: Duration = Duration::from_secs(15);

pub(crate) struct Governor {
    share: f64,
    is_building: bool,
    /// Why it was last cut, and when.
    cut: Option<(&'static str, Duration)>,
    /// That of the last commit, and whether the share has yet to answer for it.
    latency: Duration,
    is_news: bool,
    /// The worst of late.
    worst_latency: Duration,
    /// How long the commit in flight had taken at the last epoch.
    waiting: Duration,
    /// For how long writes have had to wait in every epoch.
    pushing_back: Duration,
    /// How long it has been since views could start.
    queue_closed_for: Duration,
}

impl Governor {
    pub(crate) fn new() -> Self {
        let zero = Duration::ZERO;
        Self {
            share: 1.0,
            is_building: false,
            cut: None,
            latency: zero,
            is_news: false,
            worst_latency: zero,
            waiting: zero,
            pushing_back: zero,
            queue_closed_for: zero,
        }
    }

    /// For a generation that starts amid backfills. Its caches may be empty and its producers are behind, so its first
    /// commits will be slow, before any symptom has shown.
    pub(crate) fn wary() -> Self {
        Self { share: 1.0 / 16.0, worst_latency: Duration::from_secs(2), ..Self::new() }
    }

    pub(crate) fn share(&self) -> f64 {
        self.share
    }

    /// What holds the backfills back, if anything does.
    pub(crate) fn throttled_by(&self) -> Option<&'static str> {
        self.cut.map(|(cause, _)| cause).filter(|_| self.share < 1.0)
    }

    pub(crate) fn has_slack(&self) -> bool {
        self.latency.max(self.waiting) < NO_SLACK || self.queue_closed_for >= LONGEST_QUEUE
    }

    /// By how much commits should come sooner than every `between`, to make up for their being slow. A backfill makes
    /// one slow before any symptom shows, so up to a second is kept in hand while there are any. But each commit
    /// costs a flush, which is better saved when the load has left them a small share.
    pub(crate) fn lead(&self, between: Duration) -> Duration {
        let in_hand =
            between.saturating_sub(Duration::from_millis(1500)).min(Duration::from_secs(self.is_building.into()));
        self.worst_latency.saturating_sub(LATENCY / 2).mul_f64(1.5).max(in_hand.mul_f64(self.share.sqrt()))
    }

    /// `epoch` is the part of the latency that the commit's own epoch took. It varies less than uploads do, and committing
    /// sooner would make more of it; so it counts for less.
    pub(crate) fn committed(&mut self, latency: Duration, epoch: Duration) {
        let latency = latency.saturating_sub(epoch.mul_f64(0.4));
        (self.latency, self.is_news, self.waiting) = (latency, true, Duration::ZERO);
        self.worst_latency = latency.min(NO_SLACK).max(self.worst_latency.mul_f64(0.9));
    }

    /// While commits are held, the last one says nothing about the present.
    pub(crate) fn forget_latency(&mut self) {
        self.latency = Duration::ZERO;
    }

    /// Takes every worker's report of one epoch. `waiting` is the age of the commit in flight.
    pub(crate) fn observe(&mut self, timing: EpochTiming, waiting: Duration, reports: &[EpochReport]) {
        self.waiting = waiting;
        self.queue_closed_for = if self.has_slack() { Duration::ZERO } else { self.queue_closed_for + timing.elapsed };
        let news = if std::mem::take(&mut self.is_news) { self.latency } else { Duration::ZERO };
        self.is_building = reports.iter().any(|report| !report.builds.is_empty());
        let is_pushing_back = reports.iter().any(|report| report.pushed_back);
        self.pushing_back = if is_pushing_back { self.pushing_back + timing.elapsed } else { Duration::ZERO };
        if !self.is_building {
            // Whatever is wrong is not the doing of the next backfill, which gets its chance.
            (self.share, self.cut) = ((FEW_WORKERS / reports.len() as f64).clamp(FIRST_SHARE, 1.0), None);
            return;
        }
        let worst = |symptom: fn(&EpochReport) -> f64| reports.iter().map(symptom).fold(0.0, f64::max);
        let symptoms = [
            ("staleness", news.max(waiting).div_duration_f64(LATENCY)),
            ("staleness", timing.took.div_duration_f64(EPOCH)),
            ("live load", self.pushing_back.div_duration_f64(PUSH_BACK).min(2.0)),
            ("memory", worst(|report| report.memory_used / MEMORY)),
            ("compaction", worst(|report| report.most_runs as f64 / RUNS)),
        ];
        let (cause, pressure) = symptoms.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).expect("symptoms");
        if pressure <= 1.0 {
            let room = (1.0 - pressure.max(self.latency.div_duration_f64(LATENCY))).max(0.0);
            self.share = (self.share * 4f64.powf(room * timing.elapsed.as_secs_f64().min(1.0))).min(1.0);
        } else if self.cut.is_none_or(|(_, at)| timing.now >= at + BETWEEN_CUTS) {
            self.share = (self.share / (1.5 * pressure).min(4.0)).max(LEAST_SHARE);
            self.cut = Some((cause, timing.now));
        }
    }
}
