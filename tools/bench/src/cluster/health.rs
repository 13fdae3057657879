//! Health checks of the workers, as a load balancer in front of them would make.
//!
//! A worker that falls silent can't tell its clients so, and their connections would hang for minutes. With these checks
//! they move on to another worker after about a second, and that second counts in the staleness.

use std::time::Duration;

use seamline_client::Target;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const CHECK_EVERY: Duration = Duration::from_millis(200);
/// A worker that takes longer than this to open a session is taken to be silent.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// Whether one worker is silent. It is checked for as long as any clone of this lives.
#[derive(Clone)]
pub(super) struct Health(watch::Receiver<bool>);

impl Health {
    pub(super) fn check(worker: Target) -> Self {
        let (is_silent, health) = watch::channel(false);
        tokio::spawn(async move {
            while is_silent.send(timeout(ANSWER_WITHIN, worker.sql_with_connection()).await.is_err()).is_ok() {
                sleep(CHECK_EVERY).await;
            }
        });
        Self(health)
    }

    pub(super) async fn until_silent(&self) {
        let _ = self.0.clone().wait_for(|is_silent| *is_silent).await;
    }
}

/// The error of work that was given up because its worker is silent.
#[derive(Debug)]
pub(super) struct Silent;

impl std::fmt::Display for Silent {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the worker is silent")
    }
}

impl std::error::Error for Silent {}
