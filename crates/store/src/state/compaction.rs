//! Merges stored runs, so that reads visit few of them and the store's size follows the live rows.
//!
//! Runs fall into tiers by size, each four times the last, and four runs of a tier are merged: a row is rewritten once
//! for each tier. Among large runs, where a merge costs most and lookups gain no more, it is eight.
//! Two more rules reclaim space that tiers alone would leave for ever: see [`due`].
//!
//! Only the largest merges wait for idle time. If the others did, a backfill would take it from them, and the epochs
//! would slow down with every run that lookups have to visit.
//!
//! A run that turns out to be damaged is never merged again, and harms only those who need its rows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use seamline_core::{ObjectName, Result};

use super::writer::Errand;
use super::{Arrangement, Shared, Sizes};
use crate::trace::run::{Entry, FETCHES_AT_ONCE, Run};
use crate::{ArrangementId, Cut, Key, Store, Trace};

const SMALL_FAN_IN: u64 = 4;
const LARGE_FAN_IN: u64 = 8;
const LARGE_ROWS: u64 = 1 << 21;
const REST_FOR_AN_ARRANGEMENT: Duration = Duration::from_micros(200);
/// How much of a run is checked at a time.
const PAGE_BYTES: usize = 4 << 20;

/// Which merges a task takes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lane {
    /// All the small ones that are due, together, so that their runs share objects.
    Small,
    /// One at a time, of those that are over in a second or so.
    Medium,
    /// One at a time, in the background. An unfinished view's medium ones are here too, as no epoch reads its runs.
    Large,
}

impl Lane {
    fn of(rows: u64, sizes: &Sizes, is_unfinished: bool) -> Self {
        if rows < sizes.small_merge_rows {
            Self::Small
        } else if rows < SMALL_FAN_IN * LARGE_ROWS && !is_unfinished {
            Self::Medium
        } else {
            Self::Large
        }
    }
}

pub(super) async fn run(shared: Arc<Shared>, lane: Lane) -> Result<()> {
    let (mut stored, store) = (shared.stored.subscribe(), &shared.objects.store);
    let store = if lane == Lane::Large { &store.in_background() } else { store };
    while stored.changed().await.is_ok() {
        let merges = claim(&shared, lane);
        if merges.is_empty() {
            // Looking costs something for each arrangement, and commits can come in quick succession.
            let arrangements = shared.arrangements.lock().len() as u32;
            tokio::time::sleep(REST_FOR_AN_ARRANGEMENT * arrangements).await;
            continue;
        }
        let traces = Vec::from_iter(merges.iter().map(|(arrangement, runs)| arrangement.trace(runs.clone())));
        prefetch(store, &traces).await;
        let written = match shared.objects.write(traces, Errand::Merge).await {
            Err(error) if error.is_damage() => {
                set_damaged_aside(store, merges).await;
                continue;
            }
            written => written?,
        };
        for ((arrangement, inputs), merged) in merges.into_iter().zip(written) {
            let mut runs = arrangement.runs.lock();
            runs.stored.retain(|run| !contains(&inputs, run));
            runs.merging.retain(|run| !contains(&inputs, run));
            runs.stored.extend(merged);
        }
        shared.stored.send_replace(());
    }
    Ok(())
}

/// After partitions have moved, thousands of small runs are not in the cache. A merge would fetch them one by one, for
/// minutes, while new runs piled up. It is left to the merge to fail.
async fn prefetch(store: &Store, traces: &[Trace]) {
    let everything = Key::everything();
    let fetches = Vec::from_iter(traces.iter().map(|trace| trace.prefetch(store, &everything, LARGE_ROWS as usize)));
    stream::iter(fetches).buffer_unordered(FETCHES_AT_ONCE).count().await;
}

/// Gives up the claims to those runs that can be read.
async fn set_damaged_aside(store: &Store, merges: Vec<(Arc<Arrangement>, Vec<Arc<Run>>)>) {
    for (arrangement, inputs) in merges {
        for input in inputs {
            match read_through(store, &arrangement.trace(vec![input.clone()])).await {
                Err(error) if error.is_damage() => tracing::error!(%error, "a run is left out of compactions"),
                _ => arrangement.runs.lock().merging.retain(|run| !Arc::ptr_eq(run, &input)),
            }
        }
    }
}

async fn read_through(store: &Store, trace: &Trace) -> Result<()> {
    let mut range = Key::everything();
    while !range.is_empty() {
        range.start = trace.page(store, &range, trace.rows_in(PAGE_BYTES), Cut::Anywhere).await?.end;
        tokio::task::yield_now().await;
    }
    Ok(())
}

fn claim(shared: &Shared, lane: Lane) -> Vec<(Arc<Arrangement>, Vec<Arc<Run>>)> {
    let (arrangements, unfinished) = (shared.arrangements.lock().clone(), shared.unfinished.lock().clone());
    let mut live_bytes = BTreeMap::new();
    for arrangement in arrangements.values() {
        for extent in arrangement.runs.lock().stored.iter().flat_map(|run| &run.entries).filter_map(Entry::extent) {
            *live_bytes.entry(extent.object).or_default() += extent.len;
        }
    }
    let claim = |(id, arrangement): (ArrangementId, Arc<Arrangement>)| {
        let mut runs = arrangement.runs.lock();
        let free: Vec<_> = runs.stored.iter().filter(|run| !contains(&runs.merging, run)).cloned().collect();
        let lane_of =
            |runs: &[Arc<Run>]| Lane::of(rows(runs), &shared.objects.sizes, unfinished.contains(&id.relation));
        let inputs = due(&free, runs.merging.is_empty(), &live_bytes).into_iter().find(|runs| lane_of(runs) == lane)?;
        runs.merging.extend(inputs.iter().cloned());
        drop(runs);
        Some((arrangement, inputs))
    };
    arrangements.into_iter().filter_map(claim).take(if lane == Lane::Small { usize::MAX } else { 1 }).collect()
}

/// The sets of `runs` that are worth merging, the most pressing first. `whole` says that they are all the stored runs
/// of their arrangement.
fn due(runs: &[Arc<Run>], whole: bool, live_bytes: &BTreeMap<ObjectName, u64>) -> Vec<Vec<Arc<Run>>> {
    let mut due = Vec::new();

    // A retraction and the row that it cancels are both dead, so this is half of all rows.
    let retractions: u64 = runs.iter().map(|run| run.size.retractions).sum();
    if whole && runs.len() > 1 && retractions * 4 >= rows(runs) {
        due.push(runs.to_vec());
    }

    due.extend(full_tiers(runs));

    // A small run can be all that keeps a large shared object alive.
    let strands = |run: &Arc<Run>| {
        let is_mostly_dead = |name, bytes: u64| live_bytes.get(name).is_some_and(|live| live * 4 < bytes);
        run.objects.iter().any(|(name, bytes)| is_mostly_dead(name, *bytes) && run.packed_bytes() < *bytes)
    };
    let stranding: Vec<_> = runs.iter().filter(|run| strands(run)).cloned().collect();
    due.extend((!stranding.is_empty()).then_some(stranding));
    due
}

/// The tiers that have their fan-in, the smallest first.
fn full_tiers(runs: &[Arc<Run>]) -> Vec<Vec<Arc<Run>>> {
    let mut tiers = BTreeMap::<_, Vec<_>>::new();
    for run in runs {
        let fan_in = if run.size.rows < LARGE_ROWS { SMALL_FAN_IN } else { LARGE_FAN_IN };
        tiers.entry((fan_in, run.size.rows.max(256).ilog(fan_in))).or_default().push(run.clone());
    }
    let full = tiers.into_iter().filter(|((fan_in, _), tier)| tier.len() as u64 >= *fan_in);
    full.map(|(_, tier)| tier).collect()
}

fn rows(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.size.rows).sum()
}

fn contains(runs: &[Arc<Run>], run: &Arc<Run>) -> bool {
    runs.iter().any(|other| Arc::ptr_eq(other, run))
}
