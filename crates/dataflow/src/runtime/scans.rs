//! Where a worker's scans stand, for `seamline.backfill_partitions`. It is noted after each epoch, and made into rows
//! only if anyone asks.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::Partition;
use seamline_core::catalog::Placement;
use seamline_core::cluster::PartitionScan;
use seamline_store::{Key, Layout};

use super::{Dataflow, next_worker};
use crate::backfill::{Progress, ScanPositions};

/// The scan positions of one worker at one moment.
#[derive(Clone, Default)]
pub struct Scans(Arc<Vec<UpstreamScan>>);

struct UpstreamScan {
    view: String,
    upstream: String,
    /// Who scans, but for the partitions that have `scanners`.
    worker: String,
    scanners: BTreeMap<Partition, String>,
    layout: Arc<Layout>,
    progress: ScanPositions,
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
            .flat_map(|scan| scan.progress.counted().map(|(partition, it)| row(scan, partition, &it)))
            .collect()
    }
}

impl Dataflow {
    /// Where this worker's scans stand now.
    pub fn scans(&self) -> Scans {
        let name = |id| self.catalog.get(id).expect("a relation that is in use").name.clone();
        let unstarted =
            LazyCell::new(|| ScanPositions::new(self.partitions.iter().map(|&it| (it, Progress::unstarted(it)))));
        let mut scans = Vec::new();
        let is_shadow = |id| self.catalog.get(id).is_some_and(|it| it.shadow().is_some());
        for (id, view) in self.views.iter().filter(|(id, view)| view.overrun().is_none() && !is_shadow(**id)) {
            let worker = match view.build.as_ref().map(|build| build.placement) {
                Some(Placement::Other) => next_worker(self.exchange.me, self.exchange.workers),
                _ => self.exchange.me,
            };
            for (index, flow) in view.graph.flows.iter().enumerate() {
                let (Some(build), Some(upstream)) = (&view.build, flow.upstream()) else { continue };
                let backfill = build.backfills.get(&index);
                scans.push(UpstreamScan {
                    view: name(*id),
                    upstream: name(upstream),
                    worker: self.names[worker].clone(),
                    scanners: backfill.map(|backfill| backfill.scanners.clone()).unwrap_or_default(),
                    layout: self.state.trace(flow.inputs[0]).layout().clone(),
                    progress: backfill.map_or_else(|| unstarted.clone(), |backfill| backfill.progress().clone()),
                });
            }
        }
        Scans(Arc::new(scans))
    }
}
