//! What a leader and the other nodes say to each other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::AddAssign;
use std::time::Duration;

use seamline_core::cluster::{Command, Lag, Outcome, Status};
use seamline_core::{
    Addresses, Barrier, Commit, Epoch, EpochReport, Error, Generation, Incarnation, LargestWorkers, ObjectName,
    Ownership, Pace, Partition, PeerAddress, ProducerRates, RelationId, Result, SmallestWorkers, Upload,
};
use serde::{Deserialize, Serialize};

use crate::Reads;

/// What a node says of itself as it connects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Introduction {
    /// Its name.
    pub name: String,
    /// What it is.
    pub role: Role,
    /// Where it is reached.
    pub addresses: Addresses,
    /// Its `--memory`, if it is a worker.
    pub memory_bytes: Option<u64>,
    /// Its `--zone`, if it has one.
    pub zone: Option<String>,
}

/// The kinds of node that follow a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Owns partitions.
    Worker,
    /// A worker that owns none, and takes scans. It comes and goes without a new generation.
    Scanner {
        /// How many threads it scans with.
        threads: usize,
    },
    /// A coordinator that would take over.
    Standby,
}

/// Pairs a question with its answer, on one link.
pub type Ticket = u64;

/// From a worker.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToLeader {
    /// It is not reading, and will never read, any commits but these.
    Reads(Reads),
    /// What its wall clock says. The coordinator takes this itself.
    Time(std::time::SystemTime),
    /// What has lately gone wrong in its use of the store, if anything.
    Trouble(Option<String>),
    /// All that is amiss in its real requests at present.
    Suspicions(Vec<Suspicion>),
    /// The answer to a [`FromLeader::Probe`]: how long that took to pass, or why it has failed.
    Probed(Probe, Result<Duration, String>),
    /// The processor time that its process has lately got, as a share of what its tasks have asked for.
    Speed(f64),
    /// The large frames that it has received from each peer since it last said so.
    Received(BTreeMap<Incarnation, Transfer>),
    /// The age of an upload that a commit waits for, which is overdue though none has failed; and the bytes of all uploads in flight.
    OverdueUpload(Duration, u64),
    /// An epoch has stored some of its changes, which were too large for memory. So that epoch may be long, but it doesn't hang.
    Spilled,
    /// A link between it and this process has fallen silent.
    Silence(Incarnation),
    /// The answer to a [`FromLeader::Check`], for each of those peers.
    Checked(Vec<Dials>),
    /// News of its part in a generation. That of any other than the present one is ignored, but for `Unreachable`.
    Progress(Generation, Progress),
    /// A client's command, with the last commit that the worker had heard of on this link.
    Command(Ticket, Command, Epoch),
    /// A client's request for the [`Status`].
    Status(Ticket),
    /// It wants to hand its partitions over.
    Drain,
    /// It can't wait any longer for the new owners' caches.
    DrainNow,
    /// Whether it has the partitions of a [`FromLeader::Warm`] in its cache, and keeps up with them. It says so after each fetch.
    Warmed(Ticket, bool),
    /// It would take seconds to fetch what it lacks of the partitions of a [`FromLeader::SecondHome`].
    SecondHomeIsCold,
}

/// Bytes that have crossed a link.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Transfer {
    /// How many.
    pub bytes: u64,
    /// How long they took to arrive, once their messages had begun to.
    pub time: Duration,
}

impl Transfer {
    /// In bytes per second.
    pub(crate) fn rate(self) -> f64 {
        self.bytes as f64 / self.time.as_secs_f64()
    }
}

impl AddAssign for Transfer {
    fn add_assign(&mut self, other: Self) {
        (self.bytes, self.time) = (self.bytes + other.bytes, self.time + other.time);
    }
}

/// A worker's requests to the store from one commit's upload to the next, but for those of background work.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StoreWait {
    /// The time in which any was in flight.
    pub time: Duration,
    /// What one took on average.
    pub latency: Duration,
    /// The bytes of rows that they have stored.
    pub row_bytes: u64,
    /// Whether a hedge has ended any upload.
    pub has_needed_a_hedge: bool,
}

/// Work that a commit waits for, and that a member can't get done, though it can reach the store and its peers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Blockage {
    /// How long it has lasted.
    pub age: Duration,
    /// The [`StoreWait::row_bytes`] of a commit with as much work.
    pub row_bytes: u64,
    /// A bit for each kind of work that is held up. A fault of the member's own holds up the same kind again.
    pub kinds: u8,
    /// Whether it takes processor time, and so may only be large.
    pub is_computing: bool,
    /// What has happened, for operators.
    pub why: String,
}

/// A request by which a worker shows that it can use something. It is the same for all, however much each has to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Probe {
    /// To get any answer from the store.
    Ping,
    /// To store an object of so many bytes, and read it back.
    Object(usize),
    /// The same, to show how long another worker's uploads should take. Nobody is judged by failing it.
    Throughput(usize),
    /// To read the commit log.
    Log,
    /// To use the disk of its cache.
    Disk,
    /// To wake from a few short sleeps, as a process does that gets any regular share of a processor.
    Wake,
    /// To read these bytes of an object, or be told that it is gone.
    Read(ObjectName, (u64, u64)),
}

impl Probe {
    /// More than the largest packet has.
    const MIN_OBJECT_BYTES: usize = 16 << 10;
    const MAX_OBJECT_BYTES: usize = 32 << 20;
    pub(crate) const ONE_OF_EACH: [Self; 5] =
        [Self::Ping, Self::Object(Self::MIN_OBJECT_BYTES), Self::Log, Self::Disk, Self::Wake];

    pub(crate) fn is_read(self) -> bool {
        matches!(self, Self::Read(..))
    }

    /// The probe that stands for requests of so many `bytes` to the store. There are few sizes, so that suspicions are shared.
    pub fn object(bytes: u64) -> Self {
        Self::Object(Self::object_bytes(bytes))
    }

    pub(crate) fn object_bytes(bytes: u64) -> usize {
        (bytes as usize).clamp(Self::MIN_OBJECT_BYTES, Self::MAX_OBJECT_BYTES).next_power_of_two()
    }
}

/// A real request that has failed or is overdue.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Suspicion {
    /// The probe that is most like it.
    pub probe: Probe,
    /// What has happened, for operators.
    pub why: String,
}

/// What a worker finds when it dials a peer, and has the peer dial back. A dial fails unless it carries large messages.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Dials {
    /// Each can dial the other.
    BothWork,
    /// It can't dial the peer.
    OutboundFails,
    /// The peer can't dial it.
    InboundFails,
}

/// A worker's news of one generation.
#[derive(Debug, Serialize, Deserialize)]
pub enum Progress {
    /// It has run this epoch.
    Ran(Epoch, EpochReport),
    /// What the first member has learned by the end of a data epoch. All members come to about the same figures.
    Paced(Pace),
    /// The rates of the producers whose home it is, at the end of a data epoch.
    Rates(ProducerRates),
    /// It has admitted a producer's first batch of the generation.
    ProducerResumed,
    /// It has made this epoch durable, which is to be committed. This follows that epoch's `Ran`.
    Uploaded(Epoch, Upload, StoreWait),
    /// It needs this of the given epoch or a later one, and would rather not wait for the timer.
    Needs(Need, Epoch),
    /// The barrier after this epoch would end its part of these views' present stages. It says that of a view once for each epoch.
    StagesEnd(Epoch, Vec<RelationId>),
    /// Why it can't reach this table's source, or that it can again.
    SourceTrouble(RelationId, Option<String>),
    /// It can't connect to the member with this name.
    Unreachable(String),
    /// An epoch would fail in the same way if it were run again: a write has met damaged rows, or these views' state
    /// can't be taken over, or their work has panicked too late in the epoch for them to trail. `Failed` follows.
    Impasse(Vec<RelationId>, Error),
    /// It keeps a commit waiting, and sees no end to that. It says so twice a second.
    Blocked(Blockage),
    /// An upload that no commit waits for is stuck, for this reason. In another generation its work would get another name.
    NeedsNewNames(String),
    /// It can't go on, for this reason.
    Failed(String),
    /// How far its part of this source or sink is behind, or that it has no part.
    Lag(RelationId, Option<Lag>),
}

/// What a barrier can be asked for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Need {
    /// Any barrier, which would move a backfill on or carry a definition.
    Barrier,
    /// One that empties the inboxes, as one of them is full.
    DataEpoch,
    /// One that commits, as a statement waits for that.
    Commit,
}

/// From the leader.
#[derive(Debug, Serialize, Deserialize)]
pub enum FromLeader {
    /// Take part in a generation.
    Start(Start),
    /// Run an epoch.
    Barrier(Generation, Barrier),
    /// The log has taken this commit.
    Committed(Generation, Epoch),
    /// The generation is over, and all its commits have been announced.
    Stop,
    /// The answer to a command.
    Outcome(Ticket, Result<Outcome>),
    /// The answer to a request for the status.
    Status(Ticket, Status),
    /// These partitions are about to come to it, and no others.
    Warm(Ticket, Vec<Partition>),
    /// It would get these partitions if their owners failed, so it is to keep them in its cache.
    SecondHome(Vec<Partition>),
    /// Dial the workers at these addresses, and have them dial back.
    Check(Vec<PeerAddress>),
    /// Make this probe, and give it so much time.
    Probe(Probe, Duration),
    /// Why it is left out, or that it no longer is.
    LeftOut(Option<String>),
    /// The addresses of the workers that are worth dialling. Nothing should wait for any other.
    LivePeers(BTreeSet<PeerAddress>),
    /// A draining worker is no longer needed.
    Released,
    /// To a standby: there is no need to take over.
    Leading,
    /// Asks for a [`ToLeader::Time`].
    AskTime,
}

/// The terms of a generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Start {
    /// Its number.
    pub generation: Generation,
    /// Its members' names and peer addresses.
    pub workers: Vec<(String, PeerAddress)>,
    /// Which of them holds each partition.
    pub ownership: Ownership,
    /// What it starts from, unless the cluster is new.
    pub commit: Option<Commit>,
    /// How many epochs are left unused after that commit's, or before the first. See [`seamline_core::epochs_to_skip`].
    pub skipped_epochs: u64,
    /// Whether an epoch has lately met damaged rows. Writes are then checked before they are admitted.
    pub suspects_damage: bool,
    /// The views whose state the first barrier drops, as they have kept an earlier generation from running.
    pub discarded: Vec<RelationId>,
    /// It need not be a member.
    pub largest_workers: LargestWorkers,
    /// See [`Commit::smallest_workers`].
    pub smallest_workers: Option<SmallestWorkers>,
    /// The `--memory` of its smallest member.
    pub least_memory_bytes: u64,
    /// What earlier generations have learned.
    pub pace: Pace,
    /// As the producers' earlier homes have measured them.
    pub producer_rates: ProducerRates,
}

impl Start {
    /// Its members' names.
    pub fn names(&self) -> Vec<&str> {
        self.workers.iter().map(|(name, _)| name.as_str()).collect()
    }

    /// Whether any partition has another owner than in the commit.
    pub(crate) fn moves_partitions(&self) -> bool {
        self.commit.as_ref().is_some_and(|Commit { members, ownership, .. }| {
            let mut partitions = (0..).take(ownership.partition_count());
            partitions.any(|it| members[ownership.owner(it)].name != self.workers[self.ownership.owner(it)].0)
        })
    }

    /// The epoch before the generation's first.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.commit.as_ref().map_or(0, |commit| commit.epoch.0) + self.skipped_epochs)
    }
}
