//! What a worker measures for the leader to decide whether a view is to be built again, in a
//! [shadow](seamline_core::catalog::Shadow): the changes that wait for it.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::{BuildProgress, RelationId};
use seamline_store::{State, Trace};

use super::Dataflow;
use super::view::View;
use crate::Tuning;
use crate::backfill::Lags;
use crate::graph::{ERRORS, rows_of};

impl Dataflow {
    /// Stops the catching up of each trailing view that waits for its shadow. One whose backlog here has just become large
    /// enough for a shadow stops for this epoch, until the leader has heard of that.
    pub(super) fn note_backlogs(&mut self) {
        let superseded = BTreeSet::from_iter(self.catalog.superseded());
        for (id, view) in self.views.iter_mut().filter(|(_, view)| view.overrun().is_some()) {
            let backlog = backlog(view, &self.state, &self.scheduler.lags, &self.host.tuning);
            let build = view.build.as_mut().expect("it trails");
            let [was_large, is_large] = [std::mem::replace(&mut build.backlog, backlog), backlog]
                .map(|(waiting_rows, input_rows)| BuildProgress::is_cheaper_anew(waiting_rows, input_rows));
            build.is_held = superseded.contains(id) || is_large && !was_large;
            if superseded.contains(id) {
                build.abandon_steps();
            }
        }
    }

    /// See [`seamline_core::EpochReport::failing`].
    pub(super) fn failing(&self) -> Vec<RelationId> {
        if self.catalog.shadows().next().is_some() { self.state.with_runs_in(ERRORS) } else { Vec::new() }
    }
}

/// See [`BuildProgress::waiting_rows`] and [`BuildProgress::input_rows`].
fn backlog(view: &View, state: &State, lags: &Lags, tuning: &Tuning) -> (u64, u64) {
    let mut waiting = BTreeMap::new();
    for (flow, backfill) in view.backfills() {
        let mut partitions_at = BTreeMap::<_, u64>::new();
        backfill.ahead().iter().for_each(|(_, progress)| *partitions_at.entry(progress.epoch()).or_default() += 1);
        for &input in flow.inputs.iter().filter(|&&input| input != rows_of(RelationId::CLOCK)) {
            let parts = partitions_at.iter().map(|(&at, count)| state.changes_since(input, at).stored_rows() * count);
            let rows = parts.sum::<u64>() / backfill.ahead().partitions().len().max(1) as u64;
            waiting.entry(input).and_modify(|most: &mut u64| *most = rows.max(*most)).or_insert(rows);
        }
    }
    let waiting_rows = waiting.values().sum();
    // A few changes are quicker to take than a shadow is to start, unless they have proved otherwise.
    let counts = waiting_rows > tuning.batch_rows as u64 || !view.has_seen(state, lags.ripe());
    (if counts { waiting_rows } else { 0 }, waiting.keys().map(|&input| live_rows(&state.trace(input))).sum())
}

/// About how many distinct rows a trace has.
pub(super) fn live_rows(trace: &Trace) -> u64 {
    trace.net_rows().min(trace.stored_rows())
}
