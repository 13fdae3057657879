//! A worker's part in a commit, and how the next generation takes that up.
//!
//! Rows, backlogs and scan positions go into one manifest, so they are always of one epoch. Each belongs to a partition,
//! and goes to whichever worker owns that partition next. The two built-in rows follow from the commit's record, so they
//! are made anew instead, and no damage to them outlasts a generation.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{BoxFuture, join_all};
use seamline_core::catalog::{Definition, Kind};
use seamline_core::{Commit, Error, RelationId, Result, SqlState, Upload};
use seamline_store::format::tagged;
use seamline_store::{Manifest, Trace, retry};
use serde::{Deserialize, Serialize};

use super::{Dataflow, clock_row};
use crate::backfill::{Backfill, Ranges, ScanPositions};
use crate::graph::{ERRORS, Fingerprint, rows_of};

/// The scan positions in a manifest, by view and flow, with the fingerprint of each view that has any.
#[derive(Default, Serialize, Deserialize)]
struct Positions<'a> {
    /// Each flow's place in `distinct`. The flows of all views that began to trail in one epoch have the same.
    by_flow: BTreeMap<(RelationId, usize), usize>,
    distinct: Vec<Cow<'a, Ranges>>,
    /// For each of those, its [counts](ScanPositions::counts). Before format 26 they were within the ranges.
    #[serde(default)]
    rows_scanned: Vec<Vec<u64>>,
    made_by: BTreeMap<RelationId, Fingerprint>,
}

/// A manifest of which neither copy can be read. Only it knows which objects hold its partitions' rows.
pub(super) struct LostManifest {
    error: Error,
    /// The relations that it may list, which are all that had state.
    relations: BTreeSet<RelationId>,
}

impl LostManifest {
    /// Fails unless these `definitions` drop all that it lists. A commit without it would have the rest collected as garbage,
    /// which putting it back would still have saved.
    pub(super) fn check_dropped_by(mut self, definitions: &[Definition]) -> Result<()> {
        for definition in definitions {
            if let Definition::Drop(id) = definition {
                self.relations.remove(id);
            }
        }
        let remedy = "it is a manifest: put it back, restore a backup, or drop all tables and views at once";
        if self.relations.is_empty() {
            Ok(())
        } else {
            Err(self.error.state.error(format!("{}; {remedy}", self.error.message)))
        }
    }
}

impl Dataflow {
    fn lose_manifest(&mut self, error: Error) {
        let tables =
            self.catalog.with_shadows().filter(|(_, it)| matches!(it.kind, Kind::Table { .. })).map(|(id, _)| id);
        self.lost_manifest =
            Some(LostManifest { error, relations: tables.chain(self.views.keys().copied()).collect() });
    }

    pub(super) fn checkpoint(&mut self) -> BoxFuture<'static, Result<Upload>> {
        let (mut positions, mut places) = (Positions::default(), BTreeMap::new());
        for (id, view) in &self.views {
            for (flow, backfill) in view.build.iter().flat_map(|build| &build.backfills) {
                let ranges = backfill.progress().ranges();
                let place = *places.entry(std::ptr::from_ref(ranges)).or_insert_with(|| {
                    positions.distinct.push(Cow::Borrowed(ranges));
                    positions.rows_scanned.push(backfill.progress().counts().to_vec());
                    positions.distinct.len() - 1
                });
                positions.by_flow.insert((*id, *flow), place);
            }
            positions.made_by.extend(view.build.as_ref().map(|_| (*id, view.made_by)));
        }
        let mut failing = self.state.with_runs_in(ERRORS);
        failing.extend(self.catalog.iter().map(|(id, _)| id).filter(|&id| self.may_have_rejects(id)));
        failing.extend(BTreeSet::from_iter(self.suspect_segments().into_iter().map(|(view, _)| view)));
        self.state.checkpoint(tagged::encode(&positions, Vec::new()).into(), failing)
    }

    /// The part of a `manifest` that can be taken over. `made_by` has the fingerprints that were stored with it.
    fn usable(&self, manifest: Manifest, made_by: &BTreeMap<RelationId, Fingerprint>) -> Manifest {
        let mut manifest = manifest.keeping(|id| match self.views.get(&id) {
            Some(_) if self.lost_views.contains_key(&id) => false,
            // State that other flows made may not even fit a view's arrangements. No epoch will run until it is built anew.
            Some(view) => made_by.get(&id).is_none_or(|it| *it == view.made_by),
            None if RelationId::BUILT_IN.contains(&id) => true,
            // An upgrade may have queued a view again, or dropped a shadow.
            None => self.catalog.get(id).is_some_and(|relation| relation.view().is_none()),
        });
        manifest.traces.retain(|id, _| ![RelationId::CLOCK, RelationId::UNIT].contains(&id.relation));
        // An earlier release may have stored this table with fewer columns.
        if let Some(offsets) = manifest.traces.get_mut(&rows_of(RelationId::OFFSETS)) {
            let layout = self.state.trace(rows_of(RelationId::OFFSETS)).layout().clone();
            *offsets = Arc::new(Trace::clone(offsets).in_layout(layout));
        }
        manifest
    }

    /// Takes over each of this worker's partitions from the manifest of its last owner, which may be itself.
    /// It leaves out the state of the `discarded` views, which may take long to prove damaged again.
    pub(super) async fn resume(&mut self, commit: &Commit, discarded: &[RelationId]) -> Result<()> {
        let store = self.host.store.clone();
        let catalog = retry(|| store.catalog(&commit.catalog));
        self.catalog = Arc::unwrap_or_clone(catalog.await?);
        for id in self.catalog.with_shadows().map(|(id, _)| id).collect::<Vec<_>>() {
            self.follow_catalog(id);
        }
        let discarded = discarded.iter().filter(|view| self.views.contains_key(view));
        self.lost_views =
            discarded.map(|&view| (view, SqlState::CORRUPT.error("a view's state is unusable"))).collect();

        // Every epoch sets the clock while any view reads it.
        self.seed(RelationId::CLOCK, clock_row(commit.barrier_at));
        self.seed(RelationId::UNIT, Vec::new());

        let mut inherited = BTreeMap::<_, BTreeSet<_>>::new();
        for &partition in &self.partitions {
            inherited.entry(commit.ownership.owner(partition)).or_default().insert(partition);
        }
        // Replicated arrangements come from the first manifest, and only its own copies of those are in its caches.
        let mut inherited = Vec::from_iter(inherited);
        inherited.sort_by_key(|(owner, _)| commit.members[*owner].name != self.names[self.exchange.me]);
        let manifests = inherited.iter().map(|&(owner, _)| {
            let store = &store;
            retry(move || store.manifest(commit.members[owner].manifest))
        });
        let (mut made_by, mut places, mut distinct) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for ((owner, kept), manifest) in inherited.iter().zip(join_all(manifests).await) {
            let manifest = match manifest {
                Err(error) if error.is_damage() => {
                    self.lose_manifest(error);
                    return Ok(());
                }
                manifest => manifest?,
            };
            let had = BTreeSet::from_iter(commit.ownership.partitions_of(*owner));
            let theirs =
                if manifest.scans.is_empty() { Positions::default() } else { tagged::decode(&manifest.scans)? };
            let manifest = self.usable(Arc::unwrap_or_clone(manifest), &theirs.made_by);
            self.state.adopt(&manifest, kept, &had);
            made_by.extend(theirs.made_by);
            for (flow, place) in theirs.by_flow {
                places.entry(flow).or_default().push(distinct.len() + place);
            }
            let had = Arc::<[_]>::from_iter(had);
            let mut counts = theirs.rows_scanned.into_iter();
            for ranges in theirs.distinct {
                let counts = counts.next().unwrap_or_default();
                distinct.push((ScanPositions::from_stored(Arc::clone(&had), ranges.into_owned(), counts), kept));
            }
        }

        for (view, error) in self.state.read_wal().await? {
            self.create_arrangements(view);
            self.lost_views.insert(view, error);
        }

        // Flows that shared their positions at each of the last owners go on sharing them.
        let mut united = BTreeMap::new();
        let unite = |places: &Vec<usize>| {
            let theirs = places.iter().map(|&it| &distinct[it]);
            let ours = theirs.flat_map(|(all, kept)| all.counted().filter(|(partition, _)| kept.contains(partition)));
            ScanPositions::new(BTreeMap::from_iter(ours))
        };
        for (id, view) in &mut self.views {
            view.made_by = made_by.remove(id).unwrap_or(view.made_by);
            if view.made_by != view.graph.fingerprint {
                continue;
            }
            if let Some(overrun) = commit.trailing.cause(*id) {
                view.trail(overrun, &self.state, commit.epoch, &ScanPositions::default());
            }
            let Some(build) = &mut view.build else { continue };
            for (index, flow) in view.graph.flows.iter().enumerate().filter(|(_, flow)| flow.stage <= build.stage) {
                let places = places.remove(&(*id, index)).unwrap_or_default();
                let progress = united.entry(places).or_insert_with_key(unite).clone();
                assert!(
                    progress.partitions() == self.partitions,
                    "a partition was committed without its scan position"
                );
                build.backfills.insert(index, Backfill::resume(&self.state.trace(flow.inputs[0]), progress));
            }
        }
        self.keep_backlogs(commit.epoch);
        Ok(())
    }
}
