//! A transaction on its way into the cluster. One that is too large for an epoch waits, in parts, in scratch space.
//!
//! Commits are held while those parts are applied. As they are all here by then, commits never wait for upstream.

use std::collections::BTreeMap;
use std::mem::take;
use std::path::Path;

use futures::future::Shared;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::cluster::{Acknowledgement, Read};
use seamline_core::expr::Selection;
use seamline_core::inlet::Batch;
use seamline_core::source::rejects_of;
use seamline_core::write::Write;
use seamline_core::{Changes, Error, RelationId, Result, SqlState};
use seamline_sql::Target;

use super::log::Misfit;
use super::scratch::{Entry, Scratch};
use crate::job::Job;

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
        self.job.inlet.epoch_bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Takes a part that is not the last. Returns what [`Self::prepare`] does.
    pub async fn push(&mut self, part: Batch) -> Result<Option<Misfit>> {
        let harmed = self.prepare(&part).await?;
        self.write(&part.writes).await.map(|()| harmed)
    }

    /// Must be called for the last part, before it is applied. If that would meet damaged rows, it returns their table,
    /// which must stop so that the slot's others can go on.
    pub async fn prepare(&mut self, part: &Batch) -> Result<Option<Misfit>> {
        for write in &part.writes {
            let tried = if matches!(write, Write::Replay(replay) if replay.truncates) {
                self.overtaken.insert(write.table(), self.parts.len());
                self.thin_out(write.table()).await
            } else {
                self.job.inlet.try_write(write).await
            };
            match tried {
                // Only a new copy undoes a stop, and the store may yet relent.
                Err(error) if error.state == SqlState::UNREADABLE => return Err(error),
                Err(error) if error.is_damage() => return self.blame(write.table(), error).await.map(Some),
                tried => tried?,
            }
        }
        Ok(None)
    }

    /// Stops the table that `harmed` is, or has the rejects of.
    async fn blame(&self, harmed: RelationId, damage: Error) -> Result<Misfit> {
        let snapshot = self.job.inlet.snapshot().await?;
        let mut followers = snapshot.catalog().iter().filter(|(_, table)| table.follows_database()).map(|(id, _)| id);
        let table = followers.find(|&table| rejects_of(table) == harmed).unwrap_or(harmed);
        Ok(Misfit::stop(table, format!("its stored rows can't be read: {}", damage.message)))
    }

    /// Admits all parts and then the `last`, with no commit in between.
    pub async fn apply(&mut self, last: Batch) -> Result<Shared<Acknowledgement>> {
        let overtaken = take(&mut self.overtaken);
        let Some(file) = self.file.take() else { return self.job.admit(last).await };
        let release = self.job.inlet.hold_commits().await?;
        tracing::info!(
            bytes = self.parts.iter().map(|part| part.bytes.len()).sum::<usize>(),
            "commits wait for a large transaction"
        );
        for (number, part) in take(&mut self.parts).iter().enumerate() {
            let mut writes: Vec<Write> = file.read(part).await?;
            writes.retain(|write| overtaken.get(&write.table()).is_none_or(|&until| number >= until));
            drop(self.job.admit(Batch { writes, offsets: Vec::new() }).await?);
        }
        let acknowledgement = self.job.admit(last).await?;
        release.await?;
        // Or else large transactions in a row could keep everybody's commits waiting for good.
        self.job.settled().await.map(|_| acknowledgement)
    }

    /// A truncation undoes all rows in one epoch. So if a table has many, parts that delete most of them go first.
    async fn thin_out(&mut self, table: RelationId) -> Result<()> {
        let snapshot = self.job.inlet.snapshot().await?;
        // A first copy's rows are dropped, and not undone.
        let Some(relation) = snapshot.catalog().get(table).filter(|relation| !relation.is_in_first_copy()) else {
            return Ok(());
        };
        let target = Target::new(table, relation.clone());
        // Whole rows, so that a part is as large as what it undoes.
        let read = Read { relation: table, selection: Selection::default(), columns: target.columns.clone() };
        let (mut batches, mut part, mut bytes) =
            (stream::iter(snapshot.read_unchecked(read).await?).flatten(), Vec::new(), 0);
        while let Some(rows) = batches.try_next().await? {
            bytes += Changes::of(&rows, 1).bytes();
            let deletion = target.put(rows.columns().to_vec(), vec![true; rows.num_rows()]);
            part.push(Write::Put(deletion.map_err(|(_, error)| error)?));
            if bytes >= self.part_bytes() {
                self.write(&take(&mut part)).await?;
                bytes = 0;
            }
        }
        Ok(())
    }

    async fn write(&mut self, writes: &[Write]) -> Result<()> {
        let file = self.file.get_or_insert_with(|| Scratch::new(self.job, self.folder));
        self.parts.push(file.append(&writes).await?);
        Ok(())
    }
}
