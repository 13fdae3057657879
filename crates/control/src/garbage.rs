//! Which objects can be deleted, and when.
//!
//! An object is *condemned* at a commit if neither that commit nor any later one can name it. Only a read of an earlier
//! commit may still want it, and only if the object was written before that commit. So an open transaction keeps what
//! existed when it began, and nothing that came and went since.
//!
//! Any name may be put up for judgement. Those that workers have [released](Holdings::released_since) take no request to find. A
//! listing of the bucket has the rest, such as what failed generations left behind, so there is no durable state.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use seamline_core::{Commit, Epoch, Extent, Generation, ObjectName, Upload};
use serde::{Deserialize, Serialize};

/// The objects that the workers of a commit still want, as each has said. Only the collector looks into them.
#[derive(Debug)]
pub struct Holdings(pub(crate) Vec<Upload>);

impl Holdings {
    /// See [`Upload::changelog_segments`].
    pub fn changelog_segments(&self) -> BTreeSet<Extent> {
        self.0.iter().flat_map(|upload| &upload.changelog_segments).copied().collect()
    }

    /// All names that the workers have given out in their `generation`.
    pub fn given_out(&self, generation: Generation) -> impl Iterator<Item = ObjectName> {
        self.0.iter().zip(0..).flat_map(move |(upload, writer)| {
            (0..upload.next_sequence).map(move |sequence| ObjectName::new(generation, writer, sequence))
        })
    }

    /// The names that the workers held at an `earlier` commit of the same generation, or have given out since, and hold no more.
    pub fn released_since(&self, earlier: &Self, generation: Generation) -> Vec<ObjectName> {
        let mut released = Vec::new();
        for ((now, then), writer) in self.0.iter().zip(&earlier.0).zip(0..) {
            let new =
                (then.next_sequence..now.next_sequence).map(|sequence| ObjectName::new(generation, writer, sequence));
            let held = BTreeSet::from_iter(&now.held);
            released.extend(then.held.iter().copied().chain(new).filter(|object| !held.contains(object)));
        }
        released
    }
}

/// The newest objects that a commit can name. It follows from the commit's record, so any leader can judge by it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Horizon {
    epoch: Epoch,
    generation: Generation,
    /// For each worker, the sequence number of its manifest, which was named after all that it lists.
    manifests: Vec<u64>,
}

impl Horizon {
    /// That of `commit`.
    pub fn of(commit: &Commit) -> Self {
        let manifests = commit.members.iter().map(|member| member.manifest.object.sequence).collect();
        Self { epoch: commit.epoch, generation: commit.generation, manifests }
    }

    fn includes(&self, object: ObjectName) -> bool {
        let newest = self.manifests.get(object.writer as usize).copied().unwrap_or(self.epoch.0);
        (object.generation, object.sequence) <= (self.generation, newest)
    }
}

/// The commits that some workers are reading, or may yet read. By default, that is all of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reads {
    /// Any from this epoch on.
    pub floor: Epoch,
    /// And these.
    pub pinned: BTreeSet<Horizon>,
}

impl Reads {
    /// Those of `commit` and of any earlier one.
    pub(crate) fn through(commit: &Commit) -> Self {
        Self { floor: Epoch(u64::MAX), pinned: [Horizon::of(commit)].into() }
    }

    pub(crate) fn and(mut self, others: Self) -> Self {
        self.pinned.extend(others.pinned);
        Self { floor: self.floor.min(others.floor), ..self }
    }

    fn may_need(&self, object: ObjectName, condemned: Epoch) -> bool {
        self.floor < condemned || self.pinned.iter().any(|pinned| pinned.epoch < condemned && pinned.includes(object))
    }
}

/// The condemned objects, each with the epoch that was first seen not to need it.
#[derive(Default)]
pub struct Garbage(BTreeMap<ObjectName, Epoch>);

impl Garbage {
    /// Condemns those of `objects` that are of no use from `commit` on. Those of its changelog segments must have been left out.
    /// All that is within the horizons of its `earlier` commits, for the views that trail, is still of use.
    pub fn condemn(&mut self, commit: &Commit, earlier: &[Horizon], holdings: &Holdings, objects: Vec<ObjectName>) {
        let records = Vec::from_iter(commit.trailing.records());
        let manifests = holdings.0.iter().map(|upload| &upload.manifest);
        let named = manifests.chain(&commit.catalog).chain(&records).map(|extent| &extent.object);
        let wanted: BTreeSet<_> = holdings.0.iter().flat_map(|upload| &upload.held).chain(named).collect();
        for object in objects.into_iter().filter(|&object| !earlier.iter().any(|it| it.includes(object))) {
            let accounted_for = match object.generation.cmp(&commit.generation) {
                Ordering::Less => true,
                Ordering::Greater => false,
                // The sequence number of a catalog or a record is the epoch that first named it.
                Ordering::Equal if object.is_leaders() => object.sequence < commit.epoch.0,
                Ordering::Equal => {
                    holdings.0.get(object.writer as usize).is_some_and(|upload| object.sequence < upload.next_sequence)
                }
            };
            if accounted_for && !wanted.contains(&object) {
                self.0.entry(object).or_insert(commit.epoch);
            }
        }
    }

    /// Condemns those of `objects` that the generations before a leader's `claim` have left, but for those that are `named` by
    /// the last `commit` of those.
    pub fn condemn_inherited(
        &mut self,
        commit: &Commit,
        claim: Generation,
        named: &BTreeSet<ObjectName>,
        objects: Vec<ObjectName>,
    ) {
        let left = objects.into_iter().filter(|object| object.generation < claim && !named.contains(object));
        self.0.extend(left.map(|object| (object, commit.epoch)));
    }

    /// All condemned objects, whether or not a read needs them.
    pub fn names(&self) -> Vec<ObjectName> {
        self.0.keys().copied().collect()
    }

    /// Gives up the objects that none of the `reads` needs.
    pub fn take(&mut self, reads: &Reads) -> Vec<ObjectName> {
        let unneeded = self.0.extract_if(.., |object, condemned| !reads.may_need(*object, *condemned));
        unneeded.map(|(object, _)| object).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use seamline_core::Ownership;

    use super::*;

    fn names(list: &str) -> Vec<ObjectName> {
        list.replace('c', &ObjectName::COORDINATOR.to_string()).split(' ').map(|name| name.parse().unwrap()).collect()
    }

    fn from(floor: u64) -> Reads {
        Reads { floor: Epoch(floor), pinned: BTreeSet::new() }
    }

    #[test]
    fn a_pinned_commit_keeps_only_what_was_written_before_it_and_condemned_after() {
        let (kept, born_later) = (names("1-0-99 2-0-4 2-1-7 2-c-30"), names("2-0-5 2-1-8 2-c-31 3-0-0"));
        let mut garbage = Garbage(kept.iter().chain(&born_later).map(|&object| (object, Epoch(50))).collect());
        garbage.0.insert(names("3-1-0")[0], Epoch(61));
        garbage.0.insert(names("1-1-0")[0], Epoch(30));

        let pinned = [Horizon { epoch: Epoch(30), generation: Generation(2), manifests: vec![4, 7] }].into();
        assert_eq!(
            garbage.take(&from(60).and(Reads { floor: Epoch(70), pinned })),
            [names("1-1-0"), born_later].concat()
        );
        assert_eq!(garbage.take(&from(60)), kept);
    }

    #[test]
    fn released_objects_include_those_that_came_and_went_between_two_commits() {
        let holdings = |held, next_sequence| {
            let (held, (failing, changelog_segments, stored, took)) = (names(held), Default::default());
            let manifest = Extent { object: held[0], offset: 0, len: 0, checksum: 0 };
            Holdings(vec![Upload { manifest, failing, held, changelog_segments, stored, next_sequence, took }])
        };
        let (earlier, later) = (holdings("1-1-0 1-1-1 2-0-1", 3), holdings("1-1-1 2-0-4", 6));
        assert_eq!(later.released_since(&earlier, Generation(2)), names("1-1-0 2-0-1 2-0-3 2-0-5"));
    }

    #[test]
    fn only_what_is_accounted_for_and_unwanted_goes_and_not_before_reads_have_moved_on() {
        let extent = |name| Extent { object: names(name)[0], offset: 0, len: 0, checksum: 0 };
        let upload = Upload {
            manifest: extent("2-0-4"),
            failing: vec![],
            held: names("1-1-0 2-0-1"),
            changelog_segments: vec![],
            stored: vec![],
            next_sequence: 5,
            took: Default::default(),
        };
        let commit = Commit {
            generation: Generation(2),
            epoch: Epoch(30),
            lineage: Default::default(),
            catalog: vec![extent("2-c-15"), extent("2-c-20")],
            ownership: Ownership::default(),
            members: Vec::new(),
            barrier_at: SystemTime::UNIX_EPOCH,
            uptime: Default::default(),
            confirmed_time: SystemTime::UNIX_EPOCH,
            retention_clock: None,
            machine_uptime: None,
            scanned: BTreeMap::new(),
            trailing: Default::default(),
            once_readable: Default::default(),
            largest_workers: Default::default(),
            smallest_workers: None,
        };
        let (wanted, too_new) = (names("1-1-0 2-0-1 2-0-4 2-c-15 2-c-20"), names("2-0-5 2-c-31 3-0-0"));
        let useless = names("1-1-99 1-c-40 2-0-0 2-c-10");

        let mut garbage = Garbage::default();
        garbage.condemn(&commit, &[], &Holdings(vec![upload]), [wanted, too_new, useless.clone()].concat());
        assert_eq!(garbage.take(&from(29)), []);
        assert_eq!(garbage.take(&from(30)), useless);
        assert_eq!(garbage.take(&from(99)), []);
    }
}
