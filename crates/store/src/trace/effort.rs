//! What a run has cost those who searched it. Compaction merges sooner where that is much.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// The work that readers have done to find rows in a run, since this worker has had it. Copies of the run share one count.
///
/// The unit is one key's test against a Bloom filter. The prices are rough, and no answer rests on them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Effort(Arc<AtomicU64>);

impl Effort {
    /// Routing a key through a segment's index, and testing its filter.
    pub const FILTERED_KEY: u64 = 1;
    /// Searching a block for a key, and unpacking what it has.
    pub const SEARCHED_KEY: u64 = 6;
    /// Finding where a range begins and ends in a run.
    pub const RANGE: u64 = 32;
    /// Reading and verifying a part that was not in memory.
    pub const READ: u64 = 128;
    /// Merging a narrow row: it is also packed, uploaded, fetched by a second home and cached twice.
    pub const MERGED_ROW: u64 = 12;

    /// Notes `count` operations of this `price`.
    pub fn add(&self, count: usize, price: u64) {
        self.0.fetch_add(count as u64 * price, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}
