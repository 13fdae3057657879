//! When to send a barrier, and whether it commits.
//!
//! Timed barriers alone count towards the regular commit. Others can be had for the asking, so without early commits
//! nothing that a client does changes when commits happen.

use std::collections::VecDeque;
use std::time::Duration;

use seamline_core::Epoch;

use crate::Settings;

/// One epoch runs while the next one's barrier is on its way.
const MAX_IN_FLIGHT: usize = 2;

pub(crate) struct Pace {
    settings: Settings,
    /// The last barrier sent.
    sent: Epoch,
    /// The last epoch that all workers have run.
    finished: Epoch,
    /// When it did, and when each barrier after that was sent.
    finished_at: Duration,
    in_flight: VecDeque<Duration>,
    next_timed: Duration,
    /// Whether the next barrier should go as soon as the workers are idle.
    hurried: bool,
    /// The last barrier sent that commits, when that was, and the timed barriers since.
    last_commit: (Epoch, Duration),
    timed_since_commit: u32,
    /// The latest epoch whose commit somebody waits for.
    awaited: Epoch,
    /// Whether the next barrier must commit, whatever the settings and even while commits are held.
    forced: bool,
    pub(crate) held: bool,
    /// The sources that are in the middle of a transaction, which not even a forced commit may cut in two.
    pub(crate) open_transactions: usize,
}

impl Pace {
    /// The first barrier goes at once and commits, which puts the new ownership on record.
    pub(crate) fn new(settings: Settings, start: Epoch, now: Duration) -> Self {
        Self {
            sent: start,
            finished: start,
            finished_at: now,
            in_flight: VecDeque::new(),
            next_timed: now + settings.barrier_interval,
            hurried: false,
            last_commit: (start, now),
            timed_since_commit: 0,
            awaited: start,
            forced: true,
            held: false,
            open_transactions: 0,
            settings,
        }
    }

    pub(crate) fn sent(&self) -> Epoch {
        self.sent
    }

    /// As the settings have it.
    pub(crate) fn between_commits(&self) -> Duration {
        self.settings.barrier_interval * self.settings.commit_every
    }

    /// Returns the time since the last epoch was finished, and how much of it this one took.
    pub(crate) fn finish(&mut self, epoch: Epoch, now: Duration) -> (Duration, Duration) {
        assert_eq!(epoch, self.finished.next(), "epochs finish in order");
        self.finished = epoch;
        let before = std::mem::replace(&mut self.finished_at, now);
        (now - before, now - before.max(self.in_flight.pop_front().expect("its barrier")))
    }

    /// Does nothing if the barrier that follows `after` has already gone.
    pub(crate) fn hurry(&mut self, after: Epoch) {
        self.hurried |= after >= self.sent;
    }

    pub(crate) fn await_commit(&mut self, epoch: Epoch) {
        self.awaited = self.awaited.max(epoch);
    }

    pub(crate) fn force_commit(&mut self) {
        self.forced = true;
    }

    /// When the timer will call for a barrier, unless that has to wait for the workers anyway.
    pub(crate) fn deadline(&self) -> Option<Duration> {
        (self.in_flight.len() < MAX_IN_FLIGHT).then_some(self.next_timed)
    }

    /// The barrier to send now, if any, and whether it commits. It can't while another commit is in flight. The
    /// regular commit comes sooner by `lead`, if early commits are allowed.
    pub(crate) fn next(&mut self, now: Duration, committing: bool, lead: Duration) -> Option<(Epoch, bool)> {
        let Settings { barrier_interval, commit_every, early_commit, .. } = self.settings;
        let timed = now >= self.deadline()?;
        let may_commit = !committing && self.open_transactions == 0 && (self.forced || !self.held);
        let urgent = may_commit && (self.forced || early_commit && self.awaited > self.last_commit.0);
        if !(timed || urgent || self.hurried && self.finished == self.sent) {
            return None;
        }
        if timed {
            self.timed_since_commit = self.timed_since_commit.saturating_add(1);
            // Barriers keep to a grid, but those that were missed are not made up.
            let on_time = now < self.next_timed + barrier_interval / 2;
            self.next_timed = if on_time { self.next_timed } else { now } + barrier_interval;
        }
        (self.sent, self.hurried) = (self.sent.next(), false);
        self.in_flight.push_back(now);

        let between = self.between_commits().saturating_sub(if early_commit { lead } else { Duration::ZERO });
        let due = self.timed_since_commit >= commit_every || now >= self.last_commit.1 + between;
        let commit = urgent || may_commit && due;
        if commit {
            (self.last_commit, self.timed_since_commit, self.forced) = ((self.sent, now), 0, false);
        }
        Some((self.sent, commit))
    }
}
