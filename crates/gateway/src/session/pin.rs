//! Keeping a commit readable for a transaction, for a limited time.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::cluster::Snapshot;
use seamline_core::{Error, Result, SqlState};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::settings::MAX_PIN;

/// A snapshot that lets go of its commit at a deadline, even if its client is never heard from again.
pub struct Pin {
    snapshot: Arc<Mutex<Option<Arc<dyn Snapshot>>>>,
    pub expires: Instant,
    /// Whether a statement has run at it. Until then, the transaction may still take a later one.
    pub is_used: bool,
    /// Whether the cluster has ever vouched for it.
    pub is_confirmed: bool,
    /// How each attempt to compute a trailing view whole at it has ended, so that a statement that is planned again repeats none.
    pub error_checks: Vec<(seamline_core::RelationId, Result<()>)>,
    _timer: AbortOnDropHandle<()>,
}

impl Pin {
    pub fn new(snapshot: Arc<dyn Snapshot>, lifetime: Option<Duration>) -> Self {
        let expires = Instant::now() + lifetime.unwrap_or(MAX_PIN);
        let snapshot = Arc::new(Mutex::new(Some(snapshot)));
        let expiring = snapshot.clone();
        let timer = tokio::spawn(async move {
            sleep_until(expires).await;
            expiring.lock().take();
        });
        Self {
            snapshot,
            expires,
            is_used: false,
            is_confirmed: false,
            error_checks: Vec::new(),
            _timer: AbortOnDropHandle::new(timer),
        }
    }

    pub fn snapshot(&self) -> Result<Arc<dyn Snapshot>> {
        self.snapshot.lock().clone().ok_or_else(too_old)
    }
}

pub fn too_old() -> Error {
    SqlState::SNAPSHOT_TOO_OLD
        .error("snapshot too old: the transaction has outlived the epoch that it reads; start anew")
}
