//! Cancellation of synchronous work, such as one expression on one row.
//!
//! A caller runs work under a [`Cancel`], which holds a condition. Long loops report their progress to [`checkpoint`],
//! which now and then asks the conditions in force on this thread. If one fails, the stack unwinds to the caller that
//! set it, and that caller gets the condition's error.
//!
//! Unwinding, rather than returning an error, means that no code in between can mistake a cancellation for a row's own
//! failure, and so record it in a view or replace it with NULL. It runs no panic hook.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use crate::{Error, Result, SqlState};

/// The units of work between two checks of the conditions: from microseconds to about a millisecond.
const CHECK_INTERVAL: usize = 1 << 16;

thread_local! {
    /// The conditions in force, outermost first.
    static SCOPES: RefCell<Vec<Cancel>> = const { RefCell::new(Vec::new()) };
    /// The units of work since they were last checked.
    static UNCHECKED: Cell<usize> = const { Cell::new(0) };
}

/// A condition under which work is to stop. Clones share it.
#[derive(Clone)]
pub struct Cancel(Arc<dyn Fn(usize) -> Result<()> + Send + Sync>);

/// Cancels work when it is dropped.
pub struct CancelOnDrop(Arc<AtomicBool>);

/// What unwinds the stack: the index of the scope whose condition failed, and its error.
struct Unwinding(usize, Error);

impl Cancel {
    /// Stops work once `check` fails. It is given the units of work since the last check.
    pub fn when(check: impl Fn(usize) -> Result<()> + Send + Sync + 'static) -> Self {
        Self(Arc::new(check))
    }

    /// Stops work with `57014` once the guard is dropped.
    pub fn on_drop() -> (Self, CancelOnDrop) {
        let is_dropped = Arc::new(AtomicBool::new(false));
        let guard = CancelOnDrop(is_dropped.clone());
        let check = move |_| match is_dropped.load(Relaxed) {
            true => Err(SqlState::CANCELLED.error("the work was abandoned")),
            false => Ok(()),
        };
        (Self::when(check), guard)
    }

    /// Stops work with `error` after about this many units.
    pub fn after(units: usize, error: impl Fn() -> Error + Send + Sync + 'static) -> Self {
        let done = AtomicUsize::new(0);
        Self::when(move |work| if done.fetch_add(work, Relaxed) + work > units { Err(error()) } else { Ok(()) })
    }

    /// Calls `work`, unless the condition fails first. The conditions of enclosing calls stay in force.
    pub fn call<T>(&self, work: impl FnOnce() -> T) -> Result<T> {
        let own = SCOPES.with_borrow_mut(|scopes| {
            scopes.push(self.clone());
            scopes.len() - 1
        });
        let outcome = catch_unwind(AssertUnwindSafe(work));
        SCOPES.with_borrow_mut(Vec::pop);
        outcome.map_err(|payload| match payload.downcast_ref() {
            Some(Unwinding(scope, error)) if *scope == own => error.clone(),
            _ => resume_unwind(payload),
        })
    }

    /// The same for each poll of a future. The tasks that it spawns are not covered.
    pub async fn run<T>(self, work: impl Future<Output = T>) -> Result<T> {
        let mut work = pin!(work);
        poll_fn(|context| match self.call(|| work.as_mut().poll(context)) {
            Ok(polled) => polled.map(Ok),
            Err(error) => Poll::Ready(Err(error)),
        })
        .await
    }
}

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// Whether the `payload` of a caught unwinding is a cancellation, and no panic. It must then be passed on, to reach its [`Cancel`].
pub fn is_cancellation(payload: &(dyn Any + Send)) -> bool {
    payload.is::<Unwinding>()
}

/// Announces units of `work`, each about a byte that is to be read or written. It unwinds if the work is cancelled.
#[inline]
pub fn checkpoint(work: usize) {
    let unchecked = UNCHECKED.get().saturating_add(work);
    UNCHECKED.set(unchecked);
    if unchecked >= CHECK_INTERVAL {
        check();
    }
}

#[cold]
fn check() {
    let work = UNCHECKED.take();
    let failure = |(scope, cancel): (usize, &Cancel)| cancel.0(work).err().map(|error| Unwinding(scope, error));
    if let Some(unwinding) = SCOPES.with_borrow(|scopes| scopes.iter().enumerate().find_map(failure)) {
        resume_unwind(Box::new(unwinding));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn endless() {
        loop {
            checkpoint(1000);
        }
    }

    #[test]
    fn a_cancellation_reaches_the_caller_whose_condition_failed_and_no_other() {
        let limit = |units, state: SqlState| Cancel::after(units, move || state.error(""));
        let (short, long) = (|| limit(1 << 20, SqlState::LIMIT_EXCEEDED), || limit(1 << 30, SqlState::CANCELLED));
        assert_eq!(short().call(|| long().call(endless)), Err(SqlState::LIMIT_EXCEEDED.error("")));
        assert_eq!(long().call(|| short().call(endless)), Ok(Err(SqlState::LIMIT_EXCEEDED.error(""))));
        checkpoint(usize::MAX);
    }

    #[test]
    fn dropping_the_guard_stops_another_thread_and_a_panic_stays_a_panic() {
        let (cancel, guard) = Cancel::on_drop();
        assert!(catch_unwind(AssertUnwindSafe(|| cancel.call(|| resume_unwind(Box::new(()))))).is_err());
        let working = std::thread::spawn(move || cancel.call(endless));
        drop(guard);
        assert_eq!(working.join().unwrap().unwrap_err().state, SqlState::CANCELLED);
    }
}
