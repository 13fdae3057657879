//! Runs that one worker stores, and another adds to its arrangements: the output of a backfill.
//!
//! **The sender holds the objects until the receivers do.** A worker reports what it holds when its upload ends, which may be
//! epochs after the commit's barrier. So for one commit a receiver may report before a delivery, and the sender after it. If
//! the sender let go at the delivery, nobody would hold the object in that commit, and the collector would delete it.
//!
//! > The sender holds an object through its report for the first commit at or after the delivery. Every receiver's report
//! > for a later commit is made after the delivery, and so has the object if it is still needed.
//!
//! **The receiver moves no bytes in the epoch.** In the background it fetches the runs into its disk cache, and merges them.
//! A scan on 120 workers brings it 120 small layers at a time, which the ordinary [policy](super::compaction) would rewrite
//! several times over. So they are kept from that until their view is finished, and are merged many at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{self, BoxStream, StreamExt};
use seamline_core::{Epoch, RelationId, Result};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{Runs, State, ids_of};
use crate::trace::run::{Layer, Merge, Run};
use crate::{ArrangementId, Key, Trace};

/// A scan's layers are merged once there are this many for each sender, or [`Sizes::wide_fan_in`](super::Sizes) in all.
const LAYERS_PER_SENDER: usize = 8;
/// A merge takes up to this many times that fan-in, if layers have piled up. It holds a segment of each.
const MAX_FAN_INS_PER_MERGE: usize = 4;
/// The next stage, or an epoch, may read this many times that fan-in of unmerged layers.
const MAX_FAN_INS_TO_READ: usize = 2;

/// Pointers to the runs of one layer, on their way from the worker that has stored them to the one that owns their keys.
#[derive(Debug, Serialize, Deserialize)]
pub struct DeliveredLayer {
    runs: Vec<Arc<Run>>,
    /// Whether it may have a scan's output, and not only that of catching up.
    is_scan: bool,
}

/// The received layers of one arrangement that the ordinary policy is to leave alone.
#[derive(Default)]
pub(super) struct Received {
    /// Those that are yet to be fetched, each with the epoch that brought it.
    unfetched: BTreeMap<Layer, Epoch>,
    /// The task that fetches the latest of them. It ends after all earlier ones.
    fetching: Option<BoxFuture<'static, Result<()>>>,
    /// Those of scans, until they are merged or their view is finished.
    scanned: BTreeSet<Layer>,
    /// How many of those make a merge due.
    fan_in: usize,
}

impl Received {
    pub fn is_empty(&self) -> bool {
        self.unfetched.is_empty() && self.scanned.is_empty()
    }

    pub fn contains(&self, layer: &Layer) -> bool {
        self.unfetched.contains_key(layer) || self.scanned.contains(layer)
    }
}

impl Runs {
    /// The layers of scans that no merge has replaced yet, but for damaged ones.
    fn scanned_layers<'a>(&self, runs: impl IntoIterator<Item = &'a Arc<Run>>) -> BTreeSet<Layer> {
        let is_scanned = |layer: &Layer| self.received.scanned.contains(layer) && !self.damaged.contains(layer);
        runs.into_iter().map(|run| run.layer()).filter(is_scanned).collect()
    }

    /// Begins a merge of scans' layers, if one is due and the last has ended. So a slow receiver makes fewer and wider merges.
    pub(super) fn begin_wide_merge(&mut self, is_unfinished: bool) {
        if !is_unfinished || self.received.scanned.is_empty() {
            return self.received.scanned.clear();
        }
        self.received.scanned = self.scanned_layers(self.stored.iter().chain(&self.ingested));
        let (layers, fan_in) = (self.scanned_layers(&*self.stored), self.received.fan_in);
        if layers.len() >= fan_in && self.merges.iter().all(|merge| !self.received.scanned.contains(&merge.id())) {
            let is_free = |layer: &Layer| self.merges.iter().all(|merge| !merge.involves(*layer));
            let inputs = Vec::from_iter(layers.into_iter().filter(is_free).take(MAX_FAN_INS_PER_MERGE * fan_in));
            if inputs.len() >= fan_in {
                self.merges.push(Merge { inputs, output: None, is_small: false, is_claimed: false });
            }
        }
    }
}

impl State {
    /// Gives out a stored `layer` for this epoch's frames, and keeps its objects until its receiver is sure to hold them.
    pub fn deliver(&mut self, layer: Trace, is_scan: bool) -> DeliveredLayer {
        self.delivered.extend(layer.runs.iter().flat_map(|run| run.holds.iter().cloned()));
        DeliveredLayer { runs: layer.runs, is_scan }
    }

    /// Adds layers that any of so many `senders` have stored to an arrangement, as changes of `epoch`.
    pub fn receive(&mut self, id: ArrangementId, epoch: Epoch, layers: Vec<DeliveredLayer>, senders: usize) {
        let (arrangement, objects) = (self.arrangement(id), &self.shared.objects);
        let all = arrangement.trace(layers.iter().flat_map(|it| &it.runs).map(|run| objects.held_copy(run)).collect());
        {
            let Received { unfetched, fetching, scanned, fan_in } = &mut arrangement.runs.lock().received;
            *fan_in = (LAYERS_PER_SENDER * senders).min(objects.sizes.wide_fan_in);
            let of_scans = layers.iter().filter(|layer| layer.is_scan).flat_map(|layer| &layer.runs);
            scanned.extend(of_scans.map(|run| run.layer()));
            unfetched.extend(all.runs.iter().map(|run| (run.layer(), epoch)));

            let (store, stored) = (objects.store.in_background(), self.shared.stored.clone());
            let (earlier, all, arrangement) = (fetching.take(), all.clone(), Arc::downgrade(&arrangement));
            *fetching = Some(self.shared.background.run(async move {
                // Any error is left for a reader to meet.
                let _ = all.prefetch(&store, &Key::everything(), all.stored_rows() as usize).await;
                OptionFuture::from(earlier).await;
                if let Some(arrangement) = arrangement.upgrade() {
                    arrangement.runs.lock().received.unfetched.retain(|_, brought_by| *brought_by > epoch);
                }
                stored.send_replace(());
                Ok(())
            }));
        }
        self.ingest(id, epoch, all);
    }

    /// An item whenever [`Self::has_absorbed`] may have become true. Several that nobody has taken count as one.
    pub fn absorptions(&self) -> BoxStream<'static, ()> {
        let next = async |mut stored: watch::Receiver<()>| stored.changed().await.ok().map(|()| ((), stored));
        stream::unfold(self.shared.stored.subscribe(), next).fuse().boxed()
    }

    /// Whether what a view has received is quick to read: its scans' layers are few, and all that flows read of the epochs
    /// `through` this one has been fetched.
    pub fn has_absorbed(&self, view: RelationId, through: Epoch) -> bool {
        let (max_layers, unread) =
            (MAX_FAN_INS_TO_READ * self.shared.objects.sizes.wide_fan_in, self.shared.unread.lock().clone());
        self.shared.arrangements.lock().range(ids_of(view)).all(|(id, arrangement)| {
            let runs = arrangement.runs.lock();
            let is_few = runs.received.scanned.len() <= max_layers
                || runs.scanned_layers(runs.stored.iter().chain(&runs.ingested)).len() <= max_layers;
            is_few && (unread.contains(id) || runs.received.unfetched.values().all(|&epoch| epoch > through))
        })
    }
}
