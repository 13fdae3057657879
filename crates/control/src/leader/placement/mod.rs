//! Which worker owns each partition, after the workers have changed.
//!
//! With second homes, moves between neighbours cost no fetch, so partitions lie on a [`ring`]. Without them every move is cold,
//! so [`balance`] makes as few as it can.

mod balance;
mod ring;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use seamline_core::{Ownership, Partition, WorkerIndex};

pub(crate) use self::ring::second_homes;

/// The names of some workers, in the order of their indexes, and their partitions.
pub(crate) type Members<'a> = (&'a [&'a str], &'a Ownership);

pub(crate) struct Placer {
    has_second_homes: bool,
    /// The middle of each worker's latest arc. One that comes back goes there, where its disk cache is still of use.
    anchors: BTreeMap<String, Partition>,
}

impl Placer {
    pub(crate) fn new(has_second_homes: bool) -> Self {
        Self { has_second_homes, anchors: BTreeMap::new() }
    }

    /// Notes where these workers are, for when they have been away.
    pub(crate) fn remember(&mut self, members: Members) {
        self.anchors.extend(anchors(members).map(|(name, anchor)| (name.to_owned(), anchor)));
    }

    /// Even shares for the `successors`.
    pub(crate) fn share_evenly(&self, before: Members, successors: &[&str]) -> Ownership {
        let (places, ownership) = (places_among(before.0, successors), before.1);
        let owners = Vec::from_iter((0..).take(ownership.partition_count()).map(|it| places[ownership.owner(it)]));
        let unmoved = owners.iter().copied().collect::<Option<_>>().map(Ownership::new);
        if let Some(unmoved) = unmoved.filter(|it| is_balanced(it, successors.len())) {
            unmoved
        } else if self.has_second_homes {
            let present = BTreeMap::from_iter(anchors(before));
            let anchor = |name: &&str| present.get(name).or(self.anchors.get(*name)).copied();
            ring::arrange(&owners, &Vec::from_iter(successors.iter().map(anchor)))
        } else {
            balance::balance(owners, successors.len())
        }
    }

    /// Shares for the `survivors` in which each has only what it has cached, if there are such.
    pub(crate) fn fail_over(&self, before: Members, survivors: &[&str]) -> Option<Ownership> {
        self.has_second_homes.then(|| ring::fail_over(before.1, &places_among(before.0, survivors))).flatten()
    }
}

/// The ownership of a new cluster.
pub(crate) fn first_ownership(partitions: usize, workers: usize) -> Ownership {
    balance::balance(vec![None; partitions], workers)
}

/// Whether no worker has two partitions more than another.
pub(crate) fn is_balanced(ownership: &Ownership, workers: usize) -> bool {
    let (least, most) = (ownership.partition_count() / workers, ownership.partition_count().div_ceil(workers));
    (0..workers).all(|worker| (least..=most).contains(&ownership.partitions_of(worker).count()))
}

fn anchors<'a>((names, ownership): Members<'a>) -> impl Iterator<Item = (&'a str, Partition)> {
    let arcs = names.iter().zip(ring::arcs(ownership, names.len()));
    arcs.filter_map(|(name, arc)| Some((*name, *arc.get(arc.len() / 2)?)))
}

fn places_among(members: &[&str], successors: &[&str]) -> Vec<Option<WorkerIndex>> {
    members.iter().map(|member| successors.iter().position(|it| it == member)).collect()
}
