//! Which workers can't use the store, the commit log, their disks or their processors, and whether that is their own fault.
//!
//! Lateness proves nothing, as a worker may merely have more to do. So real work only raises a *suspicion*: the worker
//! says that a request has failed or is overdue. That opens an *inquiry*, in which it makes a [`Probe`], a real request
//! of that kind and of a fixed size. If it fails, others make the same probe, as *witnesses*. A ping needs no
//! suspicion, and all make one each second. A process that hardly runs can't tell, so the leader suspects that of each
//! member that keeps a commit waiting. If such a member's read has failed, the probe is to read that very object. So
//! one that nobody can read is nobody's fault.
//!
//! Invariant: there is a verdict on a worker only if it has failed a probe for seconds on end, in the middle of which a witness
//! has passed it in a third of the time. So a service that is down or slow for all is nobody's fault. If the [gate](super::gate) upholds
//! the verdict, the worker *owes* that probe, and stays out until it has passed it. A newcomer owes one of each kind.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::gate::{Debts, Verdict};
use crate::message::{FromLeader, Probe, Suspicion};
use crate::{Action, LinkId};

/// The time that a probe is given, unless the others have needed over a [`MARGIN`]th of that.
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(20);
/// How many times as long as its witnesses a worker may take.
const MARGIN: u32 = 3;
/// The pause after a probe that has passed. One that fails has taken all its time, and is repeated at once.
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// How long a worker may fail a probe that another passes. An outage for all begins and ends for each in less.
const GRACE: Duration = Duration::from_secs(3);
/// When an outage for all ends, one worker may pass this much later than another.
const PROBE_SKEW: Duration = Duration::from_secs(1);
/// How long an inquiry outlasts the last suspicion. A worker may have given up the work at which it failed.
const INQUIRY_OUTLASTS: Duration = Duration::from_secs(10);
/// For how long a failed read may be what holds a commit up. Its retries come seconds apart, and it is reported only after each.
const FAILED_READ_HOLDS: Duration = Duration::from_secs(2);
const WITNESSES: usize = 2;

/// What the leader knows of each worker's health.
pub(crate) struct Health {
    workers: BTreeMap<LinkId, Record>,
    inquiries: BTreeMap<Probe, Inquiry>,
    /// The probes that are wanted of the members that keep the next commit waiting.
    of_the_late: Vec<(LinkId, Probe)>,
}

#[derive(Default)]
struct Record {
    /// What it last said of its real work.
    suspicions: Vec<Suspicion>,
    /// The last read that it has said to have failed, and when.
    failed_read: Option<(Probe, Duration)>,
    debts: Debts,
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
    /// The time that each worker gets for a probe, by the slowest pass of any other.
    fn timeouts(&self) -> impl Fn(LinkId) -> Duration + use<> {
        let passes = || self.passes.iter().map(|(worker, (_, took))| (*took, *worker));
        let slowest = passes().max();
        let runner_up = passes().filter(|pass| Some(*pass) != slowest).max();
        move |worker| {
            let (took, _) = slowest.filter(|(_, other)| *other != worker).or(runner_up).unzip();
            (took.unwrap_or_default() * MARGIN).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
        }
    }

    /// Whether the probe has been passed, and nobody is failing it.
    fn is_settled(&self) -> bool {
        self.failures.is_empty() && !self.passes.is_empty()
    }

    fn is_failed_by_all(&self, workers: &BTreeSet<LinkId>) -> bool {
        !workers.is_empty() && workers.iter().all(|worker| self.failures.contains_key(worker))
    }

    /// Drops a worker's failure. If it had a verdict, the service may be recovering for all, so the others get time for one more probe.
    fn acquit(&mut self, worker: LinkId, now: Duration) {
        if self.failures.remove(&worker).is_some_and(|it| it.proven_at.is_some()) {
            let proven = self.failures.values_mut().filter_map(|failure| failure.proven_at.as_mut());
            proven.for_each(|at| *at = now + PROBE_SKEW);
        }
    }

    /// The workers whose failures are their own by the word of the `fit` ones, each with the time for which it has failed alone.
    fn judge(&mut self, fit: &BTreeSet<LinkId>, now: Duration) -> Vec<(LinkId, Duration)> {
        let Some(&any) = self.failures.keys().next() else { return Vec::new() };
        let last_pass = self.passes.iter().filter(|(worker, _)| fit.contains(worker)).map(|(_, (at, _))| *at).max();
        let grace = GRACE + self.timeouts()(any) - MIN_TIMEOUT;
        let is_its_own = |(worker, failure): (&LinkId, &mut Failure)| {
            let Some(passed_at) = last_pass else {
                (failure.alone_since, failure.proven_at) = (None, None);
                return None;
            };
            // The others take seconds to notice an outage, so only their recent passes show that they are spared.
            let since = *failure.alone_since.get_or_insert(now);
            failure.proven_at = failure.proven_at.or((passed_at >= since + GRACE / 2).then_some(passed_at));
            let is_proven = now >= since + grace && failure.proven_at.is_some_and(|at| now >= at + PROBE_SKEW);
            is_proven.then_some((*worker, now - since + MIN_TIMEOUT))
        };
        self.failures.iter_mut().filter_map(is_its_own).collect()
    }
}

impl Health {
    pub(crate) fn new() -> Self {
        Self {
            workers: BTreeMap::new(),
            inquiries: [(Probe::Ping, Inquiry::default())].into(),
            of_the_late: Vec::new(),
        }
    }

    /// A newcomer may be misconfigured, or have been quarantined by an earlier leader.
    pub(crate) fn add(&mut self, worker: LinkId, is_newcomer: bool, mut debts: Debts) {
        for probe in Probe::ONE_OF_EACH.into_iter().filter(|_| is_newcomer) {
            debts.owed.entry(probe).or_default();
        }
        self.workers.insert(worker, Record { debts, ..Record::default() });
    }

    pub(crate) fn remove(&mut self, worker: LinkId) -> Debts {
        for inquiry in self.inquiries.values_mut() {
            inquiry.passes.remove(&worker);
            inquiry.failures.remove(&worker);
        }
        self.workers.remove(&worker).unwrap_or_default().debts
    }

    /// Forgets what a member owes. It has been taken for lack of a fit worker, and is judged afresh.
    pub(crate) fn pardon(&mut self, worker: LinkId) {
        self.workers.entry(worker).and_modify(|record| record.debts.owed.clear());
    }

    pub(crate) fn suspected(&mut self, worker: LinkId, mut suspicions: Vec<Suspicion>, now: Duration) {
        let Some(record) = self.workers.get_mut(&worker) else { return };
        let read = suspicions.extract_if(.., |suspicion| suspicion.probe.is_read()).last();
        record.failed_read = read.map(|read| (read.probe, now)).or(record.failed_read);
        suspicions.iter().for_each(|suspicion| self.inquiries.entry(suspicion.probe).or_default().suspected_at = now);
        record.suspicions = suspicions;
    }

    /// Notes the `members` that keep a commit waiting. Only their failed reads are looked into, and for one object at a time: in an
    /// outage each worker names another, and all would be witnesses for each.
    pub(crate) fn note_late(&mut self, members: Vec<LinkId>, now: Duration) {
        self.of_the_late.clear();
        for (member, record) in members.into_iter().filter_map(|member| Some((member, self.workers.get(&member)?))) {
            let has_its_turn = |read| {
                let mut reads = self.inquiries.iter().filter(|(other, _)| other.is_read());
                self.inquiries.contains_key(&read) || reads.all(|(_, inquiry)| inquiry.is_settled())
            };
            let read = record.failed_read.filter(|&(read, at)| now < at + FAILED_READ_HOLDS && has_its_turn(read));
            for probe in [Probe::Wake].into_iter().chain(read.map(|(read, _)| read)) {
                self.inquiries.entry(probe).or_default().suspected_at = now;
                self.of_the_late.push((member, probe));
            }
        }
    }

    /// Takes a probe's outcome: how long it took to pass, or why it has failed.
    pub(crate) fn probed(&mut self, worker: LinkId, probe: Probe, outcome: Result<Duration, String>, now: Duration) {
        let Some(record) = self.workers.get_mut(&worker) else { return };
        record.due.retain(|_, due| now < *due);
        record.due.insert(probe, if outcome.is_ok() { now + PROBE_EVERY } else { now });
        match (outcome, record.debts.owed.get_mut(&probe), self.inquiries.get_mut(&probe)) {
            (Ok(took), _, inquiry) => {
                // A probe that was owed may have waited out an outage, and is no measure for others.
                let was_owed = record.debts.owed.remove(&probe).is_some();
                if let Some(inquiry) = inquiry {
                    inquiry.acquit(worker, now);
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
        let mut wanted = self.of_the_late.clone();
        wanted.retain(|(member, _)| self.workers.contains_key(member));
        for (&worker, record) in &self.workers {
            let suspected = record.suspicions.iter().map(|suspicion| &suspicion.probe);
            wanted
                .extend(suspected.chain(record.debts.owed.keys()).chain([&Probe::Ping]).map(|probe| (worker, *probe)));
        }
        // Idle workers upload nothing, so only a probe shows whether the store is as slow for them as for one that is kept out.
        let upload = Probe::object(0);
        if self.workers.values().any(|record| record.debts.owed.get(&upload).is_some_and(Option::is_some)) {
            self.inquiries.entry(upload).or_default().suspected_at = now;
            wanted.extend(fit.iter().take(WITNESSES).map(|worker| (*worker, upload)));
        }
        for (&probe, Inquiry { failures, .. }) in self.inquiries.iter().filter(|(_, it)| !it.failures.is_empty()) {
            let witnesses = fit.iter().filter(|worker| !failures.contains_key(worker)).take(WITNESSES);
            wanted.extend(failures.keys().chain(witnesses).map(|worker| (*worker, probe)));
        }
        let timeouts = BTreeMap::from_iter(self.inquiries.iter().map(|(probe, it)| (*probe, it.timeouts())));
        for (worker, probe) in wanted {
            let due = self.workers.get_mut(&worker).expect("a worker").due.entry(probe).or_default();
            if now >= *due {
                *due = Duration::MAX;
                let usual = timeouts.get(&probe).map_or(MIN_TIMEOUT, |timeout| timeout(worker));
                out.push(Action::Send(vec![worker], FromLeader::Probe(probe, self.timeout(worker, probe, usual, fit))));
            }
        }
    }

    /// The time that `worker` gets for a probe, for which the `usual` is so much. One that owes it is not kept out for being as slow as
    /// the `fit` ones.
    fn timeout(&self, worker: LinkId, probe: Probe, usual: Duration, fit: &BTreeSet<LinkId>) -> Duration {
        let (record, inquiry) = (&self.workers[&worker], self.inquiries.get(&probe));
        if !record.debts.owed.contains_key(&probe) {
            usual
        } else if inquiry.is_some_and(|inquiry| inquiry.is_failed_by_all(fit)) {
            MAX_TIMEOUT
        } else {
            usual.max(record.debts.timeout)
        }
    }

    /// The verdicts that the `fit` workers bear out, each with its probe. Nothing has committed for the time `stalled_for`.
    pub(crate) fn judge(
        &mut self,
        fit: &BTreeSet<LinkId>,
        now: Duration,
        stalled_for: Duration,
    ) -> Vec<(Probe, Verdict)> {
        let general = self.inquiries.iter().filter(|(probe, _)| !probe.is_read());
        let failing_in_general = BTreeSet::from_iter(general.flat_map(|(_, it)| it.failures.keys().copied()));
        let mut verdicts = Vec::new();
        for (&probe, inquiry) in &mut self.inquiries {
            for (worker, failed_for) in inquiry.judge(fit, now) {
                // A read also passes once its object has been collected. Any other probe shows when the worker is well.
                let needs_probation = !failing_in_general.contains(&worker)
                    && self.workers[&worker].debts.owed.keys().all(|it| it.is_read());
                // A worker without the log holds up its producers, and no commit.
                let blocked_for = if probe == Probe::Log { failed_for } else { failed_for.min(stalled_for) };
                let why = inquiry.failures[&worker].why.clone();
                verdicts.push((probe, Verdict { worker, why, needs_probation, blocked_for }));
            }
        }
        verdicts
    }

    /// Has a worker owe the probe of a verdict that has been upheld.
    pub(crate) fn convict(&mut self, worker: LinkId, probe: Probe) {
        let inquiry = self.inquiries.get_mut(&probe).expect("a verdict's inquiry");
        let debts = &mut self.workers.get_mut(&worker).expect("a worker").debts;
        debts.owed.insert(probe, inquiry.failures.remove(&worker).map(|failure| failure.why));
        debts.timeout = inquiry.timeouts()(worker);
    }

    /// Whether it has a probe to pass before it is given work.
    pub(crate) fn owes(&self, worker: LinkId) -> bool {
        self.workers.get(&worker).is_some_and(|record| !record.debts.owed.is_empty())
    }

    /// Whether it is failing a probe that another worker passes.
    pub(crate) fn is_suspect(&self, worker: LinkId) -> bool {
        let mut failures = self.inquiries.values().filter_map(|inquiry| inquiry.failures.get(&worker));
        failures.any(|failure| failure.alone_since.is_some())
    }

    /// Whether all the `fit` workers fail some probe, so that none can be a witness of it.
    pub(crate) fn lacks_witnesses(&self, fit: &BTreeSet<LinkId>) -> bool {
        self.inquiries.values().any(|inquiry| inquiry.is_failed_by_all(fit))
    }

    /// Whether none of these `workers` gets an answer from the store.
    pub(crate) fn is_store_down_for(&self, workers: &[LinkId]) -> bool {
        self.inquiries[&Probe::Ping].is_failed_by_all(&workers.iter().copied().collect())
    }

    /// Whether most workers have trouble with the service that `probe` is of.
    pub(crate) fn ails_most(&self, probe: Probe) -> bool {
        let is_alike = |other: Probe| {
            other == probe || matches!((other, probe), (Probe::Object(_) | Probe::Ping, Probe::Object(_)))
        };
        let ailing = self.workers.iter().filter(|(worker, record)| {
            let failed =
                self.inquiries.iter().filter(|(_, it)| it.failures.contains_key(worker)).map(|(probe, _)| *probe);
            record.suspicions.iter().map(|suspicion| suspicion.probe).chain(failed).any(is_alike)
        });
        2 * ailing.count() > self.workers.len()
    }

    /// Why it has failed a probe that it owes, if it has.
    pub(crate) fn fault(&self, worker: LinkId) -> Option<&String> {
        self.workers.get(&worker)?.debts.owed.values().flatten().next()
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
