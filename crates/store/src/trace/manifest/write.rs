//! Finds what a commit has changed, and keeps the chain of deltas short.
//!
//! Once the deltas above some delta are [`FAN_OUT`] times as large as it is, the next takes the place of them all, and of that
//! one. So the bytes from any delta upward exceed those above it by a quarter, which makes the chain's length logarithmic in
//! its bytes; and the whole chain is at most about five times as large as its first delta. A run is spelt out again only in
//! a delta that sums up several times as many changes, and most runs have been merged away by then.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use seamline_core::{Epoch, Extent, ObjectName};

use super::delta::{Delta, Edit, HistoryEdit, RunRef, TraceEdit, TraceId};
use super::{ArrangementId, Manifest};
use crate::trace::history::History;
use crate::trace::record::Record;
use crate::trace::run::{Hold, Listed, Run};
use crate::{Bucket, Layout, Trace};

/// The most segments of a run that is spelt out in a delta.
const FEW_SEGMENTS: usize = 8;
/// The longest bound of such a run, in bytes.
const SHORT_BOUND_BYTES: usize = 4 << 10;
/// How many times as large as a delta those above it may be together.
const FAN_OUT: u64 = 4;
/// The bytes that few runs exceed in a delta, with their share of the layouts.
const RUN_BYTES: usize = 512;

/// Writes one worker's manifests.
pub(crate) struct ManifestWriter {
    /// The deltas of the last manifest, oldest first.
    chain: Vec<Link>,
    /// A manifest of fewer runs is written whole.
    few_runs: usize,
}

struct Link {
    delta: Extent,
    _hold: Hold,
    /// The manifest that the chain makes up to here.
    outline: Outline,
}

/// As much of a manifest as it takes to tell what has changed since. It keeps no object from the collector.
#[derive(Default)]
struct Outline {
    traces: BTreeMap<TraceId, Arc<TraceOutline>>,
    histories: BTreeMap<ArrangementId, History>,
    wal: Vec<Weak<Record>>,
    scans: Bytes,
}

struct TraceOutline {
    layout: Arc<Layout>,
    /// Runs are told apart by their addresses, which these keep from being used again.
    runs: Vec<Weak<Run>>,
}

impl ManifestWriter {
    /// A manifest of up to about `small_bytes` is written whole. A chain would make its upload no quicker, and its reads slower.
    pub fn new(small_bytes: usize) -> Self {
        Self { chain: Vec::new(), few_runs: small_bytes / RUN_BYTES }
    }

    /// Appends `manifest` to the `bytes` of an `object`, which must have been named after all that the manifest names.
    pub fn write(&mut self, manifest: &Manifest, object: &Hold, bytes: &mut Vec<u8>) -> Extent {
        self.chain.truncate(self.links_to_keep(manifest.all_traces().map(|(_, trace)| trace.runs.len()).sum()));
        let (mut delta, outline) = self.chain.last().map_or(&Outline::default(), |it| &it.outline).diff(manifest);
        list_long_runs(&mut delta, object, bytes);
        let bases = self.chain.iter().map(|link| link.delta).collect();
        let delta = Bucket::append_document(**object, bytes, &Delta { bases, ..delta });
        self.chain.push(Link { delta, _hold: object.clone(), outline });
        delta
    }

    /// Where the last manifest is, if it equals `manifest` and its object still `is_newest`.
    pub fn unchanged(&self, manifest: &Manifest, is_newest: impl Fn(ObjectName) -> bool) -> Option<Extent> {
        let last = self.chain.last().filter(|last| is_newest(last.delta.object))?;
        let (delta, _) = last.outline.diff(manifest);
        let Delta { traces, histories, wal, merges, scans, bases: _, layouts: _, replayed: _ } = delta;
        let has_same_rows = traces.is_empty() && wal.is_empty();
        (has_same_rows && histories.is_empty() && merges.is_empty() && scans.is_none()).then_some(last.delta)
    }

    /// How many deltas the next is to rest on, for a manifest of so many runs. None, if most of the state has been dropped.
    fn links_to_keep(&self, run_count: usize) -> usize {
        let first = self.chain.iter().take(1).flat_map(|link| link.outline.traces.values());
        let first_run_count: u64 = first.map(|trace| trace.runs.len() as u64).sum();
        if run_count < self.few_runs || first_run_count > FAN_OUT * run_count as u64 {
            return 0;
        }
        let mut bytes_above: u64 = self.chain.iter().map(|link| link.delta.len).sum();
        let stays = |link: &&Link| {
            bytes_above -= link.delta.len;
            bytes_above < FAN_OUT * link.delta.len
        };
        self.chain.iter().take_while(stays).count()
    }
}

/// Has a delta point to the long runs that it adds. Those that are in no listing yet get one, which is appended to `bytes`.
fn list_long_runs(delta: &mut Delta, object: &Hold, bytes: &mut Vec<u8>) {
    let is_long = |run: &Run| {
        run.entries.len() > FEW_SEGMENTS || run.entries.iter().any(|it| it.bounds.start.len() > SHORT_BOUND_BYTES)
    };
    let added = delta.traces.iter_mut().flat_map(|(_, edit)| edit).flat_map(|edit| edit.runs.added_mut());
    let long = Vec::from_iter(added.filter_map(|place| match place {
        RunRef::Inline(run) if run.listed.get().is_some() || is_long(run) => Some((run.clone(), place)),
        _ => None,
    }));
    let unlisted = Vec::from_iter(long.iter().map(|(run, _)| run).filter(|run| run.listed.get().is_none()));
    if !unlisted.is_empty() {
        let listing = Bucket::append_document(**object, bytes, &unlisted);
        for (index, run) in unlisted.iter().enumerate() {
            run.listed.get_or_init(|| (Listed { listing, index }, object.clone()));
        }
    }
    long.into_iter().for_each(|(run, place)| *place = RunRef::Listed(run.listed.get().expect("it is listed").0));
}

impl Outline {
    /// The delta from this to `manifest`, with all runs spelt out and no bases; and the outline of that.
    fn diff(&self, manifest: &Manifest) -> (Delta, Self) {
        let scans = (self.scans != manifest.scans).then(|| manifest.scans.clone());
        let mut delta = Delta { merges: manifest.merges.clone(), scans, ..Delta::default() };
        let outline = |(id, trace): (TraceId, &Trace)| {
            let old = self.traces.get(&id);
            let old_runs = || old.iter().flat_map(|old| &old.runs).map(Weak::as_ptr);
            let new_runs = || trace.runs.iter().map(Arc::as_ptr);
            let layout = match old.filter(|old| Arc::ptr_eq(&old.layout, &trace.layout)) {
                Some(old) if old_runs().eq(new_runs()) => return (id, old.clone()),
                Some(_) => None,
                None => {
                    // The epochs of a backlog come in a row, and share theirs.
                    if !delta.layouts.last().is_some_and(|last| Arc::ptr_eq(last, &trace.layout)) {
                        delta.layouts.push(trace.layout.clone());
                    }
                    Some(delta.layouts.len() - 1)
                }
            };
            let spell = |at: usize| RunRef::Inline(trace.runs[at].clone());
            let runs = Edit::between(&Vec::from_iter(old_runs()), &Vec::from_iter(new_runs()), spell);
            delta.traces.push((id, Some(TraceEdit { layout, runs })));
            let runs = trace.runs.iter().map(Arc::downgrade).collect();
            (id, Arc::new(TraceOutline { layout: trace.layout.clone(), runs }))
        };
        let traces = BTreeMap::from_iter(manifest.all_traces().map(outline));
        delta.traces.extend(self.traces.keys().filter(|id| !traces.contains_key(id)).map(|&id| (id, None)));

        let histories = manifest.histories.clone();
        for (&id, new) in histories.iter().filter(|(id, new)| self.histories.get(id) != Some(new)) {
            let edit = HistoryEdit::between(self.histories.get(&id).unwrap_or(&History::default()), new);
            delta.histories.push((id, Some(edit)));
        }
        delta.histories.extend(self.histories.keys().filter(|id| !histories.contains_key(id)).map(|&id| (id, None)));

        let wal = Vec::from_iter(manifest.wal.iter().map(Arc::downgrade));
        let [old, new] = [&self.wal, &wal].map(|records| Vec::from_iter(records.iter().map(Weak::as_ptr)));
        delta.wal = Edit::between(&old, &new, |at| manifest.wal[at].clone());
        (delta, Self { traces, histories, wal, scans: manifest.scans.clone() })
    }
}

impl Manifest {
    /// Appends that of a [`ChangelogSegment`](crate::ChangelogSegment) to the `bytes` of an `object`. Its runs must be
    /// stored already. It rests on no other delta, and on no listing.
    pub(crate) fn append_changelog_segment(
        (object, bytes): (ObjectName, &mut Vec<u8>),
        id: ArrangementId,
        history: History,
        backlog: Vec<(Epoch, Trace)>,
    ) -> Extent {
        let manifest = Self { backlogs: [(id, backlog)].into(), histories: [(id, history)].into(), ..Self::default() };
        let (delta, _) = Outline::default().diff(&manifest);
        Bucket::append_document(object, bytes, &delta)
    }

    pub(super) fn all_traces(&self) -> impl Iterator<Item = (TraceId, &Trace)> {
        let backlogs = self
            .backlogs
            .iter()
            .flat_map(|(&id, epochs)| epochs.iter().map(move |(epoch, trace)| (TraceId(id, Some(*epoch)), trace)));
        self.traces.iter().map(|(&id, trace)| (TraceId(id, None), &**trace)).chain(backlogs)
    }
}
