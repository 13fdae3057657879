//! What background work does about failure.

use std::time::Duration;

use seamline_core::{Result, SqlState};
use tokio::task::JoinError;

/// Tries until the store answers, as an outage is to cost only time. Other errors are for good.
pub async fn persevere<T, F: Future<Output = Result<T>>>(mut attempt: impl FnMut() -> F) -> Result<T> {
    let mut pause = Duration::from_millis(20);
    loop {
        match attempt().await {
            Err(error) if error.state == SqlState::UNAVAILABLE => tracing::warn!(%error, "trying again"),
            outcome => return outcome,
        }
        tokio::time::sleep(pause).await;
        pause = (pause * 2).min(Duration::from_secs(1));
    }
}

/// A task's own result. Its panic is passed on, as a broken invariant is a crash.
pub fn joined<T>(outcome: Result<Result<T>, JoinError>) -> Result<T> {
    outcome.unwrap_or_else(|stopped| match stopped.try_into_panic() {
        Ok(panic) => std::panic::resume_unwind(panic),
        Err(_) => Err(SqlState::UNAVAILABLE.error("the worker is stopping")),
    })
}
