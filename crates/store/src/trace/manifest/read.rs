//! Puts a manifest together from its deltas and listings, fetching only those that no manifest in memory was made from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use seamline_core::{Extent, Result, SqlState};

use super::Manifest;
use super::delta::{Delta, RunRef, TraceId};
use super::format_24::Abridged;
use crate::format::{self, Document};
use crate::trace::run::{FETCHES_AT_ONCE, Run};
use crate::{Bucket, Layout, Trace};

type Listing = Vec<Arc<Run>>;
/// Traces whose listings have yet to be read.
type Unresolved = BTreeMap<TraceId, (Arc<Layout>, Vec<RunRef>)>;

impl Document for Listing {
    const POSITIONAL_NAME: &str = "Listing";
}

/// Reads manifests. Whoever keeps one commit's gets the next commit's for one request.
#[derive(Default)]
pub(crate) struct ManifestReader {
    deltas: InUse<Delta>,
    listings: InUse<Listing>,
}

/// The document that a commit names.
enum Head {
    Delta(Delta),
    Format24(Abridged),
}

impl ManifestReader {
    pub async fn read(&self, bucket: &Bucket, extent: Extent) -> Result<Manifest> {
        let (chain, bases) = self.chain(bucket, extent).await?;
        let (mut manifest, traces) =
            replay(&chain).ok_or_else(|| SqlState::CORRUPT.error("a manifest doesn't fit those that it rests on"))?;
        let listing_of = |run: &RunRef| if let RunRef::Listed(listed) = run { Some(listed.listing) } else { None };
        let wanted = BTreeSet::from_iter(traces.values().flat_map(|(_, runs)| runs).filter_map(listing_of));
        let wanted = Vec::from_iter(wanted);
        let listings = self.listings.get(bucket, wanted.clone()).await?;
        let resolve = |run| match run {
            RunRef::Inline(run) => Some(run),
            RunRef::Listed(listed) => {
                let run = listings[wanted.binary_search(&listed.listing).ok()?].get(listed.index)?;
                run.listed.get_or_init(|| (listed, Arc::new(listed.listing.object)));
                Some(run.clone())
            }
        };
        for (TraceId(id, epoch), (layout, runs)) in traces {
            let runs = Option::from_iter(runs.into_iter().map(resolve));
            let runs = runs.ok_or_else(|| SqlState::CORRUPT.error("a manifest names a run that isn't there"))?;
            match epoch {
                Some(epoch) => manifest.backlogs.entry(id).or_default().push((epoch, Trace::new(layout, runs))),
                None => drop(manifest.traces.insert(id, Arc::new(Trace::new(layout, runs)))),
            }
        }
        chain.into_iter().for_each(|delta| manifest.documents.push(delta));
        listings.into_iter().for_each(|listing| manifest.documents.push(listing));
        Ok(Manifest { bases, ..manifest })
    }

    /// The deltas of the manifest at `extent`, oldest first, and its [`Manifest::bases`].
    async fn chain(&self, bucket: &Bucket, extent: Extent) -> Result<(Vec<Arc<Delta>>, Vec<Extent>)> {
        let decode = |version, body: &[u8]| match version {
            format::POSITIONAL => format::decode(version, body).map(Head::Format24),
            _ => format::decode(version, body).map(Head::Delta),
        };
        match bucket.get_decoded(extent, decode).await? {
            Head::Format24(abridged) => {
                let (delta, base) = abridged.into_delta(bucket).await?;
                Ok((vec![Arc::new(delta)], Vec::from_iter(base)))
            }
            Head::Delta(head) => {
                let bases = head.bases.clone();
                let mut chain = self.deltas.get(bucket, bases.clone()).await?;
                chain.push(self.deltas.share(extent, head));
                Ok((chain, bases))
            }
        }
    }
}

/// Applies a `chain` of deltas to an empty manifest, unless they don't fit each other. Its traces are returned apart.
fn replay(chain: &[Arc<Delta>]) -> Option<(Manifest, Unresolved)> {
    let (head, mut traces) = (chain.last()?, Unresolved::new());
    let mut manifest = Manifest { merges: head.merges.clone(), ..Manifest::default() };
    for (depth, delta) in chain.iter().enumerate() {
        if delta.bases != head.bases[..depth] {
            return None;
        }
        for (id, edit) in &delta.traces {
            let (layout, runs) = traces.remove(id).unzip();
            if let Some(edit) = edit {
                let layout = edit.layout.map_or(layout, |index| delta.layouts.get(index).cloned())?;
                traces.insert(*id, (layout, edit.runs.apply(runs.unwrap_or_default())?));
            }
        }
        for (id, edit) in &delta.histories {
            let old = manifest.histories.remove(id).unwrap_or_default();
            if let Some(edit) = edit {
                manifest.histories.insert(*id, edit.apply(old)?);
            }
        }
        manifest.scans = delta.scans.clone().unwrap_or(manifest.scans);
    }
    Some((manifest, traces))
}

/// The documents of one type that some manifest in memory keeps alive.
#[derive(Default)]
struct InUse<T>(Mutex<BTreeMap<Extent, Weak<T>>>);

impl<T: Document> InUse<T> {
    /// The documents at `extents`, in order.
    async fn get(&self, bucket: &Bucket, extents: Vec<Extent>) -> Result<Vec<Arc<T>>> {
        self.0.lock().retain(|_, document| document.strong_count() > 0);
        let get = |extent| async move {
            let known = self.0.lock().get(&extent).and_then(Weak::upgrade);
            match known {
                Some(known) => Ok(known),
                None => bucket.get_document(extent).await.map(|document| self.share(extent, document)),
            }
        };
        stream::iter(extents).map(get).buffered(FETCHES_AT_ONCE).try_collect().await
    }

    fn share(&self, extent: Extent, document: T) -> Arc<T> {
        let document = Arc::new(document);
        self.0.lock().insert(extent, Arc::downgrade(&document));
        document
    }
}
