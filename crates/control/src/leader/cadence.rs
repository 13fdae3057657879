//! When to send a barrier, whether it commits, and whether it is a *data epoch*: one that takes in what streams have sent.
//!
//! Commits clock themselves. The next is due an [interval](Cadence::interval) after the last data epoch that was committed,
//! and goes as soon as the one before it is durable. Only commits can be read, and a data epoch costs something for every
//! view, so there is one data epoch for each commit unless an inbox fills. The barriers between are next to free. They pace
//! backfills and carry definitions, and come on a timer or when someone [asks](Cadence::ask).
//!
//! A [trial](crate::load::admission) takes the place of a regular data epoch, and leaves the commit to the barrier after it.
//!
//! One barrier is in flight at a time, so each is decided as late as it can be.
//!
//! Without early commits, every timed barrier is a data epoch and every Nth commits, whatever anyone asks.

use std::time::Duration;

use seamline_core::{EPOCH_DEADLINE, Epoch};

use crate::Settings;
use crate::load::admission::Entrant;
use crate::load::{DataEpoch, MAX_PERIOD};
use crate::message::Need;

/// Data epochs are spaced to take a quarter of the time at most, if the promise allows. The rest is for backfills and reads.
const DATA_EPOCH_SPACING: u32 = 4;
/// An epoch without a data epoch is owed a rest of this many times its length, before a barrier that is merely asked for.
/// Among many workers some backfill always wants one, and epochs that came back to back would leave the backfills no time.
const REST: u32 = 2;
/// The rest that may be owed before any is taken, as in a token bucket. Each stage of a view ends with three barriers in
/// a row, and nothing can run until the last of them.
const REST_CREDIT: Duration = Duration::from_millis(250);
/// Commits are slow if each takes one part in this many of the time between them.
const SLOW_COMMIT_PART: u32 = 4;

/// A barrier that is due.
pub(crate) struct DueBarrier {
    pub(crate) epoch: Epoch,
    pub(crate) commit: bool,
    pub(crate) data_epoch: bool,
    pub(crate) takes_all: bool,
}

/// A barrier that has been sent.
#[derive(Clone, Copy)]
struct Sent {
    epoch: Epoch,
    at: Duration,
    /// When the last data epoch up to this barrier was sent.
    data_epoch_at: Duration,
}

pub(crate) struct Cadence {
    settings: Settings,
    /// The last barrier, the last that is a data epoch, and the last that commits.
    last: Sent,
    last_data_epoch: Epoch,
    last_commit: Sent,
    /// Whether the generation resumes from a commit, and has had no data epoch yet.
    awaits_resends: bool,
    /// When the last barrier's epoch ended on all workers, unless it is still running.
    finished_at: Option<Duration>,
    /// When the last commit's epoch ended, or its barrier was sent; unless it has been published.
    committing_since: Option<Duration>,
    /// When all rest that is owed would be over.
    rested_at: Duration,
    /// How long the last data epoch took, and the last commit after its epoch.
    pub(crate) data_epoch_took: Duration,
    upload_took: Duration,
    /// The time from the data epoch before the last to the last, and whether that came when it did for its own sake.
    data_epoch_period: Duration,
    was_called_for: bool,
    /// Whether it was a trial, and its [slot](DataEpoch::slot). A trial comes early, so it has at least that of the one before.
    was_trial: bool,
    slot: Duration,
    /// When the trial that views wait for is due, and the longest [`Entrant::period`] that it allows for.
    planned_trial: Option<(Duration, Duration)>,
    /// Whether the next barrier begins a trial.
    is_trial_next: bool,
    next_timed: Duration,
    /// For each [`Need`], the latest epoch from which on it was asked for.
    asked: [Epoch; 3],
    /// Whether the next barrier leaves an epoch unused before its own.
    skips_epoch: bool,
    /// Whether the next barrier must be a data epoch.
    must_take_in: bool,
    /// Whether the next barrier must commit, whatever the settings and even while commits are held.
    must_commit: bool,
    /// Whether the next commit goes [ahead of data epochs](Self::expedite_commit).
    is_expedited: bool,
    /// Whether barriers go at once, until one has begun a [reserved](Self::reserve_epoch) epoch.
    wants_reserved: bool,
    pub(crate) held: bool,
}

impl Cadence {
    /// The first barrier goes at once and commits, which puts the new ownership on record.
    ///
    /// After a recovery, producers first have to reconnect and resend. A data epoch without some of them would cost its full
    /// time and leave the views as stale as before. So the first comes one barrier interval later, and commits.
    pub(crate) fn new(settings: Settings, start: Epoch, now: Duration) -> Self {
        let last = Sent { epoch: start, at: now, data_epoch_at: now };
        Self {
            last,
            last_data_epoch: start,
            last_commit: last,
            awaits_resends: start > Epoch(0) && settings.early_commit,
            finished_at: Some(now),
            committing_since: None,
            data_epoch_took: Duration::ZERO,
            rested_at: now,
            upload_took: Duration::ZERO,
            data_epoch_period: Duration::ZERO,
            was_called_for: false,
            was_trial: false,
            slot: Duration::ZERO,
            planned_trial: None,
            is_trial_next: false,
            next_timed: now + settings.barrier_interval,
            asked: [start; 3],
            skips_epoch: false,
            must_take_in: false,
            must_commit: true,
            is_expedited: false,
            wants_reserved: false,
            held: false,
            settings,
        }
    }

    /// The epoch of the next barrier.
    pub(crate) fn next_epoch(&self) -> Epoch {
        self.last.epoch.next()
    }

    /// Whether some worker has yet to finish the last barrier's epoch.
    pub(crate) fn is_epoch_running(&self) -> bool {
        self.finished_at.is_none()
    }

    /// The epoch that is running, if one is, and when its barrier was sent.
    pub(crate) fn running(&self) -> Option<(Epoch, Duration)> {
        self.is_epoch_running().then_some((self.last.epoch, self.last.at))
    }

    /// Asks that `epoch` or a later one meet a need. Nothing more is sent if one already has.
    pub(crate) fn ask(&mut self, need: Need, epoch: Epoch) {
        self.asked[need as usize] = self.asked[need as usize].max(epoch);
    }

    pub(crate) fn skip_epoch(&mut self) {
        self.skips_epoch = true;
    }

    pub(crate) fn force_data_epoch(&mut self) {
        self.must_take_in = true;
    }

    /// Is told after each epoch which `entrants` wait for a trial. Returns whether the next barrier, which then goes at once, begins it.
    ///
    /// A first trial comes at once, unless other views `are_waiting` for idle time. Data epochs then leave those half of it.
    pub(crate) fn plan_trial(&mut self, now: Duration, entrants: &[Entrant], are_waiting: bool) -> bool {
        let period = entrants.iter().map(|entrant| entrant.period).max().unwrap_or_default();
        let rest = if are_waiting { self.data_epoch_took } else { Duration::ZERO };
        let soon = (self.data_epoch_took + rest).max(self.settings.barrier_interval / 2).min(self.interval());
        let planned = self.planned_trial.filter(|&(_, allowed)| allowed >= period);
        let plan = planned.unwrap_or((self.last.data_epoch_at + soon.max(period), period));
        self.is_trial_next = !entrants.is_empty() && now >= plan.0 && !self.is_commit_urgent();
        self.planned_trial = (!entrants.is_empty() && !self.is_trial_next).then_some(plan);
        self.is_trial_next
    }

    /// Asks for an epoch that neither commits nor takes data. A commit that is due goes first, and none can follow it until it is published.
    pub(crate) fn reserve_epoch(&mut self) {
        self.wants_reserved = true;
    }

    /// Whether commits take so much of the time that one more would hold up the next, which is due within a few times its length.
    pub(crate) fn are_commits_slow(&self) -> bool {
        !self.held && SLOW_COMMIT_PART * self.upload_took >= self.interval()
    }

    pub(crate) fn force_commit(&mut self) {
        self.must_commit = true;
    }

    /// Has a commit made at once, which takes in no data ahead of its time if the settings allow that.
    pub(crate) fn hurry_commit(&mut self) {
        self.ask(Need::Commit, self.next_epoch());
        self.must_commit |= self.held || !self.settings.early_commit;
    }

    /// Has the next commit go ahead of the next data epoch, as it relieves the cluster. In a flood it would otherwise wait for two.
    pub(crate) fn expedite_commit(&mut self) {
        self.is_expedited = self.settings.early_commit && !self.held;
    }

    /// Until when data epochs wait for an expedited commit. They still get half of the time, and come [`MAX_PERIOD`] apart.
    fn data_waits_until(&self) -> Duration {
        let until = self.last.data_epoch_at + (2 * self.data_epoch_took).min(MAX_PERIOD);
        if self.is_expedited { until } else { Duration::ZERO }
    }

    /// Notes that all workers have run the last barrier's epoch. Returns how long that took, and the data epoch if it was one.
    pub(crate) fn finished(&mut self, now: Duration) -> (Duration, Option<DataEpoch>) {
        let (took, was_data_epoch) = (now - self.last.at, self.last_data_epoch == self.last.epoch);
        match was_data_epoch {
            true => self.data_epoch_took = took,
            false => self.rested_at = self.rested_at.max(self.last.at) + took * (1 + REST),
        }
        self.finished_at = Some(now);
        if self.last_commit.epoch == self.last.epoch {
            self.committing_since = Some(now);
        }
        let period = self.data_epoch_period;
        if was_data_epoch {
            let own = if self.was_called_for { period } else { period.max(self.spacing()) };
            self.slot = if self.was_trial { own.max(self.slot) } else { own };
        }
        (took, was_data_epoch.then_some(DataEpoch { took, period, slot: self.slot }))
    }

    /// Notes that the commit in flight is durable.
    pub(crate) fn published(&mut self, now: Duration) {
        self.upload_took = now - self.committing_since.take().expect("a commit in flight");
    }

    /// When the next barrier is due, unless that has to wait for the workers.
    pub(crate) fn deadline(&self) -> Option<Duration> {
        let finished_at = self.finished_at?;
        let at_once = (self.is_trial_next || self.wants_reserved || self.is_commit_urgent()).then_some(finished_at);
        let called = self.is_asked(Need::DataEpoch).then(|| finished_at.max(self.data_waits_until()));
        let rested = self.is_asked(Need::Barrier).then(|| finished_at.max(self.rested_at.saturating_sub(REST_CREDIT)));
        let regular = (self.settings.early_commit && self.may_commit()).then(|| self.commit_due_at());
        let regular = self.planned_trial.map(|(at, _)| at).or(regular);
        [at_once, called, rested, regular, Some(self.next_timed)].into_iter().flatten().min()
    }

    /// The barrier to send now, if any.
    pub(crate) fn next(&mut self, now: Duration) -> Option<DueBarrier> {
        self.deadline().filter(|&deadline| now >= deadline)?;
        let Settings { barrier_interval, early_commit, .. } = self.settings;
        let is_timed = now >= self.next_timed;
        if is_timed {
            // Barriers keep to a grid, but those that were missed are not made up.
            let on_time = now < self.next_timed + barrier_interval / 2;
            self.next_timed = if on_time { self.next_timed } else { now } + barrier_interval;
        }

        let is_trial = std::mem::take(&mut self.is_trial_next);
        let awaits_trial = early_commit && self.planned_trial.is_some() && !self.is_asked(Need::DataEpoch);
        let is_regular =
            self.may_commit() && (early_commit || is_timed) && now >= self.commit_due_at() && !awaits_trial;
        let commit = !is_trial && (is_regular || self.is_commit_urgent());
        let is_reserved = !commit && !is_trial && std::mem::take(&mut self.wants_reserved);
        let is_wanted = if !commit {
            self.is_asked(Need::DataEpoch) || is_timed && (!early_commit || self.held)
        } else {
            // A data epoch that has only just ended is committed by itself, instead of waiting for another as long.
            let is_recent = self.last_data_epoch > self.last_commit.epoch
                && now < self.last.data_epoch_at + 2 * self.data_epoch_took;
            match self.awaits_resends {
                true => is_regular,
                false => self.must_commit || is_regular && !(early_commit && is_recent),
            }
        };
        let is_wanted = is_wanted && (self.must_commit || now >= self.data_waits_until());
        let takes_all = !is_reserved && std::mem::take(&mut self.must_take_in);
        let data_epoch = takes_all || !is_reserved && (is_wanted || is_trial);

        if std::mem::take(&mut self.skips_epoch) {
            self.last.epoch = self.next_epoch();
        }
        (self.last.epoch, self.last.at, self.finished_at) = (self.next_epoch(), now, None);
        if data_epoch {
            (self.data_epoch_period, self.was_called_for) =
                (now - self.last.data_epoch_at, self.is_asked(Need::DataEpoch) || is_trial && self.was_called_for);
            (self.last_data_epoch, self.last.data_epoch_at, self.awaits_resends) = (self.last.epoch, now, false);
            self.was_trial = is_trial;
        }
        if commit {
            (self.last_commit, self.committing_since, self.must_commit) = (self.last, Some(now), false);
            self.is_expedited = false;
        }
        Some(DueBarrier { epoch: self.last.epoch, commit, data_epoch, takes_all })
    }

    /// The time from one regular commit's data epoch to the next. Staleness peaks at this plus the next commit's latency.
    ///
    /// So it is what the latency leaves of the freshness that is asked for, or longer if data epochs are costly. One that has
    /// run already, as a full inbox called for it, costs nothing more.
    fn interval(&self) -> Duration {
        let left = self.settings.freshness.saturating_sub(self.data_epoch_took + self.upload_took);
        let has_run = self.last_data_epoch > self.last_commit.epoch;
        if has_run { left } else { left.max(self.spacing()) }.min(self.settings.fixed_interval())
    }

    /// The least time between regular data epochs that are as costly as the last. Much of that cost is fixed, so it is paid seldom.
    /// But a cluster that has the time keeps a period and an epoch within one deadline, and so has another in reserve for a bad moment.
    fn spacing(&self) -> Duration {
        let took = self.data_epoch_took;
        let with_reserve = EPOCH_DEADLINE.saturating_sub(took).max(took * 7 / 5);
        (took * DATA_EPOCH_SPACING).min(with_reserve).min(MAX_PERIOD)
    }

    fn commit_due_at(&self) -> Duration {
        match self.settings.early_commit {
            true if self.awaits_resends => self.last_commit.data_epoch_at + self.settings.barrier_interval,
            true => self.last_commit.data_epoch_at + self.interval(),
            // Timed barriers are a little late, and not all by as much.
            false => self.last_commit.at + self.settings.fixed_interval() - self.settings.barrier_interval / 2,
        }
    }

    fn may_commit(&self) -> bool {
        self.committing_since.is_none() && (self.must_commit || !self.held)
    }

    fn is_commit_urgent(&self) -> bool {
        self.may_commit() && (self.must_commit || self.settings.early_commit && self.is_asked(Need::Commit))
    }

    fn is_asked(&self, need: Need) -> bool {
        let met_by = match need {
            Need::Barrier => self.last.epoch,
            Need::DataEpoch => self.last_data_epoch,
            Need::Commit => self.last_commit.epoch,
        };
        self.asked[need as usize] > met_by
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays a minute in which each data epoch and each upload take so many milliseconds. Returns the commits and the data epochs
    /// of its last 30 s, and the highest age of the oldest data epoch that was not yet published, in milliseconds.
    fn play(freshness: u64, data_epoch_took: u64, upload_took: u64, is_saturated: bool) -> (u32, u32, u64) {
        let settings = Settings { freshness: Duration::from_millis(freshness), ..Settings::default() };
        let mut cadence = Cadence::new(settings, Epoch(0), Duration::ZERO);
        let (mut finishes_at, mut published_at, mut found) = (None, None, (0, 0, 0));
        let mut shown_at = Duration::ZERO;
        for millisecond in 0..60_000 {
            let now = Duration::from_millis(millisecond);
            found = if millisecond == 30_000 { (0, 0, 0) } else { found };
            if finishes_at == Some(millisecond) {
                cadence.finished(now);
                is_saturated.then(|| cadence.ask(Need::DataEpoch, cadence.next_epoch()));
            }
            found.2 = found.2.max((now - shown_at).as_millis() as u64);
            if published_at == Some(millisecond) {
                shown_at = cadence.last_commit.data_epoch_at;
                cadence.published(now);
            }
            if let Some(DueBarrier { commit, data_epoch, .. }) = cadence.next(now) {
                let ends = millisecond + if data_epoch { data_epoch_took } else { 1 };
                (finishes_at, published_at) = (Some(ends), commit.then_some(ends + upload_took).or(published_at));
                found = (found.0 + u32::from(commit), found.1 + u32::from(data_epoch), found.2);
            }
        }
        found
    }

    #[test]
    fn staleness_peaks_at_the_freshness_that_is_asked_for_with_one_data_epoch_for_each_commit() {
        assert_eq!(play(1000, 50, 150, false), (37, 37, 1000));
        assert_eq!(play(500, 50, 150, false), (100, 100, 500));
    }

    #[test]
    fn a_lone_trial_follows_a_data_epoch_at_once_and_is_not_judged_by_that_haste() {
        let (mut cadence, at) = (Cadence::new(Settings::default(), Epoch(0), Duration::ZERO), Duration::from_millis);
        cadence.ask(Need::DataEpoch, cadence.next_epoch());
        cadence.next(at(1500));
        cadence.finished(at(2000));
        assert!(cadence.plan_trial(at(2000), &[Entrant { period: Duration::ZERO }], false));
        assert!(cadence.next(at(2000)).unwrap().data_epoch);
        let DataEpoch { period, slot, .. } = cadence.finished(at(2450)).1.unwrap();
        assert_eq!([period, slot], [500, 1500].map(at));
    }

    #[test]
    fn an_expedited_commit_goes_ahead_of_a_floods_next_data_epoch_unless_an_upload_takes_long() {
        for (published_at, data_goes_first) in [(2900, false), (9000, true)] {
            let (mut cadence, at) =
                (Cadence::new(Settings::default(), Epoch(0), Duration::ZERO), Duration::from_millis);
            cadence.next(at(1500));
            cadence.finished(at(2700));
            [Need::DataEpoch, Need::Commit].into_iter().for_each(|need| cadence.ask(need, cadence.next_epoch()));
            cadence.expedite_commit();
            let first = (2700..=3500).find_map(|now| {
                (now == published_at).then(|| cadence.published(at(now)));
                let barrier = cadence.next(at(now))?;
                cadence.finished(at(now));
                Some((barrier.commit, barrier.data_epoch)).filter(|&it| it != (false, false))
            });
            assert_eq!(first, Some((!data_goes_first, data_goes_first)));
        }
    }

    #[test]
    fn a_slow_store_gets_each_commit_as_soon_as_the_last_is_durable() {
        assert_eq!(play(1000, 50, 950, false), (30, 30, 2000));
    }

    #[test]
    fn costly_data_epochs_are_spaced_out_as_far_as_two_seconds() {
        assert_eq!(play(1000, 300, 100, false), (25, 25, 1600));
        assert_eq!(play(1000, 900, 100, false), (22, 22, 2350));
        assert_eq!(play(1000, 1500, 100, false), (15, 15, 3600));
    }

    #[test]
    fn at_saturation_each_long_data_epoch_is_committed_and_none_waits_for_an_upload() {
        let (commits, data_epochs, staleness) = play(1000, 1499, 300, true);
        assert_eq!((commits, data_epochs), (20, 20));
        assert!(staleness <= 2 * 1500 + 300, "{staleness}");
        assert_eq!(play(1000, 999, 100, true), (30, 30, 2100));
    }
}
