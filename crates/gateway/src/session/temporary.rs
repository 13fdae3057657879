//! Temporary tables. They are ordinary tables, in a schema that only their session can name, and that is dropped as it ends.
//!
//! A worker that dies leaves its sessions' schemas behind, and so does a backup. Only a worker of the same name knows for sure that
//! such a session has ended, so it drops them as it starts. Any other can't tell death from a pause, and waits for a long time.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::try_join_all;
use seamline_core::catalog::name::{TEMPORARY, is_temporary, split};
use seamline_core::catalog::{Definition, Relation};
use seamline_core::cluster::{Cluster, Command, Sessions};
use seamline_core::{Catalog, Result, SqlState};

use super::recovery::persist;

/// How long a session must be missing before another worker sweeps its schema. Its own may only be paused.
const GRACE: Duration = Duration::from_secs(600);

/// One session's schema for temporary tables, which is created with the first of them.
pub struct TemporarySchema {
    cluster: Arc<dyn Cluster>,
    name: String,
    /// Whether a statement may have created it.
    may_exist: bool,
    /// Whether a commit has had it.
    has_existed: bool,
}

impl TemporarySchema {
    pub fn new(cluster: Arc<dyn Cluster>, pid: i32) -> Self {
        Self { cluster, name: format!("{TEMPORARY}{pid}"), may_exist: false, has_existed: false }
    }

    /// Must be called before a statement creates a `relation`.
    pub fn note_creation(&mut self, relation: &mut Relation) {
        if split(&relation.name).0 == self.name {
            (self.may_exist, relation.session_worker) = (true, Some(self.cluster.worker_name().into()));
        }
    }

    /// Whether a `command` creates a relation in it.
    pub fn is_created_by(&self, command: &Command) -> bool {
        match command.inner() {
            Command::Create { relation, .. } => split(&relation.name).0 == self.name,
            Command::Together(commands) => self.may_exist && commands.iter().any(|it| self.is_created_by(it)),
            _ => false,
        }
    }

    /// Must be called once such a command is committed. It may be swept before any statement has seen it.
    pub fn note_commit(&mut self) {
        self.has_existed = true;
    }

    /// Fails if it has been swept from the `committed` catalog, as its tables' names might now mean others.
    pub fn check(&mut self, committed: &Catalog) -> Result<()> {
        let exists = self.may_exist && committed.has_schema(&self.name);
        if self.has_existed && !exists {
            return Err(SqlState::NOT_READY.error("this session's temporary tables have been dropped: connect again"));
        }
        self.has_existed = exists;
        Ok(())
    }

    /// The `catalog` without other sessions' temporary tables, and without staging tables if it `hides_staging`; unless it has none.
    pub fn without_others(&self, catalog: &Catalog, hides_staging: bool) -> Option<Arc<Catalog>> {
        let mut listed = None;
        for (id, relation) in catalog.iter() {
            let (schema, _) = split(&relation.name);
            if is_temporary(schema) && schema != self.name || hides_staging && relation.is_staging_table() {
                listed.get_or_insert_with(|| catalog.clone()).apply(&Definition::Drop(id));
            }
        }
        listed.map(Arc::new)
    }

    /// Drops it, as `DISCARD ALL` does.
    pub async fn discard(&mut self) -> Result<()> {
        self.has_existed = false;
        if self.may_exist {
            drop_schema(&*self.cluster, &self.name).await?;
        }
        self.may_exist = false;
        Ok(())
    }
}

impl Drop for TemporarySchema {
    fn drop(&mut self) {
        if self.may_exist {
            let (cluster, name) = (self.cluster.clone(), self.name.clone());
            tokio::spawn(async move { drop_schema(&*cluster, &name).await });
        }
    }
}

async fn drop_schema(cluster: &dyn Cluster, name: &str) -> Result<()> {
    let command = Command::DropSchema { name: name.into(), if_exists: true, cascade: true };
    persist(|| cluster.command(command.clone())).await.map(drop)
}

/// The process id of a temporary schema's session.
fn pid_of(schema: &str) -> Option<i32> {
    schema.strip_prefix(TEMPORARY)?.parse().ok()
}

/// The committed temporary schemas, each with that.
async fn schemas(cluster: &dyn Cluster) -> Result<Vec<(String, i32)>> {
    let catalog = persist(|| cluster.snapshot()).await?.catalog().clone();
    Ok(catalog.schemas().filter_map(|name| Some((name.into(), pid_of(name)?))).collect())
}

/// Drops the temporary schemas of the sessions with these `pids`.
pub async fn drop_temporary_schemas(cluster: &dyn Cluster, pids: &[i32]) -> Result<()> {
    if !pids.is_empty() {
        let mut own = schemas(cluster).await?;
        own.retain(|(_, pid)| pids.contains(pid));
        try_join_all(Vec::from_iter(own.iter().map(|(name, _)| drop_schema(cluster, name)))).await?;
    }
    Ok(())
}

/// Drops the temporary schemas that an earlier run of this worker has left, given its `own` sessions.
async fn drop_leftovers(cluster: Weak<dyn Cluster>, own: &dyn Sessions) -> Option<()> {
    let cluster = cluster.upgrade()?;
    let catalog = persist(|| cluster.snapshot()).await.ok()?.catalog().clone();
    let tables = catalog.iter().filter(|(_, it)| it.session_worker.as_deref() == Some(cluster.worker_name()));
    let (mut pids, open) = (Vec::from_iter(tables.filter_map(|(_, it)| pid_of(split(&it.name).0))), own.list());
    pids.retain(|&pid| open.iter().all(|it| it.pid != pid));
    drop_temporary_schemas(&*cluster, &pids).await.ok()
}

/// Drops the temporary schemas whose sessions are missing, and still are after the [`GRACE`].
async fn sweep(cluster: Weak<dyn Cluster>) -> Option<()> {
    let mut orphans = Vec::from_iter(schemas(&*cluster.upgrade()?).await.ok()?.into_iter().map(|(_, pid)| pid));
    for pause in [Duration::ZERO, GRACE] {
        if !orphans.is_empty() {
            tokio::time::sleep(pause).await;
            let cluster = cluster.upgrade()?;
            let sessions = persist(|| cluster.sessions()).await.ok()?;
            orphans.retain(|&pid| sessions.iter().all(|it| it.pid != pid));
        }
    }
    drop_temporary_schemas(&*cluster.upgrade()?, &orphans).await.ok()
}

/// Sweeps as a worker starts, and then for as long as it runs.
pub async fn sweep_temporary_schemas(cluster: Weak<dyn Cluster>, own: Arc<dyn Sessions>) {
    drop_leftovers(cluster.clone(), &*own).await;
    while cluster.strong_count() > 0 {
        sweep(cluster.clone()).await;
        tokio::time::sleep(GRACE).await;
    }
}
