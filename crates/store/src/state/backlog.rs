//! An arrangement's latest changes, kept apart epoch by epoch for the flows and the subscribers that have yet to see them.
//!
//! They are the very blocks that were appended, so keeping them costs nothing until a flush. Those that are still wanted
//! then go to the bucket with it, and are never merged.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;

use parking_lot::Mutex;
use seamline_core::Epoch;

use crate::trace::run::Run;
use crate::{Layout, Trace};

/// One epoch's changes. A flush swaps its runs for stored ones.
pub(super) type Slot = Arc<Mutex<Trace>>;

/// The runs of a slot that are in the bucket already.
pub(super) fn stored(slot: &Slot) -> Vec<Arc<Run>> {
    slot.lock().runs.iter().filter(|run| run.is_stored()).cloned().collect()
}

/// What its other runs are stored as. Each large block stays as it is: merging it would double what a live change costs a flush.
pub(super) fn parts(slot: &Slot, block_bytes: usize) -> Vec<Trace> {
    let Trace { layout, runs, .. } = slot.lock().clone();
    let (large, small) = runs
        .into_iter()
        .filter(|run| !run.is_stored())
        .partition::<Vec<_>, _>(|run| run.size.unpacked_bytes >= block_bytes as u64 / 4);
    let parts = large.into_iter().map(|run| vec![run]).chain([small]);
    parts.map(|runs| Trace::new(layout.clone(), runs)).collect()
}

#[derive(Clone)]
pub(super) struct Backlog {
    layout: Arc<Layout>,
    epochs: BTreeMap<Epoch, Slot>,
    /// The later ones have not been given to a flush.
    flushed: Epoch,
}

impl Backlog {
    pub fn new(layout: Arc<Layout>) -> Self {
        Self { layout, epochs: BTreeMap::new(), flushed: Epoch::default() }
    }

    /// Has its changes read in a later layout from now on.
    pub fn set_layout(&mut self, layout: Arc<Layout>) {
        let unflushed = self.epochs.range(self.flushed.next()..);
        unflushed.for_each(|(_, slot)| slot.lock().layout = layout.clone());
        self.layout = layout;
    }

    pub fn push(&mut self, epoch: Epoch, run: Arc<Run>) {
        self.slot(epoch).lock().runs.push(run);
    }

    fn slot(&mut self, epoch: Epoch) -> &Slot {
        let blank = || Arc::new(Mutex::new(Trace::new(self.layout.clone(), Vec::new())));
        self.epochs.entry(epoch).or_insert_with(blank)
    }

    /// Adds a stored run of an earlier owner.
    pub fn inherit(&mut self, epoch: Epoch, run: Run) {
        run.inherit(&mut self.slot(epoch).lock().runs);
        self.flushed = self.flushed.max(epoch);
    }

    /// Forgets `epoch`, and all before it.
    pub fn forget(&mut self, epoch: Epoch) {
        self.epochs = self.epochs.split_off(&epoch.next());
    }

    /// Takes out `epoch` and all before it.
    pub fn take_through(&mut self, epoch: Epoch) -> Vec<(Epoch, Trace)> {
        self.epochs.extract_if(..=epoch, |_, _| true).map(|(epoch, slot)| (epoch, slot.lock().clone())).collect()
    }

    pub fn within(&self, epochs: impl RangeBounds<Epoch>) -> Trace {
        let runs = self.epochs.range(epochs).flat_map(|(_, slot)| slot.lock().runs.clone());
        Trace::new(self.layout.clone(), runs.collect())
    }

    pub fn last_through(&self, epoch: Epoch) -> Option<Epoch> {
        self.epochs.range(..=epoch).next_back().map(|(&last, _)| last)
    }

    /// Those that the next flush is to store.
    pub fn freeze(&mut self) -> Vec<Slot> {
        let is_ingested = |slot: &Slot| slot.lock().runs.iter().all(|run| run.is_stored());
        let fresh = self.epochs.range(self.flushed.next()..).map(|(_, slot)| slot.clone());
        let fresh = fresh.filter(|slot| !is_ingested(slot)).collect();
        self.flushed = self.epochs.last_key_value().map_or(self.flushed, |(&last, _)| last);
        fresh
    }

    /// Each epoch's changes, as `stored_as` says if a flush that is under way has them.
    pub fn traces(&self, stored_as: impl Fn(&Slot) -> Option<Vec<Arc<Run>>>) -> Vec<(Epoch, Trace)> {
        let trace = |slot: &Slot| {
            let runs = stored_as(slot).unwrap_or_else(|| slot.lock().runs.clone());
            Trace::new(self.layout.clone(), runs)
        };
        self.epochs.iter().map(|(&epoch, slot)| (epoch, trace(slot))).collect()
    }
}
