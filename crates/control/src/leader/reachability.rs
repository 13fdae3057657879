//! Which workers can't dial which, and whom to leave out for it.
//!
//! A failed dial shows that one of two workers is at fault, but not which. So both are asked to *check* their
//! connections with all others, in both directions, and the blame goes to whoever the failures have in common. A newcomer
//! makes the same check before it gets partitions, and so does a worker that was left out, before it is taken back. A link
//! that falls silent, or generations that keep failing, blame nobody, but lead to checks too.
//!
//! Invariant: no two of the workers that [`Reachability::connected`] picks have a known cut between them, and it picks
//! at least one. So each failed dial shrinks the choice, and no cut can stall commits for long.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use crate::LinkId;
use crate::message::Dials;

/// How long a failed dial is held against two workers before a check may clear it. This bounds how often a flapping
/// network causes recoveries.
const CUT_REMEMBERED_FOR: Duration = Duration::from_secs(15);
/// The most checks that one step asks for. Each lists all workers.
const MAX_NEW_CHECKS: usize = 32;

/// What the leader knows of the connections among workers.
#[derive(Default)]
pub(crate) struct Reachability {
    /// When the first worker last failed to dial the second.
    cuts: BTreeMap<(LinkId, LinkId), Duration>,
    /// The same pairs, each the other way round.
    reversed_cuts: BTreeSet<(LinkId, LinkId)>,
    /// How often a pair has been added to those or removed.
    change_count: u64,
    /// The last answer of [`Self::connected`], after its question. Cuts may be as many as the workers squared, and seldom change.
    last_pick: RefCell<(Question, Vec<LinkId>)>,
    /// The workers that are to be asked for a check.
    wanted: BTreeSet<LinkId>,
    /// The workers that have been asked, each with the peers that it was given.
    checking: BTreeMap<LinkId, Vec<LinkId>>,
    /// The newcomers that have yet to answer their first check.
    unchecked: BTreeSet<LinkId>,
    /// When a generation last failed for a reason that names no peer.
    failed_at: Option<Duration>,
}

/// The [`Reachability::change_count`], and the workers to pick from, each with whether it is a member.
type Question = (u64, Vec<(LinkId, bool)>);

impl Reachability {
    pub(crate) fn add_newcomer(&mut self, worker: LinkId) {
        self.unchecked.insert(worker);
        self.wanted.insert(worker);
    }

    pub(crate) fn remove(&mut self, worker: LinkId) {
        self.forget_cuts(worker, |_| true);
        self.wanted.remove(&worker);
        self.checking.remove(&worker);
        self.unchecked.remove(&worker);
    }

    /// Notes that `worker` is the first that can't go on with a generation. If that recurs, it may be for its links.
    pub(crate) fn failed_first(&mut self, worker: LinkId, now: Duration) {
        let has_recurred = self.failed_at.replace(now).is_some_and(|last| now < last + CUT_REMEMBERED_FOR);
        self.wanted.extend(has_recurred.then_some(worker));
    }

    /// Notes that a link has fallen silent. Both its `ends` are asked for a check, unless one is being checked or has several
    /// cuts: all its peers may be saying the same.
    pub(crate) fn fell_silent(&mut self, ends: [LinkId; 2]) {
        let is_known = |end| self.wanted.contains(end) || self.checking.contains_key(end);
        if !ends.iter().any(|end| is_known(end) || self.cuts_of(*end).nth(1).is_some()) {
            self.wanted.extend(ends);
        }
    }

    pub(crate) fn is_checked(&self, worker: LinkId) -> bool {
        !self.unchecked.contains(&worker)
    }

    /// Notes a failed dial. Both workers are asked for a check, unless earlier failures already have one of them in
    /// common: then a check by each of that one's peers would cost a dial for every pair.
    pub(crate) fn dial_failed(&mut self, from: LinkId, to: LinkId, now: Duration) {
        let is_suspect = |worker| self.cuts_of(worker).nth(1).is_some();
        if !is_suspect(from) && !is_suspect(to) {
            self.wanted.extend([from, to]);
        }
        self.note_cut(from, to, now);
    }

    fn note_cut(&mut self, from: LinkId, to: LinkId, now: Duration) {
        self.cuts.insert((from, to), now);
        self.change_count += u64::from(self.reversed_cuts.insert((to, from)));
    }

    /// Forgets those of a worker's failed dials whose time `is_old`.
    fn forget_cuts(&mut self, worker: LinkId, is_old: impl Fn(Duration) -> bool) {
        for (from, to) in Vec::from_iter(self.cuts_of(worker).filter(|cut| is_old(self.cuts[cut]))) {
            self.cuts.remove(&(from, to));
            self.reversed_cuts.remove(&(to, from));
            self.change_count += 1;
        }
    }

    pub(crate) fn has_cuts(&self) -> bool {
        !self.cuts.is_empty()
    }

    /// The checks to ask for now: each worker with its peers among `workers`. Those that are `left_out` make one whenever
    /// it could clear them.
    pub(crate) fn begin_checks(
        &mut self,
        workers: &[LinkId],
        left_out: &[LinkId],
        now: Duration,
    ) -> Vec<(LinkId, Vec<LinkId>)> {
        let may_be_cleared =
            |worker: &LinkId| self.cuts_of(*worker).all(|cut| now >= self.cuts[&cut] + CUT_REMEMBERED_FOR);
        let is_free = |worker: &LinkId| !self.checking.contains_key(worker);
        let returning =
            left_out.iter().copied().filter(|it| is_free(it) && !self.wanted.contains(it) && may_be_cleared(it));
        let due =
            BTreeSet::from_iter(self.wanted.iter().copied().filter(is_free).chain(returning).take(MAX_NEW_CHECKS));
        self.wanted.retain(|worker| !due.contains(worker));
        let peers_of = |worker| Vec::from_iter(workers.iter().copied().filter(|peer| *peer != worker));
        let checks = Vec::from_iter(due.into_iter().map(|worker| (worker, peers_of(worker))));
        self.checking.extend(checks.iter().cloned());
        checks
    }

    /// Takes a check's answer: for each peer, which dial has failed, if any. Peers that `is_present` denies are gone.
    pub(crate) fn checked(
        &mut self,
        worker: LinkId,
        outcomes: &[Dials],
        is_present: impl Fn(LinkId) -> bool,
        now: Duration,
    ) {
        let Some(peers) = self.checking.remove(&worker) else { return };
        if !self.wanted.contains(&worker) {
            self.unchecked.remove(&worker);
        }
        let was_cut = self.cuts_of(worker).next().is_some();
        self.forget_cuts(worker, |at| now >= at + CUT_REMEMBERED_FOR);
        for (peer, outcome) in peers.into_iter().zip(outcomes).filter(|(peer, _)| is_present(*peer)) {
            let (from, to) = match outcome {
                Dials::BothWork => continue,
                Dials::OutboundFails => (worker, peer),
                Dials::InboundFails => (peer, worker),
            };
            if was_cut { self.note_cut(from, to, now) } else { self.dial_failed(from, to, now) }
        }
    }

    /// Those of `workers` that can all dial each other, in the same order.
    ///
    /// They are picked greedily, those with the fewest cuts first. Between equals, one that `is_member` stays. After that
    /// the dialer stays, since the other can still pass its clients' writes on to it.
    pub(crate) fn connected(&self, workers: &[LinkId], is_member: impl Fn(LinkId) -> bool) -> Vec<LinkId> {
        if !self.has_cuts() {
            return workers.to_vec();
        }
        let question = (self.change_count, Vec::from_iter(workers.iter().map(|&it| (it, is_member(it)))));
        let last = &mut *self.last_pick.borrow_mut();
        if last.0 != question {
            let picked = self.pick(&question.1);
            *last = (question, picked);
        }
        last.1.clone()
    }

    fn pick(&self, workers: &[(LinkId, bool)]) -> Vec<LinkId> {
        let places = BTreeMap::from_iter(workers.iter().enumerate().map(|(place, (worker, _))| (*worker, place)));
        let (mut cut_from, mut is_undialable) = (vec![Vec::new(); workers.len()], vec![false; workers.len()]);
        for (&from, &to) in self.cuts.keys().filter_map(|(from, to)| places.get(from).zip(places.get(to))) {
            cut_from[from].push(to);
            cut_from[to].push(from);
            is_undialable[to] = true;
        }
        for peers in &mut cut_from {
            peers.sort();
            peers.dedup();
        }
        let (mut by_merit, mut is_picked) = (Vec::from_iter(0..workers.len()), vec![false; workers.len()]);
        by_merit.sort_by_key(|&place| (cut_from[place].len(), !workers[place].1, is_undialable[place]));
        for place in by_merit {
            is_picked[place] = !cut_from[place].iter().any(|&peer| is_picked[peer]);
        }
        workers.iter().zip(is_picked).filter(|(_, is_picked)| *is_picked).map(|((worker, _), _)| *worker).collect()
    }

    /// The failed dials by or to a worker, in order.
    pub(crate) fn cuts_of(&self, worker: LinkId) -> impl Iterator<Item = (LinkId, LinkId)> {
        let inbound = |from: Range<LinkId>| {
            self.reversed_cuts.range((worker, from.start)..(worker, from.end)).map(|&(to, from)| (from, to))
        };
        let (first, last) = (LinkId(0), LinkId(u64::MAX));
        let outbound = self.cuts.range((worker, first)..(worker, last)).map(|(cut, _)| *cut);
        inbound(first..worker).chain(outbound).chain(inbound(worker..last))
    }
}
