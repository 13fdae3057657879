//! The attempts at one request that run side by side.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;

/// Keeps the latest few attempts running, and the last one whose number is a power of two. So their number is bounded, and yet some
/// attempt gets any time that the request may need, however soon each is followed by the next.
pub(super) struct Attempts<F> {
    running: Vec<(u32, Pin<Box<F>>)>,
    count: u32,
    latest_kept: u32,
}

impl<F: Future> Attempts<F> {
    pub fn keeping(latest_kept: u32) -> Self {
        Self { running: Vec::new(), count: 0, latest_kept }
    }

    /// How many have been made.
    pub fn count(&self) -> u32 {
        self.count
    }

    pub fn are_all_over(&self) -> bool {
        self.running.is_empty()
    }

    pub fn push(&mut self, attempt: F) {
        self.count += 1;
        self.running.push((self.count, Box::pin(attempt)));
        self.running.retain(|(number, _)| number + self.latest_kept > self.count || *number == 1 << self.count.ilog2());
    }

    /// The outcome of the next attempt to end. It is safe to cancel, and never returns while none is running.
    pub async fn next(&mut self) -> F::Output {
        poll_fn(|context| {
            for at in 0..self.running.len() {
                if let Poll::Ready(outcome) = self.running[at].1.as_mut().poll(context) {
                    self.running.remove(at);
                    return Poll::Ready(outcome);
                }
            }
            Poll::Pending
        })
        .await
    }
}
