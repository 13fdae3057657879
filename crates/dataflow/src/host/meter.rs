//! What a piece of work has cost so far, and the means to stop it.
//!
//! Cost is counted in processor time, bytes and pairs, and never by the wall clock. So a busy machine, a paused process
//! or a slow store makes nothing look expensive.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::{Result, batches};

use crate::Host;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Cost {
    /// Of the threads that ran it.
    pub time: Duration,
    /// The output that it holds.
    pub bytes: u64,
    /// The pairs of rows that its joins have formed, or are about to.
    pub pairs: u64,
}

/// Adds up the cost of any number of tasks.
#[derive(Default)]
pub(crate) struct Meter(Mutex<Cost>);

impl Meter {
    pub fn read(&self) -> Cost {
        *self.0.lock()
    }

    /// Output shrinks when its rows are added up.
    pub fn hold(&self, bytes: i64) {
        let cost = &mut self.0.lock();
        cost.bytes = cost.bytes.saturating_add_signed(bytes);
    }

    /// Gives [`Self::run`] the chance to prevent a batch of `bytes`, of the rows described by `what`, that can't be cut.
    pub async fn make_room(&self, host: &Host, bytes: usize, what: &str) -> Result<()> {
        if bytes > host.tuning.batch_bytes {
            self.hold(bytes as i64);
            tokio::task::yield_now().await;
            self.hold(-(bytes as i64));
        }
        batches::check_size(bytes, what)
    }

    /// Counts pairs before they are formed, and gives [`Self::run`] the chance to prevent that.
    pub async fn expect(&self, pairs: u64) {
        self.0.lock().pairs += pairs;
        tokio::task::yield_now().await;
    }

    /// Runs `work` to its end, and counts its time.
    pub async fn count<T>(&self, host: &Host, work: impl Future<Output = T>) -> T {
        let Ok((outcome, _)) = self.run(host, work, |_| None::<Infallible>).await;
        outcome
    }

    /// The time so far, which is then counted afresh.
    pub fn take_time(&self) -> Duration {
        std::mem::take(&mut self.0.lock().time)
    }

    /// Runs `work`, and returns it with the time that it took. Each time that it yields, and once more at its end,
    /// `overrun` may object; the work is then dropped.
    pub async fn run<T, E>(
        &self,
        host: &Host,
        work: impl Future<Output = T>,
        overrun: impl Fn(Cost) -> Option<E>,
    ) -> Result<(T, Duration), E> {
        let (mut work, mut time) = (pin!(work), Duration::ZERO);
        poll_fn(move |context| {
            let began = (host.processor_time)();
            let outcome = work.as_mut().poll(context);
            let spent = (host.processor_time)().saturating_sub(began);
            time += spent;
            self.0.lock().time += spent;
            match overrun(self.read()) {
                Some(objection) => Poll::Ready(Err(objection)),
                None => outcome.map(|outcome| Ok((outcome, time))),
            }
        })
        .await
    }
}
