//! A view that is running on this worker, and how far it is built.
//!
//! A view is built stage by stage. While a stage's flows backfill, the flows after them are not attached, so what they
//! emit is only appended: no lookups, and no results that would later be retracted. The next stage then backfills from
//! those arrangements by the same rule.
//!
//! All that happens in the background. Once the last stage is done and has caught up, the view *joins* the epochs.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use seamline_core::catalog::Placement;
use seamline_core::{BuildProgress, Epoch, Error, Ownership, Partition, RelationId, Result};
use seamline_store::{ArrangementId, State, persevere};

use crate::Host;
use crate::backfill::step::Step;
use crate::backfill::{Backfill, Lags, RateLimiter};
use crate::exchange::Piece;
use crate::graph::{Flow, Graph, rows_of};
use crate::host::meter::Meter;
use crate::host::panics::contain;
use crate::host::run_on;
use crate::host::surplus::Surplus;

pub(crate) struct View {
    pub graph: Arc<Graph>,
    /// Until the view has joined the others in the epochs' rounds.
    pub build: Option<Build>,
}

pub(crate) struct Build {
    pub stage: u32,
    /// Those of the attached flows, by the flows' indices.
    pub backfills: BTreeMap<usize, Backfill>,
    pub limiter: RateLimiter,
    pub placement: Placement,
    /// What catching up has cost since the last report.
    pub upkeep: Arc<Meter>,
    /// Whether that report said that the stage is done.
    pub was_done: bool,
    /// Whether the catalog calls it ready.
    pub is_joining: bool,
    pub hopeless: Option<Error>,
}

impl Build {
    pub fn new(limiter: RateLimiter, placement: Placement) -> Self {
        let (backfills, upkeep) = Default::default();
        Self { stage: 0, backfills, limiter, placement, upkeep, was_done: false, is_joining: false, hopeless: None }
    }

    pub fn is_scanned(&self) -> bool {
        self.backfills.values().all(Backfill::is_scanned)
    }
}

impl Flow {
    /// The V that a partition needs, to have seen all changes through `epoch`.
    pub fn needed_epoch(&self, state: &State, epoch: Epoch) -> Epoch {
        self.inputs.iter().filter_map(|&input| state.last_change(input, epoch)).max().unwrap_or_default()
    }
}

impl View {
    /// The flows that are backfilling, with their backfills.
    pub fn backfills(&self) -> impl Iterator<Item = (&Arc<Flow>, &Backfill)> {
        self.build.iter().flat_map(|build| &build.backfills).map(|(flow, it)| (&self.graph.flows[*flow], it))
    }

    /// Attaches the flows of the present stage, at the end of `epoch`.
    pub fn attach(&mut self, state: &State, epoch: Epoch, partitions: &[Partition]) {
        let Some(build) = &mut self.build else { return };
        for (index, flow) in self.graph.flows.iter().enumerate().filter(|(_, flow)| flow.stage <= build.stage) {
            let attach = || Backfill::attach(&state.trace(flow.inputs[0]), epoch, partitions);
            build.backfills.entry(index).or_insert_with(attach);
        }
    }

    fn stages(&self) -> u32 {
        self.graph.flows.iter().map(|flow| flow.stage + 1).max().unwrap_or(1)
    }

    /// Whether all that it lacks is the latest changes. Only then need it catch up closely.
    pub fn is_built(&self) -> bool {
        self.build.as_ref().is_some_and(|build| build.is_scanned() && build.stage + 1 == self.stages())
    }

    /// Whether its attached flows have seen all changes through `epoch`.
    pub fn has_seen(&self, state: &State, epoch: Epoch) -> bool {
        self.backfills().all(|(flow, backfill)| backfill.epoch().is_none_or(|it| it >= flow.needed_epoch(state, epoch)))
    }

    /// What its steps have produced since the last epoch, by the round that is to carry it.
    ///
    /// A view that is joining takes a last step first, in the foreground. Each of its flows is then at the epoch before
    /// this one, and its output is among the changes that the next flows get in this.
    pub async fn take_output(
        &mut self,
        host: &Host,
        state: &State,
        ownership: &Arc<Ownership>,
        surplus: &Arc<Surplus>,
    ) -> Result<Vec<(u32, Vec<Piece>)>> {
        let Some(build) = &mut self.build else { return Ok(Vec::new()) };
        if !build.is_joining {
            return Ok(vec![(0, build.backfills.values_mut().flat_map(Backfill::take_output).collect())]);
        }
        let last_steps = std::mem::take(&mut build.backfills).into_iter().map(|(index, mut backfill)| {
            let step = Step::new(self.graph.flows[index].clone(), &backfill, |_| true, state, ownership.clone());
            let (host, surplus, mut pieces) = (host.clone(), surplus.clone(), backfill.take_output());
            run_on(&host.foreground.clone(), async move {
                pieces.extend(contain(persevere(|| step.run_whole(&host, &surplus))).await?.pieces);
                Ok((step.flow.round, pieces))
            })
        });
        let last_steps = try_join_all(last_steps);
        self.build = None;
        last_steps.await
    }

    /// The backfills that scan users' tables and views.
    fn upstream_backfills(&self) -> impl Iterator<Item = &Backfill> {
        self.backfills().filter_map(|(flow, backfill)| flow.upstream().map(|_| backfill))
    }

    /// The report of the epoch that has just run.
    pub fn report(&mut self, view: RelationId, state: &State, lags: &Lags) -> Option<BuildProgress> {
        let is_scanned = self.build.as_ref()?.is_scanned();
        let is_trailing = !self.has_seen(state, if self.is_built() { lags.settled() } else { lags.stale() });
        self.build.as_mut()?.was_done = is_scanned && !is_trailing;
        let build = self.build.as_ref()?;
        let arrangements = (0..self.graph.layouts.len() as u32).map(|index| ArrangementId { relation: view, index });
        let ahead = self.graph.flows.iter().filter(|flow| flow.stage > build.stage && flow.upstream().is_some());
        let rows = |id| state.trace(id).net_rows();
        Some(BuildProgress {
            view,
            stage: build.stage,
            stages: self.stages(),
            stage_done: build.was_done,
            is_trailing,
            rows_scanned: self.upstream_backfills().map(Backfill::rows_scanned).sum(),
            rows_total: self
                .upstream_backfills()
                .map(Backfill::rows_total)
                .chain(ahead.map(|flow| rows(flow.inputs[0])))
                .sum(),
            later_rows: self.later_rows(build, state),
            wanted_rows: self
                .graph
                .wants
                .iter()
                .map(|(want, copy)| (rows(*copy), rows(rows_of(want.index.on))))
                .collect(),
            upkeep: build.upkeep.take_time(),
            stored_bytes: arrangements.map(|id| state.trace(id).bytes_in_bucket()).sum(),
            hopeless: build.hopeless.clone(),
        })
    }

    /// What the next stage is to scan is judged by what the present one has produced so far.
    fn later_rows(&self, build: &Build, state: &State) -> (u64, u64) {
        let present = build.backfills.iter().filter(|(flow, _)| self.graph.flows[**flow].stage == build.stage);
        let (scanned, total) =
            present.fold((1, 1), |sum, (_, it)| (sum.0 + it.rows_scanned(), sum.1 + it.rows_total()));
        let (mut done, mut all) = (0.0, 0.0);
        for (index, flow) in
            self.graph.flows.iter().enumerate().filter(|(_, flow)| flow.stage > 0 && flow.upstream().is_none())
        {
            let rows = state.trace(flow.inputs[0]).stored_rows() as f64;
            match build.backfills.get(&index) {
                Some(backfill) => {
                    done += rows * (1 + backfill.rows_scanned()) as f64 / (1 + backfill.rows_total()) as f64;
                    all += rows;
                }
                None => all += rows * total as f64 / scanned as f64,
            }
        }
        (done as u64, all as u64)
    }
}
