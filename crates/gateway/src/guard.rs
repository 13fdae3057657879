//! Keeps one statement's trouble, be it a panic or a long computation, from the rest of the node.

use std::any::Any;

use seamline_core::cancel::Cancel;
use seamline_core::memory::metered;
use seamline_core::{Error, Result, SqlState};
use tokio::task::JoinError;

/// Does `work` off the threads that serve sockets. Dropping the future stops it, even within an expression.
pub async fn compute<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let (cancel, _guard) = Cancel::on_drop();
    joined(tokio::task::spawn_blocking(move || cancel.call(|| metered(work))??).await)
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
