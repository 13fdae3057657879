//! A shared scan: steps of several flows over the same input, run as one, so that each page is found and unpacked once.
//!
//! Each *member* is still a [`Step`] of its own backfill, with its own partitions, positions, ends and epochs, and gets the
//! result that it could have got alone. It catches up by itself. It then takes of each page just the rows from its position
//! on, in the partitions where that position lies within the page. So sharing has no bearing on the invariant, nobody waits
//! for anybody to start, and a view that comes late shares what the others have left, and scans the rest afterwards.
//!
//! Each member has its own meter. It leaves once it has had its share of the time, or holds the most of too much memory, so
//! a costly flow can't hold a cheap one back. One that fails, or for which a single page is too much, loses its output and
//! is told to scan alone from then on. It meets the same trouble there, and a lone step knows what to do about it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use seamline_core::Result;
use seamline_core::memory::{Account, Headroom, Kind};
use seamline_store::{Key, Page, retry};

use super::limits::{self, ENOUGH_TIME};
use super::step::{Step, Stepped};
use super::walk::Walk;
use crate::exchange::Piece;
use crate::graph::Flow;
use crate::host::meter::{Cost, Meter};
use crate::host::panics::contain;
use crate::output::Output;
use crate::{Host, Tuning};

/// The most members. Each then pays a sixteenth of finding and unpacking, which is far less than any flow's own work.
pub(crate) const MAX_MEMBERS: usize = 16;
/// All members together may take as much time and memory as this many lone steps.
const STEPS_WORTH: u32 = 4;

impl Flow {
    /// Whether the two can take their rows from the same pages.
    pub fn can_share_scan(&self, other: &Self) -> bool {
        (self.inputs[0], self.operator.cut()) == (other.inputs[0], other.operator.cut())
            && !self.operator.reads_across_cuts()
            && !other.operator.reads_across_cuts()
            && self.operator.as_refill().or(other.operator.as_refill()).is_none()
    }
}

struct Member<'a> {
    /// Its place among the steps.
    index: usize,
    step: &'a Step,
    output: Output<'a>,
    walk: Walk,
    rows_read: usize,
    /// Those formed by catching up.
    upkeep_pairs: u64,
    has_failed: bool,
}

/// Runs steps that [can share a scan](Flow::can_share_scan), are to one epoch, and have no chunked catch-up and no stop.
pub(crate) async fn run(host: &Host, steps: &[Step]) -> Vec<Stepped> {
    let _headroom = Headroom::claim(host.tuning.step_bytes() + max_bytes(&host.tuning) as usize).await;
    let (common, meters) = (Meter::default(), Vec::from_iter(steps.iter().map(|_| Meter::default())));
    let failed = |step: &Step| Stepped { page_rows: step.page_rows, must_scan_alone: true, ..Stepped::default() };
    let mut results = Vec::from_iter(steps.iter().map(failed));
    let members =
        steps.iter().zip(&meters).enumerate().map(|(index, (step, meter))| Member::new(host, index, step, meter));
    Account::open(Kind::View).run(Box::pin(scan(host, members.collect(), &common, &mut results))).await;
    for (stepped, meter) in results.iter_mut().zip(&meters) {
        stepped.time = meter.read().time + common.read().time / steps.len() as u32;
    }
    results
}

/// The most output that all members hold together, in bytes.
fn max_bytes(tuning: &Tuning) -> u64 {
    u64::from(STEPS_WORTH) * limits::enough_bytes(tuning)
}

/// Sets the result of each member that doesn't fail. The work that they have in `common` has a meter of its own.
async fn scan(host: &Host, mut members: Vec<Member<'_>>, common: &Meter, results: &mut [Stepped]) {
    let (first, tuning) = (members[0].step, &host.tuning);
    let time_each = ENOUGH_TIME * STEPS_WORTH / members.len() as u32;
    for member in &mut members {
        member.catch_up().await;
    }
    // Any error is left for a page to meet.
    let _ = common.count(host, first.prefetch_input(host)).await;
    loop {
        let finished_bytes = results.iter().flat_map(|it| &it.pieces).map(Piece::bytes).sum::<u64>();
        let held = members.iter().map(|member| (member.cost().bytes, member.index));
        let is_full = finished_bytes + held.clone().map(|(bytes, _)| bytes).sum::<u64>() > max_bytes(tuning);
        let largest = held.max().filter(|_| is_full).map(|(_, index)| index);
        for member in Vec::from_iter(members.extract_if(.., |it| it.is_done(time_each) || largest == Some(it.index))) {
            member.finish(results).await;
        }
        let Some((range, rows)) = next_page(&members, tuning) else { return };
        let page = contain(retry(|| first.flow.operator.page(host, &first.inputs[0], &range, rows)));
        let Ok(page) = common.count(host, Box::pin(page)).await else { return };
        hand_out(&page, &(range.start..page.end.clone()), &mut members).await;
    }
}

/// The range of the next page, which the member that is furthest behind sets, and the most rows that all members allow it.
fn next_page(members: &[Member], tuning: &Tuning) -> Option<(Range<Key>, usize)> {
    let ahead = members.iter().filter_map(|member| member.walk.ahead()).min_by(|a, b| a.start.cmp(&b.start))?;
    // The others may have attached later, and so have later ends.
    let end = if ahead.end.is_start() { ahead.end } else { Key::start_of(ahead.end.partition() + 1) };
    Some((ahead.start..end, members.iter().map(|member| member.step.first_page_rows(tuning)).min()?))
}

/// Has each member scan its part of a page with these `bounds`.
///
/// Members with the same positions share the rows up to the earliest of their ends. Those beyond are few, as they arrived
/// between the members' attachments.
async fn hand_out(page: &Page, bounds: &Range<Key>, members: &mut [Member<'_>]) {
    let mut by_positions = BTreeMap::<_, Vec<_>>::new();
    for member in members {
        let ranges = member.walk.pass(bounds);
        let positions = Vec::from_iter(ranges.iter().map(|range| range.start.clone()));
        by_positions.entry(positions).or_default().push((member, ranges));
    }
    for (positions, alike) in by_positions {
        let earliest_end = |at: usize| alike.iter().map(|(_, ranges)| &ranges[at].end).min().expect("a member").clone();
        let common = Vec::from_iter(positions.into_iter().enumerate().map(|(at, start)| start..earliest_end(at)));
        let shared = if alike.len() > 1 { page.within(&common).shared() } else { page.within(&common) };
        for (member, ranges) in alike {
            let beyond = common.iter().zip(ranges).map(|(common, own)| common.end.clone()..own.end);
            let beyond = page.within(&Vec::from_iter(beyond.filter(|range| !range.is_empty())));
            member.scan(&shared, bounds).await;
            member.scan(&beyond, bounds).await;
            tokio::task::yield_now().await;
        }
    }
}

impl<'a> Member<'a> {
    fn new(host: &'a Host, index: usize, step: &'a Step, meter: &'a Meter) -> Self {
        let mut uncovered = Vec::from_iter(step.legs.iter().flat_map(|leg| leg.uncovered.iter().cloned()));
        uncovered.sort_by_key(|(partition, _)| *partition);
        let (output, walk) = (step.output(host, meter), Walk::new(&step.flow, uncovered));
        Self { index, step, output, walk, rows_read: 0, upkeep_pairs: 0, has_failed: false }
    }

    fn cost(&self) -> Cost {
        self.output.meter.read()
    }

    fn is_done(&self, max_time: Duration) -> bool {
        self.has_failed
            || self.walk.ahead().is_none()
            || self.rows_read >= self.step.max_rows
            || self.cost().time >= max_time
            || limits::is_enough(&self.output.host.tuning, self.cost())
    }

    async fn catch_up(&mut self) {
        let (step, host, meter, output) = (self.step, self.output.host, self.output.meter, &mut self.output);
        let work = async {
            step.prefetch_backlogs(host).await?;
            for leg in step.legs.iter().filter(|leg| leg.has_changes()) {
                step.catch_up(&leg.backlogs, &leg.uncovered, step.first_page_rows(&host.tuning), output).await?;
            }
            Ok(())
        };
        self.has_failed = guarded(host, meter, u64::MAX, work).await.is_none();
        self.upkeep_pairs = self.cost().pairs;
    }

    async fn scan(&mut self, page: &Page, bounds: &Range<Key>) {
        let (step, host, meter) = (self.step, self.output.host, self.output.meter);
        if !self.has_failed && page.rows() > 0 {
            let work = step.flow.operator.scan_page(&step.inputs, bounds, page, &mut self.output);
            self.has_failed =
                guarded(host, meter, step.pairs_left.saturating_add(self.upkeep_pairs), work).await.is_none();
            self.rows_read += page.rows();
            self.walk.count(page);
            self.walk.widen(&host.tuning, meter.read());
        }
    }

    async fn finish(self, results: &mut [Stepped]) {
        let (host, meter) = (self.output.host, self.output.meter);
        if !self.has_failed
            && let Some(pieces) = guarded(host, meter, u64::MAX, async { self.output.finish() }).await
        {
            let cost = meter.read();
            let advice = Stepped::advice(&host.tuning, cost, self.step.first_page_rows(&host.tuning), self.rows_read);
            let (reached, pairs) = (self.walk.finish().collect(), cost.pairs - self.upkeep_pairs);
            results[self.index] = Stepped { reached, pieces, pairs, ..advice };
        }
    }
}

/// Runs some of a member's `work`, unless that fails, keeps the others waiting, or brings its pairs above `max_pairs`.
async fn guarded<T>(host: &Host, meter: &Meter, max_pairs: u64, work: impl Future<Output = Result<T>>) -> Option<T> {
    let (tuning, max_time) = (host.tuning, meter.read().time + ENOUGH_TIME);
    let objection = move |cost: Cost| {
        (cost.time > max_time || cost.pairs > max_pairs || limits::is_too_much(&tuning, cost)).then_some(())
    };
    meter.run(host, Box::pin(contain(work)), objection).await.ok()?.0.ok()
}
