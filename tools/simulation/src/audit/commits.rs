//! The promises, at every commit. Rows are taken straight from the manifests, not through the engine's reads.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use seamline_core::catalog::{Cause, Definition, Relation, Shadow, View, ViewState};
use seamline_core::cluster::PartitionScan;
use seamline_core::plan::{JoinKind, Plan};
use seamline_core::{Catalog, Changes, Commit, Epoch, Member, ObjectName, Overrun, RelationId, Result, SqlState};
use seamline_dataflow::{Finalizer, pending_of};
use seamline_model::{Row, clock_at, recompute, rows_of};
use seamline_store::{ArrangementId, Catalogs, Manifest, Trace};

use super::ledger::Table;
use super::steps::Steps;
use super::{Audit, at_once, contents, evolution, indexes, stored, upgrades};
use crate::clock;
use crate::marks::Mark;
use crate::names::{REPLACED, WRONG_STORE, stem};

/// A commit that has passed its checks.
pub struct Committed {
    pub commit: Commit,
    /// When the log took it.
    pub at: Duration,
    pub catalog: Catalog,
    /// Those that have come since the last commit.
    pub definitions: Vec<Definition>,
    scans: Vec<PartitionScan>,
    /// What a read of each relation's visible columns must give, sorted.
    pub rows: BTreeMap<RelationId, Result<Vec<Row>>>,
    /// The stored rows of each index that copies its hot keys' rows, with every copy counted.
    sizes_with_copies: BTreeMap<RelationId, u64>,
    /// All that it names: with what its earlier commits do, and without.
    pub objects: BTreeSet<ObjectName>,
    own_objects: BTreeSet<ObjectName>,
}

impl Committed {
    /// Whether a named relation that depends on any of these `ids` is in its catalog, or was created on the way to that.
    pub fn has_had_reader_of(&self, ids: &[Option<RelationId>]) -> bool {
        let created = self.definitions.iter().filter_map(|definition| match definition {
            Definition::Create(_, relation) => Some(relation),
            _ => None,
        });
        let named = self.catalog.iter().map(|(_, relation)| &**relation).chain(created).filter(|it| it.is_named());
        let inputs = named.flat_map(|it| it.upstream().into_iter().chain(it.view().and_then(|view| view.replaces)));
        inputs.flat_map(|input| self.catalog.with_all_upstream(input)).any(|id| ids.contains(&Some(id)))
    }

    pub fn id_of(&self, table: Table) -> Option<RelationId> {
        Some(self.catalog.iter().find(|(_, it)| Table::named(&it.name) == Some(table))?.0)
    }

    /// The size of what a view reads, as far as that can be read.
    pub fn upstream_rows(&self, view: &View) -> usize {
        view.plan.upstream().iter().map(|id| self.rows[id].as_ref().map_or(0, Vec::len)).sum()
    }

    /// Whether the relation is ready, and doesn't trail.
    pub fn is_readable(&self, id: RelationId) -> bool {
        self.catalog.get(id).is_some_and(|it| it.is_ready()) && self.commit.trailing.cause(id).is_none()
    }

    pub fn unfinished(&self) -> impl Iterator<Item = (&Arc<Relation>, &View)> {
        self.catalog
            .iter()
            .filter(|(_, it)| !it.is_ready())
            .filter_map(|(_, it)| Some((it, it.view()?)))
            .filter(|(_, view)| !has_failed(view))
    }
}

impl fmt::Display for Committed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = Vec::from_iter(self.commit.members.iter().map(|member| &*member.name)).join(" ");
        write!(f, "epoch {} is committed in generation {} by {names}", self.commit.epoch, self.commit.generation)?;
        self.unfinished().try_for_each(|(relation, view)| {
            let scans = self.scans.iter().filter(|scan| scan.view == relation.name);
            let scanned: u64 = scans.map(|scan| scan.rows_scanned).sum();
            write!(f, "; {} has scanned {scanned} of {}", relation.name, self.upstream_rows(view))
        })
    }
}

impl Audit {
    pub(super) fn check_commit(&mut self, commit: Commit) {
        assert!(commit.members.iter().all(|it| it.name != WRONG_STORE), "a worker with another store is a member");
        let is_current = |member: &Member| member.manifest.object.generation == commit.generation;
        assert!(commit.members.iter().all(is_current), "a commit names a manifest of an earlier generation");
        let (store, epoch) = (&self.host.store, commit.epoch);
        let mut catalogs = Catalogs::default();
        at_once(catalogs.read(store.bucket(), &commit.catalog)).expect("a commit's catalog");
        let catalog = Arc::unwrap_or_clone(catalogs.last_stored());
        let manifest = |member: &Member| at_once(store.manifest(member.manifest)).expect("a manifest");
        let manifests: Vec<_> = commit.members.iter().map(manifest).collect();
        let backlogs = || manifests.iter().flat_map(|manifest| manifest.backlogs.values());
        Mark::LongBacklogCommitted.hit_if(backlogs().any(|epochs| epochs.len() > 12));
        let traces = manifests.iter().flat_map(|manifest| manifest.traces.values()).map(Arc::as_ref);
        let logs = Vec::from_iter(manifests.iter().map(|manifest| manifest.wal_runs()));
        Mark::WalCommitted.hit_if(logs.iter().any(|log| !log.is_blank()));
        let is_inherited = |object: ObjectName| object.generation < commit.generation;
        Mark::WalInherited.hit_if(logs.iter().flat_map(Trace::objects).any(is_inherited));
        let traces = traces.chain(backlogs().flatten().map(|(_, trace)| trace)).chain(&logs);
        let documents = commit.members.iter().map(|member| &member.manifest).chain(&commit.catalog).map(|it| it.object);
        let bases = manifests.iter().flat_map(|manifest| &manifest.bases).map(|base| base.object);
        let earlier = commit.trailing.records().flat_map(|record| {
            let stored: Commit = at_once(store.bucket().get_document(record)).expect("an earlier commit's record");
            let earlier = self.at(stored.epoch);
            assert_eq!(stored, earlier.commit, "the record of an earlier commit");
            earlier.own_objects.clone().into_iter().chain([record.object])
        });
        let own_objects: BTreeSet<_> = traces.flat_map(|trace| trace.objects()).chain(documents).chain(bases).collect();
        for object in own_objects.iter().filter(|object| object.generation == commit.generation) {
            let writer = commit.members.get(object.writer as usize);
            assert!(writer.is_none_or(|it| *object <= it.manifest.object), "{object} is beyond its commit's horizon");
        }
        let objects = earlier.chain(own_objects.iter().copied()).collect();
        self.objects.named_by_commit(&objects);

        for offsets in self.stored((&commit, &catalog), &manifests, RelationId::OFFSETS, 0) {
            let (names, last) = (offsets.columns[1].as_string::<i32>(), offsets.columns[2].as_primitive::<Int64Type>());
            assert!(offsets.weights.iter().all(|&weight| weight == 1), "a producer has two offsets");
            for (row, &table) in offsets.columns[0].as_primitive::<Int64Type>().values().iter().enumerate() {
                let table = RelationId(table as u32);
                match catalog.get(table).filter(|it| it.is_staging) {
                    // A load of the workload has one part.
                    Some(staging) if staging.key().is_empty() => {
                        let stored = self.stored((&commit, &catalog), &manifests, table, 0);
                        let rows: i64 = stored.iter().map(|it| it.weights.iter().sum::<i64>()).sum();
                        assert_eq!(rows, last.value(row), "the rows of a load, and its offset");
                    }
                    Some(_) => {}
                    None => self.ledger.offset_committed(names.value(row), last.value(row) as usize),
                }
            }
        }
        self.ledger.check_catalog(&catalog);
        let last = self.latest();
        self.suspects.check(last.as_ref().map(|last| (&last.commit, last.at)), &commit, &self.placement.zones);
        self.placement.check(last.as_ref().map(|last| &last.commit), &commit);
        let first = last.as_ref().map_or(Epoch(0), |last| last.commit.epoch.next());
        let definitions = self.steps.definitions(commit.generation, first..=epoch);

        let mut rows = BTreeMap::from([(RelationId::CLOCK, Ok(clock_at(commit.barrier_at)))]);
        let mut sizes_with_copies = BTreeMap::new();
        for (id, relation) in catalog.in_dependency_order() {
            if !relation.is_ready() {
                rows.insert(id, Err(SqlState::NOT_READY.error("unfinished")));
                continue;
            }
            let trails = commit.trailing.cause(id).is_some();
            let trailing_upstream = relation.upstream().into_iter().find(|&it| commit.trailing.cause(it).is_some());
            assert!(trails || trailing_upstream.is_none(), "{} doesn't trail with its upstream", relation.name);
            if trails {
                // A spill excuses the table's readers and theirs, and no other cause. So does a truncation, a load or a swap.
                let is_rewritten =
                    self.ledger.is_evolving() && evolution::depends_on(&catalog, id, &self.steps.rewritten);
                let is_for_bulk = (Mark::TrailedForSpill.count() > 0 || is_rewritten)
                    && matches!(commit.trailing.cause(id), Some(Overrun::BulkChange | Overrun::Upstream));
                assert!(
                    is_for_bulk
                        || stored::may_be_damaged()
                        || Mark::WorkWasCostly.count() + Mark::WorkStalled.count() + Mark::TrailedForOwnerLimit.count()
                            > 0,
                    "{} trails for {:?}, though work is free",
                    relation.name,
                    commit.trailing.cause(id)
                );
                // A commit in which the view is being built anew lets go of its old result, which may be damaged.
                let is_ready = |it: &&Arc<Committed>| it.catalog.get(id).is_some_and(|view| view.is_ready());
                let mut since_built = self.history.values().rev().take_while(is_ready);
                let expected = since_built.find(|it| it.is_readable(id)).map(|it| it.commit.epoch);
                assert_eq!(commit.last_whole(id).map(|it| it.epoch), expected, "{}'s last whole result", relation.name);
                Mark::TrailedWithTotalsPending
                    .hit_if(manifests.iter().any(|it| it.traces.contains_key(&pending_of(id))));
                Mark::TrailedWithUpstream.hit_if(trailing_upstream.is_some());
                Mark::TrailedFromItsFirstEpoch.hit_if(expected.is_none());
                rows.insert(id, Err(SqlState::NOT_READY.error("trailing")));
                continue;
            }
            let mut stored = self.stored((&commit, &catalog), &manifests, id, 0);
            if relation.index().is_some_and(|index| index.has_copies()) {
                sizes_with_copies.insert(id, stored.iter().flat_map(|it| it.weights.iter()).sum::<i64>() as u64);
                stored = indexes::without_copies(&stored);
            }
            let stored = copies(&stored, &relation.visible());
            let mut expected = match relation.view() {
                Some(view) => recompute(&view.plan, &|upstream| rows[&upstream].clone()),
                None => {
                    let before = last.as_ref().and_then(|last| last.catalog.get(id));
                    Ok(self.ledger.rows_of(relation, before.map(Arc::as_ref), &definitions, &stored))
                }
            };
            let has_errors =
                self.stored((&commit, &catalog), &manifests, id, 1).iter().any(|errors| !errors.is_empty());
            let inherits_errors = relation.upstream().iter().any(|upstream| rows[upstream].is_err());
            let name = &relation.name;
            assert_eq!(has_errors || inherits_errors, expected.is_err(), "whether {name} fails at epoch {epoch}");
            if let Ok(expected) = &mut expected {
                expected.sort();
                assert_eq!(stored, *expected, "{name} is wrong at epoch {epoch}: {:?}", relation.kind);
            }
            rows.insert(id, expected);
        }

        let scans = self.steps.scans.remove(&(commit.generation, epoch)).expect("an epoch that was run");
        let committed = Committed {
            commit,
            at: clock::now(),
            catalog,
            definitions,
            scans,
            rows,
            sizes_with_copies,
            objects,
            own_objects,
        };
        tracing::info!("{committed}");
        if let Some(last) = last
            && !stored::may_have_dropped_state(&last.catalog, &committed.definitions)
            && !upgrades::compare(&last.catalog, &committed.catalog, &committed.definitions)
        {
            evolution::count(&last.catalog, &last.commit.trailing.views().collect(), &committed.definitions);
            compare_views(&last, &committed, &self.ledger.cancelled, &self.steps);
            indexes::compare(&last.catalog, &committed.catalog, last.commit.generation != committed.commit.generation);
            compare_scans(&last, &committed, &self.ledger.unpaused, &self.steps);
        }
        self.history.insert(epoch, Arc::new(committed));
        Mark::CommitChecked.hit();
    }

    /// Each member's part of one of a relation's arrangements. Its rows are finalized where totals are pending.
    fn stored(
        &self,
        (commit, catalog): (&Commit, &Catalog),
        manifests: &[Arc<Manifest>],
        relation: RelationId,
        index: u32,
    ) -> Vec<Changes> {
        let part = |(member, manifest): (usize, &Arc<Manifest>)| {
            let store = &self.host.store;
            let trace_of = |id| at_once(manifest.trace(store, id)).expect("a commit's WAL");
            let is_pending = index == 0 && trace_of(pending_of(relation)).is_some();
            let finalizer = is_pending.then(|| Finalizer::of(catalog, relation).expect("a view of totals"));
            let totals = |it: &Arc<Finalizer>| at_once(it.totals_in(store, manifest, relation)).expect("its totals");
            let trace = finalizer.as_ref().and_then(totals).or_else(|| trace_of(ArrangementId { relation, index }))?;
            let rows = contents(store, &trace).expect("a commit's rows");
            assert!(
                rows.partitions().iter().all(|&p| commit.ownership.owner(p) == member),
                "a row is not at its owner"
            );
            let Some(finalizer) = finalizer else { return Some(rows.changes().clone()) };
            Mark::TotalsPending.hit();
            Some(finalizer.rows(&*self.host.compiler, trace.layout().key().len(), rows.changes()).expect("no error"))
        };
        manifests.iter().enumerate().filter_map(part).collect()
    }
}

/// One row has to have taken half a minute, which only a [stall](Mark::WorkStalled) does.
fn is_too_costly(state: &ViewState) -> bool {
    matches!(state, ViewState::Failed(error) if error.message.contains("s of processor time"))
        && Mark::WorkStalled.count() > 0
}

fn has_failed(view: &View) -> bool {
    matches!(view.state, ViewState::Failed(_))
}

/// Each row as often as its weight says, with just these columns, sorted.
fn copies(parts: &[Changes], columns: &[usize]) -> Vec<Row> {
    let mut rows = Vec::new();
    for part in parts {
        let visible = part.project(columns).to_batch();
        for (row, &weight) in rows_of(&visible).into_iter().zip(&part.weights) {
            rows.extend(std::iter::repeat_n(row, weight.try_into().expect("no row is there less than never")));
        }
    }
    rows.sort();
    rows
}

/// Checks and counts what has become of each view from one commit to the next.
fn compare_views(last: &Committed, next: &Committed, cancelled: &BTreeSet<RelationId>, steps: &Steps) {
    let has_recovered = last.commit.generation != next.commit.generation;
    let owners = |Committed { commit, .. }: &Committed| -> Vec<String> {
        let partitions = 0..commit.ownership.partition_count() as u16;
        partitions.map(|partition| commit.members[commit.ownership.owner(partition)].name.clone()).collect()
    };
    if has_recovered {
        let phases = steps.last_phases(last.commit.generation, last.commit.epoch);
        phases.into_iter().for_each(|phase| phase.interrupted(owners(last) != owners(next)));
    }
    for (relation, view) in last.unfinished() {
        let is_scanning = view.state != ViewState::Queued;
        Mark::ViewQueued.hit_if(!is_scanning);
        Mark::RecoveredMidBackfill.hit_if(is_scanning && has_recovered);
        Mark::RecoveredWhileScanPaused.hit_if(has_recovered && view.rate_limit == Some(0));
        Mark::PartitionMovedMidBackfill.hit_if(is_scanning && owners(last) != owners(next));
        Mark::DroppedMidBackfill.hit_if(next.catalog.iter().all(|(_, it)| stem(&it.name) != stem(&relation.name)));
        let has_scanned = last.scans.iter().all(|scan| scan.view != relation.name || scan.done);
        Mark::RecoveredAfterScanEnded.hit_if(is_scanning && has_recovered && has_scanned);
    }
    for (id, _, Shadow { of, cause }) in last.catalog.shadows() {
        let versions = [last, next].map(|it| it.catalog.get(of).map(|view| view.state_version()));
        let is_taken_over = versions[1] > versions[0];
        Mark::RecoveredMidRebuild.hit_if(has_recovered);
        Mark::ShadowDropped.hit_if(!is_taken_over && next.catalog.get(id).is_none());
        Mark::RebuiltForBacklog.hit_if(is_taken_over && matches!(cause, Cause::Backlog(_)));
        Mark::RebuiltWhenOutgrown.hit_if(is_taken_over && cause == Cause::Outgrown);
        let skews = [last, next].map(|it| it.catalog.get(of).and_then(|it| it.view()).map(|view| &view.skews));
        Mark::RebuiltForHotKeys.hit_if(is_taken_over && skews[0] != skews[1]);
        Mark::RebuiltUnderReaders
            .hit_if(is_taken_over && next.catalog.iter().any(|(_, it)| it.upstream().contains(&of)));
    }
    for view in last.commit.trailing.views() {
        Mark::RecoveredWhileTrailing.hit_if(has_recovered);
        Mark::PartitionMovedWhileTrailing.hit_if(owners(last) != owners(next));
        Mark::DroppedWhileTrailing.hit_if(next.catalog.get(view).is_none());
        Mark::ViewRejoined.hit_if(next.is_readable(view));
    }
    for (old, relation) in last.catalog.iter().filter(|(_, relation)| relation.name == REPLACED) {
        let (new, successor) = next.catalog.find(&relation.name).expect("a view that is only ever replaced");
        let is_whole = last.is_readable(new)
            && (successor.is_ready() || successor.view().is_some_and(|it| is_too_costly(&it.state)));
        let states = [last.catalog.get(new), Some(successor)].map(|it| Some(&it?.view()?.state));
        assert!(new == old || is_whole && next.catalog.get(old).is_none(), "a swap is not whole: {states:?}");
        Mark::ViewReplaced.hit_if(new != old);
        Mark::RecoveredMidReplacement.hit_if(has_recovered && last.unfinished().any(|(_, it)| it.replaces.is_some()));
    }
    for (id, relation) in next.catalog.iter() {
        let (Some(view), before) = (relation.view(), last.catalog.get(id)) else { continue };
        // One that trails from its first epoch, and still has its seeds, starts again if it loses a donor.
        let may_restart = before.and_then(|it| it.view()).is_some_and(|it| has_lost_a_donor(it, last, next, steps))
            && last.commit.trailing.was_never_whole(id);
        let was_ready = before.is_some_and(|before| before.is_ready());
        // The REFRESH of a failed reader can queue it again before any commit has shown that it failed too.
        let fails_it = |it: &_| matches!(it, Definition::SetState(of, state) if *of == id && is_too_costly(state));
        let definitions = || steps.definitions(next.commit.generation, last.commit.epoch..=next.commit.epoch);
        let has_been_failed = || view.index.is_none() && definitions().iter().any(fails_it);
        assert!(
            relation.is_ready() || !was_ready || may_restart || has_failed(view) || has_been_failed(),
            "{} is no longer ready",
            relation.name
        );
        let upstream_has_failed =
            relation.upstream().iter().any(|&id| next.catalog.get(id).and_then(|it| it.view()).is_some_and(has_failed));
        // A cancel fails an unfinished view that others have been created on.
        let was_cancelled = cancelled.contains(&id)
            && (!was_ready || may_restart || has_been_failed())
            && relation.failure().is_some_and(|reason| reason.contains("its creation was cancelled"));
        let has_cause = was_cancelled || is_too_costly(&view.state) && view.index.is_none() || upstream_has_failed;
        let is_damaged = stored::has_failed_for_damage(view);
        assert!(
            !has_failed(view) || has_cause || is_damaged,
            "{} fails without cause: {:?}",
            relation.name,
            view.state
        );
        let was_due = before.is_some_and(|it| it.is_replacement()) && last.is_readable(id) && !has_recovered;
        // A replacement that trails has to rejoin first. Each barrier decides that anew, and so has this commit's.
        let is_trailing = steps.trailed_before(next.commit.generation, next.commit.epoch, id);
        // So does one whose view has readers, until those have been built on it.
        // Such replacements take turns.
        let has_readers =
            last.catalog.iter().any(|(_, it)| view.replaces.is_some_and(|old| it.upstream().contains(&old)));
        let is_awaited = |cause| matches!(cause, Cause::Replacement(new) if new == id || has_readers);
        let has_shadows = |at: &Committed| at.catalog.shadows().any(|(.., it)| is_awaited(it.cause));
        let may_be_waiting = !was_due || has_shadows(last) || has_shadows(next) || !relation.is_ready() || is_trailing;
        assert!(may_be_waiting || view.replaces.is_none(), "{} was whole, but is not swapped in", relation.name);
        // Counted where it begins, and not if a client has asked for it.
        Mark::ViewFailed.hit_if(has_failed(view) && !was_cancelled && !upstream_has_failed && !is_damaged);
        Mark::ViewCreated.hit_if(before.is_none());
        Mark::StageEnded.hit_if(before.and_then(|before| before.view()).is_some_and(|it| it.state != view.state));
        let (ViewState::Ready { rows_scanned }, false) = (&view.state, was_ready) else { continue };
        // It was scanned for by the view that built it, unless it has just lost its name.
        if !relation.is_named() {
            continue;
        }
        Mark::ViewReady.hit();
        Mark::ViewOfConstants.hit_if(relation.upstream().is_empty());
        Mark::ViewRaisedError.hit_if(next.is_readable(id) && next.rows[&id].is_err());
        let was_seeded = !view.seeds.is_empty() || steps.unseeded.contains(&id);
        if let Some(table) = next.id_of(Table::Static).filter(|&table| relation.upstream() == [table] && !was_seeded) {
            let size = next.rows[&table].as_ref().map_or(0, Vec::len) as u64;
            let size = if *rows_scanned == 0 && needs_no_scan(&view.plan) { 0 } else { size };
            // A view that starts on an index scans that in place of the table.
            let mut index_sizes = view.shared().filter_map(|index| next.sizes_with_copies.get(&index));
            let size = index_sizes.find(|&it| it == rows_scanned).copied().unwrap_or(size);
            assert_eq!(*rows_scanned, size, "the rows that {} scanned of a table that never changes", relation.name);
            Mark::StaticTableScannedOnce.hit();
        }
    }
}

/// Whether a donor that `view` had at the `last` commit has gone, been replaced, failed or trailed by the `next`.
fn has_lost_a_donor(view: &View, last: &Committed, next: &Committed, steps: &Steps) -> bool {
    let has_trailed = |donor| steps.trails_within(next.commit.generation, last.commit.epoch..=next.commit.epoch, donor);
    let is_lost = |donor| !last.is_readable(donor) || !next.is_readable(donor) || has_trailed(donor);
    !next.catalog.has_donors_of(view) || view.donors().any(is_lost)
}

/// Whether its rows can all be found from constants, by looking up what they join.
fn needs_no_scan(plan: &Plan) -> bool {
    match plan {
        Plan::Scan { .. } => false,
        Plan::Join { left, right, kind, .. } => needs_no_scan(left) || *kind == JoinKind::Inner && needs_no_scan(right),
        other => other.inputs().into_iter().all(needs_no_scan),
    }
}

/// Whoever owns a partition now, its scan must have gone on from where it was, or if it is paused, stayed there.
fn compare_scans(last: &Committed, next: &Committed, unpaused: &BTreeSet<String>, steps: &Steps) {
    let place = |scan: &PartitionScan| (stem(&scan.view), stem(&scan.upstream), scan.partition);
    let after: BTreeMap<_, _> = next.scans.iter().map(|scan| (place(scan), scan)).collect();
    assert_eq!(after.len(), next.scans.len(), "a partition has two scans");
    for before in &last.scans {
        if !next.unfinished().any(|(relation, _)| stem(&relation.name) == stem(&before.view)) {
            continue;
        }
        // A view that has lost a donor starts again, and scans other rows.
        if last.unfinished().any(|(it, view)| it.name == before.view && has_lost_a_donor(view, last, next, steps)) {
            continue;
        }
        // So does one that has outgrown its plan, and has been given another.
        let has_new_plan = |(it, view): (&Arc<Relation>, &View)| {
            stem(&it.name) == stem(&before.view)
                && last.unfinished().any(|(it, old)| it.name == before.view && old.plan != view.plan)
        };
        if next.unfinished().any(has_new_plan) {
            continue;
        }
        let after = after.get(&place(before)).unwrap_or_else(|| panic!("{before:?} has been lost"));
        let has_gone_back = after.rows_scanned < before.rows_scanned || before.done && !after.done;
        let has_moved = (after.rows_scanned, &after.position) != (before.rows_scanned, &before.position);
        let was_paused = last.unfinished().any(|(it, view)| it.name == before.view && view.rate_limit == Some(0));
        let must_stay = before.done || was_paused && !unpaused.contains(&stem(&before.view));
        assert!(!(has_gone_back || has_moved && must_stay), "{before:?} has become {after:?}");
    }
}
