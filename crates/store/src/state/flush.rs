//! Moves runs from memory to the bucket, and writes manifests.
//!
//! Flushes are done one at a time and in order, and runs that are [ingested](super::ingest) meanwhile wait apart. So when a checkpoint's flush ends,
//! the stored runs add up to just its epoch, however far the worker has run ahead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::future::try_join_all;
use seamline_core::{ObjectName, RelationId, Result, Upload};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::backlog::{self, Backlog, Slot};
use super::writer::Errand;
use super::{Arrangement, Shared};
use crate::trace::manifest::Scribe;
use crate::trace::run::Run;
use crate::{ArrangementId, History, Manifest, persevere};

pub(super) struct Flush {
    pub runs: Vec<(Arc<Arrangement>, Vec<Arc<Run>>)>,
    pub backlogs: Vec<Slot>,
    pub checkpoint: Option<Checkpoint>,
}

pub(super) struct Checkpoint {
    /// Those that existed at its epoch.
    pub arrangements: BTreeMap<ArrangementId, Arc<Arrangement>>,
    pub backlogs: BTreeMap<ArrangementId, Backlog>,
    pub histories: BTreeMap<ArrangementId, History>,
    /// The new ones among their chapters.
    pub chapters: Vec<(ObjectName, Bytes)>,
    pub scans: Bytes,
    pub failing: Vec<RelationId>,
    pub done: oneshot::Sender<Upload>,
}

impl Flush {
    fn extend(&mut self, next: Self) {
        let places: BTreeMap<_, usize> =
            self.runs.iter().map(|(arrangement, _)| Arc::as_ptr(arrangement)).zip(0..).collect();
        for (arrangement, runs) in next.runs {
            match places.get(&Arc::as_ptr(&arrangement)) {
                Some(&place) => self.runs[place].1.extend(runs),
                None => self.runs.push((arrangement, runs)),
            }
        }
        self.backlogs.extend(next.backlogs);
        self.checkpoint = next.checkpoint;
    }
}

pub(super) async fn run(shared: Arc<Shared>, mut queue: mpsc::UnboundedReceiver<Flush>) -> Result<()> {
    let mut scribe = Scribe::default();
    while let Some(mut flush) = queue.recv().await {
        // Each costs a round trip to the bucket, so those that have piled up go together; but none with an earlier commit.
        while flush.checkpoint.is_none()
            && let Ok(next) = queue.try_recv()
        {
            flush.extend(next);
        }
        let Flush { runs, backlogs, checkpoint } = flush;
        let (began, all_bytes) = (Instant::now(), runs.iter().map(|(_, runs)| super::bytes(runs)).sum::<u64>());
        let traces = runs.iter().map(|(arrangement, runs)| arrangement.trace(runs.clone()));
        let parts = Vec::from_iter(backlogs.iter().map(|slot| backlog::parts(slot, shared.objects.sizes.block_bytes)));
        let traces = traces.chain(parts.iter().flatten().cloned()).collect();
        let mut written = shared.objects.write(traces, Errand::Flush).await?;
        let mut stored = written.split_off(runs.len()).into_iter();
        for (slot, parts) in backlogs.into_iter().zip(parts) {
            slot.lock().runs = stored.by_ref().take(parts.len()).flatten().collect();
        }
        for ((arrangement, flushed), stored) in runs.into_iter().zip(written) {
            let mut runs = arrangement.runs.lock();
            runs.memory.drain(..flushed.len());
            runs.flushing -= flushed.len();
            runs.stored.extend(stored);
            shared.unflushed_bytes.fetch_sub(flushed.iter().map(|run| run.packed_bytes()).sum(), Ordering::Relaxed);
        }
        tracing::debug!(bytes = all_bytes, took = ?began.elapsed(), "flushed");
        if let Some(checkpoint) = checkpoint {
            write_manifest(&shared, &mut scribe, checkpoint).await?;
            tracing::debug!(took = ?began.elapsed(), "and wrote a manifest");
        }
        shared.stored.send_replace(());
    }
    Ok(())
}

async fn write_manifest(shared: &Shared, scribe: &mut Scribe, checkpoint: Checkpoint) -> Result<()> {
    let Checkpoint { arrangements, backlogs, histories, chapters, scans, failing, done } = checkpoint;
    let store = &shared.objects.store;
    try_join_all(chapters.iter().map(|(name, bytes)| persevere(|| store.bucket().put(*name, bytes.clone())))).await?;
    let chapters = histories.values().flat_map(|history| &history.chapters).map(|it| it.manifest).collect();

    let stored = arrangements.iter().filter_map(|(&id, arrangement)| Some(arrangement.stored()?.map(|it| (id, it))));
    let (traces, unheld): (Vec<_>, Vec<_>) = stored.map(|[held, unheld]| (held, unheld)).unzip();
    let (traces, unheld) = (BTreeMap::from_iter(traces), BTreeMap::from_iter(unheld));
    let backlogs = backlogs.iter().map(|(id, it)| (*id, it.traces())).collect();
    let manifest = Manifest { traces, backlogs, histories, scans, base: None };

    let extent = scribe.write(&manifest, store.bucket(), || shared.objects.next_name()).await?;
    // The manifest's runs are still alive here, so their objects count as held even if a compaction has replaced them.
    let (mut held, next_sequence) = shared.objects.held();
    held.insert(extent.object);
    shared.objects.is_committing.send_replace(false);
    store.keep_own(extent, Manifest { traces: unheld, ..manifest });
    let _ =
        done.send(Upload { manifest: extent, failing, held: held.iter().copied().collect(), chapters, next_sequence });
    store.sweep(&held);
    Ok(())
}
