//! Decides whether a worker under suspicion loses its partitions. The [probes](super::health) and the rule for
//! [slowness](super::slowness) each judge one worker, and only propose.
//!
//! What a suspect loses goes to its neighbours, who then have more to do and more to fetch, and so look suspect in their turn. A wrong
//! verdict therefore spreads, unless something looks at the whole cluster:
//!
//! > At most a third of the workers are left out.
//!
//! A failed probe counts only other failed probes, so a slow worker never shields one that stops commits. There are two exceptions for
//! failed probes. A whole zone may go, as placement provides for that. And workers that have *blocked* the cluster are no mere suspects:
//! as many as a zone may have go once the views are late, and any number once waiting can't be better than going on without them.
//!
//! A worker that is dead, silent or [cut off](super::reachability) needs no verdict, as no generation can run with it.
//!
//! History is kept by name, since a flapping worker loses its link to the leader as well.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::Incarnation;

use crate::message::Probe;
use crate::{LinkId, PROMISED_STALENESS};

/// How long any worker stays out after it last showed its fault.
const MIN_QUARANTINE: Duration = Duration::from_secs(3);
/// How long a worker stays out whose fault shows only in real work, at first and at most. It doubles with each relapse.
const MIN_PROBATION: Duration = Duration::from_secs(15);
const MAX_PROBATION: Duration = Duration::from_secs(600);
/// How long after its return a worker's history is dropped.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(16 * 60);
/// How long several workers may block the cluster before they go, however many they are. A request to the store is given as long.
pub(super) const MAX_BLOCKAGE: Duration = Duration::from_secs(20);
/// How long a refusal is shown to operators after it was last made.
const REFUSAL_SHOWN_FOR: Duration = Duration::from_secs(5);

/// What a worker is left out for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Charge {
    Slowness,
    /// See [`Verdict::needs_probation`].
    FailedProbe {
        needs_probation: bool,
    },
}

/// A proposal to leave out a worker that has failed a probe.
pub(crate) struct Verdict {
    pub(crate) worker: LinkId,
    /// For operators.
    pub(crate) why: String,
    /// Whether it may pass its probes and still have the fault.
    pub(crate) needs_probation: bool,
    /// For how long the fault has stopped commits or streams.
    pub(crate) blocked_for: Duration,
}

/// A worker that owns partitions, or has lost them on suspicion.
pub(crate) struct Standing {
    pub(crate) zone: Option<String>,
    pub(crate) is_member: bool,
    /// Whether it is failing a probe that others pass, or is quarantined for that.
    pub(crate) is_suspect: bool,
}

/// The workers among whom the third is counted.
pub(crate) struct Census(pub(crate) BTreeMap<LinkId, Standing>);

impl Census {
    /// Why the `verdict` is not to be carried out now, if it isn't. The cluster `is_ready` if it has recovered from its last failover,
    /// and has the suspect's partitions in other caches.
    pub(crate) fn objection(&self, verdict: &Verdict, is_ready: impl FnOnce() -> bool) -> Option<String> {
        // Any other worker has no partitions to lose, or is giving them up.
        self.0.get(&verdict.worker)?;
        let suspects = self.0.iter().filter(|(link, it)| **link == verdict.worker || it.is_suspect);
        let zones = Vec::from_iter(suspects.map(|(_, it)| &it.zone));
        let too_many = self.is_over_a_third(zones.len()).then(|| {
            format!(
                "{} of {} workers are suspect, so the load or a service is more likely at fault",
                zones.len(),
                self.0.len()
            )
        });
        let is_at_most_half = |count: usize| 2 * count <= self.0.len() + 1;
        let is_one_zone = zones.iter().all(|zone| zone.is_some() && *zone == zones[0])
            && is_at_most_half(self.0.values().filter(|it| it.zone == *zones[0]).count());
        let can_be_spared =
            || is_at_most_half(zones.len()) || self.is_only_failing_member(verdict.worker) && is_ready();
        let has_blocked =
            || verdict.blocked_for >= MAX_BLOCKAGE || verdict.blocked_for >= PROMISED_STALENESS && can_be_spared();
        too_many.filter(|_| !is_one_zone && !has_blocked())
    }

    /// Whether a `member` would be within the third, beside all that are suspect or have yet to get their partitions back.
    pub(crate) fn can_spare(&self, member: LinkId) -> bool {
        !self.is_over_a_third(
            self.0.iter().filter(|(link, it)| **link == member || it.is_suspect || !it.is_member).count(),
        )
    }

    /// Whether no other member is failing a probe.
    fn is_only_failing_member(&self, worker: LinkId) -> bool {
        self.0.iter().all(|(link, it)| *link == worker || !it.is_member || !it.is_suspect)
    }

    /// The third is rounded to the nearest number, so one of two may go.
    pub(crate) fn is_over_a_third(&self, count: usize) -> bool {
        count > (self.0.len() + 1) / 3
    }
}

/// What a worker has to show before it is given work.
#[derive(Default)]
pub(crate) struct Debts {
    /// The probes that it has to pass, each with the reason for its last failure, if there has been one.
    pub(super) owed: BTreeMap<Probe, Option<String>>,
    /// The time that it had for the probe at which it was last quarantined. It gets no less for one that it owes.
    pub(super) timeout: Duration,
}

/// Who is left out on suspicion, and who has been.
#[derive(Default)]
pub(crate) struct Gate {
    records: BTreeMap<String, Record>,
    /// When each verdict was last refused, and what operators are told of that.
    refusals: BTreeMap<String, (Duration, String)>,
}

struct Record {
    /// The process that was left out.
    process: Incarnation,
    charge: Charge,
    why: String,
    /// Until when it stays out, and by how much a sign that it still ails puts that off.
    until: Duration,
    extension: Duration,
    state: State,
    /// Its last probation, or zero.
    probation: Duration,
    /// The probes that it owed when its link was lost.
    debts: Debts,
}

#[derive(PartialEq)]
enum State {
    Quarantined,
    /// It may have partitions again, once its cache is warm.
    Returning,
    Back,
}

impl Gate {
    /// Leaves out the worker with this `name`.
    pub(crate) fn quarantine(&mut self, now: Duration, name: &str, process: Incarnation, charge: Charge, why: String) {
        let last = self.records.get(name).map_or(Duration::ZERO, |record| record.probation);
        let needs_probation = charge != Charge::FailedProbe { needs_probation: false };
        let probation = if needs_probation { (2 * last).clamp(MIN_PROBATION, MAX_PROBATION) } else { last };
        let wait = if needs_probation { probation } else { MIN_QUARANTINE };
        let extension = if charge == Charge::Slowness { MIN_QUARANTINE } else { wait };
        let (until, state, debts) = (now + wait, State::Quarantined, Debts::default());
        self.records
            .insert(name.to_owned(), Record { process, charge, why, until, extension, state, probation, debts });
        self.refusals.remove(name);
    }

    /// Notes that a verdict has been refused. Returns whether that is news.
    pub(crate) fn refuse(&mut self, now: Duration, name: &str, explanation: String) -> bool {
        self.refusals.insert(name.to_owned(), (now, explanation)).is_none()
    }

    /// Notes that a worker still has its fault, which matters only if it is quarantined.
    pub(crate) fn prolong(&mut self, now: Duration, name: &str) {
        if let Some(record) = self.records.get_mut(name).filter(|record| record.state == State::Quarantined) {
            record.until = record.until.max(now + record.extension);
        }
    }

    /// Ends the quarantines that are over. If too many are out, or all the rest fail a probe, the cluster `is_short_of_workers`,
    /// and no probation is served: only those who still have their faults stay out.
    pub(crate) fn release(&mut self, now: Duration, is_short_of_workers: bool) {
        for record in self.records.values_mut().filter(|record| record.state == State::Quarantined) {
            if is_short_of_workers {
                record.until = record.until.min(now + MIN_QUARANTINE);
            }
            if now >= record.until {
                record.state = State::Returning;
            }
        }
        self.records.retain(|_, record| record.state != State::Back || now < record.until + FORGOTTEN_AFTER);
        self.refusals.retain(|_, (at, _)| now < *at + REFUSAL_SHOWN_FOR);
    }

    /// Notes that a worker has partitions. If it was still quarantined, it has been taken for lack of any other.
    pub(crate) fn enlist(&mut self, name: &str) {
        if let Some(record) = self.records.get_mut(name) {
            record.state = State::Back;
        }
    }

    pub(crate) fn disconnected(&mut self, name: &str, debts: Debts) {
        if let Some(record) = self.records.get_mut(name) {
            record.debts = debts;
        }
    }

    /// Returns what a worker that has connected still owes. A restart may have mended it, and so ends its quarantine.
    pub(crate) fn connected(&mut self, name: &str, process: Incarnation) -> Debts {
        match self.records.get_mut(name).filter(|record| record.state != State::Back) {
            Some(record) if record.process == process => return std::mem::take(&mut record.debts),
            Some(record) => record.state = State::Returning,
            None => {}
        }
        Debts::default()
    }

    /// Whether a worker has lost its partitions on suspicion, and has yet to get them back.
    pub(crate) fn is_out(&self, name: &str) -> bool {
        self.records.get(name).is_some_and(|record| record.state != State::Back)
    }

    /// Whether a worker is quarantined for failing a probe.
    pub(crate) fn has_failed_a_probe(&self, name: &str) -> bool {
        self.records.get(name).is_some_and(|it| it.state == State::Quarantined && it.charge != Charge::Slowness)
    }

    /// Why a worker is quarantined, if it is.
    pub(crate) fn quarantined_for(&self, name: &str) -> Option<&String> {
        self.records.get(name).filter(|record| record.state == State::Quarantined).map(|record| &record.why)
    }

    /// Why a suspect is kept, if one lately has been.
    pub(crate) fn refusal(&self, name: &str) -> Option<&String> {
        self.refusals.get(name).map(|(_, explanation)| explanation)
    }
}
