//! What background work does about failure.

use std::time::Duration;

use seamline_core::{Result, SqlState};
use tokio::task::JoinError;
use tokio::time::Instant;

/// Tries until the store answers, as an outage is to cost only time. Other errors are for good.
pub async fn retry<T, F: Future<Output = Result<T>>>(attempt: impl FnMut() -> F) -> Result<T> {
    retry_for(Duration::MAX, attempt).await
}

/// The same, but it returns the last failure once `timeout` has passed since the first.
pub(crate) async fn retry_for<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    let (mut pause, mut failing_since) = (Duration::from_millis(20), None);
    let mut is_patient = || failing_since.get_or_insert_with(Instant::now).elapsed() < timeout;
    loop {
        match attempt().await {
            Err(error) if error.state == SqlState::UNAVAILABLE && is_patient() => {
                tracing::warn!(%error, "trying again")
            }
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
