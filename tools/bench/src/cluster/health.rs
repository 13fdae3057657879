//! Health checks of the workers, as a load balancer in front of them would make.
//!
//! A worker that falls silent can't tell its clients so, and their connections would hang for minutes. With these checks
//! they move on to another worker after about a second, and that second counts in the staleness.

use std::sync::Arc;
use std::time::Duration;

use seamline_client::Target;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const CHECK_EVERY: Duration = Duration::from_millis(200);
/// A worker that takes longer than this to open a session is taken to be silent.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// Whether one worker is silent. Each check costs the cluster a read of its log, so a worker is checked only while somebody waits for
/// it, or while it is silent.
#[derive(Clone)]
pub(super) struct Health(Arc<watch::Sender<bool>>);

impl Health {
    pub(super) fn check(worker: Target) -> Self {
        let is_silent = Arc::new(watch::Sender::new(false));
        let health = Arc::downgrade(&is_silent);
        tokio::spawn(async move {
            while let Some(is_silent) = health.upgrade() {
                if is_silent.receiver_count() > 0 || *is_silent.borrow() {
                    is_silent.send_replace(timeout(ANSWER_WITHIN, worker.sql_with_connection()).await.is_err());
                }
                sleep(CHECK_EVERY).await;
            }
        });
        Self(is_silent)
    }

    pub(super) async fn until_silent(&self) {
        let _ = self.0.subscribe().wait_for(|is_silent| *is_silent).await;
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
