//! What one flow's steps have cost, from which its [upkeep](crate::runtime) is judged.

use std::time::Duration;

use seamline_store::Trace;

use super::step::{Leg, Step, Stepped};

/// The processor time of one flow's steps.
#[derive(Clone, Copy, Default)]
pub(crate) struct StepTimes {
    pub scans: Duration,
    pub longest_scan: Duration,
    /// The sum of its [`CatchUp`]s, and of just those that were rescans.
    pub catch_ups: Sample,
    pub rescans: Sample,
}

/// Some steps that have done what epochs will.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sample {
    pub time: Duration,
    /// The partitions that they took, as a multiple of the worker's.
    pub share: f64,
    /// About how many changes to partitioned inputs those had.
    pub changes: f64,
}

/// A step that only catches up, and on partitions that are wholly covered.
#[derive(Clone, Copy)]
pub(crate) struct CatchUp {
    /// How many partitions the worker has, and about how many changes to partitioned inputs wait in each of the step's.
    partitions: usize,
    changes_each: f64,
    /// Whether each of those has a change to a replicated input waiting too.
    is_rescan: bool,
}

impl CatchUp {
    pub fn of(step: &Step) -> Option<Self> {
        let is_covered = |leg: &Leg| leg.uncovered.iter().all(|(_, range)| range.is_empty());
        let rows = |leg: &Leg, is_replicated: bool| -> u64 {
            leg.backlogs.iter().filter(|it| it.layout().is_replicated() == is_replicated).map(Trace::stored_rows).sum()
        };
        (step.max_rows == 0 && step.legs.iter().all(is_covered)).then(|| Self {
            partitions: step.partitions,
            changes_each: step.legs.iter().map(|leg| rows(leg, false)).min().unwrap_or(0) as f64
                / step.partitions as f64,
            is_rescan: step.legs.iter().all(|leg| rows(leg, true) > 0),
        })
    }
}

impl StepTimes {
    pub fn add_scan(&mut self, time: Duration) {
        (self.scans, self.longest_scan) = (self.scans + time, self.longest_scan.max(time));
    }

    pub fn add_catch_up(&mut self, step: CatchUp, Stepped { time, reached, .. }: &Stepped) {
        for sample in [&mut self.catch_ups].into_iter().chain(step.is_rescan.then_some(&mut self.rescans)) {
            sample.time += *time;
            sample.share += reached.len() as f64 / step.partitions as f64;
            sample.changes += reached.len() as f64 * step.changes_each;
        }
    }
}
