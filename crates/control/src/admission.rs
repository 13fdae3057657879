//! Whether the cluster can afford a view for good.
//!
//! A scan can be slowed, but a view's *upkeep*, what the live changes cost it, can't. So that is watched throughout the
//! backfill, and a view is refused once it has *strained* the cluster for some seconds: epochs leave no reserve, the
//! view's processor time is a large part of them, and the load is not to blame. A pause or a busy machine makes epochs
//! long too, but adds no processor time.

use std::time::Duration;

use seamline_core::BuildProgress;

/// Epochs this long leave less than a fifth of the usual time between barriers.
const NO_RESERVE: Duration = Duration::from_millis(200);
/// Epochs this long are falling behind.
const BEHIND: Duration = Duration::from_millis(500);
/// Ordinary views take a microsecond or two.
const COSTLY_CHANGE: Duration = Duration::from_micros(20);
const MAX_STRAIN: Duration = Duration::from_secs(3);
/// One epoch counts for no more than this, and averages reach about this far back.
const MOMENT: Duration = Duration::from_secs(1);
/// A view that takes less of a thread than this is ready as soon as it is built. Others are watched a moment longer.
const SLIGHT: f64 = 0.15;

/// One epoch, as the leader saw it.
#[derive(Clone, Copy)]
pub(crate) struct Lap {
    /// When the last worker finished it.
    pub(crate) now: Duration,
    /// Since they finished the one before.
    pub(crate) elapsed: Duration,
    /// The part of that in which they were running it.
    pub(crate) took: Duration,
    /// Its changes to tables.
    pub(crate) changes: u64,
}

impl Lap {
    /// Moves a moving average of something for each second, of which this lap had `amount`.
    pub(crate) fn average(&self, average: &mut f64, amount: f64) {
        let weight = self.elapsed.min(MOMENT).div_duration_f64(MOMENT);
        *average = *average * (1.0 - weight) + amount / self.elapsed.max(MOMENT).as_secs_f64();
    }
}

/// What the cluster has had to do lately.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    changes_per_second: f64,
    /// The share of the time that it spent in epochs.
    busy: f64,
}

impl Load {
    pub(crate) fn observe(&mut self, lap: Lap) {
        lap.average(&mut self.changes_per_second, lap.changes as f64);
        lap.average(&mut self.busy, lap.took.as_secs_f64());
    }
}

/// The case for and against one view.
pub(crate) struct Admission {
    /// The load before the view came.
    before: Load,
    /// The threads that its upkeep takes on the worker where that is most.
    threads: f64,
    strain: Duration,
    built_at: Option<Duration>,
}

impl Admission {
    pub(crate) fn new(before: Load) -> Self {
        Self { before, threads: 0.0, strain: Duration::ZERO, built_at: None }
    }

    /// Takes every worker's report of the view for one epoch. Returns why it is refused, if it is.
    pub(crate) fn observe(&mut self, lap: Lap, load: Load, parts: &[&BuildProgress]) -> Option<String> {
        let upkeeps = || parts.iter().map(|part| part.upkeep);
        let most = upkeeps().max().unwrap_or_default();
        lap.average(&mut self.threads, most.as_secs_f64());

        let is_costly = upkeeps().sum::<Duration>() > COSTLY_CHANGE.mul_f64(lap.changes as f64);
        // The cluster coped with as much before.
        let is_last_straw = self.before.busy < 0.8 && load.changes_per_second <= self.before.changes_per_second * 1.25;
        let strains =
            most * 3 >= lap.took && (is_costly && lap.took >= NO_RESERVE || is_last_straw && lap.took >= BEHIND);
        let moment = lap.elapsed.min(MOMENT);
        self.strain = if strains { self.strain + moment } else { self.strain.saturating_sub(moment) };
        (self.strain >= MAX_STRAIN).then(|| {
            format!(
                "keeping it up to date takes {most:.0?} of processor time in each epoch on one worker, which leaves the \
                 cluster no reserve. Add workers, or make the view cheaper: filter earlier, or join on a more selective key"
            )
        })
    }

    /// Whether the view, all of which is built, may become ready.
    pub(crate) fn admits(&mut self, now: Duration) -> bool {
        let built_at = *self.built_at.get_or_insert(now);
        self.strain.is_zero() && (self.threads < SLIGHT || now >= built_at + MOMENT)
    }
}

/// Why a view's backfill should not go on, whatever its upkeep.
pub(crate) fn hopeless(parts: &[&BuildProgress], store_free_bytes: Option<u64>) -> Option<String> {
    if let Some(reason) = parts.iter().find_map(|part| part.hopeless.as_ref()) {
        return Some(reason.clone());
    }
    // Merging its runs takes as much room again.
    let stored: u64 = parts.iter().map(|part| part.stored_bytes).sum();
    store_free_bytes.filter(|&free| stored > free).map(|free| {
        let (stored, free) = (stored >> 20, free >> 20);
        format!("it has taken {stored} MiB of the store, and only {free} MiB are left. Make room, or keep fewer rows")
    })
}
