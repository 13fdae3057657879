//! Which worker owns each partition, after the workers have changed.
//!
//! With second homes, moves between neighbours cost no fetch, so partitions lie on a [`ring`]. Without them every move is cold,
//! so [`balance`] makes as few as it can.

mod balance;
mod neighbourhoods;
mod ring;
#[cfg(test)]
mod tests;
mod zones;

use std::collections::BTreeMap;

use seamline_core::{Ownership, Partition, WorkerIndex};

use self::zones::Zone;

/// The most even shares that orphans may bring a worker to, as it paces every epoch until the next handover. That allows for the loss
/// of three neighbours. After a larger one, the whole ring is laid out anew.
const MAX_ADOPTIVE_SHARES: usize = 2;

/// The names of some workers, in the order of their indexes, and their partitions.
pub(crate) type Members<'a> = (&'a [&'a str], &'a Ownership);

#[derive(Default)]
pub(crate) struct Placer {
    has_second_homes: bool,
    /// The middle of each worker's latest arc. One that comes back goes there, where its disk cache is still of use.
    anchors: BTreeMap<String, Partition>,
    /// The anchor that each newcomer was last planned at. It has been filling its cache there, so it keeps that place through
    /// other plans and generations. Only a further newcomer, or partitions without an owner, have them all spaced anew.
    planned_anchors: BTreeMap<String, Partition>,
    /// The zone of each worker that has connected. It outlasts the worker, whose second homes follow from it.
    zones: BTreeMap<String, Option<String>>,
}

impl Placer {
    pub(crate) fn new(has_second_homes: bool) -> Self {
        Self { has_second_homes, ..Self::default() }
    }

    /// Notes that a worker has connected.
    pub(crate) fn meet(&mut self, name: &str, zone: Option<String>) {
        self.zones.insert(name.to_owned(), zone);
    }

    /// Notes where these workers are, for when they have been away.
    pub(crate) fn remember(&mut self, members: Members) {
        self.anchors.extend(anchors(members).map(|(name, anchor)| (name.to_owned(), anchor)));
    }

    /// The ownership of a new cluster.
    pub(crate) fn first_ownership(&self, partitions: usize, workers: &[&str]) -> Ownership {
        let zones = self.zones(workers);
        let mut ring = zones::interleave(0..workers.len(), &zones);
        zones::alternate(&mut ring, &zones, |_| true);
        let places = balance::balance(vec![None; partitions], workers.len());
        Ownership::new((0..).take(partitions).map(|partition| ring[places.owner(partition)]).collect())
    }

    /// Shares for the `successors` that are [balanced](Self::is_balanced).
    pub(crate) fn share_evenly(&mut self, before: Members, successors: &[&str]) -> Ownership {
        let (places, ownership) = (places_among(before.0, successors), before.1);
        let owners = Vec::from_iter((0..).take(ownership.partition_count()).map(|it| places[ownership.owner(it)]));
        let unmoved = owners.iter().copied().collect::<Option<_>>().map(Ownership::new);
        if let Some(unmoved) = unmoved.as_ref().filter(|it| self.is_balanced((successors, it))) {
            unmoved.clone()
        } else if self.has_second_homes {
            let anchors = self.plan_anchors(before, &owners, successors);
            let order = ring::order(&owners, &anchors, &self.zones(successors));
            let nearby = unmoved.and_then(|it| neighbourhoods::even_out(&it, &order));
            nearby.unwrap_or_else(|| ring::arrange(&owners, &order))
        } else {
            balance::balance(owners, successors.len())
        }
    }

    /// Where on the ring each of the `successors` goes. `owners` has the one that owns each partition now, if any does.
    fn plan_anchors(&mut self, before: Members, owners: &[Option<WorkerIndex>], successors: &[&str]) -> Vec<Partition> {
        let present = BTreeMap::from_iter(anchors(before));
        let known =
            Vec::from_iter(successors.iter().map(|name| present.get(name).or(self.anchors.get(*name)).copied()));
        let as_planned =
            successors.iter().zip(&known).map(|(name, it)| it.or(self.planned_anchors.get(*name).copied()));
        if let Some(anchors) = as_planned.collect::<Option<_>>().filter(|_| !owners.contains(&None)) {
            return anchors;
        }
        let anchors = ring::anchor_all(owners, known.clone(), &self.zones(successors));
        let newcomers = (0..successors.len()).filter(|&worker| known[worker].is_none());
        self.planned_anchors = newcomers.map(|worker| (successors[worker].to_owned(), anchors[worker])).collect();
        anchors
    }

    /// Shares for the `survivors` in which each has only what it has cached, if there are such.
    pub(crate) fn fail_over(&self, before: Members, survivors: &[&str]) -> Option<Ownership> {
        self.pass_on(before, survivors).and_then(|(ownership, is_warm)| is_warm.then_some(ownership))
    }

    /// Shares for the `survivors` in which they lack only the orphans, whose owners and second homes are both lost. There are none if
    /// somebody would have far more than its due among so many `workers`.
    pub(crate) fn adopt_orphans(&self, before: Members, survivors: &[&str], workers: usize) -> Option<Ownership> {
        let (ownership, _) = self.pass_on(before, survivors)?;
        let most = MAX_ADOPTIVE_SHARES * ownership.partition_count().div_ceil(workers);
        shares((survivors, &ownership)).iter().all(|&share| share <= most).then_some(ownership)
    }

    fn pass_on(&self, before: Members, survivors: &[&str]) -> Option<(Ownership, bool)> {
        let homes = self.second_homes(before)?;
        ring::fail_over((before.1, &homes), &places_among(before.0, survivors))
    }

    /// For each partition, the worker that keeps it cached beside its owner, if the cluster has such.
    pub(crate) fn second_homes(&self, (names, ownership): Members) -> Option<Vec<WorkerIndex>> {
        self.has_second_homes.then(|| ring::second_homes(ownership, &self.zones(names)))
    }

    /// Whether each worker's share is within one partition of its due, or on a large ring [within an eighth](neighbourhoods).
    pub(crate) fn is_balanced(&self, members: Members) -> bool {
        let (partitions, workers) = (members.1.partition_count(), members.0.len());
        let tolerated = neighbourhoods::tolerated(partitions, workers).filter(|_| self.has_second_homes);
        let tolerated = tolerated.unwrap_or(partitions / workers..=partitions.div_ceil(workers));
        shares(members).iter().all(|share| tolerated.contains(share))
    }

    fn zones(&self, names: &[&str]) -> Vec<Zone<'_>> {
        names.iter().map(|name| self.zones.get(*name)?.as_deref()).collect()
    }
}

/// How many partitions each member has.
pub(crate) fn shares((names, ownership): Members) -> Vec<usize> {
    let mut shares = vec![0; names.len()];
    (0..).take(ownership.partition_count()).for_each(|partition| shares[ownership.owner(partition)] += 1);
    shares
}

fn anchors<'a>((names, ownership): Members<'a>) -> impl Iterator<Item = (&'a str, Partition)> {
    let arcs = names.iter().zip(ring::arcs(ownership, names.len()));
    arcs.filter_map(|(name, arc)| Some((*name, *arc.get(arc.len() / 2)?)))
}

fn places_among(members: &[&str], successors: &[&str]) -> Vec<Option<WorkerIndex>> {
    let places = BTreeMap::from_iter(successors.iter().zip(0..));
    members.iter().map(|member| places.get(member).copied()).collect()
}
