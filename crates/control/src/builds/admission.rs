//! When a view in the background may enter the epochs, and when it is given up.
//!
//! Nothing is predicted. A view catches up only in the time that epochs leave idle, so one that has caught up has shown
//! that there is time for it; and if it overruns an epoch all the same, it trails. What is left to decide is when to stop
//! waiting for one that doesn't get there.

use std::time::Duration;

use seamline_core::{BuildProgress, Error, SqlState};

/// How long a new view may go without scanning a row or becoming ready, unless only its rate limit holds it back.
const MAX_WAIT: Duration = Duration::from_secs(50);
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
    /// The epochs are as long as the promised staleness allows.
    NoSlack,
}

impl Obstacle {
    /// What `throttled_by` shows.
    pub fn name(self) -> &'static str {
        match self {
            Self::Behind => "live load",
            Self::Upstream => "upstream",
            Self::NoSlack => "staleness",
        }
    }
}

/// One view's wait, from when it left the epochs or last made progress.
#[derive(Default)]
pub(super) struct Admission {
    pub obstacle: Option<Obstacle>,
    waited: Duration,
    next_attempt: Duration,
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
        let reason = match self.obstacle {
            Some(Obstacle::Upstream) => "a view that it reads has trailed. REFRESH it once that has caught up",
            Some(Obstacle::NoSlack) => {
                "the existing views have left it no time. Add workers, or try again at a lower load"
            }
            Some(Obstacle::Behind) | None => {
                "it has not kept up with the live changes in the time that the other views leave. Add workers, try again \
                 at a lower load, or make the view cheaper: filter earlier, or join on a more selective key"
            }
        };
        Some(SqlState::REFUSED.error(format!("for {} s {reason}", limit.as_secs())))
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
    // Merging its runs takes as much room again.
    let stored: u64 = parts.iter().map(|part| part.stored_bytes).sum();
    store_free_bytes.filter(|&free| stored > free).map(|free| {
        let (stored, free) = (stored >> 20, free >> 20);
        SqlState::REFUSED.error(format!(
            "it has taken {stored} MiB of the store, and only {free} MiB are left. Make room, or keep fewer rows"
        ))
    })
}
