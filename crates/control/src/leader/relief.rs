//! Leaves out the workers that fail their [probes](super::health) or are [too slow](super::slowness), as far as the
//! [gate](super::gate) allows, and those that miss their [deadlines](super::deadlines). Their partitions move as in a failover, and
//! come back by a handover.
//!
//! > Objections keep a worker that makes commits late, and never one that has stopped them.

use std::time::Duration;

use super::deadlines::Step;
use super::gate::{Charge, Verdict};
use super::stall::late_members;
use super::starvation::SEVERELY_STARVED;
use super::{Leader, Phase};
use crate::message::{Blockage, Probe};
use crate::{Action, LinkId, PROMISED_STALENESS};

/// For how long after its eviction a worker's slow link is taken for the same fault.
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);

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
                self.deadlines.remove(worker);
                self.roster.quarantine(now, worker, Charge::FailedProbe { needs_probation }, why);
                self.fail_over_from(worker);
            }
        }
        self.roster.release(now, &census);
    }

    /// Takes the next step if one of the `late` members has blocked a commit for too long.
    pub(super) fn enforce_deadlines(&mut self, now: Duration, late: &[LinkId], out: &mut Vec<Action>) {
        let Phase::Running(live) = &mut self.phase else { return };
        let ails_most = !late.is_empty() && self.roster.health.ails_most(Probe::object(0));
        match self.deadlines.enforce(now, late, live.links.len(), ails_most) {
            None => {}
            Some(Step::LeaveOut(worker, why)) => {
                self.leave_out(now, worker, why);
                self.fail_over_from(worker);
            }
            Some(Step::Restart(blockers)) => {
                live.abandon();
                let (worker, why) = &blockers[0];
                let name = &self.roster.nodes[worker].introduction.name;
                let failure = self.stall.failure.insert(format!("{name} blocked a commit: {why}"));
                out.push(Action::Warn(format!("the generation is given up, as {failure}")));
                blockers.iter().for_each(|(worker, _)| self.slow_uploads.acquit(*worker));
            }
        }
    }

    /// Ends the generation with a commit, as a `member` can't store an object in the background.
    pub(super) fn renew_names(&mut self, member: LinkId, why: &str, out: &mut Vec<Action>) {
        if let Phase::Running(live) = &mut self.phase
            && live.goes_on()
            && !live.holds_commits()
        {
            live.close();
            let name = &self.roster.nodes[&member].introduction.name;
            out.push(Action::Warn(format!("the generation ends, as {name} can't store an object: {why}")));
        }
    }

    /// Quarantines a worker that passes its probes.
    fn leave_out(&mut self, now: Duration, worker: LinkId, why: String) {
        self.deadlines.remove(worker);
        self.slow_uploads.remove(worker);
        self.roster.quarantine(now, worker, Charge::Slowness, why);
        self.handover.end();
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
        let (late, is_overdue) = (late_members(live.awaited(), now), live.is_overdue(now));
        // One slow upload may be a straggler. A second shows a narrow path, whose backlog would only grow until a commit is overdue.
        let mut blocker = self.slow_uploads.find(now, &late, if is_overdue { 1 } else { 2 });
        blocker.take_if(|_| !is_overdue && !live.can_end_unnoticed());
        if let Some((worker, why)) = blocker.take_if(|(it, _)| self.deadlines.may_be_chance(now, *it, live.links.len()))
        {
            let (age, row_bytes) = self.slow_uploads.last(worker);
            self.deadlines.note_blockage(
                now,
                worker,
                Blockage { age, row_bytes, kinds: u8::MAX, is_computing: false, why },
            );
        }
        if blocker.is_none() && is_overdue {
            // One that is just back may have no quick link to be compared with. Its earlier conviction then decides.
            let relapsed = || {
                let (link, node) = self.roster.find(self.slowness.on_trial(now, RELAPSE_WITHIN)?)?;
                let is_slow = self.narrow_links.has_slow_link(node.introduction.addresses.peer.incarnation);
                (is_slow && live.links.contains(&link)).then(|| (link, "it is slow: its links still are".into()))
            };
            blocker = self.narrow_links.find(&self.roster.processes(&live.links)).or_else(relapsed);
        }
        let blocks = blocker.is_some();
        let (worker, why) = blocker.or_else(|| self.slowness.cause().filter(|(it, _)| live.links.contains(it)))?;
        Some(Finding { worker, why, is_certain: false, blocks })
    }

    /// Applies the rule for slow workers.
    pub(super) fn judge_slowness(&mut self, now: Duration, out: &mut Vec<Action>) {
        let Some(live) = self.live().filter(|live| live.goes_on() || live.is_overdue(now)) else { return };
        let (can_end, goes_on) = (live.can_end_unnoticed(), live.goes_on());
        let have_commits_stopped = live.is_overdue(now) && self.stall.length(now) >= PROMISED_STALENESS;
        let late = late_members(live.awaited(), now);
        let Some(Finding { worker, mut why, is_certain, blocks }) = self.find_slow(now) else { return };
        let name = self.roster.nodes[&worker].introduction.name.clone();
        let objection = if blocks && have_commits_stopped && late.contains(&worker) {
            why += "; commits have stopped, and wait for it";
            None
        } else if !goes_on {
            return;
        } else if !is_certain && self.slowness.must_wait(now, &name) {
            Some("another worker has gone for slowness in the last five minutes, so look for a hot key")
        } else if !self.roster.census().can_spare(worker) {
            Some("a third of the workers are left out or suspect")
        } else if !can_end && !blocks {
            Some("a bulk load or a change of workers is under way")
        } else if !self.is_ready_to_lose(now, worker) {
            Some("the others aren't ready to take over")
        } else {
            None
        };
        if let Some(objection) = objection {
            return self.warn(now, worker, (&why, objection), out);
        }
        self.slowness.evict(now, &name);
        self.leave_out(now, worker, why);
        match &mut self.phase {
            // Views are late already, and with one more commit no statement fails.
            Phase::Running(live) if !blocks && !is_certain => live.close(),
            _ => self.fail_over_from(worker),
        }
    }

    /// Whether the cluster has recovered from its last failover, and those who would gain a `member`'s partitions have them cached.
    fn is_ready_to_lose(&self, now: Duration, member: LinkId) -> bool {
        let Some(live) = self.live().filter(|it| it.goes_on() && !it.recovery.is_of_a_failover(now)) else {
            return false;
        };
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
