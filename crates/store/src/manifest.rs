//! A worker's durable state at one epoch.
//!
//! A manifest is written at every commit, so its size must not follow the data's. It spells out only the runs of a few
//! blocks. A longer run is spelt out once, in a *listing* written with the first manifest that has it, and from then on
//! is only pointed to. As runs never change, that stays true for as long as the run lives, and holds its listing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::{Epoch, Extent, RelationId, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::run::{FETCHES_AT_ONCE, Hold, Listed, Run};
use crate::{Bucket, Trace, persevere};

/// The most blocks of a run that is spelt out.
const FEW_BLOCKS: usize = 8;

/// Names an arrangement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArrangementId {
    /// The table or view that it belongs to.
    pub relation: RelationId,
    /// Which of that relation's arrangements it is.
    pub index: u32,
}

/// Lists the stored runs of each of a worker's arrangements, all as of one epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The arrangements that have any runs.
    pub traces: BTreeMap<ArrangementId, Trace>,
    /// For those that unfinished views read, the changes of each epoch that some of them have yet to see.
    pub backlogs: BTreeMap<ArrangementId, Vec<(Epoch, Trace)>>,
    /// The worker's scan positions. They are stored here so that they can't commit apart from what they describe.
    pub scans: Bytes,
}

/// A manifest without its long runs, and where those are.
#[derive(Serialize, Deserialize)]
struct Abridged(Manifest, Vec<(ArrangementId, Listed)>);

impl Manifest {
    /// Stores it. The last object that it takes a name for is its own.
    pub(crate) async fn write(&self, bucket: &Bucket, next_name: impl Fn() -> Hold) -> Result<Extent> {
        let (mut short, mut long) = (self.clone(), Vec::new());
        for (id, trace) in &mut short.traces {
            long.extend(trace.runs.extract_if(.., |run| run.entries.len() > FEW_BLOCKS).map(|run| (*id, run)));
        }
        let unlisted: Vec<_> = long.iter().map(|(_, run)| run).filter(|run| run.listed.get().is_none()).collect();
        if !unlisted.is_empty() {
            let name = next_name();
            let listing = persevere(|| bucket.put_document(*name, &unlisted)).await?;
            for (index, run) in unlisted.iter().enumerate() {
                run.listed.get_or_init(|| (Listed { listing, index }, name.clone()));
            }
        }
        let listed = long.iter().map(|(id, run)| (*id, run.listed.get().expect("just listed").0));
        let (name, abridged) = (next_name(), Abridged(short, listed.collect()));
        persevere(|| bucket.put_document(*name, &abridged)).await
    }

    pub(crate) async fn read(bucket: &Bucket, extent: Extent) -> Result<Self> {
        let Abridged(mut manifest, long) = bucket.get_document(extent).await?;
        let listings: BTreeSet<_> = long.iter().map(|(_, listed)| listed.listing).collect();
        let fetch = |listing| async move { bucket.get_document(listing).await.map(|runs| (listing, runs)) };
        let listings: BTreeMap<_, Vec<Arc<Run>>> =
            stream::iter(listings).map(fetch).buffered(FETCHES_AT_ONCE).try_collect().await?;
        for (id, listed) in long {
            let found = manifest.traces.get_mut(&id).zip(listings[&listed.listing].get(listed.index));
            let (trace, run) =
                found.ok_or_else(|| SqlState::CORRUPT.error("a manifest names a run that isn't there"))?;
            run.listed.get_or_init(|| (listed, Arc::new(listed.listing.object)));
            trace.runs.push(run.clone());
        }
        Ok(manifest)
    }
}
