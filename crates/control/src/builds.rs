//! A view's way from `Queued` through its stages to `Ready`.
//!
//! Each step follows from the catalog and from one epoch's reports, and workers repeat their reports every epoch. So
//! a recovery has nothing to rebuild: what is remembered here is only for show.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::catalog::{Definition, View, ViewState};
use seamline_core::cluster::ViewStatus;
use seamline_core::{BuildProgress, Catalog, EpochReport, RelationId};

/// Starts each queued view whose upstream is all ready.
pub(crate) fn startable(catalog: &Catalog) -> Vec<Definition> {
    let is_ready = |id: &RelationId| catalog.get(*id).is_none_or(|upstream| upstream.is_ready());
    views(catalog)
        .filter(|(_, view)| view.state == ViewState::Queued && view.plan.upstream().iter().all(is_ready))
        .map(|(id, _)| Definition::SetState(id, ViewState::Backfilling { stage: 0 }))
        .collect()
}

fn views(catalog: &Catalog) -> impl Iterator<Item = (RelationId, &View)> {
    catalog.iter().filter_map(|(id, relation)| Some((id, relation.view()?)))
}

/// What is known of the views that are backfilling.
#[derive(Default)]
pub(crate) struct Builds(BTreeMap<RelationId, Build>);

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
    /// Takes every worker's report of one epoch, and moves on the views whose stage they have all finished.
    pub(crate) fn observe(&mut self, now: Duration, catalog: &Catalog, reports: &[EpochReport]) -> Vec<Definition> {
        let mut by_view: BTreeMap<_, Vec<&BuildProgress>> = BTreeMap::new();
        for part in reports.iter().flat_map(|report| &report.builds) {
            by_view.entry(part.view).or_default().push(part);
        }
        let mut steps = Vec::new();
        for (id, parts) in by_view {
            // The catalog is ahead of the reports: the view may be gone, or at its next stage.
            let Some(view) = catalog.get(id).and_then(|relation| relation.view()) else { continue };
            let ViewState::Backfilling { stage } = view.state else { continue };
            let rows_scanned = parts.iter().map(|part| part.rows_scanned).sum();
            let rows_total = parts.iter().map(|part| part.rows_total).sum::<u64>().max(rows_scanned);

            let earlier =
                self.0.get(&id).filter(|old| old.rate_limit == view.rate_limit && old.since.1 <= rows_scanned);
            let since = earlier.map_or((now, rows_scanned), |old| old.since);
            let rows_per_second = (rows_scanned - since.1) as f64 / (now - since.0).as_secs_f64().max(1e-3);
            let rate_limit = view.rate_limit;
            self.0.insert(id, Build { stage, rows_scanned, rows_total, rows_per_second, since, rate_limit });

            if parts.len() == reports.len() && parts.iter().all(|part| part.stage == stage && part.stage_done) {
                let state = match stage + 1 {
                    stage if stage < parts[0].stages => ViewState::Backfilling { stage },
                    _ => ViewState::Ready { rows_scanned },
                };
                steps.push(Definition::SetState(id, state));
            }
        }
        steps
    }

    /// Forgets the views that `catalog` doesn't have.
    pub(crate) fn retain(&mut self, catalog: &Catalog) {
        self.0.retain(|id, _| catalog.get(*id).is_some());
    }

    /// The views of the `present` catalog. One is shown as ready only if it is in the `committed` one.
    pub(crate) fn status(&self, present: &Catalog, committed: &Catalog) -> Vec<ViewStatus> {
        let status = |id, name: &String, view: &View| {
            let build = self.0.get(&id);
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
