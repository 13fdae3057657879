//! Memory for the rows that statements gather before they write them.
//!
//! A statement lies inside one epoch, so its rows are all in memory at once, and it can be only so large. Large ones take
//! turns, in one [`Queue`].

use std::sync::LazyLock;
use std::time::Duration;

use seamline_core::memory::{self, Queue, Turn};
use seamline_core::{Result, SqlState};

/// How long others wait for one large statement. It may be a client that has stopped sending, or a block that is idle.
const LEASE: Duration = Duration::from_secs(10);

static QUEUE: LazyLock<Queue> = LazyLock::new(|| Queue::new(max_bytes() / 2, LEASE));

/// The most that one statement's rows may take. A column's offsets and a message's length must fit in 32 bits.
fn max_bytes() -> usize {
    (memory::limit() / 8).clamp(8 << 20, 1 << 30)
}

/// What one statement holds. Dropping it gives that back.
#[derive(Default)]
pub struct Claim(Turn);

impl Claim {
    /// The most bytes that the rows of a statement or a transaction may take.
    pub fn max_bytes() -> usize {
        max_bytes()
    }

    /// Fails if no statement's rows may come to `bytes`.
    pub fn check(bytes: usize) -> Result<()> {
        if bytes > max_bytes() {
            return Err(SqlState::LIMIT_EXCEEDED.error(format!(
                "the statement is too large: its rows may take {} MiB, and its text a 24th of that, with this worker's --memory; \
                 split it, or stream the rows over Arrow Flight",
                max_bytes() >> 20
            )));
        }
        Ok(())
    }

    /// Makes room for the statement's rows so far, which come to `bytes`.
    pub async fn grow_to(&mut self, bytes: usize) -> Result<()> {
        Self::check(bytes)?;
        QUEUE.grow(&mut self.0, bytes).await;
        Ok(())
    }
}
