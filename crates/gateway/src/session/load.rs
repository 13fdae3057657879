//! Bulk loads: statements whose rows may be far more than memory holds, and must still appear all at one commit.
//!
//! The rows are written, over many epochs, to a *staging* table that no view reads. One command then moves that table's runs
//! into the target. A staging table lasts for one generation, and no longer than its worker's link to the leader, so a load that
//! a failure interrupts leaves nothing behind.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Command, Snapshot};
use seamline_core::write::{Put, Write};
use seamline_core::{Catalog, Error, RelationId, Result, SqlState};
use seamline_sql::Query;

use super::recovery::persist;
use super::{Interrupt, Session};

/// The bytes of rows in one write to a staging table.
const WRITE_BYTES: usize = 4 << 20;
/// How many such writes wait for a commit at once.
const WRITES_AT_ONCE: usize = 4;

/// A staging table. Dropping this drops it, unless it has been moved into its target.
pub struct Staging {
    cluster: Arc<dyn Cluster>,
    pub id: RelationId,
}

impl Staging {
    /// One that is like `target`. If that `is_drafted` by a transaction, its schema may not be committed, so this goes in `public`.
    pub async fn create(cluster: &Arc<dyn Cluster>, target: &Relation, is_drafted: bool) -> Result<Self> {
        let name = if is_drafted { "transaction" } else { &target.name };
        let (cluster, relation) = (cluster.clone(), Box::new(Relation { name: name.into(), ..target.clone() }));
        // In a task of its own, so that the table has an owner even if the statement is abandoned meanwhile.
        let creating = tokio::spawn(async move {
            let outcome = cluster.command(Command::Stage(relation)).await.map_err(interrupted)?;
            Ok(Self { cluster, id: outcome.relations[0] })
        });
        crate::guard::joined(creating.await)
    }

    /// Fails if a recovery has dropped it from the `committed` catalog.
    pub fn check(&self, committed: &Catalog) -> Result<()> {
        committed.get(self.id).map(drop).ok_or_else(lost)
    }

    /// Makes a write to staging tables, and returns its count.
    pub async fn write(cluster: &dyn Cluster, write: Write) -> Result<u64> {
        cluster.write(write).await.map_err(interrupted)
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        let (cluster, id) = (self.cluster.clone(), self.id);
        tokio::spawn(async move { persist(|| cluster.command(Command::Cancel(id))).await });
    }
}

impl Session {
    /// Stages the rows of a `CREATE TABLE ... AS`. Returns their table, their count, and the command that completes the statement.
    pub(super) async fn stage_query(
        &mut self,
        table: Relation,
        query: Query,
        snapshot: Arc<dyn Snapshot>,
        interrupt: &Interrupt,
    ) -> Result<(Staging, u64, Command)> {
        let staging = interrupt.guard(Staging::create(&self.cluster, &table, self.holds_changes())).await?;
        let (cluster, id) = (self.cluster.clone(), staging.id);
        let filling = async move { fill(&*cluster, id, query.run(cluster.clone(), snapshot).await?).await };
        let rows = interrupt.guard(self.evaluate(filling)).await?;
        let load = Command::Load { staging: id, table: table.name.clone() };
        let create = Command::Create { relation: table, if_not_exists: false };
        Ok((staging, rows, Command::Together(vec![create, load])))
    }
}

/// Writes batches to a staging table without a key, and returns how many rows they had.
async fn fill(
    cluster: &dyn Cluster,
    table: RelationId,
    batches: BoxStream<'static, Result<RecordBatch>>,
) -> Result<u64> {
    let write = |rows| Staging::write(cluster, Write::Put(Put::new(table, rows)));
    gathered(batches).map_ok(write).try_buffered(WRITES_AT_ONCE).try_fold(0, async |all, rows| Ok(all + rows)).await
}

/// The same rows in batches of about [`WRITE_BYTES`].
fn gathered(batches: BoxStream<'static, Result<RecordBatch>>) -> impl Stream<Item = Result<RecordBatch>> {
    stream::try_unfold(batches.fuse(), async |mut batches| {
        let (mut parts, mut bytes) = (Vec::new(), 0);
        while bytes < WRITE_BYTES
            && let Some(batch) = batches.try_next().await?
        {
            bytes += batch.get_array_memory_size();
            parts.push(batch);
        }
        let Some(first) = parts.first() else { return Ok(None) };
        Ok(Some((concat_batches(first.schema_ref(), &parts)?, batches)))
    })
}

/// What a failure means for a load that has yet to touch its target: whatever became of the staging table, nothing happened.
fn interrupted(error: Error) -> Error {
    match error.state {
        SqlState::OUTCOME_UNKNOWN | SqlState::UNDEFINED_RELATION => lost(),
        _ => error,
    }
}

fn lost() -> Error {
    SqlState::UNAVAILABLE.error("the cluster had to recover during the load, which has changed nothing; try again")
}
