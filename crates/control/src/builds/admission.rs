//! When a view in the background may enter the epochs, and when it is given up.
//!
//! Nothing is predicted. A new view enters once it has caught up in the time that epochs leave idle, if the maintenance
//! that its workers have measured meanwhile fits beside the [load](super::load). If it overruns an epoch all the same, it
//! trails. A view that trails had its capacity already, and needs only to catch up, unless it was [shed](super::shedding).
//! No view waits without end.

use std::time::Duration;

use seamline_core::{BuildProgress, Error, SqlState};

use super::load::MAX_LOAD;

/// How long a new view may go without scanning a row or becoming ready, unless only its rate limit holds it back.
const MAX_WAIT: Duration = Duration::from_secs(50);
/// For how long after a backfill has last scanned a row it counts as competing for the idle time.
pub(super) const COMPETES_FOR: Duration = Duration::from_secs(10);
/// How many times as long a view may stay behind through no fault of its own: ten minutes if it is new, and two hours if it is
/// ready. That bounds its backlog.
pub(super) const EXCUSED_WAITS_LONGER: u32 = 12;
/// An obstacle that has held a view for this long is shown in place of its rate limit.
const LASTING: Duration = Duration::from_secs(5);
/// For how long after a recovery tables may seem quiet although they are not.
const QUIET_AFTER_RECOVERY: Duration = Duration::from_secs(6);
/// How long a view may trail. Meanwhile it keeps an old commit's objects, as the longest transaction may.
const MAX_TRAILING: Duration = Duration::from_secs(600);
/// The least time between two attempts to rejoin, as each that fails delays all views by about a second.
const BETWEEN_ATTEMPTS: Duration = Duration::from_secs(2);

/// What keeps a view from entering the epochs.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Obstacle {
    /// It has not caught up with the live changes.
    Behind,
    /// It reads a view that trails.
    Upstream,
    /// The cluster is full, or would be with it.
    NoCapacity { load: f64, maintenance: Option<f64> },
    /// Ready views have been [shed](super::shedding), and are not all back.
    Overload,
    /// It has yet to meet the live changes that will show what it costs.
    Unmeasured,
    /// Staleness is near the promise.
    Stale,
}

impl Obstacle {
    /// What `throttled_by` shows.
    pub fn name(self) -> &'static str {
        match self {
            Self::Behind | Self::NoCapacity { .. } | Self::Overload | Self::Unmeasured => "live load",
            Self::Upstream => "upstream",
            Self::Stale => "staleness",
        }
    }

    /// What it means, and what to do about it.
    pub fn explain(self) -> String {
        match self {
            Self::Upstream => "a view that it reads has trailed. REFRESH it once that has caught up".into(),
            Self::NoCapacity { load, maintenance } => {
                let percent = |share: f64| format!("{:.0}%", share * 100.0);
                let own = maintenance.map(|it| format!(", it would add {}", percent(it))).unwrap_or_default();
                format!(
                    "the cluster has had no room for it: live changes take {} of the time{own}, and more than {} would \
                     endanger the existing views' freshness; views that have only just become ready count twice. Add \
                     workers, drop views, or try again later, at a lower load, or when a bulk load has ended",
                    percent(load),
                    percent(MAX_LOAD)
                )
            }
            Self::Overload => "the cluster has had no room for it beside older views. Add workers, drop views, or try again \
                               at a lower load"
                .into(),
            Self::Stale => "the existing views have been nearly five seconds stale. Add workers, or try again at a lower \
                            load, or when the store is faster"
                .into(),
            Self::Behind | Self::Unmeasured => {
                "it has not kept up with the live changes in the time that the other views leave. Add workers, try again \
                 at a lower load, or make the view cheaper: filter earlier, or join on a more selective key"
                    .into()
            }
        }
    }
}

/// One view's wait, from when it left the epochs or last made progress.
#[derive(Default)]
pub(super) struct Admission {
    pub obstacle: Option<Obstacle>,
    waited: Duration,
    next_attempt: Duration,
    /// Its last maintenance, and the age of the generation then. A lower age means that there has been a recovery.
    measured: (f64, Duration),
}

impl Admission {
    /// Notes that a new view has scanned more rows, or is held back by nothing but its rate limit.
    pub fn made_progress(&mut self) {
        self.waited = Duration::ZERO;
    }

    /// Counts more time spent waiting. Returns why the view is given up, if it is.
    pub fn wait(&mut self, elapsed: Duration, is_new: bool) -> Option<Error> {
        self.waited += elapsed;
        let limit = Some(if is_new { MAX_WAIT } else { MAX_TRAILING }).filter(|&limit| self.waited >= limit)?;
        let reason = self.obstacle.unwrap_or(Obstacle::Behind).explain();
        Some(SqlState::REFUSED.error(format!("for {} s {reason}", limit.as_secs())))
    }

    /// What the view would add to the load of the worker where it costs most, once all have measured that.
    /// Early in a generation, the figure from before it stands.
    pub fn maintenance(&mut self, generation_age: Duration, parts: &[&BuildProgress]) -> Option<f64> {
        let worst = parts.iter().try_fold(0.0, |worst: f64, part| Some(worst.max(part.maintenance?)))?;
        self.measured = match self.measured {
            (share, at) if worst == 0.0 && generation_age < at.min(QUIET_AFTER_RECOVERY) => {
                (share, QUIET_AFTER_RECOVERY)
            }
            _ => (worst, generation_age),
        };
        Some(self.measured.0)
    }

    pub fn lasting_obstacle(&self) -> Option<Obstacle> {
        self.obstacle.filter(|_| self.waited >= LASTING)
    }

    /// Whether a trailing view that has caught up is to try an epoch now.
    pub fn attempts(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_attempt;
        self.next_attempt = if is_due { now + BETWEEN_ATTEMPTS } else { self.next_attempt };
        is_due
    }
}

/// Why a view's work in the background can't go on, however long it is given.
pub(super) fn hopeless(parts: &[&BuildProgress], store_free_bytes: Option<u64>) -> Option<Error> {
    if let Some(error) = parts.iter().find_map(|part| part.hopeless.as_ref()) {
        return Some(error.clone());
    }
    // Merging its runs takes as much space again.
    let stored: u64 = parts.iter().map(|part| part.stored_bytes).sum();
    store_free_bytes.filter(|&free| stored > free).map(|free| {
        let (stored, free) = (stored >> 20, free >> 20);
        SqlState::REFUSED.error(format!(
            "it has taken {stored} MiB of the store, and only {free} MiB are left. Make room, or keep fewer rows"
        ))
    })
}
