//! For how long a view may stay out of the epochs. Its backlog grows meanwhile, so no wait is without end.
//!
//! | view | by its own cost | through no fault of its own |
//! | --- | --- | --- |
//! | new | refused after [`MAX_WAIT`] | refused after [`MAX_TRAILING`] |
//! | ready | failed after [`MAX_TRAILING`] | built anew after [`MAX_DISPLACED`], and never failed |
//!
//! Each view has one clock. A new view's starts again when it makes [`Headway`](super::headway::Headway), and a ready view's when it is
//! back. Nothing else resets it, so no series of faults puts a verdict off for ever. It stands still during an outage. While the
//! backlog of that is cleared, a new view has as long as a ready one.

use std::time::Duration;

use seamline_core::{BuildProgress, Error, SqlState};

/// How long a new view may go without progress, unless only its rate limit holds it back.
const MAX_WAIT: Duration = Duration::from_secs(50);
/// An overload by steady or paced streams that has lasted for this long is taken to go on.
pub(super) const LASTING_OVERLOAD: Duration = Duration::from_secs(MAX_WAIT.as_secs() / 2);
/// How long a view that starts on an overloaded cluster has to show that it needs next to no room.
pub(super) const OVERLOAD_GRACE: Duration = Duration::from_secs(5);
/// The same beside streams that have never fitted. It is longer, as a bulk load from a slow client looks like one.
pub(super) const OUTPACED_GRACE: Duration = Duration::from_secs(15);
/// For how long after a backfill has last scanned a row it counts as competing for the idle time.
pub(crate) const COMPETES_FOR: Duration = Duration::from_secs(10);
/// How long a view that has been readable may wait for an overload to pass, before its backlog is dropped with its state.
const MAX_DISPLACED: Duration = Duration::from_secs(7200);
/// An obstacle that has held a view for this long is shown in place of its rate limit.
const LASTING: Duration = Duration::from_secs(5);
/// How long a view may trail. Meanwhile it keeps an old commit's objects, as the longest transaction may.
const MAX_TRAILING: Duration = Duration::from_secs(600);
/// The least time between two attempts to rejoin, as each that fails delays all views by about a second.
const BETWEEN_ATTEMPTS: Duration = Duration::from_secs(2);

/// What keeps a view from entering the epochs.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Obstacle {
    /// It has not caught up with the live changes.
    Behind,
    /// It reads a view that trails.
    Upstream,
    /// It has failed a trial, or the cluster is full.
    NoRoom,
    /// Its output takes long to be stored.
    Uploads,
    /// It is behind while the cluster recovers, or commits are late.
    Faults,
}

impl Obstacle {
    /// What `throttled_by` shows.
    pub fn name(self) -> &'static str {
        match self {
            Self::Behind | Self::NoRoom | Self::Faults => "live load",
            Self::Uploads => "uploads",
            Self::Upstream => "upstream",
        }
    }

    /// What it means, and what to do about it.
    pub fn explain(self) -> String {
        match self {
            Self::Upstream => "a view that it reads has trailed. REFRESH it once that has caught up".into(),
            Self::NoRoom => "the cluster has had no room for it beside older views, whose freshness it would endanger. Add \
                             workers, drop views, or try again at a lower load"
                .into(),
            Self::Uploads => "its rows have not reached the store as fast as they were made. Check the workers' links to \
                              the store, or keep fewer rows"
                .into(),
            Self::Faults => "recoveries or late commits have kept it from catching up. See seamline.nodes for their cause, \
                             and try again once that is mended"
                .into(),
            Self::Behind => {
                "it has not kept up with the live changes in the time that the other views leave. Add workers, try again \
                 at a lower load, or make the view cheaper: filter earlier, or join on a more selective key"
                    .into()
            }
        }
    }
}

/// One view's wait, from when it left the epochs or last made progress.
#[derive(Default)]
pub(crate) struct Wait {
    pub obstacle: Option<Obstacle>,
    /// The time that counts against it, and all of the time.
    counted: Duration,
    total: Duration,
    next_attempt: Duration,
    /// The changes that waited for it at first, and the most that have since.
    backlogs: (u64, u64),
}

impl Wait {
    /// Starts it anew, as when a new view has made progress, or is held back by nothing but its rate limit.
    pub fn restart(&mut self) {
        (self.counted, self.total) = Default::default();
    }

    /// Notes that a new view has gained on its backlog. One that keeps losing what it gains still has only [`MAX_TRAILING`].
    pub fn note_gain(&mut self) {
        self.counted = Duration::ZERO;
    }

    /// Counts more time spent waiting.
    pub fn add(&mut self, elapsed: Duration, is_new: bool, is_excused: bool) {
        self.total += elapsed;
        let excused_part = if is_new { MAX_WAIT.div_duration_f64(MAX_TRAILING) } else { 0.0 };
        self.counted += if is_excused { elapsed.mul_f64(excused_part) } else { elapsed };
    }

    /// Counts time for which a new view has waited for the backlog of an outage. [`MAX_DISPLACED`] of that uses up its wait.
    pub fn add_aftermath(&mut self, elapsed: Duration) {
        self.add(elapsed.mul_f64(MAX_TRAILING.div_duration_f64(MAX_DISPLACED)), true, true);
    }

    /// Notes how many changes wait for it. Returns whether it has been given half as many again as it began with.
    pub fn is_flooded(&mut self, waiting_rows: u64) -> bool {
        let (first, most) = &mut self.backlogs;
        (*first, *most) = (if *first == 0 { waiting_rows } else { *first }, waiting_rows.max(*most));
        *most > *first + *first / 2
    }

    /// Why the view is given up, if it is.
    pub fn refusal(&self, is_new: bool, is_backfilling: bool) -> Option<Error> {
        let limit = match is_new {
            true if self.total >= MAX_TRAILING => MAX_TRAILING,
            true if self.counted >= MAX_WAIT => MAX_WAIT,
            _ => Some(MAX_TRAILING).filter(|&limit| self.counted >= limit)?,
        };
        let reason = match self.obstacle {
            None if is_backfilling => {
                "its scan has not advanced. Check the store, or try again beside fewer backfills".into()
            }
            obstacle => obstacle.unwrap_or(Obstacle::Behind).explain(),
        };
        Some(SqlState::REFUSED.error(format!("for {} s {reason}", limit.as_secs())))
    }

    /// Whether the view is to be built anew.
    pub fn has_outlasted_its_backlog(&self) -> bool {
        self.total >= MAX_DISPLACED
    }

    pub fn lasting_obstacle(&self) -> Option<Obstacle> {
        self.obstacle.filter(|_| self.total >= LASTING)
    }

    /// Whether a view that has caught up may try an epoch now.
    pub fn may_attempt(&self, now: Duration) -> bool {
        now >= self.next_attempt
    }

    /// Notes that it does. A new view's trials that keep failing come more seldom, as they take the spare time from the backfills.
    pub fn attempt(&mut self, now: Duration, is_new: bool) {
        self.next_attempt = now + if is_new { (self.total / 2).min(3 * BETWEEN_ATTEMPTS) } else { BETWEEN_ATTEMPTS };
    }
}

/// The refusal of a view that has started on an overloaded cluster.
pub(crate) fn overloaded() -> Error {
    SqlState::REFUSED.error(
        "the cluster is overloaded, and already holds back its writers. Add workers, drop views, or try again at a lower load",
    )
}

/// Why a view's work in the background can't go on, however long it is given.
pub(crate) fn hopeless(whole: &BuildProgress, store_free_bytes: Option<u64>) -> Option<Error> {
    if let Some(error) = &whole.hopeless {
        return Some(error.clone());
    }
    // Merging its runs takes as much space again.
    let stored = whole.stored_bytes;
    store_free_bytes.filter(|&free| stored > free).map(|free| {
        let (stored, free) = (stored >> 20, free >> 20);
        SqlState::REFUSED.error(format!(
            "it has taken {stored} MiB of the store, and only {free} MiB are left. Make room, or keep fewer rows"
        ))
    })
}
