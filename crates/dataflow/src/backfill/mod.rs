//! The one backfill: how a new flow comes to have seen all of its input, while that input goes on changing.
//!
//! For each partition, a flow has a range still to scan, from its *position* to its *end*. The end is fixed when the
//! flow attaches, just above the highest key, committed or not. Whatever lies outside the range is *covered*.
//!
//! > **Invariant.** At the end of each epoch, the flow has emitted exactly its operator's output over the covered
//! > rows, as of that epoch.
//!
//! It holds at first, as no covered row exists. In the background, a [`ReadAhead`] computes the output over some of
//! the range as of a sealed epoch B, from traces that never change. Each epoch E then takes a [`Step`], which emits
//!
//! ```text
//!   what the changes of E do to the output over the rows that were covered before this step
//! + the output of each read-ahead that has finished, as of its B
//! + what the changes in (B, E] do to the output over that read-ahead's range
//! ```
//!
//! and moves the positions past those ranges. Changes add, so the three needn't be merged or ordered. A step never
//! waits for a read-ahead, and a position passes over deleted rows like any others. Positions are committed in the
//! same manifest as what was emitted, and read-aheads are not stored at all: losing one costs only its work.
//!
//! This file decides, and does no I/O. [`scan`] does the reading, on this worker or on any other.

mod pace;
pub(crate) mod scan;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use seamline_core::Partition;
use seamline_store::{Key, Sorted, Trace};
use serde::{Deserialize, Serialize};

pub(crate) use self::pace::Pace;
use self::scan::Scanned;
use crate::exchange::Piece;
use crate::operator::{Region, Update};

/// How far one partition's scan has come. It belongs to the partition, and moves with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// From the position to the end.
    pub uncovered: Range<Key>,
    pub rows_scanned: u64,
}

/// One flow's backfill of one worker's partitions.
pub(crate) struct Backfill {
    progress: BTreeMap<Partition, Progress>,
    /// What is uncovered and in no read-ahead, in order.
    unclaimed: VecDeque<Range<Key>>,
    running: BTreeMap<Ticket, ReadAhead>,
    /// In the order that they finished, which for each partition is the order of their ranges.
    finished: Vec<(ReadAhead, Scanned)>,
    /// The size of the first input when the scan started or resumed.
    input_rows: u64,
    /// What its read-aheads have formed since then, and what the last of them advised.
    pub pairs: u64,
    pub page_rows: usize,
    /// The partitions whose last scan ran on another worker, with its name.
    pub scanners: BTreeMap<Partition, String>,
}

/// Names a read-ahead.
pub(crate) type Ticket = u64;

struct ReadAhead {
    /// At most one for each partition.
    ranges: Vec<Range<Key>>,
    /// The inputs as of B.
    base: Vec<Trace>,
    /// For each input, its changes since B. They are kept until the read-ahead is used, however much commits meanwhile.
    since: Vec<Vec<Sorted>>,
}

/// What a flow is to emit in one epoch.
#[derive(Default)]
pub(crate) struct Step {
    /// For the epoch's own changes.
    pub live: Option<Update>,
    /// For the changes since each read-ahead's trace.
    pub patches: Vec<Update>,
    pub scanned: Vec<Piece>,
}

impl Backfill {
    /// Starts at the end of an epoch, when the flow's first input is `input`.
    pub fn attach(input: &Trace, partitions: &[Partition]) -> Self {
        let highest = input.highest_key();
        let progress = partitions.iter().map(|&partition| {
            let start = Key::start_of(partition);
            let end = highest.as_ref().map_or(start.clone(), |key| key.in_partition(partition).successor());
            (partition, Progress { uncovered: start..end, rows_scanned: 0 })
        });
        Self::resume(input, progress.collect())
    }

    /// Goes on from committed positions.
    pub fn resume(input: &Trace, progress: BTreeMap<Partition, Progress>) -> Self {
        let (unclaimed, running, finished, scanners) = Default::default();
        let mut backfill = Self {
            progress,
            unclaimed,
            running,
            finished,
            input_rows: input.net_rows(),
            pairs: 0,
            page_rows: usize::MAX,
            scanners,
        };
        backfill.abandon_read_aheads();
        backfill
    }

    /// Takes the flow from `before` through one epoch's `changes`.
    pub fn step(&mut self, before: Vec<Trace>, changes: Vec<Vec<Sorted>>) -> Step {
        for read_ahead in self.running.values_mut().chain(self.finished.iter_mut().map(|(finished, _)| finished)) {
            read_ahead.since.iter_mut().zip(&changes).for_each(|(since, changes)| since.extend_from_slice(changes));
        }
        let covered = Region::outside(self.uncovered().collect());
        let mut step = Step { live: Some(Update { before, changes, region: covered }), ..Step::default() };
        for (ReadAhead { base, since, .. }, scanned) in self.finished.drain(..) {
            for (range, rows) in &scanned.ranges {
                let progress = self.progress.get_mut(&range.start.partition()).expect("a partition of this worker");
                assert_eq!(progress.uncovered.start, range.start, "a range was skipped, or scanned twice");
                progress.uncovered.start = range.end.clone();
                progress.rows_scanned += rows;
                match scanned.scanner.clone() {
                    Some(scanner) => self.scanners.insert(range.start.partition(), scanner),
                    None => self.scanners.remove(&range.start.partition()),
                };
            }
            let region = Region::inside(scanned.ranges.into_iter().map(|(range, _)| range).collect());
            step.patches.push(Update { before: base, changes: since, region });
            step.scanned.extend(scanned.pieces);
        }
        step
    }

    /// Starts a read-ahead between two epochs, when the inputs are `base`. Returns ranges with about `rows` rows.
    pub fn claim(&mut self, ticket: Ticket, base: Vec<Trace>, rows: usize) -> Vec<Range<Key>> {
        let partitions = (rows * self.progress.len()) / base[0].stored_rows().max(1) as usize;
        let ranges: Vec<_> = self.unclaimed.drain(..partitions.clamp(1, self.unclaimed.len())).collect();
        self.running.insert(ticket, ReadAhead { ranges: ranges.clone(), since: vec![Vec::new(); base.len()], base });
        ranges
    }

    /// Keeps a read-ahead's result for the next step. It may have stopped short.
    pub fn finish(&mut self, ticket: Ticket, scanned: Scanned) {
        let read_ahead = self.running.remove(&ticket).expect("a read-ahead that is awaited");
        let mut rest = read_ahead.ranges.clone();
        rest.iter_mut().zip(&scanned.ranges).for_each(|(rest, (range, _))| rest.start = range.end.clone());
        for range in rest.into_iter().filter(|range| !range.is_empty()) {
            self.unclaimed.insert(self.unclaimed.partition_point(|other| other.start < range.start), range);
        }
        (self.pairs, self.page_rows) = (self.pairs + scanned.pairs, scanned.page_rows);
        self.finished.push((read_ahead, scanned));
    }

    /// Forgets all that is ahead of the positions.
    pub fn abandon_read_aheads(&mut self) {
        self.running.clear();
        self.finished.clear();
        self.unclaimed = self.uncovered().collect();
    }

    /// Starts over from the positions if a read-ahead hangs for so long that the changes kept for it outgrow `bytes`.
    pub fn keep_at_most(&mut self, bytes: u64) {
        let kept = self.running.values().take(1).flat_map(|oldest| oldest.since.iter().flatten());
        if kept.map(|changes| changes.bytes() as u64).sum::<u64>() > bytes {
            tracing::warn!("a read-ahead is taking too long, and starts over");
            self.abandon_read_aheads();
        }
    }

    pub fn progress(&self) -> &BTreeMap<Partition, Progress> {
        &self.progress
    }

    /// Whether everything is covered.
    pub fn is_done(&self) -> bool {
        self.uncovered().next().is_none()
    }

    /// Whether everything will be covered after the next step.
    pub fn is_scanned(&self) -> bool {
        self.unclaimed.is_empty() && self.running.is_empty()
    }

    pub fn has_unclaimed(&self) -> bool {
        !self.unclaimed.is_empty()
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.running.contains_key(&ticket)
    }

    pub fn rows_scanned(&self) -> u64 {
        self.progress.values().map(|progress| progress.rows_scanned).sum()
    }

    /// An estimate of what [`Self::rows_scanned`] will come to.
    pub fn rows_total(&self) -> u64 {
        if self.is_done() { self.rows_scanned() } else { self.rows_scanned().max(self.input_rows) }
    }

    /// The size of what the next step will emit for read-aheads.
    pub fn finished_bytes(&self) -> u64 {
        self.finished.iter().map(|(_, scanned)| scanned.bytes).sum()
    }

    /// The ranges still to scan, in order.
    pub fn uncovered(&self) -> impl Iterator<Item = Range<Key>> {
        self.progress.values().map(|progress| &progress.uncovered).filter(|range| !range.is_empty()).cloned()
    }
}
