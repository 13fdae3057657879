//! A read-ahead's work: reading, computing, partitioning and sorting, all off the barrier's path.
//!
//! A [`Scan`] is a pure function of what it carries, so any worker can run it. Another worker gets a *replica* of the
//! inputs: pointers to their stored runs, and a copy of the uncommitted writes that are still in the owner's memory.
//! The positions stay with the owner, so a scanning worker takes no part in barriers and losing it costs a retry.

use std::ops::Range;
use std::sync::Arc;

use seamline_core::{Ownership, Result, SqlState};
use seamline_store::{Key, Trace, persevere};
use serde::{Deserialize, Serialize};

use crate::Host;
use crate::exchange::Piece;
use crate::graph::Flow;
use crate::output::Output;
use crate::request::{Ask, Caller, Reply, Request};

/// Wide rows are scanned fewer at a time.
const PAGE_BYTES: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Scan {
    pub flow: Arc<Flow>,
    pub inputs: Vec<Trace>,
    /// They are scanned in order, each in one partition, until the rows run out.
    pub ranges: Vec<Range<Key>>,
    pub max_rows: usize,
    pub ownership: Arc<Ownership>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Scanned {
    /// The start of each range that was reached, with the sum of its rows' weights.
    pub ranges: Vec<(Range<Key>, u64)>,
    /// The flow's output over them.
    pub pieces: Vec<Piece>,
    pub bytes: u64,
}

impl Scan {
    /// Runs it at `helper`, if there is one and it answers, and otherwise here.
    pub async fn run_at(self, host: &Host, helper: Option<(Arc<dyn Caller>, String)>) -> Result<Scanned> {
        if let Some((caller, address)) = helper {
            match caller.call(&address, Request(Ask::Scan(self.with_replicas()))).await.map(|response| response.0) {
                Ok(Reply::Scanned(scanned)) => return Ok(scanned),
                Ok(_) => return Err(SqlState::INTERNAL.error("the wrong reply to a scan")),
                Err(error) => tracing::warn!(address, %error, "a scan failed there, and is run here instead"),
            }
        }
        persevere(|| self.run(host)).await
    }

    pub async fn run(&self, host: &Host) -> Result<Scanned> {
        let mut output = Output::new(host, &self.flow, &self.ownership);
        let page_rows = host.tuning.batch_rows.min(self.inputs[0].rows_in(PAGE_BYTES));
        let (mut ranges, mut rows_left) = (Vec::new(), self.max_rows);
        for range in &self.ranges {
            let (mut rest, mut net_rows) = (range.clone(), 0);
            while !rest.is_empty() && rows_left > 0 {
                let advance =
                    self.flow.operator.scan(&self.inputs, &rest, rows_left.min(page_rows), &mut output).await?;
                rest.start = advance.end;
                rows_left = rows_left.saturating_sub(advance.rows_read);
                net_rows += advance.net_rows;
                tokio::task::yield_now().await;
            }
            ranges.push((range.start.clone()..rest.start, net_rows.max(0) as u64));
            if rows_left == 0 {
                break;
            }
        }
        let pieces = output.finish();
        Ok(Scanned { ranges, bytes: pieces.iter().map(|piece| piece.block.bytes().len() as u64).sum(), pieces })
    }

    fn with_replicas(&self) -> Self {
        // Whole partitions, as a join probes its right input by keys that may begin before a position.
        let (first, last) = (self.ranges[0].start.partition(), self.ranges[self.ranges.len() - 1].start.partition());
        let partitions = Key::start_of(first)..Key::start_of(last + 1);
        let inputs = self.inputs.iter().map(|input| input.replica(&partitions)).collect();
        Self {
            flow: self.flow.clone(),
            inputs,
            ranges: self.ranges.clone(),
            max_rows: self.max_rows,
            ownership: self.ownership.clone(),
        }
    }
}
