//! Recoveries that can't read some stored objects, while clients go on building views.
//!
//! Meanwhile statements may fail for that damage, and views may be built again or fail. No commit may have a wrong row, and once the
//! objects can be read, all views must come back by themselves.

use std::time::Duration;

use super::{Scenario, TIMEOUT};
use crate::audit::ledger::PRODUCERS;
use crate::audit::stored::{Kind, has_failed_for_damage};
use crate::clients::Task;
use crate::marks::Mark;
use crate::world::ReadFault;
use crate::{clock, dice};

/// How many recoveries of a seed have a fault that is drawn at random.
const RANDOM_RECOVERIES: usize = 2;
/// How long the workload gets to store something of the wanted kind.
const SEARCH: Duration = Duration::from_secs(10);

impl Scenario {
    pub(super) fn fail_reads(&mut self) {
        self.recover_without_a_views_only_rows();
        (0..RANDOM_RECOVERIES).for_each(|_| self.recover_without(dice::pick(&Kind::ALL)));
    }

    /// All rows of a view are in the damaged records, so a backfill from it has no run that would lead it to the damage.
    fn recover_without_a_views_only_rows(&mut self) {
        let (world, worker) = (self.cluster.world, dice::pick(&self.cluster.workers()));
        let sparse = world.audit().latest().expect("a commit").catalog.next_id();
        self.gets_through(worker, Task::CreateSparseView);
        self.finish_backfills();
        self.gets_through(worker, Task::Insert);
        let records = world.audit().extents_of(Kind::Record);
        Mark::RecordHarmed.hit_if(!records.is_empty());
        world.fail_reads(&records, ReadFault::Flipped, false);
        self.crash_some();
        for _ in 0..3 {
            self.work_for(Duration::from_secs(2), |_| {});
            self.begin(Task::CopyView(sparse));
        }
        self.outlive_the_fault();
    }

    fn recover_without(&mut self, kind: Kind) {
        let (world, end) = (self.cluster.world, clock::now() + SEARCH);
        let mut extents = Vec::new();
        while extents.is_empty() && clock::now() < end {
            self.begin(Task::Produce(dice::within(0..PRODUCERS.len())));
            self.build_views_for(dice::millis(300..1_500));
            extents = world.audit().extents_of(kind);
        }
        if extents.is_empty() {
            return;
        }
        kind.mark().hit();
        if dice::chance(0.5) {
            extents = vec![dice::pick(&extents)];
        }
        world.fail_reads(&extents, dice::pick(&ReadFault::ALL), dice::chance(0.5));
        self.crash_some();
        self.outlive_the_fault();
    }

    /// Crashes one worker, or all nodes.
    fn crash_some(&mut self) {
        let (one, is_blackout) = (dice::pick(&self.cluster.workers()), dice::chance(0.5));
        for node in self.cluster.nodes().into_iter().filter(|node| is_blackout || node.name == one) {
            self.cluster.crash(node.name, dice::millis(1..2_000));
        }
    }

    fn outlive_the_fault(&mut self) {
        self.build_views_for(dice::millis(2_000..20_000));
        self.cluster.world.heal();
        self.build_views_for(dice::millis(0..3_000));
        self.calm();
        self.release_until("no view stays failed for the damage", TIMEOUT, |this| {
            let latest = this.cluster.world.audit().latest().expect("a commit");
            latest.unfinished().next().is_none() && !latest.catalog.views().any(|(_, it)| has_failed_for_damage(it))
        });
        Mark::ReadFaultOutlived.hit();
    }

    /// The usual workload, with more views that come and go.
    fn build_views_for(&mut self, time: Duration) {
        let end = clock::now() + time;
        while clock::now() < end {
            self.begin(dice::pick(&[Task::CreateView, Task::RollUp, Task::RollUp, Task::Share, Task::DropView]));
            self.work_for(dice::millis(200..1_500), |_| {});
        }
    }
}
