//! Where a sink's rows wait until they are sorted: in a hash table while that adds them up, and else in a radix partitioner.

use std::mem::take;

use seamline_core::Changes;
use seamline_store::{Combiner, Layout, RadixPartitioner, Sorted};
use std::sync::Arc;

use crate::Tuning;

/// A hash table isn't worth setting up for fewer rows than a full sort's over this.
const FEWEST_TO_COMBINE: usize = 256;
/// Rows go to a partitioner once they are a full sort's over this, while they are still in the CPU's cache.
const FEWEST_TO_DEAL: usize = 16;
/// A hash table may hold this many batches' bytes.
const COMBINED_BATCHES: usize = 8;
/// Hashing stops if the groups seem to be more than this many sorts' rows, as the table would then miss the CPU's cache.
const MAX_GROUP_SORTS: usize = 8;

/// A sink's rows that are not yet sorted.
pub(super) struct Buffer<'a> {
    layout: &'a Arc<Layout>,
    tuning: &'a Tuning,
    partition_count: usize,
    waiting: Vec<Changes>,
    waiting_rows: usize,
    waiting_bytes: usize,
    hashing: Hashing,
    /// Where rows go next, once there are too many for one sort.
    partitioner: Option<RadixPartitioner>,
}

enum Hashing {
    Untried,
    /// With the rows that were added since its gain was last judged, and the groups that it had then.
    On {
        combiner: Box<Combiner>,
        added: usize,
        groups_before: usize,
    },
    Off,
}

impl<'a> Buffer<'a> {
    pub fn new(layout: &'a Arc<Layout>, tuning: &'a Tuning, partition_count: usize) -> Self {
        let (waiting, waiting_rows, waiting_bytes, partitioner) = Default::default();
        Self {
            layout,
            tuning,
            partition_count,
            waiting,
            waiting_rows,
            waiting_bytes,
            hashing: Hashing::Untried,
            partitioner,
        }
    }

    /// About how many bytes it holds.
    pub fn bytes(&self) -> usize {
        let hashed = if let Hashing::On { combiner, .. } = &self.hashing { combiner.bytes() } else { 0 };
        self.waiting_bytes + hashed + self.partitioner.as_ref().map_or(0, RadixPartitioner::bytes)
    }

    /// Whether it takes dictionary-encoded strings as they are, and copies only those of new groups.
    pub fn is_hashing(&self) -> bool {
        matches!(self.hashing, Hashing::On { .. })
    }

    /// Adds rows, and returns the sorted batches that they have filled.
    pub fn add(&mut self, changes: &Changes) -> Vec<Sorted> {
        let Tuning { sort_rows, batch_bytes, step_rows, .. } = *self.tuning;
        let Hashing::On { combiner, added, groups_before } = &mut self.hashing else {
            self.wait(changes.clone().decoded());
            if matches!(self.hashing, Hashing::Untried) && self.waiting_rows > sort_rows / FEWEST_TO_COMBINE {
                self.start_hashing();
            }
            let max_rows = if self.partitioner.is_some() && matches!(self.hashing, Hashing::Off) {
                sort_rows / FEWEST_TO_DEAL
            } else {
                sort_rows
            };
            let is_full = self.waiting_rows >= max_rows || self.waiting_bytes >= batch_bytes;
            return if is_full { self.sort() } else { Vec::new() };
        };
        combiner.add(changes);
        *added += changes.len();
        let is_full = combiner.rows() >= step_rows || combiner.bytes() >= COMBINED_BATCHES * batch_bytes;
        let mut pays = true;
        if *added >= sort_rows {
            let (rows, before) = (take(added), std::mem::replace(groups_before, combiner.rows()));
            let repeats = rows - (combiner.rows() - before);
            // If keys were uniform, `repeats / rows` would be the fraction of all groups that the table had meanwhile.
            pays =
                2 * repeats >= rows || before.midpoint(combiner.rows()) * rows < repeats * MAX_GROUP_SORTS * sort_rows;
        }
        if pays && !is_full {
            return Vec::new();
        }
        self.stop_hashing(if pays { Hashing::Untried } else { Hashing::Off });
        self.sort()
    }

    /// Sorts all that it holds.
    pub fn finish(mut self) -> impl Iterator<Item = Sorted> {
        self.stop_hashing(Hashing::Off);
        self.sort().into_iter().chain(self.partitioner.into_iter().flat_map(RadixPartitioner::finish))
    }

    fn wait(&mut self, changes: Changes) {
        (self.waiting_rows, self.waiting_bytes) =
            (self.waiting_rows + changes.len(), self.waiting_bytes + changes.bytes());
        self.waiting.push(changes);
    }

    fn take_waiting(&mut self) -> Vec<Changes> {
        (self.waiting_rows, self.waiting_bytes) = (0, 0);
        take(&mut self.waiting)
    }

    fn start_hashing(&mut self) {
        self.hashing = Combiner::new(self.layout).map_or(Hashing::Off, |mut combiner| {
            let added = self.waiting_rows;
            self.take_waiting().iter().for_each(|changes| combiner.add(changes));
            Hashing::On { combiner: Box::new(combiner), added, groups_before: 0 }
        });
    }

    fn stop_hashing(&mut self, next: Hashing) {
        if let Hashing::On { combiner, .. } = std::mem::replace(&mut self.hashing, next) {
            self.wait(combiner.finish());
        }
    }

    fn sort(&mut self) -> Vec<Sorted> {
        let (Tuning { sort_rows, batch_bytes, .. }, rows) = (*self.tuning, self.waiting_rows);
        let parts = self.take_waiting();
        if rows == 0 {
            return Vec::new();
        } else if rows < sort_rows && self.partitioner.is_none() {
            return vec![Sorted::new(self.layout, &Changes::concat(&parts), self.partition_count)];
        }
        let new = || RadixPartitioner::new(self.layout.clone(), self.partition_count, sort_rows, batch_bytes);
        self.partitioner.get_or_insert_with(new).add(&Changes::concat(&parts))
    }
}
