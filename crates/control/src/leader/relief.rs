//! Leaves out the workers that fail their [probes](super::health) or are [too slow](super::slowness), as far as the
//! [gate](super::gate) allows. Their partitions move as in a failover, and come back by a handover.

use std::time::Duration;

use super::gate::{Charge, Verdict};
use super::stall::late_members;
use super::starvation::SEVERELY_STARVED;
use super::{Leader, Phase};
use crate::{Action, LinkId, PROMISED_STALENESS};

/// For how long a worker may stop all commits before it goes although its second homes are cold. To wait for them gains nothing
/// then: the others' epochs need less from the bucket than their prefetching does.
const MAX_WAIT_FOR_CACHES: Duration = PROMISED_STALENESS;

/// A member that is the cause of long commits.
struct Finding {
    worker: LinkId,
    /// For operators.
    why: String,
    /// Whether its load can't be the reason.
    is_certain: bool,
    /// Whether the commit under way is to be given up, rather than wait for it.
    blocks: bool,
}

impl Leader {
    /// Leaves out the workers that fail probes which others pass, and takes back those whose time is up.
    pub(super) fn judge_health(&mut self, now: Duration, out: &mut Vec<Action>) {
        let (verdicts, census) = (self.roster.judge_probes(now, self.stall.length(now)), self.roster.census());
        for (probe, verdict) in verdicts {
            if let Some(objection) = census.objection(&verdict, || self.is_ready_to_lose(now, verdict.worker)) {
                self.warn(now, verdict.worker, (&verdict.why, &objection), out);
            } else {
                let Verdict { worker, why, needs_probation, .. } = verdict;
                self.roster.health.convict(worker, probe);
                self.roster.quarantine(now, worker, Charge::FailedProbe { needs_probation }, why);
                self.fail_over_from(worker);
            }
        }
        self.roster.release(now, &census);
    }

    /// Tells the operator why a worker that is suspected for the reason `why` stays.
    fn warn(&mut self, now: Duration, worker: LinkId, (why, objection): (&str, &str), out: &mut Vec<Action>) {
        let name = &self.roster.nodes[&worker].introduction.name;
        let explanation = format!("{why}; it keeps its partitions, as {objection}");
        if self.roster.gate.refuse(now, name, explanation.clone()) {
            out.push(Action::Warn(format!("{name} is suspect: {explanation}")));
        }
    }

    fn fail_over_from(&mut self, worker: LinkId) {
        if let Phase::Running(live) = &mut self.phase
            && live.links.contains(&worker)
        {
            self.handover.end();
            live.abandon();
        }
    }

    /// Takes a worker's reading of its speed. One that is left out stays so while it is starved.
    pub(super) fn take_speed(&mut self, now: Duration, worker: LinkId, speed: f64) {
        self.starvation.read(now, worker, speed);
        if self.roster.is_quarantined(worker)
            && self.live().is_some_and(|it| self.starvation.would_be_starved(speed, &it.links))
        {
            self.roster.gate.prolong(now, &self.roster.nodes[&worker].introduction.name);
        }
    }

    /// The member that the rule for slow workers would have left out, if there is one.
    fn find_slow(&mut self, now: Duration) -> Option<Finding> {
        let Phase::Running(live) = &self.phase else { return None };
        if let Some((worker, times, why)) = self.starvation.find(now, &live.links) {
            let blocks = times >= SEVERELY_STARVED && late_members(live.awaited(), now).contains(&worker);
            if blocks || live.proposed_at().is_some() && self.slowness.has_awaited(worker) {
                return Some(Finding { worker, why, is_certain: true, blocks });
            }
        }
        let find = || {
            (self.slow_uploads.find(now, &live.links, 1))
                .or_else(|| self.narrow_links.find(&self.roster.processes(&live.links)))
        };
        // One slow upload may be a straggler. A second shows a narrow path, whose backlog would only grow until a commit is overdue.
        let find_early = || self.slow_uploads.find(now, &late_members(live.awaited(), now), 2);
        let blocker = if live.is_overdue(now) { find() } else { live.can_end_unnoticed().then(find_early).flatten() };
        let blocks = blocker.is_some();
        let (worker, why) = blocker.or_else(|| self.slowness.cause().filter(|(it, _)| live.links.contains(it)))?;
        Some(Finding { worker, why, is_certain: false, blocks })
    }

    /// Applies the rule for slow workers.
    pub(super) fn judge_slowness(&mut self, now: Duration, out: &mut Vec<Action>) {
        let Some(can_end) = self.live().filter(|live| live.goes_on()).map(|live| live.can_end_unnoticed()) else {
            return;
        };
        let Some(Finding { worker, why, is_certain, blocks }) = self.find_slow(now) else { return };
        let name = self.roster.nodes[&worker].introduction.name.clone();
        let has_stopped_commits = blocks && self.stall.length(now) >= MAX_WAIT_FOR_CACHES;
        let objection = if !is_certain && self.slowness.must_wait(now, &name) {
            Some("another worker has gone for slowness in the last five minutes, so look for a hot key")
        } else if !self.roster.census().can_spare(worker) {
            Some("a third of the workers are left out or suspect")
        } else if !can_end && !blocks {
            Some("a bulk load or a change of workers is under way")
        } else if !(self.is_ready_to_lose(now, worker) || has_stopped_commits && self.has_recovered(now)) {
            Some("the others aren't ready to take over")
        } else {
            None
        };
        if let Some(objection) = objection {
            return self.warn(now, worker, (&why, objection), out);
        }
        self.slowness.evict(now, &name);
        self.slow_uploads.remove(worker);
        self.roster.quarantine(now, worker, Charge::Slowness, why);
        self.handover.end();
        match &mut self.phase {
            // Views are late already, and with one more commit no statement fails.
            Phase::Running(live) if !blocks && !is_certain => live.close(),
            _ => self.fail_over_from(worker),
        }
    }

    /// Whether a generation goes on, and has recovered from the last failover.
    fn has_recovered(&self, now: Duration) -> bool {
        self.live().is_some_and(|live| live.goes_on() && !live.recovery.is_of_a_failover(now))
    }

    /// Whether the cluster has recovered from its last failover, and those who would gain a `member`'s partitions have them cached.
    fn is_ready_to_lose(&self, now: Duration, member: LinkId) -> bool {
        let Some(live) = self.live().filter(|_| self.has_recovered(now)) else { return false };
        let survivors = Vec::from_iter(live.links.iter().copied().filter(|link| *link != member));
        let before = &live.terms.ownership;
        let after = self.placer.fail_over((&live.terms.names(), before), &self.roster.names(&survivors));
        // Without second homes, no wait would make a cache warmer.
        after.is_none_or(|after| {
            (0..).take(after.partition_count()).all(|partition| {
                let owner = survivors[after.owner(partition)];
                owner == live.links[before.owner(partition)] || now >= self.roster.nodes[&owner].cold_until
            })
        })
    }
}
