//! Which workers can't use the store, the commit log, their disks or their processors, and whether that is their own fault.
//!
//! Lateness proves nothing, as a worker may merely have more to do. So real work only raises a *suspicion*: the worker
//! says that a request has failed or is overdue. That opens an *inquiry*, in which it makes a [`Probe`], a real request
//! of that kind and of a fixed size. If it fails, others make the same probe, as *witnesses*. A ping needs no
//! suspicion, and all make one each second. A process that hardly runs can't tell, so the leader suspects that of each
//! member that keeps a commit waiting. If such a member's read has failed, the probe is to read that very object. So
//! one that nobody can read is nobody's fault.
//!
//! Invariant: a worker is *quarantined* only if it has failed a probe for seconds on end, in the middle of which a witness
//! has passed it in a third of the time. So a service that is down or slow for all is nobody's fault. A quarantined worker then
//! *owes* that probe, and stays out until it has passed it. A newcomer owes one of each kind. The one other cause of a quarantine is
//! that a worker [fails slowly](super::fail_slow).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::message::{FromLeader, Probe, Suspicion};
use crate::{Action, LinkId};

/// The time that a probe is given, unless the others have needed over a [`MARGIN`]th of that.
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(20);
/// How many times as long as its witnesses a worker may take.
const MARGIN: u32 = 3;
/// The pause after a probe that has passed. One that fails has taken all its time, and is repeated at once.
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// How long a worker may fail a probe that another passes. An outage for all begins and ends for each in less. One that
/// has been quarantined also stays out for this long after it has passed.
const GRACE: Duration = Duration::from_secs(3);
/// When an outage for all ends, one worker may pass this much later than another.
const PROBE_SKEW: Duration = Duration::from_secs(1);
/// How long an inquiry outlasts the last suspicion. A worker may have given up the work at which it failed.
const INQUIRY_OUTLASTS: Duration = Duration::from_secs(10);
const WITNESSES: usize = 2;
/// The bounds of how long a worker stays out after it has passed a [`Probe::Read`] that it owed. That doubles each time, since
/// the probe also passes once its object has been collected, and the worker may then stall commits on the next.
const MIN_BACKOFF: Duration = Duration::from_secs(15);
const MAX_BACKOFF: Duration = Duration::from_secs(600);

/// What the leader knows of each worker's health.
pub(crate) struct Health {
    workers: BTreeMap<LinkId, Record>,
    inquiries: BTreeMap<Probe, Inquiry>,
    /// The members that the next commit has been waiting for.
    late: Vec<LinkId>,
}

#[derive(Default)]
struct Record {
    /// What it last said of its real work.
    suspicions: Vec<Suspicion>,
    /// The probes that it has to pass, each with the reason for its last failure, if there has been one.
    owed: BTreeMap<Probe, Option<String>>,
    /// The time that it had for the probe at which it was last quarantined. It gets no less for one that it owes.
    timeout: Duration,
    /// Until when it is left out, and why, for having been quarantined. That moves on while it owes a probe.
    quarantined: Option<(Duration, String)>,
    /// How long it stays out after passing, if it was last quarantined for nothing but a read. See [`MIN_BACKOFF`].
    backoff: Duration,
    /// When each probe may next be asked for, which is never while it is under way.
    due: BTreeMap<Probe, Duration>,
}

#[derive(Default)]
struct Inquiry {
    suspected_at: Duration,
    /// When each worker whose last probe has passed said so, and how long that probe took.
    passes: BTreeMap<LinkId, (Duration, Duration)>,
    failures: BTreeMap<LinkId, Failure>,
}

struct Failure {
    why: String,
    /// Since when another worker has seemed to pass the probe.
    alone_since: Option<Duration>,
    /// When that was borne out.
    proven_at: Option<Duration>,
}

impl Inquiry {
    /// The time that `worker` gets for a probe.
    fn timeout(&self, worker: LinkId) -> Duration {
        let others = self.passes.iter().filter(|(other, _)| **other != worker).map(|(_, (_, took))| *took);
        (others.max().unwrap_or_default() * MARGIN).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
    }

    /// Whether the probe has been passed, and nobody is failing it.
    fn is_settled(&self) -> bool {
        self.failures.is_empty() && !self.passes.is_empty()
    }

    fn is_failed_by_all(&self, workers: &BTreeSet<LinkId>) -> bool {
        !workers.is_empty() && workers.iter().all(|worker| self.failures.contains_key(worker))
    }

    /// Removes and returns the failures that are their workers' own, by the word of the `fit` ones.
    fn judge(&mut self, fit: &BTreeSet<LinkId>, now: Duration) -> Vec<(LinkId, String)> {
        let Some(&any) = self.failures.keys().next() else { return Vec::new() };
        let last_pass = self.passes.iter().filter(|(worker, _)| fit.contains(worker)).map(|(_, (at, _))| *at).max();
        let grace = GRACE + self.timeout(any) - MIN_TIMEOUT;
        let is_its_own = |_: &LinkId, failure: &mut Failure| {
            let Some(passed_at) = last_pass else {
                (failure.alone_since, failure.proven_at) = (None, None);
                return false;
            };
            // The others take seconds to notice an outage, so only their recent passes show that they are spared.
            let since = *failure.alone_since.get_or_insert(now);
            failure.proven_at = failure.proven_at.or((passed_at >= since + GRACE / 2).then_some(passed_at));
            now >= since + grace && failure.proven_at.is_some_and(|at| now >= at + PROBE_SKEW)
        };
        self.failures.extract_if(.., is_its_own).map(|(worker, failure)| (worker, failure.why)).collect()
    }
}

impl Health {
    pub(crate) fn new() -> Self {
        Self { workers: BTreeMap::new(), inquiries: [(Probe::Ping, Inquiry::default())].into(), late: Vec::new() }
    }

    /// A newcomer may be misconfigured, or have been quarantined by an earlier leader.
    pub(crate) fn add(&mut self, worker: LinkId, is_newcomer: bool) {
        let owed = Probe::ONE_OF_EACH.into_iter().filter(|_| is_newcomer).map(|probe| (probe, None)).collect();
        self.workers.insert(worker, Record { owed, ..Record::default() });
    }

    pub(crate) fn remove(&mut self, worker: LinkId) {
        self.workers.remove(&worker);
        for inquiry in self.inquiries.values_mut() {
            inquiry.passes.remove(&worker);
            inquiry.failures.remove(&worker);
        }
    }

    /// Forgets what a member owes. It has been taken for lack of a fit worker, and is judged afresh.
    pub(crate) fn pardon(&mut self, worker: LinkId) {
        self.workers.entry(worker).and_modify(|record| (record.owed, record.quarantined) = Default::default());
    }

    /// Leaves a worker out `until` then at least, although it owes no probe.
    pub(crate) fn quarantine(&mut self, worker: LinkId, until: Duration, why: String) {
        self.workers.entry(worker).and_modify(|record| record.quarantined = Some((until, why)));
    }

    /// Keeps a worker that is left out so for some seconds more.
    pub(crate) fn prolong_quarantine(&mut self, worker: LinkId, now: Duration) {
        if let Some((until, _)) = self.workers.get_mut(&worker).and_then(|record| record.quarantined.as_mut()) {
            *until = (now + GRACE).max(*until);
        }
    }

    pub(crate) fn suspected(&mut self, worker: LinkId, mut suspicions: Vec<Suspicion>, now: Duration) {
        suspicions.retain(|suspicion| self.is_worth_an_inquiry(worker, suspicion.probe));
        suspicions.iter().for_each(|suspicion| self.inquiries.entry(suspicion.probe).or_default().suspected_at = now);
        self.workers.entry(worker).and_modify(|record| record.suspicions = suspicions);
    }

    /// A failed read is looked into only if it may be holding up a commit, and for one object at a time: in an outage
    /// each worker names another, and all would be witnesses for each.
    fn is_worth_an_inquiry(&self, worker: LinkId, probe: Probe) -> bool {
        let mut reads = self.inquiries.iter().filter(|(other, _)| other.is_read());
        let has_its_turn = self.inquiries.contains_key(&probe) || reads.all(|(_, inquiry)| inquiry.is_settled());
        !probe.is_read() || self.late.contains(&worker) && has_its_turn
    }

    pub(crate) fn note_late(&mut self, members: Vec<LinkId>, now: Duration) {
        if !members.is_empty() {
            self.inquiries.entry(Probe::Wake).or_default().suspected_at = now;
        }
        self.late = members;
    }

    /// Takes a probe's outcome: how long it took to pass, or why it has failed.
    pub(crate) fn probed(&mut self, worker: LinkId, probe: Probe, outcome: Result<Duration, String>, now: Duration) {
        let Some(record) = self.workers.get_mut(&worker) else { return };
        record.due.retain(|_, due| now < *due);
        record.due.insert(probe, if outcome.is_ok() { now + PROBE_EVERY } else { now });
        match (outcome, record.owed.get_mut(&probe), self.inquiries.get_mut(&probe)) {
            (Ok(took), _, inquiry) => {
                // A probe that was owed may have waited out an outage, and is no measure for others.
                let was_owed = record.owed.remove(&probe).is_some();
                if let Some(inquiry) = inquiry {
                    inquiry.failures.remove(&worker);
                    inquiry.passes.extend((!was_owed).then_some((worker, (now, took))));
                }
            }
            (Err(why), Some(owed), _) => *owed = Some(why),
            (Err(why), None, Some(inquiry)) => {
                inquiry.passes.remove(&worker);
                inquiry.failures.entry(worker).or_insert(Failure { why, alone_since: None, proven_at: None });
            }
            (Err(_), None, None) => {}
        }
    }

    /// Asks for the probes that are due. Witnesses are drawn from the `fit` workers.
    pub(crate) fn begin_probes(&mut self, fit: &BTreeSet<LinkId>, now: Duration, out: &mut Vec<Action>) {
        self.inquiries.retain(|probe, inquiry| *probe == Probe::Ping || now < inquiry.suspected_at + INQUIRY_OUTLASTS);
        let late = self.late.iter().filter(|member| self.workers.contains_key(member));
        let mut wanted = Vec::from_iter(late.map(|member| (*member, Probe::Wake)));
        for (&worker, record) in &self.workers {
            let suspected = record.suspicions.iter().map(|suspicion| &suspicion.probe);
            wanted.extend(suspected.chain(record.owed.keys()).chain([&Probe::Ping]).map(|probe| (worker, *probe)));
        }
        for (&probe, Inquiry { failures, .. }) in self.inquiries.iter().filter(|(_, it)| !it.failures.is_empty()) {
            let witnesses = fit.iter().filter(|worker| !failures.contains_key(worker)).take(WITNESSES);
            wanted.extend(failures.keys().chain(witnesses).map(|worker| (*worker, probe)));
        }
        for (worker, probe) in wanted {
            let due = self.workers.get_mut(&worker).expect("a worker").due.entry(probe).or_default();
            if now >= *due {
                *due = Duration::MAX;
                out.push(Action::Send(vec![worker], FromLeader::Probe(probe, self.timeout(worker, probe, fit))));
            }
        }
    }

    /// The time that `worker` gets for a probe. One that owes it is not kept out for being as slow as the `fit` ones.
    fn timeout(&self, worker: LinkId, probe: Probe, fit: &BTreeSet<LinkId>) -> Duration {
        let (record, inquiry) = (&self.workers[&worker], self.inquiries.get(&probe));
        let usual = inquiry.map_or(MIN_TIMEOUT, |inquiry| inquiry.timeout(worker));
        if !record.owed.contains_key(&probe) {
            usual
        } else if inquiry.is_some_and(|inquiry| inquiry.is_failed_by_all(fit)) {
            MAX_TIMEOUT
        } else {
            usual.max(record.timeout)
        }
    }

    /// Quarantines workers by the word of the `fit` ones, and returns all that are quarantined.
    pub(crate) fn judge(&mut self, fit: &BTreeSet<LinkId>, now: Duration) -> Vec<LinkId> {
        let general = self.inquiries.iter().filter(|(probe, _)| !probe.is_read());
        let failing_in_general = BTreeSet::from_iter(general.flat_map(|(_, it)| it.failures.keys().copied()));
        for (&probe, inquiry) in &mut self.inquiries {
            for (worker, why) in inquiry.judge(fit, now) {
                let record = self.workers.get_mut(&worker).expect("a worker");
                record.owed.insert(probe, Some(why.clone()));
                (record.quarantined, record.timeout) = (Some((now, why)), inquiry.timeout(worker));
                // If it fails another probe too, that one will show when it is well.
                let fails_only_reads =
                    record.owed.keys().all(|it| it.is_read()) && !failing_in_general.contains(&worker);
                let doubled = (record.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
                record.backoff = if fails_only_reads { doubled } else { Duration::ZERO };
            }
        }
        for record in self.workers.values_mut() {
            match &mut record.quarantined {
                Some((until, _)) if !record.owed.is_empty() => *until = now + GRACE.max(record.backoff),
                quarantined => drop(quarantined.take_if(|(until, _)| now >= *until)),
            }
        }
        self.workers.keys().copied().filter(|worker| self.is_quarantined(*worker)).collect()
    }

    /// Whether it may be given work: it owes no probe, and is not left out.
    pub(crate) fn is_fit(&self, worker: LinkId) -> bool {
        self.workers.get(&worker).is_some_and(|record| record.owed.is_empty() && record.quarantined.is_none())
    }

    /// Whether it has been quarantined. A newcomer that owes probes is neither this nor fit.
    pub(crate) fn is_quarantined(&self, worker: LinkId) -> bool {
        self.workers.get(&worker).is_some_and(|record| record.quarantined.is_some())
    }

    /// The failure that keeps it from being fit, if one does.
    pub(crate) fn fault(&self, worker: LinkId) -> Option<&String> {
        let record = self.workers.get(&worker)?;
        record.owed.values().flatten().next().or(record.quarantined.as_ref().map(|(_, why)| why))
    }

    /// What it is failing at or waiting for, whoever's fault that is.
    pub(crate) fn symptom(&self, worker: LinkId) -> Option<&String> {
        let failure = self.inquiries.values().find_map(|inquiry| inquiry.failures.get(&worker));
        failure.map(|failure| &failure.why).or(self
            .workers
            .get(&worker)?
            .suspicions
            .first()
            .map(|suspicion| &suspicion.why))
    }
}
