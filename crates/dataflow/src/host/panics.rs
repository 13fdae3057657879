//! Lays a panic or an error in one view's work to that view.
//!
//! Flows run users' expressions on users' rows, so some input may find a bug in them. Ending the process would not help:
//! the same rows would meet the same bug after every restart. Unwinding is safe here because operators keep no state and
//! read only immutable traces, so nothing but the flow's own output is left half-made.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::pin;
use std::task::Poll;

use seamline_core::cancel::is_cancellation;
use seamline_core::{Result, SqlState};

thread_local! {
    /// Whether this thread is polling work inside [`contain`].
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread now would be caught and fail one view. A panic hook should then let it unwind.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// Runs a view's `work`. An outage, damage and a cancellation are passed on as they are. Any other error, and a panic, would come again in the
/// next generation, so the result is then `REFUSED`.
pub(crate) async fn contain<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut work = pin!(work);
    poll_fn(|context| {
        let outer = IS_CONTAINED.replace(true);
        let outcome = catch_unwind(AssertUnwindSafe(|| work.as_mut().poll(context)));
        IS_CONTAINED.set(outer);
        outcome.unwrap_or_else(|panic| {
            if is_cancellation(&*panic) {
                resume_unwind(panic);
            }
            let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
            let message = format!("maintaining it met an internal error: {}", message.unwrap_or("a panic"));
            Poll::Ready(Err(SqlState::REFUSED.error(message)))
        })
    })
    .await
    .map_err(|error| match error.state {
        SqlState::UNAVAILABLE | SqlState::REFUSED => error,
        _ if error.is_damage() => error,
        _ => SqlState::REFUSED.error(format!("maintaining it met an error: {error}")),
    })
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use seamline_core::cancel::{Cancel, checkpoint};

    use super::*;

    #[test]
    fn an_error_that_no_recovery_would_mend_is_the_views_own() {
        let contained =
            |state: SqlState| contain::<()>(async { Err(state.error("")) }).now_or_never().unwrap().unwrap_err().state;
        assert_eq!([SqlState::LIMIT_EXCEEDED, SqlState::INTERNAL].map(contained), [SqlState::REFUSED; 2]);
        let others = [SqlState::UNAVAILABLE, SqlState::CORRUPT, SqlState::MISSING];
        assert_eq!(others.map(contained), others);
    }

    #[test]
    fn work_that_is_abandoned_has_not_failed() {
        let (cancel, _) = Cancel::on_drop();
        let work = contain(async {
            checkpoint(usize::MAX);
            Ok(())
        });
        assert_eq!(cancel.run(work).now_or_never().unwrap().unwrap_err().state, SqlState::CANCELLED);
        assert!(!is_panic_contained());
    }
}
