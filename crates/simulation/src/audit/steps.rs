//! The backfill's invariant, at the end of every epoch, whether or not it is ever committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seamline_core::cluster::PartitionScan;
use seamline_core::{Epoch, EpochReport, Generation, RelationId, Result};
use seamline_dataflow::{Dataflow, Witness};
use seamline_store::{ArrangementId, Block, Layout, Sorted};

use super::{Audit, at_once, contents};
use crate::marks::Mark;
use crate::names::SCANNER;

#[derive(Default)]
pub(super) struct Steps {
    /// The epochs that only some workers have ended: how many have, and their accounts.
    open: BTreeMap<(Generation, Epoch), (usize, Accounts)>,
    /// If a shipment was under way at the end of the last epoch: its generation, and how many workers that has.
    shipping: Option<(Generation, usize)>,
    /// Where the scans of tables and views stood at the end of each epoch.
    pub scans: BTreeMap<(Generation, Epoch), Vec<PartitionScan>>,
    /// The views that trailed at the end of each epoch.
    pub trailed: BTreeSet<(Generation, Epoch, RelationId)>,
}

type Accounts = BTreeMap<ArrangementId, Account>;

struct Account {
    layout: Arc<Layout>,
    held: Vec<Sorted>,
    due: Vec<Sorted>,
}

impl Audit {
    /// One worker has ended an epoch. Once all have, the invariant is checked.
    pub fn step_taken(&mut self, generation: Generation, epoch: Epoch, dataflow: &Dataflow, report: &EpochReport) {
        let trailing = report.builds.iter().filter(|it| it.overrun.is_some());
        self.steps.trailed.extend(trailing.map(|it| (generation, epoch, it.view)));
        Mark::ViewTrailed.hit_if(report.builds.iter().any(|build| build.overrun.is_some()));
        let entry = self.entry.as_ref().expect("a generation starts in the log");
        let is_deposed = generation < entry.generation;
        Mark::DeposedWorkerStepped.hit_if(is_deposed);
        let scans = dataflow.scans().rows();
        Mark::ScannerScanned.hit_if(scans.iter().any(|scan| scan.worker == SCANNER));
        let is_mixed = |scans: &[PartitionScan]| scans.iter().any(|scan| scan.done != scans[0].done);
        Mark::DoneAndUndoneOnOneWorker.hit_if(scans.chunk_by(|a, b| a.view == b.view).any(is_mixed));
        self.steps.scans.entry((generation, epoch)).or_default().extend(scans);

        let witness = dataflow.witness();
        Mark::PartitionSwept.hit_if(witness.sweeps.0 > 0);
        Mark::RowSwept.hit_if(witness.sweeps.1 > 0);
        if !is_deposed {
            let present = witness.is_shipping.then_some((generation, witness.workers));
            let lost = std::mem::replace(&mut self.steps.shipping, present).filter(|(last, _)| *last < generation);
            Mark::ShipmentLost.hit_if(lost.is_some());
            Mark::PartitionMovedAmidShipment.hit_if(lost.is_some_and(|(_, workers)| workers != witness.workers));
        }
        let (mut workers, mut accounts) = self.steps.open.remove(&(generation, epoch)).unwrap_or_default();
        if let Err(error) = self.enter(&witness, &mut accounts) {
            return assert!(is_deposed, "a backfill needs what has been deleted: {error}");
        }
        workers += 1;
        if workers < witness.workers {
            self.steps.open.insert((generation, epoch), (workers, accounts));
            return;
        }
        Mark::StepChecked.hit_if(!accounts.is_empty());
        for (id, Account { layout, held, due }) in accounts {
            let [held, due] = [held, due].map(|parts| Sorted::merge(&layout, &parts));
            assert!(
                held == due,
                "the invariant breaks at epoch {epoch}: {id:?} holds {:?}, but the covered rows give {:?}",
                describe(&held),
                describe(&due),
            );
        }
    }

    fn enter(&self, witness: &Witness, accounts: &mut Accounts) -> Result<()> {
        for (id, trace) in &witness.held {
            let blank = || Account { layout: trace.layout().clone(), held: Vec::new(), due: Vec::new() };
            accounts.entry(*id).or_insert_with(blank).held.push(contents(&self.host.store, trace)?);
        }
        for (id, block) in at_once(witness.due(&self.host))? {
            let account = accounts.get_mut(&id).expect("an arrangement of an unfinished view");
            account.due.push(Block::merge(&account.layout, &[block]));
        }
        Ok(())
    }
}

fn describe(rows: &Sorted) -> Vec<(seamline_model::Row, i64)> {
    seamline_model::rows_of(&rows.changes().to_batch()).into_iter().zip(rows.changes().weights.to_vec()).collect()
}
