//! A worker's durable state at one epoch.
//!
//! A manifest is written at every commit, so its size must follow that commit's changes, and not the state. It is stored as a
//! [*delta*](delta): the runs that have come and gone since an earlier manifest, which is a delta too. The worker holds that
//! whole *chain*, and [keeps it short](write). Each generation starts a new one.
//!
//! A delta spells out only the runs of a few segments. A longer run is spelt out once, in a *listing* written with the first
//! manifest that has it, and from then on is only pointed to. As runs never change, that stays true for as long as the run
//! lives, and holds its listing.
//!
//! A delta shares its object with its listing and its commit's vital rows, and that has a metadata replica. In the object of
//! the other rows it would save a request, but losing those rows would then lose the way to all others.

mod delta;
mod format_24;
mod read;
mod write;

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use seamline_core::{Epoch, Extent, ObjectName, RelationId, Result};
use serde::{Deserialize, Serialize};

pub(crate) use self::read::ManifestReader;
pub(crate) use self::write::ManifestWriter;
use crate::trace::history::History;
use crate::trace::record::{self, Record};
use crate::trace::run::Merge;
use crate::{ArrangementId, Bucket, Trace};

/// Lists the stored runs of each of a worker's arrangements, all as of one epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The runs of the arrangements that have any, or have rows in the `wal`. [`Self::trace`] gives an arrangement whole.
    pub traces: BTreeMap<ArrangementId, Arc<Trace>>,
    /// The records of the WAL.
    #[serde(skip)]
    pub(crate) wal: Vec<Arc<Record>>,
    /// The changes of each epoch that unfinished views have yet to see, or that are retained for subscribers.
    pub backlogs: BTreeMap<ArrangementId, Vec<(Epoch, Trace)>>,
    /// For those that have subscribers, the commits that their backlogs fall into.
    pub histories: BTreeMap<ArrangementId, History>,
    /// The large merges that are under way, for the next owner to go on with.
    pub(crate) merges: Vec<(ArrangementId, Merge)>,
    /// The worker's scan positions. They are stored here so that they can't commit apart from what they describe.
    #[serde(default)]
    pub scans: Bytes,
    /// The earlier manifests that it was read on top of.
    #[serde(skip)]
    pub bases: Vec<Extent>,
    /// The deltas, listings and traces that it was made from, which a [`ManifestReader`] finds for as long as they live.
    #[serde(skip)]
    pub(crate) documents: Vec<Arc<dyn Any + Send + Sync>>,
}

impl Manifest {
    /// The same with only the state of the relations that `is_kept` accepts.
    pub fn keeping(mut self, is_kept: impl Fn(RelationId) -> bool) -> Self {
        let stays = |id: &ArrangementId| is_kept(id.relation);
        self.traces.retain(|id, _| stays(id));
        self.backlogs.retain(|id, _| stays(id));
        self.histories.retain(|id, _| stays(id));
        self.merges.retain(|(id, _)| stays(id));
        self.wal.iter_mut().for_each(|record| Arc::make_mut(record).ids.retain(stays));
        self
    }

    /// The runs that the records of its WAL are stored as.
    pub fn wal_runs(&self) -> Trace {
        Trace::new(record::LAYOUT.clone(), self.wal.iter().map(|record| record.run.clone()).collect())
    }

    /// Each arrangement with its stored rows, and the bytes that they take up in the bucket. Those that a record names share it equally.
    pub fn sizes(&self) -> impl Iterator<Item = (ArrangementId, u64, u64)> {
        self.traces.iter().map(|(&id, trace)| {
            let records = self.wal.iter().filter(|record| record.names(id));
            records.fold((id, trace.stored_rows(), trace.bytes_in_bucket()), |(id, rows, bytes), record| {
                (id, rows + record.typical.rows, bytes + record.run.packed_bytes() / record.ids.len() as u64)
            })
        })
    }

    /// The segments of its arrangements that lie in these `objects`, each with its relation.
    pub fn segments_in(&self, objects: &BTreeSet<ObjectName>) -> Vec<(RelationId, Extent)> {
        let runs = self.traces.iter().flat_map(|(id, trace)| trace.runs.iter().map(|run| (id.relation, run)));
        runs.flat_map(|(relation, run)| run.segments_in(objects).map(move |extent| (relation, extent))).collect()
    }

    /// The objects that a stored changelog segment needs, its own among them.
    pub async fn objects_of_changelog_segment(bucket: &Bucket, changelog_segment: Extent) -> Result<Vec<ObjectName>> {
        let Self { backlogs, .. } = Self::read(bucket, changelog_segment).await?;
        Ok(backlogs
            .values()
            .flatten()
            .flat_map(|(_, trace)| trace.objects())
            .chain([changelog_segment.object])
            .collect())
    }

    /// The parts of vital objects that the manifest at `extent` is read from, or names.
    pub async fn vital_extents(bucket: &Bucket, extent: Extent) -> Result<Vec<Extent>> {
        let manifest = Self::read(bucket, extent).await?;
        let mut extents = [&manifest.bases[..], &[extent]].concat();
        extents
            .extend(manifest.histories.values().flat_map(|history| &history.changelog_segments).map(|it| it.manifest));
        for (_, trace) in manifest.all_traces() {
            if trace.layout.is_vital() {
                extents.extend(trace.extents());
            } else {
                extents.extend(trace.runs.iter().filter_map(|run| Some(run.listed.get()?.0.listing)));
            }
        }
        Ok(extents)
    }

    /// What the commits later than `after` and through `through` did to an arrangement with a history, changelog segments aside.
    pub(crate) fn changes(&self, id: ArrangementId, after: Epoch, through: Epoch) -> Option<Trace> {
        let (after, backlog) = (self.histories.get(&id)?.last_through(after), self.backlogs.get(&id)?);
        let [first, end] = [after, through].map(|bound| backlog.partition_point(|(epoch, _)| *epoch <= bound));
        let runs = backlog.get(first..end)?.iter().flat_map(|(_, trace)| trace.runs.clone());
        Some(Trace { runs: runs.collect(), ..backlog.first()?.1.blank() })
    }

    pub(crate) async fn read(bucket: &Bucket, extent: Extent) -> Result<Self> {
        ManifestReader::default().read(bucket, extent).await
    }
}
