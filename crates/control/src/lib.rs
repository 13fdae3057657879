//! The coordinator's decisions: events in, actions out. Nothing here does I/O or reads a clock.
//!
//! A [`Leader`] runs one generation after another. Each starts from the last commit with a fixed set of workers, and
//! ends when that set has to change. So recovery, joining and draining are one mechanism; the last two merely commit
//! first. Time decides only *when* things happen. *Whether* they count is up to the commit log.
//!
//! > A [step](Leader::step) costs at most in proportion to the workers, the views, or what its event has changed.
//!
//! Work that is larger is spread over steps, and its shell reads the nodes' messages between those.

pub mod message;

mod builds;
mod catalog;
mod garbage;
mod leader;
mod load;
mod reports;
#[cfg(test)]
mod scenarios;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use seamline_core::catalog::Definition;
use seamline_core::clock::{RetentionClock, Uptime};
use seamline_core::{
    Catalog, Commit, Epoch, Extent, Generation, LargestWorkers, Lineage, Member, ObjectName, Ownership, RelationId,
    RowsScanned, SmallestWorkers, Trailing,
};

pub use catalog::commands::try_out;
pub use catalog::{indexes, size as catalog_size};
pub use garbage::{Garbage, Holdings, Horizon, Reads};
pub use leader::Leader;
use message::{FromLeader, Introduction, ToLeader};

/// The staleness that existing views are to stay within, whatever is being built.
const PROMISED_STALENESS: Duration = Duration::from_secs(5);

/// How a cluster is run.
#[derive(Clone, Debug)]
pub struct Settings {
    /// How many partitions a new cluster has. An existing one keeps its own.
    pub partitions: usize,
    /// How many workers a new cluster waits for.
    pub expected_workers: usize,
    /// The time between timed barriers.
    pub barrier_interval: Duration,
    /// How many timed barriers there are to a commit, at most.
    pub commit_every: u32,
    /// Whether the freshness, a waiting statement or a view that is ready brings the next commit forward.
    pub early_commit: bool,
    /// The staleness to aim for, when that can be afforded.
    pub freshness: Duration,
    /// Whether standing views are protected from new ones. Turning that off shows what it is good for.
    pub protection: bool,
    /// Whether each partition is also kept in the cache of the worker that would get it if its owner failed.
    pub second_homes: bool,
    /// How long second homes keep a failed worker's partitions before those are spread evenly. It may come back meanwhile.
    pub rebalance_after: Duration,
}

impl Settings {
    /// The time between commits if nothing brings them forward.
    fn fixed_interval(&self) -> Duration {
        self.barrier_interval * self.commit_every
    }
}

impl Default for Settings {
    fn default() -> Self {
        let barrier_interval = Duration::from_millis(250);
        Self {
            partitions: 1024,
            expected_workers: 1,
            barrier_interval,
            commit_every: 10,
            early_commit: true,
            freshness: Duration::from_secs(1),
            protection: true,
            second_homes: true,
            rebalance_after: Duration::from_secs(60),
        }
    }
}

/// The time of an event.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Since the leader took over, by a clock that never goes back.
    pub elapsed: Duration,
    /// For people to read, and for [`seamline_core::Barrier::at`].
    pub wall: SystemTime,
    /// What the leader's own wall clock says, even if the other nodes have outvoted that.
    pub own_wall: SystemTime,
}

/// One connection between a node and the leader. It delivers in order, and once lost it is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkId(pub u64);

/// What happens to a leader.
#[derive(Debug)]
pub enum Event {
    /// [`Leader::deadline`] has come.
    Tick,
    /// A node has connected, and has shown that its store is the leader's.
    Arrived(LinkId, Introduction),
    /// A node has connected, but can't show that, for this reason. It may yet arrive on the same link.
    Refused(LinkId, Introduction, String),
    /// It has said something.
    Heard(LinkId, ToLeader),
    /// Its link has closed. It may be restarting.
    Lost(LinkId),
    /// Its heartbeats have stopped.
    Silent(LinkId),
    /// Whether the store is so short of room that a write may need its reserve.
    Reserve(bool),
    /// What is amiss in the leader's own requests to the store and the log, if anything.
    Symptom(Option<message::Suspicion>),
    /// These definitions bring the views of an earlier release into line with this one. It comes before the first [`Self::Raised`].
    Replanned(Vec<Definition>),
    /// The log has taken an [`Action::Raise`].
    Raised,
    /// The log has taken an [`Action::Publish`].
    Published(Commit),
}

/// What a leader wants done. One write to the log is pending at most; if it loses, the leader must be dropped.
#[derive(Debug)]
pub enum Action {
    /// Sends a message on each of these links.
    Send(Vec<LinkId>, FromLeader),
    /// Closes a link.
    Close(LinkId),
    /// Tells the operator of something that should never happen.
    Alarm(String),
    /// Tells the operator of a fault.
    Warn(String),
    /// Gives up the room that the store has kept in reserve.
    FreeReserve,
    /// Records in the log that no earlier generation may commit.
    Raise(Generation),
    /// Records a commit in the log.
    Publish(Proposal),
}

/// A [`Commit`] but for its catalog, which may have to be stored first.
#[derive(Debug)]
pub struct Proposal {
    /// The catalog, unless it is that of the commit before.
    pub new_catalog: Option<Catalog>,
    /// See [`Commit::generation`].
    pub generation: Generation,
    /// See [`Commit::epoch`].
    pub epoch: Epoch,
    ownership: Ownership,
    members: Vec<Member>,
    barrier_at: SystemTime,
    uptime: Uptime,
    confirmed_time: SystemTime,
    retention_clock: RetentionClock,
    scanned: BTreeMap<RelationId, RowsScanned>,
    /// See [`Commit::trailing`]. It may [lack](Trailing::lacks) the record of the commit before, which has to be stored first.
    pub trailing: Trailing,
    once_readable: BTreeSet<RelationId>,
    largest_workers: LargestWorkers,
    smallest_workers: Option<SmallestWorkers>,
    holdings: Holdings,
}

impl Proposal {
    /// The objects that the workers say that they have stored since the commit before.
    pub fn stored(&self) -> impl Iterator<Item = ObjectName> {
        self.holdings.0.iter().flat_map(|upload| &upload.stored).copied()
    }

    /// The commit whose catalog is stored at `catalog`, and the objects that its workers hold.
    pub fn complete(self, catalog: Vec<Extent>, lineage: Lineage) -> (Commit, Holdings) {
        let Self { generation, epoch, ownership, members, scanned, trailing, holdings, .. } = self;
        let Self { barrier_at, uptime, confirmed_time, once_readable, largest_workers, smallest_workers, .. } = self;
        let commit = Commit {
            generation,
            epoch,
            lineage,
            catalog,
            ownership,
            members,
            barrier_at,
            uptime,
            confirmed_time,
            retention_clock: Some(self.retention_clock),
            machine_uptime: None,
            scanned,
            trailing,
            once_readable,
            largest_workers,
            smallest_workers,
        };
        (commit, holdings)
    }
}
