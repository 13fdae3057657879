//! A join, a drain or a rebalance can wait, so the workers that will gain partitions, the *new owners*, first warm their caches
//! with them. Otherwise the next generation's first epochs would wait for the bucket, and all views with them.
//!
//! > Partitions go to a worker that is warm, or else to where a failure would send them.
//!
//! A new owner is warm when it keeps up with the commits. But one merge can make much of its cache useless, and merges write most of what it has to
//! fetch. So once each has had all of a commit, merges pause, and each must be warm as of a later one. A drain has a deadline.
//!
//! A new owner that has been cold at the end of several pauses is a *laggard*, and holds up no join. If it is a newcomer, the others join
//! without it. If it is a member, it takes its gain as it is, having fetched a whole commit for each pause. With nobody else to wait for,
//! a laggard is only given pauses more seldom.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::{Epoch, Ownership, Partition};

use crate::message::{FromLeader, Ticket, Warmth};
use crate::{Action, LinkId};

/// A draining worker leaves after twice this, whatever has happened.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest pause of merges: two commits of a busy cluster, and a fetch. They then run for twice as long at least.
const MAX_PAUSE: Duration = Duration::from_secs(8);
/// For how long warm new owners wait for a newcomer that has never been warm, before they go on without it.
const NEWCOMER_TIMEOUT: Duration = Duration::from_secs(60);

/// How many pauses a new owner may miss before it is a laggard.
const MAX_MISSES: u32 = 3;
/// For how long merges run between two pauses for laggards.
const BETWEEN_LAGGARDS_PAUSES: Duration = Duration::from_secs(60);

/// Members, in order, and their partitions.
pub(crate) type Shares<'a> = (&'a [LinkId], &'a Ownership);

#[derive(Default)]
pub(crate) struct Handover {
    /// The members to be, if all goes well.
    successors: Vec<LinkId>,
    /// The newcomers that are left for the next handover.
    passed_over: BTreeSet<LinkId>,
    /// What the new owners were told their gains under, and when.
    ticket: Ticket,
    told_at: Duration,
    new_owners: BTreeMap<LinkId, NewOwner>,
    /// How many pauses each new owner has missed. It outlasts changes of plan and of generation.
    misses: BTreeMap<LinkId, u32>,
    merges: Merges,
    deadline: Option<Duration>,
    is_due: bool,
}

#[derive(Default)]
struct NewOwner {
    gain: Vec<Partition>,
    is_newcomer: bool,
    has_been_warm: bool,
    /// Its last report, unless it is cold, or merges have resumed since.
    warmth: Option<Warmth>,
}

#[derive(Clone, Copy)]
enum Merges {
    Running { at_least_until: Duration },
    Paused { from: Epoch, until: Duration },
}

impl Default for Merges {
    fn default() -> Self {
        Self::Running { at_least_until: Duration::ZERO }
    }
}

impl Handover {
    /// Those of the `candidates` that it is to be for.
    pub(crate) fn among(&self, candidates: &[LinkId]) -> Vec<LinkId> {
        let kept = Vec::from_iter(candidates.iter().copied().filter(|link| !self.passed_over.contains(link)));
        if kept.is_empty() { candidates.to_vec() } else { kept }
    }

    pub(crate) fn is_for(&self, successors: &[LinkId]) -> bool {
        self.successors == successors
    }

    /// Tells each worker what it gains on the way to these `successors`. A change of plan doesn't put a drain's deadline off.
    pub(crate) fn begin(
        &mut self,
        now: Duration,
        successors: &[LinkId],
        before: Shares,
        after: Shares,
        out: &mut Vec<Action>,
    ) {
        if before.0.iter().any(|member| !after.0.contains(member)) {
            self.deadline.get_or_insert(now + DRAIN_TIMEOUT);
        }
        (self.successors, self.is_due) = (successors.to_vec(), false);
        self.tell(now, new_owners(before, after), out);
    }

    /// Those who are new owners no longer are told that they gain nothing, so that they stop fetching.
    fn tell(&mut self, now: Duration, new_owners: BTreeMap<LinkId, NewOwner>, out: &mut Vec<Action>) {
        (self.ticket, self.told_at) = (self.ticket + 1, now);
        let former =
            self.new_owners.keys().filter(|link| !new_owners.contains_key(link)).map(|link| (link, Vec::new()));
        let news = former.chain(new_owners.iter().map(|(link, new_owner)| (link, new_owner.gain.clone())));
        out.extend(news.map(|(link, gain)| Action::Send(vec![*link], FromLeader::Warm(self.ticket, gain))));
        self.misses.retain(|link, _| new_owners.contains_key(link));
        self.new_owners = new_owners;
    }

    pub(crate) fn warmed(&mut self, link: LinkId, ticket: Ticket, warmth: Warmth) {
        if let Some(new_owner) = self.new_owners.get_mut(&link).filter(|_| ticket == self.ticket) {
            match warmth {
                Warmth::Behind => new_owner.warmth = new_owner.warmth.or(Some(warmth)),
                _ => (new_owner.warmth, new_owner.has_been_warm) = (Some(warmth), true),
            }
        }
    }

    /// Acts on the time and on what the new owners have reported. `next` is the epoch of the next barrier.
    /// Until the generation `has_recovered`, they only go on warming.
    pub(crate) fn advance(&mut self, now: Duration, next: Epoch, has_recovered: bool) {
        self.is_due |= self.deadline.is_some_and(|deadline| now >= deadline);
        if !has_recovered {
            return;
        }
        let paused_from = if let Merges::Paused { from, .. } = self.merges { Some(from) } else { None };
        let stays_warm = |new_owner: &NewOwner| match new_owner.warmth {
            Some(Warmth::AsOf(commit)) => paused_from.is_some_and(|from| commit >= from),
            warmth => warmth == Some(Warmth::Lasting),
        };
        self.is_due |= self.new_owners.values().all(stays_warm);
        let are_following = self.new_owners.values().all(|new_owner| new_owner.warmth.is_some());
        match self.merges {
            _ if self.is_due => return,
            Merges::Running { at_least_until }
                if are_following && (now >= at_least_until || self.deadline.is_some()) =>
            {
                self.merges = Merges::Paused { from: next, until: now + MAX_PAUSE };
            }
            Merges::Paused { until, .. } if now >= until => {
                let cold = self.new_owners.iter().filter(|(_, new_owner)| !stays_warm(new_owner));
                self.end_pause(now, cold.map(|(link, _)| *link).collect());
                self.new_owners
                    .values_mut()
                    .for_each(|new_owner| new_owner.warmth = new_owner.warmth.filter(|it| *it == Warmth::Lasting));
            }
            _ => {}
        }
        if now >= self.told_at + NEWCOMER_TIMEOUT && self.new_owners.values().any(|new_owner| new_owner.has_been_warm) {
            let silent =
                self.new_owners.iter().filter(|(_, new_owner)| new_owner.is_newcomer && !new_owner.has_been_warm);
            self.passed_over.extend(silent.map(|(link, _)| *link));
        }
    }

    /// Ends a pause in which these new owners have stayed `cold`.
    fn end_pause(&mut self, now: Duration, cold: BTreeSet<LinkId>) {
        cold.iter().for_each(|&link| *self.misses.entry(link).or_default() += 1);
        let laggards = BTreeSet::from_iter(cold.iter().copied().filter(|link| self.misses[link] >= MAX_MISSES));
        let newcomers = self.new_owners.iter().filter(|(_, new_owner)| new_owner.is_newcomer);
        let newcomers = BTreeSet::from_iter(newcomers.map(|(link, _)| *link));
        let is_any_held_up = !newcomers.is_subset(&laggards);
        if is_any_held_up {
            self.passed_over.extend(&laggards & &newcomers);
            self.is_due = cold == laggards && cold.is_disjoint(&newcomers);
        }
        let rest = if cold == laggards && !is_any_held_up { BETWEEN_LAGGARDS_PAUSES } else { 2 * MAX_PAUSE };
        if !self.is_due {
            self.merges = Merges::Running { at_least_until: now + rest };
        }
    }

    pub(crate) fn is_under_way(&self) -> bool {
        !self.successors.is_empty()
    }

    pub(crate) fn pauses_merges(&self) -> bool {
        matches!(self.merges, Merges::Paused { .. })
    }

    pub(crate) fn is_due(&self) -> bool {
        self.is_due
    }

    /// Those of the `candidates` who are to have even shares now, if it has come to that.
    pub(crate) fn outcome(&self, candidates: &[LinkId]) -> Option<Vec<LinkId>> {
        Some(self.among(candidates)).filter(|it| self.is_for(it) && self.is_due)
    }

    /// What a worker is waited for, if it is: for operators.
    pub(crate) fn describe(&self, link: LinkId) -> Option<String> {
        let is_cold =
            self.new_owners.get(&link).is_some_and(|new_owner| matches!(new_owner.warmth, None | Some(Warmth::Behind)));
        (is_cold || self.passed_over.contains(&link))
            .then(|| "it gains partitions once its cache keeps up with the commits to them".into())
    }

    pub(crate) fn end(&mut self) {
        let misses = if self.is_due { BTreeMap::new() } else { std::mem::take(&mut self.misses) };
        *self = Self { ticket: self.ticket, misses, ..Self::default() };
    }
}

fn new_owners((members, before): Shares, (successors, after): Shares) -> BTreeMap<LinkId, NewOwner> {
    let mut new_owners = BTreeMap::<_, NewOwner>::new();
    for partition in (0..).take(after.partition_count()) {
        let link = successors[after.owner(partition)];
        if link != members[before.owner(partition)] {
            let new_owner = new_owners
                .entry(link)
                .or_insert(NewOwner { is_newcomer: !members.contains(&link), ..NewOwner::default() });
            new_owner.gain.push(partition);
        }
    }
    new_owners
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_stays_behind_holds_up_no_join_although_generations_keep_ending() {
        let (links, mut handover) = ([0, 1, 2].map(LinkId), Handover::default());
        let (before, after) = (Ownership::new(vec![0, 0, 1]), Ownership::new(vec![0, 1, 2]));
        let due_at = (0..600).find(|&second| {
            let now = Duration::from_secs(second);
            if second % 40 == 0 {
                handover.end();
                handover.begin(now, &links, (&links[..2], &before), (&links, &after), &mut Vec::new());
            }
            handover.warmed(links[1], handover.ticket, Warmth::Behind);
            handover.warmed(links[2], handover.ticket, Warmth::Lasting);
            handover.advance(now, Epoch(second), true);
            handover.is_due()
        });
        assert_eq!(due_at, Some(48), "the third pause ends then");
    }
}
