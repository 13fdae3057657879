//! Which worker owns each partition, after the workers have changed.
//!
//! With second homes, moves between neighbours cost no fetch, so partitions lie on a [`ring`]. Without them every move is cold,
//! so [`balance`] makes as few as it can.

mod balance;
mod ring;
#[cfg(test)]
mod tests;
mod zones;

use std::collections::BTreeMap;

use seamline_core::{Ownership, Partition, WorkerIndex};

use self::zones::Zone;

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

    /// Even shares for the `successors`.
    pub(crate) fn share_evenly(&mut self, before: Members, successors: &[&str]) -> Ownership {
        let (places, ownership) = (places_among(before.0, successors), before.1);
        let owners = Vec::from_iter((0..).take(ownership.partition_count()).map(|it| places[ownership.owner(it)]));
        let unmoved = owners.iter().copied().collect::<Option<_>>().map(Ownership::new);
        if let Some(unmoved) = unmoved.filter(|it| is_balanced((successors, it))) {
            unmoved
        } else if self.has_second_homes {
            let anchors = self.plan_anchors(before, &owners, successors);
            let order = ring::order(&owners, &anchors, &self.zones(successors));
            ring::arrange(&owners, &order)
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
        let homes = self.second_homes(before)?;
        ring::fail_over((before.1, &homes), &places_among(before.0, survivors))
    }

    /// For each partition, the worker that keeps it cached beside its owner, if the cluster has such.
    pub(crate) fn second_homes(&self, (names, ownership): Members) -> Option<Vec<WorkerIndex>> {
        self.has_second_homes.then(|| ring::second_homes(ownership, &self.zones(names)))
    }

    fn zones(&self, names: &[&str]) -> Vec<Zone<'_>> {
        names.iter().map(|name| self.zones.get(*name)?.as_deref()).collect()
    }
}

/// Whether each worker's share is within one partition of an even one.
pub(crate) fn is_balanced(members: Members) -> bool {
    let even = members.1.partition_count() as f64 / members.0.len() as f64;
    shares(members).into_iter().all(|share| (share as f64 - even).abs() < 1.0)
}

/// How many partitions each member has.
fn shares((names, ownership): Members) -> Vec<usize> {
    let mut shares = vec![0; names.len()];
    (0..).take(ownership.partition_count()).for_each(|partition| shares[ownership.owner(partition)] += 1);
    shares
}

fn anchors<'a>((names, ownership): Members<'a>) -> impl Iterator<Item = (&'a str, Partition)> {
    let arcs = names.iter().zip(ring::arcs(ownership, names.len()));
    arcs.filter_map(|(name, arc)| Some((*name, *arc.get(arc.len() / 2)?)))
}

fn places_among(members: &[&str], successors: &[&str]) -> Vec<Option<WorkerIndex>> {
    members.iter().map(|member| successors.iter().position(|it| it == member)).collect()
}
