//! An assignment, as the [`SourceWriter`] of the connectors that run on its worker.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use futures::{Stream, stream};
use seamline_control::message::Progress;
use seamline_core::cluster::{Acknowledgement, Command, Lag, Snapshot};
use seamline_core::source_writer::{Batch, SourceWriter};
use seamline_core::write::{Replay, RowSizes, Write};
use seamline_core::{Epoch, LargestWorkers, ObjectName, RelationId, Result};

use super::inbox::{Origin, producer_of};
use super::producers::confirm_home;
use super::{Shared, Worker, WorkerAssignment, recovering};

/// The most bytes that a connector is to put into one batch, however large the inbox. No quota can cut a batch.
const MAX_BATCH_BYTES: usize = 16 << 20;

#[derive(Clone)]
struct AssignedWriter {
    worker: Arc<Shared>,
    assignment: Arc<WorkerAssignment>,
}

impl Worker {
    /// Its source writer in each generation that it is a member of.
    pub fn source_writers(&self) -> impl Stream<Item = Arc<dyn SourceWriter>> + use<> {
        stream::unfold((self.0.clone(), None), |(worker, last)| async move {
            let mut assignments = worker.assignment.subscribe();
            let is_new = |assignment: &Option<Arc<WorkerAssignment>>| {
                assignment.as_ref().is_some_and(|it| Some(it.terms.generation) != last)
            };
            let assignment = assignments.wait_for(is_new).await.ok()?.clone()?;
            let next = (worker.clone(), Some(assignment.terms.generation));
            Some((Arc::new(AssignedWriter { worker, assignment }) as Arc<dyn SourceWriter>, next))
        })
    }
}

impl AssignedWriter {
    async fn command(&self, command: Command) -> Result<()> {
        self.worker.command(command).await.map(drop).map_err(|_| recovering())
    }
}

#[async_trait]
impl SourceWriter for AssignedWriter {
    fn is_mine(&self, number: u64) -> bool {
        number % self.assignment.terms.workers.len() as u64 == self.assignment.me as u64
    }

    async fn snapshot(&self) -> Result<Arc<dyn Snapshot>> {
        Ok(confirm_home(&self.worker.snapshots, &self.assignment).await?)
    }

    async fn catalog_changed(&self, epoch: Epoch) {
        let _ = self.assignment.defined.subscribe().wait_for(|&defined| defined > epoch).await;
        self.worker.snapshots.commit_after(epoch).await;
    }

    fn alters_columns(&self, table: RelationId, epoch: Epoch) -> bool {
        self.assignment.columns_altered.lock().get(&table).is_some_and(|&altered| altered > epoch)
    }

    fn epoch_bytes(&self) -> usize {
        self.assignment.inbox.capacity.min(MAX_BATCH_BYTES)
    }

    fn largest_workers(&self) -> LargestWorkers {
        self.assignment.terms.largest_workers.clone()
    }

    fn row_sizes(&self) -> RowSizes {
        self.assignment.inbox.row_sizes.clone()
    }

    async fn try_write(&self, write: &Write) -> Result<()> {
        match write {
            Write::Put(put) | Write::Replay(Replay { put, truncates: false, .. })
                if self.assignment.terms.suspects_damage =>
            {
                self.worker.snapshots.try_put(put).await
            }
            _ => Ok(()),
        }
    }

    async fn admit(&self, batch: Batch) -> Result<Acknowledgement> {
        for write in &batch.writes {
            self.try_write(write).await?;
        }
        let assignment = self.assignment.clone();
        let capacity = assignment.inbox.capacity_for(&batch.writes, Some(producer_of(&batch))).await?;
        let pending = assignment.inbox.admit_batch(capacity, batch, Origin::Connectors, Default::default());
        Ok(Box::pin(async move {
            let (_, epoch) = pending.receipt().await?;
            if assignment.committed(epoch).await { Ok(epoch) } else { Err(recovering()) }
        }))
    }

    fn break_off(&self) {
        self.assignment.leader.report(Progress::Failed("a source broke off in the middle of a transaction".into()));
    }

    fn scratch_object(&self) -> ObjectName {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let sequence = COUNT.fetch_add(1, Ordering::Relaxed) * self.assignment.terms.workers.len() as u64
            + self.assignment.me as u64;
        ObjectName::new(self.assignment.terms.generation, ObjectName::CONNECTOR, sequence)
    }

    fn hasten(&self) {
        self.assignment.inbox.hasten();
    }

    /// The command rests on what this connector has admitted, which only its own generation can commit.
    async fn amend(&self, command: Command) -> Result<()> {
        self.command(Command::Fenced(self.assignment.terms.generation, Box::new(command))).await
    }

    async fn detach(&self, tables: &[RelationId], store: &str) -> Result<()> {
        let commands = tables.iter().map(|table| Command::DetachSource(*table, store.to_owned()));
        self.command(Command::Together(commands.collect())).await
    }

    async fn forget_slot(&self, name: &str) -> Result<()> {
        self.command(Command::ForgetSlot(name.to_owned())).await
    }

    fn report(&self, table: RelationId, trouble: Option<String>) {
        self.assignment.leader.report(Progress::SourceTrouble(table, trouble));
    }

    fn report_lag(&self, relation: RelationId, lag: Option<Lag>) {
        self.assignment.leader.report(Progress::Lag(relation, lag));
    }

    async fn ended(&self) {
        self.assignment.ended.cancelled().await;
    }
}
