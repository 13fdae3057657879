//! How long a new view may take in a data epoch, by what its build has taken. The leader admits it without a trial if that fits.
//!
//! A flow that treats each row by itself takes as long for a change as it took to scan a row. Any other may, at worst, retract
//! all its output and compute it again: one change to the small side of a broadcast join can do that, or one to a window's only
//! partition. So it is taken to cost two scans in every data epoch; or two rescans, if the build has timed any. For example, with 1% of a table changed in each:
//!
//! ```text
//!   [bids] --filter, sum--> [totals] --Reduce--> [rows]
//!           scanned in 4 s           scanned in 0.1 s         4 s × 1% + 0.1 s × 2 = 0.24 s
//! ```
//!
//! New rows may cost more than stored ones, as when a filter passes only the latest. A long build shows that in its catch-ups.
//! After a short one, only the view's [budget](crate::host::budget) stands in the way.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use seamline_core::{Barrier, EPOCH_DEADLINE, RelationId};
use seamline_store::ArrangementId;

use super::Dataflow;
use super::view::View;
use crate::graph::rows_of;
use crate::host::quota::Demand;
use crate::operator::Operator;
use crate::write::ByTable;

/// The time whose changes one data epoch may have to take.
const PERIOD: Duration = EPOCH_DEADLINE;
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
    /// Its own changes, as a share of its rows.
    turnover: f64,
}

impl Churn {
    /// That of an arrangement all of whose rows may be replaced.
    const REPLACED: Self = Self { changes: 0.0, turnover: 2.0 };

    fn and(self, other: Self) -> Self {
        Self { changes: self.changes + other.changes, turnover: self.turnover.max(other.turnover) }
    }
}

impl Dataflow {
    /// See [`seamline_core::BuildProgress::upkeep`].
    pub(super) fn upkeep(&self, id: RelationId, view: &View) -> Option<Duration> {
        let build = view.build.as_ref().filter(|_| view.is_built() && self.recent_changes.is_complete())?;
        let (mut own, threads) = (BTreeMap::<ArrangementId, Churn>::new(), self.host.threads as f64);
        let (mut seconds, mut catch_up_time) = (0.0, Duration::ZERO);
        for (flow, backfill) in view.backfills() {
            let times = backfill.times?;
            catch_up_time += times.catch_ups;
            let churn_of = |(place, &input): (usize, &ArrangementId)| match input.relation == id {
                true => own.get(&input).copied(),
                false => self.churn(input.relation, if place == 0 { backfill.rows_scanned() } else { u64::MAX }),
            };
            let (replicated, partitioned): (Vec<_>, Vec<_>) = flow
                .inputs
                .iter()
                .enumerate()
                .partition(|(_, input)| self.state.trace(**input).layout().is_replicated());
            let [replicated, partitioned] =
                [replicated, partitioned].map(|inputs| inputs.into_iter().filter_map(churn_of).reduce(Churn::and));
            if replicated.or(partitioned).is_none() {
                continue;
            }
            let mut churn = partitioned.unwrap_or_default();
            if !matches!(flow.operator, Operator::Pass(_) | Operator::Pipeline(_)) {
                churn = churn.and(Churn::REPLACED);
            }
            // One large key is scanned by one thread, and updated by one.
            let scan = times.scans.div_f64(threads).max(times.longest_scan).as_secs_f64();
            seconds += scan * churn.turnover + churn.changes * SECONDS_PER_CHANGE / threads;
            if replicated.is_some() && churn.turnover < Churn::REPLACED.turnover {
                let (time, count) = times.rescans;
                let rescan =
                    (count > 0).then(|| time.as_secs_f64() / threads * self.partitions.len() as f64 / count as f64);
                seconds += rescan.map_or(scan, |it| it.min(scan)) * Churn::REPLACED.turnover;
                churn = churn.and(Churn::REPLACED);
            }
            for sink in &flow.sinks {
                own.entry(sink.target.id).and_modify(|it| *it = it.and(churn)).or_insert(churn);
            }
        }
        // On average, a row was covered for half of the build.
        let exposure = (self.scheduler.lags.now().saturating_sub(build.began_at?) / 2).max(PERIOD / 2);
        let measured = catch_up_time.as_secs_f64() / threads * PERIOD.div_duration_f64(exposure);
        Duration::try_from_secs_f64(seconds).ok().map(|bound| bound.max(Duration::from_secs_f64(measured)))
    }

    /// That of another `relation`, of which a flow has met `max_rows` at most. Without any, its turnover is infinite.
    fn churn(&self, relation: RelationId, max_rows: u64) -> Option<Churn> {
        // The rows of a view say nothing of those of its tables.
        let is_view = self.catalog.get(relation).is_some_and(|it| it.view().is_some() && it.index().is_none());
        let max_rows = if is_view { u64::MAX } else { max_rows };
        let of_one = |id: RelationId| match self.catalog.get(id).map(|it| (it.view(), it.index())) {
            Some((None, _)) => self.recent_changes.of(id).map(|changes| {
                let rows = self.state.trace(rows_of(id)).net_rows().min(max_rows);
                Churn {
                    changes: changes as f64,
                    turnover: if changes > 0 { changes as f64 / rows as f64 } else { 0.0 },
                }
            }),
            Some((_, Some(_))) => None,
            _ => (id != RelationId::UNIT).then_some(Churn::REPLACED),
        };
        self.catalog.with_all_upstream(relation).into_iter().filter_map(of_one).reduce(Churn::and)
    }
}
