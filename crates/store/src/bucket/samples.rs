//! Tells an upload that is lost from one that crosses a narrow link. Buffers hide its progress, so *samples* are stored beside it.
//!
//! > An upload counts as lost once it has taken twice as long as the latest sample would have for as many bytes.
//!
//! Only the latest sample counts, and a small one is never more than two seconds away. So however long a fault has lasted, and whatever
//! the link was like before it, a lost upload is found within seconds of its end. Large samples are paced by the small ones, and
//! take a quarter at most of what the link gives one connection.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use object_store::ObjectStoreExt;
use tokio::time::{Instant, sleep, sleep_until};

use super::Bucket;
use super::attempts::Attempts;
use super::hedge::{Direction, MAX_SILENCE, SMALL_BYTES, until_older};

/// The size of the sample that shows whether the link is full.
const LARGE_SAMPLE_BYTES: u64 = 256 << 10;
/// How many times as long as a sample would have an upload may take.
const MARGIN: u64 = 2;

/// So many `bytes` that don't compress, as a path or a file system would carry zeros faster than rows. They are always the same.
pub(super) fn noise(bytes: u64) -> Bytes {
    let (mut all, mut word) = (vec![0; bytes as usize], 0x9e37_79b9_7f4a_7c15_u64);
    for chunk in all.as_chunks_mut::<8>().0 {
        word ^= word << 13;
        word ^= word >> 7;
        word ^= word << 17;
        *chunk = word.to_le_bytes();
    }
    all.into()
}

impl Bucket {
    /// Returns once an upload of so many `bytes`, which began at `since`, counts as lost. While the link has room, that is after
    /// its `timeout` at the latest.
    pub(super) async fn until_lost(&self, bytes: u64, since: Instant, timeout: impl Fn() -> Duration) {
        if bytes <= SMALL_BYTES || self.unpooled.is_none() {
            return until_older(|| since, || timeout().min(2 * MAX_SILENCE)).await;
        }
        until_older(|| since, || timeout().min(MAX_SILENCE)).await;
        let sample_bytes = if bytes > LARGE_SAMPLE_BYTES { LARGE_SAMPLE_BYTES } else { SMALL_BYTES };
        loop {
            let (began, prompt) = (Instant::now(), self.traffic[Direction::Upload as usize].timeout(self.priority, 0));
            let took = self.sample(sample_bytes).await;
            let expected = took.mul_f64((MARGIN * bytes) as f64 / sample_bytes as f64);
            let pause = async {
                sleep(MAX_SILENCE).await;
                if sample_bytes > SMALL_BYTES {
                    self.until_outpaced(2 * sample_bytes, began).await;
                }
            };
            tokio::select! {
                biased;
                () = sleep_until(since + if took < prompt { expected.min(timeout()) } else { expected }) => return,
                () = pause => {}
            }
        }
    }

    /// The same by small samples alone.
    async fn until_outpaced(&self, bytes: u64, since: Instant) {
        while self.sample(SMALL_BYTES).await * (MARGIN * bytes / SMALL_BYTES) as u32 > since.elapsed() {
            sleep(MAX_SILENCE).await;
        }
    }

    /// Stores so many `bytes` on new connections until an attempt is answered, and returns the time that this one has taken.
    fn sample(&self, bytes: u64) -> BoxFuture<'_, Duration> {
        let put = move || async move {
            let began = Instant::now();
            let _ = self.client_for(1).put(&self.probe_path(), noise(bytes).into()).await;
            if bytes <= SMALL_BYTES {
                self.traffic[Direction::Upload as usize].measure(bytes, began.elapsed(), false);
            }
            began.elapsed()
        };
        async move {
            let mut attempts = Attempts::keeping(if bytes > SMALL_BYTES { 1 } else { 4 });
            loop {
                attempts.push(put());
                let (since, timeout) =
                    (Instant::now(), self.traffic[Direction::Upload as usize].timeout(self.priority, 0));
                let pause = (timeout * attempts.count()).min(MAX_SILENCE);
                let is_lost = async {
                    sleep(pause).await;
                    if bytes > SMALL_BYTES {
                        self.until_outpaced(bytes, since).await;
                    }
                };
                tokio::select! {
                    biased;
                    took = attempts.next() => return took,
                    () = is_lost => {}
                }
            }
        }
        .boxed()
    }
}
