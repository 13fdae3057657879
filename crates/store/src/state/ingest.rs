//! Runs that are stored first and added to an arrangement later, as RocksDB ingests a file. No flush or commit waits for them.
//!
//! A manifest must list just the runs of its epoch. So a run that is ingested while a checkpoint is under way is readable
//! at once, but joins the stored runs only after that checkpoint's manifest. If the next checkpoint is taken before then, the run
//! goes with it to the flush task, which adds it between the two manifests.

use std::ops::Range;
use std::sync::Arc;

use seamline_core::{Epoch, Partition, Result};

use super::writer::{Errand, Input};
use super::{Arrangement, Shared, State};
use crate::trace::run::Run;
use crate::{ArrangementId, Block, Key, Layout, Pool, Trace};

/// Stores runs that are not yet part of any arrangement. Their objects are spared for as long as their traces live.
#[derive(Clone)]
pub struct RunWriter {
    shared: Arc<Shared>,
    errand: Errand,
}

/// Rows to be added up and stored.
#[derive(Clone)]
pub struct Bulk {
    /// That of the blocks.
    pub layout: Arc<Layout>,
    /// The rows.
    pub blocks: Vec<Block>,
    /// Ranges that cover all partitions, in order.
    pub shards: Vec<Range<Partition>>,
}

/// So many runs that were ingested into an arrangement together. They must be settled in the order that they came.
pub(super) struct Ingested(Arc<Arrangement>, usize);

impl Ingested {
    /// Moves them among the stored runs.
    pub fn settle(self) {
        let runs = &mut *self.0.runs.lock();
        runs.stored.extend(runs.ingested.drain(..self.1));
    }
}

impl RunWriter {
    /// The same, for runs that an epoch waits for. Their uploads are urgent, and so count in judging the worker's path to the store.
    pub fn for_spills(self) -> Self {
        Self { errand: Errand::Spill, ..self }
    }

    /// The same, for runs that other workers are to [receive](State::receive).
    pub fn for_others(self) -> Self {
        Self { errand: Errand::Ship, ..self }
    }

    /// Stores each sum as one layer, with a run for each of its shards.
    ///
    /// Finding a run's pages and appending them to objects is sequential. So the nth shards of all sums are a task of their
    /// own on the caller's pool, with its own objects.
    pub async fn write(&self, sums: Vec<Bulk>) -> Result<Vec<Trace>> {
        let mut shards = vec![Vec::new(); sums.iter().map(|bulk| bulk.shards.len()).max().unwrap_or(0)];
        for (index, Bulk { layout, blocks, shards: ranges }) in sums.iter().enumerate() {
            let runs =
                Vec::from_iter(blocks.iter().filter(|it| it.rows() > 0).cloned().map(Run::in_memory).map(Arc::new));
            for (shard, range) in shards.iter_mut().zip(ranges) {
                let range = Key::start_of(range.start)..Key::start_of(range.end);
                let within = runs.iter().filter(|run| !run.entries_within(&range).is_empty()).cloned();
                let trace = Trace::new(layout.clone(), within.collect());
                shard.push((index, Input { range, ..trace.into() }));
            }
        }
        let tasks = Vec::from_iter(shards.into_iter().map(|shard| {
            let (Self { shared, errand }, (indices, parts)): (_, (Vec<_>, _)) =
                (self.clone(), shard.into_iter().unzip());
            let writing = async move { shared.objects.write_ranges(&shared.objects.store.cold(), parts, errand).await };
            (indices, Pool::current().run(writing))
        }));
        let mut layers = vec![Vec::<Arc<Run>>::new(); sums.len()];
        for (indices, task) in tasks {
            for (index, run) in indices.into_iter().zip(task.await?) {
                let layer = layers[index].first().map(|first| first.layer());
                layers[index].extend(run.map(|run| Arc::new(Run { layer, ..run })));
            }
        }
        if self.errand == Errand::Spill {
            self.shared.objects.store.note_spill();
        }
        Ok(sums.into_iter().zip(layers).map(|(bulk, runs)| Trace::new(bulk.layout, runs)).collect())
    }
}

impl State {
    /// A writer of runs for [`Self::ingest`].
    pub fn run_writer(&self) -> RunWriter {
        RunWriter { shared: self.shared.clone(), errand: Errand::Ingest }
    }

    /// Adds stored runs to an arrangement, as changes of `epoch`.
    pub fn ingest(&mut self, id: ArrangementId, epoch: Epoch, stored: Trace) {
        if let Some(backlog) = self.backlogs.get_mut(&id) {
            stored.runs.iter().for_each(|run| backlog.push(epoch, run.clone()));
        }
        let (arrangement, count) = (self.arrangement(id), stored.runs.len());
        arrangement.runs.lock().ingested.extend(stored.runs);
        self.ingesting.push(Ingested(arrangement, count));
        self.last_changes.insert(id.relation, epoch);
    }

    /// Moves ingested runs among the stored ones, unless a checkpoint is under way.
    pub(super) fn settle_ingested(&mut self) {
        if self.ingesting.is_empty() || !self.shared.objects.checkpoints.borrow().is_empty() {
            return;
        }
        self.ingesting.drain(..).for_each(Ingested::settle);
        self.shared.stored.send_replace(());
    }
}
