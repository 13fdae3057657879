//! The commit record: the one small value from which all durable state is reached.
//!
//! Rows, source offsets and scan positions hang from the members' manifests, and readiness from the catalog. As a
//! single record names them all, no crash can make them disagree.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{Hash, Hasher};
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::clock::{MachineUptime, RetentionClock, Uptime};
use crate::{Catalog, Epoch, Generation, Lineage, Overrun, Ownership, PeerAddress, RelationId};

/// The name of an immutable object in the bucket. Its three numbers alone identify it, and are never used twice.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ObjectName {
    /// The generation that wrote it.
    pub generation: Generation,
    /// The index of the worker that wrote it, or [`Self::COORDINATOR`].
    pub writer: u32,
    /// Rises with each object of that writer.
    pub sequence: u64,
    /// Whether it is spelt with a hash in front, as it is from format 26 on. S3 limits the requests to each range of names, and takes
    /// minutes to split a busy one. Names that began with their generation would all fall into one new range after each recovery.
    #[serde(default)]
    has_prefix: bool,
}

impl ObjectName {
    /// The writer of catalogs.
    pub const COORDINATOR: u32 = u32::MAX;
    /// The writer of what connectors set aside. No worker accounts for it, so it is garbage only in a later generation.
    pub const CONNECTOR: u32 = u32::MAX - 1;
    /// The writer of [earlier commits' records](Trailing::records), which is the coordinator too.
    pub const RECORDER: u32 = u32::MAX - 3;

    /// How many names the leader tries for one object.
    pub const ALTERNATIVES: u32 = 8;

    /// The name of a new object.
    pub const fn new(generation: Generation, writer: u32, sequence: u64) -> Self {
        Self { generation, writer, sequence, has_prefix: true }
    }

    /// The name of an object that only shows that a node can store one. It is garbage from the start.
    pub fn of_probe(sequence: u64) -> Self {
        Self::new(Generation(0), u32::MAX - 2, sequence).without_prefix()
    }

    /// For a catalog or a record, the name with this `number` among its [`Self::ALTERNATIVES`], of which it is the first.
    pub fn alternative(self, number: u32) -> Self {
        if self.is_leaders() { Self { writer: self.writer - 4 * number, ..self } } else { self }
    }

    /// Whether it is that of a catalog or a record.
    pub fn is_leaders(self) -> bool {
        let is_alternative = |first: u32| (0..Self::ALTERNATIVES).any(|number| self.writer == first - 4 * number);
        is_alternative(Self::COORDINATOR) || is_alternative(Self::RECORDER)
    }

    /// The same name, spelt with its three numbers alone.
    pub fn without_prefix(self) -> Self {
        Self { has_prefix: false, ..self }
    }

    fn numbers(self) -> (Generation, u32, u64) {
        (self.generation, self.writer, self.sequence)
    }

    /// A part of the stored format. Each writer goes through all thousand prefixes, in strides that keep it apart from the others.
    fn prefix(self) -> u64 {
        (self.generation.0 % 1000 * 271 + u64::from(self.writer) * 413 + self.sequence % 1000 * 619) % 1000
    }
}

impl PartialEq for ObjectName {
    fn eq(&self, other: &Self) -> bool {
        self.numbers() == other.numbers()
    }
}

impl Eq for ObjectName {}

impl PartialOrd for ObjectName {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for ObjectName {
    fn cmp(&self, other: &Self) -> Ordering {
        self.numbers().cmp(&other.numbers())
    }
}

impl Hash for ObjectName {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.numbers().hash(state);
    }
}

impl fmt::Display for ObjectName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.has_prefix {
            write!(f, "{:03}-", self.prefix())?;
        }
        write!(f, "{}-{}-{}", self.generation, self.writer, self.sequence)
    }
}

impl FromStr for ObjectName {
    type Err = std::num::ParseIntError;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let has_prefix = name.matches('-').count() == 3;
        let mut parts = name.splitn(3 + usize::from(has_prefix), '-');
        let mut next = || parts.next().unwrap_or_default();
        if has_prefix {
            next().parse::<u16>()?;
        }
        Ok(Self {
            generation: Generation(next().parse()?),
            writer: next().parse()?,
            sequence: next().parse()?,
            has_prefix,
        })
    }
}

/// Some bytes of an object. The checksum is kept by the pointer, so wrong bytes can't vouch for themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    /// The object.
    pub object: ObjectName,
    /// Where the bytes start.
    pub offset: u64,
    /// How many there are.
    pub len: u64,
    /// Their CRC-32.
    pub checksum: u32,
}

/// Where a node is reached, each as `host:port`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    /// By other nodes.
    pub peer: PeerAddress,
    /// By SQL clients. Coordinators have none.
    pub sql: Option<String>,
    /// By producers. Coordinators have none.
    pub flight: Option<String>,
    /// By browsers and scrapers. Coordinators have only a signpost to a worker's.
    pub http: Option<String>,
}

/// A worker's word that its state at an epoch is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    /// The manifest that lists that state.
    pub manifest: Extent,
    /// The views for which the worker holds rows that may be errors, or runs that may be damaged.
    pub failing: Vec<RelationId>,
    /// Every object that the manifest names, or that the worker is still using or writing; but for those of `changelog_segments`.
    pub held: Vec<ObjectName>,
    /// The older parts of what it keeps for subscribers. Each lists objects, that would be too many to name here.
    pub changelog_segments: Vec<Extent>,
    /// The objects that it has stored since its last upload, and still needs. The leader must find them in its own store.
    pub stored: Vec<ObjectName>,
    /// The worker's objects from this sequence number on are newer than `held`.
    pub next_sequence: u64,
    /// How long its flush waited for earlier ones, how long it sorted and packed, and how long it then waited for the bucket.
    pub took: [std::time::Duration; 3],
}

/// One worker's share of a commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The worker's name.
    pub name: String,
    /// Where its peers reach it.
    pub address: PeerAddress,
    /// The state of its partitions.
    pub manifest: Extent,
    /// See [`Upload::failing`].
    pub failing: Vec<RelationId>,
}

/// The workers with the most `--memory` that the cluster has had. They count while they are away, as nothing tells whether they
/// will return, and so until each is back with less, or a member has as much.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LargestWorkers {
    /// Their names.
    pub names: BTreeSet<String>,
    /// The `--memory` of each.
    pub memory_bytes: u64,
}

impl LargestWorkers {
    /// The largest in a generation of these `members`, if they were the `last` before.
    pub fn among(members: &BTreeMap<&str, u64>, last: Option<&Self>) -> Self {
        let memory_bytes = members.values().copied().max().unwrap_or(0);
        if let Some(last) = last.filter(|last| last.memory_bytes > memory_bytes) {
            let absent = BTreeSet::from_iter(last.names.iter().filter(|it| !members.contains_key(&***it)).cloned());
            if !absent.is_empty() {
                return Self { names: absent, ..*last };
            }
        }
        let largest = members.iter().filter(|(_, bytes)| **bytes == memory_bytes);
        Self { names: largest.map(|(name, _)| name.to_string()).collect(), memory_bytes }
    }
}

/// The workers with the least `--memory`, which the catalog must fit. One that is lost counts while it is away, until it is back,
/// or until the members together have as much memory as they had with it, which is taken for its replacement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SmallestWorkers {
    /// Their names.
    pub names: BTreeSet<String>,
    /// The `--memory` of each.
    pub memory_bytes: u64,
    /// That of all members together, when one of them was last among those.
    total_bytes: u64,
}

impl SmallestWorkers {
    /// The smallest in a generation of these `members`, if they were the `last` before. One that is no member and yet
    /// `is_connected` has not been lost: it is draining, say.
    pub fn among(members: &BTreeMap<&str, u64>, is_connected: impl Fn(&str) -> bool, last: Option<&Self>) -> Self {
        let memory_bytes = members.values().copied().min().unwrap_or(u64::MAX);
        let total_bytes = members.values().copied().fold(0, u64::saturating_add);
        if let Some(last) = last.filter(|last| last.memory_bytes < memory_bytes && last.total_bytes > total_bytes) {
            let lost = BTreeSet::from_iter(last.names.iter().filter(|name| !is_connected(name)).cloned());
            if !lost.is_empty() {
                return Self { names: lost, ..*last };
            }
        }
        let smallest = members.iter().filter(|(_, bytes)| **bytes == memory_bytes);
        Self { names: smallest.map(|(name, _)| name.to_string()).collect(), memory_bytes, total_bytes }
    }
}

/// How far a backfill has come through its upstream rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowsScanned {
    /// Those that it has passed.
    pub so_far: u64,
    /// An estimate of all that there are.
    pub total: u64,
}

/// One committed epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The generation that committed it.
    pub generation: Generation,
    /// The epoch. It rises from each commit to the next, across generations too.
    pub epoch: Epoch,
    /// The history that has led to it.
    pub lineage: Lineage,
    /// The catalog as of that epoch, in layers that each revise those before.
    pub catalog: Vec<Extent>,
    /// Which of the `members` holds each partition.
    pub ownership: Ownership,
    /// The workers of that generation.
    pub members: Vec<Member>,
    /// When the epoch's barrier was sent, by the leader's wall clock.
    pub barrier_at: SystemTime,
    /// The cluster's uptime then.
    pub uptime: Uptime,
    /// The [confirmed time](crate::clock::confirmed_time) once all had run the epoch.
    pub confirmed_time: SystemTime,
    /// The retention clock when the barrier was sent. Formats before 31 have none.
    #[serde(default)]
    pub retention_clock: Option<RetentionClock>,
    /// The uptime of the leader's machine when it wrote the commit, by which a later leader there measures the outage.
    #[serde(default)]
    pub machine_uptime: Option<MachineUptime>,
    /// For each view that is backfilling, what the scan positions in the manifests add up to. It is only for show.
    pub scanned: BTreeMap<RelationId, RowsScanned>,
    /// The ready views that it has no whole result of.
    pub trailing: Trailing,
    /// The views that an earlier commit had readable, and that have failed since, or are being built again.
    pub once_readable: BTreeSet<RelationId>,
    /// As of that generation.
    pub largest_workers: LargestWorkers,
    /// As of that generation. Formats before 29 have none.
    pub smallest_workers: Option<SmallestWorkers>,
}

/// The views that *trail* at one commit: they are ready, but are kept up to date in the background, because an epoch
/// couldn't afford them.
///
/// The commit's rows of such a view are of no single epoch, so they are never read. Its *last whole result* is in the
/// last commit that had it in step. That one's record is copied to the bucket. Each later commit names the copy, which keeps
/// its objects from being collected, until the view has rejoined the epochs or is gone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trailing {
    /// Each with its cause, and the epoch of its last whole result, unless it has trailed ever since it became ready.
    views: BTreeMap<RelationId, (Overrun, Option<Epoch>)>,
    /// For each of those epochs, when its barrier was sent, and where its commit's record is.
    earlier: BTreeMap<Epoch, (SystemTime, Extent)>,
    /// The [history](Self::history) through the commit before. It is only for show, and empty unless a view has trailed lately.
    #[serde(default)]
    history: Vec<TrailingPeriod>,
}

/// For how long a [`TrailingPeriod`] is remembered after its end.
const HISTORY_AGE: Duration = Duration::from_secs(3600);
/// The most periods in a commit record, at some 30 bytes each.
const MAX_PERIODS: usize = 64;

/// A series of commits at which the stalest view had the same last whole result. At any time within it, the cluster's
/// staleness was the time since `whole_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrailingPeriod {
    /// That view.
    pub view: RelationId,
    /// When the barrier of its last whole result was sent.
    pub whole_at: SystemTime,
    /// When that of the last commit in the series was.
    pub until: SystemTime,
}

/// The commit that has a view's last whole result.
#[derive(Clone, Copy, Debug)]
pub struct LastWhole {
    /// See [`Commit::epoch`].
    pub epoch: Epoch,
    /// See [`Commit::barrier_at`].
    pub barrier_at: SystemTime,
    /// Where its record is, unless it is the commit that was asked.
    pub record: Option<Extent>,
}

impl Trailing {
    /// For the commit that follows `previous`, whose catalog was `catalog`, if these views trail at it. It is complete
    /// unless it [lacks](Self::lacks) the record of `previous`.
    pub fn after(previous: Option<&Commit>, catalog: &Catalog, causes: BTreeMap<RelationId, Overrun>) -> Self {
        let history = previous.map(|it| it.trailing.history(it.barrier_at)).unwrap_or_default();
        let mut trailing = Self { history, ..Self::default() };
        for (view, cause) in causes {
            let was_ready = catalog.get(view).is_some_and(|view| view.is_ready());
            let whole = previous.filter(|_| was_ready).and_then(|previous| previous.last_whole(view));
            trailing.views.insert(view, (cause, whole.map(|commit| commit.epoch)));
            trailing.earlier.extend(whole.and_then(|it| Some((it.epoch, (it.barrier_at, it.record?)))));
        }
        trailing
    }

    /// The recent periods in which views have trailed, oldest first, through this commit, whose barrier was sent at `now`.
    /// Where there are too many, the one that counts least is forgotten: the shortest for the time since its end.
    pub fn history(&self, now: SystemTime) -> Vec<TrailingPeriod> {
        let mut periods = self.history.clone();
        let whole_at = |(&view, (_, epoch)): (_, &(_, Option<Epoch>))| Some((self.earlier.get(&(*epoch)?)?.0, view));
        if let Some((whole_at, view)) = self.views.iter().filter_map(whole_at).min() {
            periods.pop_if(|last| last.whole_at == whole_at);
            periods.push(TrailingPeriod { view, whole_at, until: now });
        }
        let between = |from, to: SystemTime| to.duration_since(from).unwrap_or_default();
        periods.retain(|period| between(period.until, now) < HISTORY_AGE);
        if periods.len() > MAX_PERIODS {
            let weight = |it: &TrailingPeriod| between(it.whole_at, it.until).div_duration_f64(between(it.until, now));
            let least = (0..MAX_PERIODS).min_by(|&a, &b| weight(&periods[a]).total_cmp(&weight(&periods[b])));
            periods.remove(least.expect("there are many"));
        }
        periods
    }

    /// Whether some view was last whole at `commit`, whose record has yet to be [added](Self::add).
    pub fn lacks(&self, commit: &Commit) -> bool {
        !self.earlier.contains_key(&commit.epoch) && self.views.values().any(|(_, whole)| *whole == Some(commit.epoch))
    }

    /// Notes where the `record` of `commit` has been stored.
    pub fn add(&mut self, commit: &Commit, record: Extent) {
        self.earlier.insert(commit.epoch, (commit.barrier_at, record));
    }

    /// Why the view trails, if it does.
    pub fn cause(&self, view: RelationId) -> Option<Overrun> {
        self.views.get(&view).map(|(cause, _)| *cause)
    }

    /// All that trail.
    pub fn views(&self) -> impl Iterator<Item = RelationId> {
        self.views.keys().copied()
    }

    /// Whether the view trails, and no commit has had it whole yet.
    pub fn was_never_whole(&self, view: RelationId) -> bool {
        matches!(self.views.get(&view), Some((_, None)))
    }

    /// Whether a commit with this `catalog` has the view ready, under its own name, and with a whole result.
    pub fn leaves_readable(&self, catalog: &Catalog, view: RelationId) -> bool {
        catalog.get(view).is_some_and(|it| it.is_ready() && !it.is_replacement()) && !self.was_never_whole(view)
    }

    /// Where the records are of the commits that hold their last whole results.
    pub fn records(&self) -> impl Iterator<Item = Extent> {
        self.earlier.values().map(|(_, record)| *record)
    }
}

impl Commit {
    /// Its retention clock. That of an older format starts at the confirmed time.
    pub fn retention_clock(&self) -> RetentionClock {
        self.retention_clock.unwrap_or(RetentionClock::starting_at(self.confirmed_time))
    }

    /// The time by which rows expire.
    pub fn retention_time(&self) -> SystemTime {
        self.confirmed_time.min(self.retention_clock().time())
    }

    /// Whether the view is readable at this commit, whose catalog is `catalog`, or was at an earlier one.
    pub fn has_had_readable(&self, catalog: &Catalog, view: RelationId) -> bool {
        self.once_readable.contains(&view) || self.trailing.leaves_readable(catalog, view)
    }

    /// The latest commit that has a ready view's whole result: this one, unless the view trails.
    pub fn last_whole(&self, view: RelationId) -> Option<LastWhole> {
        match self.trailing.views.get(&view) {
            None => Some(LastWhole { epoch: self.epoch, barrier_at: self.barrier_at, record: None }),
            Some(&(_, epoch)) => {
                let (barrier_at, record) = self.trailing.earlier[&epoch?];
                Some(LastWhole { epoch: epoch?, barrier_at, record: Some(record) })
            }
        }
    }
}
