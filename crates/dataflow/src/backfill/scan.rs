//! A read-ahead's work: reading, computing, partitioning and sorting, all off the barrier's path.
//!
//! A [`Scan`] is a pure function of what it carries, so any worker can run it. Another worker gets a *replica* of the
//! inputs: pointers to their stored runs, and a copy of the uncommitted writes that are still in the owner's memory.
//! The positions stay with the owner, so a scanning worker takes no part in barriers and losing it costs a retry.
//!
//! Its cost is bounded whatever the flow does with a row. It stops early, between pages, once it has done enough; and
//! if one page alone is too much, it starts again with smaller pages.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use seamline_core::{Ownership, Result, SqlState};
use seamline_store::{Key, Trace};
use serde::{Deserialize, Serialize};

use crate::Host;
use crate::exchange::Piece;
use crate::graph::Flow;
use crate::meter::{Cost, Meter};
use crate::output::Output;

/// Wide rows are scanned fewer at a time.
const PAGE_BYTES: usize = 16 << 20;
/// A read-ahead gives up its turn after this long.
const ENOUGH_TIME: Duration = Duration::from_millis(500);
/// By how much a page that was too much is cut.
const SHRINK: usize = 8;
const ADVICE: &str = "Filter or aggregate before the join, or join on a more selective key";

#[derive(Serialize, Deserialize)]
pub(crate) struct Scan {
    pub flow: Arc<Flow>,
    pub inputs: Vec<Trace>,
    /// They are scanned in order, each in one partition, until the rows run out.
    pub ranges: Vec<Range<Key>>,
    pub max_rows: usize,
    /// The most rows in a page, as the last read-ahead advised.
    pub page_rows: usize,
    /// The pairs that the flow's whole backfill may still form.
    pub pairs_left: u64,
    pub ownership: Arc<Ownership>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Scanned {
    /// The start of each range that was reached, with the rows that it had.
    pub ranges: Vec<(Range<Key>, u64)>,
    /// The flow's output over them.
    pub pieces: Vec<Piece>,
    pub bytes: u64,
    pub pairs: u64,
    pub time: Duration,
    /// The name of the worker that ran it, unless that is the owner.
    pub scanner: Option<String>,
    /// What the next read-ahead should start with.
    pub page_rows: usize,
}

impl Scan {
    /// Fails with `REFUSED` if the backfill has no hope.
    pub async fn run(&self, host: &Host) -> Result<Scanned> {
        let span = self.ranges[0].start.clone()..self.ranges[self.ranges.len() - 1].end.clone();
        self.inputs[0].prefetch(&host.store, &span, self.max_rows).await?;
        let mut page_rows = self.page_rows.min(self.max_rows).min(self.inputs[0].rows_in(PAGE_BYTES));
        loop {
            let is_too_much = |cost: Cost| match page_rows {
                _ if cost.pairs > self.pairs_left => true,
                // The last resort may take more, as few rows are that heavy.
                1 => cost.bytes > host.tuning.output_bytes / 4,
                _ => cost.bytes > host.tuning.output_bytes / 16 || cost.pairs > host.tuning.max_pairs / 16,
            };
            let meter = Meter::default();
            let attempt = self.attempt(host, &meter, page_rows);
            let Cost { bytes, pairs, .. } = match meter.run(host, attempt, |it| is_too_much(it).then_some(it)).await {
                Ok((scanned, time)) => return scanned.map(|scanned| Scanned { time, ..scanned }),
                Err(cost) => cost,
            };
            let refusal = |reason: &str| SqlState::REFUSED.error(format!("{reason}. {ADVICE}"));
            if pairs > self.pairs_left {
                return Err(refusal("its joins would pair billions of rows"));
            } else if page_rows == 1 {
                return Err(refusal(&format!("a single row or group yields over {} MiB", bytes >> 20)));
            }
            page_rows = page_rows.div_ceil(SHRINK);
        }
    }

    async fn attempt(&self, host: &Host, meter: &Meter, page_rows: usize) -> Result<Scanned> {
        let is_enough = |Cost { time, bytes, pairs }| {
            time >= ENOUGH_TIME || bytes >= host.tuning.output_bytes / 64 || pairs >= host.tuning.max_pairs / 64
        };
        let mut output = Output::new(host, meter, &self.flow.sinks, &self.flow.errors, &self.ownership);
        let (mut ranges, mut rows_left) = (Vec::new(), self.max_rows);
        for range in &self.ranges {
            let (mut rest, mut net_rows) = (range.clone(), 0);
            while !rest.is_empty() && rows_left > 0 {
                let advance =
                    self.flow.operator.scan(&self.inputs, &rest, rows_left.min(page_rows), &mut output).await?;
                rest.start = advance.end;
                // Copies of a row are stored as one, which can't be scanned a part at a time to suit a rate limit.
                net_rows += advance.net_rows.min(advance.rows_read as i64);
                tokio::task::yield_now().await;
                rows_left = if is_enough(meter.read()) { 0 } else { rows_left.saturating_sub(advance.rows_read) };
            }
            ranges.push((range.start.clone()..rest.start, net_rows.max(0) as u64));
            if rows_left == 0 {
                break;
            }
        }
        let pieces = output.finish();
        let bytes = pieces.iter().map(|piece| piece.block.bytes().len() as u64).sum();
        let cost @ Cost { pairs, time, .. } = meter.read();
        let page_rows = if is_enough(cost) { page_rows } else { page_rows.saturating_mul(2) };
        Ok(Scanned { ranges, pieces, bytes, pairs, time, scanner: None, page_rows })
    }

    /// The same scan, for another worker to run.
    pub fn with_replicas(&self) -> Self {
        // Whole partitions, as a join probes its right input by keys that may begin before a position.
        let (first, last) = (self.ranges[0].start.partition(), self.ranges[self.ranges.len() - 1].start.partition());
        let partitions = Key::start_of(first)..Key::start_of(last + 1);
        let inputs = self.inputs.iter().map(|input| input.replica(&partitions)).collect();
        Self {
            flow: self.flow.clone(),
            inputs,
            ranges: self.ranges.clone(),
            ownership: self.ownership.clone(),
            ..*self
        }
    }
}
