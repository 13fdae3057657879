//! A view's way from `Queued` through its stages to `Ready`, or to `Failed`; and back into the epochs if it trails.
//!
//! Each step follows from the catalog and from one epoch's reports, and workers repeat their reports every epoch. So
//! a recovery has nothing to rebuild: forgetting what is remembered here could only delay a refusal.

mod eta;
pub(crate) mod queue;
mod space;
pub(crate) mod stage_ends;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::catalog::{Cause, Definition, View, ViewState};
use seamline_core::cluster::ViewStatus;
use seamline_core::{Catalog, Error, Overrun, RelationId, SqlState, Trailing};

use self::eta::Eta;
use self::space::FreeSpace;
use crate::catalog::indexes;
use crate::load::admission::{Admission, Entrant};
use crate::load::headway::Headway;
use crate::load::owners::Owners;
use crate::load::waits::{self, Obstacle, Wait};
use crate::load::{DataEpoch, Load};
use crate::reports::{Progress, Reports};

/// How long after damage has failed a view it is built again. The pause doubles with each failure, up to the second figure.
const RETRY_PAUSES: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(300));

/// Deals with views whose work has met an error that would recur. Each fails, but a ready one that met damage is first
/// built anew, as a backfill needs none of its old state. Damage may lie in an index, so those that it shares are too.
/// All that read any of them go back to the queue, where they wait or fail in turn. So does a backfill whose damage
/// a new start leaves behind: it lies in the view's own state, in a seed, or in something that is built anew.
pub(crate) fn mend(catalog: &Catalog, stuck: &BTreeMap<RelationId, Error>) -> Vec<Definition> {
    fail_or_requeue(catalog, stuck, Vec::new())
}

/// [`mend`], which also builds the `outdated` views anew.
fn fail_or_requeue(
    catalog: &Catalog,
    stuck: &BTreeMap<RelationId, Error>,
    outdated: Vec<RelationId>,
) -> Vec<Definition> {
    let mut states = BTreeMap::new();
    let is_harmed =
        |id, view: &View| matches!(view.state, ViewState::Ready { .. }) && stuck.get(&id).is_some_and(Error::is_damage);
    let harmed = catalog.views().filter(|(id, view)| is_harmed(*id, view));
    let suspects: BTreeSet<_> = harmed.flat_map(|(_, view)| view.shared()).chain(outdated).collect();
    let views = catalog.in_dependency_order().into_iter().filter_map(|(id, relation)| Some((id, relation.view()?)));
    for (id, view) in views.filter(|(_, view)| !matches!(view.state, ViewState::Failed(_))) {
        let is_reached = view.upstream().iter().any(|upstream| states.contains_key(upstream))
            || view.shared().any(|index| stuck.contains_key(&index))
            || view.shared().chain([id]).any(|index| suspects.contains(&index));
        let may_pass = |error: &Error| error.is_damage() && (is_reached || !view.seeds.is_empty());
        match stuck.get(&id) {
            Some(error) if !is_harmed(id, view) && !may_pass(error) => {
                states.insert(id, ViewState::Failed(error.clone()))
            }
            None if !is_reached || view.state == ViewState::Queued => None,
            _ => states.insert(id, ViewState::Queued),
        };
    }
    states.into_iter().rev().map(|(id, state)| Definition::SetState(id, state)).collect()
}

/// Queues the views that were readable until a worker refused their work, once every member has more memory than the smallest
/// had then. A worker's limits follow its memory, so a small one fails no view for good.
fn retry_with_more_memory(catalog: &Catalog, least_memory_bytes: u64) -> impl Iterator<Item = Definition> {
    let may_fit = move |view: &View| view.refused_with_bytes.is_some_and(|bytes| bytes.get() < least_memory_bytes);
    catalog.views().filter(move |(_, view)| may_fit(view)).map(|(id, _)| Definition::SetState(id, ViewState::Queued))
}

/// The cluster's condition when all workers have run an epoch.
#[derive(Clone, Copy)]
pub(crate) struct Conditions {
    pub(crate) now: Duration,
    /// The time since the epoch before.
    pub(crate) elapsed: Duration,
    /// Whether the epoch was its generation's first.
    pub(crate) is_first: bool,
    /// Whether that generation has yet to clear its backlog.
    pub(crate) is_recovering: bool,
    /// Whether backfills are held up by a fault: they repeat what a recovery has undone, or a commit is late.
    pub(crate) is_disturbed: bool,
    /// The epoch, if it was a data epoch.
    pub(crate) data_epoch: Option<DataEpoch>,
    /// How long the last data epoch took.
    pub(crate) data_epoch_took: Duration,
    /// Whether views have to fit beside the load. They needn't without protection.
    pub(crate) keeps_reserve: bool,
    /// Whether that time counts against a view that waits. It doesn't while a commit is stuck, or without protection.
    pub(crate) counts: bool,
    /// The `--memory` of the smallest member.
    pub(crate) least_memory_bytes: u64,
}

/// What is to happen to views at the next barrier.
#[derive(Default)]
pub(crate) struct Steps {
    pub(crate) definitions: Vec<Definition>,
    /// See [`seamline_core::Barrier::rejoining`].
    pub(crate) rejoining: Vec<RelationId>,
    /// See [`seamline_core::Barrier::shed`].
    pub(crate) shed: Vec<RelationId>,
}

impl Steps {
    /// Has a view try the next epoch: by the `definitions` that make it ready, unless it is so already.
    fn enter(&mut self, view: RelationId, definitions: Option<Vec<Definition>>) {
        match definitions {
            Some(definitions) => self.definitions.extend(definitions),
            None => self.rejoining.push(view),
        }
    }
}

/// What is known of the views that are backfilling or trail.
#[derive(Default)]
pub(crate) struct Builds {
    builds: BTreeMap<RelationId, Build>,
    /// The views that damage has failed since they were last ready.
    retries: BTreeMap<RelationId, Retry>,
    free_space: FreeSpace,
    pub(crate) load: Load,
    pub(crate) admission: Admission,
    pub(crate) owners: Owners,
    /// The view without a rate limit whose scan has last moved on, and when.
    last_scan: Option<(RelationId, Duration)>,
}

/// When a view that damage has failed is next built.
struct Retry {
    /// When it was first seen to have failed, unless it is being tried now.
    failed_at: Option<Duration>,
    pause: Duration,
}

#[derive(Default)]
struct Build {
    stage: u32,
    rows_scanned: u64,
    rows_total: u64,
    /// Whether it was seen backfilling, and no commit has had it whole since.
    is_new: bool,
    /// Whether that backfill brings back a view that was readable before. It is never refused for waiting too long.
    is_rebuild: bool,
    eta: Eta,
    headway: Headway,
    wait: Wait,
    /// When its backfill started, if the cluster was overloaded then.
    started_in_overload: Option<Duration>,
}

impl Build {
    /// Takes all workers' reports of a view that is backfilling. Returns whether its scan has moved on.
    fn advance(&mut self, conditions: Conditions, view: &View, stage: u32, progress: &Progress) -> bool {
        let whole = &progress.whole;
        let has_moved = self.headway.note_scan(stage, whole.stage_rows.0);
        if has_moved || self.wait.obstacle.is_none() && view.rate_limit.is_some() {
            self.wait.restart();
        }
        self.rows_scanned = whole.rows_scanned;
        self.rows_total = whole.rows_total.max(self.rows_scanned);
        (self.stage, self.is_new) = (stage, true);
        self.eta.observe([conditions.elapsed, conditions.data_epoch_took], view.rate_limit, progress);
        has_moved
    }
}

impl Builds {
    /// Takes every worker's report of one epoch, at whose end these views are `trailing`. Moves on the views whose stage
    /// they have all finished, lets in those that have caught up, and fails those that never will.
    ///
    /// `begin_trial` is told who wants to enter on trial, and says whether the next epoch will be that.
    pub(crate) fn observe(
        &mut self,
        conditions: Conditions,
        catalog: &Catalog,
        trailing: &BTreeSet<RelationId>,
        reports: &Reports,
        begin_trial: impl FnOnce(&[Entrant]) -> bool,
    ) -> Steps {
        let store_free_bytes = reports.workers.iter().filter_map(|report| report.store_free_bytes).min();
        let stored_bytes = reports.builds.values().map(|progress| progress.whole.stored_bytes).sum();
        let store_free_bytes = store_free_bytes.map(|free| self.free_space.observe(conditions.now, free, stored_bytes));
        let mut steps = Steps { shed: self.measure_load(conditions, catalog, trailing, reports), ..Steps::default() };
        let times = (conditions.elapsed, conditions.data_epoch.map(|epoch| epoch.period));
        steps.shed.extend(self.owners.observe(times, reports, (catalog, trailing)));
        let (mut stuck, mut new_plans, mut entering) = (BTreeMap::new(), Vec::new(), Vec::new());
        let mut outdated = Vec::from_iter(reports.workers.iter().flat_map(|report| &report.damaged).copied());
        let outgrown = BTreeMap::from_iter(reports.workers.iter().flat_map(|it| &it.outgrown).map(|it| (it.view, it)));
        let (mut refusals, superseded) = (Vec::new(), BTreeSet::from_iter(catalog.superseded()));
        for (&id, progress @ Progress { whole, .. }) in &reports.builds {
            // The catalog is ahead of the reports: a view may be gone, at its next stage, or about to join.
            let Some(view) = catalog.get(id).and_then(|relation| relation.view()) else { continue };
            let (stage, is_ready) = match view.state {
                ViewState::Backfilling { stage } => (stage, false),
                ViewState::Ready { .. } if trailing.contains(&id) => (whole.stage, true),
                _ => continue,
            };
            // Nobody reads it yet, so it needs no shadow. A recursive view is thus ready only with the levels that its data needs.
            if !is_ready && let Some(&outgrown) = outgrown.get(&id) {
                outdated.push(id);
                new_plans.push(Definition::Outgrow(outgrown.clone()));
                continue;
            }
            let is_done = progress.part_count == reports.workers.len() && whole.stage == stage && whole.stage_done;
            let is_last = stage + 1 == whole.stages;
            let stays_out = |upstream| {
                trailing.contains(&upstream) && !steps.rejoining.contains(&upstream) || steps.shed.contains(&upstream)
            };
            let build = self.builds.entry(id).or_default();
            let hopeless = waits::hopeless(whole, store_free_bytes.filter(|_| !is_ready));
            let was_shed = whole.overrun == Some(Overrun::Overload);
            let awaits_upstream = is_last && view.upstream().into_iter().chain(view.shared()).any(stays_out);
            let is_behind = whole.is_behind;
            let is_paused = view.rate_limit == Some(0);
            let obstacle = match () {
                () if awaits_upstream => Some(Obstacle::Upstream),
                () if was_shed || !is_ready && !is_paused && self.load.is_full() => Some(Obstacle::NoRoom),
                () if whole.awaits_uploads => Some(Obstacle::Uploads),
                () if is_behind && conditions.is_disturbed => Some(Obstacle::Faults),
                () => is_behind.then_some(Obstacle::Behind),
            };
            build.wait.obstacle = obstacle;
            if !is_ready && build.advance(conditions, view, stage, progress) && view.rate_limit.is_none() {
                self.last_scan = Some((id, conditions.now));
            }
            build.is_rebuild |= view.is_being_repaired;
            let is_new = build.is_new && !build.is_rebuild;
            let waiting_rows = if is_done { 0 } else { whole.waiting_rows };
            // A view that fails its trials has caught up before each, and is none the nearer for it.
            if build.headway.note_backlog(conditions.elapsed, waiting_rows) && is_new && is_behind && !was_shed {
                build.wait.note_gain();
            }
            // Whether it can keep up shows only once the other backfills leave it time.
            let competes = |(other, at)| other != id && conditions.now < at + waits::COMPETES_FOR;
            // No backpressure spares it further bulk changes through a shared slot. That is an overload, and not its fault.
            let is_flooded = whole.overrun == Some(Overrun::BulkChange)
                && build.wait.is_flooded(waiting_rows)
                && catalog.with_all_upstream(id).into_iter().any(|table| catalog.shares_its_slot(table));
            let is_over_limit = self.owners.over_limit.contains(&id);
            let is_excused = match obstacle {
                _ if is_flooded && !is_new => true,
                _ if whole.overrun == Some(Overrun::OwnerLimit) || is_over_limit => true,
                // It fails with its upstream, if at all, and then comes back with it.
                _ if !is_new => build.is_rebuild || awaits_upstream || was_shed || self.load.is_full(),
                None => !is_ready,
                Some(Obstacle::Upstream | Obstacle::Uploads | Obstacle::Faults) => true,
                Some(Obstacle::NoRoom | Obstacle::Behind) => {
                    // A steady backlog shows that a view doesn't lack room, unless a trial has shown that it does.
                    is_behind && (self.last_scan.is_some_and(competes) || build.headway.holds_its_ground() && !was_shed)
                        || is_paused && self.load.is_full()
                        || conditions.is_recovering
                        || self.load.is_catching_up()
                }
            };
            match conditions.counts {
                true if is_new && self.load.is_clearing_an_outage() => build.wait.add_aftermath(conditions.elapsed),
                true => build.wait.add(conditions.elapsed, is_new, is_excused),
                false => {}
            }
            let hopeless = hopeless.filter(|_| !superseded.contains(&id));
            let needs_time = is_behind && !self.load.is_negligible(waiting_rows);
            // The room that such a shadow would wait for is what it is to make.
            let is_overloaded = self.load.overloaded_for().is_some();
            let is_relief = view.relieves().is_some_and(|of| trailing.contains(&of) || is_overloaded);
            let is_passing =
                conditions.is_recovering || self.load.is_clearing_an_outage() || self.load.is_catching_up();
            let finds_no_room = is_new && !view.has_had_capacity() && needs_time && !is_passing && !is_relief;
            let grace = self.load.grace_in_lasting_overload().filter(|_| finds_no_room && conditions.counts);
            let overload = build.started_in_overload.zip(grace).filter(|&(at, grace)| conditions.now >= at + grace);
            if let Some(error) =
                hopeless.or(overload.map(|_| waits::overloaded())).or(build.wait.refusal(is_new, !is_ready))
            {
                build.wait = Wait::default();
                let is_workers = error.state == SqlState::REFUSED && whole.hopeless.is_some();
                if is_workers && !is_new && catalog.get(id).is_some_and(|view| view.is_named()) {
                    refusals.push(Definition::NoteRefusal(id, conditions.least_memory_bytes));
                }
                stuck.insert(id, error.state.error(error.message + indexes::advice(view)));
            } else if build.wait.has_outlasted_its_backlog() {
                build.wait = Wait::default();
                outdated.push(id);
            } else if !is_done
                || is_behind
                || awaits_upstream
                || is_over_limit
                || is_ready && !build.wait.may_attempt(conditions.now)
            {
                continue;
            } else if !is_last {
                steps.definitions.push(Definition::SetState(id, ViewState::Backfilling { stage: stage + 1 }));
            } else {
                let ready = Definition::SetState(id, ViewState::Ready { rows_scanned: build.rows_scanned });
                let definitions =
                    (!is_ready).then(|| Vec::from_iter(indexes::measure(id, view, whole).into_iter().chain([ready])));
                let needs_room = is_new && !view.has_had_capacity();
                let is_judged = needs_room && !is_relief && conditions.keeps_reserve && !self.load.is_quiet();
                if is_judged && !self.admission.admit_at_once(&mut self.load, id, whole) {
                    entering.push((id, self.admission.entrant(id, is_ready), definitions));
                } else {
                    build.wait.attempt(conditions.now, !is_ready);
                    steps.enter(id, definitions);
                }
            }
        }
        if begin_trial(&Vec::from_iter(entering.iter().map(|(_, entrant, _)| *entrant))) {
            for (id, entrant, definitions) in entering {
                self.builds.entry(id).or_default().wait.attempt(conditions.now, true);
                self.admission.enter(id, entrant);
                steps.enter(id, definitions);
            }
        }
        steps.definitions.extend(self.retry(conditions.now, catalog));
        steps.definitions.extend(retry_with_more_memory(catalog, conditions.least_memory_bytes));
        if !stuck.is_empty() || !outdated.is_empty() {
            let mut after = catalog.clone();
            steps.definitions.iter().for_each(|definition| after.apply(definition));
            steps.definitions.extend(fail_or_requeue(&after, &stuck, outdated));
            steps.definitions.extend(refusals.into_iter().chain(new_plans));
        }
        steps
    }

    /// Tells the load of an epoch. Returns the new views that have failed their trial.
    fn measure_load(
        &mut self,
        conditions: Conditions,
        catalog: &Catalog,
        trailing: &BTreeSet<RelationId>,
        reports: &Reports,
    ) -> Vec<RelationId> {
        if conditions.is_first {
            self.admission.cancel_trial();
        }
        self.load.pass(conditions.elapsed);
        let Some(data_epoch) = conditions.data_epoch.filter(|_| conditions.keeps_reserve) else { return Vec::new() };
        // A view that has got through its trial is in no report, and may yet be shed.
        for view in self.admission.trial().views.difference(trailing) {
            self.builds.entry(*view).and_modify(|it| it.wait.add(conditions.elapsed, it.is_new, !it.is_new));
        }
        self.admission.judge(&mut self.load, data_epoch, reports, (catalog, trailing))
    }

    /// Queues the views that damage has failed, once their pause is over. An object that was missing may be back.
    /// The same goes for the refused shadow of an outgrown view, as the cluster may have capacity by then.
    fn retry(&mut self, now: Duration, catalog: &Catalog) -> Vec<Definition> {
        let mut due = Vec::new();
        let is_retried = |view: &View| {
            let is_for_outgrown = view.shadow.is_some_and(|shadow| shadow.cause == Cause::Outgrown);
            matches!(&view.state, ViewState::Failed(error) if error.is_damage() || is_for_outgrown)
        };
        for (id, _) in catalog.views().filter(|(_, view)| is_retried(view)) {
            let retry = self.retries.entry(id).or_insert(Retry { failed_at: None, pause: RETRY_PAUSES.0 });
            if now >= *retry.failed_at.get_or_insert(now) + retry.pause {
                *retry = Retry { failed_at: None, pause: (2 * retry.pause).min(RETRY_PAUSES.1) };
                due.push(Definition::SetState(id, ViewState::Queued));
            }
        }
        due
    }

    /// Whether a view was seen backfilling, and no commit has had it whole since.
    pub(crate) fn is_new(&self, view: RelationId) -> bool {
        self.builds.get(&view).is_some_and(|build| build.is_new)
    }

    /// Notes that a view's backfill starts from nothing.
    pub(crate) fn start_over(&mut self, now: Duration, view: RelationId) {
        let build = self.builds.entry(view).or_default();
        (build.headway, build.started_in_overload) = (Headway::default(), self.load.overloaded_for().map(|_| now));
    }

    /// Forgets the views that `catalog` doesn't have.
    pub(crate) fn retain(&mut self, catalog: &Catalog) {
        self.builds.retain(|id, _| catalog.get(*id).is_some());
        self.admission.retain(catalog);
        self.retries.retain(|id, _| catalog.get(*id).is_some_and(|view| !view.is_ready()));
    }

    /// Ends the wait of each view that a commit, with this `catalog`, has whole. Only that lets a reader through.
    pub(crate) fn committed(&mut self, catalog: &Catalog, trailing: &Trailing) {
        // A leader that has not seen a view fail its first trial must not take it for one that was readable.
        for id in trailing.views().filter(|&id| trailing.cause(id) == Some(Overrun::Overload)) {
            self.builds.entry(id).or_default().is_new |= trailing.was_never_whole(id);
        }
        for (&id, build) in &mut self.builds {
            if catalog.get(id).is_some_and(|view| view.is_ready()) && trailing.cause(id).is_none() {
                (build.is_new, build.is_rebuild, build.wait) = (false, false, Wait::default());
            }
        }
    }

    /// The views of the `present` catalog. One is shown as ready only if it is in the `committed` one, and not from before a rebuild.
    /// `governed_by` is what holds all backfills back, if anything does.
    pub(crate) fn status(&self, present: &Catalog, committed: &Catalog, governed_by: Option<&str>) -> Vec<ViewStatus> {
        let is_unlimited =
            |view: &View| view.rate_limit.is_none() && matches!(view.state, ViewState::Backfilling { .. });
        let are_threads_shared = present.views().filter(|(_, view)| is_unlimited(view)).count() > 1;
        let status = |id, name: &String, view: &View| {
            let build = self.builds.get(&id);
            let (rows_scanned, rows_total) = match view.state {
                ViewState::Ready { rows_scanned } => (rows_scanned, rows_scanned),
                _ => build.map_or((0, 0), |build| (build.rows_scanned, build.rows_total)),
            };
            let state = match &view.state {
                ViewState::Ready { .. }
                    if !committed.get(id).is_some_and(|view| view.is_ready() && !view.is_replacement())
                        || build.is_some_and(|build| build.is_new && build.is_rebuild) =>
                {
                    ViewState::Backfilling { stage: build.map_or(0, |build| build.stage) }
                }
                state => state.clone(),
            };
            let (throttled_by, eta_seconds) = match (&view.state, view.rate_limit) {
                (ViewState::Queued, _) => (Some("upstream"), None),
                (ViewState::Ready { .. }, _) if self.load.holds_back_writers_of(id, present) => {
                    (Some("overload"), None)
                }
                (ViewState::Ready { .. } | ViewState::Failed(_), _) => (None, None),
                (ViewState::Backfilling { .. }, Some(0)) => (Some("paused"), None),
                (ViewState::Backfilling { .. }, limit) => {
                    let wait = build.map(|build| &build.wait);
                    let obstacle =
                        wait.and_then(|it| if limit.is_some() { it.lasting_obstacle() } else { it.obstacle });
                    (
                        obstacle.map(Obstacle::name).or(limit.map(|_| "rate limit")).or(governed_by),
                        build.filter(|_| limit.is_some() || !are_threads_shared).and_then(|build| build.eta.seconds()),
                    )
                }
            };
            let (name, throttled_by) = (name.clone(), throttled_by.map(String::from));
            ViewStatus {
                id,
                name,
                state,
                rows_scanned,
                rows_total,
                eta_seconds,
                throttled_by,
                is_trailing: false,
                staleness: None,
            }
        };
        present
            .iter()
            .filter(|(_, relation)| relation.is_named())
            .filter_map(|(id, relation)| Some(status(id, &relation.name, relation.view()?)))
            .collect()
    }
}
