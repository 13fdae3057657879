//! Backpressure for work that can wait: large writes take turns, so that the ledger seldom has to refuse one.
//!
//! Those that fit share a pool. One that doesn't may go on as the only one outside it, and then grows without waiting again.
//! So the total has a bound, and those who wait never wait for each other.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout};

use super::account::SMALL_BYTES;

const KIB: usize = 1 << 10;

/// Where one sort of work waits for memory.
pub struct Queue {
    /// In KiB.
    pool: Arc<Semaphore>,
    pool_kib: usize,
    /// The last to go outside the pool: a channel that closes with its turn, and when that began. The next holds the lock.
    outside: Mutex<Option<(oneshot::Receiver<()>, Instant)>>,
    lease: Duration,
}

/// What one piece of work has been allowed by a queue, until it is dropped.
#[derive(Default)]
pub struct Turn {
    share: Option<OwnedSemaphorePermit>,
    outside: Option<oneshot::Sender<()>>,
}

impl Turn {
    /// Whether others may be waiting for it.
    pub fn holds_any(&self) -> bool {
        self.share.is_some() || self.outside.is_some()
    }
}

impl Queue {
    /// One that has been outside the pool for its `lease` is no longer waited for, and only its account bounds it then.
    pub fn new(pool_bytes: usize, lease: Duration) -> Self {
        let pool_kib = (pool_bytes / KIB).min(u32::MAX as usize);
        Self { pool: Arc::new(Semaphore::new(pool_kib)), pool_kib, outside: Mutex::default(), lease }
    }

    /// Waits until `turn` covers `bytes` in all. Small work never waits. It is safe to cancel.
    pub async fn grow(&self, turn: &mut Turn, bytes: usize) {
        let wanted = bytes.saturating_sub(SMALL_BYTES) / KIB;
        let more = wanted.saturating_sub(turn.share.as_ref().map_or(0, OwnedSemaphorePermit::num_permits));
        if more == 0 || turn.outside.is_some() {
            return;
        }
        tokio::select! {
            biased;
            Ok(more) = self.pool.clone().acquire_many_owned(more as u32), if wanted <= self.pool_kib => match &mut turn.share {
                Some(share) => share.merge(more),
                None => turn.share = Some(more),
            },
            outside = self.go_outside() => *turn = Turn { share: None, outside: Some(outside) },
        }
    }

    async fn go_outside(&self) -> oneshot::Sender<()> {
        let mut last = self.outside.lock().await;
        if let Some((ended, since)) = &mut *last {
            let _ = timeout(self.lease.saturating_sub(since.elapsed()), ended).await;
        }
        let (turn, ended) = oneshot::channel();
        *last = Some((ended, Instant::now()));
        turn
    }
}
