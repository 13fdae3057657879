//! A bound on the bytes that many requests together have in flight, so that they stay within `--memory` and don't swamp a link.

use std::task::Poll;

use futures::FutureExt;
use seamline_core::Result;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::task::AbortOnDropHandle;

use crate::joined;

/// A number of bytes that requests reserve parts of, first come, first served.
#[derive(Debug)]
pub(crate) struct ByteBudget {
    permits: Semaphore,
    capacity_bytes: u64,
}

impl ByteBudget {
    pub fn new(capacity_bytes: u64) -> Self {
        let capacity_bytes = capacity_bytes.clamp(1, u32::MAX.into());
        Self { permits: Semaphore::new(capacity_bytes as usize), capacity_bytes }
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    /// Waits until `bytes` are free. A request for more than the capacity waits to be the only one.
    ///
    /// Call it within [`detached`], as a reservation whose future is no longer polled would block all other readers.
    pub async fn reserve(&self, bytes: u64) -> SemaphorePermit<'_> {
        self.permits.acquire_many(bytes.min(self.capacity_bytes) as u32).await.expect("it is never closed")
    }
}

/// Runs `work` here until it first has to wait, and from then on as a task, which goes on even if the caller stops polling.
pub(crate) async fn detached<T: Send + 'static>(work: impl Future<Output = Result<T>> + Send + 'static) -> Result<T> {
    let mut work = work.boxed();
    match futures::poll!(&mut work) {
        Poll::Ready(outcome) => outcome,
        Poll::Pending => joined(AbortOnDropHandle::new(tokio::spawn(work)).await),
    }
}
