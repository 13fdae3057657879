//! A view that is running on this worker, and how far it is built.
//!
//! A view is built stage by stage. While a stage's flows backfill, the flows after them are not attached, so what they
//! emit is only appended: no lookups, and no results that would later be retracted. The next stage then backfills from
//! those arrangements by the same rule.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use seamline_core::catalog::Placement;
use seamline_core::cluster::PartitionScan;
use seamline_core::{BuildProgress, Partition, RelationId};
use seamline_store::{ArrangementId, Key, Layout, Sorted, State, Trace};

use crate::backfill::{Backfill, Pace, Progress, Step};
use crate::graph::{Flow, Graph};
use crate::operator::{Region, Update};

pub(crate) struct View {
    pub graph: Arc<Graph>,
    /// Until the view is ready.
    pub build: Option<Build>,
}

pub(crate) struct Build {
    pub stage: u32,
    /// Those of the attached flows, by the flows' indices.
    pub backfills: BTreeMap<usize, Backfill>,
    pub pace: Pace,
    pub placement: Placement,
    /// See [`BuildProgress`].
    pub upkeep: Duration,
    pub hopeless: Option<String>,
}

impl Build {
    pub fn new(pace: Pace, placement: Placement) -> Self {
        Self { stage: 0, backfills: BTreeMap::new(), pace, placement, upkeep: Duration::ZERO, hopeless: None }
    }
}

impl View {
    /// The flows that take live changes, with their indices.
    pub fn attached(&self) -> impl Iterator<Item = (usize, &Arc<Flow>)> {
        let is_attached = |index| self.build.as_ref().is_none_or(|build| build.backfills.contains_key(&index));
        self.graph.flows.iter().enumerate().filter(move |(index, _)| is_attached(*index))
    }

    /// Attaches the flows of the present stage, at the end of an epoch.
    pub fn attach(&mut self, state: &State, partitions: &[Partition]) {
        let Some(build) = &mut self.build else { return };
        for (index, flow) in self.graph.flows.iter().enumerate().filter(|(_, flow)| flow.stage <= build.stage) {
            build.backfills.entry(index).or_insert_with(|| Backfill::attach(&state.trace(flow.inputs[0]), partitions));
        }
    }

    /// What an attached flow is to emit in an epoch, given the changes to each of its inputs.
    pub fn step(&mut self, flow: usize, state: &State, changes: Vec<Vec<Sorted>>) -> Step {
        let before = || self.graph.flows[flow].inputs.iter().map(|&input| state.trace(input)).collect::<Vec<Trace>>();
        match self.build.as_mut().and_then(|build| build.backfills.get_mut(&flow)) {
            Some(backfill) => backfill.step(before(), changes),
            None if changes.iter().all(Vec::is_empty) => Step::default(),
            None => {
                let update = Update { before: before(), changes, region: Region::outside(Vec::new()) };
                Step { live: Some(update), ..Step::default() }
            }
        }
    }

    /// The backfills that scan users' tables and views, each with what it scans.
    pub fn upstream_backfills(&self) -> impl Iterator<Item = (RelationId, &Backfill)> {
        let backfills = self.build.iter().flat_map(|build| &build.backfills);
        backfills.filter_map(|(flow, backfill)| Some((self.graph.flows[*flow].upstream()?, backfill)))
    }

    /// The report of the epoch that has just run.
    pub fn progress(&self, view: RelationId, state: &State) -> Option<BuildProgress> {
        let build = self.build.as_ref()?;
        let arrangements = (0..self.graph.layouts.len() as u32).map(|index| ArrangementId { relation: view, index });
        Some(BuildProgress {
            view,
            stage: build.stage,
            stages: self.graph.flows.iter().map(|flow| flow.stage + 1).max().unwrap_or(1),
            stage_done: build.backfills.values().all(Backfill::is_done),
            rows_scanned: self.upstream_backfills().map(|(_, backfill)| backfill.rows_scanned()).sum(),
            rows_total: self.upstream_backfills().map(|(_, backfill)| backfill.rows_total()).sum(),
            later_rows: self.later_rows(build, state),
            upkeep: build.upkeep,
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
        for (index, flow) in self.graph.flows.iter().enumerate().filter(|(_, flow)| flow.stage > 0) {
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

/// The scan positions of one worker at one moment.
#[derive(Clone, Default)]
pub struct Scans(pub(crate) Arc<Vec<UpstreamScan>>);

pub(crate) struct UpstreamScan {
    pub view: String,
    pub upstream: String,
    /// Who scans, but for the partitions that have `scanners`.
    pub worker: String,
    pub scanners: BTreeMap<Partition, String>,
    pub layout: Arc<Layout>,
    pub progress: BTreeMap<Partition, Progress>,
}

impl Scans {
    /// One row for each partition of each table or view that is being scanned.
    pub fn rows(&self) -> Vec<PartitionScan> {
        let row = |scan: &UpstreamScan, partition: Partition, progress: &Progress| {
            let (position, done) = (&progress.uncovered.start, progress.uncovered.is_empty());
            PartitionScan {
                view: scan.view.clone(),
                upstream: scan.upstream.clone(),
                partition,
                worker: scan.scanners.get(&partition).unwrap_or(&scan.worker).clone(),
                position: (!done && *position != Key::start_of(partition)).then(|| scan.layout.describe(position)),
                done,
                rows_scanned: progress.rows_scanned,
            }
        };
        self.0
            .iter()
            .flat_map(|scan| scan.progress.iter().map(|(&partition, progress)| row(scan, partition, progress)))
            .collect()
    }
}
