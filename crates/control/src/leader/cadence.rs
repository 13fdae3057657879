//! When to send a barrier, whether it commits, and whether it takes in what streams have sent.
//!
//! Timed barriers alone count towards the regular commit. Others can be had for the asking, so without early commits
//! nothing that a client does changes when commits happen.
//!
//! Only commits can be read, so nothing is gained by running the views at every barrier, and each run costs something
//! for every view. So the costlier an *intake* is, the fewer there are, down to one for each regular commit. The epochs
//! between them are next to free, and so are the commits that a new view calls for.

use std::collections::VecDeque;
use std::time::Duration;

use seamline_core::Epoch;

use crate::Settings;

/// One epoch runs while the next one's barrier is on its way.
const MAX_IN_FLIGHT: usize = 2;
const LONG_INTAKE: Duration = Duration::from_millis(400);
/// Intakes are spaced so as to take one part in this many of the time, if they can.
const INTAKE_SPACING: u32 = 20;
/// A rest is this many times as long as an epoch that only carries what backfills have made.
const REST: u32 = 2;

/// A barrier that is due.
pub(crate) struct DueBarrier {
    pub(crate) epoch: Epoch,
    pub(crate) commit: bool,
    pub(crate) intake: bool,
}

/// A barrier that has been sent.
struct Sent {
    at: Duration,
    is_intake: bool,
    /// Whether streams could not have waited longer for it: it was their turn, or an inbox was full.
    is_needed: bool,
}

pub(crate) struct Cadence {
    settings: Settings,
    /// The last barrier sent.
    sent: Epoch,
    /// The last epoch that all workers have run.
    finished: Epoch,
    /// When it did, and the barriers after that.
    finished_at: Duration,
    in_flight: VecDeque<Sent>,
    /// When the last intake was sent, and how long the last one that has finished took.
    intake_at: Duration,
    intake_took: Duration,
    is_intake_called_for: bool,
    is_inbox_full: bool,
    next_timed: Duration,
    /// Whether the next barrier should go as soon as the workers are idle.
    hurried: bool,
    /// Whether it should go once they have also rested, and how long the last epoch without an intake took.
    nudged: bool,
    bare_took: Duration,
    /// The last barrier sent that commits, when its last intake was, and the timed barriers since.
    last_commit: (Epoch, Duration),
    timed_since_commit: u32,
    /// Whether that commit has yet to be published.
    is_committing: bool,
    /// When the last commit's epoch was finished, and how much longer the last published one took.
    commit_ran_at: Duration,
    upload_took: Duration,
    /// The time from one regular commit to the next, at present.
    between: Duration,
    /// The latest epoch whose commit somebody waits for.
    awaited: Epoch,
    /// Whether the next barrier must commit, whatever the settings and even while commits are held.
    forced: bool,
    pub(crate) held: bool,
    /// The sources that are in the middle of a transaction, which not even a forced commit may cut in two.
    pub(crate) open_transactions: usize,
}

impl Cadence {
    /// The first barrier goes at once and commits, which puts the new ownership on record.
    pub(crate) fn new(settings: Settings, start: Epoch, now: Duration) -> Self {
        Self {
            sent: start,
            finished: start,
            finished_at: now,
            in_flight: VecDeque::new(),
            intake_at: now,
            intake_took: Duration::ZERO,
            is_intake_called_for: false,
            is_inbox_full: false,
            next_timed: now + settings.barrier_interval,
            hurried: false,
            nudged: false,
            bare_took: Duration::ZERO,
            last_commit: (start, now),
            timed_since_commit: 0,
            is_committing: false,
            commit_ran_at: now,
            upload_took: Duration::ZERO,
            between: settings.barrier_interval * settings.commit_every,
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

    /// Returns the time since the last epoch was finished, how much of it this one took, and whether streams needed it.
    pub(crate) fn finish(&mut self, epoch: Epoch, now: Duration) -> (Duration, Duration, bool) {
        assert_eq!(epoch, self.finished.next(), "epochs finish in order");
        self.finished = epoch;
        let before = std::mem::replace(&mut self.finished_at, now);
        if epoch == self.last_commit.0 {
            self.commit_ran_at = now;
        }
        let sent = self.in_flight.pop_front().expect("its barrier");
        let took = now - before.max(sent.at);
        *if sent.is_intake { &mut self.intake_took } else { &mut self.bare_took } = took;
        (now - before, took, sent.is_needed)
    }

    /// A worker's inbox is full. The others empty theirs with it, or each would bring on an epoch's costs by itself.
    pub(crate) fn make_room(&mut self, after: Epoch) {
        match after.0.checked_sub(self.finished.0).and_then(|place| self.in_flight.get_mut(place as usize)) {
            Some(next) => next.is_needed = true,
            None => self.is_inbox_full |= after >= self.sent,
        }
        self.hurry(after);
    }

    /// Does nothing if the barrier that follows `after` has already gone.
    pub(crate) fn hurry(&mut self, after: Epoch) {
        self.hurried |= after >= self.sent;
    }

    /// The same, but the barrier waits for a rest. Among many workers some backfill always wants one, and epochs that
    /// came back to back would leave the backfills no time.
    pub(crate) fn nudge(&mut self, after: Epoch) {
        self.nudged |= after >= self.sent;
    }

    pub(crate) fn await_commit(&mut self, epoch: Epoch) {
        self.awaited = self.awaited.max(epoch);
    }

    pub(crate) fn call_for_intake(&mut self) {
        self.is_intake_called_for = true;
    }

    pub(crate) fn force_commit(&mut self) {
        self.forced = true;
    }

    pub(crate) fn committed(&mut self, now: Duration) {
        (self.is_committing, self.upload_took) = (false, now.saturating_sub(self.commit_ran_at));
    }

    /// Whether the next intake should commit, whatever the time. Writes that wait for a long one are late already; and
    /// a flush of one intake merges nothing, so it costs little more than its part of a larger one.
    fn commits_each_intake(&self) -> bool {
        let is_cheap = self.is_inbox_full && self.upload_took < self.intake_took / 2;
        self.settings.early_commit
            && self.intake_took > LONG_INTAKE
            && (is_cheap || self.intake_took > self.between / 2)
    }

    /// Until when barriers wait for the commit in flight. An intake that began a moment too soon couldn't commit.
    fn pause(&self) -> Duration {
        let is_next = self.is_committing && self.sent == self.last_commit.0;
        if is_next && self.commits_each_intake() { self.finished_at + self.intake_took / 2 } else { Duration::ZERO }
    }

    /// When the timer or a nudge will call for a barrier, unless that has to wait for the workers anyway.
    pub(crate) fn deadline(&self) -> Option<Duration> {
        let rested = (self.nudged && self.in_flight.is_empty()).then(|| self.finished_at + self.bare_took * REST);
        // Behind a long epoch, a barrier would have to say a whole epoch too soon whether it can commit.
        let most = if self.intake_took > LONG_INTAKE { 1 } else { MAX_IN_FLIGHT };
        let at = rested.map_or(self.next_timed, |at| at.min(self.next_timed));
        (self.in_flight.len() < most).then(|| at.max(self.pause()))
    }

    /// The barrier to send now, if any. It can't commit while another commit is in flight. The regular commit comes
    /// sooner by `lead`, if early commits are allowed.
    pub(crate) fn next(&mut self, now: Duration, lead: Duration) -> Option<DueBarrier> {
        let Settings { barrier_interval, commit_every, early_commit, .. } = self.settings;
        let (is_time, timed) = (now >= self.deadline()?, now >= self.next_timed);
        let may_commit = !self.is_committing && self.open_transactions == 0 && (self.forced || !self.held);
        let urgent = may_commit && (self.forced || early_commit && self.awaited > self.last_commit.0);
        if !(is_time || urgent || self.hurried && self.finished == self.sent && now >= self.pause()) {
            return None;
        }
        if timed {
            self.timed_since_commit = self.timed_since_commit.saturating_add(1);
            // Barriers keep to a grid, but those that were missed are not made up.
            let on_time = now < self.next_timed + barrier_interval / 2;
            self.next_timed = if on_time { self.next_timed } else { now } + barrier_interval;
        }
        (self.sent, self.hurried, self.nudged) = (self.sent.next(), false, false);

        self.between = self.between_commits().saturating_sub(if early_commit { lead } else { Duration::ZERO });
        let regular = self.last_commit.1 + self.between;
        // No barrier can follow an intake until it has ended.
        let next_chance = now + if early_commit && self.is_inbox_full { self.intake_took } else { Duration::ZERO };
        let is_late = self.is_inbox_full && self.commits_each_intake();
        let due = self.timed_since_commit >= commit_every || next_chance >= regular || is_late;
        let commit = urgent || may_commit && due;
        let spacing = (self.intake_took * INTAKE_SPACING).min(self.between_commits());
        let spaced = self.intake_at + spacing;
        // One just before the regular commit's own would be wasted.
        let next_intake = if regular <= spaced + spacing / 2 { spaced.max(regular) } else { spaced };
        let is_needed = std::mem::take(&mut self.is_inbox_full) || commit && due || now >= next_intake;
        let intake = std::mem::take(&mut self.is_intake_called_for) || is_needed || commit && self.forced;
        if intake {
            self.intake_at = now;
        }
        if commit {
            (self.last_commit, self.timed_since_commit, self.forced) = ((self.sent, self.intake_at), 0, false);
            self.is_committing = true;
        }
        self.in_flight.push_back(Sent { at: now, is_intake: intake, is_needed });
        Some(DueBarrier { epoch: self.sent, commit, intake })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the barrier at `milliseconds` commits, if there is one.
    fn commits_at(cadence: &mut Cadence, milliseconds: u64) -> Option<bool> {
        cadence.next(Duration::from_millis(milliseconds), Duration::ZERO).map(|beat| beat.commit)
    }

    /// An intake that commits has taken two seconds, and an inbox is full again.
    fn after_a_long_intake() -> Cadence {
        let mut cadence = Cadence::new(Settings::default(), Epoch(0), Duration::ZERO);
        assert_eq!(commits_at(&mut cadence, 0), Some(true));
        cadence.finish(Epoch(1), Duration::from_secs(2));
        cadence.make_room(Epoch(1));
        cadence
    }

    #[test]
    fn the_next_intake_waits_for_the_commit_so_that_it_can_commit_too() {
        let mut cadence = after_a_long_intake();
        assert_eq!(commits_at(&mut cadence, 2000), None);
        cadence.committed(Duration::from_millis(2100));
        assert_eq!(commits_at(&mut cadence, 2100), Some(true));
    }

    #[test]
    fn but_not_for_long() {
        let mut cadence = after_a_long_intake();
        assert_eq!([2900, 3000].map(|at| commits_at(&mut cadence, at)), [None, Some(false)]);
    }

    #[test]
    fn while_inboxes_are_full_each_long_intake_commits_unless_uploads_are_slow() {
        let second_commits = |upload: u64| {
            let mut cadence = Cadence::new(Settings::default(), Epoch(0), Duration::ZERO);
            commits_at(&mut cadence, 0);
            cadence.finish(Epoch(1), Duration::from_millis(600));
            cadence.committed(Duration::from_millis(600 + upload));
            cadence.make_room(Epoch(1));
            commits_at(&mut cadence, 600 + upload)
        };
        assert_eq!([100, 400].map(second_commits), [Some(true), Some(false)]);
    }
}
