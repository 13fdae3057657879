//! Puts a manifest together from its deltas and listings, fetching only those that no manifest in memory was made from.
//!
//! A delta is applied once, however many manifests rest on it, and those share each trace that lies unchanged between them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use seamline_core::{Extent, Result, SqlState};

use super::Manifest;
use super::delta::{Delta, Listing, Outline, Outlines, Resolved, RunRef, TraceId};
use super::format_24::Abridged;
use crate::format::{self, Document};
use crate::trace::run::FETCHES_AT_ONCE;
use crate::{Bucket, Trace};

impl Outline {
    fn listings(&self) -> impl Iterator<Item = Extent> {
        self.runs.iter().filter_map(|run| if let RunRef::Listed(listed) = run { Some(listed.listing) } else { None })
    }

    /// Finds its runs in `listings`, unless one isn't there.
    fn resolve(&self, listings: &BTreeMap<Extent, Arc<Listing>>) -> Option<Arc<Resolved>> {
        let resolve = |run: &RunRef| match run {
            RunRef::Inline(run) => Some(run.clone()),
            RunRef::Listed(listed) => {
                let run = listings[&listed.listing].get(listed.index)?;
                run.listed.get_or_init(|| (*listed, Arc::new(listed.listing.object)));
                Some(run.clone())
            }
        };
        let trace = Arc::new(Trace::new(self.layout.clone(), Option::from_iter(self.runs.iter().map(resolve))?));
        let _listings = self.listings().map(|extent| listings[&extent].clone()).collect();
        let resolved = Arc::new(Resolved { trace, _listings });
        *self.resolved.lock() = Arc::downgrade(&resolved);
        Some(resolved)
    }
}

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
        let (mut manifest, outlines) =
            replay(&chain).ok_or_else(|| SqlState::CORRUPT.error("a manifest doesn't fit those that it rests on"))?;
        let known = Vec::from_iter(outlines.values().map(|outline| outline.resolved.lock().upgrade()));
        let unknown = outlines.values().zip(&known).filter(|(_, known)| known.is_none());
        let wanted = BTreeSet::from_iter(unknown.flat_map(|(outline, _)| outline.listings()));
        let listings = self.listings.get(bucket, wanted.iter().copied().collect()).await?;
        let listings = BTreeMap::from_iter(wanted.into_iter().zip(listings));
        for ((&TraceId(id, epoch), outline), known) in outlines.iter().zip(known) {
            let resolved = known.or_else(|| outline.resolve(&listings));
            let resolved =
                resolved.ok_or_else(|| SqlState::CORRUPT.error("a manifest names a run that isn't there"))?;
            match epoch {
                Some(epoch) => manifest.backlogs.entry(id).or_default().push((epoch, Trace::clone(&resolved.trace))),
                None => drop(manifest.traces.insert(id, resolved.trace.clone())),
            }
            manifest.documents.push(resolved);
        }
        chain.into_iter().for_each(|delta| manifest.documents.push(delta));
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
fn replay(chain: &[Arc<Delta>]) -> Option<(Manifest, &Outlines)> {
    let (head, mut outlines) = (chain.last()?, None::<&Outlines>);
    let mut manifest = Manifest { merges: head.merges.clone(), ..Manifest::default() };
    for (depth, delta) in chain.iter().enumerate() {
        if delta.bases != head.bases[..depth] {
            return None;
        }
        outlines = Some(delta.replayed.get_or_init(|| apply(delta, outlines.cloned().unwrap_or_default())).as_ref()?);
        for (id, edit) in &delta.histories {
            let old = manifest.histories.remove(id).unwrap_or_default();
            if let Some(edit) = edit {
                manifest.histories.insert(*id, edit.apply(old)?);
            }
        }
        manifest.wal = delta.wal.apply(manifest.wal)?;
        manifest.scans = delta.scans.clone().unwrap_or(manifest.scans);
    }
    Some((manifest, outlines?))
}

/// The traces after a `delta`, unless that doesn't fit those before it.
fn apply(delta: &Delta, mut outlines: Outlines) -> Option<Outlines> {
    for (id, edit) in &delta.traces {
        let Some(edit) = edit else {
            outlines.remove(id);
            continue;
        };
        let (layout, runs) = outlines.get(id).map(|old| (old.layout.clone(), old.runs.clone())).unzip();
        let layout = edit.layout.map_or(layout, |index| delta.layouts.get(index).cloned())?;
        let runs = edit.runs.apply(runs.unwrap_or_default())?;
        outlines.insert(*id, Arc::new(Outline { layout, runs, resolved: Mutex::default() }));
    }
    Some(outlines)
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
