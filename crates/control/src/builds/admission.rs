//! Whether the cluster can afford a view for good.
//!
//! An unfinished view may trail, but once it is ready every epoch pays its *upkeep*: what the live changes cost it. So
//! that is measured throughout the backfill, and the view joins only if the epochs have room for it. Otherwise it waits,
//! as the load may pass; and is refused if the load doesn't, or if the view is so costly that the load is not to blame.
//!
//! Upkeep is processor time. A pause or a slow store makes a view trail too, but adds nothing to that.

use std::time::Duration;

use seamline_core::{BuildProgress, EpochReport, Error, SqlState};

/// The share of the time that epochs may take, with the view in them. What is left is the reserve.
const MOST_BUSY: f64 = 0.9;
/// Epochs that statements call for come back to back at any load, and would merely grow with one more view. So they are
/// taken to have this much room, if for this long nothing has been held back.
const HIDDEN_ROOM: f64 = 0.25;
const CALM: Duration = Duration::from_secs(10);
/// With this much room, there is no need to look twice.
const AT_EASE: f64 = 0.5;
/// Shorter epochs don't count as busy. They come back to back only because somebody has asked for them.
const LONG_EPOCH: Duration = Duration::from_millis(50);
/// A view that takes less of a thread than this is let in however busy the cluster is.
const NEGLIGIBLE: f64 = 0.01;
/// With less than this, it needs no second look.
const SLIGHT: f64 = 0.15;
/// One that takes this much, and is costly, strains the cluster.
const HEAVY: f64 = 0.75;
/// A flow runs on one thread in an epoch, so a view can't count on many.
const THREADS_FOR_A_VIEW: usize = 2;
/// Ordinary views take a microsecond or two.
const COSTLY_CHANGE: Duration = Duration::from_micros(20);
/// How much of its upkeep in all is not held against a view, if it came in long pieces.
const MOST_FORGIVEN: Duration = Duration::from_secs(2);
/// How long a view may go without room: if it is costly, and otherwise.
const MAX_STRAIN: Duration = Duration::from_secs(8);
const MAX_WAIT: Duration = Duration::from_secs(60);
/// A view that could make much of each change is tried for this long, if the tables are this large and this busy.
const TRIAL: Duration = Duration::from_secs(3);
const MANY_ROWS: u64 = 100_000;
const MANY_CHANGES_A_SECOND: f64 = 1000.0;
/// A view that trails for this long never will keep up, whatever it waits for.
const MAX_TRAILING: Duration = Duration::from_secs(300);
/// Producers that are pushed back for this long send as fast as they are let. They would never leave any room.
const BULK_LOAD: Duration = Duration::from_secs(30);
/// One epoch counts for no more than this, and a view's upkeep is averaged over about as long.
const MOMENT: Duration = Duration::from_secs(1);
/// The load is averaged over a commit or two, as flushes make some epochs slower than others.
const CYCLE: Duration = Duration::from_secs(3);

/// One epoch, as the leader saw it.
#[derive(Clone, Copy)]
pub(crate) struct EpochTiming {
    /// When the last worker finished it.
    pub(crate) now: Duration,
    /// Since they finished the one before.
    pub(crate) elapsed: Duration,
    /// The part of that in which they were running it.
    pub(crate) took: Duration,
    /// Whether streams could not have waited for a later one.
    pub(crate) was_needed: bool,
    /// Its changes to tables.
    pub(crate) changes: u64,
    /// Whether neither backfills nor writes were held back.
    pub(crate) was_calm: bool,
}

impl EpochTiming {
    /// Moves a moving average of something for each second, of which this epoch had `amount`.
    fn average(&self, over: Duration, average: &mut f64, amount: f64) {
        let weight = self.elapsed.min(over).div_duration_f64(over);
        *average = *average * (1.0 - weight) + amount / self.elapsed.max(over).as_secs_f64();
    }

    /// Moves a count of the time for which something has mostly been so.
    fn count(&self, time: &mut Duration, is_so: bool) {
        let moment = self.elapsed.min(MOMENT);
        *time = if is_so { *time + moment } else { time.saturating_sub(moment) };
    }
}

/// What the cluster has had to do lately.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    changes_per_second: f64,
    /// The share of the time that it spent in epochs, and in those that streams needed.
    busy: f64,
    needed: f64,
    /// Those of the smallest worker.
    threads: usize,
    /// For how long it has mostly been pushing back.
    pushing_back: Duration,
}

impl Load {
    pub(crate) fn observe(&mut self, timing: EpochTiming, reports: &[EpochReport]) {
        let took = if timing.took >= LONG_EPOCH { timing.took.as_secs_f64() } else { 0.0 };
        timing.average(CYCLE, &mut self.changes_per_second, timing.changes as f64);
        timing.average(CYCLE, &mut self.busy, took);
        timing.average(CYCLE, &mut self.needed, if timing.was_needed { took } else { 0.0 });
        self.threads = reports.iter().map(|report| report.threads).min().unwrap_or(1);
        timing.count(&mut self.pushing_back, reports.iter().any(|report| report.pushed_back));
        self.pushing_back = self.pushing_back.min(BULK_LOAD + 5 * MOMENT);
    }

    /// What it would be, with this many more threads' worth of work on a worker.
    fn with(self, threads: f64) -> Self {
        let added = threads / self.threads.clamp(1, THREADS_FOR_A_VIEW) as f64;
        Self { busy: self.busy + added, needed: self.needed + added, ..self }
    }

    fn has_reserve(&self, is_calm: bool) -> bool {
        self.needed <= MOST_BUSY && self.busy <= if is_calm { 1.0 + HIDDEN_ROOM } else { MOST_BUSY }
    }
}

/// The case for and against one view.
#[derive(Default)]
pub(crate) struct Admission {
    may_fan_out: bool,
    /// Until when it is tried, counted from the start of its last stage.
    trial_ends: Duration,
    /// The threads that its upkeep takes on the worker where that is most.
    threads: f64,
    /// What has yet to be counted in that, and what has been left out.
    owed: Duration,
    forgiven: Duration,
    /// All its upkeep so far, and all changes to tables meanwhile.
    upkeep: Duration,
    changes: u64,
    /// For how long it has mostly been costly and heavy, and for how long held up for lack of room.
    strain: Duration,
    waited: Duration,
    /// For how long it has mostly trailed.
    trailed: Duration,
    /// For how long in all it has been built, and kept out by a strain that comes and goes.
    doubted: Duration,
    /// For how long it has kept up, with nothing held back.
    calm: Duration,
    /// Room has to last a while, as the load comes in bursts.
    crowded_until: Duration,
    is_crowded: bool,
    built_at: Option<Duration>,
}

impl Admission {
    pub(crate) fn new(may_fan_out: bool) -> Self {
        Self { may_fan_out, ..Self::default() }
    }

    /// Takes every worker's report of the view for one epoch. Returns why it is refused, if it is.
    pub(crate) fn observe(
        &mut self,
        timing: EpochTiming,
        load: Load,
        parts: &[&BuildProgress],
        is_built: bool,
    ) -> Option<String> {
        let upkeeps = || parts.iter().map(|part| part.upkeep);
        // Time is reported when a piece of work ends, so a long piece is spread over the epochs after it. One or two may
        // be bad luck, but no more.
        let upkeep = self.owed + upkeeps().max().unwrap_or_default();
        let counted = upkeep.min(timing.elapsed.max(MOMENT / 4) * load.threads as u32);
        let forgiven = (upkeep - counted).min(MOST_FORGIVEN - self.forgiven);
        (self.owed, self.forgiven) = (upkeep - counted - forgiven, self.forgiven + forgiven);
        timing.average(MOMENT, &mut self.threads, counted.as_secs_f64());
        (self.upkeep, self.changes) = (self.upkeep + upkeeps().sum(), self.changes + timing.changes);
        let strains = self.is_costly() && self.threads >= HEAVY;
        timing.count(&mut self.strain, strains);
        self.doubted =
            if is_built && !self.strain.is_zero() { self.doubted + timing.elapsed.min(MOMENT) } else { self.doubted };

        let is_risky = load.changes_per_second >= MANY_CHANGES_A_SECOND
            && parts.iter().map(|part| part.rows_total).sum::<u64>() >= MANY_ROWS;
        if self.may_fan_out && is_risky && (self.trial_ends.is_zero() || parts[0].stage + 1 < parts[0].stages) {
            self.trial_ends = timing.now + TRIAL;
        }

        let is_trailing = parts.iter().any(|part| part.is_trailing);
        self.calm =
            if is_trailing || !timing.was_calm { Duration::ZERO } else { self.calm + timing.elapsed.min(MOMENT) };
        timing.count(&mut self.trailed, is_trailing);
        let lacks_room = !load.with(self.threads).has_reserve(self.calm >= CALM);
        let is_kept_out = is_built && self.threads >= NEGLIGIBLE && load.pushing_back < BULK_LOAD;
        if lacks_room && (is_trailing || is_kept_out) {
            self.crowded_until = timing.now + 3 * MOMENT / 2;
        }
        self.is_crowded = timing.now < self.crowded_until;
        timing.count(&mut self.waited, self.is_crowded);
        let (threads, busy) = (self.threads, load.busy.min(1.0) * 100.0);
        let added = (load.with(threads).busy - load.busy) * 100.0;
        if self.strain >= MAX_STRAIN || self.doubted >= 3 * MAX_STRAIN {
            Some(format!(
                "keeping it up to date takes {threads:.1} threads on one worker, which leaves the cluster no reserve. \
                 Add workers, or make the view cheaper: filter earlier, or join on a more selective key"
            ))
        } else if self.trailed >= MAX_TRAILING {
            Some(
                "for five minutes it has not kept up with the live changes. Add workers or memory, or make the view cheaper"
                    .into(),
            )
        } else {
            (self.waited >= MAX_WAIT).then(|| {
                format!(
                    "the cluster is {busy:.0}% busy without it, it would add {added:.0}% at least, and for a minute that has left \
                     no reserve. Add workers, drop other views, or try again when the load is lower"
                )
            })
        }
    }

    /// Whether the live load is what keeps the view from being ready.
    pub(crate) fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    /// Whether the view, all of which is built and has caught up, may become ready. If so, it is part of the `load`
    /// that the next view has to fit beside.
    pub(crate) fn admits(&mut self, now: Duration, load: &mut Load) -> bool {
        let is_watched = now >= *self.built_at.get_or_insert(now) + MOMENT * if self.is_costly() { 2 } else { 1 };
        let is_plain = !self.is_costly() && (self.threads < SLIGHT || load.with(self.threads).busy < AT_EASE);
        let admits = now >= self.trial_ends && self.strain.is_zero() && !self.is_crowded && (is_plain || is_watched);
        if admits {
            *load = load.with(self.threads);
        }
        admits
    }

    fn is_costly(&self) -> bool {
        self.upkeep > MOMENT / 10 + COSTLY_CHANGE.mul_f64(self.changes as f64)
    }
}

/// Why a view's backfill should not go on, whatever its upkeep.
pub(crate) fn hopeless(parts: &[&BuildProgress], store_free_bytes: Option<u64>) -> Option<Error> {
    if let Some(reason) = parts.iter().find_map(|part| part.hopeless.as_ref()) {
        return Some(reason.clone());
    }
    // Merging its runs takes as much room again.
    let stored: u64 = parts.iter().map(|part| part.stored_bytes).sum();
    store_free_bytes.filter(|&free| stored > free).map(|free| {
        let (stored, free) = (stored >> 20, free >> 20);
        SqlState::REFUSED.error(format!(
            "it has taken {stored} MiB of the store, and only {free} MiB are left. Make room, or keep fewer rows"
        ))
    })
}
