//! What a worker's doors share.

use std::sync::{Arc, OnceLock};

use seamline_connectors::Vault;
use seamline_core::cluster::Cluster;
use seamline_sql::Serials;
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::files::{External, Files};
use crate::login::{FirstLogin, Gate};
use crate::progress::Progress;
use crate::registry::Registry;

/// What lies behind a worker's doors.
pub struct Gateway {
    pub(crate) cluster: Arc<dyn Cluster>,
    pub(crate) queries: Handle,
    pub(crate) gate: Gate,
    pub(crate) progress: Arc<Progress>,
    pub(crate) sessions: Arc<Registry>,
    pub(crate) serials: Arc<Serials>,
    pub(crate) vault: Vault,
    pub(crate) files: Arc<Files>,
    /// When statements stop waiting for another cluster's sources to be detached. The first that might wait sets it.
    pub(crate) detaching_deadline: Arc<OnceLock<Instant>>,
    pub(crate) memory_bytes: u64,
}

impl Gateway {
    /// Joins, groups and sorts run in `queries`. If that is a runtime of its own, no query can keep the doors from
    /// taking writes, or from hearing that the query is cancelled.
    pub fn new(
        cluster: Arc<dyn Cluster>,
        queries: Handle,
        first_login: FirstLogin,
        vault: Vault,
        external: External,
        memory_bytes: u64,
        threads: usize,
    ) -> Arc<Self> {
        seamline_sql::load_pg_catalog();
        let (gate, progress) = (Gate::new(cluster.clone(), first_login), Arc::default());
        let sessions = Arc::new(Registry::new(cluster.session_pids()));
        cluster.publish_sessions(sessions.clone());
        let files = Arc::new(Files::new(external, &cluster, queries.clone(), threads));
        cluster.publish_task_runner(files.clone());
        let (serials, detaching_deadline) = Default::default();
        Arc::new(Self {
            gate,
            progress,
            sessions,
            serials,
            cluster,
            queries,
            vault,
            files,
            detaching_deadline,
            memory_bytes,
        })
    }
}
