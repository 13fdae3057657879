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

/// A [`Progress`] whose keys count from the start of its partition, and which counts no rows, so that it can be that of any
/// number of them.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct RelativeProgress(Progress);

impl RelativeProgress {
    fn new(partition: Partition, progress: &Progress) -> Self {
        Self(Progress { rows_scanned: 0, ..progress.shifted(partition.wrapping_neg()) })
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
/// nearly all alike, so they take no memory in proportion to them either. Those of a new view take a count for each.
#[derive(Clone, Default)]
pub(crate) struct ScanPositions {
    /// In order.
    partitions: Arc<[Partition]>,
    ranges: Arc<Ranges>,
    /// The rows scanned in each partition, or nothing while there are none. Within the ranges, these would make all partitions differ.
    counts: Arc<Vec<u64>>,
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
        let (mut partitions, mut ranges, mut counts) = (Vec::new(), Ranges::new(), Vec::new());
        for (partition, progress) in by_partition {
            counts.push(progress.rows_scanned);
            let progress = RelativeProgress::new(partition, &progress);
            if ranges.values().next_back() != Some(&progress) {
                ranges.insert(partition, progress);
            }
            partitions.push(partition);
        }
        Self::from_parts(
            partitions.into(),
            ranges,
            if counts.iter().any(|&rows| rows > 0) { counts } else { Vec::new() },
        )
    }

    /// The reverse of [`Self::partitions`], [`Self::ranges`] and [`Self::counts`]. Before format 26, the counts were within the ranges.
    pub fn from_stored(partitions: Arc<[Partition]>, ranges: Ranges, counts: Vec<u64>) -> Self {
        Self::new(Self::from_parts(partitions, ranges, counts).counted())
    }

    fn from_parts(partitions: Arc<[Partition]>, ranges: Ranges, counts: Vec<u64>) -> Self {
        assert_eq!(partitions.first(), ranges.keys().next(), "a partition has no scan position");
        let mut positions =
            Self { partitions, ranges: ranges.into(), counts: counts.into(), summary: Summary::default() };
        positions.summarize();
        positions
    }

    /// Those of a flow that has seen all of its input, as of `epoch`.
    pub fn covering(epoch: Epoch, partitions: &[Partition]) -> Self {
        let nothing = Key::start_of(0)..Key::start_of(0);
        let progress =
            RelativeProgress(Progress { uncovered: nothing, epoch, chunked_catch_up: None, rows_scanned: 0 });
        Self::from_parts(
            partitions.into(),
            partitions.first().map(|&first| (first, progress)).into_iter().collect(),
            Vec::new(),
        )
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

    pub fn counts(&self) -> &[u64] {
        &self.counts
    }

    /// Each partition's, in order, with its rows.
    pub fn counted(&self) -> impl Iterator<Item = (Partition, Progress)> {
        self.partitions.iter().enumerate().map(|(place, &partition)| (partition, self.counted_at(place)))
    }

    fn counted_at(&self, place: usize) -> Progress {
        let progress = self.get(self.partitions[place]).at(self.partitions[place]);
        Progress { rows_scanned: self.counts.get(place).copied().unwrap_or(progress.rows_scanned), ..progress }
    }

    fn place_of(&self, partition: Partition) -> usize {
        self.partitions.binary_search(&partition).expect("a partition of this worker")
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
            rows_scanned: self.counts.iter().sum(),
        };
    }
}

/// Scan positions while they are being changed, and their summary is out of date.
pub(crate) struct Update<'a>(&'a mut ScanPositions);

impl Update<'_> {
    pub fn get(&self, partition: Partition) -> Progress {
        self.0.counted_at(self.0.place_of(partition))
    }

    pub fn set(&mut self, partition: Partition, progress: &Progress) {
        let (place, positions) = (self.0.place_of(partition), &mut *self.0);
        if positions.counts.get(place).copied().unwrap_or(0) != progress.rows_scanned {
            let counts = Arc::make_mut(&mut positions.counts);
            counts.resize(positions.partitions.len(), 0);
            counts[place] = progress.rows_scanned;
        }
        let progress = RelativeProgress::new(partition, progress);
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
            rows_scanned: kind * u64::from(partition),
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
            assert!(positions.counted().map(|(_, progress)| progress).eq(expected));
            assert_eq!(positions.ranges().len(), Vec::from_iter(kinds.values()).chunk_by(|a, b| a == b).count());
        }
    }
}
