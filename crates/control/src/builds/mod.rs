//! A view's way from `Queued` through its stages to `Ready`, or to `Failed`.
//!
//! Each step follows from the catalog and from one epoch's reports, and workers repeat their reports every epoch. So
//! a recovery has nothing to rebuild: forgetting what is remembered here could only delay a refusal.

pub mod admission;
pub mod governor;
pub mod traffic;

mod fan_out;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::catalog::{Definition, View, ViewState};
use seamline_core::cluster::ViewStatus;
use seamline_core::{BuildProgress, Catalog, EpochReport, Error, RelationId, SqlState};

use self::admission::{Admission, EpochTiming, Load};
use crate::builds::fan_out::may_fan_out;
use crate::catalog::indexes;

/// How far back a backfill's speed is measured.
const RECENT: Duration = Duration::from_secs(5);

/// How long after damage has failed a view it is built again. The pause doubles with each failure, up to the second figure.
const RETRY_PAUSES: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(300));

/// Starts the first queued view that has all it waits for. One at a time, as the next may share what it
/// builds. A queued view whose upstream has failed fails too, and is queued again when that does.
pub(crate) fn dequeue(catalog: &Catalog) -> Vec<Definition> {
    let next = |(id, view): (RelationId, &View)| {
        let failed =
            || view.plan.upstream().into_iter().filter_map(|id| catalog.get(id)).find(|it| it.failure().is_some());
        let state = match &view.state {
            ViewState::Queued => match failed() {
                Some(failed) => ViewState::Failed(
                    SqlState::NOT_READY.error(format!("it reads \"{}\", which has failed", failed.name)),
                ),
                None => return (!must_wait(catalog, view)).then(|| indexes::start(catalog, id, view)),
            },
            ViewState::Failed(error) if error.state == SqlState::NOT_READY && failed().is_none() => ViewState::Queued,
            _ => return None,
        };
        Some(vec![Definition::SetState(id, state)])
    };
    catalog.views().find_map(next).unwrap_or_default()
}

/// Whether a queued view waits for a relation or an index that it is to read.
fn must_wait(catalog: &Catalog, view: &View) -> bool {
    let mut upstream = view.plan.upstream().into_iter().filter_map(|id| catalog.get(id));
    upstream.any(|upstream| !upstream.is_ready()) || indexes::awaits(catalog, view)
}

/// Sends ready views whose upkeep came to an impasse back to the queue, with all that are built on them. A backfill needs
/// none of a view's old state, and yields its rows a bounded part at a time; if it too comes to an impasse, the view fails.
/// Damage may lie in an index, so those that a damaged view shares go back too, with their other readers.
pub(crate) fn mend(catalog: &Catalog, stuck: &BTreeMap<RelationId, Error>) -> Vec<Definition> {
    let mut states = BTreeMap::new();
    let harmed = catalog.views().filter(|(id, _)| stuck.get(id).is_some_and(Error::is_damage));
    let suspects: BTreeSet<_> = harmed.flat_map(|(_, view)| view.shared()).chain(stuck.keys().copied()).collect();
    for (id, view) in catalog.views().filter(|(_, view)| !matches!(view.state, ViewState::Failed(_))) {
        let is_reached = view.plan.upstream().iter().any(|upstream| states.contains_key(upstream))
            || view.shared().chain([id]).any(|index| suspects.contains(&index));
        match (stuck.get(&id), &view.state) {
            (Some(error), ViewState::Backfilling { .. }) => states.insert(id, ViewState::Failed(error.clone())),
            (None, _) if !is_reached => None,
            _ => states.insert(id, ViewState::Queued),
        };
    }
    states.into_iter().rev().map(|(id, state)| Definition::SetState(id, state)).collect()
}

/// The view, if it is backfilling, and at which stage.
pub(crate) fn backfilling(catalog: &Catalog, id: RelationId) -> Option<(&View, u32)> {
    let view = catalog.get(id)?.view()?;
    if let ViewState::Backfilling { stage } = view.state { Some((view, stage)) } else { None }
}

/// What is known of the views that are backfilling.
#[derive(Default)]
pub(crate) struct Builds {
    builds: BTreeMap<RelationId, Build>,
    admissions: BTreeMap<RelationId, Admission>,
    load: Load,
    /// The views that damage has failed since they were last ready.
    retries: BTreeMap<RelationId, Retry>,
}

/// When a view that damage has failed is next built.
struct Retry {
    /// When it was first seen to have failed, unless it is being tried now.
    failed_at: Option<Duration>,
    pause: Duration,
}

struct Build {
    stage: u32,
    rows_scanned: u64,
    rows_total: u64,
    /// See [`BuildProgress::later_rows`].
    later_rows: (u64, u64),
    /// The rows of all stages that were scanned lately, and in how many seconds. A new rate limit starts them afresh.
    recent: (f64, f64),
    rate_limit: Option<u64>,
}

impl Build {
    /// A rate limit doesn't hold later stages back, so beside a limited scan they take next to no time.
    fn eta_seconds(&self, rate_limit: Option<u64>) -> Option<f64> {
        let speed = Some(self.recent.0 / self.recent.1).filter(|&speed| speed > 0.0)?;
        let upstream = (self.rows_total - self.rows_scanned) as f64;
        Some(match rate_limit {
            Some(limit) if upstream > 0.0 => upstream / speed.min(limit as f64),
            _ => (upstream + self.later_rows.1.saturating_sub(self.later_rows.0) as f64) / speed,
        })
    }
}

impl Builds {
    /// Takes every worker's report of one epoch. Moves on the views whose stage they have all finished, and fails those
    /// that are refused.
    pub(crate) fn observe(
        &mut self,
        timing: EpochTiming,
        catalog: &Catalog,
        reports: &[EpochReport],
        may_refuse: bool,
    ) -> Vec<Definition> {
        let mut by_view: BTreeMap<_, Vec<&BuildProgress>> = BTreeMap::new();
        for part in reports.iter().flat_map(|report| &report.builds) {
            by_view.entry(part.view).or_default().push(part);
        }
        let store_free_bytes = reports.iter().filter_map(|report| report.store_free_bytes).min();
        self.load.observe(timing, reports);
        let mut steps = self.retry(timing.now, catalog);
        // The catalog is ahead of the reports: a view may be gone, or at its next stage.
        for (id, parts) in by_view {
            let Some((view, stage)) = backfilling(catalog, id) else { continue };
            self.show(timing, id, view, stage, &parts);
            let is_done = parts.len() == reports.len() && parts.iter().all(|it| it.stage == stage && it.stage_done);
            let admission =
                self.admissions.entry(id).or_insert_with(|| Admission::new(may_fan_out(&view.plan, catalog)));
            let is_last = stage + 1 == parts[0].stages;
            let refusal = admission::hopeless(&parts, store_free_bytes).or_else(|| {
                let reason = may_refuse.then(|| admission.observe(timing, self.load, &parts, is_done && is_last))??;
                Some(SqlState::REFUSED.error(reason))
            });
            let state = match refusal {
                Some(error) => ViewState::Failed(error.state.error(error.message + indexes::advice(view))),
                None if !is_done => continue,
                None if !is_last => ViewState::Backfilling { stage: stage + 1 },
                None if admission.admits(timing.now, &mut self.load) => {
                    steps.extend(indexes::measure(id, view, &parts));
                    ViewState::Ready { rows_scanned: self.builds[&id].rows_scanned }
                }
                None => continue,
            };
            steps.push(Definition::SetState(id, state));
        }
        steps
    }

    /// Queues the views that damage has failed, once their pause is over. An object that was missing may be back.
    fn retry(&mut self, now: Duration, catalog: &Catalog) -> Vec<Definition> {
        let mut due = Vec::new();
        for (id, _) in
            catalog.views().filter(|(_, it)| matches!(&it.state, ViewState::Failed(error) if error.is_damage()))
        {
            let retry = self.retries.entry(id).or_insert(Retry { failed_at: None, pause: RETRY_PAUSES.0 });
            if now >= *retry.failed_at.get_or_insert(now) + retry.pause {
                *retry = Retry { failed_at: None, pause: (2 * retry.pause).min(RETRY_PAUSES.1) };
                due.push(Definition::SetState(id, ViewState::Queued));
            }
        }
        due
    }

    fn show(&mut self, timing: EpochTiming, id: RelationId, view: &View, stage: u32, parts: &[&BuildProgress]) {
        let sum = |of: fn(&BuildProgress) -> u64| parts.iter().map(|part| of(part)).sum::<u64>();
        let (rows_scanned, rate_limit) = (sum(|part| part.rows_scanned), view.rate_limit);
        let rows_total = sum(|part| part.rows_total).max(rows_scanned);
        let later_rows = (sum(|part| part.later_rows.0), sum(|part| part.later_rows.1));
        let earlier = self.builds.get(&id).filter(|old| old.rate_limit == rate_limit);
        let recent = earlier.map_or((0.0, 0.0), |old| {
            let rows = (rows_scanned + later_rows.0).saturating_sub(old.rows_scanned + old.later_rows.0);
            let kept = (-timing.elapsed.div_duration_f64(RECENT)).exp();
            (old.recent.0 * kept + rows as f64, old.recent.1 * kept + timing.elapsed.as_secs_f64())
        });
        self.builds.insert(id, Build { stage, rows_scanned, rows_total, later_rows, recent, rate_limit });
    }

    /// Forgets the views that `catalog` doesn't have.
    pub(crate) fn retain(&mut self, catalog: &Catalog) {
        self.builds.retain(|id, _| catalog.get(*id).is_some());
        self.retries.retain(|id, _| catalog.get(*id).is_some_and(|view| !view.is_ready()));
        self.admissions.retain(|id, _| backfilling(catalog, *id).is_some());
    }

    /// The views of the `present` catalog. One is shown as ready only if it is in the `committed` one.
    /// `governed_by` is why the governor is holding all backfills back.
    pub(crate) fn status(&self, present: &Catalog, committed: &Catalog, governed_by: Option<&str>) -> Vec<ViewStatus> {
        let status = |id, name: &String, view: &View| {
            let build = self.builds.get(&id);
            let (rows_scanned, rows_total) = match view.state {
                ViewState::Ready { rows_scanned } => (rows_scanned, rows_scanned),
                _ => build.map_or((0, 0), |build| (build.rows_scanned, build.rows_total)),
            };
            let state = match &view.state {
                ViewState::Ready { .. } if !committed.get(id).is_some_and(|view| view.is_ready()) => {
                    ViewState::Backfilling { stage: build.map_or(0, |build| build.stage) }
                }
                state => state.clone(),
            };
            let (throttled_by, eta_seconds) = match (&view.state, view.rate_limit) {
                (ViewState::Queued, _) => (Some("upstream"), None),
                (ViewState::Ready { .. } | ViewState::Failed(_), _) => (None, None),
                (ViewState::Backfilling { .. }, Some(0)) => (Some("paused"), None),
                (ViewState::Backfilling { .. }, limit) => {
                    let crowded = self.admissions.get(&id).filter(|it| it.is_crowded()).map(|_| "live load");
                    (
                        limit.map(|_| "rate limit").or(crowded).or(governed_by),
                        build.and_then(|build| build.eta_seconds(limit)),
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
