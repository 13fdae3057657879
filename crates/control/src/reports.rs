//! All workers' reports of one epoch.
//!
//! Each worker reports on each view that is in the background, and that makes millions of parts in a large cluster. They are added up
//! as they arrive. So the step that takes the last report costs in proportion to the workers plus the views, and not to their product.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use seamline_core::{BuildProgress, EpochReport, RelationId, SqlState, WorkerIndex};

/// The reports that have come so far.
#[derive(Default)]
pub(crate) struct Tally {
    by_worker: BTreeMap<WorkerIndex, EpochReport>,
    sums: Reports,
}

/// The reports of an epoch that all have run.
#[derive(Default)]
pub(crate) struct Reports {
    /// Each worker's, without the lists that are added up below.
    pub(crate) workers: Vec<EpochReport>,
    /// See [`EpochReport::builds`].
    pub(crate) builds: BTreeMap<RelationId, Progress>,
    /// See [`EpochReport::view_times`] and [`EpochReport::upkeep_times`].
    pub(crate) view_times: BTreeMap<RelationId, Duration>,
    pub(crate) upkeep_times: BTreeMap<RelationId, Duration>,
}

/// What all workers report of one view that is backfilling or trails.
pub(crate) struct Progress {
    /// Their parts as one. Rows and bytes are summed, and the upkeep is the longest. It is done, or has passed nothing, if all say so. It
    /// is behind, awaits uploads or is hopeless if any does. Its stage and its overrun are those of the first worker.
    pub(crate) whole: BuildProgress,
    first_worker: WorkerIndex,
    /// How many workers have a part, and how many of those have yet to finish the stage.
    pub(crate) part_count: usize,
    pub(crate) unfinished_count: usize,
    /// The fraction of the stage that the slowest worker has scanned.
    pub(crate) least_scanned: f64,
    /// Whether any worker has refused its work.
    pub(crate) is_refused: bool,
}

impl Tally {
    pub(crate) fn has(&self, worker: WorkerIndex) -> bool {
        self.by_worker.contains_key(&worker)
    }

    /// Takes one worker's report. Returns them all, and begins anew, once it has `worker_count` of them.
    pub(crate) fn add(&mut self, worker: WorkerIndex, mut report: EpochReport, worker_count: usize) -> Option<Reports> {
        let Reports { builds, view_times, upkeep_times, .. } = &mut self.sums;
        for part in take(&mut report.builds) {
            builds.entry(part.view).or_insert_with(|| Progress::new(part.view)).add(worker, part);
        }
        for (sums, times) in [(view_times, &mut report.view_times), (upkeep_times, &mut report.upkeep_times)] {
            take(times).into_iter().for_each(|(view, time)| *sums.entry(view).or_default() += time);
        }
        self.by_worker.insert(worker, report);
        (self.by_worker.len() >= worker_count)
            .then(|| Reports { workers: take(&mut self.by_worker).into_values().collect(), ..take(&mut self.sums) })
    }
}

impl Progress {
    /// That of no worker.
    fn new(view: RelationId) -> Self {
        let upkeep = Some(Duration::ZERO);
        Self {
            whole: BuildProgress { view, stage_done: true, has_passed_nothing: true, upkeep, ..Default::default() },
            first_worker: WorkerIndex::MAX,
            part_count: 0,
            unfinished_count: 0,
            least_scanned: 1.0,
            is_refused: false,
        }
    }

    fn add(&mut self, worker: WorkerIndex, part: BuildProgress) {
        let BuildProgress { stage, stages, overrun, stage_rows: (scanned, all), .. } = part;
        let whole = &mut self.whole;
        whole.stage_done &= part.stage_done && (self.part_count == 0 || stage == whole.stage);
        if worker < self.first_worker {
            (self.first_worker, whole.stage, whole.stages, whole.overrun) = (worker, stage, stages, overrun);
        }
        self.part_count += 1;
        self.unfinished_count += usize::from(!part.stage_done);
        self.least_scanned = self.least_scanned.min(if all == 0 { 1.0 } else { scanned as f64 / all as f64 });
        self.is_refused |= part.hopeless.as_ref().is_some_and(|error| error.state == SqlState::REFUSED);

        whole.is_behind |= part.is_behind;
        whole.awaits_uploads |= part.awaits_uploads;
        whole.has_passed_nothing &= part.has_passed_nothing;
        whole.hopeless = whole.hopeless.take().or(part.hopeless);
        whole.upkeep = whole.upkeep.zip(part.upkeep).map(|(longest, upkeep)| longest.max(upkeep));
        whole.rows_scanned += part.rows_scanned;
        whole.rows_total += part.rows_total;
        whole.stage_rows = (whole.stage_rows.0 + scanned, whole.stage_rows.1 + all);
        whole.later_rows = whole.later_rows.saturating_add(part.later_rows);
        whole.stored_bytes += part.stored_bytes;
        whole.waiting_rows += part.waiting_rows;
        whole.input_rows += part.input_rows;
        whole.wanted_rows.resize(whole.wanted_rows.len().max(part.wanted_rows.len()), (0, 0));
        for (sum, rows) in whole.wanted_rows.iter_mut().zip(part.wanted_rows) {
            *sum = (sum.0 + rows.0, sum.1 + rows.1);
        }
    }
}
