//! Builds the [local indexes](seamline_store::LocalIndex) of broadcast joins in the background, as their use pays for them.
//!
//! Each commit before which a ready view has searched by an index's key earns it the right to copy some rows, at about the cost of
//! one rescan. It copies what it lacks once all of that is paid for, as in the ski rental problem. So a small side that rests costs nothing,
//! and one that is busy is rescanned for a dozen commits or two. From then on an epoch scans about one batch of the newest rows, however large
//! the table is.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use futures::future::BoxFuture;
use seamline_core::{Changes, Result, SqlState, memory};
use seamline_store::{ArrangementId, State, Trace, Unindexed};

use crate::broadcast::{Keyed, Search};
use crate::host::panics::contain;
use crate::host::run_on;
use crate::{Host, Tuning};

/// Copying one column of a row into an index takes about as long as this many rescans of the row in memory.
const RESCANS_PER_COPIED_COLUMN: u64 = 3;
/// The same for a whole row that is read from the disk, where reading is most of either.
const RESCANS_PER_COPY_FROM_DISK: u64 = 2;
/// How many times the size of its rows a fragment takes while it is built.
const COPIES_PER_FRAGMENT: usize = 3;

/// Builds one fragment at a time. It belongs to a generation, as no other keeps the objects that it reads.
#[derive(Default)]
pub(super) struct Indexer {
    task: Option<BoxFuture<'static, Result<()>>>,
    /// The arrangements whose indexes are still to take over from their rescans, as of the last commit.
    awaited: BTreeSet<ArrangementId>,
}

/// The segments that are to be copied into one index, and their traces, which hold their objects.
struct Job {
    keyed: Arc<Keyed>,
    segments: Vec<Unindexed>,
    _traces: Vec<Trace>,
}

impl Indexer {
    /// At a commit: drops what none of the ready views' `searches` can use any more, and starts on what has been earned.
    pub fn follow<'a>(&mut self, host: &Host, state: &State, searches: impl Iterator<Item = Search<'a>> + Clone) {
        self.task.take_if(|task| task.now_or_never().is_some());
        self.awaited.clear();
        let has_memory = memory::available() / COPIES_PER_FRAGMENT > fragment_bytes(&host.tuning);
        let has_room = has_memory && host.store.has_room_for_local_objects();
        let mut jobs = Vec::new();
        host.broadcasts.indexes.retain(|keyed| {
            let is_served =
                |it: &Search| it.key == keyed.key && state.trace(it.scanned).layout() == keyed.index.layout();
            let served = Vec::from_iter(searches.clone().filter(is_served));
            let scanned = BTreeSet::from_iter(served.iter().map(|search| search.scanned));
            let columns = BTreeSet::from_iter(served.iter().flat_map(|search| search.columns).copied());
            let traces = Vec::from_iter(scanned.iter().map(|&id| state.trace(id)));
            let lacking = keyed.earn(host, &traces, columns.into_iter().collect());
            if has_room && rows(&lacking) >= batch_rows(host, &traces) {
                self.awaited.extend(scanned.iter().filter(|_| !keyed.upkeep.lock().has_failed));
                let price_rows = rows(&lacking).min(traces.iter().map(Trace::stored_rows).sum());
                let is_paid = keyed.upkeep.lock().credit_rows >= price_rows;
                let segments = if is_paid && self.task.is_none() { keyed.spend(lacking) } else { Vec::new() };
                jobs.extend((!segments.is_empty()).then(|| Job { keyed: keyed.clone(), segments, _traces: traces }));
            }
            !served.is_empty()
        });
        if !jobs.is_empty() {
            let host = host.in_background();
            self.task = Some(run_on(host.background.clone(), async move {
                for job in jobs {
                    if let Err(error) = contain(job.run(&host)).await {
                        tracing::debug!(%error, "a local index was not extended");
                        job.keyed.upkeep.lock().has_failed |= error.state != SqlState::UNAVAILABLE;
                    }
                }
                Ok(())
            }));
        }
    }

    /// Whether the rescans of an arrangement are about to end, without any other plan.
    pub fn is_awaited(&self, scanned: ArrangementId) -> bool {
        self.awaited.contains(&scanned)
    }
}

impl Keyed {
    /// Follows its `traces`, of which these `columns` are now read, and credits its use. Returns the segments that it lacks.
    fn earn(&self, host: &Host, traces: &[Trace], columns: Vec<usize>) -> Vec<Unindexed> {
        let (mut upkeep, (mut lacking, has_lost)) = (self.upkeep.lock(), self.index.follow(traces, &columns));
        // What it had earned was for following merges, and not for starting again.
        if has_lost || columns.iter().any(|column| !upkeep.columns.contains(column)) {
            upkeep.credit_rows = 0;
        }
        (upkeep.columns, upkeep.has_failed) = (columns, upkeep.has_failed || has_lost);
        if self.is_used.swap(false, Relaxed) {
            let all_rows = traces.iter().map(Trace::stored_rows).sum::<u64>();
            let rescans = match traces.iter().map(Trace::bytes_in_bucket).sum::<u64>() > host.store.cache_bytes() {
                true => RESCANS_PER_COPY_FROM_DISK,
                false => RESCANS_PER_COPIED_COLUMN * (upkeep.columns.len() as u64 + 1),
            };
            let earned = (all_rows / rescans).max(batch_rows(host, traces));
            upkeep.credit_rows = all_rows.min(upkeep.credit_rows + earned);
        }
        lacking.retain(|segment| segment.unpacked_bytes <= fragment_bytes(&host.tuning) as u64);
        lacking
    }

    /// As many of some `segments` as it has credit for.
    fn spend(&self, mut segments: Vec<Unindexed>) -> Vec<Unindexed> {
        let credit_rows = &mut self.upkeep.lock().credit_rows;
        let is_paid =
            |segment: &&Unindexed| credit_rows.checked_sub(segment.rows).map(|left| *credit_rows = left).is_some();
        segments.truncate(segments.iter().take_while(is_paid).count());
        segments
    }
}

impl Job {
    async fn run(&self, host: &Host) -> Result<()> {
        let (columns, mut segments) = (self.keyed.upkeep.lock().columns.clone(), &self.segments[..]);
        while !segments.is_empty() && host.store.has_room_for_local_objects() {
            let hash = |rows: &Changes| self.keyed.hashes(&*host.compiler, rows);
            let size = (&columns[..], fragment_bytes(&host.tuning));
            segments = &segments[self.keyed.index.add(&host.store, segments, size, hash).await?..];
        }
        Ok(())
    }
}

/// About the most bytes of rows in one fragment, before they are packed.
fn fragment_bytes(tuning: &Tuning) -> usize {
    (tuning.output_bytes as usize / 64).min(64 << 20)
}

/// The rows of some `traces` that make a batch. Fewer are scanned, and are not worth a fragment.
fn batch_rows(host: &Host, traces: &[Trace]) -> u64 {
    traces.iter().map(|trace| host.tuning.page_rows(trace) as u64).min().unwrap_or(1)
}

fn rows(segments: &[Unindexed]) -> u64 {
    segments.iter().map(|segment| segment.rows).sum()
}
