//! Runs that are stored first and added to an arrangement later, as RocksDB ingests a file. No flush or commit waits for them.
//!
//! A manifest must list just the runs of its epoch. So a run that is ingested while a checkpoint is under way is readable
//! at once, but joins the stored runs only after that checkpoint's manifest.

use std::sync::Arc;

use seamline_core::{Epoch, Result};

use super::writer::Errand;
use super::{Shared, State};
use crate::trace::run::Run;
use crate::{ArrangementId, Block, Key, Layout, Trace};

/// Stores runs that are not yet part of any arrangement. Their objects are spared for as long as their traces live.
#[derive(Clone)]
pub struct RunWriter(Arc<Shared>);

impl RunWriter {
    /// Stores the sum of each list of blocks. The merging runs on the caller's pool.
    pub async fn write(&self, sums: Vec<(Arc<Layout>, Vec<Block>)>) -> Result<Vec<Trace>> {
        let in_memory = |(layout, blocks): (_, Vec<Block>)| {
            let runs = blocks.into_iter().filter(|block| block.rows() > 0).map(Run::in_memory).map(Arc::new);
            Trace::new(layout, runs.collect())
        };
        let traces = Vec::from_iter(sums.into_iter().map(in_memory));
        let layouts = Vec::from_iter(traces.iter().map(|trace| trace.layout.clone()));
        let (objects, parts) = (&self.0.objects, traces.into_iter().map(|trace| (trace, Key::everything())).collect());
        let written = objects.write_ranges(&objects.store, parts, Errand::Flush).await?;
        let trace = |(layout, run): (_, Option<Run>)| Trace::new(layout, Vec::from_iter(run.map(Arc::new)));
        Ok(layouts.into_iter().zip(written).map(trace).collect())
    }
}

impl State {
    /// A writer of runs for [`Self::ingest`].
    pub fn run_writer(&self) -> RunWriter {
        RunWriter(self.shared.clone())
    }

    /// Adds stored runs to an arrangement, as changes of `epoch`.
    pub fn ingest(&mut self, id: ArrangementId, epoch: Epoch, stored: Trace) {
        if let Some(backlog) = self.backlogs.get_mut(&id) {
            stored.runs.iter().for_each(|run| backlog.push(epoch, run.clone()));
        }
        let arrangement = self.arrangement(id);
        arrangement.runs.lock().ingested.extend(stored.runs);
        self.ingesting.push(arrangement);
    }

    /// Moves ingested runs among the stored ones, unless a checkpoint is under way.
    pub(super) fn settle_ingested(&mut self) {
        if self.ingesting.is_empty() || *self.shared.objects.is_committing.borrow() {
            return;
        }
        for arrangement in self.ingesting.drain(..) {
            let runs = &mut *arrangement.runs.lock();
            runs.stored.append(&mut runs.ingested);
        }
        self.shared.stored.send_replace(());
    }
}
