//! Brings the detectors' verdicts before the [gate](super::gate), and carries out those that pass it. A worker that fails its probes or
//! [fails slowly](super::fail_slow) is left out, and any other [straggler](super::placement) gets a smaller share. Either way
//! partitions move as in a failover, and come back by a handover.

use std::time::Duration;

use super::fail_slow::Finding;
use super::gate::{Census, Charge, Verdict};
use super::placement::{Reweighing, excuse_store_waits};
use super::{Leader, Phase};
use crate::message::Reading;
use crate::{Action, LinkId};

/// The longest that a generation waits for cold second homes before a slow worker may go. A narrow path can keep them cold for ever.
const MAX_WARMING: Duration = Duration::from_secs(60);

impl Leader {
    pub(super) fn take_reading(&mut self, now: Duration, worker: LinkId, reading: Reading, out: &mut Vec<Action>) {
        let Phase::Running(live) = &self.phase else { return };
        out.extend(self.fail_slow.read(now, self.roster.processes(&[worker])[0], reading, &live.links));
        if self.roster.is_quarantined(worker)
            && self.fail_slow.is_still_paused(now, worker, &self.roster.processes(&live.links))
        {
            self.roster.gate.prolong(now, &self.roster.nodes[&worker].introduction.name);
        }
    }

    /// Leaves out the workers that fail probes which others pass, and takes back those whose time is up.
    pub(super) fn judge_health(&mut self, now: Duration, out: &mut Vec<Action>) {
        let (verdicts, census) = (self.roster.judge_probes(now, self.stall.length(now)), self.census());
        for (probe, verdict) in verdicts {
            if self.passes_gate(now, &census, &verdict, out) {
                self.roster.health.convict(verdict.worker, probe);
                self.leave_out(now, verdict);
            }
        }
        self.roster.release(now, &census);
    }

    /// Gives up a commit that is late, if a member is too slow to be waited for.
    pub(super) fn relieve_at_once(&mut self, now: Duration, out: &mut Vec<Action>) {
        let Phase::Running(live) = &self.phase else { return };
        if let Some(finding) = self.fail_slow.find_severe(now, &self.roster.processes(&live.links)) {
            self.judge_slowness(now, finding, out);
        }
    }

    /// Acts on the members' times for a commit, if that has just been proposed. The generation can end there without losing work.
    pub(super) fn relieve_after_commit(&mut self, now: Duration, out: &mut Vec<Action>) {
        let Phase::Running(live) = &mut self.phase else { return };
        let Some(mut times) = live.worker_times() else { return };
        let (members, names) = (self.roster.processes(&live.links), live.terms.names());
        let is_late = times.iter().flatten().any(|time| *time >= super::stall::NOTABLE_WAIT);
        let waits = Vec::from_iter(live.links.iter().map(|it| self.roster.nodes[it].store_wait));
        let excused = excuse_store_waits(&mut times, &waits);
        // Otherwise one whose links are narrow would seem to have time to spare.
        for worker in (0..names.len()).filter(|&worker| self.placer.stragglers.is_straggler(names[worker])) {
            times[worker] = times[worker].map(|time| time + self.fail_slow.extra_transfer_time(members[worker].1));
        }
        self.fail_slow.clear_transfers();
        if !self.settings.second_homes || !live.can_end_unnoticed() {
            return;
        }
        let changes = self.placer.stragglers.observe(now, (&names, &live.terms.ownership), &times, &excused);
        if let Some(finding) = self.fail_slow.find_mild(now, &members).filter(|_| is_late) {
            self.judge_slowness(now, finding, out);
        }
        for change in changes {
            match change {
                Reweighing::Lower { worker, weight, why } => {
                    self.judge_straggler(now, members[worker].0, weight, why, out)
                }
                Reweighing::Raised => {
                    self.handover.end();
                    self.rebalance_at = Some(now);
                }
            }
        }
    }

    fn judge_slowness(&mut self, now: Duration, Finding { worker, why, needs_trial }: Finding, out: &mut Vec<Action>) {
        let verdict =
            Verdict { worker, charge: Charge::Slowness, why, needs_probation: true, blocked_for: Duration::ZERO };
        if self.passes_gate(now, &self.census(), &verdict, out) {
            self.fail_slow.clear_uploads(worker);
            if let Phase::Running(live) = &self.phase
                && needs_trial
                && self.settings.second_homes
            {
                let name = &self.roster.nodes[&worker].introduction.name;
                self.placer.stragglers.put_on_trial(name, (&live.terms.names(), &live.terms.ownership));
            }
            self.leave_out(now, verdict);
        }
    }

    fn judge_straggler(&mut self, now: Duration, worker: LinkId, weight: usize, why: String, out: &mut Vec<Action>) {
        let verdict =
            Verdict { worker, charge: Charge::Straggling, why, needs_probation: false, blocked_for: Duration::ZERO };
        if !self.roster.is_quarantined(worker) && self.passes_gate(now, &self.census(), &verdict, out) {
            let name = &self.roster.nodes[&worker].introduction.name;
            self.placer.stragglers.lower(now, name, weight);
            out.push(Action::Warn(format!("{name} keeps {weight}% of a share: {}", verdict.why)));
            self.fail_over_from(worker);
        }
    }

    fn census(&self) -> Census {
        self.roster.census(|name| self.placer.stragglers.is_straggler(name))
    }

    /// Whether a verdict is to be carried out. If not, the operator is told why.
    fn passes_gate(&mut self, now: Duration, census: &Census, verdict: &Verdict, out: &mut Vec<Action>) -> bool {
        let Some(objection) = census.objection(verdict, || self.is_ready_to_lose(now, verdict.worker)) else {
            return true;
        };
        let name = &self.roster.nodes[&verdict.worker].introduction.name;
        let explanation = format!("{}; it keeps its partitions, as {objection}", verdict.why);
        if self.roster.gate.refuse(now, name, explanation.clone()) {
            out.push(Action::Warn(format!("{name} is suspect: {explanation}")));
        }
        false
    }

    /// Whether the cluster has recovered from its last failover, and those who would gain a `member`'s partitions have them cached.
    fn is_ready_to_lose(&self, now: Duration, member: LinkId) -> bool {
        let Some(live) = self.live().filter(|live| live.goes_on() && !live.recovery.is_of_a_failover(now)) else {
            return false;
        };
        let survivors = Vec::from_iter(live.links.iter().copied().filter(|link| *link != member));
        let before = &live.terms.ownership;
        let after = self.placer.fail_over((&live.terms.names(), before), &self.roster.names(&survivors));
        // Without second homes, no wait would make a cache warmer.
        now >= live.began_at + MAX_WARMING
            || after.is_none_or(|after| {
                (0..).take(after.partition_count()).all(|partition| {
                    let owner = survivors[after.owner(partition)];
                    owner == live.links[before.owner(partition)] || now >= self.roster.nodes[&owner].cold_until
                })
            })
    }

    fn leave_out(&mut self, now: Duration, verdict: Verdict) {
        self.fail_over_from(verdict.worker);
        let node = &self.roster.nodes[&verdict.worker].introduction;
        self.roster.gate.quarantine(now, &node.name, node.addresses.peer.incarnation, verdict);
    }

    fn fail_over_from(&mut self, worker: LinkId) {
        if let Phase::Running(live) = &mut self.phase
            && live.links.contains(&worker)
        {
            self.handover.end();
            live.abandon();
        }
    }
}
