//! Compaction: merges stored runs, so that reads visit few of them and the store's size follows the live rows.
//!
//! The [`policy`] says which merges are due. A [`merge`] is done a slice of keys at a time, and each slice is installed
//! by itself, so no merge holds up another for long and a new generation loses one slice at most. Large merges are paid
//! for by the writes that make them due: see [`fuel`](super::fuel).
//!
//! A run that turns out to be damaged is never merged again, and harms only those who need its rows.

pub mod merge;

mod policy;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, stream};
use seamline_core::Result;
use tokio::time::Instant;

use self::merge::Slice;
use self::policy::Census;
pub(super) use self::policy::Use;
use super::writer::{Errand, Input};
use super::{Arrangement, Runs, Shared};
use crate::trace::run::{FETCHES_AT_ONCE, Run};
use crate::{Cut, Key, Store, Trace};

/// How long a lane waits after a look at all arrangements, for each of them. That bounds what looking costs.
const PAUSE_PER_ARRANGEMENT: Duration = Duration::from_micros(200);
/// How many such pauses come before a generation's first merges. Inherited runs make a merge due in every arrangement at
/// once, and the epoch that catches up after a failover has more need of the threads.
const FIRST_PAUSE_FACTOR: u32 = 4;
/// Each commit adds a run meanwhile, which every lookup has to visit.
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// How many pauses come between two looks for dead bytes, which visit every small segment.
const PAUSES_PER_CENSUS: u32 = 8;
/// How much of a run is checked for damage at a time.
const PAGE_BYTES: usize = 4 << 20;

/// Which merges a task takes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lane {
    /// All the small ones that are due, together and at once.
    Small,
    /// A slice at a time of the large one that has least left, as far as fuel or idle time allow.
    Large,
    /// The same for unfinished views, in idle time alone: no epoch reads their runs.
    Unfinished,
}

pub(super) async fn run(shared: Arc<Shared>, lane: Lane) -> Result<()> {
    let (mut stored, store) = (shared.stored.subscribe(), &shared.objects.store);
    let store = if lane == Lane::Unfinished { &store.in_background() } else { store };
    let errand = if lane == Lane::Large { Errand::FueledMerge } else { Errand::Merge };
    let pause = || PAUSE_PER_ARRANGEMENT * shared.arrangements.lock().len() as u32;
    if stored.changed().await.is_ok() {
        tokio::time::sleep(MAX_PAUSE.min(FIRST_PAUSE_FACTOR * pause())).await;
        stored.mark_changed();
    }
    let mut census_at = Some(Instant::now());
    while stored.changed().await.is_ok() {
        if lane == Lane::Large {
            shared.objects.fuel.released().await;
        }
        let claimed = claim(&shared, lane, census_at.take_if(|at| *at <= Instant::now()).is_some());
        census_at.get_or_insert_with(|| Instant::now() + PAUSES_PER_CENSUS * MAX_PAUSE.min(pause()));
        let is_idle = claimed.iter().all(Vec::is_empty);
        if is_idle && lane == Lane::Large {
            shared.objects.fuel.clear_arrears();
        }
        let stores = [store, store, &store.cold()];
        for (claimed, store) in claimed.into_iter().zip(stores).filter(|(it, _)| !it.is_empty()) {
            let (arrangements, slices): (Vec<_>, Vec<_>) = claimed.into_iter().unzip();
            let traces = Vec::from_iter(arrangements.iter().zip(&slices).map(|(it, slice)| it.trace(slice.runs())));
            prefetch(store, &traces).await;
            let parts = traces.iter().zip(&slices).flat_map(|(trace, slice)| {
                let Slice { is_probed, is_truncated, .. } = *slice;
                slice.ranges().map(|range| Input { trace: trace.clone(), range, is_probed, is_truncated })
            });
            match shared.objects.write_ranges(store, Vec::from_iter(parts), errand).await {
                Err(error) if error.is_damage() => set_damaged_aside(store, arrangements, slices).await,
                written => {
                    for ((arrangement, slice), written) in arrangements.iter().zip(slices).zip(written?.as_chunks().0) {
                        slice.install(&mut arrangement.runs.lock(), written.clone());
                    }
                    shared.replaced.add(&traces);
                }
            }
            shared.stored.send_replace(());
        }
        if lane == Lane::Small {
            shared.unmerged_bytes.store(0, Ordering::Relaxed);
        }
        if is_idle || lane == Lane::Small {
            tokio::time::sleep(MAX_PAUSE.min(pause())).await;
        }
    }
    Ok(())
}

/// Begins the merges that are due for a lane, and takes the next slice of those that it is to work on. They come in three
/// groups, which share no objects:
///
/// 1. Those that epochs read.
/// 2. Runs that only move out of dead objects. Beside the short-lived output of the first group they would soon be stranded again.
/// 3. Those of unfinished views, which are to stay cold in the disk cache.
fn claim(shared: &Shared, lane: Lane, counts_bytes: bool) -> [Vec<(Arc<Arrangement>, Slice)>; 3] {
    let (sizes, unfinished) = (&shared.objects.sizes, shared.unfinished.lock().clone());
    let (arrangements, unread) = (shared.arrangements.lock().clone(), shared.unread.lock().clone());
    let (is_small, mut unread, mut waiting) = (lane == Lane::Small, unread.iter().peekable(), Vec::new());
    let census = (is_small && counts_bytes).then(|| {
        let mut census = Census::default();
        arrangements.values().for_each(|arrangement| census.count(&arrangement.runs.lock(), sizes));
        census
    });
    for (id, arrangement) in arrangements.iter() {
        let is_unfinished = unfinished.contains(&id.relation);
        if !is_small && is_unfinished != (lane == Lane::Unfinished) {
            continue;
        }
        while unread.next_if(|&other| other < id).is_some() {}
        let runs = &mut *arrangement.runs.lock();
        let layout = &arrangement.layout;
        let used = match unread.peek() == Some(&id) {
            false => Use::Read,
            true if !runs.stored.is_empty() && layout.first_sum() < layout.types().len() => Use::PendingTotals,
            true => Use::Unread,
        };
        runs.begin_wide_merge(is_unfinished);
        policy::begin_merges(runs, is_small, used, census.as_ref(), sizes);
        let merges = runs.merges.iter().filter(|merge| merge.is_small == is_small && !merge.is_claimed);
        waiting
            .extend(merges.map(|merge| (merge.rows_left(&runs.stored), arrangement, merge.id(), is_unfinished, used)));
    }
    waiting.sort_by_key(|(rows_left, ..)| *rows_left);
    let slices = waiting.into_iter().filter_map(|(_, arrangement, id, is_unfinished, used)| {
        let mut slice = Slice::claim(&mut arrangement.runs.lock(), &arrangement.layout, id, sizes.slice_bytes)?;
        slice.is_probed = used != Use::PendingTotals;
        Some((is_unfinished, (arrangement.clone(), slice)))
    });
    let mut claimed = [Vec::new(), Vec::new(), Vec::new()];
    for (is_unfinished, (arrangement, slice)) in slices.take(if is_small { usize::MAX } else { 1 }) {
        claimed[if is_unfinished { 2 } else { usize::from(slice.is_move) }].push((arrangement, slice));
    }
    claimed
}

/// After partitions have moved, thousands of small runs are not in the cache. A merge would fetch them one by one, for
/// minutes, while new runs piled up. It is left to the merge to fail.
async fn prefetch(store: &Store, traces: &[Trace]) {
    let everything = Key::everything();
    let fetches = Vec::from_iter(traces.iter().map(|it| it.prefetch(store, &everything, it.stored_rows() as usize)));
    stream::iter(fetches).buffer_unordered(FETCHES_AT_ONCE).count().await;
}

/// Ends the merges of these slices, and finds the runs that can't be read.
async fn set_damaged_aside(store: &Store, arrangements: Vec<Arc<Arrangement>>, slices: Vec<Slice>) {
    for (arrangement, slice) in arrangements.into_iter().zip(slices) {
        for run in slice.runs() {
            if let Err(error) = read_through(store, &arrangement, &run).await
                && error.is_damage()
            {
                tracing::error!(%error, "a run is left out of compactions");
                arrangement.runs.lock().damaged.push(run.layer());
            }
        }
        let Runs { merges, .. } = &mut *arrangement.runs.lock();
        merges.retain(|merge| merge.id() != slice.merge);
    }
}

async fn read_through(store: &Store, arrangement: &Arrangement, run: &Arc<Run>) -> Result<()> {
    let (trace, mut range) = (arrangement.trace(vec![run.clone()]), Key::everything());
    while !range.is_empty() {
        range.start = trace.page(store, &range, trace.rows_in(PAGE_BYTES), Cut::Anywhere).await?.end;
        tokio::task::yield_now().await;
    }
    Ok(())
}
