//! Bulk loads: statements whose rows may be far more than memory holds, and must still appear all at one commit.
//!
//! The rows are written, over many epochs, to a *staging* table that no view reads. One command then moves that table's runs
//! into the target. A staging table lasts no longer than its worker's link to the leader, so a load that a failure interrupts leaves
//! nothing behind. Only that of a load [from files](super::copy_files) outlasts its generation.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use seamline_core::binding::Binding;
use seamline_core::catalog::Relation;
use seamline_core::catalog::name::{is_temporary, split};
use seamline_core::cluster::{Cluster, Command, Snapshot};
use seamline_core::write::{Put, Write};
use seamline_core::{Catalog, Error, RelationId, Result, SqlState, batches, memory};
use seamline_sql::{Claim, Insertion, Query, Target};

use super::recovery::persist;
use super::{Interrupt, Session};

/// The bytes of rows in one write to a staging table.
const WRITE_BYTES: usize = 4 << 20;
/// How many such writes wait for a commit at once.
const WRITES_AT_ONCE: usize = 4;
/// The most rows that a statement puts into one epoch, if it may be a load. They take that up to a second, however narrow they are.
pub const MAX_PART_ROWS: usize = 1 << 21;

/// A staging table. Dropping this drops it, unless it has been moved into its target.
pub struct Staging {
    cluster: Arc<dyn Cluster>,
    pub id: RelationId,
}

impl Staging {
    /// One that is like `target`. If that `is_drafted` by a transaction, its schema may not be committed, so this goes in `public`.
    pub async fn create(cluster: &Arc<dyn Cluster>, target: &Relation, is_drafted: bool) -> Result<Self> {
        Self::of(cluster, Command::Stage(staged_like(target, is_drafted))).await
    }

    /// The table or the view that a `command` stages.
    pub async fn of(cluster: &Arc<dyn Cluster>, command: Command) -> Result<Self> {
        let cluster = cluster.clone();
        // In a task of its own, so that the table has an owner even if the statement is abandoned meanwhile.
        let creating = tokio::spawn(async move {
            let outcome = cluster.command(command).await.map_err(interrupted)?;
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

fn staged_like(target: &Relation, is_drafted: bool) -> Box<Relation> {
    let name = if is_drafted || is_temporary(split(&target.name).0) { "transaction" } else { &target.name };
    Box::new(Relation { name: name.into(), ..target.clone() })
}

impl Drop for Staging {
    fn drop(&mut self) {
        let (cluster, id) = (self.cluster.clone(), self.id);
        tokio::spawn(async move { persist(|| cluster.command(Command::Cancel(id))).await });
    }
}

/// The rows that one `COPY` or `INSERT` has staged.
pub struct Load {
    /// One or two, each with whether its keys [must be free](Put::generated).
    pub stagings: Vec<(Staging, bool)>,
    pub table: RelationId,
    pub relation: Arc<Relation>,
    pub binding: Binding,
    pub rows: u64,
}

/// The bytes of rows that a session adds to a load at once. That about fills an epoch, as each part waits for the last one's commit.
pub fn part_bytes() -> usize {
    (memory::limit() / 80).min(32 << 20)
}

impl Session {
    pub async fn begin_load(&mut self, target: &Target) -> Result<Load> {
        self.begin_load_by(Command::Stage, target).await
    }

    /// The same with this kind of `command` for its staging table.
    pub(super) async fn begin_load_by(
        &mut self,
        command: fn(Box<Relation>) -> Command,
        target: &Target,
    ) -> Result<Load> {
        let staging = Staging::of(&self.cluster, command(staged_like(&target.relation, self.holds_changes()))).await?;
        let Target { table, relation, binding, .. } = target.clone();
        Ok(Load { stagings: vec![(staging, binding.only_adds())], table, relation, binding, rows: 0 })
    }

    /// Stages rows after all earlier ones, and gives them their serial numbers.
    pub async fn add_to_load(&mut self, load: &mut Load, put: Put) -> Result<()> {
        let (rows, parts) = (put.rows.num_rows(), batches::charge(&put.rows, 0) / part_bytes());
        let step = rows.div_ceil(parts.max(1)).clamp(1, MAX_PART_ROWS);
        for start in (0..rows).step_by(step) {
            let len = step.min(rows - start);
            let generated = put.generated.get(start..start + len).unwrap_or_default().to_vec();
            let part =
                Put { generated, binding: put.binding.clone(), ..Put::new(put.table, put.rows.slice(start, len)) };
            self.recent = None;
            let Write::Put(mut part) = self.with_serials(part).await? else { unreachable!("it stays a put") };
            load.binding.merge(std::mem::take(&mut part.binding));
            for Put { rows, generated, .. } in part.generated_apart()? {
                let mut part = Put::new(self.staging_for(load, !generated.is_empty()).await?, rows);
                // No serial number comes twice, but a client's own keys may.
                if load.binding.only_adds() {
                    (part.generated, part.binding) = (generated, Binding::to_free_keys());
                }
                load.rows += Staging::write(&*self.cluster, Write::Put(part)).await?;
            }
        }
        Ok(())
    }

    /// A load's staging table for the keys that `must_be_free`, or else for the others.
    async fn staging_for(&mut self, load: &mut Load, must_be_free: bool) -> Result<RelationId> {
        if load.rows == 0 {
            load.stagings[0].1 = must_be_free;
        } else if load.stagings.iter().all(|it| it.1 != must_be_free) {
            let staging = Staging::create(&self.cluster, &load.relation, self.holds_changes()).await?;
            // Those that must be free come last, so that the commit compares them with the others too.
            load.stagings.insert(usize::from(must_be_free), (staging, must_be_free));
        }
        Ok(load.stagings.iter().find(|it| it.1 == must_be_free).expect("found or added").0.id)
    }

    /// Applies or holds a load, and returns its number of rows.
    pub async fn finish_load(&mut self, load: Load, interrupt: &Interrupt) -> Result<u64> {
        let (rows, is_held) = (load.rows, self.holds_changes());
        interrupt.guard(self.hold_load(load)).await?;
        if is_held { Ok(rows) } else { self.release(interrupt).await.map(|()| rows) }
    }

    /// Stages the rows of an `INSERT` that has outgrown its `claim`.
    pub(super) async fn stage_insertion(
        &mut self,
        first: Put,
        mut rest: Box<Insertion>,
        mut claim: Claim,
    ) -> Result<Load> {
        let mut load = self.begin_load(&rest.target).await?;
        self.add_to_load(&mut load, first).await?;
        while rest.has_more() {
            let put;
            (put, rest, claim) =
                self.evaluate(async move { Ok((rest.take(part_bytes(), &mut claim).await?, rest, claim)) }).await?;
            self.add_to_load(&mut load, put).await?;
        }
        self.return_claim(claim);
        Ok(load)
    }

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
pub fn interrupted(error: Error) -> Error {
    match error.state {
        SqlState::OUTCOME_UNKNOWN | SqlState::UNDEFINED_RELATION => lost(),
        _ => error,
    }
}

pub(super) fn lost() -> Error {
    SqlState::UNAVAILABLE.error("the cluster had to recover during the load, which has changed nothing; try again")
}
