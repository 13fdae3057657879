//! A flow's scan positions in all of one worker's partitions.

use std::collections::BTreeMap;
use std::ops::{Deref, Range};
use std::sync::Arc;

use seamline_core::{Epoch, Partition};
use seamline_store::Key;
use serde::{Deserialize, Serialize};

use super::sweep::Cursor;

/// How far a flow has come in one partition. It belongs to the partition, and moves with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// From the position to the end.
    pub uncovered: Range<Key>,
    /// V.
    pub epoch: Epoch,
    /// If a sweep is under way: the later epoch that the rows before its cursor are as of. Few partitions have one, and
    /// unboxed it would double the size of all.
    pub sweep: Option<(Epoch, Box<Cursor>)>,
    pub rows_scanned: u64,
}

impl Progress {
    /// That of a flow that has yet to attach, and so has no end.
    pub fn unstarted(partition: Partition) -> Self {
        Self {
            uncovered: Key::start_of(partition)..Key::start_of(partition + 1),
            epoch: Epoch::default(),
            sweep: None,
            rows_scanned: 0,
        }
    }
}

/// The [`Progress`] in each partition, with a summary. Every epoch copies these and asks about them for each flow of each
/// unfinished view, so neither takes time in proportion to the partitions.
#[derive(Clone, Default)]
pub(crate) struct ScanPositions {
    by_partition: Arc<BTreeMap<Partition, Progress>>,
    summary: Summary,
}

/// What holds of all partitions together.
#[derive(Clone, Copy, Default)]
pub(crate) struct Summary {
    /// Whether any has rows left to scan.
    pub has_uncovered: bool,
    /// Whether any is being swept.
    pub is_sweeping: bool,
    /// The lowest V, if there are any partitions.
    pub epoch: Option<Epoch>,
    pub rows_scanned: u64,
}

impl ScanPositions {
    pub fn new(by_partition: BTreeMap<Partition, Progress>) -> Self {
        let mut positions = Self::default();
        positions.update(|all| *all = by_partition);
        positions
    }

    /// Those of a flow that has seen all of its input, as of `epoch`.
    pub fn covering(epoch: Epoch, partitions: &[Partition]) -> Self {
        let progress = partitions.iter().map(|&partition| {
            let nothing = Key::start_of(partition)..Key::start_of(partition);
            (partition, Progress { uncovered: nothing, epoch, sweep: None, rows_scanned: 0 })
        });
        Self::new(progress.collect())
    }

    pub fn summary(&self) -> Summary {
        self.summary
    }

    /// Changes this copy alone.
    pub fn update(&mut self, change: impl FnOnce(&mut BTreeMap<Partition, Progress>)) {
        change(Arc::make_mut(&mut self.by_partition));
        let all = || self.by_partition.values();
        self.summary = Summary {
            has_uncovered: all().any(|it| !it.uncovered.is_empty()),
            is_sweeping: all().any(|it| it.sweep.is_some()),
            epoch: all().map(|it| it.epoch).min(),
            rows_scanned: all().map(|it| it.rows_scanned).sum(),
        };
    }
}

impl Deref for ScanPositions {
    type Target = BTreeMap<Partition, Progress>;

    fn deref(&self) -> &Self::Target {
        &self.by_partition
    }
}
