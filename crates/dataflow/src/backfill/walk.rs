//! One flow's way through the uncovered ranges of some partitions, within one step.
//!
//! A page may span many partitions, so that its fixed costs don't grow with their number. It then also has the covered rows
//! between their ranges, which are cut out of it.

use std::ops::Range;

use seamline_core::Partition;
use seamline_store::{Key, Page};

use super::limits;
use crate::Tuning;
use crate::graph::Flow;
use crate::host::meter::Cost;

/// By how much each page may have more partitions than the one before it, while the flow has cost little.
const GROWTH: usize = 4;

pub(super) struct Walk {
    /// In order.
    parts: Vec<Part>,
    /// The most partitions in the next page. It starts at one, as nothing says yet what the flow does with a row.
    width: usize,
    may_widen: bool,
    /// Whether a stored row counts as one scanned row at most, whatever its weight.
    counts_copies_once: bool,
}

struct Part {
    partition: Partition,
    start: Key,
    rest: Range<Key>,
    net_rows: i64,
}

impl Walk {
    /// The ranges must be in order.
    pub fn new(flow: &Flow, uncovered: impl IntoIterator<Item = (Partition, Range<Key>)>) -> Self {
        let part =
            |(partition, rest): (_, Range<Key>)| Part { partition, start: rest.start.clone(), rest, net_rows: 0 };
        // Copies of a row are stored as one, which can't be scanned a part at a time to suit a rate limit.
        // Those of an index stand for upstream rows that differ, and no limited view starts on one.
        let is_of_index = flow.upstream().is_some_and(|it| it != flow.inputs[0].relation);
        Self {
            parts: uncovered.into_iter().map(part).collect(),
            width: 1,
            may_widen: !flow.operator.reads_across_cuts(),
            counts_copies_once: !is_of_index,
        }
    }

    /// The range in which its next page is to lie, unless it is at its end.
    pub fn ahead(&self) -> Option<Range<Key>> {
        let first = self.parts.iter().position(|part| !part.rest.is_empty())?;
        let last = self.parts[first..].iter().take(self.width).take_while(|part| !part.rest.is_empty()).last()?;
        Some(self.parts[first].rest.start.clone()..last.rest.end.clone())
    }

    /// Moves each position that lies within a page's `bounds` to its end, or to the page's. Returns the ranges passed, in order.
    pub fn pass(&mut self, bounds: &Range<Key>) -> Vec<Range<Key>> {
        let first = self.parts.partition_point(|part| part.partition < bounds.start.partition());
        let parts = self.parts[first..].iter_mut().take_while(|part| part.rest.start < bounds.end);
        let pass = |part: &mut Part| {
            let end = (&part.rest.end).min(&bounds.end).clone();
            std::mem::replace(&mut part.rest.start, end.clone())..end
        };
        parts.filter(|part| part.rest.start >= bounds.start && !part.rest.is_empty()).map(pass).collect()
    }

    /// Counts the rows of a page that it has passed.
    pub fn count(&mut self, page: &Page) {
        for (partition, (rows, net_rows)) in page.sizes_by_partition() {
            let part = self.parts.binary_search_by_key(&partition, |part| part.partition).expect("a range passed");
            self.parts[part].net_rows += if self.counts_copies_once { net_rows.min(rows as i64) } else { net_rows };
        }
    }

    /// Lets the next page have more partitions, if the step's `cost` so far leaves room for that.
    pub fn widen(&mut self, tuning: &Tuning, cost: Cost) {
        if self.may_widen && limits::is_slight(tuning, cost) {
            self.width = self.width.saturating_mul(GROWTH);
        }
    }

    /// Each partition, with the range that was passed and the rows that it had.
    pub fn finish(self) -> impl Iterator<Item = (Partition, Range<Key>, u64)> {
        self.parts.into_iter().map(|it| (it.partition, it.start..it.rest.start, it.net_rows.max(0) as u64))
    }
}
