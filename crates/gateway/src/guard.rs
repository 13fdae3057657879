//! Keeps one statement's trouble, be it a panic, a long computation or its memory, from the rest of the node.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::time::Duration;

use seamline_core::cancel::Cancel;
use seamline_core::memory::{Account, Kind, metered};
use seamline_core::{Error, Result, SqlState};
use tokio::task::JoinError;
use tokio::time::{Instant, sleep, timeout};

/// How long the tasks of a statement that has been stopped may take to free its memory.
const RELEASE_TIME: Duration = Duration::from_secs(1);
/// The same for those of a long read, which get a core only when one is left over.
const BACKGROUND_RELEASE_TIME: Duration = Duration::from_secs(20);
/// How long work may keep a thread that serves sockets. At its next checkpoint after that, it starts again on another.
const MAX_INLINE_TIME: Duration = Duration::from_millis(2);

/// Does `work` off the threads that serve sockets. Dropping the future stops it, even within an expression.
pub async fn compute<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let (cancel, _guard) = Cancel::on_drop();
    let account = Account::current();
    joined(tokio::task::spawn_blocking(move || account.call(|| cancel.call(|| metered(work)))??).await)
}

/// The same for `work` that can be repeated. If it `looks_small` it is first tried on this thread, as waking another and being
/// woken by it take longer than most statements' parsing or planning.
pub async fn compute_nearby<T: Send + 'static>(
    looks_small: bool,
    work: impl Fn() -> Result<T> + Send + 'static,
) -> Result<T> {
    if looks_small {
        tokio::task::coop::consume_budget().await;
        let deadline = Instant::now() + MAX_INLINE_TIME;
        let in_time = move |_| if Instant::now() < deadline { Ok(()) } else { Err(SqlState::POSTPONED.error("")) };
        let tried = catch_unwind(AssertUnwindSafe(|| Cancel::when(in_time).call(|| metered(&work))));
        if let Ok(outcome) = tried.map_err(panicked)? {
            return outcome?;
        }
    }
    compute(work).await
}

/// Waits until a client's account has stayed overdrawn although its statements were stopped. So it is what the client keeps
/// that is too much, and only ending its connection gets that back.
pub async fn keeps_too_much(account: &Account) -> Error {
    loop {
        let error = account.overdrawn().await;
        if timeout(2 * RELEASE_TIME, settled(account)).await.is_err() {
            return error;
        }
    }
}

/// Serves a client on an account of its own, and stops if it [keeps too much](keeps_too_much).
pub async fn on_own_account<T>(serving: impl Future<Output = T>) -> Result<T> {
    let account = Account::open(Kind::Client);
    tokio::select! {
        biased;
        served = account.clone().run(serving) => Ok(served),
        error = keeps_too_much(&account) => Err(error),
    }
}

/// Waits, for a while, until the tasks of a statement that has failed no longer keep its account overdrawn.
pub async fn await_release() {
    let _ = timeout(RELEASE_TIME, settled(&Account::current())).await;
}

/// Waits, for a while, until the current account has no more than so many `tasks` left.
pub async fn await_tasks(tasks: usize) {
    let (account, deadline) = (Account::current(), Instant::now() + BACKGROUND_RELEASE_TIME);
    while account.tasks() > tasks && Instant::now() < deadline {
        sleep(RELEASE_TIME / 100).await;
    }
}

async fn settled(account: &Account) {
    while account.is_overdrawn() {
        sleep(RELEASE_TIME / 100).await;
    }
}

/// Makes a future on the heap, outside its caller's frame. A caller's state and frame are as large as its rarest branch needs, and
/// are copied and probed on every path, so the large futures beside a hot path are made by this.
#[inline(never)]
pub fn out_of_line<F: Future>(make: impl FnOnce() -> F) -> Pin<Box<F>> {
    Box::pin(make())
}

/// A task's result, with its panic as an error.
pub fn joined<T>(result: Result<Result<T>, JoinError>) -> Result<T> {
    result.map_err(|error| match error.try_into_panic() {
        Ok(panic) => panicked(panic),
        Err(_) => SqlState::OUTCOME_UNKNOWN.error("this node is shutting down"),
    })?
}

pub fn panicked(panic: Box<dyn Any + Send>) -> Error {
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    SqlState::INTERNAL.error(format!("internal error: {}", message.unwrap_or("a panic")))
}
