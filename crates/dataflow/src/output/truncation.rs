//! Where a scan's rows for truncated arrangements wait, until most of them can be dropped.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::Int16Array;
use seamline_core::Changes;
use seamline_store::{Mark, Truncator};

use super::{Output, Transform};

/// A truncator may hold this many batches' bytes.
const HELD_BATCHES: usize = 4;

/// The truncator of each sink that has one.
#[derive(Default)]
pub(crate) struct Truncators {
    by_sink: BTreeMap<usize, Truncator>,
    /// About how many rows are being scanned. Changes are never truncated by themselves: the few best of those would say
    /// nothing of a group, and leave it a fence just behind its winners.
    pub expected_rows: usize,
}

/// Each row, with a last column that marks it as a true one.
pub(super) fn mark(mut rows: Changes) -> Changes {
    rows.columns.push(Arc::new(Int16Array::from(vec![Mark::Row as i16; rows.len()])));
    rows
}

impl Output<'_> {
    /// Takes rows that have been through all of a sink's transforms, if they are to be truncated.
    pub(super) fn truncate(&mut self, sink: usize, changes: &Changes) -> bool {
        let (Truncators { by_sink, expected_rows }, tuning) = (&mut self.truncators, &self.host.tuning);
        let (Some(&Transform::Truncate(reserve)), true) =
            (self.sinks[sink].transforms.last(), *expected_rows >= tuning.sort_rows / 2)
        else {
            return false;
        };
        let new = || Truncator::new(&self.sinks[sink].target.layout, tuning.reserve_rows(reserve), *expected_rows);
        let truncator = by_sink.entry(sink).or_insert_with(new);
        let before = truncator.bytes();
        truncator.add(changes);
        self.meter.hold(truncator.bytes() as i64 - before as i64);
        if truncator.bytes() >= HELD_BATCHES * tuning.batch_bytes {
            self.finish_truncating();
        }
        true
    }

    /// Hands what the truncators keep to their sinks' buffers.
    pub(super) fn finish_truncating(&mut self) {
        for (sink, truncator) in std::mem::take(&mut self.truncators.by_sink) {
            self.meter.hold(-(truncator.bytes() as i64));
            truncator.finish().iter().for_each(|rows| self.buffer(sink, rows));
        }
    }
}
