//! Says what a commit that is long overdue waits for, and why.

use std::time::Duration;

use crate::leader::roster::Roster;
use crate::message::{Probe, Suspicion};
use crate::{Action, LinkId, PROMISED_STALENESS};

/// A shorter wait is no reason for a stall, as commits may be set to come seldom.
pub(super) const NOTABLE_WAIT: Duration = Duration::from_secs(1);
/// The most workers that are named.
const NAMED: usize = 3;

/// What the next commit waits for.
pub(crate) enum Awaited {
    /// Enough workers for a generation.
    Workers,
    /// These members, which have yet to finish an epoch.
    Epoch(Vec<LinkId>),
    /// These members, which have yet to store their parts.
    Uploads(Vec<LinkId>),
    /// The leader's own write to the log, and to the store before that.
    Log,
}

/// The members that have kept a commit waiting for a while, given what has been `awaited` since when.
pub(crate) fn late_members(awaited: Option<(Duration, Awaited)>, now: Duration) -> Vec<LinkId> {
    match awaited {
        Some((since, Awaited::Epoch(members) | Awaited::Uploads(members))) if now >= since + NOTABLE_WAIT => members,
        _ => Vec::new(),
    }
}

/// What the leader knows of the time since its last commit.
#[derive(Default)]
pub(crate) struct Stall {
    since: Duration,
    /// When the operator was last told.
    told_at: Duration,
    /// Why the last generation failed, if one has.
    pub(crate) failure: Option<String>,
    /// See [`Event::Symptom`](crate::Event::Symptom).
    pub(crate) own_symptom: Option<Suspicion>,
    /// The kind of request that has last shown one since the last commit. Each slow request shows none in its first second.
    pub(crate) ailing_requests: Option<Probe>,
}

impl Stall {
    /// Notes that a commit has come, or that none is wanted.
    pub(crate) fn end(&mut self, now: Duration) {
        (self.since, self.told_at, self.failure) = (now, now, None);
        self.ailing_requests = None;
    }

    pub(crate) fn note_symptom(&mut self, symptom: Option<Suspicion>) {
        self.ailing_requests = symptom.as_ref().map(|it| it.probe).or(self.ailing_requests);
        self.own_symptom = symptom;
    }

    /// For how long a commit has been wanted.
    pub(crate) fn length(&self, now: Duration) -> Duration {
        now - self.since
    }

    /// Whether [`Self::tell`] may have something to say.
    pub(crate) fn is_due(&self, now: Duration) -> bool {
        now >= self.told_at + PROMISED_STALENESS
    }

    pub(crate) fn tell(&mut self, stall: String, now: Duration) -> Action {
        self.told_at = now;
        Action::Warn(stall)
    }

    /// The stall, if there is one, given what has been `awaited` since when.
    pub(crate) fn describe(
        &self,
        (since, awaited): (Duration, Awaited),
        roster: &Roster,
        now: Duration,
    ) -> Option<String> {
        if now < self.since + PROMISED_STALENESS || now < since + NOTABLE_WAIT && self.failure.is_none() {
            return None;
        }
        let what = match awaited {
            Awaited::Workers => format!("workers, of which {} can take part", roster.candidates().len()),
            Awaited::Epoch(workers) => describe_workers(workers, "to finish an epoch", roster),
            Awaited::Uploads(workers) => describe_workers(workers, "to write to the store", roster),
            Awaited::Log => {
                let why = self.own_symptom.as_ref().map_or("they are slow", |symptom| &symptom.why);
                format!("the leader's requests to the store and the commit log: {why}")
            }
        };
        let failure = self.failure.as_ref().map(|why| format!("; the last generation failed, as {why}"));
        let seconds = (now - self.since).as_secs();
        Some(format!("no commit for {seconds} s: waiting for {what}{}", failure.unwrap_or_default()))
    }
}

/// In an epoch all wait for the slowest, so those with a symptom come first.
fn describe_workers(mut workers: Vec<LinkId>, task: &str, roster: &Roster) -> String {
    workers.retain(|worker| roster.nodes.contains_key(worker));
    workers.sort_by_key(|worker| roster.health.symptom(*worker).is_none());
    let describe = |worker: &LinkId| {
        let why = roster.health.symptom(*worker).map_or("it is working, or waits for its peers", String::as_str);
        format!("{} ({why})", roster.nodes[worker].introduction.name)
    };
    let named = Vec::from_iter(workers.iter().take(NAMED).map(describe)).join(", ");
    match workers.len().saturating_sub(NAMED) {
        0 => format!("{named} {task}"),
        more => format!("{named} and {more} more {task}"),
    }
}
