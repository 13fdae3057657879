//! Memory for the rows that statements gather before they write them.
//!
//! A statement lies inside one epoch, so its rows are all in memory at once, and it can be only so large. Smaller ones
//! share a pool. One that finds no room there waits to be the only *large* one, and leaves the pool. So the total has a
//! bound, and those who wait never wait for each other.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use seamline_core::{Result, SqlState};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const KIB: usize = 1 << 10;
/// Ordinary statements are never counted, and so never wait.
const FREE_BYTES: usize = 256 * KIB;
/// The large one may be a client that has stopped sending.
const PATIENCE: Duration = Duration::from_secs(60);
/// Whatever the memory, a column's offsets and a message's length must fit in 32 bits.
const MOST_BYTES: usize = 1 << 30;

static ROOM: OnceLock<Room> = OnceLock::new();

struct Room {
    statement_bytes: usize,
    /// In KiB.
    pool: Arc<Semaphore>,
    large: Arc<Semaphore>,
}

impl Room {
    fn get() -> &'static Self {
        ROOM.get_or_init(|| Self::new(MOST_BYTES))
    }

    fn new(statement_bytes: usize) -> Self {
        let statement_bytes = statement_bytes.min(MOST_BYTES);
        let pool = Arc::new(Semaphore::new(statement_bytes / 2 / KIB));
        Self { statement_bytes, pool, large: Arc::new(Semaphore::new(1)) }
    }
}

/// Lets one statement's rows take `bytes`, and all in this process half as much again. Call it before any statement.
pub fn limit_writes(bytes: usize) {
    ROOM.get_or_init(|| Room::new(bytes));
}

/// What one statement holds. Dropping it gives that back.
#[derive(Default)]
pub struct Claim {
    share: Option<OwnedSemaphorePermit>,
    is_large: bool,
}

impl Claim {
    /// Whether others may be waiting for it.
    pub fn holds_any(&self) -> bool {
        self.share.is_some()
    }

    /// Fails if no statement's rows may come to `bytes`.
    pub fn check(bytes: usize) -> Result<()> {
        let room = Room::get();
        if bytes > room.statement_bytes.max(FREE_BYTES) {
            return Err(SqlState::LIMIT_EXCEEDED.error(format!(
                "the statement is too large: its rows may take {} MiB, and its text a 24th of that, with this worker's --memory; \
                 split it, or stream the rows over Arrow Flight",
                room.statement_bytes >> 20
            )));
        }
        Ok(())
    }

    /// Makes room for the statement's rows so far, which come to `bytes`.
    pub async fn grow_to(&mut self, bytes: usize) -> Result<()> {
        Self::check(bytes)?;
        let room = Room::get();
        let held = self.share.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        let more = (bytes.saturating_sub(FREE_BYTES) / KIB).saturating_sub(held);
        if self.is_large || more == 0 {
            return Ok(());
        }
        match (room.pool.clone().try_acquire_many_owned(more as u32), &mut self.share) {
            (Ok(more), Some(share)) => share.merge(more),
            (Ok(more), None) => self.share = Some(more),
            (Err(_), _) => {
                let turn = tokio::time::timeout(PATIENCE, room.large.clone().acquire_owned()).await;
                let crowded = || SqlState::OUT_OF_MEMORY.error("other large statements hold the memory; try again");
                (self.share, self.is_large) = (Some(turn.ok().and_then(Result::ok).ok_or_else(crowded)?), true);
            }
        }
        Ok(())
    }
}
