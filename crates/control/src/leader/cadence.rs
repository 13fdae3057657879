//! When to send a barrier, whether it commits, and whether it is a *data epoch*: one that takes in what streams have sent.
//!
//! Commits clock themselves. The next is due an [interval](Cadence::interval) after the last data epoch that was committed.
//! Only commits can be read, and a data epoch costs something for every
//! view, so there is one data epoch for each commit unless an inbox fills. The barriers between are next to free. They pace
//! backfills and carry definitions, and come on a timer or when someone [asks](Cadence::ask).
//!
//! A commit [needn't wait](Cadence::may_commit_at) until the one before is published. So behind a slow store the workers upload one
//! while the leader publishes the last.
//!
//! A [trial](crate::load::admission) takes the place of a regular data epoch, and leaves the commit to the barrier after it.
//!
//! One barrier is in flight at a time, so each is decided as late as it can be.
//!
//! Without early commits, every timed barrier is a data epoch and every Nth commits, whatever anyone asks.

use std::collections::VecDeque;
use std::mem::replace;
use std::time::Duration;

use seamline_core::{EPOCH_DEADLINE, Epoch, MAX_COMMITS_IN_FLIGHT};

use crate::Settings;
use crate::load::admission::Entrant;
use crate::load::{DataEpoch, MAX_PERIOD};
use crate::message::Need;

/// Scans go on for this long behind a commit in flight. A failure undoes twice that at most: behind it, and behind the
/// one before.
pub(super) const STUCK_AFTER: Duration = Duration::from_secs(4);
/// Data epochs are spaced to take a quarter of the time at most, if the promise allows. The rest is for backfills, merges and reads.
const DATA_EPOCH_SPACING: u32 = 4;
/// An epoch without data that was [asked](Need::Barrier) for is owed a rest of this many times its length, before the next such.
/// Among many workers some backfill always wants one, and each costs every worker a frame for every other.
const REST: u32 = 2;
/// The rest that may be owed before any is taken, as in a token bucket; or what lets [`BARRIERS_IN_A_ROW`] through, if that is more.
const REST_CREDIT: Duration = Duration::from_millis(250);
/// The barriers that follow a view's scan at once: they end its first stage, end its second, and let it join.
const BARRIERS_IN_A_ROW: u32 = 3;
/// While views are moving on, a data epoch is followed by a pause of one part in this many of its length.
const GIVE_WAY_PART: u32 = 16;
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

/// A stage that commits pass one at a time: the workers' uploads, or the leader's publication.
#[derive(Default)]
struct Stage {
    /// When the last commit left it.
    free_since: Duration,
    /// How long that commit took there, less its wait for the one before.
    took: Duration,
}

impl Stage {
    /// Notes that a commit which was ready for it `since` then has passed it `now`.
    fn pass(&mut self, since: Duration, now: Duration) {
        self.took = now - since.max(replace(&mut self.free_since, now));
    }

    /// When the next commit will have passed it, if that is ready `since` then and takes as long as the last.
    fn expected_end(&self, since: Duration) -> Duration {
        since.max(self.free_since) + self.took
    }
}

pub(crate) struct Cadence {
    settings: Settings,
    /// The epoch of the generation's first barrier.
    first: Epoch,
    /// The last barrier, the last that is a data epoch, and the last that commits.
    last: Sent,
    last_data_epoch: Epoch,
    last_commit: Sent,
    /// When the epoch of that one ended.
    last_commit_ran_at: Duration,
    /// Whether the generation resumes from a commit, and has had no data epoch yet.
    awaits_resends: bool,
    /// When the last barrier's epoch ended on all workers, unless it is still running.
    finished_at: Option<Duration>,
    /// For each commit in flight that lacks uploads, when its epoch ended, or else its barrier was sent. Oldest first.
    uploading_since: VecDeque<Duration>,
    /// For each of the others, when its last upload came.
    uploaded_at: VecDeque<Duration>,
    uploads: Stage,
    publication: Stage,
    /// When all rest that is owed would be over, and how much of that needn't be taken yet.
    rested_at: Duration,
    rest_credit: Duration,
    /// Whether the last barrier was asked for.
    was_asked_for: bool,
    /// How long the last data epoch took, and for how much of that it had an average worker's cores.
    pub(crate) data_epoch_took: Duration,
    data_epoch_busy: Duration,
    /// Whether anything needs the time between data epochs, as a build does for its barriers; and whether that was so at the last barrier.
    pub(crate) needs_gaps: bool,
    needed_gaps: bool,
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
    /// Whether the next data epoch [gives way](Self::give_way), and until when it would.
    gives_way: (bool, Duration),
    /// Whether barriers go at once, until one has begun a [reserved](Self::reserve_epoch) epoch.
    wants_reserved: bool,
    /// Whether the next commit [ends a backfill](Self::commit_verdict).
    has_verdict: bool,
    /// Whether the next commit depends on the publication of the last, and so can't overlap it.
    pub(crate) goes_alone: bool,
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
            first: start.next(),
            last,
            last_data_epoch: start,
            last_commit: last,
            last_commit_ran_at: now,
            awaits_resends: start > Epoch(0) && settings.early_commit,
            finished_at: Some(now),
            uploading_since: VecDeque::new(),
            uploaded_at: VecDeque::new(),
            uploads: Stage::default(),
            publication: Stage::default(),
            data_epoch_took: Duration::ZERO,
            data_epoch_busy: Duration::ZERO,
            needs_gaps: true,
            needed_gaps: true,
            rested_at: now,
            rest_credit: REST_CREDIT,
            was_asked_for: false,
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
            gives_way: (false, now),
            wants_reserved: false,
            has_verdict: false,
            goes_alone: false,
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

    /// Asks for the commit that makes a view ready, or fails it. That goes at once even behind another in flight, as it has little to store.
    /// The commit of a view's creation does not: it would take the place that this one needs a moment later.
    pub(crate) fn commit_verdict(&mut self) {
        self.ask(Need::Commit, self.next_epoch());
        self.has_verdict = true;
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
        self.is_trial_next = !entrants.is_empty() && now >= plan.0 && !self.is_commit_urgent(now);
        self.planned_trial = (!entrants.is_empty() && !self.is_trial_next).then_some(plan);
        self.is_trial_next
    }

    /// Asks for an epoch that neither commits nor takes data. A commit that is due goes first, and none can follow it until it is published.
    pub(crate) fn reserve_epoch(&mut self) {
        self.wants_reserved = true;
    }

    /// Whether commits take so much of the time that one more would hold up the next, which is due within a few times its length.
    pub(crate) fn are_commits_slow(&self) -> bool {
        !self.held && SLOW_COMMIT_PART * (self.uploads.took + self.publication.took) >= self.interval()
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
        if self.is_expedited { until } else { self.gives_way_until() }
    }

    /// Has the next data epoch leave a short pause, as a view has moved on. A small view needs several barriers of a few milliseconds,
    /// and in a full cluster it would otherwise wait for a whole data epoch with each.
    pub(crate) fn give_way(&mut self) {
        self.gives_way.0 = self.settings.early_commit && !self.held;
    }

    fn gives_way_until(&self) -> Duration {
        if self.gives_way.0 { self.gives_way.1 } else { Duration::ZERO }
    }

    /// Notes that all workers have run the last barrier's epoch, which kept an average one's cores `busy` for so long. Returns how long
    /// that took, and the data epoch if it was one.
    pub(crate) fn finished(&mut self, now: Duration, busy: Duration) -> (Duration, Option<DataEpoch>) {
        let (took, was_data_epoch) = (now - self.last.at, self.last_data_epoch == self.last.epoch);
        if was_data_epoch {
            (self.data_epoch_took, self.data_epoch_busy) = (took, busy);
            self.gives_way.1 = now + took / GIVE_WAY_PART;
        } else if self.was_asked_for {
            self.rested_at = self.rested_at.max(self.last.at) + took * (1 + REST);
            self.rest_credit = REST_CREDIT.max(took * REST * (BARRIERS_IN_A_ROW - 1));
        }
        self.finished_at = Some(now);
        if let Some(since) = self.uploading_since.back_mut().filter(|_| self.last_commit.epoch == self.last.epoch) {
            (*since, self.last_commit_ran_at) = (now, now);
        }
        let period = self.data_epoch_period;
        if was_data_epoch {
            let own = if self.was_called_for { period } else { period.max(self.spacing(self.needed_gaps)) };
            self.slot = if self.was_trial { own.max(self.slot) } else { own };
        }
        (took, was_data_epoch.then_some(DataEpoch { took, period, slot: self.slot }))
    }

    /// Notes that one more commit in flight has all its uploads.
    pub(crate) fn uploaded(&mut self, now: Duration) {
        self.uploads.pass(self.uploading_since.pop_front().expect("a commit in flight"), now);
        self.uploaded_at.push_back(now);
    }

    /// Notes that the oldest commit in flight is in the log.
    pub(crate) fn published(&mut self, now: Duration) {
        self.publication.pass(self.uploaded_at.pop_front().expect("a commit with its uploads"), now);
    }

    /// When the next barrier is due, unless that has to wait for the workers.
    pub(crate) fn deadline(&self) -> Option<Duration> {
        let finished_at = self.finished_at?;
        let at_once = (self.is_trial_next || self.wants_reserved).then_some(finished_at);
        let urgent = self.urgent_commit_at().map(|at| at.max(finished_at));
        let called = self.is_asked(Need::DataEpoch).then(|| finished_at.max(self.data_waits_until()));
        let rested =
            self.is_asked(Need::Barrier).then(|| finished_at.max(self.rested_at.saturating_sub(self.rest_credit)));
        let regular = self.regular_commit_at().filter(|_| self.settings.early_commit);
        let regular = self.planned_trial.map(|(at, _)| at).or(regular);
        [at_once, urgent, called, rested, regular, Some(self.next_timed)].into_iter().flatten().min()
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
            self.regular_commit_at().is_some_and(|at| now >= at) && (early_commit || is_timed) && !awaits_trial;
        let commit = !is_trial && (is_regular || self.is_commit_urgent(now));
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

        (self.was_asked_for, self.needed_gaps) = (self.is_asked(Need::Barrier), self.needs_gaps);
        if std::mem::take(&mut self.skips_epoch) {
            self.last.epoch = self.next_epoch();
        }
        (self.last.epoch, self.last.at, self.finished_at) = (self.next_epoch(), now, None);
        if data_epoch {
            (self.data_epoch_period, self.was_called_for) =
                (now - self.last.data_epoch_at, self.is_asked(Need::DataEpoch) || is_trial && self.was_called_for);
            (self.last_data_epoch, self.last.data_epoch_at, self.awaits_resends) = (self.last.epoch, now, false);
            (self.was_trial, self.gives_way.0) = (is_trial, false);
        }
        if commit {
            (self.last_commit, self.must_commit, self.is_expedited) = (self.last, false, false);
            self.uploading_since.push_back(now);
            self.has_verdict = false;
        }
        Some(DueBarrier { epoch: self.last.epoch, commit, data_epoch, takes_all })
    }

    /// The time from one regular commit's data epoch to the next. Staleness peaks at this plus the next commit's latency.
    ///
    /// So it is what the latency leaves of the freshness that is asked for, or longer if data epochs are costly. One that has
    /// run already, as a full inbox called for it, costs nothing more.
    fn interval(&self) -> Duration {
        let left =
            self.settings.freshness.saturating_sub(self.data_epoch_took + self.uploads.took + self.publication.took);
        let has_run = self.last_data_epoch > self.last_commit.epoch;
        if has_run { left } else { left.max(self.spacing(self.needs_gaps)) }.min(self.settings.fixed_interval())
    }

    /// The least time between regular data epochs that are as costly as the last. Much of that cost is fixed, so it is paid seldom.
    /// But a cluster that has the time keeps a period and an epoch within one deadline, and so has another in reserve for a bad moment.
    ///
    /// Among many workers an epoch mostly waits for the slowest, and merges and reads have the cores meanwhile. So unless something
    /// `needs_gaps`, only the time counts for which the cores were busy. An epoch then still has time to take half as long again.
    fn spacing(&self, needs_gaps: bool) -> Duration {
        let took = self.data_epoch_took;
        let with_reserve = EPOCH_DEADLINE.saturating_sub(took).max(took * 7 / 5);
        let cost = if needs_gaps { took } else { self.data_epoch_busy.min(took) };
        (cost * DATA_EPOCH_SPACING).max(took * 3 / 2).min(with_reserve).min(MAX_PERIOD)
    }

    fn commit_due_at(&self) -> Duration {
        match self.settings.early_commit {
            true if self.awaits_resends => self.last_commit.data_epoch_at + self.settings.barrier_interval,
            true => self.last_commit.data_epoch_at + self.interval(),
            // Timed barriers are a little late, and not all by as much.
            false => self.last_commit.at + self.settings.fixed_interval() - self.settings.barrier_interval / 2,
        }
    }

    /// The earliest that another commit may begin, unless one in flight has to be published first.
    ///
    /// It doesn't set out to [queue](Self::unqueued_at) behind one in flight, where it would only grow stale. It also follows that one's
    /// data epoch by the freshness, so a slow store gets no more commits than a quick one. A generation's first has no data, and doesn't count.
    /// Commits that take under a barrier interval go one at a time, as overlapping would gain next to nothing. So do those that take
    /// [`STUCK_AFTER`], or backfills would always be behind one that is stuck.
    fn may_commit_at(&self) -> Option<Duration> {
        let took = self.uploads.took + self.publication.took;
        let may_overlap = self.settings.early_commit && !self.wants_reserved && !self.goes_alone && took < STUCK_AFTER;
        let slow_at = self.last_commit_ran_at + self.settings.barrier_interval;
        match self.uploading_since.len() + self.uploaded_at.len() {
            _ if self.held && !self.must_commit => None,
            0 => Some(Duration::ZERO),
            in_flight if in_flight >= MAX_COMMITS_IN_FLIGHT || !may_overlap => None,
            _ if (self.has_verdict || self.is_expedited) && took >= self.settings.barrier_interval => {
                Some(Duration::ZERO)
            }
            _ if self.has_verdict || self.is_expedited || self.last_commit.epoch == self.first => Some(slow_at),
            _ => Some(self.unqueued_at().max(self.last_commit.data_epoch_at + self.settings.freshness).max(slow_at)),
        }
    }

    /// When a data epoch must begin at the earliest, for its commit to reach each [`Stage`] as the one in flight leaves it.
    fn unqueued_at(&self) -> Duration {
        let expected = self.uploading_since.front().map(|&since| self.uploads.expected_end(since));
        let uploaded_at = expected.unwrap_or(self.uploads.free_since);
        let published_at = self.publication.expected_end(uploaded_at);
        uploaded_at.max(published_at.saturating_sub(self.uploads.took)).saturating_sub(self.data_epoch_took)
    }

    fn regular_commit_at(&self) -> Option<Duration> {
        let has_data = self.last_data_epoch > self.last_commit.epoch;
        let data_at = if has_data { Duration::ZERO } else { self.gives_way_until() };
        self.may_commit_at().map(|at| at.max(self.commit_due_at()).max(data_at))
    }

    fn urgent_commit_at(&self) -> Option<Duration> {
        self.may_commit_at().filter(|_| self.must_commit || self.settings.early_commit && self.is_asked(Need::Commit))
    }

    fn is_commit_urgent(&self, now: Duration) -> bool {
        self.urgent_commit_at().is_some_and(|at| now >= at)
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

    /// Plays a minute in which each data epoch takes so many milliseconds, and each commit so many for its uploads and for its
    /// publication. Returns the commits and the data epochs of its last 30 s, and the highest age of the oldest data epoch that was not
    /// yet published, in milliseconds.
    fn play_with(freshness: u64, took: u64, stages: [u64; 2], is_saturated: bool) -> (u32, u32, u64) {
        let settings = Settings { freshness: Duration::from_millis(freshness), ..Settings::default() };
        let mut cadence = Cadence::new(settings, Epoch(0), Duration::ZERO);
        let (mut finishes_at, mut found, mut shown_at) = (None, (0, 0, 0), Duration::ZERO);
        // When each commit is uploaded and published, and its data epoch's time.
        let mut commits = Vec::<(u64, u64, Duration)>::new();
        for millisecond in 0..60_000 {
            let now = Duration::from_millis(millisecond);
            found = if millisecond == 30_000 { (0, 0, 0) } else { found };
            if finishes_at == Some(millisecond) {
                cadence.finished(now, Duration::MAX);
                is_saturated.then(|| cadence.ask(Need::DataEpoch, cadence.next_epoch()));
            }
            found.2 = found.2.max((now - shown_at).as_millis() as u64);
            for &(uploaded_at, published_at, data_epoch_at) in &commits {
                (uploaded_at == millisecond).then(|| cadence.uploaded(now));
                if published_at == millisecond {
                    shown_at = data_epoch_at;
                    cadence.published(now);
                }
            }
            if let Some(DueBarrier { commit, data_epoch, .. }) = cadence.next(now) {
                let ends = millisecond + if data_epoch { took } else { 1 };
                let (uploaded_at, published_at, _) = commits.last().copied().unwrap_or_default();
                let uploaded_at = ends.max(uploaded_at) + stages[0];
                commits.extend(commit.then_some((
                    uploaded_at,
                    uploaded_at.max(published_at) + stages[1],
                    cadence.last.data_epoch_at,
                )));
                finishes_at = Some(ends);
                found = (found.0 + u32::from(commit), found.1 + u32::from(data_epoch), found.2);
            }
        }
        found
    }

    /// The same for a publication that takes no time.
    fn play(freshness: u64, data_epoch_took: u64, upload_took: u64, is_saturated: bool) -> (u32, u32, u64) {
        play_with(freshness, data_epoch_took, [upload_took, 0], is_saturated)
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
        cadence.finished(at(2000), Duration::MAX);
        assert!(cadence.plan_trial(at(2000), &[Entrant { period: Duration::ZERO }], false));
        assert!(cadence.next(at(2000)).unwrap().data_epoch);
        let DataEpoch { period, slot, .. } = cadence.finished(at(2450), Duration::MAX).1.unwrap();
        assert_eq!([period, slot], [500, 1500].map(at));
    }

    #[test]
    fn an_expedited_commit_goes_ahead_of_a_floods_next_data_epoch_unless_an_upload_takes_long() {
        for (published_at, data_goes_first) in [(2900, false), (9000, true)] {
            let (mut cadence, at) =
                (Cadence::new(Settings::default(), Epoch(0), Duration::ZERO), Duration::from_millis);
            for now in [1000, 1500] {
                cadence.force_commit();
                assert!(cadence.next(at(now)).unwrap().commit);
                (now == 1000).then(|| cadence.finished(at(now), Duration::MAX));
            }
            cadence.finished(at(2700), Duration::MAX);
            [Need::DataEpoch, Need::Commit].into_iter().for_each(|need| cadence.ask(need, cadence.next_epoch()));
            cadence.expedite_commit();
            let first = (2700..=3500).find_map(|now| {
                (now == published_at).then(|| (cadence.uploaded(at(now)), cadence.published(at(now))));
                let barrier = cadence.next(at(now))?;
                cadence.finished(at(now), Duration::MAX);
                Some((barrier.commit, barrier.data_epoch)).filter(|&it| it != (false, false))
            });
            assert_eq!(first, Some((!data_goes_first, data_goes_first)));
        }
    }

    #[test]
    fn a_view_that_moves_on_in_a_full_cluster_has_barriers_without_data_for_a_moment() {
        let (mut cadence, at) = (Cadence::new(Settings::default(), Epoch(0), Duration::ZERO), Duration::from_millis);
        assert!(cadence.next(at(0)).unwrap().data_epoch);
        cadence.finished(at(3200), Duration::MAX);
        cadence.uploaded(at(3200));
        cadence.published(at(3200));
        let barriers = (3200..=3400).step_by(50).map(|now| {
            cadence.give_way();
            [Need::DataEpoch, Need::Barrier].into_iter().for_each(|need| cadence.ask(need, cadence.next_epoch()));
            let barrier = cadence.next(at(now)).unwrap();
            cadence.finished(at(now), Duration::MAX);
            (barrier.commit, barrier.data_epoch)
        });
        assert_eq!(Vec::from_iter(barriers), [&[(false, false); 4][..], &[(true, true)]].concat());
    }

    #[test]
    fn a_slow_store_gets_each_commit_as_soon_as_the_last_is_durable() {
        assert_eq!(play(1000, 50, 950, false), (30, 30, 2000));
    }

    #[test]
    fn commits_overlap_as_far_as_the_freshness_asks_and_none_queues_behind_another() {
        // One at a time, staleness would peak at twice the sum of the three times.
        assert_eq!(play_with(1000, 100, [600, 600], false), (30, 30, 2300));
        assert_eq!(play_with(1000, 1000, [700, 500], false), (21, 21, 3600));
        assert_eq!(play_with(1000, 100, [1900, 100], false), (16, 16, 4000));
        assert_eq!(play_with(1000, 100, [100, 1900], false), (16, 16, 4000));
        assert_eq!(play_with(1000, 100, [2000, 2000], false).2, 8200);
    }

    /// One whose first commit is published, with a data epoch that ran from 0 to 700 ms, and kept the cores busy for so long.
    fn after_a_data_epoch(busy: u64) -> Cadence {
        let (mut cadence, at) = (Cadence::new(Settings::default(), Epoch(0), Duration::ZERO), Duration::from_millis);
        assert!(cadence.next(at(0)).unwrap().data_epoch);
        cadence.finished(at(700), at(busy));
        cadence.uploaded(at(900));
        cadence.published(at(1000));
        cadence
    }

    #[test]
    fn data_epochs_that_mostly_wait_come_sooner_unless_a_build_needs_the_gaps() {
        for (busy, needs_gaps, due) in [(200, false, 1050), (300, false, 1200), (700, false, 1550), (200, true, 1550)] {
            let mut cadence = after_a_data_epoch(busy);
            cadence.needs_gaps = needs_gaps;
            assert_eq!(cadence.regular_commit_at(), Some(Duration::from_millis(due)));
        }
    }

    #[test]
    fn a_commit_without_data_does_not_put_off_the_next_data_epoch() {
        let (mut cadence, at) = (after_a_data_epoch(700), Duration::from_millis);
        cadence.commit_verdict();
        assert!(cadence.next(at(1200)).is_some_and(|barrier| barrier.commit && !barrier.data_epoch));
        cadence.finished(at(1250), Duration::ZERO);
        assert_eq!(cadence.regular_commit_at(), Some(at(1550)));
    }

    #[test]
    fn slow_timed_barriers_delay_none_of_the_three_that_end_a_view_but_a_fourth_rests() {
        let (mut cadence, at) = (Cadence::new(Settings::default(), Epoch(0), Duration::ZERO), Duration::from_millis);
        for now in (0..=2000).step_by(250) {
            cadence.next(at(now)).unwrap();
            cadence.finished(at(now + 100), Duration::ZERO);
        }
        // From here on the timer would only get in the way.
        cadence.next_timed = Duration::MAX;
        cadence.held = true;
        let sent = [(); 5].map(|()| {
            cadence.ask(Need::Barrier, cadence.next_epoch());
            let now = cadence.deadline().unwrap();
            cadence.next(now).unwrap();
            cadence.finished(now + at(100), Duration::ZERO);
            now
        });
        assert_eq!(sent, [2100, 2200, 2300, 2600, 2900].map(at));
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
