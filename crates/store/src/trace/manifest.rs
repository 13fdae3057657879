//! A worker's durable state at one epoch.
//!
//! A manifest is written at every commit, so its size must not follow the data's. It spells out only the runs of a few
//! blocks. A longer run is spelt out once, in a *listing* written with the first manifest that has it, and from then on
//! is only pointed to. As runs never change, that stays true for as long as the run lives, and holds its listing.
//!
//! Nor must a commit that changes one view cost what all views do. If few arrangements have changed since the last whole
//! manifest, only those are written, with a pointer to it.
//!
//! A manifest has an object of its own, with a metadata replica. In that of its commit's rows it would save a request,
//! but losing those rows would then lose the way to all others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::{Epoch, Extent, ObjectName, RelationId, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::format::Document;
use crate::trace::history::History;
use crate::trace::run::{FETCHES_AT_ONCE, Hold, Listed, Merge, Run};
use crate::{Bucket, Trace};

/// The most blocks of a run that is spelt out.
const FEW_BLOCKS: usize = 8;
/// A whole manifest is written once more than one arrangement in this many has changed.
const FEW_CHANGED: usize = 4;

/// Names an arrangement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArrangementId {
    /// The table or view that it belongs to.
    pub relation: RelationId,
    /// Which of that relation's arrangements it is.
    pub index: u32,
}

impl ArrangementId {
    /// The index of an arrangement that is stored and merged like any other, but that no manifest lists.
    pub const TRANSIENT: u32 = u32::MAX;
}

/// Lists the stored runs of each of a worker's arrangements, all as of one epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The arrangements that have any runs.
    pub traces: BTreeMap<ArrangementId, Arc<Trace>>,
    /// The changes of each epoch that unfinished views have yet to see, or that are retained for subscribers.
    pub backlogs: BTreeMap<ArrangementId, Vec<(Epoch, Trace)>>,
    /// For those that have subscribers, the commits that their backlogs fall into.
    pub histories: BTreeMap<ArrangementId, History>,
    /// The large merges that are under way, for the next owner to go on with.
    pub(crate) merges: Vec<(ArrangementId, Merge)>,
    /// The worker's scan positions. They are stored here so that they can't commit apart from what they describe.
    #[serde(default)]
    pub scans: Bytes,
    /// The whole one that it was read on top of, if it was.
    #[serde(skip)]
    pub base: Option<Extent>,
}

/// A manifest as it is stored.
#[derive(Serialize, Deserialize)]
struct Abridged {
    /// Without its long runs, and without what the base has.
    short: Manifest,
    long: Vec<(ArrangementId, Listed)>,
    /// A whole manifest, and those of its arrangements that have changed or gone.
    base: Option<(Extent, BTreeSet<ArrangementId>)>,
}

impl Document for Abridged {
    const POSITIONAL_NAME: &str = "Abridged";
}

impl Document for Vec<Arc<Run>> {
    const POSITIONAL_NAME: &str = "Listing";
}

/// Writes one worker's manifests.
#[derive(Default)]
pub(crate) struct ManifestWriter {
    last_whole: Option<(Extent, Hold)>,
    /// The traces of that. They are only told apart here, and not kept from the collector.
    traces: Vec<(ArrangementId, Weak<Trace>)>,
}

impl ManifestWriter {
    /// Where `manifest` will lie, and the objects to store for that. The last that it takes a name for is the manifest's own.
    pub fn write(&mut self, manifest: &Manifest, next_name: impl Fn() -> Hold) -> (Extent, Vec<(Hold, Bytes)>) {
        let changed = self.changed(manifest);
        let base = self.last_whole.as_ref().filter(|_| changed.len() * FEW_CHANGED <= manifest.traces.len());
        let written = manifest.traces.iter().filter(|(id, _)| base.is_none() || changed.contains(id));
        let (mut traces, mut long) = (BTreeMap::from_iter(written.map(|(id, it)| (*id, it.clone()))), Vec::new());
        let is_long = |run: &Run| run.entries.len() > FEW_BLOCKS;
        for (id, trace) in traces.iter_mut().filter(|(_, trace)| trace.runs.iter().any(|run| is_long(run))) {
            long.extend(Arc::make_mut(trace).runs.extract_if(.., |run| is_long(run)).map(|run| (*id, run)));
        }

        let mut objects = Vec::new();
        let unlisted: Vec<_> = long.iter().map(|(_, run)| run).filter(|run| run.listed.get().is_none()).collect();
        if !unlisted.is_empty() {
            let name = next_name();
            let (listing, bytes) = Bucket::document(*name, &unlisted);
            for (index, run) in unlisted.iter().enumerate() {
                run.listed.get_or_init(|| (Listed { listing, index }, name.clone()));
            }
            objects.push((name, bytes));
        }
        let Manifest { backlogs, histories, merges, scans, .. } = manifest;
        let (backlogs, histories, merges, scans) = (backlogs.clone(), histories.clone(), merges.clone(), scans.clone());
        let abridged = Abridged {
            short: Manifest { traces, backlogs, histories, merges, scans, base: None },
            long: long.iter().map(|(id, run)| (*id, run.listed.get().expect("just listed").0)).collect(),
            base: base.map(|(extent, _)| (*extent, changed)),
        };
        let name = next_name();
        let (extent, bytes) = Bucket::document(*name, &abridged);
        if abridged.base.is_none() {
            let traces = manifest.traces.iter().map(|(id, trace)| (*id, Arc::downgrade(trace))).collect();
            *self = Self { last_whole: Some((extent, name.clone())), traces };
        }
        objects.push((name, bytes));
        (extent, objects)
    }

    /// The arrangements that have come, changed or gone since the last whole manifest.
    fn changed(&self, manifest: &Manifest) -> BTreeSet<ArrangementId> {
        let (mut then, mut changed) = (self.traces.iter().peekable(), BTreeSet::new());
        for (id, now) in &manifest.traces {
            changed.extend(std::iter::from_fn(|| then.next_if(|(gone, _)| gone < id)).map(|(gone, _)| gone));
            if then.next_if(|(same, _)| same == id).is_none_or(|(_, then)| then.as_ptr() != Arc::as_ptr(now)) {
                changed.insert(*id);
            }
        }
        changed.extend(then.map(|(gone, _)| gone));
        changed
    }
}

impl Manifest {
    /// The same with only the state of the relations that `is_kept` accepts.
    pub fn keeping(mut self, is_kept: impl Fn(RelationId) -> bool) -> Self {
        let stays = |id: &ArrangementId| is_kept(id.relation);
        self.traces.retain(|id, _| stays(id));
        self.backlogs.retain(|id, _| stays(id));
        self.histories.retain(|id, _| stays(id));
        self.merges.retain(|(id, _)| stays(id));
        self
    }

    /// That of a [`ChangelogSegment`](crate::ChangelogSegment), as it is to be stored. Its runs must be stored already.
    pub(crate) fn changelog_segment(
        name: ObjectName,
        id: ArrangementId,
        history: History,
        backlog: Vec<(Epoch, Trace)>,
    ) -> (Extent, Bytes) {
        let (backlogs, histories) = ([(id, backlog)].into(), [(id, history)].into());
        let short = Self { backlogs, histories, ..Self::default() };
        Bucket::document(name, &Abridged { short, long: Vec::new(), base: None })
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

    /// What the commits later than `after` and through `through` did to an arrangement with a history, changelog segments aside.
    pub(crate) fn changes(&self, id: ArrangementId, after: Epoch, through: Epoch) -> Option<Trace> {
        let (after, backlog) = (self.histories.get(&id)?.last_through(after), self.backlogs.get(&id)?);
        let [first, end] = [after, through].map(|bound| backlog.partition_point(|(epoch, _)| *epoch <= bound));
        let runs = backlog.get(first..end)?.iter().flat_map(|(_, trace)| trace.runs.clone());
        Some(Trace { runs: runs.collect(), ..backlog.first()?.1.blank() })
    }

    pub(crate) async fn read(bucket: &Bucket, extent: Extent) -> Result<Self> {
        let Abridged { short: mut manifest, mut long, base } = bucket.get_document(extent).await?;
        if let Some((base, changed)) = base {
            let whole: Abridged = bucket.get_document(base).await?;
            manifest.traces.extend(whole.short.traces.into_iter().filter(|(id, _)| !changed.contains(id)));
            long.extend(whole.long.into_iter().filter(|(id, _)| !changed.contains(id)));
            manifest.base = Some(base);
        }
        let listings: BTreeSet<_> = long.iter().map(|(_, listed)| listed.listing).collect();
        let fetch = |listing| async move { bucket.get_document(listing).await.map(|runs| (listing, runs)) };
        let listings: BTreeMap<_, Vec<Arc<Run>>> =
            stream::iter(listings).map(fetch).buffered(FETCHES_AT_ONCE).try_collect().await?;
        for (id, listed) in long {
            let found = manifest.traces.get_mut(&id).zip(listings[&listed.listing].get(listed.index));
            let (trace, run) =
                found.ok_or_else(|| SqlState::CORRUPT.error("a manifest names a run that isn't there"))?;
            run.listed.get_or_init(|| (listed, Arc::new(listed.listing.object)));
            Arc::make_mut(trace).runs.push(run.clone());
        }
        Ok(manifest)
    }
}
