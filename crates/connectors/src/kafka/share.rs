//! How much of a worker's memory a Kafka table gets.
//!
//! > All consumers together hold about a quarter of the memory at most, and their batches shrink as the node fills.
//!
//! Each table has a consumer on every worker. They share that quarter equally, by the size of their batches. But each holds a
//! few threads and a producer's batch whatever its share, so the number of tables has a limit.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use seamline_core::memory::{self, Holder};
use seamline_core::{LargestWorkers, Result, SqlState};

use crate::job::DOWN;

const MIN_SHARE_BYTES: usize = 4 << 20;
const MAX_BATCH_BYTES: usize = 2 << 20;
/// The batches of one consumer that can be on their way to the inbox, and the forms of the one that is being decoded.
const BATCHES_PER_SHARE: usize = 16;
/// librdkafka holds a few fetches, and unpacks each [to many times its size](super::packed).
const FETCHES_PER_MEMORY: usize = 8192;
pub const MIN_FETCH_BYTES: usize = 32 << 10;
const MAX_FETCH_BYTES: usize = 1 << 20;
const MESSAGES_PER_MEMORY: usize = 16;

static CONSUMERS: AtomicUsize = AtomicUsize::new(0);

fn total_bytes() -> usize {
    memory::limit() / 4
}

/// Fails if there is no room for one more than so many tables.
pub fn check_room(tables: usize) -> Result<()> {
    if tables < total_bytes() / MIN_SHARE_BYTES {
        return Ok(());
    }
    Err(SqlState::REFUSED.error(format!(
        "{tables} tables follow Kafka topics already, and each needs {} MiB of every worker's --memory",
        (MIN_SHARE_BYTES * 4) >> 20
    )))
}

/// How much to ask a broker for at a time.
pub fn fetch_bytes() -> usize {
    (memory::limit() / FETCHES_PER_MEMORY).clamp(MIN_FETCH_BYTES, MAX_FETCH_BYTES)
}

/// The most that one compressed message may unpack to.
pub fn max_message_bytes() -> usize {
    memory::limit() / MESSAGES_PER_MEMORY
}

/// The most that the index of one table's rejects may take.
pub fn max_reject_index_bytes() -> usize {
    memory::limit() / 16
}

/// The most that a merging consumer's cache of [stamps](super::stamps) may take: an eighth of its share.
pub fn max_cached_stamps_bytes() -> usize {
    total_bytes() / CONSUMERS.load(Relaxed).max(1) / 8
}

/// What the buffers of a [merge](super::merge) may take together: a quarter of its consumer's share.
pub fn merge_bytes() -> usize {
    total_bytes() / CONSUMERS.load(Relaxed).max(1) / 4
}

/// One consumer's share, for as long as it reads.
pub struct Share {
    largest: LargestWorkers,
}

impl Share {
    pub fn take(largest: LargestWorkers) -> Self {
        CONSUMERS.fetch_add(1, Relaxed);
        Self { largest }
    }

    /// The reason to reject a message that unpacks to more `bytes` than [`max_message_bytes`]. Fails if a larger worker would
    /// take it: a reject is for good, and so must not depend on who happens to read the partition.
    pub fn reason_to_reject(&self, bytes: u64) -> Result<String> {
        let reason = format!("it unpacks to {bytes} bytes, and this worker's --memory allows {}", max_message_bytes());
        let LargestWorkers { names, memory_bytes } = &self.largest;
        if bytes > memory_bytes / MESSAGES_PER_MEMORY as u64 {
            return Ok(reason);
        }
        let names = Vec::from_iter(names.iter().map(String::as_str)).join(", ");
        Err(DOWN.error(format!(
            "a message waits for a larger worker: {reason}. Give the smaller workers the {} MiB of {names}, or stop them \
             while a larger one runs. To have the message rejected, start {names} with less",
            memory_bytes.div_ceil(1 << 20)
        )))
    }

    pub fn batch_bytes(&self) -> usize {
        let allowed_bytes = Holder::Kafka.allowance(memory::limit(), memory::available());
        (allowed_bytes / CONSUMERS.load(Relaxed) / BATCHES_PER_SHARE).min(MAX_BATCH_BYTES)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        CONSUMERS.fetch_sub(1, Relaxed);
    }
}
