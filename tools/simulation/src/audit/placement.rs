//! Where partitions and their second homes lie, by what the workers were told.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::{Commit, Generation, Partition};

use crate::names::Name;

#[derive(Default)]
pub struct Placement {
    /// Empty unless the workers have zones.
    pub zones: BTreeMap<Name, u8>,
    /// Whether partitions may go only to their second homes, for now.
    pub expects_warm_moves: bool,
    second_homes: BTreeMap<(Generation, Partition), Name>,
    /// The last generation that each worker was a member of, whether or not that has committed.
    pub last_generations: BTreeMap<Name, Generation>,
}

impl Placement {
    pub fn second_home_named(&mut self, worker: Name, generation: Generation, partitions: &[Partition]) {
        self.last_generations.insert(worker, generation);
        for &partition in partitions {
            assert_eq!(self.second_homes.insert((generation, partition), worker), None, "another second home");
        }
    }

    /// A member hears of its second homes before its first barrier, so by a generation's first commit all are known.
    pub(super) fn check(&self, last: Option<&Commit>, commit: &Commit) {
        let zones = BTreeSet::from_iter(commit.members.iter().filter_map(|member| self.zones.get(&*member.name)));
        for partition in (0..).take(commit.ownership.partition_count()) {
            let owner_in = |commit: &Commit| commit.members[commit.ownership.owner(partition)].name.clone();
            let home_in = |commit: &Commit| self.second_homes.get(&(commit.generation, partition)).copied();
            let (owner, home) = (owner_in(commit), home_in(commit));
            assert_eq!(home.is_some(), commit.members.len() > 1, "whether partition {partition} has a second home");
            if let Some(home) = home.filter(|_| zones.len() > 1) {
                assert!(self.zones[home] != self.zones[&*owner], "{home} is a second home in the zone of {owner}");
            }
            if let Some(last) = last.filter(|last| self.expects_warm_moves && owner_in(last) != owner) {
                assert!(home_in(last) == Some(&owner), "{owner} gains partition {partition}, which it hasn't cached");
            }
        }
    }
}

/// Whether no member has over one partition more than another.
pub fn has_even_shares(commit: &Commit) -> bool {
    let shares = || (0..commit.members.len()).map(|worker| commit.ownership.partitions_of(worker).count());
    shares().max() <= shares().min().map(|least| least + 1)
}
