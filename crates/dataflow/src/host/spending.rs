//! The work that each view has done on this worker. It is added up here, and sent only when somebody looks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::RelationId;
use seamline_core::cluster::Spent;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Host;
use crate::host::meter::Meter;

/// How far back "lately" reaches: time spent this long ago counts for a third.
const LATELY: Duration = Duration::from_secs(5);

/// Which of its view's flows one is. It stays the same when the view moves to a shared index.
pub(crate) type FlowNumber = usize;

/// Some work of a flow.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Work {
    /// The rows or changes that it read.
    pub rows: u64,
    /// Processor time.
    pub time: Duration,
    /// The size of its output, as that is sent to the owners.
    pub bytes: u64,
}

/// All the work of a flow.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct FlowWork {
    /// In steps: while its view was new, or trailed.
    pub backfill: Work,
    /// In epochs.
    pub maintenance: Work,
}

impl std::ops::AddAssign for FlowWork {
    fn add_assign(&mut self, other: Self) {
        for (sum, it) in [(&mut self.backfill, other.backfill), (&mut self.maintenance, other.maintenance)] {
            *sum = Work { rows: sum.rows + it.rows, time: sum.time + it.time, bytes: sum.bytes + it.bytes };
        }
    }
}

/// Each view's account since this worker started, and figures of all flows. Clones share them.
#[derive(Clone, Default)]
pub struct Spending(Arc<Mutex<BTreeMap<RelationId, ViewSpending>>>, Arc<InEpochs>);

#[derive(Default)]
struct InEpochs {
    rows: AtomicU64,
    longest_task_nanos: AtomicU64,
}

struct ViewSpending {
    /// As of `at`.
    spent: Spent,
    at: Instant,
    flows: BTreeMap<FlowNumber, FlowWork>,
    /// Its changes and its processor time in the last epoch in which it had work, and was not stopped.
    usual: Work,
}

impl Spending {
    /// The processor time of each view, as of now.
    pub fn read(&self) -> BTreeMap<RelationId, Spent> {
        let now = Instant::now();
        self.0.lock().iter().map(|(&view, it)| (view, aged(it.spent, now - it.at))).collect()
    }

    /// The rows that all flows have read in epochs.
    pub fn flow_rows(&self) -> u64 {
        self.1.rows.load(Relaxed)
    }

    /// The processor time of the longest task that a flow has run in an epoch, since this was last asked.
    pub fn take_longest_task(&self) -> Duration {
        Duration::from_nanos(self.1.longest_task_nanos.swap(0, Relaxed))
    }

    /// All the processor time that a view has taken.
    pub(crate) fn total(&self, view: RelationId) -> Duration {
        self.0.lock().get(&view).map(|account| account.spent.total).unwrap_or_default()
    }

    pub(crate) fn of_flows(&self, view: RelationId) -> BTreeMap<FlowNumber, FlowWork> {
        self.0.lock().get(&view).map(|account| account.flows.clone()).unwrap_or_default()
    }

    /// The nanoseconds that a flow has taken for each change in epochs; 1 at least, and while that isn't known.
    pub(crate) fn nanos_per_change(&self, view: RelationId, flow: FlowNumber) -> f64 {
        let work = self.0.lock().get(&view).and_then(|account| Some(account.flows.get(&flow)?.maintenance));
        work.map_or(0.0, |work| work.time.as_nanos() as f64 / work.rows.max(1) as f64).max(1.0)
    }

    /// What a view did in its last whole epoch.
    pub(crate) fn usual(&self, view: RelationId) -> Work {
        self.0.lock().get(&view).map(|account| account.usual).unwrap_or_default()
    }

    /// Notes what a view has done in an epoch. One with few changes says little of the next, and so only halves what is usual.
    pub(crate) fn set_usual(&self, view: RelationId, rows: u64, time: Duration) {
        self.update(view, Duration::ZERO, |ViewSpending { usual, .. }| {
            *usual = match rows < usual.rows / 2 {
                true => Work { rows: usual.rows / 2, time: time.max(usual.time / 2), bytes: 0 },
                false => Work { rows, time, bytes: 0 },
            }
        });
    }

    pub(crate) fn add(&self, view: RelationId, flow: FlowNumber, work: FlowWork) {
        self.1.rows.fetch_add(work.maintenance.rows, Relaxed);
        self.1.longest_task_nanos.fetch_max(work.maintenance.time.as_nanos() as u64, Relaxed);
        let time = work.backfill.time + work.maintenance.time;
        self.update(view, time, |account| *account.flows.entry(flow).or_default() += work);
    }

    /// Adds processor `time` that belongs to no one flow.
    pub(crate) fn add_time(&self, view: RelationId, time: Duration) {
        self.update(view, time, |_| {});
    }

    fn update(&self, view: RelationId, time: Duration, also: impl FnOnce(&mut ViewSpending)) {
        let (now, mut accounts) = (Instant::now(), self.0.lock());
        let new = || ViewSpending { spent: Spent::default(), at: now, flows: BTreeMap::new(), usual: Work::default() };
        let account = accounts.entry(view).or_insert_with(new);
        (account.spent, account.at) = (aged(account.spent, now - account.at), now);
        account.spent += Spent { total: time, cores: time.div_duration_f64(LATELY) };
        also(account);
    }

    /// Does `work` that belongs to no one flow, on a view's account.
    pub(crate) async fn charge<T>(&self, host: &Host, view: RelationId, work: impl Future<Output = T>) -> T {
        let meter = Meter::default();
        let outcome = meter.count(host, work).await;
        self.add_time(view, meter.read().time);
        outcome
    }

    /// Keeps only the view's total, as its flows are about to be numbered anew.
    pub(crate) fn forget_flows(&self, view: RelationId) {
        self.0.lock().entry(view).and_modify(|account| account.flows.clear());
    }

    pub(crate) fn forget(&self, view: RelationId) {
        self.0.lock().remove(&view);
    }

    pub(crate) fn retain(&self, is_kept: impl Fn(RelationId) -> bool) {
        self.0.lock().retain(|&view, _| is_kept(view));
    }
}

fn aged(spent: Spent, by: Duration) -> Spent {
    Spent { cores: spent.cores * (-by.div_duration_f64(LATELY)).exp(), ..spent }
}
