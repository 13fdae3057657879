//! A transaction on its way into the cluster. One that is too large for an epoch waits, in parts, in scratch space.
//!
//! Once it has ended upstream, those parts are [staged](seamline_core::write::Replay::is_staged) while commits go on. The last batch has the offsets, and
//! releases the stages of all tables at once.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::path::Path;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::future::Shared;
use seamline_core::cluster::Acknowledgement;
use seamline_core::source::rejects_of;
use seamline_core::source_writer::{Batch, SourceWriter};
use seamline_core::write::{Put, Write};
use seamline_core::{Error, Overrun, RelationId, Result, SqlState};
use tokio::time::{Instant, sleep};

use super::log::Misfit;
use super::scratch::{Entry, Scratch};
use crate::job::Job;

/// The longest that a transaction waits for views that trail from an earlier one, and how often it looks.
const READERS_TIMEOUT: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Ends the generation if it is dropped with its source writer, so that no later write releases a part of a transaction.
struct Unfinished<'a>(Option<&'a dyn SourceWriter>);

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        self.0.into_iter().for_each(SourceWriter::break_off);
    }
}

pub struct Spool<'a> {
    job: &'a Job,
    folder: &'a Path,
    file: Option<Scratch>,
    parts: Vec<Entry>,
    /// For each table that is truncated, how many parts came before that, and so needn't touch it.
    overtaken: BTreeMap<RelationId, usize>,
}

impl<'a> Spool<'a> {
    pub fn new(job: &'a Job, folder: &'a Path) -> Self {
        Self { job, folder, file: None, parts: Vec::new(), overtaken: BTreeMap::new() }
    }

    /// The most of a transaction that is kept in memory, and the size of its parts.
    pub fn part_bytes(&self) -> usize {
        self.job.source_writer.epoch_bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Takes a part that is not the last. Returns what [`Self::prepare`] does.
    pub async fn push(&mut self, part: Batch) -> Result<Option<Misfit>> {
        let harmed = self.prepare(&part).await?;
        let file = self.file.get_or_insert_with(|| Scratch::new(self.job, self.folder));
        self.parts.push(file.append(&part.writes).await?);
        Ok(harmed)
    }

    /// Must be called for the last part, before it is applied. If that would meet damaged rows, it returns their table,
    /// which must stop so that the slot's others can go on. It tries all that admitting does, as a failure then would end the generation.
    pub async fn prepare(&mut self, part: &Batch) -> Result<Option<Misfit>> {
        for write in &part.writes {
            if matches!(write, Write::Replay(replay) if replay.truncates) {
                self.overtaken.insert(write.tables()[0], self.parts.len());
            }
            match self.job.source_writer.try_write(write).await {
                // Only a new copy undoes a stop, and the store may yet relent.
                Err(error) if error.state == SqlState::UNREADABLE => return Err(error),
                Err(error) if error.is_damage() => return self.blame(write.tables()[0], error).await.map(Some),
                tried => tried?,
            }
        }
        Ok(None)
    }

    /// Stops the table that `harmed` is, or has the rejects of.
    async fn blame(&self, harmed: RelationId, damage: Error) -> Result<Misfit> {
        let snapshot = self.job.source_writer.snapshot().await?;
        let mut followers = snapshot.catalog().iter().filter(|(_, table)| table.follows_database()).map(|(id, _)| id);
        let table = followers.find(|&table| rejects_of(table) == harmed).unwrap_or(harmed);
        Ok(Misfit::stop(table, format!("its stored rows can't be read: {}", damage.message)))
    }

    /// Stages all parts, and admits the `last`, with which they appear.
    pub async fn apply(&mut self, mut last: Batch) -> Result<Shared<Acknowledgement>> {
        let overtaken = take(&mut self.overtaken);
        let Some(file) = self.file.take() else { return self.job.admit(last).await };
        // Earlier writes come with offsets, so they must not be staged along with the first part.
        self.job.settled().await?;
        let bytes: usize = self.parts.iter().map(|part| part.bytes.len()).sum();
        tracing::info!(bytes, "a large transaction is being staged");
        let (mut unfinished, mut releases) = (Unfinished(Some(&*self.job.source_writer)), BTreeMap::new());
        for (number, part) in take(&mut self.parts).iter().enumerate() {
            let mut writes: Vec<Write> = file.read(part).await?;
            writes.retain(|write| overtaken.get(&write.tables()[0]).is_none_or(|&until| number >= until));
            for write in &mut writes {
                let Write::Replay(replay) = write else { unreachable!("a log is only replayed") };
                replay.is_staged = true;
                let nothing = || {
                    Write::Replay(Put::new(replay.put.table, RecordBatch::new_empty(replay.put.rows.schema())).into())
                };
                releases.entry(replay.put.table).or_insert_with(nothing);
            }
            drop(self.job.admit(Batch { writes, offsets: Vec::new() }).await?);
        }
        self.await_readers(&releases.keys().copied().collect()).await?;
        last.writes.extend(releases.into_values());
        let acknowledgement = self.job.admit(last).await?;
        unfinished.0 = None;
        self.job.source_writer.hasten();
        Ok(acknowledgement)
    }

    /// Waits until no view trails from a bulk change to these tables. Large transactions in a row would else keep it trailing.
    async fn await_readers(&self, tables: &BTreeSet<RelationId>) -> Result<()> {
        let deadline = Instant::now() + READERS_TIMEOUT;
        loop {
            let snapshot = self.job.source_writer.snapshot().await?;
            let trails = |view| snapshot.trailing().and_then(|it| it.cause(view)) == Some(Overrun::BulkChange);
            let is_awaited = (snapshot.catalog().iter().filter(|(view, _)| trails(*view)))
                .any(|(_, view)| view.upstream().into_iter().any(|table| tables.contains(&table)));
            if !is_awaited || Instant::now() >= deadline {
                return Ok(());
            }
            drop(snapshot);
            sleep(LOOK_EVERY).await;
        }
    }
}
