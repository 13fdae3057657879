//! The one backfill: how a new flow comes to have seen all of its input, while that input goes on changing.
//!
//! For each partition, a flow has a range still to scan, from its *position* to its *end*, and an epoch of its own, V.
//! The end is fixed when the flow attaches, just above the highest key, committed or not. Whatever lies outside the
//! range is *covered*.
//!
//! > **Invariant.** In each partition, the flow has emitted exactly its operator's output over the covered rows, as of V.
//!
//! It holds at first, as no covered row exists. A *step* takes some partitions from there to the latest sealed epoch S.
//! It runs in the background, on traces that never change, and emits
//!
//! ```text
//!   what the changes in (V, S] do to the output over the covered rows      it catches up
//! + the output over the next range, as of S                                it scans
//! ```
//!
//! Then V becomes S, and the position moves past that range, over deleted rows like any others. The changes after V wait
//! in the input's *backlog*. So no barrier waits for an unfinished view, which may trail as far as the load makes it.
//!
//! So each change counts once. In a partition whose scan has come to key 40, and is to end after 90:
//!
//! ```text
//!                 position                 end
//!   |--- covered ----|------ uncovered -----|--- covered ---|
//!           25       40         60          90      120
//! ```
//!
//! A step emits an update of 25, as the view has the old row. It emits an insert of 120, which no scan will ever reach.
//! It leaves out any change to 60, as the scan will find that row as the change has left it.
//!
//! A step's output counts as emitted once the [shipment](crate::runtime::shipment) that carries it is delivered. Only then
//! do the positions move, so both are committed in one manifest, with the backlog. The next steps don't wait for that,
//! and go on from where the last left off. Whatever is not delivered is in no commit: losing it costs only its work.
//!
//! If one partition's changes are too much for a step, a [`chunked_catch_up`] takes it from V to a later epoch a range at a time.
//!
//! This file decides, and does no I/O. [`step`] does the reading, on this worker or on any other, and alone or in a
//! [`shared_scan`]. Nothing else bears on the invariant: [`lag`] and [`limiter`] only say when a step is due, and how much it may scan.

pub(crate) mod chunked_catch_up;
mod lag;
mod limiter;
mod limits;
mod positions;
pub(crate) mod shared_scan;
pub(crate) mod step;
mod times;
mod walk;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use seamline_core::{Epoch, Partition};
use seamline_store::{Key, Trace};

use self::chunked_catch_up::Cursor;
pub(crate) use self::lag::{Lags, STALE};
pub(crate) use self::limiter::RateLimiter;
pub(crate) use self::limits::ENOUGH_TIME;
pub(crate) use self::positions::{Progress, Ranges, ScanPositions};
use self::positions::{RelativeProgress, Summary};
use self::step::Stepped;
pub(crate) use self::times::{CatchUp, StepTimes};
use crate::exchange::Piece;

/// Partitions that are at one epoch, with no other of this worker's between them; or one that is in a chunked catch-up.
pub(crate) struct Stretch {
    pub epoch: Epoch,
    pub chunked_catch_up: Option<(Epoch, Cursor)>,
    pub uncovered: Vec<(Partition, Range<Key>)>,
}

/// The partitions of a [`Stretch`], each with its uncovered range.
type Uncovered = [(Partition, Range<Key>)];

/// From the start of the first partition to the end of the last.
fn whole(uncovered: &Uncovered) -> Range<Key> {
    Key::start_of(uncovered[0].0)..Key::start_of(uncovered[uncovered.len() - 1].0 + 1)
}

/// What lies around and between the ranges, in their partitions.
fn covered(uncovered: &Uncovered) -> Vec<Range<Key>> {
    let (mut covered, mut rest) = (Vec::new(), whole(uncovered));
    for (_, range) in uncovered.iter().filter(|(_, range)| !range.is_empty()) {
        covered.push(std::mem::replace(&mut rest.start, range.end.clone())..range.start.clone());
    }
    covered.push(rest);
    covered.retain(|range| !range.is_empty());
    covered
}

/// Names a step.
pub(crate) type Ticket = u64;

/// One flow's backfill of one worker's partitions.
pub(crate) struct Backfill {
    /// What has been emitted. The invariant is about this.
    progress: ScanPositions,
    /// Where the finished steps have come to, shipped or not.
    ahead: ScanPositions,
    /// Each step that is running, with its S and its partitions. A partition is in one at most.
    running: BTreeMap<Ticket, (Epoch, BTreeSet<Partition>)>,
    /// The output of the steps that have finished since the last shipment, if any have.
    output: Option<Vec<Piece>>,
    /// The size of the first input when the scan started or resumed.
    input_rows: u64,
    /// What its scans have formed since then, and what the last step advised.
    pub pairs: u64,
    pub page_rows: usize,
    pub rows_that_fit: Option<usize>,
    /// Whether it has failed in a [`shared_scan`], and so takes part in no other.
    pub scans_alone: bool,
    /// The partitions whose last scan ran on another worker, with its name.
    pub scanners: BTreeMap<Partition, String>,
    /// Those of all its steps, unless it has resumed, and so doesn't know them all.
    pub times: Option<StepTimes>,
}

impl Backfill {
    /// Starts at the end of `epoch`, when the flow's first input is `input`.
    pub fn attach(input: &Trace, epoch: Epoch, partitions: &[Partition]) -> Self {
        let highest = input.highest_key();
        let progress = partitions.iter().map(|&partition| {
            let start = Key::start_of(partition);
            let end = highest.as_ref().map_or(start.clone(), |key| key.in_partition(partition).successor());
            (partition, Progress { uncovered: start..end, epoch, chunked_catch_up: None, rows_scanned: 0 })
        });
        Self { times: Some(StepTimes::default()), ..Self::resume(input, ScanPositions::new(progress)) }
    }

    /// Goes on from positions that are committed, or that cover everything.
    pub fn resume(input: &Trace, progress: ScanPositions) -> Self {
        let (running, output, scanners, pairs, rows_that_fit) = Default::default();
        let input_rows = if progress.summary().has_uncovered { input.net_rows() } else { 0 };
        let ahead = progress.clone();
        Self {
            progress,
            ahead,
            running,
            output,
            input_rows,
            pairs,
            page_rows: usize::MAX,
            rows_that_fit,
            scans_alone: false,
            scanners,
            times: None,
        }
    }

    /// The partitions that no step is at, and where their next steps start.
    fn free(&self) -> impl Iterator<Item = (Partition, &RelativeProgress)> {
        let is_free = |partition| self.running.values().all(|(_, claimed)| !claimed.contains(&partition));
        self.ahead.iter().filter(move |(partition, _)| is_free(*partition))
    }

    /// The free partitions that have rows left to scan.
    pub fn unscanned(&self) -> impl Iterator<Item = (Partition, &RelativeProgress)> {
        let free = self.ahead.summary().has_uncovered.then(|| self.free());
        free.into_iter().flatten().filter(|(_, it)| it.has_uncovered())
    }

    /// The free partitions whose V is before `epoch`.
    pub fn behind(&self, epoch: Epoch) -> impl Iterator<Item = (Partition, &RelativeProgress)> {
        let free = (self.ahead.summary().epoch < Some(epoch)).then(|| self.free());
        free.into_iter().flatten().filter(move |(_, it)| it.epoch() < epoch)
    }

    /// Starts a step of some free partitions to `sealed`, between two epochs.
    pub fn claim(&mut self, ticket: Ticket, sealed: Epoch, partitions: BTreeSet<Partition>) {
        self.running.insert(ticket, (sealed, partitions));
    }

    /// Gives up a step that is running, and frees its partitions.
    pub fn release(&mut self, ticket: Ticket) {
        self.running.remove(&ticket);
    }

    /// Takes a step's result. It may have stopped short, and then leaves its other partitions as they were.
    pub fn finish(&mut self, ticket: Ticket, stepped: Stepped) {
        let (sealed, _) = self.running.remove(&ticket).expect("a step that is awaited");
        self.ahead.update(|ahead| {
            for (partition, scanned, rows) in stepped.reached {
                let mut progress = ahead.get(partition);
                assert_eq!(progress.uncovered.start, scanned.start, "a range was skipped, or scanned twice");
                match stepped.scanner.clone() {
                    _ if scanned.is_empty() => None,
                    Some(scanner) => self.scanners.insert(partition, scanner),
                    None => self.scanners.remove(&partition),
                };
                progress.uncovered.start = scanned.end;
                progress.epoch = sealed;
                progress.rows_scanned += rows;
                ahead.set(partition, &progress);
            }
            for (partition, cursor) in stepped.chunked {
                let mut progress = ahead.get(partition);
                let goal = progress.chunked_catch_up.take().map_or(sealed, |(goal, _)| goal);
                match cursor {
                    Some(cursor) => progress.chunked_catch_up = Some((goal, Box::new(cursor))),
                    None => progress.epoch = goal,
                }
                ahead.set(partition, &progress);
            }
        });
        (self.pairs, self.page_rows) = (self.pairs + stepped.pairs, stepped.page_rows);
        self.rows_that_fit = stepped.rows_that_fit.or(self.rows_that_fit);
        self.scans_alone |= stepped.must_scan_alone;
        self.output.get_or_insert_default().extend(stepped.pieces);
    }

    /// Gives up the finished steps' output, if any have finished, with the positions that it belongs to.
    pub fn take_output(&mut self) -> Option<(ScanPositions, Vec<Piece>)> {
        self.output.take().map(|pieces| (self.ahead.clone(), pieces))
    }

    /// Counts the output up to those `positions` as emitted, in the epoch in which its owners add it to their arrangements.
    pub fn emit(&mut self, positions: ScanPositions) {
        self.progress = positions;
    }

    /// Forgets all steps whose output has not been emitted. The backlogs still have what they caught up on.
    pub fn abandon_steps(&mut self) {
        self.running.clear();
        self.output = None;
        self.ahead.clone_from(&self.progress);
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.running.contains_key(&ticket)
    }

    /// The output that waits to be shipped, if any steps do.
    pub fn output(&self) -> Option<&[Piece]> {
        self.output.as_deref()
    }

    /// Whether the finished steps, emitted or not, have covered everything and seen all changes through `epoch`.
    pub fn has_stepped_through(&self, epoch: Epoch) -> bool {
        let Summary { has_uncovered, is_in_chunked_catch_up, epoch: lowest, .. } = self.ahead.summary();
        !has_uncovered && !is_in_chunked_catch_up && lowest.is_none_or(|lowest| lowest >= epoch)
    }

    pub fn ahead(&self) -> &ScanPositions {
        &self.ahead
    }

    pub fn progress(&self) -> &ScanPositions {
        &self.progress
    }

    /// The chosen partitions, those that trail most first.
    pub fn stretches(&self, is_chosen: impl Fn(Partition) -> bool) -> Vec<Stretch> {
        let all: Vec<_> = self.ahead.iter().map(|(it, progress)| (is_chosen(it), it, progress)).collect();
        let alike = all.chunk_by(|a, b| {
            (a.0, a.2.epoch()) == (b.0, b.2.epoch()) && !a.2.is_in_chunked_catch_up() && !b.2.is_in_chunked_catch_up()
        });
        let alike = alike.filter(|alike| alike[0].0);
        let mut stretches = Vec::from_iter(alike.map(|alike| Stretch {
            epoch: alike[0].2.epoch(),
            chunked_catch_up: alike[0].2.at(alike[0].1).chunked_catch_up.map(|(goal, cursor)| (goal, *cursor)),
            uncovered:
                alike.iter().map(|&(_, partition, progress)| (partition, progress.at(partition).uncovered)).collect(),
        }));
        stretches.sort_by_key(|stretch| stretch.epoch);
        stretches
    }

    /// The lowest V. The backlogs must have all that is later.
    pub fn epoch(&self) -> Option<Epoch> {
        self.progress.summary().epoch
    }

    /// The same, once the finished steps count.
    pub fn epoch_ahead(&self) -> Option<Epoch> {
        self.ahead.summary().epoch
    }

    /// Whether any partition is in a chunked catch-up.
    pub fn is_in_chunked_catch_up(&self) -> bool {
        self.progress.summary().is_in_chunked_catch_up
    }

    /// The same, once the finished steps count.
    pub fn is_chunked_catch_up_ahead(&self) -> bool {
        self.ahead.summary().is_in_chunked_catch_up
    }

    /// Whether everything is covered.
    pub fn is_scanned(&self) -> bool {
        !self.progress.summary().has_uncovered
    }

    /// The same, once the finished steps count.
    pub fn has_scanned_ahead(&self) -> bool {
        !self.ahead.summary().has_uncovered
    }

    pub fn rows_scanned(&self) -> u64 {
        self.progress.summary().rows_scanned
    }

    /// An estimate of what [`Self::rows_scanned`] will come to.
    pub fn rows_total(&self) -> u64 {
        if self.is_scanned() { self.rows_scanned() } else { self.rows_scanned().max(self.input_rows) }
    }
}
