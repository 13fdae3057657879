//! A congestion window: how many requests a [fetcher](super::fetcher) has in flight.
//!
//! Once a link or a server is full, more requests bring no more bytes. They only fill its queues, where commits' uploads then wait
//! or lose packets. So the window of fetches that nobody waits for follows their delay, as LEDBAT's does (RFC 6817).
//!
//! > It grows while requests take about as long as the quickest has, and shrinks while they take longer.
//!
//! A distant bucket thus gets many requests at once, and a narrow link few.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::trace::run::FETCHES_AT_ONCE;

/// With fewer, a second home falls behind its neighbours' writes whenever other traffic causes the delay.
const MIN_REQUESTS: usize = 4;
/// The time that a request may take beyond two round trips, to be carried and to wait in queues.
const TARGET_DELAY: Duration = Duration::from_millis(200);

pub(super) struct Window {
    turns: Semaphore,
    /// None if its size is fixed.
    control: Option<Mutex<Control>>,
}

struct Control {
    size: usize,
    /// The least that any request has taken.
    round_trip: Duration,
}

/// A request's place in a [`Window`].
pub(super) struct Turn<'a> {
    window: &'a Window,
    permit: SemaphorePermit<'a>,
}

impl Window {
    /// For fetches that somebody waits for.
    pub fn fixed() -> Self {
        Self { turns: Semaphore::new(FETCHES_AT_ONCE), control: None }
    }

    /// For fetches that are to delay no other traffic.
    pub fn yielding() -> Self {
        let control = Control { size: MIN_REQUESTS, round_trip: Duration::MAX };
        Self { turns: Semaphore::new(MIN_REQUESTS), control: Some(Mutex::new(control)) }
    }

    pub async fn turn(&self) -> Turn<'_> {
        Turn { window: self, permit: self.turns.acquire().await.expect("it is never closed") }
    }
}

impl Turn<'_> {
    /// Ends the turn of a request that the bucket `took` so long to answer.
    pub fn end(self, took: Duration) {
        let Self { window: Window { turns, control: Some(control) }, permit } = self else { return };
        let Control { size, round_trip } = &mut *control.lock();
        *round_trip = took.min(*round_trip);
        let is_delayed = took > 2 * *round_trip + TARGET_DELAY;
        if is_delayed && *size > MIN_REQUESTS {
            *size -= 1;
            permit.forget();
        } else if !is_delayed && *size < FETCHES_AT_ONCE && turns.available_permits() == 0 {
            *size += 1;
            turns.add_permits(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Makes a thousand requests over a link that carries one at a time. Returns their time in all and the mean, in milliseconds.
    async fn play(window: Window, round_trip: u64, carrying: u64) -> (u128, u128) {
        let (link, began) = (Semaphore::new(1), Instant::now());
        let request = async |_| {
            let (turn, sent) = (window.turn().await, Instant::now());
            sleep(Duration::from_millis(round_trip)).await;
            let _carried = link.acquire().await;
            sleep(Duration::from_millis(carrying)).await;
            turn.end(sent.elapsed());
            sent.elapsed().as_millis()
        };
        let mean = join_all((0..1000).map(request)).await.into_iter().sum::<u128>() / 1000;
        (began.elapsed().as_millis(), mean)
    }

    #[tokio::test(start_paused = true)]
    async fn a_narrow_link_is_kept_busy_with_a_short_queue() {
        let (fixed, yielding) = (play(Window::fixed(), 2, 25).await, play(Window::yielding(), 2, 25).await);
        assert!(yielding.0 == fixed.0 && yielding.1 < fixed.1 / 2, "{yielding:?}, {fixed:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_distant_bucket_is_fetched_from_nearly_as_fast_as_with_a_fixed_window() {
        let ((fixed, _), (yielding, _)) = (play(Window::fixed(), 300, 1).await, play(Window::yielding(), 300, 1).await);
        assert!(yielding < fixed * 6 / 5, "{yielding}, {fixed}");
    }
}
