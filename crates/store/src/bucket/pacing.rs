//! Paces the downloads that nobody waits for, so that they don't fill the path to the store.
//!
//! One segment can take a narrow path for many seconds. The node's probes and its epochs' reads would wait behind it, and the node
//! would be left out for its own prefetching. So such downloads are cut into ranges, of which only a *window* of bytes is in flight.
//!
//! > The window is what the path has lately carried in [`TARGET_DELAY`], beyond its latency.
//!
//! A store that is slow to answer is no narrow path, and fewer bytes would not help it. So a range that has had the smallest window
//! to itself, and thus has waited behind no other, gives the latency anew.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::watch;
use tokio::time::Instant;

/// The longest that other requests should wait behind paced downloads.
const TARGET_DELAY: Duration = Duration::from_millis(500);
/// The first and the smallest window.
const MIN_WINDOW_BYTES: u64 = 64 << 10;
/// The most by which the window exceeds what has been in flight at once.
const MAX_GROWTH: f64 = 4.0;

#[derive(Debug)]
pub(super) struct Pacer(watch::Sender<Window>);

#[derive(Debug)]
struct Window {
    bytes: u64,
    bytes_in_flight: u64,
    latency: Duration,
}

/// A range's bytes in the window, for as long as it lives.
struct InFlight<'a> {
    pacer: &'a Pacer,
    bytes: u64,
    /// All bytes that were in flight as it was asked for, its own included.
    queued_bytes: u64,
}

impl Default for Pacer {
    fn default() -> Self {
        Self(watch::Sender::new(Window { bytes: MIN_WINDOW_BYTES, bytes_in_flight: 0, latency: Duration::MAX }))
    }
}

impl Pacer {
    /// Reads a `range` of a file, in as many calls to `get` as the window requires.
    pub(super) async fn download<F: Future<Output = object_store::Result<Bytes>>>(
        &self,
        Range { mut start, end }: Range<u64>,
        get: impl Fn(Range<u64>) -> F,
    ) -> object_store::Result<Bytes> {
        let mut parts = Vec::new();
        while start < end {
            let (in_flight, began) = (self.enter(end - start).await, Instant::now());
            let part = get(start..start + in_flight.bytes).await?;
            self.0.send_modify(|window| window.learn(in_flight.queued_bytes, began.elapsed()));
            // A file that is too short ends here.
            start = if (part.len() as u64) < in_flight.bytes { end } else { start + in_flight.bytes };
            parts.push(part);
        }
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }

    /// Waits for room for the `wanted` bytes, or for a whole window of them.
    async fn enter(&self, wanted: u64) -> InFlight<'_> {
        let mut changes = self.0.subscribe();
        loop {
            let mut entered = None;
            self.0.send_if_modified(|window| {
                let bytes = wanted.min(window.bytes);
                if window.bytes_in_flight + bytes <= window.bytes {
                    window.bytes_in_flight += bytes;
                    entered = Some(InFlight { pacer: self, bytes, queued_bytes: window.bytes_in_flight });
                }
                false
            });
            match entered {
                Some(in_flight) => return in_flight,
                None => changes.changed().await.expect("the pacer outlives this"),
            }
        }
    }
}

impl Window {
    /// Learns from a range that `took` so long, as the last of `queued_bytes`.
    fn learn(&mut self, queued_bytes: u64, took: Duration) {
        let is_smallest = self.bytes.max(queued_bytes) == MIN_WINDOW_BYTES;
        self.latency = if is_smallest { took } else { took.min(self.latency) };
        let growth = TARGET_DELAY.div_duration_f64(took - self.latency).min(MAX_GROWTH);
        let carried = ((queued_bytes as f64 * growth) as u64).max(MIN_WINDOW_BYTES);
        self.bytes = if growth < 1.0 { carried.min(self.bytes) } else { carried.max(self.bytes) };
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.pacer.0.send_modify(|window| window.bytes_in_flight -= self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::{sleep, sleep_until};

    use super::*;

    const FILE_BYTES: u64 = 2 << 20;

    /// Downloads `files`, eight at a time, over a path that carries one range after the other at `rate` bytes a second. Returns the
    /// seconds that all have taken, and the longest queue of the path in seconds.
    async fn play(pacer: &Pacer, files: u64, latency_ms: u64, rate: f64) -> (f64, f64) {
        let (began, free_at, longest_queue) = (Instant::now(), &Cell::new(Instant::now()), &Cell::new(Duration::ZERO));
        let file = &Bytes::from_iter((0..FILE_BYTES).map(|at| (at % 251) as u8));
        let get = |range: Range<u64>| async move {
            sleep(Duration::from_millis(latency_ms)).await;
            let carrying = Duration::from_secs_f64((range.end - range.start) as f64 / rate);
            free_at.set(free_at.get().max(Instant::now()) + carrying);
            longest_queue.set(longest_queue.get().max(free_at.get() - Instant::now()));
            sleep_until(free_at.get()).await;
            Ok(file.slice(range.start as usize..range.end as usize))
        };
        let reader = async |_| {
            for _ in 0..files / 8 {
                assert!(pacer.download(0..FILE_BYTES, get).await.unwrap() == file);
            }
        };
        join_all((0..8).map(reader)).await;
        (began.elapsed().as_secs_f64(), longest_queue.get().as_secs_f64())
    }

    #[tokio::test(start_paused = true)]
    async fn a_narrow_path_is_kept_busy_and_a_probe_gets_through_it_in_time() {
        let (took, longest_queue) = play(&Pacer::default(), 8, 2, 200e3).await;
        assert!(took < 1.05 * (8 * FILE_BYTES) as f64 / 200e3 && longest_queue < 1.5, "{took} s, {longest_queue} s");
    }

    #[tokio::test(start_paused = true)]
    async fn a_wide_path_is_not_held_back_by_its_latency_even_if_that_grows() {
        let pacer = Pacer::default();
        for latency_ms in [100, 3000] {
            let (took, _) = play(&pacer, 800, latency_ms, 1e10).await;
            assert!(took < 1.15 * 100.0 * latency_ms as f64 / 1e3, "{took} s at {latency_ms} ms");
        }
    }

    #[tokio::test]
    async fn a_file_that_is_too_short_gives_what_it_has() {
        let short = Pacer::default().download(0..FILE_BYTES, |_| async { Ok("short".into()) }).await;
        assert_eq!(short.unwrap(), "short");
    }
}
