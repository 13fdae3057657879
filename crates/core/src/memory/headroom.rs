//! Admission control for background work: as many pieces of it run at once as the node has free memory for.
//!
//! A claim is what a piece of work expects to take. It holds back only other such work, and is no charge to any account.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Mutex;

use super::{available, limit};

/// Nothing tells when memory has been freed, so the first in line looks this often.
const LOOK_EVERY: Duration = Duration::from_millis(2);

/// The sum of all claims.
static CLAIMED_BYTES: AtomicUsize = AtomicUsize::new(0);
/// Held by the first of those that wait.
static LINE: Mutex<()> = Mutex::const_new(());

/// A claim on the node's free memory, until it is dropped.
pub struct Headroom(usize);

impl Headroom {
    /// Waits until `bytes` are available beyond all other claims, or there are none. So one piece of work can always run, and
    /// one that claims more than is free runs alone. First come, first served.
    pub async fn claim(bytes: usize) -> Self {
        // The nodes of a simulation share a process, and must share nothing else.
        if limit() == usize::MAX {
            return Self(0);
        }
        let (bytes, _first) = (bytes.min(limit()), LINE.lock().await);
        while let claimed @ 1.. = CLAIMED_BYTES.load(Relaxed)
            && claimed + bytes > available()
        {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        CLAIMED_BYTES.fetch_add(bytes, Relaxed);
        Self(bytes)
    }
}

impl Drop for Headroom {
    fn drop(&mut self) {
        CLAIMED_BYTES.fetch_sub(self.0, Relaxed);
    }
}
