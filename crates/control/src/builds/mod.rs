//! A view's way from `Queued` through its stages to `Ready`, or to `Failed`; and back into the epochs if it trails.
//!
//! Each step follows from the catalog and from one epoch's reports, and workers repeat their reports every epoch. So
//! a recovery has nothing to rebuild: forgetting what is remembered here could only delay a refusal.

pub mod governor;
pub mod load;

mod admission;
mod eta;
mod shedding;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::catalog::{Cause, Definition, View, ViewState};
use seamline_core::cluster::ViewStatus;
use seamline_core::{BuildProgress, Catalog, EpochReport, Error, Overrun, RelationId, Result, SqlState, Trailing};

use self::admission::{Admission, Obstacle};
use self::eta::Eta;
use self::governor::Stop;
use self::load::{DataEpoch, Load};
use self::shedding::Shedding;
use crate::catalog::{indexes, seeds};

/// How long after damage has failed a view it is built again. The pause doubles with each failure, up to the second figure.
const RETRY_PAUSES: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(300));

/// Starts the first queued view that has all it waits for. One at a time, as the next may share what it
/// builds. A queued view whose upstream has failed fails too, and is queued again when that does.
pub(crate) fn dequeue(catalog: &Catalog, trailing: &BTreeSet<RelationId>) -> Vec<Definition> {
    let next = |(id, view): (RelationId, &View)| {
        let failed =
            || view.plan.upstream().into_iter().filter_map(|id| catalog.get(id)).find(|it| it.failure().is_some());
        let state = match &view.state {
            ViewState::Queued => match failed() {
                Some(failed) => ViewState::Failed(
                    SqlState::NOT_READY.error(format!("it reads \"{}\", which has failed", failed.name)),
                ),
                None => return (!must_wait(catalog, trailing, view)).then(|| indexes::start(catalog, id, view)),
            },
            ViewState::Failed(error) if error.state == SqlState::NOT_READY && failed().is_none() => ViewState::Queued,
            _ => return None,
        };
        Some(vec![Definition::SetState(id, state)])
    };
    catalog.views().find_map(next).unwrap_or_default()
}

/// Whether a queued view waits for a relation or an index that it is to read.
fn must_wait(catalog: &Catalog, trailing: &BTreeSet<RelationId>, view: &View) -> bool {
    let is_missing = |id| trailing.contains(&id) || catalog.get(id).is_some_and(|upstream| !upstream.is_ready());
    view.plan.upstream().into_iter().any(is_missing)
        || view.plan.upstream().into_iter().chain(view.donors()).any(|id| seeds::is_seeded(catalog, id))
        || indexes::awaits(catalog, trailing, view)
}

/// Deals with views whose work has met an error that would recur. Each fails, but a ready one that met damage is first
/// built anew, as a backfill needs none of its old state. Damage may lie in an index, so those that it shares are too.
/// All that read any of them go back to the queue, where they wait or fail in turn.
pub(crate) fn mend(catalog: &Catalog, stuck: &BTreeMap<RelationId, Error>) -> Vec<Definition> {
    let mut states = BTreeMap::new();
    let is_harmed =
        |id, view: &View| matches!(view.state, ViewState::Ready { .. }) && stuck.get(&id).is_some_and(Error::is_damage);
    let harmed = catalog.views().filter(|(id, view)| is_harmed(*id, view));
    let suspects: BTreeSet<_> = harmed.flat_map(|(_, view)| view.shared()).chain(stuck.keys().copied()).collect();
    let views = catalog.in_dependency_order().into_iter().filter_map(|(id, relation)| Some((id, relation.view()?)));
    for (id, view) in views.filter(|(_, view)| !matches!(view.state, ViewState::Failed(_))) {
        let is_reached = view.plan.upstream().iter().any(|upstream| states.contains_key(upstream))
            || view.shared().chain([id]).any(|index| suspects.contains(&index));
        match stuck.get(&id) {
            Some(error) if !is_harmed(id, view) => states.insert(id, ViewState::Failed(error.clone())),
            None if !is_reached || view.state == ViewState::Queued => None,
            _ => states.insert(id, ViewState::Queued),
        };
    }
    states.into_iter().rev().map(|(id, state)| Definition::SetState(id, state)).collect()
}

/// Fails with the `refusal`, if there is one and a command's `definitions` create a view that has to be built.
pub(crate) fn turn_away(refusal: Option<&Error>, definitions: &[Definition]) -> Result<()> {
    let Some(refusal) = refusal else { return Ok(()) };
    definitions.iter().try_for_each(|definition| match definition {
        Definition::Create(_, relation) if relation.view().is_some() => Err(refusal.state.error(format!(
            "{} \"{}\" is refused: {}",
            relation.noun(),
            relation.name,
            refusal.message
        ))),
        _ => Ok(()),
    })
}

/// The view, if it is backfilling, and at which stage.
pub(crate) fn backfilling(catalog: &Catalog, id: RelationId) -> Option<(&View, u32)> {
    let view = catalog.get(id)?.view()?;
    if let ViewState::Backfilling { stage } = view.state { Some((view, stage)) } else { None }
}

/// The cluster's condition when all workers have run an epoch.
#[derive(Clone, Copy)]
pub(crate) struct Conditions {
    pub(crate) now: Duration,
    /// The time since the epoch before.
    pub(crate) elapsed: Duration,
    /// The time since the generation began.
    pub(crate) generation_age: Duration,
    /// The epoch, if it was a data epoch.
    pub(crate) data_epoch: Option<DataEpoch>,
    /// How long the last data epoch took.
    pub(crate) data_epoch_took: Duration,
    /// Why the governor has stopped the new views, if it has.
    pub(crate) stop: Option<Stop>,
    /// Whether views have to fit beside the load. They needn't without protection.
    pub(crate) keeps_reserve: bool,
    /// Whether that time counts against a view that waits. It doesn't while a commit is stuck, or without protection.
    pub(crate) counts: bool,
}

/// What is to happen to views at the next barrier.
#[derive(Default)]
pub(crate) struct Steps {
    pub(crate) definitions: Vec<Definition>,
    /// See [`seamline_core::Barrier::rejoining`].
    pub(crate) rejoining: Vec<RelationId>,
    /// See [`seamline_core::Barrier::shed`].
    pub(crate) shed: Vec<RelationId>,
    /// Whether a view waits only for changes to be measured on.
    pub(crate) wants_data_epoch: bool,
}

/// What is known of the views that are backfilling or trail.
#[derive(Default)]
pub(crate) struct Builds {
    builds: BTreeMap<RelationId, Build>,
    /// The views that damage has failed since they were last ready.
    retries: BTreeMap<RelationId, Retry>,
    load: Load,
    shedding: Shedding,
    /// Whether a view that was shed has yet to return.
    is_overloaded: bool,
    /// The view without a rate limit whose scan has last moved on, and when.
    last_scan: Option<(RelationId, Duration)>,
    /// Whether a view has waited for capacity in vain, and the cluster has been full ever since.
    has_refused: bool,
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
    /// The rows that its present stage has scanned.
    stage_rows: u64,
    /// Whether it was seen backfilling, and no commit has had it whole since.
    is_new: bool,
    /// Whether that backfill brings back a view that was readable before. It is never refused for waiting too long.
    is_rebuild: bool,
    eta: Eta,
    admission: Admission,
}

impl Build {
    /// Takes all workers' reports of a view that is backfilling. Returns whether its scan has moved on.
    fn advance(&mut self, conditions: Conditions, view: &View, stage: u32, parts: &[&BuildProgress]) -> bool {
        let sum = |of: fn(&BuildProgress) -> u64| parts.iter().map(|part| of(part)).sum::<u64>();
        let stage_rows = sum(|part| part.stage_rows.0);
        let has_moved = (stage, stage_rows) != (self.stage, self.stage_rows);
        if !self.is_new || has_moved || self.admission.obstacle.is_none() {
            self.admission.made_progress();
        }
        self.rows_scanned = sum(|part| part.rows_scanned);
        self.rows_total = sum(|part| part.rows_total).max(self.rows_scanned);
        (self.stage, self.stage_rows, self.is_new) = (stage, stage_rows, true);
        self.eta.observe([conditions.elapsed, conditions.data_epoch_took], view.rate_limit, parts);
        has_moved
    }
}

impl Builds {
    /// Takes every worker's report of one epoch, which `took` so long, and may have been a `data_epoch`.
    pub(crate) fn measure_load(&mut self, took: Duration, data_epoch: Option<DataEpoch>, reports: &[EpochReport]) {
        match data_epoch {
            Some(data_epoch) => self.load.observe_data_epoch(data_epoch, reports.iter().any(EpochReport::is_congested)),
            None if reports.iter().any(|report| report.row_count > 0) => self.load.observe_statements(took),
            None => {}
        }
        self.is_overloaded = shedding::is_overloaded(reports);
        self.has_refused &= self.is_full();
    }

    pub(crate) fn is_full(&self) -> bool {
        self.is_overloaded || self.load.is_full()
    }

    /// What keeps new views out while the cluster is full.
    fn lack_of_room(&self) -> Obstacle {
        match self.is_overloaded {
            true => Obstacle::Overload,
            false => Obstacle::NoCapacity { load: self.load.average(), maintenance: None },
        }
    }

    /// Why a new view is refused at once, if it is. It would only wait as the last one has.
    pub(crate) fn standing_refusal(&self) -> Option<Error> {
        self.has_refused.then(|| SqlState::REFUSED.error(self.lack_of_room().explain()))
    }

    /// Takes every worker's report of one epoch, at whose end these views are `trailing`. Moves on the views whose stage
    /// they have all finished, lets in those that have caught up, and fails those that never will.
    pub(crate) fn observe(
        &mut self,
        conditions: Conditions,
        catalog: &Catalog,
        trailing: &BTreeSet<RelationId>,
        reports: &[EpochReport],
    ) -> Steps {
        let mut by_view: BTreeMap<_, Vec<&BuildProgress>> = BTreeMap::new();
        for part in reports.iter().flat_map(|report| &report.builds) {
            by_view.entry(part.view).or_default().push(part);
        }
        let store_free_bytes = reports.iter().filter_map(|report| report.store_free_bytes).min();
        let (mut steps, mut stuck) = (Steps::default(), BTreeMap::new());
        if let Some(data_epoch) = conditions.data_epoch.filter(|_| conditions.keeps_reserve) {
            steps.shed = self.shedding.observe(data_epoch, reports, catalog, trailing);
        }
        let lack_of_room = self.lack_of_room();
        for (id, parts) in by_view {
            // The catalog is ahead of the reports: a view may be gone, at its next stage, or about to join.
            let Some(view) = catalog.get(id).and_then(|relation| relation.view()) else { continue };
            let (stage, is_ready) = match view.state {
                ViewState::Backfilling { stage } => (stage, false),
                ViewState::Ready { .. } if trailing.contains(&id) => (parts[0].stage, true),
                _ => continue,
            };
            let is_done = parts.len() == reports.len() && parts.iter().all(|it| it.stage == stage && it.stage_done);
            let is_last = stage + 1 == parts[0].stages;
            let stays_out = |upstream| trailing.contains(&upstream) && !steps.rejoining.contains(&upstream);
            let build = self.builds.entry(id).or_default();
            let hopeless = admission::hopeless(&parts, store_free_bytes.filter(|_| !is_ready));
            let is_new = !is_ready && !view.has_had_capacity();
            let (stop, load) = (conditions.stop.filter(|_| is_new), self.load.average());
            let would_enter = is_last && is_done && is_new && hopeless.is_none() && conditions.keeps_reserve;
            let was_shed = parts[0].overrun == Some(Overrun::Overload);
            let maintenance = build.admission.maintenance(conditions.generation_age, &parts);
            build.admission.obstacle = match stop {
                _ if is_last && view.plan.upstream().into_iter().chain(view.shared()).any(stays_out) => {
                    Some(Obstacle::Upstream)
                }
                Some(Stop::Full) => Some(lack_of_room),
                Some(Stop::Stale) => Some(Obstacle::Stale),
                None if was_shed => {
                    let returns = is_done && maintenance.is_some_and(|share| self.shedding.readmit(share));
                    (!returns).then_some(Obstacle::Overload)
                }
                None if parts.iter().any(|part| part.is_behind) => Some(Obstacle::Behind),
                None if !would_enter => None,
                None => match maintenance {
                    Some(share) => (!self.load.reserve(share)).then_some(Obstacle::NoCapacity { load, maintenance }),
                    None => Some(Obstacle::Unmeasured),
                },
            };
            steps.wants_data_epoch |= build.admission.obstacle == Some(Obstacle::Unmeasured);
            if !is_ready && build.advance(conditions, view, stage, &parts) && view.rate_limit.is_none() {
                self.last_scan = Some((id, conditions.now));
            }
            let competes = |(other, at)| other != id && conditions.now < at + admission::COMPETES_FOR;
            // A paused view needs no capacity yet, but must keep up with the live changes in the end.
            let mut elapsed = conditions.elapsed;
            if stop.is_some() && view.rate_limit == Some(0) {
                let is_behind = parts.iter().any(|part| part.is_behind);
                if is_behind { elapsed /= admission::EXCUSED_WAITS_LONGER } else { build.admission.made_progress() }
            } else if was_shed && !build.is_new
                || build.is_new
                    && build.admission.obstacle == Some(Obstacle::Behind)
                    && self.last_scan.is_some_and(competes)
            {
                // Whether it can keep up shows only once the older views or the other backfills leave it the idle time.
                elapsed /= admission::EXCUSED_WAITS_LONGER;
            }
            // A ready view fails with its upstream, if at all, and then comes back with it.
            let is_excused = is_ready && build.admission.obstacle == Some(Obstacle::Upstream);
            build.is_rebuild |= view.is_being_repaired;
            let counts = conditions.counts && !is_excused && !build.is_rebuild;
            let overdue = counts.then(|| build.admission.wait(elapsed, build.is_new)).flatten();
            self.has_refused |= overdue.is_some() && stop == Some(Stop::Full);
            if let Some(error) = hopeless.filter(|_| !catalog.superseded().any(|view| view == id)).or(overdue) {
                build.admission = Admission::default();
                stuck.insert(id, error.state.error(error.message + indexes::advice(view)));
            } else if !is_done || build.admission.obstacle.is_some() {
                continue;
            } else if is_ready {
                steps.rejoining.extend(build.admission.attempts(conditions.now).then_some(id));
            } else if is_last {
                steps.definitions.extend(indexes::measure(id, view, &parts));
                steps.definitions.push(Definition::SetState(id, ViewState::Ready { rows_scanned: build.rows_scanned }));
            } else {
                steps.definitions.push(Definition::SetState(id, ViewState::Backfilling { stage: stage + 1 }));
            }
        }
        steps.definitions.extend(self.retry(conditions.now, catalog));
        if !stuck.is_empty() {
            let mut after = catalog.clone();
            steps.definitions.iter().for_each(|definition| after.apply(definition));
            steps.definitions.extend(mend(&after, &stuck));
        }
        steps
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

    /// Forgets the views that `catalog` doesn't have.
    pub(crate) fn retain(&mut self, catalog: &Catalog) {
        self.builds.retain(|id, _| catalog.get(*id).is_some());
        self.retries.retain(|id, _| catalog.get(*id).is_some_and(|view| !view.is_ready()));
    }

    /// Ends the wait of each view that a commit, with this `catalog`, has whole. Only that lets a reader through.
    pub(crate) fn committed(&mut self, catalog: &Catalog, trailing: &Trailing) {
        for (&id, build) in &mut self.builds {
            if catalog.get(id).is_some_and(|view| view.is_ready()) && trailing.cause(id).is_none() {
                (build.is_new, build.is_rebuild) = (false, false);
                build.admission.made_progress();
            }
        }
    }

    /// The views of the `present` catalog. One is shown as ready only if it is in the `committed` one.
    /// `governed_by` is why the governor is holding all backfills back.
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
                    if !committed.get(id).is_some_and(|view| view.is_ready() && !view.is_replacement()) =>
                {
                    ViewState::Backfilling { stage: build.map_or(0, |build| build.stage) }
                }
                state => state.clone(),
            };
            let (throttled_by, eta_seconds) = match (&view.state, view.rate_limit) {
                (ViewState::Queued, _) => (Some("upstream"), None),
                (ViewState::Ready { .. } | ViewState::Failed(_), _) => (None, None),
                (ViewState::Backfilling { .. }, Some(0)) => (Some("paused"), None),
                (ViewState::Backfilling { .. }, limit) => {
                    let admission = build.map(|build| &build.admission);
                    let obstacle =
                        admission.and_then(|it| if limit.is_some() { it.lasting_obstacle() } else { it.obstacle });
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
