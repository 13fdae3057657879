//! How long a new view may take in a data epoch, by what its build has taken. The leader admits it without a trial if that fits.
//!
//! A flow's scan has met the latest changes' rows among all others. So a flow that treats each row by itself takes no longer for those
//! changes than for its scan, unless they outnumber the rows. Any other flow may, at worst, retract all its output and compute it
//! again: one change to the small side of a broadcast join can do that, or one to a window's only partition. That is two scans.
//!
//! Those bounds fit only for a short build. A longer one has had to catch up on real changes, and the flows that read tables are
//! judged by that instead. For example:
//!
//! ```text
//!   [bids] --filter, sum--> [totals] --Reduce--> [rows]
//!           scanned in 4 s           scanned in 0.1 s
//!           caught up in 0.05 s                               0.05 s × 2 + 0.1 s × 2 = 0.3 s
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use seamline_core::{Barrier, EPOCH_DEADLINE, RelationId};
use seamline_store::ArrangementId;

use super::Dataflow;
use super::view::View;
use crate::backfill::StepTimes;
use crate::graph::rows_of;
use crate::host::quota::Demand;
use crate::operator::Operator;
use crate::write::ByTable;

/// The time whose changes one data epoch may have to take.
const PERIOD: Duration = EPOCH_DEADLINE;
/// How many times as long as its catch-ups a flow is taken to need. They are a small sample.
const MARGIN: f64 = 2.0;
/// The seconds that a change costs a flow beyond a scanned row: for its lookup, and for flushing and merging what it yields.
const SECONDS_PER_CHANGE: f64 = 1e-6;

/// The changes that this worker's partitions of the tables have had over the last [`PERIOD`] of data epochs.
#[derive(Default)]
pub(super) struct RecentChanges {
    /// Each epoch that has written to any, by the barriers' clock. A table that changed only on other workers has a count of 0.
    epochs: VecDeque<(Duration, BTreeMap<RelationId, u64>)>,
    /// When the generation's first data epoch was, and its last.
    span: Option<(Duration, Duration)>,
}

impl RecentChanges {
    /// The counts for [`Self::note`], from all workers' `demands` and the `changes` here.
    pub fn count(demands: &[Demand], changes: &ByTable) -> BTreeMap<RelationId, u64> {
        let written = demands.iter().filter(|demand| demand.rows > 0).map(|demand| (demand.table, 0));
        written.chain(changes.iter().map(|(&table, it)| (table, it.rows())).filter(|(_, rows)| *rows > 0)).collect()
    }

    pub fn note(&mut self, barrier: &Barrier, now: Duration, counts: BTreeMap<RelationId, u64>) {
        self.epochs.extend((!counts.is_empty()).then_some((now, counts)));
        if barrier.data_epoch {
            self.span = Some((self.span.map_or(now, |(first, _)| first), now));
            self.epochs.retain(|(at, _)| *at + PERIOD > now);
        }
    }

    /// Whether the generation has had data epochs for a whole [`PERIOD`].
    fn is_complete(&self) -> bool {
        self.span.is_some_and(|(first, last)| last >= first + PERIOD)
    }

    /// Those of one table, unless no worker has had any.
    fn of(&self, table: RelationId) -> Option<u64> {
        self.epochs.iter().filter_map(|(_, counts)| counts.get(&table).copied()).reduce(|a, b| a + b)
    }
}

/// What a [`PERIOD`] does to an arrangement that changes at all.
#[derive(Clone, Copy, Default)]
struct Churn {
    /// The changes to the tables that it comes from.
    changes: f64,
    /// Its own changes, as a multiple of its rows.
    turnover: f64,
    /// Whether it is the output of a flow, so that `changes` may be far from its own.
    is_derived: bool,
}

impl Churn {
    /// That of a flow's output, all of whose rows may be replaced.
    const REPLACED: Self = Self { changes: 0.0, turnover: 2.0, is_derived: true };

    fn and(self, other: Self) -> Self {
        let (changes, turnover) = (self.changes + other.changes, self.turnover.max(other.turnover));
        Self { changes, turnover, is_derived: self.is_derived || other.is_derived }
    }
}

impl Dataflow {
    /// See [`seamline_core::BuildProgress::upkeep`].
    pub(super) fn upkeep(&self, id: RelationId, view: &View) -> Option<Duration> {
        if !view.is_built() || !self.recent_changes.is_complete() {
            return None;
        }
        let (mut own, mut seconds) = (BTreeMap::<ArrangementId, Churn>::new(), 0.0);
        for (flow, backfill) in view.backfills() {
            let churn_of = |(place, &input): (usize, &ArrangementId)| match input.relation == id {
                true => own.get(&input).copied(),
                false => self.churn(input.relation, if place == 0 { backfill.rows_scanned() } else { u64::MAX }),
            };
            let [replicated, partitioned] = [true, false].map(|is_replicated| {
                let is_alike =
                    |it: &(_, &ArrangementId)| self.state.trace(*it.1).layout().is_replicated() == is_replicated;
                flow.inputs.iter().enumerate().filter(is_alike).filter_map(churn_of).reduce(Churn::and)
            });
            if replicated.or(partitioned).is_none() {
                continue;
            }
            let (input, rescans) = (partitioned.unwrap_or_default(), replicated.is_some());
            let is_row_by_row = !rescans && matches!(flow.operator, Operator::Pass(_) | Operator::Pipeline(_));
            let scans = input.turnover.max(if is_row_by_row { 1.0 } else { Churn::REPLACED.turnover });
            seconds += flow_seconds(backfill.times?, (input, rescans), scans, self.host.threads as f64);
            let output = Churn { turnover: scans, is_derived: true, ..input };
            for sink in &flow.sinks {
                own.entry(sink.target.id).and_modify(|it| *it = it.and(output)).or_insert(output);
            }
        }
        Duration::try_from_secs_f64(seconds).ok()
    }

    /// See [`seamline_core::BuildProgress::has_passed_nothing`]. Only flows that read changing tables row by row count.
    pub(super) fn has_passed_nothing(&self, id: RelationId, view: &View) -> bool {
        let work = self.host.spending.of_flows(id);
        view.backfills().any(|(flow, backfill)| {
            matches!(flow.operator, Operator::Pass(_) | Operator::Pipeline(_))
                && backfill.rows_scanned() > 0
                && work.get(&flow.number).is_some_and(|it| it.backfill.bytes == 0)
                && flow.inputs[0].relation != id
                && self.churn(flow.inputs[0].relation, u64::MAX).is_some()
        })
    }

    /// That of another `relation`, of which a flow has met `max_rows` at most. Without any, its turnover is infinite.
    fn churn(&self, relation: RelationId, max_rows: u64) -> Option<Churn> {
        // The rows of a view say nothing of those of its tables.
        let is_view = self.catalog.get(relation).is_some_and(|it| it.view().is_some() && it.index().is_none());
        let max_rows = if is_view { u64::MAX } else { max_rows };
        let of_one = |id: RelationId| match self.catalog.get(id).map(|it| (it.view(), it.index())) {
            Some((None, _)) => self.recent_changes.of(id).map(|changes| {
                let (changes, rows) = (changes as f64, self.state.trace(rows_of(id)).net_rows().min(max_rows));
                Churn { changes, turnover: if changes > 0.0 { changes / rows as f64 } else { 0.0 }, is_derived: false }
            }),
            Some((_, Some(_))) => None,
            _ => (id != RelationId::UNIT).then_some(Churn::REPLACED),
        };
        self.catalog.with_all_upstream(relation).into_iter().filter_map(of_one).reduce(Churn::and)
    }
}

/// How long a flow may take in a data epoch, on so many `threads`. Its partitioned inputs have the churn `input`, it `rescans` if a
/// replicated one changes, and it takes so many `scans` at most. That may be infinitely many, and the result is then not finite.
fn flow_seconds(times: StepTimes, (input, rescans): (Churn, bool), scans: f64, threads: f64) -> f64 {
    // One large key is scanned by one thread, and updated by one.
    let mut seconds = scans * times.scans.div_f64(threads).max(times.longest_scan).as_secs_f64();
    let sample = if rescans { times.rescans } else { times.catch_ups };
    if sample.share > 0.0 && seconds.is_finite() {
        let once = sample.time.as_secs_f64() / sample.share / threads;
        if !input.is_derived && (sample.changes > 0.0 || input.changes == 0.0) {
            let growth = input.changes * sample.share / sample.changes.max(f64::MIN_POSITIVE);
            seconds = seconds.min(MARGIN * once * growth.max(1.0));
        }
        seconds = seconds.max(once);
    }
    seconds + input.changes * SECONDS_PER_CHANGE / threads
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_catch_up_on_a_tables_changes_brings_a_flow_below_the_time_of_its_scan() {
        let mut times = StepTimes::default();
        (0..16).for_each(|_| times.add_scan(Duration::from_millis(500)));
        let table = Churn { changes: 20_000.0, turnover: 0.001, is_derived: false };
        let milliseconds = |times, input, rescans| (flow_seconds(times, (input, rescans), 1.0, 2.0) * 1e3).round();
        assert_eq!(milliseconds(times, table, false), 4010.0);

        // Half of the partitions, with half of a period's changes.
        (times.catch_ups.time, times.catch_ups.share, times.catch_ups.changes) =
            (Duration::from_millis(50), 0.5, 5_000.0);
        assert_eq!(milliseconds(times, table, false), 210.0);
        assert_eq!(milliseconds(times, table, true), 4010.0);
        assert_eq!(milliseconds(times, Churn { is_derived: true, ..table }, false), 4010.0);

        times.catch_ups.time = Duration::from_secs(5);
        assert_eq!(milliseconds(times, table, false), 5010.0);
        assert!(!flow_seconds(StepTimes::default(), (table, false), f64::INFINITY, 2.0).is_finite());
    }
}
