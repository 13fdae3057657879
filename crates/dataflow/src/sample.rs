//! Random samples of a relation, for the planner.
//!
//! Rows are hash-partitioned, so a few whole partitions are a random sample of the keys. Those are read, and thinned out
//! at random. Of a partition too large to read quickly only the first rows are seen, and they have its lowest keys.

use std::hash::BuildHasher;
use std::sync::Arc;

use arrow::array::UInt32Array;
use seamline_core::cluster::Sample;
use seamline_core::{Changes, Extent, Result, memory};
use seamline_store::{ArrangementId, Cut, Key};
use serde::{Deserialize, Serialize};

use crate::Host;
use crate::graph::Finalizer;
use crate::host::run_on;
use crate::selection::rows_in;

/// The most bytes of rows that are read for one sample, counting all their columns.
const MAX_READ_BYTES: usize = 64 << 20;
/// Nor does a sample read more than one part in this many of the memory, as each of many joins may be taking one.
const MEMORY_SHARE: usize = 32;
/// The most bytes in a sample, likewise.
const MAX_SAMPLE_BYTES: usize = 16 << 20;

/// A request for about `rows` rows of one worker's part of an arrangement.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SampleRead {
    pub manifest: Extent,
    pub arrangement: ArrangementId,
    pub finalizer: Option<Arc<Finalizer>>,
    pub columns: Vec<usize>,
    pub rows: usize,
    /// How many partitions that worker has.
    pub partitions: usize,
}

impl SampleRead {
    /// The sample, with the size of that worker's part.
    pub async fn run(mut self, host: &Host) -> Result<Sample> {
        let store = host.store.for_reads();
        let Some(trace) = rows_in(&store, self.manifest, self.arrangement, &mut self.finalizer).await? else {
            return Ok(Sample::default());
        };
        let is_beyond_memory = trace.bytes_in_bucket() > host.memory_bytes / 2;
        let compiler = host.compiler.clone();
        run_on(&host.reading, async move {
            let wanted = self.rows.min(trace.rows_in(MAX_SAMPLE_BYTES));
            // A page ends between partitions if it can, so room for two is sure to give a whole one.
            let partition_rows = trace.stored_rows() as usize / self.partitions.max(1);
            let max_bytes = MAX_READ_BYTES.min(memory::limit() / MEMORY_SHARE);
            let max_rows = (2 * partition_rows.max(wanted)).min(trace.rows_in(max_bytes));
            let page = trace.page(&store, &Key::everything(), max_rows, Cut::Anywhere).await?;
            let (rows, relation_rows) = match &self.finalizer {
                Some(finalizer) => {
                    let rows = finalizer.rows(&*compiler, trace.layout().key().len(), page.sorted(None).changes())?;
                    let all = (rows.len() as u64 * trace.stored_rows()).div_ceil(page.rows().max(1) as u64);
                    (rows, all)
                }
                None if page.rows() > 0 => (page.present(Some(&self.columns)), trace.net_rows()),
                None => (trace.layout().nothing(), trace.net_rows()),
            };
            let (rows, count) = (rows.project(&self.columns), rows.len().min(wanted));
            let places = UInt32Array::from(scattered(count, rows.len()));
            Ok(Sample { rows: rows.take(&places), relation_rows, is_beyond_memory })
        })
        .await
    }
}

/// `count` of the numbers below `len`, in order, as if drawn at random. Even steps would never draw two adjacent rows,
/// which are the ones that share the start of their key, and so make that look unique.
fn scattered(count: usize, len: usize) -> Vec<u32> {
    let (mut places, state) = (Vec::from_iter(0..len as u32), foldhash::quality::FixedState::default());
    if count < len {
        places.select_nth_unstable_by_key(count, |place| state.hash_one(place));
    }
    places.truncate(count);
    places.sort_unstable();
    places
}

/// One sample from those of some workers, who have this `share` of all partitions.
pub(crate) fn combine(parts: &[Sample], share: f64) -> Sample {
    let parts = Vec::from_iter(parts.iter().filter(|part| part.relation_rows > 0));
    if parts.is_empty() {
        return Sample::default();
    }
    let relation_rows = (parts.iter().map(|part| part.relation_rows as f64).sum::<f64>() / share) as u64;
    let is_beyond_memory = parts.iter().any(|part| part.is_beyond_memory);
    Sample { rows: Changes::concat(parts.iter().map(|part| &part.rows)), relation_rows, is_beyond_memory }
}
