//! What stops a statement early: a request to cancel, `statement_timeout`, and its session's account being overdrawn.

use std::time::Duration;

use seamline_core::memory::Account;
use seamline_core::{Error, Result, SqlState};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

/// What may stop one statement.
#[derive(Clone, Default)]
pub struct Interrupt {
    cancel: CancellationToken,
    deadline: Option<Instant>,
    /// How long the statement goes on after either.
    grace: Option<Duration>,
}

impl Interrupt {
    /// For a statement that starts now.
    pub fn new(cancel: CancellationToken, timeout: Option<Duration>) -> Self {
        Self { cancel, deadline: timeout.map(|timeout| Instant::now() + timeout), grace: None }
    }

    /// The same, but raised only after a `grace`: for a wait that is better seen through, if that doesn't take too long.
    pub fn delayed_by(&self, grace: Duration) -> Self {
        Self { grace: Some(grace), ..self.clone() }
    }

    /// Waits until the statement should stop, and says why.
    pub async fn raised(&self) -> Error {
        let cause = tokio::select! {
            () = self.cancel.cancelled() => "user request",
            () = until(self.deadline) => "statement timeout",
        };
        if let Some(grace) = self.grace {
            sleep(grace).await;
        }
        SqlState::CANCELLED.error(format!("canceling statement due to {cause}"))
    }

    /// Does `work` unless the statement is stopped first, or must give its memory back. It must be safe to abandon.
    pub async fn guard<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let account = Account::current();
        tokio::select! {
            biased;
            error = self.raised() => Err(error),
            result = work => result,
            error = account.overdrawn() => Err(error),
        }
    }
}

/// Waits for a deadline, and for ever if there is none.
pub async fn until(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}
