//! Writes pay for the compaction that they make due.
//!
//! Each byte that a flush stores gives large merges the fuel for [`FUEL_PER_BYTE`] bytes. A page of a merge that has fuel
//! runs at the epochs' priority, and one that has none runs in idle time. So a full machine can't starve compaction, and
//! compaction takes from the epochs only in proportion to their own writes, evenly instead of in bursts.
//!
//! **Why merges keep up.** A row is rewritten once in each tier, and the large tiers from 2^19 rows to 2^34 are six. A merge
//! for dead rows rewrites eight rows for each retraction, which is at most one in two of a steady stream's rows: four more.
//! So writes cause ten times their bytes at most, and bring sixteen. The smallest merge goes first, which leaves the largest
//! ten of the sixteen: it ends before a tenth of its size has been written, and so before the next like it is due.

use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use seamline_core::Result;

use crate::joined;

const FUEL_PER_BYTE: u64 = 16;
/// A permit stands for this many bytes.
const UNIT_BYTES: u64 = 64;

/// The bytes of unpacked rows that merges may read at the epochs' priority.
pub(super) struct Fuel {
    permits: Semaphore,
    /// The most permits that are saved up, which bounds a burst.
    capacity: usize,
    background: Handle,
}

impl Fuel {
    /// None yet. Work without fuel runs on `background`.
    pub fn new(capacity_bytes: u64, background: Handle) -> Self {
        Self { permits: Semaphore::new(0), capacity: capacity_bytes.div_ceil(UNIT_BYTES) as usize, background }
    }

    /// Adds what a flush of this many unpacked bytes brings.
    pub fn earn(&self, bytes: u64) {
        // Those that work is waiting for are handed over at once, and don't count against the capacity.
        self.permits.add_permits((bytes * FUEL_PER_BYTE / UNIT_BYTES) as usize);
        self.permits.forget_permits(self.permits.available_permits().saturating_sub(self.capacity));
    }

    /// Does some work on `bytes` of rows: on this thread once it has the fuel, or in idle time if that comes first.
    pub async fn burn<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl Fn() -> T + Clone + Send + 'static,
    ) -> Result<T> {
        let (permits, when_idle) = (bytes.div_ceil(UNIT_BYTES as usize).min(self.capacity) as u32, work.clone());
        let when_idle = async { AbortOnDropHandle::new(self.background.spawn(async move { Ok(when_idle()) })).await };
        tokio::select! {
            biased;
            fuel = self.permits.acquire_many(permits) => fuel.expect("it is never closed").forget(),
            done = when_idle => return joined(done),
        }
        Ok(work())
    }
}
