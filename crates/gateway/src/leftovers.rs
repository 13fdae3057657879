//! Removing the temporary tables that no session will drop.

use std::sync::Arc;
use std::time::Duration;

use seamline_core::cluster::Sessions;

use crate::gateway::Gateway;
use crate::session::{drop_temporary_schemas, sweep_temporary_schemas};

/// How long a worker that has left waits for the drops. If commits have stopped, a sweep does them later.
const DROP_TIMEOUT: Duration = Duration::from_secs(3);

impl Gateway {
    /// The task that drops the temporary tables of sessions that are gone.
    pub fn sweep(&self) -> impl Future<Output = ()> + use<> {
        sweep_temporary_schemas(Arc::downgrade(&self.cluster), self.sessions.clone())
    }

    /// Drops the temporary tables of its sessions, which are about to end with the process.
    pub async fn close(&self) {
        let pids = Vec::from_iter(self.sessions.list().iter().map(|session| session.pid));
        let _ = tokio::time::timeout(DROP_TIMEOUT, drop_temporary_schemas(&*self.cluster, &pids)).await;
    }
}
