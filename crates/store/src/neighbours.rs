//! Small blocks that are wanted at the same time, and lie near each other, come in one request.
//!
//! A worker that takes over a partition has nothing of it in its cache, and its first epoch wants a few small blocks of
//! every view at once. They were written together, so thousands of them lie in some hundred *spans* of objects.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use seamline_core::{Extent, ObjectName, Result};
use tokio::sync::{OnceCell, Semaphore};

use crate::Bucket;
use crate::run::FETCHES_AT_ONCE;

/// A span has the small blocks that start within one such part of an object.
const SPAN_BYTES: u64 = 512 << 10;
const SMALL_BYTES: u64 = 128 << 10;

/// None if it couldn't be fetched.
type Span = OnceCell<Option<Bytes>>;

pub(crate) struct Neighbours {
    /// Those that somebody is waiting for, by where they start.
    spans: Mutex<BTreeMap<(ObjectName, u64), Weak<Span>>>,
    turns: Semaphore,
}

impl Neighbours {
    pub fn new() -> Self {
        Self { spans: Mutex::default(), turns: Semaphore::new(FETCHES_AT_ONCE) }
    }

    /// As [`Bucket::get`], which has the last word if anything is amiss.
    pub async fn get(&self, bucket: &Bucket, extent: Extent) -> Result<Bytes> {
        let shared = if extent.len <= SMALL_BYTES { self.cut_from_span(bucket, extent).await } else { None };
        match shared.filter(|bytes| crc32fast::hash(bytes) == extent.checksum) {
            Some(bytes) => Ok(bytes),
            None => bucket.get(extent).await,
        }
    }

    async fn cut_from_span(&self, bucket: &Bucket, Extent { object, offset, len, .. }: Extent) -> Option<Bytes> {
        let (start, within) = (offset - offset % SPAN_BYTES, (offset % SPAN_BYTES) as usize);
        let span = {
            let mut spans = self.spans.lock();
            spans.retain(|_, span| span.strong_count() > 0);
            let span: Arc<Span> = spans.get(&(object, start)).and_then(Weak::upgrade).unwrap_or_default();
            spans.insert((object, start), Arc::downgrade(&span));
            span
        };
        let fetch = || async {
            let _turn = self.turns.acquire().await;
            bucket.get_unchecked(object, start..start.saturating_add(SPAN_BYTES + SMALL_BYTES)).await.ok()
        };
        span.get_or_init(fetch).await.as_ref()?.get(within..within + len as usize).map(Bytes::copy_from_slice)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use seamline_core::{Generation, SqlState};
    use tokio::time::{Duration, Instant};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_thousand_small_blocks_come_in_one_turn_and_a_wrong_one_is_still_an_error() {
        let delay = ThrottleConfig { wait_get_per_call: Duration::from_millis(100), ..ThrottleConfig::default() };
        let (bucket, neighbours) =
            (Bucket::new(Arc::new(ThrottledStore::new(InMemory::new(), delay))), Neighbours::new());
        let object = ObjectName { generation: Generation(1), writer: 0, sequence: 0 };
        let bytes: Bytes = (0..3_000_000u32).map(|at| (at % 251) as u8).collect();
        bucket.put(object, bytes.clone()).await.unwrap();
        let extents = (0..).step_by(3000).zip(bytes.chunks(3000));
        let extents: Vec<_> = extents
            .map(|(offset, block)| Extent { object, offset, len: 3000, checksum: crc32fast::hash(block) })
            .collect();

        let began = Instant::now();
        let blocks = try_join_all(extents.iter().map(|&extent| neighbours.get(&bucket, extent))).await.unwrap();
        assert!(blocks.concat() == bytes && began.elapsed() < Duration::from_millis(150));
        let wrong = neighbours.get(&bucket, Extent { checksum: 0, ..extents[7] }).await;
        assert_eq!(wrong.unwrap_err().state, SqlState::CORRUPT);
    }
}
