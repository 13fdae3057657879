//! A join, a drain or a rebalance can wait, so the workers that will gain partitions, the *heirs*, first warm their caches
//! with them. Otherwise the next generation's first epochs would wait for the bucket, and all views with them.
//!
//! > Partitions go to a worker that is warm, or else to where a failure would send them.
//!
//! An heir is warm when it keeps up with the commits. But one merge can make much of its cache useless, so once all are warm
//! merges pause, and each must be warm once more. Only a drain has a deadline. If that would be missed, it falls back on the second homes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::{Epoch, Ownership, Partition};

use crate::message::{FromLeader, Ticket, Warmth};
use crate::{Action, LinkId};

/// A draining worker leaves after twice this, whatever has happened.
const DRAIN_PATIENCE: Duration = Duration::from_secs(10);
/// The last part of that, in which the second homes have the bucket to themselves.
const FALLBACK: Duration = Duration::from_secs(4);
/// The longest pause of merges: two commits of a busy cluster, and a fetch. They then run for twice as long at least.
const MAX_PAUSE: Duration = Duration::from_secs(8);
/// For how long warm heirs wait for a newcomer that has never been warm, before they go on without it.
const NEWCOMER_PATIENCE: Duration = Duration::from_secs(60);

/// Members, in order, and their partitions.
pub(crate) type Shares<'a> = (&'a [LinkId], &'a Ownership);

#[derive(Default)]
pub(crate) struct Handover {
    /// The members to be, if all goes well.
    successors: Vec<LinkId>,
    /// The newcomers that are left for the next handover.
    passed_over: BTreeSet<LinkId>,
    /// What the heirs were told their gains under, and when.
    ticket: Ticket,
    told_at: Duration,
    heirs: BTreeMap<LinkId, Heir>,
    merges: Merges,
    deadline: Option<Duration>,
    /// Whether the heirs are now the second homes.
    has_fallen_back: bool,
    is_due: bool,
}

#[derive(Default)]
struct Heir {
    gain: Vec<Partition>,
    is_newcomer: bool,
    has_been_warm: bool,
    /// When it expects to be warm, if it has said.
    warm_at: Duration,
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

    /// Tells each of the members to be what it gains. A change of plan doesn't put a drain's deadline off.
    pub(crate) fn begin(&mut self, now: Duration, before: Shares, after: Shares, out: &mut Vec<Action>) {
        if before.0.iter().any(|member| !after.0.contains(member)) {
            self.deadline.get_or_insert(now + DRAIN_PATIENCE);
        }
        (self.successors, self.has_fallen_back, self.is_due) = (after.0.to_vec(), false, false);
        self.tell(now, heirs(before, after), out);
    }

    /// Whether it is time to [fall back](Self::fall_back).
    pub(crate) fn is_late(&self, now: Duration) -> bool {
        let is_missed = |deadline| now + FALLBACK >= deadline || self.heirs.values().any(|it| it.warm_at > deadline);
        !self.is_due && !self.has_fallen_back && self.deadline.is_some_and(is_missed)
    }

    /// Warms the second homes instead, who have the shares `after`.
    pub(crate) fn fall_back(&mut self, now: Duration, before: Shares, after: Shares, out: &mut Vec<Action>) {
        let homes = heirs(before, after);
        if !homes.iter().map(|(link, it)| (link, &it.gain)).eq(self.heirs.iter().map(|(link, it)| (link, &it.gain))) {
            self.tell(now, homes, out);
        }
        self.has_fallen_back = true;
    }

    /// Those who are heirs no longer are told that they gain nothing, so that they stop fetching.
    fn tell(&mut self, now: Duration, heirs: BTreeMap<LinkId, Heir>, out: &mut Vec<Action>) {
        (self.ticket, self.told_at) = (self.ticket + 1, now);
        let former = self.heirs.keys().filter(|link| !heirs.contains_key(link)).map(|link| (link, Vec::new()));
        let news = former.chain(heirs.iter().map(|(link, heir)| (link, heir.gain.clone())));
        out.extend(news.map(|(link, gain)| Action::Send(vec![*link], FromLeader::Warm(self.ticket, gain))));
        self.heirs = heirs;
    }

    pub(crate) fn warmed(&mut self, now: Duration, link: LinkId, ticket: Ticket, warmth: Warmth) {
        if let Some(heir) = self.heirs.get_mut(&link).filter(|_| ticket == self.ticket) {
            heir.warm_at = if let Warmth::ColdFor(time) = warmth { now.saturating_add(time) } else { now };
            heir.warmth = Some(warmth).filter(|it| it.is_warm());
            heir.has_been_warm |= warmth.is_warm();
        }
    }

    /// Acts on the time and on what the heirs have reported. `next` is the epoch of the next barrier.
    pub(crate) fn advance(&mut self, now: Duration, next: Epoch) {
        let paused_from = if let Merges::Paused { from, .. } = self.merges { Some(from) } else { None };
        let stays_warm = |heir: &Heir| match heir.warmth {
            Some(Warmth::AsOf(commit)) => paused_from.is_some_and(|from| commit >= from),
            warmth => warmth.is_some(),
        };
        self.is_due |= self.heirs.values().all(stays_warm) || self.deadline.is_some_and(|deadline| now >= deadline);
        // The second homes are warm already, but for the last few seconds.
        let are_warm = self.has_fallen_back || self.heirs.values().all(|heir| heir.warmth.is_some());
        match self.merges {
            _ if self.is_due => return,
            Merges::Running { at_least_until } if are_warm && (now >= at_least_until || self.deadline.is_some()) => {
                self.merges = Merges::Paused { from: next, until: now + MAX_PAUSE };
            }
            Merges::Paused { until, .. } if now >= until => {
                self.merges = Merges::Running { at_least_until: now + 2 * MAX_PAUSE };
                self.heirs.values_mut().for_each(|heir| heir.warmth = heir.warmth.filter(|it| *it == Warmth::Lasting));
            }
            _ => {}
        }
        if now >= self.told_at + NEWCOMER_PATIENCE && self.heirs.values().any(|heir| heir.has_been_warm) {
            let laggards = self.heirs.iter().filter(|(_, heir)| heir.is_newcomer && !heir.has_been_warm);
            self.passed_over.extend(laggards.map(|(link, _)| *link));
        }
    }

    pub(crate) fn pauses_merges(&self) -> bool {
        matches!(self.merges, Merges::Paused { .. })
    }

    pub(crate) fn is_due(&self) -> bool {
        self.is_due
    }

    /// Those of the `candidates` who are to have even shares now, if it has come to that.
    pub(crate) fn outcome(&self, candidates: &[LinkId]) -> Option<Vec<LinkId>> {
        Some(self.among(candidates)).filter(|it| self.is_for(it) && self.is_due && !self.has_fallen_back)
    }

    /// What a worker is waited for, if it is: for operators.
    pub(crate) fn describe(&self, link: LinkId) -> Option<String> {
        let is_cold = self.heirs.get(&link).is_some_and(|heir| heir.warmth.is_none());
        (is_cold || self.passed_over.contains(&link))
            .then(|| "it gains partitions once its cache keeps up with the commits to them".into())
    }

    pub(crate) fn end(&mut self) {
        *self = Self { ticket: self.ticket, ..Self::default() };
    }
}

fn heirs((members, before): Shares, (successors, after): Shares) -> BTreeMap<LinkId, Heir> {
    let mut heirs = BTreeMap::<_, Heir>::new();
    for partition in (0..).take(after.partition_count()) {
        let link = successors[after.owner(partition)];
        if link != members[before.owner(partition)] {
            let heir = heirs.entry(link).or_insert(Heir { is_newcomer: !members.contains(&link), ..Heir::default() });
            heir.gain.push(partition);
        }
    }
    heirs
}
