//! Moves runs from memory to the bucket, and writes manifests.
//!
//! Flushes are done one at a time and in order, and runs that are [ingested](super::ingest) meanwhile wait apart. So the
//! stored runs, and those that a checkpoint's flush writes, add up to just its epoch, however far the worker has run ahead.
//! Its manifest lists both, and is uploaded at the same time as the rows: nothing points to it until both are durable.
//!
//! A commit waits for the slowest upload of all workers, so each makes three: the rows, and twice an object with the vital rows
//! and the manifest. Only rows that overflow an object add to that, and the rare commit that closes changelog segments.
//! A worker whose state hasn't changed makes none, and reports its last manifest again.
//!
//! > A manifest's object is named after all others that the manifest names. The collector tells by that what a pinned commit needs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use foldhash::HashMap;
use futures::future::try_join;
use seamline_core::{RelationId, Result, Upload};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::backlog::{self, Backlog, Slot};
use super::ingest::Ingested;
use super::stored::Version;
use super::wal::{self, Listing};
use super::writer::{Errand, Input, Writer};
use super::{Arrangement, Arrangements, Listed, Shared};
use crate::trace::manifest::ManifestWriter;
use crate::trace::run::{Hold, Merge, Run};
use crate::{ArrangementId, History, Layout, Manifest, Trace};

pub(super) struct Flush {
    pub runs: Vec<(Arc<Arrangement>, Vec<Arc<Run>>)>,
    pub backlogs: Vec<Slot>,
    pub checkpoint: Option<Checkpoint>,
}

pub(super) struct Checkpoint {
    /// How many of the generation came before it.
    pub number: usize,
    /// Those that existed at its epoch.
    pub arrangements: Arc<Arrangements>,
    pub backlogs: BTreeMap<ArrangementId, Backlog>,
    pub histories: BTreeMap<ArrangementId, History>,
    /// The object with the new ones among their changelog segments.
    pub changelog_segments: Option<(Hold, Bytes)>,
    /// The runs of its epochs that were ingested while the checkpoint before was under way.
    pub ingested: Vec<Ingested>,
    /// Objects that it is to report as held, though it may list none of them: see [`received`](super::received).
    pub delivered: Vec<Hold>,
    pub scans: Bytes,
    pub failing: Vec<RelationId>,
    pub taken_at: Instant,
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
    let mut manifests = ManifestWriter::new(shared.objects.sizes.packed_block_bytes);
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
    let (Flush { runs, backlogs, mut checkpoint }, objects) = (flush, &shared.objects);
    checkpoint.iter_mut().flat_map(|it| it.ingested.drain(..)).for_each(Ingested::settle);
    let began = Instant::now();
    let mut writer = objects.writer(Errand::Flush);
    let mut written = Written::by(&mut writer, shared, runs, backlogs, checkpoint.as_ref()).await?;
    let Some(checkpoint) = checkpoint else {
        return writer.finish().await.map(|()| written.install(shared));
    };
    let (manifest, unheld) = written.manifest(&checkpoint);
    let wal = std::mem::take(&mut written.wal);
    // One that was named before an object of this worker's won't do, even if only a receiver lists that object.
    let unchanged = manifests.unchanged(&manifest, |object| objects.is_newest(object));
    let extent = unchanged.unwrap_or_else(|| {
        let (object, bytes) = writer.vital_object();
        manifests.write(&manifest, object, bytes)
    });
    let put_changelog_segments = async {
        let Some((name, bytes)) = &checkpoint.changelog_segments else { return Ok(()) };
        objects.store.bucket().put_until_stored(**name, bytes, true).await?;
        objects.stored.lock().push(**name);
        Ok(())
    };
    let packed_at = Instant::now();
    try_join(writer.finish(), put_changelog_segments).await?;
    written.install(shared);

    // The manifest's runs are still alive here, so their objects count as held even if a compaction has replaced them.
    let (held, next_sequence) = objects.held();
    drop((checkpoint.delivered, wal));
    let stored = objects.stored.lock().drain(..).filter(|object| held.contains(object)).collect();
    let changelog_segments =
        manifest.histories.values().flat_map(|history| &history.changelog_segments).map(|it| it.manifest).collect();
    objects.checkpoints.send_modify(|under_way| under_way.start += 1);
    if unchanged.is_none() {
        objects.store.keep_own(extent, Manifest { traces: unheld, ..manifest });
    }
    let failing = checkpoint.failing;
    let upload = Upload {
        manifest: extent,
        failing,
        held: held.iter().copied().collect(),
        changelog_segments,
        stored,
        next_sequence,
        took: [began - checkpoint.taken_at, packed_at - began, packed_at.elapsed()],
    };
    let _ = checkpoint.done.send(upload);
    objects.store.sweep(&held);
    shared.replaced.age(&objects.store);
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
    /// The checkpoint's stored runs and large merges, from before any vital object was named.
    /// An arrangement with rows in the WAL comes with its layout.
    earlier: Vec<(ArrangementId, Earlier, Option<Arc<Layout>>)>,
    merges: Vec<(ArrangementId, Merge)>,
    /// Its records of the WAL, as of the same moments as each arrangement's runs.
    wal: Listing,
}

/// The stored runs of one arrangement.
enum Earlier {
    /// Those of the last manifest, to which this flush adds none.
    Unchanged(Listed),
    Changed(Arc<Arrangement>, Vec<Arc<Run>>, Version),
}

impl Written {
    async fn by(
        writer: &mut Writer<'_>,
        shared: &Shared,
        flushed: Vec<(Arc<Arrangement>, Vec<Arc<Run>>)>,
        backlogs: Vec<Slot>,
        checkpoint: Option<&Checkpoint>,
    ) -> Result<Self> {
        let parts = Vec::from_iter(backlogs.iter().map(|slot| backlog::parts(slot, shared.objects.sizes.block_bytes)));
        let traces = flushed.iter().map(|(arrangement, runs)| arrangement.trace(runs.clone()));
        let traces = Vec::from_iter(traces.chain(parts.iter().flatten().cloned()));
        let are_vital = Vec::from_iter(traces.iter().map(|trace| trace.layout.is_vital()));
        let (vital, ordinary) = traces.into_iter().map(Input::from).partition(|it| it.trace.layout.is_vital());

        if let Some(checkpoint) = checkpoint {
            wal::write(shared, writer, checkpoint.number).await?;
        }
        let mut ordinary = writer.write(&shared.objects.store, ordinary).await?.into_iter();
        let (mut earlier, mut merges, mut wal) = (Vec::new(), Vec::new(), Listing::default());
        let all = checkpoint.iter().flat_map(|it| &*it.arrangements);
        for (&id, arrangement) in all.filter(|(id, _)| id.index != ArrangementId::TRANSIENT) {
            let runs = arrangement.runs.lock();
            merges.extend(runs.merges.iter().filter(|merge| !merge.is_small).map(|merge| (id, merge.clone())));
            let stored = match runs.is_listed.get(&runs.stored) {
                Some(()) if runs.flushing == 0 => Earlier::Unchanged(runs.listed.clone()),
                _ => Earlier::Changed(arrangement.clone(), runs.stored.to_vec(), runs.stored.version()),
            };
            let is_logged = checkpoint.is_some_and(|checkpoint| wal.add(&runs.logged, checkpoint.number));
            earlier.push((id, stored, is_logged.then(|| arrangement.layout.clone())));
        }
        let mut vital = writer.write(&shared.objects.store, vital).await?.into_iter();

        let next = |is_vital| if is_vital { vital.next() } else { ordinary.next() }.flatten().map(Arc::new);
        let mut runs = are_vital.into_iter().map(next);
        let stored = runs.by_ref().take(flushed.len()).collect();
        let of_slots = backlogs.into_iter().zip(&parts).map(|(slot, parts)| {
            let all = backlog::stored(&slot).into_iter().chain(runs.by_ref().take(parts.len()).flatten()).collect();
            (slot, all)
        });
        Ok(Self { backlogs: of_slots.collect(), flushed, stored, earlier, merges, wal })
    }

    /// The manifest of these runs and of those that are stored; and its traces again, holding no objects.
    fn manifest(&mut self, checkpoint: &Checkpoint) -> (Manifest, Traces) {
        let added = HashMap::from_iter(self.flushed.iter().map(|(it, _)| Arc::as_ptr(it)).zip(&self.stored));
        let (mut traces, mut unheld) = (Vec::new(), Vec::new());
        for (id, earlier, logged_as) in std::mem::take(&mut self.earlier) {
            let listed = match earlier {
                Earlier::Unchanged(listed) => listed,
                Earlier::Changed(arrangement, mut runs, version) => {
                    let added = added.get(&Arc::as_ptr(&arrangement)).and_then(|&run| run.clone());
                    let version = added.is_none().then_some(version);
                    runs.extend(added);
                    arrangement.list(runs, version)
                }
            };
            let blank = || logged_as.map(|layout| Arc::new(Trace::empty(layout))).map(|it| [it.clone(), it]);
            if let Some([trace, copy]) = listed.or_else(blank) {
                traces.push((id, trace));
                unheld.push((id, copy));
            }
        }
        let slots = HashMap::from_iter(self.backlogs.iter().map(|(slot, runs)| (Arc::as_ptr(slot), runs)));
        let stored_as = |slot: &Slot| slots.get(&Arc::as_ptr(slot)).map(|runs| runs.to_vec());
        let manifest = Manifest {
            traces: traces.into_iter().collect(),
            backlogs: checkpoint.backlogs.iter().map(|(id, backlog)| (*id, backlog.traces(stored_as))).collect(),
            histories: checkpoint.histories.clone(),
            wal: self.wal.records(),
            merges: std::mem::take(&mut self.merges),
            scans: checkpoint.scans.clone(),
            ..Manifest::default()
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
            shared.unmerged_bytes.fetch_max(runs.unmerged_bytes(), Ordering::Relaxed);
        }
        shared.objects.fuel.earn(unpacked_bytes);
    }
}
