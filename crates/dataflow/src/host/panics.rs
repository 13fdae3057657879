//! Turns a panic in one view's work into that view's error.
//!
//! Flows run users' expressions on users' rows, so some input may find a bug in them. Ending the process would not help:
//! the same rows would meet the same bug after every restart. Unwinding is safe here because operators keep no state and
//! read only immutable traces, so nothing but the flow's own output is left half-made.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::task::Poll;

use seamline_core::{Result, SqlState};

thread_local! {
    /// Whether this thread is polling work inside [`contain`].
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread now would be caught and fail one view. A panic hook should then let it unwind.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// Runs a view's `work`. If it panics, the result is `REFUSED`, with the panic's message.
pub(crate) async fn contain<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut work = pin!(work);
    poll_fn(|context| {
        let outer = IS_CONTAINED.replace(true);
        let outcome = catch_unwind(AssertUnwindSafe(|| work.as_mut().poll(context)));
        IS_CONTAINED.set(outer);
        outcome.unwrap_or_else(|panic| {
            let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
            let message = format!("maintaining it met an internal error: {}", message.unwrap_or("a panic"));
            Poll::Ready(Err(SqlState::REFUSED.error(message)))
        })
    })
    .await
}
