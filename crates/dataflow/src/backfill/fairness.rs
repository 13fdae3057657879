//! Shares a thread among steps by time, and not by polls.
//!
//! The runtime polls its tasks in turn. A step over a small table yields after each partition, within microseconds, and one
//! batch of a costly join can take a tenth of a second. By turns alone, the first would wait for a thousand of those batches.

use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::{pending, poll};
use tokio::task::yield_now;
use tokio::time::Instant;

/// The processor time from which a poll is made up for. Ordinary pages take less, and pay nothing.
const LONG_POLL: Duration = Duration::from_millis(10);
/// A long poll gives up one turn for each such part of its time. With nothing else to run, a turn takes a microsecond or two.
const TURN: Duration = Duration::from_micros(100);

/// Runs `work`, whose processor time so far `time_spent` tells. After a long poll, other tasks have the thread for up to as long.
pub(super) async fn share_thread<T>(work: impl Future<Output = T>, time_spent: impl Fn() -> Duration) -> T {
    let mut work = pin!(work);
    loop {
        let (began, spent_before) = (Instant::now(), time_spent());
        if let Poll::Ready(outcome) = poll!(&mut work) {
            return outcome;
        }
        let took = (time_spent() - spent_before).min(began.elapsed());
        if took < LONG_POLL {
            pending!();
            continue;
        }
        let until = Instant::now() + took;
        for _ in (0..took.div_duration_f64(TURN) as u32).take_while(|_| Instant::now() < until) {
            yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn a_thousand_short_polls_do_not_wait_for_a_thousand_long_ones() {
        let long_polls = Arc::new(AtomicU32::new(0));
        let counted = long_polls.clone();
        tokio::spawn(async move {
            let costly = async {
                while counted.fetch_add(1, Relaxed) < 1000 {
                    std::thread::sleep(2 * LONG_POLL);
                    yield_now().await;
                }
            };
            share_thread(costly, || 2 * LONG_POLL * counted.load(Relaxed)).await;
        });
        let cheap = tokio::spawn(async {
            for _ in 0..1000 {
                yield_now().await;
            }
        });
        cheap.await.unwrap();
        assert!(long_polls.load(Relaxed) < 100);
    }
}
