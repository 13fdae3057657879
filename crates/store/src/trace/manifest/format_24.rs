//! Manifests as the first release stored them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seamline_core::{Extent, Result};
use serde::{Deserialize, Serialize};

use super::delta::{Delta, Edit, HistoryEdit, RunRef, TraceEdit, TraceId};
use super::{ArrangementId, Manifest};
use crate::Bucket;
use crate::format::Document;
use crate::trace::history::History;
use crate::trace::run::Listed;

#[derive(Serialize, Deserialize)]
pub(super) struct Abridged {
    /// Without its long runs, and without the traces that the base has.
    short: Manifest,
    long: Vec<(ArrangementId, Listed)>,
    /// A whole manifest, and those of its arrangements that have changed or gone.
    base: Option<(Extent, BTreeSet<ArrangementId>)>,
}

impl Document for Abridged {
    const POSITIONAL_NAME: &str = "Abridged";
}

impl Abridged {
    /// The same manifest as one delta from an empty one, and the base that was read for that.
    pub async fn into_delta(self, bucket: &Bucket) -> Result<(Delta, Option<Extent>)> {
        let Self { short: Manifest { mut traces, backlogs, histories, merges, scans, .. }, mut long, base } = self;
        if let Some((base, changed)) = &base {
            let whole: Self = bucket.get_document(*base).await?;
            traces.extend(whole.short.traces.into_iter().filter(|(id, _)| !changed.contains(id)));
            long.extend(whole.long.into_iter().filter(|(id, _)| !changed.contains(id)));
        }
        let mut delta = Delta { merges, scans: Some(scans), ..Delta::default() };
        let traces = traces.into_iter().map(|(id, trace)| (TraceId(id, None), Arc::unwrap_or_clone(trace)));
        let backlogs = backlogs
            .into_iter()
            .flat_map(|(id, epochs)| epochs.into_iter().map(move |(epoch, trace)| (TraceId(id, Some(epoch)), trace)));
        let mut all = BTreeMap::new();
        for (id, trace) in traces.chain(backlogs) {
            all.insert(id, (Some(delta.layouts.len()), Vec::from_iter(trace.runs.into_iter().map(RunRef::Inline))));
            delta.layouts.push(trace.layout);
        }
        for (id, listed) in long {
            all.entry(TraceId(id, None)).or_default().1.push(RunRef::Listed(listed));
        }
        for (id, (layout, runs)) in all {
            delta.traces.push((id, Some(TraceEdit { layout, runs: Edit::adding(runs.into_iter()) })));
        }
        for (id, history) in histories {
            delta.histories.push((id, Some(HistoryEdit::between(&History::default(), &history))));
        }
        Ok((delta, base.map(|(base, _)| base)))
    }
}
