//! Waiting out a recovery of the cluster.

use std::time::Duration;

use seamline_core::{Result, SqlState};
use tokio::time::sleep;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Repeats a call that is safe to repeat, for as long as the cluster is recovering.
pub(super) async fn persist<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
    loop {
        match call().await {
            Err(error) if [SqlState::UNAVAILABLE, SqlState::OUTCOME_UNKNOWN].contains(&error.state) => {}
            result => return result,
        }
        sleep(RETRY_INTERVAL).await;
    }
}
