//! Ends a backfill's stage with one barrier, whatever the number of workers.
//!
//! Between two barriers, each worker says which views' stages the next would end for it. The leader waits until all have said so of a
//! view. One barrier then both delivers that stage's output and starts the next stage. Until then, only timed barriers come.
//!
//! Nothing but speed rests on this. A later stage catches up on whatever an earlier one delivers late, and a view becomes ready only
//! on the reports of an epoch.

use std::collections::BTreeMap;

use seamline_core::catalog::{Definition, ViewState};
use seamline_core::{BuildProgress, RelationId};

use crate::reports::Reports;

/// What is known of the stages since the last barrier.
#[derive(Default)]
pub(crate) struct StageEnds {
    /// The stages that were unfinished after its epoch, once all workers have run that.
    unfinished: BTreeMap<RelationId, Stage>,
    /// For each view, how many workers have since come to the end of its stage.
    arrivals: BTreeMap<RelationId, usize>,
}

struct Stage {
    /// The one that follows it, if any.
    next: Option<u32>,
    /// How many workers must come to its end.
    awaited: usize,
}

impl StageEnds {
    /// Takes all `reports` of the last barrier's epoch.
    pub(crate) fn observe(&mut self, reports: &Reports) {
        for (&view, progress) in reports.builds.iter().filter(|(_, progress)| progress.unfinished_count > 0) {
            let BuildProgress { stage, stages, overrun, .. } = progress.whole;
            // The readers of a trailing view are waiting, and its flows feed each other only at barriers.
            let awaited = if overrun.is_some() { 1 } else { progress.unfinished_count };
            self.unfinished.insert(view, Stage { next: Some(stage + 1).filter(|&next| next < stages), awaited });
        }
    }

    /// Notes that one more worker has come to the end of these views' stages.
    pub(crate) fn arrive(&mut self, views: &[RelationId]) {
        views.iter().for_each(|&view| *self.arrivals.entry(view).or_default() += 1);
    }

    /// If a barrier would now end any stage: the definitions that start the stages after those.
    pub(crate) fn take_due(&mut self) -> Option<Vec<Definition>> {
        let is_due = |view: &_, count: &mut usize| self.unfinished.get(view).is_some_and(|it| *count >= it.awaited);
        let due = Vec::from_iter(self.arrivals.extract_if(.., is_due));
        let start = |(view, _): &(RelationId, _)| {
            Some(Definition::SetState(*view, ViewState::Backfilling { stage: self.unfinished.remove(view)?.next? }))
        };
        (!due.is_empty()).then(|| due.iter().filter_map(start).collect())
    }
}
