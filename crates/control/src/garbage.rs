//! Which objects can be deleted, and when.
//!
//! An object is *condemned* at a commit if neither that commit nor any later one can name it. Only reads of earlier
//! commits may still want it, so it goes once every worker's floor has reached that commit. As this works from a
//! listing of the bucket, it needs no durable state, and finds what failed generations left behind.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use seamline_core::{Commit, Epoch, ObjectName, Upload};

/// The objects that the workers of a commit still want.
#[derive(Debug)]
pub struct Holdings {
    held: BTreeSet<ObjectName>,
    /// For each worker, its first object that is too new to be in `held`.
    next_sequences: Vec<u64>,
}

impl Holdings {
    pub(crate) fn of(uploads: &[Upload]) -> Self {
        Self {
            held: uploads
                .iter()
                .flat_map(|upload| upload.held.iter().copied().chain([upload.manifest.object]))
                .collect(),
            next_sequences: uploads.iter().map(|upload| upload.next_sequence).collect(),
        }
    }
}

/// The condemned objects, each with the epoch that was first seen not to need it.
#[derive(Default)]
pub struct Garbage(BTreeMap<ObjectName, Epoch>);

impl Garbage {
    /// Condemns those of `objects` that are of no use from `commit` on.
    pub fn condemn(&mut self, commit: &Commit, holdings: &Holdings, objects: Vec<ObjectName>) {
        for object in objects {
            let accounted_for = match object.generation.cmp(&commit.generation) {
                Ordering::Less => true,
                Ordering::Greater => false,
                // A catalog's sequence number is its epoch.
                Ordering::Equal if object.writer == ObjectName::COORDINATOR => object.sequence < commit.epoch.0,
                Ordering::Equal => {
                    holdings.next_sequences.get(object.writer as usize).is_some_and(|&next| object.sequence < next)
                }
            };
            if accounted_for && object != commit.catalog.object && !holdings.held.contains(&object) {
                self.0.entry(object).or_insert(commit.epoch);
            }
        }
    }

    /// Gives up the objects that no read at `floor` or later needs.
    pub fn take(&mut self, floor: Epoch) -> Vec<ObjectName> {
        self.0.extract_if(.., |_, condemned| *condemned <= floor).map(|(object, _)| object).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use seamline_core::{Extent, Generation, Ownership};

    use super::*;

    fn names(list: &str) -> Vec<ObjectName> {
        list.replace('c', &ObjectName::COORDINATOR.to_string()).split(' ').map(|name| name.parse().unwrap()).collect()
    }

    #[test]
    fn only_what_is_accounted_for_and_unwanted_goes_and_not_before_reads_have_moved_on() {
        let extent = |name| Extent { object: names(name)[0], offset: 0, len: 0, checksum: 0 };
        let upload =
            Upload { manifest: extent("2-0-4"), failing: vec![], held: names("1-1-0 2-0-1"), next_sequence: 5 };
        let commit = Commit {
            generation: Generation(2),
            epoch: Epoch(30),
            catalog: extent("2-c-20"),
            ownership: Ownership::default(),
            members: Vec::new(),
            barrier_at: SystemTime::UNIX_EPOCH,
            scanned: BTreeMap::new(),
        };
        let (wanted, too_new) = (names("1-1-0 2-0-1 2-0-4 2-c-20"), names("2-0-5 2-c-31 3-0-0"));
        let useless = names("1-1-99 1-c-40 2-0-0 2-c-10");

        let mut garbage = Garbage::default();
        garbage.condemn(&commit, &Holdings::of(&[upload]), [wanted, too_new, useless.clone()].concat());
        assert_eq!(garbage.take(Epoch(29)), []);
        assert_eq!(garbage.take(Epoch(30)), useless);
        assert_eq!(garbage.take(Epoch(99)), []);
    }
}
