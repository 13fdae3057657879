//! Puts an epoch's time down to the tables whose writes caused it, which gives the [quotas](crate::host::quota) for the next.
//!
//! Phases are timed by the wall clock, so that waits for the store, for peers and for a processor all count. The time of the
//! puts is shared out by rows. That of the flows goes to the views by their processor time, and from each to its tables by rows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::{Barrier, Catalog, Overrun, RelationId};

use crate::backfill::ENOUGH_TIME;
use crate::host::quota::{Demand, Quota, Quotas, Sample};
use crate::runtime::round::Stopped;
use crate::runtime::view::View;
use crate::{Host, Spending};

/// An epoch is *cold* if its [cold time](crate::host::cold_time) is over one part in this many. It then shows no costs.
const COLD_PART: u32 = 8;

pub(super) struct Pacing {
    pub quotas: Quotas,
    /// How long the flows of the last data epoch took, but for those that were stopped.
    pub usual_flows_time: Duration,
    /// For each ready view, the tables that it reads, however indirectly.
    sources: BTreeMap<RelationId, Vec<RelationId>>,
    /// The tables that are never backpressured, as that would hold back the others of their slot. Their readers trail alone.
    in_shared_slots: BTreeSet<RelationId>,
    spending: Spending,
    /// Each [limited view](Catalog::limited_views), with its total processor time as of the last report.
    reported: BTreeMap<RelationId, Duration>,
}

/// What an epoch took in, and what that took.
pub(super) struct Timed<'a> {
    /// Those of all workers.
    pub demands: &'a [Demand],
    pub puts_took: Duration,
    pub flows_took: Duration,
    pub cold_time: Duration,
    /// The processor time of each view here.
    pub view_times: BTreeMap<RelationId, Duration>,
    pub stopped: &'a Stopped,
}

impl Timed<'_> {
    /// Each view's part of the time that the flows took, by its processor time.
    pub fn wall_times(&self) -> impl Iterator<Item = (RelationId, Duration)> {
        let all_views: Duration = self.view_times.values().sum();
        let busy = self.view_times.iter().filter(|(_, time)| !time.is_zero());
        busy.map(move |(&view, time)| (view, self.flows_took.mul_f64(time.div_duration_f64(all_views))))
    }
}

impl Pacing {
    pub fn new(host: &Host, workers: usize) -> Self {
        let quotas = Quotas::new(host.table_costs.clone(), workers, host.threads);
        let (usual_flows_time, sources, in_shared_slots, reported) = Default::default();
        Self { quotas, usual_flows_time, sources, in_shared_slots, spending: host.spending.clone(), reported }
    }

    /// Must be called whenever the catalog has changed.
    pub fn follow(&mut self, catalog: &Catalog) {
        let tables = catalog.with_shadows().filter(|(_, relation)| relation.view().is_none());
        let mut readers = BTreeMap::from_iter(tables.map(|(table, _)| (table, 0)));
        self.sources.clear();
        for (view, _) in catalog.with_shadows().filter(|(_, relation)| relation.view().is_some() && relation.is_ready())
        {
            let upstream = catalog.with_all_upstream(view).into_iter();
            let sources = Vec::from_iter(upstream.filter(|id| readers.contains_key(id)));
            sources.iter().for_each(|table| *readers.entry(*table).or_default() += 1);
            self.sources.insert(view, sources);
        }
        self.in_shared_slots = readers.keys().copied().filter(|&table| catalog.shares_its_slot(table)).collect();
        self.quotas.set_readers(readers);
        let reported = |view| self.reported.get(&view).copied().unwrap_or_else(|| self.spending.total(view));
        self.reported = catalog.limited_views().into_iter().map(|(view, ..)| (view, reported(view))).collect();
    }

    /// See [`seamline_core::EpochReport::upkeep_times`]. A view's `running_steps` are paid in advance, or the next ones would begin
    /// before the leader had heard of these. What they don't use pays for its later work.
    pub fn take_upkeep_times(&mut self, running_steps: impl Fn(RelationId) -> usize) -> Vec<(RelationId, Duration)> {
        let times = self.reported.iter_mut().map(|(&view, reported)| {
            let total = (self.spending.total(view) + ENOUGH_TIME * running_steps(view) as u32).max(*reported);
            (view, total - std::mem::replace(reported, total))
        });
        times.filter(|(_, time)| !time.is_zero()).collect()
    }

    pub fn quotas(&self) -> BTreeMap<RelationId, Quota> {
        self.quotas.by_table()
    }

    /// The views that read a table to which these demands make a [large write](Quotas::large_writes).
    pub fn bulk_readers(&self, demands: &[Demand]) -> BTreeSet<RelationId> {
        let bulk = self.quotas.large_writes(demands);
        let readers = self.sources.iter().filter(|(_, tables)| tables.iter().any(|table| bulk.contains(table)));
        readers.map(|(&view, _)| view).collect()
    }

    /// Learns from the epoch that has just run, and has left the `views` so.
    pub fn observe(&mut self, barrier: &Barrier, epoch: Timed, views: &BTreeMap<RelationId, View>) {
        let took = epoch.puts_took + epoch.flows_took;
        let is_cold = epoch.cold_time * COLD_PART > took;
        if barrier.data_epoch && !is_cold {
            let whole = epoch.wall_times().filter(|(view, _)| !epoch.stopped.contains_key(view));
            self.usual_flows_time = whole.map(|(_, time)| time).sum();
        }
        let samples = self.samples(&epoch);
        let sources = |view: &RelationId| self.sources.get(view).into_iter().flatten().copied();
        let costliest_source = |view| sources(view).filter_map(|table| Some((samples.get(&table)?.time, table))).max();
        let stopped = epoch.stopped.iter().filter(|(_, overrun)| **overrun == Overrun::BulkChange);
        let stopped = stopped.filter_map(|(view, _)| Some(costliest_source(view)?.1));
        let cut_short = self.quotas.cut_short(stopped, epoch.demands);
        let (mut absent, mut awaited) = (BTreeMap::new(), BTreeSet::new());
        // Room that was kept for any other trailing view would only make epochs small, and leave it no time to catch up.
        for (id, _) in views.iter().filter(|(_, view)| view.overrun() == Some(Overrun::BulkChange)) {
            sources(id).filter(|_| !epoch.stopped.contains_key(id)).for_each(|it| *absent.entry(it).or_insert(0) += 1);
            awaited.extend(sources(id).filter(|table| !self.in_shared_slots.contains(table)));
        }

        for (table, &sample) in samples.iter().filter(|(table, _)| !is_cold || cut_short.contains(table)) {
            self.quotas.observe(*table, sample, absent.get(table).copied().unwrap_or(0), cut_short.contains(table));
        }
        if !epoch.stopped.is_empty() {
            self.quotas.forget_samples();
        }
        if barrier.data_epoch || !epoch.demands.is_empty() {
            self.quotas.share_out(epoch.demands, took.saturating_sub(epoch.cold_time));
        }
        // Readers that trail already, as after a recovery, are not stopped again.
        for table in self.quotas.bulk_changes(epoch.demands).union(&cut_short).filter(|table| awaited.contains(table)) {
            self.quotas.backpressured.entry(*table).or_insert(samples[table].rows);
        }
        // Readers that the next bulk change detached again before a commit would never be read.
        if barrier.commit {
            self.quotas.backpressured.retain(|table, _| awaited.contains(table));
        }
    }

    /// One for each table that was written to.
    fn samples(&self, epoch: &Timed) -> BTreeMap<RelationId, Sample> {
        let mut samples = BTreeMap::new();
        let empty = Sample { rows: 0, time: Duration::ZERO, epoch_time: epoch.puts_took + epoch.flows_took };
        for &Demand { table, rows, .. } in epoch.demands.iter().filter(|demand| demand.rows > 0) {
            samples.entry(table).or_insert(empty).rows += rows;
        }
        let written = Vec::from_iter(samples.keys().copied());
        let mut charge = |tables: &[RelationId], time: Duration| {
            let rows: u64 = tables.iter().filter_map(|table| Some(samples.get(table)?.rows)).sum();
            for table in tables {
                samples.entry(*table).and_modify(|it| it.time += time.mul_f64(it.rows as f64 / rows as f64));
            }
        };
        charge(&written, epoch.puts_took);
        for (view, time) in epoch.wall_times() {
            charge(self.sources.get(&view).map_or(&[][..], Vec::as_slice), time);
        }
        samples
    }
}
