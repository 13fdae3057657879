//! A view's way from `Queued` through its stages to `Ready`, or to `Failed`.
//!
//! Each step follows from the catalog and from one epoch's reports, and workers repeat their reports every epoch. So
//! a recovery has nothing to rebuild: forgetting what is remembered here could only delay a refusal.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::catalog::{Definition, View, ViewState};
use seamline_core::cluster::ViewStatus;
use seamline_core::{BuildProgress, Catalog, EpochReport, RelationId};

use crate::admission::{self, Admission, Lap, Load};

/// Starts each queued view whose upstream is all ready, and fails each whose upstream has failed.
pub(crate) fn dequeue(catalog: &Catalog) -> Vec<Definition> {
    let next = |(id, view): (RelationId, &View)| {
        let upstream: Vec<_> = view.plan.upstream().into_iter().filter_map(|id| catalog.get(id)).collect();
        let has_failed = |view: &View| matches!(view.state, ViewState::Failed(_));
        let state = match upstream.iter().find(|upstream| upstream.view().is_some_and(has_failed)) {
            Some(failed) => ViewState::Failed(format!("it reads \"{}\", which has failed", failed.name)),
            None if upstream.iter().all(|upstream| upstream.is_ready()) => ViewState::Backfilling { stage: 0 },
            None => return None,
        };
        Some(Definition::SetState(id, state))
    };
    views(catalog).filter(|(_, view)| view.state == ViewState::Queued).filter_map(next).collect()
}

/// The view, if it is backfilling, and at which stage.
pub(crate) fn backfilling(catalog: &Catalog, id: RelationId) -> Option<(&View, u32)> {
    let view = catalog.get(id)?.view()?;
    if let ViewState::Backfilling { stage } = view.state { Some((view, stage)) } else { None }
}

fn views(catalog: &Catalog) -> impl Iterator<Item = (RelationId, &View)> {
    catalog.iter().filter_map(|(id, relation)| Some((id, relation.view()?)))
}

/// What is known of the views that are backfilling.
#[derive(Default)]
pub(crate) struct Builds {
    builds: BTreeMap<RelationId, Build>,
    admissions: BTreeMap<RelationId, Admission>,
    /// Those that have been cut off once.
    restarted: BTreeSet<RelationId>,
    load: Load,
}

struct Build {
    stage: u32,
    rows_scanned: u64,
    rows_total: u64,
    rows_per_second: f64,
    /// What the speed is measured from. A new rate limit starts that afresh.
    since: (Duration, u64),
    rate_limit: Option<u64>,
}

impl Builds {
    /// Takes every worker's report of one epoch. Moves on the views whose stage they have all finished, and fails those
    /// that are refused.
    pub(crate) fn observe(&mut self, lap: Lap, catalog: &Catalog, reports: &[EpochReport]) -> Vec<Definition> {
        let mut by_view: BTreeMap<_, Vec<&BuildProgress>> = BTreeMap::new();
        for part in reports.iter().flat_map(|report| &report.builds) {
            by_view.entry(part.view).or_default().push(part);
        }
        let store_free_bytes = reports.iter().filter_map(|report| report.store_free_bytes).min();
        self.load.observe(lap);
        let mut steps = Vec::new();
        // The catalog is ahead of the reports: a view may be gone, or at its next stage.
        for (id, reason) in reports[0].cut_off.iter().filter(|(id, _)| backfilling(catalog, *id).is_some()) {
            steps.push(Definition::SetState(*id, self.after_cut_off(*id, reason)));
        }
        for (id, parts) in by_view {
            let Some((view, stage)) = backfilling(catalog, id) else { continue };
            self.show(lap.now, id, view, stage, &parts);
            let admission = self.admissions.entry(id).or_insert_with(|| Admission::new(self.load));
            let refusal = admission::hopeless(&parts, store_free_bytes).or(admission.observe(lap, self.load, &parts));
            let is_done = parts.len() == reports.len() && parts.iter().all(|it| it.stage == stage && it.stage_done);
            let state = match refusal {
                Some(reason) => ViewState::Failed(reason),
                None if !is_done => continue,
                None if stage + 1 < parts[0].stages => ViewState::Backfilling { stage: stage + 1 },
                None if admission.admits(lap.now) => ViewState::Ready { rows_scanned: self.builds[&id].rows_scanned },
                None => continue,
            };
            steps.push(Definition::SetState(id, state));
        }
        steps
    }

    /// Once may be bad luck, such as an update of a whole table that it joins, so the view starts again.
    fn after_cut_off(&mut self, id: RelationId, reason: &str) -> ViewState {
        self.admissions.remove(&id);
        if self.restarted.insert(id) {
            return ViewState::Queued;
        }
        let advice = "Filter or aggregate before the join, or join on a more selective key";
        ViewState::Failed(format!("{reason}, which would hold up the other views. {advice}"))
    }

    fn show(&mut self, now: Duration, id: RelationId, view: &View, stage: u32, parts: &[&BuildProgress]) {
        let rows_scanned = parts.iter().map(|part| part.rows_scanned).sum();
        let rows_total = parts.iter().map(|part| part.rows_total).sum::<u64>().max(rows_scanned);
        let earlier =
            self.builds.get(&id).filter(|old| old.rate_limit == view.rate_limit && old.since.1 <= rows_scanned);
        let since = earlier.map_or((now, rows_scanned), |old| old.since);
        let rows_per_second = (rows_scanned - since.1) as f64 / (now - since.0).as_secs_f64().max(1e-3);
        let rate_limit = view.rate_limit;
        self.builds.insert(id, Build { stage, rows_scanned, rows_total, rows_per_second, since, rate_limit });
    }

    /// Forgets the views that `catalog` doesn't have.
    pub(crate) fn retain(&mut self, catalog: &Catalog) {
        self.builds.retain(|id, _| catalog.get(*id).is_some());
        self.admissions.retain(|id, _| backfilling(catalog, *id).is_some());
        self.restarted.retain(|id| catalog.get(*id).is_some());
    }

    /// The views of the `present` catalog. One is shown as ready only if it is in the `committed` one.
    pub(crate) fn status(&self, present: &Catalog, committed: &Catalog) -> Vec<ViewStatus> {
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
                    let measured = build.map(|build| build.rows_per_second).filter(|&speed| speed > 0.0);
                    let speed = measured.map(|speed| limit.map_or(speed, |limit| speed.min(limit as f64)));
                    (limit.map(|_| "rate limit"), speed.map(|speed| (rows_total - rows_scanned) as f64 / speed))
                }
            };
            let (name, throttled_by) = (name.clone(), throttled_by.map(String::from));
            ViewStatus { id, name, state, rows_scanned, rows_total, eta_seconds, throttled_by }
        };
        present.iter().filter_map(|(id, relation)| Some(status(id, &relation.name, relation.view()?))).collect()
    }
}
