//! What a piece of work has cost so far, and the means to stop it.
//!
//! Cost is counted in processor time, bytes and pairs, and never by the wall clock. So a busy machine, a paused process
//! or a slow store makes nothing look expensive.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::cancel::Cancel;
use seamline_core::memory::{Account, Reservation};
use seamline_core::{Result, SqlState, batches};

use crate::Host;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Cost {
    /// Of the threads that ran it.
    pub time: Duration,
    /// The output that it holds.
    pub bytes: u64,
    /// The pairs of rows that its joins have formed, or are about to.
    pub pairs: u64,
    /// Whether the node is short of memory, and the account that it is charged to must give way.
    pub is_overdrawn: bool,
}

impl std::ops::Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { time: self.time + other.time, bytes: self.bytes + other.bytes, pairs: self.pairs + other.pairs, ..other }
    }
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
            // They are unpacked, and then sorted.
            self.announce(bytes.saturating_mul(2)).await;
            self.hold(-(bytes as i64));
        }
        batches::check_size(bytes, what)
    }

    /// Asks the ledger for `bytes` that the work is about to allocate, and gives [`Self::run`] the chance to prevent that.
    pub async fn announce(&self, bytes: usize) {
        let _reservation = self.noting_shortage(Reservation::new(bytes));
        tokio::task::yield_now().await;
    }

    /// Passes an `outcome` on. If the ledger has refused it, [`Self::run`] treats the work as overdrawn, and not as failed.
    pub fn noting_shortage<T>(&self, outcome: Result<T>) -> Result<T> {
        outcome.inspect_err(|error| self.0.lock().is_overdrawn |= error.state == SqlState::OUT_OF_MEMORY)
    }

    /// Notes that all output has been dropped, as the work starts again.
    pub fn release_all(&self) {
        self.0.lock().bytes = 0;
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

    /// Runs `work`, and returns it with the time that it took. `overrun` may object each time that it yields, at its end,
    /// and now and then inside a long expression; the work is then dropped.
    pub async fn run<T, E: Send + 'static>(
        &self,
        host: &Host,
        work: impl Future<Output = T>,
        overrun: impl Fn(Cost) -> Option<E> + Send + Sync + 'static,
    ) -> Result<(T, Duration), E> {
        let account = Account::current();
        let overrun =
            move |cost: Cost| overrun(Cost { is_overdrawn: cost.is_overdrawn || account.is_overdrawn(), ..cost });
        let watch = Arc::new(Watch { overrun, poll_began: Mutex::default(), objection: Mutex::new(None) });
        let (watched, processor_time) = (watch.clone(), host.processor_time);
        let cancel = Cancel::when(move |_| {
            let (began, cost) = *watched.poll_began.lock();
            let objection =
                (watched.overrun)(Cost { time: cost.time + processor_time().saturating_sub(began), ..cost });
            let verdict = objection.as_ref().map_or(Ok(()), |_| Err(SqlState::CANCELLED.error("it costs too much")));
            *watched.objection.lock() = objection;
            verdict
        });
        let (mut work, mut time) = (pin!(work), Duration::ZERO);
        poll_fn(move |context| {
            let began = processor_time();
            *watch.poll_began.lock() = (began, self.read());
            let outcome = cancel.call(|| work.as_mut().poll(context));
            let spent = processor_time().saturating_sub(began);
            time += spent;
            self.0.lock().time += spent;
            let interrupted = watch.objection.lock().take();
            match interrupted.or_else(|| (watch.overrun)(self.read())) {
                Some(objection) => Poll::Ready(Err(objection)),
                None => outcome.expect("only an objection cancels it").map(|outcome| Ok((outcome, time))),
            }
        })
        .await
    }
}

/// What [`Meter::run`] shares with the checkpoints inside the work that it is polling.
struct Watch<F, E> {
    overrun: F,
    /// The thread's processor time and the work's cost, as the present poll began.
    poll_began: Mutex<(Duration, Cost)>,
    objection: Mutex<Option<E>>,
}
