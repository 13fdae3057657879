//! Writes pay for the compaction that they make due.
//!
//! Each byte that a flush stores gives large merges the fuel for [`FUEL_PER_BYTE`] bytes. A page of a merge that has fuel
//! runs at the epochs' priority, and one that has none runs in idle time. So a full machine can't starve compaction, and
//! compaction takes from the epochs only in proportion to their own writes, evenly instead of in bursts.
//!
//! **Why merges keep up.** A merge makes a row's layer about six times as large, so from 2^19 rows to 2^34 it is rewritten six times. A merge
//! for dead rows rewrites eight rows for each retraction, which is at most one in two of a steady stream's rows: four more.
//! So writes cause ten times their bytes at most, and bring sixteen. The smallest merge goes first, which leaves the largest
//! ten of the sixteen: it ends before a tenth of its size has been written, and so before the next like it is due.
//!
//! **Epochs go first.** A merge that shared a core with an epoch would double its length, for as long as the merge lasts. So fuel
//! is burned only between epochs, unless merges are in *arrears*: they have done less than writes have paid for since they were
//! last idle, by more than a fixed amount. That delays them by a bounded volume of writes, and leaves the argument above as it is.
//! The same bound holds while they are *held* for a handover, and take no idle time either.

use tokio::sync::{Semaphore, watch};

use seamline_core::Result;

use crate::Pool;

const FUEL_PER_BYTE: u64 = 16;
/// A permit stands for this many bytes.
const UNIT_BYTES: u64 = 64;
/// The arrears up to which merges give way to epochs, in multiples of the fuel that can be saved up. By default, writes of
/// 1 GiB bring that much.
const MAX_ARREARS: u64 = 64;

/// The bytes of unpacked rows that merges may read at the epochs' priority.
pub(super) struct Fuel {
    permits: Semaphore,
    /// The most permits that are saved up, which bounds a burst.
    capacity: usize,
    priority: watch::Sender<Priority>,
    background: Pool,
}

/// What decides whether epochs or merges go first.
#[derive(Default)]
struct Priority {
    is_epoch_running: bool,
    is_held: bool,
    /// The bytes that writes have paid for since merges were last idle, less those that have been merged.
    arrears: u64,
}

/// Keeps large merges out of an epoch's way, until it is dropped.
pub struct RunningEpoch(watch::Sender<Priority>);

impl Drop for RunningEpoch {
    fn drop(&mut self) {
        self.0.send_modify(|it| it.is_epoch_running = false);
    }
}

impl Fuel {
    /// None yet. Work without fuel runs on `background`.
    pub fn new(capacity_bytes: u64, background: Pool) -> Self {
        let capacity = capacity_bytes.div_ceil(UNIT_BYTES) as usize;
        Self { permits: Semaphore::new(0), capacity, priority: watch::Sender::default(), background }
    }

    pub fn begin_epoch(&self) -> RunningEpoch {
        self.priority.send_modify(|it| it.is_epoch_running = true);
        RunningEpoch(self.priority.clone())
    }

    pub fn hold(&self, is_held: bool) {
        self.priority.send_modify(|it| it.is_held = is_held);
    }

    /// Waits until merges are not held, or are in arrears.
    pub async fn released(&self) {
        let _ = self.priority.subscribe().wait_for(|it| !it.is_held || it.arrears > self.max_arrears()).await;
    }

    fn max_arrears(&self) -> u64 {
        MAX_ARREARS * self.capacity as u64 * UNIT_BYTES
    }

    /// Notes that no large merge is due.
    pub fn clear_arrears(&self) {
        self.priority.send_modify(|it| it.arrears = 0);
    }

    /// Adds what a flush of this many unpacked bytes brings.
    pub fn earn(&self, bytes: u64) {
        // Those that work is waiting for are handed over at once, and don't count against the capacity.
        self.permits.add_permits((bytes * FUEL_PER_BYTE / UNIT_BYTES) as usize);
        self.permits.forget_permits(self.permits.available_permits().saturating_sub(self.capacity));
        self.priority.send_modify(|it| it.arrears += bytes * FUEL_PER_BYTE);
    }

    /// Does some work on `bytes` of rows: on this thread once it has the fuel and its turn, or in idle time if that comes first.
    pub async fn burn<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl Fn() -> T + Clone + Send + 'static,
    ) -> Result<T> {
        let (permits, when_idle) = (bytes.div_ceil(UNIT_BYTES as usize).min(self.capacity) as u32, work.clone());
        let when_idle = async { self.background.run(async move { Ok(when_idle()) }).await };
        self.priority.send_modify(|it| it.arrears = it.arrears.saturating_sub(bytes as u64));
        let max_arrears = self.max_arrears();
        let fueled = async {
            let fuel = self.permits.acquire_many(permits).await.expect("it is never closed");
            let _ = self.priority.subscribe().wait_for(|it| !it.is_epoch_running || it.arrears > max_arrears).await;
            fuel.forget();
        };
        tokio::select! {
            biased;
            () = fueled => {}
            done = when_idle => return done,
        }
        Ok(work())
    }
}
