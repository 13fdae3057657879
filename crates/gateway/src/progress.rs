//! The cluster's status, for the sessions that wait for views. Each reports on its own view every second, and the
//! status lists all; so they share one, or hundreds of them would keep a worker and the leader busy.

use std::sync::Arc;
use std::time::Duration;

use seamline_core::Result;
use seamline_core::cluster::{Cluster, Status};
use tokio::sync::Mutex;
use tokio::time::Instant;

const GOOD_FOR: Duration = Duration::from_millis(500);

/// The last answer, and when it came.
#[derive(Default)]
pub(crate) struct Progress(Mutex<Option<(Instant, Result<Arc<Status>>)>>);

impl Progress {
    pub async fn status(&self, cluster: &dyn Cluster) -> Result<Arc<Status>> {
        let mut last = self.0.lock().await;
        if let Some((_, status)) = last.as_ref().filter(|(at, _)| at.elapsed() < GOOD_FOR) {
            return status.clone();
        }
        let status = cluster.status().await.map(Arc::new);
        last.insert((Instant::now(), status)).1.clone()
    }
}
