//! A barrier ends an epoch on every worker, and each worker answers it with a report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::catalog::{Definition, Outgrown};
use crate::clock::Uptime;
use crate::{Epoch, Error, PeerAddress, RelationId, Result, WorkerIndex};

/// The longest that data epochs may take, one after another, within the five seconds: a change waits for one and runs in the next,
/// which leaves half a second for the commit.
pub const EPOCH_DEADLINE: Duration = Duration::from_millis(2250);

/// The order to run one epoch. Every worker gets the same barriers, in the same order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Barrier {
    /// The epoch that it ends.
    pub epoch: Epoch,
    /// The coordinator's clock. It paces rate limits, and is the epoch's `now()`. It may go back when the leader changes.
    pub at: SystemTime,
    /// The cluster's uptime, by which subscribers' changes age.
    pub uptime: Uptime,
    /// Whether this epoch is to be committed. There is one such epoch in flight at most.
    pub commit: bool,
    /// Whether it takes in the batches that streams have waiting. If not, they may wait for a later one.
    pub data_epoch: bool,
    /// Whether it also takes those that no longer fit their tables' quotas, as for a `FLUSH`.
    pub takes_all: bool,
    /// Whether any worker holds too much that is not yet stored or merged. All streams then wait, as each feeds all workers.
    pub congested: bool,
    /// Changes to the catalog, which take effect as the epoch starts.
    pub definitions: Vec<Definition>,
    /// The trailing views that have caught up, and are to be tried in this epoch.
    pub rejoining: Vec<RelationId>,
    /// The views that are to trail from this epoch on: new ones that have failed their trial, and those that are
    /// [over their owners' limits](Allowance::over_limit).
    pub shed: Vec<RelationId>,
    /// What the unfinished views may take, from this barrier to the next.
    pub allowance: Allowance,
    /// The worker that is to run a [prepared write](crate::cluster::Command::AfterWrite) in this epoch, and the write's number.
    /// The epoch then has no other writes.
    pub prepared: Option<(WorkerIndex, u64)>,
}

/// What a worker may spend on the views that have no sure place in the epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Allowance {
    /// Whether steps start at all. None does while a commit is stuck, as a failure would undo its work.
    pub starts_steps: bool,
    /// Whether new views take no steps at all, be it to scan or to catch up. Ready views that trail still do, and paused ones catch up.
    pub stops_new_views: bool,
    /// Whether some writers have been held back for longer than the promised staleness.
    pub is_overloaded: bool,
    /// The views that take no steps, as their owners' views have had all that `view_cpu_limit` allows for now.
    pub over_limit: BTreeSet<RelationId>,
    /// Whether large merges wait, as a busy cluster is handing partitions over. Their new owners would have to fetch them again.
    pub holds_large_merges: bool,
    /// The views that are on trial in this epoch.
    pub trial: Trial,
    /// Whether a view that takes too long in an epoch is stopped, and trails. Only to see what happens otherwise is it ever false.
    pub is_enforced: bool,
    /// The workers that are there to take scans.
    pub scanners: Vec<Scanner>,
}

/// Views that an epoch runs after all others, and only as far as it has time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trial {
    /// The views.
    pub views: BTreeSet<RelationId>,
    /// How long the epoch may take before they are stopped.
    pub deadline: Duration,
}

/// A worker that owns no partitions and takes no part in barriers. It runs scans for those that do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scanner {
    /// Its name.
    pub name: String,
    /// Where its peers reach it.
    pub address: PeerAddress,
    /// How many threads it scans with.
    pub threads: usize,
}

impl Default for Allowance {
    fn default() -> Self {
        Self {
            starts_steps: true,
            stops_new_views: false,
            is_overloaded: false,
            over_limit: BTreeSet::new(),
            holds_large_merges: false,
            trial: Trial::default(),
            is_enforced: true,
            scanners: Vec::new(),
        }
    }
}

/// The most commits whose barriers have been sent, and that are not published yet. They are published in order.
pub const MAX_COMMITS_IN_FLIGHT: usize = 2;

/// What a worker has to say once it has run an epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EpochReport {
    /// The changes that it made to tables.
    pub row_count: u64,
    /// How long the oldest of its writes had waited in the inbox.
    pub inbox_time: Duration,
    /// How long the epoch took it by the wall clock, outside its exchanges with peers.
    pub work_time: Duration,
    /// How long it spent in those, sending or waiting.
    pub exchange_time: Duration,
    /// One entry for each view that is backfilling or trails.
    pub builds: Vec<BuildProgress>,
    /// If the epoch is to be committed, the views whose broadcast joins have become too large.
    pub outgrown: Vec<Outgrown>,
    /// While there are any [shadows](crate::catalog::Shadow), the views for which it holds rows that may be errors.
    pub failing: Vec<RelationId>,
    /// The views that it has just found to have damaged runs.
    pub damaged: BTreeSet<RelationId>,
    /// How many threads it runs epochs on.
    pub threads: usize,
    /// The room that is left in the store, if it has an end.
    pub store_free_bytes: Option<u64>,
    /// Its rows that only memory holds, as a share of what makes it push back.
    pub memory_used: f64,
    /// The tables whose writers it was holding back as of the last data epoch, and for how long it had been.
    pub held_back: BTreeMap<RelationId, Duration>,
    /// The longest of those times for a table whose streams came at their own pace, and have never fitted.
    pub outpaced_for: Duration,
    /// For how long the epoch has had each of its cores, on average. Waits for the store and for peers don't count.
    pub processor_time: Duration,
    /// The processor time of its longest task, which no other core could share.
    pub longest_task: Duration,
    /// The rows that its flows have read.
    pub flow_rows: u64,
    /// The seconds that the rows which it admitted are reckoned to take.
    pub cost: f64,
    /// The part of that for rows within their tables' steady rates.
    pub steady_cost: f64,
    /// By those rates, the age of the oldest rows that it has left waiting in their producers.
    pub backlog: Duration,
    /// Each view's part of the time that the flows took by the wall clock; nothing, if the epoch was short and no trial.
    pub view_times: Vec<(RelationId, Duration)>,
    /// The processor time that each [limited view](crate::Catalog::limited_views) has taken since the last report, if any.
    pub upkeep_times: Vec<(RelationId, Duration)>,
    /// How long the last steps of the views that joined took, which no later epoch repeats.
    pub joining_time: Duration,
    /// What its [steady clock](crate::clock::SteadyClock) says.
    pub time: Option<SystemTime>,
    /// Whether the barrier's [prepared write](Barrier::prepared) was made, if it is this worker's.
    pub verdict: Option<Result<()>>,
    /// How long the epoch took it, less its exchanges with peers.
    pub busy_time: Duration,
    /// Whether a request of its to the store has lately failed. Its times then include retries.
    pub is_retrying: bool,
    /// If it was a data epoch, how many producers have sent to this worker, as their home, since the last.
    pub producer_count: usize,
}

impl EpochReport {
    /// See [`Barrier::congested`].
    pub fn is_congested(&self) -> bool {
        self.memory_used > 1.0
    }
}

/// What sizes data epochs. It passes from one generation to the next, whose first have a backlog to take, and whose members may
/// have measured nothing yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    /// The seconds of rows that each worker may let in for each table.
    pub limit: f64,
    /// For each table, the seconds that a row adds to an epoch, and how many views read it when that was measured.
    pub costs: BTreeMap<RelationId, (f64, usize)>,
}

/// The rows a second that each producer steadily sends, by its table and its name.
pub type ProducerRates = BTreeMap<(RelationId, String), f64>;

/// Why a view's part of an epoch was discarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Overrun {
    /// It took too much processor time.
    Time,
    /// Its scans waited too long for the store.
    Waits,
    /// Its output would have taken too much memory.
    Memory,
    /// Its work failed, and is tried again in smaller parts.
    Error,
    /// It reads a view that trails.
    Upstream,
    /// A relation that it reads has been truncated, loaded or replaced, or has had more changes than an epoch can take.
    BulkChange,
    /// It is new, and the cluster has had no room for it. Up to format 31, that could also befall a view that had been readable.
    Overload,
    /// Its owner's views have taken more than `view_cpu_limit` allows, and it is among the costliest.
    OwnerLimit,
}

impl Overrun {
    /// What `throttled_by` shows.
    pub fn name(self) -> &'static str {
        match self {
            Self::Time => "its processor time",
            Self::Waits => "its waits for the store",
            Self::Memory => "the size of its changes",
            Self::Error => "a failed update",
            Self::Upstream => "upstream",
            Self::BulkChange => "a bulk change upstream",
            Self::Overload => "older views",
            Self::OwnerLimit => "its owner's view_cpu_limit",
        }
    }
}

/// One worker's part in building one view, or in bringing a trailing one up to date.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BuildProgress {
    /// The view.
    pub view: RelationId,
    /// The stage being backfilled, counted from 0.
    pub stage: u32,
    /// How many stages the view has.
    pub stages: u32,
    /// Whether this worker's partitions of that stage are all covered, and lack only the latest changes.
    pub stage_done: bool,
    /// Whether it is further behind the live changes than it means to be.
    pub is_behind: bool,
    /// Whether some of its output has long been on its way to the store.
    pub awaits_uploads: bool,
    /// Why it was last left out of an epoch, if it is ready.
    pub overrun: Option<Overrun>,
    /// The rows of upstream tables and views that the scans of these partitions have passed on.
    pub rows_scanned: u64,
    /// An estimate of what `rows_scanned` will come to.
    pub rows_total: u64,
    /// The rows that the present stage has scanned, of any arrangement, and an estimate of all that it is to.
    pub stage_rows: (u64, u64),
    /// An estimate of the rows that later stages are to scan.
    pub later_rows: u64,
    /// For each of its index candidates, the rows of its own copy, and those of the relation.
    pub wanted_rows: Vec<(u64, u64)>,
    /// What it takes up in the store.
    pub stored_bytes: u64,
    /// Once all its stages are scanned: the most that it is likely to add to a data epoch here, if its build shows that.
    pub upkeep: Option<Duration>,
    /// Whether one of its filters has passed no row here, so that this figure says nothing of the work behind it.
    pub has_passed_nothing: bool,
    /// Why its scan can't come to an end, if so.
    pub hopeless: Option<Error>,
    /// If it trails, about how many changes wait for it; none, while they are few and recent.
    pub waiting_rows: u64,
    /// If it trails, about how many rows its flows' inputs have now.
    pub input_rows: u64,
}

impl BuildProgress {
    /// Whether a backfill over `input_rows` costs less than catching up on `waiting_rows`. A load into an empty table is a tie,
    /// so there is a margin of a quarter.
    pub fn is_cheaper_anew(waiting_rows: u64, input_rows: u64) -> bool {
        waiting_rows > input_rows + input_rows / 4
    }
}
