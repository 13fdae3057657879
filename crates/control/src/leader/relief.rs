//! What the leader does about a member that holds the others up: it leaves out one that [fails slowly](super::fail_slow), and gives
//! any other [straggler](super::placement) a smaller share. Either way partitions move as in a failover, and come back by a handover.

use std::time::Duration;

use super::fail_slow::Verdict;
use super::placement::{Reweighing, excuse_store_waits};
use super::{Leader, Phase};
use crate::message::Reading;
use crate::{Action, LinkId};

impl Leader {
    pub(super) fn take_reading(&mut self, now: Duration, worker: LinkId, reading: Reading, out: &mut Vec<Action>) {
        let Phase::Running(live) = &self.phase else { return };
        out.extend(self.fail_slow.read(now, self.roster.processes(&[worker])[0], reading, &live.links));
        if self.roster.health.is_quarantined(worker)
            && self.fail_slow.is_still_paused(now, worker, &self.roster.processes(&live.links))
        {
            self.roster.health.prolong_quarantine(worker, now);
        }
    }

    /// Gives up a commit that is late, if a member is too slow to be waited for.
    pub(super) fn relieve_at_once(&mut self, now: Duration) {
        let Phase::Running(live) = &self.phase else { return };
        if let Some(verdict) = self.fail_slow.find_severe(now, &self.roster.processes(&live.links)) {
            self.leave_out(now, verdict);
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
            times[worker] = times[worker].map(|time| time + self.fail_slow.transfer_time(members[worker].1));
        }
        self.fail_slow.clear_transfers();
        if !self.settings.second_homes || !live.can_end_unnoticed() {
            return;
        }
        for change in self.placer.stragglers.observe(now, (&names, &live.terms.ownership), &times, &excused) {
            self.handover.end();
            match change {
                Reweighing::Lowered(why) => {
                    out.push(Action::Warn(why));
                    live.abandon();
                }
                Reweighing::Raised => self.rebalance_at = Some(now),
            }
        }
        if let Some(verdict) = self.fail_slow.find_mild(now, &members).filter(|_| is_late) {
            self.leave_out(now, verdict);
        }
    }

    /// Unless a third of the workers are out already: what slows so many may be the load, which would only grow for the rest.
    fn leave_out(&mut self, now: Duration, Verdict { worker, why, needs_trial }: Verdict) {
        let Phase::Running(live) = &mut self.phase else { return };
        let out_count = self.roster.nodes.keys().filter(|link| self.roster.health.is_quarantined(**link)).count();
        let others = self.roster.candidates().into_iter().filter(|it| *it != worker && live.links.contains(it));
        if others.count() <= 2 * out_count {
            return;
        }
        let probation = self.fail_slow.begin_probation(now, worker);
        self.roster.health.quarantine(worker, now + probation, why);
        if needs_trial && self.settings.second_homes {
            let name = &self.roster.nodes[&worker].introduction.name;
            self.placer.stragglers.put_on_trial(name, (&live.terms.names(), &live.terms.ownership));
        }
        self.handover.end();
        live.abandon();
    }
}
