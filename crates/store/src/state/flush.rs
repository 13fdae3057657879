//! Moves runs from memory to the bucket, and writes manifests.
//!
//! Flushes are done one at a time and in order, and runs that are [ingested](super::ingest) meanwhile wait apart. So the
//! stored runs, and those that a checkpoint's flush writes, add up to just its epoch, however far the worker has run ahead.
//! Its manifest lists both, and is uploaded at the same time as the rows: nothing points to it until both are durable.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use foldhash::HashMap;
use futures::future::{try_join, try_join_all};
use seamline_core::{ObjectName, RelationId, Result, Upload};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::backlog::{self, Backlog, Slot};
use super::writer::{Errand, Writer};
use super::{Arrangement, Shared};
use crate::trace::manifest::ManifestWriter;
use crate::trace::run::Run;
use crate::{ArrangementId, History, Key, Manifest, Trace, retry};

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
    /// The new ones among their changelog segments.
    pub changelog_segments: Vec<(ObjectName, Bytes)>,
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
    let mut manifests = ManifestWriter::default();
    while let Some(mut flush) = queue.recv().await {
        // Each costs a round trip to the bucket, so those that have piled up go together; but none with an earlier commit.
        while flush.checkpoint.is_none()
            && let Ok(next) = queue.try_recv()
        {
            flush.extend(next);
        }
        let (began, all_bytes) = (Instant::now(), flush.runs.iter().map(|(_, runs)| super::bytes(runs)).sum::<u64>());
        store(&shared, &mut manifests, flush).await?;
        tracing::debug!(bytes = all_bytes, took = ?began.elapsed(), "flushed");
        shared.stored.send_replace(());
    }
    Ok(())
}

async fn store(shared: &Shared, manifests: &mut ManifestWriter, flush: Flush) -> Result<()> {
    let (Flush { runs, backlogs, checkpoint }, objects) = (flush, &shared.objects);
    let mut writer = objects.writer(Errand::Flush);
    let written = Written::by(&mut writer, shared, runs, backlogs).await?;
    let Some(checkpoint) = checkpoint else {
        return writer.finish().await.map(|()| written.install(shared));
    };
    let (manifest, unheld) = written.manifest(&checkpoint);
    let (extent, documents) = manifests.write(&manifest, || objects.next_name());
    let all = documents.iter().map(|(name, bytes)| (**name, bytes.clone())).chain(checkpoint.changelog_segments);
    let put = async |(name, bytes): (ObjectName, Bytes)| {
        retry(|| objects.store.bucket().put_vital(name, bytes.clone())).await
    };
    let (mut stored, uploads): (Vec<_>, Vec<_>) = all.map(|document| (document.0, put(document))).unzip();
    try_join(writer.finish(), try_join_all(uploads)).await?;
    written.install(shared);

    // The manifest's runs are still alive here, so their objects count as held even if a compaction has replaced them.
    let (held, next_sequence) = objects.held();
    stored.extend(objects.stored.lock().drain(..).filter(|object| held.contains(object)));
    let changelog_segments =
        manifest.histories.values().flat_map(|history| &history.changelog_segments).map(|it| it.manifest).collect();
    objects.is_committing.send_replace(false);
    objects.store.keep_own(extent, Manifest { traces: unheld, ..manifest });
    let failing = checkpoint.failing;
    let upload = Upload {
        manifest: extent,
        failing,
        held: held.iter().copied().collect(),
        changelog_segments,
        stored,
        next_sequence,
    };
    let _ = checkpoint.done.send(upload);
    objects.store.sweep(&held);
    Ok(())
}

type Traces = BTreeMap<ArrangementId, Arc<Trace>>;

/// The runs that a flush has written, which may not be durable yet.
struct Written {
    /// Each arrangement with its runs in memory.
    flushed: Vec<(Arc<Arrangement>, Vec<Arc<Run>>)>,
    /// For each of those, their sum.
    stored: Vec<Option<Arc<Run>>>,
    backlogs: Vec<(Slot, Vec<Arc<Run>>)>,
}

impl Written {
    async fn by(
        writer: &mut Writer<'_>,
        shared: &Shared,
        flushed: Vec<(Arc<Arrangement>, Vec<Arc<Run>>)>,
        backlogs: Vec<Slot>,
    ) -> Result<Self> {
        let parts = Vec::from_iter(backlogs.iter().map(|slot| backlog::parts(slot, shared.objects.sizes.block_bytes)));
        let traces = flushed.iter().map(|(arrangement, runs)| arrangement.trace(runs.clone()));
        let traces = traces.chain(parts.iter().flatten().cloned()).map(|trace| (trace, Key::everything())).collect();
        let mut runs = writer.write(&shared.objects.store, traces).await?.into_iter().map(|run| run.map(Arc::new));
        let stored = runs.by_ref().take(flushed.len()).collect();
        let of_slots = backlogs.into_iter().zip(&parts).map(|(slot, parts)| {
            let all = backlog::stored(&slot).into_iter().chain(runs.by_ref().take(parts.len()).flatten()).collect();
            (slot, all)
        });
        Ok(Self { backlogs: of_slots.collect(), flushed, stored })
    }

    /// The manifest of these runs and of those that are stored; and its traces again, holding no objects.
    fn manifest(&self, checkpoint: &Checkpoint) -> (Manifest, Traces) {
        let added = HashMap::from_iter(self.flushed.iter().map(|(it, _)| Arc::as_ptr(it)).zip(&self.stored));
        let (mut traces, mut unheld, mut merges) = (Vec::new(), Vec::new(), Vec::new());
        for (&id, arrangement) in &checkpoint.arrangements {
            let mut runs = arrangement.runs.lock().stored.clone();
            runs.extend(added.get(&Arc::as_ptr(arrangement)).and_then(|&run| run.clone()));
            if let Some([trace, copy]) = arrangement.listed(runs) {
                traces.push((id, trace));
                unheld.push((id, copy));
            }
            merges.extend(arrangement.runs.lock().merges.iter().filter(|it| !it.is_small).map(|it| (id, it.clone())));
        }
        let slots = HashMap::from_iter(self.backlogs.iter().map(|(slot, runs)| (Arc::as_ptr(slot), runs)));
        let stored_as = |slot: &Slot| slots.get(&Arc::as_ptr(slot)).map(|runs| runs.to_vec());
        let manifest = Manifest {
            traces: traces.into_iter().collect(),
            backlogs: checkpoint.backlogs.iter().map(|(id, backlog)| (*id, backlog.traces(stored_as))).collect(),
            histories: checkpoint.histories.clone(),
            merges,
            scans: checkpoint.scans.clone(),
            base: None,
        };
        (manifest, unheld.into_iter().collect())
    }

    /// Swaps the runs in memory for the stored ones, which must be durable.
    fn install(self, shared: &Shared) {
        self.backlogs.into_iter().for_each(|(slot, runs)| slot.lock().runs = runs);
        let mut unpacked_bytes = 0;
        for ((arrangement, flushed), stored) in self.flushed.into_iter().zip(self.stored) {
            let mut runs = arrangement.runs.lock();
            runs.memory.drain(..flushed.len());
            runs.flushing -= flushed.len();
            unpacked_bytes += stored.as_ref().map_or(0, |run| run.size.unpacked_bytes);
            runs.stored.extend(stored);
            shared.unflushed_bytes.fetch_sub(super::bytes(&flushed), Ordering::Relaxed);
        }
        shared.objects.fuel.earn(unpacked_bytes);
    }
}
