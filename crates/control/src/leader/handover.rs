//! A join, a drain or a rebalance can wait, so the workers that will gain partitions, the *new owners*, first warm their caches
//! with them. Otherwise the next generation's first epochs would wait for the bucket, and all views with them.
//!
//! > Partitions go to a worker that is warm, or else to where a failure would send them. They move only between generations.
//!
//! A handover has a *plan*, which is the ownership that it aims at, and gets there in *steps*. Each step is a new generation, in which the
//! new owners that are warm have their gains, and all other partitions stay. A drain is one step, whose deadline is the draining worker's.
//!
//! **Why a join ends.** A newcomer's step depends on no other worker's cache, and is taken [`MAX_DELAY`] after it became possible at the
//! latest. Other generations restart neither that wait nor the warming: a worker is told again only if its gain has changed, and then
//! fetches only the difference.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::{Ownership, Partition};

use crate::message::{FromLeader, Ticket};
use crate::{Action, LinkId};

/// The longest that a step waits for more new owners to get warm, and for the cluster to recover from the last change of generation.
const MAX_DELAY: Duration = Duration::from_secs(15);

/// Members, in order, and their partitions.
pub(crate) type Shares<'a> = (&'a [LinkId], &'a Ownership);
pub(crate) type OwnedShares = (Vec<LinkId>, Ownership);

#[derive(Default)]
pub(crate) struct Handover {
    /// The workers that the plan was made for. That of a drain leaves the newcomers among them for later.
    candidates: Vec<LinkId>,
    plan: Option<OwnedShares>,
    new_owners: BTreeMap<LinkId, NewOwner>,
    last_ticket: Ticket,
    /// Whether the plan is that of a drain.
    is_drain: bool,
    /// The draining workers that can wait no longer. Their step is taken, warm or not.
    in_a_hurry: BTreeSet<LinkId>,
    /// When a step first became possible, since the last was taken.
    possible_since: Option<Duration>,
    /// The shares of the next generation, once the present one is ending for them.
    step: Option<OwnedShares>,
}

#[derive(Default)]
struct NewOwner {
    gain: Vec<Partition>,
    is_newcomer: bool,
    /// What it was told its gain under.
    ticket: Ticket,
    is_warm: bool,
}

impl Handover {
    pub(crate) fn is_for(&self, candidates: &[LinkId]) -> bool {
        self.plan.is_some() && self.candidates == candidates
    }

    pub(crate) fn set_plan(&mut self, candidates: &[LinkId], plan: OwnedShares) {
        (self.candidates, self.plan) = (candidates.to_vec(), Some(plan));
    }

    pub(crate) fn hurry(&mut self, link: LinkId) {
        self.in_a_hurry.insert(link);
    }

    pub(crate) fn warmed(&mut self, link: LinkId, ticket: Ticket, is_warm: bool) {
        if let Some(new_owner) = self.new_owners.get_mut(&link).filter(|it| it.ticket == ticket) {
            new_owner.is_warm = is_warm;
        }
    }

    /// Tells the new owners what the plan adds to the `present` shares, and returns whether the generation is to end for a step.
    pub(crate) fn advance(
        &mut self,
        now: Duration,
        present: Shares,
        has_recovered: bool,
        out: &mut Vec<Action>,
    ) -> bool {
        let Some(plan) = self.plan.clone().filter(|_| self.step.is_none()) else { return self.step.is_some() };
        let gains = new_owners(present, (&plan.0, &plan.1));
        // A newcomer goes on warming through a drain, and while it is left out.
        self.dismiss(|link, it| !gains.contains_key(&link) && !it.is_newcomer, out);
        gains.into_iter().for_each(|(link, new_owner)| self.tell(link, new_owner, out));

        let are_all_warm = plan.0.iter().all(|link| self.new_owners.get(link).is_none_or(|it| it.is_warm));
        let (step, is_overdue) = if present.0.iter().any(|member| !plan.0.contains(member)) {
            self.is_drain = true;
            (plan, present.0.iter().any(|member| self.in_a_hurry.contains(member)))
        } else {
            let step = self.warm_part(present, (&plan.0, &plan.1));
            if (&step.0[..], &step.1) == present {
                return false;
            }
            (step, now >= *self.possible_since.get_or_insert(now) + MAX_DELAY)
        };
        self.step = (is_overdue || are_all_warm && has_recovered).then_some(step);
        self.step.is_some()
    }

    /// The `present` shares, with the gains of the new owners that are warm. A worker that is to pass partitions on takes none while
    /// that would leave it with more than it has, and than the `plan` gives it.
    fn warm_part(&self, present: Shares, plan: Shares) -> OwnedShares {
        let (before, after) = (owners(present), owners(plan));
        let (had, planned) = (sizes(&before), sizes(&after));
        let mut takers =
            BTreeSet::from_iter(plan.0.iter().filter(|it| self.new_owners.get(it).is_none_or(|it| it.is_warm)));
        loop {
            let moved = before.iter().zip(&after).map(|(old, new)| if takers.contains(new) { *new } else { *old });
            let moved = Vec::from_iter(moved);
            let (has, count) = (sizes(&moved), takers.len());
            takers.retain(|link| has.get(link) <= had.get(link).max(planned.get(link)));
            if takers.len() == count {
                let links = plan.0.iter().filter(|link| takers.contains(link) || present.0.contains(link));
                let links = Vec::from_iter(links.copied());
                let places = BTreeMap::from_iter(links.iter().copied().zip(0..));
                return (links, Ownership::new(moved.iter().map(|link| places[link]).collect()));
            }
        }
    }

    /// Tells a worker its gain, unless it knows that.
    fn tell(&mut self, link: LinkId, news: NewOwner, out: &mut Vec<Action>) {
        if self.new_owners.get(&link).is_none_or(|it| (&it.gain, it.is_newcomer) != (&news.gain, news.is_newcomer)) {
            self.last_ticket += 1;
            out.push(Action::Send(vec![link], FromLeader::Warm(self.last_ticket, news.gain.clone())));
            self.new_owners.insert(link, NewOwner { ticket: self.last_ticket, ..news });
        }
    }

    /// Tells the new owners that are `done` that they gain nothing, so that they stop fetching.
    fn dismiss(&mut self, is_done: impl Fn(LinkId, &NewOwner) -> bool, out: &mut Vec<Action>) {
        let done = self.new_owners.extract_if(.., |link, new_owner| is_done(*link, new_owner));
        out.extend(done.map(|(link, it)| Action::Send(vec![link], FromLeader::Warm(it.ticket, Vec::new()))));
    }

    /// The step that the last generation has ended for, if it has.
    pub(crate) fn step(&self) -> Option<&OwnedShares> {
        self.step.as_ref()
    }

    /// Notes that a generation starts with these shares, and returns whether they are those of a step.
    pub(crate) fn note_start(&mut self, (links, ownership): Shares, out: &mut Vec<Action>) -> bool {
        let is_step = self.step.take().is_some_and(|step| (&step.0[..], &step.1) == (links, ownership));
        let was_drain = std::mem::take(&mut self.is_drain);
        self.plan.take_if(|plan| was_drain || (&plan.0[..], &plan.1) == (links, ownership));
        self.possible_since.take_if(|_| is_step && !was_drain);
        let has_gained = |link, it: &NewOwner| {
            it.is_newcomer && links.contains(&link) || it.gain.iter().all(|&it| links[ownership.owner(it)] == link)
        };
        self.dismiss(has_gained, out);
        is_step
    }

    pub(crate) fn is_under_way(&self) -> bool {
        self.plan.is_some()
    }

    /// What a worker is waited for, if it is: for operators.
    pub(crate) fn describe(&self, link: LinkId) -> Option<String> {
        let is_cold = self.new_owners.get(&link).is_some_and(|new_owner| !new_owner.is_warm);
        is_cold.then(|| "it gains partitions once its cache keeps up with the commits to them".into())
    }

    /// Drops the plan. The new owners go on warming until the next one is made, or none is needed.
    pub(crate) fn end(&mut self) {
        (self.plan, self.step) = (None, None);
    }

    /// Notes that no partition needs to move.
    pub(crate) fn finish(&mut self, out: &mut Vec<Action>) {
        self.dismiss(|_, it| !it.is_newcomer, out);
        (self.plan, self.step, self.is_drain, self.possible_since) = Default::default();
    }

    pub(crate) fn lost(&mut self, link: LinkId) {
        self.new_owners.remove(&link);
        self.in_a_hurry.remove(&link);
    }
}

/// The owner of each partition.
fn owners((links, ownership): Shares) -> Vec<LinkId> {
    (0..).take(ownership.partition_count()).map(|partition| links[ownership.owner(partition)]).collect()
}

/// How many partitions each of these `owners` has.
fn sizes(owners: &[LinkId]) -> BTreeMap<LinkId, usize> {
    let mut sizes = BTreeMap::new();
    owners.chunk_by(LinkId::eq).for_each(|range| *sizes.entry(range[0]).or_default() += range.len());
    sizes
}

fn new_owners(before: Shares, after: Shares) -> BTreeMap<LinkId, NewOwner> {
    let mut new_owners = BTreeMap::<_, NewOwner>::new();
    for (partition, (_, link)) in
        (0..).zip(owners(before).into_iter().zip(owners(after))).filter(|(_, it)| it.0 != it.1)
    {
        let new_owner = || NewOwner { is_newcomer: !before.0.contains(&link), ..NewOwner::default() };
        new_owners.entry(link).or_insert_with(new_owner).gain.push(partition);
    }
    new_owners
}
