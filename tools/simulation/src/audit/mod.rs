//! The checks. The audit sees the log and the bucket as they really are, at the instant that they change.
//!
//! * Each entry of the log must follow from the last (here), and each commit must hold the right rows ([`commits`]).
//! * Clients note in the [`ledger`] what they have asked for and been told, which commits must bear out.
//! * Each epoch of each unfinished view must keep the backfill's invariant ([`steps`]).
//! * Nothing that is needed may be deleted ([`objects`]).
//! * Second homes must be in other zones, and get the partitions that can't wait for a cache ([`placement`]).
//! * At most a third of the workers may be out on suspicion ([`suspects`]).

mod commits;
mod evolution;
mod indexes;
pub mod ledger;
mod objects;
pub mod placement;
mod steps;
pub mod stored;
pub mod suspects;
mod upgrades;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::SystemTime;

use bytes::Bytes;
use object_store::memory::InMemory;
use seamline_core::Epoch;
use seamline_dataflow::{Host, Tuning};
use seamline_model::Ops;
use seamline_store::log::{CommitLog, Entry, Memory, Mirror, Register};
use seamline_store::{Bucket, Cut, Key, Sorted, Store, Trace};
use tokio::runtime::{Builder, Runtime};

pub use self::commits::Committed;
use self::ledger::Ledger;
use crate::marks::Mark;

/// A process: its name, and when it started if it is a coordinator.
pub type Actor = (&'static str, Option<SystemTime>);

pub struct Audit {
    pub ledger: Ledger,
    pub placement: placement::Placement,
    suspects: suspects::Suspects,
    /// Reads the bucket without delays or faults.
    host: Host,
    _runtime: Runtime,
    log: CommitLog,
    register: Arc<Memory>,
    /// The latest entry that the log has ever had.
    entry: Option<Entry>,
    /// The numbers and bytes of all its entries.
    entries: Vec<(u64, Vec<u8>)>,
    /// Whether the latest generation is only a coordinator's claim to lead, in which nothing runs.
    is_claim: bool,
    /// Who first put each file that is no object. The copies of the log's entries are among those.
    authors: BTreeMap<Bytes, Actor>,
    history: BTreeMap<Epoch, Arc<Committed>>,
    steps: steps::Steps,
    objects: objects::Objects,
}

impl Audit {
    pub fn new(objects: Arc<InMemory>, register: Arc<Memory>) -> Self {
        let runtime = Builder::new_current_thread().build().expect("a runtime");
        let host = Host {
            store: Store::new(Bucket::new(objects), None).expect("a store without a folder"),
            compiler: Arc::new(Ops),
            foreground: runtime.handle().into(),
            storing: runtime.handle().into(),
            background: runtime.handle().into(),
            reading: runtime.handle().into(),
            long_reading: runtime.handle().into(),
            threads: 1,
            memory_bytes: u64::MAX,
            broadcasts: Default::default(),
            spending: Default::default(),
            table_costs: Default::default(),
            pages: Default::default(),
            processor_time: || std::time::Duration::ZERO,
            tuning: Tuning::default(),
        };
        let (ledger, entry, history, steps, objects) = Default::default();
        Self {
            ledger,
            placement: Default::default(),
            suspects: Default::default(),
            host,
            _runtime: runtime,
            log: CommitLog::new(register.clone()),
            register,
            entries: Vec::new(),
            entry,
            is_claim: true,
            authors: BTreeMap::new(),
            history,
            steps,
            objects,
        }
    }

    /// The log's latest entry.
    pub fn entry(&self) -> Option<&Entry> {
        self.entry.as_ref()
    }

    /// The latest commit.
    pub fn latest(&self) -> Option<Arc<Committed>> {
        self.history.values().next_back().cloned()
    }

    pub fn at(&self, epoch: Epoch) -> Arc<Committed> {
        self.history.get(&epoch).unwrap_or_else(|| panic!("epoch {epoch} was never committed")).clone()
    }

    /// The commits from `epoch` on.
    pub fn since(&self, epoch: Epoch) -> impl Iterator<Item = &Committed> {
        self.history.range(epoch..).map(|(_, committed)| &**committed)
    }

    pub fn file_put(&mut self, by: Actor, bytes: Bytes) {
        self.authors.entry(bytes).or_insert(by);
    }

    /// A copy of the log's entry `number` is deleted. Those from the latest entry on are needed to rebuild a lost log.
    pub fn copy_deleted(&self, number: u64) {
        let latest = self.entry.as_ref().map_or(0, |entry| entry.number);
        assert!(number < latest, "the copy of entry {number} is deleted, though the log has only come to {latest}");
        Mark::MirrorTrimmed.hit();
    }

    /// The node that copied an entry to the bucket, and so answers for it, whoever offers it to the log.
    pub fn author_of(&self, entry: &[u8]) -> Actor {
        *self.authors.get(entry).expect("an entry is offered to the log before it is in the bucket")
    }

    pub fn log_swapped(&mut self, by: Actor, won: bool) {
        if !won {
            return Mark::DeposedLeaderRefused.hit_if(!self.leads(by));
        }
        let was_leading = self.leads(by);
        let entry = at_once(self.log.latest()).ok().flatten().expect("a readable entry");
        if let Some(last) = self.entry.as_ref().filter(|last| entry.number <= last.number) {
            return assert_eq!(entry, *last, "a restored log has taken an entry that it never had");
        }
        self.entries.push((entry.number, at_once(self.register.read()).ok().flatten().expect("just read")));
        let Some(last) = self.entry.replace(entry.clone()) else { return };
        assert!(self.leads(by), "{by:?} wrote an entry in another's name");
        if entry.commit == last.commit {
            assert!(
                entry.generation > last.generation,
                "generation {} came after {}",
                entry.generation,
                last.generation
            );
            let is_claim = entry.timeline != last.timeline;
            assert!(is_claim || was_leading, "{by:?} has taken over its predecessor's timeline");
            Mark::GenerationReplaced.hit_if(!is_claim && !self.is_claim);
            self.is_claim = is_claim;
            if is_claim {
                Mark::LeaderReplaced.hit();
                self.objects.leader_replaced();
            }
            return;
        }
        let commit = entry.commit.expect("a commit, as there has been one");
        assert!(was_leading, "{by:?} changed the commit after it was deposed");
        assert_eq!([entry.generation, commit.generation], [last.generation; 2], "a commit of another generation");
        assert!(last.commit.is_none_or(|last| last.epoch < commit.epoch), "the epoch went back to {}", commit.epoch);
        let mut earlier =
            self.history.values().map(|it| it.commit.lineage.position().expect("a commit has a position"));
        assert!(earlier.all(|it| commit.lineage.contains(it)), "epoch {} has lost its history", commit.epoch);
        self.check_commit(commit);
    }

    /// Has the log lose its last `count` entries.
    pub fn restore_log(&mut self, count: usize) {
        Mark::LogRestored.hit();
        let kept = &self.entries[..self.entries.len().saturating_sub(count)];
        tracing::info!("the log goes back to entry {:?}", kept.last().map(|(number, _)| number));
        self.register.restore(kept.last().cloned());
    }

    /// Whether the log has lost entries, and has not got them back.
    pub fn is_log_behind(&self) -> bool {
        at_once(self.log.latest()).expect("a readable entry") != self.entry
    }

    /// Does what an operator would. The rebuilt log must have the last commit, or the one that was in flight.
    pub fn rebuild_log(&mut self) {
        let mirror = Mirror::new(self.log.clone(), self.host.store.bucket().clone());
        if at_once(mirror.highest()).expect("a listing")
            <= at_once(self.log.latest()).ok().flatten().map_or(0, |it| it.number) + 1
        {
            return;
        }
        Mark::LogRebuilt.hit();
        let entry = at_once(mirror.rebuild(false, async {})).expect("a rebuilt log").after.expect("a new entry");
        let last = self.entry.replace(entry.clone()).expect("an entry");
        assert!(entry.generation > last.generation, "generation {} is used again", entry.generation);
        self.is_claim = true;
        if entry.commit != last.commit {
            let commit = entry.commit.expect("a commit");
            assert!(
                last.commit.is_none_or(|last| last.epoch < commit.epoch),
                "the epoch went back to {}",
                commit.epoch
            );
            self.check_commit(commit);
        }
    }

    pub fn leads(&self, actor: Actor) -> bool {
        self.entry.as_ref().is_some_and(|Entry { leader, .. }| actor == (&leader.name, Some(leader.started_at)))
    }
}

/// The sum of a trace's runs.
fn contents(store: &Store, trace: &Trace) -> seamline_core::Result<Sorted> {
    let page = at_once(trace.page(store, &Key::everything(), usize::MAX / 2, Cut::Anywhere))?;
    Ok(page.sorted(None))
}

/// The result of work that never really waits. It takes no virtual time, and lets no task run meanwhile.
pub fn at_once<T>(work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(tokio::task::unconstrained(work));
    loop {
        if let Poll::Ready(result) = work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return result;
        }
    }
}
