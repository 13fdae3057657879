//! A flow's scan positions in all of one worker's partitions.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use seamline_core::{Epoch, Partition};
use seamline_store::Key;
use serde::{Deserialize, Serialize};

use super::chunked_catch_up::Cursor;

/// How far a flow has come in one partition. It belongs to the partition, and moves with it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// From the position to the end.
    pub uncovered: Range<Key>,
    /// V.
    pub epoch: Epoch,
    /// If a chunked catch-up is under way: the later epoch that the rows before its cursor are as of. Few partitions
    /// have one, and unboxed it would double the size of all.
    pub chunked_catch_up: Option<(Epoch, Box<Cursor>)>,
    pub rows_scanned: u64,
}

impl Progress {
    /// That of a flow that has yet to attach, and so has no end.
    pub fn unstarted(partition: Partition) -> Self {
        Self {
            uncovered: Key::start_of(partition)..Key::start_of(partition + 1),
            epoch: Epoch::default(),
            chunked_catch_up: None,
            rows_scanned: 0,
        }
    }

    /// The same, so many partitions further on. They wrap around.
    fn shifted(&self, by: Partition) -> Self {
        let shift = |key: &Key| key.in_partition(key.partition().wrapping_add(by));
        let chunked_catch_up = self.chunked_catch_up.as_ref().map(|(goal, cursor)| {
            let within = cursor.within.as_ref().map(|(row_end, partner)| (shift(row_end), shift(partner)));
            (*goal, Box::new(Cursor { position: shift(&cursor.position), within }))
        });
        Self { uncovered: shift(&self.uncovered.start)..shift(&self.uncovered.end), chunked_catch_up, ..*self }
    }
}

/// A [`Progress`] whose keys count from the start of its partition, so that it can be that of any number of them.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct RelativeProgress(Progress);

impl RelativeProgress {
    fn new(partition: Partition, progress: &Progress) -> Self {
        Self(progress.shifted(partition.wrapping_neg()))
    }

    /// What it is in one of its partitions.
    pub fn at(&self, partition: Partition) -> Progress {
        self.0.shifted(partition)
    }

    /// V.
    pub fn epoch(&self) -> Epoch {
        self.0.epoch
    }

    pub fn has_uncovered(&self) -> bool {
        !self.0.uncovered.is_empty()
    }

    pub fn is_in_chunked_catch_up(&self) -> bool {
        self.0.chunked_catch_up.is_some()
    }
}

/// Each holds from its partition until the next one's, and differs from that.
pub(crate) type Ranges = BTreeMap<Partition, RelativeProgress>;

/// The [`Progress`] in each partition, run-length encoded, with a summary. Every epoch copies these and asks about them for
/// each flow of each unfinished view, so neither takes time in proportion to the partitions. Those of a view that trails are
/// nearly all alike, so they take no memory in proportion to them either.
#[derive(Clone, Default)]
pub(crate) struct ScanPositions {
    /// In order.
    partitions: Arc<[Partition]>,
    ranges: Arc<Ranges>,
    summary: Summary,
}

/// What holds of all partitions together.
#[derive(Clone, Copy, Default)]
pub(crate) struct Summary {
    /// Whether any has rows left to scan.
    pub has_uncovered: bool,
    /// Whether any is in a chunked catch-up.
    pub is_in_chunked_catch_up: bool,
    /// The lowest V, if there are any partitions.
    pub epoch: Option<Epoch>,
    pub rows_scanned: u64,
}

impl ScanPositions {
    /// From each partition's, in order.
    pub fn new(by_partition: impl IntoIterator<Item = (Partition, Progress)>) -> Self {
        let (mut partitions, mut ranges) = (Vec::new(), Ranges::new());
        for (partition, progress) in by_partition {
            let progress = RelativeProgress::new(partition, &progress);
            if ranges.values().next_back() != Some(&progress) {
                ranges.insert(partition, progress);
            }
            partitions.push(partition);
        }
        Self::from_ranges(partitions.into(), ranges)
    }

    /// The reverse of [`Self::partitions`] and [`Self::ranges`].
    pub fn from_ranges(partitions: Arc<[Partition]>, ranges: Ranges) -> Self {
        assert_eq!(partitions.first(), ranges.keys().next(), "a partition has no scan position");
        let mut positions = Self { partitions, ranges: Arc::new(ranges), summary: Summary::default() };
        positions.summarize();
        positions
    }

    /// Its ranges as they would be with no rows scanned, and each partition's rows unless there are none. Those counts are all
    /// that tells most partitions apart, so this form is far smaller.
    pub fn split_counts(&self) -> (Ranges, Vec<u64>) {
        let (mut ranges, mut last) = (Ranges::new(), None);
        for (&partition, RelativeProgress(progress)) in self.ranges.iter() {
            let uncounted = (&progress.uncovered, progress.epoch, &progress.chunked_catch_up);
            if last.replace(uncounted) != Some(uncounted) {
                ranges.insert(partition, RelativeProgress(Progress { rows_scanned: 0, ..progress.clone() }));
            }
        }
        let counts = self.iter().take_while(|_| self.summary.rows_scanned > 0).map(|(_, it)| it.0.rows_scanned);
        (ranges, counts.collect())
    }

    /// The reverse of [`Self::split_counts`].
    pub fn with_counts(self, counts: &[u64]) -> Self {
        let counted =
            |((at, it), &rows_scanned): ((_, &RelativeProgress), _)| (at, Progress { rows_scanned, ..it.at(at) });
        if counts.is_empty() { self } else { Self::new(self.iter().zip(counts).map(counted)) }
    }

    /// Those of a flow that has seen all of its input, as of `epoch`.
    pub fn covering(epoch: Epoch, partitions: &[Partition]) -> Self {
        let nothing = Key::start_of(0)..Key::start_of(0);
        let progress =
            RelativeProgress(Progress { uncovered: nothing, epoch, chunked_catch_up: None, rows_scanned: 0 });
        Self::from_ranges(partitions.into(), partitions.first().map(|&first| (first, progress)).into_iter().collect())
    }

    pub fn summary(&self) -> Summary {
        self.summary
    }

    pub fn partitions(&self) -> &[Partition] {
        &self.partitions
    }

    pub fn ranges(&self) -> &Ranges {
        &self.ranges
    }

    /// Each partition's, in order.
    pub fn iter(&self) -> impl Iterator<Item = (Partition, &RelativeProgress)> {
        let (mut ranges, mut current) = (self.ranges.iter().peekable(), None);
        self.partitions.iter().map(move |partition| {
            current = ranges.next_if(|(first, _)| *first == partition).or(current);
            (*partition, current.expect("the first partition starts a range").1)
        })
    }

    /// That of one of its partitions.
    pub fn get(&self, partition: Partition) -> &RelativeProgress {
        self.ranges.range(..=partition).next_back().expect("a partition of this worker").1
    }

    /// Changes this copy alone.
    pub fn update(&mut self, change: impl FnOnce(&mut Update)) {
        change(&mut Update(self));
        self.summarize();
    }

    fn summarize(&mut self) {
        let all = || self.ranges.values();
        self.summary = Summary {
            has_uncovered: all().any(RelativeProgress::has_uncovered),
            is_in_chunked_catch_up: all().any(RelativeProgress::is_in_chunked_catch_up),
            epoch: all().map(RelativeProgress::epoch).min(),
            rows_scanned: self.iter().map(|(_, it)| it.0.rows_scanned).sum(),
        };
    }
}

/// Scan positions while they are being changed, and their summary is out of date.
pub(crate) struct Update<'a>(&'a mut ScanPositions);

impl Update<'_> {
    pub fn get(&self, partition: Partition) -> Progress {
        self.0.get(partition).at(partition)
    }

    pub fn set(&mut self, partition: Partition, progress: &Progress) {
        let (positions, progress) = (&mut *self.0, RelativeProgress::new(partition, progress));
        let place = positions.partitions.binary_search(&partition).expect("a partition of this worker");
        let next = positions.partitions.get(place + 1).map(|&next| (next, positions.get(next).clone()));
        let ranges = Arc::make_mut(&mut positions.ranges);
        for (partition, progress) in [(partition, progress)].into_iter().chain(next) {
            if ranges.range(..partition).next_back().is_some_and(|(_, before)| *before == progress) {
                ranges.remove(&partition);
            } else {
                ranges.insert(partition, progress);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_that_are_alike_share_a_range_and_each_keeps_its_own_position() {
        let progress = |partition: Partition, kind: u64| Progress {
            epoch: Epoch(kind % 2),
            chunked_catch_up: (kind == 2).then(|| (Epoch(9), Box::new(Cursor::start_of(partition)))),
            ..Progress::unstarted(partition)
        };
        let mut kinds = BTreeMap::from([3, 4, 9, 300, 32767].map(|partition| (partition, 0)));
        let mut positions = ScanPositions::new(kinds.keys().map(|&it| (it, progress(it, 0))));
        for step in 0..500u64 {
            let drawn = step.wrapping_mul(0x9e37_79b9_7f4a_7c15).swap_bytes() >> 8;
            let (partition, kind) = (positions.partitions()[drawn as usize % 5], drawn / 5 % 3);
            positions.update(|all| all.set(partition, &progress(partition, kind)));
            kinds.insert(partition, kind);
            let expected = kinds.iter().map(|(&it, &kind)| progress(it, kind));
            assert!(positions.iter().map(|(it, progress)| progress.at(it)).eq(expected));
            assert_eq!(positions.ranges().len(), Vec::from_iter(kinds.values()).chunk_by(|a, b| a == b).count());
        }
    }
}
