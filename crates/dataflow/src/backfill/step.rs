//! A step's work: reading, computing, partitioning and sorting, all off the barrier's path.
//!
//! A [`Step`] is a pure function of what it carries, so any worker can run it. Another worker gets a *replica* of the
//! inputs and their backlogs: pointers to their stored runs, and a copy of the uncommitted writes that are still in the
//! owner's memory. The positions stay with the owner, so a scanning worker takes no part in barriers and losing it costs
//! a retry.
//!
//! Its cost is bounded whatever the flow does with a row. It stops early, between pages, once it has done enough; and
//! if one page alone is too much, it starts again with smaller pages. A page of changes is at least a partition, and
//! one that is still too much is left to a [`ChunkedCatchUp`].
//!
//! It waits until the node that runs it has [`Headroom`], and has an account in the ledger there. A page is also too much if
//! that is overdrawn. A step that can't be cut any further is then tried again with no other beside it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::memory::{Account, Headroom, Kind};
use seamline_core::{Ownership, Partition, RelationId, Result, SqlState};
use seamline_store::{Key, Sorted, State, Store, Trace, retry};
use serde::{Deserialize, Serialize};

use super::chunked_catch_up::{CaughtUpChunk, ChunkedCatchUp, Cursor, rows_within};
use super::limits::{self, SHRINK};
use super::walk::Walk;
use super::{Backfill, Stretch, Uncovered, covered, whole};
use crate::exchange::Piece;
use crate::graph::{Flow, rows_of};
use crate::host::budget::{Budgeted, EpochBudget, Given};
use crate::host::meter::{Cost, Meter};
use crate::host::spending::Work;
use crate::operator::{Operator, Region, Update};
use crate::output::{Output, negate};
use crate::{Host, Tuning};

/// Wide rows are scanned fewer at a time.
const PAGE_BYTES: usize = 16 << 20;
/// About this much of a backlog is fetched ahead, and a block of each of its epochs at least.
const PREFETCH_ROWS: usize = 1 << 20;
/// The seconds for which a step pauses each time that it lacks memory, so that other work can end. After the last, its view fails.
const PAUSES_FOR_MEMORY: [u64; 6] = [0, 1, 2, 4, 8, 16];

fn page_bytes(tuning: &Tuning) -> usize {
    PAGE_BYTES.min(tuning.output_bytes as usize / 64)
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Step {
    pub flow: Arc<Flow>,
    /// As of S.
    pub inputs: Vec<Trace>,
    /// They are taken in order, until it has done enough.
    pub legs: Vec<Leg>,
    /// How many partitions a backlog's rows are spread over.
    pub partitions: usize,
    /// The most rows to scan. With none, it only catches up.
    pub max_rows: usize,
    /// Where its scan ends at the latest, if it is one part of a step.
    pub stop: Option<Key>,
    /// The most rows in a page, as the last step advised.
    pub page_rows: usize,
    /// The pairs that the flow's whole scan may still form.
    pub pairs_left: u64,
    pub ownership: Arc<Ownership>,
}

/// A step's part in one [`Stretch`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Leg {
    pub uncovered: Vec<(Partition, Range<Key>)>,
    /// For each input, its changes in (V, S].
    pub backlogs: Vec<Trace>,
    /// If its one partition is in a chunked catch-up: the cursor, and for each input its changes in (V, T].
    pub chunked_catch_up: Option<(Cursor, Vec<Trace>)>,
}

impl Leg {
    /// Whether it has anything to catch up on.
    pub(super) fn has_changes(&self) -> bool {
        !self.backlogs.iter().all(Trace::is_blank)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Stepped {
    /// Each partition that is now at S, with the range that was scanned and the rows that it had.
    pub reached: Vec<(Partition, Range<Key>, u64)>,
    /// Each partition whose chunked catch-up has begun or moved on, with its cursor; or with none, if the chunked
    /// catch-up is over.
    pub chunked: Vec<(Partition, Option<Cursor>)>,
    pub pieces: Vec<Piece>,
    /// Those formed by scanning.
    pub pairs: u64,
    pub time: Duration,
    /// The name of the worker that ran it, unless that is the owner.
    pub scanner: Option<String>,
    /// What the next step should start with.
    pub page_rows: usize,
    /// About how many rows a step of this flow can scan before it has done enough, if this one scanned any.
    pub rows_that_fit: Option<usize>,
    /// Whether it did nothing, as it failed in a [shared scan](super::shared_scan).
    pub must_scan_alone: bool,
}

impl Stepped {
    /// One with nothing but the advice for the next step, from one that has read `rows_read` in pages of `page_rows` at this `cost`.
    pub(super) fn advice(tuning: &Tuning, cost: Cost, page_rows: usize, rows_read: usize) -> Self {
        Self {
            page_rows: if limits::is_enough(tuning, cost) { page_rows } else { page_rows.saturating_mul(2) },
            rows_that_fit: (rows_read > 0).then(|| limits::rows_that_fit(tuning, cost, rows_read)),
            ..Self::default()
        }
    }

    pub fn work(&self) -> Work {
        let rows = self.reached.iter().map(|(.., rows)| rows).sum();
        Work { rows, time: self.time, bytes: self.pieces.iter().map(Piece::bytes).sum() }
    }
}

impl Step {
    /// One that only catches the chosen partitions up, to `state` as it is now.
    pub fn new(
        flow: Arc<Flow>,
        backfill: &Backfill,
        is_chosen: impl Fn(Partition) -> bool,
        state: &State,
        ownership: Arc<Ownership>,
    ) -> Self {
        let leg = |Stretch { epoch, chunked_catch_up, uncovered }| Leg {
            uncovered,
            backlogs: flow.inputs.iter().map(|&input| state.changes_since(input, epoch)).collect(),
            chunked_catch_up: chunked_catch_up.map(|(goal, cursor)| {
                (cursor, flow.inputs.iter().map(|&input| state.changes_between(input, epoch, goal)).collect())
            }),
        };
        Self {
            inputs: flow.inputs.iter().map(|&input| state.trace(input)).collect(),
            legs: backfill.stretches(is_chosen).into_iter().map(leg).collect(),
            flow,
            partitions: backfill.progress().partitions().len(),
            max_rows: 0,
            stop: None,
            page_rows: usize::MAX,
            pairs_left: u64::MAX,
            ownership,
        }
    }

    /// Fails with `REFUSED` if the backfill has no hope.
    pub async fn run(&self, host: &Host) -> Result<Stepped> {
        let (mut bytes, mut pauses) = (host.tuning.step_bytes(), PAUSES_FOR_MEMORY.into_iter());
        loop {
            let headroom = Headroom::claim(bytes).await;
            let shortage = match Account::open(Kind::View).run(Box::pin(self.run_in_pages(host))).await {
                Err(error) if error.state == SqlState::OUT_OF_MEMORY => error,
                outcome => return outcome,
            };
            drop(headroom);
            let seconds = pauses.next().ok_or_else(|| SqlState::REFUSED.error(shortage.message))?;
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            bytes = usize::MAX;
        }
    }

    /// Brings what it is to scan into the disk cache.
    pub(super) async fn prefetch_input(&self, host: &Host) -> Result<()> {
        self.inputs[0].prefetch(&host.store, &self.span(), self.max_rows).await
    }

    /// The same for its backlogs.
    pub(super) async fn prefetch_backlogs(&self, host: &Host) -> Result<()> {
        // Each epoch of a backlog is a run, and fetching those one by one can take longer than the epochs did.
        for Leg { uncovered, backlogs, .. } in &self.legs {
            for backlog in backlogs {
                backlog.prefetch(&host.store, &whole(uncovered), PREFETCH_ROWS).await?;
            }
        }
        Ok(())
    }

    /// The most rows in a page, until one proves too much.
    pub(super) fn first_page_rows(&self, tuning: &Tuning) -> usize {
        self.page_rows.min(self.inputs[0].rows_in(page_bytes(tuning)))
    }

    /// Whether it catches up on changes to the small side of a broadcast join, for which it must search the large side.
    pub fn is_rescan(&self) -> bool {
        let has_changed = |input: usize| self.legs.iter().any(|leg| !leg.backlogs[input].is_blank());
        matches!(&self.flow.operator, Operator::Pipeline(pipeline) if !pipeline.is_refill)
            && (1..self.inputs.len())
                .any(|input| self.flow.inputs[input] != rows_of(RelationId::CLOCK) && has_changed(input))
    }

    /// Where its flow is to emit.
    pub(super) fn output<'a>(&'a self, host: &'a Host, meter: &'a Meter) -> Output<'a> {
        let mut output = Output::new(host, meter, &self.flow.sinks, &self.flow.errors, &self.ownership);
        output.rows_ahead = self.max_rows;
        output.truncators.expected_rows = self.max_rows.div_ceil(2).min(self.inputs[0].stored_rows() as usize);
        output
    }

    /// Starts again with smaller pages for as long as they are too much.
    async fn run_in_pages(&self, host: &Host) -> Result<Stepped> {
        if self.max_rows > 0 {
            self.prefetch_input(host).await?;
        }
        self.prefetch_backlogs(host).await?;
        let (tuning, pairs_left, is_copy) = (host.tuning, self.pairs_left, self.flow.is_copy());
        let mut page_rows = self.first_page_rows(&tuning);
        if let Some(leg) = self.legs.iter().find(|leg| leg.chunked_catch_up.is_some()) {
            return self.chunked_catch_up(host, leg, page_rows).await;
        }
        let given_bytes = self.backlog_bytes() / self.partitions as u64;
        loop {
            let (meter, catching_up) = (Meter::default(), Arc::<Mutex<Vec<_>>>::default());
            let watched = catching_up.clone();
            let is_scanning = move || watched.lock().is_empty();
            let objection = move |cost: Cost| match page_rows {
                _ if is_scanning() && cost.pairs > pairs_left => {
                    Some(Some(limits::refuse("its joins would pair billions of rows")))
                }
                1 if is_scanning() => limits::refusal(&tuning, cost, given_bytes, is_copy).map(Some),
                _ => limits::is_too_much(&tuning, cost).then_some(None),
            };
            let attempt = self.attempt(host, &meter, page_rows, |cost| limits::is_enough(&tuning, cost), &catching_up);
            match meter.run(host, Box::pin(attempt), objection).await {
                // Rows that had to be in one batch were too many.
                Ok((Err(error), _))
                    if error.state == SqlState::REFUSED && (page_rows > 1 || !catching_up.lock().is_empty()) => {}
                Ok((stepped, time)) => return stepped.map(|stepped| Stepped { time, ..stepped }),
                Err(Some(refusal)) => return Err(refusal),
                Err(None) => {}
            }
            let partitions = std::mem::take(&mut *catching_up.lock());
            if partitions.len() == 1 || page_rows == 1 {
                let chunked = partitions.into_iter().map(|it| (it, Some(Cursor::start_of(it)))).collect();
                return Ok(Stepped { chunked, page_rows, time: meter.read().time, ..Stepped::default() });
            }
            page_rows = page_rows.div_ceil(SHRINK);
            tokio::task::yield_now().await;
        }
    }

    async fn chunked_catch_up(&self, host: &Host, leg: &Leg, page_rows: usize) -> Result<Stepped> {
        let Leg { uncovered, backlogs, chunked_catch_up: Some((cursor, changes)) } = leg else {
            unreachable!("a leg with a chunked catch-up")
        };
        let (flow, ownership, inputs) = (&*self.flow, &*self.ownership, &self.inputs[..]);
        let (partition, covered) = (whole(uncovered), covered(uncovered));
        let chunked_catch_up = ChunkedCatchUp { flow, ownership, partition, covered, inputs, backlogs, changes };
        let CaughtUpChunk { cursor, pieces, cost, page_rows } =
            chunked_catch_up.run(host, cursor.clone(), page_rows).await?;
        Ok(Stepped {
            chunked: vec![(uncovered[0].0, cursor)],
            pieces,
            time: cost.time,
            page_rows,
            ..Stepped::default()
        })
    }

    /// Goes all the way, as part of an epoch. No partition may be in a chunked catch-up.
    pub async fn run_whole(&self, host: &Host, budget: &Arc<EpochBudget>) -> Budgeted<Stepped> {
        let (host, view) = (&host.timing_scans(), self.flow.view());
        let (meter, catching_up) = (Meter::default(), Mutex::default());
        let page_rows = host.tuning.batch_rows.min(self.inputs[0].rows_in(host.tuning.batch_bytes));
        let rows = self.legs.iter().map(|leg| leg.backlogs.iter().map(Trace::stored_rows).sum()).max();
        let given = Given { rows: rows.unwrap_or(0), bytes: self.backlog_bytes() };
        let attempt = retry(|| {
            meter.release_all();
            self.attempt(host, &meter, page_rows, |_| false, &catching_up)
        });
        budget.run(host, view, &meter, given, Box::pin(attempt)).await
    }

    fn backlog_bytes(&self) -> u64 {
        self.legs.iter().map(|leg| leg.backlogs.iter().map(Trace::unpacked_bytes).sum()).max().unwrap_or(0)
    }

    /// While it catches partitions up, and until it scans, `catching_up` has those.
    async fn attempt(
        &self,
        host: &Host,
        meter: &Meter,
        page_rows: usize,
        is_enough: impl Fn(Cost) -> bool,
        catching_up: &Mutex<Vec<Partition>>,
    ) -> Result<Stepped> {
        let mut output = self.output(host, meter);
        let (mut reached, mut rows_left, mut upkeep_pairs) = (Vec::new(), self.max_rows, 0);
        let mut rows_read = 0;
        let nothing =
            self.flow.operator.as_refill().filter(|it| it.drops_all(&self.inputs)).map(|_| self.inputs[0].blank());
        let scanned = nothing.as_ref().unwrap_or(&self.inputs[0]);
        // A page of changes is whole partitions, as a partition has only one epoch.
        let pages = self.legs.iter().flat_map(|leg| {
            let rows: u64 = leg.backlogs.iter().map(Trace::stored_rows).sum();
            let partitions = page_rows.saturating_mul(self.partitions) / (rows as usize).max(host.tuning.batch_rows);
            leg.uncovered.chunks(partitions.max(1)).map(move |uncovered| (leg, uncovered))
        });
        for (leg, uncovered) in pages.collect::<Vec<_>>() {
            let pairs = meter.read().pairs;
            if leg.has_changes() {
                *catching_up.lock() = uncovered.iter().map(|(partition, _)| *partition).collect();
                self.catch_up(&leg.backlogs, uncovered, page_rows, &mut output).await?;
            }
            upkeep_pairs += meter.read().pairs - pairs;
            let until_stop = |range: &Range<Key>| range.start.clone()..self.stop.as_ref().unwrap_or(&range.end).clone();
            let mut walk = Walk::new(&self.flow, uncovered.iter().map(|(it, range)| (*it, until_stop(range))));
            while let Some(ahead) = walk.ahead().filter(|_| rows_left > 0) {
                catching_up.lock().clear();
                let page = self.flow.operator.page(host, scanned, &ahead, rows_left.min(page_rows)).await?;
                let bounds = ahead.start..page.end.clone();
                let page = page.within(&walk.pass(&bounds));
                self.flow.operator.scan_page(&self.inputs, &bounds, &page, &mut output).await?;
                walk.count(&page);
                rows_read += page.rows();
                tokio::task::yield_now().await;
                walk.widen(&host.tuning, meter.read());
                rows_left = if is_enough(meter.read()) { 0 } else { rows_left.saturating_sub(page.rows()) };
            }
            reached.extend(walk.finish());
            if is_enough(meter.read()) || rows_left == 0 && self.max_rows > 0 {
                break;
            }
        }
        let pieces = output.finish()?;
        let cost @ Cost { pairs, time, .. } = meter.read();
        let advice = Stepped::advice(&host.tuning, cost, page_rows, rows_read);
        Ok(Stepped { reached, pieces, pairs: pairs - upkeep_pairs, time, ..advice })
    }

    /// Emits what the backlogs do to the output over the covered rows of some partitions.
    pub(super) async fn catch_up(
        &self,
        backlogs: &[Trace],
        uncovered: &Uncovered,
        page_rows: usize,
        output: &mut Output<'_>,
    ) -> Result<()> {
        let (operator, covered) = (&self.flow.operator, covered(uncovered));
        if operator.is_linear() {
            // The rows that have gone may be far wider than those that are left.
            let page_rows = page_rows.min(backlogs[0].rows_in(page_bytes(&output.host.tuning)));
            let (covered, mut rest) = (Region::inside(covered), whole(uncovered));
            while let Some(first) = covered.clip(&rest).into_iter().next().map(|range| range.start) {
                let page =
                    operator.page(output.host, &backlogs[0], &(first.clone()..rest.end.clone()), page_rows).await?;
                let bounds = first..page.end.clone();
                operator.scan_page(backlogs, &bounds, &page.within(&covered.clip(&bounds)), output).await?;
                rest.start = bounds.end;
                tokio::task::yield_now().await;
            }
        } else {
            // What is too much is tried with fewer partitions, and then in a chunked catch-up.
            for backlog in backlogs {
                let bytes = backlog.bytes_within(&backlog.layout().needed_for(&whole(uncovered)));
                output.meter.make_room(output.host, bytes, "one partition's live changes").await?;
            }
            let (before, changes) = self.rewind(&output.host.store, backlogs, uncovered).await?;
            let changes = changes.into_iter().map(|changes| vec![changes]).collect();
            operator.update(&Update { before, changes, region: Region::inside(covered) }, output).await?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// The inputs as some partitions had them at V, and the changes that they have had since.
    async fn rewind(
        &self,
        store: &Store,
        backlogs: &[Trace],
        uncovered: &Uncovered,
    ) -> Result<(Vec<Trace>, Vec<Sorted>)> {
        let (mut before, mut changes) = (Vec::new(), Vec::new());
        for (input, backlog) in self.inputs.iter().zip(backlogs) {
            let since = rows_within(store, backlog, &whole(uncovered)).await?;
            before.push(input.with(&negate(input.layout(), &since)));
            changes.push(since);
        }
        Ok((before, changes))
    }

    /// The same step, for another worker to run.
    pub fn with_replicas(&self) -> Self {
        // Whole partitions, as a join probes its right input by keys that may begin before a position.
        let replicas = |traces: &[Trace], range| traces.iter().map(|trace| trace.replica(&range)).collect();
        let leg = |Leg { uncovered, backlogs, chunked_catch_up }: &Leg| Leg {
            uncovered: uncovered.clone(),
            chunked_catch_up: chunked_catch_up
                .as_ref()
                .map(|(cursor, changes)| (cursor.clone(), replicas(changes, whole(uncovered)))),
            backlogs: replicas(backlogs, whole(uncovered)),
        };
        let span = self.span();
        Self {
            flow: self.flow.clone(),
            inputs: replicas(&self.inputs, Key::start_of(span.start.partition())..span.end),
            legs: self.legs.iter().map(leg).collect(),
            ownership: self.ownership.clone(),
            stop: self.stop.clone(),
            ..*self
        }
    }

    /// From its first position to the end of its last partition.
    fn span(&self) -> Range<Key> {
        let start = self.legs.iter().map(|leg| leg.uncovered[0].1.start.clone()).min();
        let end = self.legs.iter().map(|leg| whole(&leg.uncovered).end).max();
        start.expect("a leg")..end.expect("a leg")
    }
}
