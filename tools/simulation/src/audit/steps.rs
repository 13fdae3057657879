//! The backfill's invariant, at the end of every epoch, whether or not it is ever committed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::AsArray;
use arrow::datatypes::Int16Type;
use seamline_core::catalog::{Definition, ViewState};
use seamline_core::cluster::PartitionScan;
use seamline_core::{Barrier, Epoch, EpochReport, Generation, Overrun, RelationId, Result};
use seamline_dataflow::{Dataflow, Witness};
use seamline_store::{ArrangementId, Block, Layout, Sorted};

use super::{Audit, at_once, contents};
use crate::clock;
use crate::marks::{Mark, Phase};
use crate::names::{REPLACED, SCANNER};

#[derive(Default)]
pub(super) struct Steps {
    /// The epochs that only some workers have ended: how many have, and their accounts.
    open: BTreeMap<(Generation, Epoch), (usize, ArrangementTallies)>,
    /// Where the scans of tables and views stood at the end of each epoch.
    pub scans: BTreeMap<(Generation, Epoch), Vec<PartitionScan>>,
    /// When all workers last ended an epoch.
    ended_at: Duration,
    /// What each barrier has carried.
    definitions: BTreeMap<(Generation, Epoch), Vec<Definition>>,
    /// The relations whose rows a barrier has ever changed.
    pub rewritten: BTreeSet<RelationId>,
    /// The views that trailed at the end of each epoch.
    trailing: BTreeMap<(Generation, Epoch), BTreeSet<RelationId>>,
    /// The views that have been moved from their seeds to their own upstream.
    pub unseeded: BTreeSet<RelationId>,
    /// The first epoch in which each view was being built.
    started: BTreeMap<RelationId, (Generation, Epoch)>,
    /// The phases that each epoch has shown on any worker.
    phases: BTreeMap<(Generation, Epoch), BTreeSet<Phase>>,
    /// How many times a worker has ended an epoch in each phase, for the nemesis to aim at.
    phase_counts: BTreeMap<Phase, u64>,
}

type ArrangementTallies = BTreeMap<ArrangementId, ArrangementTally>;

struct ArrangementTally {
    layout: Arc<Layout>,
    held: Vec<Sorted>,
    due: Vec<Sorted>,
}

impl Steps {
    /// What the barriers of some epochs have carried.
    pub fn definitions(&self, generation: Generation, epochs: RangeInclusive<Epoch>) -> Vec<Definition> {
        let epochs = (generation, *epochs.start())..=(generation, *epochs.end());
        self.definitions.range(epochs).flat_map(|(_, it)| it).cloned().collect()
    }

    /// Whether a view trailed at the end of the epoch that ran before this one. A swap may have skipped a number between.
    pub fn trailed_before(&self, generation: Generation, epoch: Epoch, view: RelationId) -> bool {
        let mut earlier = self.trailing.range((generation, Epoch(0))..(generation, epoch));
        earlier.next_back().is_some_and(|(_, views)| views.contains(&view))
    }

    pub fn trails_within(&self, generation: Generation, epochs: RangeInclusive<Epoch>, view: RelationId) -> bool {
        let epochs = (generation, *epochs.start())..=(generation, *epochs.end());
        self.trailing.range(epochs).any(|(_, views)| views.contains(&view))
    }

    /// The phases that a generation was in when it ended: those of its `last` committed epoch, and of all later ones.
    pub fn last_phases(&self, generation: Generation, last: Epoch) -> BTreeSet<Phase> {
        self.phases.range((generation, last)..=(generation, Epoch(u64::MAX))).flat_map(|(_, it)| it).copied().collect()
    }
}

impl Audit {
    /// How many times a worker has ended an epoch in this phase.
    pub fn times_in(&self, phase: Phase) -> u64 {
        self.steps.phase_counts.get(&phase).copied().unwrap_or(0)
    }

    pub fn last_epoch_ended_at(&self) -> Duration {
        self.steps.ended_at
    }

    /// Whether a barrier that is to be committed has carried the news that this view is ready, or has followed that.
    pub fn is_committing_ready(&self, view: RelationId) -> bool {
        let is_it = |it: &_| matches!(*it, Definition::SetState(id, ViewState::Ready { .. }) if id == view);
        let ready = self.steps.definitions.iter().rev().take(12).find(|(_, all)| all.iter().any(is_it));
        ready.is_some_and(|(at, _)| self.steps.phases.range(at..).any(|(_, it)| it.contains(&Phase::Committing)))
    }

    /// One worker has ended an epoch. Once all have, the invariant is checked.
    pub fn step_taken(&mut self, generation: Generation, barrier: &Barrier, dataflow: &Dataflow, report: &EpochReport) {
        let skipped = barrier.definitions.iter().any(|it| !it.swapped_together().is_empty());
        let (epoch, previous) = (barrier.epoch, Epoch(barrier.epoch.0 - 1 - u64::from(skipped)));
        let trailing = BTreeSet::from_iter(report.builds.iter().filter(|it| it.overrun.is_some()).map(|it| it.view));
        let was_trailing = self.steps.trailing.get(&(generation, previous)).cloned();
        self.steps.trailing.insert((generation, epoch), trailing.clone());
        report.builds.iter().for_each(|it| _ = self.steps.started.entry(it.view).or_insert((generation, epoch)));
        self.steps.definitions.entry((generation, epoch)).or_insert_with(|| barrier.definitions.clone());
        for definition in &barrier.definitions {
            let swapped = definition.swapped_together().iter().map(|&(view, _)| view);
            self.steps.rewritten.extend(definition.rewritten().into_iter().chain(swapped));
            if let Definition::Unseed(view) = definition
                && self.steps.started.get(view).is_some_and(|it| *it < (generation, epoch))
            {
                Mark::SeedReleased.hit();
                self.steps.unseeded.insert(*view);
            }
            Mark::RebuiltWithSameRows.hit_if(matches!(definition, Definition::TakeOver { keeps_rows: true, .. }));
            Mark::SwappedWithReaders.hit_if(!definition.swapped_together().is_empty());
            let is_late = |view| was_trailing.as_ref().is_some_and(|it| it.contains(view));
            let is_late_swap = match definition {
                Definition::Rename(view, name) => name == REPLACED && is_late(view),
                Definition::Swap(_, view) | Definition::TakeOver { shadow: view, .. } => is_late(view),
                other => other.swapped_together().iter().any(|(_, view)| is_late(view)),
            };
            assert!(!is_late_swap, "a replacement that trails is swapped in at epoch {epoch}");
        }
        assert!(
            report.held_back.values().all(|&time| time <= clock::now()),
            "the waits of writers are counted more than once"
        );
        Mark::WritersHeldBack.hit_if(!report.held_back.is_empty());
        Mark::ViewTrailed.hit_if(report.builds.iter().any(|build| build.overrun.is_some()));
        let is_over_limit = report.builds.iter().any(|build| build.overrun == Some(Overrun::OwnerLimit));
        assert!(!is_over_limit || Mark::CpuLimited.count() > 0, "a view trails for a limit that nobody has set");
        Mark::TrailedForOwnerLimit.hit_if(is_over_limit);
        // No commit may show it: such a view can rejoin before the next, while its own readers still trail.
        let has_bulk = report.builds.iter().any(|build| build.overrun == Some(Overrun::BulkChange));
        Mark::TrailedForSpill.hit_if(has_bulk && Mark::PutsMaySpill.count() > 0);
        let entry = self.entry.as_ref().expect("a generation starts in the log");
        let is_deposed = generation < entry.generation;
        Mark::DeposedWorkerStepped.hit_if(is_deposed);
        let scans = dataflow.scans().rows();
        Mark::ScannerScanned.hit_if(scans.iter().any(|scan| scan.worker == SCANNER));
        let is_mixed = |scans: &[PartitionScan]| scans.iter().any(|scan| scan.done != scans[0].done);
        Mark::DoneAndUndoneOnOneWorker.hit_if(scans.chunk_by(|a, b| a.view == b.view).any(is_mixed));
        self.steps.scans.entry((generation, epoch)).or_default().extend(scans);

        let witness = dataflow.witness();
        Mark::PartitionChunked.hit_if(witness.chunked_catch_ups.0 > 0);
        Mark::RowChunked.hit_if(witness.chunked_catch_ups.1 > 0);
        if !is_deposed {
            let phases = [
                (Phase::Committing, barrier.commit),
                (Phase::Shipping, witness.is_shipping),
                (Phase::Ingested, witness.has_delivered),
                (Phase::Overrun, was_trailing.is_some_and(|before| !trailing.is_subset(&before))),
                (Phase::InChunkedCatchUp, witness.chunked_catch_ups.0 > 0),
                (Phase::Rejoining, !barrier.rejoining.is_empty()),
            ];
            for (phase, _) in phases.into_iter().filter(|(_, is_shown)| *is_shown) {
                self.steps.phases.entry((generation, epoch)).or_default().insert(phase);
                *self.steps.phase_counts.entry(phase).or_default() += 1;
            }
        }
        let (mut workers, mut accounts) = self.steps.open.remove(&(generation, epoch)).unwrap_or_default();
        if let Err(error) = self.enter(&witness, &mut accounts) {
            return assert!(is_deposed, "a backfill needs what has been deleted: {error}");
        }
        workers += 1;
        if workers < witness.workers {
            self.steps.open.insert((generation, epoch), (workers, accounts));
            return;
        }
        self.steps.ended_at = clock::now();
        Mark::StepChecked.hit_if(!accounts.is_empty());
        for (id, ArrangementTally { layout, held, due }) in accounts {
            let [held, due] = [held, due].map(|parts| Sorted::merge(&layout, &parts));
            let [held, due] = if witness.is_truncated(id) { before_fences(&layout, held, due) } else { [held, due] };
            assert!(
                held == due,
                "the invariant breaks at epoch {epoch}: {id:?} holds {:?}, but the covered rows give {:?}",
                describe(&held),
                describe(&due),
            );
        }
    }

    fn enter(&self, witness: &Witness, accounts: &mut ArrangementTallies) -> Result<()> {
        for (id, trace) in &witness.held {
            let blank = || ArrangementTally { layout: trace.layout().clone(), held: Vec::new(), due: Vec::new() };
            accounts.entry(*id).or_insert_with(blank).held.push(contents(&self.host.store, trace)?);
        }
        for (id, block) in at_once(witness.due(&self.host))? {
            let account = accounts.get_mut(&id).expect("an arrangement of an unfinished view");
            account.due.push(Block::merge(&account.layout, &[block]));
        }
        Ok(())
    }
}

/// The true rows that a truncated arrangement has `held`, and those that are `due`, up to the first fence of each key.
fn before_fences(layout: &Layout, held: Sorted, due: Sorted) -> [Sorted; 2] {
    use seamline_store::Mark::{Fence, Row};
    let mark =
        |rows: &Sorted, row| rows.changes().columns[layout.types().len() - 1].as_primitive::<Int16Type>().value(row);
    let places = |rows: &Sorted, row| (rows.rows_by_key(layout).key(row), rows.rows(layout).key(row));
    let is_fence = |row: &usize| mark(&held, *row) == Fence as i16;
    let fences = BTreeMap::from_iter((0..held.len()).rev().filter(is_fence).map(|row| places(&held, row)));
    Mark::RowsDropped.hit_if(!fences.is_empty());
    Mark::GroupRanOut.hit_if(held.rows_by_key(layout).firsts().iter().any(|&row| is_fence(&(row as usize))));
    [&held, &due].map(|rows| {
        let is_before = |(key, place)| fences.get(&key).is_none_or(|fence| place < *fence);
        rows.filter(&(0..rows.len()).map(|row| mark(rows, row) == Row as i16 && is_before(places(rows, row))).collect())
    })
}

fn describe(rows: &Sorted) -> Vec<(seamline_model::Row, i64)> {
    seamline_model::rows_of(&rows.changes().to_batch()).into_iter().zip(rows.changes().weights.to_vec()).collect()
}
