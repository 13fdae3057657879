//! Knows a process's *first reads*: those by which its epochs' lookups first get a part of an object that another process has written.
//!
//! They are the price of a move or a restart, and say nothing of what views and rows will cost. Each part has only one, so work that
//! reads the same parts again and again pays for that. So does a view's scan, as one change can set off a scan of any length.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use seamline_core::{Extent, Generation, ObjectName, WorkerIndex};

use crate::bucket::Timing;

/// Parts that begin within so many bytes count as one. The bits for 100 GB of inherited objects then take 12 MB.
const GRAIN_BYTES: u64 = 1 << 10;

#[derive(Default)]
pub(super) struct Inherited {
    /// The generations that this process has been a member of, each with its index there.
    memberships: Mutex<BTreeMap<Generation, WorkerIndex>>,
    /// For each inherited object, a bit for each part that has been read.
    read: Mutex<BTreeMap<ObjectName, Vec<u64>>>,
    pub first_reads: Timing,
}

impl Inherited {
    pub fn note_membership(&self, generation: Generation, worker: WorkerIndex) {
        self.memberships.lock().insert(generation, worker);
    }

    /// Whether another process has written this object, before the present generation.
    fn has(&self, ObjectName { generation, writer, .. }: ObjectName) -> bool {
        let memberships = self.memberships.lock();
        memberships.last_key_value().is_some_and(|(present, _)| generation < *present)
            && memberships.get(&generation) != Some(&(writer as WorkerIndex))
    }

    /// Notes a read of some `parts`, and returns whether it is the first of any.
    pub fn note_read(&self, parts: impl Iterator<Item = Extent>) -> bool {
        let (mut read, mut is_first) = (self.read.lock(), false);
        for part in parts.filter(|part| self.has(part.object)) {
            let (words, grain) = (read.entry(part.object).or_default(), part.offset / GRAIN_BYTES);
            let (word, bit) = ((grain / 64) as usize, 1 << (grain % 64));
            words.resize(words.len().max(word + 1), 0);
            is_first |= words[word] & bit == 0;
            words[word] |= bit;
        }
        is_first
    }

    /// Forgets the objects that are no longer `needed`.
    pub fn sweep(&self, needed: &BTreeSet<ObjectName>) {
        self.read.lock().retain(|object, _| needed.contains(object));
    }
}
